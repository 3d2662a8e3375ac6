//! What five replicas survive with no operator, and three do not.

use std::ops::Range;

use shoal_proto::manager::Verb;
use shoal_proto::map::Role;
use shoal_proto::{Caller, NodeId};

use crate::FIVE_REPLICA_SEEDS;
use crate::cluster::Cluster;
use crate::outages::{await_health, status};
use crate::past::assert_status_says;
use crate::slips::restart;
use crate::user::{tell_of, users};
use crate::world::Host;

const SEEDS: Range<u64> = FIVE_REPLICA_SEEDS.start..FIVE_REPLICA_SEEDS.start + 4;

/// Draws `count` managers and as many metadata servers.
fn victims(cluster: &mut Cluster, count: usize) -> Vec<Host> {
    let roles = [Role::Manager, Role::Meta].map(|role| cluster.hosts_of(Some(role)));
    roles.into_iter().flat_map(|hosts| cluster.world.rng.choose_multiple(hosts, count)).collect()
}

#[test]
fn new_clients_work_without_any_two_managers_and_any_two_metadata_servers() {
    tell_of(SEEDS, |cluster| {
        cluster.world.run_for(15_000);
        victims(cluster, 2).into_iter().for_each(|host| cluster.kill(host));
        let [writer, reader] = users(cluster);
        writer.save(cluster);
        reader.check(cluster);
    });
}

#[test]
fn a_cluster_comes_back_from_a_power_cut_that_has_killed_a_manager_and_a_metadata_server() {
    tell_of(SEEDS, |cluster| {
        cluster.world.run_for(15_000);
        let [writer] = users(cluster);
        writer.save(cluster);
        let (servers, dead) = (cluster.hosts_of(None), victims(cluster, 1));
        servers.iter().for_each(|&host| cluster.kill(host));
        servers.into_iter().filter(|it| !dead.contains(it)).for_each(|host| cluster.start(host));
        let [reader] = users(cluster);
        reader.check(cluster);
    });
}

#[test]
fn new_directories_go_around_shards_that_wait_for_a_lost_server() {
    tell_of(0..2, |cluster| {
        cluster.add_server(Role::Meta);
        cluster.world.run_for(15_000);
        await_health(cluster, 60_000);
        let shards = status(cluster).shards;
        let is_roots = |it: &&NodeId| shards[0].members.contains(it);
        let pair = shards.iter().find_map(|shard| {
            let members = || shard.members.iter();
            Some([members().find(|it| !is_roots(it))?, members().find(is_roots)?])
        });
        let [lost, restarted] = pair.unwrap().map(|it| Host(it.0 as usize));
        let [user] = users(cluster);
        cluster.kill(lost);
        restart(cluster, &[restarted]);
        cluster.world.run_for(20_000);
        user.run(cluster, async |client| {
            for nth in 0..40 {
                client.paths(&Caller::root()).mkdir(&format!("/{nth}"), 0o755).await.unwrap();
            }
        });
    });
}

#[test]
fn a_lost_servers_seats_pass_over_a_server_that_has_no_room_for_them() {
    let mut cluster = Cluster::boot_with(0, &[], Some(5));
    await_health(&mut cluster, 60_000);
    let servers = cluster.hosts_of(Some(Role::Meta));
    cluster.servers[&servers[0]].drive.set_room_for(shoal_raft::memory::Snapshots::None);
    cluster.kill(servers[2]);
    cluster.world.run_for(120_000);
    let status = status(&mut cluster);
    let lost = status.servers.iter().find(|it| it.id == NodeId(servers[2].0 as u32));
    assert_eq!(lost.unwrap().holds, 0, "{:?}", status.problems);
}

#[test]
fn a_drain_names_the_server_that_has_no_room_for_a_shard_and_ends_once_there_is_some() {
    let mut cluster = Cluster::boot_with(0, &[], Some(4));
    await_health(&mut cluster, 60_000);
    let servers = cluster.hosts_of(Some(Role::Meta));
    cluster.servers[&servers[3]].drive.set_room_for(shoal_raft::memory::Snapshots::None);
    cluster.operate(servers[0], Verb::Drain);
    cluster.world.run_for(40_000);
    assert_status_says(&mut cluster, "meta0 waits for room on meta3");

    cluster.servers[&servers[3]].drive.set_room_for(shoal_raft::memory::Snapshots::Any);
    await_health(&mut cluster, 60_000);
}
