//! Holds a request back while its rows come from the disk, so that it keeps no other request waiting.
//!
//! Nothing has been decided for it by then, so it is as if the network had delayed it. The request is answered
//! from the store as it is afterwards.

use shoal_namespace::{Prefetch, View};
use shoal_proto::data::SEGMENT_BYTES;
use shoal_proto::meta::{
    Body, Change, Intent, MOST_MISSES, MOST_UNLINKS, PAGE_ITEMS, Query, Rider,
};
use shoal_proto::scan::ScanNames;
use shoal_proto::{Caller, FileId, Kind, Name, Rights, ShardId, mark};
use shoal_state_machine::Waiter;

use crate::leader::{Asker, Turn};
use crate::listing::scan::{MOST_CURSORS, one_page_of};
use crate::operations::Op;
use crate::waits::OpId;

/// A name leads to an inode, and the store may lose a round's rows. After these the request reads for itself.
const MOST_ROUNDS: u8 = 4;

/// A request that has yet to become an operation.
pub struct Arrival {
    pub asker: Asker,
    pub riders: Vec<Rider>,
    pub caller: Caller,
    pub body: Body,
}

impl Turn<'_, '_> {
    /// `rounds` counts the times that it has waited for the disk.
    pub fn admit(&mut self, id: OpId, arrival: Arrival, rounds: u8) {
        let prefetch = Prefetch::new(self.cx.store, Some(Waiter(id.0)));
        let rows = Rows { prefetch, view: self.view(), shard: self.config.id };
        if rounds < MOST_ROUNDS && !rows.has(&arrival.body) {
            mark!("a request waited for rows from the disk");
            self.leader.cold.insert(id, (arrival, rounds + 1));
            return;
        }
        let Arrival { asker, riders, caller, body } = arrival;
        let op = match body {
            Body::Query(query) => Op::Query(self.new_query(asker, riders, caller, query)),
            Body::Change(slot, change) => Op::Change(self.new_request(asker, slot, caller, change)),
        };
        self.run(id, Box::new(op));
    }

    /// Whether it is a lookup that would read nothing from the disk.
    pub fn has_rows_of(&self, query: &Query) -> bool {
        if !query.is_lookup() {
            return false;
        }
        let prefetch = Prefetch::new(self.cx.store, Some(Waiter::IMPATIENT));
        let mut rows = Rows { prefetch, view: self.view(), shard: self.config.id };
        rows.for_query(query);
        let is_dir =
            |dir, name| self.view().entry(dir, name).is_some_and(|it| it.kind == Kind::Directory);
        rows.prefetch.has_all
            && !matches!(*query, Query::Lookup { dir, ref name, with_siblings: true, .. }
                if is_dir(dir, name) && self.lacks_subdirs(dir))
    }

    pub fn admit_fetched(&mut self) {
        for Waiter(id) in self.cx.store.take_served() {
            if let Some((arrival, rounds)) = self.leader.cold.remove(&OpId(id)) {
                // An operation's number tells when it came.
                let id = self.new_op();
                self.admit(id, arrival, rounds);
            }
        }
    }
}

/// Knows which rows each kind of request reads.
struct Rows<'a> {
    prefetch: Prefetch<'a>,
    view: View<'a>,
    shard: ShardId,
}

impl Rows<'_> {
    fn has(mut self, body: &Body) -> bool {
        match body {
            Body::Query(query) => self.for_query(query),
            Body::Change(_, change) => self.for_change(change),
        }
        self.prefetch.has_all
    }

    fn for_query(&mut self, query: &Query) {
        match *query {
            Query::Lookup { dir, ref name, intent, .. } => self.name(dir, name, intent),
            Query::Absent { dir, ref names } => {
                names.iter().take(MOST_MISSES).for_each(|name| self.name(dir, name, Intent::Walk));
            }
            Query::Inode { file, intent, .. } => self.file(file, intent),
            Query::ScanNames(ref scan) => self.scan(scan),
            Query::Glance { dir, ref after } => self.page(dir, after.as_ref()),
            Query::Attrs(ref files) | Query::ScanInodes(ref files) => {
                files.iter().take(PAGE_ITEMS).for_each(|file| self.prefetch.inode(*file));
            }
            Query::Segments { ref capability, first, .. } => {
                self.prefetch.inode(capability.file);
                self.prefetch.segment(capability.file, first);
            }
            Query::Xattrs(file) => {
                self.prefetch.inode(file);
                self.prefetch.xattrs(file);
            }
            _ => {}
        }
    }

    fn for_change(&mut self, change: &Change) {
        match *change {
            Change::Create { dir, ref name, .. }
            | Change::Link { dir, ref name, .. }
            | Change::Unlink { dir, ref name }
            | Change::RemoveDir { dir, ref name, .. }
            | Change::Expire { dir, ref name, .. } => self.name(dir, name, Intent::Walk),
            Change::UnlinkAll { dir, ref names } => {
                names.iter().take(MOST_UNLINKS).for_each(|name| self.name(dir, name, Intent::Walk));
            }
            Change::Drain { dir, ref after } => {
                self.prefetch.inode(dir);
                self.page(dir, after.as_ref());
            }
            Change::Rename { dir, ref name, to_dir, ref to_name, .. } => {
                self.name(dir, name, Intent::Walk);
                self.name(to_dir, to_name, Intent::Walk);
            }
            Change::SetAttr { file, .. } | Change::SetXattr { file, .. } => {
                self.prefetch.inode(file)
            }
            Change::Commit { ref capability, ref commit, .. } => {
                self.prefetch.inode(capability.file);
                if let Some(extent) = commit.extents.first().filter(|it| it.offset > 0) {
                    self.prefetch.segment(capability.file, extent.offset / SEGMENT_BYTES);
                }
            }
            _ => {}
        }
    }

    fn scan(&mut self, scan: &ScanNames) {
        scan.cursors.iter().take(MOST_CURSORS).for_each(|cursor| self.prefetch.inode(cursor.dir));
        if self.prefetch.has_all && scan.with_attrs {
            for (cursor, _) in one_page_of(self.view, &scan.cursors) {
                self.page(cursor.dir, cursor.after.as_ref());
            }
        }
    }

    /// The names themselves lie together, and are read here.
    fn page(&mut self, dir: FileId, after: Option<&Name>) {
        let files = self.view.names(dir, after, PAGE_ITEMS).into_iter().map(|(_, it)| it.file);
        files.filter(|file| file.shard() == self.shard).for_each(|file| self.prefetch.inode(file));
    }

    fn name(&mut self, dir: FileId, name: &Name, intent: Intent) {
        self.prefetch.inode(dir);
        if let Some(entry) =
            self.prefetch.entry(dir, name).filter(|it| it.file.shard() == self.shard)
        {
            self.file(entry.file, intent);
        }
    }

    /// An open for reading comes with the file's first segment.
    fn file(&mut self, file: FileId, intent: Intent) {
        self.prefetch.inode(file);
        if matches!(intent, Intent::Open(rights) if rights != Rights::WRITE)
            || matches!(intent, Intent::WalkToRead | Intent::Preview { .. })
        {
            self.prefetch.segment(file, 0);
        }
    }
}
