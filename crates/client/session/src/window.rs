//! A congestion window for a job's lookups at one shard.
//!
//! Programs may ask for more than a shard can answer, for as long as they like. The excess then waits here, in order,
//! and costs no server anything. At the shard it would be refused and repeated until little else got through.
//! Waiting lookups leave in batches, so a shard that is behind gets fewer packets for each.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use shoal_proto::flow::JobId;
use shoal_proto::timeouts::{RETRY_PERIOD, scale};
use shoal_proto::{RequestSeq, ShardId, Time};

/// The least keeps a shard busy, and the most is all that a relay holds of a session's.
const SIZES: RangeInclusive<usize> = 8..=4096;
const FIRST_SIZE: usize = 64;
/// A refusal halves the window, as does an answer that takes this long. A quicker answer widens it by one.
const SLOW: Duration = Duration::from_millis(250);
/// When all is silent for twice the last answer's time, within these bounds, one more lookup goes.
/// Those under way may only be waiting for a stuck client.
const PROBE_AFTER: RangeInclusive<Duration> = Duration::from_millis(50)..=scale(RETRY_PERIOD, 1, 2);

pub type Key = (ShardId, JobId);

pub struct Window<Lookup> {
    size: usize,
    /// In the order of sending. One that a later one has overtaken waits for something other than its turn, and is left out.
    under_way: VecDeque<RequestSeq>,
    /// These go before any that wait, but not before the pause is over.
    refused: BTreeSet<RequestSeq>,
    paused_until: Time,
    waiting: VecDeque<(Time, Lookup)>,
    last_answer: Time,
    /// When the silence began, and how long it may last.
    probe: (Time, Duration),
}

pub enum Next<Lookup> {
    Refused(RequestSeq),
    /// With the time since which it has waited without any answer from the shard.
    New(Time, Lookup),
}

impl<Lookup> Window<Lookup> {
    pub fn new(now: Time) -> Self {
        let (under_way, refused, waiting) = Default::default();
        let (size, probe) = (FIRST_SIZE, (now, *PROBE_AFTER.start()));
        Self { size, under_way, refused, paused_until: now, waiting, last_answer: now, probe }
    }

    pub fn is_empty(&self) -> bool {
        self.under_way.is_empty() && !self.holds_back()
    }

    /// Gives the lookup back if it may go at once.
    pub fn offer(&mut self, now: Time, lookup: Lookup) -> Option<Lookup> {
        if !self.holds_back() && self.under_way.len() < self.size {
            return Some(lookup);
        }
        self.waiting.push_back((now, lookup));
        None
    }

    pub fn note_sent(&mut self, now: Time, seq: RequestSeq) {
        self.under_way.push_back(seq);
        self.probe.0 = now;
    }

    pub fn note_refusal(&mut self, seq: RequestSeq, pause_until: Time) {
        self.note_end(seq);
        self.refused.insert(seq);
        self.paused_until = self.paused_until.max(pause_until);
        self.resize(self.size / 2);
    }

    pub fn note_answer(&mut self, now: Time, seq: RequestSeq, took: Duration) {
        self.resize(if took < SLOW { self.size + 1 } else { self.size / 2 });
        self.under_way.drain(..self.place_of(seq).unwrap_or(0));
        self.last_answer = now;
        self.probe = (now, (2 * took).clamp(*PROBE_AFTER.start(), *PROBE_AFTER.end()));
    }

    pub fn note_end(&mut self, seq: RequestSeq) {
        self.place_of(seq).and_then(|place| self.under_way.remove(place));
        self.refused.remove(&seq);
    }

    /// When there will be room for one that is held back, unless an answer comes sooner.
    pub fn due(&self) -> Option<Time> {
        let probe = (!self.is_half_empty()).then(|| self.probe.0 + self.probe.1);
        self.holds_back().then(|| self.paused_until.max(probe.unwrap_or_default()))
    }

    /// How many of those that are held back may go now.
    pub fn room(&mut self, now: Time) -> usize {
        if self.due().is_none_or(|due| now < due) {
            return 0;
        }
        if self.is_half_empty() {
            return self.size - self.under_way.len();
        }
        self.probe = (now, (2 * self.probe.1).min(*PROBE_AFTER.end()));
        1
    }

    /// The oldest that is held back.
    pub fn pop(&mut self) -> Option<Next<Lookup>> {
        let new = |(since, lookup): (Time, _)| Next::New(since.max(self.last_answer), lookup);
        self.refused.pop_first().map(Next::Refused).or_else(|| self.waiting.pop_front().map(new))
    }

    fn holds_back(&self) -> bool {
        !self.waiting.is_empty() || !self.refused.is_empty()
    }

    fn is_half_empty(&self) -> bool {
        self.under_way.len() <= self.size / 2
    }

    fn place_of(&self, seq: RequestSeq) -> Option<usize> {
        self.under_way.iter().position(|it| *it == seq)
    }

    fn resize(&mut self, size: usize) {
        self.size = size.clamp(*SIZES.start(), *SIZES.end());
    }
}
