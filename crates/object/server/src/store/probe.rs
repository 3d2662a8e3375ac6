//! Finds out whether the disk still works, by writing a page, syncing it and reading it back.
//!
//! A failed read or write alone cannot tell a dead disk from a bad sector or a full one, and an
//! idle server has neither. The page holds the scrub's bookmark and the disk's [`Progress`], which so
//! cost no write of their own.

use std::io::{self, ErrorKind};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_datadir::mark::{Mark, Progress, Tail, seal, unseal};
use shoal_proto::codec;
use shoal_proto::object::Cursor;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::log_file::LogFileId;
use super::{is_full, is_shortage};
use crate::disk::{Disk, File, PAGE_BYTES, on_disk};

const NAME: &str = "probe";
/// How often a disk is probed.
pub const PERIOD: Duration = Duration::from_secs(10);
/// A disk has hung if it has finished no write for this long while a probe waits. One that is only
/// overloaded finishes others.
const HANG_TIMEOUT: Duration = Duration::from_secs(15);

pub struct Probe {
    mark: Arc<Mark>,
    /// How many probes have passed. Locked for the whole of each.
    passed: tokio::sync::Mutex<u64>,
    writes: AtomicU64,
    /// `writes`, when the progress last rose.
    counted_writes: AtomicU64,
    fault: Mutex<Option<String>>,
    /// A probe has met an error. The disk then counts as failed until the store is opened again.
    has_erred: AtomicBool,
    recovered: Notify,
    has_hung: AtomicBool,
    /// A `watch` would wake its waiters in an order that no simulation can replay.
    hung: Notify,
    bookmark: Mutex<Option<Cursor>>,
}

impl Probe {
    /// Has the host judge the disk, which has these log files.
    pub fn open(disk: &dyn Disk, log_files: &[LogFileId]) -> Self {
        let (bookmark, progress) = match disk.open(NAME) {
            Err(_) if log_files.is_empty() => (None, Some(Progress::default())),
            file => file.ok().and_then(|file| read_page(&*file)).unwrap_or_default(),
        };
        let has = |Tail { file, end }| {
            let log_file = log_files.iter().find(|id| id.number == file);
            log_file
                .is_some_and(|id| !id.open(disk).and_then(|it| it.size()).is_ok_and(|it| it < end))
        };
        Self {
            mark: Mark::open(disk.mark(), progress, has).into(),
            passed: 0.into(),
            writes: 0.into(),
            counted_writes: 0.into(),
            fault: Mutex::default(),
            has_erred: false.into(),
            recovered: Notify::new(),
            has_hung: false.into(),
            hung: Notify::new(),
            bookmark: Mutex::new(bookmark),
        }
    }

    pub fn mark(&self) -> &Arc<Mark> {
        &self.mark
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
        let hung = self.hung.notified();
        if !self.has_hung.load(SeqCst) {
            hung.await;
        }
    }

    /// Resolves once a disk that has given errors works again. What it holds may have changed meanwhile.
    pub async fn recovery(&self) {
        self.recovered.notified().await;
    }

    pub fn note_write(&self) {
        self.writes.fetch_add(1, Relaxed);
    }

    /// Probes the disk now, and says whether it works.
    pub async fn run(&self, disk: &Arc<dyn Disk>) -> bool {
        let mut passed = self.passed.lock().await;
        let (mark, progress) = (self.mark.clone(), self.progress());
        // The count makes each page differ from the last, so that a lost write shows.
        let (mut page, is_first) = (codec::encode(&(self.bookmark(), *passed)), *passed == 0);
        page.extend(seal(&progress));
        page.resize(PAGE_BYTES as usize, 0);
        let mut probe = pin!(on_disk(disk, move |disk| {
            write_and_read(disk, page.into(), is_first).map(|()| mark.note(progress))
        }));
        let outcome = loop {
            let writes = self.writes.load(Relaxed);
            match timeout(HANG_TIMEOUT, &mut probe).await {
                Ok(outcome) => break outcome,
                Err(_) if self.writes.load(Relaxed) > writes => {}
                Err(_) => {
                    self.set_fault(Some(format!("no write ended in {HANG_TIMEOUT:?}")));
                    self.has_hung.store(true, SeqCst);
                    self.hung.notify_waiters();
                }
            }
        };
        self.has_hung.store(false, SeqCst);
        *passed += u64::from(outcome.is_ok());
        let fault = outcome.err().filter(|error| !is_full(error) && !is_shortage(error));
        if self.has_erred.fetch_or(fault.is_some(), Relaxed) && fault.is_none() {
            self.recovered.notify_one();
            return false;
        }
        self.set_fault(fault.as_ref().map(io::Error::to_string));
        fault.is_none()
    }

    /// It rises only after writes. A disk that is barred would otherwise outrun the latest.
    fn progress(&self) -> Progress {
        let (noted, writes) = (self.mark.progress(), self.writes.load(Relaxed));
        let has_written = self.counted_writes.swap(writes, Relaxed) != writes;
        if has_written || noted.syncs == 0 { self.mark.next() } else { noted }
    }

    fn set_fault(&self, fault: Option<String>) {
        match (std::mem::replace(&mut *self.fault.lock(), fault.clone()), fault) {
            (None, Some(fault)) => tracing::error!(fault, "the disk has failed"),
            (Some(_), None) => tracing::warn!("the disk works again"),
            _ => {}
        }
    }
}

/// Any cursor will do as a bookmark, so only the progress has a checksum. Release 0.3 writes none.
fn read_page(file: &dyn File) -> Option<(Option<Cursor>, Option<Progress>)> {
    let page = file.reload().and_then(|()| file.read(0..PAGE_BYTES)).ok()?;
    let ((bookmark, _passed), rest) = codec::decode_prefix::<(_, u64)>(&page).ok()?;
    Some((bookmark, unseal(rest)))
}

/// Only the first probe may make the file. If it is gone later, so are the fragments beside it: the
/// directory has been emptied.
fn write_and_read(disk: &dyn Disk, page: Bytes, is_first: bool) -> io::Result<()> {
    disk.check_in_place()?;
    let mut file = match disk.open(NAME) {
        Err(error) if error.kind() == ErrorKind::NotFound && is_first => disk.create(NAME)?,
        opened => opened?,
    };
    file.write_direct(0, std::slice::from_ref(&page))?;
    file.sync()?;
    let is_same = file.read(0..PAGE_BYTES)? == page;
    is_same.then_some(()).ok_or(io::Error::other("it gave back other bytes than were written"))
}
