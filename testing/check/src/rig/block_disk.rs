//! A server's disk with a page cache above it: ext4 on a loop device, on a [`FailingImage`].
//!
//! Child processes make every call that waits for the device. This process serves the image, so if it
//! were killed in such a call, it would wait for itself for ever.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use super::failing_image::FailingImage;
use super::run;
use crate::Error;

/// How long a disk may get no write to fail, or stay busy after its server's death.
const PATIENCE: Duration = Duration::from_secs(15);

pub struct BlockDisk {
    mount_point: PathBuf,
    image_path: PathBuf,
    image: FailingImage,
}

impl BlockDisk {
    pub fn insert(mount_point: &Path, image_path: PathBuf) -> Result<Self, Error> {
        fs::create_dir_all(mount_point)?;
        let image = FailingImage::serve(&image_path)?;
        let eager = "nodiscard,lazy_itable_init=0,lazy_journal_init=0";
        run(Command::new("mkfs.ext4").args(["-q", "-N", "100000", "-E", eager]).arg(&image_path))?;
        image.end_formatting();
        let disk = Self { mount_point: mount_point.into(), image_path, image };
        disk.mount()?;
        run(Command::new("rmdir").arg(mount_point.join("lost+found")))?;
        Ok(disk)
    }

    fn mount(&self) -> Result<(), Error> {
        run(Command::new("mount").args(["-o", "loop"]).args([&self.image_path, &self.mount_point]))
    }

    /// Fails one write of a file's data, and calls `prod` until that has come. False if none came.
    pub fn fail_a_write(&self, prod: impl Fn()) -> Result<bool, Error> {
        // For the next 30 s ext4's own records then go to its journal alone.
        run(Command::new("sync").arg("-f").arg(&self.mount_point))?;
        self.image.set_armed(true);
        let deadline = Instant::now() + PATIENCE;
        while self.image.is_armed() && Instant::now() < deadline {
            prod();
        }
        let has_failed = !self.image.is_armed();
        self.image.set_armed(false);
        Ok(has_failed)
    }

    /// Mounts the disk afresh. Its server must have been killed.
    pub fn lose_page_cache(&self) -> Result<(), Error> {
        let deadline = Instant::now() + PATIENCE;
        // A killed process closes its files a moment after it looks dead.
        while let Err(error) = run(Command::new("umount").arg(&self.mount_point)) {
            if Instant::now() > deadline {
                return Err(error);
            }
            sleep(Duration::from_millis(100));
        }
        self.mount()
    }
}
