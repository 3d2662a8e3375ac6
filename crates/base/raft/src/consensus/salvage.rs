//! Coming back with a sound log and no table for it to lead on from.
//!
//! The log may be the last copy of entries that were acknowledged, so it is not given up. A table
//! holds only committed entries, so *any* member's will do that reaches the log's base, and no
//! leader is needed. Until it has one, the replica writes nothing, and only answers questions.

use std::collections::BTreeSet;

use bytes::Bytes;
use shoal_proto::{NodeId, Time, mark};

use super::log::Orphan;
use super::snapshot::{Incoming, Outgoing, Source};
use super::{Consensus, timing};
use crate::Wait;
use crate::disk::Position;
use crate::message::{Body, Borrow, Piece};

pub struct Salvage {
    pub log: Orphan,
    lender: Option<NodeId>,
    /// Unless a piece has come by then, everybody is asked.
    patient_until: Time,
    /// Those who have said that they cannot lend.
    refusals: BTreeSet<NodeId>,
}

/// A table that another member is borrowing, and until when it is kept for it.
pub struct Loan {
    table: Outgoing,
    pub until: Time,
}

impl Salvage {
    pub fn new(now: Time, log: Orphan) -> Self {
        let patient_until = now + timing::LENDER_SILENCE;
        Self { log, lender: None, patient_until, refusals: BTreeSet::new() }
    }

    /// Has it ask this member first.
    pub fn prefer(&mut self, lender: Option<NodeId>) {
        self.lender = lender;
    }
}

impl Consensus {
    pub(super) fn tick_salvage(&mut self, now: Time) {
        let Some(salvage) = self.salvage.as_mut().filter(|_| now >= self.next_question) else {
            return;
        };
        salvage.lender.take_if(|_| now >= salvage.patient_until);
        let (nodes, period) = match salvage.lender {
            Some(lender) => (BTreeSet::from([lender]), timing::PIECE_RETRY),
            None => (self.acquaintances(), timing::QUESTION),
        };
        self.next_question = now + period;
        nodes.into_iter().for_each(|node| self.ask_for_loan(node));
    }

    fn ask_for_loan(&mut self, lender: NodeId) {
        let Some(Salvage { log, .. }) = &self.salvage else { return };
        let (snapshot, from) = self.incoming.as_ref().map_or_else(Default::default, |incoming| {
            (incoming.snapshot.position, incoming.wanted.clone().unwrap_or_default())
        });
        self.outbox.send(lender, Body::Borrow(Borrow { base: log.base, snapshot, from }));
    }

    pub(super) fn handle_borrow(&mut self, now: Time, borrower: NodeId, borrow: Borrow) {
        let Borrow { base, snapshot, from } = borrow;
        // A log is cut only behind what is committed.
        self.note_committed(base);
        let (index, term) = self.raft.raft_log.commit_info();
        if !leads_into(Position { term, index }, base) {
            return self.outbox.send(borrower, Body::NoLoan);
        }
        if !leads_into(self.applied.position, base) {
            return;
        }
        // A repeated request gets the same loan. With a new one, two requests on their way would
        // each make the borrower begin again, for as long as the group is busy.
        // But one that this log no longer leads on from is only for finishing.
        let own_base = self.raft.store().base();
        self.loans.retain(|node, loan| {
            let lent = loan.table.position();
            *node != borrower
                || leads_into(lent, base) && (lent == snapshot || lent.index >= own_base.index)
        });
        let loan = self.loans.entry(borrower).or_insert_with(|| Loan {
            table: Outgoing::new(
                now,
                Source::new(self.applied.clone(), self.table.whole_snapshot()),
            ),
            until: now + timing::LENDER_SILENCE,
        });
        // A loan keeps deleted rows on the disk, so one that is not taken up lapses.
        let is_begun = loan.table.position() == snapshot;
        if is_begun {
            loan.until = now + timing::LENDER_SILENCE;
        }
        let from = if is_begun { from } else { Bytes::new() };
        let piece = loan.table.piece(from, self.raft.term, self.limits.piece_bytes);
        self.pin_log_for(now, borrower, piece.snapshot.position);
        self.outbox.send(borrower, Body::Loan(piece));
    }

    pub(super) fn handle_loan(&mut self, now: Time, lender: NodeId, piece: Piece) {
        let Some(salvage) = &mut self.salvage else { return };
        if salvage.lender.is_some_and(|chosen| chosen != lender)
            || !leads_into(piece.snapshot.position, salvage.log.base)
            || !piece.snapshot.is_well_formed(piece.term)
        {
            return;
        }
        salvage.refusals.remove(&lender);
        let has_room = self.make_room_for(now, &piece.snapshot);
        let Some(salvage) = &mut self.salvage else { return };
        if !has_room {
            (salvage.lender, salvage.patient_until) = (Some(lender), now + timing::LENDER_SILENCE);
            return;
        }
        let table = self.table.as_mut();
        let Some(incoming) = Incoming::resume(&mut self.incoming, &piece, table) else { return };
        if !incoming.accept(lender, piece, table) {
            return;
        }
        if incoming.wanted.is_some() {
            (salvage.lender, salvage.patient_until) = (Some(lender), now + timing::LENDER_SILENCE);
            self.next_question = now + timing::PIECE_RETRY;
            return self.ask_for_loan(lender);
        }
        tracing::info!(group = %self.group, %lender, "has borrowed a table for its log");
        mark!("a replica borrowed a table for its log");
        table.install(&incoming.snapshot);
        self.raft.mut_store().copied_from = incoming.source(self.me);
        self.is_retired = true;
    }

    pub(super) fn handle_refusal(&mut self, from: NodeId) {
        if let Some(salvage) = &mut self.salvage {
            salvage.refusals.insert(from);
            salvage.lender.take_if(|lender| *lender == from);
        }
    }

    /// Who might yet lend a table. If all have refused, the lost one had the last copy of some entries.
    pub(super) fn salvage_wait(&self, now: Time) -> Option<Wait> {
        let Salvage { refusals, patient_until, .. } = self.salvage.as_ref()?;
        let lenders = Vec::from_iter(self.acquaintances().difference(refusals).copied());
        let is_in_vain = lenders.is_empty() && !refusals.is_empty() && now >= *patient_until;
        Some(if is_in_vain { Wait::Forgotten } else { Wait::Table(lenders) })
    }

    /// Gives the log up, unless somebody has lent a piece lately.
    pub(super) fn abandon_salvage(&mut self, now: Time) {
        if self.salvage.as_ref().is_some_and(|salvage| now >= salvage.patient_until)
            && self.keep_copy()
        {
            tracing::warn!(group = %self.group, "giving up the log on an operator's word");
            self.retire(now, Default::default());
        }
    }

    /// Where the log ends, whether or not raft-rs has been given it.
    pub(super) fn last_held(&self) -> Position {
        self.salvage.as_ref().map_or_else(|| self.last(), |salvage| salvage.log.last)
    }
}

/// Whether a table at `position` reaches a log's `base`. One of an earlier term does not, whatever
/// its index: its member was written off, and the group has gone on without its last entries.
fn leads_into(position: Position, base: Position) -> bool {
    position.index >= base.index && position.term >= base.term
}
