//! A disk for tests and simulations, which can lose power, fill up, rot, die and be rolled back.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use rustix::io::Errno;
use shoal_proto::manager::Space;
use tokio::time::sleep;

use super::{Disk, File};

const PAGE: u64 = 4096;

/// Clones are handles on one disk; [`MemoryDisk::snapshot`] makes another.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<State>>);

/// How a disk dies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Every call fails with `EIO`.
    Errors,
    /// No call returns.
    Hang,
}

#[derive(Clone)]
struct State {
    files: BTreeMap<String, Contents>,
    total_bytes: u64,
    latency: Duration,
    syncs: u64,
    fault: Option<DiskFault>,
}

#[derive(Clone, Default)]
struct Contents {
    size: u64,
    /// By offset. Those that are absent are holes.
    pages: BTreeMap<u64, Bytes>,
    /// What each page that has changed since the last sync was then.
    synced: BTreeMap<u64, Option<Bytes>>,
}

impl Contents {
    fn set(&mut self, offset: u64, page: Option<Bytes>) -> Option<Bytes> {
        match page {
            Some(page) => self.pages.insert(offset, page),
            None => self.pages.remove(&offset),
        }
    }

    fn change(&mut self, offset: u64, page: Option<Bytes>) {
        let old = self.set(offset, page);
        self.synced.entry(offset).or_insert(old);
    }
}

impl MemoryDisk {
    pub fn new(total_bytes: u64) -> Self {
        let latency = Duration::from_millis(1);
        let state = State { files: BTreeMap::new(), total_bytes, latency, syncs: 0, fault: None };
        Self(Arc::new(Mutex::new(state)))
    }

    pub fn snapshot(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    /// How long each job waits before it runs.
    pub fn set_latency(&self, latency: Duration) {
        self.0.lock().latency = latency;
    }

    pub fn set_fault(&self, fault: Option<DiskFault>) {
        self.0.lock().fault = fault;
    }

    pub fn set_total_bytes(&self, total_bytes: u64) {
        self.0.lock().total_bytes = total_bytes;
    }

    /// Undoes the unsynced changes to each page, unless it `survives`.
    pub fn lose_power(&self, mut survives: impl FnMut() -> bool) {
        for file in self.0.lock().files.values_mut() {
            for (offset, old) in std::mem::take(&mut file.synced) {
                if !survives() {
                    file.set(offset, old);
                }
            }
        }
    }

    /// Flips a bit of the `nth` byte in use, counting round and round.
    pub fn flip(&self, nth: u64) {
        let Some(nth) = nth.checked_rem(self.used_bytes()) else { return };
        let mut state = self.0.lock();
        let mut pages = state.files.values_mut().flat_map(|file| file.pages.values_mut());
        let page = pages.nth((nth / PAGE) as usize).expect("that many pages are in use");
        let mut bytes = page.to_vec();
        bytes[(nth % PAGE) as usize] ^= 1;
        *page = bytes.into();
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.lock().files.values().map(|file| file.pages.len() as u64 * PAGE).sum()
    }

    pub fn syncs(&self) -> u64 {
        self.0.lock().syncs
    }

    fn working(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.0.lock();
        if state.fault == Some(DiskFault::Errors) { Err(Errno::IO.into()) } else { Ok(state) }
    }
}

impl Disk for MemoryDisk {
    fn execute(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'_, ()> {
        let latency = self.0.lock().latency;
        async move {
            sleep(latency).await;
            while self.0.lock().fault == Some(DiskFault::Hang) {
                sleep(Duration::from_millis(100)).await;
            }
            job();
        }
        .boxed()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.working()?.files.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.working()?.files.insert(name.into(), Contents::default());
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = MemoryFile { disk: self.clone(), name: name.into() };
        file.with(|_| ())?;
        Ok(Box::new(file))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.working()?.files.remove(name).map(drop).ok_or(ErrorKind::NotFound.into())
    }

    fn space(&self) -> io::Result<Space> {
        let total_bytes = self.working()?.total_bytes;
        Ok(Space { total_bytes, free_bytes: total_bytes.saturating_sub(self.used_bytes()) })
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    name: String,
}

impl MemoryFile {
    fn with<T>(&self, act: impl FnOnce(&mut Contents) -> T) -> io::Result<T> {
        self.disk.working()?.files.get_mut(&self.name).map(act).ok_or(ErrorKind::NotFound.into())
    }
}

impl File for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        self.with(|file| file.size)
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        if range.end > self.size()? {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let first = range.start - range.start % PAGE;
        let mut bytes = vec![0; (range.end.next_multiple_of(PAGE) - first) as usize];
        self.with(|file| {
            for (offset, page) in file.pages.range(first..range.end) {
                bytes[(offset - first) as usize..][..page.len()].copy_from_slice(page);
            }
        })?;
        Ok(Bytes::from(bytes).slice((range.start - first) as usize..(range.end - first) as usize))
    }

    fn write(&self, offset: u64, pieces: &[Bytes]) -> io::Result<()> {
        let bytes = Bytes::from(pieces.concat());
        let end = offset + bytes.len() as u64;
        assert!(offset.is_multiple_of(PAGE) && end.is_multiple_of(PAGE), "part of a page written");
        if self.disk.space()?.free_bytes < end - offset {
            return Err(ErrorKind::StorageFull.into());
        }
        self.with(|file| {
            for (at, page) in (offset..).step_by(PAGE as usize).zip(bytes.chunks(PAGE as usize)) {
                file.change(at, Some(bytes.slice_ref(page)));
            }
            file.size = file.size.max(end);
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.0.lock().syncs += 1;
        self.with(|file| file.synced.clear())
    }

    fn punch(&self, range: Range<u64>) -> io::Result<()> {
        self.with(|file| range.step_by(PAGE as usize).for_each(|at| file.change(at, None)))
    }

    fn next_data(&self, offset: u64) -> io::Result<Option<u64>> {
        self.with(|file| file.pages.range(offset..).next().map(|(&at, _)| at))
    }
}
