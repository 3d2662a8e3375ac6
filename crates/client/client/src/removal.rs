//! Removing whole directories, whose names never come to the client.

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use shoal_proto::level::Level;
use shoal_proto::meta::{Answer, Change, MOST_UNLINKS};
use shoal_proto::{Caller, Errno, FileId, Kind, Name};

use crate::Client;

/// So many requests of a removal by name are under way at once.
const BATCHES_AT_ONCE: usize = 64;

impl Client {
    /// Has every stripe of `dir` unlink its own files, a page at a time, for as long as `may_go_on`.
    ///
    /// It may leave any name, and does not say why: directories, all below level 6, and the rest of a stripe that has
    /// a file which the caller may not unlink. The caller lists what is left, and removes that by name.
    pub async fn drain(&self, caller: &Caller, dir: FileId, may_go_on: impl Fn() -> bool) {
        if !self.map().has_level(Level::SIX) {
            return;
        }
        let drain = async |shard| {
            let mut after = None;
            while may_go_on()
                && let Ok(Answer::More(last)) =
                    self.change(shard, caller, Change::Drain { dir, after: after.take() }).await
            {
                after = Some(last);
            }
        };
        let stripes = self.stripes(caller, dir).await.into_iter().flatten();
        join_all(stripes.filter(|(_, stripe)| stripe.size > 0).map(|(shard, _)| drain(shard)))
            .await;
    }

    /// Removes the directory `name` of `parent`, and all that is below it. It removes what it can, and returns the
    /// first reason for which something stays.
    pub async fn remove_tree(
        &self,
        caller: &Caller,
        parent: FileId,
        name: &Name,
    ) -> Result<(), Errno> {
        let top = self.lookup(caller, parent, name).await?;
        if top.kind != Kind::Directory {
            return Err(Errno::NotDirectory);
        }
        // Each directory is visited twice: to be emptied of its files, and after its subdirectories to go itself.
        let (mut visits, mut outcome) = (vec![(parent, name.clone(), top.file, false)], Ok(()));
        while let Some((parent, name, dir, is_emptied)) = visits.pop() {
            let visited = match self.lookup(caller, parent, &name).await {
                // One that has been moved out of the tree is spared.
                Ok(entry) if entry.file != dir => Err(Errno::Stale),
                Ok(_) if is_emptied => self.remove_dir(caller, parent, &name, Some(dir)).await,
                Ok(_) => {
                    visits.push((parent, name, dir, true));
                    let found = |name, below| visits.push((dir, name, below, false));
                    self.unlink_files(caller, dir, found).await
                }
                Err(errno) => Err(errno),
            };
            outcome = outcome.and(unless_gone(visited));
        }
        outcome
    }

    /// Shows each subdirectory to `found`.
    async fn unlink_files(
        &self,
        caller: &Caller,
        dir: FileId,
        mut found: impl FnMut(Name, FileId),
    ) -> Result<(), Errno> {
        self.drain(caller, dir, || true).await;
        let mut files = Vec::new();
        for listed in self.list_all(caller, dir, false).await? {
            match listed.entry.kind {
                Kind::Directory => found(listed.name, listed.entry.file),
                _ => files.push(listed.name),
            }
        }
        let batches =
            Vec::from_iter(files.chunks(MOST_UNLINKS).map(|it| self.unlink_all(caller, dir, it)));
        let outcomes = stream::iter(batches).buffer_unordered(BATCHES_AT_ONCE).concat().await;
        outcomes.into_iter().try_for_each(unless_gone)
    }
}

/// What another has removed meanwhile is no failure.
fn unless_gone(outcome: Result<(), Errno>) -> Result<(), Errno> {
    if outcome == Err(Errno::NotFound) { Ok(()) } else { outcome }
}
