//! Reads from a mirror of the file, under a loan.
//!
//! Each call asks the kernel what its descriptor is, which does not reach the daemon. So `dup`, `fork`, and a
//! `close` inside the C library need no care.
//!
//! No call here moves an offset. Others may share it, and only the kernel's `read` stops it at the end of the file.

use std::ffi::c_int;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use rustix::fs::{AtFlags, FileType, OFlags, StatxFlags, fcntl_getfl, statx, tell};
use rustix::ioctl::{Updater, ioctl};
use rustix::process::{Resource, getrlimit};
use shoal_mirror::{View, region_around};
use shoal_proto::codec;
use shoal_proto::timeouts::RENEWAL_NOTICE;

use crate::board::now;
use crate::inside::Inside;
use crate::loans::{self, Identity, Loan, Loans};
use crate::message::{LEND, LEND_BYTES, Request, Terms};
use crate::places::{self, Place};
use crate::{fresh, link};

/// For a longer read, a crossing costs less than it does to fill a mirror.
const LONGEST_READ: usize = 32 << 10;
/// From Linux 6.8 on, an id that no later mount gets.
const UNIQUE_MOUNT_ID: StatxFlags = StatxFlags::from_bits_retain(0x4000);

/// As `pread(2)`.
pub fn pread(descriptor: c_int, to: &mut [u8], offset: u64) -> Option<usize> {
    let is_in_range = offset < i64::MAX as u64 - LONGEST_READ as u64;
    (descriptor >= 0 && is_in_range && (1..=LONGEST_READ).contains(&to.len())).then_some(())?;
    // SAFETY: it is the caller's to use, and each call fails if it is not open.
    let open = unsafe { BorrowedFd::borrow_raw(descriptor) };
    loans::with(|loans| {
        let file = identify(loans, open)?;
        if fresh::ends_by(descriptor, || Some(offset)) {
            return Some(0);
        }
        let loan = find_or_borrow(loans, open, file, offset, to.len())?;
        let count = loan.count(offset, to.len());
        let is_read = loan.holds(now()) && (count == 0 || loan.view.copy(offset, &mut to[..count]));
        is_read.then(|| loans.habit(descriptor).note_hit()).and(Some(count))
    })
}

/// Whether `read(2)` would surely give nothing.
pub fn is_at_end(descriptor: c_int) -> bool {
    fresh::ends_by(descriptor, || {
        // SAFETY: it is only asked about, which fails if it is not open.
        let open = unsafe { BorrowedFd::borrow_raw(descriptor) };
        tell(open).ok().filter(|_| reads_cache(open))
    })
}

/// Has the daemon mirror these `bytes` of the file. The kernel tells the daemon which open file is meant.
pub fn ask_for_loan(descriptor: c_int, bytes: Range<u64>) -> Option<Terms> {
    let (mut argument, request) = ([0; LEND_BYTES], codec::encode(&bytes));
    argument[..request.len()].copy_from_slice(&request);
    // SAFETY: the argument has the size that the request names, and the call fails if the descriptor is not open.
    unsafe { ioctl(BorrowedFd::borrow_raw(descriptor), Updater::<LEND, _>::new(&mut argument)) }
        .ok()?;
    codec::decode(&argument).ok()
}

/// The file, if it may be Shoal's and the descriptor reads it through the cache.
fn identify(loans: &mut Loans, open: BorrowedFd) -> Option<Identity> {
    let habit = loans.habit(open.as_raw_fd());
    (!habit.skips_read()).then_some(())?;
    let wanted = StatxFlags::TYPE | StatxFlags::INO | UNIQUE_MOUNT_ID;
    let it = statx(open, c"", AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH, wanted).ok()?;
    let is_regular = FileType::from_raw_mode(it.stx_mode.into()).is_file();
    let is_readable = habit.note_file(it.stx_ino, is_regular) && reads_cache(open);
    is_readable.then_some((it.stx_mnt_id, it.stx_dev_major, it.stx_dev_minor, it.stx_ino))
}

fn reads_cache(open: BorrowedFd) -> bool {
    fcntl_getfl(open).is_ok_and(|it| !it.intersects(OFlags::WRONLY | OFlags::PATH | OFlags::DIRECT))
}

/// A loan whose mirror has the bytes of a read of `len` at `offset`.
fn find_or_borrow<'a>(
    loans: &'a mut Loans,
    open: BorrowedFd,
    file: Identity,
    offset: u64,
    len: usize,
) -> Option<&'a Loan> {
    let now = now();
    let must_ask = match loans.find(file, offset).filter(|loan| loan.holds(now)) {
        // The daemon renews only the leases that it sees being used.
        Some(loan) => now >= loan.asked + RENEWAL_NOTICE || !loan.has(offset, len),
        None => loans.habit(open.as_raw_fd()).note_miss(),
    };
    if must_ask {
        borrow(loans, open.as_raw_fd(), file, offset..offset + len as u64)?;
    }
    loans.find(file, offset).filter(|loan| loan.has(offset, len))
}

fn borrow(loans: &mut Loans, descriptor: c_int, file: Identity, bytes: Range<u64>) -> Option<()> {
    let _inside = Inside::enter()?;
    let earlier = loans.take(file, bytes.start);
    // A mirror's addresses would count against the program's limit.
    let has_room = || earlier.is_some() || getrlimit(Resource::As).current.is_none();
    let Some(start) = places::look_into(descriptor).filter(|_| has_room()) else {
        loans.habit(descriptor).note_foreign();
        return None;
    };
    let asked = now();
    // Another thread may have put another file under the descriptor.
    let terms = ask_for_loan(descriptor, bytes.clone()).filter(|it| {
        (start.stx_dev_major, start.stx_dev_minor, it.inode) == (file.1, file.2, file.3)
    })?;
    let (view, board) = match earlier.filter(|it| it.terms.ticket == terms.ticket) {
        Some(Loan { view, board, .. }) => (view, board),
        None => link::with(&Place::root_beside(&start)?, |link| {
            let board = link.board()?;
            let mirror = link.fetch(&Request::Mirror { ticket: terms.ticket })?;
            Some((View::new(mirror.as_fd(), region_around(bytes.start, terms.size))?, board))
        })?,
    };
    loans.add(Loan { file, terms, view, board, asked });
    Some(())
}
