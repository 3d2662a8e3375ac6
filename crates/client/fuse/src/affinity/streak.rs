//! Tells from the order of requests whether the mount has a lone caller. Nothing here waits or sends.

/// A thread that makes fewer requests in a row is taking turns with others. Longer runs are programs that follow
/// one another, as in a script.
const SHORTEST_RUN: u32 = 4;
/// After how many requests without such turns a visit begins.
const FIRST_THRESHOLD: u32 = 8;
const HIGHEST_THRESHOLD: u32 = 1024;
/// A visit that serves fewer requests has hardly paid for its start and its end.
pub const WORTHWHILE_VISIT: u64 = 64;

pub struct Streak {
    caller: u32,
    /// How many requests in a row `caller` has made.
    run: u32,
    /// How many requests have come since callers last took turns, or the last visit ended.
    calm: u32,
    threshold: u32,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Callers {
    One,
    Undecided,
    Several,
}

impl Default for Streak {
    fn default() -> Self {
        Self { caller: 0, run: SHORTEST_RUN, calm: 0, threshold: FIRST_THRESHOLD }
    }
}

impl Streak {
    /// Thread 0 stands for any number of threads.
    pub fn note_request(&mut self, caller: u32) -> Callers {
        let is_another = std::mem::replace(&mut self.caller, caller) != caller;
        if caller == 0 || is_another && std::mem::take(&mut self.run) < SHORTEST_RUN {
            self.calm = 0;
            return Callers::Several;
        }
        (self.run, self.calm) = (self.run.saturating_add(1), self.calm.saturating_add(1));
        match self.run >= SHORTEST_RUN && self.calm >= self.threshold {
            true => Callers::One,
            false => Callers::Undecided,
        }
    }

    pub fn note_visit(&mut self, requests: u64) {
        self.calm = 0;
        self.threshold = match requests < WORTHWHILE_VISIT {
            true => HIGHEST_THRESHOLD.min(2 * self.threshold),
            false => FIRST_THRESHOLD,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn requests_until_alone(streak: &mut Streak, caller: u32) -> u32 {
        (1..).find(|_| streak.note_request(caller) == Callers::One).unwrap()
    }

    #[test]
    fn programs_in_a_row_are_each_alone_and_threads_that_take_turns_are_not() {
        let mut streak = Streak::default();
        assert_eq!([17, 18, 19].map(|it| requests_until_alone(&mut streak, it)), [8, 4, 4]);
        assert_eq!(
            [20, 19].map(|it| streak.note_request(it)),
            [Callers::Undecided, Callers::Several]
        );
        assert!((0..100).all(|_| streak.note_request(0) == Callers::Several));
    }

    #[test]
    fn visits_that_do_not_pay_become_rare_until_one_does() {
        let mut streak = Streak::default();
        let wait_after = |requests| {
            streak.note_visit(requests);
            requests_until_alone(&mut streak, 17)
        };
        assert_eq!([3, 3, 3, 1000].map(wait_after), [16, 32, 64, 8]);
    }
}
