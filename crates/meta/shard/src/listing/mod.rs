//! Listings: each is one snapshot, across stripes and pages.
//!
//! A *cut* is a transaction that claims every stripe of a directory, and has each keep a snapshot
//! of its store: a *pin*. Changes wait only for that transaction. Clients then read the pins, and
//! hold nobody up. Pins end with their leader, and a client that misses one starts over.
//!
//! A directory that nobody is changing needs no cut. Clients read its stripes as they are, and tell by
//! their versions that they have a snapshot.

pub mod scan;

use std::time::Duration;

use shoal_namespace::{Ticket, View};
use shoal_proto::lock::LockKey;
use shoal_proto::meta::{Answer, CutId, Listed, PAGE_ITEMS, Page};
use shoal_proto::timeouts::PIN_LIFETIME;
use shoal_proto::{Attr, Errno, FileId, HashMap, Kind, Name, Rights, Time, mark};
use shoal_state_machine::Read;

use crate::change::Task;
use crate::leader::Turn;
use crate::operations::Op;
use crate::query::{Answering, CutState, Reader, Unanswered};
use crate::waits::OpId;

/// Beyond this many pins, or this much memory in them, the least lately used go. Each keeps the writes that
/// were in memory when it was taken. Those of one moment fit twice.
const MAX_PINS: usize = 8192;
const MAX_PINNED_BYTES: usize = 640 << 20;
const REVIEW_PERIOD: Duration = Duration::from_millis(100);
/// After a cut, changes have the directory for as long as the cut took, up to this.
const MAX_REST: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Listings {
    pins: HashMap<CutId, Pin>,
    cutting: HashMap<FileId, Cutting>,
    review_at: Time,
}

struct Pin {
    snapshot: Box<dyn Read + Send>,
    used: Time,
}

/// A directory's cut that is under way.
struct Cutting {
    began: Time,
    serving: Vec<OpId>,
    /// Came after it began. The cut could be from before a change that they have seen.
    next: Vec<OpId>,
}

impl Listings {
    pub fn pass_time(&mut self, now: Time) {
        if self.review_at <= now {
            self.review_at = now + REVIEW_PERIOD;
            self.pins.retain(|_, pin| now < pin.used + PIN_LIFETIME);
            while self.kept_bytes() > MAX_PINNED_BYTES {
                // Memory is freed only with the last pin that shares it.
                self.drop_stalest(self.pins.len().div_ceil(8));
            }
        }
    }

    fn kept_bytes(&self) -> usize {
        self.pins.values().map(|pin| pin.snapshot.kept_bytes()).sum()
    }

    fn drop_stalest(&mut self, count: usize) {
        let mut all = Vec::from_iter(self.pins.iter().map(|(cut, pin)| (pin.used, *cut)));
        all.select_nth_unstable_by_key(count - 1, |(used, _)| *used);
        all[..count].iter().for_each(|(_, cut)| drop(self.pins.remove(cut)));
    }
}

impl Turn<'_, '_> {
    pub fn list(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        dir: FileId,
        with_attrs: bool,
    ) -> Answering<Page> {
        let cut = match reader.cut {
            CutState::Taken(cut) => cut?,
            CutState::Asked => return Err(Unanswered::Blocked),
            CutState::Unasked => {
                let home = self.stripe(id, reader, dir, Rights::READ)?;
                let names = LockKey::Inode(dir);
                if home.stripes.is_split() || self.leader.doubts.has(names, Ticket(u64::MAX)) {
                    reader.cut = CutState::Asked;
                    self.ask_cut(dir, id);
                    return Err(Unanswered::Blocked);
                }
                // All of it is here and settled, so the store is a cut as it stands.
                let cut = self.new_txn().into();
                if home.size < PAGE_ITEMS as u64 {
                    return self.read_page(reader, self.view(), dir, cut, None, with_attrs);
                }
                self.pin(cut);
                cut
            }
        };
        self.page(reader, dir, cut, None, with_attrs)
    }

    pub fn page(
        &mut self,
        reader: &mut Reader,
        dir: FileId,
        cut: CutId,
        after: Option<&Name>,
        with_attrs: bool,
    ) -> Answering<Page> {
        self.leader.listings.pins.get_mut(&cut).ok_or(Errno::Stale)?.used = self.cx.now;
        let pinned = View(&*self.leader.listings.pins[&cut].snapshot);
        self.read_page(reader, pinned, dir, cut, after, with_attrs)
    }

    /// A page of a split directory as it is now, or the first of a whole directory's listing.
    pub fn live_page(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        dir: FileId,
        after: Option<&Name>,
        with_attrs: bool,
    ) -> Answering<Page> {
        if matches!(reader.cut, CutState::Unasked) {
            let stripe = self.stripe(id, reader, dir, Rights::READ)?;
            if stripe.stripes.is_split() {
                self.await_outcome(id, LockKey::Inode(dir), reader.horizon)?;
                let unpinned = self.new_txn().into();
                let page = self.read_page(reader, self.view(), dir, unpinned, after, with_attrs)?;
                return Ok(Page { version: Some(stripe.version), ..page });
            }
        }
        self.list(id, reader, dir, with_attrs)
    }

    /// For a `stat`, which takes no right to the directory.
    pub fn stripe_in_cut(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        dir: FileId,
        cut: Option<CutId>,
    ) -> Answering {
        let cut = match (cut, reader.cut) {
            (Some(cut), _) => cut,
            (None, CutState::Taken(cut)) => cut?,
            (None, CutState::Asked) => return Err(Unanswered::Blocked),
            (None, CutState::Unasked) => {
                let home = self.stripe(id, reader, dir, Rights(0))?;
                if dir.shard() != self.config.id || !home.stripes.is_split() {
                    return Err(Errno::Invalid.into());
                }
                reader.cut = CutState::Asked;
                self.ask_cut(dir, id);
                return Err(Unanswered::Blocked);
            }
        };
        let pin = self.leader.listings.pins.get(&cut).ok_or(Errno::Stale)?;
        let attr = View(&*pin.snapshot).attr(dir).filter(|attr| attr.kind == Kind::Directory);
        Ok(Answer::Stripe { cut, attr: attr.ok_or(Errno::Stale)? })
    }

    pub fn glance(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        dir: FileId,
        after: Option<&Name>,
    ) -> Answering<Page> {
        self.stripe(id, reader, dir, Rights::READ)?;
        let unpinned = self.new_txn().into();
        self.read_page(reader, self.view(), dir, unpinned, after, true)
    }

    fn read_page(
        &self,
        reader: &mut Reader,
        pinned: View<'_>,
        dir: FileId,
        cut: CutId,
        after: Option<&Name>,
        with_attrs: bool,
    ) -> Answering<Page> {
        let then =
            pinned.attr(dir).filter(|attr| attr.kind == Kind::Directory).ok_or(Errno::Stale)?;
        let may = |attr: &Attr, rights| attr.access.check(attr.kind, &reader.caller, rights);
        may(&then, Rights::READ)?;
        let now =
            self.view().attr(dir).filter(|now| with_attrs && may(now, Rights::EXECUTE).is_ok());
        if now.as_ref().is_some_and(|now| now.access == then.access) {
            reader.locks.push(LockKey::Access(dir));
        }

        let mut names = Vec::new();
        for (name, entry) in pinned.names(dir, after, PAGE_ITEMS) {
            let mut attr = None;
            // Locks are only for what is true now, so attributes are as fresh as they can be.
            if let Some(now) = &now {
                if now.version == then.version || self.view().entry(dir, &name) == Some(entry) {
                    reader.locks.push(LockKey::Name(dir, self.config.name_key.hash(&name)));
                }
                if entry.file.shard() == self.config.id {
                    let current = self
                        .view()
                        .inode(entry.file)
                        .inspect(|inode| self.note_listed(reader, inode));
                    attr = current.map(|inode| inode.attr).or_else(|| pinned.attr(entry.file));
                }
            }
            names.push(Listed { name, entry, attr });
        }
        let is_last = names.len() < PAGE_ITEMS;
        Ok(Page {
            cut,
            dir: self.dir_view(&then),
            parent: then.parent,
            names,
            is_last,
            version: None,
        })
    }

    /// Keeps the store as it is now. A late copy of a cut's prepare must not replace its pin.
    pub fn pin(&mut self, cut: CutId) {
        let listings = &mut self.leader.listings;
        if listings.pins.len() >= MAX_PINS {
            listings.drop_stalest(1);
        }
        listings
            .pins
            .entry(cut)
            .or_insert_with(|| Pin { snapshot: self.cx.store.snapshot(), used: self.cx.now });
    }

    fn ask_cut(&mut self, dir: FileId, lister: OpId) {
        match self.leader.listings.cutting.get_mut(&dir) {
            Some(cutting) if self.cx.now < cutting.began => cutting.serving.push(lister),
            Some(cutting) => cutting.next.push(lister),
            None => self.begin_cut(dir, vec![lister], self.cx.now),
        }
    }

    fn begin_cut(&mut self, dir: FileId, serving: Vec<OpId>, began: Time) {
        self.leader.listings.cutting.insert(dir, Cutting { began, serving, next: Vec::new() });
        self.start(Task::Cut(dir), began);
    }

    /// The record that commits a cut has just applied, or the directory is gone.
    pub fn on_cut(&mut self, dir: FileId, cut: Result<CutId, Errno>) {
        if let Ok(cut) = cut {
            self.pin(cut);
        }
        let cutting = self.leader.listings.cutting.remove(&dir).expect("a cut was asked for");
        for id in cutting.serving {
            if let Some(Op::Query(lister)) = self.leader.ops.get_mut(id) {
                lister.take_cut(cut);
                self.leader.waits.wake(id);
            }
        }
        if !cutting.next.is_empty() {
            mark!("a listing came too late for the cut under way");
            let rest = MAX_REST.min(self.cx.now - cutting.began);
            self.begin_cut(dir, cutting.next, self.cx.now + rest);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::borrow::Cow;

    use shoal_proto::lock::Stamp;
    use shoal_proto::{ShardId, Term};
    use shoal_state_machine::Visitor;

    use super::*;

    struct Heavy;

    impl Read for Heavy {
        fn get(&self, _: &[u8]) -> Option<Cow<'_, [u8]>> {
            None
        }

        fn scan(&self, _: &[u8], _: &[u8], _: &mut Visitor<'_>) {}

        fn kept_bytes(&self) -> usize {
            48 << 20
        }
    }

    #[test]
    fn a_pin_that_nobody_reads_lets_go_of_its_rows() {
        let cut = CutId { home: ShardId(0), stamp: Stamp { term: Term(1), serial: 0 } };
        let mut listings = Listings::default();
        listings.pins.insert(cut, Pin { snapshot: Box::new(Heavy), used: Time::default() });
        for (seconds, pins) in [(59, 1), (60, 0)] {
            listings.pass_time(Time(Duration::from_secs(seconds)));
            assert_eq!(listings.pins.len(), pins);
        }
    }

    #[test]
    fn pins_are_bounded_in_bytes_and_the_latest_stay() {
        let cut = |serial| CutId { home: ShardId(0), stamp: Stamp { term: Term(1), serial } };
        let mut listings = Listings::default();
        for serial in 0..100 {
            let used = Time(REVIEW_PERIOD * serial as u32);
            listings.pins.insert(cut(serial), Pin { snapshot: Box::new(Heavy), used });
            listings.pass_time(used);
            assert!(listings.kept_bytes() <= MAX_PINNED_BYTES);
        }
        assert!((90..100).all(|serial| listings.pins.contains_key(&cut(serial))));
    }
}
