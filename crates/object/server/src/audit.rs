//! Finds the objects of which no owner knows any more, by asking the shards what files refer to.
//!
//! A survey compares owners with each other, so it is blind to an object that was only on servers
//! which are all away, emptied or rolled back. The managers call for an audit where that may be.
//!
//! A shard knows only what is committed. So its writers are first made to commit, or an object that
//! was stored before the outage could be committed after the audit, and never be missed. A
//! compaction takes no lock and cannot be asked, so those that are under way are barred instead.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use shoal_proto::data::{Object, Placement, PlacementGroupId};
use shoal_proto::map::ClusterMap;
use shoal_proto::meta::{Answer, Change, Intent, PAGE_ITEMS, Query, Row, Table};
use shoal_proto::object::{Audit, Part};
use shoal_proto::{Caller, NodeId, ShardId};
use shoal_session::Session;
use tokio::time::{sleep, timeout};

use crate::collect::{TIMEOUT, ask};
use crate::server::Server;

const PAUSE: Duration = Duration::from_millis(250);
/// An audit is repeated while an object is lost, so it rests in proportion to the shard's work.
const REST_PER_ROW: Duration = Duration::from_micros(10);
/// Enough that each of thousands of owners is asked about many at a time.
const BATCH_OBJECTS: usize = 1 << 16;
const REQUEST_PARTS: usize = 1024;
const OWNERS_AT_ONCE: usize = 64;

/// Returns when the session has ended.
pub async fn run(server: &Server, session: &Session) {
    // For each shard, the latest outage since which its writers have committed.
    let mut flushed = BTreeMap::new();
    while !session.is_ended() {
        let (due, mut rows) = (server.duties.lock().due_audits(), 0);
        for shard in due {
            let Some(map) = server.map() else { break };
            let outage = map.groups.list.iter().filter_map(|group| group.unaudited_since).max();
            if flushed.get(&shard) == Some(&outage)
                || (bar_compactions(session, shard, outage.unwrap_or(0)).await
                    && flush_writers(session, shard, &mut rows).await.is_some())
            {
                flushed.insert(shard, outage);
                if let Some(audit) = audit(server, session, &map, shard, &mut rows).await {
                    server.duties.lock().note_audit(audit);
                }
            }
        }
        sleep(PAUSE + REST_PER_ROW * rows).await;
    }
}

/// Returns whether the audit may go on.
async fn bar_compactions(session: &Session, shard: ShardId, epoch: u64) -> bool {
    let bar = session.change(shard, Caller::root(), Vec::new(), Change::BarCompactions { epoch });
    timeout(TIMEOUT, bar).await.is_ok_and(|outcome| outcome.result.is_ok())
}

/// Returns `None` if the shard does not answer, or a writer is silent and not yet evicted.
async fn flush_writers(session: &Session, shard: ShardId, rows_read: &mut u32) -> Option<()> {
    let is_flushed = async |row| {
        let Row::Inode(attr) = row else { return false };
        let stat = Query::Inode { file: attr.file, intent: Intent::Audit, silent: Vec::new() };
        matches!(ask(session, shard, stat).await, Some(Answer::Node(it)) if it.passed_over.is_empty())
    };
    let (mut after, mut are_all_flushed) = (None, true);
    loop {
        let scan = Query::Scan { table: Table::Written, after };
        let Answer::Rows { rows, next } = ask(session, shard, scan).await? else { return None };
        *rows_read = rows_read.saturating_add(PAGE_ITEMS as u32);
        are_all_flushed &= !join_all(rows.into_iter().map(is_flushed)).await.contains(&false);
        if next.is_none() {
            return are_all_flushed.then_some(());
        }
        after = next;
    }
}

/// Returns `None` if the shard does not answer.
async fn audit(
    server: &Server,
    session: &Session,
    map: &ClusterMap,
    shard: ShardId,
    rows_read: &mut u32,
) -> Option<Audit> {
    let is_in_doubt = |object: &Object| {
        let group = map.groups.get(object.placement.group);
        object.is_well_formed() && group.is_some_and(|group| group.unaudited_since.is_some())
    };
    let is_retired =
        |it: Placement| map.groups.get(it.group).is_some_and(|group| group.retires(it.positions));
    let (mut batch, mut failed, mut after) = (Vec::new(), BTreeSet::new(), None);
    loop {
        let scan = Query::Scan { table: Table::MarkedObjects, after };
        let Answer::Rows { rows, next } = ask(session, shard, scan).await? else { return None };
        *rows_read = rows_read.saturating_add(rows.len() as u32);
        for row in rows {
            match row {
                Row::Object(object) if is_in_doubt(&object) => batch.push(object),
                // Without its retired positions, no reader would find the object if it returned.
                Row::WrittenOff(Object { placement, .. }) if is_retired(placement) => {
                    failed.insert(placement.group);
                }
                _ => {}
            }
        }
        if next.is_none() || batch.len() >= BATCH_OBJECTS {
            failed.extend(incomplete_groups(server, map, std::mem::take(&mut batch)).await);
        }
        if next.is_none() {
            return Some(Audit { shard, epoch: map.epoch, failed });
        }
        after = next;
    }
}

async fn incomplete_groups(
    server: &Server,
    map: &ClusterMap,
    objects: Vec<Object>,
) -> BTreeSet<PlacementGroupId> {
    let mut by_owner = BTreeMap::<Option<NodeId>, Vec<Part>>::new();
    for part in objects.into_iter().flat_map(Part::all) {
        by_owner.entry(map.groups.owner(part).filter(|&it| map.is_up(it))).or_default().push(part);
    }
    let unconfirmed = stream::iter(by_owner).map(async |(owner, parts)| {
        let Some(owner) = owner.map(|owner| server.peers.at(map, owner)) else { return parts };
        let mut lacking = Vec::new();
        for some in parts.chunks(REQUEST_PARTS) {
            let Ok(Ok(more)) = timeout(TIMEOUT, owner.mend_lacking(some)).await else {
                return parts;
            };
            lacking.extend(more);
        }
        lacking
    });
    let unconfirmed = unconfirmed.buffer_unordered(OWNERS_AT_ONCE).flat_map(stream::iter);
    unconfirmed.map(|part| part.group()).collect().await
}
