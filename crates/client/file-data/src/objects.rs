//! Stores and fetches whole objects, through servers that fail, stall, fill up and move.

mod get;
mod put;

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use shoal_erasure::{Failure, Servers};
use shoal_proto::NodeId;
use shoal_proto::map::ClusterMap;
use shoal_proto::object::Refusal;
use shoal_proto::pool::{PoolName, Pools};
use shoal_proto::timeouts::{CALL_TIMEOUT, EVICTION_TIMEOUT, READ_TIMEOUT};
use shoal_rpc::{Backoff, Env};
use shoal_session::Credit;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::Cluster;
use crate::health::Health;
use crate::place::Round;

const MOST_UNKNOWN_POOLS: usize = 16;
/// How often an operation that waits looks for servers to go around.
const GLANCE: Duration = Duration::from_millis(50);
/// How often one that stands in line looks whether that is still of use.
const GLANCE_IN_LINE: Duration = Duration::from_secs(2);
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(400));

pub struct Objects {
    cluster: Arc<dyn Cluster>,
    servers: Servers,
    health: Mutex<Health>,
    next_serial: AtomicU64,
    /// One for each pool that objects are meant for.
    rounds: Mutex<BTreeMap<PoolName, Round>>,
    /// Those of the map of this epoch.
    pools: Mutex<Option<(u64, Arc<Pools>)>>,
    /// The last few pools that were meant, and that no map could be had for.
    unknown_pools: Mutex<Vec<PoolName>>,
    reads: Outage,
    /// One for each pool, since a write to one pool says nothing of the others.
    writes: Mutex<BTreeMap<PoolName, Arc<Outage>>>,
    last_stored: Mutex<Option<Instant>>,
}

/// Counts a request toward its server's load until it is answered or dropped.
struct Load<'a> {
    health: &'a Mutex<Health>,
    server: NodeId,
    bytes: u64,
}

impl Drop for Load<'_> {
    fn drop(&mut self) {
        self.health.lock().finished(self.server, self.bytes);
    }
}

/// When transfers of one kind first and last found too few servers, with none succeeding.
type Outage = Mutex<Option<Range<Instant>>>;

/// Whether the servers were still out when the time of a call was up. Another may have found that:
/// were each in a line to try for itself, the wait would grow with the line.
fn is_hopeless(outage: &Outage, called: Instant, limit: Duration) -> bool {
    outage.lock().as_ref().is_some_and(|it| it.end - it.start.max(called) > limit)
}

/// How long a transfer has been tried. Its time in the lines for memory and credit counts only
/// during an outage: a long line that moves fails nobody, and one that does not fails all together.
struct Effort<'a> {
    called: Instant,
    /// Put off by its time in line.
    began: Instant,
    outage: &'a Outage,
}

impl Effort<'_> {
    fn spent(&self) -> Duration {
        self.began.elapsed()
    }

    fn succeed(&self) {
        *self.outage.lock() = None;
    }

    /// Notes an attempt that has failed, and says whether to give up.
    fn fail(&self, met_an_outage: bool, limit: Duration) -> bool {
        if met_an_outage {
            let now = Instant::now();
            self.outage.lock().get_or_insert(now..now).end = now;
        }
        self.has_lasted(limit)
    }

    fn has_lasted(&self, limit: Duration) -> bool {
        self.spent() > limit || self.is_hopeless(limit)
    }

    fn is_hopeless(&self, limit: Duration) -> bool {
        is_hopeless(self.outage, self.called, limit)
    }

    /// For one attempt only, lest a transfer that waits for dead servers keep it from others. One that
    /// is hopeless leaves the line.
    async fn await_credit(
        &mut self,
        cluster: &dyn Cluster,
        bytes: u64,
        limit: Duration,
    ) -> Option<Credit> {
        let asked = Instant::now();
        let credit = wait_in_line(cluster.await_credit(bytes), || self.is_hopeless(limit)).await?;
        self.began += asked.elapsed();
        credit
    }
}

/// Waits for a `turn`, unless that is or becomes pointless.
pub async fn wait_in_line<T>(
    turn: impl Future<Output = T>,
    is_pointless: impl Fn() -> bool,
) -> Option<T> {
    let mut turn = pin!(turn);
    while !is_pointless() {
        if let Ok(given) = timeout(GLANCE_IN_LINE, &mut turn).await {
            return Some(given);
        }
    }
    None
}

impl Objects {
    pub fn new(cluster: Arc<dyn Cluster>) -> Self {
        let watched = cluster.clone();
        let servers = Servers::following(cluster.endpoint(), move || Some(watched.map()));
        let (next_serial, (health, rounds, pools, unknown_pools, reads, writes, last_stored)) =
            (AtomicU64::new(1), Default::default());
        Self {
            cluster,
            servers,
            health,
            next_serial,
            rounds,
            pools,
            unknown_pools,
            reads,
            writes,
            last_stored,
        }
    }

    pub fn is_hopeless_to_write(&self, called: Instant) -> bool {
        self.writes.lock().values().any(|outage| is_hopeless(outage, called, CALL_TIMEOUT))
    }

    pub fn last_stored(&self) -> Option<Instant> {
        *self.last_stored.lock()
    }

    /// A layout may name a pool that is newer than this session's map, and its bytes must not go to another.
    /// A session that outlasts this wait is in touch with the shards, and has their map.
    async fn learn_of(&self, pool: PoolName) {
        let began = Instant::now();
        let lacks = |map: &ClusterMap| self.pools(map).named(pool).is_none();
        while !pool.is_default() && lacks(&self.map()) && !self.unknown_pools.lock().contains(&pool)
        {
            self.cluster.await_map(self.map().epoch + 1).await;
            let map = self.map();
            let is_late = began.elapsed() > EVICTION_TIMEOUT || self.cluster.has_ended();
            if lacks(&map) && (is_late || self.cluster.is_latest(map.epoch).await) {
                let mut unknown = self.unknown_pools.lock();
                unknown.retain(|it| *it != pool);
                unknown.insert(0, pool);
                unknown.truncate(MOST_UNKNOWN_POOLS);
                break;
            }
        }
    }

    fn outage_of(&self, pool: PoolName) -> Arc<Outage> {
        let pool = self.pools(&self.map()).resolve(pool).name;
        self.writes.lock().entry(pool).or_default().clone()
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.cluster.map()
    }

    pub fn have_slack(&self) -> bool {
        self.health.lock().slack.is_ample()
    }

    pub fn pools(&self, map: &ClusterMap) -> Arc<Pools> {
        let mut known = self.pools.lock();
        known.take_if(|(epoch, _)| *epoch != map.epoch);
        known.get_or_insert_with(|| (map.epoch, Pools::of(map).into())).1.clone()
    }

    pub fn env(&self) -> &Env {
        self.cluster.endpoint().env()
    }

    pub async fn await_credit(&self, bytes: u64) -> Option<Credit> {
        self.cluster.await_credit(bytes).await
    }

    pub fn skip_to_serial(&self, serial: u64) {
        self.next_serial.fetch_max(serial, Relaxed);
    }

    /// Above the serial of every object that has been begun.
    pub fn next_serial(&self) -> u64 {
        self.next_serial.load(Relaxed)
    }

    /// Makes a call that moves `bytes`, again for as long as the server is overloaded, and notes
    /// how the server did.
    async fn call<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        server: NodeId,
        bytes: u64,
        call: impl Fn() -> F,
    ) -> Result<T, Failure> {
        self.health.lock().asked(server, bytes);
        let _load = Load { health: &self.health, server, bytes };
        let (asked, mut backoff) = (Instant::now(), BACKOFF);
        let result = loop {
            match call().await {
                Err(Failure::Refused(Refusal::Overloaded))
                    if asked.elapsed() < READ_TIMEOUT && self.map().is_up(server) => {}
                result => break result,
            }
            sleep(backoff.next(self.env())).await;
        };
        if let Err(Failure::Unanswered(_)) = result {
            self.cluster.suspect_congestion();
        }
        let (mut health, now) = (self.health.lock(), Instant::now());
        match result {
            Ok(_) => {
                health.served_at = Some(now);
                health.served_in(&self.map(), server, now - asked);
                health.slack.note(bytes, asked, now);
            }
            Err(Failure::Refused(Refusal::NoSpace)) => health.was_full(server, now),
            Err(Failure::Refused(refusal)) if refusal != Refusal::Io => {}
            Err(_) => health.failed(&self.map(), server, now),
        }
        result
    }

    /// Whether there is a map later than `epoch`, now or within about a second.
    pub async fn gets_map_after(&self, epoch: u64) -> bool {
        self.cluster.await_map(epoch + 1).await;
        self.map().epoch > epoch
    }

    fn has_seen_an_outage(&self) -> bool {
        self.health.lock().has_seen_an_outage(&self.map(), Instant::now())
    }

    /// Waits for a newer map than `known`, but no longer than the next pause.
    async fn await_change(&self, known: &ClusterMap, backoff: &mut Backoff) {
        let _ = timeout(backoff.next(self.env()), self.cluster.await_map(known.epoch + 1)).await;
    }
}
