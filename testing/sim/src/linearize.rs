//! Whether the calls of a history can be put in one order that the model accepts.
//!
//! This walks the history once and keeps every explanation that still holds, placing a call only
//! when it or another returns (Lowe's just-in-time linearization). So it can name the first answer
//! that nothing explains. A call with no outcome may be placed at any later time, or never.

use std::collections::{BTreeMap, BTreeSet};

use shoal_proto::{FileId, HashMap, HashSet};

use crate::Failure;
use crate::history::{Event, History, Op, Seen};
use crate::model::{Model, Rule};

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
    foundlings: BTreeSet<FileId>,
}

pub fn check(history: &History) -> Result<(), Failure> {
    let mut search = Search {
        history,
        running: BTreeSet::new(),
        unknown: Vec::new(),
        foundlings: foundlings(history)?,
    };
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
                let next = search.place(id, &explanations);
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
            }
            _ => {}
        }
    }
    Ok(())
}

impl Search<'_> {
    /// Every way to go on from `explanations` until call `id` has taken effect.
    fn place(&self, id: usize, explanations: &[Explanation]) -> Vec<Explanation> {
        let (mut frontier, mut seen, mut done) =
            (explanations.to_vec(), HashSet::default(), Vec::new());
        while let Some(mut explanation) = frontier.pop() {
            let mut changes = Vec::new();
            for other in &self.running - &explanation.placed {
                let call = &self.history.calls[other];
                let rule = explanation.model.rule(&call.op);
                match call.outcome.as_ref().filter(|outcome| rule.allows(outcome)) {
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
        done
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
