//! Vouches for the rank that another shard has given to the deletion of a name of this one.
//!
//! The rank is the stripe's version when that shard asked, and is too low if the name has had other files since. A plan
//! cannot rest on the version itself, which every other name of a busy directory moves.

use shoal_namespace::{Fact, Probe, Step};
use shoal_proto::{FileId, HashMap, Name};

/// To forget a name costs its change one more attempt.
const MOST_NAMES: usize = 1 << 16;

/// For the names that others have asked about: a version since which each has had the same file.
#[derive(Default)]
pub struct Ranks(HashMap<(FileId, Name), u64>);

impl Ranks {
    pub fn note_told(&mut self, facts: &[(Probe, Fact)]) {
        if self.0.len() >= MOST_NAMES {
            self.0.clear();
        }
        for told in facts {
            if let (Probe::Binding(dir, name), Fact::Binding(Some(_), version)) = told {
                self.0.entry((*dir, name.clone())).or_insert(*version);
            }
        }
    }

    pub fn note_unbound(&mut self, names: &[(FileId, Name)]) {
        names.iter().for_each(|name| _ = self.0.remove(name));
    }

    /// The `steps` to log, which are all but those that expect a version. `None` if a rank may be too low.
    pub fn vouch(&self, steps: &[Step]) -> Option<Vec<Step>> {
        let mut others = Vec::with_capacity(steps.len());
        for step in steps {
            match step {
                Step::Expect(Probe::Binding(dir, name), Fact::Binding(_, version)) => {
                    self.0.get(&(*dir, name.clone())).filter(|since| *since <= version)?;
                }
                _ => others.push(step.clone()),
            }
        }
        Some(others)
    }
}
