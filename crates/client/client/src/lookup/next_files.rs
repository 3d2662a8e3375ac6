//! Fetches files that a program has not yet asked for. This moves no access time, and makes no writer commit.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use shoal_proto::lock::Releases;
use shoal_proto::meta::{Found, Intent, Query};
use shoal_proto::{Caller, Errno, FileId, Kind, Name};

use crate::Client;
use crate::request::unpack;

impl Client {
    /// Brings what a `stat` or an open to read needs of these files into the cache, some time after this has
    /// returned. The requests leave together.
    pub fn fetch_next(&self, caller: &Caller, dir: FileId, mut names: Vec<Name>, next_use: Intent) {
        names.retain(|name| match self.peek(|cache, now| cache.lookup(now, dir, name)) {
            Some(Found { entry: Some(it), .. }) => {
                it.kind == Kind::File && self.is_worth_fetching(it.file, next_use)
            }
            found => found.is_none(),
        });
        if names.is_empty() {
            return;
        }
        let (client, caller) = (self.clone(), caller.clone());
        self.0.runtime.spawn(async move {
            let outcomes =
                join_all(names.iter().map(|name| client.fetch_file(&caller, dir, name, next_use)))
                    .await;
            let absent = names.iter().zip(outcomes).filter(|it| it.1 == Err(Errno::NotFound));
            client.release_names(dir, absent.map(|it| it.0));
        });
    }

    /// Whether `next_use` of `file` would need no request.
    pub fn is_ready(&self, file: FileId, next_use: Intent) -> bool {
        self.peek(|cache, now| cache.inode(now, file.shard(), file)?.answer(next_use)).is_some()
    }

    /// A shard must hear of each open of a file with an old access time, so it lends none ahead.
    fn is_worth_fetching(&self, file: FileId, next_use: Intent) -> bool {
        let is_old = || {
            self.cached_stat(file).is_some_and(|it| it.has_old_atime(self.session().env().wall()))
        };
        !self.is_ready(file, next_use) && !is_old()
    }

    async fn fetch_file(
        &self,
        caller: &Caller,
        dir: FileId,
        name: &Name,
        next_use: Intent,
    ) -> Result<(), Errno> {
        let intent = match next_use {
            Intent::Open(_) => Intent::Preview { is_stat: false },
            _ => Intent::Walk,
        };
        let look_up = |shard| {
            let (name, silent) = (name.clone(), Vec::new());
            self.try_query(
                shard,
                caller,
                Query::Lookup { dir, name, intent, with_siblings: false, silent },
            )
        };
        let answer = match self.find_cached(caller, dir, name) {
            Some(answer) => answer,
            None => self.at_stripe(dir, name, look_up).await,
        };
        let found = unpack!(answer?, Found(found) => found)?;
        let entry = found.entry.ok_or(Errno::NotFound)?;
        if entry.kind == Kind::File && found.node.is_none() {
            let query = Query::Inode { file: entry.file, intent, silent: Vec::new() };
            self.query(entry.file.shard(), caller, query).await?;
        }
        Ok(())
    }

    /// Guesses beyond the end of a series have locked the very names that its writer will create next.
    fn release_names<'a>(&self, dir: FileId, names: impl Iterator<Item = &'a Name>) {
        let session_state = self.current();
        session_state.with_cache(|cache, _| {
            let give_up = |name| {
                let (shard, key) = cache.locate(dir, name);
                cache.give_up(shard, key).then_some(shard)
            };
            for shard in BTreeSet::from_iter(names.filter_map(give_up)) {
                session_state
                    .session
                    .release(shard, Releases::CacheLocks(cache.take_releases(shard)));
            }
        });
    }
}
