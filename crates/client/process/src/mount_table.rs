//! The mounts that a thread sees.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read, Seek};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;

use crate::credentials::is_in_our_user_namespace;
use crate::fields::Device;

/// An open `mountinfo`, which keeps its namespace alive.
pub struct MountTable(File);

impl MountTable {
    pub fn own() -> io::Result<Self> {
        File::open("/proc/self/mountinfo").map(Self)
    }

    fn of(thread: u32) -> Option<Self> {
        File::open(format!("/proc/{thread}/mountinfo")).ok().map(Self)
    }

    pub fn read(&mut self) -> io::Result<Vec<u8>> {
        let mut text = Vec::new();
        self.0.rewind().and_then(|()| self.0.read_to_end(&mut text)).and(Ok(text))
    }

    pub fn await_change(&self) -> io::Result<()> {
        Ok(retry_on_intr(|| poll(&mut [PollFd::new(&self.0, PollFlags::PRI)], None)).map(drop)?)
    }

    /// Whether anything has been mounted, unmounted or remounted since. It says so once.
    fn has_changed(&self) -> bool {
        poll(&mut [PollFd::new(&self.0, PollFlags::PRI)], Some(&Timespec::default())) != Ok(0)
    }
}

/// The mounts by which a thread is confined whose paths the daemon walks without the kernel.
///
/// The daemon would pass under a mount that covers a name, such as a read-only bind mount. Another node can rename a mount
/// point before the table shows that, so the table tells only whether there is any.
pub struct Confinement {
    table: MountTable,
    device: Device,
    /// The table's lines for that device, one of which is the mount that the thread was admitted through.
    /// Empty if that may be out of sight.
    ours: BTreeSet<Vec<u8>>,
    is_covered: bool,
}

impl Confinement {
    /// May block. `None` if the thread's table cannot be read or believed: in a user namespace one
    /// may `chroot`, and keep a directory open whose mounts the table then leaves out.
    pub fn of(thread: u32, is_trusted: bool, device: Device) -> Option<Self> {
        if !is_in_our_user_namespace(thread) && !is_trusted {
            return None;
        }
        Self::read(MountTable::of(thread)?, device)
    }

    fn read(mut table: MountTable, device: Device) -> Option<Self> {
        let text = table.read().ok()?;
        let is_covered = shoal_mounts::has_mounts_within(&text, device);
        Some(Self { table, device, ours: shoal_mounts::lines_of(&text, device), is_covered })
    }

    /// Reads the table again, and so may block. `None` if the mount that the thread came through may
    /// have been moved, removed or remounted.
    pub fn refresh(self) -> Option<Self> {
        let now = Self::read(self.table, self.device)?;
        (!self.ours.is_empty() && self.ours.is_subset(&now.ours)).then_some(now)
    }

    /// Whether something may be mounted within the file system. Only the kernel may then walk a path.
    pub fn is_covered(&self) -> bool {
        self.is_covered
    }

    /// The ids of the mounts of this file system.
    pub fn mounts(&self) -> Vec<u64> {
        let id = |line: &Vec<u8>| {
            str::from_utf8(line.split(|&byte| byte == b' ').next()?).ok()?.parse().ok()
        };
        self.ours.iter().filter_map(id).collect()
    }

    /// Whether the mount with this id is of this file system, and may be written.
    pub fn is_writable(&self, mount: u64) -> bool {
        // The options of the mount and those of the file system both begin with it.
        let is_read_only = |field: &[u8]| field == b"ro" || field.starts_with(b"ro,");
        let line = self.ours.iter().find(|line| line.starts_with(format!("{mount} ").as_bytes()));
        line.is_some_and(|line| !line.split(|&byte| byte == b' ').skip(5).any(is_read_only))
    }

    /// Whether anything has been mounted, unmounted or remounted since. It says so once.
    pub fn has_changed(&self) -> bool {
        self.table.has_changed()
    }
}
