//! Reading what a shard keeps of deleted files. `apply/trash.rs` writes it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_proto::data::{Object, ObjectId};
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::undelete::{Deletion, DeletionId, Filing, FindDeletions};
use shoal_proto::{Entry, Errno, FileId, HashSet, Kind, Name, Timestamp};

use crate::View;
use crate::fact::MAX_LINKS;
use crate::tables::{
    DELETIONS, EXPIRIES, FOREBEARS, HEADER, HEIRS, KEEPERS, KEPT_DIRECTORIES, KEPT_NAMES, OBJECTS,
    RETENTION_SETTINGS, RETENTIONS,
};
use crate::view::until;

/// A name that a change removes, in a project that keeps deleted files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Keep {
    pub dir: FileId,
    pub name: Name,
    pub entry: Entry,
    pub project: u32,
    pub deleted_by: u32,
    #[serde(skip)]
    pub filing: Option<Filing>,
}

shoal_proto::optional_fields!(Keep { filing });

/// Stands for a project in `EXPIRIES`. A removed directory is the only way to what was deleted below it, in whichever
/// project. So from level 5 on every directory is filed here, and stays for the longest retention time of all.
const WAYS: u32 = u32::MAX;

/// A deletion, and its time.
pub type Dated = (DeletionId, Timestamp);

/// The project, then the second and the serial of a deletion.
pub(crate) type ExpiryKey = (u32, (u64, u64));

pub(crate) fn expiry_key(deletion: &Deletion) -> ExpiryKey {
    let project = match deletion.filing {
        Some(_) if deletion.entry.kind == Kind::Directory => WAYS,
        Some(filing) => filing.project,
        None => deletion.project,
    };
    (project, order((deletion.id, deletion.date())))
}

fn order((id, time): Dated) -> (u64, u64) {
    (time.seconds.try_into().unwrap_or(0), id.serial)
}

impl View<'_> {
    /// For how long the project keeps deleted files, as the quota master has told this shard.
    pub fn retention(self, project: u32) -> Duration {
        RETENTIONS.get(self.0, &project).map_or(Duration::ZERO, |(_, time)| time)
    }

    /// The same for every project that has ever kept deleted files.
    pub fn retentions(self) -> Vec<(u32, Duration)> {
        RETENTIONS.all(self.0, &())
    }

    /// Each project under which deletions may be filed, and when they expire.
    pub fn expiry_times(self) -> Vec<(u32, Duration)> {
        let mut all = self.retentions();
        let longest = all.iter().map(|(_, time)| *time).max();
        all.retain(|(project, _)| *project != WAYS);
        all.extend(longest.map(|time| (WAYS, time)));
        all
    }

    pub fn longest_retention(self) -> Duration {
        self.retentions().into_iter().map(|(_, time)| time).max().unwrap_or_default()
    }

    /// On the quota master: what an operator has last set.
    pub fn retention_setting(self, project: u32) -> Option<Duration> {
        RETENTION_SETTINGS.get(self.0, &project)
    }

    /// The version of this shard's stripe of `dir`. That goes back with an old disk, so it leaps as the serials do.
    pub(crate) fn deletion_rank(self, dir: FileId) -> u64 {
        let leap = HEADER.get(self.0, &()).and_then(|header| header.skipped_serials);
        self.attr(dir).map_or(0, |it| it.version).saturating_add(leap.unwrap_or(0))
    }

    pub fn deletion(self, id: DeletionId) -> Option<Deletion> {
        DELETIONS.get(self.0, &id)
    }

    /// Whether a deletion keeps this inode from being removed when it has no name.
    pub(crate) fn is_kept(self, file: FileId) -> bool {
        KEPT_NAMES.get(self.0, &file).is_some() || KEEPERS.get(self.0, &file).is_some()
    }

    /// The ids that a directory had before it was removed and restored, the latest first.
    pub fn forebears(self, dir: FileId) -> Vec<FileId> {
        let (mut line, mut seen) = (Vec::new(), HashSet::from_iter([dir]));
        while let Some(old) = FOREBEARS.get(self.0, line.last().unwrap_or(&dir))
            && seen.insert(old)
        {
            line.push(old);
        }
        line
    }

    /// Whether this directory, which may have been removed or restored, is known to have had only one parent.
    pub fn is_unmoved(self, dir: FileId) -> bool {
        let dir = HEIRS.get(self.0, &dir).unwrap_or(dir);
        let kept = || KEPT_DIRECTORIES.get(self.0, &dir).map(|(attr, _)| attr);
        self.attr(dir).or_else(kept).is_some_and(|it| !it.has_moved)
    }

    /// The deletion, if its file can still get the name back.
    pub(crate) fn undoable(self, id: DeletionId) -> Result<Deletion, Errno> {
        let deletion = self.deletion(id).filter(|it| !it.has_given_way).ok_or(Errno::Stale)?;
        let Entry { file, kind } = deletion.entry;
        if kind == Kind::Directory {
            return KEPT_DIRECTORIES.get(self.0, &file).and(Some(deletion)).ok_or(Errno::Stale);
        }
        let inode = self.inode(file).ok_or(Errno::Stale)?;
        match inode.attr.links {
            0 if !self.is_kept(file) => Err(Errno::Stale),
            links if links.saturating_add(inode.reserved_links) >= MAX_LINKS => {
                Err(Errno::TooManyLinks)
            }
            _ if inode.attr.is_immutable => Err(Errno::NotPermitted),
            _ => Ok(deletion),
        }
    }

    /// One page of deletions, and the first that it has no room for. `now` is by the retention clock.
    pub fn deletions(
        self,
        find: &FindDeletions,
        now: Timestamp,
        wall: Timestamp,
    ) -> (Vec<Deletion>, Option<DeletionId>) {
        let (mut page, mut first_serial) = (Vec::<Deletion>::new(), find.first_serial);
        for dir in &find.dirs {
            if page.len() > PAGE_ITEMS {
                break;
            }
            DELETIONS.scan(self.0, dir, &std::mem::take(&mut first_serial), |_, deletion| {
                page.push(deletion);
                until(page.len() > PAGE_ITEMS)
            });
        }
        let next = page.drain(PAGE_ITEMS.min(page.len())..).next().map(|it| it.id);
        page.retain_mut(|deletion| {
            let (entry, filing, date) = (deletion.entry, deletion.filing, deletion.date());
            let now = if deletion.kept_from.is_some() { now } else { wall };
            if entry.kind == Kind::Directory {
                if HEIRS.get(self.0, &entry.file).is_some() {
                    return false;
                }
                let time = filing.map(|it| self.retention(it.project));
                deletion.is_only_a_way = time.is_some_and(|it| it.is_zero() || date + it < now);
            }
            date + find.since >= now
        });
        (page, next)
    }

    /// Up to `limit` of a file's objects, beginning at `first`, and the next.
    pub fn objects_of(
        self,
        file: FileId,
        first: Option<ObjectId>,
        limit: usize,
    ) -> (Vec<Object>, Option<ObjectId>) {
        let (mut objects, first) = (Vec::new(), first.map(|it| (it.session.0, it.serial)));
        OBJECTS.scan(self.0, &file, &first.unwrap_or_default(), |_, (object, _)| {
            objects.push(object);
            until(objects.len() > limit)
        });
        let next = objects.drain(limit.min(objects.len())..).next().map(|it| it.id);
        (objects, next)
    }

    /// `time`, or a later one if a deletion's date is after that.
    pub fn after_all_deletions(self, mut time: Timestamp) -> Timestamp {
        let (id, end) = (DeletionId { dir: FileId::ROOT, serial: u64::MAX }, time + Duration::MAX);
        for (project, _) in self.expiry_times() {
            // A table can only be read forwards.
            let mut stride = Duration::from_secs(1);
            while let [(_, later)] = self.oldest_deletions(project, Some((id, time)), end, 1)[..] {
                (time, stride) = (later + stride, stride.saturating_mul(2));
            }
        }
        time
    }

    /// Up to `limit` of a project's deletions before `end`, the oldest first, beginning at `first`.
    pub fn oldest_deletions(
        self,
        project: u32,
        first: Option<Dated>,
        end: Timestamp,
        limit: usize,
    ) -> Vec<Dated> {
        let mut oldest = Vec::new();
        EXPIRIES.scan(self.0, &project, &first.map(order).unwrap_or_default(), |_, dated| {
            oldest.extend((dated.1 < end).then_some(dated));
            until(dated.1 >= end || oldest.len() >= limit)
        });
        oldest
    }
}
