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
/// The kernel makes a mount's creates one at a time, so they trail the bursts. They keep the storm
/// going, but only for this long, since any steady writer looks the same.
const LONGEST_TAIL: Duration = Duration::from_millis(500);
/// There is a *crowd* while so many sessions have made files in this tick or the last. They need no
/// bursts and no slow answers for that: the first few's data could slow the rest to a trickle.
const CREATORS: usize = 32;

#[derive(Default)]
pub struct Storm {
    /// How many such bursts await answers, and how many answers.
    bursts: usize,
    requests: usize,
    last_headway: Time,
    last_seen_in_bursts: Time,
    until: Time,
    creators: HashSet<SessionId>,
    creators_before: usize,
}

impl Storm {
    pub fn is_on(&self, now: Time) -> bool {
        self.rages(now) || now < self.until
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

    pub fn note_create(&mut self, session: SessionId) {
        if self.creators.len() < CREATORS {
            self.creators.insert(session);
        }
    }

    pub fn tick(&mut self) {
        self.creators_before = self.creators.drain().count();
    }

    /// To be called before a departure.
    pub fn pass_time(&mut self, now: Time) {
        if self.rages(now) {
            (self.last_seen_in_bursts, self.until) = (now, now + LULL);
        }
    }

    /// A create that came by itself has been answered.
    pub fn note_straggler(&mut self, now: Time) {
        if now < self.until {
            self.until = (now + LULL).min(self.last_seen_in_bursts + LONGEST_TAIL);
        }
    }
}
