//! The envelopes in which a session and its relay pass the messages of [`meta`](crate::meta).
//!
//! Each is the head of a frame. What it carries is the payload, which a relay looks into only to share an answer.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::flow::{Demand, Flow};
use crate::{NodeId, RequestSeq, ShardId};

/// From a session to the metadata server that it is connected to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToRelay {
    /// Carries a [`Request`](crate::meta::Request). While the connection lasts, the relay sends it
    /// again to each new leader of the shard, until one answers.
    Request(Envelope),
    /// Carries [`Releases`](crate::lock::Releases).
    Release { shard: ShardId },
    /// Carries the shards whose leases are to be renewed. `sent` is the time on the session's clock.
    Renew { sent: Duration },
    /// Answered with a `Map` if the relay has one later than `epoch`, and then a `Heartbeat`, which
    /// repeats `sent`: the time on the session's clock.
    Heartbeat { epoch: u64, sent: Duration },
    /// Answered with `Credit`, if any is wanted.
    Demand(Demand),
    /// Answered with `SquashesRoot`.
    AskSquash,
}

/// All that a relay knows of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    pub shard: ShardId,
    pub seq: RequestSeq,
    pub flow: Flow,
    /// It makes a regular file, so data is likely to follow.
    pub is_create: bool,
    /// One answer may serve all requests that differ from this only in their `seq`.
    pub may_share: bool,
}

/// From a metadata server to a session that is connected to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromRelay {
    /// Carries a final [`Reply`](crate::meta::Reply). With `needs_credit`, the session must ask
    /// before it moves file data.
    Reply { leader: NodeId, needs_credit: bool },
    /// So much file data may be moved. Without `needs_credit`, so may all that follows.
    Credit { bytes: u64, needs_credit: bool },
    /// The request was turned away for now: back off, then send it again.
    Overloaded { seq: RequestSeq },
    /// Carries a [`Recall`](crate::lock::Recall).
    Recall { shard: ShardId },
    /// Carries the [`Renewed`](crate::lock::Renewed) of the shards that have answered a `Renew`.
    Renewed,
    /// Carries a [`MapUpdate`](crate::map::MapUpdate) from the epoch of the session's heartbeat.
    Map,
    /// Not safe if the managers may be hearing other relays and not this one, and so be counting
    /// its sessions as silent.
    Heartbeat { is_safe: bool, sent: Duration },
    /// A request waits for a leader that this relay has not heard for long. Another relay may.
    Stranded,
    /// This server works badly with others, or is behind them in a burst. Any other relay is better.
    StoodDown,
    /// The session is over.
    Ended,
    /// Whether this server's shards take root for nobody. It changes only with a restart.
    SquashesRoot(bool),
}
