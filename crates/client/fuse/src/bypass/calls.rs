//! What a connected thread may ask. Only the kernel knows where a symlink or `..` leads, as they
//! may leave the mount, so a path with either is declined. So is one that may lead into another mount.

use std::sync::Arc;

use futures_util::future::join_all;
use shoal_bypass::message::{
    Known, MOST_REMOVALS, Nonce, REPLY_BYTES, Removal, Reply, Request, Stat,
};
use shoal_client::{Create, OpenFlags};
use shoal_proto::{Access, Attr, Caller, Errno, FileId, Kind, Name, codec};

use super::handoff::Handoff;
use crate::convert;
use crate::files::is_anothers;
use crate::volume::Volume;

/// A path with more names is declined, as other users' calls may wait while we walk it.
const MOST_STEPS: usize = 64;
/// A reply is full with so much that is known. It leaves room for one more of the deepest path.
const KNOWN_BYTES: usize = REPLY_BYTES - (4 << 10);

/// Who is connected, on the kernel's word.
#[derive(Clone)]
pub struct Guest {
    /// Tells a thread's connections apart.
    pub nonce: Nonce,
    pub thread: u32,
    pub caller: Caller,
    /// Where its paths start.
    pub dir: FileId,
    /// The names on which it may have something mounted.
    pub covered: Arc<[Name]>,
}

impl Guest {
    /// The names that lead to a path's directory, and its last.
    fn parse(&self, path: &[u8]) -> Result<(Vec<Name>, Name), Stop> {
        let last = path.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
        Ok((self.way(&path[..path.len() - last.len()])?, self.name(last)?))
    }

    fn way(&self, dir: &[u8]) -> Result<Vec<Name>, Stop> {
        let way = dir.split(|&byte| byte == b'/').filter(|it| !matches!(*it, b"" | b"."));
        let way: Vec<_> =
            way.take(MOST_STEPS + 1).map(|it| self.name(it)).collect::<Result<_, _>>()?;
        if way.len() > MOST_STEPS { Err(Stop::Declined) } else { Ok(way) }
    }

    fn name(&self, component: &[u8]) -> Result<Name, Stop> {
        Name::new(component).ok().filter(|name| !self.covered.contains(name)).ok_or(Stop::Declined)
    }
}

/// Why a call ends early.
enum Stop {
    Failed(Errno),
    Declined,
}

impl From<Errno> for Stop {
    fn from(errno: Errno) -> Self {
        Self::Failed(errno)
    }
}

impl Volume {
    pub(super) async fn answer(&self, guest: &Guest, request: Request<'_>) -> (Reply, Vec<Known>) {
        self.handoffs.withdraw(guest);
        let result = match request {
            Request::Open { path, flags, mode, umask } => {
                self.open_path(guest, path, flags, (mode, umask)).await
            }
            Request::Stat { path, .. } => self.stat_path(guest, path).await,
            Request::Unlink { path } => self.unlink_path(guest, path).await,
            Request::Remove { dir, names, how } => self.remove_names(guest, dir, names, how).await,
            Request::Abandon | Request::Reach { .. } => Ok(Reply::Done),
        };
        let known = match (request, &result) {
            (Request::Stat { path, .. }, Ok(_) | Err(Stop::Failed(_)))
            | (Request::Open { path, .. }, Err(Stop::Failed(Errno::NotFound))) => {
                self.known_around(guest, path).await
            }
            _ => Vec::new(),
        };
        let reply = result.unwrap_or_else(|stop| match stop {
            Stop::Failed(errno) => Reply::Failed(errno),
            Stop::Declined => Reply::Declined,
        });
        (reply, known)
    }

    /// What the cache has of `path`, and of the names that the thread has listed, if they are beside it.
    async fn known_around(&self, guest: &Guest, path: &[u8]) -> Vec<Known> {
        self.listed.follow(guest);
        let (mut all, mut bytes) = (Vec::new(), 0);
        let Ok((mut names, last)) = guest.parse(path) else { return all };
        let listed = std::iter::from_fn(|| self.listed.take_next(guest));
        for name in [last].into_iter().chain(listed.filter(|name| !guest.covered.contains(name))) {
            names.push(name);
            let proven = self.client().prove(&guest.caller, guest.dir, &names);
            let name = names.pop().expect("it was just pushed");
            let Some((answer, proof)) = proven else { continue };
            // The `stat` that this answers will not reach us.
            if let Ok(attr) = &answer
                && self.drop_stale_pages(attr).await.is_err()
            {
                continue;
            }
            let known = Known { name, answer: answer.map(|attr| self.shown(&attr)), proof };
            bytes += codec::encoded_len(&known);
            all.push(known);
            if bytes > KNOWN_BYTES {
                break;
            }
        }
        all
    }

    async fn open_path(
        &self,
        guest: &Guest,
        path: &[u8],
        flags: i32,
        (mode, umask): (u16, u16),
    ) -> Result<Reply, Stop> {
        let (dir, name) = self.walk_to_parent(guest, path).await?;
        let charge = self.users.get(guest.caller.uid).charge_handle()?;
        let create = Create { mode, umask, exclusive: flags & libc::O_EXCL != 0 };
        let create = (flags & libc::O_CREAT != 0).then_some(create);
        // Truncating waits for the kernel's open, which may yet refuse: the file may be running.
        let open = OpenFlags { create, truncate: false, ..convert::open_flags(flags) };
        // The kernel will not know that the file is new, and would hold its mode against its maker.
        let made = Access::new(guest.caller.uid, guest.caller.gid, mode & !umask);
        if create.is_some() && made.check(Kind::File, &guest.caller, open.rights).is_err() {
            return Err(Stop::Declined);
        }
        let opening = self.client().open_at(&guest.caller, dir, &name, open);
        let file = match create {
            Some(_) => self.unless_fenced(guest.thread, opening).await,
            None => opening.await,
        };
        let file = match file {
            Err(Errno::Loop | Errno::IsDirectory | Errno::Unsupported) => {
                return Err(Stop::Declined);
            }
            // The library of release 0.3 cannot decode this errno, so the kernel's open must bring it.
            Err(Errno::TextBusy) => return Err(Stop::Declined),
            // A directory is `EISDIR` to this call, whatever its mode.
            Err(Errno::Denied) if create.is_some() => return Err(Stop::Declined),
            // The kernel must see the `O_CREAT`, to apply `fs.protected_regular`.
            Ok(file) if create.is_some() && is_anothers(&file, &guest.caller) => {
                return Err(Stop::Declined);
            }
            file => file?,
        };
        let is_new = file.is_new();
        self.handoffs.offer(guest, Handoff { dir, name, file, rights: open.rights, charge });
        Ok(Reply::Opened { dir: dir.0, is_new })
    }

    async fn stat_path(&self, guest: &Guest, path: &[u8]) -> Result<Reply, Stop> {
        let (dir, name) = self.walk_to_parent(guest, path).await?;
        let attr = self.client().stat_at(&guest.caller, dir, &name).await?;
        self.drop_stale_pages(&attr).await?;
        Ok(Reply::Stat(self.shown(&attr)))
    }

    async fn unlink_path(&self, guest: &Guest, path: &[u8]) -> Result<Reply, Stop> {
        let (dir, name) = self.walk_to_parent(guest, path).await?;
        self.unless_fenced(guest.thread, self.client().unlink(&guest.caller, dir, &name)).await?;
        Ok(Reply::Done)
    }

    async fn remove_names(
        &self,
        guest: &Guest,
        dir: &[u8],
        names: &[u8],
        how: Removal,
    ) -> Result<Reply, Stop> {
        let names = Vec::from_iter(names.split(|&byte| byte == b'/').map(|it| guest.name(it)));
        if names.len() > MOST_REMOVALS {
            return Err(Stop::Declined);
        }
        let dir = self.descend(guest, guest.way(dir)?).await?;
        let (client, caller, user) =
            (self.client(), &guest.caller, self.users.get(guest.caller.uid));
        let remove = async |name: Result<Name, Stop>| {
            let name = name.ok()?;
            Some(match how {
                Removal::Unlink => client.unlink(caller, dir, &name).await,
                Removal::Directory => {
                    let shown = self.inodes.lock().directories_at(dir, &name);
                    let removed = client.remove_dir(caller, dir, &name, None).await;
                    self.alert_own_watches(shown).await;
                    removed
                }
                Removal::Expire(expiry) => client.expire(caller, dir, &name, expiry).await,
            })
        };
        let _turn = user.removals.acquire_many(names.len() as u32).await;
        let all = async { Ok(join_all(names.into_iter().map(remove)).await) };
        Ok(Reply::Removed(self.unless_fenced(guest.thread, all).await?))
    }

    async fn walk_to_parent(&self, guest: &Guest, path: &[u8]) -> Result<(FileId, Name), Stop> {
        let (way, last) = guest.parse(path)?;
        Ok((self.descend(guest, way).await?, last))
    }

    async fn descend(&self, guest: &Guest, way: Vec<Name>) -> Result<FileId, Stop> {
        let mut dir = guest.dir;
        for name in way {
            let entry = self.client().lookup(&guest.caller, dir, &name).await?;
            if entry.kind != Kind::Directory {
                return Err(Stop::Declined);
            }
            dir = entry.file;
        }
        Ok(dir)
    }

    fn shown(&self, attr: &Attr) -> Stat {
        let shown = self.mappings.attributes(attr);
        Stat {
            inode: shown.ino.0,
            mode: convert::type_bits(attr.kind) as u16 | shown.perm,
            links: shown.nlink,
            uid: shown.uid,
            gid: shown.gid,
            device: shown.rdev,
            size: shown.size,
            blocks: shown.blocks,
            block_bytes: shown.blksize,
            accessed: attr.accessed,
            modified: attr.modified,
            changed: attr.changed,
            has_acl: crate::acl::XATTRS.iter().any(|(kind, _)| attr.access.acl(*kind).is_some()),
        }
    }
}
