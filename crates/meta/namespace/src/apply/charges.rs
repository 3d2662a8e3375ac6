//! Keeps the ledger of the quotas in step with the inodes.

use shoal_proto::{Attr, FileId};

use super::Writer;
use crate::Inode;
use crate::ledger::Charge;
use crate::tables::*;

impl Writer<'_> {
    pub(super) fn charge_new(&mut self, attr: &Attr) {
        let charge = Charge::of_new(attr);
        self.shard.ledger.recharge(charge.ended(), charge);
    }

    pub(super) fn charge_of(&self, inode: &Inode) -> Charge {
        Charge::of(self.view(), inode, self.shard.shard)
    }

    /// Stores an inode whose charge was `before`.
    pub(super) fn restate(&mut self, before: Charge, inode: &Inode) {
        let after = self.charge_of(inode);
        self.recharge(inode, before, after);
        INODES.put(self.store, &inode.attr.file, inode);
    }

    pub(super) fn recharge(&mut self, inode: &Inode, before: Charge, after: Charge) {
        self.shard.ledger.recharge(before, after);
        if before.0 != after.0 || !after.1.covers(before.1) {
            self.discards.refunded.insert(before.0);
        }
        if inode.counts_unlinked {
            self.discards.recharged.push((inode.attr.file, after));
        }
    }

    pub(super) fn recount(&mut self, file: FileId, is_charged: bool) {
        let Some(mut inode) = self.view().inode(file).filter(|it| it.is_in_grace()) else { return };
        let before = self.charge_of(&inode);
        self.recharge(&inode, before, before.ended());
        inode.counts_unlinked = is_charged;
        self.restate(before.ended(), &inode);
    }

    pub(super) fn recharge_remains(&mut self, dir: FileId, before: Charge, after: Charge) {
        if before != after {
            self.shard.ledger.recharge(before, after);
            self.discards.recharged.push((dir, after));
        }
    }
}
