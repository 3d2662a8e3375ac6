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
use nix::libc;
use procfs::KernelVersion;
use serde::{Deserialize, Serialize};
use shoal_shared_file::cells::fill;
pub use shoal_shared_file::cells::{HOLE, TORN, identify};

use crate::action::{Action, Outcome};
use crate::actor::Actor;
use crate::blocks::Stamp;
use crate::syscall::lock;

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
    OpenToRead,
    Close,
    /// Makes the file so long, and maps it. From then on a write is a store, and a sync an `msync`.
    Map {
        len: u64,
    },
    /// As `Map`, and leaves the length alone.
    MapAsItIs,
    /// One `write` of several cells, with consecutive stamps.
    WriteRun {
        first: u64,
        len: u64,
        stamp: Stamp,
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
    /// From the mapping, with no system call before it.
    Peek {
        first: u64,
        len: u64,
    },
    /// Has the mapping fetch these cells' pages.
    Touch {
        first: u64,
        len: u64,
    },
    /// Takes the process's lock on a cell, and ends it.
    LockAndUnlock {
        cell: u64,
    },
}

pub const CREATE: Call = Call::Open { creates: true, truncates: false };
pub const OPEN: Call = Call::Open { creates: false, truncates: false };

/// A read that opens the file for itself.
pub fn audit(path: &str, cell_bytes: u64, first: u64, len: u64) -> Action {
    let call = Call::Read { first, len, fresh: true };
    Action::Cells { path: path.into(), descriptor: 0, cell_bytes, call }
}

/// A stamp that no other write has.
pub fn stamp() -> Stamp {
    rand::random::<Stamp>().max(TORN + 1)
}

/// One thread's descriptor.
pub struct Descriptor<'a> {
    actor: &'a Actor,
    path: String,
    number: u64,
    cell_bytes: u64,
    file: RefCell<Option<File>>,
    mapping: RefCell<Option<MmapMut>>,
}

impl<'a> Descriptor<'a> {
    /// It is not open yet.
    pub fn new(actor: &'a Actor, path: String, cell_bytes: u64) -> Self {
        let (file, mapping) = Default::default();
        Self { actor, path, number: rand::random(), cell_bytes, file, mapping }
    }

    /// `None` if the call that opens it fails.
    pub fn open(actor: &'a Actor, path: &str, cell_bytes: u64, how: Call) -> Option<Self> {
        let file = Self::new(actor, path.into(), cell_bytes);
        file.call(how).then_some(file)
    }

    /// As [`Self::call`], for a caller that gives up at a failure.
    pub fn must(&self, call: Call) -> Option<()> {
        self.call(call).then_some(())
    }

    pub fn must_all(&self, calls: impl IntoIterator<Item = Call>) -> Option<()> {
        calls.into_iter().try_for_each(|call| self.must(call))
    }

    /// Makes a call and records it. False if it failed.
    pub fn call(&self, call: Call) -> bool {
        let (path, descriptor, cell_bytes) = (self.path.clone(), self.number, self.cell_bytes);
        let action = Action::Cells { path, descriptor, cell_bytes, call };
        let outcome = self.actor.act_on_mount(action, |root, got| {
            self.attempt(root, call, got).map_err(|it| Errno::try_from(it).unwrap_or(Errno::EIO))
        });
        outcome.seen.error.is_none()
    }

    fn attempt(&self, root: &Path, call: Call, got: &mut Outcome) -> io::Result<()> {
        let (mut file, mut mapping) = (self.file.borrow_mut(), self.mapping.borrow_mut());
        let path = root.join(self.path.trim_start_matches('/'));
        if let Call::Open { creates, truncates } = call {
            let mut options = File::options();
            options.read(true).write(true).create(creates).truncate(truncates);
            *file = Some(options.open(path)?);
        } else if call == Call::OpenToRead {
            *file = Some(File::open(path)?);
        }
        let (mut open, bytes) = (file.as_ref().ok_or(Errno::EBADF)?, self.cell_bytes);
        match (call, &mut *mapping) {
            (Call::Open { .. } | Call::OpenToRead, _) => {}
            (Call::Close, mapping) => {
                *mapping = None;
                file.take().map(nix::unistd::close).transpose()?;
            }
            (Call::Map { .. } | Call::MapAsItIs, mapping) => {
                if let Call::Map { len } = call {
                    fallocate(open, FallocateFlags::empty(), 0, (len * bytes) as i64)?;
                }
                // SAFETY: no thread uses a cell that was cut off, or stores into one that another may be writing.
                *mapping = Some(unsafe { MmapMut::map_mut(open)? });
            }
            (Call::Write { cell, stamp }, Some(mapping)) => {
                let cell = (cell * bytes) as usize..((cell + 1) * bytes) as usize;
                mapping[cell].copy_from_slice(&fill(stamp, 1, bytes));
            }
            (Call::Write { cell, stamp }, None) => {
                open.write_all_at(&fill(stamp, 1, bytes), cell * bytes)?;
            }
            (Call::WriteRun { first, len, stamp }, _) => {
                open.write_all_at(&fill(stamp, len, bytes), first * bytes)?;
            }
            (Call::LockAndUnlock { cell }, _) => {
                lock(open, libc::F_WRLCK, cell * bytes, bytes)?;
                lock(open, libc::F_UNLCK, cell * bytes, bytes)?;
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
            (
                Call::Load { first, len } | Call::Peek { first, len } | Call::Touch { first, len },
                mapping,
            ) => {
                matches!(call, Call::Load { .. }).then(|| open.metadata()).transpose()?;
                let rest = &mapping.as_ref().ok_or(Errno::EBADF)?[(first * bytes) as usize..];
                let found = Vec::from(&rest[..rest.len().min((len * bytes) as usize)]);
                match call {
                    Call::Touch { .. } => drop(std::hint::black_box(found)),
                    _ => got.cells = identify(&found, bytes),
                }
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
