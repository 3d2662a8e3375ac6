//! `link` while its source or its target's directory is replaced.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use nix::fcntl::{AT_FDCWD, AtFlags};
use nix::unistd::linkat;
use shoal_testkit::{cluster, hold, known_bug, path_of};

use super::{beside_rivals, exchange};
use crate::posix::on_both;
use crate::posix::page_cache::beside;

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

/// Each of the kernel's two tries finds the source, and is then held up on its way to the target, in a paused mount.
#[test]
fn a_link_whose_sources_directory_is_replaced_under_both_tries_is_not_stale() {
    let cluster = cluster!(mounts: 4);
    let (root, gate) = (cluster.mount(0), cluster.scratch("gate"));
    let dir = cluster.mount(3).join("dir");
    let make = || fs::create_dir(&dir).and_then(|()| fs::write(dir.join("source"), "")).unwrap();
    make();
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
        thread::sleep(Duration::from_secs(1));
        fs::remove_dir_all(&dir).unwrap();
        if mount == 1 {
            make();
            lead_through(2);
        }
        cluster.resume(&format!("mount{mount}"));
    }
    let failure = linking.join().unwrap().err().and_then(|it| it.raw_os_error());
    assert!(matches!(failure, None | Some(libc::ENOENT)), "{failure:?}");
}

/// The kernel refuses an answer of another kind, though the link is made by then.
#[test]
fn a_link_finds_a_source_that_keeps_changing_its_kind() {
    let cluster = cluster!(mounts: 4);
    let source = cluster.mount(0).join("source");
    fs::write(&source, "").unwrap();
    let replace = |root: &Path, new: &str| {
        let new = root.join(new);
        if fastrand::bool() { symlink("none", &new) } else { fs::write(&new, "") }.unwrap();
        fs::rename(new, root.join("source")).unwrap();
    };
    let absent = AtomicUsize::new(0);
    beside_rivals(&cluster, replace, || {
        for _ in 0..20 {
            if let Err(error) =
                fs::hard_link(&source, cluster.mount(0).join(fastrand::u64(..).to_string()))
            {
                assert_eq!(error.raw_os_error(), Some(libc::ENOENT));
                absent.fetch_add(1, Relaxed);
            }
        }
    });
    known_bug::sometimes("link-misses-a-replaced-source", || match absent.into_inner() {
        0 => Ok(()),
        absent => Err(format!("{absent} of 40 links gave ENOENT")),
    });
}

#[test]
fn a_link_finds_a_source_that_its_own_mount_replaces_while_it_has_another_name() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|it| cluster.mount(it));
    let (source, dir, mut turns) = (here.join("source"), here.join("links"), 0u32..);
    let mut replace = || {
        let kept = there.join(turns.next().unwrap().to_string());
        fs::write(&kept, "").and_then(|()| fs::hard_link(&kept, there.join("new"))).unwrap();
        fs::rename(here.join("new"), &source).unwrap();
    };
    fs::create_dir(&dir).unwrap();
    replace();
    beside(replace, || {
        let began = std::time::Instant::now();
        let mut turns = (0u32..).take_while(|_| began.elapsed().as_secs() < 10);
        let linked = turns.try_for_each(|it| fs::hard_link(&source, dir.join(it.to_string())));
        known_bug::sometimes("link-beside-its-own-nodes-rename", || {
            linked.map_err(|error| format!("link: {error}"))
        });
    });
}
