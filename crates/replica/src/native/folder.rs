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

/// There are two, so that damage to one does not cost everything else.
const IDENTITIES: [&str; 2] = ["identity", "identity.copy"];
/// Space that is given back when the disk fills, so that deleting can still be logged.
const RESERVE: &str = "reserve";
const MOST_RESERVED_BYTES: u64 = 128 << 20;
/// Holds the last damaged log and table, for whoever wants to know what happened.
const DAMAGED: &str = "damaged";

/// What can be damaged, and is then given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Log,
    Table,
}

impl Part {
    const ALL: [Self; 2] = [Self::Log, Self::Table];

    fn name(self) -> &'static str {
        match self {
            Self::Log => "log",
            Self::Table => "table",
        }
    }
}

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
#[derive(Clone, Serialize, Deserialize)]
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
        let [first, second] = IDENTITIES.map(|name| folder.read_identity(name));
        let identities = [first?, second?];
        match identities.iter().flatten().next().cloned() {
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
                if Part::ALL.into_iter().any(|part| folder.path(part).exists()) {
                    folder.set_aside(Part::Log, "it does not say whose it is")?;
                }
            }
        }
        let identity = Identity { format: FORMAT, cluster: cluster.into(), node };
        for (name, _) in IDENTITIES.iter().zip(identities).filter(|(_, found)| found.is_none()) {
            folder.write_identity(name, &identity)?;
        }
        for part in Part::ALL {
            if let Ok(reason) = fs::read(folder.sentence(part)) {
                folder.set_aside(part, &String::from_utf8_lossy(&reason))?;
            }
        }
        Ok(folder)
    }

    pub fn path(&self, part: Part) -> PathBuf {
        self.path.join(part.name())
    }

    /// A file whose presence tells the next start not to trust the part.
    fn sentence(&self, part: Part) -> PathBuf {
        self.path(part).with_extension("condemned")
    }

    fn aside(&self, part: Part) -> PathBuf {
        self.path.join(DAMAGED).join(part.name())
    }

    fn read_identity(&self, name: &str) -> io::Result<Option<Identity>> {
        let bytes = unless_missing(fs::read(self.path.join(name)))?;
        let checked =
            bytes.split_last_chunk().filter(|(body, sum)| xxh3_64(body).to_le_bytes() == **sum);
        Ok(checked.and_then(|(body, _)| codec::decode(body).ok()))
    }

    fn write_identity(&self, name: &str, identity: &Identity) -> io::Result<()> {
        let mut bytes = codec::encode(identity);
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        let path = self.path.join(name);
        fs::write(&path, bytes)?;
        File::open(path)?.sync_all()?;
        self.handle.sync_all()
    }

    /// Leaves the part empty, which every replica knows how to come back from.
    pub fn set_aside(&self, part: Part, reason: &str) -> io::Result<()> {
        // A table without its log is an earlier state, which a lone replica would take for current.
        if part == Part::Log {
            self.set_aside(Part::Table, "its log is damaged")?;
        }
        let aside = self.aside(part);
        tracing::error!(reason, ?part, aside = %aside.display(), "damaged; starting without it");
        fs::create_dir_all(self.path.join(DAMAGED))?;
        if self.path(part).exists() {
            unless_missing(fs::remove_dir_all(&aside))?;
            fs::rename(self.path(part), aside)?;
        }
        unless_missing(fs::remove_file(self.sentence(part)))?;
        self.handle.sync_all()
    }

    pub fn has_replaced_damage(&self) -> bool {
        self.path.join(DAMAGED).exists()
    }

    /// Restarts, to come back without the part.
    pub fn condemn(&self, part: Part, reason: impl Display) -> ! {
        let _ = fs::write(self.sentence(part), reason.to_string());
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
            for part in Part::ALL {
                let _ = fs::remove_dir_all(self.aside(part));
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
