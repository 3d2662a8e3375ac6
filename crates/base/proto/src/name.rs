//! Names, and how a directory's names are spread over shards.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::{Errno, FileId, ShardId};

/// One component of a path: 1 to 255 bytes, without `/` or NUL, and neither `.` nor `..`.
///
/// A request's name is copied and hashed at every stop on its way, so most are kept in place.
#[derive(PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(SmallVec<[u8; 32]>);

impl Name {
    pub const MAX_LEN: usize = 255;

    pub fn new(name: impl AsRef<[u8]>) -> Result<Self, Errno> {
        match name.as_ref() {
            long if long.len() > Self::MAX_LEN => Err(Errno::NameTooLong),
            b"" | b"." | b".." => Err(Errno::Invalid),
            odd if odd.contains(&b'/') || odd.contains(&0) => Err(Errno::Invalid),
            name => Ok(Self(SmallVec::from_slice(name))),
        }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

// A derived one would copy byte by byte.
impl Clone for Name {
    fn clone(&self) -> Self {
        Self(SmallVec::from_slice(&self.0))
    }
}

impl Serialize for Name {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::new(<&[u8]>::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        String::from_utf8_lossy(&self.0).fmt(f)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        String::from_utf8_lossy(&self.0).fmt(f)
    }
}

/// Seeds the name hash. Drawn once for each file system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameKey(pub u64);

/// Decides a name's stripe, and names its lock. Two names that collide merely share a lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NameHash(#[serde(with = "postcard::fixint::le")] pub u64);

impl NameKey {
    /// XXH3-64 of the whole name. This is part of the stored format.
    pub fn hash(self, name: &Name) -> NameHash {
        self.hash_bytes(name.as_bytes())
    }

    pub fn hash_bytes(self, name: &[u8]) -> NameHash {
        NameHash(xxhash_rust::xxh3::xxh3_64_with_seed(name, self.0))
    }
}

/// The shards that hold a directory's names: `count` in a row from its home, on a ring of `ring`.
///
/// Invariant: each map of a directory has all the shards of the one before, and more. So the map with more
/// stripes is the later, and a name that has left the home never comes back to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(u16, u16)")]
pub struct Stripes {
    count: u16,
    ring: u16,
}

impl Stripes {
    pub const ONE: Self = Self { count: 1, ring: 1 };

    /// `count` stripes, or as many as there can be among `shards` shards.
    pub fn new(count: u16, shards: u16) -> Self {
        match count.min(shards) {
            0 | 1 => Self::ONE,
            count => Self { count, ring: shards },
        }
    }

    /// As near to `count` stripes of `dir` as can be had without the `avoided` shards.
    ///
    /// A row of stripes ends before the first of those. On a smaller ring it may begin elsewhere, or turn
    /// back to shard 0 in time. Every release can read such a map, which is not so for one with gaps.
    pub fn around(dir: FileId, count: u16, shards: u16, avoided: &[ShardId]) -> Self {
        let on_ring = |ring| {
            let others = Self::new(count, ring).shards(dir).skip(1);
            Self::new(1 + others.take_while(|it| !avoided.contains(it)).count() as u16, ring)
        };
        match on_ring(shards) {
            whole if whole == Self::new(count, shards) => whole,
            _ => (2..=shards).map(on_ring).max_by_key(|it| it.count).unwrap_or(Self::ONE),
        }
    }

    /// The narrowest map of `dir` that has all our shards and at least `count`, or all `shards`.
    pub fn widened(self, dir: FileId, count: u16, shards: u16) -> Self {
        let (home, ring) = (u32::from(dir.shard().0), u32::from(shards.max(self.ring)));
        let ring = ring.max(home + 1);
        let ends = self.shards(dir).map(|it| (u32::from(it.0) + ring - home) % ring + 1);
        Self::new(ends.fold(count, |count, end| count.max(end as u16)), ring as u16)
    }

    /// Whether it took all the shards that there were.
    pub fn fills_ring(self) -> bool {
        self.count == self.ring
    }

    pub fn count(self) -> u16 {
        self.count
    }

    pub fn is_split(self) -> bool {
        self.count > 1
    }

    /// Every shard with a stripe of `dir`, its home first.
    pub fn shards(self, dir: FileId) -> impl ExactSizeIterator<Item = ShardId> {
        (0..self.count).map(move |stripe| self.shard(dir, stripe))
    }

    /// The shard that holds the name with this hash.
    pub fn locate(self, dir: FileId, name: NameHash) -> ShardId {
        self.shard(dir, ((u128::from(name.0) * u128::from(self.count)) >> 64) as u16)
    }

    fn shard(self, dir: FileId, stripe: u16) -> ShardId {
        if stripe == 0 {
            return dir.shard();
        }
        ShardId(((u32::from(dir.shard().0) + u32::from(stripe)) % u32::from(self.ring)) as u16)
    }
}

impl TryFrom<(u16, u16)> for Stripes {
    type Error = Errno;

    fn try_from((count, ring): (u16, u16)) -> Result<Self, Errno> {
        (1..=ring).contains(&count).then_some(Self { count, ring }).ok_or(Errno::Invalid)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn rank_numbers_spread_evenly() {
        let (dir, stripes) = (FileId::new(ShardId(5), 9), Stripes::new(8, 8));
        let mut names = [0; 8];
        for rank in 0..80_000 {
            let name = Name::new(format!("restart.{rank:06}.nc")).unwrap();
            names[usize::from(stripes.locate(dir, NameKey(7).hash(&name)).0)] += 1;
        }
        assert!(names.iter().all(|count| (9_500..10_500).contains(count)), "{names:?}");
    }

    #[test]
    fn stripes_go_around_any_three_shards_and_never_meet() {
        let mut stripes_in_all = 0;
        for seed in 0..1000 {
            let mut shards = Vec::from_iter((0..64).map(ShardId));
            shards.sort_by_key(|it| NameKey(seed).hash(&Name::new(it.to_string()).unwrap()));
            let (dir, avoided) = (FileId::new(shards[0], 9), &shards[1..4]);
            let stripes = Stripes::around(dir, 64, 64, avoided);
            let used = crate::HashSet::from_iter(stripes.shards(dir));
            assert_eq!(used.len(), usize::from(stripes.count()));
            assert!(avoided.iter().all(|it| !used.contains(it)));
            stripes_in_all += used.len();
        }
        assert!(stripes_in_all > 1000 * 64 / 3, "{stripes_in_all}");
    }

    #[test]
    fn a_wider_map_keeps_every_shard() {
        for (home, ring, count) in (0..216).map(|at| (at % 6, 1 + at / 6 % 6, 1 + at / 36)) {
            let (dir, old) = (FileId::new(ShardId(home), 9), Stripes::new(count, ring));
            for shards in 1..10 {
                let new = Vec::from_iter(old.widened(dir, 3, shards).shards(dir));
                assert!(old.shards(dir).all(|it| new.contains(&it)), "{old:?} {new:?}");
            }
        }
    }

    #[test]
    fn a_peer_cannot_send_what_a_constructor_refuses() {
        for bad in [&b""[..], b"..", b"a/b", b"a\0", &[b'x'; 256]] {
            assert!(codec::decode::<Name>(&codec::encode(bad)).is_err());
        }
        assert!(codec::decode::<Stripes>(&codec::encode(&(2_u16, 0_u16))).is_err());
    }
}
