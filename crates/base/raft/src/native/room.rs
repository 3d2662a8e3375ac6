//! How much room the disk has, once all that it has let in has reached the table.
//!
//! A change is acknowledged from the log, and takes its place in the table later. Nothing that is
//! deleted is freed before the table has taken all that came earlier. So a disk that lets in more
//! than the table has room for stays full for good.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use nix::fcntl::{FallocateFlags, fallocate};
use parking_lot::Mutex;
use shoal_proto::manager::Space;

use crate::GroupId;
use crate::consensus::timing;
use crate::disk::Staging;

/// Space that is given back when the disk fills, so that deleting can still be logged.
const RESERVE: &str = "reserve";
const MOST_RESERVED_BYTES: u64 = 128 << 20;
/// Dropping a table takes a few pages, of the log and of the table.
const DROP_BYTES: u64 = 32 << 10;
/// How long a snapshot waits for room to be freed, if deleting goes on all the while.
const LONGEST_RECLAIM: Duration = Duration::from_secs(60);

pub struct Room {
    path: PathBuf,
    total_bytes: u64,
    /// What the groups hold in memory, and what RocksDB does.
    owed_bytes: AtomicU64,
    unflushed_bytes: AtomicU64,
    /// What has been let in since the last check.
    unchecked_bytes: AtomicU64,
    /// As of the last check: what is free or reserved, less what the table is owed.
    available_bytes: AtomicU64,
    is_short: AtomicBool,
    checking: Mutex<()>,
    turn: Mutex<Turn>,
}

/// Who may stage a snapshot while room is scarce. Several at once might each leave another too
/// little, where each would fit alone.
#[derive(Default)]
struct Turn {
    /// A group, and when it last asked.
    holder: Option<(GroupId, Instant)>,
    /// Since when it has found no room.
    wanting_since: Option<Instant>,
    /// When the last search began that left nothing more to free.
    reclaimed_at: Option<Instant>,
}

impl Turn {
    fn holder(&self, now: Instant) -> Option<GroupId> {
        self.holder.filter(|(_, asked)| now < *asked + timing::LENDER_SILENCE).map(|it| it.0)
    }
}

impl Room {
    pub fn new(path: &Path) -> Self {
        let room = Self {
            path: path.into(),
            total_bytes: shoal_datadir::space(path).unwrap_or_default().total_bytes,
            owed_bytes: 0.into(),
            unflushed_bytes: 0.into(),
            unchecked_bytes: 0.into(),
            available_bytes: 0.into(),
            is_short: false.into(),
            checking: Mutex::default(),
            turn: Mutex::default(),
        };
        room.check();
        room
    }

    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    fn reserve_bytes(&self) -> u64 {
        MOST_RESERVED_BYTES.min(self.total_bytes / 8)
    }

    /// So much may come in between two checks, and is what the table takes at a time while space is short.
    pub fn step_bytes(&self) -> u64 {
        (self.reserve_bytes() / 128).max(1 << 16)
    }

    /// Zero, if the disk will not tell.
    fn free_bytes(&self) -> u64 {
        shoal_datadir::space(&self.path).unwrap_or_default().free_bytes
    }

    /// With only that as free which is neither reserved nor owed.
    pub fn space(&self) -> Space {
        let free_bytes = self.available_bytes.load(Relaxed).min(self.free_bytes());
        Space { total_bytes: self.total_bytes, free_bytes }
    }

    /// How much more can be taken before space is short.
    pub fn spare_bytes(&self) -> u64 {
        self.available_bytes.load(Relaxed).saturating_sub(2 * self.reserve_bytes())
    }

    /// For one group. The ten of a server then keep well under half of its room, which leaves the
    /// log enough to be purged in.
    pub fn spare_log_bytes(&self) -> usize {
        (self.available_bytes.load(Relaxed) / 32) as usize
    }

    /// Nothing should be let in but what makes room.
    pub fn is_short(&self) -> bool {
        self.is_short.load(Relaxed)
    }

    /// What is left is needed to flush, to compact, and to cut the log.
    pub fn is_full(&self) -> bool {
        !self.can_lend(0)
    }

    /// Whether so much can be used for a while, without making the disk full.
    pub fn can_lend(&self, bytes: u64) -> bool {
        self.available_bytes.load(Relaxed) >= bytes + self.reserve_bytes() / 2
    }

    /// Whether RocksDB could flush so much beside what it holds, and leave the log so many steps.
    pub fn can_flush(&self, bytes: u64, steps: u64) -> bool {
        let needed = self.unflushed_bytes.load(Relaxed) + bytes;
        self.free_bytes() >= needed + needed / 8 + steps * self.step_bytes()
    }

    /// Room is short, or a snapshot waits for it, so all that can be freed should be.
    pub fn is_wanted(&self) -> bool {
        let turn = self.turn.lock();
        self.is_short() || turn.holder(Instant::now()).and(turn.wanting_since).is_some()
    }

    /// Notes that a group owes the table another amount than it did.
    pub fn owe(&self, before: u64, after: u64) {
        self.owed_bytes.fetch_add(after.wrapping_sub(before), Relaxed);
        self.spend(after.saturating_sub(before));
    }

    pub fn note_unflushed(&self, bytes: u64) {
        self.spend(bytes.saturating_sub(self.unflushed_bytes.swap(bytes, Relaxed)));
    }

    /// Checks go by bytes as well as by time, or a fast disk would fill between two of them.
    pub fn spend(&self, bytes: u64) {
        if self.unchecked_bytes.fetch_add(bytes, Relaxed) + bytes >= self.step_bytes() {
            self.check();
        }
    }

    /// Spends the reserve when less than its size is left beside it, and saves it up again when
    /// there is plenty. Space is short for as long as there is no reserve.
    pub fn check(&self) {
        let Some(_checking) = self.checking.try_lock() else { return };
        self.unchecked_bytes.store(0, Relaxed);
        let (path, size) = (self.path.join(RESERVE), self.reserve_bytes());
        let has_reserve = fs::metadata(&path).is_ok_and(|file| file.len() >= size);
        let owed = self.owed_bytes.load(Relaxed) + self.unflushed_bytes.load(Relaxed);
        let free = self.free_bytes();
        let available = (free + u64::from(has_reserve) * size).saturating_sub(owed);
        let is_short = available < if has_reserve { size * 2 } else { size * 5 / 2 };
        if is_short {
            let _ = fs::remove_file(&path);
        } else if !has_reserve && let Ok(file) = File::create(&path) {
            // Where this is not supported, the warning still comes that much before the end.
            let _ = fallocate(&file, FallocateFlags::empty(), 0, size as i64)
                .or_else(|_| nix::unistd::ftruncate(&file, size as i64));
        }
        self.available_bytes.store(available, Relaxed);
        if self.is_short.swap(is_short, Relaxed) != is_short {
            tracing::warn!(free, owed, is_short, "the disk's free space has crossed the reserve");
        }
    }

    /// Waits a moment for a disk that has refused a write, having freed what can be freed.
    pub fn wait(&self, error: impl std::fmt::Display) {
        tracing::warn!(%error, "the disk has refused a write; trying again");
        self.check();
        std::thread::sleep(Duration::from_millis(250));
    }

    /// See [`crate::disk::Table::ask_to_stage`].
    pub fn ask_to_stage(
        &self,
        now: Instant,
        group: GroupId,
        is_due: bool,
        table_bytes: impl Fn() -> u64,
    ) -> Staging {
        let (available, reserve) = (self.available_bytes.load(Relaxed), self.reserve_bytes());
        let mut turn = self.turn.lock();
        match turn.holder(now) {
            _ if available > self.total_bytes / 2 => return Staging::Now,
            Some(holder) if holder != group => return Staging::Later,
            Some(_) => {}
            None => turn.wanting_since = None,
        }
        turn.holder = Some((group, now));
        // A flush takes its room before it gives any back, and that must not make space short either.
        let fits = if is_due {
            available >= reserve
        } else {
            available >= reserve * 3 && !self.is_short()
        };
        if fits {
            turn.wanting_since = None;
            return Staging::Now;
        }
        let since = *turn.wanting_since.get_or_insert(now);
        let is_all_freed = turn.reclaimed_at > Some(since) || now >= since + LONGEST_RECLAIM;
        if !is_all_freed || !self.can_flush(DROP_BYTES, 0) {
            return Staging::Later;
        }
        turn.holder = None;
        // One group's rows may be too few, where all groups' together are enough.
        if available + table_bytes() >= reserve { Staging::InPlace } else { Staging::NoRoom }
    }

    pub fn end_turn(&self, group: GroupId) {
        self.turn.lock().holder.take_if(|(holder, _)| *holder == group);
    }

    /// Notes that nothing is left to free of what had been deleted by then.
    pub fn note_reclaimed(&self, began: Instant) {
        self.check();
        self.turn.lock().reclaimed_at = Some(began);
    }
}
