//! Closes a shard that may have gone back to all but the operator, until the repair.
//!
//! A loss can undo half of a rename. A job that overwrote the file by the name that has come back would destroy it
//! under its new name too. Such a name lies on the shard that has gone back, so no other shard need be closed.
//!
//! Invariant: every vouch leaps the term, and a shard is closed from a leap until its log has a [`Record::Reopen`]
//! for that. So its first entry after the vouch closes it, whoever leads, and with or without the managers. It
//! reopens once the managers say that it awaits no repair, which is at once if the vouch gave nothing up.

use shoal_namespace::Record;
use shoal_proto::level::Level;
use shoal_proto::meta::{Body, Change, Intent, Query};
use shoal_proto::recovery::LOST_AND_FOUND;
use shoal_proto::{FileId, Time, mark};
use shoal_state_machine::VOUCH_LEAP;

use crate::Output;
use crate::leader::Turn;

pub struct Closure {
    /// The managers' word from before this may be from before the vouch too.
    elected: Time,
    /// The managers' last word. It closes the shard even if the lost servers have returned before any leap.
    awaits_repair: bool,
    is_reopening: bool,
    told: Option<bool>,
}

impl Closure {
    pub fn new(elected: Time) -> Self {
        Self { elected, awaits_repair: false, is_reopening: false, told: None }
    }
}

impl Turn<'_, '_> {
    pub fn is_closed(&self) -> bool {
        self.leader.closure.awaits_repair || self.has_unsettled_leap()
    }

    /// Managers that have gone back learn from this which shards they had closed.
    pub fn tell_of_closure(&mut self) {
        let is_closed = self.is_closed();
        if self.leader.closure.told.replace(is_closed) != Some(is_closed) {
            self.cx.outputs.push(Output::Closed(self.leader.term(), is_closed));
        }
    }

    /// Takes in what the managers have answered to a heartbeat that was `asked` then.
    pub fn on_repair_status(&mut self, awaits_repair: bool, asked: Time) {
        self.leader.closure.awaits_repair = awaits_repair;
        let may_reopen = !awaits_repair && asked > self.leader.closure.elected;
        if may_reopen
            && self.config.level >= Level::SIX
            && self.has_unsettled_leap()
            && !std::mem::replace(&mut self.leader.closure.is_reopening, true)
        {
            mark!("a shard reopened after a vouch or a restore");
            self.leader.log.note(Record::Reopen { leaps: self.leaps() });
        }
    }

    fn has_unsettled_leap(&self) -> bool {
        self.config.may_be_at(Level::SIX) && self.leaps() > self.namespace.settled_leaps()
    }

    fn leaps(&self) -> u64 {
        self.leader.term().0 / VOUCH_LEAP
    }
}

/// Whether a closed shard takes it: it is part of a check, a repair or a backup, or of the object servers' upkeep.
/// None of these leads a program to a file.
pub fn is_upkeep(body: &Body) -> bool {
    match body {
        Body::Query(Query::Lookup { dir, name, intent, .. }) => {
            (*dir, name.as_bytes(), *intent)
                == (FileId::ROOT, LOST_AND_FOUND.as_bytes(), Intent::Walk)
        }
        Body::Query(query) => {
            query.is_inspection()
                || matches!(
                    query,
                    Query::ScanInodes(_)
                        | Query::Inode { intent: Intent::Audit, .. }
                        | Query::Judge(_)
                        | Query::Garbage
                        | Query::Usage { .. }
                        | Query::Policies(_)
                        | Query::Retention(_)
                        | Query::AwaitEnd(_)
                )
        }
        Body::Change(_, change) => {
            matches!(
                change,
                Change::Order(..) | Change::SetLimit(_) | Change::BarCompactions { .. }
            )
        }
    }
}
