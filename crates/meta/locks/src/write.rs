//! Write locks: who may have unflushed writes in which bytes of a file.
//!
//! Invariant: all that a session has written and not committed lies under its write locks, and no
//! two sessions have a lock on one byte. So whoever has [cleared](WriteLocks::clear) some bytes
//! finds every write to them that has returned anywhere in the store.
//!
//! A file is in this table only from when somebody first asks about its writers. Until then the
//! lock of the session that created it is a field of its inode, and costs nothing here.

mod file;
mod queue;
mod recalls;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use shoal_proto::lock::{Ahead, Stamp, WHOLE_FILE, WriteLock};
use shoal_proto::{FileId, HashMap, SessionId, Term, Time};

use file::FileLocks;
use recalls::Recalls;

/// Tells apart the operations that wait for write locks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DemandId(pub u64);

/// An operation's need to have some bytes free of unflushed writes.
pub struct Demand<'a> {
    pub id: DemandId,
    pub file: FileId,
    pub bytes: Range<u64>,
    /// The session whose own locks are no obstacle.
    pub spared: Option<SessionId>,
    pub purpose: Purpose<'a>,
}

/// What a demand waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose<'a> {
    /// Every holder, the demands that came before it, and changes of attributes under way.
    Write,
    /// Every holder, and the demands that came before it.
    Truncate,
    /// Every holder. It takes nothing, so it need not wait its turn.
    Read,
    /// The holders that are not silent, nor among these.
    Inquire(&'a [SessionId]),
}

/// What a demand is waiting for at the moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Obstacle {
    Holder(FileId, SessionId),
    Earlier(DemandId),
    Barrier(FileId),
}

/// What the table wants done.
#[derive(Debug, Default, PartialEq)]
pub struct WriteEffects {
    pub recalls: Vec<(SessionId, WriteLock)>,
    /// Recalls that went unanswered. Their sessions may have moved to other relays.
    pub repeats: Vec<(SessionId, Vec<WriteLock>)>,
    /// Whoever waits for one of these should try again.
    pub cleared: Vec<Obstacle>,
    /// To be logged for the next leader: how many deadlines in a row these holders have let pass.
    pub strikes: Vec<(SessionId, u32)>,
}

/// The registrations of sessions that have ended.
pub struct EndedWriters {
    /// With a lock, and so perhaps with unflushed writes.
    pub holding: Vec<(FileId, SessionId)>,
    pub idle: Vec<(FileId, SessionId)>,
}

/// The write locks of the files that have been asked about.
pub struct WriteLocks {
    last_stamp: Stamp,
    files: HashMap<FileId, FileLocks>,
    /// The files of which each session is a writer.
    written: BTreeMap<SessionId, BTreeSet<FileId>>,
    recalls: Recalls,
    /// How many separate ranges are locked, and how many there is room for.
    ranges: usize,
    room: usize,
    effects: WriteEffects,
}

impl WriteLocks {
    pub fn new(term: Term, room: usize, strikes: Vec<(SessionId, u32)>) -> Self {
        Self {
            last_stamp: Stamp { term, serial: 0 },
            files: HashMap::default(),
            written: BTreeMap::new(),
            recalls: Recalls::inheriting(strikes),
            ranges: 0,
            room,
            effects: WriteEffects::default(),
        }
    }

    pub fn knows(&self, file: FileId) -> bool {
        self.files.contains_key(&file)
    }

    /// Takes in a file's registered writers. Each may hold anything until it says otherwise, which
    /// is true of a creator, and all that a new leader can know. [`Self::clear`] or [`Self::holders`] must follow.
    pub fn load(&mut self, file: FileId, writers: &[SessionId]) {
        let locks = FileLocks::inherited(writers);
        self.ranges += locks.ranges();
        assert!(self.files.insert(file, locks).is_none(), "file {file} was loaded twice");
        for session in writers {
            self.written.entry(*session).or_default().insert(file);
        }
    }

    /// The log has registered a new generation of this writer, which holds nothing yet.
    pub fn add_writer(&mut self, file: FileId, session: SessionId) {
        if self.knows(file) {
            self.settle(file, session, |locks| locks.add_writer(session));
            self.written.entry(session).or_default().insert(file);
        }
    }

    /// The log has deregistered this writer.
    pub fn remove_writer(&mut self, file: FileId, session: SessionId) {
        let Some(files) = self.written.get_mut(&session) else { return };
        let was_writer = files.remove(&file);
        if files.is_empty() {
            self.written.remove(&session);
        }
        if was_writer {
            self.settle(file, session, |locks| locks.remove_writer(session));
        }
    }

    /// Ends the locks of sessions whose commits the log now refuses, and says whose they were.
    pub fn fence(&mut self, has_ended: impl Fn(SessionId) -> bool) -> EndedWriters {
        let ended = self.written.iter().filter(|(session, _)| has_ended(**session));
        let ended = Vec::from_iter(
            ended.flat_map(|(session, files)| files.iter().map(|file| (*file, *session))),
        );
        let (holding, idle) =
            ended.iter().copied().partition(|(file, session)| self.files[file].is_holder(*session));
        ended.iter().for_each(|(file, session)| self.remove_writer(*file, *session));
        self.recalls.forget(has_ended);
        EndedWriters { holding, idle }
    }

    /// Whether a session other than this one holds any of the file. `None` if it is not loaded.
    pub fn is_held_by_another(&self, file: FileId, session: SessionId) -> Option<bool> {
        Some(self.files.get(&file)?.holders(&WHOLE_FILE).any(|holder| holder != session))
    }

    /// Those of a file that has been loaded.
    pub fn holders(&mut self, file: FileId) -> BTreeSet<SessionId> {
        self.change(file, |locks| locks.holders(&WHOLE_FILE).collect())
    }

    /// Recalls what stands in a demand's way. Once nothing does, returns the holders that it has
    /// passed over. The demand keeps its place until it is [withdrawn](Self::withdraw).
    pub fn clear(&mut self, now: Time, demand: &Demand<'_>) -> Result<Vec<SessionId>, Obstacle> {
        let Demand { id, file, ref bytes, spared, purpose } = *demand;
        let locks = self.files.get_mut(&file).expect("a file is loaded before it is cleared");
        let earlier = locks.demands.join(id, bytes);
        match (purpose, earlier) {
            (Purpose::Write | Purpose::Truncate, Some(earlier)) => {
                return Err(Obstacle::Earlier(earlier));
            }
            (Purpose::Write, None) if locks.barriers > 0 => {
                shoal_proto::mark!("a write lock waited for a change of attributes");
                return Err(Obstacle::Barrier(file));
            }
            _ => {}
        }

        let is_awaited = |holder: &SessionId| match purpose {
            Purpose::Inquire(silent) => {
                !silent.contains(holder) && !self.recalls.is_silent(*holder)
            }
            Purpose::Write | Purpose::Truncate | Purpose::Read => true,
        };
        let holders = || locks.holders(bytes).filter(|holder| Some(*holder) != spared);
        let awaited = holders().find(is_awaited);
        // Of a crowd that wants the same bytes, only the first has to go through all their holders.
        let is_under_way = awaited.is_some_and(|holder| locks.is_recalled(holder, bytes));
        let holders = if is_under_way { BTreeSet::new() } else { holders().collect() };
        for holder in &holders {
            self.recall(now, file, *holder, bytes);
        }
        match awaited {
            Some(holder) => Err(Obstacle::Holder(file, holder)),
            None => Ok(Vec::from_iter(holders)),
        }
    }

    pub fn withdraw(&mut self, file: FileId, id: DemandId) {
        self.change(file, |locks| locks.demands.leave(id));
        self.effects.cleared.push(Obstacle::Earlier(id));
    }

    /// Locks `bytes`, which a demand of this registered writer has just cleared, and the records
    /// `ahead` up to the first that is taken. A writer that has no company gets the whole file.
    pub fn grant(
        &mut self,
        now: Time,
        file: FileId,
        session: SessionId,
        bytes: Range<u64>,
        ahead: Ahead,
    ) -> (WriteLock, Ahead) {
        let stamp = self.new_stamp();
        let (bytes, ahead) =
            self.change(file, |locks| locks.grant(session, bytes, ahead, stamp.serial));
        // Back-pressure: who adds to a full table commits, which frees all that it had.
        if self.ranges > self.room && self.files[&file].is_scattered(session) {
            shoal_proto::mark!("a writer added to a full table of write locks");
            self.recall(now, file, session, &WHOLE_FILE);
        }
        (WriteLock { file, bytes, stamp }, ahead)
    }

    /// Locks all of a file for the registered writer that has its only barrier, unless anybody else wants some.
    pub fn grant_if_alone(&mut self, file: FileId, session: SessionId) -> Option<WriteLock> {
        let locks = self.files.get(&file)?;
        let is_alone = locks.barriers == 1
            && locks.demands.count() == 0
            && locks.holders(&WHOLE_FILE).next().is_none()
            && self.written.get(&session).is_some_and(|files| files.contains(&file));
        let stamp = is_alone.then(|| self.new_stamp())?;
        self.change(file, |locks| locks.grant(session, WHOLE_FILE, Ahead::default(), stamp.serial));
        Some(WriteLock { file, bytes: WHOLE_FILE, stamp })
    }

    /// Later than that of every grant so far.
    pub fn new_stamp(&mut self) -> Stamp {
        self.last_stamp.serial += 1;
        self.last_stamp
    }

    /// Stops grants on a file that has just been cleared, until [`Self::lower_barrier`].
    pub fn raise_barrier(&mut self, file: FileId) {
        self.change(file, |locks| locks.barriers += 1);
    }

    pub fn lower_barrier(&mut self, file: FileId) {
        self.change(file, |locks| locks.barriers -= 1);
        self.effects.cleared.push(Obstacle::Barrier(file));
    }

    pub fn release(&mut self, session: SessionId, WriteLock { file, bytes, stamp }: WriteLock) {
        // One from an earlier term may be a late copy, of bytes that were granted again since.
        let is_writer = self.written.get(&session).is_some_and(|files| files.contains(&file));
        if is_writer && stamp.term == self.last_stamp.term && !bytes.is_empty() {
            self.settle(file, session, |locks| locks.release(session, &bytes, stamp.serial));
        }
    }

    /// The session has been asked for a cache lock.
    pub fn expect_word(&mut self, now: Time, session: SessionId) {
        self.recalls.add(now, session, None);
    }

    /// Begins a writer's deadline before any of its locks is wanted. Returns whether to send it an
    /// empty recall.
    pub fn probe(&mut self, now: Time, session: SessionId) -> bool {
        self.recalls.probe(now, session)
    }

    /// To be called for every message of a session.
    pub fn hear(&mut self, session: SessionId) {
        self.recalls.hear(session);
    }

    /// The latest recall may not have reached the session. Unless it is silent already, that does not
    /// make it so.
    pub fn excuse(&mut self, session: SessionId) {
        self.recalls.excuse(session);
    }

    pub fn is_silent(&self, session: SessionId) -> bool {
        self.recalls.is_silent(session)
    }

    /// The holders that have left recalls unanswered for the eviction timeout.
    pub fn overdue(&self) -> impl Iterator<Item = SessionId> {
        self.recalls.overdue()
    }

    /// Lets time pass.
    pub fn poll(&mut self, now: Time) -> WriteEffects {
        while let Some((session, files)) = self.recalls.next_due(now) {
            let locks = files.iter().map(|file| self.recalled(*file, session)).collect();
            self.effects.repeats.push((session, locks));
            if self.recalls.is_silent(session) {
                let passed =
                    self.recalls.files(session).map(|file| Obstacle::Holder(file, session));
                self.effects.cleared.extend(passed);
            }
        }
        self.effects.strikes = std::mem::take(&mut self.recalls.unlogged);
        std::mem::take(&mut self.effects)
    }

    /// The holders that have yet to answer a recall.
    pub fn owed(&self) -> impl Iterator<Item = (FileId, SessionId)> {
        self.recalls.all()
    }

    /// How many files and ranges are recorded.
    pub fn count(&self) -> usize {
        self.files.len() + self.ranges
    }

    /// A holder has one recall of a file at a time. Whoever wants other bytes asks after its answer.
    fn recall(&mut self, now: Time, file: FileId, holder: SessionId, bytes: &Range<u64>) {
        if self.change(file, |locks| locks.recall(holder, bytes)) {
            self.recalls.add(now, holder, Some(file));
            self.effects.recalls.push((holder, self.recalled(file, holder)));
        }
    }

    fn recalled(&self, file: FileId, holder: SessionId) -> WriteLock {
        let (bytes, serial) = self.files[&file].recalled(holder);
        WriteLock { file, bytes, stamp: Stamp { serial, ..self.last_stamp } }
    }

    /// Makes a change that answers any recall of this writer.
    fn settle(&mut self, file: FileId, session: SessionId, change: impl FnOnce(&mut FileLocks)) {
        self.change(file, change);
        if self.recalls.remove(session, file) {
            self.effects.cleared.push(Obstacle::Holder(file, session));
        }
    }

    fn change<T>(&mut self, file: FileId, change: impl FnOnce(&mut FileLocks) -> T) -> T {
        let locks = self.files.get_mut(&file).expect("a file stays while it is in use");
        self.ranges -= locks.ranges();
        let result = change(locks);
        self.ranges += locks.ranges();
        if locks.is_unused() {
            self.files.remove(&file);
        }
        result
    }
}
