//! A shard leader's locks.
//!
//! Both tables live and die with one leader's term, and neither is logged. A new leader waits out
//! the [`CacheLocks`] that it knows nothing of, and asks the log who may have [`WriteLocks`].
//! `docs/design/protocol.md` has the rules that clients keep for their part.

mod cache;
mod write;

pub use cache::{CacheLocks, Effects, LockList, Round, Scope};
pub use write::{Demand, DemandId, EndedWriters, Obstacle, Purpose, WriteEffects, WriteLocks};

/// How many locks of each kind a server's shard has room for.
pub const LOCK_ROOM: usize = 1 << 20;
