//! Inodes that have been removed, and that the kernel still has.
//!
//! Shards keep a file only for a while, and of a directory only its tombstone. Then they answer `ESTALE`. But the
//! kernel may still have the inode: as somebody's working directory, behind a descriptor, or between the
//! lookup and the rest of one call. It takes `ESTALE` as a hint to walk the path again, but only if
//! there is one, and only once. Any other question is answered from the last that the daemon has learnt of the inode.

use shoal_proto::{Attr, Caller, Errno, FileId};

use crate::inodes::XattrMap;
use crate::request::Request;
use crate::superblock::Superblock;
use crate::types::{Ino, unless_gone};

/// The last that can be learnt of an inode that its shard no longer has.
pub(crate) async fn read(sb: &Superblock, file: FileId) -> Result<Option<Attr>, Errno> {
    Ok(with_xattrs(sb, file).await?.map(|(last, _)| last))
}

/// No shard would keep a change of such an inode, so no other node could see it.
///
/// A call that has come by a name walks its path again, as another inode may have that name by now. If that one has
/// gone too, the change counts as made just before.
pub(crate) async fn refuse_change(request: &Request<'_>, ino: Ino) -> Result<(), Errno> {
    request.had_a_name(ino).await?.then_some(()).ok_or(Errno::NotFound)
}

pub(crate) async fn with_xattrs(
    sb: &Superblock,
    file: FileId,
) -> Result<Option<(Attr, XattrMap)>, Errno> {
    let owner = sb.inodes().owner_unless_buried(file);
    if let Some(owner) = owner {
        let asker = if sb.client.session().is_root_squashed() { owner } else { Caller::root() };
        let tombstone = unless_gone(Box::pin(sb.client.remains(&asker, file)).await)?;
        if let Some((attr, xattrs)) = tombstone {
            sb.inodes().remember_tombstone(&attr, xattrs);
        }
    }
    Ok(sb.inodes().last_with_xattrs(file))
}
