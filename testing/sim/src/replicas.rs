//! What five replicas survive with no operator, and three do not.

use std::ops::Range;

use shoal_proto::map::Role;

use crate::FIVE_REPLICA_SEEDS;
use crate::cluster::Cluster;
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
