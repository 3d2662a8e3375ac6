//! Sends a table to a follower a piece at a time, so that neither holds more than a piece.
//!
//! The follower keeps the place: it asks for the piece that starts at a key. It stages the pieces
//! beside its own rows, so until the last has come it has lost nothing that it acknowledged.

use std::ops::ControlFlow;

use bytes::Bytes;
use shoal_machine::Read;
use shoal_proto::Time;

use super::timing;
use crate::disk::{Applied, Position, Table};
use crate::message::Piece;

/// No machine has a key this high.
const END_OF_KEYS: &[u8] = &[0xff; 64];

pub struct Outgoing {
    snapshot: Applied,
    rows: Box<dyn Read + Send>,
    wanted: Bytes,
    due: Time,
}

impl Outgoing {
    pub fn new(snapshot: Applied, rows: Box<dyn Read + Send>) -> Self {
        Self { snapshot, rows, wanted: Bytes::new(), due: Time::default() }
    }

    pub fn position(&self) -> Position {
        self.snapshot.position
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
        let (mut rows, mut bytes, mut until) = (Vec::new(), 0, None);
        self.rows.scan(&self.wanted, END_OF_KEYS, &mut |key, value| {
            if bytes >= piece_bytes {
                until = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            bytes += key.len() + value.len();
            rows.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
            ControlFlow::Continue(())
        });
        let (snapshot, from) = (self.snapshot.clone(), self.wanted.clone());
        Some(Piece { term, snapshot, from, until, rows })
    }
}

/// Invariant: the table's staged rows are those of `snapshot` below `wanted`. Every leader's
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

    pub fn accept(&mut self, piece: Piece, table: &mut dyn Table) {
        if self.wanted.as_ref() == Some(&piece.from) {
            table.stage(&piece.rows);
            self.wanted = piece.until;
        }
    }
}
