//! What a sender declares of its traffic, so that no receiver has to guess.
//!
//! `docs/design/flow-control.md` tells what follows from it.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Caller;

/// The most credit for file data that one grant gives.
pub const CREDIT_QUANTUM: u64 = 2 << 20;

/// Where Slurm, PBS, LSF and Flux name a process's job. Flux often runs within another's job, and the first that is set counts.
pub const JOB_VARIABLES: [&str; 4] = ["SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID", "FLUX_JOB_ID"];

/// Picks a request's lane between servers, how long it may linger, and its queue at the shard.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Class {
    /// Its session probably does nothing but wait for it.
    #[default]
    Interactive,
    /// One of many that its session has under way.
    Batch,
    /// A commit. It may carry file data, and any other request may be waiting for it.
    Bulk,
}

impl Class {
    pub const ALL: [Self; 3] = [Self::Interactive, Self::Batch, Self::Bulk];
}

/// A hash of a [`Caller`]'s user and job. It is short, which bounds the number of queues. Jobs that
/// collide have one share between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JobId(pub u16);

impl JobId {
    /// All scans together, whoever runs them. They give way to every other job.
    pub const BACKGROUND: Self = Self(u16::MAX);

    pub fn of(caller: &Caller) -> Self {
        let hash = xxh3_64_with_seed(&caller.job, caller.uid.into()) as u16;
        Self(hash.min(Self::BACKGROUND.0 - 1))
    }

    /// That of what servers and sessions ask on nobody's behalf, such as which objects are garbage.
    pub fn housekeeping() -> Self {
        Self::of(&Caller::root())
    }
}

/// One job's requests of one class. Flows take turns wherever requests queue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Flow {
    pub class: Class,
    pub job: JobId,
}

/// All that a session has to say of its file data, so a later one replaces an earlier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    pub job: JobId,
    /// The bytes that are on their way under earlier grants. Other credit is given back.
    pub in_use: u64,
    /// The bytes that wait for a grant, up to a [`CREDIT_QUANTUM`].
    pub wanted: u64,
}
