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
/// When all is silent for twice the last answer's time, within these bounds, a *probe* goes: a lookup that can wait
/// for nothing but its turn. Those under way may be waiting for a stuck client, and so may the next in line.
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
    silence: (Time, Duration),
    /// It is under way too. Its own timer repeats it, also after a refusal.
    probe: Option<RequestSeq>,
}

pub enum Next<Lookup> {
    Refused(RequestSeq),
    /// With the time since which it has waited without any answer from the shard.
    New(Time, Lookup),
}

impl<Lookup> Window<Lookup> {
    pub fn new(now: Time) -> Self {
        let (under_way, refused, waiting, probe) = Default::default();
        let (size, silence) = (FIRST_SIZE, (now, *PROBE_AFTER.start()));
        let (paused_until, last_answer) = (now, now);
        Self { size, under_way, refused, paused_until, waiting, last_answer, silence, probe }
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
        self.silence.0 = now;
    }

    pub fn note_probe(&mut self, seq: RequestSeq) {
        self.under_way.push_back(*self.probe.insert(seq));
    }

    /// Returns whether the window will repeat it.
    pub fn note_refusal(&mut self, seq: RequestSeq, pause_until: Time) -> bool {
        if self.probe == Some(seq) {
            return false;
        }
        self.note_end(seq);
        self.refused.insert(seq);
        self.paused_until = self.paused_until.max(pause_until);
        self.resize(self.size / 2);
        true
    }

    pub fn note_answer(&mut self, now: Time, seq: RequestSeq, took: Duration) {
        self.last_answer = now;
        self.resize(if took < SLOW { self.size + 1 } else { self.size / 2 });
        // One that was overtaken does not tell how long the others may take.
        let Some(place) = self.place_of(seq) else { return };
        self.under_way.drain(..place);
        self.silence = (now, (2 * took).clamp(*PROBE_AFTER.start(), *PROBE_AFTER.end()));
    }

    pub fn note_end(&mut self, seq: RequestSeq) {
        self.place_of(seq).and_then(|place| self.under_way.remove(place));
        self.refused.remove(&seq);
        self.probe.take_if(|probe| *probe == seq);
    }

    /// When those that are held back may go, or a probe is to, unless an answer comes sooner.
    pub fn due(&self) -> Option<Time> {
        let due = match self.is_half_empty() {
            true => Some(self.paused_until),
            false => self.probe.is_none().then(|| self.silence.0 + self.silence.1),
        };
        due.filter(|_| self.holds_back())
    }

    pub fn wants_probe(&self, now: Time) -> bool {
        !self.is_half_empty() && self.is_due(now)
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.due().is_some_and(|due| due <= now)
    }

    /// How many of those that are held back may go now.
    pub fn room(&self, now: Time) -> usize {
        if self.is_half_empty() && self.is_due(now) { self.size - self.under_way.len() } else { 0 }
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
