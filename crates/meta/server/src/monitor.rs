//! Measures how long this server's work waits for its CPU, its disk and its link. The managers
//! judge that against its peers.
//!
//! A thin link or disk keeps up while there is no work, and would get its leads back in time for the
//! next checkpoint. So while the server is stood down for one it gives that a load test, which
//! counts as work.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use metrics::gauge;
use parking_lot::Mutex;
use shoal_proto::Time;
use shoal_proto::manager::{Resource, Wait, Waits};
use shoal_proto::timeouts::{RECOVERED_WAIT, SLOW_WAIT, fit, scale};
use shoal_raft::{Replicas, Status};
use shoal_rpc::Env;
use shoal_session::Prober;
use shoal_shard::Shard;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::ServerDisk;

const PERIOD: Duration = Duration::from_millis(100);
/// How long a peak is remembered.
const MEMORY: Duration = Duration::from_secs(5);
/// How often the process tries whether it is run, and over how long it adds up the time that it is not.
const CPU_TICK: Duration = Duration::from_millis(20);
const CPU_WINDOW: Duration = scale(SLOW_WAIT, 2, 1);
/// A pause counts for no more, or the first to wake from one that all had would be called slow.
const LONGEST_STALL: Duration = scale(SLOW_WAIT, 1, 2);
/// A link of 100 Mbit/s needs longer for this than the managers allow, and one of 1 Gbit/s a third of that.
const TEST_BYTES: usize = 8 << 20;
/// A link that takes so long is slow enough, and the test is ended.
const TEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Leaves most of a slow resource to replication.
const TEST_PAUSE: Duration = Duration::from_secs(2);

// The next test has failed before the last is forgotten.
const _: () = assert!(fit(&[TEST_PAUSE, TEST_TIMEOUT], MEMORY));

#[derive(Default)]
pub struct Monitor {
    /// One for each [`PERIOD`] of the last [`MEMORY`].
    samples: RefCell<VecDeque<(Time, [Duration; Resource::ALL.len()])>>,
    /// For each resource, when the load test that is under way began.
    tests: [Cell<Option<Time>>; Resource::ALL.len()],
    is_stood_down: Cell<bool>,
}

impl Monitor {
    pub fn waits(&self) -> Waits {
        let samples = self.samples.borrow();
        Resource::ALL.map(|resource| {
            let mut waits = samples.iter().map(|(_, waits)| waits[resource as usize]);
            let peak = waits.clone().max().unwrap_or_default();
            Wait { present: waits.next_back().unwrap_or_default(), peak }
        })
    }

    pub fn set_stood_down(&self, is_stood_down: bool) {
        self.is_stood_down.set(is_stood_down);
    }

    /// Runs until it is dropped. The CPU's figure needs no load test.
    pub async fn run(
        &self,
        env: &Env,
        prober: &Prober,
        replicas: &Replicas<Shard>,
        server_disk: &impl ServerDisk,
    ) {
        // Only the time matters. Full disks and lost peers are noticed in other ways.
        let write = async |load| drop(server_disk.write_and_discard(load).await);
        let send = async |load| _ = timeout(TEST_TIMEOUT, prober.echo(load)).await;
        tokio::join!(
            biased;
            self.sample(env, replicas),
            self.test(env, Resource::Disk, write),
            self.test(env, Resource::Link, send),
        );
    }

    async fn sample(&self, env: &Env, replicas: &Replicas<Shard>) {
        let stalled = Arc::<Mutex<Duration>>::default();
        // On the heartbeat thread, since the others are also late when they are only busy.
        let clock = env.heartbeat_thread().spawn(time_stalls(env.clone(), stalled.clone()));
        let _clock = AbortOnDropHandle::new(clock);
        let gauges = Resource::ALL.map(|it| gauge!("shoal_wait_seconds", "resource" => it.name()));
        loop {
            sleep(PERIOD).await;
            let (now, statuses) = (env.now(), replicas.statuses());
            let sync_delay = statuses.iter().map(|it| it.sync_delay).max().unwrap_or_default();
            let mut waits = [*stalled.lock(), sync_delay, lag(&statuses)];
            for ((wait, test), gauge) in waits.iter_mut().zip(&self.tests).zip(&gauges) {
                *wait = (now - test.get().unwrap_or(now)).max(*wait);
                gauge.set(*wait);
            }
            let mut samples = self.samples.borrow_mut();
            samples.retain(|(taken, _)| now - *taken < MEMORY);
            samples.push_back((now, waits));
        }
    }

    async fn test(&self, env: &Env, resource: Resource, carry: impl AsyncFn(Bytes)) {
        loop {
            sleep(TEST_PAUSE).await;
            if self.is_stood_down.get() && self.waits()[resource as usize].peak > RECOVERED_WAIT {
                // Random, since a disk or a link may compress.
                let mut load = vec![0; TEST_BYTES];
                fastrand::Rng::with_seed(env.random()).fill(&mut load);
                self.tests[resource as usize].set(Some(env.now()));
                carry(load.into()).await;
                self.tests[resource as usize].set(None);
            }
        }
    }
}

/// The replication lag behind two leaders at once. Behind one, it may be that leader's link.
fn lag(statuses: &[Status]) -> Duration {
    let mut by_leader = BTreeMap::<_, Duration>::new();
    for Status { leader, lag, .. } in statuses {
        let worst = by_leader.entry(leader).or_default();
        *worst = *lag.max(worst);
    }
    let mut lags = Vec::from_iter(by_leader.into_values());
    lags.sort_unstable();
    lags.into_iter().nth_back(1).unwrap_or_default()
}

/// Keeps `stalled` at about how much of the last [`CPU_WINDOW`] the process was not run in.
async fn time_stalls(env: Env, stalled: Arc<Mutex<Duration>>) {
    loop {
        let before = env.now();
        sleep(CPU_TICK).await;
        let took = (env.now() - before).min(LONGEST_STALL);
        let mut stalled = stalled.lock();
        let earlier = stalled.mul_f64(1.0 - took.div_duration_f64(CPU_WINDOW));
        *stalled = earlier + took.saturating_sub(CPU_TICK);
    }
}
