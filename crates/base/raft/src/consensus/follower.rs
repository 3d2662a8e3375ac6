//! What a replica takes from a leader: heartbeats, entries and snapshots.

use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType, Snapshot};
use shoal_proto::{NodeId, Time, mark};
use shoal_state_machine::VOUCH_LEAP;

use super::snapshot::Incoming;
use super::{Consensus, conf_state, message, timing};
use crate::disk::{Applied, Position};
use crate::message::{Body, Echo, Heartbeat, Piece, Raft};

impl Consensus {
    pub(super) fn handle_heartbeat(&mut self, now: Time, from: NodeId, heartbeat: Heartbeat) {
        let Heartbeat { term, committed, everyone_has, sent, span, .. } = heartbeat;
        if term >= self.raft.term {
            self.leases.hear_heartbeat(now, span);
        }
        if !self.hear_leader(now, from, term, committed) {
            return;
        }
        self.everyone_has = everyone_has;
        self.bidding.is_fed = self.last().index >= heartbeat.quorum_has;
        self.note_commits(now, &heartbeat);
        self.lag.note(now, &heartbeat, self.last().index);
        let applied = self.is_whole().then_some(self.reach());
        let refuses_entries = self.raft.store().is_backlogged() || self.disk.is_short_of_space();
        let is_ready = span.is_some() && self.should_keep_up() && !refuses_entries;
        // An echo says nothing of the disk, so a slow disk does not cost the leader its lease.
        let echo = Echo {
            term,
            sent,
            span,
            undelivered: if is_ready { self.lag.undelivered(sent) } else { Duration::ZERO },
            applied,
            has_space: !self.disk.is_short_of_space(),
            is_stood_down: self.is_stood_down(self.me),
            is_leader_stood_down: self.is_stood_down(from),
        };
        self.outbox.send(from, Body::Echo(echo));
    }

    pub(super) fn lag(&self, now: Time) -> Duration {
        match &self.leadership {
            Some(leadership) => leadership.undelivered(now, &self.applied.membership),
            None if self.should_keep_up() => self.lag.get(now, self.last().index),
            None => Duration::ZERO,
        }
    }

    pub(super) fn should_keep_up(&self) -> bool {
        let is_following = self.leader().is_some_and(|leader| leader != self.me);
        let is_recovering = !self.is_whole() || self.incoming.is_some();
        is_following && !is_recovering && self.applied.membership.voters.contains(&self.me)
    }

    pub(super) fn handle_append(&mut self, now: Time, from: NodeId, append: Raft) {
        // One that does not follow on is refused, room or not. Unless the leader hears that, it takes
        // its entries to be on their way, and sends no snapshot.
        let is_beyond = append.position.index > self.last().index;
        if self.hear_leader(now, from, append.term, 0)
            && self.agrees_with(now, append.positions())
            && (append.positions().filter(|it| it.index <= self.last().index).last())
                .is_none_or(|overlap| self.may_give_way_to(overlap.term))
            && !self.raft.store().is_backlogged()
            && (is_beyond || self.has_room_for_entries(now))
        {
            self.step(now, from, append.unpack());
        }
    }

    pub(super) fn handle_piece(&mut self, now: Time, from: NodeId, piece: Piece) {
        let (term, position) = (piece.term, piece.snapshot.position);
        let is_well_formed =
            piece.snapshot.is_well_formed(term) && piece.snapshot.membership.contains(self.me);
        let is_installing = self.raft.snap().is_some();
        if !is_well_formed
            || !self.hear_leader(now, from, term, 0)
            || !self.agrees_with(now, [position].into_iter())
            || is_installing
        {
            return;
        }
        let offer = snapshot(&piece.snapshot);
        let log = &self.raft.raft_log;
        if position.index > log.committed && !log.match_term(position.index, position.term) {
            if !self.may_give_way_to(position.term) || !self.make_room_for(now, &piece.snapshot) {
                // Lest the leader keep rows for a snapshot that has been given up.
                if self.incoming.is_none() && !piece.from.is_empty() {
                    self.ask_for_piece(from, position, Bytes::new());
                }
                return;
            }
            let table = self.table.as_mut();
            let Some(incoming) = Incoming::resume(&mut self.incoming, &piece, table) else {
                return self.ask_for_piece(from, position, Bytes::new());
            };
            incoming.accept(from, piece, table);
            if let Some(wanted) = incoming.wanted.clone() {
                return self.ask_for_piece(from, position, wanted);
            }
        }
        mark!("a follower was sent a snapshot");
        self.leases.assume_the_worst(now);
        // raft-rs takes the snapshot if the log lacks its position, and either way tells the leader.
        let snapshot = Some(offer).into();
        self.step(
            now,
            from,
            eraftpb::Message { snapshot, ..message(MessageType::MsgSnapshot, term) },
        );
    }

    fn ask_for_piece(&mut self, leader: NodeId, snapshot: Position, from: Bytes) {
        self.outbox.send(leader, Body::NextPiece { snapshot, from });
    }

    /// Follows `from` unless its term is over, and promises it the time for a lease.
    fn hear_leader(&mut self, now: Time, from: NodeId, term: u64, committed: u64) -> bool {
        if !(1..u64::MAX / 2).contains(&term) || committed > self.raft.raft_log.last_index() {
            return false;
        }
        let heartbeat = message(MessageType::MsgHeartbeat, term);
        self.step(now, from, eraftpb::Message { commit: committed, ..heartbeat });
        let is_current = term == self.raft.term && self.leadership.is_none();
        if is_current {
            self.promised_until = now + timing::PROMISE;
            let patience =
                self.leases.patience().clamp(timing::PATIENCE.start, timing::PATIENCE.end);
            self.next_campaign = now + patience + self.turn_after(from);
            self.failed_elections = 0;
            self.yielding.led_at = now;
        }
        is_current
    }

    /// Whether a leader's log can hold what this replica has committed. It always can, unless an
    /// operator vouched for disks that lacked it. The group has then gone on without those entries,
    /// and this copy must go.
    fn agrees_with(&mut self, now: Time, mut positions: impl Iterator<Item = Position>) -> bool {
        let (index, term) = self.raft.raft_log.commit_info();
        let agrees = positions.all(|theirs| {
            (theirs.index > index || theirs.term <= term)
                && (theirs.index < index || theirs.term >= term)
        });
        if !agrees && self.keep_copy() {
            tracing::error!(group = %self.group, "the group has gone on without entries of ours");
            self.retire(now, Default::default());
        }
        agrees
    }

    /// Whether what is of `term` may replace entries here. With a vouch in between, those may have been
    /// acknowledged, and be nowhere else.
    pub(super) fn may_give_way_to(&self, term: u64) -> bool {
        term / VOUCH_LEAP <= self.last().term / VOUCH_LEAP
            || self.raft.store().is_incomplete
            || self.keep_copy()
    }

    pub(super) fn keep_copy(&self) -> bool {
        let last = self.last_held();
        last == Position::default() || self.disk.keep_copy(self.group, last)
    }
}

/// A snapshot as raft-rs sees one: a position and a membership.
pub fn snapshot(applied: &Applied) -> Snapshot {
    let mut snapshot = Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.term, metadata.index) = (applied.position.term, applied.position.index);
    metadata.set_conf_state(conf_state(&applied.membership));
    snapshot
}
