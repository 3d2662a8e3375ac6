//! What an operator does to the cluster just before an episode, so that the faults meet replicas and
//! objects on the move.

use shoal_local::{Cluster, Role, Shape};

use crate::Error;
use crate::history::Excuse;
use crate::rig::disk::Disk;
use crate::rig::{Rig, run};
use crate::topic::large_listings;

/// Gives a running cluster two more servers, and does not start them.
pub fn plan_newcomers(rig: &mut Rig) -> Result<(), Error> {
    let shape = rig.cluster.shape();
    let grown = Shape { meta: shape.meta + 1, object: shape.object + 1, ..shape };
    rig.cluster = Cluster::create(rig.cluster.program(), rig.cluster.dir(), grown)?;
    let mut newcomers = rig.servers().filter(|node| rig.cluster.pid(node).is_none());
    newcomers.try_for_each(|node| Disk(node.place.path()).insert())
}

/// How many stripes the directory has that all clients list, and rename in. It widens onto the newcomer's shards.
pub fn listed_stripes(rig: &Rig) -> Result<u64, Error> {
    #[derive(serde::Deserialize)]
    struct Spread {
        stripes: Vec<serde::de::IgnoredAny>,
    }
    let spread: Spread = rig.json(&format!("getdirstripe {}", large_listings::directory()))?;
    Ok(spread.stripes.len() as u64)
}

/// First the newcomers start. From then on two servers are drained in one turn, and refilled in the next.
pub fn begin(rig: &Rig, turn: usize) -> Result<(), Error> {
    let Shape { meta, object, .. } = rig.cluster.shape();
    for (role, servers) in [(Role::Meta, meta), (Role::Object, object)] {
        let (verb, number) = match turn {
            0 => ("add", servers - 1),
            _ => (["drain", "resume"][(turn - 1) % 2], (turn - 1) / 2 % servers),
        };
        let node = rig.cluster.node(&format!("{}{number}", role.name()))?;
        rig.disturb(
            &format!("{}: {verb}", role.name()),
            &node.name,
            Excuse::Nothing,
            || match turn {
                0 => rig.start_server(node),
                _ => run(&mut rig.command(&format!("server {verb} {}", node.name))),
            },
        )?;
    }
    Ok(())
}
