//! All mappings of a file on one node share their pages, and neither a load nor a store asks the daemon.

use std::fs;
use std::io::{IoSlice, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use memmap2::{Advice, MmapMut};
use nix::sys::wait::waitpid;
use nix::unistd::{ForkResult, Pid, fork};
use shoal_testkit::{chmod, cluster, eventually, known_bug, open};

use super::eviction::{try_open, with_eviction};
use super::mappings::map;
use super::users::as_user;
use super::{PAGE, can_map_shared, errno, on_both, sleeps_in, spawn_with_id, with_own_descriptors};

fn load(byte: &u8) -> u8 {
    // SAFETY: it is a reference.
    unsafe { std::ptr::read_volatile(byte) }
}

#[test]
fn a_mapping_shows_other_mounts_writes_beside_a_descriptor_that_has_lost_its_lock() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, "older").unwrap();
    with_eviction(&cluster, &cluster.mount(1).join("other"), |await_eviction| {
        let (bystander, holder) = (open(&here), open(&here));
        holder.lock().unwrap();
        await_eviction();
        let (mapping, writer) = (map(&bystander), open(&there));
        assert_eq!(load(&mapping[0]), b'o');
        for round in 0..10 {
            writer.write_all_at(&[round], 0).unwrap();
            assert_eq!(load(&mapping[0]), round);
        }
    });
}

#[test]
fn an_open_for_mapping_fails_beside_a_descriptor_that_has_lost_its_lock() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, "older").unwrap();
    chmod(&there, 0o666);
    with_eviction(&cluster, &there, |await_eviction| {
        let holder = as_user(1000, || Some(open(&here)).filter(|it| it.lock().is_ok()).unwrap());
        await_eviction();
        assert_eq!(errno(holder.sync_all()), libc::EIO);
        assert_eq!(errno(as_user(1001, || try_open(&here))), libc::EIO);
        as_user(1001, || fs::write(&here, "newest")).unwrap();
        drop(holder);
        as_user(1001, || store_first_byte(&here));
        assert_eq!(fs::read(&there).unwrap(), b"Newest");
    });
}

fn store_first_byte(path: &Path) {
    let mut mapping = map(&open(path));
    mapping[0] = b'N';
    mapping.flush().unwrap();
}

#[test]
fn an_open_for_mapping_fails_beside_a_descriptor_that_was_mapped_before_an_eviction() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, "older").unwrap();
    with_eviction(&cluster, &there, |await_eviction| {
        let idle = open(&here);
        assert_eq!(map(&idle)[0], b'o');
        await_eviction();
        assert_eq!(errno(try_open(&here)), libc::EIO);
        drop(idle);
        store_first_byte(&here);
        assert_eq!(fs::read(&there).unwrap(), b"Newer");
    });
}

#[test]
fn a_holder_that_has_lost_its_lock_can_touch_a_page_for_the_first_time() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, "older").unwrap();
    with_eviction(&cluster, &there, |await_eviction| {
        let holder = open(&here);
        holder.lock().unwrap();
        let mapping = map(&holder);
        await_eviction();
        // As a load does, but with an error in place of the signal.
        known_bug::always("evicted-mapping-sigbus", || {
            mapping.advise(Advice::PopulateRead).map_err(|error| format!("the fault gives {error}"))
        });
    });
}

#[test]
fn loads_see_only_old_or_new_bytes_during_another_mounts_write_and_all_of_it_afterwards() {
    const LEN: usize = 64 * PAGE;
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    with_own_descriptors(|| {
        fs::write(&there, vec![0; LEN]).unwrap();
        let (mapping, writer) = (map(&open(&here)), open(&there));
        assert!(mapping.iter().all(|it| *it == 0));
        // Each write takes thousands of patches.
        let bytes = |round: u8| u128::from(round).to_le_bytes().repeat(LEN / 16);
        for round in 1..=5 {
            let (old, new) = (bytes(round - 1), bytes(round));
            thread::scope(|threads| {
                let write = threads.spawn(|| writer.write_all_at(&new, 0).unwrap());
                while !write.is_finished() {
                    let is_right = |at: usize| [old[at], new[at]].contains(&load(&mapping[at]));
                    assert!((0..LEN).all(is_right), "round {round}");
                }
            });
            assert!(mapping[..] == new, "round {round}");
        }
    });
}

#[test]
fn sync_file_range_writes_a_mappings_stores_back() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    with_own_descriptors(|| {
        fs::write(&there, [0; PAGE]).unwrap();
        let file = open(&here);
        let mut mapping = map(&file);
        let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        let is_missed = |round: &u8| {
            mapping[0] = *round;
            // SAFETY: the call takes no memory.
            assert_eq!(unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) }, 0);
            fs::read(&there).unwrap()[0] != *round
        };
        // The kernel may write a store back by itself.
        let missed = (1..=u8::MAX).find(is_missed);
        known_bug::always("sync-file-range-skips-mappings", || {
            missed.map_or(Ok(()), |round| Err(format!("store {round} stayed in its page")))
        });
    });
}

/// Another mount raises each of the first numbers of a page, `count` in all. As soon as a load shows the first, a
/// store changes one of its bytes.
fn store_over_writes(count: usize, rounds: usize) -> Result<(), String> {
    let cluster = cluster!(mounts: 2);
    let ([here, there], mut outcome) = (on_both(&cluster, "file"), Ok(()));
    with_own_descriptors(|| {
        fs::write(&there, [0; PAGE]).unwrap();
        let (mut mapping, writer) = (map(&open(&here)), open(&there));
        assert_eq!(mapping[0], 0);
        outcome = (1..=100_u8).cycle().take(rounds).enumerate().try_for_each(|(round, byte)| {
            let mut bytes = [[byte; 8], [0; 8]].concat().repeat(count);
            let synced = thread::scope(|threads| {
                let write = threads.spawn(|| writer.write_all_at(&bytes, 0).unwrap());
                while load(&mapping[7]) != byte && !write.is_finished() {}
                mapping[7] = !byte;
                mapping.flush()
            });
            synced.map_err(|error| format!("msync gives {error} in round {round}"))?;
            bytes[7] = !byte;
            assert!(fs::read(&there).unwrap().starts_with(&bytes), "round {round}");
            Ok(())
        });
    });
    outcome
}

#[test]
fn a_store_over_a_number_is_kept_though_another_mounts_write_of_it_has_not_returned() {
    if can_map_shared() {
        store_over_writes(1, 300).unwrap();
    }
}

#[test]
fn a_store_is_kept_in_a_page_that_has_only_a_part_of_another_mounts_write() {
    if can_map_shared() {
        known_bug::always("store-over-fresh-write-gives-eio", || {
            store_over_writes(PAGE / 16, 5000)
        });
    }
}

#[test]
fn a_store_is_kept_beside_another_mounts_write_though_its_pages_copy_has_left_the_memory() {
    /// More than the daemon keeps copies of in memory.
    const PAGES: u32 = 34_000;
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let ([here, there], input) = (on_both(&cluster, "file"), cluster.mount(0).join("input"));
    with_own_descriptors(|| {
        let pages = Vec::from_iter((0..PAGES).map(|it| it.to_le_bytes().repeat(PAGE / 4)));
        fs::write(&input, pages.concat()).and_then(|()| fs::write(&there, [7; PAGE])).unwrap();
        let (mut mapping, writer) = (map(&open(&here)), open(&there));
        // Or the kernel could give the page up, and fetch it again.
        mapping.lock().unwrap();
        let store = |round| {
            let input = map(&open(&input));
            input.advise(Advice::PopulateRead).unwrap();
            mapping[0] = round;
            writer.write_all_at(&[round], 100).unwrap();
            mapping.flush().unwrap();
            let saved = fs::read(&there).unwrap();
            assert_eq!([saved[0], saved[1], saved[100]], [round, 7, round]);
        };
        // A write-back that comes between the store and the write leaves a new copy.
        (0..4).for_each(store);
    });
}

/// Starts a process that faults as a store into `mapping` does. While such a fault waits, it keeps its process's memory
/// map locked, so in our own process it would hold up the start of each thread.
fn fork_store(mapping: &MmapMut) -> Pid {
    mapping.advise(Advice::DoFork).unwrap();
    // SAFETY: the child makes only two system calls.
    let ForkResult::Parent { child } = unsafe { fork() }.unwrap() else {
        let _may_be_refused = mapping.advise(Advice::PopulateWrite);
        // SAFETY: it has no preconditions.
        unsafe { libc::_exit(0) }
    };
    child
}

/// Each write keeps its lock while it waits for its source's page. A store's fault holds that page until it is written
/// back, which takes the other write's lock. A page of a paused mount holds both writes up until all is in place.
#[test]
fn writes_out_of_dirty_mappings_of_each_others_files_do_not_wait_for_each_other() {
    if !can_map_shared() {
        return;
    }
    let (cluster, start) = (cluster!(mounts: 3), vec![3; 4 << 20]);
    let stalls = || {
        let logs =
            ["mount0", "mount1"].map(|it| fs::read_to_string(&cluster.node(it).log).unwrap());
        logs.concat().matches("a long write has stalled").count()
    };
    // Gives nothing if the machine was so slow that a write gave its lock up before all was in place.
    let stage = |round: u32| {
        let path = |mount, file: usize| cluster.mount(mount).join(format!("{round}.{file}"));
        (0..3).for_each(|file| fs::write(path(0, file), [1; PAGE]).unwrap());
        let gate = map(&open(path(2, 2)));
        let mut stored = [0, 1].map(|it| map(&open(path(it, 1 - it))));
        assert!(stored.iter().all(|it| it[0] == 1));
        let copiers = [0, 1].map(|it| (open(path(it, it)), map(&open(path(it, 1 - it)))));
        let before = stalls();
        let await_sleep = |thread, function| {
            let is_over = || sleeps_in(thread, function) || stalls() > before;
            eventually(function, Duration::from_secs(60), is_over);
        };
        cluster.pause("mount2");
        let is_staged = thread::scope(|threads| {
            // Stores that meet another mount's write may be refused, so no outcome counts.
            for (target, source) in &copiers {
                let pieces = [&start[..], &gate[..], &source[..]].map(IoSlice::new);
                let write = move || (&*target).write_vectored(&pieces);
                await_sleep(spawn_with_id(threads, write).0, "filemap_fault");
            }
            stored.iter_mut().for_each(|it| it[0] = 2);
            let stores = stored.each_ref().map(|dirty| {
                await_sleep(spawn_with_id(threads, || dirty.flush()).0, "folio_wait_writeback");
                let store = fork_store(dirty);
                await_sleep(store, "fuse_page_mkwrite");
                store
            });
            let is_staged = stalls() == before;
            cluster.resume("mount2");
            for store in stores {
                waitpid(store, None).unwrap();
            }
            is_staged
        });
        // Only a write that gives its lock up ends the wait.
        is_staged.then(|| (stalls() == before).then_some(()).ok_or("a write has stalled".into()))
    };
    let staged = || (0..8).find_map(stage).expect("a round in which all was in place");
    with_own_descriptors(|| known_bug::always("mappers-wait-for-each-other", staged));
}
