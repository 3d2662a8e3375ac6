//! Corrects the two things that the kernel keeps of an open file whatever we ask: its pages, and the
//! size at which a cached read stops and from which `SEEK_END` counts.
//!
//! A reply cannot be trusted with either. The kernel silently discards the attributes in one that
//! another thread's write or lookup has overtaken, and goes on with what it had.
//!
//! Both corrections wait for other requests to be answered. So they are made only for a request of
//! the kernel's that holds no page, and never for a shard's callback.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use fuser::{INodeNo, Notifier};
use rustix::fs::{AtFlags, CWD, Statx, StatxFlags, statx};
use shoal_proto::{Attr, Errno, FileId};
use tokio::sync::RwLock;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

pub const WHOLE_FILE: Range<u64> = 0..i64::MAX as u64;
/// How long writes pause at most for the first try at a size. Each further try has this much more.
const FIRST_PAUSE: Duration = Duration::from_millis(1);

#[derive(Clone, Default)]
pub struct PageCache {
    /// Absent under the model of a kernel, which keeps no pages.
    pub notifier: Option<Notifier>,
    /// The mount's major and minor.
    pub device: (u32, u32),
}

impl PageCache {
    /// Returns once the pages of `range` are gone, and those that were dirty written back. It also has
    /// the kernel discard the attributes in every reply that it now awaits for this inode.
    pub async fn invalidate(&self, inode: INodeNo, range: Range<u64>) -> Result<(), Errno> {
        let Some(notifier) = self.notifier.clone() else { return Ok(()) };
        let len = range.end - range.start;
        let sent =
            spawn_blocking(move || notifier.inval_inode(inode, range.start as i64, len as i64));
        sent.await.ok().and_then(Result::ok).ok_or(Errno::Io)
    }

    /// Has the kernel ask for the file's size until it holds one that is no older than `attr`. Fails if
    /// `thread` has no descriptor of the file that we can use for that. Writes share `turn`.
    pub async fn refresh_size(
        &self,
        thread: u32,
        attr: &Attr,
        turn: &RwLock<()>,
    ) -> io::Result<()> {
        let (device, file) = (self.device, attr.file);
        let descriptor = spawn_blocking(move || find_descriptor(thread, device, file)).await??;
        let (mut newest, mut pause) = (attr.size, FIRST_PAUSE);
        loop {
            let held = stat(&descriptor, AtFlags::STATX_DONT_SYNC)?.stx_size;
            if (attr.size.min(newest)..=attr.size.max(newest)).contains(&held) {
                return Ok(());
            }
            // A write that ends meanwhile has the answer discarded, so writes pause. Not to the end:
            // a kernel that takes the answer drops its pages, and may wait for a write to do that.
            let (paused, descriptor) = (turn.write().await, descriptor.clone());
            let mut asking = spawn_blocking(move || stat(&descriptor, AtFlags::STATX_FORCE_SYNC));
            let early = timeout(pause, &mut asking).await;
            drop(paused);
            let answer = match early {
                Ok(answer) => answer,
                Err(_) => asking.await,
            };
            (newest, pause) = (answer??.stx_size, pause + FIRST_PAUSE);
        }
    }
}

/// A path to the kernel's inode that takes no lookup, and works also if the file has no name.
fn find_descriptor(thread: u32, device: (u32, u32), file: FileId) -> io::Result<PathBuf> {
    let is_file =
        |it: Statx| ((it.stx_dev_major, it.stx_dev_minor), it.stx_ino) == (device, file.0);
    let mut descriptors = fs::read_dir(format!("/proc/{thread}/fd"))?.flatten().map(|it| it.path());
    let found = descriptors.find(|path| stat(path, AtFlags::STATX_DONT_SYNC).is_ok_and(is_file));
    found.ok_or(io::ErrorKind::NotFound.into())
}

fn stat(path: &Path, sync: AtFlags) -> io::Result<Statx> {
    Ok(statx(CWD, path, sync, StatxFlags::INO | StatxFlags::SIZE)?)
}
