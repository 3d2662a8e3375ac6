//! Turns a request into calls on the mount. Only the kernel knows where `..` leads, as it may leave the mount, so a
//! path with one is declined.

use shoal_bypass::message::{Known, MOST_REMOVALS, REPLY_BYTES, Reply, Request, Stat};
use shoal_proto::{Errno, FileId, Kind, Name, codec};
use shoal_vfs::{ADVISED_IO_BYTES, Bypass, Peer, StatAndAcl};

use crate::listed::Listed;

/// A path with more names is declined, as other users' calls may wait while it is walked.
const MOST_STEPS: usize = 64;
/// A reply is full with so much that is known. It leaves room for one more of the deepest path.
const KNOWN_BYTES: usize = REPLY_BYTES - (4 << 10);

pub struct Call<'a> {
    pub bypass: &'a Bypass,
    pub listed: &'a Listed,
    pub peer: &'a Peer,
    /// Where its paths start.
    pub dir: FileId,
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

impl Call<'_> {
    pub async fn answer(self, request: Request<'_>) -> (Reply, Vec<Known>) {
        let result = self.make(request).await;
        let known = match (request, &result) {
            (Request::Stat { path, .. }, Ok(_) | Err(Stop::Failed(_)))
            | (Request::Find { path, .. }, Ok(_) | Err(Stop::Failed(Errno::NotFound))) => {
                self.known_around(path).await
            }
            _ => Vec::new(),
        };
        let reply = result.unwrap_or_else(|stop| match stop {
            Stop::Failed(errno) => Reply::Failed(errno),
            Stop::Declined => Reply::Declined,
        });
        (reply, known)
    }

    async fn make(&self, request: Request<'_>) -> Result<Reply, Stop> {
        let Self { bypass, peer, .. } = *self;
        Ok(match request {
            Request::Find { path, flags, .. } if flags & libc::O_CREAT == 0 => {
                let (dir, name) = self.walk_to_parent(path).await?;
                match bypass.find(peer, dir, &name, flags).await? {
                    Kind::File => Reply::Found { dir: dir.0, unused: false },
                    _ => return Err(Stop::Declined),
                }
            }
            Request::Stat { path, .. } => {
                let (dir, name) = self.walk_to_parent(path).await?;
                Reply::Stat(shown(bypass.stat(peer, dir, &name).await?))
            }
            Request::Remove { dir, names, how } => {
                let names =
                    Vec::from_iter(names.split(|&byte| byte == b'/').map(|it| name(it).ok()));
                if names.len() > MOST_REMOVALS {
                    return Err(Stop::Declined);
                }
                let dir = self.descend(&self.way(dir)?).await?;
                Reply::Removed(bypass.remove(peer, dir, names, how).await?)
            }
            Request::Drain => bypass.drain(peer, self.dir).await.map(|()| Reply::Done)?,
            _ => return Err(Stop::Declined),
        })
    }

    /// What the cache has of `path`, and of the names that the thread has listed, if they are beside it.
    async fn known_around(&self, path: &[u8]) -> Vec<Known> {
        self.listed.follow(self.peer, self.dir);
        let (mut all, mut bytes) = (Vec::new(), 0);
        let Ok((mut names, last)) = self.parse(path) else { return all };
        let listed = std::iter::from_fn(|| self.listed.take_next(self.peer));
        for name in [last].into_iter().chain(listed) {
            names.push(name);
            let proven = self.bypass.prove(self.peer, self.dir, &names).await;
            let name = names.pop().expect("it was just pushed");
            // The other names stay for the next `stat`, by when their attributes may have been fetched.
            let Some((answer, proof)) = proven else { break };
            let known = Known { name, answer: answer.map(shown), dir: Some(u64::MAX), proof };
            bytes += codec::encoded_len(&known);
            all.push(known);
            if bytes > KNOWN_BYTES {
                break;
            }
        }
        if !all.is_empty() {
            // It comes after the proofs, so that any change of the way since has ended them.
            let dir = self.descend(&names).await.ok().map(|dir| dir.0);
            all.iter_mut().for_each(|known| known.dir = dir);
        }
        all
    }

    async fn walk_to_parent(&self, path: &[u8]) -> Result<(FileId, Name), Stop> {
        let (way, last) = self.parse(path)?;
        Ok((self.descend(&way).await?, last))
    }

    async fn descend(&self, way: &[Name]) -> Result<FileId, Stop> {
        self.bypass.descend(self.peer, self.dir, way).await?.ok_or(Stop::Declined)
    }

    /// The names that lead to a path's directory, and its last.
    fn parse(&self, path: &[u8]) -> Result<(Vec<Name>, Name), Stop> {
        let last = path.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
        Ok((self.way(&path[..path.len() - last.len()])?, name(last)?))
    }

    fn way(&self, dir: &[u8]) -> Result<Vec<Name>, Stop> {
        let way = dir.split(|&byte| byte == b'/').filter(|it| !matches!(*it, b"" | b"."));
        let way: Vec<_> = way.take(MOST_STEPS + 1).map(name).collect::<Result<_, _>>()?;
        if way.len() > MOST_STEPS { Err(Stop::Declined) } else { Ok(way) }
    }
}

fn name(component: &[u8]) -> Result<Name, Stop> {
    Name::new(component).or(Err(Stop::Declined))
}

fn shown((stat, has_acl): StatAndAcl) -> Stat {
    let shoal_vfs::Stat {
        links, uid, gid, device, size, blocks, accessed, modified, changed, ..
    } = stat;
    let (inode, mode, block_bytes) =
        (stat.ino.0, type_bits(stat.kind) as u16 | stat.mode, ADVISED_IO_BYTES);
    Stat {
        inode,
        mode,
        links,
        uid,
        gid,
        device,
        size,
        blocks,
        block_bytes,
        accessed,
        modified,
        changed,
        born: stat.born,
        has_acl,
    }
}

fn type_bits(kind: Kind) -> u32 {
    match kind {
        Kind::File => libc::S_IFREG,
        Kind::Directory => libc::S_IFDIR,
        Kind::Symlink => libc::S_IFLNK,
        Kind::Fifo => libc::S_IFIFO,
        Kind::Socket => libc::S_IFSOCK,
        Kind::CharDevice => libc::S_IFCHR,
        Kind::BlockDevice => libc::S_IFBLK,
    }
}
