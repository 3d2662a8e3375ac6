//! A follower's replication lag: for how long it has lacked entries that a quorum has.
//!
//! The other follower was sent the same entries at the same time, so this is how much slower they
//! came here. Load that slows both alike slows the commits too, and makes no lag.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_proto::Time;

/// Heartbeats beyond so many are not noted, which can only understate a lag of many seconds.
const MOST_NOTED: usize = 100;

#[derive(Default)]
pub struct Lag {
    /// Commit indexes that the log has yet to reach, in rising order, and when each was heard of.
    awaited: VecDeque<(u64, Time)>,
}

impl Lag {
    /// A heartbeat says that `committed` is, while the log ends at `last`.
    pub fn note(&mut self, now: Time, committed: u64, last: u64) {
        let is_news = self.awaited.back().is_none_or(|&(index, _)| index < committed);
        if is_news && self.awaited.len() < MOST_NOTED {
            self.awaited.push_back((committed, now));
        }
        while self.awaited.pop_front_if(|(index, _)| *index <= last).is_some() {}
    }

    /// It grows between heartbeats too, since a link that is full loses those as well.
    pub fn get(&self, now: Time, last: u64) -> Duration {
        let oldest = self.awaited.iter().find(|(index, _)| *index > last);
        oldest.map_or(Duration::ZERO, |&(_, since)| now - since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lag_is_the_age_of_the_oldest_commit_that_has_not_arrived() {
        let (mut lag, mut now) = (Lag::default(), Time::default());
        let lags = [(5, 5), (10, 6), (20, 9), (30, 9), (40, 20), (40, 40)].map(|(theirs, ours)| {
            now = now + Duration::from_secs(1);
            lag.note(now, theirs, ours);
            lag.get(now, ours).as_secs()
        });
        assert_eq!(lags, [0, 0, 1, 2, 1, 0]);

        lag.note(now, 50, 40);
        let later = now + Duration::from_secs(3);
        assert_eq!([40, 50].map(|ours| lag.get(later, ours).as_secs()), [3, 0]);
    }
}
