//! Keeps the rows that a group has lately read, and reads others ahead on other threads, so that no turn waits for the disk.
//!
//! Invariant: a row that is kept here is current. Each write [outdates](Prefetcher::outdate) its row, and any
//! read of it that is under way. A snapshot has all [forgotten](Prefetcher::forget).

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
const GENERATION_BYTES: usize = 16 << 20;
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
    reading: HashMap<Key, Reading>,
    /// How many rows each waiter lacks.
    lacking: HashMap<Waiter, usize>,
    served: Vec<Waiter>,
    inbox: Arc<Mutex<Inbox>>,
    /// A moving average over the rows that RocksDB had not cached.
    read_time: Option<Duration>,
}

#[derive(Default)]
struct Reading {
    waiters: SmallVec<[Waiter; 2]>,
    is_outdated: bool,
}

#[derive(Default)]
struct Inbox {
    /// Each with how long its read took.
    arrivals: Vec<(Key, Value, Duration)>,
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
        if let Some((key, value)) = self.rows[1].remove_entry(key) {
            self.keep(key, value);
        }
        self.rows[0].get(key)
    }

    pub fn keep(&mut self, key: Key, value: Value) {
        if self.newer_bytes >= GENERATION_BYTES {
            self.rows.swap(0, 1);
            self.rows[0].clear();
            self.newer_bytes = 0;
        }
        self.newer_bytes += weight(&value);
        self.rows[0].insert(key, value);
    }

    /// The row is being written.
    pub fn outdate(&mut self, key: &[u8]) {
        self.newer_bytes -= self.rows[0].remove(key).as_ref().map_or(0, weight);
        self.rows[1].remove(key);
        self.reading.get_mut(key).into_iter().for_each(|it| it.is_outdated = true);
    }

    /// Has another thread call `read`, unless the row is being read already. While reads are quick it calls `read`
    /// itself, and says that the row is at hand.
    pub fn fetch(
        &mut self,
        key: &[u8],
        waiter: Option<Waiter>,
        read: impl FnOnce() -> Value + Send + 'static,
    ) -> bool {
        if waiter == Some(Waiter::IMPATIENT) {
            return false;
        }
        if self.read_time.is_some_and(|it| it < HANDOFF_TIME) {
            let (value, took) = timed(read);
            self.note_read(took);
            self.keep(Key::from_slice(key), value);
            return true;
        }
        waiter.into_iter().for_each(|waiter| *self.lacking.entry(waiter).or_default() += 1);
        let start = || {
            let (key, inbox) = (Key::from_slice(key), self.inbox.clone());
            READERS.spawn_blocking(move || {
                let (value, took) = timed(read);
                let mut inbox = inbox.lock();
                inbox.arrivals.push((key, value, took));
                let waker = inbox.waker.clone().filter(|_| inbox.arrivals.len() == 1);
                drop(inbox);
                waker.into_iter().for_each(Waker::wake);
            });
            Reading::default()
        };
        self.reading.entry(Key::from_slice(key)).or_insert_with(start).waiters.extend(waiter);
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
        self.reading.values_mut().for_each(|it| it.is_outdated = true);
    }

    /// A thread that has lost its core counts no more than a slow disk.
    fn note_read(&mut self, took: Duration) {
        let took = took.min(8 * HANDOFF_TIME);
        self.read_time = Some(self.read_time.map_or(took, |mean| (7 * mean + took) / 8));
    }

    fn collect(&mut self) {
        let arrivals = std::mem::take(&mut self.inbox.lock().arrivals);
        for (key, value, took) in arrivals {
            self.note_read(took);
            let reading = self.reading.remove(&key).expect("only its arrival ends a read");
            for waiter in reading.waiters {
                let lacking = self.lacking.get_mut(&waiter).expect("each waiter is counted");
                *lacking -= 1;
                if *lacking == 0 {
                    self.lacking.remove(&waiter);
                    self.served.push(waiter);
                }
            }
            if !reading.is_outdated {
                self.keep(key, value);
            }
        }
    }
}

fn weight(value: &Value) -> usize {
    ROW_OVERHEAD + value.as_ref().map_or(0, Bytes::len)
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
    fn a_read_that_began_before_a_write_or_a_snapshot_is_not_kept() {
        for change in [|it: &mut Prefetcher| it.outdate(b"row"), Prefetcher::forget] {
            let (mut prefetcher, (release, released)) = (Prefetcher::default(), mpsc::channel());
            prefetcher.fetch(b"row", Some(Waiter(1)), move || released.recv().ok());
            change(&mut prefetcher);
            prefetcher.fetch(b"row", Some(Waiter(2)), || unreachable!("equal reads are shared"));
            release.send(Bytes::from("old")).unwrap();
            assert_eq!(served(&mut prefetcher), [Waiter(1), Waiter(2)]);
            assert_eq!(prefetcher.get(b"row"), None);
        }
    }

    #[test]
    fn a_row_stays_while_it_is_used_and_until_it_is_written() {
        let (mut prefetcher, large) = (Prefetcher::default(), Bytes::from(vec![0; 1 << 20]));
        for key in 0..100 {
            prefetcher.keep(Key::from_slice(&[key]), Some(large.clone()));
            assert!(prefetcher.get(&[0]).is_some());
        }
        assert!(prefetcher.get(&[1]).is_none());
        for key in [0, 80, 99] {
            prefetcher.outdate(&[key]);
            assert!(prefetcher.get(&[key]).is_none());
        }
        assert!(prefetcher.get(&[81]).is_some());
    }

    #[test]
    fn nothing_is_read_for_the_impatient() {
        let mut prefetcher =
            Prefetcher { read_time: Some(Duration::ZERO), ..Prefetcher::default() };
        assert!(!prefetcher.fetch(b"row", Some(Waiter::IMPATIENT), || unreachable!()));
    }
}
