//! Measures how long this server's work waits for its CPU, its disk and its link. The managers
//! judge that against its peers, once the part that the server's own load explains is taken off (`blame`).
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
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::ServerDisk;
use crate::blame::{Blame, WriteBacklog};

const PERIOD: Duration = Duration::from_millis(100);
/// How long a peak is remembered.
const MEMORY: Duration = Duration::from_secs(5);
/// How often the process tries whether it is run, and over how long it adds up the time that it is not.
const CPU_TICK: Duration = Duration::from_millis(20);
const CPU_WINDOW: Duration = scale(SLOW_WAIT, 2, 1);
/// The server is busy while the threads that serve requests were late for a quarter of this.
const BUSY_WINDOW: Duration = scale(SLOW_WAIT, 1, 4);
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
    samples: RefCell<VecDeque<Sample>>,
    /// For each resource, when the load test that is under way began.
    tests: [Cell<Option<Time>>; Resource::ALL.len()],
    is_stood_down: Cell<bool>,
}

struct Sample {
    taken: Time,
    waits: [Duration; Resource::ALL.len()],
    blamed: [Duration; Resource::ALL.len()],
}

impl Monitor {
    /// A peak is of whole waits, so that a busy server's still raise the bar for its peers.
    pub fn waits(&self) -> Waits {
        let samples = self.samples.borrow();
        Resource::ALL.map(|resource| {
            let peak = samples.iter().map(|it| it.waits[resource as usize]).max();
            let present = samples.back().map(|it| it.blamed[resource as usize]);
            Wait { present: present.unwrap_or_default(), peak: peak.unwrap_or_default() }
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
            self.sample(env, replicas, server_disk),
            self.test(env, Resource::Disk, write),
            self.test(env, Resource::Link, send),
        );
    }

    async fn sample(&self, env: &Env, replicas: &Replicas<Shard>, server_disk: &impl ServerDisk) {
        // The heartbeat thread is late only if the process is not run. The others also when they are busy.
        let unrun = Stalls::start(env, &env.heartbeat_thread(), CPU_WINDOW);
        let behind = Stalls::start(env, &Handle::current(), BUSY_WINDOW);
        let pass_mark = TEST_BYTES as f64 / RECOVERED_WAIT.as_secs_f64();
        let mut writes = WriteBacklog::new(pass_mark, server_disk.bytes_written());
        let (mut disk, mut link) = (Blame::default(), Blame::default());
        let gauges = Resource::ALL.map(|it| gauge!("shoal_wait_seconds", "resource" => it.name()));
        loop {
            let before = env.now();
            sleep(PERIOD).await;
            let (now, statuses) = (env.now(), replicas.statuses());
            let is_busy = behind.get(now) >= BUSY_WINDOW / 4;
            let is_writing = writes.note(now - before, server_disk.bytes_written());
            let (unrun, lag) = (unrun.get(now), lag(&statuses));
            let sync_delay = statuses.iter().map(|it| it.sync_delay).max().unwrap_or_default();
            let mut sample = Sample {
                taken: now,
                waits: [unrun, sync_delay, lag],
                blamed: [
                    unrun,
                    disk.note(sync_delay, is_busy || is_writing),
                    link.note(lag, is_busy),
                ],
            };
            for (resource, (test, gauge)) in self.tests.iter().zip(&gauges).enumerate() {
                let wait = &mut sample.waits[resource];
                *wait = (now - test.get().unwrap_or(now)).max(*wait);
                gauge.set(*wait);
            }
            let mut samples = self.samples.borrow_mut();
            samples.retain(|it| now - it.taken < MEMORY);
            samples.push_back(sample);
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

/// The lag of what the link carries in or out. Inward it is behind two leaders at once, since behind one it
/// may be that leader's link. Outward it is of every shard that the server leads.
fn lag(statuses: &[Status]) -> Duration {
    let (led, followed): (Vec<_>, Vec<_>) = statuses.iter().partition(|it| it.is_leading);
    let outward = led.iter().map(|it| it.lag).min().unwrap_or_default();
    let mut by_leader = BTreeMap::<_, Duration>::new();
    for Status { leader, lag, .. } in followed {
        let worst = by_leader.entry(leader).or_default();
        *worst = *lag.max(worst);
    }
    let mut lags = Vec::from_iter(by_leader.into_values());
    lags.sort_unstable();
    lags.into_iter().nth_back(1).unwrap_or_default().max(outward)
}

/// About how much of a window of time a runtime's timers were overdue in.
struct Stalls {
    /// That sum, and when it was last brought up to date.
    state: Arc<Mutex<(Duration, Time)>>,
    window: Duration,
    _task: AbortOnDropHandle<()>,
}

impl Stalls {
    fn start(env: &Env, runtime: &Handle, window: Duration) -> Self {
        let state = Arc::new(Mutex::new((Duration::ZERO, env.now())));
        let (env, shared) = (env.clone(), state.clone());
        let task = runtime.spawn(async move {
            loop {
                sleep(CPU_TICK).await;
                let (now, mut state) = (env.now(), shared.lock());
                *state = (Self::at(now, *state, window), now);
            }
        });
        Self { state, window, _task: AbortOnDropHandle::new(task) }
    }

    /// A stall counts while it lasts.
    fn get(&self, now: Time) -> Duration {
        Self::at(now, *self.state.lock(), self.window)
    }

    fn at(now: Time, (stalled, noted): (Duration, Time), window: Duration) -> Duration {
        let took = (now - noted).min(LONGEST_STALL).min(window);
        stalled.mul_f64(1.0 - took.div_duration_f64(window)) + took.saturating_sub(CPU_TICK)
    }
}
