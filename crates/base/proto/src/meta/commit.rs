//! What a writer sends to make its bytes part of a file.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Body, Change, Request};
use crate::data::Extent;
use crate::lock::Generation;
use crate::timeouts::{LONGEST_WAY, MOST_SKEW};
use crate::{Timestamp, codec};

/// Makes a session's writes to one file visible, all or none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Commit {
    pub mode: CommitMode,
    /// Ranges of offsets to make holes of, before the extents are laid down. In order, and disjoint.
    pub holes: Vec<Range<u64>>,
    /// Later ones cover earlier ones. Their objects are synced, and in no other commit.
    pub extents: Vec<Extent>,
    /// The file grows to this size, and to the end of the last extent, if it is smaller.
    pub min_size: u64,
    /// The session gives up every object of this file with a serial below this that is not
    /// committed by now. A later commit that names one is refused, so they can be collected.
    pub abandon_below: u64,
    /// For how long the shard may keep it back, so that others share its entry in the log.
    pub linger_ms: u8,
    /// From level 4 on. Without it the file is modified at the time of the commit's log entry.
    #[serde(skip)]
    pub last_write: Option<LastWrite>,
    /// From level 4 on. Its success also returns this delegation.
    #[serde(skip)]
    pub returns: Option<Generation>,
    /// From level 6 on. The time of the last write, by the client's reading of the shards' clocks. It is not logged.
    #[serde(skip)]
    pub written_at: Option<Timestamp>,
}

crate::optional_fields!(Commit { last_write, returns, written_at });

/// When the last of a commit's writes was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LastWrite {
    /// So long before this copy of the request was sent. Clients tell this, and the leader checks [`Commit::written_at`] by it.
    Ago(Duration),
    /// By the leader's clock. The leader logs this, so that its own waits do not count.
    At(Timestamp),
}

impl Commit {
    /// Puts the time of the last write in the form that is logged, for a leader that gets the commit `now`.
    ///
    /// Its age gives a time that is late by the commit's way, so two files could change places. The client's own
    /// date counts instead, unless it is further from that time than such a way and the clocks' skew explain.
    pub fn date(&mut self, now: Timestamp) {
        let told = self.written_at.take();
        self.last_write = match self.last_write {
            Some(LastWrite::Ago(age)) => {
                let latest = now - age;
                let likely = latest - LONGEST_WAY..=latest + MOST_SKEW;
                Some(LastWrite::At(told.filter(|it| likely.contains(it)).unwrap_or(latest)))
            }
            // Only a file's owner may name its time.
            Some(LastWrite::At(_)) | None => None,
        };
    }

    /// The encoded `request`, to be sent after it has `waited` so long. If it is a commit, its last write is older by that.
    pub fn after_wait(request: &Bytes, waited: Duration) -> Bytes {
        if !waited.is_zero()
            && let Ok(mut decoded) = codec::decode::<Request>(request)
            && let Body::Change(_, Change::Commit { commit, .. }) = &mut decoded.body
            && let Some(LastWrite::Ago(age)) = &mut commit.last_write
        {
            *age = age.saturating_add(waited);
            return codec::encode(&decoded).into();
        }
        request.clone()
    }

    /// The file data that it carries itself.
    pub fn inline_bytes(&self) -> u64 {
        self.extents.iter().filter(|extent| extent.is_inline()).map(Extent::bytes).sum()
    }

    /// Whether it changes what a read shows, and so must have been made under write locks.
    pub fn writes(&self) -> bool {
        let is_empty = self.holes.is_empty() && self.extents.is_empty() && self.min_size == 0;
        self.mode == CommitMode::Write && !is_empty
    }
}

/// How a commit's extents relate to the file as it then is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitMode {
    #[default]
    Write,
    /// The same bytes in fewer extents: times and size stay. Refused with `EAGAIN` unless the
    /// segment is still at this version.
    Compact { segment: u64, version: u64 },
    /// The same, begun under the map of `epoch`. Refused with `ESTALE` if that is
    /// [barred](super::Change::BarCompactions).
    CompactSince { segment: u64, version: u64, epoch: u64 },
    /// From level 5 on. The same by a server. What it replaces is retained for a backup even beyond the limit.
    Rewrite { segment: u64, version: u64, epoch: u64 },
}

impl CommitMode {
    /// The segment and the version of a compaction.
    pub fn compacted(self) -> Option<(u64, u64)> {
        match self {
            Self::Write => None,
            Self::Compact { segment, version }
            | Self::CompactSince { segment, version, .. }
            | Self::Rewrite { segment, version, .. } => Some((segment, version)),
        }
    }
}
