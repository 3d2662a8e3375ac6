//! What a thread's registers tell of the write that it is in.

use std::ops::Range;

use procfs::process::{LimitValue, Process};

use crate::calls::{MOST_CALL_BYTES, vector_bytes};
use crate::threads::{Registers, Submitted, blocked_call, submitted};

/// The two kinds of write in an `io_submit`.
const AIO_WRITE: u16 = 1;
const AIO_WRITE_VECTOR: u16 = 8;

pub struct Seen {
    pub registers: Registers,
    /// Where the call ends, in the offsets of the kernel's requests.
    pub end: u64,
    /// The descriptor's flags, as the call has changed them.
    pub flags: i32,
}

impl Seen {
    /// The write whose `first` request has come through a descriptor with `flags`. This may block.
    pub fn of(thread: u32, first: Range<u64>, flags: i32) -> Option<Self> {
        let registers @ (number, arguments @ [_, address, count, _, _, own_flags]) =
            blocked_call(thread)?;
        let (len, flags) = match number {
            libc::SYS_write | libc::SYS_pwrite64 => (count, flags),
            libc::SYS_writev | libc::SYS_pwritev => (vector_bytes(thread, address, count)?, flags),
            libc::SYS_pwritev2 => (vector_bytes(thread, address, count)?, apply(own_flags, flags)),
            libc::SYS_io_submit => submitted_write(thread, arguments, first.start, flags)?,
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
        Some(Self { registers, end, flags })
    }

    /// If so, every request but the last is full.
    pub fn has_one_buffer(&self) -> bool {
        matches!(self.registers.0, libc::SYS_write | libc::SYS_pwrite64)
    }
}

/// A descriptor's `flags` under those that a call such as `pwritev2` has of its own.
fn apply(own_flags: u64, flags: i32) -> i32 {
    match own_flags as i32 {
        own if own & libc::RWF_APPEND != 0 => flags | libc::O_APPEND,
        own if own & libc::RWF_NOAPPEND != 0 => flags & !libc::O_APPEND,
        _ => flags,
    }
}

/// The length and flags of the write that begins at `start`, if all of a batch that may begin there agree.
fn submitted_write(thread: u32, arguments: [u64; 6], start: u64, flags: i32) -> Option<(u64, i32)> {
    let mut writes = Vec::new();
    for Submitted { kind, arguments } in submitted(thread, arguments)? {
        let [_, buffer, count, offset, _, own_flags] = arguments;
        let flags = apply(own_flags, flags);
        match kind {
            _ if offset != start && flags & libc::O_APPEND == 0 => {}
            AIO_WRITE => writes.push((count, flags)),
            AIO_WRITE_VECTOR => writes.push((vector_bytes(thread, buffer, count)?, flags)),
            _ => {}
        }
    }
    writes.pop().filter(|last| writes.iter().all(|it| it == last))
}
