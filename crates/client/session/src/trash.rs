//! Asks whether deleted files that are kept could make room for a write.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use shoal_proto::meta::{Query, Refusal};
use shoal_proto::pool::PoolName;
use shoal_proto::timeouts::INSPECTION_TIMEOUT;
use shoal_proto::{Caller, Errno, ShardId};
use tokio::time::timeout;

use crate::Session;

impl Session {
    /// Whether deleted files take room that a write could get.
    pub async fn has_room_in_trash(&self) -> bool {
        self.ask_about_trash(Query::RoomInTrash { is_refused: false }).await
    }

    /// Tells the shards that a write to `pool` is refused. True if deleted files are giving way.
    pub async fn ask_for_room(&self, pool: PoolName) -> bool {
        self.ask_about_trash(Query::RoomInPool(pool)).await
    }

    /// One shard's answer usually does, which spares the others a whole job's questions.
    /// A shard that is silent may keep files too.
    async fn ask_about_trash(&self, query: Query) -> bool {
        let map = self.map();
        let shards = map.shards.len() as u64;
        if shards == 0 {
            return false;
        }
        let ask = |turn: u64| {
            let shard = ShardId(((self.id().0 + turn) % shards) as u16);
            let outcome = self.query(shard, Caller::root(), Vec::new(), query.clone());
            async move { timeout(INSPECTION_TIMEOUT, outcome).await.map(|it| it.result) }
        };
        let mut is_any_silent = false;
        for turns in [0..1, 1..shards] {
            let mut answers = FuturesUnordered::from_iter(turns.map(ask));
            while let Some(answer) = answers.next().await {
                match answer {
                    Ok(Ok(_)) => return true,
                    Ok(Err(Refusal::Errno(Errno::Unsupported))) => return false,
                    Ok(Err(_)) => {}
                    Err(_) => is_any_silent = true,
                }
            }
        }
        is_any_silent
    }
}
