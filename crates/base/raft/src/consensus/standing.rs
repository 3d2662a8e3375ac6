//! Questions and answers: how a replica rejoins its group, and learns that it has been removed.

use std::collections::BTreeSet;

use shoal_proto::{NodeId, Time};
use shoal_state_machine::VOUCH_LEAP;

use super::rejoin::Verdict;
use super::reshape::Change;
use super::snapshot::Incoming;
use super::{Consensus, follower, raft_id, timing};
use crate::disk::{Applied, Membership, Position};
use crate::group::quorum;
use crate::message::{Body, Standing};
use crate::{Vouch, Wait};

impl Consensus {
    /// Stops waiting for members that have not answered, or for entries that no voter has any more.
    ///
    /// Invariant: the floor stays at the log of each voter that has answered, unless the operator has
    /// called that voter lost. Otherwise empty members could elect each other, and erase the last copy.
    pub fn vouch(&mut self, now: Time, vouch: &Vouch) {
        if self.salvage.is_some() {
            return self.abandon_salvage(now);
        }
        let Some(inquiry) = &self.inquiry else { return };
        let Ok(mut verdict) = inquiry.verdict(&self.standing(), self.placement.as_ref(), true)
        else {
            return;
        };
        let voters = &verdict.membership.voters;
        if !inquiry.silent(voters & &vouch.running).is_empty() {
            return;
        }
        let is_stranded = verdict.membership.since > self.applied.membership.since
            && *voters != self.applied.membership.voters
            && voters.contains(&self.me)
            && !self.applied.is_empty()
            && inquiry.are_empty(&verdict.membership, &vouch.lost);
        if is_stranded {
            return self.take_voters(now, voters);
        }
        // A backup names servers that may have been removed since, and those that are left may be no majority.
        let left = voters - &vouch.lost;
        let are_too_few = left.contains(&self.me) && left.len() < quorum(voters.len());
        if are_too_few && self.is_as_restored(&verdict.membership) {
            return self.take_voters(now, &left);
        }
        if let Some(floor) = inquiry.floor {
            verdict.floor = inquiry.best_log(voters - &vouch.lost);
            let is_stuck = now >= self.promised_until + timing::STALL;
            // A learner's vote is of use only to one who missed its removal, and its return.
            if !is_stuck || !voters.contains(&self.me) || verdict.floor >= floor {
                return;
            }
        }
        tracing::warn!(group = %self.group, "rejoining on an operator's word");
        let term = verdict.term + VOUCH_LEAP;
        self.inquiry.iter_mut().for_each(|inquiry| inquiry.note_vouch(term, voters - &vouch.lost));
        self.rejoin(now, Verdict { term, ..verdict });
    }

    /// Whether the group, as far as anybody has told, is still the snapshot that a restore has given each member.
    fn is_as_restored(&self, membership: &Membership) -> bool {
        let best = self.inquiry.as_ref().map(|it| it.best_log(membership.voters.clone()));
        let ends = [self.applied.position, self.raft.store().base(), self.last()];
        membership.since > Position::FOUNDING
            && ends == [membership.since; 3]
            && best <= Some(membership.since)
    }

    /// The last copy of a group would ask for the votes of members that have left. So it applies all its log, and
    /// then takes the present `voters` with no entry. As leader it logs a change that outdates
    /// the moves. Each step takes a repeat of the vouch.
    fn take_voters(&mut self, now: Time, voters: &BTreeSet<NodeId>) {
        self.note_committed(self.last());
        if self.applied.position != self.last() {
            return;
        }
        tracing::warn!(group = %self.group, ?voters, "taking other voters on an operator's word");
        let leavers =
            Vec::from_iter(self.applied.membership.members().filter(|it| !voters.contains(it)));
        let changes = voters
            .iter()
            .copied()
            .map(Change::Promote)
            .chain(leavers.into_iter().map(Change::Remove));
        changes.for_each(|change| self.change_membership(now, change));
        self.finish_applying();
    }

    /// Takes in a membership that the managers know the group to have had.
    pub fn hear_of(&mut self, membership: &Membership) {
        self.hearsay.advance_to(membership);
    }

    pub(super) fn standing(&self) -> Standing {
        let mut membership = self.applied.membership.clone();
        membership.advance_to(&self.hearsay);
        let last = self.last_held();
        let has_lost_a_disk = match last == Position::default() {
            true => self.has_lost_a_disk,
            false => self.raft.store().is_incomplete || self.salvage.is_some(),
        };
        Standing {
            term: self.raft.term,
            last,
            membership,
            is_leader: self.leadership.is_some(),
            has_lost_a_disk,
        }
    }

    /// Whether it holds everything that it can have acknowledged before it restarted.
    pub(super) fn is_whole(&self) -> bool {
        self.inquiry.is_none()
    }

    /// Until it is not, it only asks and answers questions.
    pub(super) fn is_in_doubt(&self) -> bool {
        self.inquiry.as_ref().is_some_and(|inquiry| inquiry.floor.is_none())
    }

    /// Whether a log that ends at `last` is sure to hold all that this replica has acknowledged.
    pub(super) fn reaches_floor(&self, last: Position) -> bool {
        self.inquiry.as_ref().is_none_or(|inquiry| inquiry.floor.is_some_and(|floor| last >= floor))
    }

    pub(super) fn handle_question(&mut self, from: NodeId) {
        self.questions.entry(from).or_insert(self.raft.raft_log.committed);
    }

    /// An answer waits until every change of membership known to be committed has been applied.
    pub(super) fn answer_questions(&mut self, now: Time) {
        let applied = self.applied.position.index;
        // A member whose disk hangs applies nothing more, and would otherwise never answer.
        let is_membership_current = self.stall(now) >= timing::STALL
            && self.salvage.is_none()
            && self.raft.snap().is_none()
            && !self.raft.store().may_have_reshaping_after(applied);
        let is_due = |_: &NodeId, due: &mut u64| *due <= applied || is_membership_current;
        let askers: Vec<_> = self.questions.extract_if(.., is_due).collect();
        for (asker, _) in askers {
            self.outbox.send(asker, Body::Answer(self.standing()));
        }
    }

    pub(super) fn handle_answer(&mut self, now: Time, from: NodeId, answer: Standing) {
        if answer.term >= u64::MAX / 2 {
            return;
        }
        self.note_committed(answer.membership.since);
        self.retire_if_removed(now, &answer);
        if let Some(inquiry) = &mut self.inquiry {
            inquiry.record(from, answer);
        }
    }

    pub(super) fn verdict(&self) -> Option<Result<Verdict, Wait>> {
        Some(self.inquiry.as_ref()?.verdict(&self.standing(), self.placement.as_ref(), false))
    }

    pub(super) fn tick_standing(&mut self, now: Time) {
        self.ask_afresh_if_due(now);
        match self.verdict() {
            Some(Ok(verdict)) if self.is_in_doubt() && self.must_end_term(now, verdict.term) => {}
            Some(Ok(verdict)) if self.is_in_doubt() => self.rejoin(now, verdict),
            Some(Ok(verdict)) => self.lower_floor(verdict.floor),
            _ => {}
        }
        if self.reaches_floor(self.last()) {
            self.inquiry = None;
            self.raft.mut_store().is_incomplete = false;
        }
        if now < self.next_question {
            return;
        }
        self.next_question = now + timing::QUESTION;
        if self.inquiry.is_some() || self.may_be_removed(now) {
            for node in self.acquaintances() {
                self.tell_of_ended_term(node);
                self.outbox.send(node, Body::Question);
            }
        }
    }

    /// Every other node that may hold, or have held, a replica of the group.
    pub(super) fn acquaintances(&self) -> BTreeSet<NodeId> {
        let mut nodes: BTreeSet<_> = self.applied.membership.members().collect();
        nodes.extend(self.placement.iter().flat_map(|placement| &placement.members));
        nodes.extend(self.inquiry.iter().flat_map(|inquiry| inquiry.leads()));
        nodes.extend(self.outbox.peers());
        nodes.remove(&self.me);
        nodes
    }

    fn rejoin(&mut self, now: Time, verdict: Verdict) {
        tracing::info!(group = %self.group, ?verdict, last = ?self.last(), "rejoining");
        self.raft.become_follower(verdict.term, raft::INVALID_ID);
        self.raft.vote = raft_id(self.me);
        self.ballot = (self.raft.term, self.raft.vote);
        self.lower_floor(verdict.floor);
        if verdict.may_have_promised {
            // The group has a leader, or an operator's word.
            self.has_fresh_term = true;
        } else {
            self.promised_until = now;
        }

        let membership = verdict.membership;
        let preferred = self.placement.as_ref().and_then(|placement| placement.members.first());
        self.next_campaign = if preferred == Some(&self.me) || membership.voters.len() == 1 {
            now
        } else {
            now + timing::draw(&mut self.rng, timing::ELECTION)
        };

        // Every founder knows the founding snapshot: it is empty.
        let is_founder = membership
            == Membership::founded_by(&Vec::from_iter(membership.members()))
            && membership.contains(self.me);
        if is_founder && self.applied.is_empty() {
            let founding = Applied::blank(Position::FOUNDING, membership);
            self.raft.restore(follower::snapshot(&founding));
            self.incoming = Some(Incoming::begin(founding, self.table.as_mut()));
        }
    }

    fn lower_floor(&mut self, floor: Position) {
        if let Some(inquiry) = &mut self.inquiry {
            inquiry.floor = Some(inquiry.floor.map_or(floor, |earlier| earlier.min(floor)));
        }
    }

    /// A leader stops writing to a member as it removes it, so the member has to ask. But not while
    /// it is lending its table, or the borrower would have to begin again.
    fn may_be_removed(&self, now: Time) -> bool {
        self.is_unwanted()
            && !self.applied.is_empty()
            && self.leadership.is_none()
            && self.loans.is_empty()
            && now >= self.promised_until
            && self.applied.position.index == self.raft.raft_log.committed
    }

    pub(super) fn is_unwanted(&self) -> bool {
        self.placement.as_ref().is_some_and(|placement| !placement.members.contains(&self.me))
    }

    fn retire_if_removed(&mut self, now: Time, Standing { term, membership, .. }: &Standing) {
        let is_news = membership.since >= self.applied.membership.since;
        if self.may_be_removed(now)
            && is_news
            && !membership.contains(self.me)
            && self.may_give_way_to(*term)
        {
            tracing::info!(group = %self.group, "removed from the group; freeing its space");
            self.retire(now, membership.clone());
        }
    }

    /// Empties the table, and then the log.
    pub(super) fn retire(&mut self, now: Time, membership: Membership) {
        self.empty_table(membership);
        let ballot = self.raft.hard_state();
        self.raft.mut_store().restart_at(Position::default());
        self.raft.mut_store().write(now, &ballot, Vec::new());
    }

    /// Drops the table, and the log through `index`. The rest of the log is [salvaged](super::salvage).
    pub(super) fn drop_through(&mut self, now: Time, index: u64) {
        self.raft.mut_store().compact(index);
        self.write(now);
        self.empty_table(self.applied.membership.clone());
    }

    fn empty_table(&mut self, membership: Membership) {
        self.table.unstage();
        self.table.install(&Applied::blank(Position::default(), membership));
        self.is_retired = true;
    }
}
