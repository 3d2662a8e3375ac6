//! Tells the connection of a steady reader, which is served apart from any burst. It does no I/O.

use std::time::Duration;

use bytes::Bytes;
use shoal_proto::flow::Class;
use shoal_proto::meta::{Body, Request};
use shoal_proto::relay::{Envelope, ToRelay};
use shoal_proto::{Time, codec};

/// A reader has sent so many packets of lookups, over so long, and no change. The lookups that come before a
/// checkpoint's creates are over sooner, and no connection moves between threads more often.
const STEADY: (u32, Duration) = (8, Duration::from_secs(1));
/// It has stopped after so many of its mean gaps, within these bounds. Its next packet may begin a checkpoint.
const SILENT_GAPS: u32 = 8;
const SILENCE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(8));
const REMEMBERED_GAPS: u32 = 16;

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
}

impl Reading {
    pub fn note(&mut self, now: Time, errand: Errand) {
        if errand == Errand::Changes || now >= self.end() {
            *self = Self { first: now, last: now, ..Self::default() };
        }
        if errand == Errand::Lookups {
            let weight = self.packets.clamp(1, REMEMBERED_GAPS);
            self.gap = (self.gap * (weight - 1) + (now - self.last)) / weight;
            (self.packets, self.last) = (self.packets.saturating_add(1), now);
        }
    }

    pub fn is_steady(&self, now: Time) -> bool {
        self.packets >= STEADY.0 && self.last - self.first >= STEADY.1 && now < self.end()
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

    fn look_up(reading: &mut Reading, count: u64, gap_ms: u64) {
        for _ in 0..count {
            reading.note(reading.last + Duration::from_millis(gap_ms), Errand::Lookups);
        }
    }

    fn is_steady_after(reading: &Reading, millis: u64) -> bool {
        reading.is_steady(reading.last + Duration::from_millis(millis))
    }

    #[test]
    fn a_reader_is_steady_until_a_change_or_a_silence_that_is_long_for_it() {
        let (mut quick, mut slow) = Default::default();
        look_up(&mut quick, 42, 20);
        assert!(!is_steady_after(&quick, 0));
        look_up(&mut quick, 42, 20);
        assert_eq!([900, 1100].map(|it| is_steady_after(&quick, it)), [true, false]);
        look_up(&mut slow, 11, 400);
        assert_eq!([3000, 3400].map(|it| is_steady_after(&slow, it)), [true, false]);
        for (errand, is_steady) in [(Errand::Queries, true), (Errand::Changes, false)] {
            slow.note(slow.last, errand);
            assert_eq!(is_steady_after(&slow, 0), is_steady);
        }
    }
}
