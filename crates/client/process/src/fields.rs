//! The two forms in which `/proc` answers: a file of labelled lines, and a link to an inode.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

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
    pub fn of_descriptor(thread: u32, descriptor: u32) -> Option<Self> {
        let (file, mut text) =
            (File::open(format!("/proc/{thread}/fdinfo/{descriptor}")).ok()?, Vec::new());
        file.take(256).read_to_end(&mut text).ok().and(Some(Self(text)))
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

/// The device and the number of the inode behind a link. It asks no daemon.
pub fn inode_behind(link: impl AsRef<Path>) -> Option<(Device, u64)> {
    let found = statx(CWD, link.as_ref(), AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
    Some(((found.stx_dev_major, found.stx_dev_minor), found.stx_ino))
}

/// The entries of `dir` that are named by a number, as processes, threads and descriptors are.
pub fn numbered<Dir: AsRef<Path>>(dir: Dir) -> impl Iterator<Item = PathBuf> + use<Dir> {
    let is_number = |it: &fs::DirEntry| it.file_name().as_bytes().iter().all(u8::is_ascii_digit);
    fs::read_dir(dir).into_iter().flatten().flatten().filter(is_number).map(|it| it.path())
}
