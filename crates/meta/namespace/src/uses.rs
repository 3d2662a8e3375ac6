//! Which sessions map or run which files, so that a new leader knows whom a writer must wait for.
//!
//! A use's generation is the number of the request that began it. Only a later request of the same
//! session ends the use, so an end that is delayed cannot end the next use. A beginning that is delayed can
//! log a use that is over. The session ends such a use when it is next asked about the file.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shoal_proto::lock::UseMode;
use shoal_proto::map::Fences;
use shoal_proto::{FileId, RequestSeq, SessionId};
use shoal_state_machine::{Read, Store};

use crate::tables::USES;

/// How many rows of fenced sessions one log entry deletes. A whole job's sessions may end at once.
const DELETED_AT_ONCE: usize = 4096;

/// One session's use of one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileUse {
    pub file: FileId,
    pub mode: UseMode,
    pub session: SessionId,
}

/// Requests of some sessions, all to begin or all to end the same kind of use.
#[derive(Debug, Serialize, Deserialize)]
pub struct UseRequests {
    pub file: FileId,
    pub mode: UseMode,
    pub requests: Vec<(SessionId, RequestSeq)>,
}

impl UseRequests {
    fn into_uses(self) -> impl Iterator<Item = (FileUse, RequestSeq)> {
        let Self { file, mode, requests } = self;
        requests.into_iter().map(move |(session, seq)| (FileUse { file, mode, session }, seq))
    }
}

/// The table `USES`, in memory: every open to write looks here.
#[derive(Default)]
pub struct Uses {
    /// With the generation of each.
    live: BTreeMap<FileUse, RequestSeq>,
    /// The rows of fenced sessions. These follow from the store, so all replicas delete the same rows with
    /// the same entry.
    fenced: BTreeSet<FileUse>,
}

impl Uses {
    pub(crate) fn load(store: &dyn Read, fences: &Fences) -> Self {
        let mut uses = Self { live: USES.all(store, &()).into_iter().collect(), ..Self::default() };
        uses.fence(fences);
        uses
    }

    /// In order. None of them has been fenced.
    pub fn sessions(&self, file: FileId, mode: UseMode) -> impl Iterator<Item = SessionId> {
        let bound = |session| FileUse { file, mode, session: SessionId(session) };
        self.live.range(bound(0)..=bound(u64::MAX)).map(|(it, _)| it.session)
    }

    pub fn contains(&self, file_use: FileUse) -> bool {
        self.live.contains_key(&file_use)
    }

    pub fn count(&self) -> usize {
        self.live.len()
    }

    pub(crate) fn begin(&mut self, store: &mut dyn Store, fences: &Fences, requests: UseRequests) {
        for (new, seq) in requests.into_uses() {
            if !fences.has_ended(new.session) && self.live.get(&new) < Some(&seq) {
                self.live.insert(new, seq);
                USES.put(store, &new, &(new, seq));
            }
        }
    }

    /// Returns the uses that have ended.
    pub(crate) fn end(&mut self, store: &mut dyn Store, requests: UseRequests) -> Vec<FileUse> {
        let mut ended = Vec::new();
        for (old, seq) in requests.into_uses() {
            if self.live.get(&old).is_some_and(|generation| *generation < seq) {
                self.live.remove(&old);
                USES.delete(store, &old);
                ended.push(old);
            }
        }
        ended
    }

    /// Returns the uses that have ended.
    pub(crate) fn fence(&mut self, fences: &Fences) -> Vec<FileUse> {
        let ended = self.live.extract_if(.., |it, _| fences.has_ended(it.session));
        let ended = Vec::from_iter(ended.map(|(it, _)| it));
        self.fenced.extend(&ended);
        ended
    }

    /// Deletes some of the rows of fenced sessions.
    pub(crate) fn delete_fenced(&mut self, store: &mut dyn Store) {
        for old in std::iter::from_fn(|| self.fenced.pop_first()).take(DELETED_AT_ONCE) {
            USES.delete(store, &old);
        }
    }
}
