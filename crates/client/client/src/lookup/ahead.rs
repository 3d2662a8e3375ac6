//! Asks for the rest of a path along with its first name.
//!
//! After a pause every lease has lapsed, and a walk would take a round trip for each name. A kernel does
//! not even tell the next name before it has the last. This only fills the cache, so nobody waits for a
//! wrong guess.

use futures_util::future::{join_all, ready};
use shoal_proto::meta::Intent;
use shoal_proto::{Caller, Errno};

use super::Question;
use crate::Client;

impl Client {
    /// Asks what followed `question` in the last walk, as far as the cache cannot answer that.
    pub(super) fn ask_ahead(&self, caller: &Caller, question: &Question) {
        let guesses = self.peek(|cache, now| {
            let steps = match *question {
                Question::Name(dir, ref name, _) => cache.hints.trail.after(dir, name),
                // A kernel asks for a directory's mode before it looks a name up there.
                Question::Inode(_, dir, Intent::Walk) if cache.access(now, dir).is_none() => {
                    cache.hints.trail.from(dir)
                }
                Question::Inode(..) => Vec::new(),
            };
            let unknown =
                steps.into_iter().filter_map(|(dir, name)| match name {
                    Some(name) => (cache.lookup(now, dir, &name).is_none())
                        .then_some(Question::Name(dir, name, Intent::Walk)),
                    None => (cache.access(now, dir).is_none()).then_some(Question::Inode(
                        dir.shard(),
                        dir,
                        Intent::Walk,
                    )),
                });
            Vec::from_iter(unknown)
        });
        if guesses.is_empty() {
            return;
        }
        let (client, caller) = (self.clone(), caller.clone());
        self.0.runtime.spawn(async move {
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
