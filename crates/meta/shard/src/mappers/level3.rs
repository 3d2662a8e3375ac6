//! Mappers that are not in the log: mounts of release 0.3, and all mounts until level 4 is active.
//!
//! Each speaks twice a lease, and a new leader listens for one lease. A writer passes a silent one over after
//! a lease, so such a mapper can lose a store. This module goes when level 3 is no longer served.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use shoal_locks::Purpose;
use shoal_proto::lock::WHOLE_FILE;
use shoal_proto::meta::Answer;
use shoal_proto::timeouts::{EVICTION_TIMEOUT, LEASE, RENEWAL_PERIOD};
use shoal_proto::{Errno, FileId, SessionId, Time};

use super::invalidation;
use crate::leader::{Blocked, Turn};
use crate::query::{Answering, Reader};
use crate::waits::{Event, OpId};

const MOST_MAPPERS: usize = 1 << 20;

#[derive(Default)]
pub struct UnloggedMappers {
    all: BTreeMap<(FileId, SessionId), Mapper>,
    /// Until then the last leader may have known of more.
    pub known_from: Time,
    sweep_at: Time,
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

impl UnloggedMappers {
    pub fn new(known_from: Time) -> Self {
        Self { known_from, ..Self::default() }
    }

    pub fn is_surely_empty(&self, now: Time) -> bool {
        self.known_from <= now && self.all.is_empty()
    }

    pub fn sessions(&self, file: FileId) -> impl Iterator<Item = SessionId> {
        self.all.range(of_file(file)).map(|((_, session), _)| *session)
    }

    pub fn pass_time(&mut self, now: Time) {
        if self.sweep_at <= now {
            self.all.retain(|_, it| now < it.heard_at + EVICTION_TIMEOUT);
            self.sweep_at = now + EVICTION_TIMEOUT;
        }
    }
}

impl Turn<'_, '_> {
    pub fn note_unlogged_mapper(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        file: FileId,
        seen: u64,
    ) -> Answering {
        let key @ (_, session) = (file, reader.asker.session);
        let inode = self.view().inode(file).ok_or(Errno::Stale)?;
        let all = &mut self.leader.unlogged_mappers.all;
        if all.len() >= MOST_MAPPERS && !all.contains_key(&key) {
            return Err(Errno::NoLocks.into());
        }
        let mapper = all.entry(key).or_default();
        (mapper.seen, mapper.heard_at) = (seen, self.cx.now);
        self.cx.outputs.extend((seen < mapper.due).then(|| invalidation(session, file)));
        self.leader.waits.signal(Event::CaughtUp(file, session));
        if !mapper.is_known {
            self.await_writes(id, reader, &inode, WHOLE_FILE, Purpose::Inquire(&[]))?;
            self.leader.unlogged_mappers.all.entry(key).and_modify(|it| it.is_known = true);
        }
        Ok(Answer::Done)
    }

    pub fn forget_unlogged_mapper(&mut self, file: FileId, session: SessionId) -> Answer {
        self.leader.unlogged_mappers.all.remove(&(file, session));
        self.leader.waits.signal(Event::CaughtUp(file, session));
        Answer::Done
    }

    /// For a request of `writer`'s, which has `arrived` then.
    pub fn announce_to_unlogged(
        &mut self,
        id: OpId,
        (writer, arrived): (SessionId, Time),
        (file, version): (FileId, u64),
        waited_ms: u16,
    ) -> Result<(), Blocked> {
        let known_from = self.leader.unlogged_mappers.known_from;
        if self.cx.now < known_from {
            return Err(self.block_until(id, known_from));
        }
        let arrived = arrived.max(known_from);
        // Who is a lease late already is waited for only until the writer's whole call has taken one.
        let soonest = arrived + LEASE.saturating_sub(Duration::from_millis(waited_ms.into()));
        let (mut behind, mut slowest) = (Vec::new(), None);
        for (&(_, session), mapper) in self.leader.unlogged_mappers.all.range_mut(of_file(file)) {
            if session != writer && mapper.seen < version {
                // One that has been called already is called again as it answers.
                self.cx
                    .outputs
                    .extend((mapper.due <= mapper.seen).then(|| invalidation(session, file)));
                mapper.due = mapper.due.max(version);
                behind.push(session);
                let late = mapper.heard_at + RENEWAL_PERIOD + LEASE;
                slowest = slowest.max(Some((late.clamp(soonest, arrived + LEASE), session)));
            }
        }
        if let Some((deadline, session)) = slowest.filter(|it| self.cx.now < it.0) {
            self.block_until(id, deadline);
            return Err(self.block_on(id, Event::CaughtUp(file, session)));
        }
        if !behind.is_empty() {
            // Or each of their other files would cost its writer a lease too.
            self.leader.unlogged_mappers.all.retain(|(_, session), it| {
                arrived <= it.heard_at || behind.binary_search(session).is_err()
            });
        }
        behind.into_iter().for_each(|session| _ = self.forget_unlogged_mapper(file, session));
        Ok(())
    }
}

fn of_file(file: FileId) -> RangeInclusive<(FileId, SessionId)> {
    (file, SessionId(0))..=(file, SessionId(u64::MAX))
}
