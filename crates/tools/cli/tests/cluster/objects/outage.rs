//! Calls end in time while no object server answers.

use std::io::Write;
use std::thread;
use std::time::Instant;

use shoal_proto::timeouts::CALL_TIMEOUT;
use shoal_testkit::cluster;

use super::*;
use crate::posix::with_own_descriptors;

/// Each call comes in many requests. The first 300 fill the mount's memory, so the rest get their turn
/// shortly before their time is up.
#[test]
fn a_crowd_of_writes_through_one_mount_ends_within_one_limit() {
    // Or no other test could start a program for two minutes.
    with_own_descriptors(|| {
        let cluster = cluster!(object: 2, mounts: 1);
        let create =
            |number: u64| fs::File::create(cluster.mount(0).join(number.to_string())).unwrap();
        let (files, bytes) = (Vec::from_iter((0..400).map(create)), vec![1; 16 * MIB as usize]);
        let servers = cluster.names(Role::Object);
        servers.iter().for_each(|server| cluster.pause(server));
        let write = |(number, mut file): (usize, &fs::File)| {
            thread::sleep(Duration::from_secs(if number < 300 { 0 } else { 10 }));
            let called = Instant::now();
            let _may_fail = file.write(&bytes);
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
