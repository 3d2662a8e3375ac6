//! Lets a checkpoint's file data into the network a little at a time, and after its creates.
//!
//! Nothing overtakes in a socket or a switch. Twenty thousand clients that all send their data at
//! once fill every queue on the way, and each small request then waits behind it. So in a storm a
//! client only *offers* its data, which waits in the client until the relay invites it.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_proto::{HashMap, SessionId, Time};

/// How much may be invited and not yet answered: enough to keep the disks busy, and little more.
const WINDOW_BYTES: usize = 8 << 20;
/// No storm shuts the gate on anyone for longer.
const LONGEST_YIELD: Duration = Duration::from_secs(1);
/// Nor does a full window. On a starved server it is the window that limits the flow.
const LONGEST_WAIT: Duration = Duration::from_millis(1500);
/// An invitation counts for this long, so that a dead shard or client does not fill the window.
const INVITATION: Duration = Duration::from_millis(250);
/// A client that is not let in line sends when it tires of waiting.
const MOST_OFFERS: usize = 1 << 16;

struct Offer {
    session: SessionId,
    bytes: usize,
    since: Time,
}

#[derive(Default)]
pub struct Gate {
    line: VecDeque<Offer>,
    /// What is unanswered of each session's invitation.
    invited: HashMap<SessionId, usize>,
    /// The sum of `invited`.
    invited_bytes: usize,
    expiries: VecDeque<(Time, SessionId)>,
}

impl Gate {
    pub fn has_line(&self) -> bool {
        !self.line.is_empty()
    }

    pub fn offer(&mut self, now: Time, session: SessionId, bytes: usize) {
        if self.line.len() < MOST_OFFERS {
            self.line.push_back(Offer { session, bytes: bytes.min(WINDOW_BYTES), since: now });
        }
    }

    pub fn answered(&mut self, session: SessionId, bytes: usize) {
        if let Some(unanswered) = self.invited.get_mut(&session) {
            let bytes = bytes.min(*unanswered);
            *unanswered -= bytes;
            self.invited_bytes -= bytes;
        }
    }

    pub fn next_to_invite(&mut self, now: Time, is_stormy: bool) -> Option<SessionId> {
        while let Some((_, session)) = self.expiries.pop_front_if(|(expiry, _)| *expiry <= now) {
            self.invited_bytes -= self.invited.remove(&session).unwrap_or(0);
        }
        let has_room = self.invited_bytes < WINDOW_BYTES;
        let patience = match (has_room, is_stormy) {
            (true, false) => Duration::ZERO,
            (true, true) => LONGEST_YIELD,
            (false, _) => LONGEST_WAIT,
        };
        let Offer { session, bytes, .. } =
            self.line.pop_front_if(|it| now - it.since >= patience)?;
        *self.invited.entry(session).or_default() += bytes;
        self.invited_bytes += bytes;
        self.expiries.push_back((now + INVITATION, session));
        Some(session)
    }
}
