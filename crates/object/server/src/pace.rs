//! Makes repair and scrub yield the disk to jobs.
//!
//! Background work has the disk whenever jobs leave it alone. While they do not, it gets a fixed
//! share of the bytes that they move, so it slows with the disk but never starves.

mod link;

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// A small read or write keeps a disk busy about as long as this many bytes do.
const LEAST_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy)]
pub enum Chore {
    Repair,
    Scrub,
}

impl Chore {
    /// How many bytes busy jobs move for each of this chore's.
    fn price(self) -> u64 {
        match self {
            Self::Repair => 5,
            Self::Scrub => 100,
        }
    }

    /// How long jobs must have left the disk alone for it to count as idle.
    fn lull(self) -> Duration {
        match self {
            Self::Repair => Duration::from_millis(5),
            Self::Scrub => Duration::from_millis(100),
        }
    }
}

#[derive(Default)]
pub struct Pace {
    disk: Mutex<Load>,
    pub link: link::Link,
}

#[derive(Default)]
struct Load {
    at_work: u32,
    last_done: Option<Instant>,
    moved_bytes: u64,
    /// For each chore, what `moved_bytes` must reach to pay for all the turns asked for so far.
    owed_until: [u64; 2],
}

/// A job's read or write, until it is dropped.
pub struct Job<'a>(&'a Pace, u64);

impl Pace {
    pub fn job(&self, bytes: u64) -> Job<'_> {
        self.disk.lock().at_work += 1;
        self.link.note_job(bytes);
        Job(self, bytes.max(LEAST_BYTES))
    }

    /// Waits until a chore may move this many bytes.
    pub async fn turn(&self, chore: Chore, bytes: u64) {
        let paid_at = {
            let mut load = self.disk.lock();
            let start = load.owed_until[chore as usize].max(load.moved_bytes);
            load.owed_until[chore as usize] = start + bytes.max(LEAST_BYTES) * chore.price();
            load.owed_until[chore as usize]
        };
        while !self.disk.lock().allows(chore, paid_at) {
            sleep(chore.lull()).await;
        }
    }
}

impl Load {
    fn allows(&mut self, chore: Chore, paid_at: u64) -> bool {
        let is_idle =
            self.at_work == 0 && self.last_done.is_none_or(|done| done.elapsed() >= chore.lull());
        if is_idle {
            self.owed_until[chore as usize] = 0;
        }
        is_idle || self.moved_bytes >= paid_at
    }
}

impl Drop for Job<'_> {
    fn drop(&mut self) {
        let mut load = self.0.disk.lock();
        load.at_work -= 1;
        load.moved_bytes += self.1;
        load.last_done = Some(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn repair_takes_a_sixth_of_a_busy_disk_and_all_of_an_idle_one() {
        let (pace, turns) = (Pace::default(), Cell::new(0));
        let jobs = async {
            for _ in 0..502 {
                let _job = pace.job(1 << 20);
                sleep(Duration::from_millis(50)).await;
            }
            assert!((80..=100).contains(&turns.get()), "{turns:?}");
            sleep(Duration::from_millis(20)).await;
            assert_eq!(turns.get(), 1000);
        };
        let repair = async {
            for _ in 0..1000 {
                pace.turn(Chore::Repair, 1 << 20).await;
                turns.set(turns.get() + 1);
            }
        };
        tokio::join!(biased; jobs, repair);
    }
}
