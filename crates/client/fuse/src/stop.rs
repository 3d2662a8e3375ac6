//! A mount that stops first saves all that it has, and tells what it could not.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use shoal_proto::timeouts::{CALL_TIMEOUT, FAILOVER_LIMIT};
use shoal_proto::{Errno, FileId};
use tokio::time::{sleep, timeout};

use crate::files::OpenFile;
use crate::mount::loop_device;
use crate::volume::Volume;

/// Beyond these, only the log names them.
const MOST_NAMED: usize = 100;
/// How long the kernel may take to give up the device, once an `umount` has ended the connection.
const DEVICE_LINGERS: Duration = Duration::from_secs(1);

/// The files that have lost writes of which no `close` has told.
#[derive(Default)]
pub struct Unsaved(Mutex<BTreeSet<FileId>>);

impl Unsaved {
    /// For a handle that is not going to be closed again.
    pub fn check(&self, open: &OpenFile) {
        if open.file.has_lost_writes() && !open.has_told.load(Relaxed) {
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

impl Volume {
    /// As `syncfs`. The kernel has at most begun to write the pages of mappings back.
    pub async fn sync_all(&self) -> Result<(), Errno> {
        let handles = self.files.all();
        let mapped = handles.iter().filter(|(_, open)| open.may_have_stores());
        let stores = try_join_all(mapped.map(|(_, open)| self.flush_stores(0, open)));
        let has_stores = matches!(timeout(CALL_TIMEOUT, stores).await, Ok(Ok(_)));
        let unsaved = self.client().sync_all(CALL_TIMEOUT).await;
        (has_stores && unsaved.is_empty()).then_some(()).ok_or(Errno::Io)
    }

    /// Commits what has been written or stored so far. Every later write fails.
    pub async fn save_all(&self, is_connected: bool) -> io::Result<()> {
        let (client, handles) = (self.client(), self.files.all());
        let mapped = Vec::from_iter(handles.iter().filter(|(_, open)| open.may_have_stores()));
        let has_stores = if mapped.is_empty() {
            true
        } else if is_connected {
            let stores = try_join_all(mapped.iter().map(|(_, open)| open.collect_stores()));
            matches!(timeout(FAILOVER_LIMIT / 4, stores).await, Ok(Ok(_)))
        } else {
            // An `umount` has written all pages back, and may have overtaken their releases. After an
            // abort they stay, and keep the device.
            sleep(DEVICE_LINGERS).await;
            let device = self.page_cache().device;
            !shoal_mounts::cache_settings(device).exists() && !loop_device::is_still_ours(device)
        };
        if !has_stores {
            mapped.iter().for_each(|(_, open)| self.unsaved.note(open.file.id()));
        }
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
