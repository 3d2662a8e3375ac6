//! Brings a file's committed bytes into a mirror, where programs read them by themselves.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use shoal_mirror::{Mirror, PAGE_BYTES, region_around};
use shoal_proto::data::MAX_FRAGMENT_BYTES;
use tokio::time::timeout;

use super::{FileData, Link, Unflushed, Withdrawal};
use crate::Caching;
use crate::segments::clip;

/// A mirror takes the whole of each cached piece that is wanted, up to this far from the wanted bytes.
const REACH_BYTES: u64 = MAX_FRAGMENT_BYTES as u64;
/// A region of up to this size is mirrored whole.
const SMALL_BYTES: u64 = 128 << 10;
/// Bytes that take longer are left to a read, which knows what to do about them.
const PATIENCE: Duration = Duration::from_secs(1);

impl FileData {
    /// Calls `withdraw` before any write can be seen. Returns false if reads already show more than `version`.
    pub fn lend_until_written(&self, version: u64, withdraw: Withdrawal) -> bool {
        let mut state = self.state.lock();
        state.loan = Some(withdraw);
        matches!(state.unflushed, Unflushed::None) && state.committed.attr.version == version
    }

    /// A mirror of `version` that has the `wanted` bytes, as far as they lie in the region of the first.
    pub async fn mirror(
        &self,
        link: &impl Link,
        version: u64,
        wanted: Range<u64>,
    ) -> Option<Arc<Mirror>> {
        let size = || {
            let attr = &self.state.lock().committed.attr;
            (attr.version == version).then_some(attr.size)
        };
        let (reader, region) = (&self.data.0.reader, region_around(wanted.start, size()?));
        let widen = |range: &Range<u64>, by: u64| {
            let end = (range.end.min(region.end) + by).next_multiple_of(PAGE_BYTES);
            (range.start.saturating_sub(by) / PAGE_BYTES * PAGE_BYTES).max(region.start)
                ..end.min(region.end)
        };
        (region.contains(&wanted.start) && !wanted.is_empty()).then_some(())?;
        let first = wanted.start;
        let wanted = first..wanted.end.min(first + REACH_BYTES);
        let wanted = if region.end - region.start <= SMALL_BYTES {
            region.clone()
        } else {
            widen(&wanted, 0)
        };
        let mirror = reader.open_mirror(self.file, version, &region)?;
        if mirror.hold(wanted.clone()).is_some() {
            return Some(mirror);
        }
        let fill = async {
            let (_, extents) = self.committed(link, &widen(&wanted, REACH_BYTES)).await.ok()?;
            // Versions only rise, so the extents are of ours.
            size()?;
            let span = widen(&reader.pieces_around(self.file, &wanted, &extents), 0);
            let extents = Vec::from_iter(clip(&extents, &span));
            // A stride shows only in the offsets that the program has asked for.
            self.read_ahead(link, Caching::Cached, &(first..span.end)).await;
            let bytes =
                reader.gather(link.capability(), Caching::Cached, &span, &extents).await.ok()?;
            let _until_the_cache_holds_them = mirror.fill(span.start, &bytes)?;
            reader.move_to_mirror(self.file, &mirror, span, &extents);
            Some(())
        };
        timeout(PATIENCE, fill).await.ok()?.and(Some(mirror))
    }
}
