//! Two clocks that must not be mixed, and the periods on which nodes have to agree.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How long a client may trust its locks on a shard, from the *sending* of the request whose
/// reply renewed them.
pub const LEASE: Duration = Duration::from_secs(1);
/// How long a server takes a lease to last: [`LEASE`], with room for clocks that drift by 5%.
pub const LEASE_WITH_DRIFT: Duration = Duration::from_millis(1100);
/// How long a recall goes unanswered before it is sent again.
pub const RECALL_PERIOD: Duration = Duration::from_millis(250);
/// How long a client that only reads waits for a writer that says nothing.
pub const WRITER_DEADLINE: Duration = Duration::from_millis(1500);
/// How often a client shows that its session lives.
pub const HEARTBEAT_PERIOD: Duration = Duration::from_secs(5);
/// The silence after which a session is evicted.
pub const EVICTION_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a session lives on the heartbeats that it sends to the managers itself. One that reaches
/// no metadata server can neither use its locks nor give them back.
pub const UNRELAYED_TIMEOUT: Duration = EVICTION_TIMEOUT.saturating_mul(2);
/// The silence after which the managers mark a server down.
pub const DOWN_AFTER: Duration = Duration::from_secs(3);
/// How often a client reports the files that it has held open for this long.
pub const OPEN_REPORT_PERIOD: Duration = Duration::from_secs(10);
/// How long unlinked or overwritten data outlives the last sign of a reader. It outlasts a report
/// period and an eviction together, and shards reclaim nothing while an eviction may be overdue. So
/// only an evicted reader can find its data gone.
pub const READER_GRACE: Duration = Duration::from_secs(45);

/// A reading of one node's monotonic clock, which counts suspension. It means nothing on another
/// node, so it has no encoding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub Duration);

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0 + span)
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

/// Wall-clock time since the Unix epoch. It is shown to users and decides nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timestamp {
    pub seconds: i64,
    pub nanos: u32,
}
