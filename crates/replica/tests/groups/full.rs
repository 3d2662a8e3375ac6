//! A real table on a small disk that fills up. Mounting one takes root.

use std::fs::{self, File};
use std::io;
use std::thread::{self, sleep};
use std::time::Duration;

use nix::mount::{MntFlags, MsFlags, mount, umount2};
use shoal_replica::disk::Applied;
use shoal_replica::{GroupId, Platform};
use tempfile::TempDir;

use crate::native::{eventually, open};

struct SmallDisk(TempDir);

impl SmallDisk {
    fn mount() -> Self {
        let dir = TempDir::new().unwrap();
        mount(Some("disk"), dir.path(), Some("tmpfs"), MsFlags::empty(), Some("size=64m")).unwrap();
        Self(dir)
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        umount2(self.0.path(), MntFlags::MNT_DETACH).unwrap();
    }
}

#[test]
fn a_snapshot_that_met_a_full_disk_is_installed_once_there_is_room() {
    let small = SmallDisk::mount();
    let (folder, ballast) = (small.0.path().join("data"), small.0.path().join("ballast"));
    let disk = open(&folder, "ours", 1).unwrap().disk();
    let mut file = File::create(&ballast).unwrap();
    let mut fill = || io::copy(&mut io::repeat(0), &mut file).unwrap_err();
    fill();
    eventually(|| disk.is_short_of_space().then_some(()));
    // The reserve has been given up, and must go too.
    fill();
    drop(file);

    let mut table = disk.table(GroupId(1));
    let installing = thread::spawn(move || table.install(&Applied::default()));
    sleep(Duration::from_secs(2));
    assert!(!installing.is_finished());
    fs::remove_file(ballast).unwrap();
    eventually(|| installing.is_finished().then_some(()));
}
