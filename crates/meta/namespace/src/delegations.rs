//! Which sessions decide their own locks on which files.
//!
//! Invariant: no other session has a lock or a delegation that conflicts with the strongest lock that a delegation
//! covers. All of a file's delegations are of one family, so an exclusive one is the only one. `file_locks` keeps
//! that, and ends a delegation with its session's locks. A creator's is [in its inode](crate::Writers::delegate) instead.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shoal_proto::lock::{Delegation, Generation, HeldLock};
use shoal_proto::{FileId, SessionId};
use shoal_state_machine::{Read, Store};

use crate::tables::DELEGATIONS;

/// One session's delegation of one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegate {
    pub file: FileId,
    pub session: SessionId,
    pub delegation: Delegation,
}

/// The table `DELEGATIONS`, in memory.
#[derive(Default)]
pub struct Delegations {
    by_file: BTreeMap<(FileId, SessionId), Delegation>,
    by_session: BTreeSet<(SessionId, FileId)>,
}

impl Delegations {
    pub(crate) fn load(store: &dyn Read) -> Self {
        let mut all = Self::default();
        DELEGATIONS.all(store, &()).into_iter().for_each(|it| all.index(it));
        all
    }

    pub fn count(&self) -> usize {
        self.by_file.len()
    }

    pub fn get(&self, file: FileId, session: SessionId) -> Option<Delegation> {
        self.by_file.get(&(file, session)).copied()
    }

    /// In order, from this one on.
    pub fn starting_at(&self, first: (FileId, SessionId)) -> impl Iterator<Item = Delegate> {
        let all = self.by_file.range(first..);
        all.map(|(&(file, session), &delegation)| Delegate { file, session, delegation })
    }

    /// The others that may have a lock which stands in the way of this one.
    pub fn rivals(
        &self,
        file: FileId,
        HeldLock { session, lock }: HeldLock,
    ) -> impl Iterator<Item = Delegate> {
        // All of a file's delegations are alike, so a shared lock looks at one of a job's thousands.
        self.of_others(file, session).take_while(move |it| {
            it.delegation.family == lock.family && it.delegation.mode().conflicts_with(lock.mode)
        })
    }

    /// Whether other sessions' delegations leave room for `new`.
    pub(crate) fn admit(&self, new: Delegate) -> bool {
        self.of_others(new.file, new.session).next().is_none_or(
            |Delegate { delegation, .. }| {
                delegation.family == new.delegation.family
                    && !delegation.mode().conflicts_with(new.delegation.mode())
            },
        )
    }

    fn of_others(&self, file: FileId, session: SessionId) -> impl Iterator<Item = Delegate> {
        let all = self.starting_at((file, SessionId(0))).take_while(move |it| it.file == file);
        all.filter(move |it| it.session != session)
    }

    pub fn has_any_of(&self, session: SessionId) -> bool {
        self.first_from(session).is_some_and(|(it, _)| it == session)
    }

    /// The first of this session's, or else of a later one's.
    pub(crate) fn first_from(&self, session: SessionId) -> Option<(SessionId, FileId)> {
        self.by_session.range((session, FileId(0))..).next().copied()
    }

    pub(crate) fn grant(&mut self, store: &mut dyn Store, new: Delegate) {
        DELEGATIONS.put(store, &(new.file, new.session), &new);
        self.index(new);
    }

    /// The delegation that a return up to `generation` ends.
    pub(crate) fn ended_by(
        &self,
        file: FileId,
        session: SessionId,
        generation: Generation,
    ) -> Option<Delegation> {
        self.get(file, session).filter(|it| it.generation <= generation)
    }

    pub(crate) fn remove(&mut self, store: &mut dyn Store, file: FileId, session: SessionId) {
        DELEGATIONS.delete(store, &(file, session));
        self.by_file.remove(&(file, session));
        self.by_session.remove(&(session, file));
    }

    fn index(&mut self, Delegate { file, session, delegation }: Delegate) {
        self.by_file.insert((file, session), delegation);
        self.by_session.insert((session, file));
    }
}
