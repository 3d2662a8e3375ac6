//! The generator's own load, without which a reader cannot tell whose limit a result shows.

use std::time::Duration;
use std::{fmt, fs};

use nix::time::ClockId;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::task::yield_now;

/// How many bytes a worker's ranks may make and copy before it looks at its sockets again.
pub(crate) const TURN_BYTES: u64 = 1 << 20;

/// A worker's one thread stands in for hundreds of nodes. Without turns, one node's replies would lie
/// in its socket while the others fill their buffers, and that time would count toward its creates.
pub(crate) async fn await_turn(bytes: u64) {
    static MADE: Mutex<u64> = Mutex::const_new(0);
    if bytes > 0 {
        let mut made = MADE.lock().await;
        if *made >= TURN_BYTES {
            *made = 0;
            yield_now().await;
        }
        *made += bytes.min(TURN_BYTES);
    }
}

/// A worker that is busy for this share of some stretch has work waiting for it nearly always.
const SATURATED: f64 = 0.8;

/// One of the two that a load may have to wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Generator,
    /// The servers, the network and the daemons of real mounts.
    FileSystem,
}

impl fmt::Display for Side {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Generator => "the generator",
            Self::FileSystem => "the file system",
        })
    }
}

/// What the worker processes used over some stretch. If the busiest one's time comes near the
/// stretch's length, the result is the generator's and not the servers'.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct GeneratorLoad {
    pub workers: u32,
    /// Of all workers together. The daemons of real mounts are not counted.
    pub cpu_s: f64,
    /// The longest that one worker's thread was running, or ready to run and without a core.
    pub busiest_s: f64,
}

impl GeneratorLoad {
    /// Which side the load waited for, if this was used in `stretch`.
    pub fn limit(self, stretch: Duration) -> Side {
        match self.busiest_s >= SATURATED * stretch.as_secs_f64() {
            true => Side::Generator,
            false => Side::FileSystem,
        }
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            workers: self.workers + other.workers,
            cpu_s: self.cpu_s + other.cpu_s,
            busiest_s: self.busiest_s.max(other.busiest_s),
        }
    }
}

impl fmt::Display for GeneratorLoad {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { workers, cpu_s, busiest_s } = self;
        write!(f, "{cpu_s:.2} s of CPU in {workers} workers, the busiest for {busiest_s:.3} s")
    }
}

/// What this worker has used so far.
pub(crate) struct Usage {
    cpu: Duration,
    busy: Duration,
}

impl Usage {
    pub fn now() -> Self {
        let read = |clock: ClockId| clock.now().map(Duration::from).unwrap_or_default();
        let busy = read(ClockId::CLOCK_THREAD_CPUTIME_ID) + time_without_core().unwrap_or_default();
        Self { cpu: read(ClockId::CLOCK_PROCESS_CPUTIME_ID), busy }
    }

    pub fn load_since(&self) -> GeneratorLoad {
        let now = Self::now();
        GeneratorLoad {
            workers: 1,
            cpu_s: now.cpu.saturating_sub(self.cpu).as_secs_f64(),
            busiest_s: now.busy.saturating_sub(self.busy).as_secs_f64(),
        }
    }
}

fn time_without_core() -> Option<Duration> {
    let counters = fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    counters.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}
