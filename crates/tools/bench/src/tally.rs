//! Counts and times that many workers' results add up in.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use nix::errno::Errno;
use serde::{Deserialize, Serialize};

use crate::checkpoint::Trace;
use crate::op::Seen;
use crate::{GeneratorLoad, pattern};

const MOST_CULPRITS: usize = 1000;

pub type Culprits = BTreeMap<String, BTreeSet<u64>>;

/// The right answer to an operation.
#[derive(Clone, Copy, Debug)]
pub enum Expected {
    Success,
    Absent,
    Size(u64),
    Contents { size: u64, seed: u64 },
}

impl Expected {
    fn judge(self, seen: &Seen) -> Result<(), String> {
        match (self, seen.error) {
            (Self::Absent, Some(Errno::ENOENT)) => Ok(()),
            (_, Some(_)) => Err(seen.result()),
            (Self::Absent, None) => Err("found an absent name".into()),
            (Self::Size(size) | Self::Contents { size, .. }, None)
                if seen.got_size != Some(size) =>
            {
                Err(if seen.got_size == Some(0) { "empty" } else { "wrong size" }.into())
            }
            (Self::Contents { size, seed }, None)
                if seen.crc32 != Some(pattern::crc32(seed, size)) =>
            {
                Err("wrong bytes".into())
            }
            _ => Ok(()),
        }
    }
}

/// What became of some operations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// Operations that gave the right answer.
    pub right: u64,
    /// The others, by what they gave.
    pub wrong: BTreeMap<String, u64>,
    /// Which files of a batch they were, up to [`MOST_CULPRITS`] of each kind from each worker.
    pub culprits: Culprits,
    /// From when an operation was due to the return of its open.
    pub opened: Times,
    /// From when an operation was due to its end.
    pub ended: Times,
    /// From the barrier to the end of the last.
    pub span: Duration,
    pub generator: GeneratorLoad,
    /// Of each file that a traced batch has opened.
    pub traces: Vec<Trace>,
}

impl Tally {
    /// Counts an operation that has just ended, and returns the time.
    pub fn count(
        &mut self,
        file: Option<u64>,
        due: Instant,
        seen: &Seen,
        expected: Expected,
    ) -> Instant {
        let now = Instant::now();
        self.ended.record(now - due);
        if let Some(opened) = seen.opened {
            self.opened.record(opened - due);
        }
        match expected.judge(seen) {
            Ok(()) => self.right += 1,
            Err(what) => {
                let culprits = self.culprits.entry(what.clone()).or_default();
                culprits.extend(file.filter(|_| culprits.len() < MOST_CULPRITS));
                *self.wrong.entry(what).or_default() += 1;
            }
        }
        now
    }

    pub fn errors(&self) -> u64 {
        self.wrong.values().sum()
    }

    pub fn done(&self) -> u64 {
        self.right + self.errors()
    }

    /// Puts `step` before what each wrong operation gave.
    pub fn labelled(mut self, step: &str) -> Self {
        self.wrong = self
            .wrong
            .into_iter()
            .map(|(what, count)| (format!("{step}: {what}"), count))
            .collect();
        self.culprits = self
            .culprits
            .into_iter()
            .map(|(what, files)| (format!("{step}: {what}"), files))
            .collect();
        self
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.right += other.right;
        for (what, count) in other.wrong {
            *self.wrong.entry(what).or_default() += count;
        }
        for (what, files) in other.culprits {
            self.culprits.entry(what).or_default().extend(files);
        }
        self.span = self.span.max(other.span);
        self.generator = self.generator.merge(other.generator);
        self.traces.extend(other.traces);
        self.opened.merge(other.opened);
        self.ended.merge(other.ended);
        self
    }
}

/// A distribution of durations, to three digits. Every figure read from it is rounded up.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Times(Histogram<u64>);

/// A distribution in the form that results show.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Percentiles {
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Times {
    pub fn record(&mut self, time: Duration) {
        self.add(time.as_nanos().div_ceil(1000) as u64, 1);
    }

    fn add(&mut self, micros: u64, count: u64) {
        self.0.record_n(micros, count).expect("the histogram grows as needed");
    }

    pub fn merge(&mut self, other: Self) {
        self.0 += other.0;
    }

    pub fn longest(&self) -> Duration {
        Duration::from_micros(self.0.max())
    }

    pub fn percentiles(&self) -> Percentiles {
        let [p50_ms, p90_ms, p99_ms, p999_ms, max_ms] = [0.5, 0.9, 0.99, 0.999, 1.0]
            .map(|quantile| self.0.value_at_quantile(quantile) as f64 / 1e3);
        Percentiles { p50_ms, p90_ms, p99_ms, p999_ms, max_ms }
    }

    /// How many fall into each `step` from zero on.
    pub fn series(&self, step: Duration) -> Vec<u64> {
        let steps = self.0.iter_linear(step.as_micros() as u64);
        steps.map(|step| step.count_since_last_iteration()).collect()
    }
}

impl Default for Times {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits are within its range"))
    }
}

impl From<Vec<(u64, u64)>> for Times {
    fn from(counts: Vec<(u64, u64)>) -> Self {
        let mut times = Self::default();
        counts.into_iter().for_each(|(micros, count)| times.add(micros, count));
        times
    }
}

impl From<Times> for Vec<(u64, u64)> {
    fn from(times: Times) -> Self {
        let recorded = times.0.iter_recorded();
        recorded.map(|value| (value.value_iterated_to(), value.count_at_value())).collect()
    }
}

#[cfg(test)]
mod tests {
    use shoal_proto::codec;

    use super::*;

    #[test]
    fn the_slowest_time_survives_the_wire_and_the_merge_and_is_never_rounded_down() {
        let slowest = Duration::from_nanos(1_999_999_001);
        let (mut quick, mut slow) = (Tally::default(), Tally::default());
        (0..100_000).for_each(|_| quick.ended.record(Duration::from_millis(3)));
        slow.ended.record(slowest);

        let all = quick.merge(codec::decode(&codec::encode(&slow)).unwrap());
        assert!((slowest..slowest.mul_f64(1.001)).contains(&all.ended.longest()));
        assert_eq!(all.ended.series(Duration::from_millis(1500)), [100_000, 1]);
    }
}
