//! A directory that another mount moves while calls on this one queue for the kernel's locks.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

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
