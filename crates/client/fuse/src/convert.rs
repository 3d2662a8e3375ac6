//! The kernel's words for things, and ours.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::{FileAttr, FileType, INodeNo, RenameFlags, TimeOrNow};
use shoal_client::OpenFlags;
use shoal_proto::lock::LockMode;
use shoal_proto::meta::{RenameMode, SetTime, XattrMode};
use shoal_proto::{Attr, Errno, FileId, Kind, Name, Rights, Timestamp};

/// The size of read and write that programs are advised to use, and the largest that we take.
pub const IO_BYTES: u32 = 1 << 20;
/// Marks the open that `execve` makes. It is in no header of user space.
const OPEN_TO_EXECUTE: i32 = 0o40;

pub fn name(name: &OsStr) -> Result<Name, Errno> {
    Name::new(name.as_bytes())
}

pub fn permissions(mode: u32) -> u16 {
    (mode & 0o7777) as u16
}

pub fn kind(mode: u32) -> Result<Kind, Errno> {
    match mode & libc::S_IFMT {
        libc::S_IFREG => Ok(Kind::File),
        libc::S_IFIFO => Ok(Kind::Fifo),
        libc::S_IFSOCK => Ok(Kind::Socket),
        libc::S_IFCHR => Ok(Kind::CharDevice),
        libc::S_IFBLK => Ok(Kind::BlockDevice),
        _ => Err(Errno::Invalid),
    }
}

pub fn type_bits(kind: Kind) -> u32 {
    match kind {
        Kind::File => libc::S_IFREG,
        Kind::Directory => libc::S_IFDIR,
        Kind::Symlink => libc::S_IFLNK,
        Kind::Fifo => libc::S_IFIFO,
        Kind::Socket => libc::S_IFSOCK,
        Kind::CharDevice => libc::S_IFCHR,
        Kind::BlockDevice => libc::S_IFBLK,
    }
}

pub fn file_type(kind: Kind) -> FileType {
    match kind {
        Kind::File => FileType::RegularFile,
        Kind::Directory => FileType::Directory,
        Kind::Symlink => FileType::Symlink,
        Kind::Fifo => FileType::NamedPipe,
        Kind::Socket => FileType::Socket,
        Kind::CharDevice => FileType::CharDevice,
        Kind::BlockDevice => FileType::BlockDevice,
    }
}

pub fn open_flags(flags: i32) -> OpenFlags {
    let rights = match flags & libc::O_ACCMODE {
        _ if flags & OPEN_TO_EXECUTE != 0 => Rights::EXECUTE,
        libc::O_RDONLY => Rights::READ,
        libc::O_WRONLY => Rights::WRITE,
        _ => Rights::READ | Rights::WRITE,
    };
    OpenFlags { truncate: flags & libc::O_TRUNC != 0, ..OpenFlags::new(rights) }
}

pub fn rename_mode(flags: RenameFlags) -> Result<RenameMode, Errno> {
    match flags.bits() {
        0 => Ok(RenameMode::Replace),
        libc::RENAME_NOREPLACE => Ok(RenameMode::NoReplace),
        libc::RENAME_EXCHANGE => Ok(RenameMode::Exchange),
        _ => Err(Errno::Invalid),
    }
}

pub fn xattr_mode(flags: i32) -> Result<XattrMode, Errno> {
    match flags {
        0 => Ok(XattrMode::Either),
        libc::XATTR_CREATE => Ok(XattrMode::Create),
        libc::XATTR_REPLACE => Ok(XattrMode::Replace),
        _ => Err(Errno::Invalid),
    }
}

pub fn lock_mode(lock_type: i32) -> LockMode {
    match lock_type {
        libc::F_RDLCK => LockMode::Shared,
        libc::F_WRLCK => LockMode::Exclusive,
        _ => LockMode::Unlocked,
    }
}

pub fn lock_type(mode: LockMode) -> i32 {
    match mode {
        LockMode::Shared => libc::F_RDLCK,
        LockMode::Exclusive => libc::F_WRLCK,
        LockMode::Unlocked => libc::F_UNLCK,
    }
}

pub fn set_time(time: TimeOrNow) -> SetTime {
    let TimeOrNow::SpecificTime(time) = time else { return SetTime::Now };
    SetTime::To(time.into())
}

fn system_time(Timestamp { seconds, nanos }: Timestamp) -> SystemTime {
    let whole = Duration::from_secs(seconds.unsigned_abs());
    let second = if seconds < 0 { UNIX_EPOCH - whole } else { UNIX_EPOCH + whole };
    second + Duration::from_nanos(nanos.min(999_999_999).into())
}

pub fn attributes(attr: &Attr) -> FileAttr {
    FileAttr {
        size: attr.size,
        blocks: attr.stored.div_ceil(512),
        atime: system_time(attr.accessed),
        mtime: system_time(attr.modified),
        ctime: system_time(attr.changed),
        perm: attr.access.mode,
        nlink: attr.links,
        uid: attr.access.uid,
        gid: attr.access.gid,
        rdev: attr.device,
        ..bare_attributes(attr.file, attr.kind)
    }
}

/// Enough for the kernel to walk through. It must not be allowed to keep these for a `stat`.
pub fn bare_attributes(file: FileId, kind: Kind) -> FileAttr {
    FileAttr {
        ino: INodeNo(file.0),
        size: 0,
        blocks: 0,
        atime: UNIX_EPOCH,
        mtime: UNIX_EPOCH,
        ctime: UNIX_EPOCH,
        crtime: UNIX_EPOCH,
        kind: file_type(kind),
        perm: 0o755,
        nlink: 1,
        uid: 0,
        gid: 0,
        rdev: 0,
        blksize: IO_BYTES,
        flags: 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_survive_the_trip_on_both_sides_of_1970() {
        for (seconds, nanos) in [(-1, 1), (0, 0), (1 << 40, 999_999_999), (i64::MIN, 0)] {
            let time = Timestamp { seconds, nanos };
            assert_eq!(set_time(TimeOrNow::SpecificTime(system_time(time))), SetTime::To(time));
        }
    }
}
