//! Runs scans for `shoal du`, `find`, `rm` and `purge`, with their callers' rights.

use bytes::Bytes;
use futures_util::stream::{self, BoxStream, Stream, StreamExt};
use shoal_client::ListingMemory;
use shoal_proto::Errno;
use shoal_scan::Scan;
use shoal_scan::ioctl::{READ_BYTES, frame_into};
use tokio::sync::mpsc;

/// What a scan is charged for the pages on their way, beside the directories that it has yet to read.
const ROUND_BYTES: usize = 16 << 20;
/// How many runs of pages a scan may be ahead of its reader.
const RUNS_AHEAD: usize = 8;

/// A scan's framed pages. It ends when this is dropped.
pub struct Feed {
    runs: BoxStream<'static, Result<Bytes, Errno>>,
    unread: Bytes,
}

/// Takes the runs of a [`Feed`].
type Reader = mpsc::Sender<Result<Bytes, Errno>>;

async fn feed(
    mut scan: Scan,
    memory: &ListingMemory,
    reader: &Reader,
    knows_level_6: bool,
) -> Result<(), Errno> {
    loop {
        let (_charge, mut run) = (memory.charge(ROUND_BYTES + scan.unread_bytes())?, Vec::new());
        while run.len() < READ_BYTES
            && let Some(mut page) = scan.next().await
        {
            if !knows_level_6 {
                page.cut_to_level_5();
            }
            frame_into(&page, &mut run);
        }
        if run.is_empty() || reader.send(Ok(run.into())).await.is_err() {
            return Ok(());
        }
    }
}

impl Feed {
    /// A caller who has no memory for a scan can still go through the kernel.
    pub fn start(scan: Scan, memory: ListingMemory, knows_level_6: bool) -> Result<Self, Errno> {
        memory.charge(ROUND_BYTES)?;
        let (reader, mut runs) = mpsc::channel(RUNS_AHEAD);
        tokio::spawn(async move {
            if let Err(errno) = feed(scan, &memory, &reader, knows_level_6).await {
                let _unless_closed = reader.send(Err(errno)).await;
            }
        });
        Ok(Self::of(stream::poll_fn(move |cx| runs.poll_recv(cx))))
    }

    /// None of the `runs` may be empty.
    pub fn of(runs: impl Stream<Item = Result<Bytes, Errno>> + Send + 'static) -> Self {
        Self { runs: runs.fuse().boxed(), unread: Bytes::new() }
    }

    /// Empty at the end.
    pub async fn read(&mut self) -> Result<Bytes, Errno> {
        if self.unread.is_empty() {
            self.unread = self.runs.next().await.transpose()?.unwrap_or_default();
        }
        Ok(self.unread.split_to(self.unread.len().min(READ_BYTES)))
    }
}
