//! A mount that programs go on using after `umount -l`, so that the daemon has no path to it.

use std::fs::{self, File};

use nix::sys::stat::Mode;
use nix::unistd::mkfifo;
use shoal_testkit::cluster;

use super::access::check_held_by_the_latest_mode;
use super::moves::idle_in;
use crate::posix::on_both;

/// All that holds the mount is the FIFO's descriptor, or else a working directory too.
#[test]
fn a_check_goes_by_the_latest_mode_on_a_mount_that_has_been_detached() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "fifo");
    mkfifo(&there, Mode::S_IRWXU).unwrap();
    let held = File::options().read(true).write(true).open(here).unwrap();
    let idle = idle_in(&cluster.mount(0));
    shoal_mounts::detach(&cluster.mount(0)).unwrap();
    check_held_by_the_latest_mode(&cluster, 0, &held, &there);
    drop(idle);
    check_held_by_the_latest_mode(&cluster, 0, &held, &there);
}

#[test]
fn a_working_directory_follows_its_move_on_a_mount_that_has_been_detached() {
    let cluster = cluster!(mounts: 2);
    let there = cluster.mount(1);
    ["old/job", "new"].iter().for_each(|it| fs::create_dir_all(there.join(it)).unwrap());
    fs::write(there.join("new/result"), "new").unwrap();
    let (_idle, link) = idle_in(&cluster.mount(0).join("old/job"));
    shoal_mounts::detach(&cluster.mount(0)).unwrap();
    fs::rename(there.join("old/job"), there.join("new/job")).unwrap();
    assert_eq!(fs::read_to_string(link.join("../result")).unwrap(), "new");
}
