//! The kernel's table of Shoal mounts. Reading it asks no daemon, so it works on a dead mount.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::errno::Errno;
use nix::mount::{MntFlags, umount2};
use rustix::fs::{
    AtFlags, CWD, FsWord, Mode, OFlags, ResolveFlags, StatxFlags, fstatfs, open, openat, openat2,
    statx,
};
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_flag,
    fsconfig_set_string, fsmount, fsopen, mount_bind,
};

/// A mount's type is `fuse.shoal` or `fuseblk.shoal`, and its source is the path of its client config.
pub const SUBTYPE: &str = "shoal";

/// The index of the device that a cluster's mounts take if it is free. Lower indexes go to other programs. Higher ones
/// have no minor number if a loop may have 255 partitions.
pub fn usual_loop_device(cluster: [u8; 16]) -> u16 {
    2048 + u16::from_le_bytes([cluster[0], cluster[1]]) % 2048
}

/// One line of the table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mounted {
    pub mountpoint: PathBuf,
    pub config: PathBuf,
    /// The directory of the file system that shows at `mountpoint`: `/`, but for a bind mount.
    pub root: PathBuf,
    /// Major and minor, which a daemon's bind mounts share.
    pub device: (u32, u32),
}

/// The Shoal mounts that this process can see, oldest first.
pub fn mounts() -> io::Result<Vec<Mounted>> {
    Ok(mounts_in(&std::fs::read("/proc/self/mountinfo")?).collect())
}

/// The Shoal mounts in `table`, a `mountinfo`.
pub fn mounts_in(table: &[u8]) -> impl Iterator<Item = Mounted> {
    lines(table).filter_map(parse)
}

/// The config of the cluster that `path` is in, or `None` if it is not on a Shoal mount.
pub fn locate(path: &Path) -> io::Result<Option<PathBuf>> {
    Ok(mount_of(path)?.map(|mount| mount.config))
}

/// The Shoal mount that `path` is on.
pub fn mount_of(path: &Path) -> io::Result<Option<Mounted>> {
    let path = path.canonicalize()?;
    let within = mounts()?.into_iter().filter(|mount| path.starts_with(&mount.mountpoint));
    Ok(within.max_by_key(|mount| mount.mountpoint.as_os_str().len()))
}

/// Takes a mount out of the tree at once, even if it is busy or its daemon is paused or dead.
pub fn detach(mountpoint: &Path) -> io::Result<()> {
    match umount2(mountpoint, MntFlags::MNT_DETACH | MntFlags::UMOUNT_NOFOLLOW) {
        Err(Errno::EPERM) => {
            let helper = Command::new("fusermount3").arg("-uz").arg(mountpoint).output()?;
            let complaint = String::from_utf8_lossy(&helper.stderr);
            helper.status.success().then_some(()).ok_or_else(|| io::Error::other(complaint.trim()))
        }
        result => Ok(result?),
    }
}

/// As [`detach`], if the mount there is of `device`. After an `umount -l` the place may be empty, or
/// the next daemon's.
pub fn detach_own(mountpoint: &Path, device: (u32, u32)) -> io::Result<()> {
    match statx(CWD, mountpoint, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()) {
        Ok(top) if (top.stx_dev_major, top.stx_dev_minor) != device => Ok(()),
        _ => detach(mountpoint),
    }
}

/// Mounts a file system of this `kind` in no namespace, and returns its root. Each option is `KEY` or
/// `KEY=VALUE`.
pub fn private<'a>(kind: &str, options: impl IntoIterator<Item = &'a str>) -> io::Result<OwnedFd> {
    let context = fsopen(kind, FsOpenFlags::FSOPEN_CLOEXEC)?;
    for option in options {
        match option.split_once('=') {
            Some((key, value)) => fsconfig_set_string(&context, key, value)?,
            None => fsconfig_set_flag(&context, option)?,
        }
    }
    fsconfig_create(&context)?;
    Ok(fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?)
}

/// Shows the directory `part` of `whole` at `mountpoint`. No symlink is followed on the way to it.
pub fn bind_beneath(whole: &Path, part: &Path, mountpoint: &Path) -> io::Result<()> {
    let (flags, mode) = (OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
    let resolve = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
    let part = openat2(open(whole, flags, mode)?, part, flags, mode, resolve)?;
    Ok(mount_bind(format!("/proc/self/fd/{}", part.as_raw_fd()), mountpoint)?)
}

impl Mounted {
    /// Fails every call on it, now and for good. That also frees a killed daemon which waits for its own
    /// answer on this mount. The mount stays in the tree, so that no program writes to the directory beneath.
    pub fn abort(&self) -> io::Result<()> {
        abort_switch(self.device)?.write_all(b"1")
    }
}

/// The name of a mount's folder in `fusectl`, which is the kernel's own form of its device's number.
pub fn connection((major, minor): (u32, u32)) -> u32 {
    major << 20 | minor
}

/// The file to write to, to abort the connection of the mount of this device.
pub fn abort_switch(device: (u32, u32)) -> io::Result<File> {
    let (name, flags) = (format!("{}/abort", connection(device)), OFlags::WRONLY | OFlags::CLOEXEC);
    Ok(openat(connections()?, name, flags, Mode::empty())?.into())
}

/// The `fusectl` file system, of which root gets a private mount if the system has none.
pub fn connections() -> io::Result<OwnedFd> {
    const FUSECTL_MAGIC: FsWord = 0x6573_5543;
    match open("/sys/fs/fuse/connections", OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) {
        Ok(folder) if fstatfs(&folder)?.f_type == FUSECTL_MAGIC => Ok(folder),
        _ => private("fusectl", []),
    }
}

/// The folder with the settings of a mount's page cache.
pub fn cache_settings((major, minor): (u32, u32)) -> PathBuf {
    let suffix = if major == 0 { "" } else { "-fuseblk" };
    format!("/sys/class/bdi/{major}:{minor}{suffix}").into()
}

/// Whether `table`, a `mountinfo`, may have a mount point within the file system of `device`.
pub fn has_mounts_within(table: &[u8], device: (u32, u32)) -> bool {
    let others = lines(table).filter(|line| !is_of_device(line, device));
    let others: BTreeSet<_> = others.filter_map(|line| fields(line).next()).collect();
    lines(table).any(|line| {
        let mut fields = fields(line);
        // After a `chroot` the parent may be missing from the table, and be ours.
        let place = fields.nth(1).zip(fields.nth(2));
        place.is_some_and(|(parent, mountpoint)| mountpoint != b"/" && !others.contains(parent))
    })
}

/// The lines of `table`, a `mountinfo`, that tell where and how one daemon's file system is mounted.
/// None if some may be missing, as they are after a `chroot` to a directory within a mount.
pub fn lines_of(table: &[u8], device: (u32, u32)) -> BTreeSet<Vec<u8>> {
    let has_root = lines(table).any(|line| fields(line).nth(4) == Some(b"/"));
    lines(table).filter(|line| has_root && is_of_device(line, device)).map(Vec::from).collect()
}

fn is_of_device(line: &[u8], device: (u32, u32)) -> bool {
    parse(line).is_some_and(|mount| mount.device == device)
}

fn lines(table: &[u8]) -> impl Iterator<Item = &[u8]> {
    table.split(|&byte| byte == b'\n')
}

fn fields(line: &[u8]) -> impl Iterator<Item = &[u8]> {
    line.split(|&byte| byte == b' ')
}

/// See proc_pid_mountinfo(5).
fn parse(line: &[u8]) -> Option<Mounted> {
    let mut fields = fields(line);
    let (device, root, mountpoint) = (fields.nth(2)?, fields.next()?, fields.next()?);
    let (major, minor) = str::from_utf8(device).ok()?.split_once(':')?;
    let device = (major.parse().ok()?, minor.parse().ok()?);
    let mut fields = fields.skip_while(|field| *field != b"-").skip(1);
    let (kind, source) = (fields.next()?, fields.next()?);
    let subtype = kind.strip_prefix(b"fuse.").or_else(|| kind.strip_prefix(b"fuseblk."))?;
    (subtype == SUBTYPE.as_bytes()).then(|| Mounted {
        mountpoint: unescape(mountpoint),
        config: unescape(source),
        root: unescape(root),
        device,
    })
}

/// The kernel writes white space and backslashes as a backslash and three octal digits.
fn unescape(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut path = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        path.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        path.extend(rest);
    }
    OsString::from_vec(path).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_shoal_mounts_are_listed_and_their_paths_are_unescaped() {
        let ours = br"91 29 0:52 /run7 /my\040runs rw shared:4 - fuse.shoal /etc/a\134b.toml rw";
        let expected = Mounted {
            mountpoint: "/my runs".into(),
            config: r"/etc/a\b.toml".into(),
            root: "/run7".into(),
            device: (0, 52),
        };
        assert_eq!(parse(ours), Some(expected));
        let block = parse(b"93 29 7:3 / /b rw - fuseblk.shoal /etc/c.toml rw");
        assert_eq!(block.map(|it| (it.device, it.config)), Some(((7, 3), "/etc/c.toml".into())));
        assert_eq!(parse(b"92 29 0:53 / /remote rw - fuse.sshfs host: rw"), None);
    }

    #[test]
    fn a_mount_counts_if_it_is_within_ours_or_within_one_that_is_out_of_sight() {
        let beside = "1 0 0:1 / / rw - ext4 d rw
2 1 0:2 / /ours rw - fuse.shoal c rw
\
            3 1 0:3 / /beside rw - fuse.shoal d rw
5 3 0:5 / /beside/deep rw - tmpfs t rw
";
        let more =
            ["", "4 2 0:2 /in /ours/in ro - fuse.shoal c rw", "6 9 0:6 / /jailed rw - tmpfs t rw"];
        let counts = |line| has_mounts_within(format!("{beside}{line}").as_bytes(), (0, 2));
        assert_eq!(more.map(counts), [false, true, true]);
    }
}
