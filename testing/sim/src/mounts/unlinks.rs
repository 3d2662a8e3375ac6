//! One mount deletes, name by name, the checkpoint that another has written.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use shoal_kernel_model::{Hints, ModelMount};
use shoal_proto::map::Role;
use shoal_proto::{Caller, Errno};
use tokio::time::sleep;

use super::{Stage, tell, touch};
use crate::requests::{Counts, counts_since, counts_so_far};

const FILES: usize = 24;

fn paths(dir: &str) -> impl Iterator<Item = String> {
    // No step from one name to the next is like the last, so none is looked up ahead.
    (0..FILES).map(move |rank| format!("{dir}/{}", rank * rank))
}

/// The second node fills a new directory that is on all shards.
fn write_checkpoint(stage: &mut Stage, dir: &str) {
    let path = format!("/{dir}");
    stage.nodes[1].user.run(stage.cluster, async move |client| {
        let root = Caller::root();
        let made = client.paths(&root).mkdir(path, 0o755).await.unwrap();
        client.split(&root, made.file, 0).await.unwrap();
    });
    let files = Vec::from_iter(paths(dir));
    let write = async move |mount| drop(join_all(files.iter().map(|it| touch(&mount, it))).await);
    let written = stage.begin(1, write);
    stage.finish(written);
}

async fn delete(mount: ModelMount, dir: &str) {
    let outcomes = join_all(paths(dir).map(async |path| mount.unlink(&path).await)).await;
    assert_eq!(outcomes, [Ok(()); FILES]);
}

fn cost(stage: &mut Stage, act: impl FnOnce(&mut Stage)) -> Counts {
    let before = stage.nodes[0].user.run(stage.cluster, counts_so_far);
    act(stage);
    counts_since(stage.cluster, &stage.nodes[0].user, &before)
}

/// The second node goes on looking for absent names on every shard, which keeps its leases.
fn delete_beside_a_busy_writer(stage: &mut Stage) {
    let is_over = Rc::new(Cell::new(false));
    let ends = is_over.clone();
    let busy = stage.begin(1, async move |mount| {
        while !is_over.get() {
            join_all(paths("new").map(async |path| mount.lstat(&path).await.unwrap())).await;
            sleep(Duration::from_millis(50)).await;
        }
    });
    stage.run(async |mount| delete(mount, "old").await);
    ends.set(true);
    stage.finish(busy);
}

#[test]
fn the_files_of_an_earlier_checkpoint_are_recalled_from_nobody() {
    tell(|stage| {
        write_checkpoint(stage, "old");
        stage.cluster.world.run_for(3000);
        write_checkpoint(stage, "new");
        let counts = cost(stage, delete_beside_a_busy_writer);
        // Without hints each check has been a `stat`, which has locked the attributes of the directory's stripes.
        let stripes = stage.nodes[0].user.run(stage.cluster, async |it| it.map().shards.len());
        let most = if stage.hints == Hints::Known { 0 } else { stripes as u64 };
        assert_eq!(counts["unlink"], FILES as u64);
        assert!(counts.get("recall").is_none_or(|it| *it <= most), "{counts:?}");
    });
}

#[test]
fn a_node_that_has_just_used_them_gives_the_rest_back_after_two_recalls() {
    tell(|stage| {
        write_checkpoint(stage, "new");
        write_checkpoint(stage, "old");
        let looked = stage.begin(1, async |mount| {
            join_all(paths("old").map(async |path| mount.lstat(&path).await.unwrap())).await
        });
        stage.finish(looked);
        let counts = cost(stage, delete_beside_a_busy_writer);
        assert!((1..=FILES as u64 / 4).contains(&counts["recall"]), "{counts:?}");
    });
}

/// The kernel must learn from its lookup that a name is missing, or a security module would judge that unlink.
#[test]
fn no_unlink_of_a_missing_name_is_sent_even_in_a_row() {
    tell(|stage| {
        write_checkpoint(stage, "old");
        let made = stage.begin(1, async |mount| mount.mkdir("old/dir", 0o755).await.unwrap());
        stage.finish(made);
        let counts = cost(stage, |stage| {
            stage.run(async |mount| {
                let (gone, is_dir) = (Err(Errno::NotFound), Err(Errno::IsDirectory));
                let calls =
                    [("0", Ok(())), ("dir", is_dir), ("1", Ok(())), ("a", gone), ("b", gone)];
                for (name, outcome) in calls {
                    assert_eq!(mount.unlink(&format!("old/{name}")).await, outcome, "{name}");
                }
                assert_eq!(mount.lstat("old/a").await.err(), Some(Errno::NotFound));
                assert_eq!(mount.rmdir("old/dir").await, Ok(()));
            })
        });
        assert_eq!(counts["unlink"], 3);
    });
}

/// The writer keeps coming back to its files, after rests in which its leases may lapse. It is paused for less than a
/// lease, for more, or until its eviction, or a server dies.
#[test]
fn no_fault_lets_the_writer_see_a_file_whose_unlink_has_returned() {
    tell(|stage| {
        for (round, pause) in [300, 1500, 40_000, 0, 0, 0].into_iter().enumerate() {
            let (dir, deleted) = (round.to_string(), Rc::new(Cell::new(0)));
            write_checkpoint(stage, &dir);
            let (files, done) = (Vec::from_iter(paths(&dir)), deleted.clone());
            let mut rng = stage.rng.fork();
            let looks = stage.begin(1, async move |mount| {
                let mut known = 0;
                while known < FILES {
                    known = done.get();
                    let seen = join_all(files.iter().map(|path| mount.lstat(path))).await;
                    assert!(seen[..known].iter().all(|it| it.err() == Some(Errno::NotFound)));
                    assert!(seen.iter().skip(done.get() + 1).all(Result::is_ok));
                    sleep(Duration::from_millis(rng.u64(..1500).saturating_sub(300))).await;
                }
            });
            let unlinks = stage.begin(0, async move |mount| {
                for path in paths(&dir) {
                    assert_eq!(mount.unlink(&path).await, Ok(()));
                    deleted.set(deleted.get() + 1);
                    sleep(Duration::from_millis(100)).await;
                }
            });
            stage.cluster.world.run_for(stage.rng.u64(..2000));
            if pause > 0 {
                stage.cluster.world.set_paused(stage.nodes[1].user.host, true);
                stage.cluster.world.run_for(pause);
                stage.cluster.world.set_paused(stage.nodes[1].user.host, false);
            } else {
                let victim = stage.cluster.hosts_of(Some(Role::Meta))[round % 3];
                stage.cluster.kill(victim);
                stage.cluster.world.run_for(5000);
                stage.cluster.start(victim);
            }
            stage.finish(unlinks);
            stage.finish(looks);
            stage.cluster.world.run_for(10_000);
        }
    });
}
