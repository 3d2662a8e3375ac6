//! Who leads next, and who is a member: every step that a leader takes of its own will.

use std::time::Duration;

use raft::eraftpb::{EntryType, MessageType};
use shoal_proto::{NodeId, Time, codec};

use super::leader::Leadership;
use super::reshape::{self, Change, Step, View};
use super::{Consensus, timing};
use crate::disk::Entry;
use crate::group::quorum;

impl Consensus {
    /// Has a leader hand over as soon as a fit member answers.
    pub fn stand_down(&mut self) {
        self.leadership.iter_mut().for_each(|leadership| leadership.is_stood_down = true);
    }

    /// Who is to take over, if that was decided in this turn. [`Self::transfer`] must follow.
    pub fn take_successor(&mut self) -> Option<NodeId> {
        self.leadership.as_mut()?.successor.take()
    }

    /// Has the successor stand for election as soon as it holds every entry.
    pub fn transfer(&mut self, now: Time, successor: NodeId) {
        self.step(now, successor, super::message(MessageType::MsgTransferLeader, 0));
        self.tell_bidder(successor);
    }

    /// Who should take over, if this leader is stood down by its node's word or by a quorum's. It is the
    /// one that lacks the fewest entries, since those may have to cross a slow link.
    fn relief(&self, now: Time, leadership: &Leadership) -> Option<NodeId> {
        let voters = &self.applied.membership.voters;
        // Late echoes count, since this leader's own link may be what holds them up.
        let fit = leadership.followers.iter().filter(|(node, it)| {
            voters.contains(node)
                && it.heard.is_some_and(|heard| now < heard + timing::ABDICATION)
                && !it.is_stood_down
                && !it.is_short_of_space
        });
        let is_quorum = |count| count >= quorum(voters.len());
        let is_wanted_out = leadership.is_stood_down
            || self.is_stood_down(self.me)
            || is_quorum(fit.clone().filter(|(_, it)| it.has_leader_stood_down).count());
        let (&successor, best) = fit
            .clone()
            .max_by_key(|(node, it)| (it.caught_up_since.is_some(), self.matched(**node)))?;
        // Entries may never reach them. The handover then fails, and a quorum elects its own.
        let can_go_on = best.caught_up_since.is_some() || is_quorum(fit.count());
        (is_wanted_out && can_go_on).then_some(successor)
    }

    /// One with room, or else an earlier one. See [`Self::note_commits`].
    fn successor_if_wedged(&self, leadership: &Leadership) -> Option<NodeId> {
        let able = leadership.followers.iter().filter(|(node, it)| {
            self.table.is_wedged()
                && self.applied.membership.voters.contains(node)
                && it.caught_up_since.is_some()
                && (!it.is_short_of_space || **node < self.me)
        });
        able.min_by_key(|(_, it)| it.is_short_of_space).map(|(node, _)| *node)
    }

    /// Takes the next step towards the placement, or away from a server that is stood down or
    /// whose disk is stalled or filling.
    pub(super) fn steer(&mut self, now: Time) {
        let Some(leadership) = self.leadership.as_ref().filter(|it| it.left_office.is_none())
        else {
            return;
        };
        let membership = &self.applied.membership;
        let is_filling = self.disk.is_short_of_space() && !self.is_short_of_space(now);
        // A write may wait for two syncs where a commit takes one. If all logs are as slow, a
        // handover would only cost an election. But the last commit may be long past.
        let usual =
            if self.table.is_backlogged() { Duration::ZERO } else { leadership.commit_time };
        let is_slowest = self.stall(now) >= (3 * usual).clamp(timing::STALL, timing::LONG_STALL);
        let step = if let Some(successor) = self.relief(now, leadership) {
            Some(Step::HandOver(successor))
        } else if let Some(first) = self.successor_if_wedged(leadership) {
            Some(Step::HandOver(first))
        } else if is_filling || is_slowest {
            let fitter = leadership.followers_where(|follower| {
                let is_ahead = follower.applied > Some(self.raft.raft_log.applied);
                follower.caught_up_since.is_some()
                    && !follower.is_short_of_space
                    && (is_filling || is_ahead)
            });
            fitter.into_iter().find(|node| membership.voters.contains(node)).map(Step::HandOver)
        } else if !self.is_confirmed(now) || self.raft.has_pending_conf() {
            None
        } else if self.hearsay.since > membership.since && self.hearsay.since.term < self.raft.term
        {
            // A mistaken vouch has undone a move. A change that changes nothing outdates it.
            Some(Step::Change(Change::Promote(self.me)))
        } else {
            let stays = leadership.is_sending_snapshot(now) || self.wishes_to_lead();
            let steady = leadership.followers_where(|follower| {
                !stays
                    && follower.excuse.is_none()
                    && !follower.is_short_of_space
                    && !follower.is_stood_down
                    && follower
                        .caught_up_since
                        .is_some_and(|since| now >= since + timing::PROBATION)
            });
            let caught_up = &self.caught_up();
            let view = View { leader: self.me, membership, caught_up, steady: &steady };
            self.placement.as_ref().and_then(|wanted| reshape::next_step(&view, &wanted.members))
        };
        let Some(step) = step else { return };
        tracing::info!(group = %self.group, ?step, "reshaping");
        match step {
            Step::Change(change) => {
                let (entry_type, data) =
                    (EntryType::EntryConfChange, codec::encode(&change).into());
                self.append([Entry { entry_type, data, ..Entry::default() }].into_iter());
                self.raft.pending_conf_index = self.raft.raft_log.last_index();
            }
            Step::HandOver(successor) => self.hand_over(now, successor),
        }
    }

    /// Leaves office. From now on this leader answers no read and grants no lease.
    pub(super) fn hand_over(&mut self, now: Time, successor: NodeId) {
        let leadership = self.leadership.as_mut().expect("only a leader hands over");
        (leadership.left_office, leadership.successor) = (Some(now), Some(successor));
    }
}
