//! The attributes of a split directory.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, SystemTime};

use shoal_testkit::{chmod, cluster};

use super::beside_rivals;
use crate::posix::on_both;

#[test]
fn any_change_moves_a_split_directorys_time_that_was_set_ahead() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "dir");
    fs::create_dir(&here).and_then(|()| xattr::set(&here, "shoal.stripes", b"0")).unwrap();
    let ahead = SystemTime::now() + Duration::from_secs(3600);
    let modified = || fs::metadata(&there).unwrap().modified().unwrap();
    for name in ["one", "two", "three"] {
        File::open(&here).unwrap().set_modified(ahead).unwrap();
        assert_eq!(modified(), ahead);
        fs::write(here.join(name), "").unwrap();
        chmod(&here, 0o750);
        assert!(modified() <= SystemTime::now());
    }
}

#[test]
fn a_chmod_does_not_bring_back_a_split_directorys_time_that_was_set_ahead() {
    let cluster = cluster!(meta: 4, mounts: 1);
    let dir = cluster.mount(0).join("dir");
    fs::create_dir(&dir).and_then(|()| xattr::set(&dir, "shoal.stripes", b"0")).unwrap();
    let modified = || fs::metadata(&dir).unwrap().modified().unwrap();
    let change_in_time = |seconds: u64| {
        let ahead = SystemTime::now() + Duration::from_secs(seconds);
        File::open(&dir).unwrap().set_modified(ahead).unwrap();
        fs::write(dir.join(seconds.to_string()), "").unwrap();
        Some((modified(), ahead)).filter(|_| SystemTime::now() < ahead)
    };
    let (changed, ahead) = [1, 4, 16, 64].into_iter().find_map(change_in_time).unwrap();
    thread::sleep(ahead.duration_since(SystemTime::now()).unwrap_or_default());
    chmod(&dir, 0o750);
    assert_eq!(modified(), changed);
}

#[test]
fn renames_within_a_split_directory_change_neither_its_size_nor_its_links() {
    let cluster = cluster!(mounts: 4);
    let dir = cluster.mount(0).join("dir");
    fs::create_dir(&dir).and_then(|()| xattr::set(&dir, "shoal.stripes", b"0")).unwrap();
    (1..4).for_each(|mount| fs::create_dir(dir.join(format!("{mount}.0"))).unwrap());
    let rename = |root: &Path, name: &str| {
        let (mount, turn) = name.split_once('.').unwrap();
        let next = format!("{mount}.{}", turn.parse::<u64>().unwrap() + 1);
        fs::rename(root.join("dir").join(name), root.join("dir").join(next)).unwrap();
    };
    beside_rivals(&cluster, rename, || {
        for _ in 0..150 {
            let seen = fs::metadata(&dir).unwrap();
            assert_eq!((seen.len(), seen.nlink()), (3, 5));
        }
    });
}
