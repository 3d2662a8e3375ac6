//! An unlink that follows another in its directory has the errors and the events of a local disk.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use rustix::fs::inotify;
use shoal_testkit::{chmod, cluster};

use crate::posix::users::as_user;
use crate::posix::{errno, on_both};

fn fill(dir: &Path, names: impl IntoIterator<Item = impl ToString>) {
    fs::create_dir(dir).unwrap();
    names.into_iter().for_each(|name| fs::write(dir.join(name.to_string()), "text").unwrap());
}

#[test]
fn an_unlink_in_a_row_gets_the_errors_of_a_local_disk() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "dir");
    fill(&there, (0..9).map(|it| it.to_string()).chain(["file".into()]));
    ["sub", "other"].iter().for_each(|name| fill(&there.join(name), ["below"]));
    symlink("sub", there.join("link")).unwrap();
    let mut firsts = 0..;
    let mut begin_row = || fs::remove_file(here.join(firsts.next().unwrap().to_string())).unwrap();
    let mut refusal = |name| {
        begin_row();
        errno(fs::remove_file(here.join(name)))
    };
    assert_eq!(["absent", "none/"].map(&mut refusal), [libc::ENOENT; 2]);
    assert_eq!(["sub", "other/"].map(&mut refusal), [libc::EISDIR; 2]);
    assert_eq!(refusal("file/"), libc::ENOTDIR);
    assert_eq!(fs::read(here.join("sub/below")).unwrap(), b"text");

    begin_row();
    assert_eq!(as_user(1000, || errno(fs::remove_file(here.join("missing")))), libc::ENOENT);
    chmod(&there, 0o1777);
    assert_eq!(as_user(1000, || errno(fs::remove_file(here.join("8")))), libc::EPERM);
    chmod(&there, 0o755);
    begin_row();
    fs::remove_file(here.join("link")).unwrap();
    begin_row();
    fs::remove_file(here.join("other/below")).unwrap();
    assert!(there.join("link").symlink_metadata().is_err() && there.join("sub").exists());
}

/// Has the first mount watch a file, which `hide` then gives a name that the first kernel does not have.
fn expect_event(links: usize, hide: impl FnOnce(&Path, &Path) -> &'static str) {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "dir");
    fill(&there, ["first", "watched"]);
    (1..links)
        .for_each(|it| fs::hard_link(there.join("watched"), there.join(it.to_string())).unwrap());
    let watcher = inotify::init(inotify::CreateFlags::CLOEXEC).unwrap();
    inotify::add_watch(&watcher, here.join("watched"), inotify::WatchFlags::ATTRIB).unwrap();
    for name in ["first", hide(&here, &there)] {
        fs::remove_file(here.join(name)).unwrap();
    }
    assert!(rustix::io::ioctl_fionread(&watcher).unwrap() > 0);
}

#[test]
fn a_watcher_hears_of_the_unlink_of_a_name_that_its_kernel_has_never_seen() {
    expect_event(2, |_, _| "1");
}

/// The kernel drops it as it would for lack of memory.
#[test]
fn a_watcher_hears_of_the_unlink_of_a_name_that_its_kernel_has_dropped() {
    expect_event(1, |here, there| {
        fs::rename(there.join("watched"), there.join("away")).unwrap();
        assert!(!here.join("watched").exists());
        fs::rename(there.join("away"), there.join("watched")).unwrap();
        "watched"
    });
}

/// The daemon does not see a watch begin if it has the file cached, which takes a quick machine or many rounds.
#[test]
fn a_watcher_hears_of_the_unlink_of_a_file_that_another_node_has_renamed() {
    let cluster = cluster!(mounts: 2);
    for round in 0..20 {
        let [here, there] = on_both(&cluster, &round.to_string());
        fill(&there, ["first", "old"]);
        let watcher = inotify::init(inotify::CreateFlags::CLOEXEC).unwrap();
        inotify::add_watch(&watcher, here.join("old"), inotify::WatchFlags::ATTRIB).unwrap();
        fs::rename(there.join("old"), there.join("new")).unwrap();
        ["first", "new"].iter().for_each(|name| fs::remove_file(here.join(name)).unwrap());
        assert!(rustix::io::ioctl_fionread(&watcher).unwrap() > 0, "no event in round {round}");
        // The kernel forgets the file, and with it the daemon forgets the watch.
        assert!(!here.join("old").exists());
    }
}
