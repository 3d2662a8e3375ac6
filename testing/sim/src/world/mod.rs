//! Machines, their clocks and the network between them, all on one thread.
//!
//! Each process has a tokio runtime of its own, whose clock is paused. The world moves it on when
//! bytes arrive for the process, or after a few milliseconds. To pause a process is to leave it
//! alone, and to kill it is to drop its runtime.

mod net;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use fastrand::Rng;
pub use net::{Impairment, Network};
use shoal_proto::{Time, Timestamp};
use shoal_rpc::{Clock, Env};
use tokio::runtime::{Builder, Runtime};
use tokio::task::LocalSet;

/// True time since the world began, in milliseconds.
pub type Millis = u64;

/// The most by which a machine's clock runs fast or slow, which is what the leases allow for.
const DRIFT: f64 = 0.045;

/// A machine, which runs one process at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Host(pub usize);

impl Host {
    pub fn address(self) -> String {
        format!("192.0.2.{}:7000", self.0)
    }
}

pub struct World {
    pub rng: Rng,
    pub network: Network,
    /// The longest that a process's timers may be late.
    pub slack: Millis,
    now: Arc<AtomicU64>,
    machines: Vec<Machine>,
}

struct Machine {
    name: String,
    clock: Arc<DriftingClock>,
    process: Option<Process>,
    is_paused: bool,
    /// It runs only for the first tenth of each such period.
    throttle: Option<Millis>,
}

struct Process {
    tasks: LocalSet,
    runtime: Runtime,
    last_run: Millis,
    next_run: Millis,
}

struct DriftingClock {
    true_time: Arc<AtomicU64>,
    rate: f64,
    wall_offset_s: AtomicI64,
}

impl Clock for DriftingClock {
    fn now(&self) -> Time {
        Time(Duration::from_micros((self.true_time.load(Relaxed) as f64 * self.rate * 1e3) as u64))
    }

    fn wall(&self) -> Timestamp {
        let Time(elapsed) = self.now();
        let seconds = elapsed.as_secs() as i64 + self.wall_offset_s.load(Relaxed);
        Timestamp { seconds, nanos: elapsed.subsec_nanos() }
    }
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let now = Arc::new(AtomicU64::new(0));
        Self {
            network: Network::new(rng.fork(), now.clone()),
            rng,
            slack: 10,
            now,
            machines: Vec::new(),
        }
    }

    pub fn now(&self) -> Millis {
        self.now.load(Relaxed)
    }

    /// Reads the true time, from inside a process.
    pub fn stopwatch(&self) -> impl Fn() -> Millis + use<> {
        let now = self.now.clone();
        move || now.load(Relaxed)
    }

    pub fn add_host(&mut self, name: String) -> Host {
        let rate = 1.0 + DRIFT * f64::from(self.rng.i8(-1..=1));
        self.add_host_with_rate(name, rate)
    }

    /// Its clocks count `rate` seconds in each true one.
    pub fn add_host_with_rate(&mut self, name: String, rate: f64) -> Host {
        let clock = Arc::new(DriftingClock {
            true_time: self.now.clone(),
            rate,
            wall_offset_s: 1_800_000_000.into(),
        });
        self.machines.push(Machine {
            name,
            clock,
            process: None,
            is_paused: false,
            throttle: None,
        });
        Host(self.machines.len() - 1)
    }

    pub fn hosts(&self) -> impl Iterator<Item = Host> + use<> {
        (0..self.machines.len()).map(Host)
    }

    pub fn name(&self, host: Host) -> &str {
        &self.machines[host.0].name
    }

    pub fn is_running(&self, host: Host) -> bool {
        self.machines[host.0].process.is_some()
    }

    pub fn start<F: Future<Output = ()> + 'static>(
        &mut self,
        host: Host,
        main: impl FnOnce(Env) -> F,
    ) {
        self.network.set_dark(host, false);
        let (now, machine) = (self.now(), &mut self.machines[host.0]);
        let env = Env::new(machine.clock.clone(), self.network.port(host), self.rng.u64(..));
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let (tasks, runtime) = (LocalSet::new(), runtime.expect("it needs nothing of the system"));
        tasks.spawn_local(main(env));
        machine.process = Some(Process { tasks, runtime, last_run: now, next_run: now + 1 });
        machine.is_paused = false;
    }

    /// Its peers see their connections close, unless the host has been made dark first.
    pub fn kill(&mut self, host: Host) {
        // Before the tasks go, since tokio drops them in no fixed order.
        self.network.close_all(host);
        if let Some(Process { tasks, runtime, .. }) = self.machines[host.0].process.take() {
            let _context = runtime.enter();
            drop(tasks);
        }
    }

    pub fn set_paused(&mut self, host: Host, is_paused: bool) {
        self.machines[host.0].is_paused = is_paused;
    }

    /// Stops a host for nine tenths of each period.
    pub fn set_throttle(&mut self, host: Host, period: Option<Millis>) {
        self.machines[host.0].throttle = period;
    }

    pub fn wall_clock(&self, host: Host) -> Timestamp {
        self.machines[host.0].clock.wall()
    }

    pub fn step_wall_clock(&mut self, host: Host, seconds: i64) {
        self.machines[host.0].clock.wall_offset_s.fetch_add(seconds, Relaxed);
    }

    /// Runs until `is_done`, or for `limit` at most, and says whether it is done.
    pub fn run_until(&mut self, limit: Millis, mut is_done: impl FnMut() -> bool) -> bool {
        let end = self.now() + limit;
        while !is_done() {
            if self.now() >= end {
                return false;
            }
            self.tick();
        }
        true
    }

    pub fn run_for(&mut self, span: Millis) {
        self.run_until(span, || false);
    }

    fn tick(&mut self) {
        let now = self.now.fetch_add(1, Relaxed) + 1;
        for host in self.network.deliver() {
            self.machines[host.0].process.iter_mut().for_each(|process| process.next_run = now);
        }
        for Machine { name, process, is_paused, throttle, .. } in &mut self.machines {
            let is_stopped =
                *is_paused || throttle.is_some_and(|period| now % period >= period / 10);
            if let Some(process) = process.as_mut().filter(|it| it.next_run <= now && !is_stopped) {
                tracing::error_span!("", now, name).in_scope(|| process.run(now));
                process.next_run = now + self.rng.u64(1..=self.slack);
            }
        }
    }
}

impl Drop for World {
    fn drop(&mut self) {
        self.hosts().for_each(|host| self.kill(host));
    }
}

impl Process {
    /// Fires the timers that have come due, and runs until no task has anything to do.
    fn run(&mut self, now: Millis) {
        let missed = now - 1 - std::mem::replace(&mut self.last_run, now);
        self.tasks.block_on(&self.runtime, async {
            if missed > 0 {
                tokio::time::advance(Duration::from_millis(missed)).await;
            }
            // A paused clock moves on by itself only when every task waits.
            tokio::time::sleep(Duration::from_millis(1)).await;
        });
    }
}
