//! The files beside RocksDB that hold the table's large values, from level 6 on.
//!
//! Most are files of the log under a second name, so a small file's bytes are written once, and outlast the log. The
//! others are *spills*, for values that no entry has as they are, or that a [sweep](super::sweep) moves. A file has
//! no index: each row has a [`Reference`], with a checksum.
//!
//! Invariants:
//! - RocksDB is given a reference only after its bytes and its file's name are synced.
//! - A file gains references only while it has a [`Claim`], and is never claimed again.
//! - A file is deleted only after each [`Reading`] has ended that can have seen a reference to it.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, IoSliceMut};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};
use rustix::io::{ReadWriteFlags, preadv2};
use shoal_proto::HashMap;

use super::folder::restart;
use super::reference::{Reference, Run, ValueFile};

/// A smaller value stays in RocksDB, where compaction copies it, and where a read needs no system call.
pub const LARGE_BYTES: usize = 1000;
pub const EXTENSION: &str = "values";

pub struct Values {
    path: PathBuf,
    dir: File,
    /// A spill of this size takes no more.
    file_bytes: u64,
    /// The files that are made after this start are numbered on from a random one.
    first: u64,
    made: AtomicU64,
    /// One that is held only here has ended.
    claims: Mutex<Vec<Arc<Claim>>>,
    spill: Mutex<Option<Spill>>,
    /// Files that have been read, as far as descriptors allow.
    opened: RwLock<HashMap<ValueFile, Arc<File>>>,
    /// What all brief readings share, until a file is retired.
    brief: RwLock<Reading>,
    /// Every reading that has not ended, and some that have.
    readings: Mutex<Vec<Weak<AtomicU64>>>,
    /// Files that no row refers to, each with the readings that can have seen one that did.
    retired: Mutex<HashMap<ValueFile, Vec<Weak<AtomicU64>>>>,
}

/// While it is held, the file may be given references that RocksDB does not have yet.
pub struct Claim {
    pub file: ValueFile,
    is_name_synced: AtomicBool,
}

/// While it is held, no file is deleted that a row has referred to since it began. It sees none but the files from
/// before the start, and the first so many that were made since.
#[derive(Clone)]
pub struct Reading(Arc<AtomicU64>);

/// Snapshots that keep retired files on the disk.
pub struct Keepers(Vec<Weak<AtomicU64>>);

impl Keepers {
    pub fn have_ended(&self) -> bool {
        self.0.iter().all(|it| it.strong_count() == 0)
    }
}

struct Spill {
    claim: Arc<Claim>,
    file: File,
    len: u64,
}

impl Values {
    pub fn open(path: &Path, file_bytes: u64) -> io::Result<Self> {
        let (made, claims, spill, opened, retired) = Default::default();
        let (path, dir, first) = (path.into(), File::open(path)?, fastrand::u64(..));
        let brief = Reading(AtomicU64::new(u64::MAX).into());
        let (readings, brief) = (vec![Arc::downgrade(&brief.0)].into(), brief.into());
        Ok(Self {
            path,
            dir,
            file_bytes,
            first,
            made,
            claims,
            spill,
            opened,
            brief,
            readings,
            retired,
        })
    }

    pub fn file_bytes(&self) -> u64 {
        self.file_bytes
    }

    fn path_of(&self, file: ValueFile) -> PathBuf {
        self.path.join(format!("{:016x}.{EXTENSION}", file.0))
    }

    /// It comes before the file is made, so a file that is there and has no claim will never have one.
    fn claim(&self) -> Arc<Claim> {
        let file = ValueFile(self.first.wrapping_add(self.made.fetch_add(1, SeqCst)));
        let claim = Arc::new(Claim { file, is_name_synced: false.into() });
        self.claims.lock().push(claim.clone());
        claim
    }

    /// Makes a file of the log one of these too.
    pub fn link(&self, log_file: &Path) -> io::Result<Arc<Claim>> {
        let claim = self.claim();
        fs::hard_link(log_file, self.path_of(claim.file)).map(|()| claim)
    }

    /// Gives another table's folder all of the files.
    pub fn link_into(&self, dir: &Path) -> io::Result<()> {
        for (file, _) in self.files()? {
            let path = self.path_of(file);
            match fs::hard_link(&path, dir.join(path.file_name().unwrap_or_default())) {
                // One that has gone meanwhile was retired.
                Err(error)
                    if matches!(error.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound) => {}
                linked => linked?,
            }
        }
        File::open(dir)?.sync_all()
    }

    /// Comes before RocksDB is given references to these files.
    pub fn sync_names(&self, claims: &[Arc<Claim>]) {
        if claims.iter().any(|it| !it.is_name_synced.load(Acquire)) {
            self.dir.sync_all().unwrap_or_else(|error| restart(error));
            claims.iter().for_each(|it| it.is_name_synced.store(true, Release));
        }
    }

    /// Writes and syncs `values`. Returns what to store for each, and the claim to hold until RocksDB has that.
    pub fn spill(&self, values: &[&[u8]]) -> io::Result<(Vec<Vec<u8>>, Arc<Claim>)> {
        let (bytes, mut slot) = (values.concat(), self.spill.lock());
        // One that fails a write takes no more.
        let Spill { claim, file, len: mut offset } =
            slot.take().map_or_else(|| self.begin_spill(), Ok)?;
        file.write_all_at(&bytes, offset).inspect_err(|_| _ = file.set_len(offset))?;
        // Under the lock, as Linux tells only one of two threads that a write has failed. It may have dropped the
        // pages then, so a second try could succeed and save nothing.
        file.sync_data().unwrap_or_else(|error| restart(error));
        let len = offset + bytes.len() as u64;
        *slot = (len < self.file_bytes).then(|| Spill { claim: claim.clone(), file, len });
        drop(slot);
        self.sync_names(std::slice::from_ref(&claim));
        let refer = |value: &&[u8]| {
            let run = Run { file: claim.file, offset, len: value.len() };
            offset += run.len as u64;
            Reference::encode(value, 0, run)
        };
        Ok((values.iter().map(refer).collect(), claim))
    }

    fn begin_spill(&self) -> io::Result<Spill> {
        let claim = self.claim();
        Ok(Spill { file: File::create_new(self.path_of(claim.file))?, claim, len: 0 })
    }

    /// Has the next values go to a new spill.
    pub fn close_spill(&self) {
        self.spill.lock().take();
    }

    /// Comes before the row with a reference is read, and is held until [`Self::read`] has returned.
    pub fn begin_reading(&self) -> Reading {
        self.brief.read().clone()
    }

    /// A snapshot, and the reading to hold with it. That may last for hours, and keeps no file that is made meanwhile.
    pub fn pin<T>(&self, take: impl FnOnce() -> T) -> (T, Reading) {
        let reading = self.list_reading();
        let snapshot = take();
        reading.0.store(self.made.load(SeqCst), SeqCst);
        (snapshot, reading)
    }

    fn list_reading(&self) -> Reading {
        let (reading, mut readings) = (Arc::new(AtomicU64::new(u64::MAX)), self.readings.lock());
        readings.retain(|it| it.strong_count() > 0);
        readings.push(Arc::downgrade(&reading));
        Reading(reading)
    }

    /// The error names the file. Its kind is [`ErrorKind::InvalidData`] if the file lacks the bytes, or is missing.
    pub fn read(&self, reference: &Reference<'_>) -> io::Result<Vec<u8>> {
        let Run { file, offset, .. } = reference.run;
        let value = reference.assemble(|run| self.handle(file)?.read_exact_at(run, offset));
        let mismatch = || io::Error::new(ErrorKind::InvalidData, "checksum mismatch");
        value.and_then(|value| value.ok_or_else(mismatch)).map_err(|error| {
            let kind = match error.kind() {
                ErrorKind::NotFound | ErrorKind::UnexpectedEof => ErrorKind::InvalidData,
                kind => kind,
            };
            io::Error::new(kind, format!("{} at {offset}: {error}", self.path_of(file).display()))
        })
    }

    /// As [`Self::read`], if the kernel has the bytes in memory and they are sound. It never waits for the disk.
    pub fn read_if_cached(&self, reference: &Reference<'_>) -> Option<Vec<u8>> {
        let file = self.opened.read().get(&reference.run.file)?.clone();
        let value = reference.assemble(|run| {
            let (len, pieces) = (run.len(), &mut [IoSliceMut::new(run)]);
            let read = preadv2(&file, pieces, reference.run.offset, ReadWriteFlags::NOWAIT);
            (read == Ok(len)).then_some(()).ok_or(())
        });
        value.ok()?
    }

    fn handle(&self, file: ValueFile) -> io::Result<Arc<File>> {
        if let Some(handle) = self.opened.read().get(&file) {
            return Ok(handle.clone());
        }
        static MOST: std::sync::LazyLock<u64> =
            std::sync::LazyLock::new(|| shoal_rpc::reserved_files() / 8);
        let handle = Arc::new(File::open(self.path_of(file))?);
        let mut opened = self.opened.write();
        if opened.len() as u64 > *MOST {
            opened.retain(|_, _| fastrand::u8(..8) > 0);
        }
        opened.insert(file, handle.clone());
        Ok(handle)
    }

    fn files(&self) -> io::Result<Vec<(ValueFile, Metadata)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let path = entry?.path();
            let stem = path.file_stem().filter(|_| path.extension() == Some(EXTENSION.as_ref()));
            if let Some(number) = stem.and_then(|it| u64::from_str_radix(it.to_str()?, 16).ok()) {
                match path.metadata() {
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    metadata => files.push((ValueFile(number), metadata?)),
                }
            }
        }
        Ok(files)
    }

    /// The files that are not retired, and to which RocksDB has all references that there will ever be.
    pub fn unclaimed(&self) -> io::Result<Vec<(ValueFile, Metadata)>> {
        self.end_claims();
        let mut files = self.files()?;
        let mut others = BTreeSet::from_iter(self.claims.lock().iter().map(|it| it.file));
        others.extend(self.retired.lock().keys());
        files.retain(|(file, _)| !others.contains(file));
        Ok(files)
    }

    /// RocksDB has no reference to a file whose name was never synced for it, such as a file of the log with only names.
    fn end_claims(&self) {
        let mut claims = self.claims.lock();
        let ended = claims.extract_if(.., |it| Arc::get_mut(it).is_some());
        let unused = ended.filter(|it| !it.is_name_synced.load(Acquire));
        let unused = BTreeSet::from_iter(unused.map(|it| it.file));
        if !unused.is_empty() {
            self.retire(unused);
        }
    }

    /// No row refers to these files, and none will after a crash.
    pub fn retire(&self, files: BTreeSet<ValueFile>) {
        // A reading that begins after this cannot see them.
        let mut brief = self.brief.write();
        let readings = Vec::from_iter(self.readings.lock().iter().filter_map(Weak::upgrade));
        *brief = self.list_reading();
        let awaited = |file: ValueFile| {
            let seeing = readings.iter().filter(|reading| self.can_see(reading, file));
            (file, seeing.map(Arc::downgrade).collect())
        };
        self.retired.lock().extend(files.into_iter().map(awaited));
    }

    fn can_see(&self, reading: &AtomicU64, file: ValueFile) -> bool {
        !(reading.load(SeqCst)..self.made.load(SeqCst)).contains(&file.0.wrapping_sub(self.first))
    }

    pub fn keepers(&self) -> Keepers {
        let awaited = BTreeSet::from_iter(self.retired.lock().values().flatten().map(Weak::as_ptr));
        let readings = self.readings.lock();
        Keepers(readings.iter().filter(|it| awaited.contains(&it.as_ptr())).cloned().collect())
    }

    /// Whether `file` too would stay on the disk, if it were retired now.
    pub fn is_kept_by(&self, keepers: &Keepers, file: ValueFile) -> bool {
        keepers.0.iter().filter_map(Weak::upgrade).any(|reading| self.can_see(&reading, file))
    }

    /// Deletes the retired files that nobody can be reading.
    pub fn delete_retired(&self) {
        self.end_claims();
        let is_unread = |_: &_, readings: &mut Vec<Weak<AtomicU64>>| {
            readings.iter().all(|it| it.strong_count() == 0)
        };
        let unread = Vec::from_iter(self.retired.lock().extract_if(is_unread));
        for (file, _) in unread {
            let _closed = self.opened.write().remove(&file);
            // If this fails, the next sweep finds the file again.
            let _ = fs::remove_file(self.path_of(file));
        }
    }
}
