//! Has the daemon open a file, and then fetches it through the kernel.

use std::ffi::{CStr, c_int};
use std::os::fd::{IntoRawFd, OwnedFd, RawFd};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, openat};
use rustix::io::Errno;

use crate::link::{self, Link};
use crate::message::{Reply, Request};
use crate::places::Place;
use crate::{Inside, Outcome};

/// As `open(2)`. The descriptor is the kernel's own, like any other of the mount.
pub fn open(path: &CStr, flags: c_int, mode: libc::mode_t) -> Option<Outcome<RawFd>> {
    let is_plain = match flags & libc::O_ACCMODE {
        _ if flags & (libc::O_PATH | libc::O_DIRECTORY) != 0 => false,
        libc::O_RDONLY => flags & libc::O_TRUNC == 0,
        access => access != libc::O_ACCMODE,
    };
    let _inside = Inside::enter().filter(|_| is_plain)?;
    let open_at = |place| link::with(&place, |link| open_on(link, &place, path, flags, mode));
    // A create is worth having the kernel find its directory, wherever the path may lead.
    let by_parent = || (flags & libc::O_CREAT != 0).then(|| Place::of_parent(path)).flatten();
    Place::of(path).and_then(open_at).or_else(|| by_parent().and_then(open_at))
}

fn open_on(
    link: &mut Link,
    place: &Place,
    path: &CStr,
    flags: c_int,
    mode: libc::mode_t,
) -> Option<Outcome<RawFd>> {
    // Without a descriptor to spare `umask` fails, and then the kernel creates no file either.
    let mode = if flags & libc::O_CREAT != 0 { mode as u16 & 0o7777 & !umask()? } else { 0 };
    link.send(&Request::Open { path: place.rest, flags, mode })?;
    // The kernel's walk costs a message for each component. Most of it fits in the wait.
    let parent = place.rest.contains(&b'/').then(|| Parent::open(path)).flatten();
    let dir = match link.receive()? {
        Ok(Reply::Opened { dir }) => dir,
        other => return Some(other.and(Err(Errno::IO))),
    };

    let flags = OFlags::from_bits_retain((flags & !(libc::O_CREAT | libc::O_EXCL)) as u32);
    let fetched = match parent.filter(|parent| parent.is(place, dir)) {
        Some(Parent { dir, name }) => openat(dir, name, flags, Mode::empty()),
        None => openat(CWD, path, flags, Mode::empty()),
    };
    Some(fetched.map(IntoRawFd::into_raw_fd).inspect_err(|_| _ = link.call(&Request::Abandon)))
}

/// A path's directory, as the kernel has found it, and its last component.
struct Parent<'a> {
    dir: OwnedFd,
    name: &'a [u8],
}

impl<'a> Parent<'a> {
    fn open(path: &'a CStr) -> Option<Self> {
        let (lead, name) = Place::split_last(path)?;
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let lowest = openat(CWD, lead, flags, Mode::empty()).ok()?;
        // The file is to have the lowest free number.
        Some(Self { dir: rustix::io::fcntl_dupfd_cloexec(lowest, 0).ok()?, name })
    }

    /// A rename may have come between the daemon's walk and the kernel's.
    fn is(&self, place: &Place, dir: u64) -> bool {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        rustix::fs::statx(&self.dir, c"", flags, StatxFlags::INO).is_ok_and(|found| {
            (found.stx_dev_major, found.stx_dev_minor, found.stx_ino)
                == (place.start.stx_dev_major, place.start.stx_dev_minor, dir)
        })
    }
}

/// `umask(2)` can only read the mask by setting it, which another thread's create would notice.
fn umask() -> Option<u16> {
    let flags = OFlags::RDONLY | OFlags::CLOEXEC;
    let status = rustix::fs::open(c"/proc/thread-self/status", flags, Mode::empty()).ok()?;
    let mut start = [0; 128];
    rustix::io::read(status, &mut start).ok()?;
    let mask =
        start.split(|&byte| byte == b'\n').find_map(|line| line.strip_prefix(b"Umask:\t"))?;
    u16::from_str_radix(str::from_utf8(mask).ok()?, 8).ok()
}
