//! Finds out at once which unlinked files nobody has open, when a quota needs their room.
//!
//! Invariant: a session is in the log as a *reader* before it is given a capability or shown a regular file.
//! In a census each reader reports all that it holds, or ends. A file that was unlinked before, and that
//! nobody has reported or opened meanwhile, is reaped without waiting out its grace.

use std::collections::{BTreeMap, BTreeSet};

use shoal_namespace::{ALL_READERS, Namespace, Record};
use shoal_proto::lock::{CensusId, Recall};
use shoal_proto::meta::FromShard;
use shoal_proto::timeouts::{READER_GRACE, RESEND_PERIOD};
use shoal_proto::{Attr, FileId, SessionId, Time};

use crate::Output;
use crate::leader::{Blocked, Turn};
use crate::waits::{Event, OpId};

pub struct Census {
    id: CensusId,
    /// The readers that have yet to report.
    awaited: BTreeSet<SessionId>,
    resend_at: Time,
    /// For each reader that this leader has served, the last serial of an inode then. It has no later file
    /// open, so its silence need not hold those up.
    served: BTreeMap<SessionId, u64>,
    /// The same for all other readers.
    first_serial: u64,
    /// Those of `served` that are yet to be logged, which none is below level 3.
    unlogged: BTreeSet<SessionId>,
    /// From when `served` has all whom earlier leaders served below level 3. `None` once that is logged.
    knows_all_from: Option<Time>,
    /// The end of the log after the last [`Record::Reap`].
    reaped_at: u64,
}

impl Census {
    pub fn new(now: Time, namespace: &Namespace) -> Self {
        let first_serial = namespace.last_serial();
        let knows_all_from =
            (!namespace.readers().contains(&ALL_READERS)).then_some(now + READER_GRACE);
        let (id, awaited, resend_at, served, unlogged, reaped_at) = Default::default();
        Self { id, awaited, resend_at, served, first_serial, unlogged, knows_all_from, reaped_at }
    }

    pub fn on_reported(&mut self, id: CensusId, session: SessionId) {
        if id == self.id {
            self.awaited.remove(&session);
        }
    }
}

impl Turn<'_, '_> {
    /// Returns whether the session is yet to be in the log, where it goes before any later record.
    pub fn note_reader(&mut self, session: SessionId) -> bool {
        if self.namespace.fences().has_ended(session) {
            return false;
        }
        let has_joined = self.namespace.ledger().standing().has_joined;
        let leader = &mut *self.leader;
        let is_first = leader.census.served.insert(session, leader.last_serial).is_none();
        if self.namespace.readers().contains(&session) {
            return false;
        }
        if is_first {
            leader.census.unlogged.insert(session);
        }
        self.log_readers();
        has_joined
    }

    /// Waits until these sessions may be shown a file, which a kernel can hold without an open.
    pub fn admit_readers(
        &mut self,
        id: OpId,
        sessions: impl Iterator<Item = SessionId>,
    ) -> Result<(), Blocked> {
        let unlogged = sessions.filter(|session| self.note_reader(*session)).count();
        if unlogged > 0 { Err(self.block_on(id, Event::Applied)) } else { Ok(()) }
    }

    /// Waits if the file's reaping may be in the log.
    pub fn await_reaping(&mut self, id: OpId, attr: &Attr) -> Result<(), Blocked> {
        let leader = &*self.leader;
        let may_be_reaped = attr.links == 0
            && !leader.collector.is_unlinked(attr.file)
            && !leader.log.has_applied(leader.census.reaped_at);
        if may_be_reaped { Err(self.block_on(id, Event::Applied)) } else { Ok(()) }
    }

    fn log_readers(&mut self) {
        let leader = &mut *self.leader;
        if !leader.census.unlogged.is_empty() && self.namespace.ledger().standing().has_joined {
            let sessions = std::mem::take(&mut leader.census.unlogged);
            leader.log.note(Record::Readers(sessions.into_iter().collect()));
        }
    }

    pub fn forget_ended_readers(&mut self) {
        let (fences, census) = (self.namespace.fences(), &mut self.leader.census);
        census.served.retain(|session, _| !fences.has_ended(*session));
        census.unlogged.retain(|session| !fences.has_ended(*session));
        census.awaited.retain(|session| !fences.has_ended(*session));
        self.leader.quotas.unlinked.forget_ended(fences);
    }

    pub fn may_begin_census(&self) -> bool {
        self.leader.collector.unreported.is_empty()
            && self.is_serving()
            && self.namespace.readers().contains(&ALL_READERS)
    }

    /// A reader that is still on its way into the log has been given nothing yet.
    pub fn begin_census(&mut self, files: BTreeSet<FileId>) {
        let Some(oldest) = files.first().map(|file| file.serial()) else { return };
        let stamp = self.new_txn().stamp;
        let census = &mut self.leader.census;
        let may_hold = |it: &_| *census.served.get(it).unwrap_or(&census.first_serial) >= oldest;
        census.awaited =
            self.namespace.readers().range(..ALL_READERS).copied().filter(may_hold).collect();
        census.id = CensusId(stamp.term.0.rotate_right(24) ^ stamp.serial);
        census.resend_at = self.cx.now + RESEND_PERIOD;
        for session in &census.awaited {
            self.cx
                .outputs
                .push(Output::Client(*session, FromShard::Recall(Recall::Census(census.id))));
        }
        self.leader.collector.unreported = files;
    }

    /// Logs the reaping of some files whose grace or census is over.
    pub fn reap(&mut self) {
        let (now, leader) = (self.cx.now, &mut *self.leader);
        let census = &mut leader.census;
        if census
            .knows_all_from
            .take_if(|from| leader.collector.is_due(now)(*from) || census.first_serial == 0)
            .is_some()
        {
            census.unlogged.insert(ALL_READERS);
        }
        if !leader.collector.unreported.is_empty() && census.resend_at <= now {
            census.resend_at = now + RESEND_PERIOD;
            let ask = |session: &_| Output::Broadcast(*session, Recall::Census(census.id));
            self.cx.outputs.extend(census.awaited.iter().map(ask));
        }
        let files = leader.collector.reap(now, census.awaited.is_empty());
        if !files.is_empty() {
            leader.log.note(Record::Reap(files));
            census.reaped_at = leader.log.end();
        }
        self.log_readers();
    }
}
