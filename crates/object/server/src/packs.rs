//! Gives back the space of packs, whose files lie on many shards.
//!
//! A pack is dead once every member is, which is never undone. A holder stops asking when it has
//! found one member live, since that one's sweep will bring the pack into doubt again.
//!
//! The holder of the first fragment is the pack's *keeper*, and asks about all members. When most of
//! the bytes are dead it has the rest written again elsewhere, as any client would compact a file.

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use shoal_file_data::{Data, FileData, Link, SegmentPage, Settings};
use shoal_proto::data::{Member, ObjectId, Verdict};
use shoal_proto::lock::FencingToken;
use shoal_proto::meta::{Answer, Change, Commit, Committed, Query, Refusal};
use shoal_proto::object::{Cursor, Part};
use shoal_proto::{Caller, Capability, Errno, HashMap, Rights, mark};
use shoal_session::{Outcome, Session};
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout};

use crate::collect::{TIMEOUT, judge};
use crate::server::Server;

const READS_AT_ONCE: usize = 4;
const EVACUATIONS_AT_ONCE: usize = 16;

pub struct Packs<'a> {
    server: &'a Server,
    session: &'a Session,
    data: Data,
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

    /// The live shares, if most of the pack is dead.
    fn survivors(&self, said: &Verdicts) -> Vec<ObjectId> {
        let is = |verdict, share| said.get(&share) == Some(&verdict);
        let dead = self.members.iter().filter(|member| is(Verdict::Dead, self.share(member)));
        let dead_bytes: u64 = dead.map(|member| u64::from(member.len)).sum();
        let is_sparse = 2 * dead_bytes > self.part.object.len.into();
        self.shares().filter(|&share| is_sparse && is(Verdict::Live, share)).collect()
    }
}

impl<'a> Packs<'a> {
    pub fn new(server: &'a Server, session: &'a Session) -> Self {
        let data = Data::new(session.clone(), Settings::default(), Handle::current());
        Self { server, session, data }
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
                let is_done = self.evacuate(pack.survivors(&said), deadline).await;
                verdict = verdict.filter(|_| is_done && !pack.is_undecided(&said));
            }
            (pack.part.into(), verdict)
        };
        let settled = stream::iter(packs).map(settle).buffer_unordered(EVACUATIONS_AT_ONCE);
        let unread = unread.into_iter().map(|part| (part.into(), None));
        settled.chain(stream::iter(unread)).collect().await
    }

    /// The verdicts on packs that need not be here.
    pub async fn judge(&self, parts: Vec<Part>) -> Vec<(Part, Option<Verdict>)> {
        let (packs, _) = self.manifests(parts).await;
        let said = judge(self.session, packs.iter().flat_map(Pack::shares)).await;
        packs.iter().map(|pack| (pack.part, pack.verdict(&said))).collect()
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

    /// Whether the files no longer need these shares, or soon will not.
    async fn evacuate(&self, shares: Vec<ObjectId>, deadline: Instant) -> bool {
        if Instant::now() > deadline {
            return shares.is_empty();
        }
        let moved = join_all(shares.into_iter().map(async |share| {
            let moved = self.move_out(share).await;
            moved.inspect_err(|errno| tracing::debug!(?share, %errno, "a share stays for now"))
        }));
        moved.await.iter().all(Result::is_ok)
    }

    /// The server seals its own capability. Were it to open the file, it would be at the mercy of the
    /// file's mode wherever root is squashed.
    async fn move_out(&self, share: ObjectId) -> Result<(), Errno> {
        let capability = self.server.key.issue(self.session.id(), share.file, Rights::WRITE);
        let link = Survivor { session: self.session, capability };
        let attr = link.segments(0, 0).await?.attr;
        // A file without a name goes by itself.
        if attr.links > 0 {
            FileData::new(&self.data, &attr, None).move_out_of(&link, share).await?;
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

    async fn commit(&self, commit: Commit) -> Result<Committed, Errno> {
        let Self { session, capability } = *self;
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
