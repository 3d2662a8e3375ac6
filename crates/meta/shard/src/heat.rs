//! Notices a directory that one shard should not carry alone.
//!
//! A split spreads names, at the cost of two records on every shard. So it helps only if many
//! *different* names are wanted: a crowd that wants one name is no better off after it.

use std::time::Duration;

use shoal_proto::{FileId, HashMap, HashSet, NameHash, SessionId, Time};
use smallvec::SmallVec;

use crate::Thresholds;

const WINDOW: Duration = Duration::from_millis(250);

/// What has lately been asked of each directory that could get more stripes.
pub struct Heat {
    thresholds: Thresholds,
    demands: HashMap<FileId, Demand>,
    window_ends: Time,
}

/// Each set stops growing once more would decide nothing.
#[derive(Default)]
struct Demand {
    visitors: Sessions,
    /// The visitors that add names.
    adders: Sessions,
    /// Added, or looked for in vain, which is how most programs begin to add one.
    new_names: HashSet<NameHash>,
}

#[derive(Default)]
struct Sessions(SmallVec<[SessionId; 2]>);

impl Sessions {
    fn insert(&mut self, session: SessionId, most: usize) {
        if self.0.len() < most && !self.0.contains(&session) {
            self.0.push(session);
        }
    }
}

impl Heat {
    pub fn new(thresholds: Thresholds) -> Self {
        Self { thresholds, demands: HashMap::default(), window_ends: Time::default() }
    }

    pub fn note_visit(&mut self, dir: FileId, session: SessionId) {
        self.demands.entry(dir).or_default().visitors.insert(session, self.thresholds.crowd);
    }

    pub fn note_adder(&mut self, dir: FileId, session: SessionId) {
        self.note_visit(dir, session);
        self.demands.entry(dir).or_default().adders.insert(session, 2);
    }

    /// Returns whether `dir` is now worth spreading over so many `shards`.
    pub fn note_new_name(&mut self, dir: FileId, name: NameHash, shards: u16) -> bool {
        let Demand { visitors, new_names, .. } = self.demands.entry(dir).or_default();
        let enough = self.thresholds.new_names_to_split(visitors.0.len(), shards);
        if new_names.len() < enough {
            new_names.insert(name);
        }
        visitors.0.len() > 1 && new_names.len() >= enough
    }

    pub fn is_crowded(&self, dir: FileId) -> bool {
        self.demands.get(&dir).is_some_and(|it| it.visitors.0.len() >= self.thresholds.crowd)
    }

    /// Whether a lock on `dir` for `session` would likely be recalled at once.
    pub fn is_contended(&self, dir: FileId, session: SessionId) -> bool {
        self.demands.get(&dir).is_some_and(|it| it.adders.0.iter().any(|adder| *adder != session))
    }

    pub fn pass_time(&mut self, now: Time) {
        if self.window_ends <= now {
            self.window_ends = now + WINDOW;
            self.demands.clear();
        }
    }
}
