//! The next step from the membership that a group has to the one that it should have.

use raft::eraftpb::ConfChangeType;
use serde::{Deserialize, Serialize};
use shoal_proto::{Membership, NodeId};

use crate::group::quorum;

/// A change of one member, as it is logged. Any majority before it meets any majority after.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    AddLearner(NodeId),
    Promote(NodeId),
    Remove(NodeId),
}

impl Change {
    pub fn for_raft(self) -> (NodeId, ConfChangeType) {
        match self {
            Self::AddLearner(node) => (node, ConfChangeType::AddLearnerNode),
            Self::Promote(node) => (node, ConfChangeType::AddNode),
            Self::Remove(node) => (node, ConfChangeType::RemoveNode),
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Change(Change),
    HandOver(NodeId),
}

/// What the leader sees.
pub struct View<'a> {
    pub leader: NodeId,
    pub membership: &'a Membership,
    /// The leader among them.
    pub caught_up: &'a [NodeId],
    /// Those that have been caught up for a while, and have space.
    pub steady: &'a [NodeId],
}

/// A newcomer votes only once it has caught up, and only then does the one that it replaces go: the
/// group never has fewer good copies than it had.
pub fn next_step(view: &View<'_>, wanted: &[NodeId]) -> Option<Step> {
    let View { leader, membership, caught_up, steady } = *view;
    let Membership { voters, learners, .. } = membership;
    let change = |change| Some(Step::Change(change));

    if let Some(&stray) = learners.iter().find(|node| !wanted.contains(node)) {
        return change(Change::Remove(stray));
    }
    if voters.len() > wanted.len() {
        let unwanted = voters.iter().copied().filter(|node| !wanted.contains(node));
        let leaver = unwanted.min_by_key(|node| (caught_up.contains(node), *node == leader))?;
        let mut stayers = caught_up.iter().filter(|node| voters.contains(node) && **node != leaver);
        if leaver == leader {
            let preferred = wanted.first().filter(|node| stayers.clone().any(|it| it == *node));
            return preferred.or(stayers.next()).copied().map(Step::HandOver);
        }
        if stayers.count() >= quorum(voters.len() - 1) {
            return change(Change::Remove(leaver));
        }
    }
    if let Some(&newcomer) = wanted.iter().find(|node| !membership.contains(**node)) {
        return change(Change::AddLearner(newcomer));
    }
    if let Some(&ready) = learners.iter().find(|node| caught_up.contains(node)) {
        return change(Change::Promote(ready));
    }
    let preferred = *wanted.first()?;
    let should_lead = voters.contains(&preferred) && steady.contains(&preferred);
    (should_lead && preferred != leader).then_some(Step::HandOver(preferred))
}

#[test]
fn it_is_encoded_as_listed() {
    shoal_encodings::check::<Change>("log: members");
}
