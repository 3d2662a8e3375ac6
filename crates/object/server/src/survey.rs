//! Catching up: finding out which fragments of a group are missing.
//!
//! A server surveys a group when it is given a position there, restarts, or comes back from being
//! down. It needs no history, so an old disk, an empty one and a new one are all the same case.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use shoal_erasure::Failure;
use shoal_proto::NodeId;
use shoal_proto::data::{Object, ObjectId, PlacementGroupId};
use shoal_proto::group::{Group, MAX_WIDTH};
use shoal_proto::object::{Cursor, Part, Request};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::server::Server;

const PAUSE: Duration = Duration::from_millis(100);
/// In how many groups the members are asked for a page at a time.
const PAGES_AT_ONCE: usize = 4;

/// Every survey that is due runs, since one of a full disk lasts as long as its rebuild.
pub async fn run(server: &Server) {
    let turns = &Semaphore::new(PAGES_AT_ONCE);
    let attempt = async |group| {
        if let Err(error) = survey(server, group, turns).await {
            tracing::debug!(?group, %error, "the survey will be made again");
        }
        group
    };
    let (mut running, mut surveys) = (BTreeSet::new(), FuturesUnordered::new());
    loop {
        let mut pause = pin!(sleep(PAUSE));
        loop {
            tokio::select! {
                biased;
                () = &mut pause => break,
                Some(group) = surveys.next() => running.remove(&group),
            };
        }
        let due = server.duties.lock().due_surveys();
        surveys.extend(due.into_iter().filter(|&group| running.insert(group)).map(&attempt));
    }
}

/// Servers that are down are left out: each makes a survey of its own when it returns, and tells
/// the others what only it knew of.
async fn survey(server: &Server, id: PlacementGroupId, turns: &Semaphore) -> Result<(), Failure> {
    let mut turn = turns.acquire().await;
    let Some(map) = server.map() else { return Ok(()) };
    let Some(group) = map.groups.get(id) else { return Ok(()) };
    let holders = Vec::from_iter(holders(group).filter(|&holder| map.is_up(holder)));
    let mut after = None;
    while server.duties.lock().group_epoch(id) == Some(group.epoch) {
        if !server.duties.lock().has_room_for_survey(id) {
            drop(turn);
            sleep(PAUSE).await;
            turn = turns.acquire().await;
            continue;
        }
        let request = Request::Survey { group: id, epoch: group.epoch, after };
        let pages = holders.iter().map(|&holder| server.peers.at(&map, holder).list(&request));
        let pages = try_join_all(pages).await?;
        // The pages can be compared only as far as the shortest goes.
        after = pages.iter().filter_map(|(_, next)| *next).min();
        after = after.map(|last| Cursor { index: u8::MAX, ..last });
        let lists = holders.iter().zip(pages).map(|(&holder, (mut parts, _))| {
            parts.retain(|&part| after.is_none_or(|last| Cursor::from(part) <= last));
            (holder, parts)
        });
        let lists = Vec::from_iter(lists);
        let lacking = lacking(group, &lists);
        let mut duties = server.duties.lock();
        let own = lists.iter().filter(|(holder, _)| *holder == server.me);
        own.flat_map(|(_, parts)| parts).for_each(|&part| duties.note_held(part));
        if after.is_none() {
            duties.note_survey(id, group.epoch, lacking);
            break;
        }
        lacking.into_iter().for_each(|part| duties.want(part));
    }
    Ok(())
}

/// Each once, or one that has two positions would count its objects twice.
fn holders(group: &Group) -> impl Iterator<Item = NodeId> {
    let mut seen = BTreeSet::new();
    (0..MAX_WIDTH as u8).flat_map(|it| group.holders(it)).filter(move |it| seen.insert(*it))
}

/// The fragments that their [rebuilders](Group::rebuilder) did not list, of all objects that anyone did.
fn lacking(group: &Group, lists: &[(NodeId, Vec<Part>)]) -> Vec<Part> {
    let mut objects = BTreeMap::<ObjectId, (Object, u16)>::new();
    for (holder, parts) in lists {
        for part in parts {
            let (_, owned) = objects.entry(part.object.id).or_insert((part.object, 0));
            *owned |= u16::from(group.rebuilder(part.position()) == Some(*holder)) << part.index;
        }
    }
    let has_listed = |owner| lists.iter().any(|(holder, _)| *holder == owner);
    let absent = objects.into_values().flat_map(|(object, owned)| {
        Part::all(object).filter(move |part| owned & (1 << part.index) == 0)
    });
    absent.filter(|part| group.rebuilder(part.position()).is_some_and(has_listed)).collect()
}

#[test]
fn a_former_owner_that_has_inherited_a_retired_position_is_asked_once() {
    let [first, second, heir] = [1, 2, 3].map(NodeId);
    let (owners, former) = ([first, second][..].into(), vec![(0, heir), (2, heir)]);
    let group = Group { owners, former, ..Group::default() };
    assert_eq!(Vec::from_iter(holders(&group)), [first, heir, second]);
}
