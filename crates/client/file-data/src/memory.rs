//! The bound on what one client holds of unwritten data, over all its files.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// The window starts at this, and never shrinks below it.
const LEAST_WINDOW_BYTES: usize = 24 << 20;
/// An upload that takes longer than this has mostly stood in a queue.
const PROMPT: Duration = Duration::from_millis(400);

/// Half of the limit is for logs that are still filling, and half for chunks on their way out.
pub struct Memory {
    half: usize,
    logged: Arc<AtomicUsize>,
    /// The part of `window` that no chunk takes up.
    room: Arc<Semaphore>,
    /// How much may be on its way. It grows while uploads are prompt, and shrinks while they are
    /// not. More than keeps the disks busy would only make a commit wait longer, and be more to
    /// write again when a server stalls.
    window: Mutex<usize>,
}

/// One chunk's share of the window.
pub struct Room {
    permit: OwnedSemaphorePermit,
    /// When the call that sends it began.
    pub called: Instant,
    taken: Instant,
}

/// One log's share of [`Memory`], given back on drop.
pub struct Charge {
    bytes: usize,
    total: Arc<AtomicUsize>,
}

impl Memory {
    pub fn new(limit: usize) -> Self {
        let half = (limit / 2).max(1);
        let window = half.min(LEAST_WINDOW_BYTES);
        let room = Arc::new(Semaphore::new(window));
        Self { half, logged: Arc::default(), room, window: Mutex::new(window) }
    }

    pub fn charge(&self) -> Charge {
        Charge { bytes: 0, total: self.logged.clone() }
    }

    /// Whether logs should be sent off before they are full.
    pub fn is_short(&self) -> bool {
        self.logged.load(Relaxed) > self.half
    }

    pub async fn room_to_send(&self, bytes: usize, called: Instant) -> Room {
        let permit = self.room.clone().acquire_many_owned(bytes.min(self.least_window()) as u32);
        let permit = permit.await.expect("the semaphore is never closed");
        Room { permit, called, taken: Instant::now() }
    }

    pub fn sent(&self, Room { mut permit, taken, .. }: Room) {
        let (mut window, bytes) = (self.window.lock(), permit.num_permits());
        if taken.elapsed() < PROMPT {
            let more = bytes.min(self.half - *window);
            self.room.add_permits(more);
            *window += more;
        } else if let Some(less) = permit.split((bytes / 2).min(*window - self.least_window())) {
            *window -= less.num_permits();
            less.forget();
        }
    }

    fn least_window(&self) -> usize {
        self.half.min(LEAST_WINDOW_BYTES)
    }
}

impl Charge {
    pub fn set(&mut self, bytes: usize) {
        self.total.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
        self.bytes = bytes;
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}
