//! One type for each kind of id, so that swapped arguments do not compile.

use std::fmt;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize)]
        pub struct $name(pub $int);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// A manager, metadata server or object server. Unique across the three roles.
    NodeId(u32)
}
id! {
    /// One Raft group's part of the namespace. Shards are numbered from 0 without gaps.
    ShardId(u16)
}
id! {
    /// One client, from mount to unmount or eviction. Given out in rising order, and never again.
    SessionId(u64)
}
id! {
    /// Rises with each request of a session. A resent request keeps its number.
    RequestSeq(u64)
}
id! {
    /// Where a shard keeps the reply to a change. A session has one change in flight in a slot.
    Slot(u16)
}
id! {
    /// A set of encodings. See [`level`](crate::level).
    Level(u16)
}
id! {
    /// A Raft term.
    Term(u64)
}
id! {
    /// An inode, and its number on every mount. It names the shard where the inode was born and
    /// stays, and is never reused.
    FileId(u64)
}

impl Slot {
    /// How many slots a session has on each shard.
    pub const COUNT: u16 = 256;
}

impl ShardId {
    /// The most shards that a file system can have: what a [`FileId`] has room for.
    pub const LIMIT: u16 = 1 << FileId::SHARD_BITS;
}

impl FileId {
    pub const ROOT: Self = Self(1);
    /// No file has it. It stands in the id of a pack, which belongs to no one file.
    pub const NONE: Self = Self(0);
    /// How many inodes one shard can ever name.
    pub const SERIALS: u64 = 1 << (63 - 2 * Self::SHARD_BITS);
    const SHARD_BITS: u32 = 10;

    /// The id of an inode on the shard that names it.
    pub fn new(shard: ShardId, serial: u64) -> Self {
        Self::minted(shard, shard, serial)
    }

    /// The id of an inode on `home`, drawn from the serials of `minter`. So a shard can name a
    /// directory that is to live elsewhere, without asking first.
    pub fn minted(home: ShardId, minter: ShardId, serial: u64) -> Self {
        assert!(home.0 < ShardId::LIMIT && minter.0 < ShardId::LIMIT, "too many shards");
        assert!(serial < Self::SERIALS, "shard {minter} has no ids left");
        let upper = serial << Self::SHARD_BITS | u64::from(minter.0);
        Self((upper << Self::SHARD_BITS | u64::from(home.0)) + Self::ROOT.0)
    }

    /// The shard that holds the inode. For a directory this is its *home*.
    pub fn shard(self) -> ShardId {
        ShardId(self.0.wrapping_sub(Self::ROOT.0) as u16 % ShardId::LIMIT)
    }

    /// False also if two shards have named them, since their serials then tell nothing.
    pub fn is_minted_after(self, other: Self) -> bool {
        self.minter() == other.minter() && self.serial() > other.serial()
    }

    /// The shard that has drawn its serial.
    pub fn minter(self) -> ShardId {
        ShardId((self.0.wrapping_sub(Self::ROOT.0) >> Self::SHARD_BITS) as u16 % ShardId::LIMIT)
    }

    /// A serial that its own shard had reached when it was made. Another shard's serial tells nothing of that.
    pub fn serial_at_home(self) -> u64 {
        if self.minter() == self.shard() { self.serial() } else { 0 }
    }

    pub fn serial(self) -> u64 {
        self.0.wrapping_sub(Self::ROOT.0) >> (2 * Self::SHARD_BITS)
    }
}
