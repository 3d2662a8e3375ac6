//! Writes again the objects that survive less than is promised, as any client would compact a file.
//!
//! The owner of an object's first fragment does that once the groups are at rest, since a move may
//! be all that it takes. If it is a move that exposes the object, the heir does so at once. It has not
//! caught up before, so the former owner keeps its fragment, and the object is never less safe.
//!
//! Each disk refuses rewrites that would take the room which it leaves to the jobs, and they go around it.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use shoal_proto::data::{ObjectId, PlacementGroupId, Verdict};
use shoal_proto::map::ClusterMap;
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::object::{PLENTY_FREE, Part};
use shoal_proto::pool::PoolName;
use shoal_proto::{Errno, FileId};
use shoal_session::Session;
use tokio::time::{Instant, sleep};

use crate::collect::judge;
use crate::exposure::Counts;
use crate::packs::Packs;
use crate::server::Server;
use crate::store::{keys_of, stored_bytes};

const PAUSE: Duration = Duration::from_secs(1);
/// A look is repeated while an object is exposed, so it rests in proportion to its work.
const REST_PER_FRAGMENT: Duration = Duration::from_micros(100);
/// A rewrite reads before it finds that too few disks take it, so the next waits this long.
const REST_WITHOUT_ROOM: Duration = Duration::from_secs(10);
const REWRITES_AT_ONCE: usize = 4;

/// Returns when the session has ended.
pub async fn run(server: &Server, session: &Session, packs: &Packs<'_>) {
    let mut rewriter = Rewriter { server, session, packs, listed: 0, refused_at: Cell::default() };
    while !session.is_ended() {
        let due = server.duties.lock().due_rewrites();
        for group in due {
            let counted = Counts::from_iter(server.duties.lock().exposure.exposed_in(group));
            if let Some(left) = rewriter.look(group, &counted).await {
                server.duties.lock().exposure.recount(counted, &left);
            }
        }
        sleep(PAUSE + REST_PER_FRAGMENT * std::mem::take(&mut rewriter.listed)).await;
    }
}

struct Rewriter<'a> {
    server: &'a Server,
    session: &'a Session,
    packs: &'a Packs<'a>,
    listed: u32,
    refused_at: Cell<Option<Instant>>,
}

impl Rewriter<'_> {
    /// Rewrites what it can of a group's objects with these placements, and counts those that are this
    /// server's to rewrite.
    async fn look(&mut self, group: PlacementGroupId, exposed: &Counts) -> Option<Counts> {
        let (mut left, mut after) = (Counts::new(), None);
        loop {
            let mut page = self.server.store.list(keys_of(group, after), PAGE_ITEMS).await.ok()?;
            self.listed = self.listed.saturating_add(page.parts.len() as u32);
            page.parts.retain(|part| exposed.contains_key(&part.object.placement));
            // These may yet fall to this server: a retired holder has no heir, and a write-off can be undone.
            let map = self.server.map()?;
            for part in &page.parts {
                if map.groups.get(group)?.retires(part.object.placement.positions) {
                    left.entry(part.object.placement).or_default();
                }
            }
            page.parts.retain(|&part| self.server.duties.lock().must_rewrite(part));
            let pool = map.groups.pool_of(map.groups.get(group)?);
            self.rewrite(&map, pool, page.parts, &mut left).await;
            if page.next.is_none() {
                return Some(left);
            }
            after = page.next;
        }
    }

    /// Counts in `left` those that a file referred to, or is about to. Any other that is pending is
    /// most likely garbage, and must not keep the cluster from being healthy for its readers' grace.
    async fn rewrite(&self, map: &ClusterMap, pool: PoolName, parts: Vec<Part>, left: &mut Counts) {
        let (claims, unread) = self.packs.claims(parts).await;
        unread.iter().for_each(|part| *left.entry(part.object.placement).or_default() += 1);
        let said = judge(self.session, claims.iter().flat_map(|(_, ids)| ids).copied()).await;
        let (mut has_room, writes_elsewhere) = (self.may_have_room(), self.writes_elsewhere(map));
        let ids = claims.iter().flat_map(|(_, ids)| ids);
        let live = ids.filter(|id| has_room && said.get(id) == Some(&Verdict::Live));
        let files = live.map(|id| id.file).collect();
        let rewritable = match self.may_pass_the_backups_limit() {
            true => files,
            false => self.packs.rewritable(files).await,
        };

        // By what is stored: a file's own objects together, and each pack by itself.
        let mut moves = BTreeMap::<(FileId, Option<ObjectId>), BTreeSet<ObjectId>>::new();
        for (part, mut ids) in claims {
            let verdict = ids.iter().map(|id| said.get(id)).min().unwrap_or(Some(&Verdict::Dead));
            if !matches!(verdict, Some(Verdict::Dead | Verdict::Retained)) {
                let exposure = &mut self.server.duties.lock().exposure;
                let counts = verdict != Some(&Verdict::Pending) || exposure.is_new(part.object);
                *left.entry(part.object.placement).or_default() += u64::from(counts);
                if verdict == Some(&Verdict::Live) {
                    exposure.note_live(part.object);
                }
            }
            ids.retain(|id| said.get(id) == Some(&Verdict::Live) && rewritable.contains(&id.file));
            let id = part.object.id;
            has_room = has_room
                && (ids.is_empty()
                    || self.packs.advance(id, stored_bytes(&part), writes_elsewhere));
            if has_room && !ids.is_empty() {
                let pack = part.object.is_pack().then_some(id);
                moves.entry((id.file, pack)).or_default().extend(ids);
            }
        }
        let packs = self.packs;
        let make = async |((file, pack), ids): ((_, _), BTreeSet<ObjectId>)| {
            let moved = match pack {
                _ if !self.may_have_room() => return,
                Some(pack) => {
                    packs.move_out(pack, Some(pool), ids.iter().map(|id| id.file), |_| true).await
                }
                None => packs.move_within(file, &ids, pool).await,
            };
            if moved == Err(Errno::NoSpace) {
                self.refused_at.set(Some(Instant::now()));
            }
            _ = moved.inspect_err(|errno| tracing::debug!(?ids, %errno, "exposed for now"));
        };
        stream::iter(moves).for_each_concurrent(REWRITES_AT_ONCE, make).await;
    }

    fn may_have_room(&self) -> bool {
        self.refused_at.get().is_none_or(|at| at.elapsed() > REST_WITHOUT_ROOM)
    }

    /// That limit is there to leave room to the jobs. While there is plenty, safety waits for no operator.
    fn may_pass_the_backups_limit(&self) -> bool {
        self.server.store.space().is_ok_and(|it| it.free_bytes > it.total_bytes / PLENTY_FREE)
    }

    /// Whether its rewrites go around its own disk, which then tells nothing of their room.
    fn writes_elsewhere(&self, map: &ClusterMap) -> bool {
        map.nodes.get(&self.server.me).is_some_and(|node| node.draining)
            || !self.server.store.has_room_for_rewrites()
    }
}
