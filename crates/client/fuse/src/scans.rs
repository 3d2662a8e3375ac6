//! Runs scans for `shoal du`, `find`, `rm` and `purge`, with their callers' rights.

use bytes::Bytes;
use fuser::FileHandle;
use shoal_client::ListingMemory;
use shoal_proto::{Caller, Errno, codec};
use shoal_scan::Scan;
use shoal_scan::ioctl::{READ, READ_BYTES};
use tokio::sync::mpsc;

use crate::bypass::Confinement;
use crate::volume::Volume;

/// What a scan is charged for the pages on their way, beside the directories that it has yet to read.
const ROUND_BYTES: usize = 16 << 20;
/// How many runs of pages a scan may be ahead of its reader.
const RUNS_AHEAD: usize = 8;

/// A scan's framed pages. It ends when this is dropped.
pub struct Feed {
    runs: mpsc::Receiver<Result<Bytes, Errno>>,
    unread: Bytes,
}

impl Volume {
    /// Answers the requests of [`shoal_scan::ioctl`].
    pub async fn scan(
        &self,
        (caller, thread): (&Caller, u32),
        handle: FileHandle,
        request: u32,
        argument: &[u8],
    ) -> Result<Bytes, Errno> {
        let directory = self.directories.get(handle)?;
        let mut directory = directory.lock().await;
        if request == READ {
            return directory.scan.as_mut().ok_or(Errno::Invalid)?.read().await;
        }
        let options = codec::decode(argument).or(Err(Errno::Invalid))?;
        // A scan would show what other mounts cover.
        let (user, device) = (self.users.get(caller.uid), self.page_cache().device);
        let is_trusted = user.is_trusted;
        let mounts = user.run_blocking(move || Confinement::of(thread, is_trusted, device)).await;
        mounts.filter(|it| it.covered().is_empty()).ok_or(Errno::Unsupported)?;

        // A caller who has no room for a scan can still go through the kernel.
        user.listings.charge(ROUND_BYTES)?;
        let scan = Scan::new(self.client(), caller, directory.dir, options);
        let (sender, runs) = mpsc::channel(RUNS_AHEAD);
        let memory = user.listings.clone();
        tokio::spawn(async move {
            if let Err(errno) = feed(scan, &memory, &sender).await {
                let _unless_closed = sender.send(Err(errno)).await;
            }
        });
        directory.scan = Some(Feed { runs, unread: Bytes::new() });
        Ok(Bytes::new())
    }
}

async fn feed(
    mut scan: Scan,
    memory: &ListingMemory,
    reader: &mpsc::Sender<Result<Bytes, Errno>>,
) -> Result<(), Errno> {
    loop {
        let (_charge, mut run) = (memory.charge(ROUND_BYTES + scan.unread_bytes())?, Vec::new());
        while run.len() < READ_BYTES
            && let Some(page) = scan.next().await
        {
            page.frame_into(&mut run);
        }
        if run.is_empty() || reader.send(Ok(run.into())).await.is_err() {
            return Ok(());
        }
    }
}

impl Feed {
    /// Empty at the end.
    async fn read(&mut self) -> Result<Bytes, Errno> {
        if self.unread.is_empty() {
            self.unread = self.runs.recv().await.transpose()?.unwrap_or_default();
        }
        Ok(self.unread.split_to(self.unread.len().min(READ_BYTES)))
    }
}
