//! What jobs use, and the limits on that, from level 6 on. `journal/jobs-and-limits.md` has the design.

use std::ops::AddAssign;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::level::Level;
use crate::{Caller, SessionId, Timestamp};

/// The most bytes of a job's name.
pub const MOST_NAME_BYTES: usize = 32;
/// The most jobs in a [`Report`].
pub const MOST_REPORTED: usize = 256;
/// Every mount hears of all limits.
pub const MOST_LIMITS: usize = 256;
/// The least time between two reports of a mount.
pub const SHORTEST_PERIOD: Duration = Duration::from_millis(500);

/// A user's batch job, or else a user's program.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Job {
    pub uid: u32,
    pub name: Bytes,
}

impl From<&Caller> for Job {
    fn from(caller: &Caller) -> Self {
        Self { uid: caller.uid, name: caller.job.slice(..caller.job.len().min(MOST_NAME_BYTES)) }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// As programs have read and written them, also from a node's cache.
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// Those to the metadata servers.
    pub requests: u64,
}

impl Counts {
    pub fn by_measure(self) -> ByMeasure<u64> {
        [self.read_bytes.saturating_add(self.written_bytes), self.requests]
    }
}

impl AddAssign for Counts {
    fn add_assign(&mut self, more: Self) {
        self.read_bytes = self.read_bytes.saturating_add(more.read_bytes);
        self.written_bytes = self.written_bytes.saturating_add(more.written_bytes);
        self.requests = self.requests.saturating_add(more.requests);
    }
}

/// What a limit is on.
#[derive(Clone, Copy, Debug)]
pub enum Measure {
    Bytes,
    Requests,
}

pub type ByMeasure<T> = [T; 2];

/// Whose calls a limit delays.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Whom {
    /// The jobs of this name, of any user.
    Job(Bytes),
    User(u32),
}

impl Whom {
    pub fn covers(&self, job: &Job) -> bool {
        match self {
            Self::Job(name) => job.name == name,
            Self::User(uid) => job.uid == *uid,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limit {
    pub whom: Whom,
    /// On all nodes together.
    pub per_second: ByMeasure<Option<u64>>,
    /// From now on. Without it, until it is cleared.
    pub lasts: Option<Duration>,
}

/// What a mount has counted since its last report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The proxy fills it in.
    pub session: SessionId,
    /// A report that is sent again has the same.
    pub number: u64,
    pub span: Duration,
    pub jobs: Vec<(Job, Use)>,
}

impl Report {
    pub fn is_within_bounds(&self) -> bool {
        self.jobs.len() <= MOST_REPORTED
            && self.jobs.iter().all(|(job, _)| job.name.len() <= MOST_NAME_BYTES)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Use {
    pub counts: Counts,
    /// A limit has delayed it, so it would use more.
    pub wants_more: ByMeasure<bool>,
}

/// The answer to a report, which is the same for every mount.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shares {
    pub sessions: u32,
    /// What any one mount may use. Their rates are in thousandths, as a limit may be below the number of mounts.
    pub limits: Vec<Limit>,
}

impl Shares {
    /// Over how long mounts spread their reports of light use. So the cluster sends about 1,000 a second.
    pub fn spread(sessions: u32) -> Duration {
        Duration::from_millis(sessions.into())
    }

    /// The time between two reports of a mount with heavy or limited use.
    pub fn period(sessions: u32) -> Duration {
        SHORTEST_PERIOD.max(Self::spread(sessions) / 10)
    }
}

/// All that a job has used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Total {
    pub counts: Counts,
    /// When its first and its last use were reported.
    pub first: Timestamp,
    pub last: Timestamp,
}

/// What a session asks of the leading manager. As with quotas, a client's machine vouches that it is root who asks.
/// A `viewer` is a user who may see only what is their own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// To a proxy. Answer: `Shares`.
    Report(Report),
    /// From a proxy. Answer: `Shares`.
    Reports(Vec<Report>),
    /// Answer: `Totals`, of the jobs of this name, or else of those that have lately been active.
    Totals { name: Option<Bytes>, viewer: Option<u32> },
    /// Answer: `Limits`.
    Limits { viewer: Option<u32> },
    /// It replaces any other for the same. Answer: `Limits`, once it is logged.
    SetLimit(Limit),
    /// Without a name, all of them. Answer: likewise.
    ClearLimit(Option<Whom>),
    /// Answer: `Clients`, all or those on which this job has lately been active.
    Clients { job: Option<Bytes> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Shares(Shares),
    /// With the number of mounts on which each has lately been active.
    Totals(Vec<(Job, Total, u32)>),
    Limits(Vec<Limit>),
    Clients(Vec<Client>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Client {
    pub session: SessionId,
    pub host: String,
    /// The newest that its build knows.
    pub level: Level,
}
