//! Looks for what a program has asked for, when its thread's registers do not show the write.
//!
//! These looks cost too much for each write, and a ring's entry may be an old one. So they decide only whether a
//! write is refused, and never where it goes. All of them may block, and give `None` if they cannot tell.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use shoal_proto::FileId;
use shoal_vfs::RequestLimits;

use crate::batches::Sent;
use crate::fields::ThreadStat;
use crate::io_calls::{inodes, may_be_of, submitted_writes};
use crate::syscall::{self, memory};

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
pub fn is_positioned(thread: u32, file: FileId, request: &Range<u64>) -> Option<bool> {
    // A loop device's thread names every offset, as does nfsd's. Before Linux 5.12 io_uring had such threads too.
    if ThreadStat::of(thread).ok()?.is_kernel_thread {
        return Some(!fs::read(format!("/proc/{thread}/comm")).ok()?.starts_with(b"io_"));
    }
    Some(match syscall::awaited(thread)? {
        (libc::SYS_io_uring_enter, _) => {
            let writes = ring_writes(thread, file)?;
            writes.iter().any(|it| it.explains(request)) && !writes.iter().any(|it| it.is_append)
        }
        (libc::SYS_io_submit, arguments) => {
            let sent = Sent { bytes: request.clone(), flags: 0 };
            !may_have_other_flags(thread, file, arguments, &sent)?
        }
        (number, _) => NARROW_WRITES.contains(&number),
    })
}

/// Whether `request` could be part of a write with `RWF_NOAPPEND`, in `thread`'s batch or its process's rings.
/// A ring's entry may be an old one, so it counts only if no other entry could be an append of these bytes.
pub fn may_decline_to_append(thread: u32, file: FileId, request: &Range<u64>) -> Option<bool> {
    if let (libc::SYS_io_submit, arguments) = syscall::awaited(thread)? {
        let sent = Sent { bytes: request.clone(), flags: libc::O_APPEND };
        return may_have_other_flags(thread, file, arguments, &sent);
    }
    let writes = ring_writes(thread, file)?;
    let is_long_enough = |it: &RingWrite| it.len.is_none_or(|it| it >= request.end - request.start);
    let may_be_old = writes.iter().any(|it| !it.declines && is_long_enough(it));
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

/// The writes in the rings of `thread`'s process, but for those through a descriptor of another file. A write keeps its
/// file when its descriptor is closed, so an append counts even then.
fn ring_writes(thread: u32, file: FileId) -> Option<Vec<RingWrite>> {
    let (entries, mut inode_of) = (ring_entries(thread)?, inodes(thread));
    let mut writes = Vec::new();
    for write in entries.as_chunks().0.iter().filter_map(RingWrite::parse) {
        let counts = match write.descriptor.map(&mut inode_of) {
            None => true,
            Some(found) => found?.map_or(write.is_append, |it| it == file),
        };
        writes.extend(counts.then_some(write));
    }
    Some(writes)
}

/// Before Linux 6.10 no ring can be read, so there are none.
fn ring_entries(thread: u32) -> Option<Vec<u8>> {
    let (maps, mut entries) = (fs::read(format!("/proc/{thread}/maps")).ok()?, Vec::new());
    let memory = memory(thread)?;
    for addresses in maps.split(|&byte| byte == b'\n').filter_map(entries_in) {
        let known = entries.len();
        let all = known + (addresses.end - addresses.start) as usize;
        if all > MOST_ENTRIES as usize * ENTRY_BYTES {
            return None;
        }
        entries.resize(all, 0);
        match memory.read_exact_at(&mut entries[known..], addresses.start) {
            // Another thread has unmapped this ring, which a look a moment later would not have found.
            Err(error) if error.raw_os_error() == Some(libc::EIO) => entries.truncate(known),
            read => read.ok()?,
        }
    }
    Some(entries)
}

/// The addresses in a line of `maps`, if it is of a ring's entries. Another line may have a file's name, which is any
/// bytes, so that the parser of the `procfs` crate would refuse them all. The kernel escapes a newline.
fn entries_in(line: &[u8]) -> Option<Range<u64>> {
    let fields = Vec::from_iter(str::from_utf8(line).ok()?.split_ascii_whitespace());
    let [addresses, _, offset, _, _, "anon_inode:[io_uring]"] = fields[..] else { return None };
    let (number, (start, end)) =
        (|it| u64::from_str_radix(it, 16).ok(), addresses.split_once('-')?);
    (number(offset)? == ENTRIES_OFFSET).then_some(number(start)?..number(end)?)
}
