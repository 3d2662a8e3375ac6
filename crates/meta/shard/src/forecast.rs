//! Foresees which new directory will be a checkpoint's, so that it is made already split.
//!
//! A job numbers its checkpoints' directories. The shard that makes them has a stripe of each that has split
//! over all shards, and so sees the crowd come. The next directory of that series is then taken for the same.
//! Each must earn that anew, so a wrong forecast splits one directory too many.

use shoal_proto::{Attr, FileId, HashMap, HashSet, Name, SessionId, Stripes};

const MOST_SERIES: usize = 4096;

/// The subdirectories of one directory whose names differ only in decimal or hexadecimal digits.
#[derive(PartialEq, Eq, Hash)]
struct Series(FileId, Vec<u8>);

impl Series {
    fn of(parent: FileId, name: &Name) -> Self {
        Self(parent, name.as_bytes().iter().copied().filter(|it| !it.is_ascii_hexdigit()).collect())
    }
}

/// The latest directory of a series.
struct Latest {
    /// As it was made.
    stripes: Stripes,
    /// The sessions that have added names here since it split over all shards, up to a crowd.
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

    pub fn note_made(&mut self, parent: FileId, name: &Name, dir: &Attr) {
        if self.series.len() == MOST_SERIES {
            *self = Self::new(self.crowd);
        }
        if let Some(earlier) = self.series.insert(Series::of(parent, name), dir.file) {
            self.latest.remove(&earlier);
        }
        let (stripes, adders) = (dir.stripes, HashSet::default());
        self.latest.insert(dir.file, Latest { stripes, adders, was_raced_for: false });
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

    /// Those of a directory that was lately made split.
    pub fn stripes(&self, dir: FileId) -> Option<Stripes> {
        self.latest.get(&dir).map(|it| it.stripes).filter(|it| it.is_split())
    }

    fn latest_like(&mut self, parent: FileId, name: &Name) -> Option<&mut Latest> {
        self.latest.get_mut(self.series.get(&Series::of(parent, name))?)
    }
}
