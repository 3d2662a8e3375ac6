//! Lets a checkpoint's file data into the network a little at a time, and after its creates.
//!
//! Nothing overtakes in a socket or a switch. Twenty thousand clients that all send their data at
//! once fill every queue on the way, and each small request then waits behind it. So in a storm a
//! client only *offers* its data, which waits in the client until the relay invites it.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_proto::{HashMap, SessionId, Time};

/// Enough to keep the disks busy, and little more. A dead shard or client does not fill it for long.
const NARROW: Size = Size { bytes: 8 << 20, lifetime: Duration::from_millis(250) };
/// Well within what a relay will hold, since what it refuses has to cross the network again.
const WIDE: Size = Size { bytes: 64 << 20, lifetime: Duration::from_secs(5) };
/// No storm shuts the gate on anyone for longer.
const LONGEST_YIELD: Duration = Duration::from_secs(1);
/// Nor does the narrow window. On a starved server it is what limits the flow.
const LONGEST_NARROW: Duration = Duration::from_millis(1500);
/// A client that is not let in line sends when it tires of waiting.
const MOST_OFFERS: usize = 1 << 16;

struct Offer {
    session: SessionId,
    bytes: usize,
    since: Time,
}

pub struct Gate {
    line: VecDeque<Offer>,
    narrow: Window,
    wide: Window,
}

impl Gate {
    pub fn new() -> Self {
        Self { line: VecDeque::new(), narrow: Window::new(NARROW), wide: Window::new(WIDE) }
    }

    pub fn has_line(&self) -> bool {
        !self.line.is_empty()
    }

    pub fn offer(&mut self, now: Time, session: SessionId, bytes: usize) {
        // Some of its last may have gone straight to the leaders, and been answered unseen.
        self.wide.answered(session, usize::MAX);
        if self.line.len() < MOST_OFFERS {
            self.line.push_back(Offer { session, bytes: bytes.min(NARROW.bytes), since: now });
        }
    }

    pub fn answered(&mut self, session: SessionId, bytes: usize) {
        self.narrow.answered(session, bytes);
        self.wide.answered(session, bytes);
    }

    pub fn next_to_invite(&mut self, now: Time, is_stormy: bool) -> Option<SessionId> {
        let patience = match (self.wide.has_room(now), self.narrow.has_room(now), is_stormy) {
            (false, ..) => return None,
            (true, false, _) => LONGEST_NARROW,
            (true, true, true) => LONGEST_YIELD,
            (true, true, false) => Duration::ZERO,
        };
        let offer = self.line.pop_front_if(|offer| now - offer.since >= patience)?;
        self.narrow.invite(now, &offer);
        self.wide.invite(now, &offer);
        Some(offer.session)
    }
}

/// How much may be invited and not yet answered, and for how long an invitation counts.
struct Size {
    bytes: usize,
    lifetime: Duration,
}

struct Window {
    size: Size,
    /// What is unanswered of each session's invitation.
    invited: HashMap<SessionId, usize>,
    /// The sum of `invited`.
    bytes: usize,
    expiries: VecDeque<(Time, SessionId)>,
}

impl Window {
    fn new(size: Size) -> Self {
        Self { size, invited: HashMap::default(), bytes: 0, expiries: VecDeque::new() }
    }

    fn has_room(&mut self, now: Time) -> bool {
        while let Some((_, session)) = self.expiries.pop_front_if(|(expiry, _)| *expiry <= now) {
            self.bytes -= self.invited.remove(&session).unwrap_or(0);
        }
        self.bytes < self.size.bytes
    }

    fn invite(&mut self, now: Time, offer: &Offer) {
        *self.invited.entry(offer.session).or_default() += offer.bytes;
        self.bytes += offer.bytes;
        self.expiries.push_back((now + self.size.lifetime, offer.session));
    }

    fn answered(&mut self, session: SessionId, bytes: usize) {
        if let Some(unanswered) = self.invited.get_mut(&session) {
            let bytes = bytes.min(*unanswered);
            *unanswered -= bytes;
            self.bytes -= bytes;
        }
    }
}
