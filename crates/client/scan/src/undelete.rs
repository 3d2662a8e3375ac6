//! Restores what was deleted at or below a path, from the top down. `docs/design/undelete.md` has the design.
//!
//! Each step is one change, and rests only on what the shards store. So a run that is cut short can be repeated.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, try_join, try_join_all};
use serde::{Deserialize, Serialize};
use shoal_client::{Attributes, Charge, Client, ListingMemory};
use shoal_proto::meta::{Answer, Change, Query};
use shoal_proto::undelete::{Deletion, FindDeletions};
use shoal_proto::{Access, Caller, Errno, FileId, HashMap, Kind, Name, ShardId, Time};

/// How many directories are searched, and how many names restored, at a time.
const BATCH: usize = 256;
/// About what a deletion or a directory takes in memory while it waits, beside its path.
const ITEM_BYTES: usize = 256;

/// What to restore.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    /// From the directory in which the run begins. Any part of it may have been deleted.
    pub path: Vec<Name>,
    pub since: Duration,
}

/// What became of one deleted name. With `EEXIST` another file has the name, and the deleted one is still kept.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    /// From the directory in which the run began.
    pub path: Vec<u8>,
    pub result: Result<(), Errno>,
}

/// One run of `shoal undelete`.
pub struct Undelete {
    client: Client,
    caller: Caller,
    memory: ListingMemory,
    wanted: Wanted,
    began: Time,
    unsearched: Vec<Directory>,
    unrestored: Vec<Candidate>,
    /// For `unrestored`.
    charges: Vec<Charge>,
}

/// A directory that exists.
struct Directory {
    /// Its own id comes first. The rest are of removed directories of the same name, whose files it takes in.
    ids: Vec<FileId>,
    /// Empty, or with a slash at its end.
    path: Vec<u8>,
    depth: usize,
    _charge: Option<Charge>,
}

/// A name that has been deleted, or that may lead to some.
struct Candidate {
    dir: Arc<Directory>,
    name: Name,
    /// The latest first.
    deletions: Vec<Deletion>,
}

impl Undelete {
    pub fn new(
        client: &Client,
        caller: &Caller,
        memory: &ListingMemory,
        dir: FileId,
        wanted: Wanted,
    ) -> Self {
        Self {
            client: client.clone(),
            caller: caller.clone(),
            memory: memory.clone(),
            wanted,
            began: client.session().env().now(),
            unsearched: vec![Directory { ids: vec![dir], path: vec![], depth: 0, _charge: None }],
            unrestored: Vec::new(),
            charges: Vec::new(),
        }
    }

    /// Does some more of the work. `None` at its end.
    pub async fn next(&mut self) -> Result<Option<Vec<Outcome>>, Errno> {
        if self.unrestored.is_empty() {
            let dirs = take_batch(&mut self.unsearched);
            if dirs.is_empty() {
                return Ok(None);
            }
            self.charges.clear();
            (self.unrestored, self.charges) = self.search(dirs).await?;
        }
        let (batch, mut outcomes) = (take_batch(&mut self.unrestored), Vec::new());
        let visits = Vec::from_iter(batch.iter().map(|it| self.visit(it)));
        for visit in join_all(visits).await {
            let (outcome, subdirectory) = visit?;
            outcomes.extend(outcome);
            self.unsearched.extend(subdirectory);
        }
        Ok(Some(outcomes))
    }

    async fn search(&self, dirs: Vec<Directory>) -> Result<(Vec<Candidate>, Vec<Charge>), Errno> {
        let ids = Vec::from_iter(dirs.iter().flat_map(|dir| dir.ids.iter().copied()));
        let mut searches = Vec::new();
        for shard in self.client.map().shard_ids() {
            searches.extend(ids.chunks(BATCH).map(|ids| self.deletions(shard, ids)));
        }
        let listings = Vec::from_iter(dirs.iter().map(|dir| self.subdirectories(dir)));
        let (found, listed) = try_join(try_join_all(searches), try_join_all(listings)).await?;

        let (mut by_dir, mut charges) = (HashMap::<FileId, Vec<Deletion>>::default(), Vec::new());
        for (page, charge) in found.into_iter().flatten() {
            charges.push(charge);
            page.into_iter().for_each(|it| by_dir.entry(it.id.dir).or_default().push(it));
        }
        let mut candidates = Vec::new();
        for (dir, subdirectories) in dirs.into_iter().map(Arc::new).zip(listed) {
            let mut names = BTreeMap::from_iter(subdirectories.into_iter().map(|it| (it, vec![])));
            let only = self.wanted.path.get(dir.depth);
            for deletion in dir.ids.iter().filter_map(|id| by_dir.remove(id)).flatten() {
                if only.is_none_or(|name| *name == deletion.name) {
                    let same_name = names.entry(deletion.name.clone());
                    same_name.or_insert_with(|| Vec::with_capacity(1)).push(deletion);
                }
            }
            for (name, mut deletions) in names {
                deletions.sort_by_key(|it: &Deletion| Reverse((it.deleted_at, it.id.serial)));
                candidates.push(Candidate { dir: dir.clone(), name, deletions });
            }
        }
        Ok((candidates, charges))
    }

    /// All that one shard has for these directories, in pages.
    async fn deletions(
        &self,
        shard: ShardId,
        mut dirs: &[FileId],
    ) -> Result<Vec<(Vec<Deletion>, Charge)>, Errno> {
        let (mut pages, mut first_serial) = (Vec::new(), 0);
        loop {
            let since =
                self.wanted.since.saturating_add(self.client.session().env().now() - self.began);
            let find = Query::Deletions(FindDeletions { dirs: dirs.into(), first_serial, since });
            let answer = self.client.query(shard, &self.caller, find).await?;
            let Answer::Deletions { page, next } = answer else { return Err(Errno::Io) };
            let charge = self.memory.charge(page.len() * ITEM_BYTES)?;
            pages.push((page, charge));
            let Some(next) = next else { return Ok(pages) };
            dirs = &dirs[dirs.iter().position(|dir| *dir == next.dir).ok_or(Errno::Io)?..];
            first_serial = next.serial;
        }
    }

    /// The caller finds nothing below a directory that they may not read.
    async fn subdirectories(&self, dir: &Directory) -> Result<Vec<Name>, Errno> {
        if let Some(name) = self.wanted.path.get(dir.depth) {
            return Ok(vec![name.clone()]);
        }
        let Self { client, caller, memory, .. } = self;
        let listing = client.list_within(memory, caller, dir.ids[0], Attributes::Ignored).await;
        let Some(mut listing) = unless_out_of_reach(listing)? else { return Ok(Vec::new()) };
        let mut names = Vec::new();
        while let Some(listed) = listing.next().await? {
            names.extend((listed.entry.kind == Kind::Directory).then_some(listed.name));
        }
        Ok(names)
    }

    /// Restores one name if it can, and returns the directory that the name then stands for.
    async fn visit(
        &self,
        candidate @ Candidate { dir, name, deletions }: &Candidate,
    ) -> Result<(Option<Outcome>, Option<Directory>), Errno> {
        let (path, depth) = ([&dir.path, name.as_bytes()].concat(), dir.depth + 1);
        let tried = self.restore_latest(candidate).await;
        let ids = match tried {
            Some((deletion, Ok(()))) if deletion.entry.kind != Kind::Directory => None,
            _ => unless_out_of_reach(self.directory_ids(dir.ids[0], name, deletions).await)?,
        };
        let is_merged = |it: &Deletion| ids.iter().flatten().any(|id| *id == it.entry.file);
        let result = match tried {
            Some((deletion, Err(Errno::Exists))) if is_merged(deletion) => None,
            // A directory that only leads to the path is not what was asked for.
            Some((_, Ok(()))) if depth < self.wanted.path.len() => None,
            tried => tried.map(|(_, result)| result),
        };
        let subdirectory = ids.map(|ids| {
            let _charge = Some(self.memory.charge(ITEM_BYTES + path.len())?);
            Ok(Directory { ids, path: [&path, &b"/"[..]].concat(), depth, _charge })
        });
        let subdirectory = subdirectory.transpose()?;
        Ok((result.map(|result| Outcome { path, result }), subdirectory))
    }

    /// Tries the latest deletion that the caller may undo, and that has not expired or been undone.
    async fn restore_latest<'a>(
        &self,
        Candidate { dir, deletions, .. }: &'a Candidate,
    ) -> Option<(&'a Deletion, Result<(), Errno>)> {
        let is_on_the_way = dir.depth + 1 < self.wanted.path.len();
        for deletion @ Deletion { id, entry, .. } in deletions {
            let is_wanted = entry.kind == Kind::Directory || !is_on_the_way;
            if is_wanted && deletion.may_be_undone_by(&self.caller) {
                let change = Change::Undelete { id: *id, dir: dir.ids[0] };
                match self.client.change(entry.file.shard(), &self.caller, change).await {
                    Err(Errno::Stale) => {}
                    result => return Some((deletion, result.map(drop))),
                }
            }
        }
        None
    }

    /// See [`Directory::ids`].
    async fn directory_ids(
        &self,
        parent: FileId,
        name: &Name,
        deletions: &[Deletion],
    ) -> Result<Vec<FileId>, Errno> {
        let entry = self.client.lookup(&self.caller, parent, name).await?;
        if entry.kind != Kind::Directory {
            return Err(Errno::NotDirectory);
        }
        let mut ids = vec![entry.file];
        if !deletions.is_empty() {
            let access = self.client.directory_access(&self.caller, entry.file).await?;
            let removed = deletions.iter().filter(|it| it.entry.kind == Kind::Directory);
            ids.extend(
                removed.filter(|it| is_as_private(&access, &it.access)).map(|it| it.entry.file),
            );
        }
        Ok(ids)
    }
}

/// Whether a `new` directory lets in nobody whom the `old` one kept out. Else anybody could make a directory under
/// a removed one's name, and be handed its files.
fn is_as_private(new: &Access, old: &Access) -> bool {
    let is_for_owner_only = new.mode & 0o077 == 0;
    let is_no_wider = (new.gid, &new.acls) == (old.gid, &old.acls)
        && new.mode & !old.mode & 0o077 == 0
        && old.mode & !new.mode & Access::STICKY == 0;
    new.uid == old.uid && (is_for_owner_only || is_no_wider)
}

fn take_batch<T>(all: &mut Vec<T>) -> Vec<T> {
    all.split_off(all.len().saturating_sub(BATCH))
}

fn unless_out_of_reach<T>(result: Result<T, Errno>) -> Result<Option<T>, Errno> {
    match result {
        Err(Errno::Denied | Errno::NotFound | Errno::NotDirectory | Errno::Stale) => Ok(None),
        result => result.map(Some),
    }
}

#[test]
fn it_is_encoded_as_listed() {
    shoal_encodings::check::<(Wanted, Outcome)>("mount: undelete");
}
