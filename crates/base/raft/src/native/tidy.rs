//! The disk's chores, which nobody waits for.

use std::sync::Weak;
use std::thread;
use std::time::Duration;

use shoal_rpc::Env;

use super::NativeDisk;
use super::surge::Logged;
use crate::disk::Disk;

const PERIOD: Duration = Duration::from_millis(250);
/// The table is flushed after this long or this much log, whichever comes first. That bounds the
/// log's size, and the part of it that a restart has to apply again.
const FLUSH_PERIOD: Duration = Duration::from_secs(20);
const FLUSH_LOG_BYTES: u64 = 128 << 20;
/// So long after a flush has begun, the groups have cut their logs behind it.
const CUT_DELAY: Duration = Duration::from_secs(3);
/// While room is wanted the log is freed this often, and the table flushed for that.
const SCARCE_PERIOD: Duration = Duration::from_secs(1);
/// A fault that a whole scrub and so long a run have not met again has passed.
const SUSPICION_PERIOD: Duration = Duration::from_secs(600);
/// The whole table is read after a start, and again after this long. Damage that waits for a reader
/// costs a copy that is still counted on, and may show just as another is lost.
const SCRUB_PERIOD: Duration = Duration::from_secs(24 * 3600);
/// How long the scrub reads for in each [`PERIOD`]. In a surge it is a tenth of this.
const SCRUB_SLICE: Duration = Duration::from_millis(50);

/// Watches the free space, flushes the table, frees the log behind it, and scrubs,
/// until the disk is closed. In a surge it does less, and leaves the disk to the log.
pub fn run(clock: &Env, disk: &Weak<NativeDisk>) {
    let (mut flushed_at, mut flushed) = (clock.now(), Logged::default());
    // A flush may miss what the overlays hold, so only the next is sure to have all that was logged before it.
    let (mut flushed_before, mut cut) = (flushed, flushed);
    let (mut scrub_due, mut scrub_from) = (clock.now(), Vec::new());
    let (started_at, mut tidied) = (clock.now(), Logged::default());
    let (mut is_scrubbed, mut is_cleared) = (false, false);
    let mut compactions = Compactions::default();
    loop {
        thread::sleep(PERIOD);
        let Some(disk) = disk.upgrade() else { return };
        disk.folder.read_level();
        disk.table.count_unflushed();
        disk.folder.room.check();
        disk.folder.review_what_is_aside();
        let (now, logged) = (clock.now(), disk.surge.logged());
        compactions.steer(&disk);
        if !disk.puts_off(tidied) {
            tidied = logged;
            let is_scarce = disk.folder.room.is_wanted();
            let is_due = now >= flushed_at + if is_scarce { SCARCE_PERIOD } else { FLUSH_PERIOD };
            if now >= flushed_at + CUT_DELAY {
                cut = flushed_before;
            }
            if is_due || logged.since(flushed) >= FLUSH_LOG_BYTES {
                disk.table.start_flush();
                (flushed_at, flushed_before, flushed) = (now, flushed, logged);
            }
            if is_due || !is_scarce {
                disk.log.purge(logged.since(cut));
            }
        }
        if is_scrubbed && !is_cleared && now >= started_at + SUSPICION_PERIOD {
            disk.folder.lift_suspicions();
            is_cleared = true;
        }
        if now >= scrub_due {
            let until =
                clock.now() + if disk.is_in_surge() { SCRUB_SLICE / 10 } else { SCRUB_SLICE };
            match disk.table.scrub(&scrub_from, || clock.now() >= until) {
                Some(next) => scrub_from = next,
                None => {
                    (scrub_due, scrub_from, is_scrubbed) = (now + SCRUB_PERIOD, Vec::new(), true)
                }
            }
        }
    }
}

/// Keeps RocksDB from starting compactions in a surge, by taking away their threads. Its option for that would
/// cost several syncs at each change. A compaction that has begun goes on.
#[derive(Default)]
struct Compactions {
    /// When there last was no surge. One that has used up its slack holds them no more.
    calm: Logged,
    are_held: bool,
}

impl Compactions {
    /// What RocksDB gives them of its four background jobs.
    const THREADS: i32 = 3;

    fn steer(&mut self, disk: &NativeDisk) {
        if !disk.is_in_surge() {
            self.calm = disk.surge.logged();
        }
        self.hold(!disk.folder.room.is_wanted() && disk.puts_off(self.calm));
    }

    fn hold(&mut self, is_so: bool) {
        if std::mem::replace(&mut self.are_held, is_so) != is_so {
            let mut process = rocksdb::Env::new().expect("the default environment is always there");
            process.set_low_priority_background_threads(if is_so { 0 } else { Self::THREADS });
        }
    }
}

/// The threads are the process's, and its next table needs them.
impl Drop for Compactions {
    fn drop(&mut self) {
        self.hold(false);
    }
}
