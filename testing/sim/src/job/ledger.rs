//! How far each rank's file had come at each moment, and so what a reader may find.
//!
//! A name has one owner, who creates and deletes it once. So no search for an order is needed.

use std::collections::{BTreeMap, BTreeSet};

/// One rank in one checkpoint, and so one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub round: u32,
    pub number: usize,
}

/// A file goes through these in order. One whose call is cut short stays where it is, and that call
/// may take effect at any later time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Creating,
    Created,
    Closed,
    Unlinking,
    Unlinked,
}

/// How many stages had been reached by then, by all files together.
pub type Moment = usize;
const NEVER: Moment = Moment::MAX;

#[derive(Default)]
pub struct Ledger(BTreeMap<(Rank, Stage), Moment>);

impl Ledger {
    pub fn now(&self) -> Moment {
        self.0.len()
    }

    pub fn note(&mut self, rank: Rank, stage: Stage) {
        let earlier = self.0.insert((rank, stage), self.now() + 1);
        assert_eq!(earlier, None, "{rank:?} has been {stage:?} before");
    }

    pub fn has_reached(&self, rank: Rank, stage: Stage) -> bool {
        self.when(rank, stage) != NEVER
    }

    /// All that have begun, in order.
    pub fn ranks(&self) -> Vec<Rank> {
        self.at(Stage::Creating).collect()
    }

    pub fn closed(&self) -> u64 {
        self.at(Stage::Closed).count() as u64
    }

    /// Judges a read from `began` until now, which `found` these bytes or no file.
    pub fn judge_read(
        &self,
        rank: Rank,
        began: Moment,
        found: Option<&[u8]>,
        written: &[u8],
    ) -> Result<(), String> {
        self.find_moment(began, [(rank, found.is_some())])?;
        match found {
            Some([]) if self.when(rank, Stage::Closed) <= began => Err("closed, and empty".into()),
            Some(bytes @ [_, ..]) if bytes != written => {
                Err(format!("{} bytes, which are not those of its one write", bytes.len()))
            }
            _ => Ok(()),
        }
    }

    /// Judges a listing from `began` until now.
    pub fn judge_listing(&self, round: u32, began: Moment, shown: &[usize]) -> Result<(), String> {
        let distinct = BTreeSet::from_iter(shown.iter().map(|&number| Rank { round, number }));
        if distinct.len() < shown.len() {
            return Err("a name shows twice".into());
        }
        let others = self.at(Stage::Creating).filter(|it| it.round == round);
        let absent = others.filter(|it| !distinct.contains(it)).map(|it| (it, false));
        self.find_moment(began, distinct.iter().map(|it| (*it, true)).chain(absent))
    }

    /// Looks for one moment since `began` at which each name could be there, or not, as it was seen.
    fn find_moment(
        &self,
        began: Moment,
        sightings: impl IntoIterator<Item = (Rank, bool)>,
    ) -> Result<(), String> {
        let mut moments = Vec::from_iter(began..=self.now());
        for (rank, is_there) in sightings {
            let span = |from, until| self.when(rank, from)..self.when(rank, until);
            let possibly = span(Stage::Creating, Stage::Unlinked);
            let surely = span(Stage::Created, Stage::Unlinking);
            moments
                .retain(|it| if is_there { possibly.contains(it) } else { !surely.contains(it) });
            if moments.is_empty() {
                let seen = if is_there { "there" } else { "missing" };
                return Err(format!("{rank:?} is {seen}, which fits no moment that the rest do"));
            }
        }
        Ok(())
    }

    fn when(&self, rank: Rank, stage: Stage) -> Moment {
        self.0.get(&(rank, stage)).copied().unwrap_or(NEVER)
    }

    fn at(&self, stage: Stage) -> impl Iterator<Item = Rank> {
        self.0.keys().filter(move |(_, reached)| *reached == stage).map(|(rank, _)| *rank)
    }
}

#[cfg(test)]
mod tests {
    use super::Stage::*;
    use super::*;
    use crate::job::Habit;

    const FIRST: Rank = Rank { round: 0, number: 0 };
    const SECOND: Rank = Rank { round: 0, number: 1 };

    #[test]
    fn a_listing_shows_the_names_of_one_moment_once_each() {
        let mut ledger = Ledger::default();
        for rank in [FIRST, SECOND] {
            [Creating, Created].into_iter().for_each(|stage| ledger.note(rank, stage));
        }
        let is_right = |began, shown: &[usize]| ledger.judge_listing(0, began, shown).is_ok();
        assert!(is_right(0, &[]) && is_right(0, &[0]) && is_right(ledger.now(), &[0, 1]));
        assert!(!is_right(0, &[1]), "the second was begun after the first was made");
        assert!(!is_right(0, &[0, 0]) && !is_right(0, &[0, 2]) && !is_right(ledger.now(), &[0]));
    }

    #[test]
    fn a_file_is_whole_once_closed_and_gone_once_unlinked() {
        let (mut ledger, whole) = (Ledger::default(), Habit::PLAIN.contents(FIRST));
        let findings = [None, Some(&[][..]), Some(&whole[..]), Some(&whole[1..])];
        for (stage, are_right) in [
            (Creating, [true, true, true, false]),
            (Created, [false, true, true, false]),
            (Closed, [false, false, true, false]),
            (Unlinking, [true, false, true, false]),
            (Unlinked, [true, false, false, false]),
        ] {
            ledger.note(FIRST, stage);
            let verdicts =
                findings.map(|it| ledger.judge_read(FIRST, ledger.now(), it, &whole).is_ok());
            assert_eq!(verdicts, are_right, "{stage:?}");
        }
    }
}
