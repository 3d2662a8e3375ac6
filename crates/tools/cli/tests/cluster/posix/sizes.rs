//! The sizes that a mount shows while others change the file.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{iter, thread};

use shoal_testkit::{cluster, open};

#[test]
fn a_stat_beside_two_writers_and_a_truncation_shows_no_size_that_the_file_never_had() {
    let cluster = cluster!(mounts: 3);
    thread::scope(|scope| {
        for name in ["a", "b", "c", "d"] {
            let paths = [0, 1, 2].map(|mount| cluster.mount(mount).join(name));
            scope.spawn(move || assert_eq!(Vec::from_iter(sizes_seen(&paths)), [0, 20_000]));
        }
    });
}

/// Two mounts write the file in turn and empty it, while the third looks.
fn sizes_seen(paths: &[PathBuf; 3]) -> BTreeSet<u64> {
    fs::write(&paths[0], "").unwrap();
    let (early, looker, is_over) = (open(&paths[0]), open(&paths[2]), AtomicBool::new(false));
    let late = File::options().write(true).custom_flags(libc::O_DSYNC).open(&paths[1]).unwrap();
    let look = || {
        let sizes = iter::repeat_with(|| looker.metadata().unwrap().len());
        // Or the lookers would all share one request.
        let sizes = sizes.inspect(|_| thread::sleep(Duration::from_micros(200)));
        BTreeSet::from_iter(sizes.take_while(|_| !is_over.load(Relaxed)))
    };
    thread::scope(|scope| {
        let lookers = [(); 3].map(|()| scope.spawn(look));
        let written = (0..400).try_for_each(|_| {
            early.write_all_at(b"e", 19_999)?;
            late.write_all_at(b"l", 9_999)?;
            early.set_len(0)
        });
        is_over.store(true, Relaxed);
        written.unwrap();
        BTreeSet::from_iter(lookers.into_iter().flat_map(|it| it.join().unwrap()))
    })
}
