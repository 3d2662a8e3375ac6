//! One operation on each of a set of files, shared out among the ranks.

use std::cell::RefCell;
use std::rc::Rc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use shoal_proto::FileId;
use tokio::task::{JoinSet, unconstrained};

use crate::checkpoint::Trace;
use crate::crew::{Cast, Gate};
use crate::door::Door;
use crate::op::{Op, Seen};
use crate::pattern;
use crate::program::Program;
use crate::tally::{Expected, Tally};

/// Numbered files, whose names and bytes follow from one seed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Files {
    pub root: String,
    /// How many levels of directories lie between the root and the files.
    pub depth: u32,
    /// How many subdirectories each of those has.
    pub fanout: u64,
    pub count: u64,
    pub bytes: u64,
    pub seed: u64,
    /// How often the files have been overwritten. Each time they get other bytes.
    pub generation: u64,
}

impl Files {
    /// New files in one directory.
    pub fn flat(root: String, count: u64, bytes: u64) -> Self {
        Self { root, depth: 0, fanout: 1, count, bytes, seed: crate::fresh_seed(), generation: 0 }
    }

    /// What the names of these files, and of no others, begin with.
    pub fn prefix(&self) -> String {
        format!("{:x}.", self.seed)
    }

    pub fn name(&self, index: u64) -> String {
        format!("{:x}.{index:06}.nc", self.seed)
    }

    pub fn path(&self, index: u64) -> String {
        [&self.directory(index, self.depth), "/", &self.name(index)].concat()
    }

    /// The directory, `depth` levels down, on the way to this file.
    fn directory(&self, index: u64, depth: u32) -> String {
        let digits = (0..depth).map(|level| index / self.fanout.pow(level) % self.fanout);
        digits.fold(self.root.clone(), |path, digit| format!("{path}/d{digit}"))
    }

    /// The operation that `verb` stands for on one file, and its right answer.
    pub fn op(&self, verb: Verb, index: u64) -> (Op, Expected) {
        let (size, seed) = (self.bytes, pattern::word(self.seed + self.generation, index));
        let path = match verb {
            Verb::MakeLevel(depth) => self.directory(index, depth),
            Verb::StatFirst => self.path(0),
            Verb::StatRoot => self.root.clone(),
            _ => self.path(index),
        };
        match verb {
            Verb::Create => (Op::Create { path, size, seed }, Expected::Success),
            Verb::Read => (Op::Read { path }, Expected::Contents { size, seed }),
            Verb::ReadFirst => self.op(Verb::Read, 0),
            Verb::Stat | Verb::StatFirst => (Op::Stat { path }, Expected::Size(size)),
            Verb::StatRoot => (Op::Stat { path }, Expected::Success),
            Verb::Miss => (Op::Stat { path: path + ".lock" }, Expected::Absent),
            Verb::Rename => {
                (Op::Rename { path, to: self.path(self.count + index) }, Expected::Success)
            }
            Verb::Unlink => (Op::Unlink { path }, Expected::Success),
            Verb::UnlinkRenamed => self.op(Verb::Unlink, self.count + index),
            Verb::Mkdir | Verb::MakeLevel(_) => (Op::Mkdir { path }, Expected::Success),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verb {
    Create,
    Read,
    /// Whatever the index, reads file 0.
    ReadFirst,
    Stat,
    /// Looks for a name that was never made.
    Miss,
    /// Whatever the index, asks for file 0.
    StatFirst,
    /// Whatever the index, asks for the root of the files.
    StatRoot,
    /// To a name beyond the last file's.
    Rename,
    Unlink,
    UnlinkRenamed,
    /// Makes a directory in place of the file.
    Mkdir,
    /// Makes the directory at this depth above the file.
    MakeLevel(u32),
}

/// Rank `r` takes files `r`, `r + ranks` and so on, one after another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub files: Files,
    pub verb: Verb,
    pub program: Program,
    /// How many of the files, from the first on.
    pub count: u64,
    /// Only the first so many clients take part.
    pub clients: u32,
    /// Each client stands in for the one this many after it, and so meets files it has not seen.
    pub shift: u32,
    /// Whether the tally tells who served each rank.
    pub is_traced: bool,
}

impl Batch {
    pub fn new(files: &Files, verb: Verb) -> Self {
        Self {
            files: files.clone(),
            verb,
            program: Program::Exclusive,
            count: files.count,
            clients: u32::MAX,
            shift: 0,
            is_traced: false,
        }
    }

    async fn perform(&self, door: &Door, index: u64) -> (Seen, Expected) {
        // An exclusive create can use a name again only once the old file is gone.
        if (self.verb, self.program) == (Verb::Create, Program::Exclusive)
            && self.files.generation > 0
        {
            let (unlink, expected) = self.files.op(Verb::Unlink, index);
            let seen = door.perform(&unlink).await;
            if seen.error.is_some() {
                return (seen, expected);
            }
        }
        let (op, expected) = self.files.op(self.verb, index);
        // Each file is read once, so the caches of a process's many clients would only fill its memory.
        if let (Verb::Read, Door::Library(library)) = (self.verb, door) {
            return (op.perform(&library.direct()).await, expected);
        }
        (door.perform_as(self.program, &op).await, expected)
    }

    /// Sets up every rank now, so that nothing but the calls is left for after the barrier.
    ///
    /// A client's ranks are one task: they all make their calls before its socket is written.
    pub fn prepare(self, cast: &Cast, gate: &Gate, tally: &Rc<RefCell<Tally>>) -> JoinSet<()> {
        let clients = self.clients.min(cast.shape.clients);
        let stride = cast.shape.ranks_of(clients - 1).end as usize;
        let batch = Rc::new(self);
        let mut tasks = JoinSet::new();
        for (&client, door) in cast.doors.range(..clients) {
            let rank = |rank| {
                let (batch, door) = (batch.clone(), door.clone());
                let (gate, tally) = (gate.clone(), tally.clone());
                async move {
                    let origin = gate.origin();
                    let mut due = origin;
                    for index in (rank..batch.count).step_by(stride) {
                        let (seen, expected) = batch.perform(&door, index).await;
                        let mut tally = tally.borrow_mut();
                        due = tally.count(Some(index), due, &seen, expected);
                        tally.span = due - origin;
                        if batch.is_traced
                            && let Some((opened, ino)) = seen.opened.zip(seen.ino)
                        {
                            let relay = door.library().and_then(|it| it.client.session().relay());
                            let (created, closed) = (opened - origin, due - origin);
                            let shard = FileId(ino).shard();
                            tally.traces.push(Trace { client, relay, shard, created, closed });
                        }
                    }
                }
            };
            let ranks = cast.shape.ranks_of((client + batch.shift) % clients);
            let ranks = ranks.take_while(|&rank| rank < batch.count).map(rank);
            let (ranks, gate) = (ranks.collect::<FuturesUnordered<_>>(), gate.clone());
            tasks.spawn_local(async move {
                gate.pass().await;
                unconstrained(ranks.collect::<()>()).await;
            });
        }
        tasks
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn making_each_level_makes_every_file_s_directory_once() {
        let files = Files { depth: 3, fanout: 4, ..Files::flat("/tree".into(), 1000, 0) };
        let leaves: BTreeSet<_> = (0..64).map(|index| files.directory(index, 3)).collect();
        assert_eq!(leaves.len(), 64);
        assert!((0..1000).all(|index| leaves.contains(&files.directory(index, 3))));
    }
}
