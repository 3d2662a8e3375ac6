//! A file and the inode that has its mappings' pages behave as one file.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::Command;
use std::sync::Barrier;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use memmap2::{Advice, Mmap, MmapMut, MmapOptions, UncheckedAdvice};
use nix::fcntl::FcntlArg::F_SETLK;
use nix::fcntl::fcntl;
use shoal_testkit::{cluster, eventually, open, run};

use super::locks::range;
use super::mappings::map;
use super::page_cache::{beside, number_at};
use super::readers::{sent, unless_splice_is_direct};
use super::{PAGE, can_map_shared, errno, fixture, on_both, with_own_descriptors};

/// The mapping, for threads that race in it.
fn cells(mapping: &MmapMut) -> &[AtomicU64] {
    // SAFETY: a mapping is aligned, and these tests touch it in no other way meanwhile.
    unsafe { std::slice::from_raw_parts(mapping.as_ptr().cast(), mapping.len() / 8) }
}

/// 1 for each page that the kernel has, and 0 for the others.
fn present_pages(mapping: &[u8]) -> Vec<u8> {
    let mut present = vec![0; mapping.len() / PAGE];
    // SAFETY: the call fills in one byte for each page.
    unsafe {
        libc::mincore(mapping.as_ptr().cast_mut().cast(), mapping.len(), present.as_mut_ptr())
    };
    present
}

/// It has touched more pages than the daemon keeps copies of.
#[test]
fn a_program_that_filters_a_large_file_in_place_and_cuts_it_keeps_every_record() {
    const RECORDS: usize = 160;
    const RECORD: usize = 1000;
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let bytes = Vec::from_iter((0..RECORDS as u64 * (1 << 17)).flat_map(u64::to_le_bytes));
    fs::write(&here, &bytes).unwrap();
    with_own_descriptors(|| {
        let file = open(&here);
        let mut mapping = map(&file);
        for record in 0..RECORDS {
            let end = (record + 1) << 20;
            // The loads push older copies out.
            assert!(mapping[record << 20..end] == bytes[record << 20..end]);
            mapping.copy_within(end - RECORD..end, record * RECORD);
        }
        file.set_len((RECORDS * RECORD) as u64).unwrap();
        mapping.flush_range(0, RECORDS * RECORD).unwrap();
    });
    let kept = bytes.chunks(1 << 20).flat_map(|it| &it[it.len() - RECORD..]);
    assert!(fs::read(there).unwrap().iter().eq(kept));
}

#[test]
fn a_file_can_be_mapped_while_another_thread_overwrites_it() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let program = cluster.scratch("write_and_map");
    run(Command::new("cc").arg(fixture("write_and_map.c")).args(["-pthread", "-o"]).arg(&program));
    run(Command::new("timeout")
        .args(["-sKILL", "120"])
        .arg(program)
        .arg(cluster.mount(0).join("file")));
}

#[test]
fn an_unlock_beside_a_short_write_does_not_stall_a_long_one() {
    const LEN: usize = 8 << 20;
    /// After this long without a piece, a long write no longer counts as one.
    const GIVEN_UP: Duration = Duration::from_secs(10);
    let cluster = cluster!(mounts: 1);
    let path = cluster.mount(0).join("file");
    fs::write(&path, vec![0; LEN]).unwrap();
    with_own_descriptors(|| {
        let [long, short, locker] = [(); 3].map(|()| open(&path));
        let lock = |kind| _ = fcntl(&locker, F_SETLK(&range(kind, 2 * LEN as i64, 1))).unwrap();
        let stalls = |round: &u8| {
            let began = Instant::now();
            long.write_all_at(&vec![*round; LEN], 0).unwrap();
            let took = began.elapsed();
            thread::sleep(Duration::from_millis(100));
            took >= GIVEN_UP
        };
        // One may be the machine's.
        let write = || assert_eq!((0..30).filter(stalls).nth(1), None);
        let write_short = || short.write_all_at(b"header", 100).unwrap();
        beside(|| _ = [libc::F_WRLCK, libc::F_UNLCK].map(lock), || beside(write_short, write));
    });
}

#[test]
fn a_flock_lasts_for_as_long_as_its_descriptor_or_a_mapping_of_that() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let paths = on_both(&cluster, "file");
    fs::write(&paths[0], "page").unwrap();
    with_own_descriptors(|| {
        let (holder, rivals) = (open(&paths[0]), paths.each_ref().map(open));
        holder.lock().unwrap();
        let untouched = map(&holder);
        drop(holder);
        assert!(rivals.iter().cycle().take(20).all(|rival| rival.try_lock().is_err()));
        drop(untouched);
        eventually("it is free", Duration::from_secs(60), || rivals[1].try_lock().is_ok());
    });
}

/// The kernel fails an open that has no twin, or another twin, than the file's other opens.
#[test]
fn opens_of_every_kind_may_race_with_each_other_and_with_closes() {
    let cluster = cluster!(mounts: 1);
    let path = &cluster.mount(0).join("file");
    fs::write(path, "page").unwrap();
    thread::scope(|threads| {
        for (reads, writes) in [(true, false), (false, true), (true, true)] {
            let open = move |_| drop(File::options().read(reads).write(writes).open(path).unwrap());
            threads.spawn(move || (0..500).for_each(open));
        }
    });
}

#[test]
fn a_mapping_ends_just_where_its_file_does_however_long_that_is() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    for start in [0, 5 << 30] {
        let file = open(cluster.mount(0).join(start.to_string()));
        // SAFETY: a page is touched only once the kernel has said that it is there.
        let mapping =
            unsafe { MmapOptions::new().offset(start).len(3 * PAGE).map_mut(&file) }.unwrap();
        // As a load does, but with an error in place of the signal.
        let load = |page| mapping.advise_range(Advice::PopulateRead, page * PAGE, PAGE);
        file.write_all_at(b"first", start).unwrap();
        assert_eq!(errno(load(1)), libc::EFAULT);
        load(0).unwrap();
        file.write_all_at(b"second", start + PAGE as u64 - 3).and_then(|()| load(1)).unwrap();
        assert_eq!([&mapping[..6], &mapping[PAGE - 3..][..6]], [b"first\0", b"second"]);
        file.set_len(start + 2).unwrap();
        assert_eq!((&mapping[..3], errno(load(1))), (&b"fi\0"[..], libc::EFAULT));
        file.set_len(start + 3 * PAGE as u64).and_then(|()| load(2)).unwrap();
        assert!(mapping[2..].iter().all(|byte| *byte == 0));
    }
}

#[test]
fn a_mapping_can_punch_a_hole() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&here, [1; 2 * PAGE]).unwrap();
    let mut mapping = map(&open(&here));
    mapping.fill(2);
    // SAFETY: nothing is borrowed from it.
    unsafe { mapping.unchecked_advise_range(UncheckedAdvice::Remove, 0, PAGE) }.unwrap();
    mapping.flush().unwrap();
    let due = [[0; PAGE], [2; PAGE]].concat();
    assert!(mapping[..] == due && fs::read(there).unwrap() == due);
}

/// To a write-back, the page then looks as if the write had not reached it yet.
#[test]
fn a_store_that_undoes_a_write_as_soon_as_that_shows_is_kept() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let file = open(cluster.mount(0).join("flag"));
    file.set_len(PAGE as u64).unwrap();
    let mapping = map(&file);
    let flag = &cells(&mapping)[0];
    let reset = || {
        if flag.load(SeqCst) == 1 {
            flag.store(0, SeqCst);
            // This has the page written back.
            number_at(&file, 8);
        }
    };
    beside(reset, || {
        for round in 0..1000 {
            file.write_all_at(&[1], 0).unwrap();
            while flag.load(SeqCst) == 1 {
                thread::yield_now();
            }
            assert_eq!(number_at(&file, 0), 0, "in round {round}");
        }
    });
}

#[test]
fn after_writes_and_a_store_have_raced_in_the_same_bytes_a_read_and_the_mapping_agree() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let file = &open(cluster.mount(0).join("cell"));
    file.set_len(PAGE as u64).unwrap();
    let (mapping, start) = (map(file), &Barrier::new(3));
    let cell = &cells(&mapping)[0];
    for round in 0..1000_u64 {
        let numbers = [1, 2, 3].map(|it| 3 * (round % 80) + it);
        thread::scope(|threads| {
            for number in &numbers[1..] {
                threads.spawn(move || {
                    (start.wait(), file.write_all_at(&number.to_le_bytes(), 0).unwrap())
                });
            }
            start.wait();
            thread::sleep(Duration::from_micros(round % 10 * 30));
            cell.store(numbers[0], SeqCst);
            number_at(file, 8);
        });
        let (read, mapped) = (number_at(file, 0), cell.load(SeqCst));
        assert!(read == mapped && numbers.contains(&read), "{read} and {mapped} after {numbers:?}");
    }
}

#[test]
fn sendfile_gives_what_has_been_stored() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let file = open(cluster.mount(0).join("file"));
    file.set_len(1).unwrap();
    assert_eq!(sent(&cluster, &file), [0]);
    let mut mapping = map(&file);
    mapping[0] = 1;
    assert_eq!(sent(&cluster, &file), [1]);
    for round in 2..40 {
        mapping[0] = round;
        match round % 3 {
            0 => mapping.flush().unwrap(),
            1 => drop(file.metadata().unwrap()),
            _ => {
                eventually("it shows", Duration::from_secs(60), || sent(&cluster, &file) == [round])
            }
        }
        assert_eq!(sent(&cluster, &file), [round]);
    }
    // With no call between, nothing tells the daemon of the store.
    let (mut output, input) = std::io::pipe().unwrap();
    let mut shows_at_once = |round| {
        let mut found = [0];
        mapping[0] = round;
        rustix::fs::sendfile(&input, &file, Some(&mut 0), 1).unwrap();
        output.read_exact(&mut found).is_ok() && found == [round]
    };
    unless_splice_is_direct("sendfile-misses-stores", &cluster, || {
        (0..=u8::MAX).all(&mut shows_at_once).then_some(()).ok_or("it gave an older store".into())
    });
}

/// Each sync changes a page that the other mount's read has pinned.
#[test]
fn two_mounts_that_read_into_neighbouring_slices_of_a_mapping_lose_no_byte() {
    const SLICE: usize = 6001;
    const ROUNDS: u8 = 150;
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [inputs, outputs] = ["input", "output"].map(|name| on_both(&cluster, name));
    fs::write(&inputs[0], Vec::from_iter((0..ROUNDS).flat_map(|it| [it; SLICE]))).unwrap();
    fs::write(&outputs[0], [0; 3 * PAGE]).unwrap();
    let fill = |mount: usize| {
        let (input, output) = (open(&inputs[mount]), open(&outputs[mount]));
        let (mut mapping, start, mut found) =
            (map(&output), mount * SLICE.next_multiple_of(4), [0; SLICE]);
        for round in 1..ROUNDS {
            input
                .read_exact_at(&mut mapping[start..][..SLICE], u64::from(round) * SLICE as u64)
                .unwrap();
            mapping.flush().and_then(|()| output.read_exact_at(&mut found, start as u64)).unwrap();
            assert!(found == [round; SLICE], "mount {mount} lost bytes in round {round}");
        }
    };
    thread::scope(|threads| (0..2).for_each(|mount| _ = threads.spawn(move || fill(mount))));
}

/// A read may pin any of them for the first time just before it would be dropped.
#[test]
fn another_mounts_change_keeps_also_the_pages_that_have_never_been_dirty() {
    const PAGES: usize = 8;
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [file, writer] = on_both(&cluster, "file").map(open);
    file.set_len((PAGES * PAGE) as u64).unwrap();
    let (mapping, halves) = (map(&file), [[1; PAGE / 2], [0; PAGE / 2]].concat().repeat(PAGES));
    // Only a drop takes a page that is locked.
    mapping.lock().unwrap();
    writer.write_all_at(&halves, 0).and(file.metadata()).unwrap();
    assert_eq!(present_pages(&mapping), [1; PAGES]);
    assert!(mapping[..] == halves);
}

/// A load then waits for the whole page, where it would see a patch of 256 pieces.
#[test]
fn another_mounts_change_replaces_the_pages_of_a_file_that_is_only_mapped_to_be_read() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let paths = on_both(&cluster, "file");
    let [idle, writer] = paths.each_ref().map(open);
    idle.set_len(2 * PAGE as u64).unwrap();
    // SAFETY: nothing is borrowed from it across a change.
    let mapping = unsafe { Mmap::map(&File::open(&paths[0]).unwrap()) }.unwrap();
    mapping.lock().unwrap();
    let cells = 1_u128.to_le_bytes().repeat(PAGE / 16);
    writer.write_all_at(&cells, 0).and(idle.metadata()).unwrap();
    assert_eq!(present_pages(&mapping), [0, 1]);
    assert!(mapping[..PAGE] == cells);
}

/// No request tells the daemon of the writable mapping, as the read-only one has fetched every page.
#[test]
fn a_mappings_first_store_is_not_patched_over_in_silence() {
    const LEN: usize = 8 << 20;
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let mut kept = 0;
    for round in 0..5 {
        let [here, there] = on_both(&cluster, &round.to_string());
        with_own_descriptors(|| {
            let file = open(&here);
            file.set_len(LEN as u64).unwrap();
            // SAFETY: nothing is borrowed from it.
            let reader = unsafe { Mmap::map(&File::open(&here).unwrap()) }.unwrap();
            reader.advise(Advice::PopulateRead).unwrap();
            let (ours, mut theirs) = (map(&file), map(&open(&there)));
            // The daemon has just begun with the first MiB, and is far from the last.
            let stored = if round == 0 { (1 << 20) - PAGE / 2 } else { LEN - PAGE / 2 };
            theirs.chunks_mut(PAGE).for_each(|page| (page[0], page[PAGE - 1]) = (1, 1));
            thread::scope(|threads| {
                let writer = threads.spawn(|| theirs.flush().unwrap());
                while cells(&ours)[0].load(SeqCst) == 0 && !writer.is_finished() {}
                cells(&ours)[stored / 8].store(7, SeqCst);
            });
            match ours.flush() {
                Ok(()) => {
                    assert_eq!(number_at(&open(&there), stored as u64), 7, "in round {round}");
                    kept += 1;
                }
                failed => assert_eq!(errno(failed), libc::EIO),
            }
        });
    }
    assert_ne!(kept, 0);
}

#[test]
fn a_lock_that_ends_at_the_close_of_a_reader_passes_its_stores_on() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&here, [0; PAGE]).unwrap();
    with_own_descriptors(|| {
        let (mut mapping, rival, mut found) = (map(&open(&here)), open(&there), [0]);
        let holder = File::open(&here).unwrap();
        holder.lock().unwrap();
        mapping[0] = 1;
        drop(holder);
        rival.lock().and_then(|()| rival.read_exact_at(&mut found, 0)).unwrap();
        assert_eq!(found, [1]);
    });
}

/// Calls `check` while a new file has nothing but a store that has not been written back.
fn with_only_a_store(check: impl FnOnce(&Path, MmapMut) + Send) {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let path = cluster.mount(0).join("file");
    with_own_descriptors(|| {
        open(&path).set_len(PAGE as u64).unwrap();
        let mut mapping = map(&open(&path));
        mapping[0] = 1;
        check(&path, mapping);
    });
}

/// `tar --sparse` does not read a file that has none.
#[test]
fn a_file_that_has_only_a_store_has_blocks() {
    with_only_a_store(|path, _mapping| assert_ne!(fs::metadata(path).unwrap().blocks(), 0));
}

#[test]
fn an_earlier_store_does_not_move_a_time_that_has_been_set() {
    with_only_a_store(|path, mapping| {
        let time = UNIX_EPOCH + Duration::from_secs(5);
        let reader = File::open(path).unwrap();
        reader.set_modified(time).and_then(|()| mapping.flush()).unwrap();
        assert_eq!(reader.metadata().unwrap().modified().unwrap(), time);
    });
}
