//! Who uses how much, and how much they may. `docs/design/quotas.md` tells how shards keep to that.

use std::fmt;
use std::ops::{Add, AddAssign, Sub};

use serde::{Deserialize, Serialize};

use crate::{Access, ShardId};

/// The shard that stores the limits, and shares them out.
pub const QUOTA_MASTER: ShardId = ShardId(0);

/// Every inode is charged to one of each kind. Those with an id of zero have no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Account {
    User(u32),
    Group(u32),
    Project(u32),
}

/// How many more bytes a shard could take at once for each account of a file that has a limit on them, in
/// the order of [`Account::all_of`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BytesLeft(pub [Option<u64>; 3]);

impl BytesLeft {
    /// For an answer of level 3, which tells only the [least](Self::least). That is taken for the owner's.
    pub fn of_owner(least: Option<u64>) -> Self {
        Self([least, None, None])
    }

    pub fn least(self) -> Option<u64> {
        self.0.into_iter().flatten().min()
    }
}

impl Account {
    pub fn all_of(access: &Access) -> [Self; 3] {
        [Self::User(access.uid), Self::Group(access.gid), Self::Project(access.project)]
    }

    pub fn id(self) -> u32 {
        let (Self::User(id) | Self::Group(id) | Self::Project(id)) = self;
        id
    }

    pub fn kind(self) -> &'static str {
        match self {
            Self::User(_) => "user",
            Self::Group(_) => "group",
            Self::Project(_) => "project",
        }
    }
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.kind(), self.id())
    }
}

/// Bytes of file data, and inodes. Its arithmetic saturates.
///
/// One shard's use can be negative: a directory is charged where it is named, and refunded at its home.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amount {
    pub bytes: i64,
    pub inodes: i64,
}

impl Amount {
    pub const ZERO: Self = Self { bytes: 0, inodes: 0 };
    pub const UNLIMITED: Self = Self { bytes: i64::MAX, inodes: i64::MAX };

    pub fn new(bytes: u64, inodes: u64) -> Self {
        let [bytes, inodes] = [bytes, inodes].map(|count| count.try_into().unwrap_or(i64::MAX));
        Self { bytes, inodes }
    }

    pub fn covers(self, other: Self) -> bool {
        self.bytes >= other.bytes && self.inodes >= other.inodes
    }

    /// The less of each part.
    pub fn min(self, other: Self) -> Self {
        self.zip(other, i64::min)
    }

    /// With zero for each negative part.
    pub fn positive(self) -> Self {
        self.zip(Self::ZERO, i64::max)
    }

    /// One of so many equal shares, rounded down.
    pub fn share(self, count: usize) -> Self {
        self.zip(self, |part, _| part / count.max(1) as i64)
    }

    fn zip(self, other: Self, join: impl Fn(i64, i64) -> i64) -> Self {
        Self { bytes: join(self.bytes, other.bytes), inodes: join(self.inodes, other.inodes) }
    }
}

impl Add for Amount {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.zip(other, i64::saturating_add)
    }
}

impl AddAssign for Amount {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sub for Amount {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.zip(other, i64::saturating_sub)
    }
}

/// What an account uses, on one shard or on all, and its limit on all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub account: Account,
    pub used: Amount,
    pub limit: Amount,
}

/// New limits. One that is absent stays, and zero is no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetLimit {
    pub account: Account,
    pub bytes: Option<u64>,
    pub inodes: Option<u64>,
}

impl SetLimit {
    pub fn apply(self, old: Amount) -> Amount {
        let part = |new: Option<u64>, old: i64| match new {
            Some(0) => u64::MAX,
            new => new.unwrap_or(old.unsigned_abs()),
        };
        Amount::new(part(self.bytes, old.bytes), part(self.inodes, old.inodes))
    }
}
