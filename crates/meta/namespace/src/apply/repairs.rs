//! Applies the steps of `fsck --repair`.

use std::ops::ControlFlow;

use shoal_proto::FileId;

use super::Writer;
use super::directories::count_name;
use crate::ledger::Charge;
use crate::tables::*;
use crate::{Inode, Repair};

impl Writer<'_> {
    /// Lets a file take writes again if it is down to the names that were counted.
    pub(super) fn review_stray_names(&mut self, file: FileId, links: u32) {
        if COUNTED_LINKS.get(self.store, &file).is_some_and(|counted| links <= counted) {
            COUNTED_LINKS.delete(self.store, &file);
        }
    }

    pub(super) fn repair(&mut self, repair: Repair) {
        match repair {
            Repair::Links(file, links) => {
                self.edit(file, |_, it| it.attr.links = links);
                self.review_stray_names(file, links);
            }
            Repair::CountNames(dir) => drop(self.edit(dir, |writer, Inode { attr, .. }| {
                (attr.size, attr.links) = (0, 2);
                NAMES.scan(writer.store, &dir, &(), |_, entry| {
                    count_name(attr, Some(entry), 1);
                    ControlFlow::Continue(())
                });
            })),
            Repair::Salvage(file) => drop(self.edit(file, |_, Inode { attr, .. }| {
                attr.salvages = attr.salvages.saturating_add(1)
            })),
            Repair::WriteOff { objects, is_lost } => {
                for id in objects {
                    if let Some((object, mut usage)) = OBJECTS.get(self.store, &id) {
                        usage.is_written_off = is_lost;
                        OBJECTS.put(self.store, &id, &(object, usage));
                    }
                }
            }
            Repair::CountedLinks(file, links) => {
                let earlier = COUNTED_LINKS.get(self.store, &file).unwrap_or(links);
                COUNTED_LINKS.put(self.store, &file, &links.min(earlier));
            }
            Repair::Relink(file) => self.add_link(file, None),
            Repair::Parent(dir, parent) => self.set_parent(dir, Some(parent)),
            Repair::Stripes(dir, stripes) => drop(self.edit(dir, |_, Inode { attr, .. }| {
                attr.stripes = stripes;
                attr.version += 1;
            })),
            Repair::Widen(dir, stripes) => self.restripe(dir, stripes, Vec::new()),
            Repair::DropName(dir, name) => NAMES.delete(self.store, &(dir, name)),
            Repair::Usage(drift) => drift.into_iter().for_each(|(accounts, amount)| {
                let charge = Charge(accounts, amount);
                self.shard.ledger.recharge(charge.ended(), charge);
            }),
        }
    }
}
