//! The free space, which only the managers can tell.

mod known;

use std::time::Duration;

pub use known::KnownSpace;
use shoal_proto::manager::{self, Capacity, Space};
use shoal_proto::quota::Statistics;
use shoal_proto::{Caller, Errno, FileId};
use tokio::time::{Instant, timeout};

use crate::Client;

/// How long we wait for the managers' answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a refusal is held back for a newer figure. It is time for a round trip, and for no retry.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(100);
/// How often the figure is renewed while files are allocated. An older one refuses nothing.
const RENEWAL_PERIOD: Duration = Duration::from_secs(10);

impl Client {
    /// Within the quota of the project of `file`. `df` must not hang, so it shows the whole file system if a shard
    /// does not answer.
    pub async fn statistics(&self, caller: &Caller, file: FileId) -> Result<Statistics, Errno> {
        let room =
            async { self.project_room(self.directory_access(caller, file).await?.project).await };
        let (space, room) = tokio::join!(self.space(), timeout(ANSWER_TIMEOUT, room));
        let whole = Statistics::new(space?);
        Ok(if let Ok(Ok(Some(room))) = room { whole.within(room) } else { whole })
    }

    /// As last known, if the managers do not answer.
    pub async fn space(&self) -> Result<Capacity, Errno> {
        self.ask_space().await?;
        self.0.space.lock().told.map(|(capacity, _)| capacity).ok_or(Errno::TimedOut)
    }

    /// Asks for the free space in the background, unless that was done lately.
    pub fn renew_space(&self) {
        let (mut known, now) = (self.0.space.lock(), Instant::now());
        if known.next_renewal.is_none_or(|it| it <= now) {
            known.next_renewal = Some(now + RENEWAL_PERIOD);
            let client = self.clone();
            self.0.runtime.spawn(async move { client.ask_space().await });
        }
    }

    /// False if the managers have lately said that fewer `bytes` are free. Work must go on without them, so it
    /// goes by their last word. Deleted files that are kept would give way.
    pub(crate) async fn may_have_space(&self, bytes: u64) -> bool {
        let is_short = |data: Space| data.total_bytes > 0 && data.free_bytes < bytes;
        let refusal = || self.0.space.lock().told.filter(|(capacity, _)| is_short(capacity.data));
        self.renew_space();
        if refusal().is_some() {
            let _or_the_last_word_stands = timeout(CONFIRMATION_TIMEOUT, self.ask_space()).await;
        }
        let Some((Capacity { data, .. }, told_at)) = refusal() else { return true };
        told_at.elapsed() > RENEWAL_PERIOD
            || bytes < data.total_bytes && self.session().has_room_in_trash().await
    }

    /// Keeps the managers' answer, if they give one.
    async fn ask_space(&self) -> Result<(), Errno> {
        let session = self.session_state().await?.session.clone();
        let answer = session.ask_proxy(ANSWER_TIMEOUT, &manager::Request::Space).await;
        if let Ok(manager::Answer::Space(capacity)) = answer {
            self.0.space.lock().told = Some((capacity, Instant::now()));
        }
        Ok(())
    }
}
