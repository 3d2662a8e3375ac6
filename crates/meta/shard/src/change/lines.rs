//! Has changes that keep losing to each other take turns.
//!
//! Of many renames onto one name, only one can go ahead at a time. Were all to keep trying, the
//! shard that has it would do little but turn them away. So of those that one shard has taken, and
//! that have lost once, only the first tries again.

use std::collections::VecDeque;

use shoal_proto::meta::Change;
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
            _ => None,
        }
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
