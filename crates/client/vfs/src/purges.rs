//! Threads whose unlinks are the steps of a purge.
//!
//! No system call removes a name only if its file is unused. So a purge tells its terms by an `ioctl` on an open
//! directory, and then unlinks there, which the kernel checks as it does any unlink.
//!
//! Invariant: terms end only with the release of that directory, or with the thread's next terms. Were they lost
//! sooner, the unlink would remove a file that is in use.

use parking_lot::Mutex;
use shoal_proto::meta::Expiry;
use shoal_proto::{FileId, HashMap};

use crate::types::Handle;

/// The user is part of it, since a thread's id may go to anybody's next.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Purger {
    pub thread: u32,
    pub uid: u32,
    pub dir: FileId,
}

#[derive(Default)]
pub(crate) struct Purges(Mutex<HashMap<Purger, (Handle, Expiry)>>);

impl Purges {
    pub fn begin(&self, purger: Purger, handle: Handle, terms: Expiry) {
        self.0.lock().insert(purger, (handle, terms));
    }

    /// A release comes late, when the thread may have told its next terms by another handle.
    pub fn end(&self, purger: Purger, handle: Handle) {
        let mut all = self.0.lock();
        if all.get(&purger).is_some_and(|(by, _)| *by == handle) {
            all.remove(&purger);
        }
    }

    pub fn terms(&self, purger: Purger) -> Option<Expiry> {
        self.0.lock().get(&purger).map(|(_, terms)| *terms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_release_leaves_the_threads_next_terms() {
        let (purges, purger) =
            (Purges::default(), Purger { thread: 7, uid: 1000, dir: FileId::ROOT });
        [1, 2].into_iter().for_each(|it| purges.begin(purger, Handle(it), Expiry::Watch));
        purges.end(purger, Handle(1));
        assert!(purges.terms(purger).is_some());
        purges.end(purger, Handle(2));
        assert!(purges.terms(purger).is_none());
    }
}
