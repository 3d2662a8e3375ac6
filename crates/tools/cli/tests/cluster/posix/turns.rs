//! Nodes take turns at a file. Whatever ends a turn passes on all that was written or stored in it.

mod gateways;

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt, chown};
use std::path::Path;
use std::process::Command;

use libc::{EDQUOT, EINTR, EIO, F_WRLCK};
use memmap2::{Advice, Mmap, MmapMut, MmapOptions};
use nix::fcntl::FcntlArg::F_OFD_SETLK;
use nix::fcntl::fcntl;
use rustix::fs::syncfs;
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use shoal_testkit::{cluster, open, run};

use super::eviction::with_eviction;
use super::locks::range;
use super::mappings::map;
use super::readers::sent;
use super::{PAGE, can_map_shared, errno, fixture, on_both, with_own_descriptors};

const ROUNDS: u8 = 10;

/// Unlike [`map`], it makes no `fstat`, which would refresh the file.
fn map_page(file: &File, offset: u64) -> MmapMut {
    // SAFETY: no reference is kept across another mount's change.
    let mapping = unsafe { MmapOptions::new().offset(offset).len(PAGE).map_mut(file) }.unwrap();
    mapping.advise(Advice::DontFork).unwrap();
    mapping
}

fn map_to_read(path: &Path) -> Mmap {
    // SAFETY: as above.
    let mapping = unsafe { Mmap::map(&File::open(path).unwrap()) }.unwrap();
    mapping.advise(Advice::DontFork).unwrap();
    mapping
}

fn load(mapping: &[u8]) -> u8 {
    // SAFETY: it is the first byte of a slice.
    unsafe { mapping.as_ptr().read_volatile() }
}

/// Whether `mapping` has a first page. A load from beyond the end would kill the tests.
fn has_page(mapping: &MmapMut) -> bool {
    mapping.advise(Advice::PopulateRead).is_ok()
}

#[test]
fn every_end_of_a_turn_brings_its_stores_into_the_other_nodes_mapping() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&here, [0; PAGE]).unwrap();
    with_own_descriptors(|| {
        let (ours, theirs, reader) = (open(&here), open(&there), File::open(&here).unwrap());
        let (mut stored, loaded) = (map(&ours), map(&theirs));
        let lock_file = || open(here.with_extension("lock"));
        let lock = lock_file();
        let ends: [(&str, &dyn Fn()); 7] = [
            ("an unlock", &|| ours.lock().and_then(|()| ours.unlock()).unwrap()),
            ("a downgrade", &|| ours.lock().and_then(|()| ours.lock_shared()).unwrap()),
            ("a syncfs", &|| syncfs(&ours).unwrap()),
            ("a reader's fsync", &|| reader.sync_all().unwrap()),
            ("a reader's close", &|| drop(reader.try_clone())),
            ("a lock file's unlock", &|| lock.lock().and_then(|()| lock.unlock()).unwrap()),
            ("a lock file's close", &|| {
                _ = fcntl(lock_file(), nix::fcntl::F_SETLK(&range(F_WRLCK, 0, 1))).unwrap()
            }),
        ];
        assert_eq!(load(&loaded), 0);
        for (name, end) in ends {
            for round in 1..=ROUNDS {
                stored[0] = round;
                end();
                assert_eq!(load(&loaded), round, "after {name}");
            }
        }
    });
}

#[test]
fn a_lock_file_guards_a_mapping_that_is_only_read() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&here, [0; PAGE]).unwrap();
    with_own_descriptors(|| {
        let ([our_lock, their_lock], ours) = (on_both(&cluster, "lock").map(open), open(&here));
        let (mut stored, loaded) = (map(&ours), map_to_read(&there));
        for round in 1..=ROUNDS {
            our_lock.lock().unwrap();
            stored[0] = round;
            our_lock.unlock().and_then(|()| their_lock.lock()).unwrap();
            assert_eq!(load(&loaded), round);
            their_lock.unlock().unwrap();
        }
    });
}

#[test]
fn a_lock_that_only_a_mapping_keeps_is_not_given_again() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let ways: [fn(&File) -> bool; 2] = [
        |file| file.try_lock().is_ok(),
        |file| fcntl(file, F_OFD_SETLK(&range(F_WRLCK, 0, 0))).is_ok(),
    ];
    with_own_descriptors(|| {
        // The kernel then gives each open the address of the last that was closed.
        let mut one = CpuSet::new();
        one.set(sched_getcpu());
        sched_setaffinity(None, &one).unwrap();
        for (number, lock) in ways.into_iter().cycle().take(6).enumerate() {
            let [here, there] = on_both(&cluster, &number.to_string());
            fs::write(&here, [0; PAGE]).unwrap();
            let holder = open(&here);
            assert!(lock(&holder));
            let mapping = map(&holder);
            drop(holder);
            assert_eq!([&here, &here, &there].map(|path| lock(&open(path))), [false; 3]);
            drop(mapping);
            open(&here).lock().unwrap();
        }
    });
}

#[test]
fn a_lost_lock_that_only_a_mapping_keeps_fences_its_holder_until_the_munmap() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let ([here, there], lock) = (on_both(&cluster, "state"), cluster.mount(0).join("lock"));
    fs::write(&lock, [0; PAGE]).unwrap();
    with_eviction(&cluster, &there, |await_eviction| {
        let holder = open(&lock);
        holder.lock().unwrap();
        let mapping = map(&holder);
        drop(holder);
        await_eviction();
        assert_eq!(errno(fs::write(&here, "older")), EIO);
        assert_eq!(fs::read(&there).unwrap(), b"newer");
        drop(mapping);
        fs::write(&here, "fresh").unwrap();
    });
}

#[test]
fn stores_that_are_lost_after_the_last_close_fail_the_next_fsync() {
    const LEN: usize = 8 << 20;
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let path = cluster.mount(0).join("file");
    run(cluster.tool("setquota -u 1000 -B 1M").arg(cluster.mount(0)));
    with_own_descriptors(|| {
        open(&path).set_len(LEN as u64).unwrap();
        chown(&path, Some(1000), None).unwrap();
        let mut mapping = map(&open(&path));
        mapping.fill(7);
        drop(mapping);
        let later = open(&path);
        assert_eq!([errno(later.sync_all()), later.sync_all().map_or(-1, |()| 0)], [EDQUOT, 0]);
    });
}

#[test]
fn a_lock_that_ends_without_a_close_passes_on_the_stores_of_another_file() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&here, [0; PAGE]).unwrap();
    with_own_descriptors(|| {
        let (reader, lock) = (File::open(&there).unwrap(), open(here.with_extension("lock")));
        lock.lock().unwrap();
        let writer = open(&here);
        let mut stored = map_page(&writer, 0);
        stored[0] = 1;
        let mut replaced = lock.into();
        rustix::io::dup2(File::open("/dev/null").unwrap(), &mut replaced).unwrap();
        let next = open(there.with_extension("lock"));
        next.lock().unwrap();
        // SAFETY: nobody changes the file any more.
        let loaded = unsafe { MmapOptions::new().len(PAGE).map(&reader) }.unwrap();
        assert_eq!(load(&loaded), 1);
    });
}

#[test]
fn an_unlock_passes_on_the_stores_of_a_mapping_that_has_just_gone() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&here, [0; PAGE]).unwrap();
    with_own_descriptors(|| {
        let (lock, loaded) = (open(here.with_extension("lock")), map(&open(&there)));
        for round in 0..150 {
            lock.lock().unwrap();
            let mut mapping = map(&open(&here));
            mapping[0] = round;
            drop(mapping);
            lock.unlock().unwrap();
            assert_eq!(load(&loaded), round);
        }
    });
}

#[test]
fn a_write_only_descriptors_sync_tells_of_a_writer_that_was_evicted_after_its_open() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    with_eviction(&cluster, &cluster.mount(1).join("other"), |await_eviction| {
        let (first, second) = (open(&here), File::options().write(true).open(&there).unwrap());
        first.write_all_at(b"lost", 0).unwrap();
        await_eviction();
        second.write_all_at(b"kept", 4).unwrap();
        assert_eq!(errno(second.sync_all()), EIO);
        second.sync_all().unwrap();
    });
}

#[test]
fn a_mapping_reaches_as_far_as_another_node_has_made_the_file() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    with_own_descriptors(|| {
        for (name, offset) in [("large", 3 << 30), ("read before", PAGE as u64)] {
            let [here, there] = on_both(&cluster, name);
            fs::write(&here, [1; PAGE]).unwrap();
            let earlier = (name != "large").then(|| map_to_read(&here));
            earlier.iter().for_each(|it| assert_eq!(load(it), 1));
            let (ours, theirs) = (open(&here), open(&there));
            theirs.write_all_at(&[7; PAGE], offset).and_then(|()| theirs.sync_all()).unwrap();
            let mapping = map_page(&ours, offset);
            assert!(has_page(&mapping), "{name}");
            assert_eq!(load(&mapping), 7);
        }
    });
}

#[test]
fn sendfile_through_a_writers_descriptor_copies_all_that_came_before_its_open_or_lock() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "log");
    with_own_descriptors(|| {
        let log = File::options().write(true).create_new(true).mode(0o644).open(here).unwrap();
        log.write_all_at(b"one two", 0).unwrap();
        let source = open(&there);
        assert_eq!(sent(&cluster, &source), b"one two");
        log.write_all_at(b" three", 7).unwrap();
        source.lock().unwrap();
        assert_eq!(sent(&cluster, &source), b"one two three");
    });
}

#[test]
fn a_ring_gets_the_rest_of_a_short_read_only_if_the_first_part_has_not_changed() {
    // Only kernels as new as these have been tried.
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let (program, paths) = (cluster.scratch("ring_read"), on_both(&cluster, "file"));
    run(Command::new("cc").arg(fixture("ring_read.c")).arg("-o").arg(&program));
    for (change, first) in [(None, 2), (Some("overwrite"), -EINTR)] {
        fs::write(&paths[1], "old").unwrap();
        let said = run(Command::new(&program).args(&paths).args(change));
        assert!([&format!("{first} 2"), "unavailable"].contains(&said.trim()), "{said}");
    }
}

#[test]
fn another_nodes_write_breaks_a_lease() {
    /// `F_SETSIG`. The default signal would end the tests.
    const SET_SIGNAL: i32 = 10;
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, "old").unwrap();
    let holder = File::open(here).unwrap();
    // SAFETY: these commands take a number.
    let control = |command, value: i32| unsafe { libc::fcntl(holder.as_raw_fd(), command, value) };
    assert_eq!(control(SET_SIGNAL, libc::SIGURG), 0);
    let is_granted = control(libc::F_SETLEASE, libc::F_RDLCK) == 0;
    fs::write(&there, "new").unwrap();
    shoal_testkit::known_bug::always("lease-is-never-broken", || {
        match is_granted && control(libc::F_GETLEASE, 0) == libc::F_RDLCK {
            true => Err("the lease stands after an overwrite".into()),
            false => Ok(()),
        }
    });
}
