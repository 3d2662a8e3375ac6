//! A follower whose server finds the leader slow *bids* for the lead.
//!
//! A bid starts the same handover as a placement or a standing down does. It picks the moment at which that is
//! quickest: when the bidder has every committed entry, and has applied them while the leader still served.
//! The winner hands back after the surge, since the next may find another server slow. Only if the same
//! leader is slow in the very next surge too, does the winner keep the lead for some more.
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
/// For how many more surges a winner keeps the lead, at each win in a row.
const KEEPS_FOR: [u32; 4] = [0, 3, 12, 48];
/// And for how long at most.
const LONGEST_KEEPING: Duration = Duration::from_secs(4 * 3600);
/// A wish for the lead that is not repeated lapses after this long.
const WISH: Duration = scale(timing::HEARTBEAT, 2, 1);

#[derive(Default)]
pub struct Bidding {
    /// At the last heartbeat it had every committed entry.
    pub is_fed: bool,
    /// Until then it applies without delay.
    wished_until: Time,
    /// A bid is to be sent as soon as it has applied all.
    is_due: bool,
    /// A leader that has left office for it, and where that one's log ends.
    yielded: Option<(NodeId, Position)>,
    /// Its last win, unless the managers have changed the placement since.
    pub win: Option<Win>,
    /// As leader, it has granted a bid in this term.
    granted_in: Option<u64>,
    /// The present term, when it began, and how many have since the last [`TENURE`].
    terms: (u64, Time, u32),
    is_in_surge: bool,
}

#[derive(Clone, Copy)]
pub struct Win {
    term: u64,
    at: Time,
    /// How many wins came before it in a row.
    streak: usize,
    /// How many surges have begun since, while it led and while it did not.
    led: u32,
    followed: u32,
}

impl Consensus {
    /// Its server would be through a burst sooner if it led. This is to be repeated while it holds.
    pub fn bid(&mut self, now: Time) {
        if self.may_bid(now) {
            (self.bidding.wished_until, self.bidding.is_due) = (now + WISH, true);
        }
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

    pub(super) fn wishes_to_lead(&self, now: Time) -> bool {
        now < self.bidding.wished_until
    }

    /// Whether it leads by a bid, and should not yet hand back to the placement's first.
    pub(super) fn keeps_lead(&self, now: Time) -> bool {
        self.bidding.win.is_some_and(|win| {
            self.leadership.as_ref().is_some_and(|it| it.term == win.term)
                && (win.led < KEEPS_FOR[win.streak] || self.bidding.is_in_surge)
                && now < win.at + LONGEST_KEEPING
        })
    }

    pub(super) fn tick_bidding(&mut self, now: Time) {
        self.count_terms_and_surges(now);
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
            && self.wishes_to_lead(now)
            && std::mem::take(&mut self.bidding.is_due)
        {
            self.outbox.send(leader, Body::Bid { term });
        }
    }

    fn count_terms_and_surges(&mut self, now: Time) {
        let (bidding, term) = (&mut self.bidding, self.raft.term);
        let (known, since, changes) = bidding.terms;
        if term != known {
            bidding.terms = (term, now, if now >= since + TENURE { 1 } else { changes + 1 });
        }
        let is_in_surge = self.disk.is_in_surge();
        let has_begun = !std::mem::replace(&mut bidding.is_in_surge, is_in_surge) && is_in_surge;
        if let Some(win) = bidding.win.as_mut().filter(|_| has_begun) {
            *(if win.term == term { &mut win.led } else { &mut win.followed }) += 1;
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

    pub(super) fn handle_yield(&mut self, now: Time, from: NodeId, last: Position) {
        let (bidding, term) = (&mut self.bidding, last.term.saturating_add(1));
        // The leader's own word to take over may have come first.
        if (last.term..=term).contains(&self.raft.term)
            && bidding.win.is_none_or(|it| it.term < term)
        {
            let relapse = bidding.win.filter(|it| it.followed <= 1);
            let streak = relapse.map_or(0, |it| (it.streak + 1).min(KEEPS_FOR.len() - 1));
            bidding.win = Some(Win { term, at: now, streak, led: 0, followed: 0 });
            bidding.yielded = Some((from, last));
        }
    }
}
