//! One story for each way in which a partial fault is worked around.

use std::ops::Range;

use shoal_proto::NodeId;
use shoal_proto::manager::Status;

use super::*;
use crate::panics;
use crate::user::{User, tell_of};

/// Between them they have three or four metadata servers.
const SEEDS: Range<u64> = 0..3;

/// Has settled clusters endure the fault that `draw` makes for them.
fn endure(draw: impl Fn(&Cluster) -> PartialFault) {
    endure_with(None, SEEDS, draw);
}

fn endure_with(metas: Option<usize>, seeds: Range<u64>, draw: impl Fn(&Cluster) -> PartialFault) {
    for seed in seeds {
        let story = || {
            let mut cluster = Cluster::boot_with(seed, &[], metas);
            cluster.clients.clone().into_iter().for_each(|host| cluster.start(host));
            cluster.workload.set_lull(true);
            cluster.world.run_for(PRELUDE);
            draw(&cluster).endure(&mut cluster).map_err(|failure| failure.to_string())
        };
        assert_eq!(panics::catch(story), Ok(Ok(())), "seed {seed}");
    }
}

/// Of the first server of a role, which leads the managers or the root directory.
fn fault(cluster: &Cluster, kind: Fault, role: Role, mut others: Vec<Host>) -> PartialFault {
    let server = cluster.hosts_of(Some(role))[0];
    others.retain(|other| *other != server);
    PartialFault { kind, server, others, direction: Direction::Both, most_bytes: 1000 }
}

fn everyone(cluster: &Cluster) -> Vec<Host> {
    cluster.world.hosts().collect()
}

#[test]
fn work_goes_on_while_two_metadata_servers_cannot_reach_each_other() {
    endure(|it| fault(it, Fault::LastingCut, Role::Meta, vec![it.hosts_of(Some(Role::Meta))[1]]));
}

/// The first server is down in the map, yet its replicas keep up by way of others.
#[test]
fn work_goes_on_while_one_of_five_replicas_is_cut_off_and_two_others_cannot_reach_each_other() {
    let first = crate::FIVE_REPLICA_SEEDS.start;
    endure_with(Some(5), first..first + 3, |it| {
        let metas = it.hosts_of(Some(Role::Meta));
        let managers = it.hosts_of(Some(Role::Manager));
        it.part(&metas[1..2], &metas[4..]);
        fault(it, Fault::LastingCut, Role::Meta, [&metas[..], &managers[..2]].concat())
    });
}

/// So many servers leave out rounds of probes, and most pairs have no links for Raft.
fn endure_among_many(kind: Fault) {
    endure_with(Some(24), 0..1, |it| {
        fault(it, kind, Role::Meta, vec![it.hosts_of(Some(Role::Meta))[1]])
    });
}

#[test]
fn work_goes_on_while_two_of_many_metadata_servers_cannot_reach_each_other() {
    endure_among_many(Fault::LastingCut);
}

#[test]
fn work_goes_on_while_two_of_many_metadata_servers_lose_large_packets() {
    endure_among_many(Fault::LargePacketLoss);
}

#[test]
fn work_goes_on_while_a_metadata_server_loses_large_packets_and_so_gets_no_map() {
    endure(|it| fault(it, Fault::LargePacketLoss, Role::Meta, everyone(it)));
}

#[test]
fn work_goes_on_while_the_leading_manager_is_cut_off_from_a_whole_role() {
    for role in [Role::Meta, Role::Object] {
        endure(|it| fault(it, Fault::LastingCut, Role::Manager, it.hosts_of(Some(role))));
    }
}

#[test]
fn work_goes_on_while_the_leading_manager_loses_packets() {
    for kind in [Fault::LargePacketLoss, Fault::PacketLoss] {
        endure(|it| fault(it, kind, Role::Manager, everyone(it)));
    }
}

#[test]
fn work_goes_on_while_a_leaders_disk_refuses_writes() {
    for role in [Role::Manager, Role::Meta] {
        endure(|it| fault(it, Fault::DiskErrors, role, Vec::new()));
    }
}

/// A settled cluster, and somebody to ask its managers.
fn watch(story: impl Fn(&mut Cluster, &dyn Fn(&mut Cluster) -> Status)) {
    tell_of(SEEDS, |cluster| {
        cluster.world.run_for(PRELUDE);
        let operator = User::on(cluster, 0);
        story(cluster, &|cluster| {
            operator.run(cluster, async |it| it.session().managers().status().await).unwrap()
        });
    });
}

#[test]
fn an_object_server_that_cannot_reach_the_managers_stays_up() {
    watch(|cluster, status| {
        let managers = cluster.hosts_of(Some(Role::Manager));
        fault(cluster, Fault::LastingCut, Role::Object, managers).set(cluster, true);
        cluster.world.run_for(RESUME_LIMIT);
        assert!(status(cluster).servers.iter().all(|server| server.node.up));
    });
}

#[test]
fn a_lossy_server_leads_nothing_while_it_is_lossy_and_gets_its_leads_back_afterwards() {
    watch(|cluster, status| {
        let before = status(cluster).shards;
        let fault = fault(cluster, Fault::PacketLoss, Role::Meta, everyone(cluster));
        fault.set(cluster, true);
        cluster.world.run_for(RESUME_LIMIT);
        for _ in 0..20 {
            let is_other = |leader: NodeId| Host(leader.0 as usize) != fault.server;
            assert!(status(cluster).shards.iter().all(|it| it.leader.is_some_and(is_other)));
            cluster.world.run_for(2000);
        }
        fault.set(cluster, false);
        cluster.world.run_for(RESUME_LIMIT);
        let after = status(cluster);
        assert_eq!((after.shards, after.problems), (before, Vec::new()));
    });
}
