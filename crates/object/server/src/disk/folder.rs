//! A folder of a local file system that can punch holes, such as ext4 or XFS.

use std::cell::RefCell;
use std::fs;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rustix::buffer::spare_capacity;
use rustix::fs::{Advice, FallocateFlags, OFlags, SeekFrom};
use rustix::io::Errno;
use shoal_datadir::DataDir;
use shoal_proto::manager::Space;

use super::{Disk, File, PAGE_BYTES};

thread_local! {
    /// Where a direct write is put together. It is kept, since fresh memory costs a fault a page.
    static STAGING: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// The disk of a real server.
pub struct Folder(pub DataDir);

impl Disk for Folder {
    fn execute(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'_, ()> {
        tokio::task::spawn_blocking(job).map(drop).boxed()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
        fs::read_dir(self.0.path())?.map(|entry| entry.map(name)).collect()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        fs::File::create_new(self.0.path().join(name))?;
        self.sync()?;
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = fs::File::options().read(true).write(true).open(self.0.path().join(name))?;
        // What follows a fragment is some other file's, and clients read ahead for themselves.
        rustix::fs::fadvise(&file, 0, None, Advice::Random)?;
        Ok(Box::new(file))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.0.path().join(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.0.path().join(from), self.0.path().join(to))
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn space(&self) -> io::Result<Space> {
        self.0.space()
    }
}

impl File for fs::File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let len = (range.end - range.start) as usize;
        let mut bytes = Vec::with_capacity(len);
        while bytes.len() < len {
            let offset = range.start + bytes.len() as u64;
            if rustix::io::pread(self, spare_capacity(&mut bytes), offset)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        bytes.truncate(len);
        Ok(bytes.into())
    }

    fn write(&self, mut offset: u64, pieces: &[Bytes]) -> io::Result<()> {
        let mut slices: Vec<_> = pieces.iter().map(|piece| IoSlice::new(piece)).collect();
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            let written = rustix::io::pwritev(self, rest, offset)?;
            IoSlice::advance_slices(&mut rest, written);
            offset += written as u64;
        }
        Ok(())
    }

    fn write_direct(&mut self, offset: u64, pieces: &[Bytes]) -> io::Result<()> {
        match rustix::fs::fcntl_setfl(&self, OFlags::DIRECT) {
            Err(Errno::INVAL) => return self.write(offset, pieces),
            set => set?,
        }
        let written =
            STAGING.with_borrow_mut(|staging| self.write_all_at(aligned(staging, pieces), offset));
        rustix::fs::fcntl_setfl(&self, OFlags::empty())?;
        match written {
            // The device's sectors are larger than a page.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => self.write(offset, pieces),
            written => written,
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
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

/// Copies the pieces to a part of `buffer` that starts on a page.
fn aligned<'a>(buffer: &'a mut Vec<u8>, pieces: &[Bytes]) -> &'a [u8] {
    buffer.clear();
    buffer.reserve(pieces.iter().map(Bytes::len).sum::<usize>() + PAGE_BYTES as usize);
    let start = buffer.as_ptr().align_offset(PAGE_BYTES as usize);
    buffer.resize(start, 0);
    pieces.iter().for_each(|piece| buffer.extend_from_slice(piece));
    &buffer[start..]
}
