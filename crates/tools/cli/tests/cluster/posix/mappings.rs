//! What is stored through a shared mapping is kept, and undoes nothing else.

use std::fs::{self, File};
use std::io::{IoSliceMut, Read, Seek, SeekFrom};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use memmap2::{Advice, MmapMut};
use nix::fcntl::FcntlArg::F_SETLK;
use nix::fcntl::{OFlag, fcntl, openat};
use nix::sys::stat::Mode;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use shoal_testkit::{cluster, open};

use super::locks::range;
use super::page_cache::{beside, number_at, punch};
use super::readers::unless_late;
use super::{PAGE, can_map_shared, kernel_is_at_least, on_both, with_own_descriptors};

pub fn map(file: &File) -> MmapMut {
    // SAFETY: no test touches a page beyond the file's end, or keeps a reference across a change.
    let mapping = unsafe { MmapMut::map_mut(file) }.unwrap();
    // Another test's child would write it back as it unmapped it.
    mapping.advise(Advice::DontFork).unwrap();
    mapping
}

/// Two mounts take turns at a counter, under each kind of lock.
fn count_under_locks(before_unlock: impl Fn(&MmapMut)) {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let by_flock = |file: &File, take| if take { file.lock() } else { file.unlock() }.unwrap();
    let by_fcntl = |file: &File, take| {
        let kind = if take { libc::F_WRLCK } else { libc::F_UNLCK };
        fcntl(file, F_SETLK(&range(kind, 0, 1))).unwrap();
    };
    for (name, lock) in [("flock", by_flock as fn(&File, bool)), ("fcntl", by_fcntl)] {
        let paths = on_both(&cluster, name);
        fs::write(&paths[0], [0; PAGE]).unwrap();
        let mut sharers = paths.map(open).map(|file| (map(&file), file));
        for turn in 0..20 {
            let (mapping, file) = &mut sharers[usize::from(turn) % 2];
            lock(file, true);
            assert_eq!(std::mem::replace(&mut mapping[0], turn + 1), turn, "under {name}");
            before_unlock(mapping);
            lock(file, false);
        }
    }
}

#[test]
fn whoever_takes_a_lock_finds_in_its_mapping_what_was_synced_under_it() {
    count_under_locks(|mapping| mapping.flush().unwrap());
}

#[test]
fn an_unlock_writes_a_mappings_stores_back() {
    count_under_locks(|_| ());
}

/// Does `meanwhile` to a file while a read into its mapping waits, and tells whether that read was kept.
fn read_into_mapping(meanwhile: impl FnOnce(&File, [PathBuf; 2]) + Send) -> Result<(), String> {
    fill_mapping(|input, page| input.read_exact_at(page, 0).unwrap(), meanwhile)
}

/// Reads the start of `input` into each page, by one `io_submit`.
fn submit_reads<const N: usize>(input: &File, pages: [&mut [u8]; N]) {
    let mut context = 0u64;
    // SAFETY: all zeros are a valid request to read. They last until their context has ended.
    unsafe {
        let mut reads = pages.map(|page| {
            let mut read = std::mem::zeroed::<libc::iocb>();
            read.aio_fildes = input.as_raw_fd() as u32;
            (read.aio_buf, read.aio_nbytes) = (page.as_mut_ptr() as u64, page.len() as u64);
            read
        });
        let batch = reads.each_mut().map(std::ptr::from_mut);
        assert_eq!(libc::syscall(libc::SYS_io_setup, N, &raw mut context), 0);
        assert_eq!(libc::syscall(libc::SYS_io_submit, context, N, batch.as_ptr()), N as i64);
        assert_eq!(libc::syscall(libc::SYS_io_destroy, context), 0);
    }
}

/// Stands for io_uring: the daemon cannot tell which buffer a request is for.
fn read_unseen(input: &File, page: &mut [u8]) {
    submit_reads(input, [page, &mut [0; PAGE]]);
}

fn fill_mapping(
    read: fn(&File, &mut [u8]),
    meanwhile: impl FnOnce(&File, [PathBuf; 2]) + Send,
) -> Result<(), String> {
    let cluster = cluster!(mounts: 3);
    let [here, there] = on_both(&cluster, "output");
    let input = cluster.mount(2).join("input");
    fs::write(&input, [7; PAGE]).unwrap();
    with_own_descriptors(|| {
        let (input, output) = (open(&input), open(&here));
        output.set_len(2 * PAGE as u64).unwrap();
        let mut mapping = map(&output);
        mapping[0] = 1;
        mapping.flush().unwrap();
        output.write_all_at(b"!", PAGE as u64).unwrap();
        output.set_permissions(output.metadata().unwrap().permissions()).unwrap();
        mapping[0] = 2;
        mapping.flush().unwrap();
        cluster.pause("mount2");
        thread::scope(|threads| {
            threads.spawn(|| read(&input, &mut mapping[..PAGE]));
            thread::sleep(Duration::from_millis(300));
            let done = threads.spawn(|| meanwhile(&output, [here, there.clone()])).join();
            cluster.resume("mount2");
            done.unwrap();
        });
        mapping.flush().unwrap();
    });
    let is_kept = fs::read(&there).unwrap()[..PAGE] == [7; PAGE];
    is_kept.then_some(()).ok_or("the bytes of a read are not in the synced file".into())
}

#[test]
fn a_mounts_own_changes_and_locks_drop_no_page_that_a_read_is_filling() {
    if can_map_shared() {
        let look = |output: &File, [path, _]: [PathBuf; 2]| {
            path.metadata().and(File::open(&path)).and(output.sync_all()).unwrap();
            output.lock().and_then(|()| output.unlock()).unwrap();
        };
        fill_mapping(read_unseen, look).unwrap();
    }
}

#[test]
fn a_seek_for_data_drops_no_page_that_a_read_is_filling() {
    if kernel_is_at_least(6, 16) {
        let seek = |output: &File, _| {
            assert_eq!(rustix::fs::seek(output, rustix::fs::SeekFrom::Data(0)), Ok(0));
        };
        fill_mapping(read_unseen, seek).unwrap();
    }
}

#[test]
fn a_seek_or_an_unlock_leaves_its_callers_lease_alone() {
    const F_SETSIG: i32 = 10;
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    with_own_descriptors(|| {
        let file = open(cluster.mount(0).join("file"));
        file.set_len(1).unwrap();
        let mut mapping = map(&file);
        // SAFETY: these commands take a number.
        let control =
            |command, value: i32| unsafe { libc::fcntl(file.as_raw_fd(), command, value) };
        assert_eq!(
            [control(F_SETSIG, libc::SIGURG), control(libc::F_SETLEASE, libc::F_WRLCK)],
            [0; 2]
        );
        mapping[0] = 1;
        assert_eq!(rustix::fs::seek(&file, rustix::fs::SeekFrom::Data(0)), Ok(0));
        file.lock().unwrap();
        mapping[0] = 2;
        file.unlock().unwrap();
        assert_eq!(control(libc::F_GETLEASE, 0), libc::F_WRLCK);

        // A caller that waits for a core shows no call. Here a signal wakes it, and a rival has its core.
        extern "C" fn wake(_: i32) {}
        // SAFETY: the handler does nothing.
        let seeker = unsafe {
            libc::signal(libc::SIGWINCH, wake as extern "C" fn(i32) as libc::sighandler_t);
            libc::pthread_self()
        };
        mapping[0] = 3;
        cluster.pause("mount0");
        thread::scope(|threads| {
            threads.spawn(|| {
                take_last_core(2);
                thread::sleep(Duration::from_millis(200));
                // SAFETY: that thread outlives this one.
                unsafe { libc::pthread_kill(seeker, libc::SIGWINCH) };
                cluster.resume("mount0");
                let began = Instant::now();
                while began.elapsed() < Duration::from_millis(300) {}
            });
            take_last_core(1);
            assert_eq!(rustix::fs::seek(&file, rustix::fs::SeekFrom::Data(0)), Ok(0));
        });
        assert_eq!(control(libc::F_GETLEASE, 0), libc::F_WRLCK);
    });
}

#[test]
fn another_mounts_write_to_other_pages_loses_no_read_into_a_mapping() {
    if can_map_shared() {
        let write = |output: &File, [_, there]: [PathBuf; 2]| {
            open(&there).write_all_at(b"?", PAGE as u64).unwrap();
            output.metadata().unwrap();
        };
        read_into_mapping(write).unwrap();
    }
}

#[test]
fn another_mounts_write_drops_only_its_own_pages_from_under_an_asynchronous_read() {
    if can_map_shared() {
        let write_at = |offset: usize| {
            fill_mapping(read_unseen, |output, [_, there]| {
                open(&there).write_all_at(b"?", offset as u64).unwrap();
                output.metadata().unwrap();
            })
        };
        write_at(PAGE).unwrap();
        write_at(2 * PAGE).unwrap();
    }
}

#[test]
fn another_mounts_cut_drops_no_page_before_it_from_under_an_asynchronous_read() {
    if can_map_shared() {
        let cut = |output: &File, [_, there]: [PathBuf; 2]| {
            open(&there).set_len(PAGE as u64 + 1).unwrap();
            assert_eq!(output.metadata().unwrap().len(), PAGE as u64 + 1);
        };
        fill_mapping(read_unseen, cut).unwrap();
    }
}

#[test]
fn another_mounts_write_loses_no_asynchronous_read_into_the_same_page() {
    if can_map_shared() {
        let write = |output: &File, [_, there]: [PathBuf; 2]| {
            open(&there).write_all_at(b"?", 0).and(output.metadata()).unwrap();
        };
        fill_mapping(read_unseen, write).unwrap();
    }
}

/// Loads more pages than the daemon keeps copies of.
fn push_copies_out(beside: &Path) {
    let path = beside.with_extension("large");
    fs::write(&path, Vec::from_iter((0..17_u64 << 20).flat_map(u64::to_le_bytes))).unwrap();
    let mapping = map(&open(&path));
    mapping.advise(Advice::PopulateRead).unwrap();
}

#[test]
fn another_mounts_write_loses_no_read_into_a_page_whose_copy_has_gone() {
    if can_map_shared() {
        let write = |output: &File, [here, there]: [PathBuf; 2]| {
            // This writes the pinned page back, which would otherwise leave a new copy later.
            output.sync_all().unwrap();
            push_copies_out(&here);
            open(&there).write_all_at(b"?", 0).and(output.metadata()).unwrap();
        };
        read_into_mapping(write).unwrap();
    }
}

#[test]
fn another_mounts_write_loses_no_read_into_a_mapping_however_many_patches_it_takes() {
    if !can_map_shared() {
        return;
    }
    const PAGES: usize = 300;
    let cluster = cluster!(mounts: 3);
    let [here, there] = on_both(&cluster, "output");
    let input = cluster.mount(2).join("input");
    fs::write(&input, [7; 4]).unwrap();
    // 76,800 words, none beside another.
    let mut due = [[1, 0, 0, 0], [0; 4], [0; 4], [0; 4]].concat().repeat(PAGES * PAGE / 16);
    let filled = due.len() - 8..due.len() - 4;
    with_own_descriptors(|| {
        let (input, output) = (open(&input), open(&here));
        output.set_len(due.len() as u64).unwrap();
        let mut mapping = map(&output);
        mapping.advise(Advice::PopulateWrite).unwrap();
        cluster.pause("mount2");
        thread::scope(|threads| {
            threads.spawn(|| input.read_exact_at(&mut mapping[filled.clone()], 0).unwrap());
            thread::sleep(Duration::from_millis(300));
            let written = open(&there).write_all_at(&due, 0).and(output.metadata());
            cluster.resume("mount2");
            written.unwrap();
        });
        mapping.flush().unwrap();
    });
    due[filled].fill(7);
    assert!(fs::read(&there).unwrap() == due, "the bytes of a read are not in the synced file");
}

/// A shard that has passed a mount over notes no changes for it, just as after a failover.
#[test]
fn where_the_shard_cannot_tell_only_the_pages_go_that_differ_from_the_file() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let paths = ["first", "second"].map(|name| on_both(&cluster, name));
    let pages = |firsts: [u8; 3]| firsts.map(|it| [it; PAGE]).concat();
    with_own_descriptors(|| {
        let mapped = paths.each_ref().map(|[here, there]| {
            fs::write(there, pages([1, 0, 1])).unwrap();
            let file = open(here);
            let mapping = map(&file);
            // Only a drop takes a page that is locked.
            mapping.lock().unwrap();
            (file, mapping)
        });
        cluster.pause("mount0");
        for [_, there] in &paths {
            open(there).write_all_at(&pages([1, 2, 0])[PAGE..], PAGE as u64).unwrap();
        }
        cluster.resume("mount0");
        for (file, mapping) in &mapped {
            file.metadata().unwrap();
            let (start, mut is_there) = (mapping.as_ptr().cast_mut().cast(), 0);
            // SAFETY: the call fills in one byte for the one page.
            unsafe { libc::mincore(start, PAGE, &raw mut is_there) };
            assert!(is_there == 1, "a page is gone that nobody has changed");
            assert!(mapping[..] == pages([1, 2, 0]));
        }
    });
}

#[test]
fn a_stat_brings_another_mounts_changes_to_every_page_of_a_writers_mapping_however_old() {
    const LEN: usize = 48 << 20;
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [file, writer] = on_both(&cluster, "file").map(open);
    file.set_len(LEN as u64).unwrap();
    let (mapping, mut due) = (map(&file), vec![0; LEN]);
    for round in 1..5 {
        assert!(mapping[..] == due, "in round {round}");
        for offset in (usize::from(round) * PAGE..LEN).step_by(3 << 20) {
            writer.write_all_at(&[round], offset as u64).unwrap();
            due[offset] = round;
        }
        file.metadata().unwrap();
    }
}

/// The kernel drops all of an inode's pages at each `mmap` and at each change of size.
#[test]
fn no_drop_of_its_pages_loses_the_bytes_of_a_read_into_a_mapping() {
    if can_map_shared() {
        read_into_mapping(|file, _| drop(map(file))).unwrap();
        let grow = |file: &File, _| file.set_len(3 * PAGE as u64).unwrap();
        fill_mapping(|input, page| submit_reads(input, [page]), grow).unwrap();
    }
}

#[test]
fn another_mapping_loses_no_bytes_of_an_asynchronous_read_into_a_mapping() {
    if can_map_shared() {
        fill_mapping(read_unseen, |file, _| drop(map(file))).unwrap();
    }
}

#[test]
fn no_write_hole_or_truncation_of_its_own_mount_loses_an_asynchronous_read_into_a_mapping() {
    if can_map_shared() {
        let change = |file: &File, _| {
            file.write_all_at(b"?", 9).and_then(|()| file.write_all_at(&[1; PAGE], 0)).unwrap();
            punch(file, 5, 5).unwrap();
            [3 * PAGE, 100].into_iter().try_for_each(|size| file.set_len(size as u64)).unwrap();
            file.write_all_at(b"end", PAGE as u64).unwrap();
        };
        fill_mapping(read_unseen, change).unwrap();
    }
}

#[test]
fn every_kind_of_read_into_a_mapping_is_kept_while_its_own_mount_drops_the_pages() {
    const LEN: usize = (2 << 20) + 1000;
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let [mut input, output] = ["input", "output"].map(|name| open(cluster.mount(0).join(name)));
    let bytes = Vec::from_iter((0..LEN + 100).map(|at| (at % 251) as u8));
    input.write_all_at(&bytes, 0).and(output.set_len(LEN as u64 + 5)).unwrap();
    let mut mapping = map(&output);
    let drop_pages = || {
        drop(map(&output));
        thread::sleep(Duration::from_millis(2));
    };
    beside(drop_pages, || {
        for from in 0..16 {
            input.seek(SeekFrom::Start(from)).unwrap();
            let (head, tail) = mapping[5..].split_at_mut(5000);
            let (mut own, due) = ([0; 7], &bytes[from as usize..]);
            let mut pieces = [head, &mut own, tail].map(IoSliceMut::new);
            let (len, gap) = match from % 4 {
                0 => (input.read_vectored(&mut pieces).unwrap(), 7),
                1 => (rustix::io::preadv(&input, &mut pieces, from).unwrap(), 7),
                2 => (input.read(&mut mapping[5..]).unwrap(), 0),
                _ => (input.read_at(&mut mapping[5..], from).unwrap(), 0),
            };
            mapping.flush().unwrap();
            let due = [&[0; 5], &due[..5000], &due[5000 + gap..len]].concat();
            assert!(fs::read(cluster.mount(0).join("output")).unwrap() == due, "from {from}");
        }
    });
}

#[test]
fn a_writers_mapping_shows_what_another_mount_has_written_and_any_store_over_that_is_kept() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [file, writer] = on_both(&cluster, "file").map(open);
    file.set_len(PAGE as u64).unwrap();
    let mut mapping = map(&file);
    assert_eq!(mapping[0], 0);
    for number in [0, 0, 256, 1 << 32, 0u64] {
        unless_late(&file, || writer.write_all_at(&1u64.to_le_bytes(), 0).unwrap());
        assert_eq!(mapping[..8], 1u64.to_le_bytes());
        mapping[..8].copy_from_slice(&number.to_le_bytes());
        mapping.flush().unwrap();
        assert_eq!(number_at(&writer, 0), number);
    }
}

#[test]
fn a_writers_first_page_waits_for_what_a_silent_mount_has_written() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, "old").unwrap();
    with_own_descriptors(|| {
        let (mapping, writer) = (map(&open(&here)), open(&there));
        writer.write_all_at(b"new", 0).unwrap();
        cluster.pause("mount1");
        let found = thread::scope(|threads| {
            let load = threads.spawn(|| mapping[0]);
            thread::sleep(2 * shoal_proto::timeouts::WRITER_DEADLINE);
            cluster.resume("mount1");
            load.join().unwrap()
        });
        assert_eq!(found, b'n');
    });
}

#[test]
fn mounts_that_map_a_file_do_not_wait_for_each_other_as_they_cut_it() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let files = on_both(&cluster, "file").map(open);
    let cut = |file: &File| {
        file.set_len(100).unwrap();
        let mapping = map(file);
        let is_quick = |size: &u64| {
            let began = Instant::now();
            assert_eq!(mapping[0], 0);
            file.set_len(*size).unwrap();
            began.elapsed() < shoal_proto::timeouts::LEASE
        };
        assert!((100..120).filter(is_quick).count() > 10);
    };
    thread::scope(|threads| files.iter().for_each(|file| drop(threads.spawn(move || cut(file)))));
}

#[test]
fn mounts_that_map_a_file_do_not_wait_for_each_other_as_they_allocate() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 3);
    let files = [0, 1, 2].map(|mount| open(cluster.mount(mount).join("file")));
    files[0].set_len(100).unwrap();
    files.iter().for_each(|file| drop(file.metadata()));
    let mappings = files.each_ref().map(map);
    let is_quick = |round: &u64| {
        assert!(mappings.iter().all(|mapping| mapping[0] == 0));
        let began = Instant::now();
        thread::scope(|threads| {
            for (file, pages) in files.iter().zip(3 * round + 1..) {
                let len = pages * PAGE as u64;
                threads.spawn(move || fallocate(file, FallocateFlags::empty(), 0, len).unwrap());
            }
        });
        began.elapsed() < shoal_proto::timeouts::LEASE
    };
    let quick = (0..20).filter(is_quick).count();
    assert!(quick >= 10, "{quick} of 20 rounds took less than a lease");
}

#[test]
fn mounts_that_write_out_of_mappings_of_each_others_files_do_not_wait_for_each_other() {
    const LEN: usize = 4 << 20;
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let paths = ["first", "second"].map(|name| on_both(&cluster, name));
    paths.iter().for_each(|it| fs::write(&it[0], vec![1; LEN]).unwrap());
    let copiers = [0, 1].map(|it| (open(&paths[it][it]), map(&open(&paths[1 - it][it]))));
    let stalls = |_: &u32| {
        let began = Instant::now();
        thread::scope(|threads| {
            for (own, mapping) in &copiers {
                threads.spawn(|| own.write_all_at(mapping, 0).unwrap());
            }
        });
        began.elapsed() >= Duration::from_secs(10)
    };
    // One may be the machine's.
    assert!((0..30).filter(stalls).nth(1).is_none(), "two rounds took over 10 s");
}

#[test]
fn mappings_on_two_mounts_may_store_into_different_bytes_of_one_page() {
    if !can_map_shared() {
        return;
    }
    const SLICE: usize = 6000;
    let cluster = cluster!(mounts: 2);
    let paths = on_both(&cluster, "array");
    for filling in [0, b'.'] {
        fs::write(&paths[0], [filling; 2 * SLICE]).unwrap();
        let [mut first, mut second] = paths.each_ref().map(|path| map(&open(path)));
        first[..SLICE].fill(b'a');
        second[SLICE..].fill(b'b');
        first.flush().and_then(|()| second.flush()).unwrap();
        assert!(fs::read(&paths[0]).unwrap() == [[b'a'; SLICE], [b'b'; SLICE]].concat());
    }
}

/// A neighbour's `msync` may write a page back between a store's fault and the store.
#[test]
fn threads_on_two_mounts_that_store_into_one_page_lose_nothing_and_get_no_error() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let paths = on_both(&cluster, "cells");
    fs::write(&paths[0], [0; PAGE]).unwrap();
    thread::scope(|threads| {
        for (cell, path) in paths.iter().cycle().take(6).enumerate() {
            threads.spawn(move || {
                let mut mapping = map(&open(path));
                // Every other store changes nothing.
                for count in 0..=100 {
                    mapping[8 * cell] = count / 2;
                    mapping.flush().unwrap();
                }
            });
        }
    });
    assert_eq!(fs::read(&paths[0]).unwrap()[..48], [50, 0, 0, 0, 0, 0, 0, 0].repeat(6));
}

#[test]
fn a_mapping_brings_no_old_bytes_back_over_a_file_that_was_written_anew() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, [b'o'; 2 * PAGE]).unwrap();
    let mut mapping = map(&open(&here));
    mapping[0] = b's';
    fs::write(&there, "new").unwrap();
    let is_synced = mapping.flush().is_ok();
    // The kernel may have written the page back before.
    let found = fs::read(&there).unwrap();
    assert!(found == b"new" || (is_synced && found == b"sew"), "{} bytes", found.len());
}

#[test]
fn mappings_by_two_names_of_a_file_are_the_same_memory() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let dir = File::open(cluster.mount(0)).unwrap();
    let [first, second] = ["first", "second"].map(|name| cluster.mount(0).join(name));
    fs::write(&first, "..").and_then(|()| fs::hard_link(&first, second)).unwrap();
    let open_at = |name: &str, flags| openat(&dir, Path::new(name), flags, Mode::empty()).unwrap();
    let mut first = map(&open(&first));
    // A thread that finds one file under two names in a row is shown two inodes.
    open_at("first", OFlag::O_PATH);
    let mut second = map(&open_at("second", OFlag::O_RDWR).into());
    (first[0], second[1]) = (b'a', b'b');
    assert_eq!([&first[..], &second[..]], [b"ab"; 2]);
}

/// Has this thread run on the last core alone, and there before any of a lower `priority`.
fn take_last_core(priority: i32) {
    let (all, mut one) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    one.set((0..CpuSet::MAX_CPU).rfind(|core| all.is_set(*core)).unwrap());
    sched_setaffinity(None, &one).unwrap();
    // Where this is refused, the reply is merely not late.
    // SAFETY: the call only reads its argument.
    unsafe {
        libc::sched_setscheduler(
            0,
            libc::SCHED_FIFO,
            &libc::sched_param { sched_priority: priority },
        )
    };
}

/// The kernel takes the size in that reply, and throws away the pages beyond it.
#[test]
fn a_late_reply_to_a_chmod_drops_no_stores_into_what_has_been_added_since() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, [b'o'; PAGE]).unwrap();
    let (late, writer) = (File::open(&here).unwrap(), open(&there));
    let (mode, pause) = (late.metadata().unwrap().permissions(), Duration::from_millis(100));
    let has_stored = AtomicBool::new(false);
    cluster.pause("mount0");
    let mapping = thread::scope(|threads| {
        threads.spawn(|| {
            take_last_core(1);
            late.set_permissions(mode).unwrap();
        });
        thread::sleep(pause);
        threads.spawn(|| {
            take_last_core(2);
            let began = Instant::now();
            while began.elapsed() < 20 * pause && !has_stored.load(SeqCst) {}
        });
        thread::sleep(pause);
        cluster.resume("mount0");
        thread::sleep(2 * pause);
        writer.write_all_at(&[b'n'; PAGE], PAGE as u64).and_then(|()| writer.sync_all()).unwrap();
        let file = open(&here);
        let mut mapping = map(&file);
        mapping[PAGE..].fill(b's');
        has_stored.store(true, SeqCst);
        (mapping, file)
    });
    mapping.0.flush().unwrap();
    assert!(fs::read(&there).unwrap()[PAGE..] == [b's'; PAGE]);
}

#[test]
fn the_first_store_into_a_file_undoes_no_write_that_makes_it_longer() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let is_undone = |round: &u64| {
        let file = open(cluster.mount(0).join(round.to_string()));
        file.set_len(8).unwrap();
        let mut mapping = map(&file);
        let store = || {
            mapping[0] = mapping[0].wrapping_add(1);
            // SAFETY: the call takes no memory.
            unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
        };
        // The kernel grows only after the last request of a call.
        let bytes = vec![255; if round.is_multiple_of(10) { 2 << 20 } else { 8 }];
        beside(store, || file.write_all_at(&bytes, 8).unwrap());
        mapping.flush().unwrap();
        number_at(&file, 8) != u64::MAX
    };
    assert_eq!((0..100).find(is_undone), None);
}

/// The kernel zeroes the rest of the last page each time that it writes that back.
#[test]
fn stores_into_the_last_page_undo_no_write_that_makes_the_file_longer() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    for (name, mount, rounds) in [("own", 0, 6), ("foreign", 1, 3)] {
        let [file, writer] = [0, mount].map(|mount| open(cluster.mount(mount).join(name)));
        file.set_len(8).unwrap();
        let mut mapping = map(&file);
        let store = || mapping[0] = mapping[0].wrapping_add(1);
        let write_back = || {
            // SAFETY: the call takes no memory.
            unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
            thread::sleep(Duration::from_micros(50));
        };
        let append = || {
            for offset in (0..rounds).flat_map(|_| (8..PAGE as u64).step_by(8)) {
                if offset == 8 {
                    file.set_len(8).unwrap();
                }
                writer.write_all_at(&offset.to_le_bytes(), offset).unwrap();
                file.metadata().unwrap();
                assert_eq!(number_at(&writer, offset), offset, "a write was undone: {name}");
            }
        };
        beside(store, || beside(write_back, append));
    }
}
