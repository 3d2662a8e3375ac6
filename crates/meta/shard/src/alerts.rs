//! Tells the watchers of a directory that it has been moved or removed, before the mover is answered.
//!
//! The directory's home recalls their locks once the change has applied there. If another shard took the
//! request, the home says with its vote that it has watchers. It then holds back its acknowledgment of the
//! commit, and that shard waits for it. After any other vote it takes no watcher until it has the outcome.
//!
//! Each wait lasts for as long as its other side shows life: a watcher by `Releases::Pending`, and a home
//! by `Message::Alerting`. Both answer a repeated request, so they also show that their sender still hears.
//!
//! Watches are not logged, so a failover can end such a wait early. A mount therefore follows each move with a
//! `Query::Alert`. That is repeated to any new leader, and gives lost watchers the time to come back.

use shoal_locks::{Round, Scope};
use shoal_namespace::{Repair, Step, TxnId};
use shoal_proto::lock::LockKey;
use shoal_proto::meta::Answer;
use shoal_proto::timeouts::{RENEWAL_NOTICE, STUCK_CLIENT_LIMIT, WATCHER_DETOUR, WATCHER_GRACE};
use shoal_proto::{FileId, SessionId, ShardId, Time};

use crate::Output;
use crate::leader::{Asker, Blocked, Turn};
use crate::operations::Op;
use crate::peer::Message;
use crate::waits::{Event, OpId};

/// The watches that have been recalled.
struct Alert(Vec<(Scope, Round)>);

/// How far a `Query::Alert` has come.
pub struct AskedAlert {
    came: Time,
    /// As of then, or a watcher that keeps losing its lease would hold the alert up for ever.
    watch_lapsed: Option<Time>,
    alert: Alert,
}

pub struct AlertOp {
    alert: Alert,
    waiter: Waiter,
}

enum Waiter {
    /// The change stands, so a home that is silent is awaited only `until` then.
    Mover {
        asker: Asker,
        homes: Vec<(TxnId, ShardId)>,
        until: Time,
    },
    Coordinator(TxnId),
}

impl Turn<'_, '_> {
    /// The directories with their home here that these steps move or remove.
    pub fn moved_by(&self, steps: &[Step]) -> Vec<FileId> {
        let moved = steps.iter().filter_map(|step| match *step {
            Step::Renamed { file, .. } => self.view().attr(file)?.parent.map(|_| file),
            Step::Repair(Repair::Parent(dir, _)) => Some(dir),
            Step::RemoveStripe(dir) if dir.shard() == self.config.id => Some(dir),
            _ => None,
        });
        moved.collect()
    }

    pub fn is_watched(&self, dirs: &[FileId]) -> bool {
        let is_out =
            |dir: &FileId| self.leader.cache_locks.is_out(Scope::One(LockKey::Watch(*dir)));
        dirs.iter().any(is_out)
    }

    /// It withholds nothing: a watcher takes its lock again in the request that gives it back, and so
    /// misses no later alert.
    fn alert(&mut self, files: &[FileId], spared: Option<SessionId>) -> Alert {
        let scopes = files.iter().map(|file| Scope::One(LockKey::Watch(*file)));
        let locks = &mut self.leader.cache_locks;
        Alert(scopes.map(|scope| (scope, locks.recall(self.cx.now, scope, spared))).collect())
    }

    pub fn advance_asked_alert(
        &mut self,
        id: OpId,
        asked: &mut Option<AskedAlert>,
        file: FileId,
    ) -> Result<(), Blocked> {
        let asked = asked.get_or_insert_with(|| {
            let (came, lapsed) = (self.cx.now, self.leader.cache_locks.watch_lapsed());
            let watch_lapsed = lapsed.filter(|it| came < *it + WATCHER_DETOUR);
            AskedAlert { came, watch_lapsed, alert: self.alert(&[file], None) }
        });
        if let Some(lapsed) = asked.watch_lapsed {
            self.await_lost_watchers(id, asked.came, lapsed)?;
            (asked.watch_lapsed, asked.alert) = (None, self.alert(&[file], None));
        }
        self.await_watchers(id, &asked.alert)
    }

    /// A watcher whose lease has `lapsed` may be sound, and have lost its relay.
    fn await_lost_watchers(&mut self, id: OpId, came: Time, lapsed: Time) -> Result<(), Blocked> {
        let mut until = lapsed + WATCHER_DETOUR;
        if self.leader.relay_missed < Some(came.min(lapsed)) {
            until = until.min((lapsed + WATCHER_GRACE).max(came + RENEWAL_NOTICE));
        }
        if self.cx.now >= until {
            return Ok(());
        }
        self.cx.outputs.push(Output::CheckRelays);
        Err(self.block_until(id, until.min(self.cx.now + RENEWAL_NOTICE)))
    }

    fn await_watchers(&mut self, id: OpId, Alert(recalls): &Alert) -> Result<(), Blocked> {
        self.await_returning_watchers(id)?;
        let locks = &self.leader.cache_locks;
        match recalls.iter().find(|(scope, round)| !locks.is_clear(*scope, *round)) {
            Some((scope, _)) => Err(self.block_on(id, Event::Cleared(*scope))),
            None => Ok(()),
        }
    }

    /// Answers a change that has applied. The mover's own watches are spared: its kernel is locked by this very call.
    pub fn answer_mover(&mut self, asker: Asker, moved: &[FileId], homes: Vec<(TxnId, ShardId)>) {
        let waiter = Waiter::Mover { asker, homes, until: self.cx.now + STUCK_CLIENT_LIMIT };
        let (id, alert) = (self.new_op(), self.alert(moved, Some(asker.session)));
        self.run(id, Box::new(Op::Alert(AlertOp { alert, waiter })));
    }

    /// Acknowledges a commit of `mover`'s that has applied.
    pub fn acknowledge(&mut self, txn: TxnId, moved: &[FileId], mover: Option<SessionId>) {
        if !self.is_watched(moved) {
            return self.send(txn.coordinator, Message::Resolved(txn));
        }
        let (id, alert) = (self.new_op(), self.alert(moved, mover));
        // Or a repeat of the commit would be acknowledged at once.
        self.leader.ops.begin_txn(txn, id);
        self.run(id, Box::new(Op::Alert(AlertOp { alert, waiter: Waiter::Coordinator(txn) })));
    }

    /// For a repeat of a commit whose acknowledgment waits for watchers.
    pub fn tell_of_alert(&mut self, txn: TxnId) {
        self.send(txn.coordinator, Message::Alerting(txn));
    }

    pub fn on_alerting(&mut self, txn: TxnId) {
        for op in self.leader.ops.iter_mut() {
            if let Op::Alert(AlertOp { waiter: Waiter::Mover { homes, until, .. }, .. }) = op
                && homes.iter().any(|(awaited, _)| *awaited == txn)
            {
                *until = self.cx.now + STUCK_CLIENT_LIMIT;
            }
        }
    }

    pub fn advance_alert(&mut self, id: OpId, op: &AlertOp) -> Result<(), Blocked> {
        self.await_watchers(id, &op.alert)?;
        match op.waiter {
            Waiter::Mover { asker, ref homes, until } => {
                let deliveries = &self.leader.deliveries;
                let owed = homes.iter().find(|(txn, home)| deliveries.is_owed(*txn, *home));
                if let Some(&(txn, _)) = owed.filter(|_| self.cx.now < until) {
                    self.leader.waits.wake_at(id, until);
                    return Err(self.block_on(id, Event::Acknowledged(txn)));
                }
                self.reply(asker, Ok(Answer::Done), []);
            }
            Waiter::Coordinator(txn) => {
                self.leader.ops.end_txn(txn);
                self.send(txn.coordinator, Message::Resolved(txn));
            }
        }
        Ok(())
    }
}
