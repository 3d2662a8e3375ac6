//! A trial: of five members, the last two of the placement keep the log and no rows.
//!
//! They vote and acknowledge as any member does. One whose log is the best must be elected, but it
//! never takes office: it passes its entries on, and hands over to a member that has the rows.

use shoal_proto::{NodeId, Time};

use super::Consensus;

const FULL_MEMBERS: usize = 3;
/// The row that marks a table which has passed entries over. No machine has this key.
const MARK: &[u8] = b"\xff log only";

impl Consensus {
    pub(super) fn lacks_rows(&self) -> bool {
        self.limits.has_log_only_members && self.table.get(MARK).is_some()
    }

    fn seat_of(&self, node: NodeId) -> Option<usize> {
        self.placement.as_ref()?.members.iter().position(|member| *member == node)
    }

    pub(super) fn is_seated_in_full(&self, node: NodeId) -> bool {
        self.seat_of(node).is_some_and(|seat| seat < FULL_MEMBERS)
    }

    /// Whether the next entry is not for the machine. From the first such on, the table is marked.
    pub(super) fn passes_over(&mut self) -> bool {
        if self.limits.has_log_only_members
            && self.leadership.is_none()
            && self.seat_of(self.me) >= Some(FULL_MEMBERS)
        {
            self.table.put(MARK, &[]);
        }
        self.lacks_rows()
    }

    /// A member that is to have rows again borrows a table.
    pub(super) fn tick_log_only(&mut self, now: Time) {
        let is_following = self.leadership.is_none() && self.raft.snap().is_none();
        if is_following && self.is_seated_in_full(self.me) && self.lacks_rows() {
            self.drop_through(now, self.applied.position.index);
        }
    }
}
