//! A folder of a local file system that can punch holes, such as ext4 or XFS.

use std::cell::RefCell;
use std::fs;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rustix::fs::{Advice, FallocateFlags, OFlags, SeekFrom};
use rustix::io::Errno;
use shoal_datadir::mark::{MarkFile, MarkStore};
use shoal_datadir::{Anchor, DataDir};
use shoal_proto::manager::Space;
use shoal_proto::map::Role;

use super::{Disk, File, Medium, PAGE_BYTES, Step};

const PAGE: usize = PAGE_BYTES as usize;

thread_local! {
    /// For the unaligned parts of a direct write. It is kept, since fresh memory costs a fault a page.
    static STAGING: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// The disk of a real server.
pub struct Folder {
    dir: DataDir,
    mark: Arc<MarkFile>,
    medium: Medium,
}

impl Folder {
    pub fn new(dir: DataDir, marks: &Path) -> Self {
        Self {
            mark: MarkFile::open(marks, &dir, Role::Object).into(),
            medium: Medium::of(dir.path()),
            dir,
        }
    }

    pub fn anchor(&self) -> &Anchor {
        self.dir.path()
    }
}

impl Disk for Folder {
    fn execute(&self, steps: Vec<Step>) -> BoxFuture<'_, ()> {
        tokio::task::spawn_blocking(|| steps.into_iter().for_each(|step| step())).map(drop).boxed()
    }

    fn medium(&self) -> Medium {
        self.medium
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
        fs::read_dir(&**self.dir.path())?.map(|entry| entry.map(name)).collect()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        fs::File::create_new(self.dir.path().join(name))?;
        self.sync()?;
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = fs::File::options().read(true).write(true).open(self.dir.path().join(name))?;
        // What follows a fragment is some other file's, and clients read ahead for themselves.
        rustix::fs::fadvise(&file, 0, None, Advice::Random)?;
        Ok(Box::new(file))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.dir.path().join(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.dir.path().join(from), self.dir.path().join(to))
    }

    fn sync(&self) -> io::Result<()> {
        self.dir.sync()
    }

    fn space(&self) -> io::Result<Space> {
        self.dir.space()
    }

    fn check_in_place(&self) -> io::Result<()> {
        self.dir.check_in_place()
    }

    fn mark(&self) -> Arc<dyn MarkStore> {
        self.mark.clone()
    }
}

impl File for fs::File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        read_aligned(self, range, 1)
    }

    fn read_direct(&mut self, range: Range<u64>) -> io::Result<Bytes> {
        let pages = range.start - range.start % PAGE_BYTES..range.end.next_multiple_of(PAGE_BYTES);
        let wanted = (range.start - pages.start) as usize..(range.end - pages.start) as usize;
        match directly(self, |file| read_aligned(file, pages, PAGE))? {
            Some(pages) => Ok(pages.slice(wanted)),
            None => self.read(range),
        }
    }

    fn write(&self, offset: u64, pieces: &[Bytes]) -> io::Result<()> {
        write_all(self, offset, pieces.iter().map(|piece| IoSlice::new(piece)).collect())
    }

    fn write_direct(&mut self, offset: u64, pieces: &[Bytes]) -> io::Result<()> {
        let write = |file: &Self| {
            STAGING.with_borrow_mut(|staging| write_all(file, offset, aligned(staging, pieces)))
        };
        directly(self, write)?.map_or_else(|| self.write(offset, pieces), Ok)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn reload(&self) -> io::Result<()> {
        shoal_datadir::reload(self)
    }

    fn punch(&self, range: Range<u64>) -> io::Result<()> {
        let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(rustix::fs::fallocate(self, mode, range.start, range.end - range.start)?)
    }

    fn next_data(&self, offset: u64) -> io::Result<Option<u64>> {
        match rustix::fs::seek(self, SeekFrom::Data(offset)) {
            Err(Errno::NXIO) => Ok(None),
            found => Ok(Some(found?)),
        }
    }
}

/// Makes a `transfer` past the page cache. `None` if the file system cannot, or its sectors exceed a page.
fn directly<T>(
    file: &fs::File,
    transfer: impl FnOnce(&fs::File) -> io::Result<T>,
) -> io::Result<Option<T>> {
    let outcome = rustix::fs::fcntl_setfl(file, OFlags::DIRECT)
        .map_err(io::Error::from)
        .and_then(|()| transfer(file));
    rustix::fs::fcntl_setfl(file, OFlags::empty())?;
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Reads a range into memory that begins on a multiple of `alignment`, and is not cleared first.
fn read_aligned(file: &fs::File, range: Range<u64>, alignment: usize) -> io::Result<Bytes> {
    let len = (range.end - range.start) as usize;
    let mut bytes = Vec::<u8>::with_capacity(len + alignment - 1);
    let start = bytes.as_ptr().align_offset(alignment);
    bytes.resize(start, 0);
    while let missing @ 1.. = start + len - bytes.len() {
        let rest = &mut bytes.spare_capacity_mut()[..missing];
        let read = rustix::io::pread(file, rest, range.end - missing as u64)?.0.len();
        if read == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        // SAFETY: the kernel has just filled that much of the spare capacity.
        unsafe { bytes.set_len(bytes.len() + read) };
    }
    Ok(Bytes::from(bytes).slice(start..))
}

fn write_all(file: &fs::File, mut offset: u64, mut slices: Vec<IoSlice<'_>>) -> io::Result<()> {
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        let written = rustix::io::pwritev(file, rest, offset)?;
        IoSlice::advance_slices(&mut rest, written);
        offset += written as u64;
    }
    Ok(())
}

/// The same bytes, in slices of whole pages of memory. Those that do not lie so are copied.
fn aligned<'a>(staging: &'a mut Vec<u8>, pieces: &'a [Bytes]) -> Vec<IoSlice<'a>> {
    staging.clear();
    staging.reserve(pieces.iter().map(Bytes::len).sum::<usize>() + PAGE);
    let mut start = staging.as_ptr().align_offset(PAGE);
    staging.resize(start, 0);

    // Each is a run of `staging`, and the pages that follow it from where they lie.
    let mut runs = Vec::new();
    for piece in pieces {
        let to_page = staging.as_ptr_range().end.align_offset(PAGE);
        let (head, rest) = piece.split_at(to_page.min(piece.len()));
        let is_aligned = rest.as_ptr().align_offset(PAGE) == 0;
        let (pages, tail) = rest.split_at(if is_aligned { rest.len() / PAGE * PAGE } else { 0 });
        staging.extend_from_slice(head);
        if !pages.is_empty() {
            runs.push((start..staging.len(), pages));
            start = staging.len();
        }
        staging.extend_from_slice(tail);
    }
    runs.push((start..staging.len(), &[]));
    let slices = runs.into_iter().flat_map(|(copied, pages)| [&staging[copied], pages]);
    slices.filter(|slice| !slice.is_empty()).map(IoSlice::new).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_direct_read_gives_any_range_and_fails_past_the_end() {
        let (mut file, bytes) = (
            tempfile::tempfile().unwrap(),
            Bytes::from_iter((0..3 * PAGE).map(|at| (at % 251) as u8)),
        );
        file.write_direct(0, std::slice::from_ref(&bytes)).unwrap();
        for (start, end) in [(0, 3 * PAGE), (64, 3 * PAGE), (5000, 5001), (4095, 8193)] {
            assert_eq!(file.read_direct(start as u64..end as u64).unwrap(), bytes[start..end]);
        }
        assert_eq!(
            file.read_direct(0..3 * PAGE_BYTES + 1).unwrap_err().kind(),
            io::ErrorKind::UnexpectedEof
        );
    }

    #[test]
    fn a_direct_write_copies_only_what_does_not_lie_on_pages() {
        let memory: Bytes = (0..10 * 4096).map(|at| (at % 251) as u8).collect();
        let page = 4096 + memory.as_ptr().align_offset(4096);
        for (skew, copied_pages) in [(0, 2), (1, 5)] {
            let payload = memory.slice(page - 96 + skew..page + 3 * 4096 + skew);
            let pieces = [vec![1; 4000].into(), payload, vec![2; 4096].into()];
            let mut staging = Vec::new();
            let slices = aligned(&mut staging, &pieces);
            assert!(slices.iter().all(|it| it.as_ptr().addr() % 4096 == 0 && it.len() % 4096 == 0));
            assert!(slices.iter().flat_map(|it| it.to_vec()).eq(pieces.concat()));
            assert_eq!(staging.len() / 4096, copied_pages);
        }
    }
}
