//! Measures how long this server's work waits for its CPU, its disk and its link. Its peers get
//! the figures with their probes, and judge them against their own.
//!
//! A thin link or disk keeps up while there is no work, and would get its leads back in time for the
//! next checkpoint. So while a peer calls one slow it is given a load test, which counts as work.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use metrics::gauge;
use parking_lot::Mutex;
use shoal_proto::Time;
use shoal_proto::manager::Resource;
use shoal_raft::{Replicas, Status};
use shoal_rpc::Env;
use shoal_session::{Prober, Waits};
use shoal_shard::Shard;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::ServerDisk;

const PERIOD: Duration = Duration::from_millis(100);
/// How often the process tries whether it is run, and over how long it adds up the time that it is not.
const CPU_TICK: Duration = Duration::from_millis(20);
const CPU_WINDOW: Duration = Duration::from_secs(1);
/// A link of 100 Mbit/s needs longer for this than a peer allows, and one of 1 Gbit/s a third of that.
const TEST_BYTES: usize = 8 << 20;
/// A link that takes so long is slow enough, and the test is ended.
const TEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Leaves most of a slow resource to replication, and fits two tests into the time that a suspect
/// takes to be cleared.
const TEST_PAUSE: Duration = Duration::from_secs(2);

/// The latest load test.
#[derive(Clone, Copy, Default)]
struct Test {
    resource: Option<Resource>,
    /// The time of the last one that ended.
    took: Duration,
    running_since: Option<Time>,
}

/// Runs until it is dropped.
pub async fn run(
    env: &Env,
    prober: &Prober,
    replicas: &Replicas<Shard>,
    server_disk: &impl ServerDisk,
) {
    let (stalled, test) = (Arc::<Mutex<Duration>>::default(), Cell::new(Test::default()));
    // On the heartbeat thread, since the others are also late when they are only busy.
    let clock = env.heartbeat_thread().spawn(time_stalls(env.clone(), stalled.clone()));
    let _clock = AbortOnDropHandle::new(clock);
    let gauges = Resource::ALL.map(|it| gauge!("shoal_wait_seconds", "resource" => it.name()));
    let report = async {
        loop {
            sleep(PERIOD).await;
            let statuses = replicas.statuses();
            let sync_delay = statuses.iter().map(|it| it.sync_delay).max().unwrap_or_default();
            let mut waits: Waits = [*stalled.lock(), sync_delay, lag(&statuses)];
            if let Test { resource: Some(resource), took, running_since } = test.get() {
                let so_far = running_since.map(|since| env.now() - since).unwrap_or_default();
                waits[resource as usize] = waits[resource as usize].max(took).max(so_far);
            }
            gauges.iter().zip(waits).for_each(|(gauge, wait)| gauge.set(wait));
            prober.set_waits(waits);
        }
    };
    tokio::join!(biased; report, run_tests(env, prober, server_disk, &test));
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
        let took = (env.now() - before).min(CPU_WINDOW);
        let mut stalled = stalled.lock();
        let earlier = stalled.mul_f64(1.0 - took.div_duration_f64(CPU_WINDOW));
        *stalled = earlier + took.saturating_sub(CPU_TICK);
    }
}

/// Tests whichever resource is complained of. The CPU's figure needs no load.
async fn run_tests(env: &Env, prober: &Prober, server_disk: &impl ServerDisk, test: &Cell<Test>) {
    loop {
        sleep(TEST_PAUSE).await;
        let complaint = prober.take_complaint().filter(|(_, resource)| *resource != Resource::Cpu);
        let Some((peer, resource)) = complaint else {
            test.take();
            continue;
        };
        // Random, since a disk or a link may compress.
        let mut load = vec![0; TEST_BYTES];
        fastrand::Rng::with_seed(env.random()).fill(&mut load);
        let (load, began) = (Bytes::from(load), env.now());
        test.update(|last| Test { resource: Some(resource), running_since: Some(began), ..last });
        // Only the time matters. Full disks and lost peers are noticed in other ways.
        match resource {
            Resource::Disk => drop(server_disk.write_and_discard(load).await),
            _ => drop(timeout(TEST_TIMEOUT, prober.echo(peer, load)).await),
        }
        test.update(|it| Test { took: env.now() - began, running_since: None, ..it });
    }
}
