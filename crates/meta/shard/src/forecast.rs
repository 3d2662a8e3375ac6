//! Foresees which new directory will be a checkpoint's, so that it splits before its first create.
//!
//! A job numbers its checkpoints' directories. The shard that makes them has a stripe of each that has split
//! over all shards, and so sees the crowd come. It keeps the next directory of that series for itself, and splits
//! it as soon as a crowd looks its name up. Until then its owner can still choose its stripes.
//! Each directory must earn that anew, so a wrong forecast splits one too many.

use shoal_proto::{FileId, HashMap, HashSet, Name, SessionId, Time};

const MOST_SERIES: usize = 4096;
/// So many sessions are taken for the first of a crowd that is expected. One relay passes as many on at once.
const FIRST_VISITORS: usize = 8;

/// The subdirectories of one directory whose names differ only in decimal or hexadecimal digits.
#[derive(PartialEq, Eq, Hash)]
struct Series(FileId, Vec<u8>);

impl Series {
    fn of(parent: FileId, name: &Name) -> Self {
        Self(parent, name.as_bytes().iter().copied().filter(|it| !it.is_ascii_hexdigit()).collect())
    }
}

/// The latest directory of a series. Its sets stop growing at a crowd.
#[derive(Default)]
struct Latest {
    expects_crowd: bool,
    /// The sessions that have looked its name up.
    visitors: HashSet<SessionId>,
    /// When those became a crowd.
    crowded_at: Option<Time>,
    /// The sessions that have added names here since it split over all shards.
    adders: HashSet<SessionId>,
    /// Others tried to make it too. Such ranks go on to `stat` it, which costs far more once it has split.
    was_raced_for: bool,
}

pub struct Forecast {
    crowd: usize,
    series: HashMap<Series, FileId>,
    latest: HashMap<FileId, Latest>,
}

impl Forecast {
    pub fn new(crowd: usize) -> Self {
        Self { crowd, series: HashMap::default(), latest: HashMap::default() }
    }

    /// Whether a crowd will fill a new directory of this name. Only one `mkdir` is told so.
    pub fn expects_crowd(&mut self, parent: FileId, name: &Name) -> bool {
        let crowd = self.crowd;
        self.latest_like(parent, name).is_some_and(|last| {
            std::mem::take(&mut last.adders).len() >= crowd && !last.was_raced_for
        })
    }

    pub fn note_made(&mut self, parent: FileId, name: &Name, dir: FileId, expects_crowd: bool) {
        if self.series.len() == MOST_SERIES {
            *self = Self::new(self.crowd);
        }
        if let Some(earlier) = self.series.insert(Series::of(parent, name), dir) {
            self.latest.remove(&earlier);
        }
        self.latest.insert(dir, Latest { expects_crowd, ..Latest::default() });
    }

    pub fn note_lost_race(&mut self, parent: FileId, name: &Name) {
        self.latest_like(parent, name).into_iter().for_each(|it| it.was_raced_for = true);
    }

    /// A directory that lacks some shard may have the count that its user chooses each time.
    pub fn note_adder(
        &mut self,
        dir: FileId,
        session: SessionId,
        is_widest: impl FnOnce() -> bool,
    ) {
        if let Some(Latest { adders, .. }) = self.latest.get_mut(&dir)
            && adders.len() < self.crowd
            && is_widest()
        {
            adders.insert(session);
        }
    }

    /// These sessions have looked `dir` up. Returns since when it has had the crowd that it expects.
    pub fn note_visitors(
        &mut self,
        now: Time,
        dir: FileId,
        sessions: impl Iterator<Item = SessionId>,
    ) -> Option<Time> {
        let latest = self.latest.get_mut(&dir).filter(|it| it.expects_crowd)?;
        if latest.crowded_at.is_none() {
            latest.visitors.extend(sessions.take(FIRST_VISITORS));
            latest.crowded_at = (latest.visitors.len() >= FIRST_VISITORS).then_some(now);
        }
        latest.crowded_at
    }

    fn latest_like(&mut self, parent: FileId, name: &Name) -> Option<&mut Latest> {
        self.latest.get_mut(self.series.get(&Series::of(parent, name))?)
    }
}
