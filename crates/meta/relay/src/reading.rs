//! Tells the connection of a steady reader, which is served apart from any burst. It does no I/O.

use std::time::Duration;

use bytes::Bytes;
use shoal_proto::flow::Class;
use shoal_proto::meta::{Body, Request};
use shoal_proto::relay::{Envelope, ToRelay};
use shoal_proto::{SessionId, Time, codec};
use shoal_rpc::{GATHERING_TIME, Thread};

/// A reader has sent so many packets of lookups, over so long, and no change. The lookups that come before a
/// checkpoint's creates are over sooner, and no connection moves between threads more often.
const STEADY: (u32, Duration) = (8, Duration::from_secs(1));
/// It has stopped after so many of its mean gaps, within these bounds. Its next packet may begin a checkpoint.
const SILENT_GAPS: u32 = 8;
const SILENCE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(8));
const REMEMBERED_GAPS: u32 = 16;
/// A session with this long between its lookups loses a tenth of that to a gathering thread. It stays there down to half.
const LEISURELY_GAP: Duration = GATHERING_TIME.saturating_mul(6);

/// What a packet from a session asks for. The greatest of its requests counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Errand {
    Nothing,
    Lookups,
    Queries,
    Changes,
}

impl Errand {
    pub fn of(messages: &[(ToRelay, Bytes)]) -> Self {
        let mut errand = Self::Nothing;
        for (head, payload) in messages {
            let ToRelay::Request(Envelope { is_create, flow, .. }) = head else { continue };
            if *is_create || flow.class == Class::Bulk {
                return Self::Changes;
            }
            errand = errand.max(match codec::decode(payload) {
                Ok(Request { body: Body::Query(query), .. }) if query.is_lookup() => Self::Lookups,
                Ok(Request { body: Body::Query(_), .. }) => Self::Queries,
                _ => return Self::Changes,
            });
        }
        errand
    }
}

/// A connection's run of lookups.
#[derive(Default)]
pub struct Reading {
    packets: u32,
    first: Time,
    last: Time,
    /// A moving average.
    gap: Duration,
    is_leisurely: bool,
}

impl Reading {
    /// The session is taken to ask as much of each of the `servers`.
    pub fn note(&mut self, now: Time, errand: Errand, servers: u32) {
        if errand == Errand::Changes || now >= self.end() {
            *self = Self { first: now, last: now, ..Self::default() };
        }
        if errand == Errand::Lookups {
            let weight = self.packets.clamp(1, REMEMBERED_GAPS);
            self.gap = (self.gap * (weight - 1) + (now - self.last)) / weight;
            (self.packets, self.last) = (self.packets.saturating_add(1), now);
            let least = if self.is_leisurely { LEISURELY_GAP / 2 } else { LEISURELY_GAP };
            self.is_leisurely = self.gap >= least * servers;
        }
    }

    /// Where the connection is to be served, if it is a steady reader's.
    pub fn thread(&self, now: Time, session: SessionId) -> Option<Thread> {
        let is_steady =
            self.packets >= STEADY.0 && self.last - self.first >= STEADY.1 && now < self.end();
        is_steady
            .then(|| if self.is_leisurely { Thread::Gathering } else { Thread::Express }(session.0))
    }

    /// When it is over, unless another lookup comes.
    pub fn end(&self) -> Time {
        let usual = if self.packets < STEADY.0 { SILENCE.1 } else { self.gap * SILENT_GAPS };
        self.last + usual.clamp(SILENCE.0, SILENCE.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SERVERS: u32 = 32;

    fn look_up(reading: &mut Reading, count: u64, gap_ms: u64) {
        for _ in 0..count {
            reading.note(reading.last + Duration::from_millis(gap_ms), Errand::Lookups, SERVERS);
        }
    }

    fn thread_after(reading: &Reading, millis: u64) -> Option<Thread> {
        reading.thread(reading.last + Duration::from_millis(millis), SessionId(0))
    }

    #[test]
    fn a_reader_is_steady_until_a_change_or_a_silence_that_is_long_for_it() {
        let (mut quick, mut slow) = Default::default();
        look_up(&mut quick, 42, 20);
        assert_eq!(thread_after(&quick, 0), None);
        look_up(&mut quick, 42, 20);
        assert_eq!([900, 1100].map(|it| thread_after(&quick, it).is_some()), [true, false]);
        look_up(&mut slow, 11, 400);
        assert_eq!([3000, 3400].map(|it| thread_after(&slow, it).is_some()), [true, false]);
        for (errand, is_steady) in [(Errand::Queries, true), (Errand::Changes, false)] {
            slow.note(slow.last, errand, SERVERS);
            assert_eq!(thread_after(&slow, 0).is_some(), is_steady);
        }
    }

    #[test]
    fn a_reader_that_only_waits_for_its_answers_is_not_kept_waiting_for_others() {
        let mut reading = Reading::default();
        look_up(&mut reading, 1000, 400);
        assert_eq!(thread_after(&reading, 0), Some(Thread::Gathering(0)));
        look_up(&mut reading, 32, (GATHERING_TIME * SERVERS).as_millis() as u64);
        assert_eq!(thread_after(&reading, 0), Some(Thread::Express(0)));
    }
}
