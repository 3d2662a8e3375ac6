//! A follower that wishes to lead *bids*, and a leader that wishes to follow grants that.
//!
//! A bid starts the same handover as a placement or a standing down does. It picks the moment at which that is
//! quickest: when the bidder has every committed entry, and has applied them while the leader still served.
//!
//! Invariant: a leader sends [`Body::Yield`] only after it has left office for the rest of its term. So the
//! election that follows may override promises, since no lease rests on them any more.

use std::time::Duration;

use raft::eraftpb::MessageType;
use shoal_proto::timeouts::{READER_GRACE, scale};
use shoal_proto::{NodeId, Position, Time, mark};

use super::{Consensus, message, timing};
use crate::message::Body;

/// After so many changes of term, nobody bids until a term has lasted for a [`TENURE`]. Each leader starts the
/// grace periods of deleted files afresh, so without such a term none would be reaped.
const BUDGET: u32 = 8;
const TENURE: Duration = scale(READER_GRACE, 4, 3);
/// How soon a bid is repeated.
const REPEAT: Duration = scale(timing::HEARTBEAT, 1, 4);

/// What a replica's server would have it do, for the sake of speed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Wish {
    /// The placement's first leads.
    #[default]
    AsPlaced,
    /// A follower bids. A leader does not hand back to the placement's first.
    Lead,
    /// A leader grants bids.
    Follow,
}

#[derive(Default)]
pub struct Bidding {
    pub wish: Wish,
    /// At the last heartbeat it had every committed entry.
    pub is_fed: bool,
    next_bid: Time,
    /// A leader that has left office for it, and where that one's log ends.
    yielded: Option<(NodeId, Position)>,
    /// As leader, it has granted a bid in this term.
    granted_in: Option<u64>,
    /// The present term, when it began, and how many have since the last [`TENURE`].
    terms: (u64, Time, u32),
}

impl Consensus {
    pub fn wish(&mut self, wish: Wish) {
        self.bidding.wish = wish;
    }

    pub(super) fn may_bid(&self, now: Time) -> bool {
        let (_, since, changes) = self.bidding.terms;
        (changes < BUDGET || now >= since + TENURE)
            && self.bidding.is_fed
            && self.leadership.is_none()
            && self.may_stand()
            && !self.is_stood_down(self.me)
            && !self.disk.is_short_of_space()
    }

    pub(super) fn wishes_to_lead(&self) -> bool {
        self.bidding.wish == Wish::Lead
    }

    pub(super) fn tick_bidding(&mut self, now: Time) {
        let (known, since, changes) = self.bidding.terms;
        if self.raft.term != known {
            let changes = if now >= since + TENURE { 1 } else { changes + 1 };
            self.bidding.terms = (self.raft.term, now, changes);
        }
        let (term, log) = (self.raft.term, &self.raft.raft_log);
        let is_ready = self.applied.position.index >= log.committed.min(log.persisted);
        if let Some((leader, last)) = self.bidding.yielded
            && (last.term, last, last.index) == (term, self.last(), log.persisted)
            && self.may_stand()
        {
            self.bidding.yielded = None;
            self.step(now, leader, message(MessageType::MsgTimeoutNow, term));
        } else if let Some(leader) = self.leader().filter(|it| *it != self.me)
            && is_ready
            && self.wishes_to_lead()
            && now >= self.bidding.next_bid
            && self.may_bid(now)
        {
            self.bidding.next_bid = now + REPEAT;
            self.outbox.send(leader, Body::Bid { term });
        }
    }

    /// Hands over if the bidder could go on at once. If not, it will bid again.
    pub(super) fn handle_bid(&mut self, now: Time, from: NodeId, term: u64) {
        let Some(leadership) = self.leadership.as_ref().filter(|it| it.term == term) else {
            return;
        };
        let is_fit = leadership.followers.get(&from).is_some_and(|it| {
            it.caught_up_since.is_some() && !it.is_stood_down && !it.is_short_of_space
        });
        if is_fit
            && self.bidding.wish == Wish::Follow
            && self.is_confirmed(now)
            && self.applied.membership.voters.contains(&from)
            && self.matched(from) >= self.raft.raft_log.committed
            && !self.raft.has_pending_conf()
            && !leadership.is_sending_snapshot(now)
            // Before that it may be unable to list the locks that are out.
            && now >= self.leases.inherited_until()
        {
            mark!("a leader granted a bid");
            tracing::info!(group = %self.group, to = %from, "granting a bid");
            self.bidding.granted_in = Some(term);
            self.hand_over(now, from);
        }
    }

    /// Spares a bidder the wait for this slow leader to learn that its last entries have arrived.
    pub(super) fn tell_bidder(&mut self, successor: NodeId) {
        if self.bidding.granted_in == Some(self.raft.term) {
            self.outbox.send(successor, Body::Yield(self.last()));
        }
    }

    pub(super) fn handle_yield(&mut self, from: NodeId, last: Position) {
        if last.term == self.raft.term {
            self.bidding.yielded = Some((from, last));
        }
    }
}
