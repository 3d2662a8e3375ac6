//! The leader's records, from proposal to application.
//!
//! An entry costs three servers a message and a sync, which is far more than a record does. Records
//! of one turn share an entry, and so do those that come while one with leave to linger waits, or while
//! the log is busy with others (group commit). An idle log keeps nothing else waiting.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_namespace::{Batch, Record};
use shoal_proto::{Time, Timestamp, codec, mark};
use shoal_state_machine::LEADER_TURN;

use crate::Thresholds;
use crate::waits::OpId;

/// An entry must fit in a frame, or it could never be replicated and nothing could follow it. Only
/// a single record may be longer than this, and plans keep those well under a frame.
const BATCH_BYTES: usize = 4 << 20;
/// About what a record takes, without file data.
const RECORD_BYTES: usize = 256;
/// The store keeps less file data than this among its rows.
const BULKY_BYTES: u64 = 900;
/// With so many records on their way through it, the log is busy.
const BUSY_RECORDS: usize = 4;
/// A busy log takes an entry this often. So a slow disk or link still has several under way.
const BUSY_PERIOD: Duration = Duration::from_millis(5);

/// What the log must know of a record beside its content.
#[derive(Clone, Copy, Default)]
pub struct Handling {
    /// How much file data it has.
    pub bulk_bytes: u64,
    /// Until when it may wait for others to share its entry.
    pub lingers_until: Time,
}

/// What an entry tells of the time.
#[derive(Clone, Copy, Default)]
pub struct Clocks {
    pub wall: Timestamp,
    pub retention: Option<Timestamp>,
}

/// An entry's records, which spares the leader decoding most of what it has just encoded.
struct Proposed {
    batch: Batch,
    /// The records with much file data, by their number, and where each begins in the entry. The store keeps those
    /// bytes where the log has them only if it is shown them in the entry.
    bulky: Vec<(usize, usize)>,
}

pub struct Log {
    thresholds: Thresholds,
    /// Each with its bulk.
    unproposed: Vec<(Record, u64)>,
    /// The earliest [`Handling::lingers_until`] among `unproposed`.
    due: Option<Time>,
    last_proposal: Time,
    /// The entries that are not yet applied.
    proposed: VecDeque<Proposed>,
    /// For each record that is not yet applied, in order: who awaits it, and its bulk.
    unapplied: VecDeque<(Option<OpId>, u64)>,
    applied: u64,
    /// The bulk of `unapplied`.
    bulk_bytes: u64,
    queued_for_room: VecDeque<(OpId, u64)>,
}

impl Log {
    pub fn new(thresholds: Thresholds) -> Self {
        let (unproposed, due, last_proposal, proposed, unapplied, queued_for_room) =
            Default::default();
        Self {
            thresholds,
            unproposed,
            due,
            last_proposal,
            proposed,
            unapplied,
            applied: 0,
            bulk_bytes: 0,
            queued_for_room,
        }
    }

    /// Adds a record that nobody waits for.
    pub fn note(&mut self, record: Record) {
        self.add(record, None, Handling::default());
    }

    /// [`Self::pop`] will name its `waiter`.
    pub fn push(&mut self, record: Record, waiter: OpId, handling: Handling) {
        self.add(record, Some(waiter), handling);
    }

    fn add(&mut self, record: Record, waiter: Option<OpId>, handling: Handling) {
        let Handling { bulk_bytes, lingers_until } = handling;
        self.due = Some(self.due.map_or(lingers_until, |due| due.min(lingers_until)));
        self.unproposed.push((record, bulk_bytes));
        self.unapplied.push_back((waiter, bulk_bytes));
        self.bulk_bytes += bulk_bytes;
    }

    /// Proposes every record, unless all of them can wait for the next turn.
    pub fn propose(&mut self, now: Time, clocks: Clocks, proposals: &mut Vec<Vec<u8>>) {
        let Some(due) = self.due else { return };
        let has_room = self.unproposed.len() < self.thresholds.batch_records;
        let under_way = self.unapplied.len() - self.unproposed.len();
        if has_room && due >= now + LEADER_TURN {
            mark!("a commit lingered for others to share its entry");
        } else if has_room && under_way >= BUSY_RECORDS && now < self.last_proposal + BUSY_PERIOD {
            mark!("records gathered behind a busy log");
        } else {
            self.propose_all(now, clocks, proposals);
        }
    }

    pub fn propose_all(&mut self, now: Time, clocks: Clocks, proposals: &mut Vec<Vec<u8>>) {
        (self.due, self.last_proposal) = (None, now);
        let mut records = self.unproposed.drain(..).peekable();
        while records.peek().is_some() {
            let records = records.by_ref().take(self.thresholds.batch_records).collect();
            encode(clocks, records, &mut |proposed, entry| {
                self.proposed.push_back(proposed);
                proposals.push(entry);
            });
        }
    }

    /// What `entry`, which is the next to be applied, was made of.
    pub fn take_proposed(&mut self, entry: &[u8]) -> Batch {
        let Proposed { mut batch, bulky } =
            self.proposed.pop_front().expect("a leader applies its own");
        for (nth, start) in bulky {
            batch.records[nth] = codec::decode(&entry[start..]).expect("it was encoded there");
        }
        debug_assert!(codec::encode(&batch) == entry, "entries are applied as they were proposed");
        batch
    }

    /// Notes that the oldest record has been applied, and returns who awaited it.
    pub fn pop(&mut self) -> Option<OpId> {
        let (waiter, bulk_bytes) = self.unapplied.pop_front().expect("a leader applies its own");
        self.applied += 1;
        self.bulk_bytes -= bulk_bytes;
        waiter
    }

    /// The position after the last record pushed.
    pub fn end(&self) -> u64 {
        self.applied + self.unapplied.len() as u64
    }

    pub fn has_applied(&self, position: u64) -> bool {
        self.applied >= position
    }

    /// Whether `op` may push this much now. If not, it is queued for [`Self::admit`].
    pub fn ask_room(&mut self, op: OpId, bulk_bytes: u64) -> bool {
        let has_room =
            self.queued_for_room.is_empty() && self.bulk_bytes < self.thresholds.bulk_window_bytes;
        if !has_room {
            self.queued_for_room.push_back((op, bulk_bytes));
        }
        has_room
    }

    /// Takes those from the queue that there is now room for.
    pub fn admit(&mut self) -> Vec<OpId> {
        let (mut admitted, mut bulk_bytes) = (Vec::new(), self.bulk_bytes);
        while let Some((op, bytes)) =
            self.queued_for_room.pop_front_if(|_| bulk_bytes < self.thresholds.bulk_window_bytes)
        {
            admitted.push(op);
            bulk_bytes += bytes;
        }
        admitted
    }
}

/// Makes one entry of the records. Only if that turns out too long, which is rare, several.
fn encode(clocks: Clocks, records: Vec<(Record, u64)>, take: &mut dyn FnMut(Proposed, Vec<u8>)) {
    let mut all = (Vec::from_iter(clocks.retention.map(Record::RetentionClock)), Vec::new());
    let readings = all.0.len();
    all.extend(records);
    let (records, bulk) = all;
    // Growing it would copy the file data again.
    let mut entry =
        Vec::with_capacity(RECORD_BYTES * records.len() + bulk.iter().sum::<u64>() as usize);
    let batch = Batch { wall: clocks.wall, records };
    let mut bulky = Vec::new();
    codec::encode_into(&(batch.wall, batch.records.len()), &mut entry);
    for (nth, record) in batch.records.iter().enumerate() {
        if nth.checked_sub(readings).is_some_and(|nth| bulk[nth] >= BULKY_BYTES) {
            bulky.push((nth, entry.len()));
        }
        codec::encode_into(record, &mut entry);
    }
    if entry.len() <= BATCH_BYTES || bulk.len() == 1 {
        return take(Proposed { batch, bulky }, entry);
    }
    let share = bulk.len().div_ceil(entry.len() / BATCH_BYTES + 1);
    drop(entry);
    let mut records = batch.records.into_iter().skip(readings).zip(bulk).peekable();
    while records.peek().is_some() {
        encode(clocks, records.by_ref().take(share).collect(), take);
    }
}

#[test]
fn records_wait_only_behind_a_busy_log_and_only_for_a_moment() {
    let (mut log, mut entries) = (Log::new(Thresholds::SHIPPED), Vec::new());
    let mut entries_after = |log: &mut Log, records, now| {
        (0..records).for_each(|_| log.note(Record::FreeLocks));
        log.propose(Time(now), Clocks::default(), &mut entries);
        entries.len()
    };
    assert_eq!(
        [1, 3, 1, 1].map(|records| entries_after(&mut log, records, Duration::ZERO)),
        [1, 2, 2, 2]
    );
    log.pop();
    assert_eq!(entries_after(&mut log, 0, Duration::ZERO), 3);
    assert_eq!(entries_after(&mut log, 1, BUSY_PERIOD / 2), 3);
    assert_eq!(entries_after(&mut log, 0, BUSY_PERIOD), 4);
}
