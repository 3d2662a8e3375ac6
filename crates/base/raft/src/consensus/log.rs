//! The log as raft-rs sees it: the recent entries in memory, over a disk that syncs later.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use raft::eraftpb::{EntryType, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use shoal_proto::{NodeId, Time, mark};

use super::{conf_state, yielding};
use crate::disk::{Applied, Discard, Entry, Log, LogHead, LogWrite, Position};

/// Entries that are synced and applied stay in memory up to this, for followers a little behind.
const CACHED_BYTES: usize = 2 << 20;
/// Past this, entries leave memory once they are synced, and are read back to be applied.
const MOST_CACHED_BYTES: usize = yielding::WINDOW_BYTES + (16 << 20);
/// Past this, it takes no more until the disk has caught up.
const BACKLOG_BYTES: usize = MOST_CACHED_BYTES + (48 << 20);

pub struct CachedLog {
    disk: Box<dyn Log>,
    initial: RaftState,
    /// As last written, but for its base, which moves first.
    head: LogHead,
    /// It started on an empty or old disk and has not caught up since, whatever it holds by now.
    pub is_incomplete: bool,
    /// Whose table this replica's is a copy of, until it has been [checked](super::consistency).
    pub copied_from: Option<NodeId>,
    discard: Discard,
    last: Position,
    /// Invariant: it ends at `last`, and every entry before it is synced.
    cache: VecDeque<Entry>,
    cached_bytes: usize,
    /// The index of the last change of membership that was written.
    last_reshaping: u64,
    /// The last index at the start. The entries up to it have not been looked at.
    last_recovered: u64,
    written: u64,
    unsynced: VecDeque<Unsynced>,
}

/// A write on its way to the disk.
#[derive(Clone, Copy)]
pub struct Unsynced {
    since: Time,
    is_ballot: bool,
    /// The entries from this index on are not yet on the disk as they are in memory.
    first_index: Option<u64>,
    /// Where the log was started afresh, if it was.
    pub restart: Option<u64>,
    pub last_entry: Option<Position>,
}

/// The bounds of a log that starts after its table ends.
#[derive(Clone, Copy)]
pub struct Orphan {
    pub base: Position,
    pub last: Position,
}

impl CachedLog {
    /// A log that does not lead on from the table counts as empty, and goes with the first write.
    /// That is right if a snapshot has just replaced the table, or the log is damaged. If instead it
    /// is the table that falls short, the log's bounds are returned too, and nothing may be written.
    pub fn open(disk: Box<dyn Log>, applied: &Applied) -> (Self, Option<Orphan>) {
        let (head, stored) = disk.recover();
        let mut log = Self {
            disk,
            initial: RaftState::default(),
            head,
            is_incomplete: head.term == 0 || head.vote == LogHead::INCOMPLETE,
            copied_from: u32::try_from(head.vote ^ LogHead::COPIED).ok().map(NodeId),
            discard: Discard::Nothing,
            last: head.base,
            cache: VecDeque::new(),
            cached_bytes: 0,
            last_reshaping: 0,
            last_recovered: stored.end.saturating_sub(1),
            written: 0,
            unsynced: VecDeque::new(),
        };
        let has_gap = !stored.is_empty() && !stored.contains(&(head.base.index + 1));
        if !stored.is_empty() && !has_gap {
            log.cache.extend(log.disk.read(stored.end - 1..stored.end, 0));
            log.cached_bytes = weight(&log.cache[0]);
            log.last = position(&log.cache[0]);
        }
        let orphan = (!has_gap && applied.position.index < head.base.index)
            .then_some(Orphan { base: head.base, last: log.last });
        let mut committed = head.committed.min(log.last.index).max(applied.position.index);
        if has_gap || log.term_at(applied.position.index) != Some(applied.position.term) {
            log.restart_at(applied.position);
            committed = applied.position.index;
        }
        log.is_incomplete |= orphan.is_none() && applied.is_empty();
        let term = head.term.max(log.last.term);
        let ballot = HardState { term, vote: head.vote, commit: committed, ..Default::default() };
        log.initial.hard_state = ballot;
        if !applied.is_empty() {
            log.initial.conf_state = conf_state(&applied.membership);
        }
        (log, orphan)
    }

    pub fn base(&self) -> Position {
        self.head.base
    }

    pub fn term_at(&self, index: u64) -> Option<u64> {
        if index <= self.head.base.index || index > self.last.index {
            (index == self.head.base.index).then_some(self.head.base.term)
        } else if let Some(offset) = index.checked_sub(self.first_cached()) {
            Some(self.cache[offset as usize].term)
        } else {
            Some(self.disk.read(index..index + 1, 0)[0].term)
        }
    }

    /// Drops every entry, with the next write.
    pub fn restart_at(&mut self, base: Position) {
        (self.head.base, self.last, self.discard) = (base, base, Discard::Everything);
        self.cache.clear();
        self.cached_bytes = 0;
    }

    /// Drops the entries through `index`, with the next write.
    pub fn compact(&mut self, index: u64) {
        if let Some(term) = self.term_at(index).filter(|_| index > self.head.base.index) {
            self.head.base = Position { term, index };
            self.discard = self.discard.max(Discard::ThroughBase);
        }
    }

    /// Writes whatever has changed. The commit index is only a hint, and alone is not worth a sync.
    pub fn write(&mut self, now: Time, state: &HardState, entries: Vec<Entry>) {
        let copied = self.copied_from.map(|source| LogHead::COPIED + u64::from(source.0));
        let mark = if self.is_incomplete { Some(LogHead::INCOMPLETE) } else { copied };
        let (term, vote) = (state.term, mark.filter(|_| state.term != 0).unwrap_or(state.vote));
        let is_ballot = (term, vote) != (self.head.term, self.head.vote);
        if !is_ballot && entries.is_empty() && self.discard == Discard::Nothing {
            return;
        }
        let discard = std::mem::take(&mut self.discard);
        self.head = LogHead { term, vote, committed: state.commit, base: self.head.base };
        self.unsynced.push_back(Unsynced {
            since: now,
            is_ballot,
            first_index: entries.first().map(|entry| entry.index),
            restart: (discard == Discard::Everything).then_some(self.head.base.index),
            last_entry: entries.last().map(position),
        });
        for entry in &entries {
            while let Some(replaced) = self.cache.pop_back_if(|last| last.index >= entry.index) {
                mark!("a new leader's entry replaced another");
                self.cached_bytes -= weight(&replaced);
            }
            if entry.entry_type != EntryType::EntryNormal {
                self.last_reshaping = entry.index;
            }
            let follows = self.cache.back().is_none_or(|last| last.index + 1 == entry.index);
            assert!(follows, "the cached log would have a gap");
            self.cached_bytes += weight(entry);
            self.cache.push_back(entry.clone());
            self.last = position(entry);
        }
        self.written += 1;
        self.disk.write(LogWrite { head: self.head, discard, entries });
    }

    /// Takes the oldest write that has been synced since the last call.
    pub fn pop_synced(&mut self) -> Option<Unsynced> {
        (self.synced() < self.disk.synced()).then(|| self.unsynced.pop_front())?
    }

    pub fn evict(&mut self, applied: u64) {
        if self.cached_bytes <= CACHED_BYTES {
            return;
        }
        let unsynced = self.unsynced.iter().filter_map(|write| write.first_index).min();
        let keep_from = unsynced.unwrap_or(self.last.index);
        while let Some(entry) = self.cache.pop_front_if(|entry| {
            let room = if entry.index < applied { CACHED_BYTES } else { MOST_CACHED_BYTES };
            entry.index < keep_from && self.cached_bytes > room
        }) {
            self.cached_bytes -= weight(&entry);
        }
    }

    pub fn written(&self) -> u64 {
        self.written
    }

    pub fn synced(&self) -> u64 {
        self.written - self.unsynced.len() as u64
    }

    pub fn is_synced(&self) -> bool {
        self.unsynced.is_empty() && self.discard == Discard::Nothing
    }

    pub fn is_ballot_synced(&self) -> bool {
        !self.unsynced.iter().any(|write| write.is_ballot)
    }

    /// A change of membership that is not applied keeps the replica from taking over.
    pub fn has_reshaping_after(&self, index: u64) -> bool {
        self.last_reshaping > index
    }

    /// The same, or an entry from before the start that may be one.
    pub fn may_have_reshaping_after(&self, index: u64) -> bool {
        self.has_reshaping_after(index) || self.last_recovered > index
    }

    /// About how much of it is still to be applied.
    pub fn unapplied_bytes(&self) -> usize {
        self.cached_bytes.saturating_sub(CACHED_BYTES)
    }

    /// So much waits for the disk that a follower should take no more.
    pub fn is_backlogged(&self) -> bool {
        self.cached_bytes > BACKLOG_BYTES && !self.unsynced.is_empty()
    }

    /// How long the oldest unsynced write has waited.
    pub fn delay(&self, now: Time) -> Duration {
        self.unsynced.front().map_or(Duration::ZERO, |write| now - write.since)
    }

    fn first_cached(&self) -> u64 {
        self.last.index + 1 - self.cache.len() as u64
    }

    /// Entries from the start of `range`: at least one, and no more once they fill `bytes`.
    pub fn read(&self, range: Range<u64>, bytes: usize) -> Vec<Entry> {
        let first_cached = self.first_cached();
        if range.start < first_cached {
            return self.disk.read(range.start..range.end.min(first_cached), bytes);
        }
        let offsets = (range.start - first_cached) as usize..(range.end - first_cached) as usize;
        let mut taken = 0;
        let has_room = |entry: &&Entry| {
            let before = taken;
            taken += weight(entry);
            before <= bytes
        };
        self.cache.range(offsets).take_while(has_room).cloned().collect()
    }
}

pub fn position(entry: &Entry) -> Position {
    Position { term: entry.term, index: entry.index }
}

pub fn weight(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.data.len()
}

impl raft::Storage for CachedLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.head.base.index {
            return Err(StorageError::Compacted.into());
        }
        let Some(bytes) = bytes.into() else {
            // With no limit raft-rs wants them all, also across the start of the cache.
            let mut entries = Vec::new();
            while low + (entries.len() as u64) < high {
                entries.extend(self.read(low + entries.len() as u64..high, usize::MAX));
            }
            return Ok(entries);
        };
        Ok(self.read(low..high, bytes as usize))
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.term_at(index).ok_or(StorageError::Unavailable.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.head.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last.index)
    }

    /// The leader notices who needs a snapshot, and streams it outside raft-rs.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
