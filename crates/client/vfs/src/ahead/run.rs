//! A thread's equal steps through some order of names.

use shoal_proto::Name;

use crate::allowance::Allowance;

/// Files that are picked at random hardly ever make so many equal steps.
const STEADY_STEPS: i64 = 3;
/// How many names are asked for ahead. Half of that makes a batch.
const WIDEST_WINDOW: i64 = 32;

#[derive(Default)]
pub struct Run {
    step: i64,
    length: i64,
    /// How many of the following names have been asked for.
    guessed: i64,
}

impl Run {
    /// Returns whether the step has led to a name that was guessed.
    pub fn go_by(&mut self, step: Option<i64>) -> bool {
        if step != Some(self.step) {
            *self = Self { step: step.unwrap_or_default(), length: 0, guessed: 0 };
        }
        let was_guessed = self.guessed > 0;
        self.length += i64::from(self.step != 0);
        self.guessed -= i64::from(was_guessed);
        was_guessed
    }

    pub fn forget_guesses(&mut self) {
        self.guessed = 0;
    }

    pub fn is_steady(&self) -> bool {
        self.length >= STEADY_STEPS
    }

    /// The next batch, if one is due and allowed. `name` is given the distance from the present one.
    pub fn guess(
        &mut self,
        allowance: &Allowance,
        name: impl Fn(i64) -> Option<Name>,
    ) -> Vec<Name> {
        let window = WIDEST_WINDOW.min(2 * self.length);
        if !self.is_steady() || self.guessed > window / 2 {
            return Vec::new();
        }
        let names =
            Vec::from_iter((self.guessed + 1..=window).map_while(|nth| name(nth * self.step)));
        if !allowance.spend(names.len()) {
            return Vec::new();
        }
        self.guessed = window;
        names
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sizes of the batches for a thread that takes these steps. Its guesses serve it if they `are_right`.
    fn batches(steps: impl Iterator<Item = i64>, are_right: bool) -> Vec<usize> {
        let (mut run, allowance) = (Run::default(), Allowance::default());
        let batch = |step| {
            allowance.note_lookup(run.go_by(Some(step)) && are_right);
            run.guess(&allowance, |_| Name::new("next").ok()).len()
        };
        steps.map(batch).filter(|names| *names > 0).collect()
    }

    #[test]
    fn a_steady_thread_gets_growing_batches_and_an_unsteady_one_none() {
        let steady = batches(std::iter::repeat_n(-16, 10_000), true);
        assert_eq!(steady[..7], [6, 6, 9, 12, 16, 16, 16]);
        assert!(steady.iter().sum::<usize>() >= 10_000);
        assert_eq!(batches([1, 1, 2, 2].into_iter().cycle().take(10_000), true), []);
    }

    #[test]
    fn guesses_that_do_not_serve_add_a_sixteenth_to_the_lookups() {
        let wasted = |steps: &[i64]| -> usize {
            batches(steps.iter().copied().cycle().take(160_000), false).iter().sum()
        };
        assert!(wasted(&[1]) <= 1024 + 10_000 && wasted(&[1, 1, 1, 77]) <= 1024 + 10_000);
    }
}
