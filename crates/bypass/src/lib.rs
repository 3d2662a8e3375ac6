//! A program's way to its mount's daemon, past the kernel's lock on a directory.
//!
//! Each function stands in for a system call, and returns `None` if it has done nothing and the
//! call should go to the kernel after all. That is the answer to anything unusual, so that what
//! is left is simple enough to be exact. `docs/preload.md` has the design.
//!
//! This runs inside other people's programs. It makes its system calls itself, and so leaves
//! `errno` alone, is no point of cancellation, and needs none of the functions that it replaces.

mod link;
pub mod message;
mod places;
mod stat;

use std::cell::Cell;
use std::ffi::{CStr, c_int};
use std::os::fd::{IntoRawFd, RawFd};

use rustix::fs::{CWD, Mode, OFlags};
use rustix::io::Errno;

use message::{Reply, Request};
use places::Place;
pub use stat::Status;

/// What a system call would have come to.
pub type Outcome<T> = Result<T, Errno>;

/// As `open(2)`. The descriptor is the kernel's own, like any other of the mount.
pub fn open(path: &CStr, flags: c_int, mode: libc::mode_t) -> Option<Outcome<RawFd>> {
    let is_plain = match flags & libc::O_ACCMODE {
        _ if flags & (libc::O_PATH | libc::O_DIRECTORY) != 0 => false,
        libc::O_RDONLY => flags & libc::O_TRUNC == 0,
        access => access != libc::O_ACCMODE,
    };
    let _inside = Inside::enter().filter(|_| is_plain)?;
    let open_at = |place| open_at(&place, path, flags, mode);
    // A create is worth having the kernel find its directory, wherever the path may lead.
    let by_parent = || (flags & libc::O_CREAT != 0).then(|| Place::of_parent(path)).flatten();
    Place::of(path).and_then(open_at).or_else(|| by_parent().and_then(open_at))
}

fn open_at(place: &Place, path: &CStr, flags: c_int, mode: libc::mode_t) -> Option<Outcome<RawFd>> {
    link::with(place, |link| {
        let mut mode = mode as u16;
        if flags & libc::O_CREAT != 0 {
            // Without a descriptor to spare this fails, and then the kernel creates no file either.
            mode &= 0o7777 & !umask()?;
        }
        Some(done(link.call(&Request::Open { path: place.rest, flags, mode })?).and_then(|()| {
            let flags = OFlags::from_bits_retain((flags & !(libc::O_CREAT | libc::O_EXCL)) as u32);
            let opened = rustix::fs::openat(CWD, path, flags, Mode::empty());
            opened.map(IntoRawFd::into_raw_fd).inspect_err(|_| _ = link.call(&Request::Abandon))
        }))
    })
}

/// As `stat(2)`, or `lstat(2)` unless it `follows` a symlink.
pub fn stat(path: &CStr, follows: bool) -> Option<Outcome<Status>> {
    let _inside = Inside::enter()?;
    let place = Place::of(path)?;
    let request = Request::Stat { path: place.rest, follows };
    let reply = link::with(&place, |link| link.shares_ids.then(|| link.call(&request)).flatten())?;
    Some(reply.and_then(|reply| match reply {
        Reply::Stat(stat) => Ok(Status::new(place.start, &stat)),
        _ => Err(Errno::IO),
    }))
}

/// As `unlink(2)`.
pub fn unlink(path: &CStr) -> Option<Outcome<()>> {
    let _inside = Inside::enter()?;
    let place = Place::of(path)?;
    link::with(&place, |link| link.call(&Request::Unlink { path: place.rest })).map(done)
}

/// Ends a call as the C library does.
pub fn finish(outcome: Outcome<c_int>) -> c_int {
    outcome.unwrap_or_else(|errno| {
        // SAFETY: the C library gives each thread an `errno` of its own, for as long as it runs.
        unsafe { *libc::__errno_location() = errno.raw_os_error() };
        -1
    })
}

/// A C caller's path, unless it is at an address that no program has, which is for the kernel to
/// refuse with `EFAULT`.
///
/// # Safety
/// Any other `path` must be a C string that outlives `'a`.
pub unsafe fn c_path<'a>(path: *const libc::c_char) -> Option<&'a CStr> {
    // SAFETY: promised by the caller.
    is_addressable(path).then(|| unsafe { CStr::from_ptr(path) })
}

/// False for the first page, and for the kernel's half of the address space.
pub fn is_addressable<T>(pointer: *const T) -> bool {
    pointer as isize >= 4096
}

fn done(reply: Outcome<Reply>) -> Outcome<()> {
    matches!(reply?, Reply::Done).then_some(()).ok_or(Errno::IO)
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

/// Keeps a signal handler, or a call of our own, from entering a second time.
struct Inside(());

thread_local! {
    static IS_INSIDE: Cell<bool> = const { Cell::new(false) };
}

impl Inside {
    fn enter() -> Option<Self> {
        (!IS_INSIDE.replace(true)).then(|| Self(()))
    }
}

impl Drop for Inside {
    fn drop(&mut self) {
        IS_INSIDE.set(false);
    }
}
