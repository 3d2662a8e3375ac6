//! A candidate counts only votes that nobody can forget unnoticed.
//!
//! A voter that loses its disk learns its term from the rest of each quorum. But until a quorum is
//! complete, the candidate alone may know of a vote, and the voter may not ask the candidate: it may be
//! silent, or a member that has been removed. So a candidate that needs several votes asks twice.
//!
//! Invariant: at some moment, all who elect a leader held their votes at once.

use std::collections::BTreeSet;

use raft::eraftpb::{self, EntryType, MessageType};
use raft::{GetEntriesContext, StateRole};
use shoal_proto::{NodeId, Time, codec};

use super::reshape::Change;
use super::{Consensus, message, node_id};
use crate::group::quorum;
use crate::message::Incarnation;

/// The votes that a replica has got since it last stood for election.
#[derive(Default)]
pub struct Tally {
    /// How many others must vote for it.
    needed: usize,
    /// Its requests for votes, until it has sent them for the second time.
    requests: Vec<eraftpb::Message>,
    /// The first to vote, unless they have restarted since.
    supporters: BTreeSet<NodeId>,
    /// The supporters that have repeated their votes.
    confirmed: BTreeSet<NodeId>,
}

impl Tally {
    pub fn forget(&mut self, voter: NodeId) {
        self.supporters.remove(&voter);
    }
}

impl Consensus {
    /// Follows raft-rs's start of an election.
    pub(super) fn open_tally(&mut self) {
        let voters = self.applied.membership.voters.len();
        // The others may have gone on without a leaver, so its own vote meets none of their quorums.
        let needed = if self.has_logged_own_removal() { quorum(voters - 1) } else { voters / 2 };
        let requests = (self.raft.msgs.iter())
            .filter(|it| it.msg_type == MessageType::MsgRequestVote && it.term == self.raft.term);
        self.tally = Tally { needed, requests: requests.cloned().collect(), ..Tally::default() };
    }

    fn has_logged_own_removal(&self) -> bool {
        let (first, context) = (self.applied.position.index + 1, GetEntriesContext::empty(false));
        let unapplied = self.raft.raft_log.entries(first, None, context);
        unapplied.expect("only applied entries are compacted").iter().any(|entry| {
            entry.entry_type != EntryType::EntryNormal
                && codec::decode(&entry.data).ok() == Some(Change::Remove(self.me))
        })
    }

    /// Takes a vote in `term`. raft-rs hears of none before all that are needed have been confirmed.
    pub(super) fn count_vote(&mut self, now: Time, voter: NodeId, term: u64) {
        if self.raft.state != StateRole::Candidate || term != self.raft.term {
            return;
        }
        let Tally { needed, requests, supporters, confirmed } = &mut self.tally;
        if *needed > 1 && !requests.is_empty() {
            supporters.insert(voter);
            if supporters.len() == *needed {
                // Under a new incarnation it takes no vote that was sent before now.
                self.outbox.reincarnate(Incarnation(self.rng.u64(..)));
                let repeats = requests.drain(..).filter(|it| supporters.contains(&node_id(it.to)));
                self.raft.msgs.extend(repeats);
            }
        } else if *needed == 1 || supporters.contains(&voter) {
            confirmed.insert(voter);
            if confirmed.len() == *needed {
                for voter in std::mem::take(confirmed) {
                    self.step(now, voter, message(MessageType::MsgRequestVoteResponse, term));
                }
            }
        }
    }
}
