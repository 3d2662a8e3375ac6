//! What a program and a daemon say over a `SOCK_SEQPACKET` socket. Each request has one reply:
//! a [`Reply`], and a list of what else is [`Known`].
//!
//! Nothing in a message says who is asking, or from which directory. The kernel says both: the
//! daemon greets a connection with a nonce, and the program sets that as the [`XATTR`] of a
//! directory on the mount. The request that the kernel makes of this names the user, and proves that
//! the user can reach that directory, through a mount that is writable.

use std::time::Duration;

use rustix::ioctl::{Opcode, opcode};
use serde::{Deserialize, Serialize};
use shoal_mirror::Ticket;
use shoal_proto::board::Proof;
use shoal_proto::meta::Expiry;
use shoal_proto::{Errno, Name, Timestamp};

/// Read, it is the socket's path. Written, it vouches for a connection. In the `system`
/// namespace the kernel asks for no right to the directory, which is often a root that few may write.
pub const XATTR: &str = "system.shoal.bypass";
/// With a connection's [`connection_name`] after it: read, it has the daemon carry out that connection's last
/// [`Request::Remove`], and is the encoded [`Reply`]. The kernel keeps a killed thread until such a read has ended.
pub const REMOVE_XATTR: &str = "system.shoal.remove";
/// Read, it is empty, and the daemon has first committed every file. Up to Linux 7.3 no `syncfs` reaches it.
pub const SYNC_XATTR: &str = "system.shoal.sync";
/// A library and a daemon that differ in this leave everything to the kernel.
pub const VERSION: u32 = 7;
/// An `ioctl` on an open file. It takes an encoded range of bytes to mirror, and gives the [`Terms`].
pub const LEND: Opcode = opcode::read_write::<[u8; LEND_BYTES]>(b'S', 0xb0);
pub const LEND_BYTES: usize = 128;
/// An `ioctl` on an open directory, which takes an encoded [`Expiry`]. For as long as the directory stays open, that
/// is what the thread's unlinks in it do. One that succeeds and removes nothing gives [`SPARED`].
pub const EXPIRE: Opcode = opcode::write::<[u8; EXPIRE_BYTES]>(b'S', 0xb1);
pub const EXPIRE_BYTES: usize = 32;
/// After an unlink that succeeds, the kernel would take the name for gone.
pub const SPARED: Errno = Errno::Exists;
/// Linux's `PATH_MAX`, which counts the final NUL.
pub const PATH_BYTES: usize = 4096;
/// Marks an alias: a number that a lookup has given the kernel in place of a file's id, and that a `stat`
/// shows if it does not ask. No file id has this bit.
pub const ALIAS: u64 = 1 << 63;
/// Room for the longest path, as many bytes of names, and the rest of their request.
pub const MESSAGE_BYTES: usize = 2 * PATH_BYTES + 64;
/// The most names in a [`Request::Remove`].
pub const MOST_REMOVALS: usize = 256;
/// Room for a reply, with all that is [`Known`].
pub const REPLY_BYTES: usize = 32 << 10;

/// Shown to the mount by a program, so that the kernel says whose its connection is.
pub type Nonce = [u8; 16];

/// Tells a connection from the others, in its [`REMOVE_XATTR`].
pub fn connection_name(nonce: &Nonce) -> String {
    format!(".shoal-{:032x}", u128::from_le_bytes(*nonce))
}

/// The daemon's first message. The next, once the nonce is back, is [`Reply::Done`], with a descriptor
/// of the [`Board`](shoal_proto::board::Board) if there is one.
#[derive(Debug, Serialize, Deserialize)]
pub struct Greeting {
    pub version: u32,
    pub nonce: Nonce,
    /// The daemon's [`user_namespace`], in which the ids of a [`Stat`] are meant.
    pub user_namespace: Option<u64>,
    /// By the clock on which the board's leases end. A program in another time namespace has another.
    pub now: Duration,
}

/// Paths are from the connection's directory, or `from` another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Request<'a> {
    /// Looks a regular file up, as the kernel does before an `open` with these `flags`. Answer: `Found`. The
    /// library of release 0.5 also sends it with `O_CREAT`, which is `Declined`.
    Find { path: &'a [u8], from: Option<OpenDirectory>, flags: i32, unused: (u16, u16) },
    /// From the library of release 0.5, after an `open` has failed. Answer: `Declined`.
    Abandon,
    /// As `lstat`. Answer: `Stat`.
    Stat { path: &'a [u8], from: Option<OpenDirectory> },
    /// Keeps the numbers of the later requests.
    Retired3,
    /// Removes all at once these `names` in `dir`, which have slashes between them. Answer: `Removed` for a purge,
    /// which takes no new file. Any other is `Declined`, and awaits the thread's [`REMOVE_XATTR`].
    /// All that [removes](Self::removes) is `Declined` to a thread without `CAP_SYS_ADMIN`.
    Remove { dir: &'a [u8], names: &'a [u8], how: Removal },
    /// Keeps the numbers of the later requests.
    Retired5,
    /// Answer: `Done` alone, with a read-only descriptor if the mirror is still there.
    Mirror { ticket: Ticket },
    /// Has the servers unlink what files they can in the connection's directory. It takes the way of a `Remove`.
    /// Answer: `Done`.
    Drain,
}

/// While the proof holds, a file has this size, and the bytes of this mirror.
#[derive(Debug, Serialize, Deserialize)]
pub struct Terms {
    pub ticket: Ticket,
    pub inode: u64,
    pub size: u64,
    pub proof: Proof,
}

/// What a [`Request::Remove`] does to each name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Removal {
    Unlink,
    Directory,
    Expire(Expiry),
}

impl Request<'_> {
    pub fn removes(&self) -> bool {
        match self {
            // The first steps of a purge only look.
            Self::Remove {
                how: Removal::Expire(Expiry::Watch | Expiry::Rehearse { .. }), ..
            } => false,
            request => matches!(request, Self::Remove { .. } | Self::Drain),
        }
    }
}

/// One of the thread's descriptors. The daemon asks the kernel whether that is so.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OpenDirectory {
    pub descriptor: i32,
    /// The id of the mount that it was opened through.
    pub mount: u64,
    pub inode: u64,
}

/// What a [`Request::Stat`] would get, if its path were the request's with this last name. It holds
/// for as long as its proof does, and the thread's user and mounts stay the same.
#[derive(Debug, Serialize, Deserialize)]
pub struct Known {
    pub name: Name,
    pub answer: Result<Stat, Errno>,
    /// The inode number of the directory that the name is in, if the path leads that far.
    pub dir: Option<u64>,
    pub proof: Proof,
}

/// Each [`Request`] says which of these it gets when it succeeds.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Done,
    /// With the inode number of the directory that it is in.
    Found {
        dir: u64,
        unused: bool,
    },
    Stat(Stat),
    /// `None` for a name that is declined.
    Removed(Vec<Option<Result<(), Errno>>>),
    Failed(Errno),
    /// Nothing was done: this is a case for the kernel.
    Declined,
}

/// What a program needs to fill in a `struct stat`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stat {
    pub inode: u64,
    /// With the file's type.
    pub mode: u16,
    pub links: u32,
    pub uid: u32,
    pub gid: u32,
    pub device: u32,
    pub size: u64,
    pub blocks: u64,
    pub block_bytes: u32,
    pub accessed: Timestamp,
    pub modified: Timestamp,
    pub changed: Timestamp,
    pub born: Option<Timestamp>,
    /// Whether it has an access control list of either kind.
    pub has_acl: bool,
}

/// Identifies this process's user namespace.
pub fn user_namespace() -> Option<u64> {
    rustix::fs::stat(c"/proc/self/ns/user").ok().map(|stat| stat.st_ino)
}
