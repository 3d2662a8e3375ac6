//! How many bytes may be left unflushed under a quota. Nothing here waits or sends.
//!
//! A shard tells each file all that its accounts have left, and sets nothing aside. So what a session writes
//! to any file counts against the allowance of all its open files that share a limited account with that one.
//! A limit may fall, so what a shard has told lasts for the [`QUOTA_ROOM_LIFETIME`].

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use shoal_proto::quota::{Account, BytesLeft};
use shoal_proto::timeouts::QUOTA_ROOM_LIFETIME;
use shoal_proto::{Access, HashMap};

/// What has been written to one account's files while it had a limit.
#[derive(Default)]
struct Tally {
    written: u64,
    /// How much of that is no longer unflushed.
    settled: u64,
}

/// A session's.
#[derive(Default)]
pub struct Tallies {
    accounts: Mutex<HashMap<Account, Arc<Mutex<Tally>>>>,
    all_settled: Arc<AtomicU64>,
}

impl Tallies {
    /// How many bytes under any limit are no longer unflushed. An account's tally ends with its last open file.
    pub fn all_settled(&self) -> u64 {
        self.all_settled.load(Relaxed)
    }

    pub fn new_allowance(&self, access: &Access) -> Allowance {
        let mut all = self.accounts.lock();
        let share = |account| {
            if !all.contains_key(&account) {
                all.retain(|_, tally| Arc::strong_count(tally) > 1);
            }
            let tally = all.entry(account).or_default().clone();
            Share { account, tally, limit: None, counted: 0 }
        };
        let shares = Account::all_of(access).map(share);
        Allowance { shares, taken: 0, age: Duration::ZERO, all_settled: self.all_settled.clone() }
    }
}

/// One file's.
pub struct Allowance {
    shares: [Share; 3],
    taken: u64,
    /// Of what the shard has last told.
    age: Duration,
    all_settled: Arc<AtomicU64>,
}

/// A file's part in one of its accounts.
struct Share {
    account: Account,
    tally: Arc<Mutex<Tally>>,
    /// Under a quota, how far [`Tally::written`] may go. A commit of more might be refused.
    limit: Option<u64>,
    /// How many of the file's unflushed bytes are in the tally.
    counted: u64,
}

/// How much of each of a file's tallies a shard's answer has taken into account.
#[derive(Clone, Copy, Default)]
pub struct Known([u64; 3]);

impl Share {
    fn fits(&self, bytes: u64) -> bool {
        self.limit.is_none_or(|limit| bytes <= limit.saturating_sub(self.tally.lock().written))
    }
}

impl Allowance {
    pub fn is_limited(&self) -> bool {
        self.shares.iter().any(|it| it.limit.is_some())
    }

    /// How many bytes have been written since the last commit.
    pub fn taken(&self) -> u64 {
        self.taken
    }

    pub fn fits(&self, bytes: u64) -> bool {
        self.shares.iter().all(|it| it.fits(bytes))
    }

    /// The accounts in which so many bytes do not fit.
    pub fn short_of(&self, bytes: u64) -> Vec<Account> {
        self.shares.iter().filter(|it| !it.fits(bytes)).map(|it| it.account).collect()
    }

    /// Whether its unflushed bytes draw on any of `accounts`.
    pub fn draws_on(&self, accounts: &[Account]) -> bool {
        self.taken > 0 && self.shares.iter().any(|it| accounts.contains(&it.account))
    }

    /// What a shard knows of, if it is asked now.
    pub fn settled(&self) -> Known {
        Known(self.shares.each_ref().map(|it| it.tally.lock().settled))
    }

    /// That, this file's unflushed bytes, and so many `more`.
    pub fn settled_and_own(&self, more: u64) -> Known {
        Known(self.shares.each_ref().map(|it| it.tally.lock().settled + it.counted + more))
    }

    /// Takes in what a shard has `left` of each account.
    pub fn tell(&mut self, left: BytesLeft, known: Known) {
        self.age = Duration::ZERO;
        for ((share, left), known) in self.shares.iter_mut().zip(left.0).zip(known.0) {
            share.limit = left.map(|left| left.saturating_add(known));
        }
    }

    pub fn pass(&mut self, span: Duration) {
        self.age += span;
    }

    pub fn is_outdated(&self) -> bool {
        self.age >= QUOTA_ROOM_LIFETIME && self.is_limited()
    }

    /// As [`Self::tell`], with only the least that is `left` of any account.
    pub fn renew(&mut self, left: Option<u64>, known: Known) {
        self.tell(BytesLeft(self.shares.each_ref().map(|it| it.limit.and(left))), known);
    }

    /// Takes in that a shard has at least so much `left` of every account.
    pub fn raise(&mut self, left: Option<u64>, known: Known) {
        for (share, known) in self.shares.iter_mut().zip(known.0) {
            share.limit = share.limit.zip(left).map(|(old, it)| old.max(it.saturating_add(known)));
        }
    }

    pub fn take(&mut self, bytes: u64) {
        self.taken += bytes;
        for share in self.shares.iter_mut().filter(|it| it.limit.is_some()) {
            share.counted += bytes;
            share.tally.lock().written += bytes;
        }
    }

    /// All that was taken is committed or dropped, but for the bytes that are still `coming`.
    pub fn settle(&mut self, coming: u64) {
        self.taken = coming;
        let counted = self.shares.iter().map(|it| it.counted).fold(coming, u64::max);
        self.all_settled.fetch_add(counted - coming, Relaxed);
        for share in &mut self.shares {
            share.tally.lock().settled += share.counted.saturating_sub(coming);
            share.counted = share.counted.min(coming);
        }
    }

    /// As [`Self::settle`] for a commit that has `left` so much. The shard knew of `before` when it was sent.
    pub fn settle_commit(&mut self, coming: u64, left: BytesLeft, mut before: Known) {
        for (known, share) in before.0.iter_mut().zip(&self.shares) {
            *known += share.counted.saturating_sub(coming);
        }
        self.settle(coming);
        self.tell(left, before);
    }
}
