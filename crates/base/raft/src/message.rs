//! What the replicas of a group say to each other.
//!
//! Raft's messages travel in our own encoding. That keeps protobuf's decoder off the network, and
//! leaves a peer no way to express the messages that raft-rs takes to be local.

use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{self, EntryType, MessageType};
use serde::{Deserialize, Serialize};
use shoal_proto::{NodeId, optional_fields};

use crate::GroupId;
use crate::disk::{Applied, Digest, Entry, Membership, Position, Row};

/// From one replica to another. It may be lost, repeated, delayed or reordered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub(crate) group: GroupId,
    pub(crate) sender: Incarnation,
    /// As the sender knew it.
    pub(crate) receiver: Option<Incarnation>,
    pub(crate) body: Body,
}

/// Messages of one class should not wait behind those of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Few and small, and a delay may cost an election.
    Prompt,
    /// Answers to entries. They are as many as the load makes them.
    Receipt,
    Bulk,
}

impl Message {
    pub fn class(&self) -> Class {
        match self.body {
            Body::Raft(Raft { kind: Kind::Append, .. }) | Body::Piece(_) | Body::Loan(_) => {
                Class::Bulk
            }
            Body::Raft(Raft { kind: Kind::AppendReply, .. }) => Class::Receipt,
            _ => Class::Prompt,
        }
    }

    /// About how much memory it holds.
    pub(crate) fn weight(&self) -> usize {
        let load = match &self.body {
            Body::Raft(raft) => raft.entries.iter().map(|entry| entry.data.len()).sum(),
            Body::Piece(piece) | Body::Loan(piece) => {
                piece.rows.iter().map(|row| row.0.len() + row.1.len()).sum()
            }
            _ => 0,
        };
        size_of::<Self>() + load
    }

    /// An append with entries of no more than a small file's bytes.
    pub(crate) fn small_append(&self) -> Option<&Raft> {
        let Body::Raft(raft @ Raft { kind: Kind::Append, .. }) = &self.body else { return None };
        (!raft.entries.is_empty() && self.weight() <= 10 << 10).then_some(raft)
    }

    fn entries_mut(&mut self) -> impl Iterator<Item = &mut Bytes> {
        let entries =
            if let Body::Raft(raft) = &mut self.body { &mut raft.entries[..] } else { &mut [] };
        entries.iter_mut().map(|entry| &mut entry.data)
    }
}

/// A message without its large entries. They follow it as they are, and neither end copies them.
#[derive(Debug, Serialize, Deserialize)]
pub struct Parcel {
    message: Message,
    /// For each entry, its length if it follows.
    lengths: Vec<Option<usize>>,
}

impl Parcel {
    /// A smaller entry is copied, or it would keep all that was read with it in memory.
    const LARGE_BYTES: usize = 16 << 10;

    pub fn pack(mut message: Message) -> (Self, Vec<Bytes>) {
        let (mut lengths, mut payload) = (Vec::new(), Vec::new());
        for entry in message.entries_mut() {
            let is_large = entry.len() >= Self::LARGE_BYTES;
            lengths.push(is_large.then_some(entry.len()));
            payload.extend(is_large.then(|| std::mem::take(entry)));
        }
        (Self { message, lengths }, payload)
    }

    /// Goes before an encoded parcel and its payload, which a third server is to pass on.
    pub fn envelope(from: NodeId, to: NodeId, formation: Option<u64>) -> Self {
        let (group, sender) = (GroupId(0), Incarnation(0));
        let body = Body::Envelope { from, to, formation };
        Self { message: Message { group, sender, receiver: None, body }, lengths: Vec::new() }
    }

    /// If it is an envelope: whom it is from, for whom, and the sender's formation.
    pub fn route(&self) -> Option<(NodeId, NodeId, Option<u64>)> {
        let Body::Envelope { from, to, formation } = self.message.body else { return None };
        Some((from, to, formation))
    }

    /// `None` if the payload is too short.
    pub fn unpack(mut self, mut payload: Bytes) -> Option<Message> {
        for (entry, length) in self.message.entries_mut().zip(self.lengths) {
            if let Some(length) = length {
                *entry = (length <= payload.len()).then(|| payload.split_to(length))?;
            }
        }
        Some(self.message)
    }
}

/// One run of a replica, from a start to a crash; drawn at random, since its disk may be old.
/// What a leader has learned of one incarnation says nothing about the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Incarnation(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// Asks for a [`Standing`].
    Question,
    Answer(Standing),
    Heartbeat(Heartbeat),
    Echo(Echo),
    Raft(Raft),
    Piece(Piece),
    /// Asks for the piece of a snapshot that starts at a key.
    NextPiece {
        snapshot: Position,
        from: Bytes,
    },
    Borrow(Borrow),
    Loan(Piece),
    /// The sender lacks entries that the borrower's log no longer has.
    NoLoan,
    /// What the sender found at a consistency check.
    Digest(Position, Digest),
    Resignation(Resignation),
    /// See [`Parcel::envelope`]. It is for no replica.
    Envelope {
        from: NodeId,
        to: NodeId,
        formation: Option<u64>,
    },
    /// A follower asks the leader of this term to hand over to it. From level 6.
    Bid {
        term: u64,
    },
    /// The leader has left office for the bidder, and its log ends here. The bidder may stand as soon as its own
    /// does, as after a [`Kind::TakeOver`]. From level 6.
    Yield(Position),
}

/// Asks any member for a piece of its table, for a log that has lost its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Borrow {
    /// The table must reach this far.
    pub base: Position,
    /// The one that the borrower has begun, and the key that it has got to.
    pub snapshot: Position,
    pub from: Bytes,
}

/// What a replica knows of its group.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub term: u64,
    pub last: Position,
    pub membership: Membership,
    pub is_leader: bool,
    /// If it is empty: its node has had to set a damaged disk aside, so that does not show that it
    /// is new. If not: it has yet to make up for an empty disk, or for a lost table.
    pub has_lost_a_disk: bool,
}

impl Standing {
    /// Whether it is known to have forgotten what it acknowledged, if there was any.
    pub fn is_forgetful(&self) -> bool {
        self.last == Position::default() || (self.has_lost_a_disk && !self.is_leader)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct Heartbeat {
    pub term: u64,
    /// As far as the receiver is known to have it.
    pub committed: u64,
    /// The end of the leader's log.
    pub leader_has: u64,
    /// The leader's commit index.
    pub quorum_has: u64,
    /// No member needs the log up to here.
    pub everyone_has: u64,
    /// By the leader's clock, for it to read back.
    pub sent: Duration,
    /// No client's lease that rests on this heartbeat lasts longer, from `sent`. From level 4.
    #[serde(skip)]
    pub span: Option<Duration>,
}
optional_fields!(Heartbeat { span });

/// Answers a heartbeat, and promises to elect nobody else for a while.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct Echo {
    pub term: u64,
    pub sent: Duration,
    /// Absent until the follower has made up for whatever a restart may have cost it.
    pub applied: Option<u64>,
    pub has_space: bool,
    /// Whether the follower has itself as stood down, and whether it has the leader so. The news
    /// may not reach a leader in any other way.
    pub is_stood_down: bool,
    pub is_leader_stood_down: bool,
    /// The heartbeat's.
    #[serde(skip)]
    pub span: Option<Duration>,
    /// How long the leader's oldest entry that the follower lacks has been on its way. Only beside a span.
    #[serde(skip)]
    pub undelivered: Duration,
}
optional_fields!(Echo { span, undelivered });

/// A leader's word that its term is over, and that its followers' promises are void.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Resignation {
    pub term: u64,
    /// For how long it has not trusted its lease.
    pub free_for: Duration,
}

/// The rows of a snapshot from one key up to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub term: u64,
    pub snapshot: Applied,
    pub from: Bytes,
    /// Absent from the last piece.
    pub until: Option<Bytes>,
    pub rows: Vec<Row>,
}

/// The fields of raft-rs's message that its elections and appends use.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct Raft {
    pub kind: Kind,
    pub term: u64,
    pub position: Position,
    pub committed: Position,
    /// If this is a refusal: a hint of how much of the log matches.
    pub refusal: Option<u64>,
    /// If this answers a request for a vote: for how long no leader's lease has rested on the voter.
    pub free_for: Duration,
    /// They follow `position`.
    entries: Vec<WireEntry>,
    /// If this answers a request for a vote: for how much longer a client's lease may rest on the voter.
    #[serde(skip)]
    pub leases_left: Option<Duration>,
}
optional_fields!(Raft { leases_left });

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    Append,
    AppendReply,
    PreVote,
    PreVoteReply,
    Vote,
    VoteReply,
    /// The leader has given up its lease, and asks the receiver to stand at once.
    TakeOver,
    /// A request for a vote that follows from [`Self::TakeOver`], and so overrides a promise.
    HandoverVote,
}

const KINDS: [(Kind, MessageType); 8] = [
    (Kind::Append, MessageType::MsgAppend),
    (Kind::AppendReply, MessageType::MsgAppendResponse),
    (Kind::PreVote, MessageType::MsgRequestPreVote),
    (Kind::PreVoteReply, MessageType::MsgRequestPreVoteResponse),
    (Kind::Vote, MessageType::MsgRequestVote),
    (Kind::VoteReply, MessageType::MsgRequestVoteResponse),
    (Kind::TakeOver, MessageType::MsgTimeoutNow),
    (Kind::HandoverVote, MessageType::MsgRequestVote),
];

#[derive(Clone, Debug, Serialize, Deserialize)]
struct WireEntry {
    term: u64,
    is_membership: bool,
    data: Bytes,
    /// A consistency check is here, where no machine sees it.
    context: Bytes,
}

impl Raft {
    /// `None` for the kinds that we have our own messages for.
    pub fn pack(
        message: eraftpb::Message,
        free_for: Duration,
        leases_left: Option<Duration>,
    ) -> Option<Self> {
        let (kind, _) = *KINDS.iter().find(|(_, kind)| *kind == message.msg_type)?;
        let is_handover = message.context == raft::CAMPAIGN_TRANSFER;
        let entries = message.entries.into_iter().map(|entry| WireEntry {
            term: entry.term,
            is_membership: entry.entry_type != EntryType::EntryNormal,
            data: entry.data,
            context: entry.context,
        });
        Some(Self {
            kind: if is_handover { Kind::HandoverVote } else { kind },
            term: message.term,
            position: Position { term: message.log_term, index: message.index },
            committed: Position { term: message.commit_term, index: message.commit },
            refusal: message.reject.then_some(message.reject_hint),
            free_for: if kind == Kind::VoteReply { free_for } else { Duration::ZERO },
            entries: entries.collect(),
            leases_left: leases_left.filter(|_| kind == Kind::VoteReply),
        })
    }

    pub fn unpack(self) -> eraftpb::Message {
        let (_, msg_type) = KINDS[self.kind as usize];
        let entries = self.entries.into_iter().zip(self.position.index + 1..);
        let entries = entries.map(|(WireEntry { term, is_membership, data, context }, index)| {
            let entry_type =
                if is_membership { EntryType::EntryConfChange } else { EntryType::EntryNormal };
            Entry { term, index, entry_type, data, context, ..Entry::default() }
        });
        eraftpb::Message {
            msg_type,
            term: self.term,
            log_term: self.position.term,
            index: self.position.index,
            commit_term: self.committed.term,
            commit: self.committed.index,
            reject: self.refusal.is_some(),
            reject_hint: self.refusal.unwrap_or_default(),
            entries: entries.collect(),
            ..eraftpb::Message::default()
        }
    }

    /// The places in the sender's log that an append shows.
    pub fn positions(&self) -> impl Iterator<Item = Position> {
        let entries = self.entries.iter().zip(self.position.index + 1..);
        let entries = entries.map(|(entry, index)| Position { term: entry.term, index });
        std::iter::once(self.position).chain(entries)
    }

    /// Whether some replica could have sent it. raft-rs panics at several that none could.
    pub fn is_well_formed(&self) -> bool {
        const FAR: u64 = u64::MAX / 2;
        let has_ordered_terms = || {
            let terms = self.positions().map(|position| position.term);
            [1].into_iter().chain(terms).chain([self.term]).is_sorted()
        };
        (1..FAR).contains(&self.term)
            && self.position.index.max(self.refusal.unwrap_or_default()) < FAR
            && (self.kind != Kind::Append || has_ordered_terms())
    }
}

#[cfg(test)]
mod tests {
    use shoal_proto::codec;

    use super::*;

    #[test]
    fn a_parcel_brings_entries_of_all_sizes_in_order_unless_its_payload_is_cut_short() {
        let entries = [3, Parcel::LARGE_BYTES, 0, Parcel::LARGE_BYTES + 5, 9]
            .map(|bytes| Entry { data: vec![bytes as u8; bytes].into(), ..Entry::default() });
        let (msg_type, entries) = (MessageType::MsgAppend, entries.to_vec().into());
        let append = eraftpb::Message { msg_type, entries, ..Default::default() };
        let body = Body::Raft(Raft::pack(append, Duration::ZERO, None).unwrap());
        let sent = Message { group: GroupId(1), sender: Incarnation(2), receiver: None, body };

        let (parcel, parts) = Parcel::pack(sent.clone());
        assert_eq!(parts.len(), 2);
        let (head, payload) = (codec::encode(&parcel), Bytes::from(parts.concat()));
        let receive = |payload| codec::decode::<Parcel>(&head).unwrap().unpack(payload);
        assert!(receive(payload.slice(1..)).is_none());
        assert_eq!(codec::encode(&receive(payload).unwrap()), codec::encode(&sent));
    }

    #[test]
    fn it_is_encoded_as_listed() {
        shoal_encodings::check::<Parcel>("wire: raft");
    }
}
