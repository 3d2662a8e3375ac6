//! Who makes a write or an `fallocate`, as far as the file's setuid and setgid bits depend on that.

use std::time::Duration;

use fuser::INodeNo;
use shoal_client::{Author, for_author};
use shoal_proto::{Access, Caller, Errno, FileId};
use tokio::time::timeout;

use crate::caller::Thread;
use crate::volume::Volume;

/// A kernel may take no attributes until the very write that waits for that has ended.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(5);

/// The thread behind a change through a descriptor, which may be anybody's by now.
pub struct Changer {
    pub thread: Thread,
    /// It lacks `CAP_FSETID`.
    pub is_unprivileged: bool,
}

impl Changer {
    /// Makes `change` to `file` in this thread's name. Returns whether that has cleared a bit.
    pub async fn change(
        &self,
        volume: &Volume,
        file: FileId,
        change: impl Future<Output = Result<(), Errno>>,
    ) -> Result<bool, Errno> {
        let (author, clears) = self.author(volume, file).await?;
        for_author(author, change).await.and(Ok(clears))
    }

    /// The same for a write, which leaves the kernel its old mode. A `link` would go by that.
    pub async fn write(
        &self,
        volume: &Volume,
        file: FileId,
        write: impl Future<Output = Result<(), Errno>>,
    ) -> Result<(), Errno> {
        if self.change(volume, file, write).await? {
            let caller = Caller::new(self.thread.uid, self.thread.gid);
            let update = Box::pin(volume.update_owner(&caller, INodeNo(file.0)));
            let _any_stat_does_it_too = timeout(UPDATE_TIMEOUT, update).await;
        }
        Ok(())
    }

    /// With whether its change clears a bit. It reads the thread's groups only where they decide that.
    async fn author(&self, volume: &Volume, file: FileId) -> Result<(Author, bool), Errno> {
        let is_root = self.thread.uid == 0;
        let is_squashed = is_root && volume.client().session().is_root_squashed();
        if is_root && !is_squashed && !self.is_unprivileged {
            return Ok((Author::Root, false));
        }
        let last = volume.inodes.lock().last(file);
        let (gid, mode) = last.map_or((0, 0), |it| (it.access.gid, it.access.mode));
        let clears = |is_member| Access::after_write(mode, is_member) != mode;
        if is_squashed || Access::after_write(mode, true) == Access::after_write(mode, false) {
            return Ok((Author::User, clears(false)));
        }
        let uid = if is_root { Caller::NOBODY } else { self.thread.uid };
        let caller = volume.callers.identify(&volume.users, Thread { uid, ..self.thread }).await?;
        Ok(match caller.is_in(gid) {
            true => (Author::Member(caller), clears(true)),
            false => (Author::Outsider(caller), true),
        })
    }
}
