//! A program's way to its mount's daemon, past the kernel's lock on a directory.
//!
//! Each function stands in for a system call, and returns `None` if it has done nothing and the
//! call should go to the kernel after all. That is the answer to anything unusual, so that what
//! is left is simple enough to be exact. `docs/design/mount.md` has the design.
//!
//! This runs inside other people's programs. It makes its system calls itself, and so leaves
//! `errno` alone, is no point of cancellation, and needs none of the functions that it replaces.

mod answers;
mod board;
mod fresh;
mod hidden;
mod inside;
mod link;
mod loans;
pub mod message;
mod open;
mod places;
mod read;
mod removal;
mod stat;

use std::ffi::{CStr, c_int};

use rustix::fd::BorrowedFd;
use rustix::fs::{FileType, fgetxattr, getxattr};
use rustix::io::Errno;

pub use fresh::fstat;
use inside::Inside;
use link::Link;
use message::{Reply, Request, SYNC_XATTR, Stat};
pub use open::{open, open_at};
use places::Place;
pub use read::{ask_for_loan, is_at_end, pread};
pub use removal::{drain, expire_at, remove};
pub use stat::Status;

/// What a system call would have come to.
pub type Outcome<T> = Result<T, Errno>;

/// Does beforehand what a signal's handler could not. The heap's own handlers for a `fork` must be
/// registered first: a signal that arrives while they hold its lock then finds the thread inside.
pub fn load() {
    link::exit_key();
    hidden::make_room();
    inside::follow_forks();
}

/// As `stat(2)`, or `lstat(2)` unless it `follows` a symlink.
pub fn stat(path: &CStr, follows: bool) -> Option<Outcome<Status>> {
    stat_at(libc::AT_FDCWD, path, follows)
}

/// As `fstatat(2)`.
pub fn stat_at(at: c_int, path: &CStr, follows: bool) -> Option<Outcome<Status>> {
    let _inside = Inside::enter()?;
    let place = Place::from(at, path)?;
    let ask = || {
        let request = Request::Stat { path: place.rest, from: place.open_directory() };
        let call = |link: &mut Link| link.shares_ids.then(|| link.call(&place, &request))?;
        Some(match link::with(&place, call)? {
            Ok(Reply::Stat(stat)) => Ok(stat),
            other => other.and(Err(Errno::IO)),
        })
    };
    match link::known(|answers| answers.get(&place)).or_else(ask)? {
        // Only the kernel knows where it leads.
        Ok(stat) if follows && FileType::from_raw_mode(stat.mode.into()).is_symlink() => None,
        found => Some(found.map(|stat| Status::new(place.start, &stat))),
    }
}

/// Whether `getxattr(2)` would surely give `ENODATA`. `ls -l` asks for the ACLs of each name that it
/// has just had the `stat` of, and the kernel would walk the whole path for that.
pub fn lacks_acl(path: &CStr, xattr: &CStr) -> bool {
    let is_acl = [c"system.posix_acl_access", c"system.posix_acl_default"].contains(&xattr);
    let known = || {
        let (_inside, place) = (Inside::enter()?, Place::from(libc::AT_FDCWD, path)?);
        link::known(|answers| answers.get(&place))?.ok()
    };
    let lacks = |it: Stat| !it.has_acl && !FileType::from_raw_mode(it.mode.into()).is_symlink();
    is_acl && known().is_some_and(lacks)
}

/// What the kernel may leave undone of a `syncfs(2)` of `descriptor`, or with none of a `sync(2)`.
pub fn sync(descriptor: Option<BorrowedFd>) -> Outcome<()> {
    let Some(descriptor) = descriptor else {
        for mount in places::read_mounts() {
            let _nobody_to_tell = getxattr(&mount.mountpoint, SYNC_XATTR, &mut [0; 0]);
        }
        return Ok(());
    };
    match fgetxattr(descriptor, SYNC_XATTR, &mut [0; 0]) {
        Err(errno @ (Errno::IO | Errno::NOTCONN | Errno::CONNABORTED)) => Err(errno),
        // Another file system knows no such name.
        _ => Ok(()),
    }
}

/// Whether `descriptor` is surely no terminal. Python asks that of every file that it opens, and the
/// kernel would ask the daemon.
pub fn is_regular_file(descriptor: c_int) -> bool {
    let found = Inside::enter().and_then(|_inside| places::look_into(descriptor));
    found.is_some_and(|it| FileType::from_raw_mode(it.stx_mode.into()).is_file())
}

/// Before a call that goes by the kernel's size and pages. A `stat` brings both up to date. It is made on any file
/// system, as a process that is out of descriptors cannot read its table of mounts.
pub fn catch_up(descriptor: c_int) {
    if descriptor >= 0 {
        // SAFETY: it is only asked about, which fails if it is not open.
        let _left_to_the_call = rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(descriptor) });
    }
}

/// Closes `descriptor` if it is one of this thread's hidden ones. A shell asks whether a number is taken
/// before it redirects that, and would take ours for its own and put it back.
pub fn make_way(descriptor: c_int) {
    if let Some(_inside) = Inside::enter() {
        link::end_if(|link| link.descriptors().any(|it| it.number() == descriptor));
    }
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
