//! A mount that stops first saves all that it has, and tells what it could not.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use shoal_proto::timeouts::{CALL_TIMEOUT, FAILOVER_LIMIT};
use shoal_proto::{Errno, FileId};
use tokio::time::timeout;

use crate::files::OpenFile;
use crate::volume::Volume;

/// Beyond these, only the log names them.
const MOST_NAMED: usize = 100;

/// The files that have lost writes of which no `close` has told.
#[derive(Default)]
pub struct Unsaved(Mutex<BTreeSet<FileId>>);

impl Unsaved {
    /// For a handle that is not going to be closed again.
    pub fn check(&self, open: &OpenFile) {
        if has_untold_losses(open) {
            self.note(open.file.id());
        }
    }

    fn note(&self, file: FileId) {
        tracing::error!(inode = file.0, "writes are lost, and no program was told");
        let mut files = self.0.lock();
        if files.len() < MOST_NAMED {
            files.insert(file);
        }
    }
}

fn has_untold_losses(open: &OpenFile) -> bool {
    open.file.has_lost_writes() && !open.has_told.load(Relaxed)
}

impl Volume {
    /// As `syncfs`. It also fails for writes that were lost earlier, until a `close` has told of them.
    pub async fn sync_all(&self) -> Result<(), Errno> {
        let has_stores = self.flush_all_stores(CALL_TIMEOUT).await.is_empty();
        let unsaved = self.client().sync_all(CALL_TIMEOUT).await;
        let has_losses = self.files.all().iter().any(|(_, open)| has_untold_losses(open));
        (has_stores && unsaved.is_empty() && !has_losses).then_some(()).ok_or(Errno::Io)
    }

    /// Has every mapping written back, and returns the files for which that fails.
    /// Their twins outlast an abort of the mount.
    async fn flush_all_stores(&self, patience: Duration) -> Vec<FileId> {
        let mapped = self.files.all().into_iter().filter(|(_, open)| open.may_have_stores());
        let failures = mapped.map(|(_, open)| async move {
            (timeout(patience, open.flush_stores()).await != Ok(Ok(()))).then(|| open.file.id())
        });
        join_all(failures).await.into_iter().flatten().collect()
    }

    /// Commits what has been written or stored so far. Every later write fails.
    pub async fn save_all(&self) -> io::Result<()> {
        let (client, handles) = (self.client(), self.files.all());
        self.flush_all_stores(FAILOVER_LIMIT / 4)
            .await
            .into_iter()
            .for_each(|it| self.unsaved.note(it));
        client.refuse_writes();
        client.sync_all(FAILOVER_LIMIT).await.into_iter().for_each(|it| self.unsaved.note(it));
        handles.iter().for_each(|(_, open)| self.unsaved.check(open));
        let files = Vec::from_iter(self.unsaved.0.lock().iter().map(|file| file.0));
        match files[..] {
            [] => Ok(()),
            _ => Err(io::Error::other(format!("could not save the writes to inodes {files:?}"))),
        }
    }
}
