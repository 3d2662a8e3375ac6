//! The managers' part of a backup, and how they go on from one.
//!
//! Object servers and clients have seen a future that the backup knows nothing of. So every count that only
//! rises must leap over that future, and over those of earlier restores from the same backup.

use shoal_proto::map::Role;
use shoal_proto::recovery::{ManagersBackup, Restore};
use shoal_proto::{SessionId, Timestamp};

use crate::cluster::Cluster;
use crate::state::{Ledger, State};

/// Each leader skips up to 2^32 sessions, so this is beyond thousands of them.
const SESSION_LEAP: u64 = 1 << 44;

/// Each shard is founded anew on the members that it should have, so no move is left under way.
pub fn backup(state: &State, cluster: &Cluster) -> ManagersBackup {
    let mut saved = cluster.clone();
    saved.shards.truncate(cluster.born());
    saved.shards.iter_mut().for_each(|seats| seats.moving = None);
    saved.vouched.clear();
    let shards = saved.duties().members;
    let map = saved.map_mut();
    (map.moves, map.stood_down) = Default::default();
    map.shards.clone_from(&shards);
    let managers = cluster.map.nodes.iter().filter(|(_, node)| node.role == Role::Manager);
    ManagersBackup {
        formation: cluster.formation,
        level: cluster.map.level.target,
        shards,
        managers: managers.map(|(&id, _)| id).collect(),
        rows: state.backup_rows(&saved).into(),
    }
}

/// Ends every session, and turns collection off. No count rises a thousand times a second, so the time in
/// milliseconds is beyond all. With a clock that is wrong the managers stop, as on old disks.
pub fn go_on(cluster: &mut Cluster, ledger: &mut Ledger, clock: &mut u64, at: Timestamp) {
    let leap = |count: u64| at.millis().max(count + 1);
    let map = cluster.map_mut();
    map.supersede(leap(map.epoch));
    cluster.restore = Some(Restore { at, is_collecting: false });
    *clock = leap(*clock);
    ledger.last_opened = SessionId(ledger.last_opened.0 + SESSION_LEAP);
    let fences = std::sync::Arc::make_mut(&mut ledger.fences);
    fences.version = leap(fences.version);
    fences.ended.insert(1..ledger.last_opened.0 + 1);
}
