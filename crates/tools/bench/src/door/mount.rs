//! System calls under a mount point. They block their thread.

use std::fs::{self, DirBuilder, File, Metadata, Permissions, TryLockError};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, PermissionsExt};
use std::path::PathBuf;

use bytes::Bytes;
use futures_util::FutureExt;
use nix::errno::Errno;
use nix::fcntl::{FcntlArg, OFlag, fcntl, open};
use nix::libc;
use nix::sys::stat::Mode;

use super::{Calls, DIRECTORY_MODE, FILE_MODE, MoreCalls, Opening, Status};
use crate::op::Kind;

/// Where the file system's root is mounted.
pub struct Mount(pub PathBuf);

impl Mount {
    /// Runs calls on a mount to their end.
    pub fn block<T>(calls: impl Future<Output = T>) -> T {
        calls.now_or_never().expect("system calls block instead of yielding")
    }

    fn at(&self, path: &str) -> PathBuf {
        self.0.join(path.trim_start_matches('/'))
    }
}

fn errno(error: io::Error) -> Errno {
    Errno::try_from(error).unwrap_or(Errno::EIO)
}

fn status(found: Metadata) -> Status {
    let kind = match found.file_type() {
        kind if kind.is_file() => Kind::File,
        kind if kind.is_dir() => Kind::Dir,
        _ => Kind::Other,
    };
    let mode = (found.mode() & 0o7777) as u16;
    Status { ino: found.ino(), kind, size: found.size(), mode, links: found.nlink() }
}

impl Calls for Mount {
    type File = File;

    /// Each rank has a thread of its own.
    async fn await_turn(&self, _: u64) {}

    async fn mkdir(&self, path: &str) -> Result<(), Errno> {
        DirBuilder::new().mode(DIRECTORY_MODE.into()).create(self.at(path)).map_err(errno)
    }

    async fn rmdir(&self, path: &str) -> Result<(), Errno> {
        fs::remove_dir(self.at(path)).map_err(errno)
    }

    async fn unlink(&self, path: &str) -> Result<(), Errno> {
        fs::remove_file(self.at(path)).map_err(errno)
    }

    async fn rename(&self, path: &str, to: &str) -> Result<(), Errno> {
        fs::rename(self.at(path), self.at(to)).map_err(errno)
    }

    async fn link(&self, path: &str, to: &str) -> Result<(), Errno> {
        fs::hard_link(self.at(path), self.at(to)).map_err(errno)
    }

    async fn chmod(&self, path: &str, mode: u16) -> Result<(), Errno> {
        fs::set_permissions(self.at(path), Permissions::from_mode(mode.into())).map_err(errno)
    }

    async fn truncate(&self, path: &str, size: u64) -> Result<(), Errno> {
        nix::unistd::truncate(&self.at(path), size.try_into().or(Err(Errno::EFBIG))?)
    }

    async fn stat(&self, path: &str) -> Result<Status, Errno> {
        fs::symlink_metadata(self.at(path)).map(status).map_err(errno)
    }

    async fn list(&self, path: &str) -> Result<Vec<String>, Errno> {
        let entries = fs::read_dir(self.at(path)).map_err(errno)?;
        let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        names.collect::<io::Result<_>>().map_err(errno)
    }

    async fn open(&self, path: &str, opening: Opening) -> Result<File, Errno> {
        let (flags, mode) = (opening.flags() | OFlag::O_CLOEXEC, FILE_MODE.into());
        open(&self.at(path), flags, Mode::from_bits_retain(mode)).map(File::from)
    }

    async fn fstat(&self, file: &File) -> Result<Status, Errno> {
        file.metadata().map(status).map_err(errno)
    }

    async fn read(&self, file: &File, offset: u64, len: u32) -> Result<Bytes, Errno> {
        let (mut buffer, mut filled) = (vec![0; len as usize], 0);
        while filled < buffer.len() {
            match file.read_at(&mut buffer[filled..], offset + filled as u64).map_err(errno)? {
                0 => break,
                count => filled += count,
            }
        }
        Ok(Bytes::from(buffer).slice(..filled))
    }

    async fn write(&self, file: &File, offset: u64, bytes: &[u8]) -> Result<(), Errno> {
        file.write_all_at(bytes, offset).map_err(errno)
    }

    async fn ftruncate(&self, file: &File, size: u64) -> Result<(), Errno> {
        file.set_len(size).map_err(errno)
    }

    async fn try_lock(&self, file: &File) -> Result<(), Errno> {
        file.try_lock().map_err(|refusal| match refusal {
            TryLockError::WouldBlock => Errno::EAGAIN,
            TryLockError::Error(error) => errno(error),
        })
    }

    async fn close(&self, file: File) -> Result<(), Errno> {
        nix::unistd::close(file)
    }
}

impl MoreCalls for Mount {
    async fn set_xattr(&self, path: &str, name: &str, value: &[u8]) -> Result<(), Errno> {
        xattr::set(self.at(path), name, value).map_err(errno)
    }

    async fn xattr(&self, path: &str, name: &str) -> Result<Option<Bytes>, Errno> {
        Ok(xattr::get(self.at(path), name).map_err(errno)?.map(Bytes::from))
    }

    async fn append(&self, mut file: &File, bytes: &[u8]) -> Result<(), Errno> {
        file.write_all(bytes).map_err(errno)
    }

    async fn sync(&self, file: &File) -> Result<(), Errno> {
        file.sync_all().map_err(errno)
    }

    async fn lock_range(&self, file: &File, range: Range<u64>, takes: bool) -> Result<(), Errno> {
        let lock = libc::flock {
            l_type: if takes { libc::F_WRLCK } else { libc::F_UNLCK } as _,
            l_whence: libc::SEEK_SET as _,
            l_start: range.start as _,
            l_len: (range.end - range.start) as _,
            l_pid: 0,
        };
        fcntl(file, FcntlArg::F_OFD_SETLK(&lock)).map(drop)
    }
}
