//! Reads a whole snapshot of a shard a page at a time, for a backup or for a repair.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use shoal_proto::meta::Row;
use shoal_proto::quota::Amount;
use shoal_proto::recovery::SnapshotPage;
use shoal_proto::{FileId, Name, ShardId, codec};

use crate::tables::{ALLOWANCES, BACKUPS, HEADER, INODES, NAMES, REMAINS, USAGE};
use crate::{BackupStep, Charge, Inode, View};

/// Either takes a shard's thread about a millisecond.
const PAGE_BYTES: usize = 256 << 10;
const PAGE_INODES: usize = 2048;

/// What the keys of the inodes begin with in [`View::backup_rows`], and those of the names.
pub fn tree_prefixes() -> [Bytes; 2] {
    [INODES.prefix(), NAMES.prefix()]
}

/// The inode or the name that one of those rows holds.
pub fn tree_row(key: &[u8], value: &[u8]) -> Option<Row> {
    let Some(key) = key.strip_prefix(&*NAMES.prefix()) else {
        return codec::decode::<Inode>(value).ok().map(|inode| Row::Inode(inode.attr));
    };
    let (dir, name) = key.split_first_chunk()?;
    let (dir, name) = (FileId(u64::from_be_bytes(*dir)), Name::new(name).ok()?);
    Some(Row::Name { dir, name, entry: codec::decode(value).ok()? })
}

impl View<'_> {
    /// The rows of all tables, from the key `from` on.
    pub fn backup_rows(self, from: &[u8]) -> SnapshotPage {
        let (mut rows, mut next) = (Vec::new(), None);
        self.0.scan(from, &[u8::MAX], &mut |key, value| {
            if rows.len() >= PAGE_BYTES {
                next = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            let amended = self.amend_for_restore(key, value);
            for part in [key, amended.as_deref().unwrap_or(value)] {
                codec::encode_into(&part.len(), &mut rows);
                rows.extend_from_slice(part);
            }
            ControlFlow::Continue(())
        });
        SnapshotPage { rows: rows.into(), next, ..SnapshotPage::default() }
    }

    /// A restored shard takes this very backup for its last. And it has nothing left of its allowances, as
    /// one that moved between two shards during their snapshots is in both.
    fn amend_for_restore(self, key: &[u8], value: &[u8]) -> Option<Vec<u8>> {
        if let Some(mut backups) = BACKUPS.decode_if_own(key, value) {
            let saved = BackupStep::End { began: backups.under_way()?.1, is_saved: true };
            backups.take(saved, &HEADER.get(self.0, &())?);
            return Some(codec::encode(&backups));
        }
        let (account, allowance) = ALLOWANCES.decode_if_own(key, value)?;
        Some(codec::encode(&(account, allowance.given_up())))
    }

    /// What the inodes from the cursor `from` on count for. The first page takes off all that is recorded.
    pub fn drift(self, shard: ShardId, from: &[u8]) -> SnapshotPage {
        let (mut drift, mut visited, mut next) = (BTreeMap::<_, Amount>::new(), 0, None);
        let mut add = |Charge(accounts, amount)| *drift.entry(accounts).or_default() += amount;
        if from.is_empty() {
            let recorded = USAGE.all(self.0, &()).into_iter();
            recorded.for_each(|(accounts, used)| add(Charge(accounts, Amount::ZERO - used)));
            REMAINS.all(self.0, &()).iter().for_each(|remains| add(Charge::of_remains(remains)));
        }
        INODES.scan(self.0, &(), &from, |key, inode| {
            visited += 1;
            if visited > PAGE_INODES {
                next = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            add(Charge::of(self, &inode, shard));
            ControlFlow::Continue(())
        });
        SnapshotPage { drift: drift.into_iter().collect(), next, ..SnapshotPage::default() }
    }
}
