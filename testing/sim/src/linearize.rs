//! Whether the calls of a history can be put in one order that the model accepts.
//!
//! This walks the history once and keeps every explanation that still holds, placing a call only
//! when it or another returns (Lowe's just-in-time linearization). So it can name the first answer
//! that nothing explains. A call with no outcome may be placed at any later time, or never.
//!
//! Writes that overlap, and that nobody reads for long, multiply the explanations, though one is
//! enough. So the search keeps only the most promising, and widens if those run out. Only a search
//! that has left nothing out can fail a history. One that runs out of steps fails too, but with no verdict.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use shoal_proto::{FileId, HashMap, HashSet};

use crate::Failure;
use crate::history::{Event, Fill, History, Op, Seen};
use crate::model::{Model, Rule};

const FIRST_WIDTH: usize = 256;
/// How many explanations the searches of one history may look at. That takes some minutes.
const MOST_STEPS: u64 = 50_000_000;

/// A state, and which of the calls in progress have taken effect to reach it.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Explanation {
    model: Model,
    placed: BTreeSet<usize>,
    /// The same for calls with no outcome.
    spent: BTreeSet<usize>,
}

struct Search<'a> {
    history: &'a History,
    running: BTreeSet<usize>,
    unknown: Vec<usize>,
    /// The inodes that were seen, and that no answered create made.
    foundlings: &'a BTreeSet<FileId>,
    /// The most explanations that it keeps.
    width: usize,
    has_left_out: bool,
    steps: u64,
    most_steps: u64,
}

pub fn check(history: &History) -> Result<(), Failure> {
    check_within(history, MOST_STEPS)
}

fn check_within(history: &History, most_steps: u64) -> Result<(), Failure> {
    let foundlings = &foundlings(history)?;
    let mut search = Search { most_steps, ..Search::new(history, foundlings, FIRST_WIDTH) };
    loop {
        match explain(&mut search) {
            Err(failure @ Failure::Unexplained { .. }) if search.has_left_out => {
                let Search { width, steps, .. } = search;
                tracing::warn!(width, steps, %failure, "the search begins again, and wider");
                search =
                    Search { steps, most_steps, ..Search::new(history, foundlings, 4 * width) };
            }
            verdict => return verdict,
        }
    }
}

fn explain(search: &mut Search<'_>) -> Result<(), Failure> {
    let history = search.history;
    let start =
        Explanation { model: Model::default(), placed: BTreeSet::new(), spent: BTreeSet::new() };
    let mut explanations = vec![start];
    for &event in &history.events {
        match event {
            Event::Begin(id) if history.calls[id].outcome.is_some() => {
                _ = search.running.insert(id)
            }
            Event::Begin(id) if !history.calls[id].op.is_query() => search.unknown.push(id),
            Event::End(id) if search.running.contains(&id) => {
                let next = search.place(id, &explanations)?;
                if next.is_empty() {
                    let call = &history.calls[id];
                    let expected = format!("{:?}", explanations[0].model.rule(&call.op));
                    return Err(Failure::Unexplained {
                        call: format!("call {id}, {call}"),
                        expected,
                    });
                }
                search.running.remove(&id);
                explanations = simplest(next);
                if explanations.len() > search.width {
                    search.narrow(&mut explanations, id);
                }
            }
            _ => {}
        }
    }
    Ok(())
}

impl<'a> Search<'a> {
    fn new(history: &'a History, foundlings: &'a BTreeSet<FileId>, width: usize) -> Self {
        let (running, unknown, has_left_out, steps) = Default::default();
        Self {
            history,
            running,
            unknown,
            foundlings,
            width,
            has_left_out,
            steps,
            most_steps: MOST_STEPS,
        }
    }

    /// Every way to go on from `explanations` until call `id` has taken effect.
    fn place(
        &mut self,
        id: usize,
        explanations: &[Explanation],
    ) -> Result<Vec<Explanation>, Failure> {
        let (mut frontier, mut seen, mut done) =
            (explanations.to_vec(), HashSet::default(), Vec::new());
        while let Some(mut explanation) = frontier.pop() {
            self.steps += 1;
            if self.steps > self.most_steps {
                return Err(Failure::Undecided(self.most_steps));
            }
            let mut changes = Vec::new();
            for other in &self.running - &explanation.placed {
                let call = &self.history.calls[other];
                let rule = explanation.model.rule(&call.op);
                let is_allowed = |outcome: &&_| {
                    call.met_full_disks
                        || rule.allows(outcome)
                        || self.history.passes_over(other, &rule)
                };
                match call.outcome.as_ref().filter(is_allowed) {
                    Some(Ok(seen)) if matches!(rule, Rule::Changes) => changes.push((other, seen)),
                    // Placing a call that changes nothing rules nothing out.
                    Some(_) => _ = explanation.placed.insert(other),
                    None => {}
                }
            }
            if explanation.placed.remove(&id) {
                done.push(explanation);
            } else if seen.insert(explanation.clone()) {
                for (other, seen) in changes {
                    let born = if let Seen::File(file) = seen { *file } else { FileId::default() };
                    let mut next = self.after(&explanation, other, born);
                    next.placed.insert(other);
                    frontier.push(next);
                }
                self.suppose_unknown(&explanation, &mut frontier);
            }
        }
        Ok(done)
    }

    /// Keeps those that still have the most of the blocks which calls after `id` will read, and of the
    /// modes that they will see next. A write in progress can still be placed, and counts for none.
    /// Nor does a hole: it would match those of any file, and so favour the longest.
    fn narrow(&mut self, explanations: &mut Vec<Explanation>, id: usize) {
        let later = self.history.calls[id..].iter().filter_map(|call| match &call.outcome {
            Some(Ok(Seen::Blocks(blocks))) => Some(blocks.iter().copied().enumerate()),
            _ => None,
        });
        let pending = self.running.iter().filter_map(|&id| match self.history.calls[id].op {
            Op::Write { fill, .. } => Some(fill),
            _ => None,
        });
        let pending = Vec::from_iter(pending);
        let read: HashSet<(usize, Fill)> =
            later.flatten().filter(|(_, fill)| *fill != 0 && !pending.contains(fill)).collect();
        let modes = self.history.calls[id..].iter().rev().filter_map(|call| {
            match (&call.op, &call.outcome) {
                (Op::Stat(file), Some(Ok(Seen::Attr { mode, .. } | Seen::Directory { mode }))) => {
                    Some((*file, *mode))
                }
                _ => None,
            }
        });
        let modes: HashMap<FileId, u16> = modes.collect();
        let promise = |Explanation { model, .. }: &Explanation| {
            model.blocks().filter(|it| read.contains(it)).count()
                + model.modes().filter(|(file, mode)| modes.get(file) == Some(mode)).count()
        };
        explanations.sort_by_cached_key(|it| (Reverse(promise(it)), it.placed.len()));
        explanations.truncate(self.width);
        self.has_left_out = true;
    }

    fn suppose_unknown(&self, explanation: &Explanation, frontier: &mut Vec<Explanation>) {
        for &id in self.unknown.iter().filter(|id| !explanation.spent.contains(id)) {
            let op = &self.history.calls[id].op;
            if matches!(explanation.model.rule(op), Rule::Changes) {
                let is_create = matches!(op, Op::Create { .. });
                let seen =
                    self.foundlings.iter().filter(|it| is_create && !explanation.model.has(**it));
                let never_seen = FileId(u64::MAX - id as u64);
                for &born in seen.chain([&never_seen]) {
                    let mut next = self.after(explanation, id, born);
                    next.spent.insert(id);
                    frontier.push(next);
                }
            }
        }
    }

    fn after(&self, explanation: &Explanation, id: usize, born: FileId) -> Explanation {
        let Explanation { model, placed, spent } = explanation;
        let model = model.apply(&self.history.calls[id].op, born);
        Explanation { model, placed: placed.clone(), spent: spent.clone() }
    }
}

/// Drops each explanation that differs from another only in having spent more unknown calls.
fn simplest(mut explanations: Vec<Explanation>) -> Vec<Explanation> {
    explanations.sort_by_key(|explanation| explanation.spent.len());
    let mut kept = HashMap::<_, Vec<BTreeSet<usize>>>::default();
    explanations.retain(|Explanation { model, placed, spent }| {
        let rivals = kept.entry((model.clone(), placed.clone())).or_default();
        let is_simplest = !rivals.iter().any(|rival| rival.is_subset(spent));
        rivals.extend(is_simplest.then(|| spent.clone()));
        is_simplest
    });
    explanations
}

fn foundlings(history: &History) -> Result<BTreeSet<FileId>, Failure> {
    let (mut created, mut seen) = (BTreeMap::new(), BTreeSet::new());
    for call in &history.calls {
        match (&call.op, &call.outcome) {
            (Op::Create { .. }, Some(Ok(Seen::File(file)))) => {
                if let Some(earlier) = created.insert(*file, call) {
                    return Err(Failure::IdReused(earlier.to_string(), call.to_string()));
                }
            }
            (_, Some(Ok(Seen::File(file)))) => _ = seen.insert(*file),
            (_, Some(Ok(Seen::Names(names)))) => seen.extend(names.values()),
            _ => {}
        }
    }
    seen.retain(|file| *file != FileId::ROOT && !created.contains_key(file));
    Ok(seen)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Making;
    use crate::world::{Host, Millis};

    const FILE: FileId = FileId(u64::MAX / 2);

    fn together(history: &mut History, calls: Vec<(Op, Seen)>) {
        let begin = |(op, seen)| (history.begin(0, Host(0), op), seen);
        let begun = Vec::from_iter(calls.into_iter().map(begin));
        begun.into_iter().for_each(|(id, seen)| history.end(0, id, Some(Ok(seen))));
    }

    /// Two writes race for each block, with twice its number plus 1 and 2. Then the file is read.
    fn races(reads: &[Vec<Fill>]) -> History {
        let mut history = History::default();
        let mut together = |calls| together(&mut history, calls);
        let create = Op::Create { at: (FileId::ROOT, 'a'), what: Making::File };
        together(vec![(create, Seen::File(FILE))]);
        for block in 0..reads[0].len() {
            let write = |fill| Op::Write { file: FILE, at: Some(block), blocks: 1, fill, hold: 0 };
            together([1, 2].map(|it| (write(2 * block as Fill + it), Seen::Done)).into());
        }
        reads.iter().for_each(|it| together(vec![(Op::Read(FILE), Seen::Blocks(it.clone()))]));
        history
    }

    fn winners(blocks: Fill) -> Vec<Fill> {
        (0..blocks).map(|block| 2 * block + 1 + block % 2).collect()
    }

    /// An append of two blocks to an empty file stalls. Another client writes beyond it and reads, at these times.
    /// The append ends at 5000, and the file is read once more.
    fn stalled_append(reads: &[(Millis, [Fill; 4])], last: &[Fill]) -> History {
        let mut history = History::default();
        let call = |history: &mut History, at, op, seen| {
            let id = history.begin(at, Host(1), op);
            history.end(at, id, Some(Ok(seen)));
        };
        let write = |at, blocks, fill| Op::Write { file: FILE, at, blocks, fill, hold: 0 };
        let create = Op::Create { at: (FileId::ROOT, 'a'), what: Making::File };
        call(&mut history, 0, create, Seen::File(FILE));
        let mut append = Some(history.begin(0, Host(0), write(None, 2, 2)));
        call(&mut history, 10, write(Some(3), 1, 3), Seen::Done);
        let reads = reads.iter().map(|(at, blocks)| (*at, &blocks[..]));
        for (at, blocks) in reads.chain([(9000, last)]) {
            append
                .take_if(|_| at > 5000)
                .inspect(|id| history.end(5000, *id, Some(Ok(Seen::Done))));
            call(&mut history, at, Op::Read(FILE), Seen::Blocks(blocks.into()));
        }
        history
    }

    #[test]
    fn a_reader_may_miss_only_all_of_an_append_that_has_stalled_and_that_nobody_has_seen() {
        let (without, with) = ([0, 0, 0, 3], [2, 2, 0, 3]);
        let holds = |reads: &[_], last: &[_]| check(&stalled_append(reads, last)).is_ok();
        assert!(holds(&[(2000, without)], &with));
        assert!(!holds(&[(1000, without)], &with), "too soon");
        assert!(!holds(&[(6000, without)], &with), "after its close");
        assert!(!holds(&[(2000, with), (3000, without)], &with), "taken back");
        assert!(!holds(&[(2000, [2, 0, 0, 3])], &with), "in part");
        assert!(!holds(&[(2000, without)], &without), "lost");

        let mut alone = stalled_append(&[(2000, without)], &[2, 2]);
        alone.calls[2].op = Op::Split(FileId::ROOT);
        alone.calls[3].outcome = Some(Ok(Seen::Blocks(Vec::new())));
        assert!(check(&alone).is_ok());
        alone.calls[3].outcome = Some(Ok(Seen::Blocks(vec![0, 0])));
        assert!(check(&alone).is_err(), "its size without its bytes");
    }

    #[test]
    fn one_order_is_found_among_a_trillion() {
        assert!(check(&races(&[winners(40)])).is_ok());
    }

    #[test]
    fn a_search_that_would_widen_without_end_fails_with_no_verdict() {
        let mut changed = winners(40);
        changed[0] += 1;
        let verdict = check_within(&races(&[winners(40), changed]), 100_000);
        assert!(matches!(verdict, Err(Failure::Undecided(100_000))), "{verdict:?}");
    }

    /// Nobody reads what the first races have left. Then an append races with a write beyond the end.
    #[test]
    fn the_first_search_keeps_an_append_that_comes_before_a_write_which_leaves_a_hole() {
        let mut history = races(&[winners(12)]);
        history.calls.last_mut().unwrap().outcome = None;
        let file = FileId(FILE.0 + 1);
        let write = |at, fill| (Op::Write { file, at, blocks: 1, fill, hold: 0 }, Seen::Done);
        let create = Op::Create { at: (FileId::ROOT, 'b'), what: Making::File };
        together(&mut history, vec![(create, Seen::File(file))]);
        together(&mut history, vec![write(None, 101), write(Some(5), 102)]);
        let blocks = Seen::Blocks(vec![101, 0, 0, 0, 0, 102]);
        together(&mut history, vec![(Op::Read(file), blocks)]);
        explain(&mut Search::new(&history, &BTreeSet::new(), FIRST_WIDTH)).unwrap();
    }

    #[test]
    fn a_history_that_no_order_explains_fails_though_the_search_was_narrowed() {
        let mut changed = winners(10);
        changed[0] += 1;
        assert!(check(&races(&[changed.clone()])).is_ok());
        assert!(check(&races(&[winners(10), changed])).is_err());
    }
}
