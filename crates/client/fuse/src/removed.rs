//! Requests about a directory that has been removed.
//!
//! Shards keep nothing of it, and answer `ESTALE`. But the kernel may still have it: as somebody's
//! working directory, behind a descriptor, or between the lookup and the rest of one call. It takes
//! `ESTALE` as a hint to walk the path again, but only if there is one, and only once.

use fuser::INodeNo;
use shoal_proto::{Caller, Errno, FileId, Kind};

use crate::inodes::Place;
use crate::volume::Volume;
use crate::walks::{Step, Trail};

/// The thread behind a request, and how it came to the inode.
pub struct Walker {
    pub caller: Caller,
    pub thread: u32,
    pub trail: Trail,
}

impl Volume {
    /// Asks about `inode`. If that is a removed directory, a call by name is answered for the one
    /// that has the name now, and any other with `None`.
    pub async fn inquire<T, F: Future<Output = Result<T, Errno>>>(
        &self,
        walker: &Walker,
        inode: INodeNo,
        ask: impl Fn(FileId) -> F,
    ) -> Result<Option<T>, Errno> {
        let mut file = self.file(inode);
        let by_name = walker.trail.step_to(file);
        loop {
            if let Some(answer) = self.unless_removed(inode, ask(file).await)? {
                return Ok(Some(answer));
            }
            let Some(Step { dir, name }) = &by_name else { return Ok(None) };
            let successor = self.client().lookup(&walker.caller, *dir, name).await?;
            // The kernel cannot be told of another kind of file here, so it must walk again. If it
            // has, this is likely how the name came by one: it was absent in between.
            if successor.kind != Kind::Directory && walker.trail.is_second_try {
                return Err(Errno::NotFound);
            }
            if successor.kind != Kind::Directory || successor.file == file {
                self.walks.record(walker.thread, Trail::second_try());
                return Err(Errno::Stale);
            }
            file = successor.file;
        }
    }

    /// Makes a change after which the kernel takes the directory that it has just found in `place`
    /// for removed, for good. Another client may have moved that one away since, so the change is
    /// told which it must be. Not on the second try, whose `ESTALE` would reach the program.
    pub async fn displace<F: Future<Output = Result<(), Errno>>>(
        &self,
        Walker { thread, trail, .. }: &Walker,
        (dir, name): &Place,
        change: impl FnOnce(Option<FileId>) -> F,
    ) -> Result<(), Errno> {
        let only = trail.directory_at(self.file(*dir), name).filter(|_| !trail.is_second_try);
        let result = change(only).await;
        if result == Err(Errno::Stale) {
            self.walks.record(*thread, Trail::second_try());
        }
        result
    }

    /// A change that gets `None` succeeds, as in Linux, and shows nowhere. It must not go on to the
    /// name's next directory, as the thread may hold this one by `O_PATH`.
    pub fn unless_removed<T>(
        &self,
        inode: INodeNo,
        result: Result<T, Errno>,
    ) -> Result<Option<T>, Errno> {
        match result {
            Err(Errno::Stale) if self.inodes.lock().is_directory(inode) => Ok(None),
            result => result.map(Some),
        }
    }
}
