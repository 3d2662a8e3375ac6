//! A write is one step, though the kernel cuts its call into requests and leaves its flags out.

use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

use memmap2::MmapOptions;
use shoal_proto::{Caller, FileId};
use shoal_testkit::{cluster, known_bug, open};

use super::{on_both, with_own_descriptors};

const MIB: usize = 1 << 20;
const LARGE: usize = 64 * MIB;

/// Runs `work` for each of two letters at once, with descriptors that no other test's child can flush.
fn race(work: impl Fn(usize, u8, &Barrier) + Sync) {
    let barrier = Barrier::new(2);
    thread::scope(|threads| {
        for (side, letter) in b"ab".iter().enumerate() {
            let (work, barrier) = (&work, &barrier);
            threads.spawn(move || with_own_descriptors(|| work(side, *letter, barrier)));
        }
    });
}

#[test]
fn a_stat_from_elsewhere_has_no_part_of_a_large_write_committed() {
    const BYTES: usize = 16 * MIB;
    let cluster = cluster!(mounts: 2);
    let ([here, there], parts) = (on_both(&cluster, "file"), AtomicUsize::new(0));
    race(|side, letter, barrier| {
        let file = (side == 0).then(|| open(&here));
        for round in 1..=8 {
            barrier.wait();
            if let Some(file) = &file {
                file.write_all_at(&vec![letter; BYTES], ((round - 1) * BYTES) as u64).unwrap();
            }
            let sizes = std::iter::repeat_with(|| there.metadata().unwrap().len() as usize);
            let sizes = sizes.take_while(|size| side == 1 && *size < round * BYTES);
            parts.fetch_add(sizes.filter(|size| size % BYTES != 0).count(), Relaxed);
        }
    });
    assert_eq!(parts.into_inner(), 0);
}

#[test]
fn two_large_writes_of_one_mount_to_the_same_bytes_do_not_mix() {
    const BYTES: usize = 4 * MIB;
    let cluster = cluster!(mounts: 1);
    let path = cluster.mount(0).join("file");
    open(&path).set_len(20 * BYTES as u64).unwrap();
    race(|_, letter, barrier| {
        let (file, bytes) = (open(&path), vec![letter; BYTES]);
        for record in 0..20 {
            barrier.wait();
            file.write_all_at(&bytes, (record * BYTES) as u64).unwrap();
        }
    });
    assert!(fs::read(path).unwrap().chunks(BYTES).all(|record| record == vec![record[0]; BYTES]));
}

/// As `pwritev2` at offset 0.
fn write_with(flags: i32, file: &File, bytes: &[u8]) -> isize {
    // SAFETY: an `IoSlice` is an `iovec`.
    unsafe { libc::pwritev2(file.as_raw_fd(), [IoSlice::new(bytes)].as_ptr().cast(), 1, 0, flags) }
}

#[test]
fn appends_by_flag_from_two_mounts_overwrite_nothing() {
    let cluster = cluster!(mounts: 2);
    let paths = on_both(&cluster, "log");
    let files = paths.each_ref().map(open);
    for (file, line) in files.iter().zip([b"a\n", b"b\n"]).cycle().take(40) {
        assert_eq!(write_with(libc::RWF_APPEND, file, line), 2);
    }
    assert_eq!(fs::read_to_string(&paths[0]).unwrap(), "a\nb\n".repeat(20));
}

#[test]
fn an_append_of_more_pieces_than_fit_in_a_request_is_not_torn() {
    let cluster = cluster!(mounts: 2);
    let paths = on_both(&cluster, "log");
    File::create(&paths[0]).unwrap();
    race(|side, letter, barrier| {
        let mut file = File::options().append(true).open(&paths[side]).unwrap();
        for _ in 0..100 {
            barrier.wait();
            assert_eq!(file.write_vectored(&[IoSlice::new(&[letter; 4]); 1000]).unwrap(), 4000);
        }
    });
    assert!(fs::read(&paths[0]).unwrap().chunks(4000).all(|line| line == [line[0]; 4000]));
}

#[test]
fn a_sole_writers_vector_of_more_pieces_than_fit_in_a_request_is_not_torn() {
    let cluster = cluster!(mounts: 1);
    let (file, mut record, mut torn) = (open(cluster.mount(0).join("file")), [0; 4000], 0);
    thread::scope(|threads| {
        let writer = threads.spawn(|| {
            for letter in 0..=u8::MAX {
                let written = rustix::io::pwritev(&file, &[IoSlice::new(&[letter; 4]); 1000], 0);
                assert_eq!(written, Ok(4000));
            }
        });
        while !writer.is_finished() {
            let len = file.read_at(&mut record, 0).unwrap();
            torn += usize::from(len > 0 && record[..len] != [record[0]; 4000]);
        }
    });
    assert_eq!(torn, 0);
}

#[test]
fn an_asynchronous_append_by_flag_overwrites_nothing() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "log");
    let (file, mut context) = (open(&here), 0u64);
    fs::write(there, "a").unwrap();
    // SAFETY: all zeros are a valid request. It lasts until its context has ended.
    unsafe {
        let mut write = std::mem::zeroed::<libc::iocb>();
        // `IOCB_CMD_PWRITE`.
        (write.aio_lio_opcode, write.aio_fildes) = (1, file.as_raw_fd() as u32);
        (write.aio_buf, write.aio_nbytes) = (c"b".as_ptr() as u64, 1);
        write.aio_rw_flags = libc::RWF_APPEND;
        assert_eq!(libc::syscall(libc::SYS_io_setup, 1, &raw mut context), 0);
        assert_eq!(libc::syscall(libc::SYS_io_submit, context, 1i64, [&raw mut write].as_ptr()), 1);
        assert_eq!(libc::syscall(libc::SYS_io_destroy, context), 0);
    }
    assert_eq!(fs::read_to_string(here).unwrap(), "ab");
}

/// A ring of one entry, unless the kernel allows none.
pub struct Ring(File, [u32; 30]);

impl Ring {
    pub fn new() -> Option<Self> {
        let mut parameters = [0; 30];
        // SAFETY: the parameters have the size of the kernel's, and the descriptor is new.
        unsafe {
            let ring = libc::syscall(libc::SYS_io_uring_setup, 1, &raw mut parameters) as i32;
            (ring >= 0).then(|| Self(File::from_raw_fd(ring), parameters))
        }
    }

    /// As [`write_with`].
    fn write(self, flags: i32, file: &File, bytes: &[u8]) {
        const IORING_OP_WRITE: u8 = 23;
        self.run(IORING_OP_WRITE, file, bytes, flags);
    }

    /// The result of a request that only reads `bytes`.
    pub fn run(&self, operation: u8, file: &File, bytes: &[u8], flags: i32) -> i32 {
        let Self(ring, parameters) = self;
        let [tail, taken, results] = [11, 20, 25].map(|it| parameters[it] as usize);
        // SAFETY: the queues and their entries are laid out as io_uring_setup(2) says. We wait for the request.
        unsafe {
            let map = |offset| MmapOptions::new().offset(offset).len(4096).map_mut(ring).unwrap();
            let (mut queues, mut entry) = (map(0), map(0x1000_0000));
            entry[0] = operation;
            entry[4..8].copy_from_slice(&file.as_raw_fd().to_ne_bytes());
            entry[16..24].copy_from_slice(&(bytes.as_ptr() as u64).to_ne_bytes());
            entry[24..28].copy_from_slice(&(bytes.len() as u32).to_ne_bytes());
            entry[28..32].copy_from_slice(&flags.to_ne_bytes());
            let result = results + 16 * usize::from(queues[tail] % 2) + 8;
            queues[tail] += 1;
            let (enter, ring) = (libc::SYS_io_uring_enter, ring.as_raw_fd());
            assert_eq!(libc::syscall(enter, ring, 1, 1, 1, 0i64, 0i64), 1);
            queues[taken] += 1;
            i32::from_ne_bytes(queues[result..result + 4].try_into().unwrap())
        }
    }
}

#[test]
fn an_append_by_flag_through_io_uring_overwrites_nothing() {
    let Some(ring) = Ring::new() else { return };
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "log");
    let file = open(&here);
    fs::write(there, "a").unwrap();
    ring.write(libc::RWF_APPEND, &file, b"b");
    let log = fs::read_to_string(here).unwrap();
    assert_ne!(log, "a");
    known_bug::always("append-by-flag", || (log == "ab").then_some(()).ok_or(format!("{log:?}")));
}

#[test]
fn a_large_write_through_io_uring_is_committed_whole() {
    let Some(ring) = Ring::new() else { return };
    let write = |file: &File, bytes: &[u8]| ring.write(0, file, bytes);
    let first = first_committed(0, write, |file| drop(file.try_clone()));
    known_bug::sometimes("large-write-in-part", || {
        (first == LARGE).then_some(()).ok_or(format!("{first} bytes were committed"))
    });
}

#[test]
fn a_write_that_declines_to_append_goes_to_its_offset() {
    let cluster = cluster!(mounts: 1);
    let path = cluster.mount(0).join("log");
    let mut file = File::options().append(true).create(true).open(&path).unwrap();
    file.write_all(b"abc").unwrap();
    // Linux has the flag from 6.9.
    if write_with(libc::RWF_NOAPPEND, &file, b"x") == 1 {
        assert_eq!(fs::read_to_string(path).unwrap(), "xbc");
    }
}

#[test]
fn another_threads_close_commits_no_part_of_a_large_write() {
    assert_eq!(first_committed(0, write, |file| drop(file.try_clone())), LARGE);
}

#[test]
fn a_large_synchronous_write_is_committed_whole() {
    let first = first_committed(libc::O_SYNC, write, |_| {});
    known_bug::sometimes("large-write-in-part", || {
        (first == LARGE).then_some(()).ok_or(format!("{first} bytes were committed"))
    });
}

#[test]
fn what_a_synchronous_write_has_done_before_it_is_cut_short_is_committed() {
    let (cluster, runtime) = (cluster!(mounts: 1), tokio::runtime::Runtime::new().unwrap());
    let (client, path) = (runtime.block_on(cluster.client()), cluster.mount(0).join("file"));
    let bytes = MmapOptions::new().len(4 * MIB).map_anon().unwrap();
    let file =
        File::options().write(true).create(true).custom_flags(libc::O_SYNC).open(path).unwrap();
    let id = FileId(file.metadata().unwrap().ino());
    // SAFETY: only the kernel looks at the mapping.
    let written = unsafe {
        let start = bytes.as_ptr().cast_mut().cast::<libc::c_void>();
        assert_eq!(libc::mprotect(start.byte_add(2 * MIB), 2 * MIB, libc::PROT_NONE), 0);
        libc::write(file.as_raw_fd(), start, 4 * MIB)
    };
    let committed = runtime.block_on(client.committed(&Caller::root(), id)).unwrap();
    assert_eq!([written as usize, committed.size as usize], [2 * MIB; 2]);
}

fn write(file: &File, bytes: &[u8]) {
    file.write_all_at(bytes, 0).unwrap();
}

/// The first size that the shard has of a file, during one large write through a descriptor with `flags`.
fn first_committed(
    flags: i32,
    write: impl FnOnce(&File, &[u8]) + Send,
    meanwhile: impl Fn(&File),
) -> usize {
    let (cluster, runtime) = (cluster!(mounts: 1), tokio::runtime::Runtime::new().unwrap());
    let (client, path) = (runtime.block_on(cluster.client()), cluster.mount(0).join("file"));
    let file = File::options().write(true).create_new(true).custom_flags(flags).open(path).unwrap();
    let (root, id) = (Caller::root(), FileId(file.metadata().unwrap().ino()));
    thread::scope(|threads| {
        threads.spawn(|| write(&file, &vec![7; LARGE]));
        let committed = std::iter::repeat_with(|| {
            meanwhile(&file);
            runtime.block_on(client.committed(&root, id)).unwrap().size
        });
        { committed }.find(|size| *size > 0).unwrap() as usize
    })
}
