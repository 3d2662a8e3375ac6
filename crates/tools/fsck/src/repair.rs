//! Mends what a check has found. Each flaw is checked again at its shard, so the file system may be in use.
//!
//! No search can prove that an object is lost, since it may be on a disk that nobody knows of. So a repair
//! takes nothing from a damaged file: it only *writes off* the missing objects, and that can be undone.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use shoal_backup::{Operator, Snapshot};
use shoal_client::Client;
use shoal_erasure::Servers;
use shoal_proto::data::{Object, ObjectId};
use shoal_proto::map::{ClusterMap, Node, Role};
use shoal_proto::meta::{PAGE_ITEMS, Refusal};
use shoal_proto::object::{Depth, Part};
use shoal_proto::quota::{Amount, QUOTA_MASTER};
use shoal_proto::recovery::{LOST_AND_FOUND, Link, Order, SnapshotPage, SnapshotStep};
use shoal_proto::{Errno, FileId, Kind, Name, ShardId, manager};
use tokio::sync::OnceCell;

use crate::census::Flaw;
use crate::paths::Ways;
use crate::shards::Shards;
use crate::{Error, Findings, Objects, Progress, Tree, retention, tree};

/// One repair can bring the next flaw to light: a name that is moved to its stripe may be a second one.
const MOST_PASSES: usize = 16;
/// For so many passes a repair waits for an inode that keeps changing.
const RESTLESS_PASSES: usize = 4;
const REPAIRS_AT_ONCE: usize = 128;
const SHARD_TIMEOUT: Duration = Duration::from_secs(10);

/// What a repair has done.
#[derive(Debug, Default, PartialEq, Eq, Serialize)]
pub struct Repairs {
    /// Of names and inodes.
    pub mended_flaws: u64,
    /// The combinations of a user, a group and a project whose recorded use was wrong.
    pub corrected_quotas: u64,
    /// The inodes that have been put into lost+found, each under its number.
    pub lost_and_found: BTreeSet<FileId>,
    /// The paths that have been removed, as their inodes are lost.
    #[serde(skip)]
    pub removed: BTreeMap<PathBuf, FileId>,
    /// The files of which objects have been written off.
    #[serde(skip)]
    pub written_off: BTreeSet<FileId>,
    /// The files that had more names than links, and take no writes until the surplus is removed.
    pub overnamed_inodes: BTreeSet<FileId>,
    /// The directories whose stripes differed. Each now gives only the rights that all of them gave.
    pub reset_inodes: BTreeSet<FileId>,
    /// The objects that had been written off, and have returned.
    pub reinstated_objects: u64,
}

/// How to repair.
#[derive(Clone, Copy)]
pub struct Options<'a> {
    pub depth: Depth,
    /// Stopped object servers that the repair need not wait for.
    pub without: &'a [String],
    pub progress: Progress<'a>,
    /// Is told of each path before the order to remove it is sent, and of the inode's other path, if it has one.
    /// No later repair could tell of them.
    pub removing: &'a dyn Fn(&Path, Option<&Path>),
}

impl Default for Options<'_> {
    fn default() -> Self {
        Self { depth: Depth::Bytes, without: &[], progress: &drop, removing: &|_, _| {} }
    }
}

/// Returns what is found afterwards. `repairs` has all that was done, even after an error.
pub async fn repair(
    client: &Client,
    operator: &Operator,
    options @ Options { depth, progress, .. }: Options<'_>,
    repairs: &mut Repairs,
) -> Result<Findings, Error> {
    let session = client.session();
    let mender = Mender { client, operator, options, lost: OnceCell::new() };
    let began = operator.map().await?;
    mender.require_shards().await?;
    let map = operator.map().await?;
    let findings = crate::check(&session, depth, progress).await?;
    mender.require_object_servers(&findings.objects).await?;
    if findings.objects.missing_objects > 0 {
        mender.require_possible_holders(&map, &findings.objects).await?;
    }

    let mut tree = findings.tree.clone();
    for pass in 0..MOST_PASSES {
        let may_come_to_rest = pass < RESTLESS_PASSES && !tree.restless.is_empty();
        if !mender.mend_tree(&tree, repairs).await? && !may_come_to_rest {
            break;
        }
        tree = tree::check(&session, progress).await?;
    }
    mender.mend_objects(&findings.objects, repairs).await?;
    repairs.corrected_quotas = mender.correct_quotas().await?;
    retention::match_times(client).await.map_err(Error::Retention)?;
    tree.restless.first().map_or(Ok(()), |file| Err(Error::Restless(*file)))?;
    if tree.flaws.is_empty() {
        mender.require_counted_names().await?;
        operator.ask_managers(&manager::Request::Repaired(began.epoch)).await?;
    }
    let is_unchanged = findings.is_sound() && repairs.reinstated_objects == 0;
    if is_unchanged { Ok(findings) } else { crate::check(&session, depth, progress).await }
}

struct Mender<'a> {
    client: &'a Client,
    operator: &'a Operator,
    options: Options<'a>,
    lost: OnceCell<FileId>,
}

impl Mender<'_> {
    async fn require_shards(&self) -> Result<(), Error> {
        let (session, map) = (self.client.session(), self.operator.map().await?);
        session.refresh_map(map.epoch).await;
        let reports = session.reports(SHARD_TIMEOUT).await;
        let silent = map.shard_ids().find(|it| !reports.contains_key(it));
        silent.map_or(Ok(()), |shard| Err(Error::OutOfReach(format!("shard {shard}"))))
    }

    /// Once the repair has ended, the shards remove an inode with its last counted name.
    async fn require_counted_names(&self) -> Result<(), Error> {
        let (name_key, progress) = (self.client.map().name_key, self.options.progress);
        let find = async |snapshot: &Snapshot<'_>| {
            tree::find_overnamed(snapshot, name_key, progress).await
        };
        let (overnamed, snapshot) = Snapshot::with(self.operator, 0, find).await?;
        snapshot.end(false).await?;
        overnamed.map_or(Ok(()), |file| Err(Error::Restless(file)))
    }

    fn needs(&self, node: &Node) -> bool {
        node.role == Role::Object && !self.options.without.contains(&node.name)
    }

    /// Every needed object server that is not gone must have answered.
    async fn require_object_servers(&self, objects: &Objects) -> Result<(), Error> {
        let is_missed = |node: &&Node| {
            let is_out = !node.up || objects.silent_servers.contains(&node.name);
            self.needs(node) && !node.gone && is_out
        };
        let map = self.operator.map().await?;
        let missed = map.nodes.values().find(is_missed);
        missed.map_or(Ok(()), |node| Err(Error::OutOfReach(node.name.clone())))
    }

    /// Missing objects may be on a server that is gone, or on an heir that was added after the backup, which a
    /// restored map lacks until the heir starts. `map` is from before the check.
    async fn require_possible_holders(
        &self,
        map: &ClusterMap,
        objects: &Objects,
    ) -> Result<(), Error> {
        let servers = Servers::new(self.client.session().endpoint());
        let asked = map.nodes.iter().filter(|(_, node)| self.needs(node) && node.up);
        let heirs = try_join_all(asked.map(async |(&id, node)| {
            servers.at(map, id).heirs().await.map_err(|_| Error::OutOfReach(node.name.clone()))
        }));
        let (heirs, forgotten) = (heirs.await?, self.operator.forgotten_servers().await?);
        let unknown = (heirs.iter().flatten())
            .filter(|(id, _)| !map.groups.servers.contains_key(id) && !forgotten.contains(id));
        let mut missed = BTreeSet::from_iter(unknown.map(|(_, name)| name));
        missed.extend(objects.gone_servers.iter().chain(&objects.silent_servers));
        let missed = missed.into_iter().filter(|name| !self.options.without.contains(name));
        let missed = Vec::from_iter(missed.cloned());
        if missed.is_empty() { Ok(()) } else { Err(Error::Stopped(missed.join(","))) }
    }

    /// Returns whether it has mended any.
    async fn mend_tree(&self, tree: &Tree, repairs: &mut Repairs) -> Result<bool, Error> {
        // Stripes come first, then the names go to their stripes, and only then can they be counted.
        // A dangling name waits until it has one path to be told by.
        let turn = |flaw: &Flaw| match flaw {
            Flaw::LacksStripes { .. } => 0,
            Flaw::Misplaced { .. } => 1,
            Flaw::SecondName { .. } => 2,
            _ => 3,
        };
        let Some(first) = tree.found.iter().map(turn).min() else { return Ok(false) };
        let mut flaws = Vec::from_iter(tree.found.iter().filter(|it| turn(it) == first).cloned());
        let ways = self.announce(&mut flaws).await?;
        let before = repairs.mended_flaws;
        let mend = async |flaw| Ok::<_, Error>((flaw, self.mend(flaw).await?));
        let mut outcomes = stream::iter(&flaws).map(mend).buffer_unordered(REPAIRS_AT_ONCE);
        while let Some((flaw, is_mended)) = outcomes.try_next().await? {
            repairs.mended_flaws += u64::from(is_mended);
            match flaw {
                _ if !is_mended => {}
                Flaw::Dangling { link, .. } => {
                    _ = repairs.removed.insert(ways.path(link), link.file)
                }
                Flaw::Cyclic { link, .. } => _ = repairs.lost_and_found.insert(link.file),
                Flaw::Unreachable { file, .. } => _ = repairs.lost_and_found.insert(*file),
                Flaw::StripesDiffer { dir, .. } => _ = repairs.reset_inodes.insert(*dir),
                Flaw::Miscounted { found: 2.., .. } => {
                    repairs.overnamed_inodes.extend(flaw.undercounted())
                }
                _ => {}
            }
        }
        Ok(repairs.mended_flaws > before)
    }

    /// Tells of the paths that mending these flaws removes. A directory keeps the name by which the root reaches it.
    async fn announce(&self, flaws: &mut Vec<Flaw>) -> Result<Ways, Error> {
        let dirs = flaws.iter().flat_map(|flaw| match flaw {
            Flaw::Dangling { link, .. } => vec![link.dir],
            Flaw::SecondName { link, kept, .. } => vec![link.dir, kept.0],
            _ => Vec::new(),
        });
        let session = self.client.session();
        let shards = Shards::of(&session, self.options.progress).await;
        let ways = Ways::to(&shards, dirs.collect()).await?;
        for flaw in flaws.iter_mut() {
            match flaw {
                Flaw::Dangling { link, .. } => (self.options.removing)(&ways.path(link), None),
                Flaw::SecondName { link, kept, .. } => {
                    let mut other = Link { dir: kept.0, name: kept.1.clone(), file: link.file };
                    let is_astray =
                        !ways.reaches(other.dir) || ways.path(&other).starts_with(ways.path(link));
                    if is_astray && ways.reaches(link.dir) {
                        std::mem::swap(link, &mut other);
                    }
                    *kept = (other.dir, other.name);
                }
                _ => {}
            }
        }
        // The paths below such a directory are settled only once it has one name, so those wait for a later pass.
        let twice_named = flaws.iter().filter_map(|it| both_paths(&ways, it));
        let twice_named = BTreeSet::from_iter(twice_named.flatten());
        let is_settled = |flaw: &Flaw| {
            let is_below =
                |path: &PathBuf| path.ancestors().skip(1).any(|it| twice_named.contains(it));
            both_paths(&ways, flaw).is_none_or(|[second, _]| !is_below(&second))
        };
        if flaws.iter().any(is_settled) {
            flaws.retain(is_settled);
        }
        for [second, kept] in flaws.iter().filter_map(|it| both_paths(&ways, it)) {
            (self.options.removing)(&second, Some(&kept));
        }
        Ok(ways)
    }

    async fn mend(&self, flaw: &Flaw) -> Result<bool, Error> {
        let (shard, order) = match flaw.clone() {
            Flaw::Dangling { shard, link } => (shard, Order::DropDangling(link)),
            Flaw::SecondName { link, kept, .. } => {
                (link.file.shard(), Order::DropSecondName { link, kept })
            }
            Flaw::LacksStripes { dir, holder, parent, .. } => {
                (holder, Order::AddStripes { dir, parent })
            }
            Flaw::StripesDiffer { dir, .. } => (dir.shard(), Order::MatchStripes(dir)),
            Flaw::Unreachable { file, changed } => {
                (file.shard(), Order::Adopt { file, changed, lost: self.lost_and_found().await? })
            }
            Flaw::Cyclic { link, .. } => {
                (link.file.shard(), Order::BreakCycle { link, lost: self.lost_and_found().await? })
            }
            Flaw::WrongParent { link, .. } => (link.file.shard(), Order::SetParent(link)),
            Flaw::Misplaced { link, shard } => (shard, Order::MoveName(link)),
            Flaw::Miscounted { file, changed, found, holders, .. } if holders.is_empty() => {
                (file.shard(), Order::SetLinks { file, changed, links: found as u32 })
            }
            Flaw::Miscounted { file, holders, .. } => {
                let counts = holders.into_iter().map(|it| self.order(it, Order::CountNames(file)));
                return Ok(try_join_all(counts).await?.contains(&true));
            }
        };
        self.order(shard, order).await
    }

    async fn mend_objects(&self, objects: &Objects, repairs: &mut Repairs) -> Result<(), Error> {
        self.write_off(objects.missing.iter().copied().collect(), true).await?;
        repairs.written_off.clone_from(&objects.damaged_inodes);
        self.rebuild(&objects.returned).await?;
        self.write_off(objects.returned.iter().map(|it| it.id).collect(), false).await?;
        repairs.reinstated_objects = objects.returned_objects;
        Ok(())
    }

    async fn write_off(&self, mut ids: Vec<ObjectId>, is_lost: bool) -> Result<(), Error> {
        ids.sort_by_key(|id| id.file.shard());
        let by_shard = ids.chunk_by(|left, right| left.file.shard() == right.file.shard());
        for page in by_shard.flat_map(|ids| ids.chunks(PAGE_ITEMS)) {
            let order = Order::WriteOff { objects: page.into(), is_lost };
            self.operator.order(page[0].file.shard(), order).await?;
        }
        Ok(())
    }

    /// The owners have stopped trying to rebuild what they lack of objects that were written off.
    async fn rebuild(&self, objects: &[Object]) -> Result<(), Error> {
        let (map, mut by_owner) = (self.operator.map().await?, BTreeMap::<_, Vec<_>>::new());
        for part in objects.iter().copied().flat_map(Part::all) {
            if let Some(owner) = map.groups.owner(part).filter(|&it| map.is_up(it)) {
                by_owner.entry(owner).or_default().push(part);
            }
        }
        let servers = Servers::new(&self.operator.endpoint);
        for (owner, parts) in by_owner {
            for page in parts.chunks(PAGE_ITEMS) {
                let told = servers.at(&map, owner).mend_lacking(page).await;
                told.map_err(|_| Error::OutOfReach(map.nodes[&owner].name.clone()))?;
            }
        }
        Ok(())
    }

    /// Only the sum over all shards is right, so the count takes a snapshot. Later changes alter the
    /// inodes and the records alike, so the difference still holds.
    async fn correct_quotas(&self) -> Result<u64, Error> {
        let count = async |snapshot: &Snapshot<'_>| {
            let drift = std::cell::RefCell::new(BTreeMap::<_, Amount>::new());
            let add = |page: SnapshotPage| {
                for (accounts, amount) in page.drift {
                    *drift.borrow_mut().entry(accounts).or_default() += amount;
                }
                Ok(())
            };
            let pages = snapshot.shards().map(|it| snapshot.read(it, SnapshotStep::Drift, add));
            try_join_all(pages).await?;
            Ok(Vec::from_iter(drift.take().into_iter().filter(|(_, it)| *it != Amount::ZERO)))
        };
        let (drift, snapshot) = Snapshot::with(self.operator, 0, count).await?;
        for page in drift.chunks(PAGE_ITEMS) {
            self.operator.order(QUOTA_MASTER, Order::CorrectUsage(page.into())).await?;
        }
        // Only now can another repair count, and so none corrects the same again.
        snapshot.end(false).await?;
        Ok(drift.len() as u64)
    }

    /// It is made when it is first needed.
    async fn lost_and_found(&self) -> Result<FileId, Error> {
        let make = async || {
            let (session, name) =
                (self.client.session(), Name::new(LOST_AND_FOUND).expect("it is a name"));
            let shards = Shards::of(&session, self.options.progress).await;
            let root = shards.attrs(vec![FileId::ROOT]).await?.pop().ok_or(Error::Exposed)?;
            let shard = root.stripes.locate(FileId::ROOT, self.client.map().name_key.hash(&name));
            let make = async || {
                self.order(shard, Order::MakeLostAndFound).await?;
                let found =
                    shards.attrs(Vec::from_iter(shards.in_root(shard, &name).await?)).await?.pop();
                let safe =
                    found.filter(|it| it.kind == Kind::Directory && it.access.is_only_roots());
                safe.map(|it| it.file).ok_or(Error::Exposed)
            };
            match make().await {
                // The operator cannot rename it.
                Err(Error::Exposed) if self.has_closed_shards().await? => {
                    self.order(shard, Order::RenameLostAndFound).await?;
                    make().await
                }
                made => made,
            }
        };
        self.lost.get_or_try_init(make).await.copied()
    }

    async fn has_closed_shards(&self) -> Result<bool, Error> {
        let answer = self.operator.ask_managers(&manager::Request::Status).await?;
        Ok(matches!(answer, manager::Answer::Status(it) if it.closed_shards_problem().is_some()))
    }

    /// Returns whether the shard has found the flaw too.
    async fn order(&self, shard: ShardId, order: Order) -> Result<bool, Error> {
        Ok(unless_outdated(self.operator.order(shard, order).await)?.is_some())
    }
}

/// A directory's second path, and the one that it keeps.
fn both_paths(ways: &Ways, flaw: &Flaw) -> Option<[PathBuf; 2]> {
    let Flaw::SecondName { link, kept: (dir, name), .. } = flaw else { return None };
    Some([ways.path(link), ways.path(&Link { dir: *dir, name: name.clone(), file: link.file })])
}

/// `None` if the shard has refused because things have changed since the check.
fn unless_outdated<T>(outcome: Result<T, shoal_backup::Error>) -> Result<Option<T>, Error> {
    use Errno::{Exists, NotFound, Stale, WouldBlock};
    match outcome {
        Err(shoal_backup::Error::Refused(
            _,
            Refusal::Errno(Stale | NotFound | Exists | WouldBlock),
        )) => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}
