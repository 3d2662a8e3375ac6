//! Makes repair yield the network to jobs.
//!
//! A server cannot see that its link is full, and behind a full link its disk looks idle. So it compares
//! two rates: that of its jobs, and that at which repair's own fetches arrive.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

/// How many bytes jobs move over a busy link for each that repair fetches.
const PRICE: f64 = 7.0;
/// A link is busy once jobs move a third of the rate at which a fetch arrives.
const BUSY_SHARE: f64 = 1.0 / 3.0;
/// How many fetches an idle link carries at a time.
const FETCHES_AT_ONCE: f64 = 4.0;
/// The most that repair has on its way, and so the most that a job finds ahead of it when it begins.
const WINDOW_BYTES: u32 = 4 << 20;
/// A fetch leaves the window after this long, so that a hung source holds up no other.
const LONGEST_IN_WINDOW: Duration = Duration::from_secs(2);
/// Bytes a second: what repair gets whatever happens, and what it expects before its first fetch.
const LEAST_RATE: f64 = 256e3;
const FIRST_FETCH_RATE: f64 = 16e6;
/// The jobs' rate is a moving average over about this long.
const AVERAGED_OVER: Duration = Duration::from_secs(2);
/// How often a waiting fetch looks at the rates again. Repair saves up no more than this much time's bytes.
const TICK: Duration = Duration::from_millis(20);

pub struct Link {
    bucket: Mutex<Bucket>,
    /// Held by the fetch whose turn is next.
    queue: tokio::sync::Mutex<()>,
    window: Semaphore,
}

/// A token bucket of bytes. Rates are bytes a second.
struct Bucket {
    as_of: Instant,
    balance: f64,
    job_rate: f64,
    fetch_rate: f64,
}

impl Default for Link {
    fn default() -> Self {
        let bucket = Bucket {
            as_of: Instant::now(),
            balance: 0.0,
            job_rate: 0.0,
            fetch_rate: FIRST_FETCH_RATE,
        };
        Self {
            bucket: bucket.into(),
            queue: ().into(),
            window: Semaphore::new(WINDOW_BYTES as usize),
        }
    }
}

impl Link {
    pub fn note_job(&self, bytes: u64) {
        let mut bucket = self.bucket.lock();
        bucket.advance();
        bucket.job_rate += bytes as f64 / AVERAGED_OVER.as_secs_f64();
    }

    /// Runs a `fetch` of so many bytes for repair, in its turn.
    pub async fn fetch<T, E>(
        &self,
        bytes: u32,
        fetch: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let room = self.window.acquire_many(bytes.min(WINDOW_BYTES)).await;
        self.await_turn(bytes).await;
        let mut fetch = pin!(self.time(bytes, fetch));
        if let Ok(outcome) = timeout(LONGEST_IN_WINDOW, &mut fetch).await {
            return outcome;
        }
        drop(room);
        fetch.await
    }

    /// As [`Self::fetch`], for bytes that their sender must first decode from so many `inputs`. Most of
    /// that time passes on the sender's link, so they take no room in this one's window.
    pub async fn fetch_decoded<T, E>(
        &self,
        bytes: u32,
        inputs: u8,
        fetch: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        self.await_turn(bytes).await;
        self.time(bytes * u32::from(inputs), fetch).await
    }

    async fn await_turn(&self, bytes: u32) {
        let _first = self.queue.lock().await;
        loop {
            let Err(wait) = self.bucket.lock().spend(bytes) else { return };
            sleep(wait.min(TICK)).await;
        }
    }

    async fn time<T, E>(
        &self,
        bytes: u32,
        fetch: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let began = Instant::now();
        let fetched = fetch.await?;
        // A small fetch takes a round trip, however fast the link is.
        let bytes = super::LEAST_BYTES.max(bytes.into());
        let rate = bytes as f64 / began.elapsed().as_secs_f64().max(1e-4);
        let mut bucket = self.bucket.lock();
        bucket.fetch_rate += (rate - bucket.fetch_rate) / 8.0;
        Ok(fetched)
    }
}

impl Bucket {
    fn repair_rate(&self) -> f64 {
        let unused = FETCHES_AT_ONCE * (self.fetch_rate - self.job_rate / BUSY_SHARE);
        unused.max(self.job_rate / PRICE).max(LEAST_RATE)
    }

    fn advance(&mut self) {
        let now = Instant::now();
        let passed = now - std::mem::replace(&mut self.as_of, now);
        let rate = self.repair_rate();
        self.balance = (self.balance + rate * passed.as_secs_f64()).min(rate * TICK.as_secs_f64());
        self.job_rate *= (-passed.div_duration_f64(AVERAGED_OVER)).exp();
    }

    /// Overdraws the bucket, unless it is overdrawn already. Then it says for how long.
    fn spend(&mut self, bytes: u32) -> Result<(), Duration> {
        self.advance();
        if self.balance <= -1.0 {
            return Err(Duration::from_secs_f64(-self.balance / self.repair_rate())
                .max(Duration::from_millis(1)));
        }
        self.balance -= f64::from(bytes);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    const MIB: u32 = 1 << 20;

    /// The percentages of a link that jobs and repair get, if a MiB takes it `time`, and each of two jobs
    /// rests for so many such times after each MiB.
    async fn shares(time: Duration, rests: u32) -> [u32; 2] {
        let (link, wire, moved) =
            (Link::default(), tokio::sync::Mutex::new(()), [0, 0].map(Cell::new));
        let carry = async |whose: usize| {
            let _wire = wire.lock().await;
            sleep(time).await;
            moved[whose].update(|count| count + 1);
            Ok::<_, ()>(())
        };
        let job = async |_| {
            while carry(0).await.is_ok() {
                link.note_job(MIB.into());
                sleep(rests * time).await;
            }
        };
        let repair = async |_| while link.fetch(MIB, carry(1)).await.is_ok() {};
        let both = async { tokio::join!(join_all((0..2).map(job)), join_all((0..64).map(repair))) };
        _ = timeout(10_000 * time, both).await;
        moved.map(|count| (count.get() + 50) / 100)
    }

    #[tokio::test(start_paused = true)]
    async fn repair_takes_an_eighth_of_a_busy_link_and_the_rest_of_a_quiet_one_at_any_speed() {
        for time in [1, 10, 80].map(Duration::from_millis) {
            let [jobs, repair] = shares(time, 0).await;
            assert!(jobs >= 85 && repair >= 11, "{jobs} and {repair} at {time:?}");
            let [jobs, repair] = shares(time, 100).await;
            assert!(jobs == 2 && repair >= 90, "{jobs} and {repair} at {time:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_hung_source_holds_up_other_fetches_only_briefly() {
        let link = Link::default();
        let hung = link.fetch(WINDOW_BYTES, std::future::pending::<Result<(), ()>>());
        let other = timeout(2 * LONGEST_IN_WINDOW, link.fetch(MIB, async { Ok::<_, ()>(()) }));
        tokio::select! {
            biased;
            _ = hung => unreachable!(),
            other = other => assert_eq!(other, Ok(Ok(()))),
        }
    }
}
