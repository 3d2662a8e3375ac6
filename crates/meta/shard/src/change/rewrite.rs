//! Gives a session that empties a file what the creator of a new one gets, so that overwriting costs as little.

use shoal_namespace::{Registration, Step};
use shoal_proto::lock::LockKey;
use shoal_proto::meta::{Answer, Rewrite};
use shoal_proto::{Attr, SessionId, mark};
use smallvec::SmallVec;

use crate::leader::Turn;

impl Turn<'_, '_> {
    /// Ranks that all truncate one shared file would each have to recall what the last was given.
    pub(super) fn screen_rewrite(&self, steps: &mut Vec<Step>) {
        let is_shared = |step: &Step| {
            let Step::Register(Registration { file, session, .. }) = *step else { return false };
            self.view().inode(file).is_some_and(|it| self.is_open_to_other_writers(&it, session))
        };
        if steps.iter().any(is_shared) {
            steps.retain(|step| !matches!(step, Step::Register(_)));
        }
    }

    /// For a truncation that has just applied, and still keeps write locks and cache locks from being granted.
    pub(super) fn answer_rewrite(
        &mut self,
        session: SessionId,
        attr: Attr,
        Rewrite { generation, .. }: Rewrite,
    ) -> (Answer, SmallVec<[LockKey; 4]>) {
        let file = attr.file;
        let inode = self.view().inode(file);
        let registration = inode.as_ref().and_then(|it| self.view().registration(it, session));
        let token = registration.filter(|it| it.0 == generation).map(|it| it.1);
        let lock =
            token.and_then(|it| Some((it, self.leader.write_locks.grant_if_alone(file, session)?)));
        let locks = lock.iter().map(|_| LockKey::Inode(file)).collect();
        if lock.is_some() {
            mark!("a truncation took the write lock");
        }
        let has_mappers = self.has_mappers(file, Some(session));
        (Answer::Emptied { attr, lock, has_mappers, delegated: None }, locks)
    }
}
