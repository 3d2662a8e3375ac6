//! What a replica takes when its disk has little room: entries, and the pieces of a snapshot.

use shoal_proto::{NodeId, Time, mark};

use super::{Consensus, timing};
use crate::disk::{Applied, Need, Staging};
use crate::group::quorum;
use crate::message::Heartbeat;

#[derive(Default)]
pub struct Intake {
    /// The leader's commit index, and since when entries have waited behind it.
    commits: (u64, Time),
    /// Until then the group is taken to commit nothing without this replica.
    needed_until: Time,
    /// Since when its table is wedged and the group has gone on without it.
    passed_since: Option<Time>,
    /// Until then it counts on the member that last sent it a piece.
    offered_until: Time,
    /// A snapshot has not fitted, and until then no other is tried.
    closed_until: Time,
    /// Whose snapshot the table was dropped for. Only a leader keeps its log for a borrower.
    pub dropped_for: Option<NodeId>,
}

impl Consensus {
    /// Notes whether the group goes on without this replica.
    ///
    /// A wedged table is freed only by replacing it. So the last followers, as many as a quorum can
    /// spare, take entries last if they are wedged. One that has been passed holds nothing that a quorum
    /// of others lacks, and borrows a table. The others are needed until it is back, so they go in turn.
    ///
    /// A server's log is freed only once all its groups have done so, so all must choose the same
    /// server. Hence the order of ids, and the wait, in which a wedged leader hands over.
    pub(super) fn note_commits(&mut self, now: Time, heartbeat: &Heartbeat) {
        let &Heartbeat { leader_has, quorum_has, .. } = heartbeat;
        let voters = &self.applied.membership.voters;
        let followers = voters.iter().rev().filter(|it| Some(**it) != self.leader());
        let mut spared = followers.take(voters.len().saturating_sub(quorum(voters.len())).max(1));
        let is_next = self.table.is_wedged() && spared.any(|it| *it == self.me);
        let patience = if is_next { timing::WEDGED_LAG } else { timing::ALLOWED_LAG };
        if quorum_has == leader_has || quorum_has != self.intake.commits.0 {
            self.intake.commits = (quorum_has, now);
        } else if now >= self.intake.commits.1 + patience {
            self.intake.needed_until = now + timing::NEEDED;
        }
        let is_passed = quorum_has > self.last().index && !self.has_room_for_entries(now);
        let passed_since = self.intake.passed_since.or(Some(now)).filter(|_| is_next && is_passed);
        self.intake.passed_since = passed_since;
        if passed_since.is_some_and(|since| now >= since + timing::STRAGGLING)
            && self.raft.snap().is_none()
        {
            tracing::warn!(group = %self.group, "has no room to save its table; dropping it");
            self.drop_table(now);
        }
    }

    /// Only while a leader has more. What is committed goes from the log too, or the room that its
    /// rows need in the next table would still be taken.
    fn drop_table(&mut self, now: Time) {
        self.intake.dropped_for = self.leader();
        self.drop_through(now, self.raft.raft_log.committed);
    }

    /// A full disk keeps the last of its room for freeing more, unless the group cannot go on
    /// without it. The group is then short of space, and logs little but deletions.
    pub(super) fn has_room_for_entries(&self, now: Time) -> bool {
        !self.disk.is_full() || now < self.intake.needed_until
    }

    pub(super) fn lacks_room(&self, now: Time) -> bool {
        !self.has_room_for_entries(now) || now < self.intake.closed_until
    }

    /// Whether a piece of `snapshot` can be staged. If the snapshot does not fit beside the table,
    /// the table goes: the sender has a later one, and the log's end is kept and [salvaged](super::salvage).
    pub(super) fn make_room_for(&mut self, now: Time, snapshot: &Applied) -> bool {
        self.intake.offered_until = now + timing::NO_ROOM + timing::LENDER_SILENCE;
        if now < self.intake.closed_until {
            return false;
        }
        let is_due = self.applied.is_empty() && snapshot.membership.voters.contains(&self.me);
        let staging = self.table.ask_to_stage(is_due);
        if matches!(staging, Staging::InPlace | Staging::NoRoom) {
            self.incoming = None;
            if self.applied.is_empty() || staging == Staging::NoRoom {
                tracing::warn!(group = %self.group, "has no room for its table; waiting");
                self.table.unstage();
                self.intake.closed_until = now + timing::NO_ROOM;
            } else {
                tracing::warn!(group = %self.group, "has no room for two tables; dropping the old");
                mark!("a table made room for its successor");
                self.drop_table(now);
            }
        }
        staging == Staging::Now
    }

    pub(super) fn need(&self, now: Time) -> Need {
        if self.is_whole() && !self.applied.is_empty() || self.status(now).is_none() {
            Need::Nothing
        } else if now < self.intake.offered_until {
            Need::Offered
        } else {
            Need::Unmet
        }
    }
}
