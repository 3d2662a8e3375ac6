//! A daemon's attributes, in the forms that the kernel would have given them.

use rustix::fs::{Statx, StatxAttributes, StatxFlags, major, makedev, minor};

use crate::message::Stat;

/// What `stat` and `statx` report.
pub struct Status(Statx);

impl Status {
    /// `neighbour` is any inode of the same mount.
    pub(crate) fn new(neighbour: Statx, stat: &Stat) -> Self {
        let mut it = neighbour;
        it.stx_mask = StatxFlags::BASIC_STATS.bits() | it.stx_mask & StatxFlags::MNT_ID.bits();
        it.stx_attributes = StatxAttributes::empty();
        (it.stx_ino, it.stx_mode, it.stx_nlink) = (stat.inode, stat.mode, stat.links);
        (it.stx_uid, it.stx_gid) = (stat.uid, stat.gid);
        (it.stx_size, it.stx_blocks, it.stx_blksize) = (stat.size, stat.blocks, stat.block_bytes);
        it.stx_rdev_major = major(stat.device.into());
        it.stx_rdev_minor = minor(stat.device.into());
        let times = [&mut it.stx_atime, &mut it.stx_mtime, &mut it.stx_ctime];
        for (time, from) in times.into_iter().zip([stat.accessed, stat.modified, stat.changed]) {
            (time.tv_sec, time.tv_nsec) = (from.seconds, from.nanos);
        }
        if let Some(born) = stat.born {
            it.stx_mask |= StatxFlags::BTIME.bits();
            (it.stx_btime.tv_sec, it.stx_btime.tv_nsec) = (born.seconds, born.nanos);
        }
        Self(it)
    }

    /// As the kernel does, it gives the birth time only if that is `wanted`.
    pub fn to_statx(&self, wanted: u32) -> libc::statx {
        let mut it = self.0;
        if wanted & libc::STATX_BTIME == 0 {
            it.stx_mask &= !libc::STATX_BTIME;
            (it.stx_btime.tv_sec, it.stx_btime.tv_nsec) = (0, 0);
        }
        // SAFETY: both are the kernel's `struct statx`.
        unsafe { std::mem::transmute::<Statx, libc::statx>(it) }
    }

    pub fn to_stat(&self) -> libc::stat {
        let it = &self.0;
        // SAFETY: it has only integers.
        let mut stat: libc::stat = unsafe { std::mem::zeroed() };
        stat.st_dev = makedev(it.stx_dev_major, it.stx_dev_minor);
        stat.st_rdev = makedev(it.stx_rdev_major, it.stx_rdev_minor);
        (stat.st_ino, stat.st_mode) = (it.stx_ino, it.stx_mode.into());
        (stat.st_nlink, stat.st_uid, stat.st_gid) = (it.stx_nlink as _, it.stx_uid, it.stx_gid);
        (stat.st_size, stat.st_blocks) = (it.stx_size as _, it.stx_blocks as _);
        stat.st_blksize = it.stx_blksize as _;
        (stat.st_atime, stat.st_atime_nsec) = (it.stx_atime.tv_sec, it.stx_atime.tv_nsec.into());
        (stat.st_mtime, stat.st_mtime_nsec) = (it.stx_mtime.tv_sec, it.stx_mtime.tv_nsec.into());
        (stat.st_ctime, stat.st_ctime_nsec) = (it.stx_ctime.tv_sec, it.stx_ctime.tv_nsec.into());
        stat
    }
}
