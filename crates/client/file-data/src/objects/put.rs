//! Storing an object. An attempt that meets trouble is given up, and the next has a new id and
//! other servers: objects never change, so there is nothing to reconcile. The file's next commit
//! abandons what the earlier attempts left behind.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use shoal_erasure::Failure;
use shoal_proto::data::{Layout, Member, Object, ObjectId};
use shoal_proto::map::{ClusterMap, Role};
use shoal_proto::object::{Part, Refusal, Request};
use shoal_proto::timeouts::CALL_TIMEOUT;
use shoal_proto::{Capability, Errno, FileId, NodeId};
use shoal_session::Credit;
use tokio::time::{Instant, timeout};

use super::{BACKOFF, Effort, GLANCE, Objects};
use crate::health::Condition;
use crate::place::{self, Plan, Unplaceable, Wish};

/// What one attempt is to store.
struct Draft<'a> {
    serial: u64,
    capability: Option<Capability>,
    bytes: Bytes,
    members: &'a [Member],
}

/// Why an attempt was given up.
#[derive(Debug)]
enum Trouble {
    Failed(NodeId, Failure),
    Slow,
}

impl Objects {
    /// Returns once the object is synced on enough servers. Any `credit` is for the first attempt.
    pub async fn put(
        &self,
        capability: Capability,
        layout: Layout,
        bytes: Bytes,
        mut credit: Option<Credit>,
    ) -> Result<Object, Errno> {
        let (file, session, len) = (capability.file, self.cluster.session(), bytes.len());
        let (mut backoff, mut was_refused) = (BACKOFF, false);
        let mut effort = Effort::begin();
        let mut turn = self.turn.lock().take(&self.map(), layout, len);
        loop {
            let credit = match credit.take() {
                None => effort.await_credit(&*self.cluster, len as u64).await,
                granted => granted,
            };
            let map = self.map();
            let draft = || Draft {
                serial: self.take_serial(),
                capability: Some(capability),
                bytes: bytes.clone(),
                members: &[],
            };
            let wish = Wish { file, layout, len, session, turn, was_refused };
            match self.plan(&map, wish).or_else(|why| self.plan_in_hope(&map, wish, why)) {
                Ok(plan) => match self.attempt(&map, wish, plan, draft()).await {
                    Ok(object) => return Ok(object),
                    Err(Trouble::Failed(server, Failure::Refused(Refusal::Denied))) => {
                        tracing::warn!(%file, %server, "an object server denied a write");
                        return Err(Errno::Io);
                    }
                    Err(Trouble::Failed(_, Failure::Refused(Refusal::NoSpace))) => {
                        // Each refusal rules out one more server, so there is no reason to pause.
                        (backoff, was_refused) = (BACKOFF, true);
                    }
                    Err(Trouble::Failed(server, Failure::Refused(Refusal::Stale { epoch }))) => {
                        self.catch_up_with(server, epoch).await;
                    }
                    Err(trouble) => tracing::debug!(%file, ?trouble, "writing an object again"),
                },
                Err(Unplaceable::NoSpace) => return Err(Errno::NoSpace),
                Err(Unplaceable::TooFewServers) => {}
            }
            drop(credit);
            if self.cluster.has_ended() {
                return Err(Errno::Io);
            }
            if effort.spent() > CALL_TIMEOUT {
                tracing::warn!(%file, "too few object servers take writes");
                return Err(if was_refused { Errno::NoSpace } else { Errno::Io });
            }
            turn.skip();
            self.await_change(&map, &mut backoff).await;
        }
    }

    /// Makes only one attempt. After trouble each file goes by itself, and has all of `put`'s patience.
    pub async fn put_pack(&self, serial: u64, bytes: Bytes, members: &[Member]) -> Option<Object> {
        let (map, layout, len) = (self.map(), Layout::default(), bytes.len());
        let (session, turn) = (self.cluster.session(), self.turn.lock().take(&map, layout, len));
        let wish = Wish { file: FileId::NONE, layout, len, session, turn, was_refused: false };
        // Copies would save nothing. And a last copy whose manifest had rotted would be taken for
        // garbage, with all the files that could still be read from it.
        let plan = self.plan(&map, wish).ok().filter(|plan| plan.placement.needed > 1)?;
        let draft = Draft { serial, capability: None, bytes, members };
        let stored = self.attempt(&map, wish, plan, draft).await;
        stored.inspect_err(|trouble| tracing::debug!(?trouble, "giving up a pack")).ok()
    }

    pub fn take_serial(&self) -> u64 {
        self.next_serial.fetch_add(1, Relaxed)
    }

    fn plan(&self, map: &ClusterMap, wish: Wish) -> Result<Plan, Unplaceable> {
        let (health, now) = (self.health.lock(), Instant::now());
        let if_short = if wish.was_refused { Condition::Full } else { Condition::Doubtful };
        place::choose(map, wish, |server| {
            let condition = health.condition(map, server, now);
            let is_short = health.is_short_of_space(map, server, now);
            if is_short { condition.max(if_short) } else { condition }
        })
    }

    /// A server that the map calls down may be back, with no managers there to say so. When nothing
    /// else will do, such servers are tried in turn. Only one at a time, since it may yet be
    /// replaced without a look at its disk, and the others must then make up for it.
    fn plan_in_hope(
        &self,
        map: &ClusterMap,
        wish: Wish,
        why: Unplaceable,
    ) -> Result<Plan, Unplaceable> {
        let mut hopeful = map.clone();
        let nodes = hopeful.nodes.values_mut();
        let mut down: Vec<_> = nodes.filter(|node| node.role == Role::Object && !node.up).collect();
        let turn = wish.turn.whole().checked_rem(down.len());
        down[turn.filter(|_| why == Unplaceable::TooFewServers).ok_or(why)?].up = true;
        self.plan(&hopeful, wish).or(Err(why))
    }

    /// Waits for the map that `server` wants, since sending the bytes again meanwhile is costly. If
    /// it does not come, perhaps no other server can get it, and this one is best gone around.
    async fn catch_up_with(&self, server: NodeId, epoch: u64) {
        self.cluster.await_map(epoch).await;
        if self.map().epoch < epoch {
            self.health.lock().failed(server, Instant::now());
        }
    }

    /// Puts every fragment under the epoch of one map.
    async fn attempt(
        &self,
        map: &ClusterMap,
        wish: Wish,
        plan: Plan,
        Draft { serial, capability, bytes, members }: Draft<'_>,
    ) -> Result<Object, Trouble> {
        let id = ObjectId { file: wish.file, session: wish.session, serial };
        let object = Object {
            id,
            len: bytes.len() as u32,
            placement: plan.placement,
            members: members.len() as u8,
        };
        let is_skipped = |part: &Part| plan.skipped >> part.position() & 1 == 1;

        let (mut silent, mut puts) = (Vec::new(), FuturesUnordered::new());
        for (part, fragment) in
            Part::all(object).zip(shoal_erasure::encode(&object, &bytes, members))
        {
            if !is_skipped(&part) {
                let server = map.groups.owner(part).expect("the placement is from this map");
                let len = fragment.bytes.len() as u64;
                let put =
                    move || self.servers.at(map, server).put(capability, part, fragment.clone());
                puts.push(async move { (server, self.call(server, len, put).await) });
                silent.push(server);
            }
        }
        let (witness, asked, all) = (silent[0], Instant::now(), silent.len());
        while !silent.is_empty() {
            match timeout(GLANCE, puts.next()).await {
                Ok(Some((server, Err(failure)))) => return Err(Trouble::Failed(server, failure)),
                Ok(Some((server, Ok(_)))) => silent.retain(|&other| other != server),
                // While most of them are silent, it is the cluster or this client that is slow.
                _ if silent.len() <= 2.min(all - 1)
                    && self.goes_around(map, wish, &silent, asked) =>
                {
                    self.cluster.suspect_congestion();
                    return Err(Trouble::Slow);
                }
                _ => {}
            }
        }

        let parts: Vec<_> = Part::all(object).filter(is_skipped).collect();
        if !parts.is_empty() {
            let mend = Request::Mend { capability, parts };
            let told = self.servers.at(map, witness).tell(&mend).await;
            told.map_err(|failure| Trouble::Failed(witness, failure))?;
        }
        self.health.lock().stored_an_object();
        Ok(object)
    }

    /// Whether the `silent` servers are slow, and another attempt could do without them.
    fn goes_around(&self, map: &ClusterMap, wish: Wish, silent: &[NodeId], asked: Instant) -> bool {
        let is_slow = |&server| self.health.lock().finds_slow(map, server, asked, Instant::now());
        let spares_them = |plan: Plan| {
            let owners = &map.groups.list[plan.placement.group.0 as usize].owners;
            plan.placement.each_position().all(|position| !silent.contains(&owners[position]))
        };
        silent.iter().all(is_slow)
            && self.plan(map, wish).is_ok_and(spares_them)
            && self.health.lock().afford_rewrite()
    }
}
