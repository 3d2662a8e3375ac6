//! A server's disk: a file system of its own in memory, so that it can fill up by itself.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use nix::mount::{MsFlags, mount};
use nix::sys::signal::{Signal, kill};
use nix::sys::statvfs::statvfs;
use nix::unistd::Pid;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::run;
use crate::Error;

const DISK_BYTES: u64 = 8 << 30;
const FLIPS: usize = 12;

pub struct Disk<'a>(pub &'a Path);

impl Disk<'_> {
    pub fn insert(&self) -> Result<(), Error> {
        fs::create_dir_all(self.0)?;
        Ok(self.mount(MsFlags::empty(), DISK_BYTES)?)
    }

    fn mount(&self, flags: MsFlags, bytes: u64) -> nix::Result<()> {
        mount(Some("disk"), self.0, Some("tmpfs"), flags, Some(&*format!("size={bytes}")))
    }

    /// Shrinks the disk to what it holds.
    pub fn fill(&self) -> Result<(), Error> {
        loop {
            let now = statvfs(self.0)?;
            let used = (now.blocks() - now.blocks_free()).max(1) * now.fragment_size();
            match self.mount(MsFlags::MS_REMOUNT, used) {
                // More was written in the meantime.
                Err(nix::errno::Errno::EINVAL) => {}
                other => return Ok(other?),
            }
        }
    }

    pub fn make_room(&self) -> Result<(), Error> {
        Ok(self.mount(MsFlags::MS_REMOUNT, DISK_BYTES)?)
    }

    pub fn empty(&self) -> Result<(), Error> {
        run(Command::new("find").arg(self.0).args(["-mindepth", "1", "-delete"]))
    }

    /// Every name, with its size and the time of its last change.
    pub fn describe(&self) -> Result<Vec<u8>, Error> {
        Ok(Command::new("find").arg(self.0).args(["-printf", "%p %s %C@\n"]).output()?.stdout)
    }

    pub fn copy_to(&self, other: &Disk) -> Result<(), Error> {
        fs::create_dir_all(other.0)?;
        other.empty()?;
        run(Command::new("cp").arg("-aT").args([self.0, other.0]))
    }

    /// Inverts single bytes: half in files chosen by size, half in any file however small.
    pub fn flip(&self, random: &mut SmallRng) -> Result<(), Error> {
        let mut files = Vec::new();
        list(self.0, &mut files);
        for flip in 0..FLIPS {
            let weight = |(_, len): &(_, u64)| if flip % 2 == 0 { *len } else { 1 };
            let Ok((path, len)) = files.choose_weighted(random, weight) else { continue };
            // A live server may have deleted or shortened it since.
            let Ok(file) = File::options().read(true).write(true).open(path) else { continue };
            let (offset, mut byte) = (random.random_range(0..*len), [0]);
            if file.read_at(&mut byte, offset)? == 1 {
                file.write_all_at(&[!byte[0]], offset)?;
            }
        }
        Ok(())
    }
}

fn list(directory: &Path, files: &mut Vec<(PathBuf, u64)>) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(found) if found.is_dir() => list(&entry.path(), files),
            Ok(found) if found.len() > 0 => files.push((entry.path(), found.len())),
            _ => {}
        }
    }
}

/// Holds up or fails each of a process's syncs, reads and writes of files.
pub struct Brake(Child);

impl Brake {
    pub fn apply(pid: u32, sync_ms: u32) -> Result<Self, Error> {
        let delay = |millis| format!("delay_enter={millis}ms");
        Self::inject(pid, &delay(sync_ms), &delay(sync_ms / 20))
    }

    pub fn fail(pid: u32) -> Result<Self, Error> {
        Self::inject(pid, "error=EIO", "error=EIO")
    }

    fn inject(pid: u32, into_syncs: &str, into_transfers: &str) -> Result<Self, Error> {
        let (syncs, transfers) = ("fsync,fdatasync,syncfs", "pread64,pwrite64,preadv,pwritev");
        let mut strace = Command::new("strace");
        strace.args(["-f", "-qq", "-o", "/dev/null", "-p", &pid.to_string()]);
        strace.arg(format!("--trace={syncs},{transfers}"));
        strace.arg(format!("--inject={syncs}:{into_syncs}"));
        strace.arg(format!("--inject={transfers}:{into_transfers}"));
        Ok(Self(strace.stdin(Stdio::null()).spawn()?))
    }

    pub fn release(mut self) -> Result<(), Error> {
        if let Some(status) = self.0.try_wait()?.filter(|status| !status.success()) {
            return Err(Error::Tool { command: "strace".into(), why: status.to_string() });
        }
        kill(Pid::from_raw(self.0.id() as i32), Signal::SIGTERM).ok();
        Ok(self.0.wait().map(drop)?)
    }
}
