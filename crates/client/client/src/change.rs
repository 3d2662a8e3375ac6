//! Changes to names and inodes.

use bytes::Bytes;
use shoal_proto::meta::{Answer, Change, Found, NewNode, Node, RenameMode, SetAttr, XattrMode};
use shoal_proto::{Attr, Caller, Capability, Errno, FileId, Kind, Name, Rights};

use crate::Client;
use crate::file::Permit;
use crate::flight::{Pilot, Seat};
use crate::request::unpack;

impl Client {
    /// Makes a directory, symlink, special file or empty file.
    pub async fn make(
        &self,
        caller: &Caller,
        dir: FileId,
        name: &Name,
        node: NewNode,
    ) -> Result<Attr, Errno> {
        Ok(self.create(caller, dir, name, node, None).await?.attr)
    }

    /// However many of our callers create one name at once, at most two requests are sent.
    pub(crate) async fn create(
        &self,
        caller: &Caller,
        dir: FileId,
        name: &Name,
        node: NewNode,
        open: Option<Rights>,
    ) -> Result<Node, Errno> {
        let pilot = self.await_rival_creates(caller, dir, name).await?;
        let create = |name| Change::Create { dir, name, node: node.clone(), open };
        let created = self.change_name(caller, dir, name, create).await.and_then(|it| match it {
            Answer::Found(Found { node: Some(node), .. }) => Ok(node),
            Answer::Exists(_) => Err(Errno::Exists),
            _ => Err(Errno::Io),
        });
        if let (Some(pilot), Ok(_) | Err(Errno::Exists)) = (pilot, &created) {
            pilot.land(&());
        }
        created
    }

    /// `EEXIST` if the cache, or the create of another of this user's callers, shows that the name
    /// is taken. Otherwise the caller must send its own, and land the pilot if the name then exists.
    ///
    /// A create that was under way when we began may have met a name that has since been removed.
    /// So it counts only by the lock that it brings.
    async fn await_rival_creates(
        &self,
        caller: &Caller,
        dir: FileId,
        name: &Name,
    ) -> Result<Option<Pilot<'_, (Caller, FileId, Name), ()>>, Errno> {
        let (key, mut has_waited) = ((caller.clone(), dir, name.clone()), false);
        loop {
            if let Some(found) = self.peek(|cache, now| cache.lookup(now, dir, name))
                && found.entry.is_some()
            {
                found.dir.access.check(Kind::Directory, caller, Rights::EXECUTE)?;
                return Err(Errno::Exists);
            }
            match self.0.creates.board(&key) {
                Seat::Pilot(pilot) => return Ok(Some(pilot)),
                Seat::Passenger { answer, .. } => match answer.await {
                    Ok(()) if has_waited => return Err(Errno::Exists),
                    Ok(()) => has_waited = true,
                    Err(_) => return Ok(None),
                },
            }
        }
    }

    /// Gives `file` one more name.
    pub async fn link(
        &self,
        caller: &Caller,
        file: FileId,
        dir: FileId,
        name: &Name,
    ) -> Result<(), Errno> {
        self.change_name(caller, dir, name, |name| Change::Link { dir, name, file }).await.map(drop)
    }

    pub async fn unlink(&self, caller: &Caller, dir: FileId, name: &Name) -> Result<(), Errno> {
        self.change_name(caller, dir, name, |name| Change::Unlink { dir, name }).await.map(drop)
    }

    /// `ESTALE` if `name` stands for another directory than `only`.
    pub async fn remove_dir(
        &self,
        caller: &Caller,
        dir: FileId,
        name: &Name,
        only: Option<FileId>,
    ) -> Result<(), Errno> {
        let remove = |name| Change::RemoveDir { dir, name, only };
        self.change_name(caller, dir, name, remove).await.map(drop)
    }

    pub async fn rename(
        &self,
        caller: &Caller,
        dir: FileId,
        name: &Name,
        to_dir: FileId,
        to_name: &Name,
        mode: RenameMode,
    ) -> Result<(), Errno> {
        let rename = |name| {
            let to_stripes = self.peek(|cache, _| cache.hints.stripes(to_dir));
            Change::Rename { dir, name, to_dir, to_name: to_name.clone(), to_stripes, mode }
        };
        self.change_name(caller, dir, name, rename).await.map(drop)
    }

    /// Returns the attributes afterwards.
    pub async fn set_attr(
        &self,
        caller: &Caller,
        file: FileId,
        set: SetAttr,
    ) -> Result<Attr, Errno> {
        self.set_attr_with(caller, file, set, None).await
    }

    pub(crate) async fn set_attr_with(
        &self,
        caller: &Caller,
        file: FileId,
        set: SetAttr,
        capability: Option<Capability>,
    ) -> Result<Attr, Errno> {
        // The shard would recall our write lock. A commit that ends it saves that round trip.
        let tenure = self.current();
        if let Some(open) = tenure.files.get(file) {
            open.commit_last(&tenure).await?;
        }
        let change = Change::SetAttr { file, set, capability };
        let (attr, compaction) = match self.change(file.shard(), caller, change).await? {
            Answer::Truncated { attr, scattered, capability } => {
                (attr, Some((scattered, capability)))
            }
            answer => (unpack!(answer, Node(node) => node.attr)?, None),
        };
        if attr.kind == Kind::File {
            self.current().files.note(tenure.now(), &attr);
        }
        if let Some((scattered, capability)) = compaction {
            let permit = Permit::new(tenure, caller.clone(), capability);
            for due in &scattered {
                // The truncation stands, whether or not its space comes back.
                let _ = Box::pin(permit.tenure.data.compact(&permit, due)).await;
            }
        }
        // The change is made, even if the directory is gone before its stripes can be asked.
        Ok(self.complete(caller, attr.clone()).await.unwrap_or(attr))
    }

    /// Sets an extended attribute, or with no `value` removes it.
    pub async fn set_xattr(
        &self,
        caller: &Caller,
        file: FileId,
        name: Bytes,
        value: Option<Bytes>,
        mode: XattrMode,
    ) -> Result<(), Errno> {
        let change = Change::SetXattr { file, name, value, mode };
        self.change(file.shard(), caller, change).await.map(drop)
    }

    /// Splits a directory by hand. Zero `stripes` means one on every shard.
    pub async fn split(&self, caller: &Caller, dir: FileId, stripes: u16) -> Result<(), Errno> {
        self.change(dir.shard(), caller, Change::Split { dir, stripes }).await.map(drop)
    }

    async fn change_name(
        &self,
        caller: &Caller,
        dir: FileId,
        name: &Name,
        change: impl Fn(Name) -> Change,
    ) -> Result<Answer, Errno> {
        self.at_stripe(dir, name, |shard| self.try_change(shard, caller, change(name.clone())))
            .await
    }
}
