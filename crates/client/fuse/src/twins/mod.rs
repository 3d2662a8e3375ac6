//! The private mount whose inodes have the pages of mappings. `nodes` makes calls on it, and this file serves it.

mod nodes;

use std::ffi::OsStr;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::{
    FileHandle, Filesystem, FopenFlags, INodeNo, InitFlags, KernelConfig, LockOwner, OpenFlags,
    ReplyAttr, ReplyData, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyWrite, Request, RequestId,
    WriteFlags,
};
use shoal_proto::{Errno, Kind};
use shoal_vfs::ports::Span;
use shoal_vfs::{Handle, Ino, InodeReply, Stat, TwinFile, UNUSED_TWIN_BYTES, Vfs};
use tokio::runtime::Builder;

use self::nodes::Loans;
pub use self::nodes::Nodes;
use crate::affinity::release_new_thread;
use crate::dispatch::Dispatcher;
use crate::notify::Channel;
use crate::replies::Reply;
use crate::{connection, convert};

/// Of the opens that the daemon makes itself. No program's has this number.
const OWN_HANDLE: FileHandle = FileHandle(0);
/// The kernel is to ask for a node's name or size only when the daemon has it do so.
const FOR_GOOD: Duration = Duration::from_secs(1 << 30);

struct Requests {
    dispatcher: Dispatcher,
    loans: Arc<Loans>,
}

/// Makes the private mount for the mount of `main`, and serves it for as long as the process lives.
pub fn mount(
    dispatcher: Dispatcher,
    config: PathBuf,
    main: Arc<Channel>,
) -> io::Result<Arc<Nodes>> {
    let loans = Arc::<Loans>::default();
    let callers = Builder::new_current_thread()
        .thread_name("twin-calls")
        .on_thread_start(release_new_thread)
        .build()?;
    // It has one thread, so that requests are begun in the kernel's order.
    let (session, root, device) =
        connection::private(Requests { dispatcher, loans: loans.clone() }, &[])?;
    let _as_for_the_main_mount = connection::widen_readahead(device);
    let nodes = Nodes::new(root, Channel::of(&session)?, main, callers.handle().clone(), loans);
    std::thread::Builder::new().name("twins".into()).spawn(move || {
        let _callers = callers;
        connection::serve_private(session, device, &config)
    })?;
    nodes.add_spare()?;
    Ok(nodes.into())
}

impl Requests {
    fn attributes(&self, node: Ino) -> InodeReply {
        let size = self.loans.size(node).unwrap_or(UNUSED_TWIN_BYTES);
        InodeReply {
            stat: Stat { size, ..Stat::bare(node, Kind::File) },
            name_for: FOR_GOOD,
            stat_for: FOR_GOOD,
        }
    }

    /// Runs `work` for the descriptor that was mapped.
    fn serve<R: Reply, F>(
        &self,
        (node, handle): (INodeNo, FileHandle),
        reply: R,
        work: impl FnOnce(Arc<Vfs>, TwinFile) -> F + Send + 'static,
    ) where
        F: Future<Output = Result<R::Answer, Errno>> + Send + 'static,
    {
        let handle = (handle != OWN_HANDLE).then_some(Handle(handle.0));
        match self.loans.borrower(Ino(node.0)) {
            Some(file) => self.dispatcher.serve(reply, move |vfs| work(vfs, (file, handle))),
            None => reply.send(Err(Errno::BadHandle)),
        }
    }
}

impl Filesystem for Requests {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // Or a new size would drop every page.
        connection::agree(config, InitFlags::FUSE_EXPLICIT_INVAL_DATA)
    }

    fn interrupt(&self, _: &Request, _: RequestId) -> Result<(), fuser::Errno> {
        Err(fuser::Errno::ENOSYS)
    }

    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let node = name.to_str().and_then(|it| it.parse().ok()).ok_or(Errno::NotFound);
        reply.send(node.map(|it| self.attributes(Ino(it))));
    }

    fn getattr(&self, _: &Request, node: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.send(Ok(self.attributes(Ino(node.0))));
    }

    fn open(&self, request: &Request, node: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let open = |file| self.dispatcher.vfs().mappings.open(request.pid(), file, flags.0);
        let handle = self
            .loans
            .borrower(Ino(node.0))
            .and_then(open)
            .map_or(OWN_HANDLE, |it| FileHandle(it.0));
        if handle != OWN_HANDLE {
            self.dispatcher.affinity().accompany();
        }
        // A daemon that is killed could not answer the flush of its own descriptor.
        reply.opened(handle, FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH);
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
        self.serve((node, handle), reply, move |vfs, file| async move {
            vfs.mappings.fetch(file, offset, size as usize).await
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
        self.serve((node, handle), reply, move |vfs, file| async move {
            vfs.mappings.write_back(file, pages).await.and(Ok(len))
        });
    }

    /// An `msync`, whose pages the kernel has written back.
    fn fsync(&self, _: &Request, node: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        match handle {
            OWN_HANDLE => reply.ok(),
            _ => self.serve((node, handle), reply, |vfs, file| async move {
                vfs.mappings.sync(file).await
            }),
        }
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
        let thread = convert::thread(request);
        self.serve((node, handle), reply, move |vfs, file| async move {
            vfs.mappings.allocate(thread, file, offset..offset + length, mode).await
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
            _ => self.dispatcher.serve(reply, move |vfs| async move {
                vfs.files.release_twin(Handle(handle.0)).await
            }),
        }
    }
}
