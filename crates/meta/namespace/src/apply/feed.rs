//! Gives the change feed the records of the steps that are taken.

use shoal_proto::FileId;
use shoal_proto::feed::{Event, Order, Record};

use super::Writer;
use crate::{Note, Step};

impl Writer<'_> {
    /// Is shown each step before it is taken.
    pub(super) fn note_for_feed(&mut self, step: &Step) {
        match *step {
            _ if !self.shard.feed.has_readers() => {}
            Step::Commit { file, ref commit, .. } if commit.writes() => {
                self.note_inode(file, Event::Written, None)
            }
            // Each stripe of a directory takes this step, and only its home tells of it.
            Step::Update(file, ref update) if file.shard() == self.shard.shard => {
                let event = if update.size.is_some() { Event::Truncated } else { Event::AttrsSet };
                self.note_inode(file, event, Some(update.access.project))
            }
            Step::SetXattr { file, .. } => self.note_inode(file, Event::XattrSet, None),
            _ => {}
        }
    }

    /// No reader can reach a file without a name. If it gets one, it is told as new.
    fn note_inode(&mut self, file: FileId, event: Event, new_project: Option<u32>) {
        if let Some(attr) = self.view().attr(file).filter(|it| it.links > 0) {
            let projects = [attr.access.project, new_project.unwrap_or(attr.access.project)];
            self.shard.feed.add(Record { entry: attr.entry(), event, time: self.now, projects });
        }
    }

    pub(super) fn take_note(&mut self, Note { readers, records, .. }: Note) {
        if self.is_new_shard() {
            for reader in readers {
                self.obey_feed_order(Order::Enlist { reader, is_late: true });
            }
        }
        for mut record in records {
            if let Event::Linked(place) = &record.event
                && self.view().attr(record.entry.file).is_some_and(|it| it.links == 0)
            {
                record.event = Event::Made(place.clone());
            }
            self.shard.feed.add(record);
        }
    }

    pub(super) fn obey_feed_order(&mut self, order: Order) {
        let is_new = self.is_new_shard();
        self.shard.feed.obey(self.store, order, is_new);
    }

    /// It has no inode, nor can it have lost any.
    fn is_new_shard(&self) -> bool {
        self.header.inodes == 0 && self.header.settled_leaps == 0
    }
}
