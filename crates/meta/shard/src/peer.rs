//! What shards say to each other. Whoever asks, asks again until it has its answer.

use serde::{Deserialize, Serialize};
use shoal_namespace::{Fact, Probe, Step, Ticket, TxnId};
use shoal_proto::SessionId;
use shoal_proto::lock::{Release, Stamp};
use shoal_proto::quota::{Account, Amount, Usage};

use crate::claims::Age;
use crate::quota::{Allotment, Holding, Want};
use crate::waits::OpId;

/// A message between shards, which their hosts carry without looking into it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerMessage(pub(crate) Message);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Probe(OpId, Vec<Probe>),
    Facts(OpId, Vec<(Probe, Fact)>),
    /// With the session whose change it is.
    Prepare(Age, Option<SessionId>, Vec<Step>),
    /// `None` is a vote against.
    Vote(TxnId, Option<Ticket>),
    /// The vote that the commit counted, or `None` for an abort.
    Outcome(TxnId, Option<Ticket>),
    /// Acknowledges a commit.
    Resolved(TxnId),
    /// Asks for an `Outcome`.
    Inquire(TxnId),
    /// To the quota master.
    Wants(Vec<(Account, Want)>),
    Allotment(Allotment),
    /// Answers the `Allotment` of this round.
    Holdings(Stamp, Vec<Holding>),
    /// To the quota master.
    Join,
    /// Answers `Join`.
    Limits(Vec<(Account, Amount)>),
    /// As `Holdings`, with how much of each may be about to be freed.
    FallingHoldings(Stamp, Vec<Holding>, Vec<Amount>),
    /// A vote for a change that moves a directory which is watched.
    WatchedVote(TxnId, Ticket),
    /// Answers a repeated commit that has applied, and whose `Resolved` waits for watchers. From level 4.
    Alerting(TxnId),
    /// From the quota master, from level 4 on: what do the accounts from this one on use?
    Survey(Stamp, Account),
    Surveyed(Stamp, Vec<Usage>),
    /// From level 5 on. As `Limits`, with the projects' retention times.
    Terms(Vec<(Account, Amount)>, Vec<(u32, std::time::Duration)>),
    /// To the quota master, from level 5 on: the use of these accounts has fallen since the last survey.
    Fallen(Vec<Account>),
    /// From level 5 on. A writer has just said that this pool's full disks have refused it.
    WriteRefused(shoal_proto::pool::PoolName),
    /// From level 6 on. As `Prepare`, for an operator's order, which a closed shard takes too.
    PrepareOrder(Age, Option<SessionId>, Vec<Step>),
    /// From level 6 on. Passes on a session's [`Onward`](shoal_proto::lock::Releases::Onward), and is not repeated.
    Released(SessionId, Vec<Release>),
}

#[test]
fn it_is_encoded_as_listed() {
    shoal_encodings::check::<PeerMessage>("wire: between shards");
}
