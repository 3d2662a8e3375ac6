//! When a job's file data waits for its creates. It does no I/O.
//!
//! A plain mount makes one file after another, so whatever delays a create delays the mount 21 times
//! over. One rule serves it: **a job's data waits while its first files are being made one by one, at
//! a rate that keeps the servers busy.**
//!
//! So data never waits for a burst of creates, which is already ahead of it in every queue. It does not
//! wait for a few stragglers or a dead server, nor for a session that writes between its creates.

use std::time::Duration;

use shoal_proto::flow::JobId;
use shoal_proto::{HashMap, SessionId, Time};

/// Data waits while the job's sessions, on average, have a create answered at least this often.
const BUSY_PERIOD: Duration = Duration::from_millis(300);
/// It waits out a pause of this long, which is more than the gaps between one mount's creates.
const PAUSE: Duration = Duration::from_millis(75);
/// A wave lasts so long for each further session, which bounds what a job that only creates can hold
/// up. A relay's share of the largest job, 600 sessions, has twice the time that its creates should take.
const SESSION_TIME: Duration = Duration::from_millis(6);
/// After a pause this long, a job's creates are a new wave.
const LONG_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct HeadStarts(HashMap<JobId, Wave>);

/// The creates with which a job begins to write.
#[derive(Default)]
struct Wave {
    /// Those that have created, and whether each has yet to commit any data.
    sessions: HashMap<SessionId, bool>,
    last_create: Time,
    ends: Time,
    held_until: Time,
}

impl HeadStarts {
    pub fn note_create(&mut self, now: Time, job: JobId, session: SessionId) {
        let wave = self.0.entry(job).or_default();
        if now - wave.last_create >= LONG_PAUSE {
            *wave = Wave::default();
        }
        wave.last_create = now;
        let known = wave.sessions.len();
        wave.sessions.entry(session).or_insert(true);
        if known > 0 && wave.sessions.len() > known {
            wave.ends = wave.ends.max(now) + SESSION_TIME;
        }
    }

    /// A create that came alone has been answered, so its session may be about to make the next.
    pub fn note_lone_answer(&mut self, now: Time, job: JobId, session: SessionId) {
        if let Some(wave) = self.0.get_mut(&job).filter(|wave| wave.awaits_data_of(session)) {
            let earned = BUSY_PERIOD / wave.sessions.len() as u32;
            wave.held_until = (wave.held_until.max(now) + earned).min(now + PAUSE);
        }
    }

    pub fn note_commit(&mut self, job: JobId, session: SessionId) {
        if let Some(wave) = self.0.get_mut(&job) {
            wave.sessions.entry(session).and_modify(|is_awaited| *is_awaited = false);
        }
    }

    /// Whether this session's data will come with a crowd's, and so must not come unasked.
    pub fn is_in_crowd(&self, now: Time, job: JobId, session: SessionId) -> bool {
        self.0.get(&job).is_some_and(|wave| now < wave.ends && wave.awaits_data_of(session))
    }

    pub fn holds_back(&self, now: Time, job: JobId) -> bool {
        self.0.get(&job).is_some_and(|wave| now < wave.ends.min(wave.held_until))
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, wave| now < wave.ends.max(wave.last_create + LONG_PAUSE));
    }
}

impl Wave {
    fn awaits_data_of(&self, session: SessionId) -> bool {
        self.sessions.get(&session) == Some(&true)
    }
}
