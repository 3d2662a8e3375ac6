//! The operations that a leader has under way.

use shoal_namespace::TxnId;
use shoal_proto::HashMap;

use crate::alerts::AlertOp;
use crate::change::ChangeOp;
use crate::participant::{Part, ProbeOp};
use crate::query::QueryOp;
use crate::waits::OpId;

pub enum Op {
    Query(QueryOp),
    Change(ChangeOp),
    Part(Part),
    Probe(ProbeOp),
    Alert(AlertOp),
}

/// An operation is taken out while it runs, and put back if it must wait.
#[derive(Default)]
pub struct Operations {
    last: OpId,
    waiting: HashMap<OpId, Box<Op>>,
    /// The operation for each transaction that we coordinate or take part in.
    txns: HashMap<TxnId, OpId>,
}

impl Operations {
    /// Ids rise, so they tell which of two operations came first.
    pub fn new_id(&mut self) -> OpId {
        self.last.0 += 1;
        self.last
    }

    pub fn last_id(&self) -> OpId {
        self.last
    }

    pub fn put(&mut self, id: OpId, op: Box<Op>) {
        self.waiting.insert(id, op);
    }

    pub fn take(&mut self, id: OpId) -> Option<Box<Op>> {
        self.waiting.remove(&id)
    }

    pub fn get_mut(&mut self, id: OpId) -> Option<&mut Op> {
        self.waiting.get_mut(&id).map(|op| &mut **op)
    }

    pub fn count(&self) -> usize {
        self.waiting.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Op> {
        self.waiting.values().map(|op| &**op)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Op> {
        self.waiting.values_mut().map(|op| &mut **op)
    }

    pub fn begin_txn(&mut self, txn: TxnId, id: OpId) {
        self.txns.insert(txn, id);
    }

    pub fn end_txn(&mut self, txn: TxnId) {
        self.txns.remove(&txn);
    }

    pub fn id_of(&self, txn: TxnId) -> Option<OpId> {
        self.txns.get(&txn).copied()
    }

    pub fn of_txn(&self, txn: TxnId) -> Option<&Op> {
        self.id_of(txn).map(|id| &*self.waiting[&id])
    }

    pub fn in_txns(&self) -> Vec<OpId> {
        self.txns.values().copied().collect()
    }
}
