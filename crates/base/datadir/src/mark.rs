//! The host's mark: how far a server's disk had come, noted away from that disk.
//!
//! Nothing on an old disk says that it is old, but its host has not gone back with it. So a disk
//! counts its syncs, the host notes each count before the server answers, and a start compares the two.
//!
//! Invariant: the mark says no more than the disk has synced. So a mark that is late, damaged or
//! missing raises no alarm, and no answer waits for the mark's own sync.

mod file;
#[cfg(any(test, feature = "fakes"))]
mod memory;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub use file::MarkFile;
#[cfg(any(test, feature = "fakes"))]
pub use memory::MemoryMark;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_proto::codec;
use shoal_proto::map::Role;
use xxhash_rust::xxh3::xxh3_64;

/// How many disks a host remembers for one server. It takes a slip to have more than one.
const MOST_DISKS: usize = 16;
/// More than a disk's life has. Two random lineages are this close once in 16 million times.
const MOST_SYNCS: u64 = 1 << 40;

/// How far a disk has come. It is on the disk, and synced with what it counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Progress {
    /// Drawn anew for an empty or old disk, so that its count never passes for that of the latest.
    pub lineage: u64,
    pub syncs: u64,
}

impl Progress {
    /// The next lineage of a disk that starts without its mark. It tells where the disk had come to,
    /// so the mark still knows the disk when it is back.
    fn next_lineage(self) -> Option<u64> {
        Some(self.lineage.wrapping_add(self.syncs)).filter(|it| ![0, self.lineage].contains(it))
    }

    /// Whether the disk had come at least as far as `earlier` when it took its [next lineage](Self::next_lineage).
    fn descends_from(self, earlier: Self) -> bool {
        (earlier.syncs..MOST_SYNCS).contains(&self.lineage.wrapping_sub(earlier.lineage))
    }
}

/// Where the last synced append ended, on a disk whose appends carry no [`Progress`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tail {
    pub file: u64,
    pub end: u64,
}

/// Tells a file from its copies. A reboot or a `rename` keeps it, and `cp`, `rsync` and `tar` do not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Birth(pub u64);

/// What a host makes of the disk that its server has started on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Verdict {
    /// It is the latest, or the host knows nothing against it.
    Trusted,
    /// It lacks nothing, but the original may return, and would lack what this one takes.
    Copy,
    /// It lacks something that the server has synced.
    Old,
}

/// Where a host keeps one server's mark, and what it sees of that server's directory.
pub trait MarkStore: Send + Sync {
    /// Empty if there is no mark.
    fn read(&self) -> Vec<u8>;

    /// Overwrites the mark's first bytes. They survive a kill at once, and a loss of power soon.
    fn write(&self, bytes: &[u8]);

    fn sync(&self);

    fn birth_of_mark(&self) -> Birth;

    fn birth_of_directory(&self) -> Birth;

    fn formation(&self) -> Option<u64>;

    fn role(&self) -> Role;

    /// Not 0, and none that it has given before.
    fn new_lineage(&self) -> u64;
}

#[derive(Serialize, Deserialize)]
struct Contents {
    /// The mark's own. If that has changed, the mark was copied, and the directory may be with it.
    birth: Birth,
    /// The disk in use, last. Before it are those that may return because it has yet to catch up
    /// or is undated, and those of other formations.
    disks: Vec<KnownDisk>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct KnownDisk {
    progress: Progress,
    tail: Option<Tail>,
    birth: Option<Birth>,
    formation: Option<u64>,
    /// It stands until the disk has caught up.
    verdict: Verdict,
    /// It first came with no progress. It may then be a snapshot from before an upgrade, which
    /// catches up with peers as old as itself, so it displaces no trusted disk.
    is_undated: bool,
}

impl Contents {
    fn load(store: &dyn MarkStore) -> Self {
        let birth = store.birth_of_mark();
        let mut contents = unseal(&store.read()).unwrap_or(Self { birth, disks: Vec::new() });
        if std::mem::replace(&mut contents.birth, birth) != birth {
            contents.disks.iter_mut().for_each(|disk| disk.birth = None);
        }
        contents
    }

    /// The place of the known disk that `found` is, or else the verdict on it.
    fn identify(&self, found: &KnownDisk, has: impl Fn(Tail) -> bool) -> Result<usize, Verdict> {
        let is_kin = |known: &KnownDisk| known.progress.lineage == found.progress.lineage;
        let is_ancestor = |known: &KnownDisk| found.progress.descends_from(known.progress);
        let kin = self.disks.iter().position(is_kin);
        let Some(place) = kin.or_else(|| self.disks.iter().position(is_ancestor)) else {
            let is_rival =
                |known: &KnownDisk| found.formation.is_none_or(|it| known.formation == Some(it));
            return Err(if self.disks.iter().any(is_rival) {
                Verdict::Old
            } else {
                Verdict::Trusted
            });
        };
        let known = &self.disks[place];
        // A disk that has come further than its mark may have deleted the tail's file.
        let lacks_tail = found.progress == known.progress && !known.tail.is_none_or(has);
        if kin.is_some() && found.progress < known.progress || lacks_tail {
            Err(Verdict::Old)
        } else if known.birth.is_some() && known.birth != found.birth {
            Err(known.verdict.max(Verdict::Copy))
        } else {
            Ok(place)
        }
    }

    fn in_use(&mut self) -> &mut KnownDisk {
        self.disks.last_mut().expect("opening adds it")
    }
}

/// One server's mark, while that server runs.
pub struct Mark {
    store: Arc<dyn MarkStore>,
    /// Held while the mark is written.
    contents: Mutex<Contents>,
    /// Spares heartbeats that lock.
    has_caught_up: AtomicBool,
}

impl Mark {
    /// Judges a disk that has come so far, and that `has` a tail or not. An empty disk's progress is the
    /// default. It is `None` if the disk cannot tell, as after a release that does not count.
    pub fn open(
        store: Arc<dyn MarkStore>,
        progress: Option<Progress>,
        has: impl Fn(Tail) -> bool,
    ) -> Self {
        let mut contents = Contents::load(&*store);
        let found = KnownDisk {
            progress: progress.unwrap_or_default(),
            tail: None,
            // A shard may move to a whole copy: its count then stops the original by itself.
            birth: (store.role() != Role::Meta).then(|| store.birth_of_directory()),
            formation: store.formation(),
            verdict: Verdict::Trusted,
            is_undated: progress.is_none(),
        };
        // A start that ended before its disk had taken the new lineage leaves no trace.
        contents
            .disks
            .retain(|it| it.progress.syncs > 0 || it.progress.lineage == found.progress.lineage);
        let disk = match progress.map_or(Err(Verdict::Trusted), |_| contents.identify(&found, &has))
        {
            Ok(place) => {
                let KnownDisk { tail, verdict, is_undated, .. } = contents.disks.remove(place);
                KnownDisk { tail: tail.filter(|&tail| has(tail)), verdict, is_undated, ..found }
            }
            Err(verdict) => {
                let next = found.progress.next_lineage().filter(|_| verdict == Verdict::Trusted);
                let lineage = next.unwrap_or_else(|| store.new_lineage());
                KnownDisk { progress: Progress { lineage, syncs: 0 }, verdict, ..found }
            }
        };
        match disk.verdict {
            Verdict::Trusted => {}
            Verdict::Copy => tracing::warn!("the data directory is a copy, and must catch up"),
            Verdict::Old => tracing::warn!("the disk is empty or old, and must catch up"),
        }
        contents.disks.push(disk);
        contents.disks.drain(..contents.disks.len().saturating_sub(MOST_DISKS));
        // The mark must know a lineage before the disk has it.
        store.write(&seal(&contents));
        store.sync();
        Self { store, contents: contents.into(), has_caught_up: false.into() }
    }

    /// Whether the host knows this disk, and of no sync that it lacks. It changes nothing.
    pub fn is_reached_by(store: &dyn MarkStore, found: Progress) -> bool {
        let mut known = Contents::load(store).disks.into_iter().map(|disk| disk.progress);
        known.any(|it| it.lineage == found.lineage && (1..=found.syncs).contains(&it.syncs))
    }

    pub fn verdict(&self) -> Verdict {
        if self.has_caught_up.load(Relaxed) {
            return Verdict::Trusted;
        }
        self.contents.lock().in_use().verdict
    }

    /// Whether the disk is old or empty, and its server has been in a file system with another.
    pub fn is_behind_a_members_disk(&self) -> bool {
        self.verdict() == Verdict::Old
            && self.contents.lock().disks.iter().rev().skip(1).any(|it| it.formation.is_some())
    }

    /// As last noted. A new lineage has no syncs.
    pub fn progress(&self) -> Progress {
        self.contents.lock().in_use().progress
    }

    /// What the disk is to store with its next sync.
    pub fn next(&self) -> Progress {
        let Progress { lineage, syncs } = self.progress();
        Progress { lineage, syncs: syncs + 1 }
    }

    /// Comes after the sync, and before any answer that rests on it.
    pub fn note(&self, progress: Progress) {
        self.change(|contents| contents.in_use().progress = progress);
    }

    /// As [`Self::note`].
    pub fn note_tail(&self, tail: Tail) {
        self.change(|contents| contents.in_use().tail = Some(tail));
    }

    /// Comes before files are deleted, so that no start misses one. It waits for the host's disk,
    /// since the mark as last synced may name any of them.
    pub fn forget_files(&self, is_doomed: impl Fn(u64) -> bool) {
        self.change(|contents| _ = contents.in_use().tail.take_if(|tail| is_doomed(tail.file)));
        self.store.sync();
    }

    /// The disk has caught up. From now on, any other of its formation is old, unless it may be later.
    pub fn note_caught_up(&self) {
        if self.has_caught_up.load(Relaxed) {
            return;
        }
        let formation @ Some(_) = self.store.formation() else { return };
        self.change(|contents| {
            let disk = KnownDisk { formation, verdict: Verdict::Trusted, ..*contents.in_use() };
            contents.disks.pop();
            contents.disks.retain(|known| {
                let may_be_later = disk.is_undated && known.verdict == Verdict::Trusted;
                may_be_later || ![None, formation].contains(&known.formation)
            });
            contents.disks.push(disk);
        });
        self.has_caught_up.store(true, Relaxed);
    }

    fn change(&self, change: impl FnOnce(&mut Contents)) {
        let mut contents = self.contents.lock();
        change(&mut contents);
        self.store.write(&seal(&*contents));
    }
}

/// Encodes a value with a checksum.
pub fn seal(value: &impl Serialize) -> Vec<u8> {
    let bytes = codec::encode(value);
    codec::encode(&(xxh3_64(&bytes), bytes))
}

/// The value at the start of `bytes`, unless it is damaged.
pub fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (sum, bytes): (u64, &[u8]) = codec::decode(bytes).ok()?;
    (sum == xxh3_64(bytes)).then(|| codec::decode(bytes).ok())?
}
