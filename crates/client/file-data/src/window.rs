//! How many bytes a client has on their way in one direction.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// A window starts at this, and never shrinks below it.
const LEAST_BYTES: usize = 24 << 20;
/// A transfer that takes longer than this has mostly stood in a queue.
const PROMPT: Duration = Duration::from_millis(400);
/// On slow links or disks a transfer may take up to this long, while servers would otherwise stand idle.
const LONGEST_DELAY: Duration = Duration::from_secs(5);
/// The time of a smaller fragment tells little of its server's queue.
const LEAST_TIMED_BYTES: u64 = 512 << 10;
/// After such a pause, [`Slack`] measures afresh.
const PAUSE: Duration = Duration::from_secs(10);

/// It grows while transfers are prompt, and shrinks while they are not. More than keeps the disks
/// busy would only lengthen their queues, and be more to send again when a server stalls.
pub struct Window {
    least: usize,
    most: usize,
    size: Mutex<usize>,
    /// The part of `size` that no transfer takes up.
    room: Arc<Semaphore>,
}

/// One transfer's share of a window.
pub struct Room {
    window: Arc<Window>,
    permit: OwnedSemaphorePermit,
    /// When the call that makes the transfer began.
    pub called: Instant,
    taken: Instant,
}

impl Window {
    pub fn new(most: usize) -> Self {
        let most = most.max(1);
        let least = most.min(LEAST_BYTES);
        Self { least, most, size: Mutex::new(least), room: Arc::new(Semaphore::new(least)) }
    }

    pub async fn room_for(self: Arc<Self>, bytes: usize, called: Instant) -> Room {
        let permit = self.room.clone().acquire_many_owned(bytes.min(self.least) as u32);
        let permit = permit.await.expect("the semaphore is never closed");
        Room { window: self, permit, called, taken: Instant::now() }
    }
}

impl Room {
    pub fn finish(self, servers_have_slack: bool) {
        let Self { window, mut permit, taken, .. } = self;
        let (mut size, bytes) = (window.size.lock(), permit.num_permits());
        if taken.elapsed() < if servers_have_slack { LONGEST_DELAY } else { PROMPT } {
            let more = bytes.min(window.most - *size);
            window.room.add_permits(more);
            *size += more;
        } else if let Some(less) = permit.split((bytes / 2).min(*size - window.least)) {
            *size -= less.num_permits();
            less.forget();
        }
    }
}

/// Estimates how often servers stand idle, from the share of fragments that meet no queue.
///
/// An object waits for the longest of ten queues, so its own time does not show that others are empty.
#[derive(Default)]
pub struct Slack {
    last_answer: Option<Instant>,
    /// Bytes a second, of the quickest fragment.
    best_rate: f64,
    /// A moving average.
    unqueued_share: f64,
}

impl Slack {
    pub fn note(&mut self, bytes: u64, asked: Instant, now: Instant) {
        if bytes < LEAST_TIMED_BYTES {
            return;
        }
        if self.last_answer.replace(now).is_none_or(|last| now - last > PAUSE) {
            (self.best_rate, self.unqueued_share) = (0.0, 0.0);
        }
        let rate = bytes as f64 / (now - asked).as_secs_f64();
        self.best_rate = self.best_rate.max(rate);
        self.unqueued_share +=
            (f64::from(rate >= self.best_rate / 2.0) - self.unqueued_share) / 64.0;
    }

    pub fn is_ample(&self) -> bool {
        self.unqueued_share > 0.04
    }
}

#[test]
fn slow_servers_have_slack_only_while_some_fragments_meet_no_queue() {
    let (mut slack, asked) = (Slack::default(), Instant::now());
    let mut is_ample_with = |queues: std::ops::Range<u32>| {
        let times = queues.cycle().take(500).map(|ahead| (ahead + 1) * Duration::from_millis(100));
        times.for_each(|took| slack.note(1 << 20, asked, asked + took));
        slack.is_ample()
    };
    assert_eq!([is_ample_with(0..10), is_ample_with(3..10)], [true, false]);
}
