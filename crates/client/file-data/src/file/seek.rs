//! Finds holes, and what lies between them, from the extents alone.

use shoal_proto::Errno;
use shoal_proto::data::{Extent, MAX_FILE_BYTES, SEGMENT_BYTES};

use super::{FileData, Link};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sought {
    Data,
    /// The end of the file counts as one.
    Hole,
}

impl FileData {
    /// The first such offset from `from` on. `None` if the file ends before.
    pub async fn seek(
        &self,
        link: &impl Link,
        from: u64,
        sought: Sought,
    ) -> Result<Option<u64>, Errno> {
        let mut offset = from;
        loop {
            let segment = offset / SEGMENT_BYTES;
            let (within, extents) = self.view(link, offset..(segment + 1) * SEGMENT_BYTES).await?;
            if within.is_empty() {
                return Ok((sought == Sought::Hole && offset > from).then_some(offset));
            }
            match (sought, extents.first()) {
                (Sought::Data, Some(first)) => return Ok(Some(first.offset)),
                (Sought::Data, None) => offset = self.skip_holes(link, segment + 1).await?,
                (Sought::Hole, _) => {
                    let adjoin =
                        |end, next: &Extent| if next.offset == end { next.end() } else { end };
                    offset = extents.iter().fold(offset, adjoin);
                    if offset < within.end {
                        return Ok(Some(offset));
                    }
                }
            }
        }
    }

    /// An offset, from the start of `segment` on, before which there are only holes. One request
    /// passes over up to 128 PiB of them.
    async fn skip_holes(&self, link: &impl Link, segment: u64) -> Result<u64, Errno> {
        let (_turn, start) = (self.turn.read().await, segment * SEGMENT_BYTES);
        if start >= self.size() {
            return Ok(start);
        }
        let (hole_end, written) = match self.state.lock().visible() {
            Some(batch) => batch.holes_from(start),
            None => (start, MAX_FILE_BYTES),
        };
        let page = link.segments(hole_end / SEGMENT_BYTES, u32::MAX).await?;
        let committed =
            page.segments.first().map_or(page.next, |first| first.index) * SEGMENT_BYTES;
        Ok(committed.max(hole_end).min(written))
    }
}
