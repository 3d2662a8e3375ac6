//! Lets lookups that will likely miss share a request.
//!
//! HDF5 tries to open each name before it makes it, and so do all of a node's ranks at once. Those whose names
//! are in one stripe ask whether all are absent. If not, each asks again by itself.
//!
//! Invariant: a lookup joins a batch only before that is sent, so the answer is no older than the call.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use shoal_proto::meta::{Answer, MOST_MISSES, Query, Refusal};
use shoal_proto::{Caller, Errno, FileId, HashMap, Name, ShardId, Stripes};
use tokio::sync::oneshot;

use crate::Client;

type Outcome = Result<Answer, Refusal>;
type Member = (Name, oneshot::Sender<Outcome>);
/// Its leader owns it. So a member that comes too late is dropped with it, and does not wait.
type Batch = Mutex<Vec<Member>>;
type Key = (Caller, FileId, ShardId);

/// The batches that have yet to be sent. Each is sent by the lookup that began it.
#[derive(Default)]
pub struct MissBatches(Mutex<HashMap<Key, Weak<Batch>>>);

enum Role {
    Leader(Arc<Batch>),
    /// This fails if the batch tells nothing, or its leader is cancelled.
    Member(oneshot::Receiver<Outcome>),
}

impl MissBatches {
    fn join(&self, key: Key, name: &Name) -> Role {
        let mut open = self.0.lock();
        if let Some(batch) = open.get(&key).and_then(Weak::upgrade)
            && batch.lock().len() < MOST_MISSES - 1
        {
            let (answer, answered) = oneshot::channel();
            batch.lock().push((name.clone(), answer));
            return Role::Member(answered);
        }
        let batch = Arc::default();
        open.retain(|_, batch| batch.strong_count() > 0);
        open.insert(key, Arc::downgrade(&batch));
        Role::Leader(batch)
    }
}

impl Client {
    /// What `shard` would answer to a lookup of `name`, if that could be learnt in a batch.
    pub(crate) async fn miss_together(
        &self,
        caller: &Caller,
        (dir, shard): (FileId, ShardId),
        name: &Name,
    ) -> Option<Outcome> {
        let will_miss = self.peek(|cache, now| {
            cache.habits.expects_only_misses(now, dir) && !cache.was_present(dir, name)
        });
        if !will_miss {
            return None;
        }
        // A redirect may be for another of the batch's names.
        let is_here =
            |stripes: &Stripes| stripes.locate(dir, self.map().name_key.hash(name)) == shard;
        let outcome = self.ask_in_batch(caller, (dir, shard), name).await;
        outcome.filter(|it| !matches!(it, Err(Refusal::Moved(stripes)) if is_here(stripes)))
    }

    async fn ask_in_batch(
        &self,
        caller: &Caller,
        (dir, shard): (FileId, ShardId),
        name: &Name,
    ) -> Option<Outcome> {
        let (mut names, answers): (Vec<_>, Vec<_>) =
            match self.0.miss_batches.join((caller.clone(), dir, shard), name) {
                Role::Member(answered) => return answered.await.ok(),
                Role::Leader(batch) => {
                    // Callers that were woken along with us get to join.
                    tokio::task::yield_now().await;
                    std::mem::take(&mut *batch.lock()).into_iter().unzip()
                }
            };
        if names.is_empty() {
            return None;
        }
        names.push(name.clone());
        let outcome = Box::pin(self.try_query(shard, caller, Query::Absent { dir, names })).await;
        if let Err(Refusal::Errno(Errno::Exists)) = outcome {
            self.peek(|cache, now| cache.habits.note_hit_among_misses(now));
            return None;
        }
        for answer in answers {
            let _cancelled = answer.send(outcome.clone());
        }
        Some(outcome)
    }
}

#[test]
fn no_member_waits_for_a_batch_whose_leader_has_gone() {
    let (batches, name) = (MissBatches::default(), Name::new("absent").unwrap());
    let join = || batches.join((Caller::root(), FileId::ROOT, ShardId(0)), &name);
    let (Role::Leader(batch), Role::Member(early)) = (join(), join()) else { panic!() };
    assert_eq!(std::mem::take(&mut *batch.lock()).len(), 1);
    let Role::Member(late) = join() else { panic!() };
    drop(batch);
    for mut member in [early, late] {
        assert_eq!(member.try_recv().err(), Some(oneshot::error::TryRecvError::Closed));
    }
    assert!(matches!(join(), Role::Leader(_)));
}
