//! Asks for the rest of a path along with its first name.
//!
//! After a pause every lease has lapsed, and a walk would take a round trip for each name. A kernel does
//! not even tell the next name before it has the last. This only fills the cache, so a wrong guess
//! gives no wrong answer.

use futures_util::future::{join_all, ready};
use shoal_proto::meta::Intent;
use shoal_proto::timeouts::SHORT_LEASE;
use shoal_proto::{Access, Caller, Errno, FileId, Name};
use tokio::time::timeout;

use super::Question;
use crate::Client;

impl Client {
    /// For a lookup of `name` that is about to be sent. Asks for the names that followed it last time.
    pub(super) fn ask_beyond(&self, caller: &Caller, dir: FileId, name: &Name) {
        let steps = self.peek(|cache, now| {
            let (subdir, asked) = (cache.hints.trail.subdir(dir, name)?, cache.locate(dir, name).0);
            Some(cache.guess_walk(now, subdir, asked))
        });
        self.guess(caller, steps.into_iter().flatten().filter(|(_, name)| name.is_some()));
    }

    /// A kernel asks for a directory's mode before it looks a name up there. Any lookup brings the mode, so
    /// this asks for the names that followed last time, or waits for the first if that is under way.
    pub(super) async fn access_ahead(&self, caller: &Caller, dir: FileId) -> Option<Access> {
        let (name, steps) = self.peek(|cache, now| {
            let trail = &cache.hints.trail;
            let name = trail.next(dir).filter(|_| !cache.hints.stripes(dir).is_split())?.clone();
            let subdir = trail.subdir(dir, &name)?;
            Some((name, cache.guess_walk(now, subdir, dir.shard())))
        })?;
        self.guess(caller, steps.into_iter());
        // The name may be in doubt for long, which the directory is not. A later answer brings no lease.
        let first = Question::Name(dir, name, Intent::Walk);
        timeout(SHORT_LEASE, self.ask_once(caller, &first)).await.ok()?;
        self.peek(|cache, now| cache.access(now, dir))
    }

    fn guess(&self, caller: &Caller, steps: impl Iterator<Item = (FileId, Option<Name>)>) {
        let mut steps = Vec::from_iter(steps);
        if steps.is_empty() {
            return;
        }
        let (client, caller) = (self.clone(), caller.clone());
        self.0.runtime.spawn(async move {
            // The walk may have overtaken this task.
            steps.retain(|(dir, name)| {
                !client.peek(|cache, now| cache.knows_step(now, *dir, name.as_ref()))
            });
            let guesses = Vec::from_iter(steps.into_iter().map(|(dir, name)| match name {
                Some(name) => Question::Name(dir, name, Intent::Walk),
                None => Question::Inode(dir.shard(), dir, Intent::Walk),
            }));
            join_all(guesses.iter().map(|guess| client.ask_once(&caller, guess))).await;
        });
    }

    /// Sends `question` unless it is under way.
    async fn ask_once(&self, caller: &Caller, question: &Question) {
        let (key, ask) =
            ((caller.clone(), question.clone()), self.ask(caller, question, Vec::new()));
        let give_up = || Some(Err(Errno::WouldBlock));
        let _only_for_the_cache = self.0.questions.share(key, give_up, ready(()), ask).await;
    }
}
