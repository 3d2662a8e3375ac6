//! Who uses how much, and how much they may. `docs/design/quotas.md` tells how shards keep to that.

mod policy;
mod statistics;

use std::fmt;
use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

pub use policy::{Grace, Policy, Rule, SetPolicy};
use serde::{Deserialize, Serialize};
pub use statistics::Statistics;

use crate::{Access, ShardId};

/// The shard that stores the limits, and shares them out.
pub const QUOTA_MASTER: ShardId = ShardId(0);

/// Every inode is charged to one of each kind. Those with an id of zero have no limit, and
/// stand for their kind's defaults where limits are set.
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

    /// The account whose limits hold for those of this kind that have none of their own.
    pub fn defaults(self) -> Self {
        match self {
            Self::User(_) => Self::User(0),
            Self::Group(_) => Self::Group(0),
            Self::Project(_) => Self::Project(0),
        }
    }

    pub fn holds_defaults(self) -> bool {
        self.id() == 0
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

    pub fn parts(self) -> [i64; 2] {
        [self.bytes, self.inodes]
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

impl From<[i64; 2]> for Amount {
    fn from([bytes, inodes]: [i64; 2]) -> Self {
        Self { bytes, inodes }
    }
}

/// What an account uses, on one shard or on all, and its working limit on all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Usage {
    pub account: Account,
    pub used: Amount,
    pub limit: Amount,
    /// A client adds this for its users, from level 4 on.
    #[serde(skip)]
    pub policy: Option<Policy>,
}
crate::optional_fields!(Usage { policy });

impl Usage {
    pub fn new(account: Account, used: Amount, limit: Amount) -> Self {
        Self { account, used, limit, policy: None }
    }
}

/// New hard limits. One that is absent stays, and zero is no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct SetLimit {
    pub account: Account,
    pub bytes: Option<u64>,
    pub inodes: Option<u64>,
    /// From level 4 on.
    #[serde(skip)]
    pub policy: Option<SetPolicy>,
    /// From level 4 on. For how long a project keeps deleted files. It reaches the shards as its limits do.
    #[serde(skip)]
    pub retention: Option<Duration>,
}
crate::optional_fields!(SetLimit { policy, retention });

impl SetLimit {
    pub fn hard(account: Account, bytes: Option<u64>, inodes: Option<u64>) -> Self {
        Self { account, bytes, inodes, policy: None, retention: None }
    }

    /// Whether it asks only for what its account can have.
    pub fn is_valid(self) -> bool {
        match self.policy {
            _ if self.retention.is_some() => {
                matches!(
                    self,
                    Self {
                        account: Account::Project(_),
                        bytes: None,
                        inodes: None,
                        policy: None,
                        ..
                    }
                )
            }
            _ if !self.account.holds_defaults() => {
                self.policy.is_none_or(|it| it.grace_time == [None; 2])
            }
            policy => policy.is_some_and(|it| !it.returns_to_default),
        }
    }
}

/// A limit as it is kept, from one as it is set.
pub fn as_limit(count: u64) -> i64 {
    i64::try_from(count).ok().filter(|count| *count > 0).unwrap_or(i64::MAX)
}
