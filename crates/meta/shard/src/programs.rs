//! Keeps a running program and the writers of its file apart. Whichever comes second gets `ETXTBSY`.
//!
//! Invariant: while the log says that a session runs a file, the file is not opened to write or truncated,
//! and no write lock on it is granted.
//!
//! Clients end their runs and their registrations as writers lazily. So the log only names the *rivals* of
//! an operation, which asks them. A rival that is done ends its record, and the operation goes on.
//! A mapper's record lasts while it has the file open at all, so one that can store no more just says so.
//!
//! One session may run a file, map it and write it. So an answer counts only for a check that has asked that
//! session about that [`Role`], and only if the answer's stamp is no older than the check's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_namespace::Inode;
use shoal_proto::lock::{Recall, Stamp, UseMode, WHOLE_FILE, WriteLock};
use shoal_proto::meta::FromShard;
use shoal_proto::timeouts::RESEND_PERIOD;
use shoal_proto::{Errno, FileId, HashMap, SessionId, Time};

use crate::Output;
use crate::holdings::Holdings;
use crate::leader::{Blocked, Leader, Turn};
use crate::log::Log;
use crate::waits::{Event, OpId};

/// One rival's word is enough for a refusal, so a job's thousands of nodes are not all asked.
const ASKED_AT_ONCE: usize = 64;
/// A kernel tells its mount of an exit or a last close only after that call has returned. So a rival that
/// says it uses the file is asked again after this long.
const RELEASE_DELAY: Duration = RESEND_PERIOD;

/// The outcome of a check that may have to wait.
type Checking = Result<Result<(), Errno>, Blocked>;

/// What the log says that a rival does with the file. Each has its own recall, and its own answer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Runner,
    Writer,
    Mapper,
}

pub type Rival = (SessionId, Role);

#[derive(Default)]
pub struct Programs {
    /// The log position after the latest record that begins a run of each file, until that has applied.
    starting: HashMap<FileId, u64>,
    checks: BTreeMap<(FileId, OpId), Check>,
}

/// How far one operation is with asking its rivals.
struct Check {
    stage: Stage,
    /// That of its recalls. An answer with an earlier stamp may tell of a use that is over.
    stamp: Stamp,
    /// Those who have been sent a recall since the last resend.
    asked: BTreeSet<Rival>,
    resend_at: Time,
    /// The mappers who have said that they cannot store.
    cleared: BTreeSet<Rival>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Asking,
    /// This rival has said that it uses the file, and is to be asked again at `resend_at`.
    Waiting(Rival),
    Confirming(Rival),
    InUse,
}

impl Role {
    fn recall(self, file: FileId, stamp: Stamp) -> Recall {
        match self {
            Self::Runner => Recall::Program(file, stamp),
            Self::Writer => Recall::WriteLocks(vec![WriteLock { file, bytes: WHOLE_FILE, stamp }]),
            Self::Mapper => Recall::Mapping(file, stamp),
        }
    }
}

impl Programs {
    pub fn note_start(&mut self, file: FileId, position: u64) {
        self.starting.insert(file, position);
    }

    pub fn on_applied(&mut self, log: &Log) {
        self.starting.retain(|_, position| !log.has_applied(*position));
    }

    pub fn end_check(&mut self, holdings: &mut Holdings) {
        holdings.rival_check.take().map(|key| self.checks.remove(&key));
    }

    /// The checks that have asked `rival`, and for which an answer with this stamp is recent enough.
    fn answered_by(
        &mut self,
        rival: Rival,
        file: FileId,
        stamp: Stamp,
    ) -> impl Iterator<Item = (OpId, &mut Check)> {
        let checks = self.checks.range_mut((file, OpId(0))..=(file, OpId(u64::MAX)));
        let checks = checks.map(|(&(_, id), check)| (id, check));
        checks.filter(move |(_, check)| check.asked.contains(&rival) && check.stamp <= stamp)
    }
}

impl Turn<'_, '_> {
    /// For an operation that would write or truncate the file. A success holds only for this turn.
    pub fn refuse_if_running(
        &mut self,
        id: OpId,
        holdings: &mut Holdings,
        file: FileId,
    ) -> Checking {
        let runners = self.namespace.uses().sessions(file, UseMode::Run);
        let outcome =
            self.check_rivals(id, holdings, file, runners.map(|it| (it, Role::Runner)))?;
        // A truncation that was logged now would land after that run has been allowed.
        if outcome.is_ok() && self.leader.programs.starting.contains_key(&file) {
            return Err(self.block_on(id, Event::Applied));
        }
        Ok(outcome)
    }

    /// For a session that would run the file. A writer that has closed it answers by deregistering.
    /// A mapper is a rival before it has written, as the stores in its pages could not be saved during the run.
    /// So is a session that could yet map the file.
    pub fn refuse_if_written(
        &mut self,
        id: OpId,
        holdings: &mut Holdings,
        inode: &Inode,
    ) -> Checking {
        let (file, fences) = (inode.attr.file, self.namespace.fences());
        let writers = self.view().writers(inode).into_iter().filter(|it| !fences.has_ended(*it));
        let mappers =
            [UseMode::Map, UseMode::Open].map(|it| self.namespace.uses().sessions(file, it));
        let mappers = mappers.into_iter().flatten();
        let writers = writers.map(|it| (it, Role::Writer));
        self.check_rivals(id, holdings, file, writers.chain(mappers.map(|it| (it, Role::Mapper))))
    }

    /// A mapper has answered the recall with this stamp, and no longer has the file open to write.
    pub fn on_no_rival(&mut self, session: SessionId, file: FileId, stamp: Stamp) {
        let Leader { programs, waits, .. } = &mut *self.leader;
        let rival = (session, Role::Mapper);
        for (id, check) in programs.answered_by(rival, file, stamp) {
            if check.cleared.insert(rival) {
                waits.wake(id);
            }
        }
    }

    /// A rival has answered the recall with this stamp, and still runs the file or has it open to write.
    pub fn on_still_used(&mut self, rival: Rival, file: FileId, stamp: Stamp) {
        let (Leader { programs, waits, .. }, now) = (&mut *self.leader, self.cx.now);
        for (id, check) in programs.answered_by(rival, file, stamp) {
            if check.stage == Stage::Asking {
                (check.stage, check.resend_at) = (Stage::Waiting(rival), now + RELEASE_DELAY);
                waits.wake_at(id, check.resend_at);
            } else if check.stage == Stage::Confirming(rival) {
                check.stage = Stage::InUse;
                waits.wake(id);
            }
        }
    }

    /// Waits until the log has no `rivals` left, or one of them is silent or has confirmed its use.
    fn check_rivals(
        &mut self,
        id: OpId,
        holdings: &mut Holdings,
        file: FileId,
        rivals: impl Iterator<Item = Rival>,
    ) -> Checking {
        let (programs, locks) = (&mut self.leader.programs, &self.leader.write_locks);
        let key = (file, id);
        let check = programs.checks.get(&key);
        let rivals = rivals.filter(|rival| check.is_none_or(|it| !it.cleared.contains(rival)));
        let rivals = Vec::from_iter(rivals.take(ASKED_AT_ONCE));
        if rivals.is_empty() {
            programs.end_check(holdings);
            return Ok(Ok(()));
        }
        let is_in_use = check.is_some_and(|it| it.stage == Stage::InUse);
        if is_in_use || rivals.iter().any(|rival| locks.is_silent(rival.0)) {
            programs.end_check(holdings);
            return Ok(Err(Errno::TextBusy));
        }
        // A name may have come to stand for another file while its lookup waited.
        if holdings.rival_check != Some(key) {
            programs.end_check(holdings);
            holdings.rival_check = Some(key);
        }
        self.ask_rivals(key, &rivals);
        Err(self.block_on(id, Event::Applied))
    }

    fn ask_rivals(&mut self, key @ (file, id): (FileId, OpId), rivals: &[Rival]) {
        let (leader, now) = (&mut *self.leader, self.cx.now);
        let check = leader.programs.checks.entry(key).or_insert_with(|| Check {
            stage: Stage::Asking,
            stamp: leader.write_locks.new_stamp(),
            asked: BTreeSet::new(),
            resend_at: now,
            cleared: BTreeSet::new(),
        });
        let mut asked_before = BTreeSet::new();
        if check.resend_at <= now {
            check.stage = match check.stage {
                Stage::Waiting(rival) => {
                    check.stamp = leader.write_locks.new_stamp();
                    Stage::Confirming(rival)
                }
                Stage::Confirming(rival) if !rivals.contains(&rival) => Stage::Asking,
                stage => stage,
            };
            asked_before = std::mem::take(&mut check.asked);
            check.resend_at = now + RESEND_PERIOD;
            leader.waits.wake_at(id, check.resend_at);
        }
        for &(session, role) in rivals.iter().filter(|rival| check.asked.insert(**rival)) {
            leader.write_locks.expect_word(now, session);
            let recall = FromShard::Recall(role.recall(file, check.stamp));
            self.cx.outputs.push(Output::Client(session, recall));
        }
        // A probe finds a rival that has moved to another relay, or shows that it is silent.
        rivals.iter().filter(|it| asked_before.contains(it)).for_each(|it| self.probe(it.0));
    }
}
