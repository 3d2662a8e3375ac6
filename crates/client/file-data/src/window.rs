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

    pub async fn room_for(&self, bytes: usize, called: Instant) -> Room {
        let permit = self.room.clone().acquire_many_owned(bytes.min(self.least) as u32);
        let permit = permit.await.expect("the semaphore is never closed");
        Room { permit, called, taken: Instant::now() }
    }

    pub fn finish(&self, Room { mut permit, taken, .. }: Room) {
        let (mut size, bytes) = (self.size.lock(), permit.num_permits());
        if taken.elapsed() < PROMPT {
            let more = bytes.min(self.most - *size);
            self.room.add_permits(more);
            *size += more;
        } else if let Some(less) = permit.split((bytes / 2).min(*size - self.least)) {
            *size -= less.num_permits();
            less.forget();
        }
    }
}
