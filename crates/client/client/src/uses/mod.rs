//! The files that this client maps or runs, which their shards log.
//!
//! All of the client's holds on a file in one mode share one use. A shard orders the beginnings and ends of
//! a use by the numbers of their requests. So each is sent with the table locked.

mod mapping;
mod openers;
mod program;
mod table;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
pub use mapping::{Acknowledger, MappingHold};
pub use program::RunHold;
use shoal_proto::meta::{Query, Refusal};
use shoal_proto::{Caller, Errno, FileId};
use shoal_session::Session;
pub use table::Uses;
use table::{Beginning, HoldId, Key, Use};

use crate::Client;
use crate::request::errno;

/// Keeps a use going until it is dropped.
struct Hold {
    client: Client,
    key: Key,
    id: HoldId,
}

impl Hold {
    /// Sends nothing. `begin` makes the use if the client has none.
    fn new(client: &Client, key: Key, version: u64, begin: impl FnOnce() -> Use) -> Self {
        let mut uses = client.0.uses.0.lock();
        let file_use = uses.entry(key).or_insert_with(begin);
        file_use.last_hold.0 += 1;
        let id = file_use.last_hold;
        file_use.holds.send_modify(|holds| _ = holds.insert(id, version));
        Self { client: client.clone(), key, id }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.client.update_use(self.key, |it| it.holds.send_modify(|all| _ = all.remove(&self.id)));
    }
}

impl Client {
    /// Returns once the shard has logged the use for the present session.
    async fn log_use(&self, key @ (file, mode): Key) -> Result<(), Errno> {
        loop {
            let session = self.session_state().await?.session.clone();
            let beginning = self.update_use(key, |Use { beginning, .. }| {
                let has_failed = |it: &Beginning| it.peek().is_some_and(Result::is_err);
                beginning.take_if(|(sender, it)| *sender < session.id() || has_failed(it));
                let begin = || send(&session, file, Query::BeginUse { file, mode }).shared();
                beginning.get_or_insert_with(|| (session.id(), begin())).1.clone()
            });
            match beginning.ok_or(Errno::BadHandle)?.await {
                Err(Refusal::Evicted) => {}
                outcome => return outcome.map_err(errno),
            }
        }
    }

    /// Acts on a use, if the client has it, and then ends it if nothing keeps it.
    fn update_use<T>(&self, key: Key, act: impl FnOnce(&mut Use) -> T) -> Option<T> {
        let mut uses = self.0.uses.0.lock();
        let file_use = uses.get_mut(&key)?;
        let outcome = act(file_use);
        if !file_use.lingers && file_use.holds.borrow().is_empty() {
            uses.remove(&key);
            let _seen_through = self.send_end(key);
        }
        Some(outcome)
    }

    /// For when a shard asks about a use. The end of that may have been lost, or overtaken by its beginning.
    pub(crate) fn disown_if_unused(&self, key: Key) {
        let uses = self.0.uses.0.lock();
        if !uses.contains_key(&key) {
            let _seen_through = self.send_end(key);
        }
    }

    fn send_end(&self, (file, mode): Key) -> BoxFuture<'static, Result<(), Refusal>> {
        let (session, _runtime) = (self.session(), self.0.runtime.enter());
        send(&session, file, Query::EndUse { file, mode })
    }
}

/// Sends at once, and repeats the request whatever becomes of the future.
fn send(session: &Session, file: FileId, query: Query) -> BoxFuture<'static, Result<(), Refusal>> {
    let outcome = session.query(file.shard(), Caller::root(), Vec::new(), query);
    outcome.map(|outcome| outcome.result.map(drop)).boxed()
}
