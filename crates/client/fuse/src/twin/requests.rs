//! Serves the private mount.
//!
//! The kernel opens a twin in the midst of each open of its file, and keeps that open for as long as the
//! descriptor or one of its mappings lives. We give both opens the same handle.

use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::{
    FileAttr, FileHandle, Filesystem, FopenFlags, INodeNo, InitFlags, KernelConfig, LockOwner,
    OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyWrite, Request,
    RequestId, WriteFlags,
};
use shoal_proto::{Errno, FileId, Kind};
use tokio::runtime::{Builder, Handle};

use super::node::{Nodes, UNUSED_SIZE};
use super::{Span, Twin};
use crate::caller::Thread;
use crate::dispatch::{Dispatcher, Inode, Opened, Reply};
use crate::files::OpenFile;
use crate::kernel::agree;
use crate::mappings::Mapping;
use crate::mount::{connection, widen_readahead};
use crate::volume::Volume;
use crate::{convert, descriptors, watchdog};

/// Of the opens that we make ourselves. No program's has this number.
const OWN_HANDLE: FileHandle = FileHandle(0);
/// The kernel is to ask for a node's name or size only when we have it do so.
const FOR_GOOD: Duration = Duration::from_secs(1 << 30);

struct Requests(Dispatcher);

/// Makes the private mount for the mount of `main_channel`, and serves it for as long as the process lives.
pub fn mount(
    volume: Arc<Volume>,
    runtime: Handle,
    config: PathBuf,
    main_channel: OwnedFd,
) -> io::Result<Arc<Nodes>> {
    // It has one thread, so that requests are begun in the kernel's order.
    let requests = Requests(Dispatcher { volume, runtime });
    let (session, root) = connection::private(requests, &[], fuser::Config::default())?;
    let device = descriptors::held(&root).map(|it| (it.stx_dev_major, it.stx_dev_minor))?;
    let _as_for_the_main_mount = widen_readahead(device);
    let callers = Builder::new_current_thread().thread_name("twin-calls").build()?;
    let nodes = Nodes::new(&session, root, main_channel, callers.handle().clone())?;
    std::thread::Builder::new().name("twins".into()).spawn(move || {
        // The main mount has warned if there can be no watchdog.
        let (_callers, _watchdog) = (callers, watchdog::start(device));
        let _claim = shoal_mounts::claim_private(device, &config);
        session.run()
    })?;
    nodes.add_spare()?;
    Ok(nodes.into())
}

impl Requests {
    fn attributes(&self, node: INodeNo) -> Inode {
        let size = self.twin(node).map_or(UNUSED_SIZE, |it| it.node.size());
        let attr = FileAttr { size, ..convert::bare_attributes(FileId(node.0), Kind::File) };
        Inode { attr, name_for: FOR_GOOD, attr_for: FOR_GOOD }
    }

    fn mapping(&self, node: INodeNo) -> Option<Arc<Mapping>> {
        self.0.volume.mappings.of_twin(node)
    }

    fn twin(&self, node: INodeNo) -> Option<Arc<Twin>> {
        self.mapping(node)?.twin().cloned()
    }

    /// Runs `work` for the descriptor that was mapped.
    fn serve<R: Reply, F>(
        &self,
        (node, handle): (INodeNo, FileHandle),
        reply: R,
        work: impl FnOnce(Arc<Volume>, Arc<Twin>, Arc<OpenFile>) -> F,
    ) where
        F: Future<Output = Result<R::Answer, Errno>> + Send + 'static,
    {
        let open = match handle {
            OWN_HANDLE => self.mapping(node).and_then(|it| it.storer()),
            _ => self.0.volume.files.get(handle).ok(),
        };
        match self.twin(node).zip(open) {
            Some((twin, open)) => self.0.serve(reply, |volume| work(volume, twin, open)),
            None => reply.send(Err(Errno::BadHandle)),
        }
    }
}

impl Filesystem for Requests {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // Or a new size would drop every page.
        agree(config, InitFlags::FUSE_EXPLICIT_INVAL_DATA)
    }

    fn interrupt(&self, _: &Request, _: RequestId) -> Result<(), fuser::Errno> {
        Err(fuser::Errno::ENOSYS)
    }

    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let node = name.to_str().and_then(|it| it.parse().ok()).ok_or(Errno::NotFound);
        reply.send(node.map(|it| self.attributes(INodeNo(it))));
    }

    fn getattr(&self, _: &Request, node: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.send(Ok(self.attributes(node)));
    }

    fn open(&self, request: &Request, node: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let handle = self.mapping(node).and_then(|it| it.open_twin(request.pid(), flags.0));
        // A daemon that is killed could not answer the flush of its own descriptor.
        let flags = FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
        reply.send(Ok(Opened { handle: handle.unwrap_or(OWN_HANDLE), flags, backing_id: None }));
    }

    fn read(
        &self,
        _: &Request,
        node: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.serve((node, handle), reply, |volume, twin, open| async move {
            volume.expect_stores(&open).await?;
            let pages = twin.fetch(&open.file, offset, size as usize).await;
            // The first descriptor that can store may have been opened meanwhile.
            volume.expect_stores(&open).await?;
            volume.has_fenced_stores(&open).await;
            open.drop_copies_of_twin(offset..offset + u64::from(size)).await.and(pages)
        });
    }

    fn write(
        &self,
        _: &Request,
        node: INodeNo,
        handle: FileHandle,
        offset: u64,
        bytes: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (len, pages) =
            (bytes.len() as u32, Span { offset, bytes: Bytes::copy_from_slice(bytes) });
        self.serve((node, handle), reply, |volume, twin, open| async move {
            // First of all, so that whoever comes after a barrier waits for us.
            let _writing_back = twin.writing_back.read().await;
            if volume.has_fenced_stores(&open).await {
                open.file.lose(Errno::Io);
                return Err(Errno::Io);
            }
            twin.write_back(&open, pages).await.and(Ok(len))
        });
    }

    /// An `msync`, whose pages the kernel has written back.
    fn fsync(&self, _: &Request, node: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        if handle == OWN_HANDLE {
            return reply.ok();
        }
        self.serve((node, handle), reply, |volume, twin, open| async move {
            twin.node.while_locked(volume.sync_written(0, &open)).await
        });
    }

    /// `MADV_REMOVE`.
    fn fallocate(
        &self,
        request: &Request,
        node: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: i32,
        reply: ReplyEmpty,
    ) {
        let thread = Thread::of(request);
        self.serve((node, handle), reply, |volume, twin, _| async move {
            twin.node.while_locked(volume.allocate(thread, handle, offset, length, mode)).await
        });
    }

    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _flush: bool,
        reply: ReplyEmpty,
    ) {
        match handle {
            OWN_HANDLE => reply.ok(),
            _ => self.0.serve(reply, |volume| async move { volume.release(handle).await }),
        }
    }
}
