//! A shard that does not hear the managers, and one that keeps locks for its sake.

use std::time::Duration;

use shoal_proto::lock::{FileLock, LockFamily, LockMode};
use shoal_proto::map::Fences;
use shoal_proto::meta::*;
use shoal_proto::timeouts::{DOWN_AFTER, FENCE_LEASE};
use shoal_proto::*;
use shoal_shard::Input;

use crate::data::{SHARD, world_with_file};
use crate::world::*;

const HOLDER: SessionId = SessionId(1);
const OTHER: SessionId = SessionId(2);
const MOMENT: Duration = Duration::from_millis(100);

impl World {
    fn hear_managers(&mut self) {
        self.input(SHARD, Input::LatestFences { version: 0, asked: self.now });
    }

    fn lose_managers(&mut self) {
        self.hear_managers();
        self.pass(FENCE_LEASE);
    }

    fn evict_holder(&mut self) {
        let holder = || std::iter::once(HOLDER.0..HOLDER.0 + 1).collect();
        let fences = Fences { version: 2, ended: holder(), settled: holder(), settled_version: 1 };
        self.input(SHARD, Input::Fences(fences.into()));
    }
}

fn flock(file: FileId) -> Change {
    let (family, mode) = (LockFamily::Flock, LockMode::Exclusive);
    let lock = FileLock { family, mode, owner: 1, pid: 1, first: 0, last: u64::MAX };
    Change::Lock { file, lock }
}

#[test]
fn only_what_a_program_can_see_waits_for_a_challenge() {
    let (mut world, capability) = world_with_file();
    world.lose_managers();
    let seen = world.begin(create(ROOT, "seen", Kind::File));
    let compaction =
        Commit { mode: CommitMode::Compact { segment: 0, version: 0 }, ..Commit::default() };
    let unseen = [
        Change::Swept(Vec::new()),
        Change::BarCompactions { epoch: 1 },
        creators(capability, compaction),
    ];
    let unseen = Vec::from_iter(
        (100..)
            .zip(unseen)
            .map(|(slot, change)| world.send(SHARD, Body::Change(Slot(slot), change))),
    );
    world.pass(MOMENT);
    assert!(unseen.iter().all(|call| world.poll(call).is_some()));
    assert!(world.poll(&seen).is_none());
    assert!(world.finish(&seen).0.is_ok());
}

#[test]
fn a_slow_log_lands_no_change_behind_a_look_that_came_after_its_lease() {
    for managers_return in [false, true] {
        let (mut world, _) = world_with_file();
        world.session = OTHER;
        world.lookup(ROOT, "absent");
        world.pass(2 * timeouts::LEASE);
        (world.session, world.is_slow) = (HOLDER, true);
        world.hear_managers();
        world.begin(create(ROOT, "late", Kind::Directory));
        world.pass(DOWN_AFTER);
        if managers_return {
            world.hear_managers();
        }
        world.session = OTHER;
        let look = world.begin_lookup(ROOT, "late");
        world.pass(MOMENT);
        world.is_slow = false;
        let Ok(Answer::Found(found)) = world.finish(&look).0 else { panic!() };
        assert!(found.entry.is_some(), "the managers return: {managers_return}");
    }
}

#[test]
fn locks_that_are_to_be_kept_pass_on_only_after_the_lease_also_under_a_new_leader() {
    // The leader never changes, or before the eviction, or after it.
    for fails_over_at in 0..3 {
        let (mut world, Capability { file, .. }) = world_with_file();
        world.change(flock(file)).unwrap();
        world.pass(DOWN_AFTER);
        let promised = world.now;
        world.query(SHARD, Query::KeepLocks).unwrap();
        if fails_over_at == 1 {
            world.fail_over(SHARD);
        }
        world.evict_holder();
        world.pass(MOMENT);
        if fails_over_at == 2 {
            world.fail_over(SHARD);
        }
        world.session = OTHER;
        world.change(flock(file)).unwrap();
        let waited = world.now - promised;
        assert!(FENCE_LEASE <= waited && waited < 2 * DOWN_AFTER, "{fails_over_at}: {waited:?}");
    }
}

#[test]
fn no_lock_is_promised_to_a_session_whose_end_is_in_the_log() {
    let (mut world, Capability { file, .. }) = world_with_file();
    world.change(flock(file)).unwrap();
    world.evict_holder();
    assert_eq!(world.query(SHARD, Query::KeepLocks), Err(Refusal::Evicted));
}
