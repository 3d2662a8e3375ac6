//! What makes a request cheap must cost no other caller, and change no answer.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use procfs::process::Process;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_getcpu, sched_setaffinity};
use shoal_testkit::{TestCluster, cluster, eventually, run};

use super::{on_both, remount};
use crate::library::Counts;

const PATIENCE: Duration = Duration::from_secs(60);

fn confined_threads(cluster: &TestCluster) -> Vec<CpuSet> {
    confined_threads_of(cluster.local().pid(cluster.node("mount0")).unwrap() as i32)
}

/// The cores of each of the daemon's threads that is not scheduled as its first one is.
fn confined_threads_of(daemon: i32) -> Vec<CpuSet> {
    let cores = |thread| sched_getaffinity(Pid::from_raw(thread)).ok();
    let threads = Process::new(daemon).unwrap().tasks().unwrap().flatten();
    let threads = threads.filter_map(|it| Some((cores(it.tid)?, it.stat().ok()?.policy?)));
    let usual = (cores(daemon).unwrap(), libc::SCHED_OTHER as u32);
    threads.filter(|it| *it != usual).map(|(cores, _)| cores).collect()
}

#[test]
fn the_daemon_follows_a_lone_caller_to_its_core_and_leaves_when_the_calls_end() {
    let cluster = cluster!(mounts: 1);
    let (mut core, is_seen, began) = (CpuSet::new(), AtomicBool::new(false), Instant::now());
    core.set(sched_getcpu());
    thread::scope(|threads| {
        threads.spawn(|| {
            sched_setaffinity(None, &core).unwrap();
            while !is_seen.load(SeqCst) && began.elapsed() < PATIENCE {
                assert!(cluster.mount(0).is_dir());
            }
        });
        eventually("it has come", PATIENCE, || confined_threads(&cluster).contains(&core));
        is_seen.store(true, SeqCst);
    });
    eventually("it has left", PATIENCE, || confined_threads(&cluster).is_empty());
}

#[test]
fn no_thread_that_has_answered_a_lone_caller_stays_confined_and_the_caller_keeps_its_own_cores() {
    let cluster = cluster!(mounts: 1);
    let (own, is_seen, began) =
        (sched_getaffinity(None).unwrap(), AtomicBool::new(false), Instant::now());
    let mut core = CpuSet::new();
    core.set(sched_getcpu());
    let look_up_until_seen = || {
        let mut names = (0..).take_while(|_| !is_seen.load(SeqCst) && began.elapsed() < PATIENCE);
        assert!(
            names.all(|name| (0..50).all(|_| !cluster.mount(0).join(name.to_string()).exists()))
        );
    };
    for cores in [core, own] {
        is_seen.store(false, SeqCst);
        thread::scope(|threads| {
            threads.spawn(|| {
                sched_setaffinity(None, &cores).unwrap();
                look_up_until_seen();
                assert!(sched_getaffinity(None).unwrap() == cores);
            });
            eventually("it has come", PATIENCE, || !confined_threads(&cluster).is_empty());
            is_seen.store(true, SeqCst);
        });
        eventually("they have left", PATIENCE, || confined_threads(&cluster).is_empty());
    }
}

/// `execve` closes descriptors under a lock that most of its thread's files in `/proc` wait for.
#[test]
fn a_lone_caller_may_exec_with_files_open_and_leaves_no_thread_on_its_core() {
    let cluster = cluster!(mounts: 1);
    let script = "import os, sys\n\
        for name in range(20): os.write(os.open(str(name), os.O_CREAT | os.O_RDWR), b'text')\n\
        if sys.argv[1]: os.execv(sys.executable, [*sys.orig_argv[:-1], sys.argv[1][1:]])";
    let mut python = Command::new("timeout");
    run(python.args(["60", "python3", "-Sc", script, "xxxxxxxx"]).current_dir(cluster.mount(0)));
    assert_eq!(fs::read(cluster.mount(0).join("19")).unwrap(), b"text");
    eventually("it has left", PATIENCE, || confined_threads(&cluster).is_empty());
}

/// If it waited for that lock, nobody would answer the closes.
#[test]
fn a_mounts_only_reader_follows_no_caller() {
    let cluster = cluster!(mounts: 1);
    let daemon = remount(&cluster, "threads=1");
    for _ in 0..100 {
        assert!((0..100).all(|_| cluster.mount(0).is_dir()));
        assert_eq!(confined_threads_of(daemon.0.id() as i32), []);
    }
}

/// In the midst of an `open`, an overlay asks for all attributes of what it copies up.
#[test]
fn an_overlay_copies_up_a_directorys_true_times() {
    let cluster = cluster!(mounts: 2);
    let ([lower, there], top) = (on_both(&cluster, "lower"), cluster.scratch("overlay"));
    fs::create_dir_all(there.join("dir")).and(fs::create_dir_all(&top)).unwrap();
    fs::write(there.join("dir/file"), "text").unwrap();
    let time = UNIX_EPOCH + Duration::from_secs(1_234_567_890);
    File::open(there.join("dir")).unwrap().set_modified(time).unwrap();
    let script = r#"mount -t tmpfs none "$1" && cd "$1" && mkdir upper work all &&
        mount -t overlay -o "lowerdir=$0,upperdir=upper,workdir=work" none all &&
        truncate --no-create --size 1 all/dir/file && stat -c %Y upper/dir"#;
    let shown =
        run(Command::new("unshare").args(["--mount", "sh", "-c", script]).args([lower, top]));
    assert_eq!(shown.trim(), "1234567890");
}

#[test]
fn a_directory_that_many_paths_lead_through_shows_each_change_at_once() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "dir");
    fs::create_dir(&there).unwrap();
    for links in 3..8 {
        assert!((0..100).all(|_| !here.join("absent").exists()));
        fs::create_dir(there.join(links.to_string())).unwrap();
        assert_eq!(here.metadata().unwrap().nlink(), links);
    }
}

/// Only with the directory's attributes cached can a step be answered without a look at its thread's stack.
#[tokio::test(flavor = "multi_thread")]
async fn a_thread_that_keeps_walking_through_a_directory_gets_the_lock_on_its_attributes() {
    let cluster = cluster!(mounts: 2);
    let (observer, [here, there]) = (cluster.client().await, on_both(&cluster, "dir"));
    fs::create_dir(&there).unwrap();
    let (before, began) = (Counts::take(&observer).await, Instant::now());
    for name in 0.. {
        assert!((0..500).all(|_| !here.join("absent").exists()));
        fs::write(there.join(name.to_string()), "").unwrap();
        if Counts::take(&observer).await.since(&before).0.contains_key("recall") {
            break;
        }
        assert!(began.elapsed() < PATIENCE, "no create has had to recall it");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn ranks_that_each_walk_through_a_directory_a_few_times_never_fetch_its_attributes() {
    let cluster = cluster!(mounts: 2);
    let (observer, [here, there]) = (cluster.client().await, on_both(&cluster, "dir"));
    fs::create_dir(&there).unwrap();
    thread::scope(|ranks| {
        for _ in 0..128 {
            ranks.spawn(|| assert!((0..5).all(|_| !here.join("absent").exists())));
        }
    });
    let before = Counts::take(&observer).await;
    fs::write(there.join("new"), "").unwrap();
    assert_eq!(Counts::take(&observer).await.since(&before).0.get("recall"), None);
}
