//! Bulk rows, whose large values lie in [files of their own](crate::native::values) from level 6 on.
//!
//! The overlay and RocksDB hold what is *stored* of such a row: its value, or a [`Reference`]. Nobody above the table
//! sees a reference, so snapshots, backups and digests have plain rows, and each replica has its own files.

use std::borrow::Cow;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rocksdb::{ReadOptions, WriteBatch};
use shoal_state_machine::BULK;

use super::{PREFIX_BYTES, RECORD, SharedTable, unlogged};
use crate::native::folder::{Part, is_unreadable, restart};
use crate::native::layer::{Key, Write};
use crate::native::overlay::is_bulk;
use crate::native::places::Places;
use crate::native::reference::Reference;
use crate::native::tuning::property;
use crate::native::values::{LARGE_BYTES, Values};

/// `key` is a machine's.
pub fn reference<'a>(key: &[u8], stored: &'a [u8]) -> Option<Reference<'a>> {
    is_bulk(key).then(|| Reference::decode(stored))?
}

/// What to store for a value that is not moved out.
pub fn plain<'a>(key: &[u8], value: &'a [u8]) -> Cow<'a, [u8]> {
    is_bulk(key).then(|| Reference::escape(value)).flatten().map_or(value.into(), Cow::Owned)
}

pub fn is_damage(error: &io::Error) -> bool {
    error.kind() == ErrorKind::InvalidData || is_unreadable(&error.to_string())
}

impl SharedTable {
    pub fn values(&self) -> &Values {
        &self.values
    }

    pub fn places(&self) -> &Arc<Places> {
        &self.places
    }

    /// About how many bulk rows RocksDB has been given or has lost, since the start.
    pub fn bulk_changes(&self) -> u64 {
        self.bulk_changes.load(Relaxed)
    }

    /// The value of a row. Its file must be claimed, or the row have been read during a reading that still lasts.
    pub(super) fn resolve<'a>(&self, key: &[u8], stored: Cow<'a, [u8]>) -> Cow<'a, [u8]> {
        let Some(reference) = reference(key, &stored) else { return stored };
        Cow::Owned(self.values.read(&reference).unwrap_or_else(|error| match is_damage(&error) {
            true => self.folder.suspect(Part::Table, error),
            false => restart(error),
        }))
    }

    /// Writes one side's `rows` and whatever `finish` adds, as one batch. Large values are spilled first. If the disk
    /// refuses that, RocksDB takes them, and a later sweep moves them.
    pub(super) fn write_rows(
        &self,
        prefix: &[u8],
        rows: &[(&[u8], Write<'_>)],
        finish: impl Fn(&mut WriteBatch),
    ) {
        let keeps_values = self.folder.keeps_values();
        let is_large = |key: &[u8], stored: &[u8]| {
            keeps_values
                && stored.len() >= LARGE_BYTES
                && is_bulk(key)
                && reference(key, stored).is_none()
        };
        let large = rows.iter().filter_map(|&(key, stored)| stored.filter(|it| is_large(key, it)));
        let large = Vec::from_iter(large);
        let spilled = (!large.is_empty()).then(|| self.values.spill(&large).ok()).flatten();
        self.folder.room.spend(large.iter().map(|value| value.len() as u64).sum());
        self.write(batch_bytes(rows), |batch| {
            let mut references = spilled.iter().flat_map(|(references, _claim)| references);
            let mut stored_key = Key::from_slice(prefix);
            for &(key, stored) in rows {
                stored_key.truncate(prefix.len());
                stored_key.extend_from_slice(key);
                match stored {
                    Some(value) if is_large(key, value) => {
                        batch.put(&stored_key, references.next().map_or(value, Vec::as_slice))
                    }
                    Some(stored) => batch.put(&stored_key, stored),
                    None => batch.delete(&stored_key),
                }
            }
            finish(batch);
        });
        self.bulk_changes.fetch_add(rows.iter().filter(|it| is_bulk(it.0)).count() as u64, Relaxed);
    }

    /// RocksDB has been told to delete all rows of a side.
    pub(super) fn note_dropped_side(&self) {
        self.bulk_changes.fetch_add(u32::MAX.into(), Relaxed);
    }

    /// Visits what is stored of the bulk rows of all groups and sides from RocksDB's key `from` on, until `visit` says
    /// that it is enough. Returns the key to go on from, or `None` at the end.
    pub fn visit_bulk(
        &self,
        from: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Option<Vec<u8>> {
        let mut rows = self.db.raw_iterator_opt(uncached());
        rows.seek(from);
        while let Some((key, stored)) = rows.item() {
            let (prefix, rest) = key.split_at(PREFIX_BYTES);
            if is_bulk(rest) {
                if visit(key, stored) {
                    return Some([key, &[0]].concat());
                }
                rows.next();
            } else {
                let mut next = prefix.to_vec();
                match rest.first() {
                    Some(tag) if *tag > BULK && prefix[PREFIX_BYTES - 1] < RECORD => {
                        next[PREFIX_BYTES - 1] += 1
                    }
                    _ => next.push(BULK),
                }
                rows.seek(next);
            }
        }
        self.trust(rows.status());
        None
    }

    /// Gives each of these rows a copy of its value in a spill, unless the row has changed since it was `stored` so.
    pub fn move_values(&self, rows: &[(Vec<u8>, Vec<u8>)]) -> io::Result<()> {
        let value = |(key, stored): &'_ (Vec<u8>, Vec<u8>)| {
            self.resolve(&key[PREFIX_BYTES..], stored.into()).into_owned()
        };
        let values = Vec::from_iter(rows.iter().map(value));
        let (references, _claim) =
            self.values.spill(&Vec::from_iter(values.iter().map(Vec::as_slice)))?;
        self.folder.room.spend(values.iter().map(|value| value.len() as u64).sum());
        // Invariant: no group writes between the comparison and the write, or its row would be undone.
        let (_alone, mut batch, reads) = (self.writing.write(), WriteBatch::default(), uncached());
        for ((key, stored), reference) in rows.iter().zip(references) {
            if self.trust(self.db.get_pinned_opt(key, &reads)).is_some_and(|now| *now == **stored) {
                batch.put(key, reference);
            }
        }
        self.db.write_opt(batch, &unlogged()).map_err(io::Error::other)
    }

    pub fn sequence(&self) -> u64 {
        self.db.latest_sequence_number()
    }

    pub fn has_snapshot_before(&self, sequence: u64) -> bool {
        // RocksDB tells 0 if there is none.
        let oldest = property(&self.db, "rocksdb.oldest-snapshot-sequence");
        oldest.is_ok_and(|it| (1..sequence).contains(&it))
    }

    pub fn flush(&self) -> io::Result<()> {
        self.db.flush().map_err(io::Error::other)
    }
}

/// About what RocksDB takes for them.
pub fn batch_bytes(rows: &[(&[u8], Write<'_>)]) -> usize {
    const LENGTHS_BYTES: usize = 4;
    let bytes = |(key, stored): &(&[u8], Write<'_>)| key.len() + stored.map_or(0, <[u8]>::len);
    rows.iter().map(|row| PREFIX_BYTES + LENGTHS_BYTES + bytes(row)).sum()
}

pub fn uncached() -> ReadOptions {
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    options
}
