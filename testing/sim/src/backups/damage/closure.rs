//! Shards that a vouch has taken back, before their repair.

use std::cell::Cell;

use futures_util::future::join_all;
use shoal_proto::marks::{self, Mark};

use super::*;
use crate::absence::kill_managers;
use crate::outages::status;
use crate::perform::DIRECT_READ;
use crate::slips::{copy, restart, swap};

/// Each place has a staged file for every other.
fn moves() -> impl Iterator<Item = [String; 2]> {
    let pairs = (0..PLACES).flat_map(|from| (0..PLACES).map(move |to| (from, to)));
    pairs.map(|(from, to)| [format!("/{from}/staged{to}"), format!("/{to}/final{from}")])
}

async fn store(client: &Client, path: &str, flags: OpenFlags, bytes: &[u8]) -> Result<(), Errno> {
    let file = client.paths(&Caller::root()).open(path, flags).await?;
    file.write(0, bytes).await.and(file.close().await)
}

async fn contents(client: &Client, path: &str) -> Result<Vec<u8>, Errno> {
    let file = client.paths(&Caller::root()).open(path, DIRECT_READ).await?;
    Ok(file.read(0, 100).await?.to_vec())
}

/// Takes shard 1 back to before the [`moves`]. The others each have a member that keeps its disk.
fn undo_half_of_the_moves(seed: u64, stage: impl AsyncFn(&Client) + 'static) -> Cluster {
    undo_half_after(seed, stage, |_| {})
}

fn undo_half_after(
    seed: u64,
    stage: impl AsyncFn(&Client) + 'static,
    before_the_moves: impl FnOnce(&mut Cluster),
) -> Cluster {
    crate::log_if_asked();
    let mut cluster = Cluster::boot_with(seed, &[], Some(4));
    // With marks, two old disks would stop a shard too.
    cluster.keeps_marks = false;
    cluster.world.run_for(15_000);
    let stage = async move |client: &Client, _: &Operator| {
        for place in 0..PLACES {
            client.paths(&Caller::root()).mkdir(format!("/{place}"), 0o755).await.unwrap();
        }
        for [staged, _] in moves() {
            store(client, &staged, OpenFlags::WRITE.create_new(0o644), b"saved").await.unwrap();
        }
        stage(client).await;
    };
    operate(&mut cluster, stage).unwrap();
    let members =
        Vec::from_iter(status(&mut cluster).shards[1].members.iter().map(|id| Host(id.0 as usize)));
    before_the_moves(&mut cluster);
    let old = copy(&mut cluster, &members);
    let rename = async |client: &Client, _: &Operator| {
        for [staged, done] in moves() {
            client.paths(&Caller::root()).rename(staged, done, RenameMode::Replace).await.unwrap();
        }
    };
    operate(&mut cluster, rename).unwrap();
    cluster.world.run_for(5000);
    swap(&mut cluster, &members, old);
    cluster.world.run_for(20_000);
    members.iter().for_each(|&member| cluster.operate(member, Verb::Vouch));
    cluster.world.run_for(20_000);
    cluster
}

/// The moves whose new names can be read promptly.
async fn readable(client: &Client) -> Vec<[String; 2]> {
    let reads = moves().map(async |paths| {
        let read = timeout(PATIENCE, contents(client, &paths[1])).await.ok()?.ok()?;
        assert_eq!(read, b"saved", "{paths:?}");
        Some(paths)
    });
    join_all(reads).await.into_iter().flatten().collect()
}

#[test]
fn no_job_reaches_a_name_that_a_vouch_has_brought_back_before_the_repair() {
    for seed in 0..2 {
        let cluster = &mut undo_half_of_the_moves(seed, async |_| {});
        let status = status(cluster);
        assert!(status.shards.iter().all(|it| it.leader.is_some()));
        assert!(status.closed_shards_problem().is_some(), "{:?}", status.problems);
        let (reader, job) = (User::on(cluster, 0), User::on(cluster, 1));
        assert!(!reader.run(cluster, readable).is_empty(), "the other shards stay open");

        // The log keeps the shard closed, whoever leads it.
        kill_managers(cluster);
        restart(cluster, &cluster.hosts_of(Some(Role::Meta)));
        let written = Rc::new(Cell::new(0));
        let count = written.clone();
        let mut staging = job.begin(async move |client| {
            let stage = async |[staged, _]: [String; 2]| {
                let stored = store(client, &staged, OpenFlags::WRITE, b"again").await;
                stored.map(|()| count.update(|it| it + 1)).err()
            };
            join_all(moves().map(stage)).await
        });
        cluster.world.run_for(25_000);
        cluster.hosts_of(Some(Role::Manager)).into_iter().for_each(|host| cluster.start(host));
        cluster.world.run_for(10_000);
        let before = reader.run(cluster, readable);
        assert!(staging.try_recv().is_err() && written.get() == 0, "the job has not waited");
        assert!(marks::take().contains_key(&Mark("a closed shard turned a request away")));

        assert!(!repair(cluster).unwrap().1.overnamed_inodes.is_empty());
        cluster.world.run_for(5000);
        assert!(marks::take().contains_key(&Mark("a shard reopened after a vouch or a restore")));
        let refusals = staging.try_recv().unwrap();
        assert!(refusals.contains(&Some(Errno::NotPermitted)), "{refusals:?}");
        let after = reader.run(cluster, readable);
        assert!(before.iter().all(|it| after.contains(it)) && after.len() > before.len());
    }
}

/// Managers that had heard of the moves would stop the shard again, until another vouch.
#[test]
fn managers_that_go_back_to_before_a_vouch_keep_its_shard_closed() {
    vouch_for_managers_that_forgot_a_closed_shard(0);
}

#[test]
fn a_closed_shard_that_has_no_leader_at_a_vouch_for_the_managers_stays_closed() {
    vouch_for_managers_that_forgot_a_closed_shard(2);
}

/// So many of the shard's members are `down` meanwhile.
fn vouch_for_managers_that_forgot_a_closed_shard(down: usize) {
    let mut old = Vec::new();
    let copy_managers = |it: &mut Cluster| old = copy(it, &it.hosts_of(Some(Role::Manager)));
    let cluster = &mut undo_half_after(0, async |_| {}, copy_managers);
    let managers = cluster.hosts_of(Some(Role::Manager));
    let members = status(cluster).shards.swap_remove(1).members;
    let down = Vec::from_iter(members[..down].iter().map(|id| Host(id.0 as usize)));
    down.iter().for_each(|&host| cluster.kill(host));
    swap(cluster, &managers, old);
    cluster.world.run_for(15_000);
    cluster.operate(managers[0], Verb::Vouch);
    if !down.is_empty() {
        cluster.world.run_for(10_000);
        down.iter().for_each(|&host| cluster.start(host));
    }
    cluster.world.run_for(20_000);
    let job = User::on(cluster, 1);
    let mut staging = job.begin(async |client| {
        let stage = async |[staged, _]: [String; 2]| {
            store(client, &staged, OpenFlags::WRITE, b"again").await
        };
        join_all(moves().map(stage)).await
    });
    cluster.world.run_for(10_000);
    assert!(staging.try_recv().is_err(), "the job has not waited");
    assert!(status(cluster).closed_shards_problem().is_some());
    repair(cluster).unwrap();
    cluster.world.run_for(5000);
    assert!(staging.try_recv().unwrap().contains(&Err(Errno::NotPermitted)));
}

#[test]
fn restored_shards_wait_for_one_that_starts_late_with_another_backup() {
    let cluster = &mut Cluster::boot_with(0, &[], Some(5));
    cluster.world.run_for(15_000);
    let shards = status(cluster).shards;
    let is_on = |shard: usize, host: Host| shards[shard].members.contains(&NodeId(host.0 as u32));
    // A restored shard waits for each of its members.
    let late = cluster.hosts_of(Some(Role::Meta)).into_iter().find(|it| !is_on(0, *it)).unwrap();
    restore_renames_on(cluster, false, |group| is_on(group.0 as usize, late));
    cluster.kill(late);

    let written = Rc::new(Cell::new(0));
    let count = written.clone();
    let mut staging = User::on(cluster, 1).begin(async move |client| {
        let stage = async |place| {
            let stored = store(client, &format!("/{place}/staged"), OpenFlags::WRITE, b"x").await;
            stored.map(|()| count.update(|it| it + 1))
        };
        join_all((0..PLACES).map(stage)).await
    });
    cluster.world.run_for(50_000);
    assert_eq!(written.get(), 0, "the job has not waited");
    let problems = status(cluster).problems;
    assert!(problems.iter().any(|it| it.contains("which backup")), "{problems:?}");

    cluster.start(late);
    cluster.world.run_for(10_000);
    assert!(status(cluster).closed_shards_problem().is_some());
    repair(cluster).unwrap();
    cluster.world.run_for(5000);
    assert!(staging.try_recv().unwrap().contains(&Err(Errno::NotPermitted)));
}

#[test]
fn no_rename_on_an_open_shard_replaces_a_name_on_a_closed_one() {
    let dirs = Rc::new(RefCell::new(Vec::new()));
    let found = dirs.clone();
    let cluster = &mut undo_half_of_the_moves(0, async move |client| {
        for place in 0..PLACES {
            let attr = client.paths(&Caller::root()).stat(format!("/{place}")).await.unwrap();
            found.borrow_mut().push(attr.file);
        }
    });
    let dirs = dirs.take();
    let [closed, open] = [true, false]
        .map(|is_closed| *dirs.iter().find(|it| (it.shard() == ShardId(1)) == is_closed).unwrap());
    let place = dirs.iter().position(|it| *it == open).unwrap();
    let job = User::on(cluster, 0);
    let mut renamed = job.begin(async move |client| {
        store(client, &format!("/{place}/new"), OpenFlags::WRITE.create_new(0o644), b"new").await?;
        let [name, to_name] = ["new", "staged0"].map(|it| shoal_proto::Name::new(it).unwrap());
        let (to_stripes, mode) = (shoal_proto::Stripes::ONE, RenameMode::Replace);
        let rename = Change::Rename { dir: open, name, to_dir: closed, to_name, to_stripes, mode };
        client.change(open.shard(), &Caller::root(), rename).await.map(drop)
    });
    cluster.world.run_for(10_000);
    assert!(renamed.try_recv().is_err(), "the rename has not waited");
    repair(cluster).unwrap();
    cluster.world.run_for(5000);
    assert_eq!(renamed.try_recv(), Ok(Ok(())));
}

#[test]
fn a_repair_of_closed_shards_moves_an_exposed_lost_and_found_aside() {
    let cluster = &mut undo_half_of_the_moves(0, async |client| {
        client.paths(&Caller::root()).mkdir("/lost+found", 0o777).await.unwrap();
    });
    let adopted = repair(cluster).unwrap().1.lost_and_found.pop_first().unwrap();
    User::on(cluster, 0).run(cluster, async move |client| {
        let path = format!("/lost+found/{adopted}");
        assert_eq!(contents(client, &path).await.unwrap(), b"saved");
        assert_eq!(client.paths(&Caller::new(1, 1)).stat(&path).await.err(), Some(Errno::Denied));
    });
}
