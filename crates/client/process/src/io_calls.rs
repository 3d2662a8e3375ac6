//! The length and the flags of a read or a write, by its thread's registers and memory. All of this may block.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use procfs::process::{LimitValue, Process};
use shoal_proto::{FileId, HashMap};
use shoal_vfs::RequestLimits;
use shoal_vfs::ports::SeenWrite;

use crate::batches::{BatchWrite, Sent, apply};
use crate::fields::{Fields, ThreadStat, unless_gone};
use crate::syscall::{Registers, memory};

const MOST_CALL_BYTES: u64 = RequestLimits::MOST_CALL_BYTES;
/// No longer batch of an `io_submit` is read for a call's length.
const MOST_SUBMITTED: u64 = 128;
/// The kinds of request in such a batch.
const AIO_READ: u16 = 0;
const AIO_WRITE: u16 = 1;
const AIO_READ_VECTOR: u16 = 7;
const AIO_WRITE_VECTOR: u16 = 8;

/// One request of an `io_submit`.
struct Submitted {
    kind: u16,
    /// As for `preadv2` or `pwritev2`.
    arguments: [u64; 6],
}

/// If so, every request but the last is full, and nothing here blocks.
pub fn has_one_buffer((number, _): Registers) -> bool {
    matches!(number, libc::SYS_read | libc::SYS_pread64 | libc::SYS_write | libc::SYS_pwrite64)
}

/// See [`Processes::read_call`](shoal_vfs::ports::Processes::read_call).
pub fn read(thread: u32, call: Registers, request: &Range<u64>) -> Option<Range<u64>> {
    let reads = match call {
        (libc::SYS_io_submit, arguments) => submitted_reads(thread, arguments)?,
        (libc::SYS_read | libc::SYS_pread64, _)
        | (libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2, _) => {
            match read_len(thread, call)? {
                len if len <= request.end - request.start => vec![],
                len => vec![read_bytes(thread, call, len)?],
            }
        }
        // These read what their pipe holds at a time.
        (libc::SYS_splice | libc::SYS_sendfile | libc::SYS_copy_file_range, _) => vec![],
        // The reads of a kernel thread, such as a loop device's, are of no program's call.
        _ => return ThreadStat::of(thread).ok()?.is_kernel_thread.then(|| request.clone()),
    };
    let mut reads = reads.iter().filter(|it| it.start <= request.start && request.end <= it.end);
    let first = reads.next().unwrap_or(request);
    reads.all(|it| it == first).then(|| first.clone())
}

/// `call`, if it is a write whose `first` request has come through a descriptor of `file` with `flags`.
pub fn write(
    thread: u32,
    call: Registers,
    file: FileId,
    first: Range<u64>,
    flags: i32,
) -> Option<SeenWrite> {
    let (number, arguments @ [_, address, count, _, _, own_flags]) = call;
    let (len, flags) = match number {
        libc::SYS_write | libc::SYS_pwrite64 => (count, flags),
        libc::SYS_writev | libc::SYS_pwritev => (vector_bytes(thread, address, count)?, flags),
        libc::SYS_pwritev2 => (vector_bytes(thread, address, count)?, apply(own_flags, flags)),
        libc::SYS_io_submit => {
            let batch = submitted_writes(MOST_SUBMITTED, thread, arguments)?;
            Sent { bytes: first.clone(), flags }.write_among(&batch, may_be_of(thread, file))?
        }
        // These write what their pipe holds at a time, and have no flag to append.
        libc::SYS_splice | libc::SYS_sendfile | libc::SYS_copy_file_range => (0, flags),
        _ => return None,
    };
    let mut end = first.start + len.min(MOST_CALL_BYTES);
    if end > first.end
        && let Ok(limits) = Process::new(thread as i32).and_then(|it| it.limits())
        && let LimitValue::Value(limit) = limits.max_file_size.soft_limit
    {
        end = end.min(limit);
    }
    Some(SeenWrite { end, flags, has_one_buffer: has_one_buffer(call) })
}

fn read_len(thread: u32, (number, [_, address, count, ..]): Registers) -> Option<u64> {
    match number {
        libc::SYS_read | libc::SYS_pread64 => Some(count),
        _ => vector_bytes(thread, address, count),
    }
}

fn read_bytes(thread: u32, call: Registers, len: u64) -> Option<Range<u64>> {
    let (number, [descriptor, _, _, offset, ..]) = call;
    // A descriptor's position moves only as the call ends.
    let start = match matches!(number, libc::SYS_read | libc::SYS_readv) || offset == u64::MAX {
        true => Fields::of_descriptor(thread, descriptor as u32).ok()?.number("pos")?,
        false => offset,
    };
    Some(start..start.checked_add(len.min(MOST_CALL_BYTES))?)
}

/// The bytes of each read in the batch of an `io_submit` with these arguments.
fn submitted_reads(thread: u32, arguments: [u64; 6]) -> Option<Vec<Range<u64>>> {
    let as_call = |Submitted { kind, arguments }| match kind {
        AIO_READ => Some((libc::SYS_pread64, arguments)),
        AIO_READ_VECTOR => Some((libc::SYS_preadv, arguments)),
        _ => None,
    };
    let calls = submitted(MOST_SUBMITTED, thread, arguments)?.into_iter().filter_map(as_call);
    calls.map(|call| read_bytes(thread, call, read_len(thread, call)?)).collect()
}

/// The writes of such a batch, if it has at `most` so many requests.
pub fn submitted_writes(most: u64, thread: u32, arguments: [u64; 6]) -> Option<Vec<BatchWrite>> {
    let mut writes = Vec::new();
    for Submitted { kind, arguments } in submitted(most, thread, arguments)? {
        let [descriptor, buffer, count, offset, _, own_flags] = arguments;
        let (len, buffers) = match kind {
            AIO_WRITE => (count, 1),
            AIO_WRITE_VECTOR => (vector_bytes(thread, buffer, count)?, count),
            _ => continue,
        };
        // An append may name any offset, such as -1.
        let offset = offset.min(i64::MAX as u64);
        let bytes = offset..offset + len.min(MOST_CALL_BYTES);
        writes.push(BatchWrite { descriptor: descriptor as u32, bytes, buffers, own_flags });
    }
    Some(writes)
}

/// Tells of each of `thread`'s descriptors whether it may be of `file`.
pub fn may_be_of(thread: u32, file: FileId) -> impl FnMut(u32) -> bool {
    let mut inode_of = inodes(thread);
    move |descriptor| inode_of(descriptor).flatten().is_none_or(|it| it == file)
}

/// Tells the inode number behind each of `thread`'s descriptors by one look: `Some(None)` if it is closed, and `None`
/// if the look fails.
pub fn inodes(thread: u32) -> impl FnMut(u32) -> Option<Option<FileId>> {
    let look = move |it: &u32| match unless_gone(Fields::of_descriptor(thread, *it)).ok()? {
        Some(fields) => fields.number("ino").map(FileId).map(Some),
        None => Some(None),
    };
    let mut known = HashMap::default();
    move |descriptor| *known.entry(descriptor).or_insert_with_key(look)
}

/// The bytes in the vector of a call such as `writev`, whose arguments these are.
fn vector_bytes(thread: u32, address: u64, count: u64) -> Option<u64> {
    let words = words(&memory(thread)?, address, 2 * count.min(libc::UIO_MAXIOV as u64))?;
    Some(words.into_iter().skip(1).step_by(2).fold(0, u64::saturating_add))
}

/// The batch of an `io_submit` with these arguments, if it has at `most` so many requests.
fn submitted(most: u64, thread: u32, [_, count, address, ..]: [u64; 6]) -> Option<Vec<Submitted>> {
    let memory = memory(thread).filter(|_| count <= most)?;
    let read = |block| {
        let [_, flags, kind, buffer, len, offset] = words(&memory, block, 6)?.try_into().ok()?;
        let arguments = [kind >> 32, buffer, len, offset, 0, flags >> 32];
        Some(Submitted { kind: kind as u16, arguments })
    };
    words(&memory, address, count)?.into_iter().map(read).collect()
}

fn words(memory: &File, address: u64, count: u64) -> Option<Vec<u64>> {
    let mut bytes = vec![0; count as usize * 8];
    memory.read_exact_at(&mut bytes, address).ok()?;
    Some(bytes.as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect())
}
