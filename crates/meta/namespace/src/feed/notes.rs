//! Turns what a plan does to names into records, and sends each to the shard of its inode.
//!
//! Only a whole plan tells a rename from a link and an unlink, and an inode's shard sees no name that lies elsewhere.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_proto::feed::{Event, Place, Reader, Record};
use shoal_proto::{Entry, FileId, ShardId, Timestamp};

use super::Feed;
use crate::plan::Plan;
use crate::{Fact, Probe, Step};

/// Comes before a change's other steps on its shard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Note {
    /// The version of the coordinator's readers, by which the records were chosen.
    version: u64,
    /// For a shard that may be getting its first inode, and so may have been added after they registered.
    pub(crate) readers: Vec<Reader>,
    pub records: Vec<Record>,
}

/// A coordinator has such a step in every change to a name.
fn may_name(step: &Step) -> bool {
    matches!(step, Step::Bind { .. } | Step::Restore { .. } | Step::Repair(_))
}

impl Feed {
    /// Adds the notes to a plan of the shard `own`.
    pub fn annotate(&self, plan: &mut Plan, own: ShardId, time: Timestamp) {
        if !self.has_readers() {
            return;
        }
        let mut notes = BTreeMap::<ShardId, Note>::new();
        for (shard, step) in &plan.steps {
            if *shard == own && may_name(step) {
                notes.entry(own).or_default().version = self.version;
            } else if *shard != own && matches!(step, Step::Make(_) | Step::AddStripe { .. }) {
                let readers = self.readers.iter().map(|it| it.reader.clone());
                notes.entry(*shard).or_default().readers = readers.collect();
            }
        }
        for record in records(&plan.steps, time).into_iter().filter(|it| self.wants(it)) {
            notes.entry(record.entry.file.shard()).or_default().records.push(record);
        }
        plan.steps.splice(..0, notes.into_iter().map(|(shard, note)| (shard, Step::Note(note))));
    }

    /// Whether a coordinator's steps were planned before a reader came, and so may lack its records.
    pub(crate) fn has_outdated(&self, steps: &[Step]) -> bool {
        let is_current = |step: &Step| matches!(step, Step::Note(it) if it.version == self.version);
        self.has_readers() && steps.iter().any(may_name) && !steps.iter().any(is_current)
    }
}

/// Those of the names that go come first, so that a name is free before a rename takes it.
fn records(steps: &[(ShardId, Step)], time: Timestamp) -> Vec<Record> {
    let project_of = |dir: FileId| {
        let project = steps.iter().find_map(|(_, step)| match step {
            Step::Expect(Probe::Node(it), Fact::Node(Some(node))) if *it == dir => {
                Some(node.access.project)
            }
            _ => None,
        });
        project.unwrap_or_default()
    };
    let (mut lost, mut gained) = (Vec::<(Entry, Place)>::new(), Vec::<(Entry, Place)>::new());
    for (_, step) in steps {
        if let Step::Bind { dir, name, from, to } = step
            && from != to
        {
            let place = |entry| (entry, Place { dir: *dir, name: name.clone() });
            lost.extend(from.map(place));
            gained.extend(to.map(place));
        }
    }
    let record = |entry, dirs: [FileId; 2], event| Record {
        entry,
        event,
        time,
        projects: dirs.map(project_of),
    };
    let mut arrivals = Vec::new();
    for (entry, to) in gained {
        let is_made = |(_, step): &_| matches!(step, Step::Make(it) if it.attr.file == entry.file);
        arrivals.extend(match lost.extract_if(.., |(it, _)| *it == entry).next() {
            // A repair has moved the name to its stripe.
            Some((_, from)) if from == to => None,
            Some((_, from)) => Some(record(entry, [from.dir, to.dir], Event::Moved { from, to })),
            None if steps.iter().any(is_made) => Some(record(entry, [to.dir; 2], Event::Made(to))),
            None => Some(record(entry, [to.dir; 2], Event::Linked(to))),
        });
    }
    let removal = |(entry, from): (_, Place)| record(entry, [from.dir; 2], Event::Removed(from));
    lost.into_iter().map(removal).chain(arrivals).collect()
}
