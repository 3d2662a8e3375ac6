//! Has the daemon find a file's directory, and then has the kernel open the file there. The kernel makes every create.

use std::ffi::{CStr, c_int};
use std::os::fd::{AsFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};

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
    let known = match link::known(|answers| answers.get(&place)) {
        Some(Err(errno)) => return Some(Err(errno)),
        Some(Ok(found)) if FileType::from_raw_mode(found.stat.mode.into()).is_file() => {
            Some(found.dir)
        }
        Some(Ok(_)) => return None,
        // The kernel has no walk to be spared.
        None if !is_standalone(at, path) && Place::split_last(path).is_none() => return None,
        None => None,
    };
    link::with(&place, |link| {
        let dir = match known.map(Ok).or_else(|| find_directory(link, &place, flags))? {
            Ok(dir) => dir,
            Err(errno) => return Some(Err(errno)),
        };
        // If this fails it has done nothing, and the kernel's own open tells why.
        let descriptor = open_in(link, &place, path, dir, flags)?.into_raw_fd();
        if let Some(size) = link.note_opened(&place) {
            fresh::note(descriptor, size);
        }
        Some(Ok(descriptor))
    })
    .inspect(|opened| opened.iter().copied().for_each(loans::forget_habit))
}

/// The inode number of the directory in which the path names a regular file.
fn find_directory(link: &mut Link, place: &Place, flags: c_int) -> Option<Outcome<u64>> {
    let (path, from) = (place.rest, place.open_directory());
    Some(match link.call(place, &Request::Find { path, from, flags, unused: (0, 0) })? {
        Ok(Reply::Found { dir, .. }) => Ok(dir),
        other => other.and(Err(Errno::IO)),
    })
}

/// Has the kernel open the last name of `path` in `dir`, to which the daemon says that the rest leads.
fn open_in(link: &mut Link, place: &Place, path: &CStr, dir: u64, flags: c_int) -> Option<OwnedFd> {
    let (lead, name) = Place::split_last(path).unwrap_or((b".", path.to_bytes()));
    let flags = OFlags::from_bits_retain(flags as u32);
    let open = |dir: BorrowedFd| openat(dir, name, flags, Mode::empty()).ok();
    if place.open_directory().is_some() && name == place.rest {
        return open(place.at);
    }
    link.directories.within((place, lead), dir, |dir| open(dir.as_fd()))?
}
