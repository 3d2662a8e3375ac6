//! Retains the objects that compaction replaces, for the sake of the last backup.
//!
//! Invariant: an object that a compaction took from a file after a backup began stays in `RETAINED` until a
//! later backup is saved, or else that backup is marked as not whole. The servers' own rewrites never cause the
//! latter.

use std::ops::ControlFlow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_proto::data::Object;
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::recovery::Retention;
use shoal_proto::{Errno, FileId, SessionId, Timestamp};
use shoal_state_machine::{Read, Store};

use crate::tables::{BACKUPS, GARBAGE, RETAINED};

/// The backups for which a shard retains objects.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Backups {
    /// How many attempts have begun. Each retained object is stored with the count of its time.
    attempts: u64,
    last: Option<Backup>,
    under_way: Option<(SessionId, Backup)>,
    retained_bytes: u64,
    /// From this key on, `RETAINED` may have objects that no backup needs any more.
    release_from: Option<Bytes>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Backup {
    attempt: u64,
    began: Timestamp,
    /// It has no file with a later serial.
    last_serial: u64,
    limit: u64,
    is_whole: bool,
}

/// As the [`Order`](shoal_proto::recovery::Order)s of these names.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum BackupStep {
    Begin { session: SessionId, began: Timestamp, limit: u64 },
    End { began: Timestamp, is_saved: bool },
}

impl Backups {
    pub(crate) fn load(store: &dyn Read) -> Self {
        BACKUPS.get(store, &()).unwrap_or_default()
    }

    /// Whose attempt is under way, and when it began.
    pub fn under_way(&self) -> Option<(SessionId, Timestamp)> {
        self.under_way.map(|(session, backup)| (session, backup.began))
    }

    pub fn retention(&self) -> Option<Retention> {
        self.last.map(|last| self.retention_of(last))
    }

    fn retention_of(&self, Backup { began, is_whole, limit, .. }: Backup) -> Retention {
        Retention { began, is_whole, bytes: self.retained_bytes, limit }
    }

    pub fn hold_up_rewrite(&self, file: FileId) -> bool {
        let mut both = self.last.into_iter().chain(self.under_way.map(|(_, backup)| backup));
        both.any(|it| {
            file.serial_at_home() <= it.last_serial && self.retention_of(it).holds_up_rewrites()
        })
    }

    /// Whether there is work for a [`Record::ReleaseRetained`](crate::Record::ReleaseRetained).
    pub fn has_objects_to_release(&self) -> bool {
        self.release_from.is_some()
    }

    pub(crate) fn check(&self, step: BackupStep) -> Result<(), Errno> {
        let (owner, attempt) = self.under_way().unzip();
        match step {
            BackupStep::Begin { session, .. } if owner.is_some_and(|it| it != session) => {
                Err(Errno::Busy)
            }
            BackupStep::End { began, .. } if attempt != Some(began) => Err(Errno::Stale),
            _ => Ok(()),
        }
    }

    /// Takes a step that has been checked. `last_serial` is that of the shard's latest file.
    pub(crate) fn take(&mut self, step: BackupStep, last_serial: u64) {
        match step {
            BackupStep::Begin { session, began, limit } => {
                self.attempts += 1;
                let (attempt, last_serial) = (self.attempts, u64::MAX);
                let backup = Backup { attempt, began, last_serial, limit, is_whole: true };
                self.under_way = Some((session, backup));
            }
            BackupStep::End { is_saved, .. } => {
                let saved = self.under_way.take().filter(|_| is_saved);
                self.last = saved.map(|(_, it)| Backup { last_serial, ..it }).or(self.last);
                self.release_from = (self.retained_bytes > 0).then(Bytes::new);
            }
        }
    }

    fn both(&mut self) -> impl Iterator<Item = &mut Backup> {
        self.last.iter_mut().chain(self.under_way.iter_mut().map(|(_, backup)| backup))
    }

    /// Takes an object that a compaction has just replaced out of the garbage, if a backup may need it.
    /// Returns whether it has. A server's rewrite may pass the limit.
    pub(crate) fn retain(
        &mut self,
        store: &mut dyn Store,
        object: &Object,
        is_rewrite: bool,
    ) -> bool {
        let (bytes, mut has_room) = (self.retained_bytes + Retention::cost_of(object), None);
        for backup in self.both().filter(|it| object.id.file.serial_at_home() <= it.last_serial) {
            let fits = bytes <= backup.limit || is_rewrite && backup.limit > 0;
            backup.is_whole &= fits;
            has_room = has_room.max(Some(fits));
        }
        let Some(has_room) = has_room else { return false };
        if has_room {
            self.retained_bytes = bytes;
            GARBAGE.delete(store, &object.id);
            RETAINED.put(store, &object.id, &(*object, self.attempts));
        }
        BACKUPS.put(store, &(), self);
        has_room
    }

    /// Goes through a page of the retained objects, and returns those that have become garbage.
    pub(crate) fn release(&mut self, store: &mut dyn Store) -> Vec<Object> {
        let Some(from) = self.release_from.take() else { return Vec::new() };
        let oldest = self.both().map(|backup| backup.attempt).min().unwrap_or(u64::MAX);
        let (mut released, mut visited) = (Vec::new(), 0);
        RETAINED.scan(store, &(), &&from[..], |key, (object, attempt)| {
            visited += 1;
            if visited > PAGE_ITEMS {
                self.release_from = Some(Bytes::copy_from_slice(key));
                return ControlFlow::Break(());
            }
            released.extend((attempt < oldest).then_some(object));
            ControlFlow::Continue(())
        });
        for object in &released {
            self.retained_bytes -= Retention::cost_of(object);
            RETAINED.delete(store, &object.id);
            GARBAGE.put(store, &object.id, object);
        }
        BACKUPS.put(store, &(), self);
        released
    }
}
