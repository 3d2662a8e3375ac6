//! A place in the cluster's line of those who would move or remove a directory that another client watches.

use std::time::Duration;

use futures_util::future::join_all;
use shoal_client::Client;
use shoal_proto::level::Level;
use shoal_proto::lock::Releases;
use shoal_proto::meta::{Answer, Query};
use shoal_proto::timeouts::{LEASE, STUCK_CLIENT_LIMIT, WATCHER_LIMIT, scale};
use shoal_proto::{Caller, FileId};
use tokio::time::{sleep, timeout};

/// A waiter asks again after this, for each place ahead of it.
const PAUSE: Duration = Duration::from_millis(3);
/// The shard keeps a place for a lease.
const LONGEST_PAUSE: Duration = scale(LEASE, 1, 4);

/// Leaves the line when it is dropped.
pub struct MoveTurn {
    client: Client,
    place: u64,
}

impl MoveTurn {
    /// `None` unless another client watches one of `dirs`.
    pub async fn if_needed(client: &Client, dirs: &[FileId]) -> Option<Self> {
        let is_watched = async |dir: &FileId| {
            let answer =
                client.query(dir.shard(), &Caller::root(), Query::Watched(vec![*dir])).await;
            matches!(answer, Ok(Answer::Files(watched)) if !watched.is_empty())
        };
        (client.map().has_level(Level::SIX)
            && join_all(dirs.iter().map(is_watched)).await.contains(&true))
        .then(|| Self { client: client.clone(), place: client.session().env().random() })
    }

    /// Joins the line, or keeps its place there. Nobody waits for a line whose shard is away.
    pub async fn ahead(&self) -> u32 {
        let (root, query) = (Caller::root(), Query::MoveTurn(self.place));
        match timeout(STUCK_CLIENT_LIMIT, self.client.query(FileId::ROOT.shard(), &root, query))
            .await
        {
            Ok(Ok(Answer::Ahead(ahead))) => ahead,
            _ => 0,
        }
    }

    pub async fn wait(&self) {
        let wait = async {
            while let ahead @ 1.. = self.ahead().await {
                sleep(LONGEST_PAUSE.min(PAUSE * ahead)).await;
            }
        };
        let _or_goes_ahead = timeout(WATCHER_LIMIT, wait).await;
    }

    /// Keeps the turn until the future is dropped. No watcher waits for a client that is stalled, nor does the line.
    pub async fn hold(self) {
        loop {
            sleep(LONGEST_PAUSE).await;
            if self.client.is_stalled() {
                return;
            }
            self.ahead().await;
        }
    }
}

impl Drop for MoveTurn {
    fn drop(&mut self) {
        self.client.session().release(FileId::ROOT.shard(), Releases::MoveTurn(self.place));
    }
}
