//! The ways into the file system: the client library, and system calls on a mount or a model of one.

mod library;
mod like_mount;
mod mount;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use nix::errno::Errno;
use nix::fcntl::OFlag;

pub use self::library::Library;
pub use self::like_mount::LikeMount;
pub use self::mount::Mount;
use crate::op::{Kind, Op, Seen};
use crate::pattern::{self, CHUNK_BYTES};
use crate::program::Program;

/// The calls that operations are made of. Paths are from the file system's root.
#[expect(async_fn_in_trait, reason = "loads run on one thread, and need no `Send` futures")]
pub trait Calls {
    type File;

    async fn mkdir(&self, path: &str) -> Result<(), Errno>;
    async fn rmdir(&self, path: &str) -> Result<(), Errno>;
    async fn unlink(&self, path: &str) -> Result<(), Errno>;
    async fn rename(&self, path: &str, to: &str) -> Result<(), Errno>;
    async fn link(&self, path: &str, to: &str) -> Result<(), Errno>;
    async fn chmod(&self, path: &str, mode: u16) -> Result<(), Errno>;
    async fn truncate(&self, path: &str, size: u64) -> Result<(), Errno>;
    async fn stat(&self, path: &str) -> Result<Status, Errno>;
    async fn list(&self, path: &str) -> Result<Vec<String>, Errno>;
    async fn open(&self, path: &str, opening: Opening) -> Result<Self::File, Errno>;
    async fn fstat(&self, file: &Self::File) -> Result<Status, Errno>;
    /// Fewer than `len` bytes only at the end of the file.
    async fn read(&self, file: &Self::File, offset: u64, len: u32) -> Result<Bytes, Errno>;
    async fn write(&self, file: &Self::File, offset: u64, bytes: &[u8]) -> Result<(), Errno>;
    async fn ftruncate(&self, file: &Self::File, size: u64) -> Result<(), Errno>;
    /// Takes an exclusive `flock` until the close, or fails with `EAGAIN`.
    async fn try_lock(&self, file: &Self::File) -> Result<(), Errno>;
    async fn close(&self, file: Self::File) -> Result<(), Errno>;

    async fn inode_number(&self, file: &Self::File) -> Result<u64, Errno> {
        Ok(self.fstat(file).await?.ino)
    }

    /// To be awaited before making so many bytes to write.
    async fn await_turn(&self, bytes: u64) {
        crate::generator::await_turn(bytes).await;
    }

    /// Opens a file, uses it and closes it. The result is the first error.
    async fn with_file(
        &self,
        path: &str,
        opening: Opening,
        work: impl AsyncFnOnce(&Self::File) -> Result<(), Errno>,
    ) -> Result<(), Errno> {
        let file = self.open(path, opening).await?;
        work(&file).await.and(self.close(file).await)
    }

    async fn write_pattern(
        &self,
        file: &Self::File,
        seed: u64,
        offsets: Range<u64>,
    ) -> Result<(), Errno> {
        for (offset, chunk) in pattern::chunks(seed, offsets) {
            self.write(file, offset, &chunk).await?;
        }
        Ok(())
    }

    async fn read_all(&self, file: &Self::File, mut take: impl FnMut(&[u8])) -> Result<(), Errno> {
        for offset in (0..).step_by(CHUNK_BYTES as usize) {
            let chunk = self.read(file, offset, CHUNK_BYTES as u32).await?;
            take(&chunk);
            if (chunk.len() as u64) < CHUNK_BYTES {
                break;
            }
        }
        Ok(())
    }
}

/// Further calls, which no load makes but checks of the promises do.
#[expect(async_fn_in_trait, reason = "as for `Calls`")]
pub trait MoreCalls: Calls {
    async fn set_xattr(&self, path: &str, name: &str, value: &[u8]) -> Result<(), Errno>;
    async fn xattr(&self, path: &str, name: &str) -> Result<Option<Bytes>, Errno>;
    async fn append(&self, file: &Self::File, bytes: &[u8]) -> Result<(), Errno>;
    async fn sync(&self, file: &Self::File) -> Result<(), Errno>;
    /// Takes an exclusive lock on these bytes or fails with `EAGAIN`; or else ends it.
    async fn lock_range(
        &self,
        file: &Self::File,
        range: Range<u64>,
        takes: bool,
    ) -> Result<(), Errno>;
}

/// What a file is opened for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opening {
    /// Exclusively, to write.
    Create,
    Write,
    /// Creates the file if it is absent.
    Append,
    Read,
    /// To read and write.
    Update,
    /// The same, but creates the file if it is absent.
    CreateOrUpdate,
    /// Creates the file or empties it, to write.
    Truncate,
    /// The same, to read and write.
    TruncateAndUpdate,
}

impl Opening {
    fn flags(self) -> OFlag {
        match self {
            Self::Create => OFlag::O_WRONLY | OFlag::O_CREAT | OFlag::O_EXCL,
            Self::Write => OFlag::O_WRONLY,
            Self::Append => OFlag::O_WRONLY | OFlag::O_CREAT | OFlag::O_APPEND,
            Self::Read => OFlag::O_RDONLY,
            Self::Update => OFlag::O_RDWR,
            Self::CreateOrUpdate => OFlag::O_RDWR | OFlag::O_CREAT,
            Self::Truncate => OFlag::O_WRONLY | OFlag::O_CREAT | OFlag::O_TRUNC,
            Self::TruncateAndUpdate => OFlag::O_RDWR | OFlag::O_CREAT | OFlag::O_TRUNC,
        }
    }
}

/// What `lstat` tells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    pub ino: u64,
    pub kind: Kind,
    pub size: u64,
    pub mode: u16,
    pub links: u64,
}

const FILE_MODE: u16 = 0o644;
const DIRECTORY_MODE: u16 = 0o755;

/// One client of the file system.
pub enum Door {
    Library(Library),
    LikeMount(Box<LikeMount>),
    Mount(Arc<Mount>),
}

impl Door {
    pub async fn perform(&self, op: &Op) -> Seen {
        self.perform_as(Program::Exclusive, op).await
    }

    /// On a mount the operation gets a thread of its own, as a rank has.
    pub async fn perform_as(&self, program: Program, op: &Op) -> Seen {
        match self {
            Self::Library(library) => op.perform_as(program, library).await,
            Self::LikeMount(mount) => op.perform_as(program, &**mount).await,
            Self::Mount(mount) => {
                let (mount, op) = (mount.clone(), op.clone());
                let perform = move || Mount::block(op.perform_as(program, &*mount));
                tokio::task::spawn_blocking(perform).await.expect("system calls do not panic")
            }
        }
    }

    /// The messages that this client has sent. A mount's daemon does not tell.
    pub fn messages_sent(&self) -> Option<u64> {
        self.library().map(Library::messages_sent)
    }

    /// The client, unless it is in a mount's daemon.
    pub fn library(&self) -> Option<&Library> {
        match self {
            Self::Library(library) => Some(library),
            Self::LikeMount(mount) => Some(&mount.library),
            Self::Mount(_) => None,
        }
    }
}
