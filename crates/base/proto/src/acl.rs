//! POSIX access control lists, as Linux has them.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Access, Caller, Rights};

/// Which of an inode's two lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AclKind {
    Access,
    /// What a directory's new children start with.
    Default,
}

/// A whole list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acl {
    /// The rights of the owner, of the group or else the mask, and of others.
    pub mode: u16,
    /// Present just if the list has a mask.
    pub masked: Option<Masked>,
}

/// The entries that a mask limits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Masked {
    pub own_group: Rights,
    pub users: BTreeMap<u32, Rights>,
    pub groups: BTreeMap<u32, Rights>,
}

/// What an inode's lists add to its mode. The owner's, the mask's and others' entries are kept in the
/// mode alone, so `chmod` cannot leave them behind. Nearly all inodes have none, and pay one byte.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acls(Option<Arc<(Option<Masked>, Option<Acl>)>>);

impl Acl {
    /// The most users and groups that a list may name. Lists travel with every attribute, and a page of
    /// a listing has to fit in a frame.
    pub const MAX_NAMES: usize = 128;

    pub fn names(&self) -> usize {
        self.masked.as_ref().map_or(0, Masked::names)
    }
}

impl Masked {
    fn names(&self) -> usize {
        self.users.len() + self.groups.len()
    }

    /// Whether the entries that `caller` falls under grant `wanted`, before the mask. `None` if there are none.
    /// The rights of several groups do not add up.
    pub(crate) fn grant(&self, gid: u32, caller: &Caller, wanted: Rights) -> Option<bool> {
        if let Some(rights) = self.users.get(&caller.uid) {
            return Some(rights.contains(wanted));
        }
        let groups = self.groups.iter().chain([(&gid, &self.own_group)]);
        let joined = groups.filter(|(gid, _)| caller.is_in(**gid));
        joined.map(|(_, rights)| rights.contains(wanted)).max()
    }
}

impl Acls {
    fn new(masked: Option<Masked>, default: Option<Acl>) -> Self {
        Self((masked.is_some() || default.is_some()).then(|| Arc::new((masked, default))))
    }

    pub(crate) fn masked(&self) -> Option<&Masked> {
        self.0.as_ref()?.0.as_ref()
    }

    fn default_list(&self) -> Option<&Acl> {
        self.0.as_ref()?.1.as_ref()
    }

    /// How many users and groups the lists name.
    pub fn names(&self) -> usize {
        self.masked().map_or(0, Masked::names) + self.default_list().map_or(0, Acl::names)
    }

    /// The mode and the lists of a new child of the directory that has these. A default list takes
    /// the place of the umask.
    pub fn bequeath(&self, mode: u16, umask: u16, to_directory: bool) -> (u16, Self) {
        match self.default_list() {
            None => (mode & !(umask & 0o777), Self::default()),
            Some(list) => {
                let acls = Self::new(list.masked.clone(), to_directory.then(|| list.clone()));
                (mode & (list.mode | !0o777), acls)
            }
        }
    }
}

impl Access {
    /// `None` also for an access list that says no more than the mode.
    pub fn acl(&self, kind: AclKind) -> Option<Acl> {
        match kind {
            AclKind::Access => {
                Some(Acl { mode: self.mode & 0o777, masked: Some(self.acls.masked()?.clone()) })
            }
            AclKind::Default => self.acls.default_list().cloned(),
        }
    }

    /// `None` removes the list, and leaves the mode.
    pub fn set_acl(&mut self, kind: AclKind, acl: Option<Acl>) {
        self.acls = match kind {
            AclKind::Access => {
                self.mode = acl.as_ref().map_or(self.mode, |it| self.mode & !0o777 | it.mode);
                Acls::new(acl.and_then(|acl| acl.masked), self.acls.default_list().cloned())
            }
            AclKind::Default => Acls::new(self.acls.masked().cloned(), acl),
        };
    }
}
