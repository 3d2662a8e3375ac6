//! Has changes that would keep losing to each other take turns.
//!
//! Of many renames onto one name, only one can go ahead at a time. Were all to keep trying, the
//! shard that has it would do little but turn them away. So of those that one shard has taken, and
//! that have lost once, only the first tries again.
//!
//! A whole job may also ask for the very same change of a split directory, and each would be a
//! transaction over all shards. Those stand in line before they ask anybody, and one's outcome is
//! also that of its equals who were waiting: they count as having come just after it.

use std::collections::VecDeque;

use shoal_proto::meta::{Change, SetAttr};
use shoal_proto::{HashMap, NameKey};

use crate::claims::Subject;
use crate::waits::OpId;

/// Invariant: those behind the first hold no claim and withhold no lock, so nobody waits for them.
#[derive(Default)]
pub struct Lines(HashMap<Subject, VecDeque<OpId>>);

impl Lines {
    /// What changes that other shards take may need to themselves, as this one does.
    pub fn subject(change: &Change, name_key: NameKey) -> Option<Subject> {
        match change {
            Change::Rename { to_dir, to_name, .. } => {
                Some(Subject::Name(*to_dir, name_key.hash(to_name)))
            }
            _ => Self::shared_subject(change, name_key),
        }
    }

    /// For a change whose repeat alters nothing, and comes to the same unless it removed something.
    pub fn shared_subject(change: &Change, name_key: NameKey) -> Option<Subject> {
        match change {
            Change::RemoveDir { dir, name, .. } => Some(Subject::Name(*dir, name_key.hash(name))),
            Change::SetAttr { file, set: SetAttr { size: None, .. }, .. } => {
                Some(Subject::Node(*file))
            }
            _ => None,
        }
    }

    pub fn members(&self, subject: Subject) -> impl Iterator<Item = OpId> {
        self.0.get(&subject).into_iter().flatten().copied()
    }

    pub fn join(&mut self, subject: Subject, op: OpId) {
        self.0.entry(subject).or_default().push_back(op);
    }

    pub fn is_first(&self, subject: Subject, op: OpId) -> bool {
        self.0[&subject].front() == Some(&op)
    }

    /// The first leaves. Returns whose turn it is.
    pub fn advance(&mut self, subject: Subject) -> Option<OpId> {
        let line = self.0.get_mut(&subject).expect("only one who has joined leaves");
        line.pop_front();
        let next = line.front().copied();
        if next.is_none() {
            self.0.remove(&subject);
        }
        next
    }
}
