//! Fills an index with fragments that have no bytes, to measure a store that no disk at hand holds.

use std::io;
use std::sync::Arc;

use shoal_proto::object::Part;

use super::Store;
use super::index::{Entry, Freed, Stored};
use super::segment::{Record, SEGMENT_BYTES, SegmentId};
use crate::disk::Disk;

/// The tables in between would only cost time.
const CHANGES_PER_TABLE: usize = 1 << 21;

/// Leaves on an empty disk the index and the names of segments that these puts would. The last
/// `in_journal` of them are not yet in the table.
pub async fn fill(
    disk: Arc<dyn Disk>,
    parts: impl ExactSizeIterator<Item = Part>,
    in_journal: usize,
    mut create_empty: impl FnMut(&str) -> io::Result<()>,
) -> io::Result<()> {
    let (store, _) = Store::open(disk, None).await?;
    let in_table = parts.len() - in_journal;
    let (mut segment, mut offset) = (SegmentId { number: 0, salt: u64::MAX }, SEGMENT_BYTES);
    for (count, part) in parts.enumerate() {
        if count == in_table || (count < in_table && count.is_multiple_of(CHANGES_PER_TABLE)) {
            store.catalog.compact().await?;
        }
        let (mut index, mut freed) = (store.index(), Freed::default());
        if offset >= SEGMENT_BYTES {
            index.close(segment);
            (segment.number, offset) = (segment.number + 1, 0);
            create_empty(&segment.to_string())?;
        }
        index.pin(segment);
        index.insert(
            &Stored::new(),
            Entry { segment, record: Record { part, offset } },
            &mut freed,
        );
        index.unpin(segment, &mut freed);
        offset += Record::bytes(&part);
    }
    store.index().close(segment);
    store.catalog.commit().await
}
