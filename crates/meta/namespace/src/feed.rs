//! One shard's part of the change feed: its readers, and the records that they have yet to clear.
//!
//! Invariant: all of an inode's records lie on the inode's shard, and each is written by the log entry that applies
//! its change there. So they are in order, and a failover loses none.

mod notes;

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use shoal_proto::feed::{MOST_READERS, Mark, Order, Page, PageRow, Reader, Record, Standing};
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::{Errno, Name, Timestamp, codec};
use shoal_state_machine::{Read, Store};

pub use self::notes::Note;
use crate::tables::{FEED, FEED_ROWS, number};
use crate::view::until;

/// A page or a trim ends once it has gone through so many bytes, or through [`PAGE_ITEMS`] rows.
const STRIDE_BYTES: u64 = 256 << 10;
/// How far a reader may be behind on a disk that is nearly full.
const CRAMPED_BYTES: u64 = 1 << 20;

#[derive(Default, Serialize, Deserialize)]
pub struct Feed {
    readers: Vec<Subscription>,
    /// How many have ever been added.
    version: u64,
    era: u64,
    /// The positions between which rows are stored.
    first: u64,
    end: u64,
    /// Those of the entry that is being applied.
    #[serde(skip)]
    unsaved: Vec<Record>,
}

#[derive(Serialize, Deserialize)]
struct Subscription {
    reader: Reader,
    /// It has cleared or lost all before this position.
    next: u64,
    /// It has a gap until it clears up to here.
    lost_until: Option<u64>,
}

impl Subscription {
    fn most_bytes(&self, is_cramped: bool) -> u64 {
        self.reader.most_bytes.min(if is_cramped { CRAMPED_BYTES } else { u64::MAX })
    }
}

impl Feed {
    pub(crate) fn load(store: &dyn Read) -> Self {
        FEED.get(store, &()).unwrap_or_default()
    }

    pub fn has_readers(&self) -> bool {
        !self.readers.is_empty()
    }

    pub fn standings(&self) -> Vec<Standing> {
        self.readers.iter().map(|it| self.standing(it)).collect()
    }

    fn standing(&self, Subscription { reader, next, lost_until }: &Subscription) -> Standing {
        let (backlog_bytes, has_gap) = (self.end - next, lost_until.is_some());
        Standing { reader: reader.clone(), backlog_bytes, has_gap }
    }

    fn find(&self, name: &Name) -> Option<&Subscription> {
        self.readers.iter().find(|it| it.reader.name == *name)
    }

    /// What the reader has not cleared, from a mark on if that is later, until there are `enough` records.
    pub fn page(
        &self,
        store: &dyn Read,
        name: &Name,
        from: Mark,
        enough: usize,
    ) -> Result<Page, Errno> {
        let subscription = self.find(name).ok_or(Errno::NotFound)?;
        let asked = if from.era == self.era { from.position } else { 0 };
        let position = asked.clamp(subscription.next, self.end);
        let (mut rows, mut next, mut count) = (Vec::new(), position, 0);
        self.stride(store, position, |end, mut records| {
            records.retain(|it| subscription.reader.wants(it));
            (next, count) = (end, count + records.len());
            rows.extend((!records.is_empty()).then_some(PageRow { end, records }));
            until(count >= enough)
        });
        let (standing, start) = (self.standing(subscription), Mark { era: self.era, position });
        Ok(Page { standing, start, rows, next, is_last: next == self.end })
    }

    /// Visits the next rows after a position, each with the position of its end.
    fn stride(
        &self,
        store: &dyn Read,
        from: u64,
        mut visit: impl FnMut(u64, Vec<Record>) -> ControlFlow<()>,
    ) {
        let mut rows = 0;
        FEED_ROWS.scan(store, &(), &(from + 1), |key, records| {
            let end = number(key);
            rows += 1;
            visit(end, records)?;
            until(end == self.end || end - from >= STRIDE_BYTES || rows == PAGE_ITEMS)
        });
    }

    /// Whether there is work for a [`Record::TrimFeed`](crate::Record::TrimFeed).
    pub fn needs_trim(&self, is_cramped: bool) -> bool {
        self.first < self.needed_from()
            || self.readers.iter().any(|it| self.end - it.next > it.most_bytes(is_cramped))
    }

    fn needed_from(&self) -> u64 {
        self.readers.iter().map(|it| it.next).min().unwrap_or(self.end)
    }

    /// Moves on those who are too far behind, and deletes some of the rows that nobody needs.
    pub(crate) fn trim(&mut self, store: &mut dyn Store, is_cramped: bool) {
        let mut readers = std::mem::take(&mut self.readers);
        for it in readers.iter_mut().filter(|it| self.end - it.next > it.most_bytes(is_cramped)) {
            // An eighth more, or each new row would call for another trim.
            let goal = self.end - it.most_bytes(is_cramped) / 8 * 7;
            self.stride(store, it.next, |end, records| {
                if records.iter().any(|record| it.reader.wants(record)) {
                    it.lost_until = Some(end);
                }
                it.next = end;
                until(end >= goal)
            });
        }
        self.readers = readers;
        let (needed_from, mut spent) = (self.needed_from(), Vec::new());
        self.stride(store, self.first, |end, _| {
            spent.extend((end <= needed_from).then_some(end));
            until(end >= needed_from)
        });
        spent.iter().for_each(|end| FEED_ROWS.delete(store, end));
        self.first = spent.pop().unwrap_or(self.first);
        FEED.put(store, &(), self);
    }

    pub(crate) fn check(store: &dyn Read, order: &Order) -> Result<(), Errno> {
        let feed = Self::load(store);
        match order {
            Order::Register(reader) if feed.find(&reader.name).is_some() => Err(Errno::Exists),
            Order::Register(_) if feed.readers.len() >= MOST_READERS => Err(Errno::Range),
            // Deregistrations that were cut short may have left some here that the registrar lacks.
            Order::Enlist { .. } if feed.readers.len() >= 2 * MOST_READERS => Err(Errno::Range),
            Order::Clear(_, Mark { era, position }) if *era == feed.era => {
                let is_edge = *position <= feed.first || FEED_ROWS.get(store, position).is_some();
                is_edge.then_some(()).ok_or(Errno::Invalid)
            }
            _ => Ok(()),
        }
    }

    /// Takes an order that has been checked. A shard that `is_new` has had nothing to tell.
    pub(crate) fn obey(&mut self, store: &mut dyn Store, order: Order, is_new: bool) {
        self.end_entry(store);
        match order {
            Order::Register(reader) => self.enlist(reader, false),
            Order::Enlist { reader, is_late } => self.enlist(reader, is_late && !is_new),
            Order::Deregister(name) => self.readers.retain(|it| it.reader.name != name),
            Order::Clear(name, Mark { era, position }) => {
                let named = self.readers.iter_mut().find(|it| it.reader.name == name);
                if let Some(it) = named.filter(|_| era == self.era) {
                    it.next = it.next.max(position);
                    it.lost_until.take_if(|until| *until <= position);
                }
            }
        }
        FEED.put(store, &(), self);
    }

    fn enlist(&mut self, reader: Reader, has_gap: bool) {
        if self.find(&reader.name).is_none_or(|it| it.reader != reader) {
            self.readers.retain(|it| it.reader.name != reader.name);
            let (next, lost_until) = (self.end, has_gap.then_some(self.end));
            self.readers.push(Subscription { reader, next, lost_until });
            self.version += 1;
        }
    }

    /// The shard may have gone back, and no record tells what that has undone.
    pub(crate) fn begin_era(&mut self, store: &mut dyn Store, now: Timestamp) {
        self.era = now.millis().max(self.era + 1);
        self.readers.iter_mut().for_each(|it| it.lost_until = Some(it.next));
        FEED.put(store, &(), self);
    }

    fn wants(&self, record: &Record) -> bool {
        self.readers.iter().any(|it| it.reader.wants(record))
    }

    pub(crate) fn add(&mut self, record: Record) {
        if self.wants(&record) {
            self.unsaved.push(record);
        }
    }

    /// Stores the entry's records, in one row unless they are very many.
    pub(crate) fn end_entry(&mut self, store: &mut dyn Store) {
        if self.unsaved.is_empty() {
            return;
        }
        for records in std::mem::take(&mut self.unsaved).chunks(PAGE_ITEMS) {
            let row = codec::encode(records);
            self.end += row.len() as u64;
            FEED_ROWS.put_encoded(store, &self.end, &row);
        }
        FEED.put(store, &(), self);
    }
}
