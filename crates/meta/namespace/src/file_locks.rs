//! The rules of `flock` and `fcntl` locks.

use shoal_proto::lock::{FileLock, HeldLock, LockMode};

/// A file's locks are one row, so their number is bounded.
pub const MAX_LOCKS: usize = 1 << 16;

pub fn conflict(held: &HeldLock, wanted: &HeldLock) -> bool {
    let modes = [held.lock.mode, wanted.lock.mode];
    overlap(held, wanted)
        && !same_owner(held, wanted)
        && modes.contains(&LockMode::Exclusive)
        && !modes.contains(&LockMode::Unlocked)
}

/// Gives the owner of `wanted` that mode over that range, whatever it had there. Its other locks
/// are trimmed or split around the range, or joined with it if they have the same mode.
pub fn set(locks: Vec<HeldLock>, mut wanted: HeldLock) -> Vec<HeldLock> {
    let mut after = Vec::with_capacity(locks.len() + 2);
    for held in locks {
        let (old, new) = (held.lock, wanted.lock);
        let touches =
            old.first <= new.last.saturating_add(1) && new.first <= old.last.saturating_add(1);
        if !same_owner(&held, &wanted) || !touches {
            after.push(held);
        } else if old.mode == new.mode {
            wanted.lock.first = old.first.min(new.first);
            wanted.lock.last = old.last.max(new.last);
        } else {
            let left = (old.first < new.first).then(|| FileLock { last: new.first - 1, ..old });
            let right = (old.last > new.last).then(|| FileLock { first: new.last + 1, ..old });
            after.extend(left.into_iter().chain(right).map(|lock| HeldLock { lock, ..held }));
        }
    }
    after.extend((wanted.lock.mode != LockMode::Unlocked).then_some(wanted));
    after
}

fn same_owner(a: &HeldLock, b: &HeldLock) -> bool {
    (a.session, a.lock.family, a.lock.owner) == (b.session, b.lock.family, b.lock.owner)
}

fn overlap(a: &HeldLock, b: &HeldLock) -> bool {
    a.lock.family == b.lock.family && a.lock.first <= b.lock.last && b.lock.first <= a.lock.last
}

#[cfg(test)]
mod tests {
    use LockMode::*;
    use shoal_proto::SessionId;
    use shoal_proto::lock::LockFamily;

    use super::*;

    fn lock(session: u64, mode: LockMode, first: u64, last: u64) -> HeldLock {
        let lock = FileLock { family: LockFamily::Fcntl, mode, owner: 1, pid: 1, first, last };
        HeldLock { session: SessionId(session), lock }
    }

    #[test]
    fn unlocking_the_middle_leaves_both_ends_and_locking_it_joins_them() {
        let whole = vec![lock(1, Exclusive, 0, u64::MAX)];
        let ends = set(whole.clone(), lock(1, Unlocked, 10, 19));
        assert_eq!(ends, [lock(1, Exclusive, 0, 9), lock(1, Exclusive, 20, u64::MAX)]);
        assert_eq!(set(ends, lock(1, Exclusive, 10, 19)), whole);
    }

    #[test]
    fn only_another_owners_overlapping_exclusive_lock_conflicts() {
        let held = lock(1, Shared, 10, 19);
        assert!(conflict(&held, &lock(2, Exclusive, 19, 30)));
        assert!(!conflict(&held, &lock(2, Exclusive, 20, 30)));
        assert!(!conflict(&held, &lock(2, Shared, 10, 19)));
        assert!(!conflict(&held, &lock(1, Exclusive, 10, 19)));
    }
}
