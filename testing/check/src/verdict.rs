//! The promises, and the judging of a history against them.

use std::collections::BTreeMap;
use std::fmt;

use rayon::prelude::*;
use serde::Serialize;

use shoal_proto::timeouts::{EVICTION_TIMEOUT, SESSION_LEASE};

use crate::clock::{Nanos, SECOND, nanos, seconds};
use crate::history::{Disturbance, Excuse, History, Record};
use crate::topic::{Subject, Topic};

const LONGEST_STALL: Nanos = 60 * SECOND;
/// How a call may end on a client that is killed, or evicted. Any other error is a wrong answer there too.
const CUT_SHORT: [&str; 6] = ["unknown", "EIO", "ETIMEDOUT", "ESTALE", "ENOTCONN", "ECONNABORTED"];
/// How many breaches of one promise are told in full.
const TOLD: usize = 8;
const TOLD_CHARACTERS: usize = 700;

/// `testing/README.md` gives the words of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// What was acknowledged survives.
    Durable,
    /// One order of all calls explains every answer about names. A lost or repeated change of a
    /// name shows here too.
    Linearizable,
    /// After fsync or close, whoever opens the file reads those bytes.
    CloseToOpen,
    /// So does whoever opens or stats it before that. Only a client that does not write it may pass
    /// over a writer, and only over one that is silent for the deadline.
    LiveWriter,
    /// Descriptors that are open for writing share a file as they would on one machine.
    SharedFile,
    /// To the threads of one mount, a file that no other client changes is as a local one.
    OneMount,
    /// A read through any descriptor sees all that was synced or closed before it began.
    FreshReads,
    /// A mapping shows the writes that are due to it, and what is stored through it is kept.
    Mappings,
    /// A write of any length shows whole or not at all.
    WholeWrites,
    /// Opening a program to write, or truncating it, gives `ETXTBSY` just while some client runs it.
    RunningPrograms,
    /// A file's modification time is that of its last write, and every commit of bytes changes it.
    ModificationTimes,
    ExactlyOnce,
    /// An evicted client's unflushed writes leave no trace.
    DroppedWhole,
    FileLocks,
    /// A user is let in, or kept out, by the modes and owners that have been acknowledged.
    Permissions,
    /// A fault elsewhere costs a client time, 60 s at most, and no error.
    Available,
    /// Servers stay up, and the cluster returns to health by itself.
    Heals,
    /// Load alone has nobody taken for dead: no leader, no server and no client.
    Calm,
    /// fsck finds no dangling name, no missing object and in the end no orphan.
    Tidy,
    /// A level comes on only when all servers can read it, and none that cannot takes part after that.
    Upgrades,
    /// A limit of a few seconds. Only a measured time can break it, and never an answer.
    Prompt,
    /// The scenario did not bring about what it is there to test.
    Exercised,
}

/// Which promises a history breaks, and how much it put them to the test.
#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    /// Empty if every promise was kept.
    pub broken: BTreeMap<Promise, Breaches>,
    /// What was done and checked.
    pub counts: BTreeMap<String, u64>,
    pub faults: BTreeMap<String, u64>,
    pub seconds: BTreeMap<String, f64>,
}

#[derive(Debug, Default, Serialize)]
pub struct Breaches {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Verdict {
    pub fn count(&mut self, what: &str, more: u64) {
        *self.counts.entry(what.into()).or_default() += more;
    }

    pub fn count_faults(&mut self, disturbances: &[Disturbance]) {
        self.faults.clear();
        for disturbance in disturbances {
            *self.faults.entry(disturbance.what.clone()).or_default() += 1;
        }
    }

    /// Keeps the longest of the times given under one name.
    pub fn time(&mut self, what: &str, seconds: f64) {
        let longest = self.seconds.entry(what.into()).or_default();
        *longest = longest.max(seconds);
    }

    pub fn broken(&mut self, promise: Promise, how: String) {
        tracing::warn!(?promise, "{how}");
        self.add(promise, Breaches { count: 1, examples: vec![how] });
    }

    pub fn contradicted<'a>(
        &mut self,
        promise: Promise,
        why: &str,
        evidence: impl IntoIterator<Item = &'a Record>,
    ) {
        assert_ne!(promise, Promise::Prompt, "a wrong answer is not a late one");
        let mut how = why.to_owned();
        for record in evidence {
            let record = serde_json::to_string(record).expect("a record has a JSON form");
            how += &format!("\n      {record:.TOLD_CHARACTERS$}");
        }
        self.add(promise, Breaches { count: 1, examples: vec![how] });
    }

    fn add(&mut self, promise: Promise, more: Breaches) {
        let breaches = self.broken.entry(promise).or_default();
        breaches.count += more.count;
        breaches.examples.extend(more.examples);
        breaches.examples.truncate(TOLD);
    }

    pub fn merge(mut self, other: Self) -> Self {
        other.broken.into_iter().for_each(|(promise, breaches)| self.add(promise, breaches));
        other.counts.into_iter().for_each(|(what, count)| self.count(&what, count));
        other.seconds.into_iter().for_each(|(what, seconds)| self.time(&what, seconds));
        self
    }

    /// Judges a history that ends with its audit.
    pub fn on(history: &History) -> Self {
        let judge = |(topic, subject): (Topic, Subject)| {
            let mut verdict = Self::default();
            topic.judge(&subject, &mut verdict);
            subject.records.iter().for_each(|record| verdict.judge_service(topic, record, history));
            verdict
                .count(&format!("calls on {topic:?}").to_lowercase(), subject.records.len() as u64);
            verdict
        };
        let mut verdict =
            history.subjects().into_par_iter().map(judge).reduce(Self::default, Self::merge);
        verdict.count_faults(&history.disturbances);
        verdict.judge_coverage(history);
        verdict
    }

    /// A history that is empty, or that nobody here can judge, or in which all calls of a topic were
    /// refused, contradicts nothing. It must not pass for that.
    fn judge_coverage(&mut self, history: &History) {
        let mut has_succeeded = BTreeMap::new();
        for record in &history.records {
            match Topic::of(record.action.path()) {
                Some((topic, _)) => *has_succeeded.entry(topic).or_default() |= record.is_ok(),
                None => self.contradicted(Promise::Exercised, "no topic judges this", [record]),
            }
        }
        if has_succeeded.is_empty() {
            self.broken(Promise::Exercised, "there is no call to judge".into());
        }
        for (topic, _) in has_succeeded.iter().filter(|(_, any): &(_, &bool)| !**any) {
            self.broken(Promise::Exercised, format!("no call on {topic:?} succeeded"));
        }
    }

    /// Whether a call was answered, and in time.
    fn judge_service(&mut self, topic: Topic, record: &Record, history: &History) {
        let (own, end) = (Excuse::Client(record.client), history.given_up(record));
        let stall = |(from, to): (Nanos, Nanos)| {
            let faults = history.excusing(own).chain(history.excusing(Excuse::Outage));
            let excused: Nanos =
                faults.map(|it| (it.end.min(to) - it.start.max(from)).max(0)).sum();
            to - from - excused
        };
        // A save or a dictation is many calls, and none of them spans the return of one of its writes.
        let marks = record.outcome.written.iter().copied();
        let spans = [record.start].into_iter().chain(marks.clone()).zip(marks.chain([end]));
        let stall = spans.map(stall).max().unwrap_or(0) - nanos(record.action.idles());
        if stall > SECOND {
            self.count("calls that stalled over 1 s", 1);
        }
        if stall > SECOND / 10 {
            self.time("longest stall", seconds(stall));
        }
        if stall > LONGEST_STALL {
            self.contradicted(Promise::Available, "stalled over 60 s", [record]);
        }

        let result = &*record.outcome.result;
        if record.is_ok() || topic.refusals().contains(&result) {
            return;
        }
        if CUT_SHORT.contains(&result) && history.is_excused(record, own) {
            self.count("calls failed or cut short on a struck client", 1);
        } else if result == "EIO" && history.follows_an_excused_loss(record) {
            self.count("calls on a descriptor that had lost its writes", 1);
        } else if result == "EIO" && history.may_have_awaited_an_evicted_writer(record) {
            self.count("syncs that told of another writer's eviction", 1);
        } else if result == "ENOSPC" && history.is_excused(record, Excuse::NoSpace) {
            self.count("calls refused by a full disk", 1);
        } else {
            self.contradicted(Promise::Available, "an error that no fault excuses", [record]);
        }
    }
}

impl History {
    /// A descriptor that has lost writes with its own client's session gives `EIO` until it is closed, however late.
    fn follows_an_excused_loss(&self, record: &Record) -> bool {
        let descriptor = |it: &Record| Some((it.client, it.action.descriptor()?));
        let Some(own) = descriptor(record) else { return false };
        let is_earlier = |it: &&Record| descriptor(it) == Some(own) && it.end <= record.start;
        let earlier = || self.records.iter().filter(is_earlier);
        let syncs = earlier().filter(|it| it.action.syncs() && it.is_ok());
        let synced = syncs.map(|it| it.start).max();
        let has_unsynced = |by: Nanos| {
            earlier().any(|it| it.action.writes() && Some(it.start) > synced && it.start <= by)
        };
        earlier().any(|it| {
            it.outcome.result == "EIO"
                && self.is_excused(it, Excuse::Client(it.client))
                && has_unsynced(it.start)
        })
    }

    /// Each failed sync of a descriptor takes a fault of its own, of a client that had made or written the file.
    /// A session outlasts a fault's start by its lease, and a killed client's by up to two evictions' time.
    fn may_have_awaited_an_evicted_writer(&self, record: &Record) -> bool {
        let on_file = || self.records.iter().filter(|it| it.action.path() == record.action.path());
        // A file's creator gets its write lock.
        let made_by =
            on_file().filter(|it| it.action.opens_shared_file()).map(Record::acknowledged).min();
        let may_create = |it: &Record| it.action.opens_shared_file() && Some(it.start) <= made_by;
        let descriptor = |it: &Record| Some((it.client, it.action.descriptor()?));
        let has_failed_before = |it: &&Record| {
            descriptor(it).is_some_and(|it| Some(it) == descriptor(record))
                && it.action.syncs()
                && it.outcome.result == "EIO"
                && it.start < record.start
                && !self.is_excused(it, Excuse::Client(it.client))
        };
        let failures = Vec::from_iter(on_file().filter(has_failed_before).map(|it| it.start));
        let first = failures.iter().copied().min().unwrap_or(record.start);
        let span =
            first - 2 * nanos(EVICTION_TIMEOUT)..self.given_up(record) - nanos(SESSION_LEASE);
        let is_lost_write = |fault: &Disturbance, other: &Record| {
            other.client != record.client
                && fault.excuse == Excuse::Client(other.client)
                && other.start < self.given_up(record)
                && (other.action.writes() || may_create(other))
                && fault.meets(&(span.start.max(other.start)..span.end))
        };
        let losses =
            self.disturbances.iter().filter(|fault| on_file().any(|it| is_lost_write(fault, it)));
        record.action.syncs() && failures.len() < losses.count()
    }

    pub fn subjects(&self) -> Vec<(Topic, Subject<'_>)> {
        let mut subjects = BTreeMap::<_, Vec<_>>::new();
        for record in &self.records {
            if let Some(subject) = Topic::of(record.action.path()) {
                subjects.entry(subject).or_default().push(record);
            }
        }
        let subject = |((topic, path), records)| (topic, Subject { path, records, history: self });
        subjects.into_iter().map(subject).collect()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (what, count) in self.faults.iter().chain(&self.counts) {
            writeln!(f, "{count:>10}  {what}")?;
        }
        for (what, seconds) in &self.seconds {
            writeln!(f, "{seconds:>8.2} s  {what}")?;
        }
        for (promise, Breaches { count, examples }) in &self.broken {
            writeln!(f, "BROKEN, {count} times: {promise:?}")?;
            examples.iter().try_for_each(|how| writeln!(f, "  - {how}"))?;
        }
        let faults: u64 = self.faults.values().sum();
        writeln!(f, "{faults} faults, {} promises broken", self.broken.len())
    }
}

#[cfg(test)]
mod tests;
