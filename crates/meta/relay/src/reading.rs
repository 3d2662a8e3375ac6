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
}

impl Reading {
    pub fn note(&mut self, now: Time, errand: Errand) {
        if errand == Errand::Changes || now >= self.end() {
            *self = Self { packets: 0, first: now, last: now };
        }
        if errand == Errand::Lookups {
            (self.packets, self.last) = (self.packets.saturating_add(1), now);
        }
    }

    pub fn is_steady(&self, now: Time) -> bool {
        self.packets >= STEADY.0 && self.last - self.first >= STEADY.1 && now < self.end()
    }

    /// When it is over, unless another lookup comes.
    pub fn end(&self) -> Time {
        let gap = (self.last - self.first).checked_div(self.packets.saturating_sub(1));
        self.last + gap.map_or(SILENCE.1, |gap| (gap * SILENT_GAPS).clamp(SILENCE.0, SILENCE.1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time(Duration::from_millis(millis))
    }

    fn after_lookups(count: u64, gap: u64) -> Reading {
        let mut reading = Reading::default();
        (0..count).for_each(|nth| reading.note(at(10_000 + nth * gap), Errand::Lookups));
        reading
    }

    #[test]
    fn a_reader_is_steady_until_a_change_or_a_silence_that_is_long_for_it() {
        assert!(!after_lookups(42, 20).is_steady(at(10_840)));
        let quick = after_lookups(101, 20);
        assert_eq!([12_900, 13_100].map(|now| quick.is_steady(at(now))), [true, false]);
        let mut slow = after_lookups(11, 400);
        assert_eq!([17_000, 17_400].map(|now| slow.is_steady(at(now))), [true, false]);
        slow.note(at(15_000), Errand::Queries);
        assert!(slow.is_steady(at(15_000)));
        slow.note(at(15_000), Errand::Changes);
        assert!(!slow.is_steady(at(15_000)));
    }
}
