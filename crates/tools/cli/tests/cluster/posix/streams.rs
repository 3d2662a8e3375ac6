//! What makes large writes and copies quick changes none of their effects.

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::thread;

use rustix::fs::copy_file_range;
use shoal_testkit::{cluster, open, run};

use super::mappings::map;
use super::readers::unless_late;
use super::{can_map_shared, on_both, spawn_until_in, with_own_descriptors};

const MIB: usize = 1 << 20;

fn pattern(len: usize) -> Vec<u8> {
    Vec::from_iter((0..len).map(|at| (at % 251 + at / MIB) as u8))
}

fn copy(source: &File, mut from: u64, target: &File, mut to: u64, len: usize) -> usize {
    copy_file_range(source, Some(&mut from), target, Some(&mut to), len).unwrap()
}

#[test]
fn a_copy_within_a_mount_has_the_effects_of_reads_and_writes() {
    let cluster = cluster!(mounts: 2);
    let ([source, source_there], [target, target_there]) =
        (on_both(&cluster, "source"), on_both(&cluster, "target"));
    let bytes = pattern(20 * MIB + 7);
    fs::write(&source_there, &bytes).unwrap();
    run(Command::new("cp").args([&source, &target]));
    assert!(fs::read(&target_there).unwrap() == bytes);

    // Past the target's end, from a source that another node has rewritten and cut since its open.
    let (from, to) = (open(&source), open(&target));
    open(&source_there).write_all_at(b"new", 10).and(open(&source_there).set_len(13)).unwrap();
    from.metadata().unwrap();
    assert_eq!([10, 13].map(|at| copy(&from, at, &to, 30 * MIB as u64, 100)), [3, 0]);
    let mut end = [1; 4];
    open(&target_there).read_exact_at(&mut end, 30 * MIB as u64 - 1).unwrap();
    assert_eq!((&end, to.metadata().unwrap().len()), (b"\0new", 30 * MIB as u64 + 3));

    if can_map_shared() {
        let (mut stored, shown) = (map(&from), map(&to));
        assert_eq!(shown[..3], bytes[..3]);
        for text in [b"one", b"two"] {
            stored[..3].copy_from_slice(text);
            assert_eq!((copy(&from, 0, &to, 0, 3), &shown[..3]), (3, &text[..]));
        }
    }

    // A stranger's copy clears the setuid bit.
    fs::set_permissions(&target_there, Permissions::from_mode(0o4777)).unwrap();
    let script = "import os, sys; os.copy_file_range(os.open(sys.argv[1], 0), os.open(sys.argv[2], os.O_WRONLY), 3)";
    run(Command::new("/usr/bin/python3")
        .uid(1234)
        .gid(1234)
        .args(["-Sc", script])
        .args([&source, &target]));
    assert_eq!(target_there.metadata().unwrap().mode() & 0o7777, 0o777);
}

#[test]
fn a_second_copy_through_a_writers_descriptor_reaches_the_end_that_another_mount_has_made() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "source");
    fs::write(&there, "old").unwrap();
    with_own_descriptors(|| {
        let (source, target) = (open(&here), open(cluster.mount(0).join("target")));
        assert_eq!(copy(&source, 0, &target, 0, 100), 3);
        unless_late(&source, || open(&there).write_all_at(b"longer", 0).unwrap());
        assert_eq!(copy(&source, 0, &target, 0, 100), 6);
    });
    assert_eq!(fs::read(cluster.mount(1).join("target")).unwrap(), b"longer");
}

#[test]
fn a_copy_to_a_descriptor_that_writes_through_outlives_its_mount() {
    let cluster = cluster!(mounts: 2);
    let ([source, _], [target, target_there]) =
        (on_both(&cluster, "source"), on_both(&cluster, "target"));
    let bytes = pattern(3 * MIB);
    fs::write(&source, &bytes).unwrap();
    let to = OpenOptions::new()
        .write(true)
        .create_new(true)
        .custom_flags(libc::O_DSYNC)
        .open(target)
        .unwrap();
    assert_eq!(copy(&open(&source), 0, &to, 0, bytes.len()), bytes.len());
    cluster.kill("mount0");
    assert!(fs::read(target_there).unwrap() == bytes);
}

#[test]
fn large_writes_that_wait_for_a_paused_writer_leave_readers_for_other_calls() {
    let cluster = cluster!(mounts: 2);
    let paths = Vec::from_iter((0..12).map(|nth| on_both(&cluster, &nth.to_string())));
    let holders = Vec::from_iter(paths.iter().map(|[_, there]| File::create(there).unwrap()));
    let files = Vec::from_iter(paths.iter().map(|[here, _]| open(here)));
    holders.iter().for_each(|mut it| it.write_all(b"old").unwrap());
    cluster.pause("mount1");
    let bytes = pattern(MIB / 2);
    thread::scope(|threads| {
        let write = |file: &'_ File| file.write_all_at(&bytes, 0).unwrap();
        let writers =
            files.iter().map(|file| spawn_until_in(threads, "fuse_direct_io", move || write(file)));
        let writers = Vec::from_iter(writers);
        fs::create_dir(cluster.mount(0).join("dir")).unwrap();
        assert!(writers.iter().all(|it| !it.is_finished()));
        cluster.resume("mount1");
    });
    drop((holders, files));
    assert!(paths.iter().all(|[_, there]| fs::read(there).unwrap() == bytes));
}
