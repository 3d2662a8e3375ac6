//! What the kernel has open, by the number that it was given.

use std::sync::Arc;

use parking_lot::Mutex;
use shoal_proto::{Errno, HashMap};

use crate::types::Handle;

/// The owner of each item, from its open to its release.
pub struct Handles<T>(Mutex<Table<T>>);

struct Table<T> {
    last: u64,
    open: HashMap<Handle, Arc<T>>,
}

impl<T> Default for Handles<T> {
    fn default() -> Self {
        Self(Mutex::new(Table { last: 0, open: HashMap::default() }))
    }
}

impl<T> Handles<T> {
    pub fn insert(&self, new: impl FnOnce(Handle) -> Arc<T>) -> Handle {
        self.fill(self.reserve(), new)
    }

    /// A number for [`Self::fill`].
    pub fn reserve(&self) -> Handle {
        let mut table = self.0.lock();
        table.last += 1;
        Handle(table.last)
    }

    pub fn fill(&self, handle: Handle, new: impl FnOnce(Handle) -> Arc<T>) -> Handle {
        self.0.lock().open.insert(handle, new(handle));
        handle
    }

    pub fn get(&self, handle: Handle) -> Result<Arc<T>, Errno> {
        self.0.lock().open.get(&handle).cloned().ok_or(Errno::BadHandle)
    }

    pub fn all(&self) -> Vec<Arc<T>> {
        self.0.lock().open.values().cloned().collect()
    }

    pub fn remove(&self, handle: Handle) -> Result<Arc<T>, Errno> {
        self.0.lock().open.remove(&handle).ok_or(Errno::BadHandle)
    }
}
