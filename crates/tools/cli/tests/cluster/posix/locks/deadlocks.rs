//! `EDEADLK` for processes that wait for each other, and for no others.

use std::fs::{self, File};
use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use libc::{F_RDLCK, F_UNLCK, F_WRLCK};
use nix::errno::Errno;
use nix::fcntl::FcntlArg::{self, F_OFD_SETLKW, F_SETLKW};
use nix::fcntl::fcntl;
use shoal_testkit::{Role, TestCluster, cluster, open};

use super::range;
use crate::posix::with_own_descriptors;

/// Time for several reports of a wait.
const LONG_WAIT: Duration = Duration::from_secs(2);

fn set(file: &File, kind: i32) -> nix::Result<()> {
    fcntl(file, F_SETLKW(&range(kind, 0, 1))).map(drop)
}

/// Runs `story` as one lock owner on each of `mounts`. Each is given its number, a file for each owner,
/// in directories of their own, and a barrier for all. Returns how many were told of a deadlock.
fn deadlocks_among(
    cluster: &TestCluster,
    mounts: &[usize],
    story: impl Fn(usize, &[File], &Barrier) -> nix::Result<()> + Sync,
) -> usize {
    let dirs = Vec::from_iter(mounts.iter().map(|_| fastrand::u64(..).to_string()));
    dirs.iter().for_each(|dir| fs::create_dir(cluster.mount(0).join(dir)).unwrap());
    let (all, told) = (Barrier::new(mounts.len()), AtomicUsize::new(0));
    let process = &|number: usize| {
        let root = cluster.mount(mounts[number]);
        let files = Vec::from_iter(dirs.iter().map(|dir| open(root.join(dir).join("file"))));
        match story(number, &files, &all) {
            Err(Errno::EDEADLK) => _ = told.fetch_add(1, Relaxed),
            ended => ended.unwrap(),
        }
    };
    cluster.allow(Duration::from_secs(120));
    thread::scope(|threads| {
        for number in 0..mounts.len() {
            threads.spawn(move || with_own_descriptors(|| process(number)));
        }
    });
    told.into_inner()
}

fn ring(number: usize, files: &[File], all: &Barrier) -> nix::Result<()> {
    set(&files[number], F_WRLCK).unwrap();
    all.wait();
    set(&files[(number + 1) % files.len()], F_WRLCK)
}

#[test]
fn one_of_two_that_wait_for_each_others_range_is_told_of_the_deadlock() {
    let cluster = cluster!(mounts: 2);
    let upgrade = |_, files: &[File], all: &Barrier| {
        set(&files[0], F_RDLCK).unwrap();
        all.wait();
        set(&files[0], F_WRLCK)
    };
    for mounts in [[0, 0], [0, 1]] {
        assert_eq!(deadlocks_among(&cluster, &mounts, ring), 1, "{mounts:?}");
        assert_eq!(deadlocks_among(&cluster, &mounts, upgrade), 1, "{mounts:?}");
    }
}

#[test]
fn one_of_a_long_ring_is_told_of_the_deadlock_whichever_server_dies() {
    let cluster = cluster!(mounts: 3);
    for server in cluster.names(Role::Meta) {
        let story = |number, files: &[File], all: &Barrier| {
            thread::scope(|threads| {
                if all.wait().is_leader() {
                    threads.spawn(|| {
                        thread::sleep(LONG_WAIT / 4);
                        cluster.kill(server);
                    });
                }
                ring(number, files, all)
            })
        };
        assert_eq!(deadlocks_among(&cluster, &[0, 1, 2].repeat(4), story), 1, "{server}");
        cluster.up();
    }
}

/// The detector still has the first one's wait for the second when the second waits for the first.
#[test]
fn two_that_wait_for_each_other_by_turns_are_in_no_deadlock() {
    let take_turns = |number: usize, files: &[File], _: &Barrier| {
        fcntl(&files[0], F_SETLKW(&range(F_WRLCK, number as i64, 1)))?;
        (0..2).try_for_each(|_| {
            set(&files[1], F_WRLCK)?;
            thread::sleep(LONG_WAIT);
            set(&files[1], F_UNLCK).map(|()| thread::sleep(LONG_WAIT / 10))
        })
    };
    assert_eq!(deadlocks_among(&cluster!(mounts: 2), &[0, 1], take_turns), 0);
}

/// Two owners on `mounts` wait for each other's byte, until another thread of each lets go after `time`.
fn deadlocks_in_a_cross(
    cluster: &TestCluster,
    mounts: [usize; 2],
    command: fn(&libc::flock) -> FcntlArg<'_>,
    time: Duration,
) -> usize {
    deadlocks_among(cluster, &mounts, |number, files, all| {
        // One open file must both hold and wait, or there is no cycle.
        let set = |byte, kind| fcntl(&files[0], command(&range(kind, byte as i64, 1))).map(drop);
        set(number, F_WRLCK).unwrap();
        all.wait();
        thread::scope(|threads| {
            let waiter = threads.spawn(|| set(1 - number, F_WRLCK));
            thread::sleep(time);
            set(number, F_UNLCK).and(waiter.join().unwrap())
        })
    })
}

#[test]
fn open_files_that_wait_for_each_other_are_in_no_deadlock() {
    let cluster = cluster!(mounts: 2);
    assert_eq!(deadlocks_in_a_cross(&cluster, [0, 1], |it| F_OFD_SETLKW(it), 2 * LONG_WAIT), 0);
}
