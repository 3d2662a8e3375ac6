//! Where the log's large entries lie, from when they are synced until they are applied.
//!
//! It is only in memory, and the table needs none of it. An entry has no place if it is from before a start, or if a
//! leader applies it before its own disk has synced it. The table then writes that entry's values to a spill.

use std::collections::VecDeque;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use protobuf::Message;
use shoal_proto::HashMap;

use super::files::LogFile;
use super::values::{Claim, LARGE_BYTES, Values};
use crate::GroupId;
use crate::disk::{Discard, Entry, LogWrite, Position};

/// The engine writes a batch as a header, its entries as protobuf encodes them, and then all else.
const BATCH_HEADER_BYTES: u64 = 16;

/// Where an entry's data begins.
pub struct Place {
    position: Position,
    pub claim: Arc<Claim>,
    pub offset: u64,
}

pub struct Places {
    values: Arc<Values>,
    /// Invariant: each group's are in order, and of entries that its log still has.
    groups: Mutex<HashMap<GroupId, VecDeque<Place>>>,
    /// The log's newest file, if it is a value file.
    linked: Mutex<Option<(Weak<LogFile>, Arc<Claim>)>>,
}

impl Places {
    pub fn new(values: Arc<Values>) -> Self {
        Self { values, groups: Mutex::default(), linked: Mutex::default() }
    }

    /// The log has synced `writes` as one `batch`, which begins so far into a file.
    pub fn note<'a>(
        &self,
        batch: Option<(Arc<LogFile>, u64)>,
        writes: impl Iterator<Item = (GroupId, &'a LogWrite)> + Clone,
    ) {
        let (file, start) = batch.unzip();
        let (mut end, mut large) = (start.unwrap_or(0) + BATCH_HEADER_BYTES, Vec::new());
        for (nth, (_, write)) in writes.clone().enumerate() {
            for entry in &write.entries {
                end += u64::from(entry.compute_size());
                // The data is then its last field.
                if entry.data.len() >= LARGE_BYTES && entry.context.is_empty() {
                    large.push((nth, entry, end - entry.data.len() as u64));
                }
            }
        }
        let last = large.last().map(|&(_, entry, offset)| (entry, offset));
        let claim = file.and_then(|file| self.claim(&file, last));
        let (mut large, mut groups) = (large.into_iter().peekable(), self.groups.lock());
        for (nth, (group, LogWrite { head, discard, entries })) in writes.enumerate() {
            let places = groups.entry(group).or_default();
            let first_replaced = entries.first().map_or(u64::MAX, |entry| entry.index);
            let first_replaced = if *discard == Discard::Everything { 0 } else { first_replaced };
            while places.pop_back_if(|it| it.position.index >= first_replaced).is_some() {}
            while places.pop_front_if(|it| it.position.index <= head.base.index).is_some() {}
            while let Some((_, entry, offset)) = large.next_if(|it| it.0 == nth) {
                let position = Position { term: entry.term, index: entry.index };
                places.extend(claim.clone().map(|claim| Place { position, claim, offset }));
            }
        }
    }

    /// `None` if the batch has no large entry, or the disk has no room for another name.
    fn claim(&self, file: &Arc<LogFile>, last: Option<(&Entry, u64)>) -> Option<Arc<Claim>> {
        let mut linked = self.linked.lock();
        linked.take_if(|(newest, _)| !newest.ptr_eq(&Arc::downgrade(file)));
        let (entry, offset) = last?;
        // The engine does not promise its layout, and every replica would make the same mistake.
        let mut found = [0; 32];
        file.file
            .read_exact_at(&mut found, offset)
            .ok()
            .filter(|()| entry.data.starts_with(&found))?;
        if linked.is_none() {
            *linked = Some((Arc::downgrade(file), self.values.link(&file.path).ok()?));
        }
        linked.as_ref().map(|(_, claim)| claim.clone())
    }

    /// Where a committed entry lies. The places of all before it are forgotten.
    pub fn take(&self, group: GroupId, entry: &Entry) -> Option<Place> {
        let mut groups = self.groups.lock();
        let places = groups.get_mut(&group)?;
        let passed =
            std::iter::from_fn(|| places.pop_front_if(|it| it.position.index <= entry.index));
        passed.last().filter(|it| it.position == Position { term: entry.term, index: entry.index })
    }
}
