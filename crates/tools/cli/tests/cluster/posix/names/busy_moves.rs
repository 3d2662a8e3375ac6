//! A directory that another mount moves while calls on this one queue for the kernel's locks.

use std::fs::{self, DirEntry, File};
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;
use shoal_proto::FileId;
use shoal_proto::timeouts::{LEASE, WATCHER_LIMIT};
use shoal_testkit::{Role, TestCluster, cluster, eventually, hold, path_of, run};

use super::moves::idle_in;
use crate::posix::Daemon;

const RANKS: usize = 20;

/// Stops the ranks when it is dropped, so also when an assertion fails.
struct Ending<'a>(&'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// Each rank does `chore` over and over, given the first mount's root, its own number and the turn's.
fn follow_moves_beside(chore: fn(&Path, usize, usize)) {
    let cluster = cluster!(mounts: 2);
    let [here, there] = &[0, 1].map(|it| cluster.mount(it));
    for dir in ["runs/0", "runs/1", "runs/2", "done", "drafts", "results"] {
        fs::create_dir_all(there.join(dir)).unwrap();
    }
    fs::write(there.join("done/marker"), "").unwrap();
    let jobs = ["0", "1", "2"].map(|name| (name, hold(&here.join("runs").join(name))));
    let (is_over, all_at_work) = (&AtomicBool::new(false), &Barrier::new(RANKS + 1));
    thread::scope(|threads| {
        for rank in 0..RANKS {
            threads.spawn(move || {
                all_at_work.wait();
                let turns = (0..).take_while(|_| !is_over.load(Relaxed));
                turns.for_each(|turn| chore(here, rank, turn));
            });
        }
        let _ends = Ending(is_over);
        all_at_work.wait();
        // Until the queue has formed.
        (0..3).for_each(|turn| chore(here, RANKS, turn));
        let followed = jobs.iter().try_for_each(|(name, held)| {
            fs::rename(there.join("runs").join(name), there.join("done").join(name))?;
            fs::metadata(path_of(held).join("../marker")).map(drop)
        });
        followed.unwrap();
    });
}

#[test]
fn a_directory_follows_its_move_while_creates_queue_for_its_old_parent() {
    follow_moves_beside(|root, rank, turn| {
        File::create(root.join(format!("runs/{rank}.{turn}"))).unwrap();
    });
}

#[test]
fn a_directory_follows_its_move_while_renames_between_other_directories_queue() {
    follow_moves_beside(|root, rank, turn| {
        let place = |turn: usize| root.join(["drafts", "results"][turn % 2]).join(rank.to_string());
        if turn == 0 {
            File::create(place(0)).unwrap();
        }
        fs::rename(place(turn), place(turn + 1)).unwrap();
    });
}

/// Two servers without which a shard is down, but not the root's. Then four new directories in `root` that are
/// on the root's shard, and one that is on that other.
fn dirs_beside_a_doomed_shard(cluster: &TestCluster, root: &Path) -> (Vec<String>, [String; 5]) {
    let status = cluster.json("status");
    let members = |shard: usize| status["shards"][shard]["members"].as_array().unwrap();
    let outsiders =
        |shard| Vec::from_iter(members(shard).iter().filter(|it| !members(0).contains(it)));
    let doomed = (1..).find(|shard| outsiders(*shard).len() == 2).unwrap();
    let majority = outsiders(doomed).into_iter().map(|it| it.as_str().unwrap().to_owned());
    let mut dirs =
        (0u32..).map(|it| it.to_string()).inspect(|it| fs::create_dir(root.join(it)).unwrap());
    let home = |dir: &str| FileId(fs::metadata(root.join(dir)).unwrap().ino()).shard();
    let on = |shard| dirs.find(|it| usize::from(home(it).0) == shard).unwrap();
    (majority.collect(), [0, 0, 0, 0, doomed].map(on))
}

/// A rename that needs a shard that is down keeps the kernel's rename lock, so the move is refused.
#[test]
fn walks_through_the_old_parent_go_on_while_a_shard_that_is_down_keeps_a_move_from_its_lock() {
    let cluster = cluster!(meta: 6, mounts: 2);
    let [here, there] = &[0, 1].map(|it| cluster.mount(it));
    let (majority, [job, done, from, to, far]) = dirs_beside_a_doomed_shard(&cluster, here);
    let held = hold(&here.join(&job));
    // The inode stays on the doomed shard, which the rename first needs when it has the lock.
    let [born, file, target] = [far, from, to].map(|dir| here.join(dir).join("file"));
    fs::write(&born, "").and_then(|()| fs::rename(&born, &file)).unwrap();
    majority.iter().for_each(|server| cluster.pause(server));
    let (was_refused, quickest) = thread::scope(|threads| {
        threads.spawn(|| fs::rename(&file, &target));
        thread::sleep(Duration::from_secs(3));
        fs::rename(there.join(&job), there.join(&done).join("job")).unwrap();
        let follower = threads.spawn(|| fs::metadata(path_of(&held).join("..")));
        thread::sleep(Duration::from_secs(2));
        let was_refused = !follower.is_finished();
        let walk =
            |began: Instant| fs::metadata(here.join(&done)).map(|_| began.elapsed()).unwrap();
        let quickest = (0..2).map(|_| walk(Instant::now())).min().unwrap();
        majority.iter().for_each(|server| cluster.resume(server));
        (was_refused, quickest)
    });
    assert!(was_refused, "the rename has not kept the move from its lock");
    assert!(quickest < Duration::from_secs(3), "each walk has waited out the gate's limit");
}

/// Holds up each sync of a metadata server's log, and nothing else that the server does.
fn delay_syncs(cluster: &TestCluster, server: &str, by: Duration) -> Daemon {
    let pid = cluster.local().pid(cluster.node(server)).unwrap();
    let mut tasks = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let status = |task: &DirEntry| fs::read_to_string(task.path().join("status"));
    let log = tasks.find(|it| status(it).is_ok_and(|it| it.starts_with("Name:\tlog\n"))).unwrap();
    let mut strace = Command::new("strace");
    strace.args(["-qq", "-o", "/dev/null", "--trace=fdatasync", "-p"]).arg(log.file_name());
    strace.arg(format!("--inject=fdatasync:delay_enter={}ms", by.as_millis()));
    let strace = Daemon(strace.spawn().unwrap());
    let is_traced = || !status(&log).unwrap().contains("TracerPid:\t0\n");
    eventually("the log's thread is traced", Duration::from_secs(60), is_traced);
    strace
}

/// Each new symlink keeps the parent's lock for a slow sync. So the queue takes so many `leases` to pass, though no call
/// is slow. Returns the working directory that a program is told when the rename returns, and how long that took.
fn rename_behind_a_queue(
    cluster: &TestCluster,
    leases: u32,
    meanwhile: impl FnOnce() + Send,
) -> (PathBuf, Duration) {
    const QUEUE: u32 = 50;
    let [here, there] = &[0, 1].map(|it| cluster.mount(it));
    ["runs/job", "done"].iter().for_each(|it| fs::create_dir_all(there.join(it)).unwrap());
    let (_idle, link) = idle_in(&here.join("runs/job"));
    let slow_down = |server| delay_syncs(cluster, server, leases * LEASE / QUEUE);
    let brakes = Vec::from_iter(cluster.names(Role::Meta).into_iter().map(slow_down));
    let (is_over, all_at_work) = (&AtomicBool::new(false), &Barrier::new(QUEUE as usize + 1));
    let (told, took) = thread::scope(|threads| {
        for rank in 0..QUEUE {
            threads.spawn(move || {
                all_at_work.wait();
                for turn in (0..).take_while(|_| !is_over.load(Relaxed)) {
                    symlink("job", here.join(format!("runs/{rank}.{turn}"))).unwrap();
                }
            });
        }
        let ends = Ending(is_over);
        all_at_work.wait();
        let has_begun = || fs::read_dir(there.join("runs")).unwrap().count() > 5;
        eventually("the queue has formed", Duration::from_secs(60), has_begun);
        threads.spawn(meanwhile);
        let began = Instant::now();
        let renamed = fs::rename(there.join("runs/job"), there.join("done/job"));
        let told = renamed.and_then(|()| fs::read_link(&link));
        let took = began.elapsed();
        drop((ends, brakes));
        (told, took)
    });
    (told.unwrap(), took)
}

#[test]
fn getcwd_is_right_when_a_rename_returns_though_a_long_queue_for_the_old_parent_had_to_pass() {
    let cluster = cluster!(meta: 3, mounts: 2);
    let (told, took) = rename_behind_a_queue(&cluster, 6, || ());
    assert_eq!(told, cluster.mount(0).join("done/job"), "after a rename of {took:?}");
    assert!(took > 4 * LEASE, "the queue has passed in {took:?}, which tests no long wait");
}

#[test]
fn getcwd_is_right_when_a_rename_returns_though_the_directorys_shard_has_changed_its_leader() {
    let cluster = cluster!(meta: 3, mounts: 2);
    let kill_leader = || {
        let mut spread = Value::Null;
        eventually("the rename has taken effect", Duration::from_secs(60), || {
            let output = cluster.shoal("getdirstripe --json /done/job").output().unwrap();
            serde_json::from_slice(&output.stdout).map(|it| spread = it).is_ok()
        });
        let home = spread["stripes"][0]["shard"].as_u64().unwrap() as usize;
        cluster.kill(cluster.json("status")["shards"][home]["leader"].as_str().unwrap());
    };
    let (told, took) = rename_behind_a_queue(&cluster, 20, kill_leader);
    assert_eq!(told, cluster.mount(0).join("done/job"), "after a rename of {took:?}");
}

/// One move needs a shard that is away, and the other waits for its turn behind that one. The kernel tries a walk
/// again after one `ESTALE`, so the shard stays away for twice as long as the kernel may refuse a move.
#[test]
fn steps_out_of_moved_directories_wait_for_a_shard_that_is_away_for_long() {
    let cluster = cluster!(meta: 6, mounts: 2);
    let there = cluster.mount(1);
    let (majority, [first, second, near, _, far]) = dirs_beside_a_doomed_shard(&cluster, &there);
    let held = [(first, far), (second, near)].map(|(job, parent)| {
        let held = hold(&cluster.mount(0).join(&job));
        fs::write(there.join(&parent).join("marker"), "").unwrap();
        fs::rename(there.join(job), there.join(parent).join("job")).unwrap();
        held
    });
    majority.iter().for_each(|server| cluster.pause(server));
    thread::scope(|threads| {
        let followers = held.each_ref().map(|held| {
            thread::sleep(Duration::from_secs(1));
            threads.spawn(|| fs::metadata(path_of(held).join("../marker")))
        });
        thread::sleep(Duration::from_secs(22));
        majority.iter().for_each(|server| cluster.resume(server));
        followers.into_iter().try_for_each(|it| it.join().unwrap().map(drop)).unwrap();
    });
}

/// Each mount moves the other's working directory at the same moment, by `change`. Each call holds kernel locks that
/// its node needs to follow the other's. Tells how many looks just after the call found the old place.
fn cross(cluster: &TestCluster, change: fn(&Path, &Path) -> io::Result<()>) -> usize {
    const TURNS: usize = 10;
    let roots = &[0, 1].map(|it| cluster.mount(it));
    let (top, together) = (cluster.mount(0).read_dir().unwrap().count(), &Barrier::new(2));
    let place = |parent: &str, mount: usize, turn: usize| format!("{top}/{parent}/{mount}.{turn}");
    fs::create_dir_all(roots[0].join(format!("{top}/done"))).unwrap();
    let mut late = 0;
    for turn in 0..TURNS {
        let idle = [0, 1].map(|mount| {
            let dir = roots[mount].join(place("running", mount, turn));
            fs::create_dir_all(&dir).unwrap();
            (idle_in(&dir), dir)
        });
        late += thread::scope(|threads| {
            let movers = [(0, 1), (1, 0)].map(|(mover, other)| {
                let ((_, link), old) = &idle[other];
                let [from, to] =
                    ["running", "done"].map(|it| roots[mover].join(place(it, other, turn)));
                threads.spawn(move || {
                    together.wait();
                    change(&from, &to).unwrap();
                    fs::read_link(link).unwrap() == *old
                })
            });
            movers.into_iter().map(|it| usize::from(it.join().unwrap())).sum::<usize>()
        });
    }
    late
}

#[test]
fn getcwd_is_right_at_once_on_two_mounts_that_move_or_remove_each_others_working_directories() {
    let cluster = cluster!(mounts: 2);
    let late = [
        cross(&cluster, |from, to| fs::rename(from, to)),
        cross(&cluster, |from, to| fs::create_dir(to).and_then(|()| fs::rename(from, to))),
        cross(&cluster, |from, _| fs::remove_dir(from)),
    ];
    assert_eq!(late, [0; 3]);
}

/// Makes `call` while the turn is with a move whose watcher is paused. It is sent back, and walks its path again.
fn behind_a_move<T>(cluster: &TestCluster, call: impl FnOnce() -> T) -> T {
    let [here, there, slow] = &[0, 1, 2].map(|it| cluster.mount(it));
    fs::create_dir_all(slow.join("moves/from")).unwrap();
    let _watcher = idle_in(&slow.join("moves/from"));
    cluster.pause("mount2");
    let outcome = thread::scope(|threads| {
        threads.spawn(|| fs::rename(there.join("moves/from"), there.join("moves/to")).unwrap());
        eventually("it has moved", Duration::from_secs(60), || here.join("moves/to").exists());
        call()
    });
    cluster.resume("mount2");
    fs::remove_dir(there.join("moves/to")).unwrap();
    outcome
}

#[test]
fn a_removal_that_waits_for_its_turn_detaches_no_mount_below_its_directory_or_its_path() {
    let cluster = cluster!(mounts: 3);
    let [here, there] = &[0, 1].map(|it| cluster.mount(it));
    let below = &here.join("job/input");
    fs::create_dir_all(below).unwrap();
    fs::create_dir(here.join("job/job")).unwrap();
    let bare = below.metadata().unwrap().dev();
    run(Command::new("mount").args(["-t", "tmpfs", "none"]).arg(below));
    let _idle = [here, there].map(|it| idle_in(&it.join("job/job")));
    let outcomes = ["job", "job/job"].map(|name| {
        let removed = behind_a_move(&cluster, || fs::remove_dir(here.join(name)));
        (removed.map_err(|it| it.kind()), below.metadata().unwrap().dev() != bare)
    });
    let _unless_detached = Command::new("umount").arg(below).output();
    assert_eq!(outcomes, [(Err(io::ErrorKind::DirectoryNotEmpty), true), (Ok(()), true)]);
}

#[test]
fn a_rename_that_waits_for_its_turn_detaches_no_empty_parent_of_its_targets_name() {
    let cluster = cluster!(mounts: 3);
    let [here, there] = &[0, 1].map(|it| cluster.mount(it));
    let (source, parent) = (here.join("in/job"), here.join("out/job"));
    fs::create_dir_all(&source).and(fs::create_dir_all(&parent)).unwrap();
    let ((_worker, link), _watcher) = (idle_in(&parent), idle_in(&there.join("in/job")));
    let works_in = behind_a_move(&cluster, || {
        fs::rename(&source, parent.join("job")).unwrap();
        fs::read_link(&link).unwrap()
    });
    assert_eq!(works_in, parent);
}

#[test]
fn a_rename_that_waits_for_its_turn_is_not_stale_though_its_target_comes_and_goes() {
    let cluster = cluster!(mounts: 3);
    let [here, there] = &[0, 1].map(|it| cluster.mount(it));
    let _idle = Vec::from_iter((0..RANKS).map(|rank| {
        fs::create_dir_all(here.join(format!("{rank}/source"))).unwrap();
        [here, there].map(|it| idle_in(&it.join(format!("{rank}/source"))))
    }));
    let rename = |rank: usize| {
        let (dir, target) = (here.join(rank.to_string()), there.join(format!("{rank}/target")));
        thread::scope(|threads| {
            let rename = threads.spawn(|| fs::rename(dir.join("source"), dir.join("target")));
            while !rename.is_finished() {
                let _unless_taken = fs::create_dir(&target).and_then(|()| fs::remove_dir(&target));
            }
            rename.join().unwrap().unwrap();
        })
    };
    behind_a_move(&cluster, || {
        thread::scope(|threads| (0..RANKS).for_each(|rank| _ = threads.spawn(move || rename(rank))))
    });
}

/// Each rename holds its kernel's rename lock, which that node needs to follow the other's.
#[test]
fn two_mounts_that_move_each_others_working_directories_do_not_wait_for_each_other_for_long() {
    let cluster = cluster!(mounts: 2);
    let roots = [0, 1].map(|it| cluster.mount(it));
    let place = |mount: usize, turn: usize| format!("{mount}.{}/job", turn % 2);
    for dir in ["0.0/job", "0.1", "1.0/job", "1.1"] {
        fs::create_dir_all(roots[0].join(dir)).unwrap();
    }
    let idle = [0, 1].map(|mount| idle_in(&roots[mount].join(place(mount, 0))));
    for turn in 0..2 {
        let (began, together) = (Instant::now(), &Barrier::new(2));
        thread::scope(|threads| {
            for (root, other) in roots.iter().zip([1, 0]) {
                threads.spawn(move || {
                    let [from, to] = [turn, turn + 1].map(|it| root.join(place(other, it)));
                    together.wait();
                    fs::rename(from, to).unwrap();
                });
            }
        });
        assert!(began.elapsed() < WATCHER_LIMIT, "only the limit has ended the deadlock");
        for (mount, (_, link)) in idle.iter().enumerate() {
            let is_told =
                || fs::read_link(link).unwrap() == roots[mount].join(place(mount, turn + 1));
            eventually("the kernel is told", Duration::from_secs(60), is_told);
        }
    }
}
