//! A read that the kernel cuts into several requests shows the file as of one instant.

use std::fs::{self, File};
use std::io::{IoSliceMut, Read, Seek};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::thread;
use std::time::Duration;

use memmap2::{Advice, MmapMut, MmapOptions};
use shoal_proto::timeouts::READER_GRACE;
use shoal_testkit::{cluster, known_bug, open};

use super::whole_writes::Ring;
use super::{PAGE, await_fault_in, can_map_shared, on_both};

const MIB: usize = 1 << 20;

/// Has `read` fill `len` bytes in one call, again and again, while each write fills them with one value.
fn assert_never_torn(len: usize, read: impl Fn(&File, &mut [u8]) -> usize) {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let writer = open(&there);
    let write = |value| writer.write_all_at(&vec![value; len], 0).unwrap();
    // An asynchronous read goes by the size at its open.
    write(0);
    writer.sync_all().unwrap();
    for reader in [open(&here), File::open(&here).unwrap(), File::open(&there).unwrap()] {
        write(0);
        let mut bytes = vec![0; len];
        thread::scope(|threads| {
            let writes = threads.spawn(|| (1..=20).for_each(write));
            while !writes.is_finished() {
                assert_eq!(read(&reader, &mut bytes), len);
                assert!(bytes.iter().all(|it| *it == bytes[0]), "a read has parts of two writes");
            }
        });
    }
}

#[test]
fn a_pread_of_more_pages_than_fit_in_a_request_shows_one_write() {
    assert_never_torn(3 * MIB, |file, bytes| file.read_at(bytes, 0).unwrap());
}

#[test]
fn a_read_of_more_pages_than_fit_in_a_request_shows_one_write() {
    assert_never_torn(3 * MIB, |mut file, bytes| file.rewind().and(file.read(bytes)).unwrap());
}

#[test]
fn a_read_of_more_pieces_than_fit_in_a_request_shows_one_write() {
    assert_never_torn(1000 * 100, |mut file, bytes| {
        let mut pieces = Vec::from_iter(bytes.chunks_mut(100).map(IoSliceMut::new));
        file.rewind().and(file.read_vectored(&mut pieces)).unwrap()
    });
}

/// Has `read` fill a buffer of `len` bytes from a file that has not changed since its open. The call waits for the
/// buffer's last page while the file is overwritten, and for `stall` more. Returns its count, unless it shows both values.
fn count_after_a_stall(
    len: usize,
    stall: Duration,
    read: impl FnOnce(&File, &mut [u8]) -> usize + Send,
) -> Option<usize> {
    let cluster = cluster!(mounts: 2);
    let (path, backing) = (cluster.mount(0).join("file"), cluster.mount(1).join("buffer"));
    fs::write(&path, vec![1; len]).and_then(|()| fs::write(&backing, vec![0; len])).unwrap();
    // SAFETY: nobody changes that file.
    let mut bytes = unsafe { MmapOptions::new().map_copy(&File::open(backing).unwrap()) }.unwrap();
    bytes.advise(Advice::Random).unwrap();
    bytes[..len - PAGE].fill(0);
    let reader = File::open(&path).unwrap();
    cluster.pause("mount1");
    let count = thread::scope(|threads| {
        let reading = threads.spawn(|| read(&reader, &mut bytes));
        await_fault_in("fuse_file_read_iter");
        open(&path).write_all_at(&vec![2; len], 0).unwrap();
        thread::sleep(stall);
        cluster.resume("mount1");
        reading.join().unwrap()
    });
    bytes[..count].iter().all(|it| *it == bytes[0]).then_some(count)
}

fn read_in_tiny_pieces(mut file: &File, bytes: &mut [u8]) -> usize {
    file.read_vectored(&mut Vec::from_iter(bytes.chunks_mut(8).map(IoSliceMut::new))).unwrap()
}

#[test]
fn a_read_of_tiny_pieces_shows_no_part_of_the_first_write_since_its_open() {
    assert_eq!(count_after_a_stall(2 * PAGE, Duration::ZERO, read_in_tiny_pieces), Some(2 * PAGE));
}

#[test]
fn a_read_that_stalls_for_longer_than_the_readers_grace_shows_one_write() {
    let stall = READER_GRACE + Duration::from_secs(2);
    assert_eq!(count_after_a_stall(2 * PAGE, stall, read_in_tiny_pieces), Some(2 * PAGE));
}

#[test]
fn a_long_read_through_io_uring_shows_one_write() {
    if Ring::new().is_none() {
        return;
    }
    let read = |file: &File, bytes: &mut [u8]| Ring::new().unwrap().read(file, bytes, 0) as usize;
    assert_eq!(count_after_a_stall(2 * MIB, Duration::ZERO, read), Some(MIB));
}

#[test]
fn a_read_of_tiny_pieces_through_io_uring_shows_one_write() {
    const IORING_OP_READV: u8 = 1;
    if Ring::new().is_none() {
        return;
    }
    let read = |file: &File, bytes: &mut [u8]| {
        let pieces = Vec::from_iter(bytes.chunks_mut(8).map(IoSliceMut::new));
        // SAFETY: the list has more bytes than pieces. The ring takes this length for their count.
        let list = unsafe { std::slice::from_raw_parts(pieces.as_ptr().cast(), pieces.len()) };
        Ring::new().unwrap().run(IORING_OP_READV, file, list, 0) as usize
    };
    known_bug::always("long-read-torn", || {
        let count = count_after_a_stall(2 * PAGE, Duration::ZERO, read);
        count.map(drop).ok_or("it has parts of two writes".into())
    });
}

#[test]
fn long_reads_in_a_row_through_io_uring_are_interrupted_only_if_what_they_have_read_has_changed() {
    let Some(ring) = Ring::new() else { return };
    let cluster = cluster!(mounts: 2);
    for (side, name) in ["here", "there"].into_iter().enumerate() {
        let paths = on_both(&cluster, name);
        // It begins at a page, so no short request tells where a call ends.
        let (writer, mut bytes) = (open(&paths[side]), MmapMut::map_anon(MIB).unwrap());
        let write = |value, at: usize| writer.write_all_at(&[value], (at * MIB) as u64).unwrap();
        writer.write_all_at(&vec![1; 4 * MIB], 0).unwrap();
        let reader = File::open(&paths[0]).unwrap();
        let mut read = |at: usize| (ring.read(&reader, &mut bytes, (at * MIB) as u64), bytes[0]);
        assert_eq!(read(0), (MIB as i32, 1));
        write(2, 1);
        writer.sync_all().unwrap();
        assert_eq!(read(1), (MIB as i32, 2));
        write(2, 1);
        assert_eq!(read(2), (MIB as i32, 1));
        write(3, 0);
        writer.sync_all().unwrap();
        assert_eq!([3; 3].map(|at| read(at).0), [-libc::EINTR, -libc::EINTR, MIB as i32], "{name}");
    }
}

/// Reads the file's start by `io_submit`.
fn submit_read(file: &File, bytes: &mut [u8]) -> usize {
    let (mut context, mut event, one, for_ever) = (0u64, [0; 4], 1i64, 0usize);
    // SAFETY: all zeros are a valid request. It, and the bytes, last until its context has ended.
    unsafe {
        let mut read = std::mem::zeroed::<libc::iocb>();
        read.aio_fildes = file.as_raw_fd() as u32;
        (read.aio_buf, read.aio_nbytes) = (bytes.as_mut_ptr() as u64, bytes.len() as u64);
        assert_eq!(libc::syscall(libc::SYS_io_setup, one, &raw mut context), 0);
        assert_eq!(libc::syscall(libc::SYS_io_submit, context, one, [&raw mut read].as_ptr()), 1);
        let event = event.as_mut_ptr();
        assert_eq!(libc::syscall(libc::SYS_io_getevents, context, one, one, event, for_ever), 1);
        assert_eq!(libc::syscall(libc::SYS_io_destroy, context), 0);
    }
    let [_, _, count, _] = event;
    count
}

#[test]
fn a_long_asynchronous_read_shows_one_write() {
    assert_never_torn(3 * MIB, submit_read);
}

#[test]
fn an_asynchronous_read_finds_what_another_mount_has_appended() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let writer = open(&there);
    let reader = File::options().read(true).custom_flags(libc::O_DIRECT).open(here).unwrap();
    writer.write_all_at(b"new", 0).and(writer.sync_all()).unwrap();
    known_bug::always("asynchronous-read-misses-growth", || {
        match submit_read(&reader, &mut [0; 3]) {
            3 => Ok(()),
            count => Err(format!("it read {count} bytes")),
        }
    });
    reader.metadata().unwrap();
    assert_eq!(submit_read(&reader, &mut [0; 3]), 3);
}

#[test]
fn a_long_read_shows_a_mappings_stores_in_all_its_requests() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let (file, mut bytes) = (open(cluster.mount(0).join("file")), vec![0; 3 * MIB]);
    file.write_all_at(&bytes, 0).unwrap();
    // SAFETY: nobody else changes the file.
    let mut pages = unsafe { MmapMut::map_mut(&file) }.unwrap();
    (pages[0], pages[3 * MIB - 1]) = (1, 2);
    assert_eq!(file.read_at(&mut bytes, 0).unwrap(), 3 * MIB);
    assert_eq!((bytes[0], bytes[3 * MIB - 1]), (1, 2));
}

#[test]
fn a_read_that_a_bad_address_has_cut_short_leaves_no_old_bytes_to_the_next() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let (writer, reader) = (open(&there), File::open(&here).unwrap());
    let mut buffer = MmapMut::map_anon(2 * MIB).unwrap();
    // SAFETY: the second half is ours, and is not touched again.
    assert_eq!(unsafe { libc::mprotect(buffer[MIB..].as_mut_ptr().cast(), MIB, 0) }, 0);
    for value in [1, 2] {
        writer.write_all_at(&vec![value; 4 * MIB], 0).and(writer.sync_all()).unwrap();
        // SAFETY: the buffer is that long.
        let count = unsafe { libc::read(reader.as_raw_fd(), buffer.as_mut_ptr().cast(), 2 * MIB) };
        assert_eq!((count, buffer[0]), (MIB as isize, value));
    }
}
