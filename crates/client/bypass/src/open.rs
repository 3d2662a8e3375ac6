//! Has the daemon open a file, and then fetches it through the kernel.

use std::ffi::{CStr, c_int};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};

use rustix::fs::{CWD, FileType, Mode, OFlags, openat};
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};

use crate::Outcome;
use crate::hidden::Hidden;
use crate::inside::Inside;
use crate::link::{self, Link};
use crate::message::{Reply, Request, private_name};
use crate::places::{Place, is_standalone};
use crate::{fresh, loans};

/// How often a new file is asked for by its private name. The kernel may refuse it for a moment, as
/// when another thread has just been told of a `chmod`.
const PRIVATE_TRIES: usize = 16;
/// Other threads may take descriptors between a create and its fetch. The kernel takes its own first, so a
/// process with no more than these to spare leaves its creates to the kernel.
const SPARE_DESCRIPTORS: u64 = 64;

/// As `open(2)`. The descriptor is the kernel's own, like any other of the mount.
pub fn open(path: &CStr, flags: c_int, mode: libc::mode_t) -> Option<Outcome<RawFd>> {
    open_at(libc::AT_FDCWD, path, flags, mode)
}

/// As `openat(2)`.
pub fn open_at(at: c_int, path: &CStr, flags: c_int, mode: libc::mode_t) -> Option<Outcome<RawFd>> {
    let is_plain = match flags & libc::O_ACCMODE {
        _ if flags & (libc::O_PATH | libc::O_DIRECTORY | libc::O_TMPFILE | libc::O_NOATIME)
            != 0 =>
        {
            false
        }
        libc::O_RDONLY => flags & libc::O_TRUNC == 0,
        access => access != libc::O_ACCMODE,
    };
    let _inside = Inside::enter().filter(|_| is_plain)?;
    let open_at = |place: Place| {
        let may_miss = flags & libc::O_CREAT == 0;
        let known = match may_miss.then(|| link::known(|answers| answers.get(&place))).flatten() {
            Some(Err(errno)) => return Some(Err(errno)),
            Some(Ok(found)) if FileType::from_raw_mode(found.stat.mode.into()).is_file() => {
                Some(found.dir)
            }
            Some(Ok(_)) => return None,
            // The fetch would cost all that the kernel's own open does.
            None if may_miss && !is_standalone(at, path) && Place::split_last(path).is_none() => {
                return None;
            }
            None => None,
        };
        link::with(&place, |link| {
            let opened = match known {
                // If that fails it has done nothing, and the kernel's own open tells why.
                Some(dir) => Ok(open_in(link, &place, path, dir, flags).ok()?.into_raw_fd()),
                None => open_on(link, &place, path, flags, mode)?,
            };
            if let (Ok(descriptor), Some(size)) = (opened, link.note_opened(&place)) {
                fresh::note(descriptor, size);
            }
            Some(opened)
        })
    };
    // A create is worth having the kernel find its directory, wherever the path may lead.
    let is_worth_a_walk = flags & libc::O_CREAT != 0 && is_standalone(at, path);
    let by_parent = || is_worth_a_walk.then(|| Place::of_parent(path)).flatten();
    let opened =
        Place::from(at, path).and_then(open_at).or_else(|| by_parent().and_then(open_at))?;
    Some(opened.inspect(|descriptor| loans::forget_habit(*descriptor)))
}

/// The call takes effect in the daemon. What follows must reach that very file, and must not fail if
/// the file is new, whatever has become of the path.
fn open_on(
    link: &mut Link,
    place: &Place,
    path: &CStr,
    flags: c_int,
    mode: libc::mode_t,
) -> Option<Outcome<RawFd>> {
    let (mode, umask) =
        if flags & libc::O_CREAT != 0 { (mode as u16 & 0o7777, umask()?) } else { (0, 0) };
    let request =
        Request::Open { path: place.rest, from: place.open_directory(), flags, mode, umask };
    let (dir, is_new) = match link.call(place, &request)? {
        Ok(Reply::Opened { dir, is_new }) => (dir, is_new),
        other => return Some(other.and(Err(Errno::IO))),
    };

    // To truncate a new file would cost a request, and its mode may not allow it.
    let done = libc::O_CREAT | libc::O_EXCL | if is_new { libc::O_TRUNC } else { 0 };
    let flags = flags & !done;
    let fetched = match open_in(link, place, path, dir, flags) {
        Err(errno) if is_new => Some(fetch_privately(link, place, flags).ok_or(match errno {
            // These would say that nothing was made. It is the mount that has gone out of reach.
            Errno::NOENT | Errno::ACCESS => Errno::CONNABORTED,
            errno => errno,
        })),
        // The path has changed. Nothing is done yet, so the kernel may begin anew.
        Err(Errno::NOENT | Errno::ACCESS) => None,
        fetched => Some(fetched),
    };
    if !matches!(fetched, Some(Ok(_))) {
        link.call(place, &Request::Abandon);
    }
    Some(fetched?.map(IntoRawFd::into_raw_fd))
}

/// Has the kernel open the last name of `path` in `dir`, to which the daemon says that the rest leads.
fn open_in(
    link: &mut Link,
    place: &Place,
    path: &CStr,
    dir: u64,
    flags: c_int,
) -> Outcome<OwnedFd> {
    let (lead, name) = Place::split_last(path).unwrap_or((b".", path.to_bytes()));
    let open =
        |dir: BorrowedFd| openat(dir, name, OFlags::from_bits_retain(flags as u32), Mode::empty());
    if place.open_directory().is_some() && name == place.rest {
        return open(place.at);
    }
    link.directories
        .within((place, lead), dir, |dir| open(dir.as_fd()))
        .unwrap_or(Err(Errno::NOENT))
}

/// Any directory of the mount will do. Its root is the least likely to have been removed or shut.
fn fetch_privately(link: &mut Link, place: &Place, flags: c_int) -> Option<OwnedFd> {
    let flags = OFlags::from_bits_retain(flags as u32);
    let root = place.mountpoints().find(|root| root.start.stx_mnt_id == place.start.stx_mnt_id);
    let name = private_name(&link.nonce);
    let fetch = |from: &Place| {
        let path = [from.lead, b"/", name.as_bytes()].concat();
        openat(from.at, path, flags, Mode::empty()).ok()
    };
    let places = || root.iter().chain([place]);
    (0..PRIVATE_TRIES).find_map(|_| places().find_map(fetch)).or_else(|| {
        // The daemon takes the step that we may not. The open is still ours, and through our own mount.
        let dir = places().find_map(|it| Hidden::directory(it.at, it.lead))?;
        let file = Hidden::new(link.fetch(&Request::Reach { descriptor: dir.number() })?)?;
        let path = format!("/proc/thread-self/fd/{}", file.number());
        openat(CWD, path, flags - OFlags::NOFOLLOW, Mode::empty()).ok()
    })
}

/// `umask(2)` can only read the mask by setting it, which another thread's create would notice.
///
/// This fails without [`SPARE_DESCRIPTORS`], before any file is made.
fn umask() -> Option<u16> {
    let flags = OFlags::RDONLY | OFlags::CLOEXEC;
    let status = rustix::fs::open(c"/proc/thread-self/status", flags, Mode::empty()).ok()?;
    let lowest_free = status.as_raw_fd() as u64;
    if getrlimit(Resource::Nofile).current.is_some_and(|it| lowest_free + SPARE_DESCRIPTORS >= it) {
        return None;
    }
    let mut start = [0; 128];
    rustix::io::read(Hidden::new(status)?, &mut start).ok()?;
    let mask =
        start.split(|&byte| byte == b'\n').find_map(|line| line.strip_prefix(b"Umask:\t"))?;
    u16::from_str_radix(str::from_utf8(mask).ok()?, 8).ok()
}
