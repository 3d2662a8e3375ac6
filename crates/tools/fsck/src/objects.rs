//! The objects that files refer to, against the fragments that object servers can read.
//!
//! The shards are read first. An object is stored before it is committed, so one that a file
//! referred to then, and still does at the end, had to be on the servers all along.
//!
//! It takes as many placement groups at a time as fit into its memory, and reads each fragment once.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use serde::Serialize;
use shoal_erasure::{Failure, Servers};
use shoal_proto::data::{Object, ObjectId, PlacementGroupId, Verdict};
use shoal_proto::map::{ClusterMap, Role};
use shoal_proto::meta::{Row, Table};
use shoal_proto::object::{Cursor, Depth, Part, Refusal, Request};
use shoal_proto::pool::Pools;
use shoal_proto::spread::Spread;
use shoal_proto::timeouts::DOWN_AFTER;
use shoal_proto::undelete::Orphan;
use shoal_proto::{Attr, FileId, HashMap, NodeId};
use shoal_session::Session;
use tokio::time::{Instant, sleep};

use crate::shards::Shards;
use crate::{EXAMPLES, Error, LOOKS, PAUSE, Progress, latest_map};

/// Few enough that a busy disk reads them all before it is taken to have hung.
const INSPECTED_AT_ONCE: usize = 64;
const MANIFESTS_AT_ONCE: usize = 64;
/// For so long a server is asked again, which is ample for the managers to find that it has died.
const PATIENCE: Duration = DOWN_AFTER.saturating_mul(5);
/// The most damaged files that are named.
const MOST_DAMAGED: usize = 1 << 20;

/// The objects, and their fragments.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Objects {
    /// Objects that files refer to.
    pub objects: u64,
    /// Those of which too few sound fragments were found to read them.
    pub missing_objects: u64,
    /// Those that are neither shown to be readable nor missing: a running server that may have their fragments
    /// did not answer, or the fragments are where no reader looks.
    pub unreached_objects: u64,
    /// Missing ones, but a repair has written them off.
    pub written_off_objects: u64,
    /// Those that a repair has written off, and that can be read again. The next repair reinstates them.
    pub returned_objects: u64,
    /// Those that can be read, but lack a fragment.
    pub degraded_objects: u64,
    /// Those that lacked a fragment at first, and had it when they were looked at again.
    pub mended_objects: u64,
    /// Those that survive less than is promised. The servers write them again.
    pub exposed_objects: u64,
    /// Objects that are stored, and that no file refers to. They are collected in time.
    pub orphan_objects: u64,
    /// Those that must be kept for now: a writer that is not yet evicted may commit them, or a
    /// reader may still read them.
    pub pending_objects: u64,
    /// Objects that compaction has replaced, and that stay for the last backup's sake. They are no orphans.
    pub retained_objects: u64,
    /// The files of the missing objects, up to a million.
    pub damaged_inodes: BTreeSet<FileId>,
    /// The same for the written-off objects.
    pub written_off_inodes: BTreeSet<FileId>,
    /// The inodes of some of the exposed objects.
    pub exposed_files: BTreeSet<FileId>,
    /// Object servers that did not answer. What they hold counts as missing only if the managers call them down.
    pub silent_servers: BTreeSet<String>,
    /// Those that were gone, and so were not asked.
    #[serde(skip)]
    pub(crate) gone_servers: BTreeSet<String>,
    /// What a repair would write off.
    #[serde(skip)]
    pub(crate) missing: BTreeSet<ObjectId>,
    /// What a repair would reinstate.
    #[serde(skip)]
    pub(crate) returned: Vec<Object>,
}

impl Objects {
    fn count_exposed<'a>(&mut self, map: &ClusterMap, referred: impl Iterator<Item = &'a Tally>) {
        let pools = Pools::of(map);
        let is_exposed = |Tally { object: Object { placement, .. }, .. }: &&Tally| {
            let group = map.groups.get(placement.group);
            group.is_some_and(|group| {
                let promise = pools.resolve(map.groups.pool_of(group)).promise;
                promise.exposes(*placement, &Spread::of(&map.nodes, group))
            })
        };
        for tally in referred.filter(is_exposed) {
            self.exposed_objects += 1;
            let files = tally.references.iter().map(|id| id.file);
            self.exposed_files.extend(files.take(EXAMPLES - self.exposed_files.len()));
        }
    }

    /// Counts an object that lacked a fragment at the first look, and that is live under these `ids`.
    /// The `unknown` fragments may be on servers that did not answer.
    fn count_suspect(&mut self, ids: &[ObjectId], tally: &Tally, unknown: u16) {
        if !tally.suffice(tally.placed) && tally.suffice(tally.found | unknown) {
            self.unreached_objects += 1;
        } else if tally.is_whole() {
            self.mended_objects += 1;
        } else if tally.is_readable() {
            self.degraded_objects += 1;
        } else {
            self.missing_objects += 1;
            name_files(&mut self.damaged_inodes, ids);
            self.missing.extend(ids.iter().filter(|id| self.damaged_inodes.contains(&id.file)));
        }
    }

    /// Counts an object that is written off under these `ids`.
    fn count_written_off(&mut self, ids: &[ObjectId], tally: &Tally) {
        if tally.is_readable() {
            self.returned_objects += 1;
            self.returned.extend(ids.iter().map(|&id| Object { id, ..tally.object }));
        } else {
            self.written_off_objects += 1;
            name_files(&mut self.written_off_inodes, ids);
        }
    }
}

fn name_files(files: &mut BTreeSet<FileId>, ids: &[ObjectId]) {
    files.extend(ids.iter().map(|id| id.file).take(MOST_DAMAGED - files.len()));
}

/// Which of an object's fragments have been found, as a mask of indexes.
struct Tally {
    object: Object,
    found: u16,
    /// Those that were found on a server that a reader would ask.
    placed: u16,
    /// The ids under which files refer to it: one, unless it is a pack.
    references: Vec<ObjectId>,
    /// Those of `references` that a repair has written off.
    written_off: Vec<ObjectId>,
}

impl Tally {
    fn lacking(&self) -> impl Iterator<Item = Part> {
        Part::all(self.object).filter(|part| self.placed & (1 << part.index) == 0)
    }

    fn is_whole(&self) -> bool {
        self.found.count_ones() == u32::from(self.object.placement.fragments())
    }

    fn is_readable(&self) -> bool {
        self.suffice(self.found)
    }

    fn suffice(&self, fragments: u16) -> bool {
        fragments.count_ones() >= self.object.placement.needed.into()
    }
}

/// The objects of a range of placement groups.
#[derive(Default)]
struct Slice {
    groups: Range<u32>,
    room: usize,
    referred: HashMap<ObjectId, Tally>,
    /// How many references those have in all.
    references: usize,
    /// Objects that were found and that no file referred to, and where one fragment of each was.
    unreferred: BTreeMap<ObjectId, (NodeId, Part)>,
}

impl Slice {
    fn refer(&mut self, object: Object, is_written_off: bool) {
        if self.groups.contains(&object.placement.group.0) {
            let (found, placed, references, written_off) = Default::default();
            let new = Tally { object: object.stored(), found, placed, references, written_off };
            let tally = self.referred.entry(new.object.id).or_insert(new);
            tally.references.push(object.id);
            tally.written_off.extend(is_written_off.then_some(object.id));
            self.references += 1;
        }
    }

    fn find(&mut self, map: &ClusterMap, holder: NodeId, part: Part) {
        if self.groups.contains(&part.group().0) {
            match self.referred.get_mut(&part.object.id) {
                Some(tally) => {
                    let fragment = u16::from(tally.object == part.object) << part.index;
                    tally.found |= fragment;
                    if map.groups.holders(part).any(|it| it == holder) {
                        tally.placed |= fragment;
                    }
                }
                None => _ = self.unreferred.insert(part.object.id, (holder, part)),
            }
        }
    }

    /// Leaves the later half of the groups that it has met to the next slice, if it is over its room.
    fn fit(&mut self) {
        while self.references + self.unreferred.len() > self.room && self.groups.len() > 1 {
            let referred = self.referred.values().map(|tally| tally.object.placement.group);
            let last = referred.chain(self.unreferred.values().map(|(_, it)| it.group())).max();
            let met = last.map_or(0, |last| last.0 - self.groups.start);
            let end = self.groups.start + met / 2 + 1;
            self.groups.end = end;
            self.referred.retain(|_, tally| tally.object.placement.group.0 < end);
            self.unreferred.retain(|_, (_, part)| part.group().0 < end);
            self.references = self.referred.values().map(|tally| tally.references.len()).sum();
        }
    }
}

/// Keeps about `room` references and orphans in memory at once.
pub async fn check(
    session: &Session,
    depth: Depth,
    room: usize,
    progress: Progress<'_>,
) -> Result<Objects, Error> {
    let watched = session.clone();
    let servers = Servers::following(session.endpoint(), move || Some(watched.map()));
    let search = Search {
        session,
        servers,
        progress,
        slice: RefCell::default(),
        silent: RefCell::default(),
    };
    let (mut objects, mut first) = (Objects::default(), 0);
    while first < u32::MAX {
        search.slice.replace(Slice { groups: first..u32::MAX, room, ..Slice::default() });
        first = check_slice(session, &search, depth, &mut objects).await?;
    }
    objects.silent_servers = search.silent.take().into_values().collect();
    Ok(objects)
}

/// Returns the group with which the next slice begins.
async fn check_slice(
    session: &Session,
    search: &Search<'_>,
    depth: Depth,
    objects: &mut Objects,
) -> Result<u32, Error> {
    let shards = Shards::of(session, search.progress).await;
    let refer = |_, row| {
        if let Row::Object(object) | Row::WrittenOff(object) = row {
            let mut slice = search.slice.borrow_mut();
            slice.refer(object, matches!(row, Row::WrittenOff(_)));
            slice.fit();
        }
    };
    shards.scan(Table::MarkedObjects, refer).await?;

    let map = latest_map(session).await;
    let gone = map.nodes.values().filter(|node| node.role == Role::Object && node.gone);
    objects.gone_servers.extend(gone.map(|node| node.name.clone()));
    let in_use =
        map.groups.servers.keys().filter(|id| map.nodes.get(id).is_some_and(|it| !it.gone));
    join_all(in_use.map(|&id| search.ask(&map, id, search.take_inventory(&map, id, depth)))).await;
    {
        let referred = &mut search.slice.borrow_mut().referred;
        objects.objects += referred.len() as u64;
        objects.count_exposed(&map, referred.values());
        referred
            .retain(|_, it| !it.is_whole() || !it.suffice(it.placed) || !it.written_off.is_empty());
    }

    for _ in 1..LOOKS {
        if search.slice.borrow().referred.is_empty() && search.slice.borrow().unreferred.is_empty()
        {
            break;
        }
        sleep(PAUSE).await;
        search.look_again(&*latest_map(session).await, depth).await;
    }

    let Slice { groups, referred: suspects, unreferred, .. } = search.slice.take();
    let map = latest_map(session).await;
    let claims =
        stream::iter(unreferred.into_values()).map(|(_, it)| search.claims(&map, it.object));
    let claims: Vec<_> = claims.buffered(MANIFESTS_AT_ONCE).collect().await;
    let references = suspects.values().map(|tally| &tally.references);
    let verdicts = shards.judge(references.chain(&claims).flatten().copied()).await?;
    let unreadable = suspects.values().filter(|tally| !tally.is_readable());
    let files = unreadable.flat_map(|tally| &tally.references).map(|id| id.file);
    let deleted = deleted_before_restore(session, &shards, files.collect()).await?;
    for tally in suspects.values() {
        let live = tally.references.iter().filter(|id| verdicts[id] == Verdict::Live);
        let (unwanted, live): (Vec<_>, Vec<_>) = live.partition(|id| deleted.contains(&id.file));
        if !live.is_empty() {
            objects.count_suspect(&live, tally, search.unknown(&map, tally));
        }
        if !tally.is_readable() {
            objects.missing.extend(unwanted);
        }
        let is_wanted =
            |id: &ObjectId| verdicts[id] == Verdict::Retained && !deleted.contains(&id.file);
        let written_off = Vec::from_iter(tally.written_off.iter().copied().filter(is_wanted));
        if !written_off.is_empty() {
            objects.count_written_off(&written_off, tally);
        }
    }
    for ids in &claims {
        // A pack whose manifest cannot be read must be kept for now.
        let verdict = ids.iter().map(|id| verdicts[id]).min().unwrap_or(Verdict::Pending);
        objects.orphan_objects += u64::from(verdict >= Verdict::Pending);
        objects.retained_objects += u64::from(verdict == Verdict::Retained);
        objects.pending_objects += u64::from(verdict == Verdict::Pending);
    }
    Ok(groups.end)
}

/// A backup has the files that had just been deleted, whose objects went soon after. Nobody has those open.
async fn deleted_before_restore(
    session: &Session,
    shards: &Shards<'_>,
    files: Vec<FileId>,
) -> Result<BTreeSet<FileId>, Error> {
    let recovery = if files.is_empty() { None } else { session.recovery().await };
    let Some(restore) = recovery.and_then(|it| it.restore) else { return Ok(BTreeSet::new()) };
    let attrs = shards.attrs(files).await?.into_iter();
    // The two times are of different servers' clocks, so a recovery must not depend on them.
    let earlier = attrs.filter(|it| !restore.is_collecting || it.changed < restore.at);
    let is_kept = |it: &Attr| matches!(it.orphan, Orphan::Kept | Orphan::Shelved);
    Ok(earlier.filter(|it| it.links == 0 && !is_kept(it)).map(|it| it.file).collect())
}

struct Search<'a> {
    session: &'a Session,
    servers: Servers,
    progress: Progress<'a>,
    slice: RefCell<Slice>,
    silent: RefCell<BTreeMap<NodeId, String>>,
}

impl Search<'_> {
    /// The ids under which files might refer to a stored object.
    async fn claims(&self, map: &ClusterMap, object: Object) -> Vec<ObjectId> {
        if !object.is_pack() {
            return vec![object.id];
        }
        let members = self.servers.members(map, object).await.unwrap_or_default().into_iter();
        members.map(|it| ObjectId { file: it.file, ..object.id }).collect()
    }

    /// The lacking fragments that a server may have which is up, and has not answered.
    fn unknown(&self, map: &ClusterMap, tally: &Tally) -> u16 {
        let is_unheard = |holder| map.is_up(holder) && self.silent.borrow().contains_key(&holder);
        let unknown = tally.lacking().filter(|&part| map.groups.holders(part).any(is_unheard));
        unknown.fold(0, |mask, part| mask | 1 << part.index)
    }

    /// Notes the fragments that a server lists, and returns where it would go on from. A busy server may refuse a
    /// request or lose its connection, so one that is up is asked again.
    async fn list(
        &self,
        map: &ClusterMap,
        id: NodeId,
        request: &Request,
    ) -> Result<Option<Cursor>, Failure> {
        let mut deadline = None;
        let (parts, next) = loop {
            let failure = match self.servers.at(map, id).list(request).await {
                Ok(listed) => break listed,
                Err(Failure::Refused(refusal)) if refusal != Refusal::Overloaded => {
                    return Err(refusal.into());
                }
                Err(failure) => failure,
            };
            let is_late = Instant::now() >= *deadline.get_or_insert(Instant::now() + PATIENCE);
            if is_late || !latest_map(self.session).await.is_up(id) {
                return Err(failure);
            }
            sleep(PAUSE).await;
        };
        (self.progress)(parts.len());
        let mut slice = self.slice.borrow_mut();
        parts.into_iter().for_each(|part| slice.find(map, id, part));
        Ok(next)
    }

    /// A server that has been given up once is not waited for again.
    async fn ask(
        &self,
        map: &ClusterMap,
        id: NodeId,
        questions: impl Future<Output = Result<(), Failure>>,
    ) {
        let is_silent = self.silent.borrow().contains_key(&id);
        if !is_silent && questions.await.is_err() {
            let name = map.nodes.get(&id).map_or(id.to_string(), |node| node.name.clone());
            self.silent.borrow_mut().insert(id, name);
        }
    }

    async fn take_inventory(
        &self,
        map: &ClusterMap,
        id: NodeId,
        depth: Depth,
    ) -> Result<(), Failure> {
        let groups = || self.slice.borrow().groups.clone();
        let mut after = groups().start.checked_sub(1).map(PlacementGroupId).map(Cursor::last_of);
        loop {
            let inventory = Request::Inventory { after, depth };
            let next = self.list(map, id, &inventory).await?;
            self.slice.borrow_mut().fit();
            if next.is_none_or(|next| next.group.0 >= groups().end) {
                return Ok(());
            }
            after = next;
        }
    }

    /// Looks for each fragment that was not found where it now belongs, since it may have been on
    /// the move. One that no file referred to is also looked for where it was, since it may have been deleted.
    async fn look_again(&self, map: &ClusterMap, depth: Depth) {
        let mut by_holder = BTreeMap::<NodeId, Vec<Part>>::new();
        for part in self.slice.borrow().referred.values().flat_map(Tally::lacking) {
            for holder in map.groups.holders(part) {
                by_holder.entry(holder).or_default().push(part);
            }
        }
        for (holder, part) in std::mem::take(&mut self.slice.borrow_mut().unreferred).into_values()
        {
            for holder in BTreeSet::from_iter(map.groups.holders(part).chain([holder])) {
                by_holder.entry(holder).or_default().push(part);
            }
        }
        let inspect = async |id, parts: Vec<Part>| {
            for parts in parts.chunks(INSPECTED_AT_ONCE) {
                let inspect = Request::Inspect { parts: parts.to_vec(), depth };
                self.list(map, id, &inspect).await?;
            }
            Ok(())
        };
        join_all(by_holder.into_iter().map(|(id, parts)| self.ask(map, id, inspect(id, parts))))
            .await;
    }
}

#[test]
fn an_object_that_is_stored_where_no_reader_looks_is_neither_sound_nor_missing() {
    use shoal_proto::data::Placement;
    use shoal_proto::{NameKey, SessionId};

    let id = ObjectId { file: FileId(7), session: SessionId(3), serial: 1 };
    let placement = Placement { group: PlacementGroupId(0), positions: 0b111, needed: 2 };
    let object = Object { id, len: 1 << 20, placement, members: 0 };
    let (mut slice, mut objects) = (Slice { groups: 0..1, ..Slice::default() }, Objects::default());
    slice.refer(object, false);
    let map = ClusterMap::blank(1, NameKey(0));
    Part::all(object).for_each(|part| slice.find(&map, NodeId(part.index.into()), part));
    objects.count_suspect(&[id], &slice.referred[&id], 0);
    assert_eq!((objects.unreached_objects, objects.missing_objects), (1, 0));
}
