//! Finds out whether the disk still works, by writing a page, syncing it and reading it back.
//!
//! A failed read or write alone cannot tell a dead disk from a bad sector or a full one, and an
//! idle server has neither. The page holds the scrub's bookmark, which so costs no write of its own.

use std::io::{self, ErrorKind};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_proto::codec;
use shoal_proto::object::Cursor;
use tokio::sync::watch;
use tokio::time::timeout;

use super::{is_full, is_shortage};
use crate::disk::{Disk, PAGE_BYTES, on_disk};

const NAME: &str = "probe";
/// How often a disk is probed.
pub const PERIOD: Duration = Duration::from_secs(10);
/// A disk has hung if it has finished no write for this long while a probe waits. One that is only
/// overloaded finishes others.
const HANG_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Probe {
    /// How many probes have passed. Locked for the whole of each.
    passed: tokio::sync::Mutex<u64>,
    writes: AtomicU64,
    fault: Mutex<Option<String>>,
    has_hung: watch::Sender<bool>,
    bookmark: Mutex<Option<Cursor>>,
}

impl Probe {
    /// The page has no checksum: any cursor will do as a bookmark.
    pub fn open(disk: &dyn Disk) -> Self {
        let page = disk.open(NAME).and_then(|file| file.read(0..PAGE_BYTES));
        let bookmark = page.ok().and_then(|page| codec::decode::<Option<Cursor>>(&page).ok()?);
        Self { bookmark: Mutex::new(bookmark), ..Self::default() }
    }

    pub fn bookmark(&self) -> Option<Cursor> {
        *self.bookmark.lock()
    }

    pub fn set_bookmark(&self, bookmark: Option<Cursor>) {
        *self.bookmark.lock() = bookmark;
    }

    /// Why the last probe failed.
    pub fn fault(&self) -> Option<String> {
        self.fault.lock().clone()
    }

    /// Resolves once the disk has hung.
    pub async fn hang(&self) {
        drop(self.has_hung.subscribe().wait_for(|has_hung| *has_hung).await);
    }

    pub fn note_write(&self) {
        self.writes.fetch_add(1, Relaxed);
    }

    /// Probes the disk now, and says whether it works.
    pub async fn run(&self, disk: &Arc<dyn Disk>) -> bool {
        let mut passed = self.passed.lock().await;
        // The count makes each page differ from the last, so that a lost write shows.
        let (mut page, is_first) = (codec::encode(&(self.bookmark(), *passed)), *passed == 0);
        page.resize(PAGE_BYTES as usize, 0);
        let mut probe =
            pin!(on_disk(disk, move |disk| write_and_read(disk, page.into(), is_first)));
        let outcome = loop {
            let writes = self.writes.load(Relaxed);
            match timeout(HANG_TIMEOUT, &mut probe).await {
                Ok(outcome) => break outcome,
                Err(_) if self.writes.load(Relaxed) > writes => {}
                Err(_) => {
                    self.set_fault(Some(format!("no write ended in {HANG_TIMEOUT:?}")));
                    self.has_hung.send_replace(true);
                }
            }
        };
        self.has_hung.send_replace(false);
        *passed += u64::from(outcome.is_ok());
        let fault = outcome.err().filter(|error| !is_full(error) && !is_shortage(error));
        self.set_fault(fault.as_ref().map(io::Error::to_string));
        fault.is_none()
    }

    fn set_fault(&self, fault: Option<String>) {
        match (std::mem::replace(&mut *self.fault.lock(), fault.clone()), fault) {
            (None, Some(fault)) => tracing::error!(fault, "the disk has failed"),
            (Some(_), None) => tracing::warn!("the disk works again"),
            _ => {}
        }
    }
}

/// Only the first probe may make the file. If it is gone later, so are the fragments beside it: the
/// directory has been emptied, or its disk unmounted.
fn write_and_read(disk: &dyn Disk, page: Bytes, is_first: bool) -> io::Result<()> {
    let mut file = match disk.open(NAME) {
        Err(error) if error.kind() == ErrorKind::NotFound && is_first => disk.create(NAME)?,
        opened => opened?,
    };
    file.write_direct(0, std::slice::from_ref(&page))?;
    file.sync()?;
    let is_same = file.read(0..PAGE_BYTES)? == page;
    is_same.then_some(()).ok_or(io::Error::other("it gave back other bytes than were written"))
}
