//! A scan through a mount, for users who have no key: two `ioctl`s on an open directory.
//!
//! The daemon runs the scan, so a user names no inode but the one that the kernel has let them open.
//! The scan ends when the directory is closed.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::os::fd::AsRawFd;

use shoal_proto::codec;

use crate::{Options, Page};

/// The kernel has 14 bits for the size of an argument.
pub const READ_BYTES: usize = 16_000;
const OPTIONS_BYTES: usize = 32;

/// Takes encoded [`Options`]. If it fails, the caller must go through the kernel instead.
pub const BEGIN: u32 = libc::_IOW::<[u8; OPTIONS_BYTES]>(b'S' as u32, 0xa0) as u32;
/// Gives the next bytes of the [framed](Page::frame_into) pages, and returns their number: 0 at the end.
pub const READ: u32 = libc::_IOR::<[u8; READ_BYTES]>(b'S' as u32, 0xa1) as u32;

impl Page {
    /// Appends its length and its encoding.
    pub fn frame_into(&self, bytes: &mut Vec<u8>) {
        let encoded = codec::encode(self);
        bytes.extend_from_slice(&(encoded.len() as u32).to_le_bytes());
        bytes.extend_from_slice(&encoded);
    }
}

/// The pages of a scan that a mount's daemon runs. Its calls block.
pub struct Pages(BufReader<Directory>);

struct Directory(File);

impl Pages {
    pub fn begin(dir: File, options: Options) -> io::Result<Self> {
        let (dir, mut options) = (Directory(dir), codec::encode(&options));
        options.resize(OPTIONS_BYTES, 0);
        // SAFETY: the argument has the size that the request names.
        unsafe { dir.ioctl(BEGIN, &mut options) }?;
        Ok(Self(BufReader::with_capacity(READ_BYTES, dir)))
    }

    /// `None` at the end.
    pub fn read(&mut self) -> io::Result<Option<Page>> {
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
