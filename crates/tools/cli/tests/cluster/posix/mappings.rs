//! What is stored through a shared mapping is kept, and undoes nothing else.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use memmap2::{Advice, MmapMut};
use nix::fcntl::FcntlArg::F_SETLK;
use nix::fcntl::{OFlag, fcntl, openat};
use nix::sys::stat::Mode;
use shoal_testkit::cluster;

use super::locks::range;
use super::page_cache::open;
use super::{PAGE, can_map_shared, on_both, with_own_descriptors};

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
        let mut sharers = paths.map(|path| open(&path)).map(|file| (map(&file), file));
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

#[test]
fn a_mounts_own_changes_drop_no_page_that_a_read_is_filling() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "output");
    let input = there.with_file_name("input");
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
        cluster.pause("mount1");
        thread::scope(|threads| {
            threads.spawn(|| input.read_exact_at(&mut mapping[..PAGE], 0).unwrap());
            thread::sleep(Duration::from_millis(300));
            let looked = here.metadata().and(File::open(&here)).and(output.sync_all());
            cluster.resume("mount1");
            looked.unwrap();
        });
        mapping.flush().unwrap();
    });
    assert!(fs::read(&there).unwrap()[..PAGE] == [7; PAGE]);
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
