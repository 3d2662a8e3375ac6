//! Who makes a write or an `fallocate`, as far as the file's setuid and setgid bits depend on that.

use shoal_client::Author;
use shoal_proto::{Access, Caller, Errno, FileId};

use crate::superblock::Superblock;
use crate::types::Thread;

/// With whether the change clears a bit. The descriptor may be anybody's by now, so this goes by `thread`, which
/// `is_unprivileged` if it lacks `CAP_FSETID`. Its groups are always read, since another node may just have set
/// the setgid bit.
pub async fn author(
    sb: &Superblock,
    thread: Thread,
    is_unprivileged: bool,
    file: FileId,
) -> Result<(Author, bool), Errno> {
    let is_root = thread.uid == 0;
    let is_squashed = is_root && sb.client.session().is_root_squashed();
    if is_root && !is_squashed && !is_unprivileged {
        return Ok((Author::Root, false));
    }
    let (_, gid, mode) = sb.inodes().owner(file).unwrap_or_default();
    let clears = |is_member| Access::after_write(mode, is_member) != mode;
    if is_squashed {
        return Ok((Author::User, clears(false)));
    }
    let uid = if is_root { Caller::NOBODY } else { thread.uid };
    // No write fails for want of its groups.
    let caller = sb.processes.identify(Thread { uid, ..thread }).await;
    let caller = caller.unwrap_or_else(|_| Caller::new(uid, thread.gid));
    Ok(match caller.is_in(gid) {
        true => (Author::Member(caller), clears(true)),
        false => (Author::Outsider(caller), clears(false)),
    })
}
