//! Finds out whether a folder lies on a spinning disk.

use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, OFlags, major, minor};

use super::{File, PAGE_BYTES};

/// Flash is quicker than this at least once in [`READS`] reads, even on a busy machine.
const SHORTEST_SEEK: Duration = Duration::from_millis(2);
const READS: usize = 32;
const SEEK_BYTES: u64 = 4 << 20;

/// What kind of disk a server has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Medium {
    #[default]
    Flash,
    /// A seek takes about as long as moving 2 MiB.
    Spinning,
}

impl Medium {
    /// A drive's own cache hides its seeks from a timing, and a virtual disk hides its kind from the kernel.
    pub(super) fn of(folder: &Path) -> Self {
        let spins = is_rotational(folder).unwrap_or(false) || seeks(folder).unwrap_or(false);
        if spins { Self::Spinning } else { Self::Flash }
    }
}

fn is_rotational(folder: &Path) -> io::Result<bool> {
    // Hypervisors call their disks rotational, whatever lies behind them.
    if fs::read_to_string("/proc/cpuinfo")?.contains(" hypervisor") {
        return Ok(false);
    }
    let device = folder.metadata()?.dev();
    let flag = |disk| {
        fs::read_to_string(format!(
            "/sys/dev/block/{}:{}/{disk}/queue/rotational",
            major(device),
            minor(device)
        ))
    };
    // A partition has the queue of its parent.
    Ok(flag(".").or_else(|_| flag(".."))?.trim() == "1")
}

/// Reads two distant pages of a nameless file in turn.
fn seeks(folder: &Path) -> io::Result<bool> {
    let mut file = fs::File::options()
        .read(true)
        .write(true)
        .custom_flags(OFlags::TMPFILE.bits() as i32)
        .open(folder)?;
    rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, SEEK_BYTES + PAGE_BYTES)?;
    let pages = [0, SEEK_BYTES];
    for page in pages {
        file.write_direct(page, &[vec![1; PAGE_BYTES as usize].into()])?;
    }
    for page in pages.into_iter().cycle().take(READS) {
        let began = Instant::now();
        file.read_direct(page..page + PAGE_BYTES)?;
        if began.elapsed() < SHORTEST_SEEK {
            return Ok(false);
        }
    }
    Ok(true)
}
