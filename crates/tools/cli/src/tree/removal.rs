//! Has a mount's daemon remove many names at once, where the kernel would allow one in each directory.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nix::libc::{O_DIRECTORY, O_NOFOLLOW, O_PATH};
use shoal_bypass::message::{MOST_REMOVALS, PATH_BYTES, Removal};
use tokio::sync::Semaphore;

const BATCHES_AT_ONCE: usize = 8;

/// Paths in one directory that fit in one request.
#[derive(Clone)]
pub struct Batch(pub Vec<PathBuf>);

impl Batch {
    /// `paths` of one directory must be next to each other, or the batches will be small.
    pub fn all(paths: impl IntoIterator<Item = PathBuf>) -> Vec<Self> {
        let (mut batches, mut bytes) = (Vec::<Self>::new(), 0);
        for path in paths {
            let own_bytes = name(&path).len() + 1;
            bytes += own_bytes;
            match batches.last_mut() {
                Some(Self(last))
                    if last.len() < MOST_REMOVALS
                        && bytes <= PATH_BYTES
                        && last[0].parent() == path.parent() =>
                {
                    last.push(path);
                }
                _ => {
                    batches.push(Self(vec![path]));
                    bytes = own_bytes;
                }
            }
        }
        batches
    }
}

/// Removes what is below one directory. The daemon follows no symlink and enters no other mount, so
/// a tree's owner cannot lead a removal out of it by changing it meanwhile.
pub struct Remover {
    top: PathBuf,
    /// The directory itself, whatever becomes of its path.
    held: Arc<File>,
    turns: Semaphore,
}

impl Remover {
    pub fn new(top: &Path) -> io::Result<Self> {
        let flags = O_PATH | O_DIRECTORY | O_NOFOLLOW;
        let held = Arc::new(File::options().read(true).custom_flags(flags).open(top)?);
        Ok(Self { top: top.into(), held, turns: Semaphore::new(BATCHES_AT_ONCE) })
    }

    /// What came of each path.
    pub async fn remove(&self, batch: Batch, how: Removal) -> Vec<(PathBuf, io::Result<()>)> {
        let (_turn, top, held) = (self.turns.acquire().await, self.top.clone(), self.held.clone());
        let ask = move || {
            let Batch(paths) = batch;
            let dir = paths[0].parent().and_then(|dir| dir.strip_prefix(&top).ok());
            let dir = dir.expect("a walk stays below its top");
            let names = Vec::from_iter(paths.iter().map(|path| name(path).as_bytes()));
            let start = format!("/proc/self/fd/{}", held.as_raw_fd());
            let outcomes = shoal_bypass::remove(start.as_bytes(), bytes(dir), &names, how);
            let outcomes = outcomes.into_iter().map(|outcome| match outcome {
                Some(outcome) => Ok(outcome?),
                None => Err(io::Error::other(
                    "the mount is read-only or has kernel_cache, or another is in the way",
                )),
            });
            paths.into_iter().zip(outcomes).collect()
        };
        tokio::task::spawn_blocking(ask).await.expect("it neither panics nor is aborted")
    }
}

fn name(path: &Path) -> &OsStr {
    path.file_name().expect("it was listed")
}

fn bytes(path: &Path) -> &[u8] {
    path.as_os_str().as_bytes()
}
