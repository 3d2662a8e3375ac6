//! Log files whose space is written before it is needed.
//!
//! Syncing into a block that was only allocated makes the file system sync its own records too,
//! which doubles the time of a small write. Old files are used again, so this matters only until
//! the log has first reached its full size.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::mem::take;
use std::path::Path;
use std::sync::Arc;

use raft_engine::env::{DefaultFileSystem, FileSystem, Permission, WriteExt};

/// Larger writes than this are a burst's, which has no bandwidth to spare for zeros.
const SMALL_WRITE_BYTES: usize = 16 << 10;

type Handle = <DefaultFileSystem as FileSystem>::Handle;
type File = <DefaultFileSystem as FileSystem>::Writer;

pub struct ZeroedFiles;

pub struct ZeroedFile {
    file: File,
    /// The same file, with a position of its own.
    ahead: File,
    /// Since space was last allocated.
    writes: usize,
    bytes: usize,
}

impl FileSystem for ZeroedFiles {
    type Handle = Handle;
    type Reader = File;
    type Writer = ZeroedFile;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<Handle> {
        DefaultFileSystem.create(path)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<Handle> {
        DefaultFileSystem.open(path, permission)
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        DefaultFileSystem.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        DefaultFileSystem.rename(from, to)
    }

    fn new_reader(&self, handle: Arc<Handle>) -> io::Result<File> {
        DefaultFileSystem.new_reader(handle)
    }

    fn new_writer(&self, handle: Arc<Handle>) -> io::Result<ZeroedFile> {
        let file = || DefaultFileSystem.new_writer(handle.clone());
        Ok(ZeroedFile { file: file()?, ahead: file()?, writes: 0, bytes: 0 })
    }
}

impl WriteExt for ZeroedFile {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.file.truncate(offset)
    }

    /// The engine only allocates past all that it has written.
    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.file.allocate(offset, size)?;
        if take(&mut self.bytes) <= take(&mut self.writes) * SMALL_WRITE_BYTES {
            self.ahead.seek(SeekFrom::Start(offset as u64))?;
            io::copy(&mut io::repeat(0).take(size as u64), &mut self.ahead)?;
        }
        Ok(())
    }
}

impl Write for ZeroedFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (self.writes, self.bytes) = (self.writes + 1, self.bytes + bytes.len());
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl Seek for ZeroedFile {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.file.seek(to)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const SPACE_BYTES: usize = 1 << 20;

    /// Makes `count` writes of `len` ones to a used file that is full of twos, allocates what
    /// follows, and writes a three. Returns the file, and where the space begins.
    fn allocate_after(count: usize, len: usize) -> (Vec<u8>, usize) {
        let (used, start) = (tempfile::NamedTempFile::new().unwrap(), count * len);
        fs::write(&used, vec![2; start + SPACE_BYTES]).unwrap();
        let handle = ZeroedFiles.open(&used, Permission::ReadWrite).unwrap();
        let mut file = ZeroedFiles.new_writer(handle.into()).unwrap();
        (0..count).for_each(|_| file.write_all(&vec![1; len]).unwrap());
        file.allocate(start, SPACE_BYTES).unwrap();
        file.write_all(&[3]).unwrap();
        (fs::read(&used).unwrap(), start)
    }

    #[test]
    fn after_small_writes_space_is_zeroed_and_neither_records_nor_the_position_move() {
        let (bytes, start) = allocate_after(5, SMALL_WRITE_BYTES);
        assert!(bytes == [vec![1; start], vec![3], vec![0; SPACE_BYTES - 1]].concat());
    }

    #[test]
    fn in_a_burst_space_is_only_allocated() {
        let (bytes, start) = allocate_after(5, SMALL_WRITE_BYTES + 1);
        assert!(bytes == [vec![1; start], vec![3], vec![2; SPACE_BYTES - 1]].concat());
    }
}
