//! Releasing workers on many machines at one instant, and timing them from it.
//!
//! Wall clocks play no part. The conductor asks each worker for its monotonic clock, and so knows
//! that clock to within a round trip. The doubt is always counted against the file system: a
//! worker starts at the *latest* reading that the instant can be, and measures from the *earliest*.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tokio::sync::watch;

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

/// A reading of one process's monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reading(pub Duration);

impl Reading {
    pub fn now() -> Self {
        Self(EPOCH.elapsed())
    }

    pub fn instant(self) -> Instant {
        *EPOCH + self.0
    }
}

/// The worker's clock read `theirs` at some moment between `asked` and `answered` on ours.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    pub asked: Reading,
    pub theirs: Reading,
    pub answered: Reading,
}

/// One instant, on a worker's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Barrier {
    /// Not after the instant. Times count from here.
    pub origin: Reading,
    /// Not before the instant. Work starts here.
    pub release: Reading,
}

impl Probe {
    pub fn doubt(self) -> Duration {
        self.answered.0 - self.asked.0
    }

    /// Translates an instant of our clock that lies after this probe.
    pub fn barrier(self, instant: Reading) -> Barrier {
        let origin = Reading(self.theirs.0 + (instant.0 - self.answered.0));
        Barrier { origin, release: Reading(origin.0 + self.doubt()) }
    }
}

/// Holds a worker's prepared tasks back until the barrier.
#[derive(Clone, Default)]
pub struct Gate(watch::Sender<Option<Instant>>);

impl Gate {
    pub async fn open(self, barrier: Barrier) {
        tokio::time::sleep_until(barrier.release.instant().into()).await;
        self.0.send_replace(Some(barrier.origin.instant()));
    }

    /// Returns the barrier's origin.
    pub async fn pass(&self) -> Instant {
        self.0.subscribe().wait_for(Option::is_some).await.expect("we hold the sender");
        self.origin()
    }

    pub fn origin(&self) -> Instant {
        self.0.borrow().expect("only those who have passed the gate ask")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_instant_lies_between_origin_and_release_however_the_delay_is_split() {
        let at = |millis| Reading(Duration::from_millis(millis));
        for (ahead, way_there) in [(0, 0), (70, 0), (70, 3), (9000, 8)] {
            let theirs = at(100 + way_there + ahead);
            let barrier = Probe { asked: at(100), theirs, answered: at(108) }.barrier(at(500));
            assert!((barrier.origin..=barrier.release).contains(&at(500 + ahead)));
        }
    }
}
