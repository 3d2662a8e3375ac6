//! The data folder: whose it is, how full its disk is, and what happens when it is damaged.

use std::fmt::Display;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use nix::fcntl::{FallocateFlags, fallocate};
use nix::sys::statvfs::fstatvfs;
use serde::{Deserialize, Serialize};
use shoal_proto::{NodeId, codec};
use xxhash_rust::xxh3::xxh3_64;

/// Rises with any change to what is stored, a machine's rows and entries included.
const FORMAT: u32 = 1;

const IDENTITY: &str = "identity";
const LOG: &str = "log";
const TABLE: &str = "table";
/// Space that is given back when the disk fills, so that deleting can still be logged.
const RESERVE: &str = "reserve";
const MOST_RESERVED_BYTES: u64 = 128 << 20;
/// Its presence tells the next start not to trust the log and the table.
const CONDEMNED: &str = "condemned";
/// Holds the last damaged log and table, for whoever wants to know what happened.
const DAMAGED: &str = "damaged";

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("{0} is in use by another process")]
    InUse(PathBuf),
    #[error("{path} has format {found}, and this program reads only format {FORMAT}")]
    Format { path: PathBuf, found: u32 },
    #[error("{path} belongs to another cluster ({found}); empty it, or name another folder")]
    OtherCluster { path: PathBuf, found: String },
    #[error("{path} belongs to node {found}; empty it, or name another folder")]
    OtherNode { path: PathBuf, found: NodeId },
    #[error("the data folder is damaged: {0}")]
    Damaged(String),
    #[error("cannot use the data folder: {0}")]
    Io(#[from] io::Error),
}

/// Its encoding must never change, or no other version could say why it refuses the folder.
#[derive(Serialize, Deserialize)]
struct Identity {
    format: u32,
    cluster: String,
    node: NodeId,
}

pub struct Folder {
    path: PathBuf,
    /// Locked for as long as anything in the folder is open.
    handle: File,
    is_short_of_space: AtomicBool,
}

impl Folder {
    pub fn open(path: &Path, cluster: &str, node: NodeId) -> Result<Self, OpenError> {
        fs::create_dir_all(path)?;
        let handle = File::open(path)?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::InUse(path.into()),
            TryLockError::Error(error) => error.into(),
        })?;
        let folder = Self { path: path.into(), handle, is_short_of_space: false.into() };
        folder.check_space();
        match folder.read_identity()? {
            Some(Identity { format: found, .. }) if found != FORMAT => {
                return Err(OpenError::Format { path: folder.path, found });
            }
            Some(Identity { cluster: found, .. }) if found != cluster => {
                return Err(OpenError::OtherCluster { path: folder.path, found });
            }
            Some(Identity { node: found, .. }) if found != node => {
                return Err(OpenError::OtherNode { path: folder.path, found });
            }
            Some(_) => {}
            None => {
                if folder.log().exists() || folder.table().exists() {
                    folder.set_aside("it does not say whose it is")?;
                }
                folder.write_identity(&Identity {
                    format: FORMAT,
                    cluster: cluster.into(),
                    node,
                })?;
            }
        }
        if let Ok(reason) = fs::read(path.join(CONDEMNED)) {
            folder.set_aside(&String::from_utf8_lossy(&reason))?;
        }
        Ok(folder)
    }

    pub fn log(&self) -> PathBuf {
        self.path.join(LOG)
    }

    pub fn table(&self) -> PathBuf {
        self.path.join(TABLE)
    }

    fn read_identity(&self) -> io::Result<Option<Identity>> {
        let bytes = unless_missing(fs::read(self.path.join(IDENTITY)))?;
        let checked =
            bytes.split_last_chunk().filter(|(body, sum)| xxh3_64(body).to_le_bytes() == **sum);
        Ok(checked.and_then(|(body, _)| codec::decode(body).ok()))
    }

    fn write_identity(&self, identity: &Identity) -> io::Result<()> {
        let mut bytes = codec::encode(identity);
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        let path = self.path.join(IDENTITY);
        fs::write(&path, bytes)?;
        File::open(path)?.sync_all()?;
        self.handle.sync_all()
    }

    /// Leaves the folder empty, which every replica knows how to come back from.
    pub fn set_aside(&self, reason: &str) -> io::Result<()> {
        let aside = self.path.join(DAMAGED);
        tracing::error!(reason, aside = %aside.display(), "damaged data; starting empty");
        unless_missing(fs::remove_dir_all(&aside))?;
        fs::create_dir(&aside)?;
        for name in [LOG, TABLE, CONDEMNED] {
            unless_missing(fs::rename(self.path.join(name), aside.join(name)))?;
        }
        self.handle.sync_all()
    }

    pub fn has_replaced_damage(&self) -> bool {
        self.path.join(DAMAGED).exists()
    }

    /// Restarts, to come back empty.
    pub fn condemn(&self, reason: impl Display) -> ! {
        let _ = fs::write(self.path.join(CONDEMNED), reason.to_string());
        self.restart(reason)
    }

    /// Starts this program again, in this process. Whoever was reading cannot be told that it
    /// failed, so nothing may go on.
    pub fn restart(&self, reason: impl Display) -> ! {
        tracing::error!(%reason, folder = %self.path.display(), "cannot read; restarting");
        // SAFETY: this only sets a flag on descriptors. raft-engine opens its files without it.
        unsafe { libc::close_range(3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC as i32) };
        let mut arguments = std::env::args_os();
        let name = arguments.next().unwrap_or_default();
        let error = Command::new("/proc/self/exe").arg0(name).args(arguments).exec();
        panic!("cannot restart: {error}");
    }

    /// Waits a moment for a disk that has refused a write, having freed what can be freed.
    pub fn wait_for_space(&self, error: impl Display) {
        tracing::warn!(%error, "the disk has refused a write; trying again");
        self.check_space();
        std::thread::sleep(Duration::from_millis(250));
    }

    pub fn is_short_of_space(&self) -> bool {
        self.is_short_of_space.load(Relaxed)
    }

    /// The size of the disk, and how much of it is free.
    pub fn space(&self) -> (u64, u64) {
        fstatvfs(&self.handle).map_or((0, 0), |stats| {
            (
                stats.blocks() * stats.fragment_size(),
                stats.blocks_available() * stats.fragment_size(),
            )
        })
    }

    /// Spends the reserve when less than its size is free, and saves it up again when there is
    /// plenty. Space is short for as long as there is no reserve.
    pub fn check_space(&self) {
        let (total, free) = self.space();
        let (path, size) = (self.path.join(RESERVE), MOST_RESERVED_BYTES.min(total / 8));
        let has_reserve = fs::metadata(&path).is_ok_and(|file| file.len() >= size);
        let is_short = free < if has_reserve { size } else { size * 5 / 2 };
        if is_short {
            let _ = fs::remove_file(&path);
            for name in [LOG, TABLE] {
                let _ = fs::remove_dir_all(self.path.join(DAMAGED).join(name));
            }
        } else if !has_reserve && let Ok(file) = File::create(&path) {
            // Where this is not supported, the warning still comes that much before the end.
            let _ = fallocate(&file, FallocateFlags::empty(), 0, size as i64)
                .or_else(|_| nix::unistd::ftruncate(&file, size as i64));
        }
        if self.is_short_of_space.swap(is_short, Relaxed) != is_short {
            tracing::warn!(free, is_short, "the disk's free space has crossed the reserve");
        }
    }
}

fn unless_missing<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result.or_else(
        |error| if error.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(error) },
    )
}
