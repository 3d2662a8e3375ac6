//! The way to a directory that an unmount or a rename cannot redirect.

use std::fs::File;
use std::io;
use std::ops::Deref;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// A path that leads through an open handle of a directory, for as long as a clone of this lives.
///
/// Invariant: a server reaches its data only by this path. After `umount -l` the configured path leads
/// to the bare mount point, and what is written there vanishes when the disk is mounted again.
/// It is a path, and no handle for `openat`, because RocksDB and raft-engine take only paths.
#[derive(Clone, Debug)]
pub struct Anchor {
    path: PathBuf,
    _handle: Arc<File>,
}

impl Anchor {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let handle = File::open(directory)?;
        let path = format!("/proc/self/fd/{}", handle.as_raw_fd()).into();
        Ok(Self { path, _handle: handle.into() })
    }
}

impl Deref for Anchor {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}
