//! What one metadata server's relay says to another's.

use serde::{Deserialize, Serialize};
use shoal_proto::lock::{Renewal, Renewed};
use shoal_proto::meta::{Rider, Share};
use shoal_proto::relay::Envelope;
use shoal_proto::{RequestSeq, SessionId, ShardId, Term};

/// The head of a frame. The payload is as the client or the shard encoded it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hop {
    Request {
        session: SessionId,
        envelope: Envelope,
        riders: Vec<Rider>,
    },
    /// As `Reply`, if that is final and answers riders too.
    Shares {
        session: SessionId,
        seq: RequestSeq,
        shares: Vec<Share>,
    },
    /// Goes back over the connection that the request came by, so that the relay knows when a
    /// reply may have been lost.
    Reply {
        session: SessionId,
        seq: RequestSeq,
        fate: Fate,
    },
    Release {
        session: SessionId,
        shard: ShardId,
    },
    Recall {
        session: SessionId,
        shard: ShardId,
    },
    Renew {
        shard: ShardId,
        renewals: Vec<Renewal>,
    },
    Renewed(Vec<Renewed>),
    Peer {
        from: ShardId,
        to: ShardId,
    },
    /// The sender leads these.
    Leading(Vec<(ShardId, Term)>),
    /// The managers have not answered the sender for long.
    ManagersLost,
    /// The map of this epoch has the receiver stood down. A map may be too large to reach it.
    StoodDown {
        epoch: u64,
    },
    /// Retired: no release that is served sends it.
    OldClients,
    /// The sender's requests wait far longer for the receiver than for most leaders. From level 6.
    Behind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// The payload is the final reply.
    Answered,
    NotLeader,
    Overloaded,
}

#[test]
fn it_is_encoded_as_listed() {
    shoal_encodings::check::<Hop>("wire: between relays");
}
