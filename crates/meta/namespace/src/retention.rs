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
use shoal_proto::{Attr, Errno, FileId, SessionId, Timestamp};
use shoal_state_machine::{Read, Store};

use crate::tables::{BACKUPS, GARBAGE, Header, RETAINED};

/// The backups for which a shard retains objects.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Backups {
    /// How many attempts have begun. Each retained object is stored with the count of its time.
    attempts: u64,
    last: Option<Backup>,
    under_way: Option<(SessionId, Backup)>,
    retained_bytes: u64,
    /// From this key on, `RETAINED` may have objects that no backup needs any more.
    release_from: Option<Bytes>,
    /// From level 6 on. The shard's [`Header::last_lent_birth`] when the `last` backup was saved.
    #[serde(skip)]
    last_lent_birth: Option<Timestamp>,
}

shoal_proto::optional_fields!(Backups { last_lent_birth });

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

    /// The file's `attr` is read only if that depends on it.
    pub fn hold_up_rewrite(&self, file: FileId, attr: impl FnOnce() -> Option<Attr>) -> bool {
        let holds_up = |it| self.retention_of(it).holds_up_rewrites();
        self.under_way.is_some_and(|(_, it)| holds_up(it))
            || self.last.is_some_and(holds_up) && self.last_may_have(file, attr)
    }

    /// Another shard's serial tells no age, so such a file goes by its birth. No step of a clock misleads that, as the
    /// backup has no such file with a later one.
    fn last_may_have(&self, file: FileId, attr: impl FnOnce() -> Option<Attr>) -> bool {
        match file.minter() == file.shard() {
            true => self.last.is_some_and(|it| file.serial() <= it.last_serial),
            false => attr().and_then(|it| it.birth_time()) <= self.last_lent_birth,
        }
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

    /// Takes a step that has been checked.
    pub(crate) fn take(&mut self, step: BackupStep, header: &Header) {
        match step {
            BackupStep::Begin { session, began, limit } => {
                self.attempts += 1;
                let (attempt, last_serial) = (self.attempts, u64::MAX);
                let backup = Backup { attempt, began, last_serial, limit, is_whole: true };
                self.under_way = Some((session, backup));
            }
            BackupStep::End { is_saved, .. } => {
                if let Some((_, saved)) = self.under_way.take().filter(|_| is_saved) {
                    self.last = Some(Backup { last_serial: header.last_serial, ..saved });
                    self.last_lent_birth = header.last_lent_birth;
                }
                self.release_from = (self.retained_bytes > 0).then(Bytes::new);
            }
        }
    }

    /// Takes an object that a compaction has just replaced out of the garbage, if a backup may need it.
    /// Returns whether it has. A server's rewrite may pass the limit.
    pub(crate) fn retain(
        &mut self,
        store: &mut dyn Store,
        (object, of): (&Object, &Attr),
        is_rewrite: bool,
    ) -> bool {
        let (bytes, mut has_room) = (self.retained_bytes + Retention::cost_of(object), None);
        let is_old = self.last_may_have(object.id.file, || Some(of.clone()));
        let last = self.last.iter_mut().filter(|_| is_old);
        for backup in last.chain(self.under_way.iter_mut().map(|(_, backup)| backup)) {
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
        let oldest = self.last.or(self.under_way.map(|(_, backup)| backup));
        let oldest = oldest.map_or(u64::MAX, |it| it.attempt);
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
