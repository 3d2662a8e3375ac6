//! Catching up: finding out which fragments of a group are missing.
//!
//! A server surveys a group when it is given a position there, restarts, or comes back from being
//! down. It needs no history, so an old disk, an empty one and a new one are all the same case.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use shoal_erasure::Failure;
use shoal_proto::NodeId;
use shoal_proto::data::{GroupId, Object, ObjectId};
use shoal_proto::group::Group;
use shoal_proto::map::ClusterMap;
use shoal_proto::object::{Cursor, Part, Request};
use tokio::time::sleep;

use crate::server::Server;

const PAUSE: Duration = Duration::from_millis(100);
const GROUPS_AT_ONCE: usize = 4;

pub async fn run(server: &Server) {
    loop {
        sleep(PAUSE).await;
        let due = server.duties.lock().due_surveys();
        let attempt = async |group| {
            if let Err(error) = survey(server, group).await {
                tracing::debug!(?group, %error, "the survey will be made again");
            }
        };
        stream::iter(due).for_each_concurrent(GROUPS_AT_ONCE, attempt).await;
    }
}

/// Servers that are down are left out: each makes a survey of its own when it returns, and tells
/// the others what only it knew of.
async fn survey(server: &Server, id: GroupId) -> Result<(), Failure> {
    let Some(map) = server.map() else { return Ok(()) };
    let Some(group) = map.groups.get(id) else { return Ok(()) };
    let holders = group.positions().flat_map(|position| group.holders(position));
    let lists = holders.filter(|&holder| map.is_up(holder)).map(async |holder| {
        list(server, &map, holder, id, group.epoch).await.map(|parts| (holder, parts))
    });
    let lists = try_join_all(lists).await?;
    let held: Vec<_> = server.store.index().parts_of(id, None).map(Cursor::from).collect();
    let mut duties = server.duties.lock();
    duties.note_survey(id, group.epoch, lacking(group, &lists));
    // Objects may have been deleted while this server was away, or before its disk was rolled back.
    duties.doubt(held);
    Ok(())
}

async fn list(
    server: &Server,
    map: &ClusterMap,
    holder: NodeId,
    group: GroupId,
    epoch: u64,
) -> Result<Vec<Part>, Failure> {
    let (mut parts, mut after) = (Vec::new(), None);
    loop {
        let survey = Request::Survey { group, epoch, after };
        let (page, next) = server.peers.at(map, holder).list(&survey).await?;
        parts.extend(page);
        if next.is_none() {
            return Ok(parts);
        }
        after = next;
    }
}

/// The fragments that their owners did not list, of all objects that anyone did.
fn lacking(group: &Group, lists: &[(NodeId, Vec<Part>)]) -> Vec<Part> {
    let mut objects = BTreeMap::<ObjectId, (Object, u16)>::new();
    for (holder, parts) in lists {
        for part in parts {
            let (_, owned) = objects.entry(part.object.id).or_insert((part.object, 0));
            *owned |= u16::from(group.owner(part.position()) == Some(*holder)) << part.index;
        }
    }
    let has_listed = |owner| lists.iter().any(|(holder, _)| *holder == owner);
    let absent = objects.into_values().flat_map(|(object, owned)| {
        Part::all(object).filter(move |part| owned & (1 << part.index) == 0)
    });
    absent.filter(|part| group.owner(part.position()).is_some_and(has_listed)).collect()
}
