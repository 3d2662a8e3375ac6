//! The owner and mode by which the kernel checks permissions.

use shoal_proto::{Access, Caller, Errno, FileId, Kind};

use crate::superblock::Superblock;
use crate::types::{Ino, Stat};

/// A try fails only if another thread's request for the inode is answered in its midst.
const MOST_REFRESHES: usize = 10_000;

/// What the kernel needs to check a directory. Without `access` it will refuse `caller` nothing, not
/// even `O_NOATIME`. If the directory has been removed, the next request finds that out.
pub(crate) fn of_directory(dir: FileId, access: Option<&Access>, caller: &Caller) -> Stat {
    let bare = Stat::bare(dir.into(), Kind::Directory);
    match access {
        Some(&Access { uid, gid, mode, .. }) => Stat { uid, gid, mode, ..bare },
        None => Stat { uid: caller.uid, mode: 0o777, ..bare },
    }
}

/// As much as a lookup tells, which is nearly always cached.
pub(crate) async fn fetch(sb: &Superblock, caller: &Caller, ino: Ino) -> Result<Stat, Errno> {
    let (file, is_directory) = (sb.file(ino), sb.inodes().is_directory(ino));
    if !is_directory {
        return Ok(sb.reply(&sb.client.committed(caller, file).await?).stat);
    }
    let access = sb.client.directory_access(caller, file).await?;
    sb.inodes().remember_access(file, &access);
    Ok(of_directory(file, Some(&access), caller))
}

/// For calls on a descriptor, which the kernel checks by the owner that it holds.
pub(crate) async fn update(sb: &Superblock, caller: &Caller, ino: Ino) -> Result<(), Errno> {
    fetch(sb, caller, ino).await?;
    let is_outdated = sb.inodes().is_outdated(ino);
    if is_outdated { refresh(sb, caller.uid, ino).await } else { Ok(()) }
}

/// Returns once the kernel holds the inode's latest owner and mode. It silently discards those in a
/// reply if it takes an older reply first, and checks by that. So the daemon makes a `stat` of its own until it
/// sees them there, after which it is the older replies that are discarded.
pub(crate) async fn refresh(sb: &Superblock, uid: u32, ino: Ino) -> Result<(), Errno> {
    for _ in 0..MOST_REFRESHES {
        let seen = sb.kernel.refresh_owner(uid, ino).await?;
        if sb.inodes().observe(ino, seen) {
            return Ok(());
        }
    }
    Err(Errno::Io)
}
