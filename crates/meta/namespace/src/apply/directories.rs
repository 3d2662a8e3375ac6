//! Applies changes to a directory's names, and keeps each stripe's counts of them.

use shoal_proto::{Attr, Entry, FileId, Kind, Name, Stripes};

use super::Writer;
use crate::Inode;
use crate::tables::*;

impl Writer<'_> {
    pub(super) fn bind(&mut self, dir: FileId, name: Name, from: Option<Entry>, to: Option<Entry>) {
        if from.is_some() && !self.shard.ledger.longest_retention().is_zero() {
            self.discards.unbound.push((dir, name.clone()));
        }
        match to {
            Some(entry) => NAMES.put(self.store, &(dir, name), &entry),
            None => NAMES.delete(self.store, &(dir, name)),
        }
        let now = self.now;
        if let Some(Inode { attr, .. }) = self.open_stripe(dir) {
            count_name(attr, from, -1);
            count_name(attr, to, 1);
            attr.version += 1;
            (attr.modified, attr.changed, attr.is_mtime_set) = (now, now, false);
        }
        // Release 0.5 writes it for each name, and all replicas' writes must have the same digest.
        if !self.header.folds {
            self.close_stripes();
        }
    }

    /// Takes in names from a directory's other stripes.
    pub(super) fn adopt(&mut self, stripe: &mut Attr, names: Vec<(Name, Entry)>) {
        for (name, entry) in names {
            count_name(stripe, Some(entry), 1);
            NAMES.put(self.store, &(stripe.file, name), &entry);
        }
    }

    pub(super) fn restripe(&mut self, dir: FileId, stripes: Stripes, arriving: Vec<(Name, Entry)>) {
        let Some(mut inode) = self.existing(dir) else { return };
        self.discards.has_met_damage |= inode.attr.stripes.count() >= stripes.count();
        for (name, entry) in self.view().names(dir, None, usize::MAX) {
            if stripes.locate(dir, self.shard.name_key.hash(&name)) != self.shard.shard {
                count_name(&mut inode.attr, Some(entry), -1);
                NAMES.delete(self.store, &(dir, name));
            }
        }
        self.adopt(&mut inode.attr, arriving);
        (inode.attr.stripes, inode.attr.has_fixed_width) = (stripes, false);
        inode.attr.version += 1;
        INODES.put(self.store, &dir, &inode);
    }
}

/// Counts an entry into its stripe's size and links, or with a `sign` of -1 out of them.
pub(super) fn count_name(stripe: &mut Attr, entry: Option<Entry>, sign: i8) {
    if let Some(entry) = entry {
        stripe.size = stripe.size.saturating_add_signed(sign.into());
        if entry.kind == Kind::Directory {
            stripe.links = stripe.links.saturating_add_signed(sign.into());
        }
    }
}
