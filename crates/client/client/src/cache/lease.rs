//! A session's standing with one shard.

use std::collections::VecDeque;
use std::time::Duration;

use hashlink::LinkedHashMap;
use shoal_proto::lock::{Grant, LockKey, Release, Stamp};
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::timeouts::LEASE;
use shoal_proto::{FileId, Time};

use super::fact::Fact;

/// A lease counts as in use for this long after it has answered a lookup.
const IN_USE: Duration = Duration::from_secs(5);
/// How many locks may be kept out of their turn.
const MOST_SPARED: usize = 64;
/// So many releases bear only on grants of their own locks.
const MOST_RECENT: usize = 32;

/// A lock, and what it vouches for.
pub struct Held {
    pub stamp: Stamp,
    pub fact: Fact,
}

/// The files that were met in passing, each with the lock on its name, unless they have been too many since the
/// lease last lapsed.
#[derive(Default)]
pub struct Passing {
    pub files: Vec<(LockKey, FileId)>,
    pub has_overflowed: bool,
}

#[derive(Default)]
pub struct Lease {
    /// Least recently used first.
    pub locks: LinkedHashMap<LockKey, Held, foldhash::fast::FixedState>,
    pub epoch: Stamp,
    pub end: Time,
    /// The latest stamp that we have released at. A grant up to it may be of a lock that the shard
    /// now takes to be free.
    released_through: Option<Stamp>,
    /// Not counted in that yet. Or one rank's commit would void the grants that other ranks' creates have just brought.
    recent: VecDeque<Release>,
    /// Dropped, and waiting for a request to ride on.
    untold: Vec<Release>,
    in_use_until: Time,
    /// The last reply came after the end of the lease that it brought.
    pub is_outrun: bool,
    pub passing: Passing,
}

impl Lease {
    /// What a lock says, if it may be believed now. That counts as a use.
    pub fn fact(&mut self, now: Time, key: LockKey) -> Option<&Fact> {
        let held = self.locks.to_back(&key)?;
        (now < self.end && held.stamp >= self.epoch).then_some(&held.fact)
    }

    /// The least recently used lock, but for those of a directory whose subdirectories we have: each of
    /// those is on the way to thousands of files, most of which are read only once.
    pub fn least_needed(&self) -> Option<LockKey> {
        let leads_far = |key: &LockKey| match *key {
            LockKey::Subdirs(dir) | LockKey::Access(dir) => {
                self.locks.contains_key(&LockKey::Subdirs(dir))
            }
            LockKey::Watch(_) => true,
            LockKey::Name(..) | LockKey::Inode(_) => false,
        };
        let oldest = || self.locks.keys().copied();
        oldest().take(MOST_SPARED).find(|key| !leads_far(key)).or_else(|| oldest().next())
    }

    pub fn note_use(&mut self, now: Time) {
        self.in_use_until = now + IN_USE;
    }

    pub fn is_in_use(&self, now: Time) -> bool {
        now < self.in_use_until
    }

    /// A renewal would revive the locks on passing files, as it carries no releases.
    pub fn awaits_request(&self, now: Time) -> bool {
        self.end <= now && !self.is_outrun && !self.passing.files.is_empty()
    }

    /// Whether the shard still knows of a lock with this stamp.
    pub fn covers(&self, stamp: Stamp) -> bool {
        stamp >= self.epoch
    }

    /// The lease runs from the first sending, which is the only moment that we know to be before
    /// the shard started its own count.
    pub fn renew(&mut self, first_sent: Time, grant: &Grant) {
        if grant.epoch < self.epoch {
            return;
        }
        if grant.epoch > self.epoch {
            (self.epoch, self.end) = (grant.epoch, Time::default());
        }
        self.end = self.end.max(first_sent + LEASE.saturating_sub(grant.shortfall()));
    }

    /// Whether the locks of a grant that has renewed the lease count.
    pub fn accepts(&self, grant: &Grant) -> bool {
        let is_released = |it: &Release| grant.stamp <= it.stamp && grant.locks.contains(&it.key);
        grant.epoch == self.epoch
            && Some(grant.stamp) > self.released_through
            && !self.recent.iter().any(is_released)
    }

    pub fn ignore_grants_through(&mut self, stamp: Stamp) {
        self.released_through = self.released_through.max(Some(stamp));
    }

    pub fn release(&mut self, release: Release) {
        if self.covers(release.stamp) {
            if self.recent.len() == MOST_RECENT
                && let Some(oldest) = self.recent.pop_front()
            {
                self.ignore_grants_through(oldest.stamp);
            }
            self.recent.push_back(release);
            self.untold.push(release);
        }
    }

    pub fn untold(&self) -> usize {
        self.untold.len()
    }

    /// The newest go first: they are the ones that a change is about to conflict with.
    pub fn take_releases(&mut self) -> Vec<Release> {
        match self.untold.len().checked_sub(PAGE_ITEMS) {
            Some(excess) => self.untold.split_off(excess),
            None => std::mem::take(&mut self.untold),
        }
    }
}
