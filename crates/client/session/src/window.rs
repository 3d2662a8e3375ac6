//! A congestion window for a job's lookups at one shard.
//!
//! Programs may ask for more than a shard can answer, for as long as they like. The excess then waits here, in order,
//! and costs no server anything. At the shard it would be refused and repeated until little else got through.
//! Waiting lookups leave in batches, so a shard that is behind gets fewer packets for each.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use shoal_proto::flow::JobId;
use shoal_proto::timeouts::{RETRY_PERIOD, scale};
use shoal_proto::{RequestSeq, ShardId, Time};

/// The least keeps a shard busy, and the most is all that a relay holds of a session's.
const SIZES: RangeInclusive<usize> = 8..=4096;
const FIRST_SIZE: usize = 64;
/// An answer that takes this long halves the window. A quicker one widens it by one.
const SLOW: Duration = Duration::from_millis(250);
/// When all is silent for twice the last answer's time, within these bounds, one more lookup goes.
/// Those under way may only be waiting for a stuck client.
const PROBE_AFTER: RangeInclusive<Duration> = Duration::from_millis(50)..=scale(RETRY_PERIOD, 1, 2);

pub type Key = (ShardId, JobId);

pub struct Window<Lookup> {
    size: usize,
    /// In order. One that a later one has overtaken waits for something other than its turn, and is left out.
    queued_at_shard: VecDeque<RequestSeq>,
    refused: Vec<RequestSeq>,
    waiting: VecDeque<(Time, Lookup)>,
    last_answer: Time,
    probe: (Time, Duration),
}

impl<Lookup> Window<Lookup> {
    pub fn new(now: Time) -> Self {
        let (queued_at_shard, refused, waiting) = Default::default();
        let probe = (now, *PROBE_AFTER.start());
        Self { size: FIRST_SIZE, queued_at_shard, refused, waiting, last_answer: now, probe }
    }

    pub fn is_empty(&self) -> bool {
        self.under_way() == 0 && self.waiting.is_empty()
    }

    /// Gives the lookup back if it may go at once.
    pub fn offer(&mut self, now: Time, lookup: Lookup) -> Option<Lookup> {
        if self.waiting.is_empty() && self.under_way() < self.size {
            return Some(lookup);
        }
        self.waiting.push_back((now, lookup));
        None
    }

    pub fn note_sent(&mut self, now: Time, seq: RequestSeq) {
        self.queued_at_shard.push_back(seq);
        self.probe.0 = now;
    }

    pub fn note_refusal(&mut self, seq: RequestSeq) {
        self.note_end(seq);
        self.refused.push(seq);
    }

    pub fn note_answer(&mut self, now: Time, seq: RequestSeq, took: Duration) {
        let size = if took < SLOW { self.size + 1 } else { self.size / 2 };
        self.size = size.clamp(*SIZES.start(), *SIZES.end());
        while self.queued_at_shard.pop_front_if(|it| *it <= seq).is_some() {}
        self.last_answer = now;
        self.probe = (now, (2 * took).clamp(*PROBE_AFTER.start(), *PROBE_AFTER.end()));
    }

    pub fn note_end(&mut self, seq: RequestSeq) {
        if let Ok(place) = self.queued_at_shard.binary_search(&seq) {
            self.queued_at_shard.remove(place);
        }
        self.refused.retain(|it| *it != seq);
    }

    /// When [`Self::room`] will have one more, unless an answer comes.
    pub fn probe_due(&self) -> Option<Time> {
        (!self.waiting.is_empty()).then(|| self.probe.0 + self.probe.1)
    }

    /// How many of those that wait may go now.
    pub fn room(&mut self, now: Time) -> usize {
        if self.under_way() <= self.size / 2 {
            return self.size - self.under_way();
        }
        let is_probing = self.probe_due().is_some_and(|due| due <= now);
        if is_probing {
            self.probe = (now, (2 * self.probe.1).min(*PROBE_AFTER.end()));
        }
        is_probing.into()
    }

    /// The oldest that waits, and since when it has done so without any answer from the shard.
    pub fn pop(&mut self) -> Option<(Time, Lookup)> {
        self.waiting.pop_front().map(|(since, lookup)| (since.max(self.last_answer), lookup))
    }

    fn under_way(&self) -> usize {
        self.queued_at_shard.len() + self.refused.len()
    }
}
