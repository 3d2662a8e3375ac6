//! Asks whether deleted files that are kept could make room for a write.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use shoal_proto::level::Level;
use shoal_proto::meta::{Query, Refusal};
use shoal_proto::timeouts::INSPECTION_TIMEOUT;
use shoal_proto::{Caller, Errno, ShardId};
use tokio::time::timeout;

use crate::Session;

impl Session {
    /// See [`Query::RoomInTrash`]. One shard's answer usually does, which spares the others a whole job's questions.
    /// A shard that is silent may keep files too.
    pub async fn has_room_in_trash(&self, is_refused: bool) -> bool {
        let (map, query) = (self.map(), Query::RoomInTrash { is_refused });
        let shards = map.shards.len() as u64;
        if !map.has_level(Level::FOUR) || shards == 0 {
            return false;
        }
        let ask = |turn: u64| {
            let shard = ShardId(((self.id().0 + turn) % shards) as u16);
            let outcome = self.query(shard, Caller::root(), Vec::new(), query.clone());
            async move { timeout(INSPECTION_TIMEOUT, outcome).await.map(|it| it.result) }
        };
        // Below level 5 no shard tells the others of a refusal.
        let first = if is_refused && !map.has_level(Level::FIVE) { shards } else { 1 };
        let mut is_any_silent = false;
        for turns in [0..first, first..shards] {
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
