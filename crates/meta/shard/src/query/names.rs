//! Looks names up in a directory's stripe.

use shoal_namespace::{Summary, View};
use shoal_proto::lock::LockKey;
use shoal_proto::meta::{DirView, Found, MOST_MISSES, Refusal};
use shoal_proto::{Attr, Errno, FileId, Kind, Name, Rights};

use super::{Answering, Reader, Unanswered, subdirs};
use crate::leader::Turn;
use crate::waits::OpId;

impl Turn<'_, '_> {
    pub(super) fn lookup(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        dir: FileId,
        name: &Name,
        with_siblings: bool,
    ) -> Answering<Found> {
        let stripe = self.stripe(id, reader, dir, Rights::EXECUTE)?;
        let hash = self.config.name_key.hash(name);
        if stripe.stripes.locate(dir, hash) != self.config.id {
            return Err(Unanswered::Refused(Refusal::Moved(stripe.stripes)));
        }
        self.await_outcome(id, LockKey::Name(dir, hash), reader.horizon)?;
        let entry = self.view().entry(dir, name);
        if entry.is_none() && !stripe.stripes.is_split() {
            self.watch_miss(id, dir, hash)?;
        }
        reader.locks.extend([LockKey::Access(dir), LockKey::Name(dir, hash)]);
        let found = Found::new(self.dir_view(&stripe), entry);
        let Some(subdir) = entry.filter(|it| it.kind == Kind::Directory) else { return Ok(found) };
        let sessions = reader.riders.iter().map(|it| it.session).chain([reader.asker.session]);
        let subdir_stripes = self.watch_arrivals(id, subdir.file, sessions)?;
        let siblings = if with_siblings { self.subdirs(reader, &stripe) } else { Vec::new() };
        Ok(Found { siblings, subdir_stripes, ..found })
    }

    pub(super) fn absent(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        dir: FileId,
        names: &[Name],
    ) -> Answering<Found> {
        if names.len() > MOST_MISSES {
            return Err(Errno::Invalid.into());
        }
        let mut last = None;
        for name in names {
            if last.insert(self.lookup(id, reader, dir, name, false)?).entry.is_some() {
                return Err(Errno::Exists.into());
            }
        }
        Ok(last.ok_or(Errno::Invalid)?)
    }

    pub fn dir_view(&self, dir: &Attr) -> DirView {
        DirView { is_crowded: self.leader.heat.is_crowded(dir.file), ..Summary::from(dir).into() }
    }

    /// They are of use only under their lock, which is withheld while any is in doubt.
    fn subdirs(&mut self, reader: &mut Reader, dir: &Attr) -> Vec<(Name, FileId)> {
        let may_read = dir.access.check(dir.kind, &reader.caller, Rights::READ).is_ok();
        if !may_read || !subdirs::are_sent(dir) {
            return Vec::new();
        }
        reader.locks.push(LockKey::Subdirs(dir.file));
        self.leader.subdirs.of(dir, View(self.cx.store))
    }

    /// Whether a lookup that sends the subdirectories of `dir` has to read them.
    pub fn lacks_subdirs(&self, dir: FileId) -> bool {
        self.view()
            .attr(dir)
            .is_some_and(|it| subdirs::are_sent(&it) && !self.leader.subdirs.has(&it))
    }

    /// Our stripe of a directory, on which the caller must have `rights`.
    pub fn stripe(
        &mut self,
        id: OpId,
        reader: &Reader,
        dir: FileId,
        rights: Rights,
    ) -> Answering<Attr> {
        self.await_outcome(id, LockKey::Access(dir), reader.horizon)?;
        let attr = self.view().attr(dir).ok_or(Errno::NotFound)?;
        if attr.kind != Kind::Directory {
            return Err(Errno::NotDirectory.into());
        }
        attr.access.check(attr.kind, &reader.caller, rights)?;
        if !attr.stripes.is_split() {
            self.leader.heat.note_visit(dir, reader.asker.session);
            reader.riders.iter().for_each(|rider| self.leader.heat.note_visit(dir, rider.session));
        }
        Ok(attr)
    }
}
