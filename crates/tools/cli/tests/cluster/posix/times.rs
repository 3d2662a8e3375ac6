//! The times that a program has seen stay, as long as nobody writes.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use shoal_testkit::{cluster, known_bug, open};

use super::mappings::map;
use super::{can_map_shared, on_both, with_own_descriptors};

fn times(path: &Path) -> [i64; 4] {
    fs::metadata(path).map(|it| [it.mtime(), it.mtime_nsec(), it.ctime(), it.ctime_nsec()]).unwrap()
}

#[test]
fn a_close_changes_none_of_the_times_that_a_stat_has_shown() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "result");
    with_own_descriptors(|| {
        let mut file = File::create(&here).unwrap();
        file.write_all(b"text").unwrap();
        let before = times(&here);
        drop(file);
        assert_eq!([times(&here), times(&there)], [before; 2]);
    });
}

#[test]
fn an_msync_changes_none_of_the_times_that_a_stat_has_shown() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let path = cluster.mount(0).join("result");
    with_own_descriptors(|| {
        fs::write(&path, "text").unwrap();
        let file = open(&path);
        let mut mapping = map(&file);
        // The kernel may write any one store back before the `stat`.
        let is_moved = |value| {
            mapping[0] = value;
            let before = times(&path);
            mapping.flush().unwrap();
            times(&path) != before
        };
        known_bug::always("times-change-at-commit", || match (0..10).any(is_moved) {
            true => Err("the write-back has moved them".into()),
            false => Ok(()),
        });
    });
}
