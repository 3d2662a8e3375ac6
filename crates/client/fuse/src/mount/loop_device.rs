//! A block device for a mount of the type `fuseblk`. Nothing is stored on it.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use linux_raw_sys::loop_device::{
    LO_FLAGS_AUTOCLEAR, LOOP_CONFIGURE, LOOP_CTL_GET_FREE, loop_config,
};
use rustix::fs::{CWD, FileType, MemfdFlags, Mode, OFlags, makedev, memfd_create, mknodat, openat};

/// Major and minor of `/dev/loop-control`.
const CONTROL: (u32, u32) = (10, 237);
const MAJOR: u32 = 7;
/// A try fails only if another program gets its device in that instant.
const MOST_TRIES: usize = 10_000;

/// The kernel frees it when it is neither open nor mounted, so a killed daemon leaks none.
pub struct LoopDevice {
    minor: u32,
    open: File,
}

/// What it takes to get a [`LoopDevice`] where neither `/dev` nor `/sys` is in sight.
pub struct Control {
    control: OwnedFd,
    /// The kernel's list of block devices.
    devices: OwnedFd,
}

impl LoopDevice {
    /// Major and minor.
    pub fn number(&self) -> (u32, u32) {
        (MAJOR, self.minor)
    }

    pub fn into_file(self) -> File {
        self.open
    }
}

impl Control {
    pub fn open() -> io::Result<Self> {
        let about =
            |subject| move |it: io::Error| io::Error::new(it.kind(), format!("{subject}: {it}"));
        let control = open_control().map_err(about("the kernel's device loop-control"))?;
        Ok(Self { control, devices: File::open("/sys/block").map_err(about("/sys/block"))?.into() })
    }

    /// Takes a free device, and makes its node at `node`. A container's `/dev` gets no new nodes.
    /// Without a `backing` file the device is empty.
    pub fn take(&self, node: &Path, backing: Option<OwnedFd>) -> io::Result<LoopDevice> {
        let backing = backing.map_or_else(|| memfd_create(label(), MemfdFlags::CLOEXEC), Ok)?;
        // SAFETY: it consists of integers.
        let mut config: loop_config = unsafe { std::mem::zeroed() };
        (config.fd, config.info.lo_flags) = (backing.as_raw_fd() as u32, LO_FLAGS_AUTOCLEAR as u32);
        for _ in 0..MOST_TRIES {
            let minor = self.free_minor()?;
            let mode = Mode::RUSR | Mode::WUSR;
            mknodat(CWD, node, FileType::BlockDevice, mode, makedev(MAJOR, minor))?;
            let taken = File::options().read(true).write(true).open(node).and_then(|device| {
                // SAFETY: this request reads one `loop_config`.
                checked(unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE as _, &config) })?;
                Ok(LoopDevice { minor, open: device })
            });
            match taken.as_ref().map_err(io::Error::raw_os_error) {
                // Another program has just taken the device, or has just removed it.
                Err(Some(libc::EBUSY | libc::ENXIO)) => std::fs::remove_file(node)?,
                _ => return taken,
            }
        }
        Err(io::Error::other("every loop device that the kernel calls free is busy"))
    }

    /// The kernel adds a device if none is free. Its minor is not its index if loops can have partitions.
    fn free_minor(&self) -> io::Result<u32> {
        // SAFETY: this request has no argument.
        let index =
            checked(unsafe { libc::ioctl(self.control.as_raw_fd(), LOOP_CTL_GET_FREE as _) })?;
        let file =
            openat(&self.devices, format!("loop{index}/dev"), OFlags::CLOEXEC, Mode::empty())?;
        let number = io::read_to_string(File::from(file))?;
        let minor = number.trim().split_once(':').and_then(|(_, minor)| minor.parse().ok());
        minor.ok_or_else(|| io::Error::other(format!("loop{index} has the number {number:?}")))
    }
}

/// By a node of our own, as a static `/dev` or a container's may have none. That also loads the module.
fn open_control() -> io::Result<OwnedFd> {
    let (folder, (major, minor)) = (shoal_mounts::private("tmpfs", [])?, CONTROL);
    mknodat(&folder, "control", FileType::CharacterDevice, Mode::RUSR, makedev(major, minor))?;
    Ok(openat(folder, "control", OFlags::CLOEXEC, Mode::empty())?)
}

/// The name of the device's empty file, which `losetup` shows.
fn label() -> String {
    format!("shoal[{}]", std::process::id())
}

fn checked(returned: libc::c_int) -> io::Result<u32> {
    u32::try_from(returned).map_err(|_| io::Error::last_os_error())
}
