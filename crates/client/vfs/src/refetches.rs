//! Keeps a read through pages within one time limit.
//!
//! The kernel tells no program of a read-ahead that has failed. It asks for the page again, and that
//! fetch would wait for absent servers as long as the first.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_proto::Errno;
use shoal_proto::timeouts::READ_TIMEOUT;
use tokio::time::{Instant, timeout};

/// For so long after a fetch has run out of time, another of those bytes counts as its repeat.
const REPEAT_WINDOW: Duration = Duration::from_secs(10);
const REPEAT_TIMEOUT: Duration = Duration::from_secs(3);

/// The fetches into one file's pages that have lately run out of time.
#[derive(Default)]
pub struct Refetches(Mutex<Vec<(Instant, Range<u64>)>>);

impl Refetches {
    /// Makes a `read` of these bytes.
    pub async fn fetch(
        &self,
        offset: u64,
        len: usize,
        read: impl Future<Output = Result<Bytes, Errno>>,
    ) -> Result<Bytes, Errno> {
        let (began, read) = (Instant::now(), Box::pin(read));
        if self.is_repeat(offset) {
            return timeout(REPEAT_TIMEOUT, read).await.unwrap_or(Err(Errno::Io));
        }
        read.await.inspect_err(|_| {
            if began.elapsed() >= READ_TIMEOUT {
                self.0.lock().push((Instant::now(), offset..offset + len as u64));
            }
        })
    }

    fn is_repeat(&self, offset: u64) -> bool {
        let mut failed = self.0.lock();
        failed.retain(|(at, _)| at.elapsed() < REPEAT_WINDOW);
        failed.iter().any(|(_, range)| range.contains(&offset))
    }
}
