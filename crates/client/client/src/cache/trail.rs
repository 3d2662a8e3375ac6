//! The way that walks last took through each directory, so that a path can be asked for all at once.

use std::iter::successors;

use shoal_proto::lock::LockKey;
use shoal_proto::{Entry, FileId, HashMap, Kind, Name, ShardId, Time};

use super::Cache;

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

    /// The name that a walk will likely want in `dir`.
    pub fn next(&self, dir: FileId) -> Option<&Name> {
        self.0.get(&dir).filter(|step| !step.is_fork).map(|step| &step.name)
    }

    /// Where `name` led, if it was the last that was entered in `dir`.
    pub fn subdir(&self, dir: FileId, name: &Name) -> Option<FileId> {
        self.0.get(&dir).filter(|step| step.name == *name).map(|step| step.subdir)
    }

    /// The steps from `dir` on, up to the first fork, which has no name.
    fn steps(&self, dir: FileId) -> Vec<(FileId, Option<Name>)> {
        let below = |dir: &FileId| self.subdir(*dir, self.next(*dir)?);
        let dirs = successors(Some(dir), below).take(MOST_STEPS);
        let entered = dirs.filter(|dir| self.0.contains_key(dir));
        entered.map(|dir| (dir, self.next(dir).cloned())).collect()
    }
}

impl Cache {
    /// Whether a walk needs no request for `name`, or without one for the mode of `dir`.
    pub fn knows_step(&mut self, now: Time, dir: FileId, name: Option<&Name>) -> bool {
        match name {
            Some(name) => self.lookup(now, dir, name).is_some(),
            None => self.access(now, dir).is_some(),
        }
    }

    /// What a walk will likely have to ask from `dir` on, beside a request to `asked`: names, and at a fork
    /// only the directory's mode. Where only a lease has lapsed, one request to its shard is enough.
    pub fn guess_walk(
        &mut self,
        now: Time,
        dir: FileId,
        asked: ShardId,
    ) -> Vec<(FileId, Option<Name>)> {
        let (mut steps, mut renewed) = (self.hints.trail.steps(dir), vec![asked]);
        steps.retain(|(dir, name)| {
            let (shard, key) = match name {
                Some(name) => self.locate(*dir, name),
                None => (dir.shard(), LockKey::Access(*dir)),
            };
            let is_renewed = self.has_lock(shard, key) && renewed.contains(&shard);
            let is_asked = !self.knows_step(now, *dir, name.as_ref()) && !is_renewed;
            renewed.extend(is_asked.then_some(shard));
            is_asked
        });
        steps
    }
}
