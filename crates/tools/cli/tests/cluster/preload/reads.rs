//! What a preloaded thread reads by itself, from a mirror.

use std::fs::{self, File};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use nix::NixPath;
use shoal_proto::timeouts::LEASE;
use shoal_testkit::{TestCluster, cluster, eventually, run};

use super::answers::{await_service, learn, size, waits};
use super::{compile, preloaded};
use crate::posix::page_cache::{number_at, punch};
use crate::posix::with_own_descriptors;

const PATIENCE: Duration = Duration::from_secs(60);
const FILE_BYTES: u64 = 300_000;

/// Each number in it is its own offset.
fn with_a_file() -> TestCluster {
    let cluster = cluster!(mounts: 2);
    let numbers = Vec::from_iter((0..FILE_BYTES).step_by(8).flat_map(u64::to_le_bytes));
    fs::write(cluster.mount(1).join("file"), numbers).unwrap();
    await_service(&cluster.mount(0));
    cluster
}

fn open(dir: &Path) -> File {
    File::options().read(true).write(true).open(dir.join("file")).unwrap()
}

/// `None` if the read was left to the kernel.
fn mirrored(file: &File, offset: u64) -> Option<u64> {
    let mut number = [0; 8];
    assert_eq!(shoal_bypass::pread(file.as_raw_fd(), &mut number, offset)?, 8);
    Some(u64::from_le_bytes(number))
}

fn number(file: &File, offset: u64) -> u64 {
    mirrored(file, offset).unwrap_or_else(|| number_at(file, offset))
}

/// Reads until the thread needs nobody's help.
fn borrow(file: &File, offset: u64, expected: u64) {
    eventually("the thread reads by itself", PATIENCE, || {
        (0..300).any(|_| {
            let mut found = None;
            let waits = waits(|| found = mirrored(file, offset));
            found.inspect(|found| assert_eq!(*found, expected)).is_some() && waits == 0
        })
    });
}

#[test]
fn a_read_stays_in_the_process_until_anything_changes_the_file() {
    let cluster = with_a_file();
    let [here, there] = [0, 1].map(|mount| open(&cluster.mount(mount)));
    borrow(&here, FILE_BYTES - 8, FILE_BYTES - 8);
    for (at, writer) in [(8192, &here), (100_000, &there)] {
        borrow(&here, at, at);
        writer.write_all_at(&7u64.to_le_bytes(), at).unwrap();
        assert_eq!(number(&here, at), 7);
        writer.sync_all().unwrap();
    }
    drop(there);
    borrow(&here, 8192, 7);
    punch(&here, 8192, 8).unwrap();
    assert_eq!(number(&here, 8192), 0);
    here.sync_all().unwrap();

    borrow(&here, 200_000, 200_000);
    here.set_len(150_000).and_then(|()| here.set_len(FILE_BYTES)).unwrap();
    borrow(&here, 200_000, 0);
    // SAFETY: nothing cuts the file from here on.
    let mut mapping = unsafe { memmap2::MmapMut::map_mut(&here) }.unwrap();
    for stored in 1..50 {
        mapping[200_000] = stored;
        assert_eq!(number(&here, 200_000), u64::from(stored));
    }
}

#[test]
fn readers_on_many_threads_see_each_write_that_was_synced_before_they_began() {
    const ROUNDS: u64 = 30;
    let cluster = with_a_file();
    let (reader, synced) = (File::open(cluster.mount(0).join("file")).unwrap(), AtomicU64::new(0));
    thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                while let due @ ..ROUNDS = synced.load(SeqCst) {
                    assert!(number(&reader, 0) >= due);
                }
            });
        }
        for round in 1..=ROUNDS {
            open(&cluster.mount(round as usize % 2)).write_all_at(&round.to_le_bytes(), 0).unwrap();
            synced.store(round, SeqCst);
            borrow(&reader, 0, round);
        }
    });
}

#[test]
fn a_paused_or_killed_daemon_leaves_no_old_bytes() {
    let cluster = with_a_file();
    with_own_descriptors(|| {
        let reader = File::open(cluster.mount(0).join("file")).unwrap();
        let write =
            |number: u64| open(&cluster.mount(1)).write_all_at(&number.to_le_bytes(), 0).unwrap();
        borrow(&reader, 0, 0);
        cluster.pause("mount0");
        write(1);
        thread::scope(|scope| {
            scope.spawn(|| {
                thread::sleep(LEASE);
                cluster.resume("mount0");
            });
            assert_eq!(number(&reader, 0), 1);
        });

        borrow(&reader, 0, 1);
        cluster.kill("mount0");
        write(2);
        assert_eq!(mirrored(&reader, 0), None);
    });
}

#[test]
fn a_descriptor_that_has_lost_its_lock_gets_nothing_by_anothers_loan() {
    let cluster = with_a_file();
    let path = cluster.mount(0).join("file");
    learn(|| assert_eq!(size(&path), Some(Ok(FILE_BYTES as i64))));
    let opened = path.with_nix_path(|path| shoal_bypass::open(path, libc::O_CLOEXEC)).unwrap();
    // SAFETY: it is new, and ours alone.
    let locked = unsafe { File::from_raw_fd(opened.unwrap().unwrap()) };
    let other = File::open(&path).unwrap();
    locked.lock().unwrap();
    borrow(&locked, 8, 8);
    let mut waiter =
        Command::new("flock").arg(cluster.mount(1).join("file")).arg("true").spawn().unwrap();
    let mut session = None;
    eventually("the holder is named", PATIENCE, || {
        session = cluster.json("status")["blockers"][0]["session"].as_u64();
        session.is_some()
    });
    run(&mut cluster.shoal(&format!("evict {}", session.unwrap())));
    assert!(waiter.wait().unwrap().success());
    eventually("the mount has heard", PATIENCE, || locked.read_at(&mut [0], 8).is_err());
    assert!((0..300).all(|_| number(&other, 8) == 8 && mirrored(&locked, 8).is_none()));
    assert!((0..300).all(|_| size(&path).is_some() && mirrored(&locked, FILE_BYTES).is_none()));
    drop(locked);
    borrow(&other, 8, 8);
}

#[test]
fn a_descriptor_that_cannot_read_or_passes_the_cache_by_is_lent_nothing() {
    let cluster = with_a_file();
    let path = cluster.mount(0).join("file");
    let with = |flags| File::options().read(true).custom_flags(flags).open(&path).unwrap();
    let reader = with(0);
    for other in
        [File::options().write(true).open(&path).unwrap(), with(libc::O_PATH), with(libc::O_DIRECT)]
    {
        borrow(&reader, 8, 8);
        assert!((0..300).all(|_| mirrored(&other, 8).is_none()));
        assert!(shoal_bypass::ask_for_loan(other.as_raw_fd(), 0..8).is_none());
    }
    eventually("a reader is lent it", PATIENCE, || {
        shoal_bypass::ask_for_loan(reader.as_raw_fd(), 0..8).is_some()
    });
    for bytes in [FILE_BYTES..u64::MAX, u64::MAX - 1..u64::MAX, 8..8] {
        assert!(shoal_bypass::ask_for_loan(reader.as_raw_fd(), bytes).is_none());
    }
}

#[test]
fn threads_and_processes_that_share_an_offset_read_each_record_once() {
    let cluster = cluster!(mounts: 1);
    let program = compile(&cluster, "cc", "shared_offset.c");
    run(preloaded().command(program).arg(cluster.mount(0).join("records")));
}
