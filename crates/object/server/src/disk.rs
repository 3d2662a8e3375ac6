//! The little that an object server asks of its disk, so that a simulator can stand in for it.

mod folder;
mod medium;
#[cfg(feature = "fakes")]
mod memory;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
pub use folder::Folder;
use futures_util::future::BoxFuture;
pub use medium::Medium;
#[cfg(feature = "fakes")]
pub use memory::{DiskFault, MemoryDisk};
use shoal_datadir::mark::MarkStore;
use shoal_proto::manager::Space;
use tokio::sync::oneshot;

/// The unit in which files are written and punched.
pub const PAGE_BYTES: u64 = 4096;

/// Some calls to a [`Disk`].
pub type Step = Box<dyn FnOnce() + Send>;

/// A flat folder of files. Calls may block, so all but `medium` and `space` are made inside [`Disk::execute`].
pub trait Disk: Send + Sync + 'static {
    /// Runs `steps` in order, where they may block. A simulator may cut the power between two.
    fn execute(&self, steps: Vec<Step>) -> BoxFuture<'_, ()>;

    fn medium(&self) -> Medium;

    fn list(&self) -> io::Result<Vec<String>>;

    /// Makes an empty file, whose name survives a loss of power.
    fn create(&self, name: &str) -> io::Result<Box<dyn File>>;

    fn open(&self, name: &str) -> io::Result<Box<dyn File>>;

    /// Those who have the file open can still read it.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Replaces `to`, in one step.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Makes all removing and renaming so far survive a loss of power.
    fn sync(&self) -> io::Result<()>;

    fn space(&self) -> io::Result<Space>;

    /// Fails if the server's next start would be on another disk.
    fn check_in_place(&self) -> io::Result<()> {
        Ok(())
    }

    /// Where the host notes how far this disk has come.
    fn mark(&self) -> Arc<dyn MarkStore>;
}

/// An open file of a [`Disk`].
pub trait File: Send + Sync {
    fn size(&self) -> io::Result<u64>;

    /// Fails if the file ends before the range does.
    fn read(&self, range: Range<u64>) -> io::Result<Bytes>;

    /// The same, but past the page cache if the file system allows.
    fn read_direct(&mut self, range: Range<u64>) -> io::Result<Bytes> {
        self.read(range)
    }

    /// Writes the pieces one after another, as whole pages. Until [`File::sync`], any may be lost.
    fn write(&self, offset: u64, pieces: &[Bytes]) -> io::Result<()>;

    /// The same, but past the page cache if the file system allows.
    fn write_direct(&mut self, offset: u64, pieces: &[Bytes]) -> io::Result<()> {
        self.write(offset, pieces)
    }

    fn sync(&self) -> io::Result<()>;

    /// Syncs what an earlier run left unsynced, and makes reads forget what it failed to sync.
    fn reload(&self) -> io::Result<()>;

    /// Gives whole pages back to the disk, even if it is full. They then read as zeros.
    fn punch(&self, range: Range<u64>) -> io::Result<()>;

    /// The first offset from `offset` on that is not in a hole.
    fn next_data(&self, offset: u64) -> io::Result<Option<u64>>;
}

pub(crate) async fn on_disk<T: Send + 'static>(
    disk: &Arc<dyn Disk>,
    job: impl FnOnce(&dyn Disk) -> T + Send + 'static,
) -> T {
    let (done, result) = oneshot::channel();
    let handle = disk.clone();
    disk.execute(vec![Box::new(move || drop(done.send(job(&*handle))))]).await;
    outcome(result).await
}

/// Has `write` change a file, syncs the file, and then runs `synced`, all in one trip to a thread.
pub(crate) async fn write_and_sync(
    disk: &Arc<dyn Disk>,
    write: impl FnOnce(&dyn Disk) -> io::Result<Box<dyn File>> + Send + 'static,
    synced: impl FnOnce() + Send + 'static,
) -> io::Result<()> {
    let ((written, mut file), (done, result)) = (oneshot::channel(), oneshot::channel());
    let handle = disk.clone();
    let write = move || drop(written.send(write(&*handle)));
    let sync = move || {
        let file = file.try_recv().expect("steps run in order");
        drop(done.send(file.and_then(|file| file.sync()).map(|()| synced())));
    };
    disk.execute(vec![Box::new(write), Box::new(sync)]).await;
    outcome(result).await
}

async fn outcome<T>(result: oneshot::Receiver<T>) -> T {
    match result.await {
        Ok(value) => value,
        // The runtime is shutting down, and is about to drop this task too.
        Err(_) => std::future::pending().await,
    }
}
