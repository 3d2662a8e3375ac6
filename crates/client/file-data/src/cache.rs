//! The ranges of objects that a session has fetched or is fetching. Nothing here does I/O.
//!
//! Objects never change, so nothing here is ever out of date: a file's extents alone decide which
//! objects are current. The cache holds, evicts and pins whole data fragments' worth of ranges.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use futures_channel::oneshot;
use futures_util::FutureExt;
use futures_util::future::Shared;
use quick_cache::{Lifecycle, OptionsBuilder, Weighter, unsync};
use shoal_mirror::Ticket;
use shoal_proto::data::Object;
use shoal_proto::{FileId, HashMap};
use tokio::time::Instant;

/// The share of the memory that is kept for bytes which were read more than once. With a half, a stream
/// left too little room behind it for the ranks that follow it.
const REREAD_SHARE: f64 = 1.0 / 3.0;
/// The share that read-ahead may pin. Only many streams together take it from the share above.
const AHEAD_SHARE: f64 = 0.75;
/// How many streams it takes to use that share up. So a lone stream leaves room behind it, in which
/// ranks that follow it still find its bytes.
const FEWEST_STREAMS: usize = 3;
/// Read-ahead stays pinned for this long after it was asked for, or last read from.
const UNREAD_LIFE: Duration = Duration::from_secs(15);
const PARTLY_READ_LIFE: Duration = Duration::from_secs(1);
/// About what the tables take for each range.
const OVERHEAD_BYTES: usize = 512;
/// A mirror's copies share an entry if they begin in the same MiB of its region.
const COPY_SLOT_BYTES: u64 = 1 << 20;
const COPY_SLOTS: u64 = 64;

/// Whether a read may use the cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Caching {
    Cached,
    /// The read gets its bytes from the object servers, at once or by read-ahead, and none are kept.
    Direct,
}

/// An object, as the readers of one file see it.
///
/// Invariant: `file` is that of the reader's capability. No server checks a hit, so this is what keeps a
/// reader from bytes that only another file's capability would fetch.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Origin {
    pub file: FileId,
    pub caching: Caching,
    pub object: Object,
}

/// Tells a file's streams apart, so that they share the memory for read-ahead evenly.
pub type StreamId = u64;

/// A range of an object, within one data fragment.
#[derive(Clone)]
pub struct Piece {
    pub range: Range<u32>,
    /// This fails if the [`Fetch`] is dropped.
    pub bytes: Shared<oneshot::Receiver<Bytes>>,
}

/// Neighbouring pieces that nobody has fetched. Whoever gets this from the cache must fetch them.
pub struct Fetch {
    pub range: Range<u32>,
    pub pieces: Vec<oneshot::Sender<Bytes>>,
}

pub struct Cache {
    entries: unsync::Cache<Slot, Entry, Policy, FixedState, Policy>,
    /// Invariant: these are the pinned entries.
    ahead: HashMap<Key, Ahead>,
}

/// An origin, and the index of a data fragment.
type Key = (Origin, u32);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Slot {
    Fragment(Key),
    Copies(Ticket, u64),
}

#[derive(Default)]
struct Entry {
    /// Disjoint, by their starts.
    pieces: BTreeMap<u32, Piece>,
    /// Bytes of a mirror that no piece holds: holes, inline bytes, shares of packs, and parts of pieces.
    copies: Vec<Bytes>,
    held_bytes: usize,
    /// Once this passes `held_bytes`, some byte has been read twice. Many small reads in a row are
    /// one use, or every stream would count as hot.
    served_bytes: usize,
    is_pinned: bool,
}

struct Ahead {
    stream: StreamId,
    weight: usize,
    unread_bytes: usize,
    expires: Instant,
}

/// What one stream may pin, in bytes.
struct Room {
    /// What is left for all streams.
    free: usize,
    /// What this one has pinned.
    own: usize,
    /// The stream's last range may reach past its even share.
    share: usize,
    /// The stream passes this only when it is about to run dry.
    most: usize,
}

impl Room {
    fn take(&mut self, bytes: usize) -> bool {
        let is_allowed = self.own + bytes <= self.most || self.own <= bytes / 2;
        let fits = is_allowed && self.own < self.share && bytes <= self.free;
        if fits {
            (self.free, self.own) = (self.free - bytes, self.own + bytes);
        }
        fits
    }
}

#[derive(Clone)]
struct Policy;

impl Weighter<Slot, Entry> for Policy {
    fn weight(&self, _: &Slot, entry: &Entry) -> u64 {
        entry.weight() as u64
    }
}

impl Lifecycle<Slot, Entry> for Policy {
    type RequestState = ();

    fn is_pinned(&self, _: &Slot, entry: &Entry) -> bool {
        entry.is_pinned
    }
}

impl Cache {
    /// A quarter of the limit is left for the buffers of replies, and for freed pages that are about to be used again.
    pub fn new(limit_bytes: usize) -> Self {
        let mut options = OptionsBuilder::new();
        let options = options
            .weight_capacity((limit_bytes / 4 * 3) as u64)
            .hot_allocation(REREAD_SHARE)
            .build();
        let entries = unsync::Cache::with_options(
            options.expect("the capacity is set"),
            Policy,
            FixedState::default(),
            Policy,
        );
        Self { entries, ahead: HashMap::default() }
    }

    /// The pieces that cover `range` in order, and the fetches that some of them wait for.
    pub fn read(
        &mut self,
        origin: Origin,
        range: &Range<u32>,
        now: Instant,
    ) -> (Vec<Piece>, Vec<Fetch>) {
        let (mut pieces, mut fetches) = (Vec::new(), Vec::new());
        for (index, wanted, blocks) in by_fragment(origin.object, range) {
            let key = (origin, index);
            let is_reread = self.update(key, |entry| {
                entry.cover(&blocks, &mut fetches);
                pieces.extend(entry.overlapping(&wanted).cloned());
                entry.served_bytes += wanted.len();
                entry.served_bytes > entry.held_bytes
            });
            if is_reread {
                self.entries.get(&Slot::Fragment(key));
            }
            if let Some(ahead) = self.ahead.get_mut(&key) {
                ahead.unread_bytes = ahead.unread_bytes.saturating_sub(wanted.len());
                ahead.expires = now + PARTLY_READ_LIFE;
                if ahead.unread_bytes == 0 {
                    self.unpin(key);
                }
            }
        }
        self.trim();
        (pieces, fetches)
    }

    /// The fetches that bring what is lacking of `ranges`, in order and as far as the stream's share of
    /// the memory goes. Their bytes stay until they are read.
    pub fn read_ahead(
        &mut self,
        stream: StreamId,
        ranges: impl IntoIterator<Item = (Origin, Range<u32>)>,
        now: Instant,
    ) -> Vec<(Origin, Fetch)> {
        let (mut all, mut room) = (Vec::new(), None);
        for (origin, range) in ranges {
            let lacking = self.lacking_bytes(origin, &range);
            if lacking == 0 {
                continue;
            }
            let room = room.get_or_insert_with(|| self.room_for(origin.file, stream, now));
            if !room.take(lacking) {
                break;
            }
            let mut fetches = Vec::new();
            for (index, wanted, blocks) in by_fragment(origin.object, &range) {
                self.pin((origin, index), stream, now, |entry| {
                    entry.cover(&blocks, &mut fetches).min(wanted.len())
                });
            }
            all.extend(fetches.into_iter().map(|fetch| (origin, fetch)));
        }
        self.trim();
        all
    }

    /// Lets go of what was read ahead for a file that is no longer open.
    pub fn close(&mut self, file: FileId) {
        self.unpin_if(|origin, _| origin.file == file);
    }

    /// `range`, widened to the whole pieces that a read of it would use.
    pub fn pieces_around(&self, origin: Origin, range: &Range<u32>) -> Range<u32> {
        let mut around = range.clone();
        for (index, _, blocks) in by_fragment(origin.object, range) {
            let entry = self.entries.peek(&Slot::Fragment((origin, index)));
            let pieces =
                entry.into_iter().flat_map(|it| it.overlapping(&blocks)).map(|it| &it.range);
            for piece in pieces.chain([&blocks]) {
                around = around.start.min(piece.start)..around.end.max(piece.end);
            }
        }
        around
    }

    /// Has each fetched piece within `range` take the equal bytes that are `elsewhere`, and free its own.
    pub fn relocate(
        &mut self,
        origin: Origin,
        range: &Range<u32>,
        mut elsewhere: impl FnMut(&Range<u32>) -> Option<Bytes>,
    ) {
        for (index, wanted, _) in by_fragment(origin.object, range) {
            let Some(mut entry) = self.entries.peek_mut(&Slot::Fragment((origin, index))) else {
                continue;
            };
            for (_, piece) in entry.pieces.range_mut(wanted.clone()) {
                if piece.range.end <= wanted.end
                    && matches!(piece.bytes.peek(), Some(Ok(_)))
                    && let Some(bytes) = elsewhere(&piece.range)
                {
                    let (sender, receiver) = oneshot::channel();
                    sender.send(bytes).expect("the receiver is here");
                    piece.bytes = receiver.shared();
                }
            }
        }
    }

    /// Holds a mirror's `bytes` at `offset` of its file, until they are evicted like any others.
    pub fn keep_copy(&mut self, mirror: Ticket, offset: u64, bytes: Bytes) {
        let slot = Slot::Copies(mirror, offset / COPY_SLOT_BYTES % COPY_SLOTS);
        let mut entry = self.entries.remove(&slot).map(|(_, entry)| entry).unwrap_or_default();
        entry.held_bytes += bytes.len();
        entry.copies.push(bytes);
        self.entries.insert(slot, entry);
    }

    pub fn drop_copies(&mut self, mirror: Ticket) {
        (0..COPY_SLOTS).for_each(|index| drop(self.entries.remove(&Slot::Copies(mirror, index))));
    }

    fn lacking_bytes(&self, origin: Origin, range: &Range<u32>) -> usize {
        let lacking = |(index, _, blocks): (_, _, Range<u32>)| match self
            .entries
            .peek(&Slot::Fragment((origin, index)))
        {
            Some(entry) => entry.gaps(&blocks).iter().map(Range::len).sum(),
            None => blocks.len(),
        };
        by_fragment(origin.object, range).map(lacking).sum()
    }

    fn room_for(&mut self, file: FileId, stream: StreamId, now: Instant) -> Room {
        self.unpin_if(|_, ahead| ahead.expires <= now);
        let mut pinned = HashMap::from_iter([((file, stream), 0)]);
        for ((origin, _), ahead) in &self.ahead {
            *pinned.entry((origin.file, ahead.stream)).or_default() += ahead.weight;
        }
        let limit = (self.entries.capacity() as f64 * AHEAD_SHARE) as usize;
        Room {
            free: limit.saturating_sub(pinned.values().sum()),
            own: pinned[&(file, stream)],
            share: limit / pinned.len(),
            most: limit / FEWEST_STREAMS,
        }
    }

    /// Pins an entry until as many bytes have been read of it as `add` says that it has added.
    fn pin(
        &mut self,
        key: Key,
        stream: StreamId,
        now: Instant,
        add: impl FnOnce(&mut Entry) -> usize,
    ) {
        let (added, weight) = self.update(key, |entry| {
            let added = add(entry);
            entry.is_pinned |= added > 0;
            (added, entry.weight())
        });
        if added > 0 {
            let unread_bytes = added + self.ahead.get(&key).map_or(0, |ahead| ahead.unread_bytes);
            self.ahead
                .insert(key, Ahead { stream, weight, unread_bytes, expires: now + UNREAD_LIFE });
        }
    }

    fn unpin(&mut self, key: Key) {
        self.ahead.remove(&key);
        match key.0.caching {
            Caching::Cached => self.update(key, |entry| entry.is_pinned = false),
            Caching::Direct => drop(self.entries.remove(&Slot::Fragment(key))),
        }
    }

    fn unpin_if(&mut self, is_over: impl Fn(&Origin, &Ahead) -> bool) {
        let over = self.ahead.iter().filter(|((origin, _), ahead)| is_over(origin, ahead));
        for key in Vec::from_iter(over.map(|(&key, _)| key)) {
            self.unpin(key);
        }
    }

    /// Changes an entry without counting that as a use.
    fn update<T>(&mut self, key: Key, change: impl FnOnce(&mut Entry) -> T) -> T {
        if let Some(mut entry) = self.entries.peek_mut(&Slot::Fragment(key)) {
            return change(&mut entry);
        }
        let mut entry = Entry::default();
        let outcome = change(&mut entry);
        if entry.is_pinned || key.0.caching == Caching::Cached {
            self.entries.insert(Slot::Fragment(key), entry);
        }
        outcome
    }

    /// The library evicts when an entry is added, but not when one has grown.
    fn trim(&mut self) {
        if self.entries.weight() > self.entries.capacity() {
            self.entries.set_capacity(self.entries.capacity());
        }
    }
}

impl Entry {
    fn weight(&self) -> usize {
        self.held_bytes + (1 + self.pieces.len() + self.copies.len()) * OVERHEAD_BYTES
    }

    fn overlapping(&self, range: &Range<u32>) -> impl Iterator<Item = &Piece> {
        let before = self.pieces.range(..range.start).next_back();
        let before = before.filter(|(_, piece)| piece.range.end > range.start);
        before.into_iter().chain(self.pieces.range(range.clone())).map(|(_, piece)| piece)
    }

    /// The parts of `range` that are neither here nor on their way.
    fn gaps(&self, range: &Range<u32>) -> Vec<Range<u32>> {
        let (mut gaps, mut next) = (Vec::new(), range.start);
        for piece in self.overlapping(range).filter(|piece| !piece.has_failed()) {
            gaps.extend((next < piece.range.start).then_some(next..piece.range.start));
            next = piece.range.end;
        }
        gaps.extend((next < range.end).then_some(next..range.end));
        gaps
    }

    /// Fills the gaps in `range` with pieces that `fetches` will bring. Returns the gaps' length.
    fn cover(&mut self, range: &Range<u32>, fetches: &mut Vec<Fetch>) -> usize {
        let mut added = 0;
        for gap in self.gaps(range) {
            for failed in Vec::from_iter(self.overlapping(&gap).map(|piece| piece.range.clone())) {
                self.pieces.remove(&failed.start);
                self.held_bytes -= failed.len();
            }
            let (sender, receiver) = oneshot::channel();
            self.pieces.insert(gap.start, Piece { range: gap.clone(), bytes: receiver.shared() });
            added += gap.len();
            match fetches.last_mut() {
                Some(fetch) if fetch.range.end == gap.start => {
                    fetch.range.end = gap.end;
                    fetch.pieces.push(sender);
                }
                _ => fetches.push(Fetch { range: gap, pieces: vec![sender] }),
            }
        }
        self.held_bytes += added;
        added
    }
}

impl Piece {
    fn has_failed(&self) -> bool {
        match self.bytes.peek() {
            Some(outcome) => outcome.is_err(),
            None => matches!(self.bytes.clone().now_or_never(), Some(Err(_))),
        }
    }
}

/// For each data fragment that `range` touches: its index, its part of `range`, and that part widened
/// to the whole blocks that a server sends.
fn by_fragment(
    object: Object,
    range: &Range<u32>,
) -> impl Iterator<Item = (u32, Range<u32>, Range<u32>)> {
    let (len, block) = (object.piece_bytes(), object.block_len());
    (range.start / len..range.end.div_ceil(len)).map(move |index| {
        let (start, end) = (index * len, object.len.min((index + 1) * len));
        let wanted = range.start.max(start)..range.end.min(end);
        let from = start + (wanted.start - start) / block * block;
        let to = end.min(start + (wanted.end - start).next_multiple_of(block));
        (index, wanted, from..to)
    })
}
