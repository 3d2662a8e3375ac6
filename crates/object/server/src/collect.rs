//! Gives space back, always on the word of the file's shard and never on age.
//!
//! What a file once referred to, the shard lists as garbage, and one server *sweeps*. What was never
//! committed only its holders know of, so each has its own fragments *judged*. Judging also catches
//! whatever a sweep missed. A pack is never swept, only judged: see [`crate::packs`].

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use shoal_proto::data::{Object, ObjectId, Verdict};
use shoal_proto::map::ClusterMap;
use shoal_proto::meta::{Answer, Change, PAGE_ITEMS, Query};
use shoal_proto::object::{Cursor, Part, Refusal, Request};
use shoal_proto::{Caller, FileId, HashMap, NodeId, ShardId, manager};
use shoal_session::Session;
use tokio::time::{sleep, timeout};

use crate::handover::hand_over_remnant;
use crate::pace::Chore;
use crate::packs::Packs;
use crate::rewrite;
use crate::server::Server;
use crate::store::keys_of;

const JUDGE_PAUSE: Duration = Duration::from_secs(3);
const SWEEP_PAUSE: Duration = Duration::from_secs(2);
/// A shard that is silent for this long is left until the next round, lest it hold up the others.
pub const TIMEOUT: Duration = Duration::from_secs(10);
/// Long, since a remnant is read block by block, and a busy server serves repair last.
const REMNANT_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns when the session has ended.
pub async fn run(server: &Server, session: &Session) {
    let (packs, may_delete) = (Packs::new(server, session), Cell::new(false));
    let collector = Collector { server, session, packs, may_delete };
    // Rounds are never cut short, or the doubts that one had taken would be forgotten.
    let judging = async {
        while !session.is_ended() {
            collector.judge().await;
            collector.forget_unwanted_stuck().await;
            sleep(JUDGE_PAUSE).await;
        }
    };
    let sweeping = async {
        while !session.is_ended() {
            if collector.may_delete.get() {
                collector.sweep().await;
            }
            sleep(SWEEP_PAUSE).await;
        }
    };
    tokio::join!(biased; judging, sweeping, rewrite::run(server, session, &collector.packs));
}

pub async fn ask(session: &Session, shard: ShardId, query: Query) -> Option<Answer> {
    let outcome = session.query(shard, Caller::root(), Vec::new(), query);
    timeout(TIMEOUT, outcome).await.ok()?.result.ok()
}

/// The verdicts of those shards that answer.
pub async fn judge(
    session: &Session,
    objects: impl IntoIterator<Item = ObjectId>,
) -> HashMap<ObjectId, Verdict> {
    let mut by_shard = BTreeMap::<ShardId, Vec<ObjectId>>::new();
    for object in objects {
        by_shard.entry(object.file.shard()).or_default().push(object);
    }
    // A manifest is its writer's word, and may name any shard. A restore takes shards away, too.
    let unknown = by_shard.split_off(&ShardId(session.map().shards.len() as u16));
    let dead = lost_in_restore(session, unknown).await.map(|object| (object, Verdict::Dead));
    let judged = by_shard.into_iter().map(async |(shard, objects)| {
        let mut verdicts = Vec::new();
        for page in objects.chunks(PAGE_ITEMS) {
            match ask(session, shard, Query::Judge(page.to_vec())).await {
                Some(Answer::Verdicts(said)) if said.len() == page.len() => verdicts.extend(said),
                _ => break,
            }
        }
        objects.into_iter().zip(verdicts)
    });
    join_all(judged).await.into_iter().flatten().chain(dead).collect()
}

/// Those of the objects whose shards a restored file system lacks. That takes the managers' own map: a
/// shard is there before any writer knows of it, and the session's may be older than the object.
async fn lost_in_restore(
    session: &Session,
    mut objects: BTreeMap<ShardId, Vec<ObjectId>>,
) -> impl Iterator<Item = ObjectId> {
    let mut lost = BTreeMap::new();
    if !objects.is_empty()
        && session.recovery().await.is_some_and(|it| it.restore.is_some())
        && let Ok(manager::Answer::Map(map)) =
            session.managers().call_within(TIMEOUT, &manager::Request::Map { known: 0 }).await
    {
        lost = objects.split_off(&ShardId(map.shards.len() as u16));
    }
    lost.into_values().flatten()
}

struct Collector<'a> {
    server: &'a Server,
    session: &'a Session,
    packs: Packs<'a>,
    may_delete: Cell<bool>,
}

impl Collector<'_> {
    /// Only a restore turns collection off, and that ends every session. So leave holds for a whole session.
    async fn ask_leave_to_delete(&self) -> bool {
        if !self.may_delete.get()
            && let Some(recovery) = self.session.recovery().await.filter(|it| it.is_collecting())
        {
            self.may_delete.set(true);
            // No survey or handover comes upon the groups and positions that a restored map lacks.
            if recovery.restore.is_some() {
                let held = Vec::from_iter(self.server.store.index().positions().keys().copied());
                let mut duties = self.server.duties.lock();
                held.into_iter().for_each(|(group, _)| duties.doubt_group(group));
            }
        }
        self.may_delete.get()
    }

    async fn judge(&self) {
        let duties = &self.server.duties;
        let doubts = if self.ask_leave_to_delete().await {
            duties.lock().begin_round();
            self.list_doubted_groups().await;
            duties.lock().take_doubts()
        } else {
            self.take_damaged_strays().await
        };
        let (mut dead, mut wanted, mut undecided) = (Vec::new(), Vec::new(), Vec::new());
        for (fragment, verdict) in self.verdicts(doubts).await {
            match verdict {
                Some(Verdict::Live) if !self.server.store.index().damaged().contains(&fragment) => {
                }
                Some(Verdict::Live | Verdict::Retained) => wanted.push(fragment),
                Some(Verdict::Dead) => dead.push(fragment),
                Some(Verdict::Pending) | None => undecided.push(fragment),
            }
        }
        duties.lock().doubt(undecided);
        // Their owners may be unable to rebuild them without their good blocks, or have stopped trying.
        if !wanted.is_empty() {
            for part in self.damaged_strays(wanted).await {
                // The handover doubts it again until it is gone.
                _ = timeout(REMNANT_TIMEOUT, hand_over_remnant(self.server, part)).await;
            }
        }
        if self.server.store.delete(dead.clone(), || Ok(())).await.is_err() {
            duties.lock().doubt(dead);
        }
    }

    /// An object that cannot be rebuilt is no loss unless a file refers to it. Most are what a
    /// writer had got halfway with.
    async fn forget_unwanted_stuck(&self) {
        let duties = &self.server.duties;
        let stuck = duties.lock().stuck();
        let (packs, own): (Vec<_>, Vec<_>) = stuck.into_iter().partition(|it| it.object.is_pack());
        let said = judge(self.session, own.iter().map(|part| part.object.id)).await;
        let is_unwanted =
            |it: &Part| said.get(&it.object.id).is_some_and(|it| *it != Verdict::Live);
        let unwanted = own.into_iter().filter(is_unwanted).chain(self.packs.unneeded(packs).await);
        duties.lock().give_up(unwanted.map(Cursor::from));
    }

    /// While collection is off, only these are judged: they cannot be handed over, and would keep the
    /// cluster from being healthy. Most are what a loss of power has left of deleted fragments.
    async fn take_damaged_strays(&self) -> BTreeSet<Cursor> {
        let duties = &self.server.duties;
        let doubts = duties.lock().take_doubts();
        let groups = BTreeSet::from_iter(doubts.iter().map(|fragment| fragment.group));
        groups.into_iter().for_each(|group| duties.lock().doubt_rest(group, None));
        self.damaged_strays(doubts.into_iter().collect())
            .await
            .into_iter()
            .map(Cursor::from)
            .collect()
    }

    /// Those of `fragments` that belong elsewhere, and fail their checksums.
    async fn damaged_strays(&self, fragments: Vec<Cursor>) -> Vec<Part> {
        let (Server { duties, store, .. }, mut damaged) = (self.server, Vec::new());
        for part in store.find(fragments).await.unwrap_or_default() {
            let is_stray = duties.lock().is_stray(part.group(), part.position());
            if is_stray && self.server.read_for(Chore::Repair, part).await == Err(Refusal::Corrupt)
            {
                damaged.push(part);
            }
        }
        damaged
    }

    async fn list_doubted_groups(&self) {
        let duties = &self.server.duties;
        let take = || duties.lock().take_doubted_group();
        while let Some((group, after)) = take() {
            let Ok(page) = self.server.store.list(keys_of(group, after), PAGE_ITEMS).await else {
                return duties.lock().doubt_rest(group, after);
            };
            duties.lock().doubt(page.parts.into_iter().map(Cursor::from));
            if page.next.is_some() {
                duties.lock().doubt_rest(group, page.next);
            }
        }
    }

    /// Every one of `fragments` that is still here, with its verdict if it got one.
    async fn verdicts(&self, fragments: BTreeSet<Cursor>) -> Vec<(Cursor, Option<Verdict>)> {
        let (packs, own): (Vec<_>, Vec<_>) =
            fragments.into_iter().partition(|fragment| fragment.object.file == FileId::NONE);
        let said = judge(self.session, own.iter().map(|fragment| fragment.object)).await;
        let own = own.into_iter().map(|fragment| (fragment, said.get(&fragment.object).copied()));
        own.chain(self.packs.review(packs).await).collect()
    }

    async fn sweep(&self) {
        let shards = self.server.duties.lock().shards().into_iter();
        join_all(shards.map(async |shard| while self.sweep_page(shard).await.is_some() {})).await;
    }

    /// Returns `None` once the shard has no more garbage that can be deleted now.
    async fn sweep_page(&self, shard: ShardId) -> Option<()> {
        let Answer::Objects(garbage) = ask(self.session, shard, Query::Garbage).await? else {
            return None;
        };
        let swept = self.delete(&*self.server.map()?, garbage).await;
        let swept = (!swept.is_empty()).then_some(Change::Swept(swept))?;
        let outcome = self.session.change(shard, Caller::root(), Vec::new(), swept);
        timeout(TIMEOUT, outcome).await.ok()?.result.ok().map(drop)
    }

    /// Returns the objects that are gone from every holder that is up. One that is down has all
    /// its fragments judged when it returns.
    async fn delete(&self, map: &ClusterMap, garbage: Vec<Object>) -> Vec<ObjectId> {
        let mut by_holder = BTreeMap::<NodeId, Vec<Object>>::new();
        let stored = BTreeMap::from_iter(garbage.iter().map(|it| (it.stored().id, *it)));
        for part in stored.into_values().flat_map(Part::all) {
            for holder in map.groups.holders(part).filter(|&holder| map.is_up(holder)) {
                by_holder.entry(holder).or_default().push(part.object);
            }
        }
        let failures = by_holder.into_iter().map(async |(holder, objects)| {
            let delete = Request::Delete { epoch: map.epoch, objects: objects.clone() };
            let deleted = timeout(TIMEOUT, self.server.peers.at(map, holder).tell(&delete)).await;
            if matches!(deleted, Ok(Ok(()))) { Vec::new() } else { objects }
        });
        let left: BTreeSet<_> = join_all(failures).await.iter().flatten().map(|o| o.id).collect();
        garbage.iter().filter(|it| !left.contains(&it.stored().id)).map(|it| it.id).collect()
    }
}
