//! Holding a group to what somebody outside it has seen committed.
//!
//! If a majority comes back on old disks, nothing within the group shows what it has lost. But every
//! log that may be elected holds every committed entry, so it costs nothing to demand one.

use shoal_proto::{Position, Time};
use shoal_state_machine::VOUCH_LEAP;

use super::{Consensus, timing};

/// The most terms that a replica skips when it does without its witness.
const SILENT_LEAP: u64 = 1 << 20;

/// What is known outside a group of how far it has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Witness {
    /// It is being asked. Meanwhile the replica elects nobody.
    Awaited,
    Absent,
    /// It has yet to answer, and is waited for no longer. The log is kept as for a member that is
    /// away, to be compared with its word.
    Silent,
    /// This entry was committed. With an index of 0 none is demanded, but no earlier term may be used.
    Saw(Position),
}

impl Witness {
    /// What takes the place of an entry whose loss an operator has accepted.
    pub fn write_off(entry: Position) -> Position {
        Position { term: entry.term.saturating_add(VOUCH_LEAP), index: 0 }
    }
}

impl Consensus {
    pub fn hear_witness(&mut self, witness: Witness) {
        self.witness = witness;
    }

    pub(super) fn tick_witness(&mut self, now: Time) {
        if self.witness == Witness::Silent && !self.has_fresh_term && !self.is_in_doubt() {
            self.take_fresh_term(now);
        }
        let Witness::Saw(Position { term, index }) = self.witness else { return };
        let is_written_off = index == 0 && (self.raft.term + 1..u64::MAX / 2).contains(&term);
        // It was elected while the witness was away, or has been deposed.
        if is_written_off || (self.leadership.is_some() && self.lacks_witnessed()) {
            self.raft.become_follower(self.raft.term.max(term), raft::INVALID_ID);
            self.note_role(now);
        }
    }

    /// A group that has gone back would elect in the very terms that it has forgotten, and its new
    /// entries would pass for the one that the witness has seen.
    fn take_fresh_term(&mut self, now: Time) {
        self.has_fresh_term = true;
        if self.raft.leader_id == raft::INVALID_ID {
            let term = self.raft.term.saturating_add(self.rng.u64(1..SILENT_LEAP));
            self.raft.become_follower(term, raft::INVALID_ID);
            self.note_role(now);
        }
    }

    /// Whether a log that ends at `last` may be voted for.
    pub(super) fn satisfies_witness(&self, last: Position) -> bool {
        match self.witness {
            Witness::Awaited => false,
            Witness::Absent => true,
            Witness::Silent => self.has_fresh_term,
            Witness::Saw(entry) => entry.index == 0 || last >= entry,
        }
    }

    pub(super) fn lacks_witnessed(&self) -> bool {
        let Witness::Saw(entry @ Position { index: 1.., .. }) = self.witness else { return false };
        let (log, last) = (self.raft.store(), self.last());
        // The first two spare the disk.
        if entry.term == last.term {
            entry.index > last.index
        } else if entry.index < log.base().index {
            entry.term > log.base().term
        } else {
            entry.term > last.term || self.raft.raft_log.term(entry.index) != Ok(entry.term)
        }
    }

    /// Whether a leader that had the entry would long have shown itself.
    pub(super) fn has_lost_witnessed(&self, now: Time) -> bool {
        self.is_long_unled(now) && self.lacks_witnessed()
    }

    pub(super) fn is_long_unled(&self, now: Time) -> bool {
        self.leadership.is_none() && now >= self.promised_until + timing::STALL
    }
}
