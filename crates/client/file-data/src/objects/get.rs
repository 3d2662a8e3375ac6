//! Fetching bytes of an object, from the fragments that hold them or else from any others.

use std::collections::BTreeMap;
use std::mem::replace;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::{BoxFuture, try_join_all};
use futures_util::stream::FuturesUnordered;
use shoal_erasure::{Failure, Read};
use shoal_proto::data::Object;
use shoal_proto::map::ClusterMap;
use shoal_proto::object::{Part, Refusal, Request};
use shoal_proto::timeouts::READ_TIMEOUT;
use shoal_proto::{Capability, Errno, NodeId, mark};
use tokio::time::{Instant, timeout};

use super::{BACKOFF, Effort, GLANCE, Objects};
use crate::health::Condition;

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
    /// Its owner has named a lender, which is being asked.
    Referred(NodeId),
    /// The lender has failed or is slow, so the owner is to be asked again.
    Unlent,
    Got(Bytes),
    /// Its owner could not say. It is worth asking again later.
    Unknown,
    /// The same, but its owner has answered: it has yet to catch up, or its disk refuses one of the blocks.
    Unsure,
    /// Its owner says that it is missing.
    Missing,
    /// One of the blocks failed its checksum.
    Corrupt,
}

impl Progress {
    fn is_bad(&self) -> bool {
        matches!(self, Self::Missing | Self::Corrupt)
    }

    fn is_open(&self) -> bool {
        matches!(self, Self::Unknown | Self::Unsure)
    }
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
            if pieces.is_none() && row.may_be_met_in_halves(&progress) {
                self.report_bad(&map, capability, row, &progress);
                return self.get_halves(capability, row, called).await;
            }
            let hope = progress.iter().filter(|progress| !progress.is_bad()).count();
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
            for unknown in progress.iter_mut().filter(|progress| progress.is_open()) {
                *unknown = Progress::Unasked;
            }
        }
    }

    /// One after the other, so that a row which is lost costs few requests.
    fn get_halves<'a>(
        self: &'a Arc<Self>,
        capability: Capability,
        row: &'a Row,
        called: Instant,
    ) -> BoxFuture<'a, Result<Vec<Bytes>, Errno>> {
        Box::pin(async move {
            let Range { start, end } = row.blocks;
            let half = |blocks| Row { object: row.object, wanted: row.wanted.clone(), blocks };
            let first = self.get_row(capability, &half(start..start.midpoint(end)), called).await?;
            let second = self.get_row(capability, &half(start.midpoint(end)..end), called).await?;
            Ok(first.into_iter().zip(second).map(|(a, b)| [a, b].concat().into()).collect())
        })
    }

    /// Asks for fragments until the row can be solved, or all have answered.
    async fn ask_around(
        &self,
        map: &ClusterMap,
        capability: Capability,
        row: &Row,
        progress: &mut [Progress],
    ) -> Result<(), Errno> {
        let ask = |index, after| async move {
            let outcome = match after {
                Progress::Referred(lender) => {
                    Ok(Box::pin(self.borrow(map, capability, row, index, lender)).await)
                }
                _ => self.get_part(map, capability, row, index, after != Progress::Unlent).await,
            };
            (index, outcome)
        };
        let mut asked = FuturesUnordered::new();
        while !row.is_met(|index| matches!(progress[index], Progress::Got(_))) {
            for index in self.next_to_ask(map, row, progress) {
                asked.push(ask(
                    index,
                    replace(&mut progress[index], Progress::Asked(Instant::now())),
                ));
            }
            let (index, outcome) = match timeout(GLANCE, asked.next()).await {
                Ok(Some(answer)) => answer,
                Ok(None) => break,
                Err(_) => continue,
            };
            progress[index] = outcome?;
            match progress[index] {
                Progress::Referred(lender) => asked.push(ask(index, Progress::Referred(lender))),
                Progress::Unlent => {
                    mark!("a reader went back to the owner of a hot fragment");
                    asked.push(ask(
                        index,
                        replace(&mut progress[index], Progress::Asked(Instant::now())),
                    ));
                }
                _ => {}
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
        let is_coming = |index| {
            matches!(progress[index], Progress::Asked(_) | Progress::Referred(_) | Progress::Got(_))
        };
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
        takes_referrals: bool,
    ) -> Result<Progress, Errno> {
        let (part, capability) = (row.part(index), Some(capability));
        let mut verdict = None;
        // One that is down may keep its caller waiting, so it comes last.
        let (up, down): (Vec<_>, Vec<_>) = map.groups.holders(part).partition(|&it| map.is_up(it));
        for server in up.into_iter().chain(down) {
            let get = || async move {
                let (server, blocks) = (self.servers.at(map, server), row.blocks.clone());
                match takes_referrals {
                    true => server.read(capability, part, blocks).await,
                    false => server.get(capability, part, blocks).await.map(Read::Blocks),
                }
            };
            let progress = match self.call(server, row.part_bytes(), get).await {
                Ok(Read::Blocks(fragment)) => return Ok(Progress::Got(fragment.bytes)),
                Ok(Read::Referral(lender)) => return Ok(Progress::Referred(lender)),
                Err(Failure::Refused(Refusal::Missing)) => Progress::Missing,
                Err(Failure::Refused(Refusal::Corrupt)) => Progress::Corrupt,
                Err(Failure::Refused(Refusal::Unsure)) => Progress::Unsure,
                Err(Failure::Refused(Refusal::Denied)) => return Err(Errno::Io),
                _ => Progress::Unknown,
            };
            // One holder that may yet have it is reason enough to ask again, or for fewer blocks.
            verdict = Some(match (verdict, progress) {
                (None | Some(Progress::Missing), it) | (Some(it), Progress::Missing) => it,
                (Some(earlier), later) if earlier == later => later,
                _ => Progress::Unsure,
            });
        }
        Ok(verdict.unwrap_or(Progress::Unknown))
    }

    /// A lender is judged slow as any server is, by comparison with the others. After a fixed time, a crowd
    /// that is slow because it is a crowd would all go back to the owner.
    async fn borrow(
        &self,
        map: &ClusterMap,
        capability: Capability,
        row: &Row,
        index: usize,
        lender: NodeId,
    ) -> Progress {
        let asked = Instant::now();
        if self.health.lock().condition(map, lender, asked) >= Condition::Doubtful {
            return Progress::Unlent;
        }
        let borrow = || {
            self.servers.at(map, lender).borrow(
                Some(capability),
                row.part(index),
                row.blocks.clone(),
            )
        };
        let mut call = pin!(self.call(lender, row.part_bytes(), borrow));
        while !self.health.lock().finds_slow(map, lender, asked, Instant::now()) {
            if let Ok(outcome) = timeout(GLANCE, &mut call).await {
                return outcome.map_or(Progress::Unlent, |fragment| Progress::Got(fragment.bytes));
            }
        }
        Progress::Unlent
    }

    /// Has the owners of bad fragments mend them. A report that is lost is made up for by scrub.
    fn report_bad(
        self: &Arc<Self>,
        map: &Arc<ClusterMap>,
        capability: Capability,
        row: &Row,
        progress: &[Progress],
    ) {
        for index in (0..progress.len()).filter(|&index| progress[index].is_bad()) {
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
        (self.wanted.len() as u64 * self.part_bytes()).min(self.object.len.into())
    }

    fn part_bytes(&self) -> u64 {
        self.object.block_bytes(&self.blocks).len() as u64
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

    /// A fragment fails as a whole for one bad block, and other fragments may have theirs elsewhere.
    fn may_be_met_in_halves(&self, progress: &[Progress]) -> bool {
        let may_have_some = |index| {
            matches!(progress[index], Progress::Got(_) | Progress::Corrupt | Progress::Unsure)
        };
        self.blocks.len() > 1 && self.is_met(may_have_some)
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
