//! The way that walks last took through each directory, so that a path can be asked for all at once.

use shoal_proto::{Entry, FileId, HashMap, Kind, Name};

const MOST_DIRECTORIES: usize = 4096;
const MOST_STEPS: usize = 32;

#[derive(Default)]
pub struct Trail(HashMap<FileId, Step>);

struct Step {
    name: Name,
    subdir: FileId,
    /// The walk before went another way, as it does among a job's checkpoints.
    is_fork: bool,
}

impl Trail {
    /// A shard has said what `name` stands for.
    pub(super) fn note(&mut self, dir: FileId, name: &Name, entry: Option<Entry>) {
        let last = self.0.get(&dir).map(|step| &step.name);
        match entry {
            Some(Entry { file: subdir, kind: Kind::Directory }) => {
                let is_fork = last.is_some_and(|last| last != name);
                if self.0.len() == MOST_DIRECTORIES {
                    self.0.clear();
                }
                self.0.insert(dir, Step { name: name.clone(), subdir, is_fork });
            }
            _ if last == Some(name) => drop(self.0.remove(&dir)),
            _ => {}
        }
    }

    /// The directories that a walk from `dir` will likely pass, with the name that it will want in each.
    /// The last has no name if walks part ways there.
    pub fn from(&self, dir: FileId) -> Vec<(FileId, Option<Name>)> {
        let (mut steps, mut next) = (Vec::new(), Some(dir));
        while let Some((dir, step)) = next.and_then(|dir| self.0.get_key_value(&dir))
            && steps.len() < MOST_STEPS
        {
            steps.push((*dir, (!step.is_fork).then(|| step.name.clone())));
            next = (!step.is_fork).then_some(step.subdir);
        }
        steps
    }

    /// The same for a walk that has entered `name` in `dir`.
    pub fn after(&self, dir: FileId, name: &Name) -> Vec<(FileId, Option<Name>)> {
        let step = self.0.get(&dir).filter(|step| step.name == *name);
        step.map_or_else(Vec::new, |step| self.from(step.subdir))
    }
}
