//! Foresees that many sessions will have file data at once. It does no I/O.
//!
//! Sessions of one job that begin to make files together will write them together. Their first data
//! must ask for [credit](crate::credit), though nobody stands in line yet.

use std::time::Duration;

use shoal_proto::flow::JobId;
use shoal_proto::{HashMap, SessionId, Time};

/// A crowd lasts so long for each further session. A relay's share of the largest job, 600 sessions,
/// has several times what its creates should take.
const SESSION_TIME: Duration = Duration::from_millis(6);
/// After a pause this long, a job's creates are a new wave.
const LONG_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Crowds(HashMap<JobId, Wave>);

/// The creates with which a job begins to write.
#[derive(Default)]
struct Wave {
    /// Those that have created, and whether each has yet to commit any data.
    sessions: HashMap<SessionId, bool>,
    last_create: Time,
    ends: Time,
}

impl Crowds {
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

    pub fn note_commit(&mut self, job: JobId, session: SessionId) {
        if let Some(wave) = self.0.get_mut(&job) {
            wave.sessions.entry(session).and_modify(|is_awaited| *is_awaited = false);
        }
    }

    /// Whether this session's data will come with a crowd's, and so must not come unasked.
    pub fn contain(&self, now: Time, job: JobId, session: SessionId) -> bool {
        let wave = self.0.get(&job).filter(|wave| now < wave.ends);
        wave.is_some_and(|wave| wave.sessions.get(&session) == Some(&true))
    }

    /// The job of the largest crowd, and how many sessions that has here. Its data takes longer than its creates, so
    /// a crowd counts for three times as long. After that its job is a steady load.
    pub fn largest(&self, now: Time) -> Option<(JobId, usize)> {
        let lasts = |wave: &Wave| now < wave.ends + 2 * SESSION_TIME * wave.sessions.len() as u32;
        let crowds = self.0.iter().filter(|(_, wave)| lasts(wave));
        crowds.map(|(job, wave)| (*job, wave.sessions.len())).max_by_key(|(_, sessions)| *sessions)
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, wave| now < wave.ends.max(wave.last_create + LONG_PAUSE));
    }
}

#[test]
fn the_largest_crowd_ends_even_if_its_job_goes_on() {
    let (mut crowds, at) = (Crowds::default(), |millis| Time(Duration::from_millis(millis)));
    let mut largest_after = |millis, job, sessions| {
        (0..sessions).for_each(|it| crowds.note_create(at(millis), JobId(job), SessionId(it)));
        crowds.largest(at(millis))
    };
    assert_eq!(largest_after(5000, 1, 1), None);
    assert_eq!(largest_after(5000, 2, 100), Some((JobId(2), 100)));
    assert_eq!(largest_after(5000, 3, 10), Some((JobId(2), 100)));
    assert_eq!(
        [5900, 6700, 6900].map(|now| largest_after(now, 2, 100).is_some()),
        [true, true, false]
    );
}
