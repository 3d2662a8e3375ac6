//! The errors that a program may see.

use serde::{Deserialize, Serialize};

macro_rules! errnos {
    ($($variant:ident = $code:ident, $text:literal;)*) => {
        /// Why an operation was refused, in POSIX's terms.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
        pub enum Errno {
            $(#[error($text)] $variant,)*
        }

        impl Errno {
            /// The value for C's `errno`.
            pub fn code(self) -> i32 {
                match self { $(Self::$variant => libc::$code,)* }
            }
        }
    };
}

impl From<Errno> for std::io::Error {
    fn from(errno: Errno) -> Self {
        Self::from_raw_os_error(errno.code())
    }
}

errnos! {
    NotFound = ENOENT, "no such file or directory";
    Exists = EEXIST, "the name exists";
    NotDirectory = ENOTDIR, "not a directory";
    IsDirectory = EISDIR, "is a directory";
    NotEmpty = ENOTEMPTY, "the directory is not empty";
    NameTooLong = ENAMETOOLONG, "the name is too long";
    Denied = EACCES, "permission denied";
    NotPermitted = EPERM, "operation not permitted";
    Invalid = EINVAL, "invalid argument";
    Stale = ESTALE, "the file or listing no longer exists";
    WouldBlock = EAGAIN, "locked by another owner";
    NoSpace = ENOSPC, "no space left";
    TooLarge = EFBIG, "the file is too large";
    TooManyLinks = EMLINK, "too many links";
    Loop = ELOOP, "too many levels of symbolic links";
    NoAttribute = ENODATA, "no such extended attribute";
    Range = ERANGE, "out of range";
    Unsupported = EOPNOTSUPP, "operation not supported";
    BadHandle = EBADF, "the file is not open for this";
    Busy = EBUSY, "in use";
    NoLocks = ENOLCK, "too many locks";
    Interrupted = EINTR, "interrupted";
    TimedOut = ETIMEDOUT, "the servers did not answer in time";
    Io = EIO, "input/output error";
    NoMemory = ENOMEM, "the user's listings or writes take too much memory";
    TooManyOpen = ENFILE, "the user has too many files open";
    OverQuota = EDQUOT, "the quota is used up";
    OtherProject = EXDEV, "the directory is of another project";
    Deadlock = EDEADLK, "the lock's holder waits for a lock of the caller's";
    TextBusy = ETXTBSY, "a program's file cannot be both run and written";
}
