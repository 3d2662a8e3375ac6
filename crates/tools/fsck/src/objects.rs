//! The objects that files refer to, against the fragments that object servers can read.
//!
//! The shards are read first. An object is stored before it is committed, so one that a file
//! referred to then, and still does at the end, had to be on the servers all along.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use serde::Serialize;
use shoal_erasure::{Failure, Servers};
use shoal_proto::data::{Object, ObjectId, Verdict};
use shoal_proto::map::ClusterMap;
use shoal_proto::meta::{Row, Table};
use shoal_proto::object::{Depth, Part, Request};
use shoal_proto::spread::{Promise, Spread};
use shoal_proto::{FileId, HashMap, NodeId};
use shoal_session::Session;
use tokio::time::sleep;

use crate::shards::Shards;
use crate::{EXAMPLES, Error, LOOKS, PAUSE, Progress, latest_map};

/// Few enough that a busy disk reads them all before it is taken to have hung.
const INSPECTED_AT_ONCE: usize = 64;
const MANIFESTS_AT_ONCE: usize = 64;

/// The objects, and their fragments.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Objects {
    /// Objects that files refer to.
    pub objects: u64,
    /// Those of which too few sound fragments were found to read them.
    pub missing_objects: u64,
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
    /// The inodes of some of the missing objects.
    pub damaged_files: BTreeSet<FileId>,
    /// The inodes of some of the exposed objects.
    pub exposed_files: BTreeSet<FileId>,
    /// Object servers that did not answer. What they hold counts as not found.
    pub silent_servers: BTreeSet<String>,
}

impl Objects {
    fn count_exposed<'a>(&mut self, map: &ClusterMap, referred: impl Iterator<Item = &'a Tally>) {
        let promise = Promise::of(map);
        let is_exposed = |Tally { object: Object { placement, .. }, .. }: &&Tally| {
            let group = map.groups.get(placement.group);
            group.is_some_and(|group| promise.exposes(*placement, &Spread::of(&map.nodes, group)))
        };
        for tally in referred.filter(is_exposed) {
            self.exposed_objects += 1;
            let files = tally.references.iter().map(|id| id.file);
            self.exposed_files.extend(files.take(EXAMPLES - self.exposed_files.len()));
        }
    }

    /// Counts a live object that lacked a fragment at the first look.
    fn count_suspect(&mut self, files: impl Iterator<Item = FileId>, tally: &Tally) {
        if tally.is_whole() {
            self.mended_objects += 1;
        } else if tally.is_readable() {
            self.degraded_objects += 1;
        } else {
            self.missing_objects += 1;
            self.damaged_files.extend(files.take(EXAMPLES - self.damaged_files.len()));
        }
    }
}

/// Which of an object's fragments have been found, as a mask of indexes.
struct Tally {
    object: Object,
    found: u16,
    /// The ids under which files refer to it: one, unless it is a pack.
    references: Vec<ObjectId>,
}

impl Tally {
    fn lacking(&self) -> impl Iterator<Item = Part> {
        Part::all(self.object).filter(|part| self.found & (1 << part.index) == 0)
    }

    fn is_whole(&self) -> bool {
        self.lacking().next().is_none()
    }

    fn is_readable(&self) -> bool {
        self.found.count_ones() >= self.object.placement.needed.into()
    }
}

pub async fn check(
    session: &Session,
    depth: Depth,
    progress: Progress<'_>,
) -> Result<Objects, Error> {
    let shards = Shards::of(session, progress).await;
    let mut referred = HashMap::<_, Tally>::default();
    let refer = |row| {
        if let Row::Object(object) = row {
            let tally = Tally { object: object.stored(), found: 0, references: Vec::new() };
            referred.entry(tally.object.id).or_insert(tally).references.push(object.id);
        }
    };
    shards.scan(Table::Objects, refer).await?;
    let mut objects = Objects { objects: referred.len() as u64, ..Objects::default() };

    let watched = session.clone();
    let search = Search {
        servers: Servers::following(session.endpoint(), move || Some(watched.map())),
        progress,
        referred: referred.into(),
        unreferred: RefCell::default(),
        silent: RefCell::default(),
    };
    let map = latest_map(session).await;
    objects.count_exposed(&map, search.referred.borrow().values());
    let in_use =
        map.groups.servers.keys().filter(|id| map.nodes.get(id).is_some_and(|it| !it.gone));
    join_all(in_use.map(|&id| search.ask(&map, id, search.take_inventory(&map, id, depth)))).await;
    search.referred.borrow_mut().retain(|_, tally| !tally.is_whole());

    for _ in 1..LOOKS {
        if search.referred.borrow().is_empty() && search.unreferred.borrow().is_empty() {
            break;
        }
        sleep(PAUSE).await;
        search.look_again(&*latest_map(session).await, depth).await;
    }

    let (suspects, unreferred) = (search.referred.take(), search.unreferred.take());
    let map = latest_map(session).await;
    let claims =
        stream::iter(unreferred.into_values()).map(|(_, it)| search.claims(&map, it.object));
    let claims: Vec<_> = claims.buffered(MANIFESTS_AT_ONCE).collect().await;
    let references = suspects.values().map(|tally| &tally.references);
    let verdicts = shards.judge(references.chain(&claims).flatten().copied()).await?;
    for tally in suspects.values() {
        let live = || tally.references.iter().filter(|id| verdicts[id] == Verdict::Live);
        if live().next().is_some() {
            objects.count_suspect(live().map(|id| id.file), tally);
        }
    }
    for ids in &claims {
        // A pack whose manifest cannot be read must be kept for now.
        let verdict = ids.iter().map(|id| verdicts[id]).min().unwrap_or(Verdict::Pending);
        objects.orphan_objects += u64::from(verdict != Verdict::Live);
        objects.pending_objects += u64::from(verdict == Verdict::Pending);
    }
    objects.silent_servers = search.silent.take().into_values().collect();
    Ok(objects)
}

struct Search<'a> {
    servers: Servers,
    progress: Progress<'a>,
    referred: RefCell<HashMap<ObjectId, Tally>>,
    /// Objects that were found and that no file referred to, and where one fragment of each was.
    unreferred: RefCell<BTreeMap<ObjectId, (NodeId, Part)>>,
    silent: RefCell<BTreeMap<NodeId, String>>,
}

impl Search<'_> {
    /// The ids under which files might refer to a stored object.
    async fn claims(&self, map: &ClusterMap, object: Object) -> Vec<ObjectId> {
        if !object.is_pack() {
            return vec![object.id];
        }
        let members = self.servers.members(map, object).await.unwrap_or_default().into_iter();
        let files =
            members.map(|it| it.file).filter(|it| usize::from(it.shard().0) < map.shards.len());
        files.map(|file| ObjectId { file, ..object.id }).collect()
    }

    /// A server that has failed once is not waited for again.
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

    fn note(&self, holder: NodeId, parts: Vec<Part>) {
        (self.progress)(parts.len());
        let (mut referred, mut unreferred) =
            (self.referred.borrow_mut(), self.unreferred.borrow_mut());
        for part in parts {
            match referred.get_mut(&part.object.id) {
                Some(tally) => tally.found |= u16::from(tally.object == part.object) << part.index,
                None => _ = unreferred.insert(part.object.id, (holder, part)),
            }
        }
    }

    async fn take_inventory(
        &self,
        map: &ClusterMap,
        id: NodeId,
        depth: Depth,
    ) -> Result<(), Failure> {
        let mut after = None;
        loop {
            let inventory = Request::Inventory { after, depth };
            let (parts, next) = self.servers.at(map, id).list(&inventory).await?;
            self.note(id, parts);
            if next.is_none() {
                return Ok(());
            }
            after = next;
        }
    }

    /// Looks for each fragment that was not found where it now belongs, since it may have been on
    /// the move, and for each that no file referred to where it was, since it may have been deleted.
    async fn look_again(&self, map: &ClusterMap, depth: Depth) {
        let mut by_holder = BTreeMap::<NodeId, Vec<Part>>::new();
        for part in self.referred.borrow().values().flat_map(Tally::lacking) {
            for holder in map.groups.holders(part) {
                by_holder.entry(holder).or_default().push(part);
            }
        }
        for (holder, part) in self.unreferred.take().into_values() {
            by_holder.entry(holder).or_default().push(part);
        }
        let inspect = async |id, parts: Vec<Part>| {
            for parts in parts.chunks(INSPECTED_AT_ONCE) {
                let inspect = Request::Inspect { parts: parts.to_vec(), depth };
                self.note(id, self.servers.at(map, id).list(&inspect).await?.0);
            }
            Ok(())
        };
        join_all(by_holder.into_iter().map(|(id, parts)| self.ask(map, id, inspect(id, parts))))
            .await;
    }
}
