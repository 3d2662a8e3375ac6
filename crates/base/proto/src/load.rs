//! Where a metadata server's requests spend their time, for operators.

use std::ops::{AddAssign, Index, IndexMut};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::flow::Class;

/// Something that requests wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitKind {
    /// In a shard's queue, for the leader's thread.
    Queue(Class),
    /// File data in its session, for the relay's credit.
    Credit,
    /// For other sessions to give up their locks.
    Lock,
    /// A directory's split, from beginning to end.
    Split,
    /// A create, from leaving the queue until it is logged: for a split, a lock or another shard.
    CreatePlan,
    /// A create, from then until a quorum has synced it and the leader has applied it.
    CreateLog,
}

impl WaitKind {
    pub const ALL: [Self; 8] = [
        Self::Queue(Class::Interactive),
        Self::Queue(Class::Batch),
        Self::Queue(Class::Bulk),
        Self::Credit,
        Self::Lock,
        Self::Split,
        Self::CreatePlan,
        Self::CreateLog,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Queue(Class::Interactive) => "queue_interactive",
            Self::Queue(Class::Batch) => "queue_batch",
            Self::Queue(Class::Bulk) => "queue_bulk",
            Self::Credit => "credit",
            Self::Lock => "lock",
            Self::Split => "split",
            Self::CreatePlan => "create_plan",
            Self::CreateLog => "create_log",
        }
    }

    fn index(self) -> usize {
        Self::ALL.iter().position(|stage| *stage == self).expect("all stages are listed")
    }
}

/// Some waits, and their sum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay {
    pub count: u64,
    pub micros: u64,
}

impl Delay {
    pub fn note(&mut self, wait: Duration) {
        *self += Self { count: 1, micros: wait.as_micros() as u64 };
    }

    /// What has been added since `earlier`. Nothing, if the count has begun again.
    pub fn since(self, earlier: Self) -> Self {
        let since =
            self.count.checked_sub(earlier.count).zip(self.micros.checked_sub(earlier.micros));
        since.map_or_else(Self::default, |(count, micros)| Self { count, micros })
    }

    pub fn mean(self) -> Duration {
        Duration::from_micros(self.micros.checked_div(self.count).unwrap_or(0))
    }
}

impl AddAssign for Delay {
    fn add_assign(&mut self, more: Self) {
        *self = Self { count: self.count + more.count, micros: self.micros + more.micros };
    }
}

/// Counts that only rise, of some span of time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delays {
    stages: [Delay; WaitKind::ALL.len()],
    pub recalls: u64,
}

impl Index<WaitKind> for Delays {
    type Output = Delay;

    fn index(&self, stage: WaitKind) -> &Delay {
        &self.stages[stage.index()]
    }
}

impl IndexMut<WaitKind> for Delays {
    fn index_mut(&mut self, stage: WaitKind) -> &mut Delay {
        &mut self.stages[stage.index()]
    }
}

impl AddAssign<&Self> for Delays {
    fn add_assign(&mut self, more: &Self) {
        WaitKind::ALL.into_iter().for_each(|stage| self[stage] += more[stage]);
        self.recalls += more.recalls;
    }
}

/// A relay's credit at one moment, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreditLevel {
    pub window: u64,
    pub granted: u64,
    /// What those in line have asked for.
    pub wanted: u64,
}

/// A metadata server's waits since it started, and its credit now.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerLoad {
    pub delays: Delays,
    pub credit: CreditLevel,
}
