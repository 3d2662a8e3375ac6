//! Who decides a session's locks on one file. Nothing here waits, sends or reads a clock.
//!
//! Invariant: while the session has a delegation, all of its locks on the file are held under that, and the shard
//! knows none of them. Otherwise the shard knows them all.
//!
//! A silent delegate counts as holding all of the file, in the delegation's mode. So only a `flock` in that very mode
//! is taken under one. Or the silence would block locks that the session never had.

use std::time::Duration;

use shoal_proto::Time;
use shoal_proto::lock::{Delegation, FileLock, Generation, LockFamily, LockMode};
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::timeouts::{FENCE_LEASE, LEASE};

/// A delegation goes back after so long without a lock call, as its session's silence would keep others from
/// locks that it does not hold. Nor is one asked for again within this.
pub const IDLE: Duration = LEASE;
/// They must fit in one request, also after a call that adds two.
const MOST_LOCKS: usize = PAGE_ITEMS - 2;

#[derive(Default)]
pub struct Authority {
    held: Option<Held>,
    /// The latest that was asked for. Its recall may overtake its grant.
    asked: Option<Generation>,
    asks_from: Time,
}

struct Held {
    delegation: Delegation,
    /// The time of the last lock call under it.
    used_at: Option<Time>,
    /// Until then the shard passes none of its locks on, even if the session has ended unawares.
    kept_until: Time,
    /// Its return may have been sent, so nothing more is decided under it.
    is_leaving: bool,
}

/// What a lock call does next.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Route {
    Local,
    Shard,
    /// Asks for a delegation, or else the lock.
    Ask,
    HandBack,
}

impl Authority {
    /// For a call that sets `lock`, while the session has so many `locks` on the file.
    pub fn route(&self, now: Time, lock: FileLock, locks: usize) -> Route {
        match &self.held {
            Some(held) if held.is_leaving || locks > MOST_LOCKS => Route::HandBack,
            Some(_) if lock.mode == LockMode::Unlocked => Route::Local,
            Some(Held { delegation: it, .. })
                if (it.family, it.mode()) == (lock.family, lock.mode) =>
            {
                Route::Local
            }
            Some(_) => Route::HandBack,
            None if lock.family == LockFamily::Flock
                && lock.mode != LockMode::Unlocked
                && locks == 0
                && self.asks_from <= now =>
            {
                Route::Ask
            }
            None => Route::Shard,
        }
    }

    pub fn delegation(&self) -> Option<Delegation> {
        self.held.as_ref().map(|it| it.delegation)
    }

    pub fn is_used(&self) -> bool {
        self.idle_at().is_some()
    }

    /// Whether a recall of this generation may be of a delegation that the session counts on, or is about to.
    pub fn may_have(&self, generation: Generation) -> bool {
        self.asked == Some(generation)
            || self.delegation().is_some_and(|it| it.generation == generation)
    }

    pub fn on_asking(&mut self, generation: Generation) {
        self.asked = Some(generation);
    }

    pub fn on_granted(&mut self, delegation: Delegation, kept_until: Time) {
        self.asked = None;
        self.held = Some(Held { delegation, used_at: None, kept_until, is_leaving: false });
    }

    pub fn on_refused(&mut self, now: Time) {
        (self.asked, self.asks_from) = (None, now + IDLE);
    }

    /// Whether a lock call needs no new promise from the shard.
    pub fn is_kept(&self, now: Time) -> bool {
        self.held.as_ref().is_some_and(|it| now < it.kept_until)
    }

    pub fn on_kept(&mut self, sent: Time) {
        self.held.iter_mut().for_each(|it| it.kept_until = it.kept_until.max(sent + FENCE_LEASE));
    }

    /// Returns the delegation, if this is its first use.
    pub fn on_use(&mut self, now: Time) -> Option<Delegation> {
        let held = self.held.as_mut()?;
        held.used_at.replace(now).is_none().then_some(held.delegation)
    }

    pub fn idle_at(&self) -> Option<Time> {
        Some(self.held.as_ref()?.used_at? + IDLE)
    }

    /// Returns the generation to hand back, if there is a delegation.
    pub fn begin_leaving(&mut self) -> Option<Generation> {
        let held = self.held.as_mut()?;
        held.is_leaving = true;
        Some(held.delegation.generation)
    }

    /// For a return that has failed. Only one that `is_refused` can never land.
    pub fn stay_if(&mut self, is_refused: bool) {
        self.held.iter_mut().for_each(|it| it.is_leaving &= !is_refused);
    }

    /// Returns the generation that ends, if any.
    pub fn end(&mut self) -> Option<Generation> {
        self.held.take().map(|it| it.delegation.generation)
    }
}
