//! A leader's part in a snapshot of all shards, and in retaining objects for the last backup.
//!
//! Invariant: from its answer to `Pause` until the pause ends, the leader has no decision that another
//! shard has yet to apply. If all leaders take their snapshots while all are paused, then each transaction is
//! in all of those or in none. Changes within one shard, such as creates, go on meanwhile.

use std::time::Duration;

use shoal_namespace::{BackupStep, Change, Outcome, Record, Step, View};
use shoal_proto::recovery::{Retention, SnapshotPage, SnapshotStep};
use shoal_proto::{Errno, SessionId, Time, Timestamp};
use shoal_state_machine::Read;

use crate::Output;
use crate::leader::{Blocked, Turn};
use crate::query::Answering;
use crate::waits::{Event, OpId};

#[derive(Default)]
pub struct BackupDuties {
    attempt: Option<Attempt>,
    /// The end of the log after its last record. One is under way at a time.
    logged_at: u64,
    told: Option<Retention>,
}

struct Attempt {
    began: Timestamp,
    pause_ends: Time,
    /// The end of the log when the pause began.
    paused_at: u64,
    snapshot: Option<Box<dyn Read + Send>>,
    has_resumed_in_time: bool,
}

impl Turn<'_, '_> {
    /// Each step may come again, and late.
    pub fn snapshot_step(
        &mut self,
        id: OpId,
        asker: (SessionId, Timestamp),
        step: &SnapshotStep,
    ) -> Answering<SnapshotPage> {
        let (now, (_, began)) = (self.cx.now, asker);
        self.namespace.backups().under_way().filter(|it| *it == asker).ok_or(Errno::Stale)?;
        let slot = &mut self.leader.backup.attempt;
        slot.take_if(|attempt| attempt.began != began);
        if let SnapshotStep::Pause { millis } = *step {
            slot.get_or_insert(Attempt {
                began,
                pause_ends: now + Duration::from_millis(millis.into()),
                paused_at: self.leader.log.end(),
                snapshot: None,
                has_resumed_in_time: false,
            });
        }
        let is_valid = |it: &&mut Attempt| it.has_resumed_in_time || now < it.pause_ends;
        let attempt = slot.as_mut().filter(is_valid).ok_or(Errno::Stale)?;
        let mut page = SnapshotPage::default();
        match (step, &attempt.snapshot) {
            (SnapshotStep::Pause { .. }, None) => {
                if !self.leader.log.has_applied(attempt.paused_at) {
                    return Err(self.block_on(id, Event::Applied).into());
                }
                if let Some(txn) = self.leader.deliveries.oldest() {
                    return Err(self.block_on(id, Event::Acknowledged(txn)).into());
                }
            }
            (SnapshotStep::Take, None) => attempt.snapshot = Some(self.cx.store.whole_snapshot()),
            (_, None) => return Err(Errno::Stale.into()),
            (SnapshotStep::Pause { .. } | SnapshotStep::Take, Some(_)) => {}
            (SnapshotStep::Resume, Some(_)) => {
                (attempt.pause_ends, attempt.has_resumed_in_time) = (now, true);
                self.leader.waits.signal(Event::Resumed);
            }
            (SnapshotStep::Rows(from), Some(rows)) => page = View(&**rows).backup_rows(from),
            (SnapshotStep::Drift(from), Some(rows)) => {
                page = View(&**rows).drift(self.config.id, from)
            }
        }
        Ok(SnapshotPage { term: self.leader.term(), ..page })
    }

    /// Comes before a transaction's decision is logged.
    pub fn await_snapshot(&mut self, id: OpId) -> Result<(), Blocked> {
        let attempt = self.leader.backup.attempt.as_ref();
        let Some(attempt) = attempt.filter(|it| self.cx.now < it.pause_ends) else { return Ok(()) };
        self.leader.waits.wake_at(id, attempt.pause_ends);
        Err(self.block_on(id, Event::Resumed))
    }

    /// Ends the attempt of a session that is over, and releases the objects that no backup needs.
    pub fn tend_backups(&mut self) {
        let (backups, duties) = (self.namespace.backups(), &mut self.leader.backup);
        let (under_way, log) = (backups.under_way(), &mut self.leader.log);
        if duties.attempt.take_if(|_| under_way.is_none()).is_some() {
            self.leader.waits.signal(Event::Resumed);
        }
        if let Some(retention) = backups.retention().filter(|it| duties.told != Some(*it)) {
            self.cx.outputs.push(Output::Retaining(*duties.told.insert(retention)));
        }
        let record = match under_way {
            _ if !log.has_applied(duties.logged_at) => return,
            Some((session, began)) if self.namespace.fences().has_ended(session) => {
                let steps = vec![Step::Backup(BackupStep::End { began, is_saved: false })];
                Record::Change(Change {
                    request: None,
                    steps,
                    outcome: Outcome::Done,
                    decision: None,
                })
            }
            _ if backups.has_objects_to_release() => Record::ReleaseRetained,
            _ => return,
        };
        log.note(record);
        duties.logged_at = log.end();
    }
}
