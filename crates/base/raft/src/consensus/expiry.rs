//! Acknowledgments expire, so that a replica can rejoin beside a silent member.
//!
//! A silent leader may still hold what a replica told it before a restart. Of five voters,
//! that and a later word from one of the replica's witnesses would be a quorum, of which the witness's
//! answer said nothing. Of three there is no such third party, as a quorum is two. But a silent
//! learner may have become a fourth voter, unknown to the witnesses, and be that leader. So may a member
//! that has been removed, while a witness takes it for a voter.
//!
//! Invariant: in a large group, no entry is committed on a word that is older than [`timing::EXPIRY`]. A
//! replica that cannot hear all members uses only answers that were given later than that after its start.
//!
//! A leader's clock may stop, though. So unless the leader has answered by then, the replica also has its witnesses
//! leave the term, and uses only what they say afterwards. They then give that leader no later word.

use std::time::Duration;

use raft::eraftpb::{self, MessageType};
use shoal_proto::{Membership, NodeId, Time};

use super::{Consensus, message, raft_id, timing};
use crate::Wait;
use crate::message::{Body, Incarnation, Raft};

/// With so many voters, a quorum is three.
const LARGE: usize = 4;

fn is_large(membership: &Membership) -> bool {
    membership.voters.len() >= LARGE
}

/// Whether one of the `silent` members may be counting words in a large group.
pub fn may_hold_words(membership: &Membership, silent: &[NodeId]) -> bool {
    let promoted = silent.iter().filter(|node| membership.learners.contains(node)).count();
    !silent.is_empty() && membership.voters.len() + promoted >= LARGE
}

impl Consensus {
    /// Voids what the followers that have long been silent have acknowledged beyond the commit index.
    /// Says whether `from` is none of those.
    pub(super) fn takes_acknowledgment(&mut self, now: Time, from: NodeId) -> bool {
        let leadership = self.leadership.as_ref().filter(|_| is_large(&self.applied.membership));
        let expired =
            leadership.map(|it| it.unconfirmed_for(now, timing::EXPIRY)).unwrap_or_default();
        let committed = self.raft.raft_log.committed;
        for &node in &expired {
            if let Some(progress) = self.raft.mut_prs().get_mut(raft_id(node)) {
                progress.matched = progress.matched.min(committed);
            }
        }
        !expired.contains(&from)
    }

    /// Whether it must ask once more, since a silent member may lead in `term`.
    pub(super) fn must_end_term(&mut self, now: Time, term: u64) -> bool {
        let own = self.standing();
        let must_end = self.inquiry.as_mut().is_some_and(|inquiry| inquiry.end_term(&own, term));
        if must_end {
            self.next_question = now;
        }
        must_end
    }

    /// A refusal from a later term makes any member enter that term, and voids none of its promises.
    pub(super) fn tell_of_ended_term(&mut self, node: NodeId) {
        let Some(ended) = self.inquiry.as_ref().and_then(|it| it.ended_term) else { return };
        let refusal = message(MessageType::MsgRequestPreVoteResponse, ended + 1);
        let refusal =
            Raft::pack(eraftpb::Message { reject: true, ..refusal }, Duration::ZERO, None);
        self.outbox.send(node, Body::Raft(refusal.expect("it is one of Raft's own")));
    }

    /// For a replica in doubt, which neither leads nor stands.
    pub(super) fn enter_term(&mut self, term: u64) {
        if term > self.raft.term {
            self.raft.become_follower(term, raft::INVALID_ID);
        }
    }

    /// Asks everybody again once its earlier words have expired. Under a new incarnation it takes no
    /// answer that was given before now.
    pub(super) fn ask_afresh_if_due(&mut self, now: Time) {
        let Some(inquiry) = self.inquiry.as_ref().filter(|it| it.is_due_afresh(now)) else {
            return;
        };
        if inquiry.fears_old_words(&self.standing())
            && matches!(self.verdict(), Some(Err(Wait::Answers(_))))
        {
            self.inquiry.iter_mut().for_each(|inquiry| inquiry.begin_afresh());
            self.outbox.reincarnate(Incarnation(self.rng.u64(..)));
            self.next_question = now;
        }
    }
}
