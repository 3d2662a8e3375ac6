//! The kernel's words for things, and Shoal's.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::{FileAttr, FileType, INodeNo, RenameFlags, Request, TimeOrNow};
use shoal_proto::lock::LockMode;
use shoal_proto::meta::{RenameMode, SetTime, XattrMode};
use shoal_proto::{Caller, Errno, Kind, Name, Timestamp};
use shoal_vfs::{ADVISED_IO_BYTES, Dentry, Ino, Stat, Thread};

pub fn thread(request: &Request) -> Thread {
    // The kernel may have no number for the user or the group.
    let [uid, gid] = [request.uid(), request.gid()].map(|id| id.unwrap_or(Caller::NOBODY));
    Thread { id: request.pid(), uid, gid }
}

pub fn dentry(dir: INodeNo, name: &OsStr) -> Result<Dentry, Errno> {
    Ok((Ino(dir.0), Name::new(name.as_bytes())?))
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

pub fn attributes(stat: Stat) -> FileAttr {
    FileAttr {
        ino: INodeNo(stat.ino.0),
        size: stat.size,
        blocks: stat.blocks,
        atime: system_time(stat.accessed),
        mtime: system_time(stat.modified),
        ctime: system_time(stat.changed),
        crtime: UNIX_EPOCH,
        kind: file_type(stat.kind),
        perm: stat.mode,
        nlink: stat.links,
        uid: stat.uid,
        gid: stat.gid,
        rdev: stat.device,
        blksize: ADVISED_IO_BYTES,
        flags: 0,
    }
}

pub fn extended_attributes(stat: Stat) -> fuser::StatxAttr {
    let mut extended = fuser::StatxAttr::from(attributes(stat));
    extended.btime = stat.born.map(system_time);
    extended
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
