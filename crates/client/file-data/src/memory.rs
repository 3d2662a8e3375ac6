//! The bound on what one client holds of unwritten data, over all its files.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::window::Window;

/// Half of the limit is for logs that are still filling, and half for chunks on their way out.
pub struct Memory {
    half: usize,
    logged: Arc<AtomicUsize>,
    pub window: Window,
}

/// One log's share of [`Memory`], given back on drop.
pub struct Charge {
    bytes: usize,
    total: Arc<AtomicUsize>,
}

impl Memory {
    pub fn new(limit: usize) -> Self {
        let half = (limit / 2).max(1);
        Self { half, logged: Arc::default(), window: Window::new(half) }
    }

    pub fn charge(&self) -> Charge {
        Charge { bytes: 0, total: self.logged.clone() }
    }

    /// Whether logs should be sent off before they are full.
    pub fn is_short(&self) -> bool {
        self.logged.load(Relaxed) > self.half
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
