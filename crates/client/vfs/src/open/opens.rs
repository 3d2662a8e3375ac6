//! The handles of one inode, in the order of their opens. The mount's table of handles owns them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::types::Handle;

pub struct Opens<T> {
    all: Mutex<BTreeMap<Handle, Weak<T>>>,
    /// Those that await their second release, which each lock looks through.
    half_released: Mutex<BTreeMap<Handle, Weak<T>>>,
}

impl<T> Default for Opens<T> {
    fn default() -> Self {
        Self { all: Mutex::default(), half_released: Mutex::default() }
    }
}

impl<T> Opens<T> {
    pub fn insert(&self, handle: Handle, open: &Arc<T>) {
        self.all.lock().insert(handle, Arc::downgrade(open));
    }

    /// A handle's two releases may come in any order.
    pub fn release(&self, handle: Handle, is_last: bool) {
        let (mut all, mut half_released) = (self.all.lock(), self.half_released.lock());
        if is_last {
            all.remove(&handle);
            half_released.remove(&handle);
        } else {
            half_released.extend(all.get(&handle).map(|open| (handle, open.clone())));
        }
    }

    pub fn half_released(&self) -> Vec<Arc<T>> {
        self.half_released.lock().values().filter_map(Weak::upgrade).collect()
    }

    pub fn newest(&self, is_wanted: impl Fn(&T) -> bool) -> Option<Arc<T>> {
        self.all.lock().values().rev().filter_map(Weak::upgrade).find(|it| is_wanted(it))
    }

    pub fn oldest(&self, most: usize, is_wanted: impl Fn(&T) -> bool) -> Vec<Arc<T>> {
        let all = self.all.lock();
        all.values().filter_map(Weak::upgrade).filter(|it| is_wanted(it)).take(most).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use super::*;

    /// Every reader of an HDF5 file holds a `flock`.
    #[test]
    fn a_lock_looks_only_through_the_handles_that_are_half_released() {
        let (opens, files) =
            (Arc::new(Opens::default()), Vec::from_iter((0..72_000).map(Arc::new)));
        files.iter().for_each(|file| opens.insert(Handle(**file), file));
        for (handle, is_last) in [(1, false), (2, false), (3, false), (2, true)] {
            opens.release(Handle(handle), is_last);
        }
        let all = opens.all.lock();
        assert_eq!(all.len(), 71_999);
        // The looker cannot look at the other handles while they are locked.
        let (looker, (sender, looked)) = (opens.clone(), mpsc::channel());
        thread::spawn(move || sender.send(looker.half_released()));
        assert_eq!(looked.recv_timeout(Duration::from_secs(60)), Ok(vec![1.into(), 3.into()]));
    }
}
