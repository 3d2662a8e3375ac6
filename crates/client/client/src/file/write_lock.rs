//! The bytes of one file on which a session has the write lock. Nothing here waits or sends.
//!
//! Invariant: the shard takes the session to hold at least these. So it may forget any at any time,
//! but must never count a grant that a release of its own may have ended.

use std::ops::Range;

use rangemap::RangeSet;
use shoal_proto::lock::{FencingToken, Generation, Stamp, WHOLE_FILE, WriteLock};

pub struct HeldBytes {
    generation: Generation,
    standing: Standing,
    /// Of the registration, once that is known.
    token: FencingToken,
    bytes: RangeSet<u64>,
    /// The latest stamp of any grant or recall.
    seen: Stamp,
    /// Grants up to this are void.
    released: Stamp,
}

/// Whether the shard has this generation in its log.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Unregistered,
    Perhaps,
    Registered,
}

impl HeldBytes {
    /// Nothing, in a generation that has never been used.
    pub fn none(generation: Generation) -> Self {
        let (token, bytes, seen, released) = Default::default();
        Self { generation, standing: Standing::Unregistered, token, bytes, seen, released }
    }

    /// What a create grants.
    pub fn of_creator() -> Self {
        let bytes = RangeSet::from_iter([WHOLE_FILE]);
        Self {
            standing: Standing::Registered,
            token: FencingToken::CREATOR,
            bytes,
            ..Self::none(Generation::CREATOR)
        }
    }

    pub fn generation(&self) -> Generation {
        self.generation
    }

    pub fn token(&self) -> FencingToken {
        self.token
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn covers(&self, bytes: &Range<u64>) -> bool {
        self.bytes.get(&bytes.start).is_some_and(|held| bytes.end <= held.end)
    }

    /// `Some` if it covers `bytes`. Two that are equal show that it has done so all along.
    pub fn tenure(&self, bytes: &Range<u64>) -> Option<(Generation, Stamp)> {
        self.covers(bytes).then_some((self.generation, self.seen))
    }

    /// What it holds from `offset` on without a break.
    pub fn run_from(&self, offset: u64) -> Range<u64> {
        offset..self.bytes.get(&offset).map_or(offset, |held| held.end)
    }

    pub fn has_seen(&self, stamp: Stamp) -> bool {
        stamp <= self.seen
    }

    /// Whether the shard must be told when the file is closed.
    pub fn may_be_registered(&self) -> bool {
        self.standing != Standing::Unregistered
    }

    /// A request is about to register it, or may have.
    pub fn expect_registration(&mut self) {
        if self.standing == Standing::Unregistered {
            self.standing = Standing::Perhaps;
        }
    }

    /// Takes in the answer to a request that was made in `generation`. Returns whether it counts.
    pub fn accept(
        &mut self,
        generation: Generation,
        token: FencingToken,
        WriteLock { bytes, stamp, .. }: WriteLock,
    ) -> bool {
        self.seen = self.seen.max(stamp);
        let counts = generation == self.generation && stamp > self.released && !bytes.is_empty();
        if counts {
            (self.standing, self.token) = (Standing::Registered, token);
            self.bytes.insert(bytes);
        }
        counts
    }

    /// Gives up bytes with nothing unflushed in them, in answer to a recall with this stamp. Returns
    /// false if it must deregister instead: until this generation is known to be in the log, a commit
    /// of an earlier one that timed out could still land on those bytes.
    pub fn release(&mut self, bytes: Range<u64>, stamp: Stamp) -> bool {
        (self.seen, self.released) = (self.seen.max(stamp), self.released.max(stamp));
        self.bytes.remove(bytes);
        self.standing == Standing::Registered
    }

    /// Gives up all that it has, unless that is all of the file or nothing. Returns the stamp to
    /// tell the shard.
    pub fn release_parts(&mut self) -> Option<Stamp> {
        let has_parts = !self.is_empty() && !self.covers(&WHOLE_FILE);
        (has_parts && self.release(WHOLE_FILE, self.seen)).then_some(self.seen)
    }

    /// Gives up everything, the grants that are on their way included. Returns the generation that ends.
    pub fn deregister(&mut self, next: Generation) -> Generation {
        std::mem::replace(self, Self::none(next)).generation
    }
}

#[cfg(test)]
mod tests {
    use shoal_proto::{FileId, Term};

    use super::*;

    const FIRST: Generation = Generation(1);
    const TOKEN: FencingToken = FencingToken(1);

    fn stamp(term: u64, serial: u64) -> Stamp {
        Stamp { term: Term(term), serial }
    }

    fn lock(bytes: Range<u64>, stamp: Stamp) -> WriteLock {
        WriteLock { file: FileId(9), bytes, stamp }
    }

    #[test]
    fn a_grant_that_its_own_recall_has_overtaken_does_not_count() {
        let mut held = HeldBytes::none(FIRST);
        held.accept(FIRST, TOKEN, lock(0..10, stamp(1, 1)));
        assert!(held.release(10..30, stamp(1, 2)));
        held.accept(FIRST, TOKEN, lock(10..20, stamp(1, 2)));
        held.accept(FIRST, TOKEN, lock(20..30, stamp(1, 3)));
        assert!(held.covers(&(0..10)) && !held.covers(&(10..11)) && held.covers(&(20..30)));
    }

    #[test]
    fn an_old_leaders_grant_does_not_count_once_the_new_one_has_been_answered() {
        let mut held = HeldBytes::of_creator();
        held.release(WHOLE_FILE, stamp(2, 0));
        held.accept(Generation::CREATOR, TOKEN, lock(0..10, stamp(1, 99)));
        assert!(held.is_empty());
    }

    #[test]
    fn a_grant_to_a_generation_that_has_ended_does_not_count() {
        let mut held = HeldBytes::none(FIRST);
        held.expect_registration();
        assert!(!held.release(WHOLE_FILE, stamp(1, 0)));
        assert_eq!(held.deregister(Generation(2)), FIRST);
        held.accept(FIRST, TOKEN, lock(0..10, stamp(1, 5)));
        assert!(held.is_empty() && !held.may_be_registered());
    }
}
