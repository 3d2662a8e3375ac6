//! Reads a group's rows ahead on other threads, so that the group's own thread does not wait for the disk.
//!
//! Invariant: a row that is kept here is what RocksDB holds, unless the overlay has a newer one. RocksDB's rows
//! change only by writes that the overlay still has, or by a snapshot. So all is [forgotten](Prefetcher::forget)
//! whenever the overlay forgets anything, along with the reads that are under way.

use std::sync::{Arc, LazyLock};
use std::task::Waker;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_proto::HashMap;
use shoal_state_machine::Waiter;
use smallvec::SmallVec;
use tokio::runtime::{Builder, Runtime};

use super::layer::Key;

/// As many reads as fill the queue of a flash disk. The threads end when they are idle.
const READER_THREADS: usize = 48;
/// A group keeps between this much and twice as much of the rows that it asked for last.
const GENERATION_BYTES: usize = 8 << 20;
/// What it costs to have another thread read. The kernel's page cache answers sooner, and a disk later.
const HANDOFF_TIME: Duration = Duration::from_micros(30);
const ROW_OVERHEAD: usize = size_of::<(Key, Value)>();

static READERS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.max_blocking_threads(READER_THREADS).thread_name("reader");
    builder.build().expect("a runtime without drivers needs nothing of the system")
});

/// `None` if there is no such row.
pub type Value = Option<Bytes>;

#[derive(Default)]
pub struct Prefetcher {
    /// The newer generation first.
    rows: [HashMap<Key, Value>; 2],
    newer_bytes: usize,
    /// How often all has been forgotten.
    epoch: u64,
    reading: HashMap<Key, SmallVec<[Waiter; 2]>>,
    /// How many rows each waiter lacks.
    lacking: HashMap<Waiter, usize>,
    served: Vec<Waiter>,
    inbox: Arc<Mutex<Inbox>>,
    /// A moving average over the rows that RocksDB had not cached.
    read_time: Option<Duration>,
}

#[derive(Default)]
struct Inbox {
    /// Each with the epoch in which its read began, and how long that took.
    arrivals: Vec<(u64, Key, Value, Duration)>,
    waker: Option<Waker>,
}

impl Prefetcher {
    pub fn wake_with(&self, waker: Waker) {
        self.inbox.lock().waker = Some(waker);
    }

    pub fn get(&mut self, key: &[u8]) -> Option<&Value> {
        if self.reading.contains_key(key) {
            self.collect();
        }
        self.rows.iter().find_map(|rows| rows.get(key))
    }

    pub fn keep(&mut self, key: Key, value: Value) {
        if self.newer_bytes >= GENERATION_BYTES {
            self.rows.swap(0, 1);
            self.rows[0].clear();
            self.newer_bytes = 0;
        }
        self.newer_bytes += ROW_OVERHEAD + value.as_ref().map_or(0, Bytes::len);
        self.rows[0].insert(key, value);
    }

    /// Has another thread call `read`, unless the row is being read already. While reads are quick it calls `read`
    /// itself, and says that the row is at hand.
    pub fn fetch(
        &mut self,
        key: &[u8],
        waiter: Option<Waiter>,
        read: impl FnOnce() -> Value + Send + 'static,
    ) -> bool {
        if self.read_time.is_some_and(|it| it < HANDOFF_TIME) {
            let (value, took) = timed(read);
            self.note_read(took);
            self.keep(Key::from_slice(key), value);
            return true;
        }
        waiter.into_iter().for_each(|waiter| *self.lacking.entry(waiter).or_default() += 1);
        let start = || {
            let (epoch, key, inbox) = (self.epoch, Key::from_slice(key), self.inbox.clone());
            READERS.spawn_blocking(move || {
                let (value, took) = timed(read);
                let mut inbox = inbox.lock();
                inbox.arrivals.push((epoch, key, value, took));
                let waker = inbox.waker.clone().filter(|_| inbox.arrivals.len() == 1);
                drop(inbox);
                waker.into_iter().for_each(Waker::wake);
            });
            SmallVec::new()
        };
        self.reading.entry(Key::from_slice(key)).or_insert_with(start).extend(waiter);
        false
    }

    /// Those for whom all reads have ended.
    pub fn take_served(&mut self) -> Vec<Waiter> {
        if !self.reading.is_empty() {
            self.collect();
        }
        std::mem::take(&mut self.served)
    }

    pub fn forget(&mut self) {
        (self.rows, self.newer_bytes) = Default::default();
        self.epoch += 1;
    }

    /// A thread that has lost its core counts no more than a slow disk.
    fn note_read(&mut self, took: Duration) {
        let took = took.min(8 * HANDOFF_TIME);
        self.read_time = Some(self.read_time.map_or(took, |mean| (7 * mean + took) / 8));
    }

    fn collect(&mut self) {
        let arrivals = std::mem::take(&mut self.inbox.lock().arrivals);
        for (epoch, key, value, took) in arrivals {
            self.note_read(took);
            for waiter in self.reading.remove(&key).into_iter().flatten() {
                let lacking = self.lacking.get_mut(&waiter).expect("each waiter is counted");
                *lacking -= 1;
                if *lacking == 0 {
                    self.lacking.remove(&waiter);
                    self.served.push(waiter);
                }
            }
            if epoch == self.epoch {
                self.keep(key, value);
            }
        }
    }
}

fn timed(read: impl FnOnce() -> Value) -> (Value, Duration) {
    let began = Instant::now();
    (read(), began.elapsed())
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    fn served(prefetcher: &mut Prefetcher) -> Vec<Waiter> {
        let mut rounds = std::iter::repeat_with(|| {
            std::thread::yield_now();
            prefetcher.take_served()
        });
        rounds.find(|served| !served.is_empty()).unwrap()
    }

    #[test]
    fn a_waiters_rows_are_read_side_by_side_and_it_is_served_once() {
        let (mut prefetcher, all_begun) = (Prefetcher::default(), Arc::new(Barrier::new(8)));
        for key in 0..8 {
            let all_begun = all_begun.clone();
            prefetcher.fetch(&[key], Some(Waiter(7)), move || {
                all_begun.wait();
                Some(vec![key].into())
            });
        }
        assert_eq!(served(&mut prefetcher), [Waiter(7)]);
        assert!((0..8).all(|key| prefetcher.get(&[key]) == Some(&Some(vec![key].into()))));
    }

    #[test]
    fn quick_reads_stay_on_the_thread_until_one_is_slow() {
        let mut prefetcher =
            Prefetcher { read_time: Some(Duration::ZERO), ..Prefetcher::default() };
        let slow = || {
            std::thread::sleep(8 * HANDOFF_TIME);
            None
        };
        assert!(prefetcher.fetch(b"first", None, slow));
        assert_eq!(prefetcher.get(b"first"), Some(&None));
        assert!(!prefetcher.fetch(b"second", None, slow));
    }

    #[test]
    fn a_read_that_began_before_the_overlay_forgot_is_not_kept() {
        let (mut prefetcher, (release, released)) = (Prefetcher::default(), mpsc::channel());
        prefetcher.fetch(b"row", Some(Waiter(1)), move || released.recv().ok());
        prefetcher.forget();
        prefetcher.fetch(b"row", Some(Waiter(2)), || unreachable!("equal reads are shared"));
        release.send(Bytes::from("old")).unwrap();
        assert_eq!(served(&mut prefetcher), [Waiter(1), Waiter(2)]);
        assert_eq!(prefetcher.get(b"row"), None);
    }
}
