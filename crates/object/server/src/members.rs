//! Finds out from the shards' tables whether files still need packs whose manifests cannot be read.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use shoal_proto::meta::{Answer, Query, Row, Table};
use shoal_proto::object::Part;
use shoal_session::Session;
use tokio::time::Instant;

use crate::collect::ask;

/// A search is repeated while such a pack is needed, so it rests in proportion to the shards' work.
const REST_PER_ROW: Duration = Duration::from_micros(100);

#[derive(Default)]
pub struct Search {
    rests_until: Cell<Option<Instant>>,
}

impl Search {
    /// Those of the packs that every file has left or written off. That is no proof on which to delete one,
    /// since its writer may yet commit.
    pub async fn unneeded(&self, session: &Session, mut packs: Vec<Part>) -> Option<Vec<Part>> {
        // With a holder down, the manifest is most likely only out of reach.
        let map = session.map();
        let is_up = |part| map.groups.holders(part).any(|holder| map.is_up(holder));
        packs.retain(|pack| Part::all(pack.object).all(is_up));
        if packs.is_empty() || Some(Instant::now()) < self.rests_until.get() {
            return None;
        }
        let mut unneeded = BTreeSet::from_iter(packs.iter().map(|pack| pack.object.id));
        let mut rest = Duration::ZERO;
        for shard in map.shard_ids() {
            let mut page = Some(None);
            while let Some(after) = page.filter(|_| !unneeded.is_empty()) {
                let scan = Query::Scan { table: Table::MarkedObjects, after };
                let Answer::Rows { rows, next } = ask(session, shard, scan).await? else {
                    return None;
                };
                rest += REST_PER_ROW * rows.len() as u32;
                self.rests_until.set(Some(Instant::now() + rest));
                for row in rows {
                    if let Row::Object(share) = row {
                        unneeded.remove(&share.stored().id);
                    }
                }
                page = next.map(Some);
            }
        }
        packs.retain(|pack| unneeded.contains(&pack.object.id));
        Some(packs)
    }
}
