//! How a shard stores its fences.
//!
//! They are runs of session ids, with a gap wherever sessions still live. From level 4 on each run has a
//! row, so that a session's end writes the same few however many others there are, and two runs become
//! one when the gap between them closes. Until then they are all in one row.

use std::ops::Range;

use rangemap::RangeSet;
use shoal_proto::map::Fences;
use shoal_state_machine::{Read, Store};

use crate::tables::{ENDED, FENCES, SETTLED, Table};

type Runs = Table<u64, Range<u64>>;

pub fn load(store: &dyn Read) -> Fences {
    let mut fences = FENCES.get(store, &()).unwrap_or_default();
    fences.ended.extend(ENDED.all(store, &()));
    fences.settled.extend(SETTLED.all(store, &()));
    fences
}

/// A fence is for good, whatever a later list leaves out.
pub fn add_in_one_row(store: &mut dyn Store, fences: &mut Fences, news: &Fences) {
    fences.version = fences.version.max(news.version);
    fences.ended.extend(news.ended.iter().cloned());
    fences.settled.extend(news.settled.iter().cloned());
    FENCES.put(store, &(), fences);
}

/// As [`add_in_one_row`], which keeps only the version from now on.
pub fn add_in_runs(store: &mut dyn Store, fences: &mut Fences, news: &Fences) {
    if FENCES.get(store, &()).is_some_and(|row| !row.ended.is_empty() || !row.settled.is_empty()) {
        rewrite(store, &ENDED, &fences.ended);
        rewrite(store, &SETTLED, &fences.settled);
    }
    news.ended.iter().for_each(|run| add(store, &ENDED, &mut fences.ended, run));
    news.settled.iter().for_each(|run| add(store, &SETTLED, &mut fences.settled, run));
    fences.version = fences.version.max(news.version);
    FENCES.put(store, &(), &Fences { version: fences.version, ..Fences::default() });
}

fn add(store: &mut dyn Store, table: &Runs, runs: &mut RangeSet<u64>, new: &Range<u64>) {
    for touched in runs.overlapping(new.start.saturating_sub(1)..new.end.saturating_add(1)) {
        table.delete(store, &touched.start);
    }
    runs.insert(new.clone());
    let merged = runs.get(&new.start).expect("it was just inserted");
    table.put(store, &merged.start, merged);
}

fn rewrite(store: &mut dyn Store, table: &Runs, runs: &RangeSet<u64>) {
    table.all(store, &()).iter().for_each(|old| table.delete(store, &old.start));
    runs.iter().for_each(|run| table.put(store, &run.start, run));
}

#[cfg(test)]
mod tests {
    use shoal_state_machine::MemoryStore;

    use super::*;

    #[test]
    fn the_store_has_what_memory_has_in_either_form_and_a_row_for_each_run() {
        let (mut store, mut fences) = (MemoryStore::default(), Fences::default());
        let mut random = fastrand::Rng::with_seed(1);
        for version in 1..500 {
            let mut run = || random.u64(..600);
            let [ended, settled] = [run(), run()].map(|at| std::iter::once(at..at + 2).collect());
            let news = Fences { version, ended, settled, settled_version: 0 };
            if version % 50 < 5 {
                add_in_one_row(&mut store, &mut fences, &news);
            } else {
                add_in_runs(&mut store, &mut fences, &news);
                assert_eq!(ENDED.all(&store, &()), Vec::from_iter(fences.ended.clone()));
                assert_eq!(SETTLED.all(&store, &()), Vec::from_iter(fences.settled.clone()));
            }
            assert_eq!(load(&store), fences);
        }
    }
}
