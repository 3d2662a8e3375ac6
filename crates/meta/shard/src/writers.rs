//! How operations get past other sessions' unflushed writes, and how a session comes to have some.

mod losses;

use std::ops::Range;

use shoal_locks::{Demand, DemandId, EndedWriters, Purpose, Scope};
use shoal_namespace::{Inode, Record, Registration, WriterChange, Writers};
use shoal_proto::lock::{Ahead, Generation, LockKey, Recall, WHOLE_FILE};
use shoal_proto::map::Fences;
use shoal_proto::meta::{Answer, FromShard, PAGE_ITEMS};
use shoal_proto::{Errno, FileId, SessionId};
use smallvec::smallvec;

use crate::Output;
use crate::holdings::Holdings;
use crate::leader::{Blocked, Turn};
use crate::query::{Answering, Reader};
use crate::waits::{Event, OpId};

impl Turn<'_, '_> {
    /// Whether a session other than this one may have unflushed writes. Whoever cached the inode
    /// then would not come and ask, and so not see them.
    pub fn has_other_writers(&self, inode: &Inode, session: SessionId) -> bool {
        let Writers { creator, others, .. } = inode.writers;
        let is_other = |it| it != session && !self.namespace.fences().has_ended(it);
        // The table follows the log, so it knows no writer that the inode does not.
        (others > 0 || creator.is_some_and(is_other))
            && self.leader.write_locks.is_held_by_another(inode.attr.file, session) != Some(false)
    }

    /// For an inode in a listing. A `stat` of each is likely to follow, one after another, and would
    /// wait out each dead writer in turn. Probed now, they all have the same deadline.
    pub fn note_listed(&self, reader: &mut Reader, inode: &Inode) {
        if !self.has_uncounted_loss(inode) {
            self.offer_lock(reader, inode);
        }
        // One `stat` asks all writers of a shared file at once.
        if inode.writers.others <= 1 && self.has_other_writers(inode, reader.asker.session) {
            reader.listed_writers.extend(self.view().writers(inode));
        }
    }

    pub fn probe(&mut self, writer: SessionId) {
        if !self.namespace.fences().has_ended(writer)
            && self.leader.write_locks.probe(self.cx.now, writer)
        {
            let empty = FromShard::Recall(Recall::WriteLocks(Vec::new()));
            self.cx.outputs.push(Output::Client(writer, empty));
        }
    }

    /// Whether another session seems to have the file open to write, with or without a lock.
    pub fn is_open_to_other_writers(&self, inode: &Inode, session: SessionId) -> bool {
        let is_other = |it| it != session && !self.namespace.fences().has_ended(it);
        inode.writers.others > 1
            || self.leader.openers.has_other(inode.attr.file, session)
            || self.view().writers(inode).into_iter().any(is_other)
    }

    /// Whether any session may be registered as a writer.
    pub fn has_writers(&self, inode: &Inode) -> bool {
        let Writers { creator, others, .. } = inode.writers;
        others > 0 || creator.is_some_and(|it| !self.namespace.fences().has_ended(it))
    }

    /// Waits until the store has what others have written to `bytes`. Returns the writers that
    /// `purpose` let it pass over.
    pub fn await_writes(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        inode: &Inode,
        bytes: Range<u64>,
        purpose: Purpose<'_>,
    ) -> Result<Vec<SessionId>, Blocked> {
        let session = reader.asker.session;
        if !self.has_other_writers(inode, session) {
            return Ok(Vec::new());
        }
        self.clear(id, &mut reader.holdings, inode, bytes, Some(session), purpose)
    }

    /// Puts a change of attributes after all earlier writes and before all later ones, its own
    /// session's too. Or a late commit would undo a truncation, or a time that was set.
    pub fn follow_writes(
        &mut self,
        id: OpId,
        holdings: &mut Holdings,
        file: FileId,
        purpose: Purpose<'_>,
    ) -> Result<(), Blocked> {
        if holdings.barrier.is_none()
            && let Some(inode) = self.view().inode(file)
        {
            self.clear(id, holdings, &inode, WHOLE_FILE, None, purpose)?;
            self.leader.write_locks.raise_barrier(*holdings.barrier.insert(file));
            self.withdraw(holdings);
        }
        Ok(())
    }

    /// Registers a writer if it is new, and gives it the write lock on at least `bytes`.
    pub fn lock_for_writing(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        inode: &Inode,
        generation: Generation,
        bytes: Range<u64>,
        ahead: Ahead,
    ) -> Answering {
        let (file, session) = (inode.attr.file, reader.asker.session);
        self.await_old_leases(id)?;
        self.refuse_if_running(id, &mut reader.holdings, file)??;
        let (registered, token) = self.view().registration(inode, session).unzip();
        if registered < Some(generation) && reader.registered_at.is_none() {
            self.leader.log.note(Record::Register(Registration { file, session, generation }));
            reader.registered_at = Some(self.leader.log.end());
        }
        let is_registering =
            reader.registered_at.is_some_and(|at| !self.leader.log.has_applied(at));
        if registered != Some(generation) && !is_registering {
            shoal_proto::mark!("a write lock was asked for in a generation that had ended");
            return Err(Errno::WouldBlock.into());
        }
        let holdings = &mut reader.holdings;
        self.clear(id, holdings, inode, bytes.clone(), Some(session), Purpose::Write)?;
        self.revoke(id, holdings, &smallvec![Scope::One(LockKey::Inode(file))], Some(session))?;
        let Some(token) = token.filter(|_| !is_registering) else {
            return Err(self.block_on(id, Event::Applied).into());
        };
        let has_mappers = self.has_mappers(file, Some(session));
        let ahead = if has_mappers { Ahead::default() } else { ahead };
        let (lock, ahead) = self.leader.write_locks.grant(self.cx.now, file, session, bytes, ahead);
        Ok(Answer::Locked { attr: inode.attr.clone(), token, lock, ahead, has_mappers })
    }

    /// As [`Self::await_writes`], for the writes of all sessions but `spared`.
    pub fn clear(
        &mut self,
        id: OpId,
        holdings: &mut Holdings,
        inode: &Inode,
        bytes: Range<u64>,
        spared: Option<SessionId>,
        purpose: Purpose<'_>,
    ) -> Result<Vec<SessionId>, Blocked> {
        let file = inode.attr.file;
        // A name may have come to stand for another file while its lookup waited.
        if holdings.demand.is_some_and(|(demanded, _)| demanded != file) {
            self.withdraw(holdings);
        }
        self.load_writers(inode);
        let demand = Demand { id: DemandId(id.0), file, bytes, spared, purpose };
        holdings.demand = Some((file, demand.id));
        let cleared = self.leader.write_locks.clear(self.cx.now, &demand);
        cleared.map_err(|obstacle| self.block_on(id, Event::Unlocked(obstacle)))
    }

    fn load_writers(&mut self, inode: &Inode) {
        let file = inode.attr.file;
        if !self.leader.write_locks.knows(file) {
            let has_ended = |session: &SessionId| self.namespace.fences().has_ended(*session);
            let (ended, live): (Vec<_>, Vec<_>) =
                self.view().writers(inode).into_iter().partition(has_ended);
            self.leader.write_locks.load(file, &live);
            let holding = ended.into_iter().map(|session| (file, session)).collect();
            self.deregister_ended(EndedWriters { holding, idle: Vec::new() });
        }
    }

    pub fn withdraw(&mut self, holdings: &mut Holdings) {
        if let Some((file, demand)) = holdings.demand.take() {
            self.leader.write_locks.withdraw(file, demand);
        }
    }

    /// The locks end only once this has applied: from then on the log refuses that registration's
    /// commits, one of which may still be on its way.
    pub fn deregister(&mut self, writers: impl Iterator<Item = (FileId, SessionId, Generation)>) {
        self.log_writers(writers, Record::Deregister);
    }

    /// Those that held a lock count as lost, which makes other clients' syncs of the file fail.
    fn deregister_ended(&mut self, EndedWriters { holding, idle }: EndedWriters) {
        if holding.is_empty() && idle.is_empty() {
            return;
        }
        let for_good = |(file, session)| (file, session, Generation::LAST);
        self.log_writers(holding.into_iter().map(for_good), Record::LoseWriters);
        self.deregister(idle.into_iter().map(for_good));
        self.leader.ended_writers_leave_at = self.leader.log.end();
    }

    /// Adds the lost writers that the log has yet to count: it hears of those only when their file is asked about.
    pub fn show_lost_writers(&mut self, id: OpId, inode: &mut Inode) -> Result<(), Blocked> {
        let is_settled = self.leader.log.has_applied(self.leader.ended_writers_leave_at);
        let is_counted = is_settled && self.leader.write_locks.knows(inode.attr.file);
        if is_counted {
            return Ok(());
        }
        let mut ended = self.view().writers(inode);
        ended.retain(|it| self.namespace.fences().has_ended(*it));
        // Only the records that are on their way tell which of them held no lock.
        if !is_settled && !ended.is_empty() {
            return Err(self.block_on(id, Event::Applied));
        }
        ended.into_iter().for_each(|it| inode.attr.add_lost_writer(it));
        Ok(())
    }

    /// Whether the stored attributes of a file without other writers lack a lost one, and so must not be cached.
    pub fn has_uncounted_loss(&self, inode: &Inode) -> bool {
        inode.writers.creator.is_some_and(|it| self.namespace.fences().has_ended(it))
    }

    fn log_writers(
        &mut self,
        writers: impl Iterator<Item = (FileId, SessionId, Generation)>,
        record: fn(Vec<Registration>) -> Record,
    ) {
        let writers =
            writers.map(|(file, session, generation)| Registration { file, session, generation });
        for some in Vec::from_iter(writers).chunks(PAGE_ITEMS) {
            self.leader.log.note(record(some.to_vec()));
        }
    }

    /// For when the managers cannot say that every session lives. Write locks guard only this
    /// shard's files, so its own log is enough to take them, and nobody need wait for the managers.
    /// The client learns of it from its next request here. Its file locks last until they evict it too.
    pub fn evict_overdue_writers(&mut self) {
        let mut fences = Fences::default();
        for session in self.leader.write_locks.overdue() {
            fences.ended.insert(session.0..session.0 + 1);
            self.cx.outputs.push(Output::Evicting(session));
        }
        if !fences.ended.is_empty() {
            self.leader.log.note(Record::fence(&fences, self.namespace.fences()));
        }
    }

    /// Has the table follow an entry of the log.
    pub fn on_writers_changed(&mut self, changes: Vec<WriterChange>, has_new_fences: bool) {
        let locks = &mut self.leader.write_locks;
        for change in changes {
            match change {
                WriterChange::Registered(file, session) => locks.add_writer(file, session),
                WriterChange::Deregistered(file, session) => {
                    locks.remove_writer(file, session);
                    self.leader.openers.note_close(file, session);
                }
            }
        }
        if has_new_fences {
            let ended = locks.fence(|session| self.namespace.fences().has_ended(session));
            self.deregister_ended(ended);
        }
    }
}
