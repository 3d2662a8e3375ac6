//! A disk's image that can fail a write: one file, served over FUSE from memory.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use fuser::{
    BackgroundSession, Config, Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags,
    INodeNo, LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyOpen, ReplyWrite,
    Request, WriteFlags,
};
use nix::sys::memfd::{MFdFlags, memfd_create};
use parking_lot::Mutex;

const IMAGE_BYTES: u64 = 8 << 30;
const BLOCK_BYTES: usize = 4096;

pub struct FailingImage {
    plan: Arc<Mutex<Plan>>,
    _session: BackgroundSession,
}

/// Decides which write fails.
#[derive(Default)]
struct Plan {
    /// The blocks that `mkfs` has written. A failure in its journal would stop the file system.
    spared: HashSet<u64>,
    is_formatted: bool,
    is_armed: bool,
}

impl Plan {
    fn fails(&mut self, offset: u64, bytes: &[u8]) -> bool {
        let mut blocks = (offset / BLOCK_BYTES as u64..).zip(bytes.chunks(BLOCK_BYTES));
        if !self.is_formatted {
            self.spared.extend(blocks.map(|(number, _)| number));
            return false;
        }
        // A block that ends in zeros is a log's tail, which the next append would write again.
        let fails = self.is_armed
            && blocks
                .any(|(number, block)| !self.spared.contains(&number) && !block.ends_with(&[0; 8]));
        self.is_armed &= !fails;
        fails
    }
}

impl FailingImage {
    pub fn serve(path: &Path) -> io::Result<Self> {
        let bytes = File::from(memfd_create("image", MFdFlags::MFD_CLOEXEC)?);
        bytes.set_len(IMAGE_BYTES)?;
        File::create(path)?;
        let plan = Arc::<Mutex<Plan>>::default();
        let server = Server { bytes, plan: plan.clone() };
        Ok(Self { plan, _session: fuser::spawn_mount(server, path, &Config::default())? })
    }

    /// No block that has been written so far will ever fail.
    pub fn end_formatting(&self) {
        self.plan.lock().is_formatted = true;
    }

    /// While it is armed, the next write that fills a block gives `EIO`, and disarms it.
    pub fn set_armed(&self, is_armed: bool) {
        self.plan.lock().is_armed = is_armed;
    }

    pub fn is_armed(&self) -> bool {
        self.plan.lock().is_armed
    }
}

struct Server {
    bytes: File,
    plan: Arc<Mutex<Plan>>,
}

impl Filesystem for Server {
    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let attr = FileAttr {
            ino,
            size: IMAGE_BYTES,
            blocks: 0,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: BLOCK_BYTES as u32,
            flags: 0,
        };
        reply.attr(&Duration::from_secs(3600), &attr);
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let mut bytes = vec![0; size as usize];
        match self.bytes.read_at(&mut bytes, offset) {
            Ok(count) => reply.data(&bytes[..count]),
            Err(_) => reply.error(Errno::EIO),
        }
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        bytes: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        match !self.plan.lock().fails(offset, bytes)
            && self.bytes.write_all_at(bytes, offset).is_ok()
        {
            true => reply.written(bytes.len() as u32),
            false => reply.error(Errno::EIO),
        }
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_write_fails_and_it_fills_a_block_that_mkfs_did_not_write() {
        let (full, mut plan) = ([7; BLOCK_BYTES], Plan::default());
        let tail = [&full[..100], &[0; BLOCK_BYTES - 100]].concat();
        assert!(!plan.fails(0, &full));
        (plan.is_formatted, plan.is_armed) = (true, true);
        let writes = [(0, &full[..]), (4096, &tail), (4096, &full), (8192, &full)];
        assert_eq!(writes.map(|(at, bytes)| plan.fails(at, bytes)), [false, false, true, false]);
    }
}
