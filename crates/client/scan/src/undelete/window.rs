//! Gathers the first names of some directories, as many as fit in memory.
//!
//! Shards give deletions in no useful order, and the latest of a name can be told only once all are read. So a
//! search reads all, keeps the least names, and leaves the rest to the next search.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use shoal_client::{Charge, ListingMemory};
use shoal_proto::undelete::Deletion;
use shoal_proto::{Errno, Kind, Name};

use super::ITEM_BYTES;

/// So many items are charged for at a time.
const STEP_ITEMS: usize = 1024;
const MOST_STEPS: usize = 128;

/// A directory's place among those that are searched, and a name in it.
pub type Key = (usize, Name);

/// Of a directory's id among all that have had its name, where the latest has 0. `None` if two of them may have
/// existed at once. No log then orders their deletions.
pub type Age = Option<usize>;

/// A deletion, with the age of its directory's id.
pub type Aged = (Age, Deletion);

/// What is known of one name.
#[derive(Default)]
pub struct History {
    /// It is on the wanted path, or a listing has shown a directory.
    pub may_be_directory: bool,
    /// A file that is no directory is left out if a later one is known.
    deletions: Vec<Aged>,
    /// Whether any of its files has not given way.
    has_kept_file: bool,
}

pub struct Window {
    memory: ListingMemory,
    pub names: BTreeMap<Key, History>,
    /// The first name that did not fit.
    pub end: Option<Key>,
    items: usize,
    most_steps: usize,
    pub charges: Vec<Charge>,
}

/// The greatest is the latest. Only deletions from before level 5, or without an age, have nothing but a clock to tell.
fn order((age, deletion): &Aged) -> impl Ord + use<> {
    let Deletion { filing, deleted_at, id, .. } = deletion;
    (Reverse(*age), age.and(*filing).map(|it| it.rank), *deleted_at, id.serial)
}

/// Whether the shards' logs tell which of the two is the later.
pub fn are_ordered(one: &Aged, other: &Aged) -> bool {
    one.1.id.dir == other.1.id.dir || one.0.and(other.0).is_some()
}

fn is_later(one: &Aged, other: &Aged) -> bool {
    match one
        .1
        .filing
        .zip(other.1.filing)
        .filter(|_| (one.0, one.1.id.dir) == (other.0, other.1.id.dir))
    {
        Some((one, other)) => one.rank > other.rank,
        None => order(one) > order(other),
    }
}

impl History {
    /// The latest first. A file that has given way counts only where an earlier one could be taken for it.
    pub fn into_deletions(mut self) -> Vec<Aged> {
        self.deletions.retain(|(_, it)| self.has_kept_file || !it.has_given_way);
        self.deletions.sort_by_key(|it| Reverse(order(it)));
        self.deletions
    }

    pub fn add(&mut self, age: Age, deletion: Deletion) {
        let is_file = |it: &Aged| it.1.entry.kind != Kind::Directory;
        let new = (age, deletion);
        self.has_kept_file |= is_file(&new) && !new.1.has_given_way;
        let is_rival = |it: &&mut Aged| is_file(it) && are_ordered(it, &new);
        match is_file(&new).then(|| self.deletions.iter_mut().find(is_rival)).flatten() {
            Some(rival) if is_later(&new, rival) => *rival = new,
            Some(_) => {}
            None => {
                // Most names have no other.
                self.deletions.reserve_exact(usize::from(self.deletions.is_empty()));
                self.deletions.push(new);
            }
        }
    }
}

impl Window {
    pub fn new(memory: &ListingMemory) -> Self {
        let (names, end, items, charges) = Default::default();
        Self { memory: memory.clone(), names, end, items, most_steps: MOST_STEPS, charges }
    }

    /// Whether no name of that directory can get in any more.
    pub fn ends_before(&self, dir: usize) -> bool {
        self.end.as_ref().is_some_and(|end| end.0 < dir)
    }

    /// Invariant: the window has all that it was told of each name before `end`, and it never gives up its first.
    pub fn note(&mut self, key: Key, tell: impl FnOnce(&mut History)) -> Result<(), Errno> {
        if self.end.as_ref().is_some_and(|end| key >= *end) {
            return Ok(());
        }
        let items = |history: &History| history.deletions.len().max(1);
        self.items -= self.names.get(&key).map_or(0, items);
        let history = self.names.entry(key).or_default();
        tell(history);
        self.items += items(history);

        while self.items > self.charges.len() * STEP_ITEMS {
            if self.names.len() == 1 {
                self.charges.push(self.memory.charge(STEP_ITEMS * ITEM_BYTES)?);
            } else if self.charges.len() < self.most_steps {
                self.grow();
            } else if let Some((key, history)) = self.names.pop_last() {
                (self.items, self.end) = (self.items - items(&history), Some(key));
            }
        }
        Ok(())
    }

    /// Once the user's memory has run out, it leaves half to the listings and the subdirectories.
    fn grow(&mut self) {
        match self.memory.charge(STEP_ITEMS * ITEM_BYTES) {
            Ok(charge) => self.charges.push(charge),
            Err(_) => {
                self.most_steps = self.charges.len().div_ceil(2);
                self.charges.truncate(self.most_steps);
            }
        }
    }
}

#[test]
fn the_latest_file_of_a_name_is_told_by_its_rank_and_not_by_a_clock() {
    use shoal_proto::undelete::{DeletionId, Filing};
    use shoal_proto::{Access, Entry, FileId, Timestamp};

    let deletion = |file, rank: Option<(u16, u64)>, seconds| Deletion {
        id: DeletionId { dir: FileId::ROOT, serial: 1 },
        name: Name::new("result").unwrap(),
        entry: Entry { file: FileId(file), kind: Kind::File },
        access: Access::new(0, 0, 0o644),
        project: 0,
        deleted_by: 0,
        deleted_at: Timestamp { seconds, nanos: 0 },
        filing: rank.map(|rank| Filing { project: 0, rank, last_id: None }),
        is_only_a_way: false,
        kept_from: None,
        has_given_way: false,
    };
    let mut history = History::default();
    history.add(Some(0), deletion(1, Some((1, 50)), 30));
    history.add(Some(0), deletion(2, Some((4, 9)), 10));
    history.add(Some(0), deletion(3, Some((4, 8)), 20));
    history.add(Some(0), deletion(4, None, 40));
    history.add(Some(1), deletion(5, Some((4, 99)), 50));
    assert_eq!(history.into_deletions(), [(Some(0), deletion(2, Some((4, 9)), 10))]);
}
