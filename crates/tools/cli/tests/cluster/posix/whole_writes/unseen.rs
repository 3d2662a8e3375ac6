//! Writes through io_uring, whose length and flags the daemon cannot see.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::UNIX_EPOCH;

use memmap2::MmapOptions;
use rustix::fs::{
    FallocateFlags, IFlags, XattrFlags, fallocate, fgetxattr, fremovexattr, fsetxattr,
    ioctl_setflags,
};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use shoal_testkit::{TestCluster, cluster, known_bug, open, run};

use super::{LARGE, MIB, Ring, await_word_of_eviction, first_committed, on_both, race};
use crate::posix::eviction::with_eviction;
use crate::posix::{await_fault_in, errno, fixture, remount};

/// Tries again after each `EAGAIN`, and returns how many there were.
fn append(ring: &Ring, file: &File, bytes: &[u8]) -> usize {
    let tries = std::iter::repeat_with(|| ring.write(libc::RWF_APPEND, file, bytes, 0));
    let refusals = tries.take_while(|it| *it != bytes.len() as i32);
    refusals.inspect(|it| assert_eq!(*it, -libc::EAGAIN)).count()
}

fn write(ring: &Ring, file: &File, bytes: &[u8], offset: usize) {
    assert_eq!(ring.write(0, file, bytes, offset as u64), bytes.len() as i32);
}

/// Whether the first mount has given up its wait for the end of a long write.
fn has_stalled(cluster: &TestCluster) -> bool {
    cluster.local().log_tail(cluster.node("mount0"), 1000).contains("a long write has stalled")
}

#[test]
fn an_append_by_flag_through_io_uring_overwrites_nothing() {
    let Some(ring) = Ring::new() else { return };
    let cluster = cluster!(mounts: 2);
    for len in [1, 4096, 3 * MIB] {
        let [here, there] = on_both(&cluster, &format!("log-{len}"));
        let (file, record) = (open(&here), vec![b'b'; len]);
        fs::write(there, "a").unwrap();
        assert_eq!(append(&ring, &file, &record), 1);
        assert!(fs::read(here).unwrap() == [b"a", &record[..]].concat());
    }
}

#[test]
fn an_append_by_flag_through_io_uring_after_an_eviction_overwrites_nothing() {
    if Ring::new().is_none() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "log");
    with_eviction(&cluster, &there, |await_eviction| {
        let (ring, file) = (Ring::new().unwrap(), open(&here));
        await_eviction();
        await_word_of_eviction(&cluster);
        // This makes the mount the only writer, and leaves its kernel with too small a size.
        file.write_all_at(b"N", 0).unwrap();
        append(&ring, &file, b"a");
        file.sync_all().unwrap();
    });
    assert_eq!(fs::read_to_string(there).unwrap(), "Newera");
}

#[test]
fn racing_appends_by_flag_through_io_uring_are_all_kept_though_others_look_at_the_size() {
    const RECORDS: usize = 300;
    if Ring::new().is_none() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let paths = on_both(&cluster, "log");
    race(|side, letter, barrier| {
        let (ring, file) = (Ring::new().unwrap(), open(&paths[side]));
        for turn in 0..4 {
            barrier.wait();
            if turn % 2 == side {
                append(&ring, &file, &[letter; 10]);
            }
        }
        barrier.wait();
        thread::scope(|threads| {
            let appends = (2..RECORDS).map(|_| append(&ring, &file, &[letter; 10]));
            let appender = threads.spawn(|| appends.sum::<usize>());
            while !appender.is_finished() {
                file.metadata().and(paths[side].metadata()).unwrap();
            }
        });
    });
    let log = fs::read(&paths[0]).unwrap();
    assert_eq!(
        b"ab".map(|letter| log.iter().filter(|it| **it == letter).count()),
        [10 * RECORDS; 2]
    );
}

#[test]
fn the_first_append_by_flag_of_each_descriptor_is_kept_though_others_look_at_the_size() {
    const RECORDS: usize = 300;
    if Ring::new().is_none() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let paths = on_both(&cluster, "log");
    race(|side, letter, barrier| {
        let (ring, path) = (Ring::hidden().unwrap(), &paths[side]);
        let watched = open(path);
        barrier.wait();
        thread::scope(|threads| {
            let appends = (0..RECORDS).map(|_| append(&ring, &open(path), &[letter]));
            let appender = threads.spawn(|| appends.sum::<usize>());
            while !appender.is_finished() {
                watched.metadata().unwrap();
            }
        });
    });
    assert_eq!(fs::read(&paths[0]).unwrap().len(), 2 * RECORDS);
}

/// An offset that the daemon does not know as one of the kernel's sizes would be taken for `RWF_NOAPPEND`.
#[test]
fn no_append_of_a_hidden_ring_is_refused_under_o_append_while_both_mounts_change_the_size() {
    if Ring::new().is_none() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let paths = on_both(&cluster, "log");
    race(|side, letter, barrier| {
        let (path, file) = (&paths[side], open(&paths[side]));
        let log = File::options().append(true).open(path).unwrap();
        let changes: [&(dyn Fn(u64) + Sync); 5] = [
            &|_| _ = file.metadata().and(path.metadata()).unwrap(),
            &|_| drop(open(path)),
            &|turn| file.set_len(turn * 37 % 5000).unwrap(),
            &|turn| file.write_all_at(b"x", turn * 53 % 5000).unwrap(),
            &|turn| fallocate(&file, FallocateFlags::empty(), turn * 71 % 5000, 1).unwrap(),
        ];
        let is_done = &AtomicBool::new(false);
        barrier.wait();
        let results = thread::scope(|threads| {
            for change in changes {
                threads
                    .spawn(move || (0..).take_while(|_| !is_done.load(Relaxed)).for_each(change));
            }
            let ring = Ring::hidden().unwrap();
            let results = Vec::from_iter((0..200).map(|_| ring.write(0, &log, &[letter; 7], 0)));
            is_done.store(true, Relaxed);
            results
        });
        assert_eq!(results, [7; 200]);
    });
}

#[test]
fn an_unseen_write_that_names_its_offset_is_not_refused_at_an_outdated_size() {
    /// The program's status on a machine that lacks its call.
    const UNAVAILABLE: i32 = 255;
    let cluster = cluster!(mounts: 2);
    let program = cluster.scratch("unseen_write");
    run(Command::new("cc").arg(fixture("unseen_write.c")).arg("-o").arg(&program));
    let is_wrong = |way: &&str| {
        let [here, there] = on_both(&cluster, way);
        let file = open(here);
        fs::write(&there, "aa").unwrap();
        let status = Command::new(&program).arg(way).stdout(file).status().unwrap();
        let is_written = status.success() && fs::read_to_string(there).unwrap() == "ba";
        !is_written && status.code() != Some(UNAVAILABLE)
    };
    assert_eq!(Vec::from_iter(["ring", "batch", "32-bit"].into_iter().filter(is_wrong)), [""; 0]);
}

#[test]
fn a_program_can_truncate_after_a_write_that_has_failed() {
    let cluster = cluster!(mounts: 1);
    let file = open(cluster.mount(0).join("file"));
    file.write_all_at(b"saved", 0).unwrap();
    for len in [5, 2] {
        assert_eq!(errno(file.write_at(b"far", 1 << 62)), libc::EFBIG);
        file.set_len(len).unwrap();
        assert_eq!(file.metadata().unwrap().len(), len);
    }
}

#[test]
fn a_refused_append_cuts_nothing_off() {
    let Some(ring) = Ring::hidden() else { return };
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "log").map(open);
    for round in 0..3 {
        there.write_all_at(b"a", 2 * round).and_then(|()| there.sync_all()).unwrap();
        assert_eq!(append(&ring, &here, b"b"), 1);
    }
    assert_eq!(fs::read_to_string(cluster.mount(0).join("log")).unwrap(), "ababab");
}

#[test]
fn a_write_through_io_uring_that_fails_cuts_off_nothing_of_another_mounts() {
    let Some(ring) = Ring::new() else { return };
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let file = open_direct(&here);
    fs::write(&there, "saved").unwrap();
    fail_to_write(&ring, &file);
    assert_eq!(fs::read_to_string(&there).unwrap(), "saved");
    file.set_len(0).unwrap();
    assert_eq!(fs::read_to_string(there).unwrap(), "");
}

#[test]
fn a_write_from_a_bad_address_undoes_no_truncation() {
    let Some(ring) = Ring::new() else { return };
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let file = open_direct(&here);
    let preludes: [&dyn Fn(); 4] = [
        &|| (),
        &|| fchown(&file, Some(0), None).unwrap(),
        &|| fallocate(&file, FallocateFlags::empty(), 0, 70).unwrap(),
        &|| _ = fgetxattr(&file, "security.capability", &mut [0_u8; 0]).unwrap_err(),
    ];
    for prelude in preludes {
        file.set_len(50).unwrap();
        prelude();
        fs::write(&there, "").unwrap();
        fail_to_write(&ring, &file);
        assert_eq!(there.metadata().unwrap().len(), 0);
        // A rank may size the file as before, after another has emptied it.
        for len in [50, 50, 70] {
            fs::write(&there, "").and_then(|()| file.set_len(len)).unwrap();
            assert_eq!(there.metadata().unwrap().len(), len);
        }
    }
}

/// Each look into `/proc` then fails.
#[test]
fn a_daemon_that_has_run_out_of_descriptors_neither_truncates_nor_overwrites_by_mistake() {
    if Ring::new().is_none() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let daemon = remount(&cluster, "rw");
    let paths = ["file", "log"].map(|name| on_both(&cluster, name));
    let [file, log] = [open_direct(&paths[0][0]), open(&paths[1][0])];
    paths.iter().for_each(|[_, there]| fs::write(there, "saved").unwrap());
    let limit = |it| prlimit(Some(Pid::from_child(&daemon.0)), Resource::Nofile, it).unwrap();
    let before = limit(Rlimit { current: Some(0), ..getrlimit(Resource::Nofile) });
    // The daemon has no file of a new thread open yet.
    let blindly = || {
        let ring = Ring::new().unwrap();
        fail_to_write(&ring, &file);
        ring.write(libc::RWF_APPEND, &log, b"!", 0)
    };
    let appended = thread::scope(|threads| threads.spawn(blindly).join());
    limit(before);
    assert_eq!(appended.unwrap(), -libc::EAGAIN);
    append(&Ring::new().unwrap(), &log, b"!");
    assert_eq!(paths.map(|[here, _]| fs::read_to_string(here).unwrap()), ["saved", "saved!"]);
}

#[test]
fn an_append_by_flag_through_io_uring_lands_neither_in_a_hole_nor_past_the_end() {
    let cluster = cluster!(mounts: 2);
    for ring in [Ring::new(), Ring::hidden()].iter().flatten() {
        assert_eq!([100, 1].map(|len| size_after_append(&cluster, ring, len)), [101, 2]);
    }
}

#[test]
fn a_ring_is_read_though_its_program_has_mapped_a_file_whose_name_is_any_bytes() {
    let Some(ring) = Ring::new().filter(|it| it.shows_in_proc()) else { return };
    let cluster = cluster!(mounts: 2);
    let odd = cluster.scratch("").join(OsStr::from_bytes(b"caf\xe9\n anon_inode:[io_uring]"));
    fs::write(&odd, "x").unwrap();
    let _mapped = MmapOptions::new().map_raw_read_only(&File::open(odd).unwrap()).unwrap();
    assert_eq!(size_after_append(&cluster, &ring, 1), 2);
    let [here, there] = on_both(&cluster, "file");
    let file = open(here);
    fs::write(&there, "aa").unwrap();
    write(&ring, &file, b"b", 0);
    assert_eq!(fs::read_to_string(there).unwrap(), "ba");
}

/// Returns the result of a write at the start of a log of "abc" under `O_APPEND`, and the log after a further "d".
fn decline_to_append(cluster: &TestCluster, ring: &Ring) -> (i32, String) {
    let path = cluster.mount(0).join("log");
    fs::write(&path, "abc").unwrap();
    let log = File::options().append(true).open(&path).unwrap();
    let result = ring.write(libc::RWF_NOAPPEND, &log, b"x", 0);
    write(ring, &log, b"d", 0);
    (result, fs::read_to_string(path).unwrap())
}

#[test]
fn a_write_through_io_uring_that_declines_to_append_is_not_appended() {
    let cluster = cluster!(mounts: 1);
    for ring in [Ring::new(), Ring::hidden()].iter().flatten() {
        assert_eq!(decline_to_append(&cluster, ring), (-libc::EOPNOTSUPP, "abcd".into()));
    }
}

#[test]
fn a_write_through_io_uring_that_declines_to_append_at_an_outdated_size_is_not_appended() {
    let Some(ring) = Ring::new().filter(|it| it.shows_in_proc()) else { return };
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "log");
    let log = File::options().create(true).append(true).open(here).unwrap();
    fs::write(&there, "abc").unwrap();
    // At the descriptor's position, so that its entry might explain any later request.
    assert_eq!(ring.write(libc::RWF_NOAPPEND, &log, b"x", u64::MAX), -libc::EOPNOTSUPP);
    write(&ring, &log, b"d", 0);
    log.sync_all().unwrap();
    assert_eq!(fs::read_to_string(there).unwrap(), "abcd");
}

/// Its request equals that of an append, which may not be refused.
#[test]
fn a_write_that_declines_to_append_at_an_outdated_size_is_not_appended_though_its_ring_is_hidden() {
    let Some(ring) = Ring::hidden() else { return };
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "log");
    let log = File::options().create(true).append(true).open(&here).unwrap();
    fs::write(there, "abc").unwrap();
    // Linux has the flag from 6.9.
    if crate::posix::kernel_is_at_least(6, 9) {
        ring.write(libc::RWF_NOAPPEND, &log, b"x", 0);
        known_bug::always("ring-noappend-appends", || match &*fs::read_to_string(&here).unwrap() {
            "abc" | "xbc" => Ok(()),
            log => Err(format!("the log has {log:?}")),
        });
    }
}

#[test]
fn large_appends_through_io_uring_are_not_torn() {
    const BYTES: usize = 3 * MIB;
    const RECORDS: usize = 24;
    if Ring::new().is_none() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let paths = on_both(&cluster, "log");
    File::create(&paths[0]).unwrap();
    race(|side, letter, barrier| {
        let logs = [(); 2].map(|()| File::options().append(true).open(&paths[side]).unwrap());
        // It begins at a page, so no short request tells where a call ends.
        let mut record = memmap2::MmapMut::map_anon(BYTES).unwrap();
        record.fill(letter);
        let ring = Ring::hidden().unwrap();
        for _ in 0..RECORDS / logs.len() {
            barrier.wait();
            logs.iter().for_each(|log| write(&ring, log, &record, 0));
            logs[0].sync_all().unwrap();
        }
    });
    let log = fs::read(&paths[1]).unwrap();
    let count = |letter| log.chunks(BYTES).filter(|it| *it == vec![letter; BYTES]).count();
    assert_eq!(b"ab".map(count), [RECORDS; 2]);
}

#[test]
fn no_change_waits_for_a_large_append_of_a_hidden_ring_that_has_ended() {
    let Some(ring) = Ring::hidden() else { return };
    let cluster = cluster!(mounts: 1);
    let record = memmap2::MmapMut::map_anon(MIB).unwrap();
    let changes: [&dyn Fn(&File); 7] = [
        &|log| log.set_len(1).unwrap(),
        &|log| log.set_permissions(PermissionsExt::from_mode(0o600)).unwrap(),
        &|log| fchown(log, Some(5), None).unwrap(),
        &|log| log.set_modified(UNIX_EPOCH).unwrap(),
        &|log| fsetxattr(log, "user.a", b"b", XattrFlags::empty()).unwrap(),
        &|log| fremovexattr(log, "user.a").unwrap(),
        &|log| ioctl_setflags(log, IFlags::IMMUTABLE).unwrap(),
    ];
    let path = cluster.mount(0).join("log");
    let log = File::options().create(true).append(true).open(path).unwrap();
    for (number, change) in changes.iter().enumerate() {
        write(&ring, &log, &record, 0);
        change(&log);
        assert!(!has_stalled(&cluster), "change {number}");
    }
}

#[test]
fn an_append_by_flag_through_io_uring_overwrites_nothing_beside_a_stat() {
    if Ring::new().is_none() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let ([here, there], source) = (on_both(&cluster, "log"), cluster.mount(1).join("record"));
    let file = open(here);
    fs::write(&there, "a").and_then(|()| fs::write(&source, "b")).unwrap();
    // SAFETY: only the kernel looks at the mapping.
    let record = unsafe { MmapOptions::new().map_copy_read_only(&File::open(source).unwrap()) };
    // So the append takes its offset, and then waits for its bytes.
    cluster.pause("mount1");
    thread::scope(|threads| {
        threads.spawn(|| append(&Ring::hidden().unwrap(), &file, &record.unwrap()));
        await_fault_in("fuse_file_write_iter");
        assert_eq!(file.metadata().unwrap().len(), 1);
        cluster.resume("mount1");
    });
    assert_eq!(fs::read_to_string(there).unwrap(), "ab");
}

/// Its request equals that of an append by flag.
#[test]
fn a_write_of_a_hidden_ring_that_names_an_outdated_size_is_refused_once() {
    let Some(ring) = Ring::hidden() else { return };
    let cluster = cluster!(mounts: 2);
    for offset in [0, 1] {
        let [here, there] = on_both(&cluster, &format!("file-{offset}"));
        let file = open(here);
        open(&there).write_all_at(&b"aa"[offset..], offset as u64).unwrap();
        assert_eq!(ring.write(0, &file, b"b", 0), -libc::EAGAIN);
        write(&ring, &file, b"b", 0);
        assert_eq!(fs::read_to_string(&there).unwrap(), "ba");
    }
}

#[test]
fn no_write_of_a_hidden_ring_is_refused_at_a_size_that_its_node_has_changed_or_has_had_before_the_open()
 {
    let Some(ring) = Ring::hidden() else { return };
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&here, "a").unwrap();
    let _keeps_the_inode = File::open(&here).unwrap();
    fs::write(&there, "aaa").unwrap();
    let file = open(&here);
    write(&ring, &file, b"b", 1);
    [4, 6].into_iter().for_each(|len| file.set_len(len).unwrap());
    [7, 8].into_iter().for_each(|len| fallocate(&file, FallocateFlags::empty(), 0, len).unwrap());
    (3..10).for_each(|offset| write(&ring, &file, b"c", offset));
    (7..9).for_each(|offset| write(&ring, &file, b"d", offset));
    assert_eq!(fs::read_to_string(here).unwrap(), "abaccccddc");
}

#[test]
fn a_write_through_io_uring_may_fill_its_slice_or_overwrite_after_a_stat() {
    let Some(ring) = Ring::new().filter(|it| it.shows_in_proc()) else { return };
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let file = open(here);
    open(&there).write_all_at(b"a", 1).unwrap();
    write(&ring, &file, b"b", 0);
    open(&there).write_all_at(b"a", 2).unwrap();
    assert_eq!(file.metadata().unwrap().len(), 3);
    write(&ring, &file, b"c", 2);
    assert_eq!(fs::read_to_string(there).unwrap(), "bac");
}

/// Appends a byte to an open file that another mount has just made `len` bytes long.
fn size_after_append(cluster: &TestCluster, ring: &Ring, len: u64) -> u64 {
    let [here, there] = on_both(cluster, &format!("log-{len}"));
    fs::write(&there, "old").unwrap();
    let file = open(here);
    open(&there).set_len(len).unwrap();
    append(ring, &file, b"!");
    there.metadata().unwrap().len()
}

fn open_direct(path: &Path) -> File {
    File::options().write(true).create(true).custom_flags(libc::O_DIRECT).open(path).unwrap()
}

/// Writes from a bad address, past the end of a short file.
fn fail_to_write(ring: &Ring, file: &File) {
    let unreadable = memmap2::MmapMut::map_anon(4096).unwrap();
    // SAFETY: only the kernel looks at the mapping.
    let hidden =
        unsafe { libc::mprotect(unreadable.as_ptr().cast_mut().cast(), 4096, libc::PROT_NONE) };
    assert_eq!(hidden, 0);
    assert_eq!(ring.write(0, file, &unreadable, 100), -libc::EFAULT);
}

#[test]
fn no_write_through_io_uring_is_refused_in_its_own_slice_or_over_bytes_that_its_node_knows_of() {
    if Ring::new().is_some_and(|it| it.shows_in_proc()) {
        swap_slices(Ring::new, 0);
    }
}

#[test]
fn a_write_at_an_outdated_size_is_not_refused_while_other_rings_come_and_go() {
    let Some(ring) = Ring::new().filter(Ring::shows_in_proc) else { return };
    let (cluster, is_over) = (cluster!(mounts: 2), AtomicBool::new(false));
    let written = thread::scope(|threads| {
        threads.spawn(|| {
            let other = Ring::new().unwrap();
            while !is_over.load(Relaxed) {
                other.shows_in_proc();
            }
        });
        let write = |number: u32| {
            let [here, there] = on_both(&cluster, &number.to_string());
            let file = File::create(here)?;
            fs::write(there, "a").map(|()| ring.write(0, &file, b"b", 0))
        };
        let written: std::io::Result<Vec<_>> = (0..100).map(write).collect();
        is_over.store(true, Relaxed);
        written
    });
    assert_eq!(written.unwrap(), [1; 100]);
}

/// Only a write at exactly an outdated size looks like an append.
#[test]
fn a_hidden_ring_that_fills_two_slices_of_a_shared_file_is_refused_at_most_once_in_each() {
    if Ring::new().is_some() {
        swap_slices(Ring::hidden, 1);
    }
}

/// Two mounts each fill a slice, and then the other's.
fn swap_slices(new_ring: fn() -> Option<Ring>, most_refusals: usize) {
    let cluster = cluster!(mounts: 2);
    for len in [1000, MIB] {
        let (paths, refusals) = (on_both(&cluster, &format!("file-{len}")), Mutex::new(Vec::new()));
        race(|side, letter, barrier| {
            let (ring, file, block) = (new_ring().unwrap(), open(&paths[side]), vec![letter; len]);
            let fill = |slice| {
                for offset in (0..8).map(|it| (8 * slice + it) * len) {
                    let written = ring.write(0, &file, &block, offset as u64);
                    if written != len as i32 {
                        refusals.lock().unwrap().push((side, slice, -written));
                        write(&ring, &file, &block, offset);
                    }
                }
            };
            // The later slice is there first.
            for turn in [1, 0] {
                barrier.wait();
                if turn == side {
                    fill(side);
                }
            }
            barrier.wait();
            file.sync_all().unwrap();
            barrier.wait();
            fill(1 - side);
        });
        assert!(fs::read(&paths[0]).unwrap() == b"ba".map(|it| vec![it; 8 * len]).concat());
        let refusals = refusals.into_inner().unwrap();
        let count = |refusal| refusals.iter().filter(|it| *it == refusal).count();
        assert!(
            refusals.iter().all(|it| it.2 == libc::EAGAIN && count(it) <= most_refusals),
            "{refusals:?}"
        );
    }
}

#[test]
fn a_large_write_through_io_uring_is_committed_whole() {
    let Some(ring) = Ring::new() else { return };
    let write = |file: &File, bytes: &[u8]| write(&ring, file, bytes, 0);
    assert_eq!(first_committed(write, |file| drop(file.try_clone())), LARGE);
}

#[test]
fn a_stat_from_elsewhere_finds_a_stream_of_large_writes_through_io_uring_between_two_of_them() {
    const BYTES: usize = 4 * MIB;
    let Some(ring) = Ring::new() else { return };
    let cluster = cluster!(mounts: 2);
    let ([here, there], is_done) = (on_both(&cluster, "file"), AtomicBool::new(false));
    // It begins at a page, so no short request tells where a call ends.
    let (file, bytes) = (open(here), memmap2::MmapMut::map_anon(BYTES).unwrap());
    let sizes = thread::scope(|threads| {
        let looks = std::iter::repeat_with(|| there.metadata().unwrap().len() as usize);
        let looks = looks.take_while(|_| !is_done.load(Relaxed));
        let looker = threads.spawn(move || Vec::from_iter(looks));
        let written =
            Vec::from_iter((0..32).map(|it| ring.write(0, &file, &bytes, it * BYTES as u64)));
        is_done.store(true, Relaxed);
        assert_eq!(written, [BYTES as i32; 32]);
        looker.join().unwrap()
    });
    assert_eq!(sizes.iter().filter(|size| *size % BYTES != 0).count(), 0);
}

/// Each write and `fsync` here waits for the other thread's write with the inode locked, so that no barrier
/// can pass.
#[test]
fn two_large_writes_through_io_uring_to_the_same_bytes_neither_mix_nor_stall() {
    const BYTES: usize = 4 * MIB;
    if Ring::new().is_none() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let (path, is_mixed) = (cluster.mount(0).join("file"), AtomicBool::new(false));
    open(&path).set_len(2 * BYTES as u64).unwrap();
    race(|side, letter, barrier| {
        let (ring, file, mut shared) = (Ring::new().unwrap(), open(&path), vec![0; BYTES - MIB]);
        let mut bytes = memmap2::MmapMut::map_anon(BYTES).unwrap();
        bytes.fill(letter);
        for _ in 0..40 {
            barrier.wait();
            write(&ring, &file, &bytes, side * MIB);
            file.sync_all().unwrap();
            barrier.wait();
            file.read_exact_at(&mut shared, MIB as u64).unwrap();
            is_mixed.fetch_or(shared.iter().any(|it| *it != shared[0]), Relaxed);
        }
    });
    assert!(!is_mixed.into_inner());
    assert!(!has_stalled(&cluster));
}

/// The same for an `fsync` that waits for a write whose thread is already in its next, behind that `fsync`.
#[test]
fn syncs_beside_a_stream_of_writes_through_io_uring_do_not_stall() {
    let Some(ring) = Ring::new() else { return };
    let cluster = cluster!(mounts: 1);
    let (file, bytes) = (open(cluster.mount(0).join("file")), memmap2::MmapMut::map_anon(MIB));
    let (bytes, (tell, told)) = (bytes.unwrap(), std::sync::mpsc::sync_channel(0));
    thread::scope(|threads| {
        let syncer = threads.spawn(|| {
            told.into_iter()
                .take(100)
                .take_while(|()| !has_stalled(&cluster))
                .try_for_each(|()| file.sync_all())
        });
        while !syncer.is_finished() {
            write(&ring, &file, &bytes, 0);
            let _unless_it_is_busy = tell.try_send(());
        }
        syncer.join().unwrap().unwrap();
    });
    assert!(!has_stalled(&cluster));
}
