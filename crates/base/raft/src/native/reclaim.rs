//! Gives the space of deleted rows back to the disk, and does its other long chores.
//!
//! RocksDB does so only in compactions, and only writes start those. A full disk refuses writes, so
//! left to itself it would stay full however much was deleted.

use std::sync::Weak;
use std::thread;
use std::time::{Duration, Instant};

use super::NativeDisk;
use super::blobs::BlobCollector;
use super::surge::Logged;
use super::sweep::{Left, Sweeper};
use crate::consensus::timing;
use crate::disk::Need;

const PERIOD: Duration = Duration::from_secs(1);

/// Runs until the disk is closed, on a thread of its own, since a compaction may take hours.
pub fn run(disk: &Weak<NativeDisk>) {
    let (mut collector, mut due) = (BlobCollector::default(), Instant::now());
    let mut restore_due = due + timing::LENDER_SILENCE;
    let (mut sweeper, mut merged) = (Sweeper::default(), Logged::default());
    loop {
        thread::sleep(PERIOD);
        let Some(disk) = disk.upgrade() else { return };
        let began = Instant::now();
        if disk.folder.need() != Some(Need::Unmet) {
            restore_due = began + timing::LENDER_SILENCE;
        } else if began >= restore_due {
            disk.folder.restore_if_readable();
            restore_due = began + timing::LENDER_SILENCE + 5 * began.elapsed();
        }
        disk.table.values().delete_retired();
        if !disk.folder.room.is_wanted() {
            if began >= due && !disk.puts_off(merged) {
                merged = disk.surge.logged();
                // The blobs that have been converted make room for the next.
                if sweeper.is_compaction_due(&disk) {
                    while !disk.folder.room.is_wanted() && disk.table.reclaim(&mut collector) {}
                }
                let left =
                    sweeper.is_worthwhile(&disk).then(|| sweep(&disk, &mut sweeper)).flatten();
                if left == Some(Left::Nothing) && !collector.is_converted {
                    collector.is_converted = disk.table.stop_writing_blobs();
                }
                if disk.table.merge(&mut collector) || left.is_some() {
                    due = began + 2 * began.elapsed();
                }
            }
            disk.table.steer(&mut collector);
        } else if began >= due
            && sweep(&disk, &mut sweeper) != Some(Left::Files)
            && !disk.table.reclaim(&mut collector)
        {
            disk.folder.room.note_reclaimed(began);
            // The disk is full of live rows. Finding that out again should not keep it busy.
            due = began + 5 * began.elapsed();
        }
    }
}

/// `None` below level 6, and if the disk has refused.
fn sweep(disk: &NativeDisk, sweeper: &mut Sweeper) -> Option<Left> {
    let outcome = disk.folder.keeps_values().then(|| sweeper.sweep(disk))?;
    outcome.inspect_err(|error| tracing::debug!(%error, "a sweep has failed")).ok()
}
