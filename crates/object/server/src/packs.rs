//! Gives back the space of packs, whose files lie on many shards.
//!
//! A pack is dead once every member is, which is never undone. A holder stops asking when it has
//! found one member live, since that one's sweep will bring the pack into doubt again.
//!
//! The holder of the first fragment is the pack's *keeper*, and asks about all members. When most of
//! the bytes are dead it has the rest written again elsewhere, as any client would compact a file,
//! if that takes less room than the pack does.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use shoal_file_data::{Data, FileData, Link, SegmentPage, Settings};
use shoal_proto::data::{Member, ObjectId, Verdict};
use shoal_proto::lock::FencingToken;
use shoal_proto::meta::{Answer, Change, Commit, CommitMode, Committed, Query, Refusal};
use shoal_proto::object::{Cursor, Part};
use shoal_proto::pool::PoolName;
use shoal_proto::timeouts::READER_GRACE;
use shoal_proto::{Attr, Caller, Capability, Errno, FileId, HashMap, Rights, mark};
use shoal_session::{Outcome, Session};
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout};

use crate::collect::{TIMEOUT, judge};
use crate::members::Search;
use crate::server::Server;
use crate::store::stored_bytes;

const READS_AT_ONCE: usize = 4;
const EVACUATIONS_AT_ONCE: usize = 16;

pub struct Packs<'a> {
    server: &'a Server,
    session: &'a Session,
    data: Data,
    /// For each pack that is being emptied: what that takes, and when the pack should be gone.
    advances: Mutex<BTreeMap<ObjectId, (u64, Instant)>>,
    search: Search,
}

/// A fragment of a pack, and what the pack's manifest lists.
struct Pack {
    part: Part,
    members: Vec<Member>,
}

type Verdicts = HashMap<ObjectId, Verdict>;

impl Pack {
    fn share(&self, member: &Member) -> ObjectId {
        ObjectId { file: member.file, ..self.part.object.id }
    }

    fn shares(&self) -> impl Iterator<Item = ObjectId> {
        self.members.iter().map(|member| self.share(member))
    }

    fn is_kept_here(&self) -> bool {
        self.part.index == 0
    }

    /// The one member that a holder other than the keeper asks about first.
    fn sample(&self) -> Option<ObjectId> {
        self.shares().next().filter(|_| !self.is_kept_here())
    }

    /// `None` if it depends on a shard that did not answer.
    fn verdict(&self, said: &Verdicts) -> Option<Verdict> {
        let verdicts = || self.shares().map(|share| said.get(&share).copied());
        let least = verdicts().flatten().min().unwrap_or(Verdict::Dead);
        (least == Verdict::Live || verdicts().all(|it| it.is_some())).then_some(least)
    }

    fn is_undecided(&self, said: &Verdicts) -> bool {
        self.shares().any(|share| matches!(said.get(&share), None | Some(Verdict::Pending)))
    }

    /// The live members, if most of the pack is dead.
    fn survivors(&self, said: &Verdicts) -> Vec<&Member> {
        let is = |verdict, share| said.get(&share) == Some(&verdict);
        let dead = self.members.iter().filter(|member| is(Verdict::Dead, self.share(member)));
        let dead_bytes: u64 = dead.map(|member| u64::from(member.len)).sum();
        let is_sparse = 2 * dead_bytes > self.part.object.len.into();
        self.members.iter().filter(|it| is_sparse && is(Verdict::Live, self.share(it))).collect()
    }
}

impl<'a> Packs<'a> {
    pub fn new(server: &'a Server, session: &'a Session) -> Self {
        let data = Data::new(session.clone(), Settings::default(), Handle::current());
        let data = data.for_freeing(server.key.freeing_serial(session.id()));
        let (advances, search) = Default::default();
        Self { server, session, data, advances, search }
    }

    /// Every one of `fragments` that is here, with a verdict. A keeper's is `Live` only once there is
    /// nothing left for it to do or to wait for.
    pub async fn review(&self, fragments: Vec<Cursor>) -> Vec<(Cursor, Option<Verdict>)> {
        if fragments.is_empty() {
            return Vec::new();
        }
        let Ok(parts) = self.server.store.find(fragments.clone()).await else {
            return fragments.into_iter().map(|fragment| (fragment, None)).collect();
        };
        let (packs, unread) = self.manifests(parts).await;
        let mut said = judge(self.session, packs.iter().filter_map(Pack::sample)).await;
        let open = packs.iter().filter(|pack| pack.verdict(&said) != Some(Verdict::Live));
        let rest = Vec::from_iter(open.flat_map(Pack::shares));
        said.extend(judge(self.session, rest).await);

        // Evacuations that would hold up the next round are left to it.
        let deadline = Instant::now() + TIMEOUT;
        let settle = async |pack: Pack| {
            let mut verdict = pack.verdict(&said);
            if pack.is_kept_here() && verdict == Some(Verdict::Live) {
                let is_done = self.evacuate(&pack, &pack.survivors(&said), deadline).await;
                verdict = verdict.filter(|_| is_done && !pack.is_undecided(&said));
            }
            (pack.part.into(), verdict)
        };
        let settled = stream::iter(packs).map(settle).buffer_unordered(EVACUATIONS_AT_ONCE);
        let unread = unread.into_iter().map(|part| (part.into(), None));
        settled.chain(stream::iter(unread)).collect().await
    }

    /// Those of the packs, which need not be here, that no file is known to need.
    pub async fn unneeded(&self, parts: Vec<Part>) -> Vec<Part> {
        let (mut packs, unread) = self.manifests(parts).await;
        let said = judge(self.session, packs.iter().flat_map(Pack::shares)).await;
        packs.retain(|pack| pack.verdict(&said).is_some_and(|it| it != Verdict::Live));
        let unlisted = self.search.unneeded(self.session, unread).await.unwrap_or_default();
        packs.into_iter().map(|pack| pack.part).chain(unlisted).collect()
    }

    /// The ids under which files may refer to these objects, and the packs of which that is not known now.
    pub async fn claims(&self, parts: Vec<Part>) -> (Vec<(Part, Vec<ObjectId>)>, Vec<Part>) {
        let (packs, own): (Vec<_>, Vec<_>) = parts.into_iter().partition(|it| it.object.is_pack());
        let (packs, unread) = self.manifests(packs).await;
        let own = own.into_iter().map(|part| (part, vec![part.object.id]));
        (own.chain(packs.iter().map(|pack| (pack.part, pack.shares().collect()))).collect(), unread)
    }

    /// Also returns the parts whose manifest cannot be had now.
    async fn manifests(&self, parts: Vec<Part>) -> (Vec<Pack>, Vec<Part>) {
        let deadline = Instant::now() + TIMEOUT;
        let read = async |part| (part, self.members(part, deadline).await);
        let mut reads = stream::iter(parts).map(read).buffer_unordered(READS_AT_ONCE);
        let (mut packs, mut unread) = (Vec::new(), Vec::new());
        while let Some((part, members)) = reads.next().await {
            match members {
                Some(members) => packs.push(Pack { part, members }),
                None => unread.push(part),
            }
        }
        (packs, unread)
    }

    /// Other servers are waited for only until `deadline`.
    async fn members(&self, part: Part, deadline: Instant) -> Option<Vec<Member>> {
        let pack = part.object;
        if let Ok(blocks) = self.server.read(part, shoal_erasure::manifest_blocks(&pack)).await {
            return Some(shoal_erasure::members(&pack, &blocks));
        }
        let map = self.server.map().filter(|map| map.groups.get(part.group()).is_some())?;
        let left = deadline.checked_duration_since(Instant::now())?;
        let fetched = timeout(left, self.server.peers.members(&map, pack)).await.ok()?;
        fetched.inspect_err(|error| tracing::debug!(?pack, %error, "no manifest for now")).ok()
    }

    /// Whether the files no longer need the pack, or soon will not, or are best left in it.
    async fn evacuate(&self, pack: &Pack, survivors: &[&Member], deadline: Instant) -> bool {
        let lens = Vec::from_iter(survivors.iter().map(|member| member.len as usize));
        let (id, cost) = (pack.part.object.id, self.data.cost_of_moving(pack.part.object, &lens));
        if survivors.is_empty() || cost >= stored_bytes(&pack.part) {
            return true;
        }
        if Instant::now() > deadline {
            return false;
        }
        let files = survivors.iter().map(|member| member.file);
        let free = self.rewritable(files.clone().collect()).await;
        if !files.clone().all(|file| free.contains(&file)) || !self.advance(id, cost, false) {
            return false;
        }
        // A file without a name goes by itself.
        let moved = self.move_out(id, None, files, |attr| attr.links > 0).await;
        moved.inspect_err(|errno| tracing::debug!(?id, %errno, "a pack stays for now")).is_ok()
    }

    /// Those of the files whose old objects the last backup has room for, or no need of.
    pub async fn rewritable(&self, files: BTreeSet<FileId>) -> BTreeSet<FileId> {
        self.catch_up_with_map().await;
        crate::backup::rewritable(self.session, files).await
    }

    /// A pack outlives its emptying by its readers' grace, so both are on the disks for that long.
    /// Says whether there is room for one more. Every server is a keeper, so each goes by its own disk.
    /// One that `writes_elsewhere` counts on a hundredth of another's disk, however small or full its own is.
    pub fn advance(&self, pack: ObjectId, bytes: u64, writes_elsewhere: bool) -> bool {
        let space = |is_freeing| self.server.store.space_for(is_freeing).unwrap_or_default();
        let (freeing, usual) = (space(true), space(false));
        let least = if writes_elsewhere {
            self.smallest_other_disk().unwrap_or(usual.total_bytes) / 100
        } else {
            0
        };
        let room = freeing.free_bytes.saturating_sub(usual.free_bytes / 4 * 3).max(least);
        let (mut advances, now) = (self.advances.lock(), Instant::now());
        advances.retain(|id, (_, until)| now < *until && *id != pack);
        let has_room =
            advances.is_empty() || advances.values().map(|it| it.0).sum::<u64>() + bytes <= room;
        if has_room {
            advances.insert(pack, (bytes, now + READER_GRACE));
        }
        has_room
    }

    /// The bytes of the smallest disk in this server's pool that takes its writes.
    fn smallest_other_disk(&self) -> Option<u64> {
        let (map, me) = (self.server.map()?, self.server.me);
        let pool = map.groups.pool_of_server(me);
        let others = map
            .groups
            .servers
            .iter()
            .filter(|(id, it)| **id != me && it.pool == pool && !it.is_full);
        others.map(|(_, it)| u64::from(it.weight) << 20).min()
    }

    /// The server seals its own capabilities. Were it to open the files, it would be at the mercy of
    /// their modes wherever root is squashed.
    fn link(&self, file: FileId) -> Survivor<'_> {
        let capability = self.server.key.issue(self.session.id(), file, Rights::WRITE);
        Survivor { session: self.session, capability }
    }

    /// An audit bars the copies that are begun under earlier maps, and a session hears of a new one late.
    async fn catch_up_with_map(&self) {
        self.session.refresh_map(self.server.map().map_or(0, |map| map.epoch)).await;
    }

    /// Writes again what a file has in these objects of its own.
    pub async fn move_within(
        &self,
        file: FileId,
        ids: &BTreeSet<ObjectId>,
        pool: PoolName,
    ) -> Result<(), Errno> {
        self.catch_up_with_map().await;
        self.data.replace(&self.link(file), ids, pool).await
    }

    /// Writes again these files' shares of a pack, where that `is_worth` it.
    pub async fn move_out(
        &self,
        pack: ObjectId,
        only: Option<PoolName>,
        files: impl Iterator<Item = FileId>,
        is_worth: fn(&Attr) -> bool,
    ) -> Result<(), Errno> {
        self.catch_up_with_map().await;
        let files = try_join_all(files.map(async |file| {
            let link = self.link(file);
            let attr = link.segments(0, 0).await?.attr;
            Ok::<_, Errno>(is_worth(&attr).then(|| (FileData::new(&self.data, &attr, None), link)))
        }));
        let files = Vec::from_iter(files.await?.into_iter().flatten());
        self.data.evacuate(pack, only, &files).await?;
        if !files.is_empty() {
            mark!("a file was moved out of a sparse pack");
        }
        Ok(())
    }
}

/// The way to a file that is to be compacted, which takes no lock.
struct Survivor<'a> {
    session: &'a Session,
    capability: Capability,
}

impl Link for Survivor<'_> {
    fn capability(&self) -> Capability {
        self.capability
    }

    async fn segments(&self, first: u64, count: u32) -> Result<SegmentPage, Errno> {
        let Self { session, capability } = *self;
        let (shard, query) =
            (capability.file.shard(), Query::Segments { capability, first, count });
        match answer(session.query(shard, Caller::root(), Vec::new(), query).await)? {
            Answer::Segments { attr, segments, next } => Ok(SegmentPage { attr, segments, next }),
            _ => Err(Errno::Io),
        }
    }

    async fn commit(&self, mut commit: Commit) -> Result<Committed, Errno> {
        let Self { session, capability } = *self;
        if let CommitMode::CompactSince { segment, version, epoch } = commit.mode {
            commit.mode = CommitMode::Rewrite { segment, version, epoch };
        }
        let (shard, token) = (capability.file.shard(), FencingToken::default());
        let change = Change::Commit { capability, commit, token, is_last: false };
        match answer(session.change(shard, Caller::root(), Vec::new(), change).await)? {
            Answer::Committed(committed) => Ok(committed),
            _ => Err(Errno::Io),
        }
    }
}

fn answer(outcome: Outcome) -> Result<Answer, Errno> {
    outcome.result.map_err(|refusal| match refusal {
        Refusal::Errno(errno) => errno,
        _ => Errno::Io,
    })
}
