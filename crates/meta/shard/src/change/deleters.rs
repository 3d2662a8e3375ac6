//! How many clients are deleting files by name, so that their unlinks can share entries of the log.
//!
//! A mount has one unlink under way in a directory, so each reaches its shard alone. An entry costs three servers
//! packets and a sync, which is several times what an unlink does.

use std::time::Duration;

use shoal_proto::{HashSet, SessionId, Time};

/// A client counts for so long after its last unlink here, or up to twice that.
const SPAN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Deleters {
    /// Those of the span that ends at `span_ends`.
    sessions: HashSet<SessionId>,
    span_ends: Time,
    in_last_span: usize,
    latest: Option<SessionId>,
}

impl Deleters {
    /// Notes an unlink, and returns how many records its entry should have. That is half of this shard's share of the
    /// deleters, so at most half of them wait at any time. One who deletes alone waits for nobody.
    pub fn company(&mut self, now: Time, session: SessionId, shards: usize) -> usize {
        if self.span_ends <= now {
            let ended = std::mem::take(&mut self.sessions).len();
            self.in_last_span = if now < self.span_ends + SPAN { ended } else { 0 };
            self.span_ends = now + SPAN;
        }
        self.sessions.insert(session);
        match self.latest.replace(session) == Some(session) {
            true => 0,
            false => self.sessions.len().max(self.in_last_span) / (2 * shards),
        }
    }
}

#[test]
fn only_one_of_a_crowd_waits_for_company_and_only_while_the_crowd_lasts() {
    let mut deleters = Deleters::default();
    let mut company = |after, session| deleters.company(Time(after), SessionId(session), 4);
    let crowd = Vec::from_iter((1..=80).map(|session| company(Duration::ZERO, session)));
    assert_eq!([crowd[0], crowd[14], crowd[15], crowd[79]], [0, 1, 2, 10]);
    assert_eq!([1, 1, 2].map(|session| company(SPAN, session)), [10, 0, 10]);
    assert_eq!(company(2 * SPAN, 3), 0);
}
