//! Threads of one mount that wait their turn to change one directory.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use nix::unistd::gettid;
use shoal_testkit::{TestCluster, cluster, eventually};

use crate::library::Counts;

#[tokio::test(flavor = "multi_thread")]
async fn the_names_of_queued_mkdirs_are_looked_up_while_they_wait() {
    expect_lookups_ahead("mkdir", fs::create_dir).await;
}

/// On a busy machine each thread would end before the next began, so the mount stands still until all wait for it.
fn start_together(
    cluster: &TestCluster,
    paths: impl Iterator<Item = PathBuf>,
    make: fn(PathBuf) -> io::Result<()>,
) -> Vec<JoinHandle<io::Result<()>>> {
    cluster.pause("mount0");
    let (begun, threads) = mpsc::channel();
    let ranks = Vec::from_iter(paths.map(|path| {
        let begun = begun.clone();
        thread::spawn(move || {
            begun.send(gettid()).unwrap();
            make(path)
        })
    }));
    for thread in threads.iter().take(ranks.len()) {
        let stack = || fs::read_to_string(format!("/proc/{thread}/stack")).unwrap();
        let is_walking = || ["fuse_", "link_path_walk"].iter().any(|it| stack().contains(it));
        eventually("it waits for the mount", Duration::from_secs(60), is_walking);
    }
    cluster.resume("mount0");
    ranks
}

/// At most 10 of 100 calls may make a lookup in their turn. Lookups that are made ahead can share a request.
async fn expect_lookups_ahead(verb: &str, make: fn(PathBuf) -> io::Result<()>) {
    let cluster = cluster!(mounts: 1);
    let observer = cluster.client().await;
    // A machine too busy to let us count in the middle of a round gets another.
    for round in 0..100 {
        let dir = cluster.mount(0).join(round.to_string());
        fs::create_dir(&dir).unwrap();
        let before = Counts::take(&observer).await;
        let count = async |verb| Counts::take(&observer).await.since(&before).0.remove(verb);
        let paths = (0..100).map(|rank| dir.join(rank.to_string()));
        let ranks = start_together(&cluster, paths, make);
        let mut lead = 0;
        while !ranks.iter().all(|rank| rank.is_finished()) {
            // Creates are counted later, so the difference is never too large.
            let (lookups, creates) = (count("lookup").await, count(verb).await);
            lead = lead.max(lookups.unwrap_or(0).saturating_sub(creates.unwrap_or(0)));
        }
        assert!(ranks.into_iter().all(|rank| rank.join().unwrap().is_ok()));
        let all = count("lookup").await.unwrap_or(0);
        if (1..=lead + 10).contains(&all) {
            return;
        }
    }
    panic!("each lookup waited for the create before it");
}

/// The kernel walks a path again only once.
#[tokio::test(flavor = "multi_thread")]
async fn an_open_follows_a_symlink_from_one_directory_of_new_files_into_another() {
    let cluster = cluster!(mounts: 2);
    let (here, there) = (cluster.mount(0), cluster.mount(1));
    fs::create_dir(there.join("dir")).unwrap();
    fs::write(there.join("dir/target"), "older").unwrap();
    symlink("dir/target", there.join("link")).unwrap();
    for name in ["new", "dir/new", "link"] {
        fs::write(here.join(name), "new").unwrap();
    }
    assert_eq!(fs::read(there.join("dir/target")).unwrap(), b"new");
}

/// The first mount has heard of none of these names, and does not look them up.
#[tokio::test(flavor = "multi_thread")]
async fn an_exclusive_create_finds_out_by_itself_that_a_name_is_taken() {
    let cluster = cluster!(mounts: 2);
    let (observer, here, there) = (cluster.client().await, cluster.mount(0), cluster.mount(1));
    fs::write(there.join("file"), "text").unwrap();
    fs::create_dir(there.join("dir")).unwrap();
    symlink("nowhere", there.join("symlink")).unwrap();
    let (before, names) = (Counts::take(&observer).await, ["file", "dir", "symlink"]);
    for name in names {
        let refusal = File::create_new(here.join(name)).unwrap_err();
        assert_eq!(refusal.kind(), ErrorKind::AlreadyExists, "{name}");
    }
    assert_eq!(Counts::take(&observer).await.since(&before).0.get("create"), Some(&3));
    assert!(names.iter().all(|name| here.join(name).symlink_metadata().is_ok()));
    assert_eq!(fs::read(here.join("file")).unwrap(), b"text");
    assert!(!there.join("nowhere").exists());
}
