//! Gives the space of deleted rows back to the disk.
//!
//! RocksDB does so only in compactions, and only writes start those. A full disk refuses writes, so
//! left to itself it would stay full however much was deleted.

use std::sync::Weak;
use std::thread;
use std::time::{Duration, Instant};

use super::NativeDisk;
use super::tuning::BlobCollector;

const PERIOD: Duration = Duration::from_secs(1);

/// Runs until the disk is closed, on a thread of its own, since a compaction may take hours.
pub fn run(disk: &Weak<NativeDisk>) {
    let (mut collector, mut due) = (BlobCollector::default(), Instant::now());
    loop {
        thread::sleep(PERIOD);
        let Some(disk) = disk.upgrade() else { return };
        let began = Instant::now();
        if !disk.folder.is_short_of_space() {
            disk.table.steer(&mut collector);
        } else if began >= due && !disk.table.reclaim(&mut collector) {
            // The disk is full of live rows. Finding that out again should not keep it busy.
            due = began + 5 * began.elapsed();
        }
    }
}
