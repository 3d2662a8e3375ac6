//! The bound on what one client holds of unwritten data, over all its files.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use shoal_proto::pool::{PoolName, Pools};

use crate::window::Window;

/// Half of the limit is for logs that are still filling, and half for chunks on their way out.
pub struct Memory {
    half: usize,
    logged: Arc<AtomicUsize>,
    windows: Mutex<BTreeMap<PoolName, Arc<Window>>>,
}

/// One log's share of [`Memory`], given back on drop.
pub struct Charge {
    bytes: usize,
    total: Arc<AtomicUsize>,
}

impl Memory {
    pub fn new(limit: usize) -> Self {
        let half = (limit / 2).max(1);
        Self { half, logged: Arc::default(), windows: Mutex::default() }
    }

    /// Each pool has an even share, lest chunks that wait for a pool which is down hold up the others.
    pub fn window(&self, pools: &Pools, pool: PoolName) -> Arc<Window> {
        let new = || Window::new(self.half / pools.iter().count()).into();
        self.windows.lock().entry(pools.resolve(pool).name).or_insert_with(new).clone()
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
