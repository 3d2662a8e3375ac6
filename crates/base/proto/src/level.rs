//! Levels, by which releases work together. `docs/design/upgrades.md` has the rules.
//!
//! A level is a set of encodings, on the wire and on disk. Each adds to the one before, and changes
//! nothing in it. Nobody sends or stores what a level adds until the map says that it is active.

use std::fmt;

use serde::{Deserialize, Serialize};

pub use crate::id::Level;

impl Level {
    /// A cluster must have reached this one to be served, and so must a client's build.
    pub const OLDEST_SERVED: Self = Self::FIVE;
    /// The level of release 0.5.
    pub const FIVE: Self = Self(5);
    /// The level of release 0.6.
    pub const SIX: Self = Self(6);
}

/// The levels from `oldest` to `newest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Levels {
    pub oldest: Level,
    pub newest: Level,
}

impl Levels {
    /// Those whose disks this build can read. An old disk may come back into a cluster that has gone on.
    pub const OURS: Self = Self { oldest: Level(1), newest: Level(6) };
    /// Those at which this build works with clients and servers.
    pub const SERVED: Self = Self { oldest: Level::OLDEST_SERVED, ..Self::OURS };

    pub fn contains(self, level: Level) -> bool {
        (self.oldest..=self.newest).contains(&level)
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.oldest.max(other.oldest) <= self.newest.min(other.newest)
    }
}

impl fmt::Display for Levels {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { oldest, newest } if oldest == newest => write!(f, "level {newest}"),
            Self { oldest, newest } => write!(f, "levels {oldest} to {newest}"),
        }
    }
}

/// A cluster that this build does not serve, as this is its active level. Release 0.N brought level N.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "the cluster is at level {0}, and this release needs level {oldest}; go by way of each release \
     between, and first run `shoal upgrade --level {next}` under release 0.{next}",
    oldest = Level::OLDEST_SERVED,
    next = .0.0 + 1
)]
pub struct NotServed(pub Level);

/// The build that a server runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// For a person to read. Nothing is decided by it.
    pub version: String,
    /// The managers let a server in only if the cluster's level is among these.
    pub levels: Levels,
}

impl Release {
    pub fn ours() -> Self {
        Self { version: env!("CARGO_PKG_VERSION").into(), levels: Levels::SERVED }
    }
}

/// A cluster's level. Neither part ever falls.
///
/// Invariant: `active` becomes `target` only once every server has *pledged* its disk to that, and
/// a build that cannot read a disk's pledge refuses the disk. If one step did both, a server that
/// was rolled back just then would find entries in its log that it cannot read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Switch {
    /// What may be sent and stored.
    pub active: Level,
    /// What the operator has asked for.
    pub target: Level,
}

impl Switch {
    pub const fn at(level: Level) -> Self {
        Self { active: level, target: level }
    }

    pub fn check_served(self) -> Result<(), NotServed> {
        if self.active >= Level::OLDEST_SERVED { Ok(()) } else { Err(NotServed(self.active)) }
    }

    /// Whether a server of such a build may take part.
    pub fn admits(self, levels: Levels) -> bool {
        levels.contains(self.active) && levels.contains(self.target)
    }
}
