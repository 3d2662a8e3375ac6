//! Creates, which are [answered early](crate::early) in a crowd.

use std::sync::Arc;

use shoal_client::{Charge, Create, File, OpenFlags, Taken};
use shoal_proto::{Caller, Entry, Errno, FileId, Kind, LentId, Name};

use super::{Files, Origin};
use crate::lookups::{OldFile, RecentLookups};
use crate::ports::Purpose;
use crate::request::Request;
use crate::types::{Dentry, InodeReply, OpenReply, Stat, Thread, open_flags};
use crate::{killed, replies};

/// What an `open` with `O_CREAT` asks for.
struct Wanted {
    thread: Thread,
    caller: Caller,
    dir: FileId,
    name: Name,
    create: Create,
    flags: i32,
}

impl Files {
    /// The kernel has found the name absent, but another client may have made it since.
    pub async fn create(
        self: &Arc<Self>,
        thread: Thread,
        dentry: Dentry,
        (mode, umask): (u16, u16),
        flags: i32,
    ) -> Result<(InodeReply, OpenReply), Errno> {
        let (sb, request) = (&*self.sb, Request::begin_open(&self.sb, thread, flags).await?);
        let create = Create { mode, umask, exclusive: flags & libc::O_EXCL != 0 };
        let (caller, dir, name) = (request.caller.clone(), sb.file(dentry.0), dentry.1.clone());
        let charge = sb.users.get(caller.uid).charge_handle()?;
        let wanted = Wanted { thread, caller, dir, name, create, flags };
        if let Some(id) = self.early_id(&request, &wanted).await {
            let inode = sb.hold_open(id.file).await?;
            killed::begin_answer()?;
            // A watch is noted under this lock too, and then waits for the creates that have begun.
            let mut inodes = sb.inodes();
            if !inodes.is_watched(dir) {
                let ino = inodes.show(Entry { file: id.file, kind: Kind::File }, dentry);
                inodes.begin_caching(ino, 0);
                let (handle, twin) = (sb.files.reserve(), inode.twin().map(|it| it.id()));
                let early =
                    sb.early.begin((id.file, inode), (dir, wanted.name.clone()), thread.id, handle);
                drop(inodes);
                let (files, is_followed) = (self.clone(), request.has_queue(dir));
                tokio::spawn(async move {
                    // The last has all leave at once, so it must be ready itself.
                    let is_ready = is_followed || early.is_awaited().await;
                    files.creates.join(is_followed).await;
                    let outcome = match is_ready && early.is_awaited().await {
                        true => files.make_early(&wanted, id, charge, Origin::Early(handle)).await,
                        false => Err(files.sb.lookups.note_stale(thread.id)),
                    };
                    outcome.iter().for_each(|_| files.closes.expect(handle));
                    early.answer(outcome, flags);
                });
                metrics::counter!("shoal_early_creates_total").increment(1);
                let (uid, gid, mode) = (thread.uid, thread.gid, mode & !umask);
                let stat = Stat { uid, gid, mode, ..Stat::bare(ino, Kind::File) };
                return Ok((
                    InodeReply::uncached(stat),
                    OpenReply { handle, is_direct: true, twin },
                ));
            }
        }
        let file = match request.lookups.has_guessed {
            true => self.make(&wanted, None).await,
            false => {
                let how = OpenFlags { create: Some(create), ..open_flags(flags) };
                self.fence.change(thread, self.open_at(&request, &dentry, how)).await
            }
        }?;
        let (reply, opener) = (replies::show(sb, file.attr(), dentry), (thread, wanted.caller.uid));
        let opened = self.install(opener, file, flags, charge, Origin::Plain).await;
        let opened = opened.inspect_err(|_| sb.inodes().forget(reply.stat.ino, 1))?;
        Ok((replies::entry(sb, thread.id, reply).await, opened))
    }

    /// The new file's id, if its create is to be answered early. A lone create would gain nothing by that, and
    /// the kernel would tell a watcher of one that then fails.
    async fn early_id(&self, request: &Request<'_>, wanted: &Wanted) -> Option<LentId> {
        let (sb, dir) = (&*self.sb, wanted.dir);
        if !request.is_in_crowd(dir) || sb.inodes().is_watched(dir) {
            return None;
        }
        let is_first_try = |it| matches!(it, Purpose::Create { is_first_try: true, .. });
        if !request.lookups.has_guessed && !is_first_try(request.purpose().await) {
            return None;
        }
        // Only the first of a crowd asks the servers, since all the others wait for it.
        let lend =
            sb.client.lend_id(&wanted.caller, (dir, &wanted.name), !sb.early.has_any_in(dir));
        self.fence.change(wanted.thread, async { Ok(lend.await) }).await.ok()?
    }

    async fn make_early(
        &self,
        wanted: &Wanted,
        id: LentId,
        charge: Charge,
        origin: Origin,
    ) -> Result<Stat, Errno> {
        let file = self.make(wanted, Some(id)).await?;
        let (stat, opener) = (self.sb.reply(file.attr()).stat, (wanted.thread, wanted.caller.uid));
        Box::pin(self.install(opener, file, wanted.flags, charge, origin)).await.and(Ok(stat))
    }

    /// Makes a new file, for a call that the kernel will try again after `ESTALE`. The kernel skips its checks for a
    /// file that it takes for new. So only that second try may open an old one, whatever the refusal.
    async fn make(&self, wanted: &Wanted, id: Option<LentId>) -> Result<File, Errno> {
        let Wanted { thread, caller, dir, name, create, flags } = wanted;
        let (client, how) = (&self.sb.client, open_flags(*flags));
        let (censuses, create_as) =
            (client.censuses(), client.create_as(caller, (*dir, name), id, *create, how));
        let old = match self.fence.change(*thread, create_as).await {
            Ok(Ok(file)) => return Ok(file),
            Ok(Err(Taken(_))) if create.exclusive => return Err(Errno::Exists),
            // The second try would ask under the directory's lock.
            Ok(Err(Taken(None))) if id.is_some() => {
                let walk = Box::pin(client.walk(caller, *dir, name, Some(how.rights)));
                walk.await.ok().and_then(|it| it.1.map(Box::new))
            }
            Ok(Err(Taken(old))) => old,
            Err(errno @ Errno::TimedOut) => return Err(errno),
            Err(errno) if create.exclusive && errno != Errno::Stale => return Err(errno),
            Err(_) => None,
        };
        let mut lookups = RecentLookups::default();
        lookups.old_file =
            old.map(|it| Box::new(OldFile { dir: *dir, name: name.clone(), attr: *it, censuses }));
        lookups.was_stale = true;
        self.sb.lookups.record(thread.id, lookups);
        Err(Errno::Stale)
    }
}
