//! Requests about what has been removed.
//!
//! Shards keep a file only for a while, and of a directory only its *remains*. Then they answer `ESTALE`. But the
//! kernel may still have the inode: as somebody's working directory, behind a descriptor, or between the
//! lookup and the rest of one call. It takes `ESTALE` as a hint to walk the path again, but only if
//! there is one, and only once. Any other call is answered from the last that we have learnt of the inode.

use fuser::INodeNo;
use shoal_proto::{Access, Attr, Caller, Errno, FileId, Kind};

use crate::inodes::{Place, Xattrs};
use crate::volume::Volume;
use crate::walks::{Retry, Trail};

/// The thread behind a request, and how it came to the inode.
pub struct Walker {
    pub caller: Caller,
    pub thread: u32,
    pub trail: Trail,
}

/// `None` if the shard no longer has the inode.
pub fn unless_gone<T>(result: Result<T, Errno>) -> Result<Option<T>, Errno> {
    match result {
        Err(Errno::Stale) => Ok(None),
        result => result.map(Some),
    }
}

impl Volume {
    /// The last that can be learnt of an inode that its shard no longer has.
    pub async fn last_of(&self, file: FileId) -> Result<Option<Attr>, Errno> {
        self.with_last(file, |last, _| last.clone()).await
    }

    /// What has been removed can be changed, as in Linux. That shows on this node alone.
    pub async fn with_last<T>(
        &self,
        file: FileId,
        act: impl FnOnce(&mut Attr, &mut Xattrs) -> T,
    ) -> Result<Option<T>, Errno> {
        let owner = self.inodes.lock().lacks_remains(file);
        if let Some(owner) = owner {
            let is_squashed = self.client().session().is_root_squashed();
            let asker = if is_squashed { owner } else { Caller::root() };
            let remains = unless_gone(Box::pin(self.client().remains(&asker, file)).await)?;
            if let Some((attr, xattrs)) = remains {
                self.inodes.lock().remember_remains(&attr, xattrs);
            }
        }
        Ok(self.inodes.lock().with_last(file, act))
    }

    /// As `access_and_xattrs` of the client, also for what has been removed.
    pub async fn all_xattrs(
        &self,
        walker: &Walker,
        inode: INodeNo,
    ) -> Result<(Access, Xattrs), Errno> {
        let file = self.file(inode);
        if let Some(all) = unless_gone(self.client().access_and_xattrs(&walker.caller, file).await)?
        {
            return Ok(all);
        }
        self.had_a_name(walker, inode).await?;
        let last = self.with_last(file, |last, xattrs| (last.access.clone(), xattrs.clone()));
        last.await?.ok_or(Errno::NoAttribute)
    }

    /// For an inode that has no name any more: whether this very call has found it by one. The first
    /// time that is `ESTALE`. On its second try, a call's lookups note all that it may ask.
    pub async fn had_a_name(&self, walker: &Walker, inode: INodeNo) -> Result<bool, Errno> {
        match self.is_by_name(walker, inode).await {
            true if !walker.trail.is_second_try() => {
                Err(self.walks.retry(walker.thread, Retry::Plain))
            }
            is_by_name => Ok(is_by_name),
        }
    }

    /// The trail alone cannot tell, as it may be left from the call that made a descriptor.
    pub async fn is_by_name(&self, walker: &Walker, inode: INodeNo) -> bool {
        walker.trail.found() == Some(self.file(inode)) && self.has_path(walker.thread).await
    }

    /// Makes a change after which the kernel takes the directory that it has just found in `place`
    /// for removed, for good. Another client may have moved that one away since, so the change is
    /// told which it must be. On the second try the kernel has found an alias that nobody else holds.
    pub async fn displace<F: Future<Output = Result<(), Errno>>>(
        &self,
        Walker { thread, trail, .. }: &Walker,
        (dir, name): &Place,
        change: impl FnOnce(Option<FileId>) -> F,
    ) -> Result<(), Errno> {
        let found = trail.found_at(self.file(*dir), name).map(|found| found.entry);
        let only = found.filter(|it| it.kind == Kind::Directory && !trail.is_displacing(name));
        match change(only.map(|it| it.file)).await {
            Err(Errno::Stale) => Err(self.walks.retry(*thread, Retry::Displace(name.clone()))),
            result => result,
        }
    }

    /// The kernel is about to hear that we have removed the name that it has just looked up. A bind mount or an `O_PATH`
    /// descriptor may hold the file, and opens nothing that we would hear of.
    pub fn keep_if_held(&self, trail: &Trail, place: &Place) {
        if let Some(file) = trail.found() {
            self.inodes.lock().keep(file, place, |attr| self.client().keep(attr));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use shoal_proto::{Entry, Name};

    use super::*;
    use crate::Options;
    use crate::model::ModelThreads;
    use crate::walks::Found;

    /// Only the lookups after a plain retry fetch the attributes that a second try is answered from.
    #[tokio::test]
    async fn a_stat_walks_again_though_an_rmdir_before_it_has_had_a_second_try() {
        let volume = Volume::new(&Options::default(), Arc::new(ModelThreads::default()));
        let (thread, name) = (17, Name::new("dir").unwrap());
        let (entry, inode) = (Entry { file: FileId(7), kind: Kind::Directory }, INodeNo(7));
        volume.walks.retry(thread, Retry::Displace(name.clone()));
        for answer in [Err(Errno::Stale), Ok(true)] {
            let mut trail = volume.walks.take(thread);
            trail.extend(FileId::ROOT, &name, Some(Found { entry, inode }));
            let walker = Walker { caller: Caller::root(), thread, trail };
            assert_eq!(volume.had_a_name(&walker, inode).await, answer);
        }
    }
}
