//! Which paths lead into a Shoal mount.

use std::ffi::CStr;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::ptr;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicI64, AtomicPtr};

use rustix::fs::{AtFlags, CWD, FileType, Statx, StatxFlags};
use rustix::time::{ClockId, clock_gettime};
use shoal_mounts::Mounted;

use crate::message::{OpenDirectory, PATH_BYTES};

/// A path, cut where the kernel's part ends and the daemon's begins.
#[derive(Clone, Copy)]
pub struct Place<'a> {
    pub at: BorrowedFd<'a>,
    /// Leads from there to a directory of a Shoal mount.
    pub lead: &'a [u8],
    /// That directory, as the kernel has it.
    pub start: Statx,
    pub rest: &'a [u8],
}

impl<'a> Place<'a> {
    /// Cuts at a mount point, or at the working directory. Neither costs the daemon a request.
    fn of(path: &'a CStr) -> Option<Self> {
        let (path, mounts) = (path.to_bytes(), mounts());
        if !path.starts_with(b"/") {
            return Self::cut(mounts, b".", path);
        }
        mounts.iter().find_map(|mount| {
            let lead = mount.mountpoint.as_os_str().as_bytes();
            Self::cut(mounts, lead, path.strip_prefix(lead)?.strip_prefix(b"/")?)
        })
    }

    /// As `of`, but a relative path begins at the directory that is open as `at`.
    pub fn from(at: RawFd, path: &'a CStr) -> Option<Self> {
        if is_standalone(at, path) {
            return Self::of(path);
        }
        let (start, rest) = (look_into(at).filter(is_directory)?, path.to_bytes());
        // SAFETY: it is the caller's to use, and each call fails if it is not open.
        let at = unsafe { BorrowedFd::borrow_raw(at) };
        (1..PATH_BYTES).contains(&rest.len()).then_some(Self { at, lead: b".", start, rest })
    }

    /// A mount point of the same file system as `inode`.
    pub fn root_beside(inode: &Statx) -> Option<Self> {
        let (mounts, ours) = (mounts(), device(inode));
        mounts.iter().filter(|mount| mount.device == ours).find_map(|mount| {
            Self::cut(mounts, mount.mountpoint.as_os_str().as_bytes(), b".")
                .filter(|place| device(&place.start) == ours)
        })
    }

    pub fn open_directory(&self) -> Option<OpenDirectory> {
        let (descriptor, mount, inode) =
            (self.at.as_raw_fd(), self.start.stx_mnt_id, self.start.stx_ino);
        (descriptor != libc::AT_FDCWD).then_some(OpenDirectory { descriptor, mount, inode })
    }

    /// The directory `lead` itself.
    pub fn at(lead: &'a [u8]) -> Option<Self> {
        Self::cut(mounts(), lead, b".")
    }

    /// The table only suggests where to look. What `lead` is now is the kernel's to say, which also
    /// checks that the caller may get there.
    fn cut(mounts: &[Mounted], lead: &'a [u8], rest: &'a [u8]) -> Option<Self> {
        if mounts.is_empty() || rest.is_empty() || lead.len() + 1 + rest.len() >= PATH_BYTES {
            return None;
        }
        let start = look_at(lead)?;
        let is_ours = mounts.iter().any(|mount| mount.device == device(&start));
        (is_ours && is_directory(&start)).then_some(Self { at: CWD, lead, start, rest })
    }
}

/// Whether `path` means the same without `at`.
pub fn is_standalone(at: RawFd, path: &CStr) -> bool {
    at == libc::AT_FDCWD || path.to_bytes().starts_with(b"/")
}

/// What the kernel knows of `path` without asking for its attributes.
fn look_at(path: &[u8]) -> Option<Statx> {
    // A step to `.` would have the kernel ask the daemon for the directory's mode.
    look_from(CWD, if path == b"." { b"" } else { path })
}

/// The same of what `descriptor` has open, if that is on a Shoal mount.
pub fn look_into(descriptor: RawFd) -> Option<Statx> {
    let mounts = Some(mounts()).filter(|mounts| descriptor >= 0 && !mounts.is_empty())?;
    // SAFETY: it is only asked about, which fails if it is not open.
    let found = look_from(unsafe { BorrowedFd::borrow_raw(descriptor) }, b"")?;
    mounts.iter().any(|mount| mount.device == device(&found)).then_some(found)
}

fn look_from(at: BorrowedFd, path: &[u8]) -> Option<Statx> {
    let wanted = StatxFlags::TYPE | StatxFlags::INO | StatxFlags::MNT_ID;
    rustix::fs::statx(at, path, AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH, wanted).ok()
}

fn device(found: &Statx) -> (u32, u32) {
    (found.stx_dev_major, found.stx_dev_minor)
}

fn is_directory(found: &Statx) -> bool {
    FileType::from_raw_mode(found.stx_mode.into()).is_dir()
}

/// Counts the seconds after which anything that we remember is looked at again.
pub fn second() -> i64 {
    clock_gettime(ClockId::MonotonicCoarse).tv_sec
}

/// The Shoal mounts as of a second ago at most.
fn mounts() -> &'static [Mounted] {
    static READ_IN: AtomicI64 = AtomicI64::new(-1);

    let now = second();
    if let Some(known) = last_mounts().filter(|_| READ_IN.load(Relaxed) == now) {
        return known;
    }
    READ_IN.store(now, Relaxed);
    read_mounts()
}

/// It takes no lock, which a `fork` could leave held for ever. The price is that a table is never
/// freed, once a mount or an unmount has replaced it.
static TABLE: AtomicPtr<Vec<Mounted>> = AtomicPtr::new(ptr::null_mut());

fn last_mounts() -> Option<&'static [Mounted]> {
    // SAFETY: only leaked boxes are stored.
    unsafe { TABLE.load(Acquire).as_ref() }.map(Vec::as_slice)
}

/// A process that cannot read them, as when it is out of descriptors, still has those that it last read.
pub fn read_mounts() -> &'static [Mounted] {
    let read = match (shoal_mounts::mounts(), last_mounts()) {
        (Err(_), Some(known)) => return known,
        (Ok(read), Some(known)) if read == known => return known,
        (read, _) => read.unwrap_or_default(),
    };
    let table = &*Box::leak(Box::new(read));
    TABLE.store(ptr::from_ref(table).cast_mut(), Release);
    table
}
