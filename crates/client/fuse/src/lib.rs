//! The mount: the kernel's requests, answered by a client.
//!
//! The kernel must ask before it uses anything that another client could change: a name or an attribute.
//! A mapping's pages are good until the next `open`, `stat`, `fsync` or lock, which ask too. So no recall
//! of a lock need reach the kernel, which could deadlock (`journal/mount.md`), and the client's own cache,
//! which locks keep coherent, answers instead.
//!
//! `kernel` turns each request into a call on a `Volume`, whose parts are `names`, `files`,
//! `listing`, `locks`, `mappings`, `xattrs`, `acl`, `moved` and `removed`. `dispatch` decides which thread runs it.
//! `cached` knows what the kernel keeps of a file, `page_cache` corrects it, and `watchdog` makes that safe.
//! `descriptors` finds the way to an inode of the kernel's. `twin` has the pages of mappings, and `notify` changes what an inode holds.
//! `fence` stops a process that has lost a lock, also one of which `lock_records` tell. `stop` saves all files.
//! `write_calls` tells which requests are one write. `prefetch` makes lookups before the kernel
//! asks. `bypass` serves programs that have the preload library.
//! `permissions` answers the kernel's own checks, and `users` bounds what each local user may hold, with `backlog` for writes.
//! `watches` corrects what the kernel uses without asking, and `unopened` keeps the files that it holds without an open.
//! `threads` tells what a request is for. `model` stands in for the kernel, in the load generator.

mod acl;
mod backlog;
mod bypass;
mod cached;
mod caller;
mod calls;
mod convert;
mod descriptors;
mod dispatch;
mod fence;
mod files;
mod inodes;
mod kernel;
mod listing;
mod lock_records;
mod locks;
mod long_reads;
mod mappings;
mod model;
mod mount;
mod moved;
mod names;
mod notify;
mod page_cache;
mod permissions;
mod prefetch;
mod removed;
mod running;
mod scans;
mod stop;
mod threads;
mod twin;
mod unopened;
mod users;
mod volume;
mod walks;
mod watchdog;
mod watches;
mod write_calls;
mod xattrs;

pub use fuser::{FileType, MountOption};
pub use model::{Descriptor, ModelMount};
pub use mount::{Mount, Options, Runtimes};
pub use xattrs::{
    DISKS_XATTR, LAYOUT_XATTR, LIMIT_XATTR, PROBLEMS_XATTR, PROJECT_XATTR, STRIPES_XATTR,
    usage_xattr,
};
