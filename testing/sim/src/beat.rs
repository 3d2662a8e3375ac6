//! Checkpoints of so many sessions that the leaders take their changes on a beat.

use std::time::Duration;

use futures_util::future::join_all;
use shoal_client::{Client, OpenFlags};
use shoal_proto::Caller;
use shoal_proto::map::Role;
use shoal_proto::marks::{self, Mark};
use tokio::time::Instant;

use crate::cluster::Cluster;
use crate::user::{User, tell_of};

/// A beat begins at 32 sessions to a server.
const CLIENTS_A_SERVER: usize = 34;
const RANKS_A_CLIENT: usize = 3;
const FILES_A_RANK: usize = 10;

/// Each file holds its own path.
fn paths(round: u32, client: usize, rank: usize) -> impl Iterator<Item = String> {
    (0..FILES_A_RANK).map(move |file| format!("/{round}/{client}.{rank}.{file}"))
}

/// Returns how long the slowest file took.
async fn save(client: &Client, paths: impl Iterator<Item = String>) -> Duration {
    let (root, mut slowest) = (Caller::root(), Duration::ZERO);
    for path in paths {
        let (began, flags) = (Instant::now(), OpenFlags::WRITE.create_new(0o644));
        let file = client.paths(&root).open(&path, flags).await.unwrap();
        file.write(0, path.as_bytes()).await.unwrap();
        file.close().await.unwrap();
        slowest = slowest.max(began.elapsed());
    }
    slowest
}

async fn check(client: &Client, paths: impl Iterator<Item = String>) {
    for path in paths {
        let file = client.paths(&Caller::root()).open(&path, OpenFlags::READ).await.unwrap();
        assert_eq!(file.read(0, 100).await.unwrap(), path.as_bytes());
        file.close().await.unwrap();
    }
}

/// `strike` is called once a change waits for a beat. Returns how long the slowest file took.
fn checkpoint(
    cluster: &mut Cluster,
    users: &[User],
    round: u32,
    strike: impl FnOnce(&mut Cluster),
) -> Duration {
    users[0].run(cluster, async move |client| {
        client.paths(&Caller::root()).mkdir(format!("/{round}"), 0o755).await.unwrap()
    });
    marks::take();
    let saved = Vec::from_iter(users.iter().enumerate().map(|(number, user)| {
        user.begin(async move |client| {
            let ranks = (0..RANKS_A_CLIENT).map(|rank| save(client, paths(round, number, rank)));
            join_all(ranks).await
        })
    }));
    let has_beat = || marks::take().contains_key(&Mark("a crowd's change waited for a beat"));
    assert!(cluster.world.run_until(5000, has_beat));
    strike(cluster);
    assert!(cluster.world.run_until(60_000, || saved.iter().all(|it| !it.is_empty())));

    let checked = Vec::from_iter(users.iter().rev().enumerate().map(|(number, user)| {
        user.begin(async move |client| {
            join_all((0..RANKS_A_CLIENT).map(|rank| check(client, paths(round, number, rank))))
                .await
        })
    }));
    assert!(cluster.world.run_until(60_000, || checked.iter().all(|it| !it.is_empty())));
    saved.into_iter().flat_map(|mut it| it.try_recv().unwrap()).max().unwrap()
}

#[test]
fn a_crowd_on_the_beat_waits_for_no_step_of_a_clock_and_loses_nothing_in_a_power_cut() {
    tell_of(0..2, |cluster| {
        cluster.world.run_for(15_000);
        let metas = cluster.hosts_of(Some(Role::Meta));
        let start = |number| User::on_new_host(cluster, &format!("node{number}"));
        let users = Vec::from_iter((0..CLIENTS_A_SERVER * metas.len()).map(start));

        let slowest = checkpoint(cluster, &users, 0, |cluster| {
            cluster.world.step_wall_clock(metas[0], -3600);
            cluster.world.step_wall_clock(metas[1], 3600);
        });
        assert!(slowest < Duration::from_millis(500), "{slowest:?}");

        cluster.world.run_for(5000);
        checkpoint(cluster, &users, 1, |cluster| {
            cluster.world.run_for(30);
            metas.iter().for_each(|&it| cluster.kill(it));
            metas.iter().for_each(|&it| cluster.start(it));
        });
    });
}
