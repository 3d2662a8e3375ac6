//! Gets delegations back from their sessions, for the locks that could conflict with them.
//!
//! A lock call waits while a delegate answers. The locks of one that is silent cannot be known, so it counts as
//! holding all that it may, until it speaks or is evicted. A creator has asked for no lock, so its lock counts as
//! [ending](FileLock::ENDING), for which clients wait.

use std::time::Duration;

use shoal_namespace::{Delegate, Record, Registration, Step};
use shoal_proto::lock::{Delegation, FileLock, Generation, HeldLock, LockMode, Recall};
use shoal_proto::meta::{FromShard, PAGE_ITEMS};
use shoal_proto::timeouts::{EVICTION_TIMEOUT, RESEND_PERIOD};
use shoal_proto::{FileId, HashMap, SessionId, Time, mark};

use crate::Output;
use crate::leader::{Blocked, Turn};
use crate::waits::{Event, OpId};

/// One lock is enough for a refusal, so a job's thousands of nodes are not all asked at once.
const RECALLED_AT_ONCE: usize = 64;
/// For so long after a recall, a file's locks are set at the shard. Or two nodes that take turns would pay
/// for a recall at each.
const CONTENDED_FOR: Duration = Duration::from_secs(10);
/// How many delegates are asked in one period whether their return was lost.
const REMINDED_AT_ONCE: usize = 64;

#[derive(Default)]
pub struct DelegationRecalls {
    /// When each was last recalled.
    sent: HashMap<(FileId, SessionId, Generation), Time>,
    /// When any of each file's was.
    contended: HashMap<FileId, Time>,
    /// Returns that nobody waits for. They share one record, so a close costs no sync.
    returned: Vec<Registration>,
    sweep_at: Time,
    /// The next delegate to remind, and when.
    reminder: ((FileId, SessionId), Time),
}

impl Turn<'_, '_> {
    /// Takes the delegation out of a plan, if it should get none. The request itself stays as it came: a copy of it
    /// may have been granted one, and only the table tells which.
    pub fn screen_delegation(&mut self, steps: &mut Vec<Step>) {
        let (leader, now) = (&mut *self.leader, self.cx.now);
        steps.retain_mut(|step| {
            if let Step::Make(inode) = step
                && let Some(creator) = inode.writers.delegate
            {
                leader.unfenced.keep_creations(now, creator);
            }
            let Step::Delegate(Delegate { file, session, .. }, or_else) = *step else {
                return true;
            };
            let is_withheld = leader.changes.delegations.contended.contains_key(&file)
                || leader.unfenced.owes_locks(now);
            match (is_withheld, or_else) {
                (false, _) => leader.unfenced.keep_delegations(now, session),
                (true, Some(lock)) => *step = Step::Lock(file, HeldLock { session, lock }),
                (true, None) => return false,
            }
            true
        });
    }

    /// Waits until no other session's delegation hides a lock that could stand in the way of `wanted`. Returns
    /// what a silent delegate counts as holding, if there is one.
    pub fn await_delegates(
        &mut self,
        id: OpId,
        file: FileId,
        wanted: HeldLock,
    ) -> Result<Option<HeldLock>, Blocked> {
        let rivals = self.namespace.delegations().rivals(file, wanted);
        let rivals = rivals.take(RECALLED_AT_ONCE).chain(self.rival_creator(file, wanted));
        let mut rivals = Vec::from_iter(rivals);
        if rivals.is_empty() || self.namespace.lock_conflict(file, wanted).is_some() {
            return Ok(None);
        }
        if let Some(Delegate { session, .. }) = rivals.pop_if(|it| self.has_lapsed(it)) {
            let lapsed = Registration { file, session, generation: Generation::CREATOR };
            self.leader.changes.delegations.returned.push(lapsed);
        }
        self.log_returns();
        let has_ended = |it: &Delegate| self.namespace.fences().has_ended(it.session);
        for rival in Vec::from_iter(rivals.iter().filter(|it| !has_ended(it))) {
            self.recall_delegation(*rival);
        }
        let is_silent = |it: &&Delegate| {
            self.leader.write_locks.is_silent(it.session)
                || self.namespace.fences().has_ended(it.session)
        };
        if let Some(Delegate { session, delegation, .. }) = rivals.iter().find(is_silent) {
            let pid = if *delegation == Delegation::CREATOR { FileLock::ENDING } else { 0 };
            let lock = FileLock { mode: delegation.mode(), owner: 0, pid, ..wanted.lock };
            return Ok(Some(HeldLock { session: *session, lock }));
        }
        self.leader.waits.wake_at(id, self.cx.now + RESEND_PERIOD);
        Err(self.block_on(id, Event::Relocked(file)))
    }

    fn rival_creator(&self, file: FileId, wanted: HeldLock) -> Option<Delegate> {
        let (delegation, lock) = (Delegation::CREATOR, wanted.lock);
        let conflicts = lock.family == delegation.family && lock.mode != LockMode::Unlocked;
        let creator = conflicts.then(|| self.view().inode(file)?.writers.delegate)?;
        let session = creator.filter(|it| *it != wanted.session)?;
        Some(Delegate { file, session, delegation })
    }

    /// Nothing lists a session's new files, so their delegations do not end with its locks.
    fn has_lapsed(&self, &Delegate { session, delegation, .. }: &Delegate) -> bool {
        delegation == Delegation::CREATOR
            && self.namespace.fences().has_settled(session)
            && !self.leader.unfenced.owes_creator(self.cx.now, session)
    }

    fn recall_delegation(&mut self, Delegate { file, session, delegation }: Delegate) {
        let (recalls, now) = (&mut self.leader.changes.delegations, self.cx.now);
        let key = (file, session, delegation.generation);
        let last = recalls.sent.get(&key).copied();
        if last.is_some_and(|it| now < it + RESEND_PERIOD) {
            return;
        }
        recalls.sent.insert(key, now);
        // A creator's is recalled only once, and most have taken no lock.
        if delegation != Delegation::CREATOR {
            recalls.contended.insert(file, now);
        }
        let recall =
            Recall::Delegation { file, generation: delegation.generation, is_wanted: true };
        if last.is_none() {
            mark!("a delegation of file locks was recalled");
            self.leader.write_locks.expect_word(now, session);
            self.cx.outputs.push(Output::Client(session, FromShard::Recall(recall)));
        } else {
            // The session may have moved to another relay. The probe shows whether it is silent.
            self.cx.outputs.push(Output::Broadcast(session, recall));
            self.probe(session);
        }
    }

    pub fn on_delegations_returned(
        &mut self,
        session: SessionId,
        files: Vec<(FileId, Generation)>,
    ) {
        let (recalls, mut is_urgent) = (&mut self.leader.changes.delegations, false);
        for (file, generation) in files.into_iter().take(PAGE_ITEMS) {
            if generation == Generation::CREATOR
                || self.namespace.delegations().get(file, session).is_some()
            {
                recalls.returned.push(Registration { file, session, generation });
                is_urgent |= recalls.sent.contains_key(&(file, session, generation));
            }
        }
        if is_urgent || recalls.returned.len() >= PAGE_ITEMS {
            self.log_returns();
        }
    }

    pub fn log_returns(&mut self) {
        let returned = std::mem::take(&mut self.leader.changes.delegations.returned);
        if !returned.is_empty() {
            self.leader.log.note(Record::Undelegate(returned));
        }
    }

    pub fn sweep_delegations(&mut self) {
        let (recalls, now) = (&mut self.leader.changes.delegations, self.cx.now);
        if now < recalls.sweep_at {
            return;
        }
        recalls.sweep_at = now + RESEND_PERIOD;
        let delegations = self.namespace.delegations();
        recalls.sent.retain(|_, recalled| now < *recalled + CONTENDED_FOR);
        recalls.contended.retain(|_, recalled| now < *recalled + CONTENDED_FOR);
        // A return has no answer, and may have been lost with a relay or with the last leader.
        if recalls.reminder.1 <= now {
            let mut all = delegations.starting_at(recalls.reminder.0);
            for Delegate { file, session, delegation } in all.by_ref().take(REMINDED_AT_ONCE) {
                let (generation, is_wanted) = (delegation.generation, false);
                let reminder = Recall::Delegation { file, generation, is_wanted };
                self.cx.outputs.push(Output::Client(session, FromShard::Recall(reminder)));
            }
            recalls.reminder = match all.next() {
                Some(next) => ((next.file, next.session), now),
                None => (Default::default(), now + EVICTION_TIMEOUT),
            };
        }
        self.log_returns();
    }
}
