//! Changes to names and inodes.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;
use shoal_proto::meta::{
    Answer, Change, Expiry, Found, MOST_UNLINKS, NewNode, Node, Refusal, RenameMode, Scattered,
    SetAttr, XattrMode,
};
use shoal_proto::{Attr, Caller, Capability, Errno, FileId, Kind, Name, Rights};

use crate::Client;
use crate::file::Permit;
use crate::request::{errno, unpack};
use crate::session_state::SessionState;

/// A create's name was taken. With what [`Client::walk`] would tell of the old file, if the refusal has brought that.
#[derive(Debug)]
pub struct Taken(pub Option<Box<Attr>>);

impl Client {
    /// Makes a directory, symlink, special file or empty file.
    pub async fn make(
        &self,
        caller: &Caller,
        dir: FileId,
        name: &Name,
        node: NewNode,
    ) -> Result<Attr, Errno> {
        Ok(self.create(caller, dir, name, node, None).await?.or(Err(Errno::Exists))?.1.attr)
    }

    /// Also returns whether a lent id has put the file on another shard than its name.
    pub(crate) async fn create(
        &self,
        caller: &Caller,
        dir: FileId,
        name: &Name,
        node: NewNode,
        open: Option<Rights>,
    ) -> Result<Result<(bool, Node), Taken>, Errno> {
        let is_lent = node.id.is_some();
        let create = Change::Create { dir, name: name.clone(), node, open };
        match self.change_name(caller, &create).await {
            Ok(Answer::Found(Found { node: Some(node), dir: view, .. })) => {
                let stripe = || view.stripes.locate(dir, self.map().name_key.hash(name));
                Ok(Ok((is_lent && stripe() != node.attr.file.shard(), node)))
            }
            Ok(Answer::Exists(Found { node, .. })) => {
                let mut old = node.map(|it| it.attr).filter(|it| it.kind != Kind::Directory);
                old.iter_mut().for_each(|attr| self.current().files.reconcile(attr));
                Ok(Err(Taken(old.map(Box::new))))
            }
            Err(Errno::Exists) => Ok(Err(Taken(None))),
            other => other.and(Err(Errno::Io)),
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
        self.change_name(caller, &Change::Link { dir, name: name.clone(), file }).await.map(drop)
    }

    pub async fn unlink(&self, caller: &Caller, dir: FileId, name: &Name) -> Result<(), Errno> {
        let change = Change::Unlink { dir, name: name.clone() };
        self.change_name(caller, &change).await.map(drop)
    }

    /// As [`Self::unlink`] of each name. Those of one stripe share a request, unless one of them is refused.
    pub async fn unlink_all(
        &self,
        caller: &Caller,
        dir: FileId,
        names: &[Name],
    ) -> Vec<Result<(), Errno>> {
        let mut placed = self.peek(|cache, _| {
            Vec::from_iter(names.iter().zip(0..).map(|(it, at)| (cache.locate(dir, it).0, it, at)))
        });
        placed.sort_unstable();
        let mut batches = Vec::new();
        for batch in placed.chunk_by(|a, b| a.0 == b.0).flat_map(|it| it.chunks(MOST_UNLINKS)) {
            let names = batch.iter().map(|(_, name, _)| (*name).clone()).collect();
            batches.push(self.unlink_together(caller, dir, names));
        }
        let mut outcomes = vec![Ok(()); names.len()];
        for (&(.., at), outcome) in placed.iter().zip(join_all(batches).await.concat()) {
            outcomes[at] = outcome;
        }
        outcomes
    }

    async fn unlink_together(
        &self,
        caller: &Caller,
        dir: FileId,
        names: Vec<Name>,
    ) -> Vec<Result<(), Errno>> {
        if names.len() > 1 {
            let change = Change::UnlinkAll { dir, names: names.clone() };
            let shard = self.peek(|cache, _| cache.locate(dir, &names[0]).0);
            match self.try_change(shard, caller, &change).await {
                // After these it may have been applied.
                Err(Refusal::Errno(Errno::TimedOut)) => {
                    return vec![Err(Errno::TimedOut); names.len()];
                }
                Err(Refusal::Evicted) => return vec![Err(Errno::Io); names.len()],
                Err(_) => {}
                Ok(_) => return vec![Ok(()); names.len()],
            }
        }
        join_all(names.iter().map(|name| self.unlink(caller, dir, name))).await
    }

    /// `ESTALE` if `name` stands for another directory than `only`.
    pub async fn remove_dir(
        &self,
        caller: &Caller,
        dir: FileId,
        name: &Name,
        only: Option<FileId>,
    ) -> Result<(), Errno> {
        self.change_name(caller, &Change::RemoveDir { dir, name: name.clone(), only })
            .await
            .map(drop)
    }

    /// One stage of a purge. See [`Expiry`].
    pub async fn expire(
        &self,
        caller: &Caller,
        dir: FileId,
        name: &Name,
        expiry: Expiry,
    ) -> Result<(), Errno> {
        self.change_name(caller, &Change::Expire { dir, name: name.clone(), expiry })
            .await
            .map(drop)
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
        let rename = || {
            let to_stripes = self.peek(|cache, _| cache.hints.stripes(to_dir));
            let (name, to_name) = (name.clone(), to_name.clone());
            Change::Rename { dir, name, to_dir, to_name, to_stripes, mode }
        };
        let send = |shard| async move { self.try_change(shard, caller, &rename()).await };
        self.at_stripe(dir, name, send).await.map(drop)
    }

    /// Returns the attributes afterwards.
    pub async fn set_attr(
        &self,
        caller: &Caller,
        file: FileId,
        set: SetAttr,
    ) -> Result<Attr, Errno> {
        let truncates = set.size.is_some();
        self.announce_if(truncates, Box::pin(self.set_attr_unannounced(caller, file, set))).await
    }

    /// The same for a caller who [announces](Self::announce) a truncation itself.
    pub async fn set_attr_unannounced(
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
        let session_state = self.session_state().await?;
        let open = session_state.files.get(file);
        if let Some(open) = &open
            && open.commit_last(None).await.is_err()
        {
            open.write_off().await;
        }
        let before = open.as_ref().map(|open| open.data.versions());
        let send = |rewrite| {
            let change =
                Change::SetAttr { file, set: SetAttr { rewrite, ..set.clone() }, capability };
            let session_state = &session_state;
            async move {
                match rewrite {
                    // Its generations mean nothing in a later session.
                    Some(_) => self
                        .change_in(session_state, file.shard(), caller, &change)
                        .await
                        .map_err(errno),
                    None => {
                        let send = || self.change(file.shard(), caller, change.clone());
                        self.share_change(caller, &change, send).await
                    }
                }
            }
        };
        let answer = match &open {
            Some(open) if set.size == Some(0) => open.rewrite(send).await,
            _ => send(None).await,
        };
        let (attr, compaction) = match answer? {
            Answer::Truncated { attr, scattered, capability } => {
                (attr, Some((scattered, capability)))
            }
            answer => (unpack!(answer, Node(node) => node.attr)?, None),
        };
        if attr.kind == Kind::File {
            self.current().files.note(&attr);
        }
        if let Some((open, before)) = open.zip(before) {
            open.data.note_own_change(before, &attr);
            if set.size == Some(0) {
                open.losses.foreign.lock().note_emptied(&attr);
            }
        }
        if let Some((scattered, capability)) = compaction {
            let permit = Permit::new(session_state.session.id(), caller.clone(), capability);
            // A task, so that a caller who gives up leaves no orphans.
            let runtime = session_state.runtime.clone();
            let _ = runtime.spawn(compact(session_state, permit, scattered)).await;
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

    async fn change_name(&self, caller: &Caller, change: &Change) -> Result<Answer, Errno> {
        let (dir, name) = change.name().expect("it changes a name");
        let send = || self.at_stripe(dir, name, |at| self.try_change(at, caller, change));
        self.share_change(caller, change, send).await
    }
}

/// Moves what a truncation has left of some objects. The truncation stands, whether or not that works.
async fn compact(session_state: Arc<SessionState>, permit: Permit, scattered: Vec<Scattered>) {
    let (data, files) = (&session_state.data, &session_state.files);
    let link = files.link(&permit);
    let first = data.next_serial();
    for due in &scattered {
        let _ = Box::pin(data.compact(&link, due)).await;
    }
    // No write need ever follow, to give up the objects of the attempts that failed. Those of the
    // session's writes so far would be given up with them, so they are committed first.
    let end = data.next_serial();
    if end > first {
        if let Some(open) = files.get(permit.capability.file) {
            let _told_to_writers = open.commit(None).await;
        }
        data.abandon(&link, end).await;
    }
}
