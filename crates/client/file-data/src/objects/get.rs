//! Fetching bytes of an object, from the fragments that hold them or else from any others.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use shoal_erasure::{Failure, Read};
use shoal_proto::data::{Fragment, Object};
use shoal_proto::map::ClusterMap;
use shoal_proto::object::{Part, Refusal, Request};
use shoal_proto::timeouts::READ_TIMEOUT;
use shoal_proto::{Capability, Errno, NodeId, mark};
use tokio::time::{Instant, timeout};

use super::{BACKOFF, Effort, GLANCE, Objects};
use crate::health::Condition;

/// A reader goes around one slow lender by parity, as around a slow owner. This is for when more are silent.
const LENDER_PATIENCE: Duration = Duration::from_secs(3);

/// The same blocks of some neighbouring data fragments. Whatever their number, any `needed`
/// fragments give them all, so a whole object costs no more to read with a server down.
struct Row {
    object: Object,
    wanted: Range<u8>,
    blocks: Range<u32>,
}

/// How far the fetching of one fragment's blocks has got.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Progress {
    Unasked,
    Asked(Instant),
    /// Asked, but others are asked in its stead.
    Overdue,
    Got(Bytes),
    /// Its owner could not say. It is worth asking again later.
    Unknown,
    /// Its owner says that it is missing, or it failed its checksums.
    Bad,
}

impl Objects {
    /// The bytes in `range` of `object`, checked against their writer's checksums: a piece for each
    /// data fragment that it touches. The range must lie in a well formed object. Its time counts from when it was `called` for.
    pub async fn get(
        self: &Arc<Self>,
        capability: Capability,
        object: Object,
        range: Range<u32>,
        called: Instant,
    ) -> Result<Vec<Bytes>, Errno> {
        let rows = Row::covering(object.stored(), &range);
        let fetched =
            try_join_all(rows.iter().map(|row| self.get_row(capability, row, called))).await?;
        let pieces = rows.iter().zip(fetched).flat_map(|(row, pieces)| {
            let start = |index| u32::from(index) * object.piece_bytes();
            let spans =
                row.wanted.clone().map(move |it| start(it) + row.first_byte()..start(it + 1));
            spans.zip(pieces)
        });
        let clip = |(span, piece): (Range<u32>, Bytes)| {
            let within = |at: u32| (at.saturating_sub(span.start) as usize).min(piece.len());
            piece.slice(within(range.start)..within(range.end.min(span.end)))
        };
        Ok(pieces.map(clip).collect())
    }

    async fn get_row(
        self: &Arc<Self>,
        capability: Capability,
        row: &Row,
        called: Instant,
    ) -> Result<Vec<Bytes>, Errno> {
        let mut effort = Effort { called, began: called, outage: &self.reads };
        let mut backoff = BACKOFF;
        let mut progress = vec![Progress::Unasked; row.object.placement.fragments().into()];
        loop {
            let credit = effort.await_credit(&*self.cluster, row.bytes(), READ_TIMEOUT).await;
            let map = self.map();
            self.ask_around(&map, capability, row, &mut progress).await?;
            drop(credit);
            let pieces = row.solve(&progress);
            let hope = progress.iter().filter(|progress| **progress != Progress::Bad).count();
            let is_too_late =
                || effort.fail(self.has_seen_an_outage(), READ_TIMEOUT) || self.cluster.has_ended();
            if pieces.is_some() {
                effort.succeed();
            }
            if pieces.is_some() || hope < row.needed() || is_too_late() {
                self.report_bad(&map, capability, row, &progress);
                return pieces.ok_or(Errno::Io).inspect_err(|_| {
                    tracing::warn!(object = ?row.object, "too few good fragments can be read");
                });
            }
            self.await_change(&map, &mut backoff).await;
            for unknown in progress.iter_mut().filter(|progress| **progress == Progress::Unknown) {
                *unknown = Progress::Unasked;
            }
        }
    }

    /// Asks for fragments until the row can be solved, or all have answered.
    async fn ask_around(
        &self,
        map: &ClusterMap,
        capability: Capability,
        row: &Row,
        progress: &mut [Progress],
    ) -> Result<(), Errno> {
        let mut asked = FuturesUnordered::new();
        while !row.is_met(|index| matches!(progress[index], Progress::Got(_))) {
            for index in self.next_to_ask(map, row, progress) {
                progress[index] = Progress::Asked(Instant::now());
                asked
                    .push(async move { (index, self.get_part(map, capability, row, index).await) });
            }
            match timeout(GLANCE, asked.next()).await {
                Ok(Some((index, outcome))) => progress[index] = outcome?,
                Ok(None) => break,
                Err(_) => {}
            }
        }
        Ok(())
    }

    /// Gives up on slow servers, and picks the fewest further fragments that would do.
    fn next_to_ask(&self, map: &ClusterMap, row: &Row, progress: &mut [Progress]) -> Vec<usize> {
        let (mut health, now) = (self.health.lock(), Instant::now());
        let first_holder = |index| map.groups.holders(row.part(index)).next();
        for (index, progress) in progress.iter_mut().enumerate() {
            if let (Progress::Asked(since), Some(server)) = (&*progress, first_holder(index))
                && health.finds_slow(map, server, *since, now)
            {
                *progress = Progress::Overdue;
            }
        }
        let is_coming = |index| matches!(progress[index], Progress::Asked(_) | Progress::Got(_));
        if row.is_met(is_coming) {
            return Vec::new();
        }
        let condition = |index| {
            first_holder(index).map_or(Condition::Down, |server| health.condition(map, server, now))
        };
        let mut unasked: Vec<_> =
            (0..progress.len()).filter(|&index| progress[index] == Progress::Unasked).collect();
        let is_fit = |index| unasked.contains(&index) && condition(index) < Condition::Doubtful;
        if row.needed() > 1 && row.wanted().all(|index| is_coming(index) || is_fit(index)) {
            unasked.retain(|index| row.wanted().contains(index));
        } else {
            // Among fit servers data comes before parity, which leaves the least to decode.
            let is_parity = |index| row.needed() > 1 && index >= row.needed();
            unasked.sort_by_key(|&index| {
                (condition(index) >= Condition::Doubtful, is_parity(index), condition(index))
            });
            let coming = (0..progress.len()).filter(|&index| is_coming(index)).count();
            unasked.truncate(row.needed() - coming);
        }
        unasked
    }

    async fn get_part(
        &self,
        map: &ClusterMap,
        capability: Capability,
        row: &Row,
        index: usize,
    ) -> Result<Progress, Errno> {
        let part = row.part(index);
        let mut verdict = None;
        // One that is down may keep its caller waiting, so it comes last.
        let (up, down): (Vec<_>, Vec<_>) = map.groups.holders(part).partition(|&it| map.is_up(it));
        for server in up.into_iter().chain(down) {
            let progress = match self.get_from(map, server, capability, part, &row.blocks).await {
                Ok(fragment) => return Ok(Progress::Got(fragment.bytes)),
                Err(Failure::Refused(Refusal::Missing | Refusal::Corrupt)) => Progress::Bad,
                Err(Failure::Refused(Refusal::Denied)) => return Err(Errno::Io),
                _ => Progress::Unknown,
            };
            // One holder that may yet have it is reason enough to ask again.
            verdict = verdict.filter(|verdict| *verdict == Progress::Unknown).or(Some(progress));
        }
        Ok(verdict.unwrap_or(Progress::Unknown))
    }

    /// Asks a holder, or else the lender that it names. Only the holder's own word counts against a fragment.
    async fn get_from(
        &self,
        map: &ClusterMap,
        holder: NodeId,
        capability: Capability,
        part: Part,
        blocks: &Range<u32>,
    ) -> Result<Fragment, Failure> {
        let (capability, len) = (Some(capability), part.object.block_bytes(blocks).len() as u64);
        let at = |server| self.servers.at(map, server);
        let lender = match self
            .call(holder, len, || at(holder).read(capability, part, blocks.clone()))
            .await?
        {
            Read::Blocks(fragment) => return Ok(fragment),
            Read::Referral(lender) => lender,
        };
        if self.health.lock().condition(map, lender, Instant::now()) < Condition::Doubtful {
            let borrow =
                self.call(lender, len, || at(lender).borrow(capability, part, blocks.clone()));
            if let Ok(Ok(fragment)) = timeout(LENDER_PATIENCE, Box::pin(borrow)).await {
                return Ok(fragment);
            }
        }
        mark!("a reader went back to the owner of a hot fragment");
        Box::pin(self.call(holder, len, || at(holder).get(capability, part, blocks.clone()))).await
    }

    /// Has the owners of bad fragments mend them. A report that is lost is made up for by scrub.
    fn report_bad(
        self: &Arc<Self>,
        map: &Arc<ClusterMap>,
        capability: Capability,
        row: &Row,
        progress: &[Progress],
    ) {
        for index in (0..progress.len()).filter(|&index| progress[index] == Progress::Bad) {
            let (objects, map, part) = (self.clone(), map.clone(), row.part(index));
            let Some(owner) = map.groups.holders(part).next() else { continue };
            let mend = Request::Mend { capability: Some(capability), parts: vec![part] };
            tokio::spawn(async move { objects.servers.at(&map, owner).tell(&mend).await });
        }
    }
}

impl Row {
    /// At most three rows: the end of a fragment, whole fragments, and the start of one.
    fn covering(object: Object, range: &Range<u32>) -> Vec<Self> {
        let (len, block) = (object.piece_bytes(), object.block_len());
        let mut rows: Vec<Self> = Vec::new();
        for index in (range.start / len) as u8..range.end.div_ceil(len) as u8 {
            let start = u32::from(index) * len;
            let (from, to) = (range.start.saturating_sub(start), len.min(range.end - start));
            // The last fragment's padding is worth fetching, to keep a whole object in one row.
            let to = if range.end == object.len { len } else { to };
            let blocks = from / block..to.div_ceil(block);
            match rows.last_mut() {
                Some(row) if row.blocks == blocks => row.wanted.end = index + 1,
                _ => rows.push(Self { object, wanted: index..index + 1, blocks }),
            }
        }
        rows
    }

    /// About how many bytes it takes to fetch.
    fn bytes(&self) -> u64 {
        let bytes = self.wanted.len() as u64 * self.object.block_bytes(&self.blocks).len() as u64;
        bytes.min(self.object.len.into())
    }

    fn first_byte(&self) -> u32 {
        self.blocks.start * self.object.block_len()
    }

    fn needed(&self) -> usize {
        self.object.placement.needed.into()
    }

    fn wanted(&self) -> Range<usize> {
        self.wanted.start.into()..self.wanted.end.into()
    }

    fn part(&self, index: usize) -> Part {
        Part { object: self.object, index: index as u8 }
    }

    /// Whether the fragments for which `has` holds would solve this row.
    fn is_met(&self, has: impl Fn(usize) -> bool) -> bool {
        let all = 0..usize::from(self.object.placement.fragments());
        self.wanted().all(&has) || all.filter(|&index| has(index)).count() >= self.needed()
    }

    fn solve(&self, progress: &[Progress]) -> Option<Vec<Bytes>> {
        let got: BTreeMap<u8, Bytes> = (0..)
            .zip(progress)
            .filter_map(|(index, progress)| match progress {
                Progress::Got(bytes) => Some((index, bytes.clone())),
                _ => None,
            })
            .collect();
        let direct: Option<_> = self.wanted.clone().map(|index| got.get(&index).cloned()).collect();
        direct.or_else(|| {
            let enough = got.len() >= self.needed();
            let restore = |index| shoal_erasure::restore(&self.object, index, &got);
            enough.then(|| self.wanted.clone().map(restore).collect())
        })
    }
}
