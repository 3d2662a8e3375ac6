//! Drops the fragments of positions that have moved away.
//!
//! The map alone never deletes anything: each fragment is dropped on its new owner's word that it
//! has it. If more servers were away than repair could do without, their return loses nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryFutureExt;
use shoal_erasure::Failure;
use shoal_proto::data::{Fragment, PlacementGroupId};
use shoal_proto::object::{Cursor, Part, Refusal, Request};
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
        server.heirs.note(heir, &map.nodes[&heir].name).await.or(Err(Refusal::Io))?;
        drop_strays(server, id, group.epoch, safe.into_iter().collect()).await?;
        if next.is_none() {
            return Ok(());
        }
        after = next;
    }
}

/// Gives the owner the good blocks of a damaged stray that the owner has not rebuilt. A later call drops the stray,
/// once it has read those blocks back from the owner.
pub async fn hand_over_remnant(server: &Server, part: Part) -> Result<(), Failure> {
    let Some(map) = server.map() else { return Ok(()) };
    let Some(group) = map.groups.get(part.group()) else { return Ok(()) };
    let heir = group.owner(part.position()).filter(|&it| it != server.me && map.is_up(it));
    let owner = server.peers.at(&map, heir.ok_or(Refusal::Unsure)?);
    // The owner refuses this unless it knows that it is the owner.
    owner.list(&Request::Lacking { epoch: group.epoch, parts: vec![part] }).await?;
    // A block that this disk will not read may be a good one.
    let unknown = |refusal| if refusal == Refusal::Unsure { Refusal::Io } else { refusal };
    let read = |block| server.store.get(part, block).map_err(unknown).err_into();
    let mut left = good_blocks(part, read).await?;
    let mut theirs = good_blocks(part, |block| owner.get(None, part, block)).await?;
    if left.keys().all(|block| theirs.contains_key(block)) {
        return drop_strays(server, part.group(), group.epoch, vec![part.into()]).await;
    }
    left.append(&mut theirs);
    owner.put(None, part, shoal_erasure::remnant(&part.object, part.index, &left)).await
}

async fn drop_strays(
    server: &Server,
    group: PlacementGroupId,
    epoch: u64,
    strays: Vec<Cursor>,
) -> Result<(), Failure> {
    // The position may have come back here, and the other be about to drop its copies.
    let are_still_strays = || {
        let is_same = server.duties.lock().group_epoch(group) == Some(epoch);
        is_same.then_some(()).ok_or(Refusal::Unsure)
    };
    Ok(server.store.delete(strays, are_still_strays).await?)
}

async fn good_blocks<F: Future<Output = Result<Fragment, Failure>>>(
    part: Part,
    read: impl Fn(Range<u32>) -> F,
) -> Result<BTreeMap<u32, Bytes>, Failure> {
    let mut good = BTreeMap::new();
    for block in 0..part.object.blocks() {
        match read(block..block + 1).await {
            Ok(read) => _ = good.insert(block, read.bytes),
            Err(Failure::Refused(Refusal::Corrupt)) => {}
            Err(Failure::Refused(Refusal::Missing | Refusal::Unsure)) => break,
            Err(failure) => return Err(failure),
        }
    }
    Ok(good)
}
