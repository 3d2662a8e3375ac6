//! Makes missing and damaged fragments again, the most [urgent](crate::urgency) first.
//!
//! Each owner sees to its own, so no work is done twice. It has the other members of the group decode
//! them, so a lost server is rebuilt by all that shared a group with it.

mod rows;
mod sources;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use shoal_proto::NodeId;
use shoal_proto::group::MAX_WIDTH;
use shoal_proto::object::{Cursor, Part, Refusal, Request};
use shoal_proto::timeouts::DOWN_AFTER;
use sources::Sources;
pub use sources::decode_for_owner;
use tokio::time::{Instant, sleep};

use crate::duties::Outcome;
use crate::server::Server;
use crate::urgency::Urgency;

const PAUSE: Duration = Duration::from_millis(100);
const STUCK_PAUSE: Duration = Duration::from_secs(2);
/// Long enough for the map to say that a source which has just died is down.
const RESCUE_PATIENCE: Duration = DOWN_AFTER.saturating_mul(5);
/// What becomes urgent waits for the end of a batch.
const BATCH_PARTS: usize = 512;
const BATCH_BYTES: u32 = 128 << 20;
/// Enough to give every member of a group one to decode.
const REBUILDS_AT_ONCE: usize = MAX_WIDTH;
/// Each holds a whole object in memory.
pub const DECODES_AT_ONCE: usize = 8;

pub async fn run(server: &Server) {
    let wanted = async {
        let mut cursors = Urgency::IN_ORDER.map(|urgency| (urgency, None));
        'next_batch: loop {
            // Urgent work that gets nowhere lets the rest go ahead.
            for (urgency, after) in &mut cursors {
                if see_to(server, next_batch(server, *urgency, after)).await {
                    continue 'next_batch;
                }
            }
            sleep(PAUSE).await;
        }
    };
    let stuck = async {
        loop {
            sleep(STUCK_PAUSE).await;
            let stuck = server.duties.lock().stuck();
            for batch in stuck.chunks(BATCH_PARTS) {
                see_to(server, batch.to_vec()).await;
            }
        }
    };
    tokio::join!(biased; wanted, stuck);
}

/// Mends at once those of these fragments whose objects have too few whole ones, and returns them. Each comes
/// with what its read gave. Fails unless the others are of readable objects, or are proved to be beyond mending.
pub async fn rescue(server: &Server, doubtful: Vec<(Part, Refusal)>) -> Result<Vec<Part>, Refusal> {
    if doubtful.is_empty() {
        return Ok(Vec::new());
    }
    let began = Instant::now();
    loop {
        match try_to_rescue(server, &doubtful).await {
            Err(Outcome::Interrupted) if began.elapsed() < RESCUE_PATIENCE => sleep(PAUSE).await,
            mended => return mended.or(Err(Refusal::Unsure)),
        }
    }
}

async fn try_to_rescue(
    server: &Server,
    doubtful: &[(Part, Refusal)],
) -> Result<Vec<Part>, Outcome> {
    let map = server.map().ok_or(Outcome::Interrupted)?;
    let parts = Vec::from_iter(doubtful.iter().map(|&(part, _)| part));
    let sources = Sources::of(server, &map, &parts).await;
    // Only now: each of two servers may count on the fragment that the other has just mended.
    let (mut mended, _) = server.store.sort_out(parts).await.or(Err(Outcome::Interrupted))?;
    for &(part, refusal) in doubtful {
        if mended.contains(&part) || sources.suffice_for(part) {
            continue;
        }
        match sources.rebuild(part).await {
            Err(Outcome::Stuck) if refusal == Refusal::Corrupt => {}
            Ok(()) if server.store.holds(part).await == Ok(true) => mended.push(part),
            outcome => return Err(outcome.err().unwrap_or(Outcome::Stuck)),
        }
    }
    Ok(mended)
}

/// The wanted fragments of one urgency that come `after` the last batch, or else the first again.
fn next_batch(server: &Server, urgency: Urgency, after: &mut Option<Cursor>) -> Vec<Part> {
    let (duties, mut bytes) = (server.duties.lock(), 0);
    let from = after.filter(|&after| duties.wanted(urgency, Some(after)).next().is_some());
    let fits = |part: &Part| {
        bytes += part.object.fragment_bytes();
        bytes <= BATCH_BYTES
    };
    let batch = Vec::from_iter(duties.wanted(urgency, from).take(BATCH_PARTS).take_while(fits));
    *after = batch.last().map(|&part| part.into());
    batch
}

/// Rebuilds this server's own fragments, and tells the owners of the rest. Says whether any is settled.
async fn see_to(server: &Server, parts: Vec<Part>) -> bool {
    let Some(map) = server.map() else { return false };
    let has_settled_any = Cell::new(false);
    let note = |part, outcome| {
        has_settled_any.update(|so_far| so_far || outcome != Outcome::Interrupted);
        server.duties.lock().note_outcome(part, outcome);
    };
    let mut by_owner = BTreeMap::<NodeId, Vec<Part>>::new();
    for part in parts {
        let owner = map.groups.get(part.group()).and_then(|it| it.rebuilder(part.position()));
        match owner.filter(|&owner| map.is_up(owner)) {
            Some(owner) => by_owner.entry(owner).or_default().push(part),
            // The owner's survey will find it, when it returns or is replaced.
            None => note(part, Outcome::Done),
        }
    }
    let own = by_owner.remove(&server.me).unwrap_or_default();
    let rebuilds = async {
        let sources = Sources::of(server, &map, &own).await;
        let rebuild = async |part| {
            note(part, sources.rebuild(part).await.err().unwrap_or(Outcome::Done));
        };
        stream::iter(own).for_each_concurrent(REBUILDS_AT_ONCE, rebuild).await;
    };
    let reports = by_owner.into_iter().map(async |(owner, parts)| {
        let mend = Request::Mend { capability: None, parts: parts.clone() };
        if server.peers.at(&map, owner).tell(&mend).await.is_ok() {
            has_settled_any.set(true);
            parts.into_iter().for_each(|part| server.duties.lock().note_passed_on(part));
        }
    });
    tokio::join!(biased; join_all(reports), rebuilds);
    has_settled_any.get()
}
