//! A shard's part in a scan of a tree. It keeps nothing, logs nothing and grants no lock.

use shoal_proto::lock::LockKey;
use shoal_proto::meta::{Answer, Listed, PAGE_ITEMS};
use shoal_proto::scan::{Cursor, ScanNames, StripePage};
use shoal_proto::{Attr, Caller, Errno, FileId, Kind, Rights};

use crate::leader::Turn;
use crate::query::{Answering, Reader};
use crate::waits::OpId;

/// To find a directory's first name costs as much as to read so many more.
const SEEK_ITEMS: usize = 4;

impl Turn<'_, '_> {
    pub fn scan_names(&mut self, id: OpId, reader: &Reader, scan: &ScanNames) -> Answering {
        let cursors = &scan.cursors[..scan.cursors.len().min(PAGE_ITEMS / SEEK_ITEMS)];
        for key in cursors.iter().flat_map(|it| [LockKey::Access(it.dir), LockKey::Inode(it.dir)]) {
            self.await_outcome(id, key, reader.horizon)?;
        }
        let (mut pages, mut items) = (Vec::new(), 0);
        for cursor in cursors {
            let stripe = self.searchable(&reader.caller, cursor.dir);
            let wanted = stripe.as_ref().ok().filter(|it| it.stripes == cursor.stripes);
            items += SEEK_ITEMS + wanted.map_or(0, |it| it.size as usize);
            if items > PAGE_ITEMS && !pages.is_empty() {
                break;
            }
            pages.push(stripe.map(|stripe| self.stripe_page(&stripe, cursor, scan.with_attrs)));
        }
        Ok(Answer::Scanned(pages))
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

    fn searchable(&self, caller: &Caller, dir: FileId) -> Result<Attr, Errno> {
        let stripe = self.view().attr(dir).filter(|attr| attr.kind == Kind::Directory);
        let stripe = stripe.ok_or(Errno::NotFound)?;
        // An ACL may grant each of these to another of the caller's groups.
        for rights in [Rights::READ, Rights::EXECUTE] {
            stripe.access.check(stripe.kind, caller, rights)?;
        }
        Ok(stripe)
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
