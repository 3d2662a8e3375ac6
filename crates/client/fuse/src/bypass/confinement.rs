//! The mounts that a connected thread is confined by.
//!
//! We walk its paths without the kernel, and so would pass under a mount that covers a name, such as
//! a read-only bind mount. Mount points are told by their last name alone, which errs only towards
//! the kernel, and which no rename of a directory above them changes.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{Read, Seek};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use shoal_bypass::message::OpenDirectory;
use shoal_proto::Name;

use crate::caller::is_in_our_user_namespace;

/// The fields that every descriptor has come first, and are shorter.
const FDINFO_BYTES: u64 = 256;

pub struct Confinement {
    /// The thread's `mountinfo`, which tells when it has changed.
    table: File,
    /// Our file system's major and minor.
    device: (u32, u32),
    /// The table's lines for it, one of which is the mount that the thread was vouched for through.
    /// Empty if that may be out of sight.
    ours: BTreeSet<Vec<u8>>,
    covered: Arc<[Name]>,
}

impl Confinement {
    /// May block. `None` if the thread's table cannot be read or believed: in a user namespace one
    /// may `chroot`, and keep a directory open whose mounts the table then leaves out.
    pub fn of(thread: u32, is_trusted: bool, device: (u32, u32)) -> Option<Self> {
        if !is_in_our_user_namespace(thread) && !is_trusted {
            return None;
        }
        Self::read(File::open(format!("/proc/{thread}/mountinfo")).ok()?, device)
    }

    fn read(mut table: File, device: (u32, u32)) -> Option<Self> {
        let mut text = Vec::new();
        table.rewind().and_then(|()| table.read_to_end(&mut text)).ok()?;
        let covered = shoal_mounts::covered_names(&text).into_iter();
        let covered = covered.filter_map(|name| Name::new(name).ok()).collect();
        Some(Self { table, device, ours: shoal_mounts::lines_of(&text, device), covered })
    }

    /// Reads the table again, and so may block. `None` if the mount that the thread came through may
    /// have been moved, removed or remounted.
    pub fn refresh(self) -> Option<Self> {
        let now = Self::read(self.table, self.device)?;
        (!self.ours.is_empty() && self.ours.is_subset(&now.ours)).then_some(now)
    }

    /// The names that only the kernel may look up.
    pub fn covered(&self) -> Arc<[Name]> {
        self.covered.clone()
    }

    /// The ids of the mounts of our file system.
    pub fn mounts(&self) -> Vec<u64> {
        let id = |line: &Vec<u8>| {
            str::from_utf8(line.split(|&byte| byte == b' ').next()?).ok()?.parse().ok()
        };
        self.ours.iter().filter_map(id).collect()
    }

    /// Whether anything has been mounted, unmounted or remounted since. It says so once.
    pub fn has_changed(&self) -> bool {
        poll(&mut [PollFd::new(&self.table, PollFlags::PRI)], Some(&Timespec::default())) != Ok(0)
    }
}

/// The id of the mount through which a thread of this user has `open`, if it has. May block.
pub fn mount_of(open: OpenDirectory, thread: u32, uid: u32) -> Option<u64> {
    let (path, mut text) = (format!("/proc/{thread}/fdinfo/{}", open.descriptor), Vec::new());
    File::open(&path).ok()?.take(FDINFO_BYTES).read_to_end(&mut text).ok()?;
    // Asked last: the thread may have run a privileged program, or left its id to another user's.
    fs::metadata(path).ok().filter(|it| it.uid() == uid)?;
    let text = String::from_utf8_lossy(&text);
    let field = |label| text.lines().find_map(|line| line.strip_prefix(label)?.parse().ok());
    field("mnt_id:\t").filter(|_| field("ino:\t") == Some(open.inode))
}
