//! What a program holds outlives its name.

use std::fs::{self, File};
use std::io;
use std::os::fd::{FromRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::Duration;

use nix::fcntl::{OFlag, openat};
use nix::sys::stat::Mode;
use nix::unistd::mkfifo;
use rustix::mount::{OpenTreeFlags, mount_bind, open_tree};
use shoal_proto::FileId;
use shoal_proto::timeouts::READER_GRACE;
use shoal_testkit::{TestCluster, chmod, cluster, eventually, hold, known_bug, path_of, run};

use crate::library::ROOT;
use crate::posix::whole_writes::Ring;
use crate::posix::{errno, on_both, remount, tells_what_it_holds};

#[test]
fn a_descriptor_tells_of_its_own_inode_whatever_has_become_of_the_name_just_looked_up() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "name");
    let successors: [fn(&Path); 3] =
        [|_| (), |path| fs::write(path, "").unwrap(), |path| fs::create_dir(path).unwrap()];
    for succeed in successors {
        let _absent = fs::remove_file(&there);
        fs::create_dir(&there).unwrap();
        chmod(&there, 0o750);
        let (before, held) = (fs::metadata(&there).unwrap(), hold(&here));
        fs::remove_dir(&there).unwrap();
        succeed(&there);
        let after = held.metadata().unwrap();
        assert_eq!((after.ino(), after.mode(), after.nlink()), (before.ino(), before.mode(), 0));
    }

    let [here, there] = on_both(&cluster, "lock");
    let held = File::create(&here).unwrap();
    assert_eq!(errno(fs::read_link(&here)), libc::EINVAL);
    fs::remove_file(there).unwrap();
    assert_eq!(held.metadata().unwrap().nlink(), 0);
}

/// Opens a file through what `hold` gives for its new name, just after it has held its old one.
pub fn reopen_renamed(
    cluster: &TestCluster,
    hold: impl Fn(&File, &str) -> OwnedFd,
) -> io::Result<()> {
    let (dir, there) = (File::open(cluster.mount(0)).unwrap(), cluster.mount(1));
    fs::write(there.join("old"), "text").unwrap();
    let _old = hold(&dir, "old");
    fs::rename(there.join("old"), there.join("new")).unwrap();
    assert_eq!(fs::read_to_string(path_of(&hold(&dir, "new")))?, "text");
    Ok(())
}

pub fn hold_at(dir: &File, name: &str) -> OwnedFd {
    openat(dir, name, OFlag::O_PATH | OFlag::O_CLOEXEC, Mode::empty()).unwrap()
}

#[test]
fn a_file_that_is_held_by_its_new_name_just_after_its_old_one_can_be_opened() {
    let cluster = cluster!(mounts: 2);
    reopen_renamed(&cluster, hold_at).unwrap();
    let flags = OpenTreeFlags::OPEN_TREE_CLOEXEC;
    reopen_renamed(&cluster, |dir, name| open_tree(dir, name, flags).unwrap()).unwrap();
}

#[test]
fn a_file_that_is_held_by_its_new_name_through_io_uring_can_be_opened() {
    const IORING_OP_OPENAT: u8 = 18;
    let Some(ring) = Ring::new() else { return };
    let hold = |dir: &File, name: &str| {
        let (name, flags) = (format!("{name}\0"), libc::O_PATH | libc::O_CLOEXEC);
        let held = ring.run(IORING_OP_OPENAT, dir, name.as_bytes(), flags);
        assert!(held > 0, "{held}");
        // SAFETY: the descriptor is new.
        unsafe { OwnedFd::from_raw_fd(held) }
    };
    reopen_renamed(&cluster!(mounts: 2), hold).unwrap();
}

#[test]
fn a_file_that_is_held_by_its_new_name_through_a_bind_mount_can_be_opened() {
    let cluster = cluster!(mounts: 2);
    let bind = |_: &File, name: &str| {
        let place = cluster.scratch(name);
        fs::write(&place, "").unwrap();
        mount_bind(cluster.mount(0).join(name), &place).unwrap();
        let held = hold(&place);
        shoal_mounts::detach(&place).unwrap();
        held.into()
    };
    reopen_renamed(&cluster, bind).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_held_without_being_opened_outlives_its_unlink_and_what_is_only_cached_does_not() {
    let cluster = cluster!(mounts: 2);
    let [fifo, ours, theirs, cached, draft] =
        ["fifo", "ours", "theirs", "cached", "draft"].map(|name| on_both(&cluster, name));
    mkfifo(&fifo[0], Mode::S_IRWXU).unwrap();
    [&ours, &theirs, &draft].iter().for_each(|file| fs::write(&file[0], "text").unwrap());
    let pipe = File::options().read(true).write(true).open(&fifo[0]).unwrap();
    let held = [pipe, hold(&ours[0]), hold(&theirs[0])];
    let own_fifo = cluster.mount(0).join("own fifo");
    mkfifo(&own_fifo, Mode::S_IRWXU).unwrap();
    let own_pipe = File::options().read(true).write(true).open(&own_fifo).unwrap();
    fs::remove_file(own_fifo).unwrap();
    // The first mount's kernel keeps it under its old name too.
    fs::rename(&draft[1], &cached[1]).unwrap();
    let unheld = FileId(fs::metadata(&cached[0]).unwrap().ino());
    chmod(&fifo[1], 0o600);
    [&fifo[1], &ours[0], &theirs[1], &cached[0]].iter().for_each(|it| fs::remove_file(it).unwrap());
    let [open, by_path] = ["open", "by path"].map(|name| {
        let [here, there] = on_both(&cluster, name);
        fs::create_dir(&there).unwrap();
        let held = if name == "open" { File::open(here).unwrap() } else { hold(&here) };
        xattr::set(&there, "user.label", b"kept").and(fs::remove_dir(&there)).unwrap();
        held
    });

    thread::sleep(READER_GRACE + Duration::from_secs(15));
    let (observer, runtime) = (cluster.client().await, tokio::runtime::Handle::current());
    let is_gone = |file| {
        tokio::task::block_in_place(|| runtime.block_on(observer.stat(&ROOT, file))).is_err()
    };
    eventually("the cached file is gone", 4 * READER_GRACE, || is_gone(unheld));

    let sizes = held.each_ref().map(|it| it.metadata().map(|it| (it.nlink(), it.len())).unwrap());
    assert_eq!(sizes, [(0, 0), (0, 4), (0, 4)]);
    let [fifo, ours, theirs] = held.each_ref().map(path_of);
    File::options().read(true).write(true).open(fifo).unwrap();
    assert_eq!(own_pipe.metadata().map(|it| (it.nlink(), it.len())).unwrap(), (0, 0));
    File::options().read(true).write(true).open(path_of(&own_pipe)).unwrap();
    assert_eq!(fs::read_to_string(ours).unwrap(), "text");
    assert_eq!(fs::read_to_string(theirs).unwrap(), "text");
    assert_eq!(held[0].metadata().unwrap().mode() & 0o777, 0o600);

    let [open, by_path] = [open, by_path].map(|it| xattr::get_deref(path_of(&it), "user.label"));
    assert_eq!(open.unwrap().unwrap(), b"kept");
    assert_eq!(by_path.unwrap().unwrap(), b"kept");
}

/// After `umount -l` a daemon has no mount left to remount.
#[test]
fn a_held_file_outlives_its_unlink_though_the_kernel_may_cache_or_the_daemon_cannot_remount() {
    let cluster = cluster!(mounts: 3);
    let _daemon = remount(&cluster, "kernel_cache=600");
    let held = [0, 1].map(|mount| {
        let [here, there] = [mount, 2].map(|it| cluster.mount(it).join("file"));
        fs::write(&there, "text").unwrap();
        let held = hold(&here);
        fs::remove_file(there).unwrap();
        held
    });
    run(Command::new("umount").arg("-l").arg(cluster.mount(1)));
    thread::sleep(READER_GRACE + Duration::from_secs(15));
    let [cached, detached] = held.each_ref().map(|it| fs::read_to_string(path_of(it)));
    assert_eq!(cached.unwrap(), "text");
    match tells_what_it_holds() {
        true => assert_eq!(detached.unwrap(), "text"),
        false => known_bug::always("unlinked-fifo", || {
            detached.map(drop).map_err(|error| error.to_string())
        }),
    }
}
