//! What the root of a user namespace may do to the files of the ids that its namespace maps.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Access, Caller};

/// A capability over files, with its number in Linux.
#[derive(Clone, Copy, Debug)]
pub enum Power {
    /// `CAP_CHOWN`
    Chown = 0,
    /// `CAP_DAC_OVERRIDE`
    OverrideModes = 1,
    /// `CAP_DAC_READ_SEARCH`
    ReadAndSearch = 2,
    /// `CAP_FOWNER`
    ActAsOwner = 3,
    /// `CAP_FSETID`
    KeepSetuid = 4,
}

/// A thread's capabilities in a user namespace of its own.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Powers {
    /// A bit for each [`Power`].
    held: u8,
    /// The first id and the length of each range, as the host numbers them.
    users: Vec<(u32, u32)>,
    groups: Vec<(u32, u32)>,
}

impl Caller {
    /// The capabilities that servers go by, as Linux's mask.
    pub const POWERS: u64 = 0b1_1111;

    /// Gives it `capabilities` in a user namespace that maps these ranges.
    pub fn empower(&mut self, capabilities: u64, users: Vec<(u32, u32)>, groups: Vec<(u32, u32)>) {
        let held = (capabilities & Self::POWERS) as u8;
        self.powers = Some(Arc::new(Powers { held, users, groups }));
    }

    /// Whether a user namespace lets it give an inode to this user and group.
    pub fn may_give(&self, access: &Access, uid: u32, gid: u32) -> bool {
        self.has_power(Power::Chown, access)
            && self.has_power(Power::Chown, &Access::new(uid, gid, 0))
    }

    /// Whether a user namespace lets it have a file run with the rights of `gid`.
    pub fn may_keep_setgid(&self, gid: u32) -> bool {
        self.with_power(Power::KeepSetuid).is_some_and(|it| it.maps_group(gid))
    }

    pub(super) fn has_power(&self, power: Power, access: &Access) -> bool {
        self.with_power(power)
            .is_some_and(|it| it.maps_user(access.uid) && it.maps_group(access.gid))
    }

    pub(super) fn with_power(&self, power: Power) -> Option<&Powers> {
        self.powers.as_deref().filter(|it| it.held >> power as u8 & 1 != 0)
    }
}

impl Powers {
    pub fn maps_user(&self, uid: u32) -> bool {
        maps(&self.users, uid)
    }

    pub fn maps_group(&self, gid: u32) -> bool {
        maps(&self.groups, gid)
    }
}

/// Id 0 never counts, or a namespace would be a way round `squash_root`.
fn maps(ranges: &[(u32, u32)], id: u32) -> bool {
    id != 0 && ranges.iter().any(|&(first, len)| id.checked_sub(first).is_some_and(|at| at < len))
}
