//! Has a crowd of sessions take turns at the object servers.
//!
//! TCP slows each connection down, but has no way to make them fewer. With thousands on one link,
//! each is left less than a packet a second: they fall silent, are made anew, and send everything
//! again, and heartbeats are lost among them. So sessions that know of a crowd ask for a *pass*
//! before they move objects. There are few passes at first, and more for as long as they come back
//! promptly, so that a network with room for everyone soon has everyone on it.

use std::time::Duration;

use hashlink::LinkedHashSet;
use shoal_proto::{HashMap, SessionId, Time};

const FEWEST: usize = 8;
/// A pass that is out for longer than this has mostly stood in queues.
const PROMPT: Duration = Duration::from_secs(1);
/// A session that has stopped keeps the others waiting no longer.
const LONGEST: Duration = Duration::from_secs(10);

pub struct Passes {
    line: LinkedHashSet<SessionId>,
    /// Who has had one since when.
    out: HashMap<SessionId, Time>,
    limit: usize,
}

impl Passes {
    pub fn new() -> Self {
        Self { line: LinkedHashSet::new(), out: HashMap::default(), limit: FEWEST }
    }

    pub fn has_line(&self) -> bool {
        !self.line.is_empty()
    }

    /// Asking again costs no place in the line. One who has missed the answer gets it again.
    pub fn ask(&mut self, session: SessionId) {
        self.line.replace(session);
        if self.out.remove(&session).is_some() {
            self.line.to_front(&session);
        }
    }

    pub fn take_back(&mut self, now: Time, session: SessionId) {
        let Some(since) = self.out.remove(&session) else { return };
        // It grows only while it is what holds sessions back.
        let is_too_few = now - since < PROMPT && self.has_line();
        self.limit = if is_too_few { self.limit + 1 } else { FEWEST.max(self.limit - 1) };
    }

    pub fn next_to_admit(&mut self, now: Time) -> Option<SessionId> {
        if self.out.len() >= self.limit {
            return None;
        }
        let session = self.line.pop_front()?;
        self.out.insert(session, now);
        Some(session)
    }

    pub fn expire(&mut self, now: Time, is_connected: impl Fn(SessionId) -> bool) {
        self.line.retain(|session| is_connected(*session));
        self.out.retain(|session, since| now - *since < LONGEST && is_connected(*session));
    }
}
