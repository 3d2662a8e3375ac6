//! Coming back after a restart, on a disk that may be old or empty.
//!
//! Raft assumes that a member never forgets a vote or an acknowledged entry. Nothing on a disk
//! shows that it is current, so after *every* start a replica takes no part until it has heard from
//! somebody else in every majority that it can have been in. What they know covers what it may
//! have forgotten.

use std::collections::{BTreeMap, BTreeSet};

use shoal_proto::{Membership, NodeId, Position, Time};

use super::expiry::may_hold_words;
use super::timing;
use crate::group::{Placement, quorum};
use crate::message::Standing;
use crate::status::Wait;

/// The latest answer from each peer. Any that was given after this replica started will do.
pub struct Inquiry {
    me: NodeId,
    /// Its disk has set damage aside, and perhaps with that all signs of the group's use.
    has_replaced_damage: bool,
    answers: BTreeMap<NodeId, Standing>,
    /// When its earlier words [expire](super::expiry). `None` once all answers are from after that.
    words_expire: Option<Time>,
    /// The last term in which a silent leader may hold its words. Only answers from later terms then count.
    pub ended_term: Option<u64>,
    /// From the first verdict on: the lowest [`Verdict::floor`] so far. The replica goes on asking
    /// until it has reached it, since the witness that set it may lose those entries in its turn.
    pub floor: Option<Position>,
    /// After a vouch: the term that it began, and the voters that were not called lost.
    vouched: Option<(u64, BTreeSet<NodeId>)>,
}

/// The terms on which a replica takes part again.
#[derive(Debug, PartialEq, Eq)]
pub struct Verdict {
    /// It may have voted in any term up to this one.
    pub term: u64,
    /// It may have acknowledged entries up to here, so it helps no shorter log to be elected, its
    /// own included.
    pub floor: Position,
    /// A leader may be counting on a promise made before the restart.
    pub may_have_promised: bool,
    pub membership: Membership,
}

impl Inquiry {
    pub fn new(now: Time, me: NodeId, has_replaced_damage: bool) -> Self {
        Self {
            me,
            has_replaced_damage,
            answers: BTreeMap::new(),
            words_expire: Some(now + timing::EXPIRED),
            ended_term: None,
            floor: None,
            vouched: None,
        }
    }

    pub fn is_due_afresh(&self, now: Time) -> bool {
        self.words_expire.is_some_and(|due| now >= due)
    }

    pub fn fears_old_words(&self, own: &Standing) -> bool {
        self.holders_of_words(self.answers.values().chain([own]).map(|it| &it.membership)).is_some()
    }

    /// The silent members of the first of `memberships` in which they may be counting old words.
    fn holders_of_words<'a>(
        &self,
        mut memberships: impl Iterator<Item = &'a Membership>,
    ) -> Option<Vec<NodeId>> {
        memberships.find_map(|membership| {
            let silent = self.silent(membership.members());
            may_hold_words(membership, &silent).then_some(silent)
        })
    }

    pub fn begin_afresh(&mut self) {
        self.answers.clear();
        self.words_expire = None;
    }

    /// A vouch has done without the silent voters. One that answers after all raises the floor again.
    pub fn record(&mut self, from: NodeId, answer: Standing) {
        if let Some((term, voters)) = &self.vouched
            && voters.contains(&from)
            && answer.last.term < *term
        {
            self.floor = self.floor.max(Some(answer.last));
        }
        if Some(answer.term) > self.ended_term {
            self.answers.insert(from, answer);
        }
    }

    /// Does without all answers from up to `term`, if a silent member may lead in that. Says whether it does.
    pub fn end_term(&mut self, own: &Standing, term: u64) -> bool {
        let must_end = self.words_expire.is_none()
            && self.ended_term.is_none()
            && self.fears_old_words(own)
            && !self.answers.values().any(|answer| answer.is_leader && answer.term == term);
        if must_end {
            self.answers.clear();
            self.ended_term = Some(term);
        }
        must_end
    }

    pub fn note_vouch(&mut self, term: u64, voters: BTreeSet<NodeId>) {
        self.vouched = Some((term, voters));
    }

    /// Where the best log ends that any of these has reported.
    pub fn best_log(&self, nodes: BTreeSet<NodeId>) -> Position {
        let logs = nodes.iter().filter_map(|node| Some(self.answers.get(node)?.last));
        logs.max().unwrap_or_default()
    }

    /// Whether each other member is `lost`, or has said that it holds nothing.
    pub fn are_empty(&self, membership: &Membership, lost: &BTreeSet<NodeId>) -> bool {
        let mut others = membership.members().filter(|it| *it != self.me && !lost.contains(it));
        others.all(|node| self.answers.get(&node).is_some_and(|it| it.last == Position::default()))
    }

    /// Every node that an answer has named.
    pub fn leads(&self) -> impl Iterator<Item = NodeId> {
        self.answers.values().flat_map(|answer| answer.membership.members())
    }

    /// With `is_vouched`, an operator has said that those who are silent know nothing more.
    pub fn verdict(
        &self,
        own: &Standing,
        placement: Option<&Placement>,
        is_vouched: bool,
    ) -> Result<Verdict, Wait> {
        let known = self.answers.values().chain([own]).map(|standing| &standing.membership);
        let newest = known.max_by_key(|membership| membership.since).expect("there is our own");
        let membership = match placement {
            _ if self.is_lost(own, newest) => return Err(Wait::Lost),
            _ if !newest.voters.is_empty() => newest.clone(),
            // Whatever the silent founder holds, nobody has used it.
            Some(new) if new.is_new && is_vouched => Membership::founded_by(&new.members),
            _ => self.founding(own, placement)?,
        };

        // Only one who has missed a change would ask an outsider to vote or to follow. And an
        // outsider has too few witnesses to make up both for the log that it gave up on leaving, and
        // for another's old disk.
        if !membership.contains(self.me) {
            return Err(Wait::CatchingUp);
        }

        let mut witnesses = membership.voters.clone();
        if !self.covers(&membership, &witnesses) {
            witnesses.extend(&membership.learners);
        }
        let testimony = || witnesses.iter().filter_map(|witness| self.answers.get(witness));
        if !is_vouched {
            if !self.covers(&membership, &witnesses) {
                return Err(Wait::Answers(self.silent(witnesses)));
            }
            let reported = testimony().map(|answer| &answer.membership);
            if self.words_expire.is_some()
                && let Some(silent) =
                    self.holders_of_words([&membership].into_iter().chain(reported))
            {
                return Err(Wait::Answers(silent));
            }
            // A sole voter has no witness. Only the placement can say that the group has grown.
            if membership.voters.iter().eq([&self.me]) {
                self.hear_all(placement)?;
            }
            self.weigh(own, &membership, placement)?;
            self.discount_the_forgetful(own, &membership, &witnesses)?;
        }

        // A former member's witnesses may all lack the change that made it one again.
        let Position { term, .. } = newest.since;
        // A member that has been removed may be the only one to know of a term in which it stood.
        let terms = self.answers.values().map(|answer| answer.term);
        Ok(Verdict {
            term: terms.fold(own.term.max(term).max(1), u64::max),
            floor: testimony().map(|answer| answer.last).fold(newest.since, Position::max),
            may_have_promised: self.answers.values().any(|answer| answer.is_leader)
                || !self.silent(membership.members()).is_empty(),
            membership,
        })
    }

    /// Refuses testimony that may leave out what was acknowledged.
    fn weigh(
        &self,
        own: &Standing,
        membership: &Membership,
        placement: Option<&Placement>,
    ) -> Result<(), Wait> {
        let standing = |node| if node == self.me { Some(own) } else { self.answers.get(&node) };
        let voters = membership.voters.iter().filter_map(|&node| Some((node, standing(node)?)));
        let is_unused = placement.is_some_and(|placement| placement.is_new)
            && !self.has_replaced_damage
            && voters.clone().all(|(_, it)| it.last <= Position::FOUNDING);
        let (forgetful, sound): (Vec<_>, Vec<_>) = voters.partition(|(_, it)| it.is_forgetful());
        // Nobody can make up for a sole voter's old disk.
        let is_old = own.has_lost_a_disk && own.last > Position::FOUNDING;
        if is_old && membership.voters.iter().eq([&self.me]) {
            return Err(Wait::Forgotten);
        }
        // They were a majority of this membership, or of one that has a member less.
        if forgetful.len() >= membership.voters.len().div_ceil(2).max(2) && !is_unused {
            return Err(Wait::Forgotten);
        }
        // The membership is kept in the table. So a log that has lost its own may hide a move, unless
        // a sound member has as much.
        let known = sound.iter().map(|(_, it)| it.last).fold(own.last, Position::max);
        match forgetful.iter().find(|(_, it)| it.last > known) {
            Some(&(borrower, _)) => Err(Wait::Answers(vec![borrower])),
            None => Ok(()),
        }
    }

    /// Of five voters, two that have lost their disks and one that is silent are a majority. So to a
    /// replica that has forgotten, another such is no witness, and the silent voters must answer.
    fn discount_the_forgetful(
        &self,
        own: &Standing,
        membership: &Membership,
        witnesses: &BTreeSet<NodeId>,
    ) -> Result<(), Wait> {
        let remembers = |node: &NodeId| self.answers.get(node).is_some_and(|it| !it.is_forgetful());
        let sound = witnesses.iter().copied().filter(remembers).collect();
        let silent = self.silent(membership.voters.iter().copied());
        if own.is_forgetful() && !silent.is_empty() && !self.covers(membership, &sound) {
            return Err(Wait::Answers(silent));
        }
        Ok(())
    }

    /// Whether all the members are known to be empty.
    fn is_lost(&self, own: &Standing, membership: &Membership) -> bool {
        let standing = |node| if node == self.me { Some(own) } else { self.answers.get(&node) };
        let is_empty = |node| standing(node).is_some_and(|it| it.last == Position::default());
        membership.since > Position::FOUNDING && membership.members().all(is_empty)
    }

    /// The first membership, if the group is shown never to have had one.
    fn founding(&self, own: &Standing, placement: Option<&Placement>) -> Result<Membership, Wait> {
        let placement = self.hear_all(placement)?;
        let have_all_lost_disks = self.answers.values().chain([own]).all(|it| it.has_lost_a_disk);
        if placement.is_new && !have_all_lost_disks {
            Ok(Membership::founded_by(&placement.members))
        } else {
            Err(Wait::Lost)
        }
    }

    fn hear_all<'a>(&self, placement: Option<&'a Placement>) -> Result<&'a Placement, Wait> {
        let placement = placement.ok_or(Wait::Answers(Vec::new()))?;
        let silent = self.silent(placement.members.iter().copied());
        if silent.is_empty() { Ok(placement) } else { Err(Wait::Answers(silent)) }
    }

    /// Whether every majority has a witness that has answered.
    ///
    /// The group may be one change ahead of the newest membership that the witnesses report, so the
    /// majorities of each possible successor count too. It cannot be two ahead: the second change
    /// would have been acknowledged by a witness, which would then know that the first is
    /// committed. Of three voters, this asks for both the others, and of five for any three.
    fn covers(&self, membership: &Membership, witnesses: &BTreeSet<NodeId>) -> bool {
        let is_covered = |voters: BTreeSet<NodeId>| {
            let is_heard = |node| witnesses.contains(node) && self.answers.contains_key(node);
            let unheard = voters.iter().filter(|node| !is_heard(*node)).count();
            unheard < quorum(voters.len()) || voters.iter().eq([&self.me])
        };
        let successors = membership.members().map(|node| &membership.voters ^ &[node].into());
        successors.chain([membership.voters.clone()]).all(is_covered)
    }

    pub fn silent(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<NodeId> {
        let is_silent = |node: &NodeId| *node != self.me && !self.answers.contains_key(node);
        nodes.into_iter().filter(is_silent).collect()
    }
}
