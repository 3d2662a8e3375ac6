//! The workloads, each with the check of its own record. Every topic has a directory, and each
//! name in it is a *subject* that is judged by itself.

mod blocking_locks;
mod busy_parents;
pub mod disjoint_writes;
mod documents;
mod due_writes;
pub mod large_listings;
mod large_mappings;
pub mod live_writers;
mod locks;
mod logs;
mod long_writes;
mod modification_times;
mod names;
pub mod one_mount_threads;
pub mod overlapping_writes;
pub mod permissions;
mod plain_readers;
pub mod range_locks;
mod remapped_files;
mod rename_cycles;
pub mod replaced_names;
mod round;
pub mod running_programs;
mod truncate_xattr;

use porcupine_rs::{LinearizationInfo, Model, Operation};
use serde::{Deserialize, Serialize};
use shoal_bench::op::Op;

use crate::action::Action;
use crate::actor::{Actor, OUTSIDER, Player};
use crate::cells::Call;
use crate::clock::{Nanos, SECOND};
use crate::history::{History, NEVER, Record};
use crate::verdict::{Promise, Verdict};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    /// All clients fight over a few names.
    Names,
    /// Files move within a directory too large for one page of a listing.
    LargeListings,
    /// Directories move into each other.
    RenameCycles,
    /// Each file has one writer and many readers.
    Documents,
    /// All clients append to one file.
    Logs,
    /// All clients want one `flock`.
    Locks,
    /// Each file has one owner, who truncates it and sets its extended attributes.
    TruncateXattr,
    /// All clients raise counters under range locks.
    RangeLocks,
    /// A user tries to get past modes and owners that change.
    Permissions,
    /// All clients use names that are replaced and exchanged.
    ReplacedNames,
    /// All clients wait for locks on counters.
    BlockingLocks,
    /// Each file is read while its writer has it open.
    LiveWriters,
    /// Each file is worked on by several threads of one mount.
    OneMountThreads,
    /// Each file is written by all clients at once.
    DisjointWrites,
    /// The same bytes of each file are written and read by all clients at once.
    OverlappingWrites,
    /// The same, under readers that came before the writers.
    CachedReaders,
    /// Each file is followed by readers that never call `fstat`.
    PlainReaders,
    /// Each file is mapped over and over, and written by another client.
    RemappedFiles,
    /// Each file is filtered in place through a mapping of over 128 MiB.
    LargeMappings,
    /// Each file gets writes of over 1 MiB.
    LongWrites,
    /// Working directories are moved out of parents that are being filled.
    BusyParents,
    /// Programs are opened to write while they run.
    RunningPrograms,
    /// Files are saved long after their last write, and their times are read.
    ModificationTimes,
}

/// A topic that is played only when it is named. Its actors need mounts on one machine.
pub struct Load {
    parts: &'static [fn(&mut Player)],
    audit: fn(&str) -> Vec<Action>,
    refusals: &'static [&'static str],
    judge: fn(&Subject, &mut Verdict),
    /// What its judge counts. A run must have some of each.
    pub judged: &'static [&'static str],
}

/// Which topics are played.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Repertoire {
    Basic,
    /// Also truncation, extended attributes and range locks.
    Wide,
    /// Also permissions, replaced names and blocking locks, which need mounts that are never struck.
    System,
    /// Also live writers, whose promise does not hold under every fault.
    Unflushed,
    /// Also the threads of one mount and disjoint writes, which need mounts that are never struck.
    Shared,
    /// Also overlapping writes, which a dead client holds up until it is evicted.
    Overlapping,
    /// Also overlapping writes under cached readers.
    Cached,
    /// No topics but these: a bit for each.
    Only(u32),
}

impl Repertoire {
    pub(crate) fn only(topics: &[Topic]) -> Self {
        Self::Only(topics.iter().fold(0, |bits, &topic| bits | 1 << topic as u32))
    }

    pub(crate) fn topics(self) -> impl Iterator<Item = Topic> {
        Topic::ALL.into_iter().filter(move |&topic| self.has(topic))
    }

    fn has(self, topic: Topic) -> bool {
        if let Self::Only(bits) = self {
            return bits & 1 << topic as u32 != 0;
        }
        match topic {
            Topic::TruncateXattr | Topic::RangeLocks => self == Self::Wide,
            Topic::Permissions | Topic::ReplacedNames | Topic::BlockingLocks => {
                self == Self::System
            }
            Topic::LiveWriters => self == Self::Unflushed,
            Topic::OneMountThreads | Topic::DisjointWrites => self == Self::Shared,
            Topic::OverlappingWrites => self == Self::Overlapping,
            Topic::CachedReaders => self == Self::Cached,
            _ => topic.load().is_none(),
        }
    }
}

/// The records of one subject, in the order of their starts.
pub struct Subject<'a> {
    pub path: &'a str,
    pub records: Vec<&'a Record>,
    pub history: &'a History,
}

impl Subject<'_> {
    /// The last call of the audit, if there was one.
    fn audit(&self) -> Option<&Record> {
        self.records.last().copied().filter(|record| record.client == OUTSIDER)
    }

    /// How many such calls on its descriptors succeeded.
    fn count_done(&self, is_such: fn(Call) -> bool) -> u64 {
        let done = self.records.iter().filter(|it| it.is_ok());
        done.filter(|it| matches!(it.action, Action::Cells { call, .. } if is_such(call))).count()
            as u64
    }

    /// With no fault, a call that takes this long has waited for a timeout.
    fn judge_stalls_before_any_fault(&self, verdict: &mut Verdict) {
        const LIMIT: Nanos = 10 * SECOND;
        let first_fault = self.history.disturbances.iter().map(|it| it.start).min();
        for &call in &self.records {
            if self.history.given_up(call).min(first_fault.unwrap_or(NEVER)) - call.start > LIMIT {
                verdict.contradicted(Promise::Available, "stalled over 10 s with no fault", [call]);
            }
        }
    }

    /// `ENOENT` is an answer only until a call has found the subject there, and again once it is being
    /// unlinked. Through a descriptor it never is.
    fn judge_absences(&self, verdict: &mut Verdict) {
        let calls = || self.records.iter().copied().filter(|it| it.action.path() == self.path);
        let made = calls().map(Record::acknowledged).min().unwrap_or(NEVER);
        let unlink = calls().find(|it| matches!(it.action, Action::Name(Op::Unlink { .. })));
        for call in calls().filter(|it| it.outcome.result == "ENOENT") {
            let is_by_name = match call.action {
                Action::Cells { call: Call::Open { .. }, .. } => true,
                Action::Cells { .. } => call.client == OUTSIDER,
                Action::Shared { op, .. } => op == shoal_shared_file::Op::Open { writes: false },
                _ => true,
            };
            let may_be_gone =
                unlink.is_some_and(|it| it.start < call.end && !std::ptr::eq(it, call));
            if !is_by_name || made < call.start && !may_be_gone {
                verdict.contradicted(Promise::Durable, "the file is gone", [call]);
            }
        }
    }
}

impl Topic {
    const ALL: [Self; 23] = [
        Self::Names,
        Self::LargeListings,
        Self::RenameCycles,
        Self::Documents,
        Self::Logs,
        Self::Locks,
        Self::TruncateXattr,
        Self::RangeLocks,
        Self::Permissions,
        Self::ReplacedNames,
        Self::BlockingLocks,
        Self::LiveWriters,
        Self::OneMountThreads,
        Self::DisjointWrites,
        Self::OverlappingWrites,
        Self::CachedReaders,
        Self::PlainReaders,
        Self::RemappedFiles,
        Self::LargeMappings,
        Self::LongWrites,
        Self::BusyParents,
        Self::RunningPrograms,
        Self::ModificationTimes,
    ];

    pub fn load(self) -> Option<&'static Load> {
        match self {
            Self::PlainReaders => Some(&plain_readers::LOAD),
            Self::RemappedFiles => Some(&remapped_files::LOAD),
            Self::LargeMappings => Some(&large_mappings::LOAD),
            Self::LongWrites => Some(&long_writes::LOAD),
            Self::BusyParents => Some(&busy_parents::LOAD),
            Self::RunningPrograms => Some(&running_programs::LOAD),
            Self::ModificationTimes => Some(&modification_times::LOAD),
            _ => None,
        }
    }

    fn as_load(self) -> &'static Load {
        self.load().expect("every other topic has an arm of its own")
    }

    pub fn loads() -> impl Iterator<Item = Self> {
        Self::ALL.into_iter().filter(|topic| topic.load().is_some())
    }

    pub fn name(self) -> &'static str {
        self.directory().trim_start_matches("/check-")
    }

    pub fn directory(self) -> &'static str {
        match self {
            Self::Names => "/check-names",
            Self::LargeListings => "/check-large-listings",
            Self::RenameCycles => "/check-rename-cycles",
            Self::Documents => "/check-documents",
            Self::Logs => "/check-logs",
            Self::Locks => "/check-locks",
            Self::TruncateXattr => "/check-truncate-xattr",
            Self::RangeLocks => "/check-range-locks",
            Self::Permissions => "/check-permissions",
            Self::ReplacedNames => "/check-replaced-names",
            Self::BlockingLocks => "/check-blocking-locks",
            Self::LiveWriters => "/check-live-writers",
            Self::OneMountThreads => "/check-one-mount-threads",
            Self::DisjointWrites => "/check-disjoint-writes",
            Self::OverlappingWrites => "/check-overlapping-writes",
            Self::CachedReaders => "/check-cached-readers",
            Self::PlainReaders => "/check-plain-readers",
            Self::RemappedFiles => "/check-remapped-files",
            Self::LargeMappings => "/check-large-mappings",
            Self::LongWrites => "/check-long-writes",
            Self::BusyParents => "/check-busy-parents",
            Self::RunningPrograms => "/check-running-programs",
            Self::ModificationTimes => "/check-modification-times",
        }
    }

    /// The topic and the subject that a path lies in.
    pub fn of(path: &str) -> Option<(Self, &str)> {
        let end = path.match_indices('/').nth(2).map_or(path.len(), |(at, _)| at);
        let (directory, _) = path[..end].rsplit_once('/')?;
        let topic = Self::ALL.into_iter().find(|topic| topic.directory() == directory)?;
        Some((topic, &path[..end]))
    }

    /// Makes what the actors expect to find. False if that failed, or was there already.
    pub fn set_up(self, actor: &Actor) -> bool {
        let own: &[Op] = &match self {
            Self::LargeListings => large_listings::furniture(),
            Self::Locks => locks::furniture(),
            Self::RangeLocks => range_locks::furniture(),
            Self::ReplacedNames => replaced_names::furniture(),
            Self::BlockingLocks => blocking_locks::furniture(),
            _ => Vec::new(),
        };
        let make = async |op: &Op| actor.door.perform(op).await;
        actor.runtime.block_on(async {
            let mut is_made =
                make(&Op::Mkdir { path: self.directory().into() }).await.error.is_none();
            let (first, rest) = own.split_at(own.len().min(1));
            for step in std::iter::once(first).chain(rest.chunks(200)) {
                let made = futures_util::future::join_all(step.iter().map(make)).await;
                is_made &= made.iter().all(|seen| seen.error.is_none());
            }
            is_made
        })
    }

    /// What each thread of an actor does.
    pub fn parts(self) -> &'static [fn(&mut Player)] {
        match self {
            Self::Names => &[names::play_small, names::play_striped],
            Self::LargeListings => &[large_listings::play],
            Self::RenameCycles => &[rename_cycles::play],
            Self::Documents => &[documents::write, documents::read, documents::write_slowly],
            Self::Logs => &[logs::play],
            Self::Locks => &[locks::play],
            Self::TruncateXattr => &[truncate_xattr::change, truncate_xattr::read],
            Self::RangeLocks => &[range_locks::play],
            Self::Permissions => &[permissions::keep, permissions::knock, permissions::knock],
            Self::ReplacedNames => {
                &[replaced_names::swap, replaced_names::frequent, replaced_names::frequent]
            }
            Self::BlockingLocks => &[
                |player| blocking_locks::Lock::Process.play(player),
                |player| blocking_locks::Lock::Flock.play(player),
                |player| blocking_locks::Lock::Flock.play(player),
                |player| blocking_locks::Lock::OpenFile.play(player),
                |player| blocking_locks::Lock::OpenFile.play(player),
            ],
            Self::LiveWriters => &[
                |player| live_writers::LOGS.write(player),
                |player| live_writers::LOGS.read(player),
                |player| live_writers::SHELF.write(player),
                |player| live_writers::SHELF.read(player),
                |player| live_writers::NOTES.write(player),
                |player| live_writers::NOTES.read(player),
                |player| live_writers::NEWS.write(player),
                |player| live_writers::NEWS.read(player),
                |player| live_writers::DRAFTS.write(player),
                |player| live_writers::DRAFTS.read(player),
            ],
            Self::OneMountThreads => &[
                one_mount_threads::play,
                one_mount_threads::play,
                one_mount_threads::play,
                one_mount_threads::play,
                one_mount_threads::force_commits,
            ],
            Self::DisjointWrites => &[
                |player| disjoint_writes::SHREDS.play(player),
                |player| disjoint_writes::RECORDS.play(player),
                |player| disjoint_writes::PAGES.play(player),
                |player| disjoint_writes::ORPHAN.play(player),
            ],
            Self::OverlappingWrites => &[overlapping_writes::play],
            Self::CachedReaders => &[overlapping_writes::play_cached],
            _ => self.as_load().parts,
        }
    }

    /// The calls that read all of a subject back at the end.
    pub fn audit(self, subject: &str) -> Vec<Action> {
        let path = subject.to_owned();
        match self {
            Self::Names => names::audit(subject),
            Self::LargeListings => vec![large_listings::survey()],
            Self::RenameCycles => vec![Action::Walk { path }],
            Self::Documents | Self::Logs => vec![Action::Inspect { path }],
            Self::Locks => vec![Action::Hold { path }],
            Self::TruncateXattr => truncate_xattr::audit(subject),
            Self::RangeLocks => range_locks::audit(),
            Self::Permissions | Self::ReplacedNames => vec![Action::Name(Op::Stat { path })],
            Self::BlockingLocks => vec![Action::Tally { path, counter: 0 }],
            Self::LiveWriters => vec![Action::Inspect { path: format!("{path}/0") }],
            Self::OneMountThreads => one_mount_threads::audit(subject),
            Self::DisjointWrites => disjoint_writes::audit(subject),
            Self::OverlappingWrites | Self::CachedReaders => overlapping_writes::audit(subject),
            _ => (self.as_load().audit)(subject),
        }
    }

    /// The errors that are answers here, and not failures.
    pub fn refusals(self) -> &'static [&'static str] {
        match self {
            Self::Names => names::REFUSALS,
            Self::RenameCycles => rename_cycles::REFUSALS,
            Self::LargeListings
            | Self::Documents
            | Self::Logs
            | Self::TruncateXattr
            | Self::LiveWriters => &["ENOENT"],
            Self::OneMountThreads
            | Self::DisjointWrites
            | Self::OverlappingWrites
            | Self::CachedReaders => &["ENOENT"],
            Self::Locks | Self::RangeLocks => &["EAGAIN"],
            Self::Permissions => &["ENOENT", "EACCES"],
            Self::ReplacedNames => &["ENOTEMPTY"],
            Self::BlockingLocks => &[],
            _ => self.as_load().refusals,
        }
    }

    pub fn judge(self, subject: &Subject, verdict: &mut Verdict) {
        // A walk goes on to paths that move, and the other two judge every absence themselves.
        if !matches!(self, Self::RenameCycles | Self::Names | Self::Documents) {
            subject.judge_absences(verdict);
        }
        match self {
            Self::Names => names::judge(subject, verdict),
            Self::LargeListings => large_listings::judge(subject, verdict),
            Self::RenameCycles => rename_cycles::judge(subject, verdict),
            Self::Documents => documents::judge(subject, verdict),
            Self::Logs => logs::judge(subject, verdict),
            Self::Locks => locks::judge(subject, verdict),
            Self::TruncateXattr => truncate_xattr::judge(subject, verdict),
            Self::RangeLocks | Self::BlockingLocks => range_locks::judge(subject, verdict),
            Self::Permissions => permissions::judge(subject, verdict),
            Self::ReplacedNames => replaced_names::judge(subject, verdict),
            Self::LiveWriters => live_writers::judge(subject, verdict),
            Self::OneMountThreads => one_mount_threads::judge(subject, verdict),
            Self::DisjointWrites => disjoint_writes::judge(subject, verdict),
            Self::OverlappingWrites | Self::CachedReaders => {
                overlapping_writes::judge(subject, verdict)
            }
            _ => (self.as_load().judge)(subject, verdict),
        }
    }
}

/// The first step to end of those that the longest order found by a search leaves out.
fn first_unexplained<'a, M: Model>(
    steps: &'a [Operation<M>],
    search: &LinearizationInfo<M>,
) -> Option<&'a M::Op> {
    let longest = search.partial_linearizations.iter().flatten().max_by_key(|order| order.len())?;
    let left_out = steps.iter().enumerate().filter(|(index, _)| !longest.contains(index));
    left_out.min_by_key(|(_, step)| step.return_time).map(|(_, step)| &step.op)
}
