//! Who has lately opened a file to write. The log knows a writer only from its first write, and hears
//! nothing more of one that makes none. This is a hint for [`Opened::has_writers`], and a new leader
//! begins without it.
//!
//! Such an open may also serve further ones from its client's cache, which must end before the file is run.
//!
//! [`Opened::has_writers`]: shoal_proto::meta::Opened::has_writers

use shoal_proto::timeouts::LEASE;
use shoal_proto::{FileId, HashMap, HashSet, SessionId, Time};

/// Each open is remembered for one lease or two, so there are no more than a leader can serve in that time.
#[derive(Default)]
pub struct Openers {
    /// By file, the young and the old. `None` stands for several sessions.
    periods: [HashMap<FileId, Option<SessionId>>; 2],
    period_ends: Time,
    /// The files of those opens, also if they have been closed since.
    files: [HashSet<FileId>; 2],
    /// How many periods have begun.
    age: u64,
}

impl Openers {
    pub fn note_open(&mut self, file: FileId, session: SessionId) {
        self.files[0].insert(file);
        self.periods[0].entry(file).or_insert(Some(session)).take_if(|it| *it != session);
    }

    /// Whether a client may be able to open the file to write without asking, by this leader's word or the last's.
    pub fn may_be_cached(&self, file: FileId) -> bool {
        self.age < 2 || self.files.iter().any(|it| it.contains(&file))
    }

    pub fn note_close(&mut self, file: FileId, session: SessionId) {
        for period in &mut self.periods {
            if period.get(&file) == Some(&Some(session)) {
                period.remove(&file);
            }
        }
    }

    pub fn has_other(&self, file: FileId, session: SessionId) -> bool {
        self.periods.iter().filter_map(|it| it.get(&file)).any(|it| *it != Some(session))
    }

    pub fn pass_time(&mut self, now: Time) {
        if self.period_ends <= now {
            self.periods = [HashMap::default(), std::mem::take(&mut self.periods[0])];
            self.files = [HashSet::default(), std::mem::take(&mut self.files[0])];
            self.age += 1;
            self.period_ends = now + LEASE;
        }
    }
}
