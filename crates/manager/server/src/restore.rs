//! The managers' part of a backup, and how they go on from one.
//!
//! Object servers and clients have seen a future that the backup knows nothing of. So every count that only
//! rises must leap over that future, and over those of earlier restores from the same backup.

use shoal_proto::level::Level;
use shoal_proto::manager::Heartbeat;
use shoal_proto::map::{Role, leap_millis};
use shoal_proto::recovery::{ManagersBackup, Restore};
use shoal_proto::{SessionId, Timestamp};

use crate::cluster::Cluster;
use crate::past::{FAR, Reach};
use crate::state::{Entry, Ledger, State};

/// Each leader skips up to 2^32 sessions, so this is beyond thousands of them.
const SESSION_LEAP: u64 = 1 << 44;
/// As many as a new leader every second would skip.
const SESSIONS_PER_MILLI: u64 = 1 << 22;
/// The map's epoch leaps by this in place of the time. The shards then skip 2^36 inode numbers.
const EPOCH_LEAP: u64 = 1 << 34;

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

/// The entry by which a restored cluster goes on.
pub fn entry(State { ledger, restored, .. }: &State, at: Timestamp, seed: u64) -> Entry {
    let by_time = SessionId(leap_millis(at.millis()).saturating_mul(SESSIONS_PER_MILLI));
    let is_clock_right = (ledger.last_opened.0 + 1..FAR).contains(&by_time.0);
    let session = if is_clock_right { by_time } else { fixed_leap(ledger) };
    match restored.as_ref().is_some_and(|it| it.map.has_level(Level::SIX)) {
        true => Entry::RestoreAs(at, session, fastrand::Rng::with_seed(seed).u32(1..)),
        false => Entry::RestoreBeyond(at, session),
    }
}

/// Passes the sessions that followed the backup, but not those that followed an earlier restore of it.
pub fn fixed_leap(ledger: &Ledger) -> SessionId {
    SessionId(ledger.last_opened.0 + SESSION_LEAP)
}

/// What a vouch makes of a cluster that has just been restored, if the servers have `seen` an earlier restore
/// by a later clock. The time has then leapt over nothing.
pub fn leap_again(cluster: &Cluster, seen: Reach) -> Option<Cluster> {
    let is_just_restored = cluster.restore.is_some_and(|restore| !restore.is_collecting);
    let earlier = seen.epoch.max(seen.clock);
    (is_just_restored && earlier > cluster.map.epoch).then(|| {
        let mut next = cluster.clone();
        next.map_mut().supersede(earlier + EPOCH_LEAP);
        next
    })
}

/// Whether a metadata server has kept its disk through the last restore. What it shows is of the lost
/// future, and must not pass for proof that the managers have gone back.
///
/// Its map is from before the restore. Or else it has had a later map from a peer, and has shards that
/// no map up to that one has named.
pub fn is_left_over(cluster: &Cluster, beat: &Heartbeat, shown: Reach) -> bool {
    let Some(Restore { at, .. }) = cluster.restore else { return false };
    let has_unknown_shards = shown.shards as usize > cluster.shards.len();
    beat.profile.role == Role::Meta
        && ((1..at.millis()).contains(&shown.epoch)
            || has_unknown_shards
                && beat.seen.round == Default::default()
                && shown.epoch <= cluster.map.epoch)
}

/// Ends every session, turns collection off, and closes the shards until their backups have been compared.
/// No count rises a thousand times a second, so the time in
/// milliseconds is beyond all. With a clock that is wrong the managers stop, as on old disks.
pub fn go_on(cluster: &mut Cluster, ledger: &mut Ledger, clock: &mut u64, at: Timestamp) {
    let leap = |count: u64| at.millis().max(count + 1);
    let map = cluster.map_mut();
    map.supersede(leap(map.epoch));
    cluster.restore = Some(Restore { at, is_collecting: false });
    if cluster.map.has_level(Level::SIX) {
        cluster.uncompared = cluster.map.shard_ids().collect();
    }
    *clock = leap(*clock);
    let fences = std::sync::Arc::make_mut(&mut ledger.fences);
    fences.version = leap(fences.version);
    fences.ended.insert(1..ledger.last_opened.0 + 1);
}
