//! Answers an open that must fail, and learns what an `fstat` after one that succeeds will give. The kernel opens the
//! file, and makes every create.

use std::ffi::{CStr, c_int};
use std::os::fd::{IntoRawFd, RawFd};

use rustix::fs::{FileType, Mode, OFlags, openat};
use rustix::io::Errno;

use crate::Outcome;
use crate::inside::Inside;
use crate::link::{self, Link};
use crate::message::{Reply, Request};
use crate::places::{Place, is_standalone};
use crate::{fresh, loans};

const LEFT_TO_THE_KERNEL: c_int =
    libc::O_CREAT | libc::O_PATH | libc::O_DIRECTORY | libc::O_TMPFILE | libc::O_NOATIME;

/// As `open(2)`. The descriptor is the kernel's own, like any other of the mount.
pub fn open(path: &CStr, flags: c_int) -> Option<Outcome<RawFd>> {
    open_at(libc::AT_FDCWD, path, flags)
}

/// As `openat(2)`.
pub fn open_at(at: c_int, path: &CStr, flags: c_int) -> Option<Outcome<RawFd>> {
    let is_plain = match flags & libc::O_ACCMODE {
        _ if flags & LEFT_TO_THE_KERNEL != 0 => false,
        libc::O_RDONLY => flags & libc::O_TRUNC == 0,
        access => access != libc::O_ACCMODE,
    };
    let _inside = is_plain.then(Inside::enter)??;
    let place = Place::from(at, path)?;
    let is_known = match link::known(|answers| answers.get(&place)) {
        Some(Err(errno)) => return Some(Err(errno)),
        Some(Ok(stat)) if FileType::from_raw_mode(stat.mode.into()).is_file() => true,
        Some(Ok(_)) => return None,
        // The kernel has no walk to be spared.
        None if !is_standalone(at, path) && !path.to_bytes().contains(&b'/') => return None,
        None => false,
    };
    link::with(&place, |link| {
        if !is_known && let Err(errno) = find(link, &place, flags)? {
            return Some(Err(errno));
        }
        let flags = OFlags::from_bits_retain(flags as u32);
        // If this fails it has done nothing, and the kernel's own open tells why.
        let descriptor = openat(place.at, path, flags, Mode::empty()).ok()?.into_raw_fd();
        if let Some(size) = link.note_opened(&place) {
            fresh::note(descriptor, size);
        }
        Some(Ok(descriptor))
    })
    .inspect(|opened| opened.iter().copied().for_each(loans::forget_habit))
}

/// Succeeds if the path names a regular file.
fn find(link: &mut Link, place: &Place, flags: c_int) -> Option<Outcome<()>> {
    let (path, from) = (place.rest, place.open_directory());
    Some(match link.call(place, &Request::Find { path, from, flags, unused: (0, 0) })? {
        Ok(Reply::Found { .. }) => Ok(()),
        other => other.and(Err(Errno::IO)),
    })
}
