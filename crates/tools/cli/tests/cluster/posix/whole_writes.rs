//! A write is one step, though the kernel cuts its call into requests and leaves its flags out.

mod batches;
mod unseen;

use std::fs::{self, File};
use std::io::{IoSlice, Read, Write};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use memmap2::MmapOptions;
use shoal_proto::{Caller, FileId};
use shoal_testkit::{TestCluster, cluster, eventually, known_bug, open};

use super::eviction::with_eviction_during;
use super::{on_both, with_own_descriptors};

const MIB: usize = 1 << 20;
const LARGE: usize = 64 * MIB;
const PATIENCE: Duration = Duration::from_secs(60);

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

/// Until it hears, the first mount takes writes into its old session, and fails them.
fn await_word_of_eviction(cluster: &TestCluster) {
    let log = || cluster.local().log_tail(cluster.node("mount0"), 1000);
    eventually("the mount knows", PATIENCE, || {
        let _has_it_ask = cluster.mount(0).join("absent").exists();
        log().contains("evicted")
    });
}

/// The mount is then the file's only writer, and its kernel has a size from before the eviction.
#[test]
fn appends_by_flag_after_an_eviction_overwrite_nothing_though_others_look_at_the_size() {
    const LOGS: usize = 30;
    const RECORDS: usize = 200;
    let cluster = cluster!(mounts: 2);
    let logs = Vec::from_iter((0..LOGS).map(|number| on_both(&cluster, &number.to_string())));
    let overwrite = || logs.iter().for_each(|[_, there]| fs::write(there, "newer").unwrap());
    with_eviction_during(&cluster, overwrite, |await_eviction| {
        let files = Vec::from_iter(logs.iter().map(|[here, _]| open(here)));
        await_eviction();
        await_word_of_eviction(&cluster);
        for (file, [here, there]) in files.into_iter().zip(&logs) {
            let append = || assert_eq!(write_with(libc::RWF_APPEND, &file, b"a"), 1);
            append();
            thread::scope(|threads| {
                let appender = threads.spawn(|| (1..RECORDS).for_each(|_| append()));
                while !appender.is_finished() {
                    here.metadata().unwrap();
                }
            });
            file.sync_all().unwrap();
            assert_eq!(fs::read_to_string(there).unwrap(), format!("newer{}", "a".repeat(RECORDS)));
        }
    });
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

/// A ring of one entry, unless the kernel allows none.
pub struct Ring {
    ring: File,
    parameters: [u32; 30],
    is_hidden: bool,
}

impl Ring {
    pub fn new() -> Option<Self> {
        let mut parameters = [0; 30];
        // SAFETY: the parameters have the size of the kernel's, and the descriptor is new.
        unsafe {
            let ring = libc::syscall(libc::SYS_io_uring_setup, 1, &raw mut parameters) as i32;
            (ring >= 0).then(|| Self {
                ring: File::from_raw_fd(ring),
                parameters,
                is_hidden: false,
            })
        }
    }

    /// One whose entries the daemon cannot read on any kernel.
    fn hidden() -> Option<Self> {
        Some(Self { is_hidden: true, ..Self::new()? })
    }

    /// Whether the daemon can read its entries, as from Linux 6.10 on.
    fn shows_in_proc(&self) -> bool {
        let entries = MmapOptions::new().offset(0x1000_0000).len(4096).map_raw(&self.ring).unwrap();
        File::open("/proc/self/mem").unwrap().read_at(&mut [0], entries.as_ptr() as u64).is_ok()
    }

    /// As `pwritev2`, but an error is its negated number.
    pub fn write(&self, flags: i32, file: &File, bytes: &[u8], offset: u64) -> i32 {
        const IORING_OP_WRITE: u8 = 23;
        self.run_at(IORING_OP_WRITE, file, bytes, offset, flags)
    }

    /// As `pread`.
    pub fn read(&self, file: &File, bytes: &mut [u8], offset: u64) -> i32 {
        const IORING_OP_READ: u8 = 22;
        self.run_at(IORING_OP_READ, file, std::ptr::from_mut(bytes), offset, 0)
    }

    /// The result of a request that only reads `bytes`.
    pub fn run(&self, operation: u8, file: &File, bytes: &[u8], flags: i32) -> i32 {
        self.run_at(operation, file, bytes, 0, flags)
    }

    fn run_at(
        &self,
        operation: u8,
        file: &File,
        bytes: *const [u8],
        offset: u64,
        flags: i32,
    ) -> i32 {
        let Self { ring, parameters, is_hidden } = self;
        let [tail, taken, posted, results] = [11, 20, 21, 25].map(|it| parameters[it] as usize);
        // SAFETY: the queues and their entries are laid out as io_uring_setup(2) says. We wait for the request.
        unsafe {
            let map = |offset| MmapOptions::new().offset(offset).len(4096).map_mut(ring).unwrap();
            let (mut queues, mut entry) = (map(0), map(0x1000_0000));
            entry[0] = operation;
            entry[4..8].copy_from_slice(&file.as_raw_fd().to_ne_bytes());
            entry[8..16].copy_from_slice(&offset.to_ne_bytes());
            entry[16..24].copy_from_slice(&(bytes.cast::<u8>() as u64).to_ne_bytes());
            entry[24..28].copy_from_slice(&(bytes.len() as u32).to_ne_bytes());
            entry[28..32].copy_from_slice(&flags.to_ne_bytes());
            let _while_it_runs = (!is_hidden).then_some(entry);
            let result = results + 16 * usize::from(queues[tail] % 2) + 8;
            count_up(&mut queues[tail..]);
            let (enter, ring) = (libc::SYS_io_uring_enter, ring.as_raw_fd());
            assert_eq!(libc::syscall(enter, ring, 1, 1, 1, 0i64, 0i64), 1);
            // A signal ends the wait with no error, as the request has been submitted.
            while (&raw const queues[posted]).read_volatile() == queues[taken] {
                libc::syscall(enter, ring, 0, 1, 1, 0i64, 0i64);
            }
            count_up(&mut queues[taken..]);
            i32::from_ne_bytes(queues[result..result + 4].try_into().unwrap())
        }
    }
}

fn count_up(bytes: &mut [u8]) {
    let counter = bytes.first_chunk_mut().unwrap();
    *counter = (u32::from_ne_bytes(*counter) + 1).to_ne_bytes();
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
    assert_eq!(first_committed(write, |file| drop(file.try_clone())), LARGE);
}

/// One write of [`LARGE`] zeros, which stands still after a few MiB: its buffer is mapped from a paused mount.
///
/// It has a process of its own, as its page fault may hold up every `mmap` there.
struct StalledWrite<'a>(&'a TestCluster, Child);

impl<'a> StalledWrite<'a> {
    const PROGRAM: &'static str = "
import mmap, os, sys
zeros = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_PRIVATE)
target = os.open(sys.argv[2], os.O_WRONLY | int(sys.argv[3]))
zeros[: 2 << 20] = bytes(2 << 20)
os.write(1, b'.')
sys.stdin.read()
assert os.write(target, zeros) == len(zeros)
";

    fn begin(cluster: &'a TestCluster, target: &Path, flags: i32) -> Self {
        let (source, mut python) = (cluster.mount(1).join("source"), Command::new("python3"));
        open(&source).set_len(LARGE as u64).unwrap();
        python.args(["-c", Self::PROGRAM]).args([&source, target]).arg(flags.to_string());
        let mut writer = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        writer.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
        cluster.pause("mount1");
        drop(writer.stdin.take());
        await_frames(writer.id() as i32, &["write_iter", "filemap_fault"]);
        Self(cluster, writer)
    }

    fn finish(mut self) {
        self.0.resume("mount1");
        assert!(self.1.wait().unwrap().success());
    }
}

#[test]
fn a_large_synchronous_write_is_committed_whole() {
    let (cluster, runtime) = (cluster!(mounts: 2), tokio::runtime::Runtime::new().unwrap());
    let (client, path) = (runtime.block_on(cluster.client()), cluster.mount(0).join("file"));
    let id = FileId(open(&path).metadata().unwrap().ino());
    let stalled = StalledWrite::begin(&cluster, &path, libc::O_SYNC);
    let committed = runtime.block_on(client.committed(&Caller::root(), id)).unwrap().size;
    stalled.finish();
    known_bug::always("large-write-in-part", || {
        (committed == 0).then_some(()).ok_or(format!("{committed} bytes were committed"))
    });
}

#[test]
fn a_large_write_goes_on_though_the_writes_that_wait_for_it_have_all_their_users_memory() {
    let cluster = cluster!(mounts: 2);
    let (path, ones) = (cluster.mount(0).join("file"), vec![1; MIB]);
    with_own_descriptors(|| {
        let file = File::create(&path).unwrap();
        file.set_len(LARGE as u64).unwrap();
        let start = std::sync::RwLock::new(());
        thread::scope(|threads| {
            let overwrite = || {
                drop(start.read());
                file.write_all_at(&ones, (LARGE - MIB) as u64).unwrap();
            };
            // The threads are made first, since a write that stalls for 10 s loses its place.
            let held = start.write().unwrap();
            let writers = Vec::from_iter((0..300).map(|_| spawn_traced(threads, overwrite)));
            let stalled = StalledWrite::begin(&cluster, &path, 0);
            drop(held);
            for writer in writers {
                await_frames(writer, &["write_iter"]);
            }
            stalled.finish();
        });
    });
    assert!(fs::read(path).unwrap().ends_with(&ones));
}

/// Returns the new thread's id.
fn spawn_traced<'a>(threads: &'a thread::Scope<'a, '_>, work: impl FnOnce() + Send + 'a) -> i32 {
    let (tell, told) = std::sync::mpsc::channel();
    threads.spawn(move || {
        tell.send(rustix::thread::gettid().as_raw_pid()).unwrap();
        work();
    });
    told.recv().unwrap()
}

/// Waits until `thread` sleeps under these functions of the kernel's, or has ended.
fn await_frames(thread: i32, functions: &[&str]) {
    let stack = || fs::read_to_string(format!("/proc/{thread}/stack")).ok();
    let shows_all = |stack: String| functions.iter().all(|it| stack.contains(it));
    eventually("the write waits", PATIENCE, || stack().is_none_or(shows_all));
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

/// The first size that the shard has of a file, during one large write.
fn first_committed(write: impl FnOnce(&File, &[u8]) + Send, meanwhile: impl Fn(&File)) -> usize {
    let (cluster, runtime) = (cluster!(mounts: 1), tokio::runtime::Runtime::new().unwrap());
    let (client, path) = (runtime.block_on(cluster.client()), cluster.mount(0).join("file"));
    let file = File::create(path).unwrap();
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
