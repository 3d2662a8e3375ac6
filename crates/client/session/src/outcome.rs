//! What a session hands to its owner.

use shoal_proto::lock::{Grant, Recall, Renewed};
use shoal_proto::meta::{Answer, Refusal};
use shoal_proto::{ShardId, Time};
use tokio::sync::mpsc;

/// The end of a call.
#[derive(Debug)]
pub struct Outcome {
    /// A refusal here is final. After `ETIMEDOUT` or an eviction, a change may have been applied. After
    /// `ETIMEDOUT` it is never applied later.
    pub result: Result<Answer, Refusal>,
    pub grant: Option<Grant>,
    /// When the request was *first* sent: the reply may be to that copy, so a lease runs from then.
    pub sent: Time,
}

/// What shards say of a session's locks, other than in a reply.
#[derive(Debug, PartialEq)]
pub enum Notice {
    Recall(ShardId, Recall),
    Renewed(Vec<Renewed>),
}

/// A session's notices, as they come.
pub struct Notices(pub(crate) mpsc::Receiver<Notice>);

impl Notices {
    /// `None` once the session is over.
    pub async fn next(&mut self) -> Option<Notice> {
        self.0.recv().await
    }
}
