//! When a replica stands for election, and for whom it may vote.
//!
//! raft-rs is never ticked. Its timers count ticks, which a paused process misses, and draw their
//! jitter from the operating system; ours read the clock and a seed.

use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::MessageType;
use shoal_proto::{NodeId, Position, Time, mark};

use super::leader::Leadership;
use super::{Consensus, message, timing};
use crate::message::{Kind, Raft, Resignation};

impl Consensus {
    pub(super) fn handle_raft(&mut self, now: Time, from: NodeId, raft: Raft) {
        let is_free = now >= self.promised_until && self.leadership.is_none();
        let is_overdue = now >= self.promised_until + timing::LAST_RESORT;
        let is_acceptable = match raft.kind {
            _ if !raft.is_well_formed() => false,
            Kind::Append => return self.handle_append(now, from, raft),
            Kind::AppendReply => {
                (raft.term != self.raft.term || raft.position.index <= self.last().index)
                    && self.takes_acknowledgment(now, from)
            }
            Kind::PreVote | Kind::Vote | Kind::HandoverVote if self.has_left(from, &raft) => {
                return self.handle_question(from);
            }
            Kind::PreVote if self.is_stood_down(from) && !is_overdue => false,
            Kind::PreVote | Kind::Vote => is_free && self.may_elect(raft.position),
            Kind::HandoverVote => self.may_elect(raft.position),
            Kind::PreVoteReply | Kind::VoteReply => true,
            Kind::TakeOver => self.may_stand(),
        };
        if !is_acceptable {
            return;
        }
        match raft.kind {
            Kind::PreVote => self.heed_canvass(now, raft.position),
            Kind::Vote => self.break_tie(now, from, &raft),
            Kind::VoteReply => self.note_free_voter(now, &raft),
            _ => {}
        }
        if raft.kind == Kind::VoteReply && raft.refusal.is_none() {
            self.count_vote(now, from, raft.term);
        } else {
            self.step(now, from, raft.unpack());
        }
    }

    /// Whether a candidate has been removed, and has yet to hear that. It is told, and gets no vote.
    fn has_left(&self, candidate: NodeId, request: &Raft) -> bool {
        let membership = self.standing().membership;
        request.committed < membership.since && !membership.contains(candidate)
    }

    /// How long after the first in line it stands, once `leader` is gone. The line is the placement's.
    /// The first waits a little too, for the promises of those who heard the leader a moment later.
    pub(super) fn turn_after(&self, leader: NodeId) -> Duration {
        let voters = &self.applied.membership.voters;
        let placed = self.placement.iter().flat_map(|placement| &placement.members);
        let line =
            placed.clone().chain(voters.iter().filter(|it| !placed.clone().any(|id| id == *it)));
        let ahead = line.take_while(|it| **it != self.me);
        let rivals =
            ahead.filter(|it| **it != leader && voters.contains(it) && !self.is_stood_down(**it));
        timing::TURN / 3 + timing::TURN * rivals.count() as u32
    }

    /// A follower whose log is ahead of a candidate's refuses it, and so stands at once itself.
    /// Any other leaves the candidate a turn to win in.
    fn heed_canvass(&mut self, now: Time, theirs: Position) {
        if self.raft.state == StateRole::Follower && self.failed_elections == 0 {
            let is_ahead = self.last() > theirs;
            self.next_campaign =
                if is_ahead { now } else { self.next_campaign.max(now + timing::TURN) };
        }
    }

    fn may_elect(&self, last: Position) -> bool {
        self.reaches_floor(last) && self.satisfies_witness(last)
    }

    /// The two who are left of three may stand at the same moment, and each refuse the other. The
    /// one that the other can vote for then stands again soon, and not after another timeout.
    fn break_tie(&mut self, now: Time, rival: NodeId, request: &Raft) {
        let is_tied = self.raft.state == StateRole::Candidate && request.term == self.raft.term;
        if is_tied && (self.last(), self.me) > (request.position, rival) {
            self.next_campaign = now + timing::draw(&mut self.rng, timing::CANVASS);
        }
    }

    /// Every majority that confirmed an earlier leader has a member among the voters, or this
    /// replica. So that leader's lease was over by the latest end of their promises.
    fn note_free_voter(&mut self, now: Time, vote: &Raft) {
        self.vacant_since = self.vacant_since.max(no_later_than(now, vote.free_for));
        self.leases.hear_vote(now, vote.leases_left);
    }

    /// Lets the election begin at once. It leaves the term, since entries that were queued on a slow
    /// link go on arriving for seconds, and each would renew the promise.
    ///
    /// No promise to a later leader is voided: hearing one raises the term, and so does rejoining.
    pub(super) fn handle_resignation(&mut self, now: Time, from: NodeId, resignation: Resignation) {
        if resignation.term == self.raft.term && self.leadership.is_none() {
            mark!("a leader resigned");
            self.raft.become_follower(resignation.term + 1, raft::INVALID_ID);
            self.promised_until = no_later_than(now, resignation.free_for);
            self.next_campaign = now + self.turn_after(from);
            self.yielding.led_at = self.promised_until;
        }
    }

    /// For a leader: no earlier one has been confirmed since then.
    pub fn vacant_since(&self) -> Time {
        self.vacant_since
    }

    pub(super) fn tick_election(&mut self, now: Time) {
        if self.leadership.is_some() || now < self.next_campaign {
            return;
        }
        self.next_campaign = now + timing::draw(&mut self.rng, timing::CANVASS);
        // Syncing first keeps a stalled disk from standing, and a slow one from cutting short its
        // own election.
        let is_settled = self.raft.store().is_synced()
            && self.raft.raft_log.unstable_entries().is_empty()
            && self.applied.position.index == self.raft.raft_log.committed;
        if now >= self.promised_until && is_settled && self.may_stand() {
            self.step(now, self.me, message(MessageType::MsgHup, 0));
        }
    }

    pub(super) fn may_stand(&self) -> bool {
        let has_synced_snapshot = self.raft.raft_log.applied >= self.raft.store().base().index;
        self.raft.promotable()
            && self.is_whole()
            && self.satisfies_witness(self.last())
            && !self.lacks_witnessed()
            && has_synced_snapshot
            && self.raft.snap().is_none()
    }

    /// Keeps our own state in step with the role and the ballot that raft-rs has.
    pub(super) fn note_role(&mut self, now: Time) {
        let (term, is_leader) = (self.raft.term, self.raft.state == StateRole::Leader);
        let ended = self.leadership.take_if(|it| !is_leader || it.term != term);
        let has_left = ended.is_some();
        if let Some(ended) = ended {
            // Its own lease rested on it for as long as it was in office.
            self.promised_until = self.promised_until.max(ended.left_office.unwrap_or(now));
        }
        if is_leader && self.leadership.is_none() {
            // A promise that still runs was made to a leader that has handed over.
            self.vacant_since = self.vacant_since.max(self.promised_until.min(now));
            self.leases.take_office(self.vacant_since);
            let leases_left = self.leases.inherited_until() - now;
            tracing::info!(group = %self.group, term, ?leases_left, "elected");
            metrics::counter!("shoal_elections_total").increment(1);
            self.leadership = Some(Leadership::new(now, self.last()));
            self.failed_elections = 0;
        }
        let ballot = (term, self.raft.vote);
        let has_voted = std::mem::replace(&mut self.ballot, ballot) != ballot && ballot.1 != 0;
        if has_voted && self.raft.state == StateRole::Candidate {
            self.open_tally();
        }
        if has_left || has_voted {
            // An election takes two syncs. Each that fails allows longer, in case disks are slow.
            self.failed_elections = (self.failed_elections + 1).min(4);
            let timeout = timing::draw(&mut self.rng, timing::ELECTION);
            self.next_campaign = now + timeout * self.failed_elections;
        }
    }
}

/// The latest that something can have been, which a peer says was so long `ago`. Its clock may be 5%
/// fast, and this one 5% slow.
fn no_later_than(now: Time, ago: Duration) -> Time {
    Time(now.0.saturating_sub(ago / 10 * 9))
}
