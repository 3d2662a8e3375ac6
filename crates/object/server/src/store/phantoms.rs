//! Fills an index with fragments that have no bytes, to measure a store that no disk at hand holds.

use std::io;
use std::sync::Arc;

use shoal_proto::object::Part;

use super::Store;
use super::index::{Entry, Freed, Stored};
use super::log_file::{LOG_FILE_BYTES, LogFileId, Record};
use crate::disk::Disk;

/// The tables in between would only cost time.
const CHANGES_PER_TABLE: usize = 1 << 21;

/// Leaves on an empty disk the index and the names of log files that these puts would. The last
/// `in_journal` of them are not yet in the table.
pub async fn fill(
    disk: Arc<dyn Disk>,
    parts: impl ExactSizeIterator<Item = Part>,
    in_journal: usize,
    mut create_empty: impl FnMut(&str) -> io::Result<()>,
) -> io::Result<()> {
    let (store, _) = Store::open(disk, None).await?;
    let in_table = parts.len() - in_journal;
    let (mut log_file, mut offset) = (LogFileId { number: 0, salt: u64::MAX }, LOG_FILE_BYTES);
    for (count, part) in parts.enumerate() {
        if count == in_table || (count < in_table && count.is_multiple_of(CHANGES_PER_TABLE)) {
            store.catalog.compact().await?;
        }
        let (mut index, mut freed) = (store.index(), Freed::default());
        if offset >= LOG_FILE_BYTES {
            index.close(log_file);
            (log_file.number, offset) = (log_file.number + 1, 0);
            create_empty(&log_file.to_string())?;
        }
        index.pin(log_file);
        index.insert(
            &Stored::new(),
            Entry { log_file, record: Record { part, offset } },
            &mut freed,
        );
        index.unpin(log_file, &mut freed);
        offset += Record::bytes(&part);
    }
    store.index().close(log_file);
    store.catalog.commit().await
}
