//! How long the leases that a leader grants its clients may last.
//!
//! Invariant: a client's lease ends within the *span* of a heartbeat that a majority has echoed. Each
//! member remembers when the last span that it has heard ends, and says so with its vote. So a new leader
//! knows when all earlier leases are over.
//!
//! The span is usually the leader's own lease, so those are over by the election. A leader whose echoes
//! have lately been late stretches it. Its clients then keep useful leases, and its followers wait longer.

use std::time::Duration;

use shoal_proto::Time;
use shoal_proto::timeouts::{self, LEASE_WITH_DRIFT};

use super::timing::{LEASE, STRAIN, STRAIN_MEMORY};

/// It leaves a whole lease whenever the leader is confirmed. A heartbeat that names no span has this one.
const FULL_SPAN: Duration = LEASE.saturating_add(timeouts::LEASE);

pub struct Leases {
    /// The machine's word that its clients and all members know of spans.
    pub may_be_short: bool,
    /// As the last heartbeat named it.
    span: Option<Duration>,
    /// No lease that rests on this replica, or on one that has voted for it, lasts beyond this.
    end: Time,
    /// For a leader: when its predecessors' leases are over.
    inherited_until: Time,
    /// The longest that a leader has lately gone unconfirmed, and when.
    worst: (Duration, Time),
}

impl Leases {
    pub fn new(now: Time) -> Self {
        let (span, end, inherited_until, worst) = Default::default();
        let mut leases = Self { may_be_short: false, span, end, inherited_until, worst };
        leases.assume_the_worst(now);
        leases
    }

    /// For a replica that may have forgotten a heartbeat, or have skipped entries that tell of leases.
    pub fn assume_the_worst(&mut self, now: Time) {
        self.extend(now, FULL_SPAN);
    }

    pub fn hear_heartbeat(&mut self, now: Time, span: Option<Duration>) {
        self.span = span;
        self.extend(now, or_full(span));
    }

    /// How long after hearing its leader a follower takes leases to last.
    pub fn patience(&self) -> Duration {
        with_drift(or_full(self.span))
    }

    /// What a vote says. Only a group that has had spans knows the field.
    pub fn left(&self, now: Time) -> Option<Duration> {
        self.span.map(|_| self.end - now)
    }

    pub fn hear_vote(&mut self, now: Time, left: Option<Duration>) {
        self.extend(now, or_full(left));
    }

    /// No leader grants anything unless it is confirmed, so the vacancy bounds leases too.
    pub fn take_office(&mut self, vacant_since: Time) {
        self.inherited_until = self.end.min(vacant_since + LEASE_WITH_DRIFT);
    }

    pub fn inherited_until(&self) -> Time {
        self.inherited_until
    }

    /// The span for a heartbeat, from a leader whose last that a majority has echoed is of this `age`.
    /// It covers the inherited leases and its `earlier` spans too, since the members that heard of those may
    /// be removed before the next election.
    pub fn next_span(&mut self, now: Time, age: Duration, earlier: Time) -> Option<Duration> {
        if age >= self.worst.0 || now >= self.worst.1 + STRAIN_MEMORY {
            self.worst = (age, now);
        }
        let stretched = LEASE + 2 * self.worst.0.saturating_sub(STRAIN);
        let owed = self.inherited_until.max(earlier) - now;
        let span = self.may_be_short.then(|| stretched.max(owed).min(FULL_SPAN));
        self.hear_heartbeat(now, span);
        span
    }

    fn extend(&mut self, now: Time, span: Duration) {
        self.end = self.end.max(now + with_drift(span));
    }
}

pub fn or_full(span: Option<Duration>) -> Duration {
    span.map_or(FULL_SPAN, |span| span.min(2 * FULL_SPAN))
}

/// It outlasts `span` even if that is counted on a clock that is 5% slow, and this on one that is 5% fast.
fn with_drift(span: Duration) -> Duration {
    span * 9 / 8
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::timing::PROMISE;

    fn at(millis: u64) -> Time {
        Time(Duration::from_millis(millis))
    }

    fn spans(ages: &[(u64, u64)]) -> Vec<u128> {
        let mut leases = Leases { may_be_short: true, ..Leases::new(at(0)) };
        let span =
            |&(now, age): &_| leases.next_span(at(now), at(age).0, at(0)).unwrap().as_millis();
        ages.iter().map(span).collect()
    }

    #[test]
    fn late_echoes_stretch_the_span_for_a_while() {
        let ages = [(0, 100), (100, 300), (200, 500), (10_100, 100), (10_200, 100), (10_300, 5000)];
        assert_eq!(spans(&ages), [800, 800, 1200, 1200, 800, 1800]);
    }

    #[test]
    fn a_span_ends_no_sooner_than_the_ones_before_it() {
        let mut leases = Leases { may_be_short: true, ..Leases::new(at(0)) };
        let span = |now| leases.next_span(at(now), at(100).0, at(1800)).unwrap().as_millis();
        assert_eq!([100, 900, 1100].map(span), [1700, 900, 800]);
    }

    #[test]
    fn short_leases_are_over_when_the_promise_is_unless_a_voter_knows_of_longer_ones() {
        let inherited = |vote| {
            let (mut leases, free) = (Leases::new(at(0)), at(5000) + PROMISE);
            leases.hear_heartbeat(at(5000), Some(LEASE));
            leases.hear_vote(free, vote);
            leases.take_office(free);
            (leases.inherited_until() - free).as_millis()
        };
        assert_eq!([Some(at(0).0), Some(at(400).0), None].map(inherited), [0, 450, 1100]);
    }
}
