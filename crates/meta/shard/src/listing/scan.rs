//! A shard's part in a scan of a tree. It keeps nothing, logs nothing and grants no lock.

use shoal_namespace::View;
use shoal_proto::lock::LockKey;
use shoal_proto::meta::{Answer, Listed, PAGE_ITEMS};
use shoal_proto::scan::{Cursor, ScanNames, StripePage};
use shoal_proto::{Attr, Errno, FileId, Kind, Rights};

use crate::leader::Turn;
use crate::query::{Answering, Reader};
use crate::waits::OpId;

/// To find a directory's first name costs as much as to read so many more.
const SEEK_ITEMS: usize = 4;
pub const MOST_CURSORS: usize = PAGE_ITEMS / SEEK_ITEMS;

/// The first cursor, and the next for as long as their stripes fit whole into a page. Each has its stripe.
pub fn one_page_of<'a>(view: View<'_>, cursors: &'a [Cursor]) -> Vec<(&'a Cursor, Option<Attr>)> {
    let (mut taken, mut items) = (Vec::new(), 0);
    for cursor in cursors.iter().take(MOST_CURSORS) {
        let stripe = view.attr(cursor.dir).filter(|attr| attr.kind == Kind::Directory);
        let wanted = stripe.as_ref().filter(|it| it.stripes == cursor.stripes);
        items += SEEK_ITEMS + wanted.map_or(0, |it| it.size as usize);
        if items > PAGE_ITEMS && !taken.is_empty() {
            break;
        }
        taken.push((cursor, stripe));
    }
    taken
}

impl Turn<'_, '_> {
    pub fn scan_names(&mut self, id: OpId, reader: &Reader, scan: &ScanNames) -> Answering {
        let cursors = one_page_of(self.view(), &scan.cursors);
        for (cursor, _) in &cursors {
            self.await_outcome(id, LockKey::Access(cursor.dir), reader.horizon)?;
            self.await_outcome(id, LockKey::Inode(cursor.dir), reader.horizon)?;
        }
        let page = |(cursor, stripe): (&Cursor, Option<Attr>)| {
            let stripe = stripe.ok_or(Errno::NotFound)?;
            // An ACL may grant each of these to another of the caller's groups.
            for rights in [Rights::READ, Rights::EXECUTE] {
                stripe.access.check(stripe.kind, &reader.caller, rights)?;
            }
            Ok(self.stripe_page(&stripe, cursor, scan.with_attrs))
        };
        Ok(Answer::Scanned(cursors.into_iter().map(page).collect()))
    }

    pub fn scan_inodes(&mut self, id: OpId, reader: &Reader, files: &[FileId]) -> Answering {
        if files.len() > PAGE_ITEMS {
            return Err(Errno::Invalid.into());
        }
        for file in files {
            self.await_outcome(id, LockKey::Inode(*file), reader.horizon)?;
        }
        Ok(Answer::Attrs(files.iter().filter_map(|file| self.shown_attr(*file)).collect()))
    }

    fn stripe_page(&self, stripe: &Attr, cursor: &Cursor, with_attrs: bool) -> StripePage {
        let names = match stripe.stripes == cursor.stripes {
            true => self.view().names(cursor.dir, cursor.after.as_ref(), PAGE_ITEMS),
            false => Vec::new(),
        };
        let names = Vec::from_iter(names.into_iter().map(|(name, entry)| {
            let is_wanted = with_attrs && entry.file.shard() == self.config.id;
            Listed { name, entry, attr: is_wanted.then(|| self.shown_attr(entry.file)).flatten() }
        }));
        StripePage { stripes: stripe.stripes, is_last: names.len() < PAGE_ITEMS, names }
    }

    fn shown_attr(&self, file: FileId) -> Option<Attr> {
        let mut attr = self.view().attr(file)?;
        self.leader.atimes.show(&mut attr);
        Some(attr)
    }
}
