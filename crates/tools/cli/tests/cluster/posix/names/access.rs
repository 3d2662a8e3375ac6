//! The kernel checks by the owner, mode and ACL that another mount has set.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::{Duration, SystemTime};

use nix::sys::stat::Mode;
use nix::unistd::mkfifo;
use shoal_client::LOOK_PERIOD;
use shoal_testkit::{
    Role, TestCluster, chmod, cluster, eventually, hold, known_bug, open, path_of, run,
};
use xattr::FileExt as _;

use super::assert_at_once;
use crate::posix::on_both;
use crate::posix::page_cache::beside;
use crate::posix::users::as_user;

/// The kernel discards the attributes in a reply if anything else has touched the inode since the
/// request. Here that is the answer to another thread's `fgetxattr`.
#[test]
fn a_check_goes_by_the_latest_mode_though_the_kernel_discards_the_reply_that_has_it() {
    check_by_the_latest_mode(&cluster!(mounts: 2), 0);
}

pub fn check_by_the_latest_mode(cluster: &TestCluster, owner: u32) {
    let [here, there] = on_both(cluster, "fifo");
    as_user(owner, || mkfifo(&there, Mode::S_IRWXU)).unwrap();
    let held = as_user(owner, || File::options().read(true).write(true).open(here)).unwrap();
    check_held_by_the_latest_mode(cluster, owner, &held, &there);
}

/// `there` is the second mount's path of the FIFO.
pub fn check_held_by_the_latest_mode(cluster: &TestCluster, owner: u32, held: &File, there: &Path) {
    let path = path_of(held);
    let open = || File::options().read(true).write(true).open(&path).is_ok();
    for mode in [0o777, 0o700].repeat(5) {
        as_user(owner, || fs::set_permissions(there, Permissions::from_mode(mode))).unwrap();
        cluster.pause("mount0");
        let is_open = thread::scope(|threads| {
            threads.spawn(|| held.get_xattr("system.posix_acl_default"));
            thread::sleep(Duration::from_millis(50));
            let opener = threads.spawn(|| as_user(1000, open));
            thread::sleep(Duration::from_millis(50));
            cluster.resume("mount0");
            opener.join().unwrap()
        });
        assert_eq!(is_open, mode == 0o777, "an open went by the mode from before {mode:o}");
    }
}

#[test]
fn one_whom_both_shut_out_opens_no_fifo_while_its_list_gives_way_to_a_mode() {
    const LIST: &str = "system.posix_acl_access";
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "fifo");
    mkfifo(&there, Mode::S_IRWXU).unwrap();
    run(Command::new("setfacl").args(["--set", "u::rw,u:1000:-,g::rw,o::rw"]).arg(&there));
    let list = xattr::get(&there, LIST).unwrap().unwrap();
    // The header, then the owner's entry, the group's and the others'. That is mode 0600, and no list.
    let entry = |tag, rights| [tag, 0, rights, 0, 255, 255, 255, 255];
    let mode = [&list[..4], &entry(1, 6), &entry(4, 0), &entry(32, 0)].concat();
    let change = || [&mode, &list].iter().for_each(|it| xattr::set(&there, LIST, it).unwrap());
    let path = hold(&here);
    let open = || File::options().read(true).write(true).open(path_of(&path)).is_ok();
    beside(change, || assert_eq!(as_user(1000, || (1..=300).find(|_| open())), None));
    xattr::set(&there, LIST, &mode).unwrap();
    assert_eq!(xattr::get(&here, LIST).unwrap(), None);
}

#[test]
fn a_descriptor_shows_the_acl_that_another_mount_has_set() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let held = File::create(here).unwrap();
    for entry in ["u:1001:r", "u:1002:rw"] {
        run(Command::new("setfacl").args(["-m", entry]).arg(&there));
        let list = "system.posix_acl_access";
        assert_eq!(held.get_xattr(list).unwrap(), xattr::get(&there, list).unwrap());
    }
}

#[test]
fn one_whom_another_mount_has_made_the_owner_may_change_the_mode_through_a_descriptor() {
    let cluster = cluster!(mounts: 2);
    let [file, dir] = ["file", "dir"].map(|it| on_both(&cluster, it));
    fs::write(&file[1], "").and(fs::create_dir(&dir[1])).unwrap();
    for [here, there] in [file, dir] {
        let held = as_user(1000, || File::open(here)).unwrap();
        let give = |turn| chown(&there, Some(1000 + turn % 2), None).unwrap();
        let may_change = |turn| {
            as_user(1000 + turn % 2, || {
                held.set_modified(SystemTime::now())
                    .and(held.set_permissions(Permissions::from_mode(0o755)))
            })
            .is_ok()
        };
        assert_at_once(&cluster, give, may_change);
    }
}

/// The mount has had no other request for so long that it counts as idle when the open returns.
#[test]
fn a_new_owner_may_change_the_mode_through_a_descriptor_whose_open_has_waited_for_long() {
    let cluster = cluster!(mounts: 2);
    let ([here, there], servers) = (on_both(&cluster, "file"), cluster.names(Role::Meta));
    open(&there).set_permissions(Permissions::from_mode(0o666)).unwrap();
    // The cache then answers all that comes before the open.
    as_user(1000, || fs::metadata(&here)).unwrap();
    servers.iter().for_each(|server| cluster.pause(server));
    let held = thread::scope(|threads| {
        let opener = threads.spawn(|| as_user(1000, || open(&here)));
        thread::sleep(4 * LOOK_PERIOD + Duration::from_secs(1));
        servers.iter().for_each(|server| cluster.resume(server));
        opener.join().unwrap()
    });
    chown(there, Some(1000), None).unwrap();
    let may_change =
        || as_user(1000, || held.set_permissions(Permissions::from_mode(0o600))).is_ok();
    eventually("the kernel has the new owner", Duration::from_secs(60), may_change);
}

/// No descriptor is watched in its first second, and none of root's.
#[test]
fn a_new_owner_may_change_the_mode_through_a_descriptor_that_has_just_been_opened() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let held = File::create(here).unwrap();
    chown(there, Some(1000), None).unwrap();
    let changed = as_user(1000, || held.set_permissions(Permissions::from_mode(0o600)));
    known_bug::always("stale-owner-and-acl", || {
        changed.map_err(|error| format!("fchmod: {error}"))
    });
}

/// In a sticky directory only the owner may set such an attribute, and the kernel checks that without asking.
#[test]
fn a_stranger_may_set_an_attribute_through_a_descriptor_once_the_sticky_bit_is_off() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "dir");
    fs::create_dir(&there).unwrap();
    let held = as_user(1000, || File::open(here)).unwrap();
    let set = || as_user(1000, || held.set_xattr("user.note", b"x"));
    let take_off = |_| {
        chmod(&there, 0o1777);
        held.metadata().unwrap();
        assert_eq!(set().unwrap_err().raw_os_error(), Some(libc::EPERM));
        chmod(&there, 0o777);
    };
    assert_at_once(&cluster, take_off, |_| set().is_ok());
}
