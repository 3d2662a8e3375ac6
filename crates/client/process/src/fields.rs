//! The forms in which `/proc` answers: a file of labelled lines, a thread's `stat`, a link to an inode, and a folder.
//!
//! Invariant: a look that fails gives an error, and never an empty answer. Only [`unless_gone`] and
//! [`unless_out_of_reach`] turn one into the other.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use procfs::process::StatFlags;
use procfs::ticks_per_second;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

/// Major and minor.
pub type Device = (u32, u32);

/// Such as `status` or `fdinfo`. A program's name in it is any bytes of its choosing, which the parsers of the
/// `procfs` crate refuse. The kernel escapes a newline.
pub struct Fields(Vec<u8>);

impl Fields {
    pub fn read(path: impl AsRef<Path>) -> io::Result<Self> {
        fs::read(path).map(Self)
    }

    /// The fields that every descriptor has. Those after them can be as many as its owner likes.
    pub fn of_descriptor(thread: u32, descriptor: u32) -> io::Result<Self> {
        let (file, mut text) =
            (File::open(format!("/proc/{thread}/fdinfo/{descriptor}"))?, Vec::new());
        file.take(256).read_to_end(&mut text).and(Ok(Self(text)))
    }

    pub fn bytes(&self, label: &str) -> Option<&[u8]> {
        let value = |line: &'_ [u8]| {
            line.starts_with(label.as_bytes()) && line[label.len()..].starts_with(b":\t")
        };
        self.0
            .split(|&byte| byte == b'\n')
            .find(|line| value(line))
            .map(|line| &line[label.len() + 2..])
    }

    pub fn text(&self, label: &str) -> Option<&str> {
        str::from_utf8(self.bytes(label)?).ok()
    }

    /// The last, if there are several on the line.
    pub fn number<T: FromStr>(&self, label: &str) -> Option<T> {
        self.text(label)?.split_whitespace().next_back()?.parse().ok()
    }
}

/// What a thread's `stat` tells.
pub struct ThreadStat {
    /// It exits, or has exited.
    pub is_ending: bool,
    pub is_kernel_thread: bool,
    /// It has run no `execve` since it was made.
    pub is_forked: bool,
    pub is_runnable: bool,
    pub processor_time: Duration,
    pub last_core: usize,
}

impl ThreadStat {
    /// This waits while `thread` is in the midst of `execve`.
    pub fn of(thread: u32) -> io::Result<Self> {
        let mut line = [0; 1024];
        let length = File::open(format!("/proc/{thread}/task/{thread}/stat"))?.read(&mut line)?;
        Self::parse(&line[..length]).ok_or(io::ErrorKind::InvalidData.into())
    }

    /// The program's name is any bytes, so the fields are counted from its end.
    fn parse(line: &[u8]) -> Option<Self> {
        let fields = str::from_utf8(line.rsplit(|&byte| byte == b')').next()?).ok()?;
        let field = |number: usize| fields.split(' ').nth(number)?.parse::<u64>().ok();
        let flags = StatFlags::from_bits_retain(field(7)? as u32);
        Some(Self {
            is_ending: flags.contains(StatFlags::PF_EXITING),
            is_kernel_thread: flags.contains(StatFlags::PF_KTHREAD),
            is_forked: flags.contains(StatFlags::PF_FORKNOEXEC),
            is_runnable: fields.starts_with(" R"),
            processor_time: Duration::from_secs(field(12)? + field(13)?)
                / ticks_per_second() as u32,
            last_core: field(37)? as usize,
        })
    }
}

/// `None` if what was looked at is gone, as a thread that has ended or a descriptor that has been closed.
pub fn unless_gone<T>(look: io::Result<T>) -> io::Result<Option<T>> {
    match look {
        Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH)) => Ok(None),
        look => look.map(Some),
    }
}

/// `None` if what was looked at is gone or refuses the look, as another user's FUSE mount does. An error is the daemon's
/// own lack of descriptors or memory, which says nothing of what is there.
pub fn unless_out_of_reach<T>(look: io::Result<T>) -> io::Result<Option<T>> {
    match look.as_ref().err().and_then(io::Error::raw_os_error) {
        Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM) => look.map(Some),
        _ => Ok(look.ok()),
    }
}

/// The device and the number of the inode behind a link. It asks no daemon.
pub fn inode_behind(link: impl AsRef<Path>) -> io::Result<(Device, u64)> {
    let found = statx(CWD, link.as_ref(), AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
    Ok(((found.stx_dev_major, found.stx_dev_minor), found.stx_ino))
}

/// The entries of `dir` that are named by a number, as processes, threads and descriptors are.
pub fn numbered(dir: impl AsRef<Path>) -> io::Result<Vec<PathBuf>> {
    let is_number = |it: &fs::DirEntry| it.file_name().as_bytes().iter().all(u8::is_ascii_digit);
    let entries = fs::read_dir(dir).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    Ok(unless_out_of_reach(entries)?
        .into_iter()
        .flatten()
        .filter(is_number)
        .map(|it| it.path())
        .collect())
}

/// The folders of all threads.
pub fn threads() -> io::Result<Vec<PathBuf>> {
    let of_each = numbered("/proc")?.into_iter().map(|process| numbered(process.join("task")));
    Ok(of_each.collect::<io::Result<Vec<_>>>()?.concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_threads_name_may_be_any_bytes() {
        let look = || {
            rustix::thread::set_name(c"a) 1\n\xe9 ) Z").unwrap();
            let thread = rustix::thread::gettid().as_raw_pid() as u32;
            let stat = ThreadStat::of(thread).unwrap();
            assert!(!stat.is_ending && !stat.is_kernel_thread);
            let status = Fields::read(format!("/proc/{thread}/status")).unwrap();
            assert_eq!(status.number("Pid"), Some(thread));
        };
        std::thread::spawn(look).join().unwrap();
    }
}
