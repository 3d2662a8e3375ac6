//! Keeps the bytes of a `read` into a shared mapping of a Shoal file.
//!
//! The kernel pins a read's buffer before it asks us, and puts our answer into those very pages. If they are
//! dropped meanwhile, as at each `mmap` of their file, the bytes are lost and nobody is told. So we store them
//! there ourselves before we answer. The buffer is in the thread's registers, and we look only while some
//! mount of this node has pages that can be stored into.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_proto::{Errno, FileId};

use crate::fence::proc_number;
use crate::originals::PAGE_BYTES;
use crate::threads::{Submitted, blocked_call, pieces, submitted};
use crate::volume::Volume;

/// Every daemon may open it, and nobody can lock it against them.
const BOARD: &str = "/dev";
/// How often a page may be dropped in the instant of our store.
const MOST_TRIES: usize = 100;
const AIO_READ: u16 = 0;
const AIO_READ_VECTOR: u16 = 7;
/// `PROCMAP_QUERY`, which came with Linux 6.11.
const QUERY: u32 = 0xc068_6611;
/// Writable, shared, at the address or after it, and of a file.
const QUERY_FLAGS: u64 = 0x02 | 0x08 | 0x10 | 0x20;

/// Tells the node's daemons which mounts have pages that can be stored into. Each of those has a read lock
/// on the byte of [`BOARD`] that its device numbers.
pub struct Board {
    minor: u32,
    /// Has our lock, while the count of our files with such pages is not zero.
    holder: Mutex<(File, usize)>,
    /// Has none, and so sees ours too.
    asker: File,
}

/// One file's part in its mount's lock.
pub struct Notice(Arc<Board>);

impl Board {
    pub fn new(minor: u32) -> io::Result<Self> {
        Ok(Self { minor, holder: (File::open(BOARD)?, 0).into(), asker: File::open(BOARD)? })
    }

    pub fn post(self: &Arc<Self>) -> io::Result<Notice> {
        let (holder, count) = &mut *self.holder.lock();
        lock(holder, libc::F_OFD_SETLK, libc::F_RDLCK, Some(self.minor))?;
        *count += 1;
        Ok(Notice(self.clone()))
    }

    /// Of that mount, or of any.
    fn has_notice(&self, minor: Option<u32>) -> bool {
        lock(&self.asker, libc::F_OFD_GETLK, libc::F_WRLCK, minor).ok() != Some(libc::F_UNLCK)
    }
}

impl Drop for Notice {
    fn drop(&mut self) {
        let (holder, count) = &mut *self.0.holder.lock();
        *count -= 1;
        if *count == 0 {
            let _stays = lock(holder, libc::F_OFD_SETLK, libc::F_UNLCK, None);
        }
    }
}

/// On one byte, or on all. Returns the kind of lock that the call has left in its argument.
fn lock(file: &File, command: i32, kind: i32, byte: Option<u32>) -> io::Result<i32> {
    let (l_start, l_len) = byte.map_or((0, 0), |byte| (byte.into(), 1));
    let mut lock = libc::flock { l_type: kind as i16, l_whence: 0, l_start, l_len, l_pid: 0 };
    // SAFETY: these commands take a `flock`.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &mut lock) } {
        0 => Ok(lock.l_type.into()),
        _ => Err(io::Error::last_os_error()),
    }
}

impl Volume {
    /// Before `bytes` answer `thread`'s request for `file` from `offset` on.
    pub async fn deliver(
        &self,
        (uid, thread): (u32, u32),
        (file, offset): (FileId, u64),
        bytes: Bytes,
    ) -> Result<Bytes, Errno> {
        let board = self.page_cache().board.as_ref();
        let Some(board) = board.filter(|it| !bytes.is_empty() && it.has_notice(None)).cloned()
        else {
            return Ok(bytes);
        };
        let store = move || {
            // Where we may not look, the kernel's own copy is all that there is.
            let parts = mapped_parts(&board, thread, (file, offset), &bytes).unwrap_or_default();
            parts.iter().try_for_each(|(address, part)| store(thread, *address, part))?;
            Some(bytes)
        };
        self.users.get(uid).run_blocking(store).await.ok_or(Errno::Io)
    }
}

struct ReadCall {
    descriptor: u64,
    buffers: Vec<Range<u64>>,
    /// `None` stands for the descriptor's.
    position: Option<u64>,
}

impl ReadCall {
    fn new(thread: u32, number: i64, arguments: [u64; 6]) -> Option<Self> {
        let [descriptor, address, count, position, ..] = arguments;
        let buffers = match number {
            libc::SYS_read | libc::SYS_pread64 => {
                Vec::from_iter(address.checked_add(count).map(|end| address..end))
            }
            libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2 => {
                pieces(thread, address, count)?
            }
            _ => return None,
        };
        let has_own = !matches!(number, libc::SYS_read | libc::SYS_readv) && position != u64::MAX;
        Some(Self { descriptor, buffers, position: has_own.then_some(position) })
    }

    fn covers(&self, offset: u64) -> bool {
        let len = self.buffers.iter().map(|it| it.end - it.start).fold(0, u64::saturating_add);
        self.position.and_then(|it| offset.checked_sub(it)).is_some_and(|it| it < len)
    }
}

fn submitted_read(thread: u32, block: Submitted) -> Option<ReadCall> {
    let number = match block.kind {
        AIO_READ => libc::SYS_pread64,
        AIO_READ_VECTOR => libc::SYS_preadv,
        _ => return None,
    };
    ReadCall::new(thread, number, block.arguments)
}

/// The parts of `bytes` that go into a shared mapping of a Shoal file, with their addresses.
fn mapped_parts(
    board: &Board,
    thread: u32,
    (file, offset): (FileId, u64),
    bytes: &Bytes,
) -> Option<Vec<(u64, Bytes)>> {
    let of_descriptor =
        |it: u64, name| proc_number(format!("/proc/{thread}/fdinfo/{}", it as u32), name);
    let is_of_file = |descriptor| of_descriptor(descriptor, "ino:") == Some(file.0);
    let (number, arguments) = blocked_call(thread)?;
    let call = match number {
        libc::SYS_io_submit => {
            // Nothing else tells which of the batch it is.
            let reads = submitted(thread, arguments)?
                .into_iter()
                .filter_map(|it| submitted_read(thread, it));
            let mut reads = reads.filter(|it| it.covers(offset) && is_of_file(it.descriptor));
            reads.next().filter(|_| reads.next().is_none())?
        }
        _ => ReadCall::new(thread, number, arguments)?,
    };
    let ReadCall { descriptor, buffers, position } = call;
    let is_ours = |it: &Area| board.has_notice(Some(shoal_mounts::connection(it.device)));
    let span = buffers.iter().map(|it| it.start).min()?..buffers.iter().map(|it| it.end).max()?;
    let areas = query_areas(thread, &span).or_else(|| list_areas(thread, &span))?;
    let areas = Vec::from_iter(areas.into_iter().filter(is_ours));
    areas.first()?;
    // A descriptor's position moves only as the call ends.
    let position = position.or_else(|| of_descriptor(descriptor, "pos:"));
    let mut position = position.filter(|_| is_of_file(descriptor))?;
    let (answered, mut parts) = (offset..offset + bytes.len() as u64, Vec::new());
    for buffer in buffers {
        for Area { addresses, .. } in &areas {
            let in_file = |at: u64| position + (at.clamp(buffer.start, buffer.end) - buffer.start);
            let start = in_file(addresses.start).max(answered.start);
            let end = in_file(addresses.end).min(answered.end);
            if start < end {
                let part = bytes.slice((start - offset) as usize..(end - offset) as usize);
                parts.push((buffer.start + (start - position), part));
            }
        }
        position = position.checked_add(buffer.end - buffer.start)?;
    }
    Some(parts)
}

/// Our store pins its page too. But once the bytes are read back they are in the file's page, and a drop
/// writes that back first.
fn store(thread: u32, address: u64, bytes: &[u8]) -> Option<()> {
    let memory = File::options().read(true).write(true).open(format!("/proc/{thread}/mem")).ok()?;
    for (at, page) in (address..).step_by(PAGE_BYTES).zip(bytes.chunks(PAGE_BYTES)) {
        let found = &mut [0; PAGE_BYTES][..page.len()];
        let mut tries = (0..MOST_TRIES).map_while(|_| {
            memory.write_all_at(page, at).and_then(|()| memory.read_exact_at(found, at)).ok()?;
            Some(found == page)
        });
        tries.find(|is_there| *is_there)?;
    }
    Some(())
}

/// A mapping of a file that is shared and writable.
#[derive(Debug, PartialEq, Eq)]
struct Area {
    addresses: Range<u64>,
    device: (u32, u32),
}

/// Those that overlap `span`.
fn query_areas(thread: u32, span: &Range<u64>) -> Option<Vec<Area>> {
    let (maps, mut areas) = (File::open(format!("/proc/{thread}/maps")).ok()?, Vec::<Area>::new());
    loop {
        // A `procmap_query`: its size, flags and address; the area's ends; and later the device.
        let from = areas.last().map_or(span.start, |it| it.addresses.end);
        let mut query = [104, QUERY_FLAGS, from, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
        // SAFETY: it is as long as it says, and points at nothing.
        if unsafe { libc::ioctl(maps.as_raw_fd(), QUERY as _, query.as_mut_ptr()) } != 0 {
            return (io::Error::last_os_error().kind() == io::ErrorKind::NotFound).then_some(areas);
        }
        if query[3] >= span.end {
            return Some(areas);
        }
        let device = (query[9] as u32, (query[9] >> 32) as u32);
        areas.push(Area { addresses: query[3]..query[4], device });
    }
}

/// The same, from a list of all.
fn list_areas(thread: u32, span: &Range<u64>) -> Option<Vec<Area>> {
    let parse = |line: &str| {
        let pair = |text: &str, between| {
            let (first, second) = text.split_once::<char>(between)?;
            u64::from_str_radix(first, 16).ok().zip(u64::from_str_radix(second, 16).ok())
        };
        let mut fields = line.split(' ');
        let ((start, end), rights) = (pair(fields.next()?, '-')?, fields.next()?);
        let (major, minor) = pair(fields.nth(1)?, ':')?;
        let (addresses, device) = (start..end, (major as u32, minor as u32));
        let overlaps = addresses.start < span.end && span.start < addresses.end;
        (overlaps && rights.contains('w') && rights.ends_with('s'))
            .then_some(Area { addresses, device })
    };
    let maps = fs::read(format!("/proc/{thread}/maps")).ok()?;
    Some(String::from_utf8_lossy(&maps).lines().filter_map(parse).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_is_on_the_board_until_its_last_notice_is_gone() {
        let minor = u32::MAX - std::process::id();
        let (board, other) = (Arc::new(Board::new(minor).unwrap()), Board::new(0).unwrap());
        let [first, second] = [(); 2].map(|()| board.post().unwrap());
        drop(first);
        assert!(board.has_notice(None) && other.has_notice(Some(minor)));
        drop(second);
        assert!(!other.has_notice(Some(minor)));
    }

    #[test]
    fn a_kernel_that_takes_no_query_lists_the_same_areas() {
        let (rights, flags) = (libc::PROT_WRITE, libc::MAP_SHARED | libc::MAP_ANONYMOUS);
        // SAFETY: the kernel chooses the place, and nothing touches it.
        let start = unsafe { libc::mmap(std::ptr::null_mut(), 1 << 16, rights, flags, -1, 0) };
        let (process, start) = (std::process::id(), start as u64);
        let listed = list_areas(process, &(start + 1..start + 2)).unwrap();
        assert!(matches!(&listed[..], [area] if area.addresses == (start..start + (1 << 16))));
        assert!(query_areas(process, &(start + 1..start + 2)).is_none_or(|it| it == listed));
    }
}
