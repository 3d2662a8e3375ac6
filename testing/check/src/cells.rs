//! Single calls on a descriptor of a mount, each recorded by itself. Their file is a row of *cells*
//! of one size, which need be no multiple of anything, and each cell names the write that filled it.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::LazyLock;

use memmap2::MmapMut;
use nix::errno::Errno;
use nix::fcntl::{FallocateFlags, FcntlArg, OFlag, fallocate, fcntl};
use procfs::KernelVersion;
use serde::{Deserialize, Serialize};
use shoal_shared_file::cells::fill;
pub use shoal_shared_file::cells::{HOLE, TORN, identify};

use crate::action::{Action, Outcome};
use crate::actor::Actor;
use crate::blocks::Stamp;

/// Before Linux 6.6 a mount refuses shared mappings.
pub static CAN_MAP: LazyLock<bool> =
    LazyLock::new(|| KernelVersion::current().is_ok_and(|it| it >= KernelVersion::new(6, 6, 0)));

/// Offsets and lengths are in cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    /// To read and write.
    Open {
        creates: bool,
        truncates: bool,
    },
    Close,
    /// Makes the file so long, and maps it. From then on a write is a store, and a sync an `msync`.
    Map {
        len: u64,
    },
    Write {
        cell: u64,
        stamp: Stamp,
    },
    Append {
        stamp: Stamp,
    },
    Punch {
        cell: u64,
    },
    Truncate {
        len: u64,
    },
    Sync,
    Size,
    /// If it is `fresh`, an `fstat` goes first, which brings other clients' writes.
    Read {
        first: u64,
        len: u64,
        fresh: bool,
    },
    /// As a fresh read, but from the mapping.
    Load {
        first: u64,
        len: u64,
    },
}

/// A stamp that no other write has.
pub fn stamp() -> Stamp {
    rand::random::<Stamp>().max(TORN + 1)
}

/// One thread's descriptor.
pub struct Descriptor<'a> {
    actor: &'a Actor,
    path: String,
    cell_bytes: u64,
    file: RefCell<Option<File>>,
    mapping: RefCell<Option<MmapMut>>,
}

impl<'a> Descriptor<'a> {
    /// It is not open yet.
    pub fn new(actor: &'a Actor, path: String, cell_bytes: u64) -> Self {
        let (file, mapping) = Default::default();
        Self { actor, path, cell_bytes, file, mapping }
    }

    /// Makes a call and records it. False if it failed.
    pub fn call(&self, call: Call) -> bool {
        let action = Action::Cells { path: self.path.clone(), cell_bytes: self.cell_bytes, call };
        let outcome = self.actor.act_on_mount(action, |root, got| {
            self.attempt(root, call, got).map_err(|it| Errno::try_from(it).unwrap_or(Errno::EIO))
        });
        outcome.seen.error.is_none()
    }

    fn attempt(&self, root: &Path, call: Call, got: &mut Outcome) -> io::Result<()> {
        let (mut file, mut mapping) = (self.file.borrow_mut(), self.mapping.borrow_mut());
        if let Call::Open { creates, truncates } = call {
            let mut options = File::options();
            options.read(true).write(true).create(creates).truncate(truncates);
            *file = Some(options.open(root.join(self.path.trim_start_matches('/')))?);
        }
        let (mut open, bytes) = (file.as_ref().ok_or(Errno::EBADF)?, self.cell_bytes);
        match (call, &mut *mapping) {
            (Call::Open { .. }, _) => {}
            (Call::Close, mapping) => {
                *mapping = None;
                file.take().map(nix::unistd::close).transpose()?;
            }
            (Call::Map { len }, mapping) => {
                fallocate(open, FallocateFlags::empty(), 0, (len * bytes) as i64)?;
                // SAFETY: nobody shortens a mapped file, and a thread stores only into its own cells.
                *mapping = Some(unsafe { MmapMut::map_mut(open)? });
            }
            (Call::Write { cell, stamp }, Some(mapping)) => {
                let cell = (cell * bytes) as usize..((cell + 1) * bytes) as usize;
                mapping[cell].copy_from_slice(&fill(stamp, 1, bytes));
            }
            (Call::Write { cell, stamp }, None) => {
                open.write_all_at(&fill(stamp, 1, bytes), cell * bytes)?;
            }
            (Call::Append { stamp }, _) => {
                fcntl(open, FcntlArg::F_SETFL(OFlag::O_APPEND))?;
                open.write_all(&fill(stamp, 1, bytes))?;
                fcntl(open, FcntlArg::F_SETFL(OFlag::empty()))?;
            }
            (Call::Punch { cell }, _) => {
                let mode =
                    FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
                fallocate(open, mode, (cell * bytes) as i64, bytes as i64)?;
            }
            (Call::Truncate { len }, _) => open.set_len(len * bytes)?,
            (Call::Sync, Some(mapping)) => mapping.flush()?,
            (Call::Sync, None) => open.sync_all()?,
            (Call::Size, _) => got.seen.got_size = Some(open.metadata()?.len()),
            (Call::Load { first, len }, mapping) => {
                open.metadata()?;
                let rest = &mapping.as_ref().ok_or(Errno::EBADF)?[(first * bytes) as usize..];
                let found = Vec::from(&rest[..rest.len().min((len * bytes) as usize)]);
                got.cells = identify(&found, bytes);
            }
            (Call::Read { first, len, fresh }, _) => {
                fresh.then(|| open.metadata()).transpose()?;
                let mut found = vec![0; (len * bytes) as usize];
                let count = open.read_at(&mut found, first * bytes)?;
                got.cells = identify(&found[..count], bytes);
            }
        }
        Ok(())
    }
}
