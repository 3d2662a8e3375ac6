//! `link` while its source or its target's directory is replaced.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use nix::fcntl::{AT_FDCWD, AtFlags};
use nix::sys::stat::{Mode, SFlag, mknod};
use nix::unistd::{AccessFlags, access, linkat};
use rustix::fs::inotify;
use shoal_testkit::{TestCluster, chmod, cluster, hold, known_bug, open, path_of};

use super::{beside_rivals, exchange};
use crate::posix::page_cache::beside;
use crate::posix::{on_both, spawn_until_in};

#[test]
fn a_link_finds_a_source_that_is_replaced_now_and_then() {
    let cluster = cluster!(mounts: 2);
    let [source, next, dir] = ["source", "next", "dir"].map(|it| on_both(&cluster, it));
    fs::write(&source[1], "old")
        .and(fs::write(&next[1], "new"))
        .and(fs::create_dir(&dir[1]))
        .unwrap();
    // A path of many steps keeps the call between its source's lookup and its end.
    let target = dir[0].join("../dir/".repeat(500)).join("link");
    for turn in 0..20 {
        thread::scope(|threads| {
            let linker = threads.spawn(|| fs::hard_link(&source[0], &target));
            thread::sleep(Duration::from_millis(turn));
            fs::rename(&next[1], &source[1]).unwrap();
            linker.join().unwrap().unwrap();
        });
        fs::remove_file(dir[1].join("link")).and(fs::write(&next[1], "new")).unwrap();
    }
}

#[test]
fn a_link_finds_a_source_that_is_replaced_without_a_pause() {
    let cluster = cluster!(mounts: 4);
    let source = cluster.mount(0).join("source");
    fs::write(&source, "").unwrap();
    let replace = |root: &Path, new: &str| {
        fs::write(root.join(new), "").and(fs::rename(root.join(new), root.join("source"))).unwrap();
    };
    beside_rivals(&cluster, replace, || {
        for _ in 0..20 {
            fs::hard_link(&source, cluster.mount(0).join(fastrand::u64(..).to_string())).unwrap();
        }
    });
}

#[test]
fn a_link_of_a_descriptor_never_takes_the_file_that_has_replaced_its_own() {
    let cluster = cluster!(mounts: 2);
    let [source, next, target] = ["source", "next", "target"].map(|it| on_both(&cluster, it));
    fs::write(&source[1], "").unwrap();
    for _ in 0..3 {
        let held = hold(&source[0]);
        fs::write(&next[1], "").and(fs::rename(&next[1], &source[1])).unwrap();
        let path = path_of(&held);
        let linked = linkat(AT_FDCWD, &path, AT_FDCWD, &target[0], AtFlags::AT_SYMLINK_FOLLOW);
        assert_eq!(linked, Err(nix::Error::ENOENT));
    }
}

#[test]
fn a_link_into_a_directory_that_keeps_being_replaced_is_never_stale() {
    let cluster = cluster!(mounts: 4);
    let [source, dir] = ["source", "dir"].map(|it| cluster.mount(0).join(it));
    fs::write(&source, "").and(fs::create_dir(&dir)).unwrap();
    let replace = |root: &Path, new: &str| {
        let new = root.join(new);
        fs::create_dir(&new).unwrap();
        exchange(&new, &root.join("dir")).unwrap();
        let _has_a_link = fs::remove_dir(new);
    };
    beside_rivals(&cluster, replace, || {
        // Many steps keep the call between the directory's lookup and its end.
        let target = dir.join("./".repeat(100));
        for _ in 0..10 {
            let linked = fs::hard_link(&source, target.join(fastrand::u64(..).to_string()));
            assert_ne!(linked.err().and_then(|it| it.raw_os_error()), Some(libc::ESTALE));
        }
    });
}

/// Links `dir/source` on the first mount. Each of the kernel's two tries finds the source, and is then held
/// up on its way to the target, in a paused mount. After `pause`, `meddle` runs with the number of the try.
fn link_with_both_tries_held_up(
    cluster: &TestCluster,
    pause: Duration,
    meddle: impl Fn(usize),
) -> io::Result<()> {
    let (root, gate) = (cluster.mount(0), cluster.scratch("gate"));
    symlink(&root, root.join("back")).unwrap();
    let lead_through = |mount| {
        let new = cluster.scratch("new");
        symlink(cluster.mount(mount).join("back"), &new)
            .and_then(|()| fs::rename(new, &gate))
            .unwrap();
        cluster.pause(&format!("mount{mount}"));
    };
    lead_through(1);
    let paths = (root.join("dir/source"), gate.join("link"));
    let linking = thread::spawn(move || fs::hard_link(paths.0, paths.1));
    for mount in [1, 2] {
        thread::sleep(pause);
        meddle(mount);
        if mount == 1 {
            lead_through(2);
        }
        cluster.resume(&format!("mount{mount}"));
    }
    linking.join().unwrap()
}

fn make_source_in(dir: &Path) {
    fs::create_dir(dir).and_then(|()| fs::write(dir.join("source"), "")).unwrap();
}

#[test]
fn a_link_whose_sources_directory_is_replaced_under_both_tries_is_not_stale() {
    let cluster = cluster!(mounts: 4);
    let dir = cluster.mount(3).join("dir");
    make_source_in(&dir);
    let linked = link_with_both_tries_held_up(&cluster, Duration::from_secs(1), |attempt| {
        fs::remove_dir_all(&dir).unwrap();
        if attempt == 1 {
            make_source_in(&dir);
        }
    });
    let failure = linked.err().and_then(|it| it.raw_os_error());
    assert!(matches!(failure, None | Some(libc::ENOENT)), "{failure:?}");
}

/// The kernel refuses an answer of another kind, though the link is made by then. On a busy machine a
/// short pause may end before the source is found.
#[test]
fn a_link_finds_a_source_that_keeps_changing_its_kind() {
    let link = |seconds| {
        let cluster = cluster!(mounts: 4);
        let [dir, new] = ["dir", "new"].map(|it| cluster.mount(3).join(it));
        make_source_in(&dir);
        let linked =
            link_with_both_tries_held_up(&cluster, Duration::from_secs(seconds), |attempt| {
                if attempt == 1 { fs::write(&new, "") } else { symlink("none", &new) }.unwrap();
                fs::rename(&new, dir.join("source")).unwrap();
            });
        linked.inspect_err(|error| {
            assert_eq!(error.raw_os_error(), Some(libc::ENOENT));
            assert!(cluster.mount(3).join("link").symlink_metadata().is_err());
        })
    };
    known_bug::always("link-misses-a-replaced-source", || {
        [1, 4, 16].into_iter().try_for_each(link).map_err(|error| format!("link: {error}"))
    });
}

/// Links `source` while its own mount renames files onto it that have a second name, and `bystander` is
/// given each of those files over and over.
fn link_beside_own_renames(bystander: impl Fn(&File) + Sync) {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|it| cluster.mount(it));
    let (source, dir, mut turns) = (here.join("source"), here.join("links"), 0u32..);
    let mut replace = || {
        let kept = there.join(turns.next().unwrap().to_string());
        fs::write(&kept, "").and_then(|()| fs::hard_link(&kept, there.join("new"))).unwrap();
        fs::rename(here.join("new"), &source).unwrap();
        Arc::new(hold(&source))
    };
    fs::create_dir(&dir).unwrap();
    let latest = Mutex::new(replace());
    let look = || {
        let held = latest.lock().unwrap().clone();
        bystander(&held);
    };
    let link = || {
        let began = Instant::now();
        for turn in (0u32..).take_while(|_| began.elapsed().as_secs() < 10) {
            fs::hard_link(&source, dir.join(turn.to_string())).unwrap();
        }
    };
    beside(|| *latest.lock().unwrap() = replace(), || beside(look, link));
}

#[test]
fn a_link_finds_a_source_that_its_own_mount_replaces_while_it_has_another_name() {
    link_beside_own_renames(|held| access(&path_of(held), AccessFlags::R_OK).unwrap());
}

#[test]
fn a_link_finds_such_a_source_though_a_stat_has_told_of_the_rename_before_it_returns() {
    link_beside_own_renames(|held| assert!(held.metadata().unwrap().nlink() > 0));
}

#[test]
fn a_watcher_hears_of_a_files_end_when_its_last_name_goes_and_no_sooner() {
    let cluster = cluster!(mounts: 1);
    for count in 1..=3 {
        let names = Vec::from_iter((0..count).map(|it| cluster.mount(0).join(it.to_string())));
        // Never opened, as the kernel holds a closed file until its release is answered.
        mknod(&names[0], SFlag::S_IFREG, Mode::S_IRWXU, 0).unwrap();
        names[1..].iter().for_each(|name| fs::hard_link(&names[0], name).unwrap());
        let watcher = inotify::init(inotify::CreateFlags::CLOEXEC).unwrap();
        inotify::add_watch(&watcher, &names[0], inotify::WatchFlags::DELETE_SELF).unwrap();
        let has_heard = || rustix::io::ioctl_fionread(&watcher).unwrap() > 0;
        for name in names {
            assert!(!has_heard(), "of {count} names");
            fs::remove_file(name).unwrap();
        }
        assert!(has_heard(), "of {count} names");
    }
}

/// A write out of a paused mount's page keeps the inode's lock, for which the `unlink` waits after its lookup.
#[test]
fn a_descriptor_can_be_linked_whose_file_another_mount_has_linked_in_the_midst_of_an_unlink() {
    let cluster = cluster!(mounts: 3);
    let [first, second, third] = ["first", "second", "third"].map(|it| on_both(&cluster, it));
    fs::write(&first[0], "text").unwrap();
    // Under `fs.protected_hardlinks` the kernel would ask anew for a plain file's attributes.
    chmod(&first[0], 0o4755);
    let held = open(&first[0]);
    fs::write(cluster.mount(1).join("page"), "x").unwrap();
    let page = File::open(cluster.mount(2).join("page")).unwrap();
    // SAFETY: nobody changes the file.
    let page = unsafe { memmap2::MmapOptions::new().map_copy_read_only(&page) }.unwrap();
    cluster.pause("mount2");
    thread::scope(|threads| {
        spawn_until_in(threads, "filemap_fault", || held.write_all_at(&page, 0).unwrap());
        spawn_until_in(threads, "vfs_unlink", || fs::remove_file(&first[0]).unwrap());
        fs::hard_link(&first[1], &second[1]).unwrap();
        cluster.resume("mount2");
    });
    let linked = linkat(&held, "", AT_FDCWD, &third[0], AtFlags::AT_EMPTY_PATH);
    known_bug::always("link-count-falls-to-zero", || linked.map_err(|it| format!("link: {it}")));
}
