//! Whether a checkpoint's creates are under way, as far as one relay can tell.

use std::time::Duration;

use shoal_proto::{HashSet, SessionId, Time};

/// There is a *storm* while so many bursts, each of so many small requests, await answers. A few
/// busy clients make none, however hard they try.
const BURSTS: usize = 32;
pub const BURST_SIZE: usize = 8;
/// It is over once there has been no sign of it for this long.
const LULL: Duration = Duration::from_millis(50);
/// What is left of the bursts is no storm once none of it has been answered for this long. It waits
/// for a dead server, and the others may as well take data meanwhile.
const STANDSTILL: Duration = Duration::from_millis(100);
/// The last creates keep a storm going, since data would hold them up most: those of a slow server,
/// and a mount's, which the kernel makes one at a time. But only for this long, since any steady
/// writer looks the same.
const LONGEST_TAIL: Duration = Duration::from_millis(500);
/// There is a *crowd* while so many sessions have made files in this tick or the last. They need no
/// bursts and no slow answers for that: the first few's data could slow the rest to a trickle.
const CREATORS: usize = 32;
/// A crowd *gathers* until none of its creates has come or gone for [`STANDSTILL`]. One that is
/// still at it after this long is no checkpoint, and has nothing to gain by waiting.
const LONGEST_GATHERING: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Storm {
    /// How many such bursts await answers, and how many answers.
    bursts: usize,
    requests: usize,
    /// How many creates await answers, in bursts or not.
    creates: usize,
    last_headway: Time,
    tail_ends: Time,
    until: Time,
    creators: HashSet<SessionId>,
    creators_before: usize,
    last_create: Time,
    gathering_ends: Time,
}

impl Storm {
    pub fn is_on(&self, now: Time) -> bool {
        let awaits_creates = self.creates > 0 && now < self.last_headway + STANDSTILL;
        let has_tail = now < self.until || awaits_creates;
        self.rages(now) || has_tail && now < self.tail_ends
    }

    fn rages(&self, now: Time) -> bool {
        let are_remnants = self.requests < self.bursts * BURST_SIZE;
        self.bursts >= BURSTS && !(are_remnants && now >= self.last_headway + STANDSTILL)
    }

    /// A request of a burst has come.
    pub fn note_arrival(&mut self, is_first: bool) {
        self.requests += 1;
        self.bursts += usize::from(is_first);
    }

    /// One has been answered or dropped.
    pub fn note_departure(&mut self, is_last: bool) {
        self.requests -= 1;
        self.bursts -= usize::from(is_last);
    }

    /// One has been answered.
    pub fn note_headway(&mut self, now: Time) {
        self.last_headway = now;
    }

    pub fn has_crowd(&self) -> bool {
        self.creators.len().max(self.creators_before) >= CREATORS
    }

    pub fn is_gathering(&self, now: Time) -> bool {
        self.has_crowd() && now < self.gathering_ends.min(self.last_create + STANDSTILL)
    }

    pub fn note_create(&mut self, now: Time, session: SessionId) {
        (self.creates, self.last_create) = (self.creates + 1, now);
        if !self.has_crowd() {
            self.gathering_ends = now + LONGEST_GATHERING;
        }
        if self.creators.len() < CREATORS {
            self.creators.insert(session);
        }
    }

    /// A create has been answered or dropped.
    pub fn forget_create(&mut self) {
        self.creates -= 1;
    }

    pub fn tick(&mut self) {
        self.creators_before = self.creators.drain().count();
    }

    /// To be called before a departure.
    pub fn pass_time(&mut self, now: Time) {
        if self.rages(now) {
            (self.until, self.tail_ends) = (now + LULL, now + LONGEST_TAIL);
        }
    }

    /// To be called before the departure of a create that has been answered.
    pub fn note_creation(&mut self, now: Time) {
        self.last_create = now;
        if self.is_on(now) {
            (self.last_headway, self.until) = (now, now + LULL);
        }
    }
}
