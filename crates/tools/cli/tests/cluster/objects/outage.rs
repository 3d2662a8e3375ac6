//! Calls end in time while no object server answers.

use std::io::Write;
use std::thread;
use std::time::Instant;

use memmap2::MmapOptions;
use shoal_proto::timeouts::{CALL_TIMEOUT, READ_TIMEOUT};
use shoal_testkit::cluster;

use super::*;
use crate::posix::whole_writes::Ring;
use crate::posix::with_own_descriptors;

/// Each call comes in many requests. The first 300 fill the mount's memory, so the rest get their turn
/// shortly before their time is up.
fn assert_crowd_ends_within_one_limit(call: impl Fn(&fs::File, &[u8]) + Sync) {
    // Or no other test could start a program for two minutes.
    with_own_descriptors(|| {
        let cluster = cluster!(object: 2, mounts: 1);
        let create =
            |number: u64| fs::File::create(cluster.mount(0).join(number.to_string())).unwrap();
        let (files, bytes) = (Vec::from_iter((0..400).map(create)), vec![1; 16 * MIB as usize]);
        let servers = cluster.names(Role::Object);
        servers.iter().for_each(|server| cluster.pause(server));
        let write = |(number, file): (usize, &fs::File)| {
            thread::sleep(Duration::from_secs(if number < 300 { 0 } else { 10 }));
            let called = Instant::now();
            call(file, &bytes);
            called.elapsed()
        };
        let longest = thread::scope(|scope| {
            let writers =
                Vec::from_iter(files.iter().enumerate().map(|it| scope.spawn(move || write(it))));
            writers.into_iter().map(|writer| writer.join().unwrap()).max().unwrap()
        });
        servers.iter().for_each(|server| cluster.resume(server));
        println!("the longest took {longest:?}");
        assert!(longest < CALL_TIMEOUT * 5 / 3);
    });
}

#[test]
fn a_crowd_of_writes_through_one_mount_ends_within_one_limit() {
    assert_crowd_ends_within_one_limit(|mut file, bytes| _ = file.write(bytes));
}

#[test]
fn a_crowd_of_writes_through_io_uring_ends_within_one_limit() {
    if Ring::new().is_some() {
        assert_crowd_ends_within_one_limit(|file, bytes| {
            Ring::new().unwrap().write(0, file, bytes, 0);
        });
    }
}

/// The kernel asks again for a page that its read-ahead has failed to get.
#[test]
fn a_read_ends_within_one_limit_also_through_pages() {
    with_own_descriptors(|| {
        let cluster = cluster!(object: 2, mounts: 2);
        let calls: [fn(&fs::File) -> bool; 3] = [
            |file| rustix::io::read(file, &mut [0; 4096]).is_ok(),
            |file| {
                let (_reader, pipe) = std::io::pipe().unwrap();
                rustix::fs::sendfile(pipe, file, None, 4096).is_ok()
            },
            |file| {
                // SAFETY: nothing changes the file, and no byte of the mapping is loaded.
                let mapping = unsafe { MmapOptions::new().map_copy_read_only(file) };
                mapping.unwrap().advise_range(memmap2::Advice::PopulateRead, 0, 4096).is_ok()
            },
        ];
        let files = ["read", "sent", "mapped"].map(|name| {
            fs::write(cluster.mount(0).join(name), vec![1; 4 * MIB as usize]).unwrap();
            fs::File::open(cluster.mount(1).join(name)).unwrap()
        });
        let servers = cluster.names(Role::Object);
        servers.iter().for_each(|server| cluster.pause(server));
        let called = Instant::now();
        let outcomes = thread::scope(|scope| {
            let readers = files.iter().zip(calls);
            let readers =
                readers.map(|(file, call)| scope.spawn(move || (call(file), called.elapsed())));
            Vec::from_iter(Vec::from_iter(readers).into_iter().map(|it| it.join().unwrap()))
        });
        servers.iter().for_each(|server| cluster.resume(server));
        let limits = READ_TIMEOUT..2 * READ_TIMEOUT;
        assert!(
            outcomes.iter().all(|(is_ok, took)| !is_ok && limits.contains(took)),
            "{outcomes:?}"
        );
    });
}
