//! Mends what a check has found. Each flaw is checked again at its shard, so the file system may be in use.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use shoal_backup::{Operator, Snapshot};
use shoal_client::Client;
use shoal_erasure::Servers;
use shoal_proto::data::{Extent, ObjectId, SEGMENT_BYTES, Segment};
use shoal_proto::lock::FencingToken;
use shoal_proto::map::{ClusterMap, Node, Role};
use shoal_proto::meta::{Answer, Change, Commit, CommitMode, PAGE_ITEMS, Query, Refusal};
use shoal_proto::object::Depth;
use shoal_proto::quota::{Amount, QUOTA_MASTER};
use shoal_proto::recovery::{LOST_AND_FOUND, Link, Order, SnapshotPage, SnapshotStep};
use shoal_proto::{Caller, Errno, FileId, Kind, Name, ShardId, Timestamp};
use tokio::sync::OnceCell;

use crate::census::Flaw;
use crate::{Error, Findings, Objects, Progress, Tree, paths_of, tree};

/// One repair can bring the next flaw to light: a directory that is taken out of a cycle has two names.
const MOST_PASSES: usize = 8;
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
    /// The paths that have been removed, as their inodes or some of their bytes are lost.
    #[serde(skip)]
    pub removed: BTreeMap<PathBuf, FileId>,
}

/// Returns what is found afterwards. `repairs` has all that was done, even after an error.
/// `given_up` names object servers that the managers do not know, and that will not come back.
pub async fn repair(
    client: &Client,
    operator: &Operator,
    depth: Depth,
    given_up: &[String],
    progress: Progress<'_>,
    repairs: &mut Repairs,
) -> Result<Findings, Error> {
    let (session, mender) = (client.session(), Mender { client, operator, lost: OnceCell::new() });
    mender.require_shards().await?;
    let map = operator.map().await?;
    let findings = crate::check(&session, depth, progress).await?;
    mender.require_object_servers(&findings.objects).await?;
    if findings.objects.missing_objects > 0 {
        mender.require_heirs(&map, given_up).await?;
    }

    let mut tree = findings.tree.clone();
    for _ in 0..MOST_PASSES {
        if !mender.mend_tree(&tree, progress, repairs).await? {
            break;
        }
        tree = tree::check(&session, progress).await?;
    }
    if tree.can_be_walked() {
        mender.set_damaged_aside(&findings.objects, progress, repairs).await?;
    }
    repairs.corrected_quotas = mender.correct_quotas().await?;
    if findings.is_sound() { Ok(findings) } else { crate::check(&session, depth, progress).await }
}

struct Mender<'a> {
    client: &'a Client,
    operator: &'a Operator,
    lost: OnceCell<FileId>,
}

/// A file's segments, as far as they matter to its repair.
#[derive(Default)]
struct Damage {
    /// The file's change time before any was read.
    changed: Option<Timestamp>,
    /// Each makes holes of one segment's lost bytes.
    commits: Vec<Commit>,
    has_bytes_left: bool,
    links: u32,
}

impl Damage {
    fn note(&mut self, Segment { index, version, extents }: Segment, missing: &BTreeSet<ObjectId>) {
        let is_lost = |extent: &&Extent| extent.object_id().is_some_and(|id| missing.contains(&id));
        let holes = Vec::from_iter(extents.iter().filter(is_lost).map(|it| it.offset..it.end()));
        self.has_bytes_left |= holes.len() < extents.len();
        if !holes.is_empty() {
            let mode = CommitMode::Compact { segment: index, version };
            self.commits.push(Commit { mode, holes, ..Commit::default() });
        }
    }
}

impl Mender<'_> {
    async fn require_shards(&self) -> Result<(), Error> {
        let (session, map) = (self.client.session(), self.operator.map().await?);
        session.refresh_map(map.epoch).await;
        let reports = session.reports(SHARD_TIMEOUT).await;
        let silent = (0..map.shards.len() as u16).map(ShardId).find(|it| !reports.contains_key(it));
        silent.map_or(Ok(()), |shard| Err(Error::OutOfReach(format!("shard {shard}"))))
    }

    /// A server that is gone may have the objects that seem missing, unless an operator has given it up.
    async fn require_object_servers(&self, objects: &Objects) -> Result<(), Error> {
        let is_missed = |node: &&Node| {
            let is_needed = !node.gone || (objects.missing_objects > 0 && !node.draining);
            let is_out = !node.up || objects.silent_servers.contains(&node.name);
            node.role == Role::Object && is_needed && is_out
        };
        // A server that has come back during the check was not asked.
        let map = self.operator.map().await?;
        let missed = map.nodes.values().chain(&objects.unasked_servers).find(is_missed);
        missed.map_or(Ok(()), |node| Err(Error::OutOfReach(node.name.clone())))
    }

    /// Fragments may have moved to servers that were added after the backup, which a restored map lacks until
    /// they start. `map` is from before the check, so its servers were searched.
    async fn require_heirs(&self, map: &ClusterMap, given_up: &[String]) -> Result<(), Error> {
        let servers = Servers::new(self.client.session().endpoint());
        let asked = map.nodes.iter().filter(|(_, node)| node.role == Role::Object && node.up);
        let heirs = try_join_all(asked.map(async |(&id, node)| {
            servers.at(map, id).heirs().await.map_err(|_| Error::OutOfReach(node.name.clone()))
        }));
        let (heirs, forgotten) = (heirs.await?, self.operator.forgotten_servers().await?);
        let missed = heirs.into_iter().flatten().filter(|(id, name)| {
            !map.groups.servers.contains_key(id)
                && !forgotten.contains(id)
                && !given_up.contains(name)
        });
        let missed = Vec::from_iter(BTreeSet::from_iter(missed.map(|(_, name)| name)));
        if missed.is_empty() { Ok(()) } else { Err(Error::Unstarted(missed.join(","))) }
    }

    /// Returns whether it has mended any.
    async fn mend_tree(
        &self,
        tree: &Tree,
        progress: Progress<'_>,
        repairs: &mut Repairs,
    ) -> Result<bool, Error> {
        // Stripes come first, and a dangling name stays until its path can be found.
        let is_of_stripes = |flaw: &Flaw| matches!(flaw, Flaw::LacksStripes { .. });
        let mut flaws = tree.found.clone();
        if flaws.iter().any(is_of_stripes) {
            flaws.retain(is_of_stripes);
        } else if !tree.can_be_walked() {
            flaws.retain(|flaw| flaw.dangling().is_none());
        }
        let dangling = flaws.iter().filter_map(|flaw| Some(flaw.dangling()?.file)).collect();
        let paths = paths_of(self.client, &dangling, progress).await;
        let paths = BTreeMap::from_iter(paths.into_iter().map(|(path, link)| (link, path)));
        let before = repairs.mended_flaws;
        // No name is added or removed while its directory's counts are wrong.
        let (counts, names): (Vec<_>, _) =
            flaws.iter().partition(|it| matches!(it, Flaw::Miscounted { .. }));
        for flaws in [counts, names] {
            let mend = async |flaw| Ok::<_, Error>((flaw, self.mend(flaw).await?));
            let mut outcomes = stream::iter(flaws).map(mend).buffer_unordered(REPAIRS_AT_ONCE);
            while let Some((flaw, is_mended)) = outcomes.try_next().await? {
                repairs.mended_flaws += u64::from(is_mended);
                match flaw {
                    _ if !is_mended => {}
                    Flaw::Dangling { link, .. } => {
                        repairs.removed.extend(paths.get(link).map(|it| (it.clone(), link.file)))
                    }
                    Flaw::Unreachable { file, .. } => _ = repairs.lost_and_found.insert(*file),
                    _ => {}
                }
            }
        }
        Ok(repairs.mended_flaws > before)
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
            Flaw::Unreachable { file, changed } => {
                (file.shard(), Order::Adopt { file, changed, lost: self.lost_and_found().await? })
            }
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

    /// A damaged file without a name is spared: it is open, or kept for `shoal undelete`.
    async fn set_damaged_aside(
        &self,
        objects: &Objects,
        progress: Progress<'_>,
        repairs: &mut Repairs,
    ) -> Result<(), Error> {
        let mut names = BTreeMap::<FileId, Vec<_>>::new();
        for (path, link) in paths_of(self.client, &objects.damaged_inodes, progress).await {
            names.entry(link.file).or_default().push((path, link));
        }
        let repairs = std::cell::RefCell::new(repairs);
        // The names go first, so that no program finds zeros where its bytes were.
        let set_aside = async |(file, names): (FileId, Vec<(PathBuf, Link)>)| {
            let damage = self.damage(file, &objects.missing).await?;
            let Some(changed) = damage.changed.filter(|_| !damage.commits.is_empty()) else {
                return Ok(());
            };
            let lost = match damage.has_bytes_left {
                true => Some(self.lost_and_found().await?),
                false => None,
            };
            let mut changed = Some(changed);
            for (path, link) in names {
                let order = Order::SetAside { link, changed: changed.take(), lost };
                if !self.order(file.shard(), order).await? {
                    return Ok(());
                }
                repairs.borrow_mut().removed.insert(path, file);
                repairs.borrow_mut().lost_and_found.extend(lost.and(Some(file)));
            }
            // The scan for paths misses a name that is made or moved meanwhile.
            if self.damage(file, &objects.missing).await?.links != u32::from(lost.is_some()) {
                return Ok(());
            }
            let (capability, token) = (self.operator.capability(file), FencingToken::default());
            for commit in damage.commits {
                let punch = Change::Commit { capability, commit, token, is_last: false };
                unless_outdated(self.operator.change(file.shard(), punch).await)?;
            }
            Ok(())
        };
        stream::iter(names).map(set_aside).buffer_unordered(REPAIRS_AT_ONCE).try_collect().await
    }

    async fn damage(&self, file: FileId, missing: &BTreeSet<ObjectId>) -> Result<Damage, Error> {
        let (capability, mut damage, mut first) =
            (self.operator.capability(file), Damage::default(), 0);
        loop {
            let query = Query::Segments { capability, first, count: u32::MAX };
            let answer = unless_outdated(self.operator.query(file.shard(), query).await)?;
            let Some(Answer::Segments { attr, segments, next }) = answer else {
                return Ok(Damage::default());
            };
            damage.changed.get_or_insert(attr.changed);
            damage.links = attr.links;
            segments.into_iter().for_each(|segment| damage.note(segment, missing));
            if next >= attr.size.div_ceil(SEGMENT_BYTES) {
                return Ok(damage);
            }
            first = next;
        }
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
            let (root, name) = (Caller::root(), Name::new(LOST_AND_FOUND).expect("it is a name"));
            let stat =
                async |path| self.client.paths(&root).lstat(path).await.or(Err(Error::Exposed));
            let hash = self.client.map().name_key.hash(&name);
            let shard = stat("/".into()).await?.stripes.locate(FileId::ROOT, hash);
            self.order(shard, Order::MakeLostAndFound).await?;
            let found = stat(format!("/{name}")).await?;
            let is_safe = found.kind == Kind::Directory && found.access.is_only_roots();
            is_safe.then_some(found.file).ok_or(Error::Exposed)
        };
        self.lost.get_or_try_init(make).await.copied()
    }

    /// Returns whether the shard has found the flaw too.
    async fn order(&self, shard: ShardId, order: Order) -> Result<bool, Error> {
        Ok(unless_outdated(self.operator.order(shard, order).await)?.is_some())
    }
}

/// `None` if the shard has refused because things have changed since the check, or the inode is immutable.
fn unless_outdated<T>(outcome: Result<T, shoal_backup::Error>) -> Result<Option<T>, Error> {
    use Errno::{Exists, NotFound, NotPermitted, Stale, WouldBlock};
    match outcome {
        Err(shoal_backup::Error::Refused(
            _,
            Refusal::Errno(Stale | NotFound | Exists | WouldBlock | NotPermitted),
        )) => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}
