//! Sends a table to a follower a piece at a time, so that neither holds more than a piece.
//!
//! The follower keeps the place: it asks for the piece that starts at a key. It stages the pieces
//! beside its own rows, so until the last has come it has lost nothing that it acknowledged.

use std::ops::ControlFlow;

use bytes::Bytes;
use shoal_proto::Time;
use shoal_state_machine::Read;

use super::timing;
use crate::disk::{Applied, END_OF_KEYS, Position, Table};
use crate::message::Piece;

pub struct Outgoing {
    snapshot: Applied,
    rows: Box<dyn Read + Send>,
    wanted: Bytes,
    due: Time,
    taken: Time,
}

impl Outgoing {
    pub fn new(now: Time, snapshot: Applied, rows: Box<dyn Read + Send>) -> Self {
        Self { snapshot, rows, wanted: Bytes::new(), due: Time::default(), taken: now }
    }

    pub fn position(&self) -> Position {
        self.snapshot.position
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
            return None;
        }
        self.due = now + timing::PIECE_RETRY;
        Some(self.piece(self.wanted.clone(), term, piece_bytes))
    }

    pub fn piece(&self, from: Bytes, term: u64, piece_bytes: usize) -> Piece {
        let (mut rows, mut bytes, mut until) = (Vec::new(), 0, None);
        self.rows.scan(&from, END_OF_KEYS, &mut |key, value| {
            if bytes >= piece_bytes {
                until = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            bytes += key.len() + value.len();
            rows.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
            ControlFlow::Continue(())
        });
        Piece { term, snapshot: self.snapshot.clone(), from, until, rows }
    }
}

/// Invariant: the table's staged rows are those of `snapshot` below `wanted`. Every member's
/// snapshot at one position has the same rows, so it does not matter who sent them.
pub struct Incoming {
    pub snapshot: Applied,
    /// Absent once all have come.
    pub wanted: Option<Bytes>,
}

impl Incoming {
    pub fn begin(snapshot: Applied, table: &mut dyn Table) -> Self {
        table.unstage();
        Self { snapshot, wanted: Some(Bytes::new()) }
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

    /// Says whether it was the piece wanted.
    pub fn accept(&mut self, piece: Piece, table: &mut dyn Table) -> bool {
        let is_wanted = self.wanted.as_ref() == Some(&piece.from);
        if is_wanted {
            table.stage(&piece.rows);
            self.wanted = piece.until;
        }
        is_wanted
    }
}
