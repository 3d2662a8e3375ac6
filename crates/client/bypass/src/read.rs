//! Reads from a mirror of the file, under a loan.
//!
//! Each call asks the kernel what its descriptor is, and the offset stays the kernel's. None of that reaches
//! the daemon. So `dup`, `fork`, and a `close` inside the C library need no care.

use std::ffi::c_int;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use rustix::fs::{AtFlags, FileType, OFlags, SeekFrom, StatxFlags, fcntl_getfl, seek, statx, tell};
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
use crate::{Outcome, fresh, link};

/// For a longer read, a crossing costs less than it does to fill a mirror.
const LONGEST_READ: usize = 32 << 10;
/// From Linux 6.8 on, an id that no later mount gets.
const UNIQUE_MOUNT_ID: StatxFlags = StatxFlags::from_bits_retain(0x4000);

/// As `pread(2)`, or without an `offset` as `read(2)`.
pub fn read(descriptor: c_int, to: &mut [u8], offset: Option<u64>) -> Option<Outcome<usize>> {
    let is_in_range = offset < Some(i64::MAX as u64 - LONGEST_READ as u64);
    (descriptor >= 0 && is_in_range && (1..=LONGEST_READ).contains(&to.len())).then_some(())?;
    // SAFETY: it is the caller's to use, and each call fails if it is not open.
    let open = unsafe { BorrowedFd::borrow_raw(descriptor) };
    loans::with(|loans| {
        let file = identify(loans, open)?;
        let at = offset.or_else(|| tell(open).ok())?;
        if fresh::ends_by(descriptor, at) {
            return Some(Ok(0));
        }
        let loan = find_or_borrow(loans, open, file, at, to.len())?;
        let (count, holds) = (loan.count(at, to.len()), loan.holds(now()));
        let outcome = match offset {
            _ if !holds => return None,
            _ if count == 0 => Ok(0),
            Some(_) => Ok(loan.view.copy(at, &mut to[..count]).then_some(count)?),
            None => read_and_advance(loan, open, to, count)?,
        };
        loans.habit(descriptor).note_hit();
        Some(outcome)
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
    let is_readable = habit.note_file(it.stx_ino, is_regular)
        && !fcntl_getfl(open).ok()?.intersects(OFlags::WRONLY | OFlags::PATH | OFlags::DIRECT);
    is_readable.then_some((it.stx_mnt_id, it.stx_dev_major, it.stx_dev_minor, it.stx_ino))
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

/// Takes `count` bytes from the descriptor's offset in one step, so that others who share it get other bytes.
fn read_and_advance(
    loan: &Loan,
    open: BorrowedFd,
    to: &mut [u8],
    count: usize,
) -> Option<Outcome<usize>> {
    let taken = seek(open, SeekFrom::Current(count as i64)).ok()? - count as u64;
    let to = &mut to[..count];
    if loan.holds(now()) && loan.view.copy(taken, to) {
        return Some(Ok(count));
    }
    // Another has moved the offset or written, or the pages have just been evicted.
    let give_back = |bytes: usize| _ = seek(open, SeekFrom::Current(-(bytes as i64)));
    let within = if loan.holds(now()) { loan.count(taken, count) } else { count };
    give_back(count - within);
    let read = rustix::io::pread(open, &mut to[..within], taken);
    give_back(within - read.unwrap_or(0));
    Some(read)
}
