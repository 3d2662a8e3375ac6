//! Connections to the kernel, and the mounts that only this daemon can reach.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use fuser::{Config, Filesystem, InitFlags, KernelConfig, Session, SessionACL};
use rustix::process::{getgid, getuid};
use shoal_process::Device;
use shoal_process::orphans::claim_private;
use shoal_vfs::IO_BYTES;

use crate::{own_mount, watchdog};

/// Without it the kernel keeps `syncfs` to itself. fuser has no name for it.
pub const FUSE_HAS_SYNCFS: InitFlags = InitFlags::from_bits_retain(1 << 44);
/// How many requests that no thread waits for, such as releases, may be unanswered at once.
const BACKGROUND_REQUESTS: u16 = 1024;

/// Opens a channel to the kernel. Also returns the options that tie a new mount to that channel.
pub fn open() -> io::Result<(OwnedFd, Vec<String>)> {
    let channel = File::options().read(true).write(true).open("/dev/fuse");
    let channel = channel.map_err(|it| io::Error::new(it.kind(), format!("/dev/fuse: {it}")))?;
    let options = [
        format!("fd={}", channel.as_raw_fd()),
        format!("rootmode={:o}", libc::S_IFDIR),
        format!("user_id={}", getuid().as_raw()),
        format!("group_id={}", getgid().as_raw()),
    ];
    Ok((channel.into(), options.into()))
}

/// Mounts `filesystem` in no namespace, with further `options` such as `default_permissions`.
///
/// Returns its session, its root and its device. The session ends once the root and all files below it are closed.
pub fn private<Served: Filesystem>(
    filesystem: Served,
    options: &[&str],
) -> io::Result<(Session<Served>, OwnedFd, Device)> {
    let (channel, tie) = open()?;
    // Nobody else has a path to the mount, but the kernel may use its files for any user.
    let all = tie.iter().map(String::as_str).chain(["allow_other"]).chain(options.iter().copied());
    let root = shoal_mounts::private("fuse", all)?;
    let session = Session::from_fd(filesystem, channel, SessionACL::All, Config::default())?;
    let device = own_mount::device_of(&root)?;
    Ok((session, root, device))
}

/// Serves a private mount on this thread, so that neither a killed daemon nor its successor waits for it for ever.
pub fn serve_private(
    session: Session<impl Filesystem>,
    device: Device,
    config: &Path,
) -> io::Result<()> {
    // The main mount warns if there can be no watchdog.
    let (_watchdog, _claim) = (watchdog::start(device), claim_private(device, config));
    session.run()
}

/// Settles a connection's limits, and those of `wanted` that the kernel has.
pub fn agree(config: &mut KernelConfig, wanted: InitFlags) -> io::Result<()> {
    let refused = |what| io::Error::other(format!("the kernel refused {what}"));
    config
        .add_capabilities(wanted & config.capabilities())
        .map_err(|_| refused("its own capabilities"))?;
    config.set_max_write(IO_BYTES).map_err(|_| refused("large writes"))?;
    config.set_max_background(BACKGROUND_REQUESTS).map_err(|_| refused("a long queue"))?;
    Ok(())
}

/// Has the kernel read ahead by whole requests. Its default, 128 KiB, is the most that a mount may
/// ask for, and only root can raise it.
pub fn widen_readahead(device: Device) -> io::Result<()> {
    let settings = shoal_mounts::cache_settings(device);
    std::fs::write(settings.join("read_ahead_kb"), (IO_BYTES >> 10).to_string())
}
