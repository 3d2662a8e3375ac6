//! Makes writers wait for *mappers*: sessions whose kernel has pages of the file that programs can store into.
//!
//! Invariant: a write returns only when every other mapper has dropped the pages that it changed, or has
//! been fenced. A store shows only as a difference from its page, so one into an old page could be lost.
//!
//! A new mapper has all write locks recalled, and each later grant tells of it. The writer then commits each
//! write and announces its version, which the mappers acknowledge. The shard calls them at every commit, so one
//! that nobody announces, as after a recall or by a writer that then dies, reaches them too.

mod changes;

use std::collections::BTreeMap;

pub use changes::ChangedRanges;
use shoal_namespace::FileUse;
use shoal_proto::lock::{Recall, UseMode};
use shoal_proto::meta::{Answer, FromShard};
use shoal_proto::timeouts::RESEND_PERIOD;
use shoal_proto::{FileId, HashMap, SessionId, Time};

use crate::Output;
use crate::leader::Turn;
use crate::query::Answering;
use crate::waits::{Event, OpId};

/// How far the mappers have come. A new leader asks each again.
#[derive(Default)]
pub struct Mappers {
    acknowledged: HashMap<(FileId, SessionId), u64>,
    /// The latest announced version of each mapper that has yet to acknowledge it.
    due: BTreeMap<(FileId, SessionId), Due>,
    sweep_at: Time,
}

struct Due {
    version: u64,
    since: Time,
}

impl Turn<'_, '_> {
    /// Whether a session other than `writer`, if there is one, maps the file.
    pub fn has_mappers(&self, file: FileId, writer: Option<SessionId>) -> bool {
        self.namespace.uses().sessions(file, UseMode::Map).any(|it| Some(it) != writer)
    }

    /// Waits until the mappers other than `writer` have acknowledged `version`. Meanwhile `blocker` names one.
    pub fn announce(
        &mut self,
        id: OpId,
        blocker: &mut Option<SessionId>,
        writer: SessionId,
        (file, version): (FileId, u64),
    ) -> Answering {
        *blocker = self.call_mappers(writer, file, version);
        match *blocker {
            Some(mapper) => Err(self.block_on(id, Event::CaughtUp(file, mapper)).into()),
            None => Ok(Answer::HasMappers(self.has_mappers(file, Some(writer)))),
        }
    }

    /// Has the mappers other than `writer` catch up with `version`. Returns one that has yet to.
    pub fn call_mappers(
        &mut self,
        writer: SessionId,
        file: FileId,
        version: u64,
    ) -> Option<SessionId> {
        let Mappers { acknowledged, due, .. } = &mut self.leader.mappers;
        let is_behind = |it: &_| acknowledged.get(&(file, *it)).copied().unwrap_or(0) < version;
        let others = self.namespace.uses().sessions(file, UseMode::Map).filter(|it| *it != writer);
        let mut behind = None;
        for mapper in others.filter(is_behind) {
            let due = due.entry((file, mapper)).or_insert_with(|| {
                self.cx.outputs.push(invalidation(mapper, file));
                Due { version, since: self.cx.now }
            });
            due.version = due.version.max(version);
            behind = Some(mapper);
        }
        behind
    }

    pub fn on_acknowledgement(&mut self, session: SessionId, file: FileId, version: u64) -> Answer {
        let (Mappers { acknowledged, due, .. }, key) = (&mut self.leader.mappers, (file, session));
        let is_news = acknowledged.get(&key) < Some(&version);
        if is_news && self.namespace.uses().contains(FileUse { file, mode: UseMode::Map, session })
        {
            acknowledged.insert(key, version);
            self.leader.waits.signal(Event::CaughtUp(file, session));
            match due.get_mut(&key) {
                Some(later) if version < later.version => {
                    later.since = self.cx.now;
                    self.cx.outputs.push(invalidation(session, file));
                }
                _ => drop(due.remove(&key)),
            }
        }
        Answer::Done
    }

    pub fn on_uses_ended(&mut self, ended: Vec<FileUse>) {
        for FileUse { file, session, .. } in ended.into_iter().filter(|it| it.mode == UseMode::Map)
        {
            self.leader.mappers.acknowledged.remove(&(file, session));
            self.leader.mappers.due.remove(&(file, session));
            self.leader.waits.signal(Event::CaughtUp(file, session));
        }
    }

    /// The probes count a mapper's silence as a writer's, so the shard can evict it if the managers cannot.
    pub fn repeat_invalidations(&mut self) {
        let (mappers, now) = (&mut self.leader.mappers, self.cx.now);
        if now < mappers.sweep_at {
            return;
        }
        mappers.sweep_at = now + RESEND_PERIOD;
        let late = mappers.due.iter().filter(|(_, due)| due.since + RESEND_PERIOD <= now);
        for (file, mapper) in Vec::from_iter(late.map(|(key, _)| *key)) {
            self.cx.outputs.push(invalidation(mapper, file));
            self.probe(mapper);
        }
    }
}

fn invalidation(mapper: SessionId, file: FileId) -> Output {
    Output::Client(mapper, FromShard::Recall(Recall::Pages(file)))
}
