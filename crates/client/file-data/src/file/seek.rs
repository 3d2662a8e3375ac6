//! Finds holes, and what lies between them, from the extents alone.

use shoal_proto::Errno;
use shoal_proto::data::{Extent, SEGMENT_BYTES};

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
        let page = link.segments(segment, u32::MAX).await?;
        let committed =
            page.segments.first().map_or(page.next, |first| first.index) * SEGMENT_BYTES;
        let unflushed = self.clean_around(&(start..start + 1)).map_or(start, |clean| clean.end);
        Ok(committed.min(unflushed))
    }
}
