//! The times that a program has seen stay, as long as nobody writes.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use shoal_testkit::{cluster, open};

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
fn a_store_has_moved_the_times_for_good_once_its_msync_returns() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let path = cluster.mount(0).join("result");
    with_own_descriptors(|| {
        fs::write(&path, "text").unwrap();
        let file = open(&path);
        let mut mapping = map(&file);
        let mut saved = times(&path);
        for value in 0..10 {
            mapping[0] = value;
            mapping.flush().unwrap();
            let before = std::mem::replace(&mut saved, times(&path));
            assert!(before < saved, "{before:?} became {saved:?}");
        }
        drop((mapping, file));
        assert_eq!(times(&path), saved);
    });
}
