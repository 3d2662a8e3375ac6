//! Slips of more disks than a group can stand, after which the servers get their own back.
//!
//! Meanwhile a group may wait. Were it to go on, it would answer from the past, and what it took
//! would be lost with the wrong disks.

use shoal_proto::map::Role;

use crate::cluster::Cluster;
use crate::faults::Fault;
use crate::server::Drive;
use crate::world::{Host, Millis};

/// Long enough for every shard to commit something, and for the managers to log that.
const AGE: Millis = 6000;

/// So far into each kind of slips, only the data disks begin to slip, and the hosts keep their marks.
const SLIPS_OF_WHOLE_MACHINES: u64 = 50_000;

/// Where whole machines go back, only the witnesses can tell. Both cases need their seeds.
pub fn keeps_marks(seed: u64) -> bool {
    let run = if crate::SLIP_SEEDS.contains(&seed) { SLIPS_OF_WHOLE_MACHINES } else { 1 };
    seed / run % 2 == 1
}

/// Returns when every server runs on its own drive again.
pub fn strike(cluster: &mut Cluster, seed: u64) -> Fault {
    let mut rng = cluster.world.rng.fork();
    let [managers, metas, objects] =
        [Role::Manager, Role::Meta, Role::Object].map(|role| cluster.hosts_of(Some(role)));
    if seed >= crate::FIRST_SEED_TO_FORM_ANEW {
        return form_anew(cluster, &managers, &metas);
    }
    let is_wider = seed >= crate::FIRST_SEED_TO_SLIP_OBJECTS;
    let of_two = if is_wider { Fault::TwoOldDisks } else { Fault::TwoEmptyDisks };
    let fault = [Fault::BareRole, Fault::OldRole, of_two][rng.usize(..3)];
    let mut victims = match rng.u8(..3) {
        _ if fault == Fault::TwoOldDisks => metas,
        0 if is_wider && fault == Fault::OldRole => [&managers[..], &metas].concat(),
        _ if is_wider => objects[rng.usize(..3)..].to_vec(),
        0 => managers.clone(),
        1 if fault == Fault::BareRole => [&managers[..], &metas].concat(),
        _ => metas,
    };
    rng.shuffle(&mut victims);
    cluster.world.run_for(AGE);

    let laggard = victims.pop_if(|_| fault == of_two);
    let are_old = matches!(fault, Fault::OldRole | Fault::TwoOldDisks);
    let spares = if are_old { copy(cluster, &victims) } else { empty(&victims) };
    laggard.into_iter().for_each(|host| cluster.kill(host));
    // That changes the map, so the managers have something to forget too.
    restart(cluster, &objects[..1]);
    cluster.world.run_for(AGE + rng.u64(..1000));

    let own = swap(cluster, &victims, spares);
    tracing::warn!(now = cluster.world.now(), ?fault, ?victims, "striking");
    // They then have all their fragments judged, as after a scrub.
    restart(cluster, &objects[..rng.usize(..=objects.len())]);
    if laggard.is_some_and(|host| !managers.contains(&host)) && !are_old && rng.bool() {
        // The empty ones have their maps, and no witness.
        cluster.world.run_for(1000);
        managers.iter().for_each(|&host| cluster.kill(host));
        restart(cluster, &victims);
    }
    laggard.into_iter().for_each(|host| cluster.start(host));
    cluster.world.run_for(rng.u64(1000..20_000));

    // All at once. A group would go on with one wrong disk left, whose own would then be old.
    swap(cluster, &victims, own);
    managers.iter().for_each(|&host| cluster.start(host));
    cluster.world.run_for(AGE);
    fault
}

/// All who have sessions are kept away until the new shards have leaders. One that got through earlier
/// would stop the new managers with its session's number, and no shard would ever answer it.
fn form_anew(cluster: &mut Cluster, managers: &[Host], metas: &[Host]) -> Fault {
    let victims = &[managers, metas].concat();
    let users = &[cluster.clients.clone(), cluster.hosts_of(Some(Role::Object))].concat();
    cluster.world.run_for(AGE);
    cluster.part(users, metas);
    let own = swap(cluster, victims, empty(victims));
    cluster.world.run_for(AGE);
    cluster.reunite(users, metas);
    let span = cluster.world.rng.u64(3000..15_000);
    cluster.world.run_for(span);
    swap(cluster, victims, own);
    cluster.world.run_for(AGE);
    Fault::BareRole
}

pub fn restart(cluster: &mut Cluster, hosts: &[Host]) {
    hosts.iter().for_each(|&host| cluster.kill(host));
    hosts.iter().for_each(|&host| cluster.start(host));
}

/// Restarts servers together on these drives, and returns those that they had.
pub fn swap(cluster: &mut Cluster, hosts: &[Host], drives: Vec<Drive>) -> Vec<Drive> {
    hosts.iter().for_each(|&host| cluster.kill(host));
    let taken =
        hosts.iter().zip(drives).map(|(&host, drive)| cluster.put_in(host, drive)).collect();
    hosts.iter().for_each(|&host| cluster.start(host));
    taken
}

pub fn empty(hosts: &[Host]) -> Vec<Drive> {
    hosts.iter().map(|_| Drive::empty()).collect()
}

pub fn copy(cluster: &mut Cluster, hosts: &[Host]) -> Vec<Drive> {
    let copy = |host| cluster.servers[host].drive.after_power_loss(&mut cluster.world.rng);
    hosts.iter().map(copy).collect()
}
