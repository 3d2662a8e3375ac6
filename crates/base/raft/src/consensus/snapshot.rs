//! Sends a table to a follower a piece at a time, so that neither holds more than two pieces.
//!
//! The follower keeps the place: it asks for the piece that starts at a key. It stages the pieces
//! beside its own rows, so until the last has come it has lost nothing that it acknowledged.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_proto::{NodeId, Time};
use shoal_state_machine::Read;

use super::timing;
use crate::disk::{Applied, END_OF_KEYS, Position, Table};
use crate::message::Piece;

/// A table as it was at one position of the log. Clones share the rows.
#[derive(Clone)]
pub struct Source {
    pub applied: Applied,
    rows: Arc<Mutex<Box<dyn Read + Send>>>,
}

impl Source {
    pub fn new(applied: Applied, rows: Box<dyn Read + Send>) -> Self {
        Self { applied, rows: Arc::new(rows.into()) }
    }
}

pub struct Outgoing {
    source: Source,
    wanted: Bytes,
    /// Where the piece after the wanted one begins, until it has been read.
    unread: Option<Bytes>,
    /// That piece, which is read while the follower stages the one before.
    ahead: Option<Piece>,
    due: Time,
    taken: Time,
}

impl Outgoing {
    pub fn new(now: Time, source: Source) -> Self {
        let (wanted, unread, ahead, due) = Default::default();
        Self { source, wanted, unread, ahead, due, taken: now }
    }

    pub fn position(&self) -> Position {
        self.source.applied.position
    }

    /// It has not been taken up, and meanwhile keeps deleted rows on the disk.
    pub fn is_spurned(&self, now: Time) -> bool {
        self.wanted.is_empty() && now >= self.taken + timing::LENDER_SILENCE
    }

    /// Says whether this is news. Answering repeats too would double the traffic with each.
    pub fn want(&mut self, snapshot: Position, from: Bytes) -> bool {
        let is_news = snapshot == self.position() && from != self.wanted;
        if is_news {
            (self.wanted, self.due) = (from, Time::default());
        }
        is_news
    }

    pub fn poll_piece(&mut self, now: Time, term: u64, piece_bytes: usize) -> Option<Piece> {
        if now < self.due {
            if let Some(from) = self.unread.take() {
                self.ahead = Some(self.piece(from, term, piece_bytes));
            }
            return None;
        }
        self.due = now + timing::PIECE_RETRY;
        let ahead = self.ahead.take().filter(|piece| piece.from == self.wanted);
        let piece = ahead.unwrap_or_else(|| self.piece(self.wanted.clone(), term, piece_bytes));
        self.unread.clone_from(&piece.until);
        Some(piece)
    }

    pub fn piece(&self, from: Bytes, term: u64, piece_bytes: usize) -> Piece {
        let (mut bytes, mut lengths, mut until) = (Vec::new(), Vec::new(), None);
        self.source.rows.lock().scan(&from, END_OF_KEYS, &mut |key, value| {
            if bytes.len() >= piece_bytes {
                until = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            bytes.extend_from_slice(key);
            bytes.extend_from_slice(value);
            lengths.push((key.len(), value.len()));
            ControlFlow::Continue(())
        });
        let mut bytes = Bytes::from(bytes);
        let rows =
            lengths.into_iter().map(|(key, value)| (bytes.split_to(key), bytes.split_to(value)));
        Piece { term, snapshot: self.source.applied.clone(), from, until, rows: rows.collect() }
    }
}

/// Invariant: the table's staged rows are those of `snapshot` below `wanted`. Every member's
/// snapshot at one position has the same rows, so it does not matter who sent them.
pub struct Incoming {
    pub snapshot: Applied,
    /// Absent once all have come.
    pub wanted: Option<Bytes>,
    senders: BTreeSet<NodeId>,
}

impl Incoming {
    pub fn begin(snapshot: Applied, table: &mut dyn Table) -> Self {
        table.unstage();
        Self { snapshot, wanted: Some(Bytes::new()), senders: BTreeSet::new() }
    }

    /// The snapshot that `piece` is part of: the one under way, or a new one if it is the first.
    pub fn resume<'a>(
        slot: &'a mut Option<Self>,
        piece: &Piece,
        table: &mut dyn Table,
    ) -> Option<&'a mut Self> {
        let is_under_way = slot.as_ref().is_some_and(|it| it.snapshot == piece.snapshot);
        if !is_under_way && piece.from.is_empty() {
            *slot = Some(Self::begin(piece.snapshot.clone(), table));
        }
        slot.as_mut().filter(|it| it.snapshot == piece.snapshot)
    }

    /// Whose table this is a copy of. One with the rows of several has the faults of each, so it counts
    /// as a copy of `me`, and its digests are a vote to nobody.
    pub fn source(&self, me: NodeId) -> Option<NodeId> {
        if self.senders.len() > 1 { Some(me) } else { self.senders.first().copied() }
    }

    /// Says whether it was the piece wanted.
    pub fn accept(&mut self, sender: NodeId, piece: Piece, table: &mut dyn Table) -> bool {
        let is_wanted = self.wanted.as_ref() == Some(&piece.from);
        if is_wanted {
            table.stage(&piece.rows);
            self.wanted = piece.until;
            self.senders.insert(sender);
        }
        is_wanted
    }
}
