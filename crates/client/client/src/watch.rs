//! Tells a client of a change that it must pass on before it is asked, as a kernel asks nothing for `getcwd`.
//!
//! An alert comes after its change. So a watcher finds what is new, and the change waits for it: for a lease
//! if the watcher is silent or [stalled](Client::is_stalled), and else for as long as it is looking.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shoal_proto::meta::Query;
use shoal_proto::timeouts::{LEASE, RENEWAL_NOTICE, RENEWAL_PERIOD, STUCK_CLIENT_LIMIT};
use shoal_proto::{Caller, FileId};
use tokio::time::{Instant, sleep, timeout};

use crate::Client;

/// How often a watcher looks without an alert. None comes from a client that dies just after its `chown`.
pub const LOOK_PERIOD: Duration = Duration::from_secs(5);
const FIRST_PAUSE: Duration = Duration::from_millis(2);

impl Client {
    /// For how long the oldest call has had no answer.
    pub fn longest_wait(&self) -> Duration {
        self.current().longest_wait()
    }

    /// Whether a call may keep its kernel's locks for long. Nobody is then made to wait for a watcher that needs
    /// them, since the call may wait for that mover: two nodes can each move a directory that the other watches.
    pub fn is_stalled(&self) -> bool {
        self.current().is_stalled()
    }

    /// How many of the present session's changes have had their answer.
    pub fn changes_answered(&self) -> u64 {
        self.current().changes_answered.load(Relaxed)
    }

    /// Runs `look` at once, and then before each [`Self::alert`] about `file` returns, or another client's
    /// move or removal of that directory. It never ends, and keeps a lease alive. A file has one watcher at a time.
    pub async fn watch<F: Future<Output = ()>>(&self, file: FileId, look: impl Fn() -> F) {
        loop {
            let Ok(state) = self.session_state().await else {
                sleep(LEASE).await;
                continue;
            };
            let (mut recalls, mut due) = (state.watchers.join(file), Instant::now());
            let is_watching = || state.use_cache(|cache, now| cache.is_watching(now, file));
            let ask = || async {
                let (root, query) = (Caller::root(), Query::Watch(file));
                let _seen_below = state.query(file.shard(), &root, query).await;
            };
            // A look may outlast the shard's leader, and the next leader must know whom to wait for.
            let stay_known = || async {
                loop {
                    sleep(RENEWAL_NOTICE).await;
                    if !is_watching() {
                        ask().await;
                    }
                }
            };
            let look = || async {
                tokio::select! {
                    biased;
                    () = look() => {}
                    () = stay_known() => {}
                }
            };
            let mut backoff = FIRST_PAUSE;
            while !state.session.is_ended() {
                let is_new = !is_watching();
                if is_new {
                    ask().await;
                }
                // A shard alerts a session that owes it an answer, but tells it of no lock. That is mostly
                // for a moment. Otherwise this is a poll.
                let pause;
                (pause, backoff) = match is_watching() {
                    true => (RENEWAL_NOTICE, FIRST_PAUSE),
                    false => (backoff, RENEWAL_PERIOD.min(backoff * 3)),
                };
                if is_new || Instant::now() >= due {
                    due = Instant::now() + LOOK_PERIOD;
                    look().await;
                }
                if let Ok(recall) = timeout(pause, recalls.recv()).await {
                    let Some(recall) = recall else { return };
                    look().await;
                    state.with_cache(|cache, _| cache.answer_later(file.shard(), recall));
                    backoff = FIRST_PAUSE;
                }
            }
        }
    }

    /// For one who has just given `file` a new owner. That stands, whether or not this works.
    pub async fn alert(&self, file: FileId) {
        let _seen_later = timeout(STUCK_CLIENT_LIMIT, self.await_watchers(file)).await;
    }

    /// Returns once each sound watcher of `file` has looked again. Unlike the wait within a move or removal, this one
    /// outlasts a failover.
    pub async fn await_watchers(&self, file: FileId) {
        let _seen_later = self.query(file.shard(), &Caller::root(), Query::Alert(file)).await;
    }
}
