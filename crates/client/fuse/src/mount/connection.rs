//! Connections to the kernel whose mounts only this daemon can reach.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use fuser::{Config, Filesystem, Session, SessionACL};
use rustix::process::{getgid, getuid};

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
/// Returns its session and its root. The session ends once the root and all files below it are closed.
pub fn private<Served: Filesystem>(
    filesystem: Served,
    options: &[&str],
    config: Config,
) -> io::Result<(Session<Served>, OwnedFd)> {
    let (channel, tie) = open()?;
    // Nobody else has a path to the mount, but the kernel may use its files for any user.
    let all = tie.iter().map(String::as_str).chain(["allow_other"]).chain(options.iter().copied());
    let root = shoal_mounts::private("fuse", all)?;
    Ok((Session::from_fd(filesystem, channel, SessionACL::All, config)?, root))
}
