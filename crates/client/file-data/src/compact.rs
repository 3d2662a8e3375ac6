//! Which bytes of a scattered segment to write again, so that it has fewer extents and keeps
//! fewer overwritten bytes on disk.
//!
//! A compacted segment has at most two extents for each [`LARGE_BYTES`] of data, and one for each
//! hole. Holes stay holes, unless the segment is riddled with tiny ones. An append-only file is
//! never rewritten as a whole: each byte moves a few times, then lies in a large extent for good.

use std::collections::BTreeSet;

use bytes::Bytes;
use shoal_proto::Errno;
use shoal_proto::data::{Extent, INLINE_BYTES, Layout, ObjectId, SEGMENT_BYTES, Source};
use shoal_proto::meta::{Commit, CommitMode, Scattered};
use shoal_proto::pool::{BytesByPool, PoolName};

use crate::batch::Batch;
use crate::place::Target;
use crate::segments::clip;
use crate::{Caching, Data, Link};

/// An extent of this size is left where it is.
const LARGE_BYTES: u64 = 256 << 10;
/// With more extents than this, a segment is on its way to being more than its shard will take.
const RIDDLED_EXTENTS: usize = 1 << 16;
/// What such a segment has its holes filled with, where that is long enough.
static ZEROS: [u8; 4096] = [0; _];
/// How often one copy is offered to a segment that keeps changing.
const MOST_OFFERS: usize = 50;
/// The most extents that one commit replaces. A shard takes so many even into its fullest segment.
const MOST_REPLACED: usize = 8192;
/// How often a part of a segment is copied again because it has changed under the copy.
const MOST_RECOPIES: usize = 2;

/// What came of replacing a part of a segment.
#[derive(Default)]
struct Replaced {
    bytes: u64,
    /// Some bytes were left alone, since a writer or another compaction had replaced them.
    is_spoiled: bool,
    /// The offset of the next part.
    next: Option<u64>,
}

impl Data {
    /// Compacts a segment, unless it changes meanwhile. This gives up no earlier objects of the
    /// file, so it may run beside writes that have some yet to commit. Nor does it give up its own:
    /// the caller must [`abandon`](Self::abandon) what it may have stored in vain.
    pub async fn compact(&self, link: &impl Link, due: &Scattered) -> Result<(), Errno> {
        loop {
            let epoch = self.0.objects.map().epoch;
            let Some(batch) = self.rewrite(link, due, u64::MAX).await? else { return Ok(()) };
            match link
                .commit(Commit { abandon_below: 0, ..batch.finish(link.called()).await? })
                .await
            {
                Ok(_) | Err(Errno::WouldBlock) => return Ok(()),
                // An audit has barred it, and a write may be waiting for the room.
                Err(Errno::Stale) if self.0.objects.gets_map_after(epoch).await => {}
                Err(errno) => return Err(errno),
            }
        }
    }

    /// Writes again what a file has in these objects, into `pool`. The session must have no other writes to the file.
    pub async fn replace(
        &self,
        link: &impl Link,
        ids: &BTreeSet<ObjectId>,
        pool: PoolName,
    ) -> Result<(), Errno> {
        let is_old = |extent: &Extent| extent.object_id().is_some_and(|id| ids.contains(&id));
        let replaced = async {
            let mut first = 0;
            loop {
                let page = link.segments(first, u32::MAX).await?;
                for segment in &page.segments {
                    if segment.extents.iter().any(is_old) {
                        self.replace_in(link, segment.index, pool, is_old).await?;
                    }
                }
                first = page.next;
                if first.saturating_mul(SEGMENT_BYTES) >= page.attr.size {
                    return Ok(());
                }
            }
        };
        let replaced = replaced.await;
        self.abandon(link, self.next_serial()).await;
        replaced
    }

    /// Returns how many bytes of the segment it has replaced.
    pub(crate) async fn replace_in(
        &self,
        link: &impl Link,
        index: u64,
        pool: PoolName,
        is_old: impl Fn(&Extent) -> bool,
    ) -> Result<u64, Errno> {
        let (mut bytes, mut from, mut recopies) = (0, Some(0), 0..MOST_RECOPIES);
        while let Some(start) = from {
            let is_due = |extent: &Extent| extent.end() > start && is_old(extent);
            let replaced = self.replace_part(link, index, pool, is_due).await?;
            bytes += replaced.bytes;
            if !replaced.is_spoiled || recopies.next().is_none() {
                (from, recopies) = (replaced.next, 0..MOST_RECOPIES);
            }
        }
        Ok(bytes)
    }

    /// A busy segment changes during every copy. So a copy that is refused is offered again, without
    /// the bytes that no longer lie where they were read.
    async fn replace_part(
        &self,
        link: &impl Link,
        index: u64,
        pool: PoolName,
        is_old: impl Fn(&Extent) -> bool,
    ) -> Result<Replaced, Errno> {
        let (mut read, mut next) = (Vec::new(), None);
        let choose = |extents: &[Extent]| {
            let mut old = extents.iter().filter(|it| is_old(it));
            read.extend(old.by_ref().take(MOST_REPLACED).cloned());
            next = old.next().map(|extent| extent.offset);
            read.clone()
        };
        let target = Some(Target::Only(pool));
        let Some(batch) = self.rewrite_chosen(link, index, u64::MAX, target, choose).await? else {
            return Ok(Replaced::default());
        };
        let mut commit =
            Commit { abandon_below: 0, min_size: 0, ..batch.finish(link.called()).await? };
        commit.extents.sort_unstable_by_key(|extent| extent.offset);
        let range = |extent: &Extent| extent.offset..extent.end();
        for _ in 0..MOST_OFFERS {
            match link.commit(commit.clone()).await {
                Err(Errno::WouldBlock) => {}
                committed => {
                    let sum = |extents: &[Extent]| extents.iter().map(Extent::bytes).sum();
                    let bytes = committed.map(|_| sum(&commit.extents))?;
                    return Ok(Replaced { bytes, is_spoiled: bytes < sum(&read), next });
                }
            }
            let page = link.segments(index, 1).await?;
            let Some(now) = page.segments.iter().find(|it| it.index == index) else {
                return Ok(Replaced::default());
            };
            let same = now.extents.iter().filter(|&it| clip(&read, &range(it)).eq([it.clone()]));
            commit.extents =
                same.flat_map(|it| clip(&commit.extents, &range(it)).collect::<Vec<_>>()).collect();
            if let CommitMode::Compact { version, .. } | CommitMode::CompactSince { version, .. } =
                &mut commit.mode
            {
                *version = now.version;
            }
        }
        Err(Errno::WouldBlock)
    }

    /// The writes that would compact a segment, if that is worth it. It is not if the segment has
    /// changed since the file's `version`: others are writing there, and would spoil the attempt.
    pub(crate) async fn rewrite(
        &self,
        link: &impl Link,
        due: &Scattered,
        version: u64,
    ) -> Result<Option<Batch>, Errno> {
        let choose = |extents: &[Extent]| worth_rewriting(extents, &due.thin);
        self.rewrite_chosen(link, due.segment, version, None, choose).await
    }

    pub(crate) async fn rewrite_chosen(
        &self,
        link: &impl Link,
        index: u64,
        version: u64,
        target: Option<Target>,
        choose: impl FnOnce(&[Extent]) -> Vec<Extent>,
    ) -> Result<Option<Batch>, Errno> {
        let page = link.segments(index, 1).await?;
        let Some(segment) = page.segments.first().filter(|found| found.index == index) else {
            return Ok(None);
        };
        let chosen = choose(&segment.extents);
        if chosen.is_empty() || segment.version > version {
            return Ok(None);
        }
        let epoch = self.0.objects.map().epoch;
        let mode = CommitMode::CompactSince { segment: index, version: segment.version, epoch };
        let target = target.or_else(|| self.keep_in_place(page.attr.layout, &chosen));
        self.copy(link, page.attr.layout, target, mode, &chosen).await.map(Some)
    }

    /// The pool that has most of these bytes, unless they lie where the layout puts them. A compaction
    /// would otherwise undo a migration.
    fn keep_in_place(&self, layout: Layout, extents: &[Extent]) -> Option<Target> {
        let (map, mut sums) = (self.0.objects.map(), BytesByPool::new());
        let pools = self.0.objects.pools(&map);
        let has_moved = |extent: &Extent| {
            let meant = pools.resolve(layout.pool_at(extent.offset)).name;
            map.groups.pool_of_extent(extent).is_some_and(|pool| pool != meant)
        };
        map.groups.count_by_pool(extents, &mut sums);
        let (most, _) = sums.into_iter().max_by_key(|&(_, bytes)| bytes)?;
        extents.iter().any(has_moved).then_some(Target::Prefer(most))
    }

    /// A new batch with the bytes of these extents.
    pub(crate) async fn copy(
        &self,
        link: &impl Link,
        layout: Layout,
        target: Option<Target>,
        mode: CommitMode,
        extents: &[Extent],
    ) -> Result<Batch, Errno> {
        let batch = Batch::new(self, link.capability(), layout, target, mode);
        for (offset, bytes) in
            self.0.reader.fetch(link.capability(), Caching::Direct, extents).await?
        {
            // The batch keeps a failure, and `finish` reports it.
            let _ = batch.write(offset, &bytes, link.called()).await;
        }
        Ok(batch)
    }
}

/// The extents to rewrite, in order: small ones, and what is left of the `thin` objects.
fn worth_rewriting(extents: &[Extent], thin: &[ObjectId]) -> Vec<Extent> {
    let is_thin = |extent: &&Extent| extent.object_id().is_some_and(|id| thin.contains(&id));
    let is_riddled = extents.len() > RIDDLED_EXTENTS;
    let mut chosen =
        if is_riddled { small_runs(&without_tiny_holes(extents)) } else { small_runs(extents) };
    chosen.extend(extents.iter().filter(is_thin).cloned());
    chosen.sort_unstable_by_key(|extent| extent.offset);
    chosen.dedup();
    chosen
}

fn without_tiny_holes(extents: &[Extent]) -> Vec<Extent> {
    let mut filled: Vec<Extent> = Vec::with_capacity(2 * extents.len());
    for extent in extents {
        let offset = filled.last().map_or(extent.offset, Extent::end);
        let zeros = ZEROS.get(..(extent.offset - offset) as usize).filter(|it| !it.is_empty());
        let source = zeros.map(|zeros| Source::Inline(Bytes::from_static(zeros)));
        filled.extend(source.map(|source| Extent { offset, source }));
        filled.push(extent.clone());
    }
    filled
}

/// The runs of small neighbours among a segment's extents. Empty if rewriting them would gain
/// little: another client was quicker, or there are many holes, which other writers may yet fill.
fn small_runs(extents: &[Extent]) -> Vec<Extent> {
    let is_small = |extent: &Extent| extent.bytes() < LARGE_BYTES;
    let runs: Vec<_> = extents
        .chunk_by(|left, right| is_small(left) && is_small(right) && left.end() == right.offset)
        .filter(|run| run.len() > 1 || run[0].is_inline())
        .collect();

    let saved: usize = runs.iter().map(|run| run.len() - 1).sum();
    let inline: u64 = extents.iter().filter(|extent| extent.is_inline()).map(Extent::bytes).sum();
    let pays = saved >= (extents.len() * 4 / 5).max(64) || inline > 2 * INLINE_BYTES;
    if pays { runs.concat() } else { Vec::new() }
}
