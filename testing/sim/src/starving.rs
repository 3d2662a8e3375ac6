//! A server whose replicas' threads wait long for a core keeps its shards, unless they are stuck.

use shoal_proto::NodeId;
use shoal_proto::map::Role;

use crate::cluster::Cluster;
use crate::panics;
use crate::user::User;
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

fn leaders(cluster: &mut Cluster, operator: &User) -> Vec<Option<NodeId>> {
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
