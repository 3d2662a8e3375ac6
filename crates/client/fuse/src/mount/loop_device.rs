//! A block device for a mount of the type `fuseblk`. Nothing is stored on it.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::time::{Duration, Instant};

use linux_raw_sys::loop_device::{
    LO_FLAGS_AUTOCLEAR, LOOP_CONFIGURE, LOOP_CTL_ADD, LOOP_CTL_GET_FREE, loop_config,
};
use rustix::fs::{CWD, FileType, MemfdFlags, Mode, OFlags, makedev, memfd_create, mknodat, openat};

/// Major and minor of `/dev/loop-control`.
const CONTROL: (u32, u32) = (10, 237);
const MAJOR: u32 = 7;
/// A try fails only if another program gets its device in that instant.
const MOST_TRIES: usize = 10_000;
/// The kernel frees the device of an earlier mount only some time after that mount's end.
const RELEASE_TIME: Duration = Duration::from_secs(2);

/// The kernel frees it when it is neither open nor mounted, so a killed daemon leaks none.
pub struct LoopDevice {
    minor: u32,
    open: File,
}

/// The index of a mount's loop device, which fixes its device number. Incremental backups go by that number, and
/// NFS-Ganesha puts it into its handles.
#[derive(Clone, Copy, Debug)]
pub enum Fsid {
    Any,
    /// That of the file system. If it is taken, any free device does.
    Usual(u16),
    Required(u16),
}

impl Fsid {
    pub fn of_cluster(id: [u8; 16]) -> Self {
        Self::Usual(shoal_mounts::usual_loop_device(id))
    }

    /// A node's second mount of a file system need not wait for the first one's device.
    pub(super) fn unless_mounted(self) -> io::Result<Self> {
        let Self::Usual(index) = self else { return Ok(self) };
        let is_mounted =
            shoal_mounts::mounts()?.into_iter().any(|it| it.device == (MAJOR, index.into()));
        Ok(if is_mounted { Self::Any } else { self })
    }
}

/// Which [`LoopDevice`] to take.
pub struct Wanted {
    pub fsid: Fsid,
    /// Without this file the device is empty.
    pub backing: Option<OwnedFd>,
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

    /// Takes a device, and makes its node at `node`. A container's `/dev` gets no new nodes.
    pub fn take(&self, node: &Path, Wanted { fsid, backing }: Wanted) -> io::Result<LoopDevice> {
        let backing = backing.map_or_else(|| memfd_create(label(), MemfdFlags::CLOEXEC), Ok)?;
        if let Fsid::Usual(index) | Fsid::Required(index) = fsid {
            match self.await_device(index, node, &backing) {
                Err(error) if matches!(fsid, Fsid::Usual(_)) => {
                    tracing::warn!(%error, "this mount has another device number than usual");
                }
                taken => return taken,
            }
        }
        for _ in 0..MOST_TRIES {
            if let Some(device) = self.try_take(self.find_free()?, node, &backing)? {
                return Ok(device);
            }
        }
        Err(io::Error::other("every loop device that the kernel calls free is busy"))
    }

    fn await_device(&self, index: u16, node: &Path, backing: &OwnedFd) -> io::Result<LoopDevice> {
        let began = Instant::now();
        while began.elapsed() < RELEASE_TIME {
            if let Some(device) = self.try_take(self.add(index)?, node, backing)? {
                return Ok(device);
            }
            std::thread::sleep(RELEASE_TIME / 100);
        }
        Err(io::Error::other(format!("fsid={index} needs the device loop{index}, which is in use")))
    }

    /// `None` if another program has the device, or has just removed it.
    fn try_take(
        &self,
        index: u32,
        node: &Path,
        backing: &OwnedFd,
    ) -> io::Result<Option<LoopDevice>> {
        // SAFETY: it consists of integers.
        let mut config: loop_config = unsafe { std::mem::zeroed() };
        (config.fd, config.info.lo_flags) = (backing.as_raw_fd() as u32, LO_FLAGS_AUTOCLEAR as u32);
        let minor = self.minor_of(index)?;
        mknodat(CWD, node, FileType::BlockDevice, Mode::RUSR | Mode::WUSR, makedev(MAJOR, minor))?;
        let taken = File::options().read(true).write(true).open(node).and_then(|device| {
            // SAFETY: this request reads one `loop_config`.
            checked(unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE as _, &config) })?;
            Ok(Some(LoopDevice { minor, open: device }))
        });
        taken.or_else(|error| {
            std::fs::remove_file(node)?;
            matches!(error.raw_os_error(), Some(libc::EBUSY | libc::ENXIO))
                .then_some(None)
                .ok_or(error)
        })
    }

    /// The index of a free device. The kernel adds one if there is none.
    fn find_free(&self) -> io::Result<u32> {
        // SAFETY: this request has no argument.
        checked(unsafe { libc::ioctl(self.control.as_raw_fd(), LOOP_CTL_GET_FREE as _) })
    }

    /// Adds the device with this index, unless it is there.
    fn add(&self, index: u16) -> io::Result<u32> {
        let (control, argument) = (self.control.as_raw_fd(), libc::c_ulong::from(index));
        // SAFETY: this request takes a number.
        match checked(unsafe { libc::ioctl(control, LOOP_CTL_ADD as _, argument) }) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(index.into()),
            added => added,
        }
    }

    /// A device's minor is not its index if loops can have partitions.
    fn minor_of(&self, index: u32) -> io::Result<u32> {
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
