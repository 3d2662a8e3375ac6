//! A follower's replication lag: for how long it has lacked entries that a quorum has, beyond the
//! time that the quorum took over them.
//!
//! The other follower was sent the same entries at the same time, so this is how much slower they
//! came here. When all links are full, one of two followers is still the later, and by seconds. But
//! then the commits take seconds too, and it has no lag.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_proto::Time;

use crate::message::Heartbeat;

/// Heartbeats beyond so many are not noted, which can only understate a lag of many seconds.
const MOST_NOTED: usize = 100;

#[derive(Default)]
pub struct Lag {
    term: u64,
    /// In rising order.
    awaited: VecDeque<Awaited>,
}

/// Where the leader's log has ended, and this one has yet to reach.
struct Awaited {
    index: u64,
    /// By the leader's clock, since a full link delays heartbeats unevenly.
    logged: Duration,
    /// Known once it is committed.
    due: Option<Time>,
}

impl Lag {
    /// Takes in a heartbeat, when this replica's log ends at `last`.
    pub fn note(&mut self, now: Time, heartbeat: &Heartbeat, last: u64) {
        let &Heartbeat { term, leader_has, quorum_has, sent, .. } = heartbeat;
        if std::mem::replace(&mut self.term, term) != term {
            self.awaited.clear();
        }
        let is_news = self.awaited.back().is_none_or(|it| leader_has > it.index);
        if is_news && self.awaited.len() < MOST_NOTED {
            self.awaited.push_back(Awaited { index: leader_has, logged: sent, due: None });
        }
        while self.awaited.pop_front_if(|it| it.index <= last).is_some() {}
        for it in self.awaited.iter_mut().take_while(|it| it.index <= quorum_has) {
            it.due.get_or_insert(Time(now.0.saturating_add(sent.saturating_sub(it.logged))));
        }
    }

    /// For how long the leader had had an entry that this replica lacks, when it `sent` the last heartbeat.
    pub fn undelivered(&self, sent: Duration) -> Duration {
        self.awaited.front().map_or(Duration::ZERO, |it| sent.saturating_sub(it.logged))
    }

    /// It grows between heartbeats too, since a link that is full holds those up as well.
    pub fn get(&self, now: Time, last: u64) -> Duration {
        let lacking = self.awaited.iter().filter(|it| it.index > last);
        lacking.filter_map(|it| Some(now - it.due?)).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A heartbeat each second, with what the leader, the quorum and this follower have. Returns the
    /// lag at each, and 3 s after the last.
    fn lags(logs: &[(u64, u64, u64)]) -> Vec<u64> {
        let (mut lag, mut lags) = (Lag::default(), Vec::new());
        let mut now = Time::default();
        for &(leader_has, quorum_has, ours) in logs {
            now = now + Duration::from_secs(1);
            let (term, committed, everyone_has, sent) = (1, 0, 0, now.0);
            let heartbeat = Heartbeat {
                term,
                committed,
                leader_has,
                quorum_has,
                everyone_has,
                sent,
                span: None,
            };
            lag.note(now, &heartbeat, ours);
            lags.push(lag.get(now, ours).as_secs());
        }
        lags.push(lag.get(now + Duration::from_secs(3), logs[logs.len() - 1].2).as_secs());
        lags
    }

    #[test]
    fn it_is_the_age_of_the_oldest_commit_that_the_log_lacks() {
        let logs = [(5, 5), (10, 6), (20, 9), (30, 9), (40, 20), (40, 40), (50, 40)];
        let logs = logs.map(|(theirs, ours)| (theirs, theirs, ours));
        assert_eq!(lags(&logs), [0, 0, 1, 2, 1, 0, 0, 3]);
    }

    #[test]
    fn a_follower_has_as_long_again_as_the_quorum_took() {
        let logs = [(9, 0, 0), (9, 0, 0), (9, 9, 0), (9, 9, 0), (9, 9, 0), (9, 9, 0)];
        assert_eq!(lags(&logs), [0, 0, 0, 0, 0, 1, 4]);
    }
}
