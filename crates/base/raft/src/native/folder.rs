//! The data folder: what it holds, and what happens when it fills up or is damaged.

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use nix::fcntl::{FallocateFlags, fallocate};
use shoal_datadir::{ClaimError, DataDir, Stamp};
use shoal_proto::NodeId;
use shoal_proto::manager::Space;

/// Fixed: what is stored changes by [levels](shoal_proto::level).
const FORMAT: u32 = 7;

/// Space that is given back when the disk fills, so that deleting can still be logged.
const RESERVE: &str = "reserve";
const MOST_RESERVED_BYTES: u64 = 128 << 20;
/// Written to find out whether a disk that has failed works again.
const TRIAL: &str = "trial";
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

/// Why a server cannot start on its data folder.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Claim(#[from] ClaimError),
    #[error("the data folder is damaged: {0}")]
    Damaged(String),
    #[error("cannot use the data folder: {0}")]
    Io(#[from] io::Error),
}

pub struct Folder {
    /// Claimed for as long as anything in it is open.
    dir: DataDir,
    is_short_of_space: AtomicBool,
}

impl Folder {
    pub fn open(path: &Path, cluster: &str, server: NodeId) -> Result<Self, OpenError> {
        let dir = DataDir::claim(path, &Stamp { cluster: cluster.into(), server, format: FORMAT })?;
        let folder = Self { dir, is_short_of_space: false.into() };
        folder.await_repair();
        folder.check_space();
        if !folder.dir.was_stamped() && Part::ALL.iter().any(|&part| folder.path(part).exists()) {
            folder.set_aside(Part::Log, "it does not say whose it is")?;
        }
        for part in Part::ALL {
            if let Ok(reason) = fs::read(folder.sentence(part)) {
                folder.set_aside(part, &String::from_utf8_lossy(&reason))?;
            }
        }
        Ok(folder)
    }

    pub fn path(&self, part: Part) -> PathBuf {
        self.dir.path().join(part.name())
    }

    /// A file whose presence tells the next start not to trust the part.
    fn sentence(&self, part: Part) -> PathBuf {
        self.path(part).with_extension("condemned")
    }

    fn aside(&self, part: Part) -> PathBuf {
        self.dir.path().join(DAMAGED).join(part.name())
    }

    /// Leaves the part empty, which every replica knows how to come back from.
    pub fn set_aside(&self, part: Part, reason: &str) -> io::Result<()> {
        // A table without its log is an earlier state, which a lone replica would take for current.
        if part == Part::Log {
            self.set_aside(Part::Table, "its log is damaged")?;
        }
        let aside = self.aside(part);
        tracing::error!(reason, ?part, aside = %aside.display(), "damaged; starting without it");
        fs::create_dir_all(self.dir.path().join(DAMAGED))?;
        if self.path(part).exists() {
            unless_missing(fs::remove_dir_all(&aside))?;
            fs::rename(self.path(part), aside)?;
        }
        unless_missing(fs::remove_file(self.sentence(part)))?;
        self.dir.sync()
    }

    pub fn has_replaced_damage(&self) -> bool {
        self.dir.path().join(DAMAGED).exists()
    }

    /// Restarts, to come back without the part.
    pub fn condemn(&self, part: Part, reason: impl Display) -> ! {
        let _ = fs::write(self.sentence(part), reason.to_string());
        restart(reason)
    }

    /// Returns once the disk does not fail a synced write. A server that has restarted for such a
    /// failure is as good as dead meanwhile, and needs no operator afterwards.
    fn await_repair(&self) {
        let try_write = || {
            let file = File::create(self.dir.path().join(TRIAL))?;
            file.write_all_at(&[0], 0).and_then(|()| file.sync_all())
        };
        while let Some(error) = try_write().err().filter(|it| it.raw_os_error() == Some(libc::EIO))
        {
            tracing::error!(%error, "the disk fails writes; waiting for it");
            std::thread::sleep(Duration::from_secs(1));
        }
        let _ = fs::remove_file(self.dir.path().join(TRIAL));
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

    /// Zeros, if the disk will not tell.
    pub fn space(&self) -> Space {
        self.dir.space().unwrap_or_default()
    }

    /// Spends the reserve when less than its size is free, and saves it up again when there is
    /// plenty. Space is short for as long as there is no reserve.
    pub fn check_space(&self) {
        let Space { total_bytes: total, free_bytes: free } = self.space();
        let (path, size) = (self.dir.path().join(RESERVE), MOST_RESERVED_BYTES.min(total / 8));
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

/// Starts this program again, in this process. Whoever was using the disk cannot be told that it
/// failed, so nothing may go on.
pub fn restart(reason: impl Display) -> ! {
    tracing::error!(%reason, "the disk has failed; restarting");
    // SAFETY: this only sets a flag on descriptors. raft-engine opens its files without it.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
    let mut arguments = std::env::args_os();
    let name = arguments.next().unwrap_or_default();
    let error = Command::new("/proc/self/exe").arg0(name).args(arguments).exec();
    panic!("cannot restart: {error}");
}

fn unless_missing<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result.or_else(
        |error| if error.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(error) },
    )
}
