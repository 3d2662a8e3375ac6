//! Inodes that have been removed, and that the kernel still has.
//!
//! Shards keep a file only for a while, and of a directory only its tombstone. Then they answer `ESTALE`. But the
//! kernel may still have the inode: as somebody's working directory, behind a descriptor, or between the
//! lookup and the rest of one call. It takes `ESTALE` as a hint to walk the path again, but only if
//! there is one, and only once. Any other call is answered from the last that the daemon has learnt of the inode.

use shoal_proto::{Attr, Caller, Errno, FileId};

use crate::inodes::XattrMap;
use crate::superblock::Superblock;
use crate::types::unless_gone;

/// The last that can be learnt of an inode that its shard no longer has.
pub(crate) async fn read(sb: &Superblock, file: FileId) -> Result<Option<Attr>, Errno> {
    update(sb, file, |last, _| last.clone()).await
}

/// What has been removed can be changed, as in Linux. That shows on this node alone.
pub(crate) async fn update<T>(
    sb: &Superblock,
    file: FileId,
    act: impl FnOnce(&mut Attr, &mut XattrMap) -> T,
) -> Result<Option<T>, Errno> {
    let owner = sb.inodes().owner_unless_buried(file);
    if let Some(owner) = owner {
        let asker = if sb.client.session().is_root_squashed() { owner } else { Caller::root() };
        let tombstone = unless_gone(Box::pin(sb.client.remains(&asker, file)).await)?;
        if let Some((attr, xattrs)) = tombstone {
            sb.inodes().remember_tombstone(&attr, xattrs);
        }
    }
    Ok(sb.inodes().with_last(file, act))
}
