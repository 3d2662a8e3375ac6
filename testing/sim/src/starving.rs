//! A server whose replicas' threads wait long for a core keeps its shards, unless they are stuck.
//! A client that waits long for one still gets its work done.

use shoal_client::OpenFlags;
use shoal_kernel_model::ModelMount;
use shoal_proto::map::Role;
use shoal_proto::{Caller, NodeId};

use crate::cluster::Cluster;
use crate::panics;
use crate::user::{User, tell_of, users};
use crate::world::{Host, Millis};

const SEEDS: std::ops::Range<u64> = 0..6;

/// Whether the same servers lead after some of them have been starved for `span`.
fn keeps_leaders(seed: u64, span: Millis, victims: impl Fn(&[Host]) -> &[Host]) -> bool {
    let story = || {
        let mut cluster = Cluster::boot(seed);
        cluster.world.run_for(15_000);
        let operator = User::on(&mut cluster, 0);
        let before = leaders(&mut cluster, &operator);
        let servers = cluster.hosts_of(Some(Role::Meta));
        for (is_starved, lasts) in [(true, span), (false, 500)] {
            victims(&servers).iter().for_each(|it| cluster.servers[it].drive.starve(is_starved));
            cluster.world.run_for(lasts);
        }
        leaders(&mut cluster, &operator) == before
    };
    panics::catch(story).unwrap()
}

pub fn leaders(cluster: &mut Cluster, operator: &User) -> Vec<Option<NodeId>> {
    let status = operator.run(cluster, async |client| client.session().managers().status().await);
    status.unwrap().shards.iter().map(|shard| shard.leader).collect()
}

#[test]
fn a_starved_leader_is_not_deposed() {
    assert!(SEEDS.into_iter().all(|seed| keeps_leaders(seed, 5000, |servers| &servers[..1])));
}

#[test]
fn a_leader_whose_followers_are_all_starved_does_not_step_down() {
    assert!(SEEDS.into_iter().all(|seed| keeps_leaders(seed, 5000, |servers| &servers[1..])));
}

#[test]
fn a_leader_whose_thread_is_stuck_is_replaced() {
    assert!(!SEEDS.into_iter().any(|seed| keeps_leaders(seed, 13_000, |servers| &servers[..1])));
}

#[test]
fn a_deep_create_ends_though_each_step_of_its_walk_outlasts_a_lease() {
    const DIR: &str = "a/b/c/d/e/f/g/h/i";
    tell_of(0..2, |cluster| {
        cluster.world.run_for(15_000);
        let [maker, rank] = users(cluster);
        maker.run(cluster, async |client| {
            for end in (1..=DIR.len()).step_by(2) {
                client.paths(&Caller::root()).mkdir(&DIR[..end], 0o755).await.unwrap();
            }
        });
        for period in [300, 600, 1200] {
            for is_mount in [false, true] {
                let done = rank.begin(async move |client| {
                    let (root, path) = (Caller::root(), format!("{DIR}/{period}{is_mount}"));
                    if is_mount {
                        let mount = ModelMount::new(client.clone(), root);
                        mount.open(&path, libc::O_WRONLY | libc::O_CREAT, 0o644).await.unwrap();
                    } else {
                        client
                            .paths(&root)
                            .open(path, OpenFlags::WRITE.create(0o644))
                            .await
                            .unwrap();
                    }
                });
                // It runs for a millisecond in each period, so a round trip takes at least that long.
                let trips = (0..100).find(|_| {
                    for (is_paused, span) in [(true, period), (false, 1)] {
                        cluster.world.set_paused(rank.host, is_paused);
                        cluster.world.run_for(span);
                    }
                    !done.is_empty()
                });
                assert!(trips.is_some(), "at {period} ms");
            }
        }
    });
}
