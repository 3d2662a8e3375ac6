//! Corrects the two things that the kernel keeps of an open file whatever we ask: its pages, and the
//! size at which a cached read stops, from which `SEEK_END` counts, and which may cap a `stat`.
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

use crate::threads::first_argument;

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

    /// Has the kernel ask for the file's size until it holds one that is no older than `attr`, and
    /// returns attributes no older than `attr` whose size is at most that one. Fails if none of
    /// `threads` has a descriptor of the file that we can use for that. Writes share `turn`.
    pub async fn refresh_size<F: Future<Output = Result<Attr, Errno>>>(
        &self,
        threads: Vec<u32>,
        attr: &Attr,
        turn: &RwLock<()>,
        stat_afresh: impl Fn() -> F,
    ) -> io::Result<Attr> {
        let (device, file) = (self.device, attr.file);
        let find = move || threads.into_iter().find_map(|it| find_descriptor(it, device, file));
        let descriptor = spawn_blocking(find).await?.ok_or(io::ErrorKind::NotFound)?;
        let held_size = || stat(&descriptor, AtFlags::STATX_DONT_SYNC).map(|it| it.stx_size);
        let (mut held, mut newest, mut pause) = (held_size()?, attr.clone(), FIRST_PAUSE);
        while !(attr.size.min(newest.size)..=attr.size.max(newest.size)).contains(&held) {
            // A write that ends meanwhile has the answer discarded, so writes pause. Not to the end:
            // a kernel that takes the answer drops its pages, and may wait for a write to do that.
            let (paused, descriptor) = (turn.write().await, descriptor.clone());
            let mut asking = spawn_blocking(move || stat(&descriptor, AtFlags::STATX_FORCE_SYNC));
            let early = timeout(pause, &mut asking).await;
            drop(paused);
            match early {
                Ok(answer) => answer??,
                Err(_) => asking.await??,
            };
            // The size in that answer may be the kernel's own, so it proves nothing.
            held = held_size()?;
            newest = stat_afresh().await.map_err(|it| io::Error::from_raw_os_error(it.code()))?;
            pause += FIRST_PAUSE;
        }
        Ok(if newest.size < attr.size { newest } else { attr.clone() })
    }
}

/// Whether a request is one of those that [`PageCache::refresh_size`] has the kernel make.
pub fn is_own_thread(thread: u32) -> bool {
    Path::new(&format!("/proc/self/task/{thread}")).exists()
}

/// A path to the kernel's inode that takes no lookup, and works also if the file has no name.
fn find_descriptor(thread: u32, device: (u32, u32), file: FileId) -> Option<PathBuf> {
    let is_file =
        |it: Statx| ((it.stx_dev_major, it.stx_dev_minor), it.stx_ino) == (device, file.0);
    let folder = PathBuf::from(format!("/proc/{thread}/fd"));
    let likeliest = first_argument(thread).map(|it| folder.join(it.to_string()));
    let all = fs::read_dir(folder).ok()?.flatten().map(|it| it.path());
    let mut descriptors = likeliest.into_iter().chain(all);
    descriptors.find(|path| stat(path, AtFlags::STATX_DONT_SYNC).is_ok_and(is_file))
}

fn stat(path: &Path, sync: AtFlags) -> io::Result<Statx> {
    Ok(statx(CWD, path, sync, StatxFlags::INO | StatxFlags::SIZE)?)
}
