//! The envelopes in which a session and its relay pass the messages of [`meta`](crate::meta).
//!
//! Each is the head of a frame. What it carries is the payload, which a relay does not look into.

use serde::{Deserialize, Serialize};

use crate::{NodeId, RequestSeq, ShardId};

/// From a session to the metadata server that it is connected to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToRelay {
    /// Carries a [`Request`](crate::meta::Request). While the connection lasts, the relay sends it
    /// again to each new leader of the shard, until one answers.
    Request { shard: ShardId, seq: RequestSeq, purpose: Purpose },
    /// Carries [`Releases`](crate::lock::Releases).
    Release { shard: ShardId },
    /// Answered with a `Map` if the relay has one later than `epoch`, and then a `Heartbeat`.
    Heartbeat { epoch: u64 },
    /// File data is waiting, so much of it to come this way. Answered with an `Invitation`.
    Offer { bytes: u64 },
    /// Objects are waiting to be moved. Answered with a `Pass`.
    AskPass,
    /// The objects that a `Pass` admitted have been moved.
    ReturnPass,
}

/// All that a relay knows of what a request asks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    #[default]
    Other,
    Create,
    /// Other requests may be waiting for it.
    Commit,
    /// Renews a lease that has not yet lapsed. Nobody waits for it.
    Upkeep,
}

/// From a metadata server to a session that is connected to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromRelay {
    /// Carries a final [`Reply`](crate::meta::Reply).
    Reply { leader: NodeId, weather: Weather },
    /// What was offered may be sent.
    Invitation,
    /// Objects may be moved. With `has_line`, others are still waiting for one.
    Pass { has_line: bool },
    /// The request was turned away for now: back off, then send it again.
    Overloaded { seq: RequestSeq },
    /// Carries a [`Recall`](crate::lock::Recall).
    Recall { shard: ShardId },
    /// Carries a [`MapUpdate`](crate::map::MapUpdate) from the epoch of the session's heartbeat.
    Map,
    /// Not safe if the managers may be hearing other relays and not this one, and so be counting
    /// its sessions as silent.
    Heartbeat { is_safe: bool },
    /// A request waits for a leader that this relay has not heard for long. Another relay may.
    Stranded,
    /// This server works badly with others. Any other relay is better.
    StoodDown,
    /// The session is over.
    Ended,
}

/// What other sessions were doing while a request was served, and so how file data should follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Weather {
    Calm,
    /// Many were making files, as this one was. Objects need a pass.
    Crowded,
    /// Many had bursts under way, as this one had. All data is offered first, as well.
    Stormy,
}
