//! The workloads, each with the check of its own record. Every topic has a directory, and each
//! name in it is a *subject* that is judged by itself.

mod crowd;
pub mod diaries;
mod documents;
pub mod gates;
mod knots;
mod locks;
mod logs;
mod names;
pub mod quilts;
pub mod slates;
mod stumps;
pub mod swaps;
pub mod tallies;
mod turns;

use porcupine_rs::{LinearizationInfo, Model, Operation};
use serde::{Deserialize, Serialize};
use shoal_bench::op::Op;

use crate::action::Action;
use crate::actor::{Actor, OUTSIDER, Player};
use crate::history::{History, Record};
use crate::verdict::Verdict;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    /// All clients fight over a few names.
    Names,
    /// Files move within a directory too large for one page of a listing.
    Crowd,
    /// Directories move into each other.
    Knots,
    /// Each file has one writer and many readers.
    Documents,
    /// All clients append to one file.
    Logs,
    /// All clients want one `flock`.
    Locks,
    /// Each file has one owner, who truncates it and sets its extended attributes.
    Stumps,
    /// All clients raise counters under range locks.
    Tallies,
    /// A user tries to get past modes and owners that change.
    Gates,
    /// All clients use names that are replaced and exchanged.
    Swaps,
    /// All clients wait for locks on counters.
    Turns,
    /// Each file is read while its writer has it open.
    Diaries,
    /// Each file is worked on by several threads of one mount.
    Slates,
    /// Each file is written by all clients at once.
    Quilts,
}

/// Which topics are played.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Repertoire {
    Basic,
    /// Also stumps and tallies.
    Wide,
    /// Also gates, swaps and turns, which need mounts that are never struck.
    System,
    /// Also diaries, whose promise does not hold under every fault.
    Unflushed,
    /// Also slates and quilts, which need mounts that are never struck.
    Shared,
}

impl Repertoire {
    pub(crate) fn topics(self) -> impl Iterator<Item = Topic> {
        Topic::ALL.into_iter().filter(move |topic| match topic {
            Topic::Stumps | Topic::Tallies => self == Self::Wide,
            Topic::Gates | Topic::Swaps | Topic::Turns => self == Self::System,
            Topic::Diaries => self == Self::Unflushed,
            Topic::Slates | Topic::Quilts => self == Self::Shared,
            _ => true,
        })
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
}

impl Topic {
    const ALL: [Self; 14] = [
        Self::Names,
        Self::Crowd,
        Self::Knots,
        Self::Documents,
        Self::Logs,
        Self::Locks,
        Self::Stumps,
        Self::Tallies,
        Self::Gates,
        Self::Swaps,
        Self::Turns,
        Self::Diaries,
        Self::Slates,
        Self::Quilts,
    ];

    pub fn directory(self) -> &'static str {
        match self {
            Self::Names => "/check-names",
            Self::Crowd => "/check-crowd",
            Self::Knots => "/check-knots",
            Self::Documents => "/check-documents",
            Self::Logs => "/check-logs",
            Self::Locks => "/check-locks",
            Self::Stumps => "/check-stumps",
            Self::Tallies => "/check-tallies",
            Self::Gates => "/check-gates",
            Self::Swaps => "/check-swaps",
            Self::Turns => "/check-turns",
            Self::Diaries => "/check-diaries",
            Self::Slates => "/check-slates",
            Self::Quilts => "/check-quilts",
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
            Self::Crowd => crowd::furniture(),
            Self::Locks => locks::furniture(),
            Self::Tallies => tallies::furniture(),
            Self::Swaps => swaps::furniture(),
            Self::Turns => turns::furniture(),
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
            Self::Crowd => &[crowd::play],
            Self::Knots => &[knots::play],
            Self::Documents => &[documents::write, documents::read, documents::write_slowly],
            Self::Logs => &[logs::play],
            Self::Locks => &[locks::play],
            Self::Stumps => &[stumps::change, stumps::read],
            Self::Tallies => &[tallies::play],
            Self::Gates => &[gates::keep, gates::knock, gates::knock],
            Self::Swaps => &[swaps::swap, swaps::frequent, swaps::frequent],
            Self::Turns => &[
                |player| turns::Lock::Process.play(player),
                |player| turns::Lock::Flock.play(player),
                |player| turns::Lock::Flock.play(player),
                |player| turns::Lock::OpenFile.play(player),
                |player| turns::Lock::OpenFile.play(player),
            ],
            Self::Diaries => &[
                |player| diaries::LOGS.write(player),
                |player| diaries::LOGS.read(player),
                |player| diaries::SHELF.write(player),
                |player| diaries::SHELF.read(player),
                |player| diaries::NOTES.write(player),
                |player| diaries::NOTES.read(player),
                |player| diaries::NEWS.write(player),
                |player| diaries::NEWS.read(player),
            ],
            Self::Slates => &[slates::play, slates::play, slates::play, slates::play, slates::pry],
            Self::Quilts => &[
                |player| quilts::SHREDS.sew(player),
                |player| quilts::RECORDS.sew(player),
                |player| quilts::PAGES.sew(player),
                |player| quilts::ORPHAN.sew(player),
            ],
        }
    }

    /// The calls that read all of a subject back at the end.
    pub fn audit(self, subject: &str) -> Vec<Action> {
        let path = subject.to_owned();
        match self {
            Self::Names => names::audit(subject),
            Self::Crowd => vec![crowd::survey()],
            Self::Knots => vec![Action::Walk { path }],
            Self::Documents | Self::Logs => vec![Action::Inspect { path }],
            Self::Locks => vec![Action::Hold { path }],
            Self::Stumps => stumps::audit(subject),
            Self::Tallies => tallies::audit(),
            Self::Gates | Self::Swaps => vec![Action::Name(Op::Stat { path })],
            Self::Turns => vec![Action::Tally { path, counter: 0 }],
            Self::Diaries => vec![Action::Inspect { path: format!("{path}/0") }],
            Self::Slates => slates::audit(subject),
            Self::Quilts => quilts::audit(subject),
        }
    }

    /// The errors that are answers here, and not failures.
    pub fn refusals(self) -> &'static [&'static str] {
        match self {
            Self::Names => names::REFUSALS,
            Self::Knots => knots::REFUSALS,
            Self::Crowd | Self::Documents | Self::Logs | Self::Stumps | Self::Diaries => {
                &["ENOENT"]
            }
            Self::Slates | Self::Quilts => &["ENOENT"],
            Self::Locks | Self::Tallies => &["EAGAIN"],
            Self::Gates => &["ENOENT", "EACCES"],
            Self::Swaps => &["ENOTEMPTY"],
            Self::Turns => &[],
        }
    }

    pub fn judge(self, subject: &Subject, verdict: &mut Verdict) {
        match self {
            Self::Names => names::judge(subject, verdict),
            Self::Crowd => crowd::judge(subject, verdict),
            Self::Knots => knots::judge(subject, verdict),
            Self::Documents => documents::judge(subject, verdict),
            Self::Logs => logs::judge(subject, verdict),
            Self::Locks => locks::judge(subject, verdict),
            Self::Stumps => stumps::judge(subject, verdict),
            Self::Tallies | Self::Turns => tallies::judge(subject, verdict),
            Self::Gates => gates::judge(subject, verdict),
            Self::Swaps => swaps::judge(subject, verdict),
            Self::Diaries => diaries::judge(subject, verdict),
            Self::Slates => slates::judge(subject, verdict),
            Self::Quilts => quilts::judge(subject, verdict),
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
