//! A scan or an undelete through a mount, for users who have no key: two `ioctl`s on an open directory.
//!
//! The daemon runs the scan, so a user names no inode but the one that the kernel has let them open.
//! The scan ends when the directory is closed.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::marker::PhantomData;
use std::os::fd::AsRawFd;

use serde::Serialize;
use serde::de::DeserializeOwned;
use shoal_proto::{Errno, codec};

use crate::undelete::{Outcome, Wanted};
use crate::{Options, Page};

/// The kernel has 14 bits for the size of an argument.
pub const READ_BYTES: usize = 16_000;
const OPTIONS_BYTES: usize = 32;
const WANTED_BYTES: usize = 8192;

/// Takes encoded [`Options`], and then whether the caller knows level 6, where a command of 0.5 has a zero. If it fails,
/// the caller must go through the kernel instead.
pub const BEGIN: u32 = libc::_IOW::<[u8; OPTIONS_BYTES]>(b'S' as u32, 0xa0) as u32;
/// Gives the next bytes of the [framed](frame_into) pages, and returns their number: 0 at the end.
pub const READ: u32 = libc::_IOR::<[u8; READ_BYTES]>(b'S' as u32, 0xa1) as u32;

/// Takes an encoded [`Wanted`]. [`READ`] then gives the outcomes.
pub const UNDELETE: u32 = libc::_IOW::<[u8; WANTED_BYTES]>(b'S' as u32, 0xa2) as u32;

/// Appends the length and the encoding of `value`.
pub fn frame_into(value: &impl Serialize, bytes: &mut Vec<u8>) {
    let encoded = codec::encode(value);
    bytes.extend_from_slice(&(encoded.len() as u32).to_le_bytes());
    bytes.extend_from_slice(&encoded);
}

/// What a mount's daemon tells of the work that it does in a directory. Its calls block.
pub struct Frames<T>(BufReader<Directory>, PhantomData<T>);

pub type Pages = Frames<Page>;

struct Directory(File);

impl Pages {
    pub fn begin(dir: File, options: Options) -> io::Result<Self> {
        // SAFETY: the request names this size.
        unsafe { Self::start(dir, BEGIN, OPTIONS_BYTES, &(options, true)) }
    }
}

impl Frames<Outcome> {
    pub fn undelete(dir: File, wanted: &Wanted) -> io::Result<Self> {
        // SAFETY: the request names this size.
        unsafe { Self::start(dir, UNDELETE, WANTED_BYTES, wanted) }
    }
}

impl<T: DeserializeOwned> Frames<T> {
    /// # Safety
    /// `request` must take an argument of `size` bytes.
    unsafe fn start(
        dir: File,
        request: u32,
        size: usize,
        argument: &impl Serialize,
    ) -> io::Result<Self> {
        let (dir, mut argument) = (Directory(dir), codec::encode(argument));
        if argument.len() > size {
            return Err(Errno::NameTooLong.into());
        }
        argument.resize(size, 0);
        // SAFETY: promised by the caller.
        unsafe { dir.ioctl(request, &mut argument) }?;
        Ok(Self(BufReader::with_capacity(READ_BYTES, dir), PhantomData))
    }

    /// `None` at the end.
    pub fn read(&mut self) -> io::Result<Option<T>> {
        if self.0.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let mut length = [0; 4];
        self.0.read_exact(&mut length)?;
        let mut encoded = vec![0; u32::from_le_bytes(length) as usize];
        self.0.read_exact(&mut encoded)?;
        codec::decode(&encoded).map(Some).map_err(io::Error::other)
    }
}

impl Directory {
    /// # Safety
    /// `argument` must be as long as `request` says.
    unsafe fn ioctl(&self, request: u32, argument: &mut [u8]) -> io::Result<usize> {
        // SAFETY: promised by the caller.
        let result =
            unsafe { libc::ioctl(self.0.as_raw_fd(), request as _, argument.as_mut_ptr()) };
        usize::try_from(result).map_err(|_| io::Error::last_os_error())
    }
}

impl Read for Directory {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // SAFETY: the slice has the size that the request names.
        unsafe { self.ioctl(READ, &mut buffer[..READ_BYTES]) }
    }
}
