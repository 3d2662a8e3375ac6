//! The log's files, written so that a sync costs little more than moving its bytes.
//!
//! Up to level 5 only the newest few stay in the kernel's cache, so that a surge is written through the
//! same pages again and again. From level 6 on files' bytes are read from them. Space is zeroed just before it is used: see [`Cursor::clear_way`].

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Instant;

use nix::errno::Errno;
use nix::fcntl::{FallocateFlags, PosixFadviseAdvice, fallocate, posix_fadvise};
use parking_lot::Mutex;
use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use super::folder::{Folder, Part, is_unreadable, open_uncached, restart};
use super::surge::Surge;
use super::uncut::cut_a_copy;

/// The file being written and those just before it, which a slow follower may still need.
const CACHED_FILES: usize = 3;
/// Where the engine's first batch begins.
const FILE_HEADER_BYTES: u64 = 69;
const PIECE_BYTES: u64 = 1 << 20;
const PAGE_BYTES: u64 = 4 << 10;
static ZEROS: [u8; PAGE_BYTES as usize] = [0; _];
/// How much is zeroed at a time, outside a surge.
const STRETCH_BYTES: u64 = 2 << 20;
/// One is for the engine, and the rest for threads that open something in the same instant.
const SPARE_DESCRIPTORS: usize = 8;

/// The extensions of the engine's two queues of files: what was moved out of old files, and the rest.
pub const MOVED: &str = "rewrite";
pub const APPENDED: &str = "raftlog";

thread_local! {
    /// The engine does not tell where an entry lies. This is where its last read on this thread went:
    /// the number of an appended file, or 0 for a file of moved entries, which are older than all.
    pub static LAST_READ: Cell<Option<u64>> = const { Cell::new(None) };
    /// Nor does it tell where it has written. This is where its last write on this thread ended.
    pub static LAST_WRITE: Cell<Option<(Weak<LogFile>, u64)>> = const { Cell::new(None) };
}

/// A file's number, if it is of this queue.
pub fn number(path: &Path, queue: &str) -> Option<u64> {
    path.file_stem().filter(|_| path.extension() == Some(queue.as_ref()))?.to_str()?.parse().ok()
}

pub fn files_of(dir: &Path, queue: &str) -> io::Result<BTreeMap<u64, PathBuf>> {
    let paths: Vec<_> = fs::read_dir(dir)?.map(|it| Ok(it?.path())).collect::<io::Result<_>>()?;
    Ok(paths.into_iter().filter_map(|path| Some((number(&path, queue)?, path))).collect())
}

/// What a start may cut off the newest file, where the engine finds a batch that is not whole.
#[derive(Clone)]
pub enum Cut {
    /// The space that was made ready for the next.
    Zeros,
    /// What a crash can have torn: each batch is synced before the next is written.
    LastBatch,
    Anything,
    /// No file is changed. The cuts are only noted.
    Rehearsal(Cuts),
}

/// Files, and the lengths to cut them to.
pub type Cuts = Arc<Mutex<Vec<(PathBuf, u64)>>>;

pub struct LogFiles {
    cut: Cut,
    folder: Arc<Folder>,
    surge: Arc<Surge>,
    cached: Mutex<VecDeque<Weak<LogFile>>>,
}

pub struct LogFile {
    pub file: File,
    pub path: PathBuf,
    permission: Permission,
    cut: Cut,
    folder: Arc<Folder>,
    /// Right after a new file's first sync the engine opens the folder, and panics if it gets no
    /// descriptor. These are held until that moment, so that no other thread takes the last.
    spares: Mutex<Vec<File>>,
}

/// A file, and a position in it.
pub struct Cursor {
    file: Arc<LogFile>,
    position: u64,
    zeroed_until: u64,
    folder: Arc<Folder>,
    surge: Arc<Surge>,
}

impl LogFiles {
    pub fn new(folder: Arc<Folder>, surge: Arc<Surge>, cut: Cut) -> Self {
        Self { cut, folder, surge, cached: Mutex::default() }
    }
}

impl FileSystem for LogFiles {
    type Handle = LogFile;
    type Reader = Cursor;
    type Writer = Cursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        let spares = (0..SPARE_DESCRIPTORS).map(|_| file.try_clone()).collect::<io::Result<_>>()?;
        let (path, permission) = (path.as_ref().into(), Permission::ReadWrite);
        Ok(LogFile {
            file,
            path,
            permission,
            cut: self.cut.clone(),
            folder: self.folder.clone(),
            spares: Mutex::new(spares),
        })
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        let is_writable = permission == Permission::ReadWrite;
        let file = File::options().read(true).write(is_writable).open(&path)?;
        let (path, spares) = (path.as_ref().into(), Mutex::default());
        Ok(LogFile {
            file,
            path,
            permission,
            cut: self.cut.clone(),
            folder: self.folder.clone(),
            spares,
        })
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn new_reader(&self, file: Arc<LogFile>) -> io::Result<Cursor> {
        let (folder, surge) = (self.folder.clone(), self.surge.clone());
        Ok(Cursor { file, position: 0, zeroed_until: 0, folder, surge })
    }

    fn new_writer(&self, file: Arc<LogFile>) -> io::Result<Cursor> {
        let mut cached = self.cached.lock();
        cached.push_back(Arc::downgrade(&file));
        if cached.len() > CACHED_FILES
            && let Some(old) = cached.pop_front().and_then(|old| old.upgrade())
            && !self.folder.keeps_values()
        {
            // It is only advice, and never drops a page that the disk lacks.
            let _ = posix_fadvise(&old.file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
        }
        self.new_reader(file)
    }
}

impl LogFile {
    /// Zeros are cut off in place, where a header that has rotted to zeros would take the table's values along.
    fn has_no_values_from(&self, offset: u64) -> bool {
        self.file.metadata().is_ok_and(|found| {
            let is_blank = || {
                let mut rest = vec![0; found.len().saturating_sub(offset) as usize];
                self.file.read_exact_at(&mut rest, offset).is_ok() && rest.iter().all(|it| *it == 0)
            };
            !self.folder.keeps_values() || is_blank()
        })
    }

    fn may_cut(&self, offset: u64) -> bool {
        // The engine's header of a batch: its length with a byte of flags, and where its entries end.
        let header_at = |offset| {
            let mut bytes = [0; 16];
            let _ = self.file.read_at(&mut bytes, offset);
            u128::from_be_bytes(bytes)
        };
        let end_of_batch = |offset: u64| {
            let header = header_at(offset);
            let (len, entries_end) = ((header >> 72) as u64, header as u64);
            (len < 1 << 31 && (16..len).contains(&entries_end)).then_some(offset + len)
        };
        let is_followed =
            || end_of_batch(offset.max(FILE_HEADER_BYTES)).and_then(end_of_batch).is_some();
        match self.cut {
            Cut::Zeros => header_at(offset) == 0 && self.has_no_values_from(offset),
            Cut::LastBatch => number(&self.path, APPENDED).is_none() || !is_followed(),
            Cut::Anything | Cut::Rehearsal(_) => true,
        }
    }
}

impl Handle for LogFile {
    fn truncate(&self, len: usize) -> io::Result<()> {
        // The engine would cut a damaged last batch off any file. Only the newest can be torn.
        if self.permission == Permission::ReadOnly {
            let reason = format!("the end of {} is damaged", self.path.display());
            return Err(io::Error::new(ErrorKind::InvalidData, reason));
        }
        if !self.may_cut(len as u64) {
            open_uncached(&self.path)?;
            return Err(ErrorKind::Interrupted.into());
        }
        if let Cut::Rehearsal(cuts) = &self.cut {
            cuts.lock().extend((len < self.file_size()?).then(|| (self.path.clone(), len as u64)));
            return Ok(());
        }
        let may_lose_entries = !matches!(self.cut, Cut::Zeros) && len < self.file_size()?;
        // The engine must then open the copy.
        if may_lose_entries && cut_a_copy(&self.folder, &self.path, len as u64)? {
            return Err(ErrorKind::Interrupted.into());
        }
        self.file.set_len(len as u64)
    }

    fn file_size(&self) -> io::Result<usize> {
        Ok(self.file.metadata()?.len() as usize)
    }

    fn sync(&self) -> io::Result<()> {
        // The kernel may have dropped the pages, so a second try could succeed and save nothing.
        self.file.sync_data().unwrap_or_else(|error| restart(error));
        self.spares.lock().clear();
        Ok(())
    }
}

impl Cursor {
    fn is_rehearsing(&self) -> bool {
        matches!(self.file.cut, Cut::Rehearsal(_))
    }

    /// Zeroes the page in which a write will `end`, and outside a surge well beyond: syncing into a
    /// block that was only allocated makes the file system sync its own records too, which doubles
    /// the time of a small write.
    ///
    /// Invariant: it touches nothing before the position, and never lengthens the file. The engine
    /// would not know to cut those zeros off, and would later take them for damage.
    fn clear_way(&mut self, end: u64) -> io::Result<()> {
        if end <= self.zeroed_until {
            return Ok(());
        }
        let step = if self.surge.is_on(Instant::now()) { PAGE_BYTES } else { STRETCH_BYTES };
        let from = self.position.max(end - end % PAGE_BYTES);
        let until = end.next_multiple_of(step).min(self.file.file_size()? as u64);
        // One page at a time. The kernel may cache a larger write as one folio, all of which each
        // later sync would then count as dirty, and walk.
        for page in (from - from % PAGE_BYTES..until).step_by(PAGE_BYTES as usize) {
            let (start, end) = (page.max(from), until.min(page + PAGE_BYTES));
            self.file.file.write_all_at(&ZEROS[..end.saturating_sub(start) as usize], start)?;
        }
        self.zeroed_until = until;
        Ok(())
    }

    /// Writes the first of `bytes`. If more are left, the disk starts on these meanwhile.
    fn write_piece(&self, bytes: &[u8]) -> io::Result<usize> {
        let room = (PIECE_BYTES - self.position % PIECE_BYTES) as usize;
        let count = self.file.file.write_at(&bytes[..bytes.len().min(room)], self.position)?;
        if bytes.len() - count >= PIECE_BYTES as usize {
            let (file, from) = (self.file.file.as_raw_fd(), self.position as i64);
            // SAFETY: it takes no pointer. If the disk fails, the sync that follows will say so.
            unsafe { libc::sync_file_range(file, from, count as i64, libc::SYNC_FILE_RANGE_WRITE) };
        }
        Ok(count)
    }
}

impl Read for Cursor {
    /// It does not fail. At a start the engine would take that for a torn end, and cut the log there.
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let LogFile { file, path, .. } = &*self.file;
        LAST_READ.set(number(path, APPENDED).or(Some(0)));
        let count = file.read_at(bytes, self.position).unwrap_or_else(|error| {
            let reason = format!("{}: {error}", path.display());
            let is_in_use = path.starts_with(self.folder.path(Part::Log));
            if is_in_use && is_unreadable(&reason) {
                self.folder.suspect(Part::Log, reason)
            }
            restart(reason)
        });
        self.position += count as u64;
        Ok(count)
    }
}

impl Write for Cursor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.is_rehearsing() {
            return Ok(bytes.len());
        }
        self.clear_way(self.position + bytes.len() as u64)?;
        let count = self.write_piece(bytes)?;
        self.position += count as u64;
        LAST_WRITE.set(Some((Arc::downgrade(&self.file), self.position)));
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Cursor {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let position = match to {
            SeekFrom::Start(position) => Some(position),
            SeekFrom::Current(step) => self.position.checked_add_signed(step),
            SeekFrom::End(step) => (self.file.file_size()? as u64).checked_add_signed(step),
        };
        self.position = position.ok_or(ErrorKind::InvalidInput)?;
        Ok(self.position)
    }
}

impl WriteExt for Cursor {
    fn truncate(&mut self, len: usize) -> io::Result<()> {
        if !self.is_rehearsing() {
            self.file.file.set_len(len as u64)?;
        }
        (self.position, self.zeroed_until) = (len as u64, len as u64);
        Ok(())
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        // What a full disk has left may be needed to drop a table.
        if self.folder.room.is_full() || self.is_rehearsing() {
            return Ok(());
        }
        match fallocate(&self.file.file, FallocateFlags::empty(), offset as i64, size as i64) {
            Err(Errno::EOPNOTSUPP) => Ok(()),
            outcome => Ok(outcome?),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USED_BYTES: usize = 3 << 20;

    /// Makes writes of ones to a used file that is full of twos, and returns what it then holds.
    fn overwrite(surge_bytes: usize, writes: &[usize]) -> Vec<u8> {
        let (used, surge) = (tempfile::NamedTempFile::new().unwrap(), Surge::new(0));
        fs::write(&used, vec![2; USED_BYTES]).unwrap();
        surge.note(Instant::now() + std::time::Duration::from_secs(3600), surge_bytes);
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::open(dir.path(), "ours", shoal_proto::NodeId(1)).unwrap();
        let files = LogFiles::new(folder.into(), surge.into(), Cut::Zeros);
        let file = files.open(&used, Permission::ReadWrite).unwrap();
        let mut cursor = files.new_writer(file.into()).unwrap();
        writes.iter().for_each(|&len| cursor.write_all(&vec![1; len]).unwrap());
        fs::read(&used).unwrap()
    }

    fn layout(ones_until: usize, zeros_until: usize) -> Vec<u8> {
        let mut bytes = vec![1; ones_until];
        bytes.resize(zeros_until, 0);
        bytes.resize(USED_BYTES, 2);
        bytes
    }

    #[test]
    fn space_is_zeroed_ahead_of_the_records_but_never_past_the_end_of_the_file() {
        assert!(overwrite(0, &[5, 7]) == layout(12, 2 << 20));
        assert!(overwrite(0, &[5, 2 << 20, 7]) == layout((2 << 20) + 12, USED_BYTES));
        assert!(overwrite(0, &[USED_BYTES + 5, 7]) == vec![1; USED_BYTES + 12]);
    }

    #[test]
    fn in_a_surge_only_the_last_page_is_zeroed() {
        assert!(overwrite(1 << 20, &[5, 2 << 20, 7]) == layout((2 << 20) + 12, (2 << 20) + 4096));
    }
}
