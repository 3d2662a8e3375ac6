//! A directory that another mount moves while calls on this one queue for the kernel's locks.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use shoal_testkit::{cluster, hold, path_of};

const RANKS: usize = 20;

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
        all_at_work.wait();
        // Until the queue has formed.
        (0..3).for_each(|turn| chore(here, RANKS, turn));
        let followed = jobs.iter().try_for_each(|(name, held)| {
            fs::rename(there.join("runs").join(name), there.join("done").join(name))?;
            fs::metadata(path_of(held).join("../marker")).map(drop)
        });
        is_over.store(true, Relaxed);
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

/// A rename that needs a shard that is down keeps the kernel's rename lock, so the move is refused for 20 s.
#[test]
fn walks_through_the_old_parent_go_on_while_a_shard_that_is_down_keeps_a_move_from_its_lock() {
    let cluster = cluster!(meta: 6, mounts: 2);
    let ([here, there], status) = (&[0, 1].map(|it| cluster.mount(it)), cluster.json("status"));
    let members = |shard: usize| status["shards"][shard]["members"].as_array().unwrap();
    let outsiders =
        |shard| Vec::from_iter(members(shard).iter().filter(|it| !members(0).contains(it)));
    let doomed = (1..).find(|shard| outsiders(*shard).len() == 2).unwrap();
    let majority = Vec::from_iter(outsiders(doomed).into_iter().map(|it| it.as_str().unwrap()));
    let mut dirs =
        (0u32..).map(|it| it.to_string()).inspect(|it| fs::create_dir(here.join(it)).unwrap());
    let shard_of =
        |dir: &str| cluster.json(&format!("getdirstripe /{dir}"))["stripes"][0]["shard"].take();
    let [job, done, from, to, far] =
        [0, 0, 0, 0, doomed].map(|shard| dirs.find(|it| shard_of(it) == shard).unwrap());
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
