//! Looks for what a program has asked for, when its thread's registers do not show the write.
//!
//! These looks cost too much for each write, and a ring's entry may be an old one. So they decide only whether a
//! write is refused, and never where it goes. All of them may block.

use std::ops::Range;
use std::os::unix::fs::FileExt;

use procfs::process::{MMapPath, Process};
use shoal_proto::FileId;
use shoal_vfs::RequestLimits;

use crate::batches::Sent;
use crate::io_calls::{inodes, may_be_of, submitted_writes};
use crate::syscall;

/// `write`, `writev`, `pwrite64` and `pwritev` of a 32-bit program. In a 64-bit one, none of these numbers writes.
const NARROW_WRITES: [i64; 4] = [4, 146, 181, if cfg!(target_arch = "x86_64") { 334 } else { 362 }];
/// The most entries that are read of a batch, or of a process's rings.
const MOST_ENTRIES: u64 = 1 << 16;

/// `IORING_OFF_SQES`
const ENTRIES_OFFSET: u64 = 0x1000_0000;
const ENTRY_BYTES: usize = 64;
/// `IORING_OP_WRITE_FIXED` and `IORING_OP_WRITE`
const BUFFER_WRITES: [u8; 2] = [5, 23];
/// `IORING_OP_WRITEV` and `IORING_OP_WRITEV_FIXED`
const VECTOR_WRITES: [u8; 2] = [2, 61];
/// `IOSQE_FIXED_FILE`
const REGISTERED_FILE: u8 = 1;
/// An entry's offset for "at the descriptor's position".
const AT_POSITION: u64 = u64::MAX;

/// Whether the write of which `thread` has sent `request` is shown to be without `RWF_APPEND`.
pub fn is_positioned(thread: u32, file: FileId, request: &Range<u64>) -> bool {
    match syscall::awaited(thread) {
        Some((libc::SYS_io_uring_enter, _)) => ring_writes(thread, file).is_some_and(|writes| {
            writes.iter().any(|it| it.explains(request)) && !writes.iter().any(|it| it.is_append)
        }),
        Some((libc::SYS_io_submit, arguments)) => {
            let sent = Sent { bytes: request.clone(), flags: 0 };
            may_have_other_flags(thread, file, arguments, &sent) == Some(false)
        }
        call => call.is_some_and(|(number, _)| NARROW_WRITES.contains(&number)),
    }
}

/// Whether `thread`'s batch or its process's rings show an append, and no other write that `request` could be part of.
pub fn is_append(thread: u32, file: FileId, request: &Range<u64>) -> bool {
    if let Some((libc::SYS_io_submit, arguments)) = syscall::awaited(thread) {
        let sent = Sent { bytes: request.clone(), flags: 0 };
        let batch = submitted_writes(MOST_ENTRIES, thread, arguments);
        return batch.is_some_and(|batch| sent.is_append(&batch, may_be_of(thread, file)));
    }
    ring_writes(thread, file).is_some_and(|writes| {
        writes.iter().any(|it| it.is_append) && !writes.iter().any(|it| it.explains(request))
    })
}

/// Whether `request` could be part of a write with `RWF_NOAPPEND`, in `thread`'s batch or its process's rings.
/// A ring's entry may be an old one. So for a request that `may_be_append`, it counts only if no other
/// entry could be that append.
pub fn may_decline_to_append(
    thread: u32,
    file: FileId,
    request: &Range<u64>,
    may_be_append: bool,
) -> Option<bool> {
    if let Some((libc::SYS_io_submit, arguments)) = syscall::awaited(thread) {
        let sent = Sent { bytes: request.clone(), flags: libc::O_APPEND };
        return may_have_other_flags(thread, file, arguments, &sent);
    }
    let writes = ring_writes(thread, file)?;
    let is_long_enough = |it: &RingWrite| it.len.is_none_or(|it| it >= request.end - request.start);
    let may_be_old = may_be_append && writes.iter().any(|it| !it.declines && is_long_enough(it));
    Some(!may_be_old && writes.iter().any(|it| it.declines && it.explains(request)))
}

/// For a request of the `io_submit` with these arguments.
fn may_have_other_flags(thread: u32, file: FileId, call: [u64; 6], sent: &Sent) -> Option<bool> {
    let batch = submitted_writes(MOST_ENTRIES, thread, call)?;
    Some(sent.may_have_other_flags(&batch, may_be_of(thread, file)))
}

/// A write in a submission queue. It stays there until the program needs its entry again.
struct RingWrite {
    /// `None` for a registered file.
    descriptor: Option<u32>,
    offset: u64,
    /// `None` for a vector, since the program may have freed its list.
    len: Option<u64>,
    is_append: bool,
    declines: bool,
}

impl RingWrite {
    /// From a `struct io_uring_sqe`.
    fn parse(entry: &[u8; ENTRY_BYTES]) -> Option<Self> {
        let word = |at: usize| entry[at..].first_chunk().copied().map(u32::from_ne_bytes);
        let len = match entry[0] {
            operation if BUFFER_WRITES.contains(&operation) => Some(word(24)?.into()),
            operation if VECTOR_WRITES.contains(&operation) => None,
            _ => return None,
        };
        Some(Self {
            descriptor: word(4).filter(|_| entry[1] & REGISTERED_FILE == 0),
            offset: u64::from_ne_bytes(*entry[8..].first_chunk()?),
            len,
            is_append: word(28)? as i32 & libc::RWF_APPEND != 0,
            declines: word(28)? as i32 & libc::RWF_NOAPPEND != 0,
        })
    }

    /// Whether it has named a place that accounts for `request`.
    fn explains(&self, request: &Range<u64>) -> bool {
        let may_be_cut =
            RequestLimits::of_this_machine().may_cut_buffer((request.end - request.start) as usize);
        match (self.offset, self.len) {
            _ if self.is_append => false,
            // A registered file with a position may well be a socket.
            (AT_POSITION, _) => self.descriptor.is_some(),
            (start, None) => start == request.start,
            (start, Some(len)) => {
                let end = start.saturating_add(len);
                start <= request.start && (end == request.end || end > request.end && may_be_cut)
            }
        }
    }
}

/// The writes in the rings of `thread`'s process, but for those through a descriptor that is not of `file`.
fn ring_writes(thread: u32, file: FileId) -> Option<Vec<RingWrite>> {
    let (entries, mut inode_of) = (ring_entries(thread)?, inodes(thread));
    let mut is_ours = |descriptor| inode_of(descriptor) == Some(file);
    let writes = entries.as_chunks().0.iter().filter_map(RingWrite::parse);
    Some(writes.filter(|it| it.descriptor.is_none_or(&mut is_ours)).collect())
}

/// Before Linux 6.10 no ring can be read, and each then seems to hold zeros.
fn ring_entries(thread: u32) -> Option<Vec<u8>> {
    let process = Process::new(thread as i32).ok()?;
    let (memory, mut entries) = (process.mem().ok()?, Vec::new());
    let ring = MMapPath::Path("anon_inode:[io_uring]".into());
    for map in process.maps().ok()? {
        if map.pathname == ring && map.offset == ENTRIES_OFFSET {
            let (known, (start, end)) = (entries.len(), map.address);
            let all = known + (end - start) as usize;
            if all > MOST_ENTRIES as usize * ENTRY_BYTES {
                return None;
            }
            entries.resize(all, 0);
            let _unless_hidden_or_gone = memory.read_exact_at(&mut entries[known..], start);
        }
    }
    Some(entries)
}
