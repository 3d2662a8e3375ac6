//! A replica's status, as the managers want it.

use shoal_proto::manager::ReplicaState;
use shoal_raft::{Status, Wait};

/// What keeps a replica from serving or, if nothing does, its part in its group.
pub fn standing(status: Status) -> ReplicaState {
    let Status { term, leader, is_leading, membership, caught_up, differing, wait, .. } = status;
    match wait {
        Some(Wait::Answers(awaited)) if !awaited.is_empty() => ReplicaState::Rejoining { awaited },
        Some(Wait::Answers(_) | Wait::CatchingUp) => ReplicaState::Behind,
        Some(Wait::Table(_)) => ReplicaState::Borrowing,
        Some(Wait::Lost | Wait::Forgotten) => ReplicaState::Lost,
        Some(Wait::Disk) => ReplicaState::DiskFull,
        None if is_leading => {
            let lagging = membership.members().filter(|id| !caught_up.contains(id)).collect();
            ReplicaState::Leading { term, membership, lagging, differing }
        }
        None if leader.is_some() => ReplicaState::Following,
        None => ReplicaState::Behind,
    }
}
