//! What an inode says about itself, and who may do what to it.

mod powers;

use std::ops::BitOr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use self::powers::{Power, Powers};
use crate::data::Layout;
use crate::undelete::Orphan;
use crate::{Acls, Errno, FileId, SessionId, Stripes, Timestamp};

/// The type of an inode, as in `st_mode`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kind {
    File,
    Directory,
    Symlink,
    Fifo,
    Socket,
    CharDevice,
    BlockDevice,
}

/// What a name stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub file: FileId,
    pub kind: Kind,
}

/// An inode's attributes.
///
/// Each stripe of a split directory has its own. They agree on all but `size`, `links` and the
/// times; see [`Attr::merge_stripes`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Attr {
    pub file: FileId,
    pub kind: Kind,
    pub access: Access,
    /// Zero once unlinked. For a directory, 2 and one for each subdirectory.
    pub links: u32,
    /// For a directory, its number of entries.
    pub size: u64,
    /// Bytes that are not holes. After a very large truncation or hole it takes a moment to fall.
    pub stored: u64,
    /// See [`Attr::device_number`].
    pub device: u32,
    /// How many extended attributes it has, which spares `ls -l` a request for each name.
    pub xattrs: u16,
    pub accessed: Timestamp,
    pub modified: Timestamp,
    pub changed: Timestamp,
    /// Rises by one with each change to a file's bytes or size, or to a stripe's names.
    pub version: u64,
    /// How a file's data is laid out; for a directory, what new children inherit.
    pub layout: Layout,
    /// [`Stripes::ONE`] for all but a split directory.
    pub stripes: Stripes,
    /// A directory's `..`, kept up to date on its home alone. The root is its own parent.
    pub parent: Option<FileId>,
    /// A program has chosen this directory's `modified`, and no name in this stripe has changed since.
    #[serde(skip)]
    pub is_mtime_set: bool,
    /// No user has chosen this directory's count of stripes. Nor has one for a map that fills its ring.
    #[serde(skip)]
    pub has_automatic_width: bool,
    #[serde(skip)]
    pub orphan: Orphan,
    /// See [`Attr::birth_time`].
    #[serde(skip)]
    pub born: Option<Timestamp>,
    /// As `chattr +i` sets it.
    #[serde(skip)]
    pub is_immutable: bool,
    /// Release 0.4's repair raised it before it made holes of lost bytes. A handle from before then may read no more.
    #[serde(skip)]
    pub salvages: u16,
    /// From level 5 on. A user has asked for the very count of stripes that this directory has.
    #[serde(skip)]
    pub has_fixed_width: bool,
    /// From level 5 on.
    #[serde(skip)]
    pub lost_writers: Option<Box<LostWriters>>,
    /// From level 5 on, once a project keeps deleted files. This directory has had another parent.
    #[serde(skip)]
    pub has_moved: bool,
    /// From level 5 on. A session has dropped writes to this file, and no call has reported a loss since.
    #[serde(skip)]
    pub has_untold_loss: bool,
}

crate::optional_fields!(Attr {
    is_mtime_set,
    has_automatic_width,
    orphan,
    born,
    is_immutable,
    salvages,
    has_fixed_width,
    lost_writers,
    has_moved,
    has_untold_loss
});

/// The sessions that have dropped writes to a file, or have ended with a write lock on it and so may have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostWriters {
    pub count: u64,
    pub latest: SessionId,
}

impl Attr {
    /// How far an access time may be behind the last read.
    pub const ATIME_LAG: Duration = Duration::from_secs(24 * 60 * 60);

    /// As a regular file's `device`: unless `born` is set, its access time is its birth time. So a create stores no byte for that.
    const ACCESSED_AT_BIRTH: u32 = 0x7f;

    /// Those of an inode that is made at `now`, in the directory `parent`.
    pub fn new(
        Entry { file, kind }: Entry,
        access: Access,
        parent: FileId,
        now: Timestamp,
    ) -> Self {
        let is_directory = kind == Kind::Directory;
        Self {
            file,
            kind,
            access,
            links: if is_directory { 2 } else { 1 },
            size: 0,
            stored: 0,
            device: 0,
            xattrs: 0,
            accessed: now,
            modified: now,
            changed: now,
            version: 0,
            layout: Layout::default(),
            stripes: Stripes::ONE,
            parent: is_directory.then_some(parent),
            is_mtime_set: false,
            has_automatic_width: false,
            has_fixed_width: false,
            orphan: Orphan::Doomed,
            born: None,
            is_immutable: false,
            salvages: 0,
            lost_writers: None,
            has_moved: false,
            has_untold_loss: false,
        }
    }

    pub fn add_lost_writer(&mut self, session: SessionId) {
        let lost = self.lost_writers.get_or_insert_default();
        (lost.count, lost.latest) = (lost.count.saturating_add(1), session);
    }

    /// From level 4 on, for a new inode.
    pub fn record_birth(&mut self) {
        match self.kind {
            Kind::File => self.device = Self::ACCESSED_AT_BIRTH,
            _ => self.born = Some(self.accessed),
        }
    }

    /// `None` for an inode that was made below level 4, and for the root.
    pub fn birth_time(&self) -> Option<Timestamp> {
        let is_implied = self.kind == Kind::File && self.device == Self::ACCESSED_AT_BIRTH;
        self.born.or(is_implied.then_some(self.accessed))
    }

    /// What `st_rdev` shows.
    pub fn device_number(&self) -> u32 {
        if self.kind == Kind::File { 0 } else { self.device }
    }

    /// Moves the access time, and keeps the birth time.
    pub fn set_accessed(&mut self, time: Timestamp) {
        (self.born, self.accessed) = (self.birth_time(), time);
    }

    /// Whether this split directory may get more stripes.
    pub fn may_widen(&self) -> bool {
        self.stripes.is_split() && self.may_spread()
    }

    /// Whether this is a directory that may split or widen by itself.
    pub fn may_spread(&self) -> bool {
        let is_automatic =
            !self.stripes.is_split() || self.has_automatic_width || self.stripes.fills_ring();
        self.kind == Kind::Directory && is_automatic && !self.has_fixed_width
    }

    pub fn entry(&self) -> Entry {
        Entry { file: self.file, kind: self.kind }
    }

    /// Whether `caller` may open it with these rights.
    pub fn check_open(&self, caller: &Caller, rights: Rights) -> Result<(), Errno> {
        if self.kind == Kind::Directory && rights.contains(Rights::WRITE) {
            return Err(Errno::IsDirectory);
        }
        if self.is_immutable && rights.contains(Rights::WRITE) {
            return Err(Errno::NotPermitted);
        }
        self.access.check(self.kind, caller, rights)
    }

    /// As with Linux's `relatime`, a read renews an access time that is a day old.
    pub fn has_old_atime(&self, now: Timestamp) -> bool {
        Self::is_old_atime(self.accessed, now)
    }

    pub fn is_old_atime(accessed: Timestamp, now: Timestamp) -> bool {
        now.seconds.saturating_sub(accessed.seconds) >= Self::ATIME_LAG.as_secs() as i64
    }

    /// Adds the other stripes' shares to the attributes from a directory's home.
    pub fn merge_stripes<'a>(&mut self, others: impl Iterator<Item = &'a Self>) {
        // Below level 4 no stripe has the flag, but a time that is ahead can only have been set.
        let time = |it: &Self| (it.modified, it.is_mtime_set || it.modified > it.changed);
        let mut times = vec![time(self)];
        for stripe in others {
            self.size += stripe.size;
            self.links += stripe.links.saturating_sub(2);
            self.changed = self.changed.max(stripe.changed);
            times.push(time(stripe));
        }
        // A time that was set went to every stripe, so any other is from a later change.
        let set = times.iter().find(|(_, is_set)| *is_set).map(|it| it.0);
        let later = times.iter().map(|it| it.0).filter(|modified| Some(*modified) != set);
        self.modified = later.max().unwrap_or(self.modified);
    }
}

/// Owner, mode and access control lists: all that a permission check needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    pub uid: u32,
    pub gid: u32,
    /// The low 12 bits of `st_mode`.
    pub mode: u16,
    pub acls: Acls,
    /// Whose quota it counts against, beside its owner's and its group's. Children inherit it.
    pub project: u32,
}

impl Access {
    pub const SETUID: u16 = 0o4000;
    pub const SETGID: u16 = 0o2000;
    pub const STICKY: u16 = 0o1000;

    pub fn new(uid: u32, gid: u32, mode: u16) -> Self {
        Self { uid, gid, mode, acls: Acls::default(), project: 0 }
    }

    /// The group's bits are an ACL's mask, so no ACL lets another user in either.
    pub fn is_only_roots(&self) -> bool {
        self.uid == 0 && self.mode & 0o077 == 0
    }

    /// What a user's change leaves of a mode: not the bits that would lend its owner's rights to a program that
    /// another changed. As in Linux, a member of its group leaves set-group-id without group-execute.
    pub fn after_write(mode: u16, is_member: bool) -> u16 {
        let keeps_setgid = is_member && mode & 0o010 == 0;
        mode & !Self::SETUID & if keeps_setgid { mode } else { !Self::SETGID }
    }

    /// Whether `caller` has all of `wanted` on an inode of this `kind`.
    pub fn check(&self, kind: Kind, caller: &Caller, wanted: Rights) -> Result<(), Errno> {
        let looking =
            if kind == Kind::Directory { Rights::READ | Rights::EXECUTE } else { Rights::READ };
        let granted = if caller.is_root()
            || caller.has_power(Power::OverrideModes, self)
            || caller.has_power(Power::ReadAndSearch, self) && looking.contains(wanted)
        {
            // Even root runs only what somebody may run.
            if kind == Kind::Directory || self.mode & 0o111 != 0 { 0o7 } else { 0o6 }
        } else if caller.uid == self.uid {
            self.mode >> 6
        // As in Linux, an empty mask turns the list off.
        } else if let Some(masked) = self.acls.masked().filter(|_| self.mode & 0o070 != 0) {
            match masked.grant(self.gid, caller, wanted) {
                Some(true) => self.mode >> 3,
                Some(false) => 0,
                None => self.mode,
            }
        } else if caller.is_in(self.gid) {
            self.mode >> 3
        } else {
            self.mode
        };
        Rights(granted as u8 & 0o7).contains(wanted).then_some(()).ok_or(Errno::Denied)
    }
}

/// A set of the rights to read, write and execute, with the bits of `access(2)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rights(pub u8);

impl Rights {
    pub const READ: Self = Self(4);
    pub const WRITE: Self = Self(2);
    pub const EXECUTE: Self = Self(1);

    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }
}

impl BitOr for Rights {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// The user on whose behalf a client asks. The client's machine vouches for it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Caller {
    pub uid: u32,
    pub gid: u32,
    pub groups: SmallVec<[u32; 4]>,
    /// What load is accounted to: a batch job's id, or a program's name. May be empty.
    pub job: bytes::Bytes,
    /// Its opens move no access time, as on a mount with `noatime`.
    pub leaves_atimes: bool,
    /// From level 6 on.
    #[serde(skip)]
    pub powers: Option<Arc<Powers>>,
}

crate::optional_fields!(Caller { powers });

impl Caller {
    /// The user and the group that own nothing.
    pub const NOBODY: u32 = 65_534;

    pub fn new(uid: u32, gid: u32) -> Self {
        let (groups, job, leaves_atimes, powers) = Default::default();
        Self { uid, gid, groups, job, leaves_atimes, powers }
    }

    pub fn root() -> Self {
        Self::new(0, 0)
    }

    /// Who this is to servers that take root for nobody.
    pub fn squashed(self) -> Self {
        let [uid, gid] = [Self::NOBODY; 2];
        if self.is_root() { Self { uid, gid, groups: SmallVec::new(), ..self } } else { self }
    }

    pub fn is_root(&self) -> bool {
        self.uid == 0
    }

    pub fn is_in(&self, gid: u32) -> bool {
        self.gid == gid || self.groups.contains(&gid)
    }

    /// Whether this caller may do what only the owner may.
    pub fn owns(&self, access: &Access) -> bool {
        self.is_root()
            || self.uid == access.uid
            || self.with_power(Power::ActAsOwner).is_some_and(|it| it.maps_user(access.uid))
    }
}
