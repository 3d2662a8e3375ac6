//! Restores what was deleted at or below a path, from the top down. `docs/design/undelete.md` has the design.
//!
//! Each step is one change, and rests only on what the shards store. So a run that is cut short can be repeated.

mod search;
mod window;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shoal_client::{Charge, Client, ListingMemory};
use shoal_proto::meta::Change;
use shoal_proto::undelete::Deletion;
use shoal_proto::{Access, Caller, Errno, FileId, HashMap, Kind, Name, ShardId, Time, Timestamp};

use self::search::{Unsearched, search};
use self::window::{Age, Aged, are_ordered};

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
#[serde(remote = "Self")]
pub struct Outcome {
    /// From the directory in which the run began. That of a directory which cannot be searched ends in a slash.
    pub path: Vec<u8>,
    pub result: Result<(), Errno>,
    /// With `EEXIST`: this run has given the name to another file, and no log tells which of the two is the later.
    /// This is the one that is still kept, and when it was deleted.
    #[serde(skip)]
    pub may_be_later: Option<(FileId, Timestamp)>,
}

shoal_proto::optional_fields!(Outcome { may_be_later });

/// One run of `shoal undelete`.
pub struct Undelete {
    run: Run,
    /// As of the first search, so they have all that was deleted before the run.
    shards: Vec<ShardId>,
    /// A stack.
    unsearched: Vec<Unsearched>,
    unrestored: Vec<Candidate>,
    /// For `unrestored`.
    charges: Vec<Charge>,
}

/// What all steps of a run share.
struct Run {
    client: Client,
    caller: Caller,
    memory: ListingMemory,
    wanted: Wanted,
    began: Time,
    untold: Mutex<Vec<Outcome>>,
}

/// A directory to search, which need not exist.
struct Directory {
    /// This directory if it exists, or else the nearest above it that does.
    base: FileId,
    /// The removed directories from there down to this one.
    way: Vec<Arc<Removed>>,
    /// Under which its deletions are stored, the latest first. It takes in the files of removed directories of its name.
    ids: Vec<Incarnation>,
    /// Of those and their forebears, once a search has found that there are several, in a known order.
    ages: OnceLock<HashMap<FileId, usize>>,
    /// Empty, or with a slash at its end.
    path: Vec<u8>,
    depth: usize,
    is_unsearchable: AtomicBool,
    _charge: Option<Charge>,
}

/// One of the directories that have had a name.
struct Incarnation {
    id: FileId,
    /// A directory that is minted after this id was made after this one's removal.
    last_id: Option<FileId>,
    /// That of the directory in which it is, or from which it was removed.
    parents_age: Age,
}

/// A removed directory. It comes back if it is wanted itself, or else once something in it is.
struct Removed {
    deletion: Deletion,
    path: Vec<u8>,
    /// A directory that only leads to the wanted path is not what was asked for.
    is_on_the_way: bool,
    /// Its new id, once that has been tried for.
    remade: futures_util::lock::Mutex<Option<Result<FileId, Errno>>>,
    is_failure_told: AtomicBool,
}

/// A name that has been deleted, or that may lead to some.
struct Candidate {
    dir: Arc<Directory>,
    name: Name,
    may_be_directory: bool,
    /// The latest first.
    deletions: Vec<Aged>,
}

impl Undelete {
    pub fn new(
        client: &Client,
        caller: &Caller,
        memory: &ListingMemory,
        dir: FileId,
        wanted: Wanted,
    ) -> Self {
        let (client, caller, memory) = (client.clone(), caller.clone(), memory.clone());
        let (began, untold) = (client.session().env().now(), Mutex::default());
        let (way, ages, path, depth, is_unsearchable, _charge) = Default::default();
        let ids = vec![Incarnation { id: dir, last_id: None, parents_age: None }];
        let top = Directory { base: dir, way, ids, ages, path, depth, is_unsearchable, _charge };
        Self {
            run: Run { client, caller, memory, wanted, began, untold },
            shards: Vec::new(),
            unsearched: vec![(top.into(), None)],
            unrestored: Vec::new(),
            charges: Vec::new(),
        }
    }

    /// Does some more of the work. `None` at its end.
    pub async fn next(&mut self) -> Result<Option<Vec<Outcome>>, Errno> {
        if self.unrestored.is_empty() {
            if self.unsearched.is_empty() {
                return Ok(None);
            }
            self.search_some().await?;
        }
        let batch = take_batch(&mut self.unrestored);
        for found in join_all(Vec::from_iter(batch.iter().map(|it| self.run.visit(it)))).await {
            self.unsearched.extend(found?.into_iter().map(|dir| (dir.into(), None)));
        }
        Ok(Some(std::mem::take(&mut self.run.untold.lock())))
    }

    async fn search_some(&mut self) -> Result<(), Errno> {
        self.charges.clear();
        if self.shards.is_empty() {
            self.shards = self.run.client.all_shards().await?;
        }
        let mut dirs = take_batch(&mut self.unsearched);
        dirs.reverse();
        let window = search(&self.run, &self.shards, &dirs).await?;
        for ((place, name), history) in window.names {
            let (dir, may_be_directory) = (dirs[place].0.clone(), history.may_be_directory);
            let deletions = history.into_deletions();
            self.unrestored.push(Candidate { dir, name, may_be_directory, deletions });
        }
        if let Some((place, name)) = window.end {
            dirs[place].1 = Some(name);
            self.unsearched.extend(dirs.drain(place..).rev());
        }
        self.charges = window.charges;
        Ok(())
    }
}

impl Directory {
    fn age_of(&self, id: FileId) -> Age {
        self.ages.get()?.get(&id).copied()
    }

    fn live_child(&self, id: FileId) -> Incarnation {
        Incarnation { id, last_id: None, parents_age: self.age_of(self.base) }
    }

    fn removed_child(&self, deletion: &Deletion) -> Incarnation {
        let last_id = deletion.filing.and_then(|it| it.last_id);
        Incarnation { id: deletion.entry.file, last_id, parents_age: self.age_of(deletion.id.dir) }
    }

    fn live_id(&self) -> Option<FileId> {
        self.way.is_empty().then_some(self.base)
    }
}

impl Run {
    /// Whether the deletion is to be undone for its own sake, if it is its name's latest.
    fn wants(&self, dir: &Directory, deletion: &Deletion) -> bool {
        !self.is_on_the_way(dir)
            && !deletion.is_only_a_way
            && deletion.may_be_undone_by(&self.caller)
    }

    /// Whether the names in `dir` only lead to the wanted path.
    fn is_on_the_way(&self, dir: &Directory) -> bool {
        dir.depth + 1 < self.wanted.path.len()
    }

    fn tell(&self, path: &[u8], result: Result<(), Errno>) {
        self.untold.lock().push(Outcome { path: path.into(), result, may_be_later: None });
    }

    /// Names the files that may be later than the `restored` one. Two directories are merged, so neither is left out.
    fn tell_of_rivals(
        &self,
        Candidate { dir, deletions, .. }: &Candidate,
        restored: &Aged,
        path: &[u8],
    ) {
        let is_rival = |it: &&Aged| {
            [it, restored].iter().any(|it| it.1.entry.kind != Kind::Directory)
                && !are_ordered(it, restored)
                && self.wants(dir, &it.1)
        };
        self.untold.lock().extend(deletions.iter().filter(is_rival).map(|(_, rival)| Outcome {
            path: path.into(),
            result: Err(Errno::Exists),
            may_be_later: Some((rival.entry.file, rival.deleted_at)),
        }));
    }

    fn tell_unsearchable(&self, dir: &Directory) {
        if !dir.is_unsearchable.swap(true, Ordering::Relaxed) {
            self.tell(&dir.path, Err(Errno::Denied));
        }
    }

    /// Restores the latest file of one name, and returns the directories that have or have had the name.
    ///
    /// Invariant: an earlier file never stands in for one that cannot come back.
    async fn visit(&self, candidate: &Candidate) -> Result<Vec<Directory>, Errno> {
        let Candidate { dir, name, deletions, .. } = candidate;
        let path = [&dir.path, name.as_bytes()].concat();
        let chosen = deletions.iter().find(|it| self.wants(dir, &it.1));
        let latest = chosen.map(|(_, deletion)| deletion);
        let mut is_restored = match latest.filter(|it| it.entry.kind != Kind::Directory) {
            Some(file) => self.restore_file(dir, file, &path).await,
            None => false,
        };

        let removed = deletions.iter().map(|(_, deletion)| deletion);
        let mut removed = Vec::from_iter(removed.filter(|it| it.entry.kind == Kind::Directory));
        let mut found = Vec::new();
        if let Some(live) = self.live_directory(candidate, !removed.is_empty()).await? {
            let mut ids = vec![dir.live_child(live)];
            if !removed.is_empty()
                && let Some(access) =
                    unless_out_of_reach(self.client.directory_access(&self.caller, live).await)?
            {
                ids.extend(take_merged(dir, &mut removed, &access));
            }
            found.push(self.subdirectory(dir, &path, (live, Vec::new()), ids)?);
        }
        // The wanted one gets the name before any other can.
        removed.sort_by_key(|it| Some(*it) != latest);
        while !removed.is_empty() {
            let deletion = removed.remove(0);
            let mut ids = vec![dir.removed_child(deletion)];
            ids.extend(take_merged(dir, &mut removed, &deletion.access));
            let last = Arc::new(Removed {
                deletion: deletion.clone(),
                path: path.clone(),
                is_on_the_way: self.is_on_the_way(dir),
                remade: None.into(),
                is_failure_told: false.into(),
            });
            let mut place = (dir.base, [&dir.way[..], std::slice::from_ref(&last)].concat());
            if Some(deletion) == latest
                && let Some(parent) = self.make_way(dir).await
            {
                match self.remake(&last, parent).await {
                    Ok(id) => (place, is_restored) = ((id, Vec::new()), true),
                    // It came back below level 5, and is elsewhere now. That matters only if it left files behind.
                    Err(Errno::Stale) => {}
                    Err(errno) => self.tell_failure(&last, errno),
                }
            }
            found.push(self.subdirectory(dir, &path, place, ids)?);
        }
        if let Some(restored) = chosen.filter(|_| is_restored) {
            self.tell_of_rivals(candidate, restored, &path);
        }
        Ok(found)
    }

    fn subdirectory(
        &self,
        parent: &Directory,
        path: &[u8],
        (base, way): (FileId, Vec<Arc<Removed>>),
        ids: Vec<Incarnation>,
    ) -> Result<Directory, Errno> {
        let bytes = ITEM_BYTES + path.len() + size_of_val(&way[..]) + size_of_val(&ids[..]);
        let _charge = Some(self.memory.charge(bytes)?);
        let (path, depth) = ([path, b"/"].concat(), parent.depth + 1);
        Ok(Directory {
            base,
            way,
            ids,
            ages: OnceLock::new(),
            path,
            depth,
            is_unsearchable: false.into(),
            _charge,
        })
    }

    /// The directory that has the name now.
    async fn live_directory(
        &self,
        Candidate { dir, name, may_be_directory, .. }: &Candidate,
        was_directory: bool,
    ) -> Result<Option<FileId>, Errno> {
        let Some(parent) = dir.live_id().filter(|_| *may_be_directory || was_directory) else {
            return Ok(None);
        };
        let entry = self.client.lookup(&self.caller, parent, name).await;
        if entry == Err(Errno::Denied) {
            self.tell_unsearchable(dir);
        }
        Ok(unless_out_of_reach(entry)?.filter(|it| it.kind == Kind::Directory).map(|it| it.file))
    }

    /// Returns whether it has.
    async fn restore_file(&self, dir: &Directory, deletion: &Deletion, path: &[u8]) -> bool {
        let Some(parent) = self.make_way(dir).await else { return false };
        let result = self.undo(deletion, parent).await;
        // Another run may have come first.
        if result != Err(Errno::Stale)
            || self.client.lookup(&self.caller, parent, &deletion.name).await != Ok(deletion.entry)
        {
            self.tell(path, result);
        }
        result.is_ok()
    }

    /// Restores the removed directories down to `dir`, and returns its id. Tells of the one that stands in the way.
    async fn make_way(&self, dir: &Directory) -> Option<FileId> {
        let mut parent = dir.base;
        for removed in &dir.way {
            let remade = self.remake(removed, parent).await;
            parent = remade.map_err(|errno| self.tell_failure(removed, errno)).ok()?;
        }
        Some(parent)
    }

    fn tell_failure(&self, removed: &Removed, errno: Errno) {
        if !removed.is_failure_told.swap(true, Ordering::Relaxed) {
            self.tell(&removed.path, Err(errno));
        }
    }

    async fn remake(&self, removed: &Removed, parent: FileId) -> Result<FileId, Errno> {
        let mut remade = removed.remade.lock().await;
        if let Some(known) = *remade {
            return known;
        }
        let undone = self.undo(&removed.deletion, parent).await;
        if undone.is_ok() && !removed.is_on_the_way {
            self.tell(&removed.path, Ok(()));
        }
        // Another run may have come first, and anybody may have taken the name since.
        let found = self.stand_in(&removed.deletion, parent).await;
        *remade.insert(found.or_else(|errno| undone.and(Err(errno))))
    }

    /// The directory that has a removed one's name, if it may take in that one's files.
    async fn stand_in(&self, deletion: &Deletion, parent: FileId) -> Result<FileId, Errno> {
        let entry = self.client.lookup(&self.caller, parent, &deletion.name).await?;
        if entry.kind != Kind::Directory {
            return Err(Errno::Exists);
        }
        let access = self.client.directory_access(&self.caller, entry.file).await?;
        is_as_private(&access, &deletion.access).then_some(entry.file).ok_or(Errno::Exists)
    }

    async fn undo(&self, deletion: &Deletion, dir: FileId) -> Result<(), Errno> {
        let change = Change::Undelete { id: deletion.id, dir };
        self.client.change(deletion.entry.file.shard(), &self.caller, change).await.map(drop)
    }
}

/// Takes out the removed directories whose files one with this `access` may have.
fn take_merged(dir: &Directory, removed: &mut Vec<&Deletion>, access: &Access) -> Vec<Incarnation> {
    let merged = removed.extract_if(.., |it| is_as_private(access, &it.access));
    merged.map(|it| dir.removed_child(it)).collect()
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
