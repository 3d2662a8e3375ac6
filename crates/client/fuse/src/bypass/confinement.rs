//! The mounts that a connected thread is confined by.
//!
//! We walk its paths without the kernel, and so would pass under a mount that covers a name, such as
//! a read-only bind mount. Mount points are told by their last name alone, which errs only towards
//! the kernel, and which no rename of a directory above them changes.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use shoal_bypass::message::user_namespace;
use shoal_proto::Name;

pub struct Confinement {
    /// The thread's `mountinfo`, which tells when it has changed.
    table: File,
    covered: Arc<[Name]>,
}

impl Confinement {
    /// May block. `None` if the thread's table cannot be read or believed: in a user namespace one
    /// may `chroot`, and keep a directory open whose mounts the table then leaves out.
    pub fn of(thread: u32, is_trusted: bool) -> Option<Self> {
        let namespace = fs::metadata(format!("/proc/{thread}/ns/user")).ok().map(|it| it.ino());
        if namespace != user_namespace() && !is_trusted {
            return None;
        }
        let (mut table, mut text) = (File::open(format!("/proc/{thread}/mountinfo")).ok()?, vec![]);
        table.read_to_end(&mut text).ok()?;
        let covered = shoal_mounts::covered_names(&text).into_iter();
        Some(Self { table, covered: covered.filter_map(|name| Name::new(name).ok()).collect() })
    }

    /// The names that only the kernel may look up.
    pub fn covered(&self) -> Arc<[Name]> {
        self.covered.clone()
    }

    /// Whether anything has been mounted, unmounted or remounted since. It says so once.
    pub fn has_changed(&self) -> bool {
        poll(&mut [PollFd::new(&self.table, PollFlags::PRI)], Some(&Timespec::default())) != Ok(0)
    }
}
