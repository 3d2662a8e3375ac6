//! Keeps other changes away from what a transaction is about to touch.
//!
//! Claims are taken by *wait-die*: an older transaction may queue behind younger ones, and a
//! younger one is turned away to try again. Waits run one way only, so there is no deadlock, and
//! a transaction keeps its age as it retries, so in the end it is the oldest and gets through.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use serde::{Deserialize, Serialize};
use shoal_namespace::TxnId;
use shoal_proto::{FileId, HashMap, NameHash, Timestamp};
use smallvec::SmallVec;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    /// An inode. Every change to a name shares its directory's, so this also covers a stripe.
    Node(FileId),
    Name(FileId, NameHash),
    /// Where a directory hangs in the tree.
    Parent(FileId),
}

/// Changes that commute claim in the same mode, and do not wait for each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mode {
    Exclusive,
    Shared,
    /// Takes a link away. That may be the last, on which a shared claimant rests.
    Unlinking,
    /// Rests on how many names a stripe has, which its shared claimants alter.
    Counting,
}

impl Mode {
    const ALL: [Self; 4] = [Self::Exclusive, Self::Shared, Self::Unlinking, Self::Counting];

    /// The mode for a change that needs both. One that counts names and alters any removes their
    /// stripe, and claims that exclusively.
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            _ if self == other => self,
            (Self::Shared, Self::Counting) | (Self::Counting, Self::Shared) => Self::Counting,
            _ => Self::Exclusive,
        }
    }

    fn conflicts_with(self, other: Self) -> bool {
        self != other || self == Self::Exclusive
    }
}

/// With at most one claim on each subject.
pub type ClaimSet = SmallVec<[(Subject, Mode); 4]>;

/// The lesser is the older. A wrong clock makes this unfair, and no more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Age {
    /// When the change was first tried.
    pub since: Timestamp,
    pub txn: TxnId,
}

/// By mode.
type Claimants = [BTreeSet<Age>; Mode::ALL.len()];

/// Holders and waiters alike. Invariant: of two that conflict, the younger came first. So a
/// claimant holds a subject just when no younger one conflicts with it.
#[derive(Default)]
pub struct Claims(HashMap<Subject, Claimants>);

impl Claims {
    /// A subject on which anyone at all has a claim that conflicts with `wanted`.
    pub fn contested(&self, wanted: &ClaimSet) -> Option<Subject> {
        self.find(wanted, |rivals| !rivals.is_empty())
    }

    /// Queues for all of `wanted`, or for none if an older transaction is after one of them.
    pub fn enqueue(&mut self, age: Age, wanted: &ClaimSet) -> Result<(), Subject> {
        match self.find(wanted, |rivals| rivals.first().is_some_and(|oldest| *oldest < age)) {
            Some(subject) => Err(subject),
            None => {
                self.restore(age, wanted);
                Ok(())
            }
        }
    }

    /// Records claims that are known to conflict with no older one.
    pub fn restore(&mut self, age: Age, claims: &ClaimSet) {
        for (subject, mode) in claims {
            self.0.entry(*subject).or_default()[*mode as usize].insert(age);
        }
    }

    /// A subject for which `age` has queued, and that it does not hold yet.
    pub fn awaited(&self, age: Age, queued: &ClaimSet) -> Option<Subject> {
        self.find(queued, |rivals| rivals.range((Excluded(age), Unbounded)).next().is_some())
    }

    pub fn remove(&mut self, age: Age, subject: Subject) {
        let claimants = self.0.get_mut(&subject).expect("only what was claimed is given up");
        claimants.iter_mut().for_each(|ages| _ = ages.remove(&age));
        if claimants.iter().all(BTreeSet::is_empty) {
            self.0.remove(&subject);
        }
    }

    fn find(&self, wanted: &ClaimSet, test: impl Fn(&BTreeSet<Age>) -> bool) -> Option<Subject> {
        let found = wanted.iter().find(|(subject, mode)| {
            self.0.get(subject).is_some_and(|claimants| {
                let mut by_mode = Mode::ALL.into_iter().zip(claimants);
                by_mode.any(|(theirs, ages)| mode.conflicts_with(theirs) && test(ages))
            })
        });
        found.map(|(subject, _)| *subject)
    }
}

#[cfg(test)]
mod tests {
    use shoal_proto::ShardId;
    use smallvec::smallvec;

    use super::*;

    const DIR: Subject = Subject::Node(FileId::ROOT);

    fn born(seconds: i64) -> Age {
        let txn = TxnId { coordinator: ShardId(0), stamp: Default::default() };
        Age { since: Timestamp { seconds, nanos: 0 }, txn }
    }

    #[test]
    fn an_old_exclusive_claim_gets_through_a_stream_of_shared_ones() {
        let (shared, whole) = (smallvec![(DIR, Mode::Shared)], smallvec![(DIR, Mode::Exclusive)]);
        let mut claims = Claims::default();
        claims.enqueue(born(5), &shared).unwrap();
        claims.enqueue(born(6), &shared).unwrap();
        assert_eq!(claims.enqueue(born(7), &whole), Err(DIR));

        claims.enqueue(born(1), &whole).unwrap();
        assert_eq!(claims.enqueue(born(8), &shared), Err(DIR));
        assert_eq!(claims.awaited(born(5), &shared), None);
        claims.remove(born(5), DIR);
        assert_eq!(claims.awaited(born(1), &whole), Some(DIR));
        claims.remove(born(6), DIR);
        assert_eq!(claims.awaited(born(1), &whole), None);
    }
}
