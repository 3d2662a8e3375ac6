//! Sessions whose kernel has pages of a file that is open to write, and answers from them without asking.
//!
//! A writer's sync announces its version, and waits until they have caught up. But a client that stands still
//! cannot stop its kernel, so it is passed over after one lease. Every write lock tells if there are such
//! sessions, since a new one has all others recalled. Nothing here is logged: each mapper speaks twice a lease,
//! and a new leader listens for one.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use shoal_locks::Purpose;
use shoal_proto::lock::{Recall, WHOLE_FILE};
use shoal_proto::meta::{Answer, Change, FromShard};
use shoal_proto::timeouts::{EVICTION_TIMEOUT, LEASE, RENEWAL_PERIOD};
use shoal_proto::{Attr, Errno, FileId, SessionId, Time};

use crate::Output;
use crate::leader::Turn;
use crate::query::{Answering, Reader};
use crate::waits::{Event, OpId};

const MOST_MAPPERS: usize = 1 << 20;
const MOST_CHANGES: usize = 4096;
/// More than these are told as one.
const MOST_RANGES: usize = 256;

#[derive(Default)]
pub struct Mappers {
    all: BTreeMap<(FileId, SessionId), Mapper>,
    /// Until then the last leader may have known of more.
    pub known_from: Time,
    sweep_at: Time,
    /// The latest to files with mappers, by the version that each has made.
    changes: BTreeMap<(FileId, u64), Changed>,
    /// Their keys, oldest first.
    order: VecDeque<(FileId, u64)>,
}

struct Changed {
    writer: SessionId,
    bytes: Vec<Range<u64>>,
}

#[derive(Default)]
struct Mapper {
    seen: u64,
    /// The latest version that has been announced.
    due: u64,
    heard_at: Time,
    /// The write locks from before it came are gone.
    is_known: bool,
}

impl Mappers {
    pub fn new(known_from: Time) -> Self {
        Self { known_from, ..Self::default() }
    }

    pub fn is_surely_empty(&self, now: Time) -> bool {
        self.known_from <= now && self.all.is_empty()
    }

    pub fn has_other(&self, file: FileId, session: SessionId) -> bool {
        self.all.range(of_file(file)).any(|(key, _)| key.1 != session)
    }

    /// `attr` is its outcome.
    pub fn note_change(&mut self, writer: SessionId, change: &Change, attr: &Attr) {
        // One that is passed over as it compares its pages would have to compare them again, and so for ever.
        let is_noted = self.changes.contains_key(&(attr.file, attr.version.wrapping_sub(1)));
        if !is_noted && self.all.range(of_file(attr.file)).next().is_none() {
            return;
        }
        let bytes = match change {
            Change::SetAttr { set, .. } => Vec::from_iter(set.size.map(|it| it..WHOLE_FILE.end)),
            Change::Commit { commit, .. } if commit.writes() => {
                let extents = commit.extents.iter().map(|it| it.offset..it.end());
                extents.chain(commit.holes.iter().cloned()).collect()
            }
            // A compaction. One without extents may have made no version.
            Change::Commit { commit, .. } if !commit.extents.is_empty() => Vec::new(),
            _ => return,
        };
        self.changes.insert((attr.file, attr.version), Changed { writer, bytes: join(bytes) });
        self.order.push_back((attr.file, attr.version));
        if self.order.len() > MOST_CHANGES {
            self.order.pop_front().map(|oldest| self.changes.remove(&oldest));
        }
    }

    /// The bytes in which the others have changed these versions. `None` unless we know of each.
    pub fn changes(
        &self,
        asker: SessionId,
        file: FileId,
        versions: Range<u64>,
    ) -> Option<Vec<Range<u64>>> {
        let mut all = Vec::new();
        for version in versions {
            let Changed { writer, bytes } = self.changes.get(&(file, version + 1))?;
            all.extend(bytes.iter().filter(|_| *writer != asker).cloned());
        }
        Some(join(all))
    }

    pub fn pass_time(&mut self, now: Time) {
        if self.sweep_at <= now {
            self.all.retain(|_, it| now < it.heard_at + EVICTION_TIMEOUT);
            self.sweep_at = now + EVICTION_TIMEOUT;
        }
    }
}

impl Turn<'_, '_> {
    pub fn note_mapper(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        file: FileId,
        seen: u64,
    ) -> Answering {
        let key @ (_, session) = (file, reader.asker.session);
        let inode = self.view().inode(file).ok_or(Errno::Stale)?;
        let all = &mut self.leader.mappers.all;
        if all.len() >= MOST_MAPPERS && !all.contains_key(&key) {
            return Err(Errno::NoLocks.into());
        }
        let mapper = all.entry(key).or_default();
        (mapper.seen, mapper.heard_at) = (seen, self.cx.now);
        self.cx.outputs.extend((seen < mapper.due).then(|| call(session, file)));
        self.leader.waits.signal(Event::CaughtUp(file, session));
        if !mapper.is_known {
            self.await_writes(id, reader, &inode, WHOLE_FILE, Purpose::Inquire(&[]))?;
            self.leader.mappers.all.entry(key).and_modify(|it| it.is_known = true);
        }
        Ok(Answer::Done)
    }

    pub fn forget_mapper(&mut self, file: FileId, session: SessionId) -> Answer {
        self.leader.mappers.all.remove(&(file, session));
        self.leader.waits.signal(Event::CaughtUp(file, session));
        Answer::Done
    }

    /// For a request of `writer`'s, which has `arrived` then.
    pub fn announce(
        &mut self,
        id: OpId,
        (writer, arrived): (SessionId, Time),
        file: FileId,
        version: u64,
        waited_ms: u16,
    ) -> Answering {
        let known_from = self.leader.mappers.known_from;
        if self.cx.now < known_from {
            return Err(self.block_until(id, known_from).into());
        }
        let arrived = arrived.max(known_from);
        // Who is a lease late already is waited for only until the writer's whole call has taken one.
        let soonest = arrived + LEASE.saturating_sub(Duration::from_millis(waited_ms.into()));
        let (mut behind, mut slowest) = (Vec::new(), None);
        for (&(_, session), mapper) in self.leader.mappers.all.range_mut(of_file(file)) {
            if session != writer && mapper.seen < version {
                // One that has been called already is called again as it answers.
                self.cx.outputs.extend((mapper.due <= mapper.seen).then(|| call(session, file)));
                mapper.due = mapper.due.max(version);
                behind.push(session);
                let late = mapper.heard_at + RENEWAL_PERIOD + LEASE;
                slowest = slowest.max(Some((late.clamp(soonest, arrived + LEASE), session)));
            }
        }
        if let Some((deadline, session)) = slowest.filter(|it| self.cx.now < it.0) {
            self.block_until(id, deadline);
            return Err(self.block_on(id, Event::CaughtUp(file, session)).into());
        }
        if !behind.is_empty() {
            // Or each of their other files would cost its writer a lease too.
            self.leader.mappers.all.retain(|(_, session), it| {
                arrived <= it.heard_at || behind.binary_search(session).is_err()
            });
        }
        behind.into_iter().for_each(|session| _ = self.forget_mapper(file, session));
        Ok(self
            .leader
            .mappers
            .has_other(file, writer)
            .then_some(Answer::Done)
            .ok_or(Errno::NotFound)?)
    }
}

/// Few, in order and none empty, that cover them all.
fn join(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.retain(|it| !it.is_empty());
    ranges.sort_by_key(|it| it.start);
    ranges.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        if touches {
            last.end = last.end.max(next.end);
        }
        touches
    });
    if ranges.len() > MOST_RANGES {
        ranges[0].end = ranges[ranges.len() - 1].end;
        ranges.truncate(1);
    }
    ranges.shrink_to_fit();
    ranges
}

fn of_file(file: FileId) -> RangeInclusive<(FileId, SessionId)> {
    (file, SessionId(0))..=(file, SessionId(u64::MAX))
}

fn call(session: SessionId, file: FileId) -> Output {
    Output::Client(session, FromShard::Recall(Recall::Pages(file)))
}
