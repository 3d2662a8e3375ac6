//! The open inodes that the kernel has pages of. A lock may guard any of them, as a lock file does, and neither a
//! load nor a store asks the daemon. So an unlock passes on all stores, and a lock refreshes all pages.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use futures_util::future::join_all;
use parking_lot::Mutex;
use shoal_proto::{Caller, Errno, FileId};

use super::OpenInode;
use crate::types::{WHOLE_FILE, unless_gone};

#[derive(Default)]
pub struct Paged {
    inodes: Mutex<BTreeMap<FileId, Weak<OpenInode>>>,
    has_had_lock: AtomicBool,
}

impl Paged {
    /// Before `inode` is given a page. No lock has refreshed an inode that had none.
    pub async fn admit(&self, inode: &Arc<OpenInode>) -> Result<(), Errno> {
        self.insert(inode);
        let catch_up = async || {
            if self.has_had_lock.load(SeqCst) {
                unless_gone(Box::pin(inode.client.committed(&Caller::root(), inode.file)).await)?;
            }
            Ok(())
        };
        inode.first_fetch.get_or_try_init(catch_up).await.copied()
    }

    fn insert(&self, inode: &Arc<OpenInode>) {
        let mut all = self.inodes.lock();
        if all.insert(inode.file, Arc::downgrade(inode)).is_none() && all.len().is_power_of_two() {
            all.retain(|_, it| it.strong_count() > 0);
        }
    }

    pub fn may_be_dirty(&self) -> bool {
        self.all().iter().any(|it| it.may_be_dirty(&WHOLE_FILE))
    }

    /// Before a lock ends. Whoever it lets in must find what was stored under it. Stores that cannot be saved are
    /// for their own file's descriptors to report.
    pub async fn publish_stores(&self) -> Result<(), Errno> {
        let publish = async |inode: Arc<OpenInode>| {
            inode.write_back().await?;
            // Its last handle may be in the midst of its release.
            inode.client.publish_file(inode.file).await
        };
        join_all(self.all().into_iter().map(publish)).await.into_iter().collect()
    }

    /// After `thread` has taken a lock on the file `locked`, which refreshes itself. A mapping holder's pages do
    /// not fall behind, but only for as long as the session lasts in which they have caught up.
    pub async fn refresh_others(&self, thread: u32, locked: FileId) -> Result<(), Errno> {
        self.has_had_lock.store(true, SeqCst);
        let refresh = async |inode: Arc<OpenInode>| {
            let (session, hold) = (inode.client.session().id(), inode.hold.get());
            if *inode.kept_up_in.lock() == Some(session) {
                return Ok(());
            }
            if let Some(hold) = hold {
                unless_gone(hold.renew().await)?;
            }
            if let Some(node) = inode.client.ask_live_writers(&Caller::root(), inode.file).await? {
                inode.catch_up(thread, node.attr).await?;
                *inode.kept_up_in.lock() = hold.and(node.passed_over.is_empty().then_some(session));
            }
            Ok(())
        };
        let others = self.all().into_iter().filter(|it| it.file != locked);
        join_all(others.map(refresh)).await.into_iter().collect()
    }

    fn all(&self) -> Vec<Arc<OpenInode>> {
        self.inodes.lock().values().filter_map(Weak::upgrade).collect()
    }
}
