//! The managers' clock, as last written on this disk.
//!
//! They keep what each server reports, so a disk that comes back with less is old or empty. And one
//! that has more than their clock shows that they have gone back themselves.
//!
//! It is the name of an empty file, which no flipped byte can reach.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::Notify;

use crate::disk::{Disk, on_disk};

const PREFIX: &str = "age-";

pub struct Age {
    disk: Arc<dyn Disk>,
    /// Never above what the disk has synced.
    synced: AtomicU64,
    wanted: AtomicU64,
    is_wanted: Notify,
}

impl Age {
    pub async fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let synced = on_disk(&disk, find).await?.unwrap_or(0).into();
        Ok(Self { disk, synced, wanted: 0.into(), is_wanted: Notify::new() })
    }

    pub fn get(&self) -> u64 {
        self.synced.load(Relaxed)
    }

    /// Returns at once, since no heartbeat may wait for the disk.
    pub fn raise(&self, clock: u64) {
        self.wanted.store(clock, Relaxed);
        self.is_wanted.notify_one();
    }

    pub async fn run(&self) {
        loop {
            self.is_wanted.notified().await;
            let (from, to) = (self.get(), self.wanted.load(Relaxed));
            // A disk that refuses this is the probe's to report.
            if to > from && on_disk(&self.disk, move |disk| write(disk, from, to)).await.is_ok() {
                self.synced.store(to, Relaxed);
            }
        }
    }
}

fn find(disk: &dyn Disk) -> io::Result<Option<u64>> {
    Ok(disk.list()?.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok()).max())
}

fn write(disk: &dyn Disk, from: u64, to: u64) -> io::Result<()> {
    let name = |age| format!("{PREFIX}{age}");
    if disk.rename(&name(from), &name(to)).is_err() {
        match find(disk)? {
            // The last sync has failed.
            Some(found) => disk.rename(&name(found), &name(to))?,
            None if from == 0 => drop(disk.create(&name(to))?),
            // The directory has been emptied, and must not pass for what it was.
            None => return Err(io::ErrorKind::NotFound.into()),
        }
    }
    disk.sync()
}
