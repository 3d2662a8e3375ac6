//! Pools: sets of like object servers, such as those on flash, with placement groups of their own.
//!
//! Invariant: all owners of a group are in one pool. So an object's group tells its pool, no extent
//! names one, and reads and repair need not know of them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::iter::successors;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::data::{Extent, PlacementGroupId, Source};
use crate::group::{Group, Groups};
use crate::map::ClusterMap;
use crate::spread::Promise;

/// A pool's name is the digits of one number, since every inode in memory has room for two.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PoolName(u64);

/// What [`PoolName`] does not take.
#[derive(Debug, thiserror::Error)]
#[error("a pool's name has 1 to 12 of the characters a-z, 0-9, _ and -")]
pub struct BadPoolName;

/// How many bytes of a file each pool has.
pub type BytesByPool = BTreeMap<PoolName, u64>;

impl PoolName {
    /// The pool of the servers that name none. In a layout it leaves the choice to the writer.
    pub const DEFAULT: Self = Self(0);
    /// The digits from 1 on.
    const ALPHABET: &[u8] = b"abcdefghijklmnopqrstuvwxyz0123456789_-";
    const BASE: u64 = Self::ALPHABET.len() as u64 + 1;
    const LONGEST: usize = 12;

    pub fn is_default(&self) -> bool {
        *self == Self::DEFAULT
    }
}

impl FromStr for PoolName {
    type Err = BadPoolName;

    fn from_str(name: &str) -> Result<Self, BadPoolName> {
        let add_digit = |number, letter| {
            let digit = Self::ALPHABET.iter().position(|it| *it == letter)? as u64 + 1;
            Some(number * Self::BASE + digit)
        };
        match name.len() {
            _ if name == "default" => Ok(Self::DEFAULT),
            1..=Self::LONGEST => {
                name.bytes().rev().try_fold(0, add_digit).map(Self).ok_or(BadPoolName)
            }
            _ => Err(BadPoolName),
        }
    }
}

impl fmt::Display for PoolName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_default() {
            return f.write_str("default");
        }
        successors(Some(self.0), |rest| Some(rest / Self::BASE).filter(|rest| *rest > 0))
            .try_for_each(|rest| {
                f.write_char(Self::ALPHABET[(rest % Self::BASE) as usize - 1].into())
            })
    }
}

impl fmt::Debug for PoolName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl TryFrom<String> for PoolName {
    type Error = BadPoolName;

    fn try_from(name: String) -> Result<Self, BadPoolName> {
        name.parse()
    }
}

impl From<PoolName> for String {
    fn from(name: PoolName) -> Self {
        name.to_string()
    }
}

impl Groups {
    pub fn pool_of_server(&self, server: NodeId) -> PoolName {
        self.servers.get(&server).map_or(PoolName::DEFAULT, |standing| standing.pool)
    }

    pub fn pool_of(&self, group: &Group) -> PoolName {
        group.owner(0).map_or(PoolName::DEFAULT, |owner| self.pool_of_server(owner))
    }

    /// `None` for inline bytes, or if this map is older than the extent's object.
    pub fn pool_of_extent(&self, extent: &Extent) -> Option<PoolName> {
        let Source::Object { object, .. } = extent.source else { return None };
        Some(self.pool_of(self.get(object.placement.group)?))
    }

    pub fn in_pool(&self, pool: PoolName) -> impl Iterator<Item = (PlacementGroupId, &Group)> {
        self.iter().filter(move |(_, group)| self.pool_of(group) == pool)
    }

    /// Adds the bytes of `extents` to the `sums` of their pools.
    pub fn count_by_pool(&self, extents: &[Extent], sums: &mut BytesByPool) {
        for extent in extents {
            if let Some(pool) = self.pool_of_extent(extent) {
                *sums.entry(pool).or_default() += extent.bytes();
            }
        }
    }
}

/// What one map says of a pool.
#[derive(Default)]
pub struct Pool {
    pub name: PoolName,
    pub groups: Vec<PlacementGroupId>,
    pub servers: usize,
    /// It follows from the pool's own servers and failure domains, as if there were no others.
    pub promise: Promise,
    /// The size of the disks that stay, in MiB.
    weight: u64,
}

/// The pools of one map that have groups: the safest first, and of equals the largest.
pub struct Pools(Vec<Pool>);

impl Default for Pools {
    /// Those of a cluster that has no groups yet.
    fn default() -> Self {
        Self(vec![Pool::default()])
    }
}

impl Pools {
    /// Reads all of the map, so a caller that asks often should keep the result.
    pub fn of(map: &ClusterMap) -> Self {
        let mut pools = BTreeMap::<PoolName, Pool>::new();
        for (id, standing) in &map.groups.servers {
            let pool = pools.entry(standing.pool).or_default();
            let stays = map.nodes.get(id).is_some_and(|node| node.stays());
            pool.servers += 1;
            pool.weight += if stays { standing.weight.into() } else { 0 };
        }
        for (id, group) in map.groups.iter() {
            pools.entry(map.groups.pool_of(group)).or_default().groups.push(id);
        }
        pools.retain(|_, pool| !pool.groups.is_empty());
        let complete = |(name, pool)| Pool {
            name,
            promise: Promise::of(&map.nodes, &map.groups, name),
            ..pool
        };
        let mut pools = Vec::from_iter(pools.into_iter().map(complete));
        pools.sort_by_key(|pool| Reverse((pool.promise, pool.weight)));
        if pools.is_empty() { Self::default() } else { Self(pools) }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Pool> + Clone {
        self.0.iter()
    }

    pub fn named(&self, name: PoolName) -> Option<&Pool> {
        self.iter().find(|pool| pool.name == name)
    }

    /// The pool that gets bytes which are meant for `name`: that one, the default one, or else the first.
    pub fn resolve(&self, name: PoolName) -> &Pool {
        self.named(name).or_else(|| self.named(PoolName::DEFAULT)).unwrap_or(&self.0[0])
    }

    /// Where bytes go when a pool is `full`. None of these makes them less safe than their owner chose.
    pub fn overflow_of(&self, full: &Pool) -> impl Iterator<Item = &Pool> + Clone {
        self.iter().filter(|pool| pool.name != full.name && pool.promise.covers(full.promise))
    }
}

#[test]
fn a_name_is_kept_exactly_or_refused() {
    for name in ["a", "aa", "flash", "default", "nvme_2-b", "------------"] {
        assert_eq!(name.parse::<PoolName>().unwrap().to_string(), name);
    }
    for name in ["", "Flash", "two words", "fs.flash", "aaaaaaaaaaaaa", "é"] {
        assert!(name.parse::<PoolName>().is_err(), "{name}");
    }
}
