//! What a node holds stays itself, and shows where it is, while other mounts move and remove names.

mod access;
mod busy_moves;
mod detached;
pub mod handles;
mod held;
mod links;
mod listings;
mod moves;
mod outsiders;
mod races;
mod split;
mod unlinks;

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};
use shoal_testkit::{Starvation, TestCluster, eventually};

pub use access::check_by_the_latest_mode;

fn exchange(one: &Path, other: &Path) -> nix::Result<()> {
    renameat2(AT_FDCWD, one, AT_FDCWD, other, RenameFlags::RENAME_EXCHANGE)
}

/// Runs `story` while each mount but the first does `meddle` over and over, given its root and a
/// name that is new.
fn beside_rivals(
    cluster: &TestCluster,
    meddle: impl Fn(&Path, &str) + Sync,
    story: impl Fn() + Sync,
) {
    let is_over = &AtomicBool::new(false);
    thread::scope(|threads| {
        for mount in 1..4 {
            let turns = (0..).take_while(|_| !is_over.load(Relaxed));
            let (root, meddle) = (cluster.mount(mount), &meddle);
            threads.spawn(move || {
                turns.for_each(|turn: u64| meddle(&root, &format!("{mount}.{turn}")))
            });
        }
        let ends = [threads.spawn(&story), threads.spawn(&story)].map(|it| it.join());
        is_over.store(true, Relaxed);
        assert!(ends.iter().all(Result::is_ok));
    });
}

/// After a first turn, `is_right` must hold as soon as `change` has returned. Only on a starved machine may
/// a lease lapse now and then, and there it must come to hold by itself.
fn assert_at_once(cluster: &TestCluster, change: impl Fn(u32), is_right: impl Fn(u32) -> bool) {
    let starvation = Starvation::watch(cluster);
    let late = Vec::from_iter((1..=20).filter(|&turn| {
        change(turn);
        let is_late = !is_right(turn);
        eventually("the kernel is told", Duration::from_secs(60), || is_right(turn));
        is_late
    }));
    assert!(late.len() <= 10, "late in turns {late:?}");
    if late.last() > Some(&1) {
        starvation.must_explain(&format!("late in turns {late:?}"));
    }
}
