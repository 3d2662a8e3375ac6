//! Reads every fragment over and over, so that rot is mended before a second copy has it too.
//!
//! It goes on from its bookmark after a restart, or a large disk's far end might never be read.

use std::ops::Bound;
use std::time::Duration;

use shoal_proto::object::{Cursor, Part};
use tokio::time::{sleep, timeout};

use crate::pace::Chore;
use crate::server::Server;
use crate::store::Store;

/// Between two scrubs, unless configured.
pub const PAUSE: Duration = Duration::from_secs(300);
/// How long a server that has started may put off being caught up for the sake of its first scrub.
/// A small disk is thus proved whole, and a large one costs no more than this.
const VETTING: Duration = Duration::from_secs(10);
/// Once vetting is over. A full disk of 20 TB takes a week.
const BYTES_PER_SECOND: f64 = (32 << 20) as f64;
const PAGE_PARTS: usize = 256;
/// So many entries of the index are read after each pause. Twenty million take seven hours.
const INDEX_STEP_PARTS: usize = 4096;
const INDEX_PAUSE: Duration = Duration::from_secs(5);

pub async fn run(server: &Server, pause: Duration) {
    tokio::join!(biased; scrub_fragments(server, pause), scrub_index(&server.store));
}

/// Lists the store over and over, so that it finds a damaged index and rebuilds that.
///
/// A page that lists only parity has no readers until another server is down, which is the worst time
/// for this one to start again. The scrub of fragments may need a week to get there.
pub async fn scrub_index(store: &Store) {
    let mut from = Bound::Unbounded;
    loop {
        sleep(INDEX_PAUSE).await;
        if let Ok(page) = store.list((from, Bound::Unbounded), INDEX_STEP_PARTS).await {
            from = page.next.map_or(Bound::Unbounded, Bound::Excluded);
        }
    }
}

async fn scrub_fragments(server: &Server, pause: Duration) {
    let vet = async |part| _ = server.read_for(Chore::Repair, part).await;
    let once_round = async {
        let start = server.store.bookmark();
        walk(&server.store, None, vet).await;
        if start.is_some() {
            walk(&server.store, start, vet).await;
        }
    };
    _ = timeout(VETTING, once_round).await;
    server.duties.lock().note_vetted();

    let scrub = async |part: Part| {
        _ = server.read_for(Chore::Scrub, part).await;
        // The last resort against any garbage that the sweepers have missed.
        if server.duties.lock().has_room_for_doubts() {
            server.duties.lock().doubt([part.into()]);
        }
        let bytes = f64::from(part.object.fragment_bytes());
        sleep(Duration::from_secs_f64(bytes / BYTES_PER_SECOND)).await;
    };
    loop {
        if server.store.bookmark().is_none() {
            sleep(pause).await;
        }
        walk(&server.store, None, scrub).await;
    }
}

/// Visits the fragments from the bookmark to `last`, or to the end, and moves the bookmark along.
pub async fn walk(store: &Store, last: Option<Cursor>, visit: impl AsyncFn(Part)) {
    loop {
        let from = store.bookmark().map_or(Bound::Unbounded, Bound::Excluded);
        let keys = (from, last.map_or(Bound::Unbounded, Bound::Included));
        let Ok(page) = store.list(keys, PAGE_PARTS).await else {
            sleep(VETTING).await;
            continue;
        };
        for part in page.parts {
            visit(part).await;
            store.set_bookmark(Some(part.into()));
        }
        store.set_bookmark(page.next.or(last));
        if page.next.is_none() {
            return;
        }
    }
}
