//! How a writer has the clients that map its file catch up, before its call returns.

use futures_util::future::join_all;
use shoal_proto::meta::Query;
use shoal_proto::{Attr, Caller, Errno, FileId};

use super::driver::OpenInode;
use super::handle::File;
use crate::Client;
use crate::connection::unpack;

impl Client {
    /// As [`File::publish`], for one who has no handle.
    pub async fn publish_file(&self, file: FileId) -> Result<(), Errno> {
        let Some(inode) = self.current().files.get(file) else { return Ok(()) };
        inode.publish(self).await
    }

    /// As [`File::publish`], for every file.
    pub async fn publish_all(&self) -> Result<(), Errno> {
        let all = self.current().files.written();
        join_all(all.iter().map(|inode| inode.publish(self))).await.into_iter().collect()
    }

    /// Makes a `change` of attributes, and announces it if it `truncates`.
    pub(crate) async fn announce_if(
        &self,
        truncates: bool,
        change: impl Future<Output = Result<Attr, Errno>>,
    ) -> Result<Attr, Errno> {
        let attr = change.await?;
        if truncates {
            self.announce(attr.file, attr.version).await?;
        }
        Ok(attr)
    }

    /// Returns once the other clients that [map](crate::MappingHold) the file have acknowledged this version,
    /// or have been evicted. Tells whether any are left.
    pub async fn announce(&self, file: FileId, version: u64) -> Result<bool, Errno> {
        if self
            .current()
            .files
            .get(file)
            .is_some_and(|it| !it.state.lock().needs_announcing(version))
        {
            return Ok(false);
        }
        let query = Query::Announce { file, version, waited_ms: 0 };
        match self.query(file.shard(), &Caller::root(), query).await {
            Err(Errno::Stale) => Ok(false),
            answer => unpack!(answer?, HasMappers(has_mappers) => has_mappers),
        }
    }
}

impl File {
    /// Whether another client's kernel would miss a write that was not committed and announced.
    pub fn is_beside_pages(&self) -> bool {
        self.latest_inode().state.lock().is_mapped_elsewhere()
    }

    /// As [`Client::announce`], for all commits that a writer knows of. Any other handle has only ours to tell of.
    pub async fn announce(&self) -> Result<(), Errno> {
        // Also after an eviction, which may have come just after a commit.
        let inode = self.latest_inode();
        match self.is_writable() {
            true => inode.announce(&self.client, *inode.data.versions().end()).await,
            false => inode.publish(&self.client).await,
        }
    }

    /// Makes an `edit` of the file's bytes, and returns once other clients' mappings show it.
    pub(super) async fn published<T, F: Future<Output = Result<T, Errno>>>(
        &self,
        edit: impl FnOnce() -> F,
    ) -> Result<T, Errno> {
        let outcome = edit().await?;
        if self.is_beside_pages() {
            Box::pin(self.save()).await?;
            Box::pin(self.announce()).await?;
        }
        Ok(outcome)
    }

    /// Returns once other clients' mappings show all that this client has written to the file, through any handle.
    pub async fn publish(&self) -> Result<(), Errno> {
        self.latest_inode().publish(&self.client).await
    }
}

impl OpenInode {
    /// A client that begins to map the file recalls the write lock, so only those matter that a grant has told of.
    async fn publish(&self, client: &Client) -> Result<(), Errno> {
        if !self.state.lock().is_mapped_elsewhere() {
            return Ok(());
        }
        if !self.note_if_ended() {
            let _told_to_writers = self.commit(None).await;
        }
        let version = self.state.lock().own_version();
        self.announce(client, version).await
    }

    /// Calls for one version share a request.
    async fn announce(&self, client: &Client, version: u64) -> Result<(), Errno> {
        let Some(grants) = self.state.lock().begin_announcement() else { return Ok(()) };
        let (version, told) = {
            let mut latest = self.announced.lock();
            if latest.0 < version {
                *latest = (version, Default::default());
            }
            latest.clone()
        };
        let tell = async || {
            if !client.announce(self.file, version).await? {
                self.state.lock().on_no_mappers(grants);
            }
            Ok(())
        };
        told.get_or_try_init(tell).await.copied()
    }
}
