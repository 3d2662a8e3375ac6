//! Consistency checks: replicas compare digests of their tables at one position of the log.
//!
//! The leader logs a check, which names a slice of the table. Each member hashes that slice as the
//! entry finds it, adds the digest of every write that it has ever applied, and tells the others.
//! So a wrong *write* shows at the next check, and a row that has *rotted* when its slice comes up.
//! A member that a quorum agrees against gives up its table, and borrows another.
//!
//! A copy has the faults of its source, so the two are no quorum until the third has agreed with all
//! of it. Till then it sends the third its digests with no term: they are compared, and are no vote.
//! Of five, a copy may make up the quorum of two tables that agree.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use shoal_proto::{NodeId, Time, codec};

use super::{Consensus, timing};
use crate::digest::{Digest, Slice};
use crate::disk::{Applied, Entry, Position};
use crate::group::quorum;
use crate::message::Body;

/// A slice is this small a part of what its pass has hashed so far, and at most [`LARGEST_SLICE`] times
/// the least. So a small table costs next to nothing, and a large one takes hours instead of days.
const SLICE_GROWTH: usize = 256;
const LARGEST_SLICE: usize = 16;

pub struct Consistency {
    next_check: Time,
    /// The index of the last check that this replica logged.
    last_check: u64,
    scan: Option<Scan>,
    /// Where the slice that was last hashed here begins, and where the next does.
    last_slice: Bytes,
    next_slice: Bytes,
    /// About how many bytes this pass has hashed here.
    passed_bytes: usize,
    /// The latest of each member, this one among them.
    digests: BTreeMap<NodeId, (Position, Digest)>,
    /// Those whose digest was not ours, the last time that both were of one position.
    differing: BTreeSet<NodeId>,
    /// The index of the first check in which all voters agreed on this table's last slice.
    pass_began: Option<u64>,
}

/// A slice that is being hashed in the background.
struct Scan {
    position: Position,
    from: Bytes,
    /// The digest, and where the next slice begins.
    outcome: Arc<OnceLock<(Digest, Bytes)>>,
}

impl Consistency {
    pub fn new(now: Time) -> Self {
        // A series that begins with its first event shows no increase to alert on.
        divergences().increment(0);
        Self {
            next_check: now + timing::CONSISTENCY_CHECK,
            last_check: 0,
            scan: None,
            last_slice: Bytes::new(),
            next_slice: Bytes::new(),
            passed_bytes: 0,
            digests: BTreeMap::new(),
            differing: BTreeSet::new(),
            pass_began: None,
        }
    }

    /// Drops what was found of a table that has since been replaced.
    pub fn forget_table(&mut self) {
        self.scan = None;
        self.digests.clear();
        self.differing.clear();
        self.pass_began = None;
    }

    /// Whether all `voters` have agreed with `me` from one end of the table to the next. No check
    /// goes beyond a slice that is in dispute.
    fn has_passed(&mut self, me: NodeId, voters: &BTreeSet<NodeId>) -> bool {
        let vote = |node| self.digests.get(node).map(|(position, digest)| (position.index, digest));
        let Some(ours @ (index, _)) = vote(&me) else { return false };
        self.next_slice.is_empty()
            && voters.iter().all(|voter| vote(voter) == Some(ours))
            && *self.pass_began.get_or_insert(index) < index
    }

    /// Whether a quorum of `voters` has one digest, and `me` another at the same position. Two of
    /// that quorum must be votes, and the rest may be copies.
    fn is_outvoted(&self, me: NodeId, voters: &BTreeSet<NodeId>) -> bool {
        let Some((position, ours)) = self.digests.get(&me) else { return false };
        let digests = voters.iter().filter_map(|voter| self.digests.get(voter));
        let rivals = digests.filter(|(at, theirs)| at.index == position.index && theirs != ours);
        rivals.clone().any(|(_, rival)| {
            let side = rivals.clone().filter(|(_, theirs)| theirs == rival);
            side.clone().count() >= quorum(voters.len())
                && side.filter(|(at, _)| at == position).count() >= 2
        })
    }
}

fn slice_bytes(least: usize, passed_bytes: usize) -> usize {
    (passed_bytes / SLICE_GROWTH).clamp(least, LARGEST_SLICE * least)
}

fn divergences() -> metrics::Counter {
    metrics::counter!("shoal_divergences_total")
}

impl Consensus {
    /// The members whose tables differ from this one.
    pub(super) fn differing(&self) -> Vec<NodeId> {
        let members = self.applied.membership.members();
        members.filter(|node| self.consistency.differing.contains(node)).collect()
    }

    pub(super) fn tick_consistency(&mut self, now: Time) {
        self.finish_scan();
        if self.consistency.is_outvoted(self.me, &self.applied.membership.voters) {
            self.give_up_table(now);
        } else if self.consistency.last_check > self.yielding.last_due() && self.disk.is_in_surge()
        {
            // The followers may not have come to the last check, and only the latest are compared.
            self.consistency.next_check = now + timing::CONSISTENCY_CHECK;
        } else if now >= self.consistency.next_check && self.may_check(now) {
            self.consistency.next_check = now + timing::CONSISTENCY_CHECK;
            self.propose_check();
        }
    }

    /// It takes every voter to tell which is wrong. A check that waits misses nothing.
    fn may_check(&self, now: Time) -> bool {
        self.is_confirmed(now)
            && self.consistency.scan.is_none()
            && self.applied.membership.voters.is_subset(&self.caught_up().into_iter().collect())
    }

    /// A slice in dispute is checked again, or agreement on the next would pass for a cure.
    fn propose_check(&mut self) {
        let Consistency { last_slice, next_slice, .. } = &self.consistency;
        let from = if self.differing().is_empty() { next_slice } else { last_slice };
        let passed_bytes = if from.is_empty() { 0 } else { self.consistency.passed_bytes };
        let bytes = slice_bytes(self.limits.piece_bytes, passed_bytes);
        let slice = Slice { from: from.clone(), bytes };
        let context = codec::encode(&slice).into();
        self.append([Entry { context, ..Entry::default() }].into_iter());
        self.consistency.last_check = self.raft.raft_log.last_index();
    }

    /// Applies a check. One that finds the last still at work is sat out.
    pub(super) fn start_scan(&mut self, slice: Slice) {
        if self.consistency.scan.is_some() {
            return;
        }
        let Applied { position, writes: mut digest, .. } = self.applied;
        let outcome = Arc::<OnceLock<_>>::default();
        let from = slice.from.clone();
        let before = if from.is_empty() { 0 } else { self.consistency.passed_bytes };
        self.consistency.passed_bytes = before.saturating_add(slice.bytes);
        self.consistency.scan = Some(Scan { position, from, outcome: outcome.clone() });
        let rows = self.table.whole_snapshot();
        self.disk.run_in_background(Box::new(move || {
            let next = slice.add_to(&mut digest, &*rows);
            outcome.get_or_init(|| (digest, next));
        }));
    }

    fn finish_scan(&mut self) {
        let Some(scan) = self.consistency.scan.take_if(|scan| scan.outcome.get().is_some()) else {
            return;
        };
        let (digest, next) = scan.outcome.wait().clone();
        (self.consistency.last_slice, self.consistency.next_slice) = (scan.from, next);
        self.consistency.digests.insert(self.me, (scan.position, digest));
        let peers = self.applied.membership.members().filter(|node| *node != self.me);
        for peer in Vec::from_iter(peers) {
            let is_vote = self.raft.store().copied_from.is_none_or(|source| source == peer);
            let position =
                Position { term: if is_vote { scan.position.term } else { 0 }, ..scan.position };
            self.outbox.send(peer, Body::Digest(position, digest));
            self.compare_with(peer);
        }
    }

    pub(super) fn handle_digest(&mut self, from: NodeId, position: Position, digest: Digest) {
        self.consistency.digests.insert(from, (position, digest));
        self.compare_with(from);
    }

    fn compare_with(&mut self, peer: NodeId) {
        if self.consistency.has_passed(self.me, &self.applied.membership.voters) {
            self.raft.mut_store().copied_from = None;
        }
        let Consistency { digests, differing, .. } = &mut self.consistency;
        match (digests.get(&self.me), digests.get(&peer)) {
            (Some((position, _)), Some((at, _))) if position.index != at.index => {}
            (Some((_, ours)), Some((_, theirs))) if ours == theirs => _ = differing.remove(&peer),
            (Some((position, _)), Some(_)) => {
                let group = self.group;
                assert!(!self.limits.is_divergence_fatal, "group {group} diverged by {position:?}");
                divergences().increment(1);
                if differing.insert(peer) {
                    tracing::error!(%group, %peer, ?position, "its table differs from ours");
                }
            }
            _ => {}
        }
    }

    /// Drops the table, and the log that led to it, since the fault may be in either. The rest of the
    /// log may be the last copy of acknowledged entries: it is kept, and [salvaged](super::salvage).
    fn give_up_table(&mut self, now: Time) {
        if self.leadership.is_some() {
            // The machine must leave office while it has a table, so the rest waits for a turn.
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
            return self.note_role(now);
        }
        if self.raft.snap().is_some() {
            return;
        }
        tracing::error!(group = %self.group, "a quorum agrees against our table; rebuilding it");
        let (checked, _) = self.consistency.digests[&self.me];
        self.drop_through(now, checked.index);
    }
}

#[test]
fn a_pass_over_64_gib_takes_under_three_hours_and_a_small_table_keeps_small_slices() {
    let (mut passed, mut checks) = (0, 0);
    while passed < 64 << 30 {
        let bytes = slice_bytes(1 << 20, passed);
        assert!(bytes == 1 << 20 || passed > 256 << 20);
        (passed, checks) = (passed + bytes, checks + 1);
    }
    assert!((timing::CONSISTENCY_CHECK * checks).as_secs() < 3 * 3600);
}
