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
use shoal_datadir::mark::{Birth, MarkStore, MemoryMark};
use shoal_proto::manager::Space;
use shoal_proto::map::Role;
use tokio::time::sleep;

use super::{Disk, File, Medium, PAGE_BYTES as PAGE, Step};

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
    /// The next sync of a file fails, and every call after it. Reads still give the unwritten pages.
    FailedSync,
    /// Reads of the log files fail with `EIO`, as of bad sectors. All else works.
    BadSectors,
}

type Inode = usize;

#[derive(Clone, Default)]
struct State {
    names: BTreeMap<String, Inode>,
    /// The names as of their last sync.
    synced_names: BTreeMap<String, Inode>,
    /// Also those that have been removed, and may still be open.
    files: Vec<Contents>,
    total_bytes: u64,
    foreign_bytes: u64,
    medium: Medium,
    latency: Duration,
    syncs: u64,
    read_bytes: u64,
    fault: Option<DiskFault>,
    faults: u64,
    mark: Option<Arc<dyn MarkStore>>,
}

#[derive(Clone, Default)]
struct Contents {
    size: u64,
    /// By offset. Those that are absent are holes.
    pages: BTreeMap<u64, Bytes>,
    /// What each page that has changed since the last sync was then.
    synced: BTreeMap<u64, Option<Bytes>>,
    /// What the disk has of each page whose sync has failed. As in Linux, no later sync writes those.
    unwritten: BTreeMap<u64, Option<Bytes>>,
}

impl State {
    fn named_files(&self) -> impl Iterator<Item = &Contents> {
        self.names.values().map(|&inode| &self.files[inode])
    }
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
        self.synced.entry(offset).or_insert(self.unwritten.remove(&offset).unwrap_or(old));
    }

    fn drop_cache(&mut self) {
        for (offset, page) in std::mem::take(&mut self.unwritten) {
            self.set(offset, page);
        }
    }
}

impl MemoryDisk {
    pub fn new(total_bytes: u64) -> Self {
        let latency = Duration::from_millis(1);
        let state = State { total_bytes, latency, ..State::default() };
        Self(Arc::new(Mutex::new(state)))
    }

    pub fn snapshot(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    /// How long each step waits before it runs.
    pub fn set_latency(&self, latency: Duration) {
        self.0.lock().latency = latency;
    }

    pub fn set_medium(&self, medium: Medium) {
        self.0.lock().medium = medium;
    }

    /// Without one, each start is on a new host.
    pub fn set_mark(&self, mark: Arc<dyn MarkStore>) {
        self.0.lock().mark = Some(mark);
    }

    pub fn set_fault(&self, fault: Option<DiskFault>) {
        let state = &mut *self.0.lock();
        state.faults += u64::from(fault.is_some());
        state.fault = fault;
    }

    /// How many faults it has been given.
    pub fn faults(&self) -> u64 {
        self.0.lock().faults
    }

    /// Has other programs' files take so much of the disk.
    pub fn set_foreign_bytes(&self, bytes: u64) {
        self.0.lock().foreign_bytes = bytes;
    }

    pub fn set_total_bytes(&self, total_bytes: u64) {
        self.0.lock().total_bytes = total_bytes;
    }

    /// Undoes the unsynced changes to the names, and to each page, unless that `survives`.
    pub fn lose_power(&self, mut survives: impl FnMut() -> bool) {
        let state = &mut *self.0.lock();
        if state.names != state.synced_names && !survives() {
            state.names = state.synced_names.clone();
        }
        state.synced_names = state.names.clone();
        for (inode, file) in state.files.iter_mut().enumerate() {
            if state.names.values().all(|&named| named != inode) {
                *file = Contents::default();
            }
            file.drop_cache();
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
        let offsets = |&inode: &Inode| state.files[inode].pages.keys().map(move |&at| (inode, at));
        let page = state.names.values().flat_map(offsets).nth((nth / PAGE) as usize);
        let (inode, offset) = page.expect("that many pages are in use");
        let mut bytes = state.files[inode].pages[&offset].to_vec();
        bytes[(nth % PAGE) as usize] ^= 1;
        state.files[inode].set(offset, Some(bytes.into()));
    }

    /// Flips a bit of `sample`, and says whether any page has it.
    pub fn flip_in(&self, sample: &[u8]) -> bool {
        let find = |(nth, page): (u64, &Bytes)| {
            Some(nth * PAGE + page.windows(sample.len()).position(|it| it == sample)? as u64)
        };
        let found = {
            let state = self.0.lock();
            (0..).zip(state.named_files().flat_map(|file| file.pages.values())).find_map(find)
        };
        found.map(|nth| self.flip(nth)).is_some()
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.lock().named_files().map(|file| file.pages.len() as u64 * PAGE).sum()
    }

    pub fn syncs(&self) -> u64 {
        self.0.lock().syncs
    }

    pub fn read_bytes(&self) -> u64 {
        self.0.lock().read_bytes
    }

    fn working(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.0.lock();
        if state.fault == Some(DiskFault::Errors) { Err(Errno::IO.into()) } else { Ok(state) }
    }
}

impl Disk for MemoryDisk {
    fn execute(&self, steps: Vec<Step>) -> BoxFuture<'_, ()> {
        let latency = self.0.lock().latency;
        async move {
            for step in steps {
                sleep(latency).await;
                while self.0.lock().fault == Some(DiskFault::Hang) {
                    sleep(Duration::from_millis(100)).await;
                }
                step();
            }
        }
        .boxed()
    }

    fn medium(&self) -> Medium {
        self.0.lock().medium
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.working()?.names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        {
            let state = &mut *self.working()?;
            state.names.insert(name.into(), state.files.len());
            state.files.push(Contents::default());
        }
        self.sync()?;
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let inode = *self.working()?.names.get(name).ok_or(ErrorKind::NotFound)?;
        Ok(Box::new(MemoryFile { disk: self.clone(), inode, is_log: name.ends_with(".fragments") }))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.working()?.names.remove(name).map(drop).ok_or(ErrorKind::NotFound.into())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let names = &mut self.working()?.names;
        let inode = names.remove(from).ok_or(ErrorKind::NotFound)?;
        names.insert(to.into(), inode);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let state = &mut *self.working()?;
        state.synced_names = state.names.clone();
        Ok(())
    }

    fn space(&self) -> io::Result<Space> {
        let total_bytes = self.working()?.total_bytes;
        let room = total_bytes.saturating_sub(self.0.lock().foreign_bytes);
        Ok(Space { total_bytes, free_bytes: room.saturating_sub(self.used_bytes()) })
    }

    fn mark(&self) -> Arc<dyn MarkStore> {
        let missing = || MemoryMark::default().beside(Role::Object, Birth(0), || None);
        self.0.lock().mark.clone().unwrap_or_else(missing)
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: Inode,
    is_log: bool,
}

impl MemoryFile {
    fn with<T>(&self, act: impl FnOnce(&mut Contents) -> T) -> io::Result<T> {
        Ok(act(&mut self.disk.working()?.files[self.inode]))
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
        if self.is_log && self.disk.0.lock().fault == Some(DiskFault::BadSectors) {
            return Err(Errno::IO.into());
        }
        self.disk.0.lock().read_bytes += range.end - range.start;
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
        if self.disk.0.lock().fault == Some(DiskFault::FailedSync) {
            self.with(|file| file.unwritten.append(&mut file.synced))?;
            self.disk.set_fault(Some(DiskFault::Errors));
        }
        self.with(|file| file.synced.clear())
    }

    fn reload(&self) -> io::Result<()> {
        self.sync().and_then(|()| self.with(Contents::drop_cache))
    }

    fn punch(&self, range: Range<u64>) -> io::Result<()> {
        self.with(|file| range.step_by(PAGE as usize).for_each(|at| file.change(at, None)))
    }

    fn next_data(&self, offset: u64) -> io::Result<Option<u64>> {
        self.with(|file| file.pages.range(offset..).next().map(|(&at, _)| at))
    }
}
