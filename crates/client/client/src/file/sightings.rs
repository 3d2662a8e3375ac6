//! The versions that a session has heard of while opens were under way.
//!
//! An open's answer may be overtaken by that of another thread's `stat`, which finds a later version and no
//! open file to tell. The new handle would then read what is older than that `stat`.

use parking_lot::Mutex;
use shoal_proto::{Attr, FileId, HashMap};

/// Beyond these all are forgotten, and every open under way counts as overtaken.
const MOST_FILES: usize = 4096;

#[derive(Default)]
pub struct Sightings(Mutex<State>);

#[derive(Default)]
struct State {
    watches: usize,
    versions: HashMap<FileId, u64>,
    overflows: u64,
}

/// Lasts from before an open asks until its file is in the table.
pub struct Watch<'a> {
    sightings: &'a Sightings,
    overflows: u64,
}

impl Sightings {
    pub fn watch(&self) -> Watch<'_> {
        let mut state = self.0.lock();
        state.watches += 1;
        Watch { sightings: self, overflows: state.overflows }
    }

    pub fn note(&self, attr: &Attr) {
        let mut state = self.0.lock();
        if state.versions.len() >= MOST_FILES {
            state.versions.clear();
            state.overflows += 1;
        }
        if state.watches > 0 {
            let version = state.versions.entry(attr.file).or_default();
            *version = attr.version.max(*version);
        }
    }
}

impl Watch<'_> {
    pub fn has_seen_later_than(&self, attr: &Attr) -> bool {
        let state = self.sightings.0.lock();
        state.overflows != self.overflows || state.versions.get(&attr.file) > Some(&attr.version)
    }
}

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        let mut state = self.sightings.0.lock();
        state.watches -= 1;
        if state.watches == 0 {
            state.versions = HashMap::default();
        }
    }
}
