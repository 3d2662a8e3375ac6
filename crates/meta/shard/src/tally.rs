//! Counts of what a leader has been asked, for operators and tests.

use std::time::Duration;

use bytes::Bytes;
use shoal_proto::HashMap;
use shoal_proto::load::{Delays, WaitKind};
use shoal_proto::meta::{Report, Request};

/// With more jobs than this, their counts start again.
const MAX_JOBS: usize = 4096;
/// The most bytes of a job's name that are kept.
const MAX_JOB_BYTES: usize = 128;

#[derive(Default)]
pub struct Tally {
    requests: HashMap<&'static str, u64>,
    jobs: HashMap<(u32, Bytes), u64>,
    pub creates: u64,
    recalls: u64,
    pub splits: u64,
    /// What the host has yet to be told.
    pub delays: Option<Box<Delays>>,
}

impl Tally {
    pub fn count(&mut self, Request { body, caller, .. }: &Request) {
        self.count_verb(body.verb());
        if self.jobs.len() > MAX_JOBS {
            self.jobs.clear();
        }
        let clipped = caller.job.get(..MAX_JOB_BYTES).map(Bytes::copy_from_slice);
        let job = clipped.unwrap_or_else(|| caller.job.clone());
        *self.jobs.entry((caller.uid, job)).or_default() += 1;
    }

    pub fn count_verb(&mut self, verb: &'static str) {
        *self.requests.entry(verb).or_default() += 1;
    }

    pub fn note_wait(&mut self, stage: WaitKind, wait: Duration) {
        self.delays.get_or_insert_default()[stage].note(wait);
    }

    pub fn note_recalls(&mut self, count: u64) {
        if count > 0 {
            self.recalls += count;
            self.delays.get_or_insert_default().recalls += count;
        }
    }

    pub fn report(&self) -> Report {
        Report {
            requests: self
                .requests
                .iter()
                .map(|(verb, count)| (verb.to_string(), *count))
                .collect(),
            jobs: self.jobs.iter().map(|((uid, job), count)| (*uid, job.clone(), *count)).collect(),
            creates: self.creates,
            recalls: self.recalls,
            splits: self.splits,
            ..Report::default()
        }
    }
}
