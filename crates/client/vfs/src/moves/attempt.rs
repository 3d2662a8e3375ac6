//! One try at having the kernel move a directory, as the table of inodes sees it.

use std::sync::Arc;

use parking_lot::Mutex;
use shoal_proto::{Caller, Errno, FileId, HashSet};

use crate::ports::Move;
use crate::superblock::Superblock;
use crate::types::{Dentry, Ino};

/// The directories whose last lookup is under way. One thread at a time may move each.
pub type Moving = Arc<Mutex<HashSet<Ino>>>;

pub struct Attempt {
    sb: Arc<Superblock>,
    moving: Moving,
    caller: Caller,
    ino: Ino,
    stage: Mutex<Stage>,
}

enum Stage {
    ToParent,
    /// With where the latest lookup has shown the directory, if it has.
    LastName(Option<Dentry>),
}

impl Attempt {
    pub fn new(sb: Arc<Superblock>, moving: Moving, caller: Caller, ino: Ino) -> Self {
        Self { sb, moving, caller, ino, stage: Stage::ToParent.into() }
    }
}

impl Move for Attempt {
    fn caller(&self) -> &Caller {
        &self.caller
    }

    fn begin(&self) -> Result<(), Errno> {
        self.moving.lock().insert(self.ino).then_some(()).ok_or(Errno::Stale)?;
        *self.stage.lock() = Stage::LastName(None);
        // A rename of the kernel's own may have picked the inode, and be yet to move it. Its old
        // place would then pass for right. So none may pick it now, and the walk waits for its lock.
        self.sb.inodes().withhold(self.ino);
        Ok(())
    }

    fn offer(&self, found: FileId, dentry: &Dentry) -> Option<Ino> {
        let Stage::LastName(shown) = &mut *self.stage.lock() else { return None };
        let mut inodes = self.sb.inodes();
        let is_found = inodes.file(self.ino) == found && inodes.offer(self.ino, dentry);
        *shown = is_found.then(|| dentry.clone());
        is_found.then_some(self.ino)
    }

    fn end(&self, looked_up: Result<(), Errno>) -> Result<(), Errno> {
        let shown = match &*self.stage.lock() {
            Stage::LastName(shown) => shown.clone().filter(|_| looked_up.is_ok()),
            Stage::ToParent => None,
        };
        let outcome = looked_up.and(shown.as_ref().map(drop).ok_or(Errno::Stale));
        self.sb.inodes().settle(self.ino, shown);
        self.moving.lock().remove(&self.ino);
        outcome
    }
}
