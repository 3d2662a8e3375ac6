//! A mount of the type `fuseblk`. Without `FUSE_HAS_SYNCFS`, the daemon of no other can hear of `sync` and `syncfs`.
//!
//! Whoever drops the last reference to such a mount waits for the daemon's answer to `FUSE_DESTROY`, past
//! any signal. So the daemon holds a clone of the mount until the mount has left its namespace, and no
//! `umount` waits for a daemon that is paused.

use std::ffi::CString;
use std::fs;
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use fuser::{Config, MountOption, SessionACL};
use rustix::fs::{CWD, Mode, OFlags, open};
use rustix::mount::{MountFlags, OpenTreeFlags, mount, open_tree};
use rustix::process::{chroot, fchdir};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use shoal_process::Device;
use shoal_process::mount_table::MountTable;
use tokio::runtime::Handle;

use super::loop_device::{self, Fsid, LoopDevice, Wanted};
use super::tripwire::Tripwire;
use crate::connection;
use crate::dispatch::Slot;

/// Every daemon of a node hears of every mount there, so each reads the table only this often.
const TABLE_PERIOD: Duration = Duration::from_millis(250);

/// Unmounts when it is dropped, unless it has been [left](Self::leave).
pub struct BlockMount {
    mountpoint: Option<PathBuf>,
    device: Device,
    tripwire: Option<Tripwire>,
}

impl BlockMount {
    /// Also returns the channel to the kernel. The table of mounts shows `source`, which must be an absolute path.
    pub fn new(
        vfs: &Slot,
        runtime: &Handle,
        source: &Path,
        mountpoint: &Path,
        config: &Config,
        fsid: Fsid,
    ) -> io::Result<(Self, OwnedFd)> {
        let (channel, mut options) = connection::open()?;
        options.extend((config.acl != SessionACL::Owner).then(|| "allow_other".into()));
        options.push(format!("blksize={}", rustix::param::page_size()));
        let flags = translate(&config.mount_options, &mut options)?;
        let options = CString::new(options.join(","))?;
        let tripwire = || Tripwire::new(vfs.clone(), runtime.clone(), source.into());
        let (tripwire, backing) = Tripwire::is_needed().then(tripwire).transpose()?.unzip();
        let wanted = Wanted { fsid: fsid.unless_mounted()?, backing };
        let disk = with_own_directories(|| mount_as(source, wanted, mountpoint, flags, &options))?;
        let device = disk.number();
        let mounted = Self { mountpoint: Some(mountpoint.into()), device, tripwire };
        mounted.tripwire.as_ref().map_or(Ok(()), |it| it.arm(disk.into_file()))?;

        let how = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
        let (clone, table) = (open_tree(CWD, mountpoint, how)?, MountTable::own()?);
        thread::Builder::new().name("clone".into()).spawn(move || {
            if let Err(error) = wait_for_unmount(table, device).and_then(|()| release(clone)) {
                tracing::warn!(%error, "`umount` may wait for this daemon");
            }
        })?;
        Ok((mounted, channel))
    }

    /// From now on the mount stays when its connection ends, so that no program writes beneath it.
    pub fn leave(&mut self) {
        self.mountpoint = None;
    }
}

impl Drop for BlockMount {
    fn drop(&mut self) {
        if let Some(mountpoint) = &self.mountpoint
            && let Err(error) = shoal_mounts::detach_own(mountpoint, self.device)
        {
            tracing::warn!(%error, "cannot unmount");
        }
    }
}

/// Runs `calls` in a thread whose root and working directory are its own.
pub fn with_own_directories<T: Send>(
    calls: impl FnOnce() -> io::Result<T> + Send,
) -> io::Result<T> {
    thread::scope(|scope| {
        let apart = thread::Builder::new().spawn_scoped(scope, || {
            // SAFETY: the table of descriptors stays shared.
            unsafe { unshare_unsafe(UnshareFlags::FS) }?;
            calls()
        })?;
        apart.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// The kernel wants the source to be a block device, and commands want it to be the client's config. So
/// this thread moves into an empty root, where the config's path leads to a loop device.
fn mount_as(
    source: &Path,
    wanted: Wanted,
    mountpoint: &Path,
    flags: MountFlags,
    options: &CString,
) -> io::Result<LoopDevice> {
    let target = open(mountpoint, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let loops = loop_device::Control::open()?;
    fchdir(shoal_mounts::private("tmpfs", [])?)?;
    chroot(".")?;
    source.parent().map_or(Ok(()), fs::create_dir_all)?;
    let device = loops.take(source, wanted)?;
    fchdir(target)?;
    mount(source, ".", "fuseblk", flags, options.as_c_str())?;
    Ok(device)
}

/// Returns the flags of `mount(2)` for `wanted`, and adds the rest to `options`. fuser mounts only `fuse`.
fn translate(wanted: &[MountOption], options: &mut Vec<String>) -> io::Result<MountFlags> {
    let (mut set, mut cleared) = (MountFlags::empty(), MountFlags::empty());
    for option in wanted {
        match option {
            MountOption::RO => set |= MountFlags::RDONLY,
            MountOption::RW => cleared |= MountFlags::RDONLY,
            MountOption::NoSuid => set |= MountFlags::NOSUID,
            MountOption::Suid => cleared |= MountFlags::NOSUID,
            MountOption::NoDev => set |= MountFlags::NODEV,
            MountOption::Dev => cleared |= MountFlags::NODEV,
            MountOption::NoExec => set |= MountFlags::NOEXEC,
            MountOption::NoAtime => set |= MountFlags::NOATIME,
            MountOption::Sync => set |= MountFlags::SYNCHRONOUS,
            MountOption::DefaultPermissions => options.push("default_permissions".into()),
            MountOption::CUSTOM(option) => options.push(option.clone()),
            MountOption::FSName(_) => {}
            other => return Err(io::Error::other(format!("{other:?} is not supported"))),
        }
    }
    if set.intersects(cleared) {
        return Err(io::Error::other(format!("options conflict about {:?}", set & cleared)));
    }
    Ok((set | MountFlags::NOSUID | MountFlags::NODEV) - cleared)
}

/// Returns once `table` has no mount of `device`.
fn wait_for_unmount(mut table: MountTable, device: Device) -> io::Result<()> {
    while shoal_mounts::mounts_in(&table.read()?).any(|mount| mount.device == device) {
        thread::sleep(TABLE_PERIOD);
        table.await_change()?;
    }
    Ok(())
}

/// Has another process drop the last reference. If the daemon were killed while a thread of its own waited
/// for `FUSE_DESTROY`, that thread would keep `/dev/fuse` open, and so wait for ever.
fn release(clone: OwnedFd) -> io::Result<()> {
    let mut shell = Command::new("/bin/sh");
    shell.args(["-c", "read _"]).current_dir("/").stdin(Stdio::piped()).stdout(clone);
    let mut holder = shell.spawn()?;
    drop(shell);
    holder.wait().map(drop)
}
