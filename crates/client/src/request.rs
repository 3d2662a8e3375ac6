//! Gets a request to the right shard, in a session that is still open.

use shoal_proto::meta::{Answer, Change, Query, Refusal};
use shoal_proto::{Caller, Errno, FileId, Name, ShardId};

use crate::Client;
use crate::flight::Seat;

/// Takes an [`Answer`] apart. One of the wrong kind is an I/O error, not a reason to panic.
macro_rules! unpack {
    ($answer:expr, $variant:ident $fields:tt => $value:expr) => {
        match $answer {
            shoal_proto::meta::Answer::$variant $fields => Ok($value),
            _ => Err(shoal_proto::Errno::Io),
        }
    };
}
pub(crate) use unpack;

/// What a program is told. `EIO` for an eviction leaves open whether a change was applied.
pub(crate) fn errno(refusal: Refusal) -> Errno {
    match refusal {
        Refusal::Errno(errno) => errno,
        _ => Errno::Io,
    }
}

impl Client {
    /// Asks one shard, past the cache.
    pub async fn query(
        &self,
        shard: ShardId,
        caller: &Caller,
        query: Query,
    ) -> Result<Answer, Errno> {
        self.try_query(shard, caller, query).await.map_err(errno)
    }

    /// Has one shard make a change that is not about a name.
    pub async fn change(
        &self,
        shard: ShardId,
        caller: &Caller,
        change: Change,
    ) -> Result<Answer, Errno> {
        self.try_change(shard, caller, change).await.map_err(errno)
    }

    /// A query changes nothing, so an eviction only means asking again in the next session.
    pub(crate) async fn try_query(
        &self,
        shard: ShardId,
        caller: &Caller,
        query: Query,
    ) -> Result<Answer, Refusal> {
        loop {
            match self.tenure().await?.query(shard, caller, query.clone()).await {
                Err(Refusal::Evicted) => {}
                result => return result,
            }
        }
    }

    pub(crate) async fn try_change(
        &self,
        shard: ShardId,
        caller: &Caller,
        change: Change,
    ) -> Result<Answer, Refusal> {
        self.tenure().await?.change(shard, caller, change).await
    }

    /// Runs `send` on the shard that holds `name`.
    ///
    /// While we are unsure that `dir` has not split, one request goes ahead and the others wait for
    /// it. Otherwise all of a checkpoint's creates would go to the home, only to be sent on.
    pub(crate) async fn at_stripe<F: Future<Output = Result<Answer, Refusal>>>(
        &self,
        dir: FileId,
        name: &Name,
        send: impl Fn(ShardId) -> F,
    ) -> Result<Answer, Errno> {
        let mut probe = None;
        while probe.is_none() && !self.peek(|cache, now| cache.hints.is_sure(now, dir)) {
            match self.0.probes.board(&dir) {
                Seat::Pilot(pilot) => probe = Some(pilot),
                Seat::Passenger { answer, .. } => {
                    if answer.await.is_ok() {
                        break;
                    }
                }
            }
        }
        let mut shard = self.peek(|cache, _| cache.locate(dir, name).0);
        loop {
            let result = send(shard).await;
            if let Some(probe) = probe.take() {
                probe.land(&());
            }
            let Err(Refusal::Moved(stripes)) = result else { return result.map_err(errno) };
            let moved_to = stripes.locate(dir, self.map().name_key.hash(name));
            if std::mem::replace(&mut shard, moved_to) == moved_to {
                return Err(Errno::Io);
            }
        }
    }
}
