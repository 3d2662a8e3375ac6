//! Drops the fragments of positions that have moved away.
//!
//! The map alone never deletes anything: each fragment is dropped on its new owner's word that it
//! has it. If more servers were away than repair could do without, their return loses nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use shoal_erasure::Failure;
use shoal_proto::data::PlacementGroupId;
use shoal_proto::level::Level;
use shoal_proto::object::{Cursor, Refusal, Request};
use tokio::time::sleep;

use crate::pace::Chore;
use crate::server::Server;
use crate::store::{Page, keys_of};

const PAUSE: Duration = Duration::from_millis(250);
const BATCH_PARTS: usize = 1024;

pub async fn run(server: &Server) {
    loop {
        sleep(PAUSE).await;
        for ((group, position), _) in server.strays() {
            if let Err(error) = hand_over(server, group, position).await {
                tracing::debug!(?group, position, %error, "the handover will be tried again");
            }
        }
    }
}

async fn hand_over(server: &Server, id: PlacementGroupId, position: u8) -> Result<(), Failure> {
    let Some(map) = server.map() else { return Ok(()) };
    let Some(group) = map.groups.get(id) else { return Ok(()) };
    let is_other = |&owner: &_| owner != server.me && map.is_up(owner);
    let Some(heir) = group.owner(position).filter(is_other) else { return Ok(()) };
    let owner = server.peers.at(&map, heir);

    let mut after = None;
    loop {
        let Page { mut parts, next } = server.store.list(keys_of(id, after), BATCH_PARTS).await?;
        parts.retain(|part| part.position() == position);
        let mut safe: BTreeSet<_> = parts.iter().copied().map(Cursor::from).collect();
        for part in owner.list(&Request::Lacking { epoch: group.epoch, parts }).await?.0 {
            if let Ok(fragment) = server.read_for(Chore::Repair, part).await {
                owner.put(None, part, fragment).await?;
            } else {
                // What is left of it stays, until the owner has rebuilt it or its file is gone.
                safe.remove(&Cursor::from(part));
                server.duties.lock().doubt([part.into()]);
            }
        }
        if map.has_level(Level::FOUR) {
            server.heirs.note(heir, &map.nodes[&heir].name).await.or(Err(Refusal::Io))?;
        }
        // The position may have come back here, and the other be about to drop its copies.
        let is_still_stray = || {
            let is_same = server.duties.lock().group_epoch(id) == Some(group.epoch);
            is_same.then_some(()).ok_or(Refusal::Unsure)
        };
        server.store.delete(safe.into_iter().collect(), is_still_stray).await?;
        if next.is_none() {
            return Ok(());
        }
        after = next;
    }
}
