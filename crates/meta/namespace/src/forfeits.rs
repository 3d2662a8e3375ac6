//! The file locks that sessions had when they ended, so that a lock's next holder can tell that it has taken over.
//!
//! No row has them, so a replica that has restarted knows of fewer. That only makes a sync report a loss of which
//! it could have kept silent. The same goes for locks under a delegation: a delegate may have written under none.

use std::collections::VecDeque;

use shoal_proto::lock::{FileLock, HeldLock, LockMode};
use shoal_proto::{FileId, SessionId};

const MOST_KEPT: usize = 1 << 14;

/// The latest comes last.
#[derive(Default)]
pub struct Forfeits(VecDeque<(FileId, HeldLock)>);

impl Forfeits {
    pub(crate) fn add(&mut self, file: FileId, held: HeldLock) {
        if self.0.len() == MOST_KEPT {
            self.0.pop_front();
        }
        self.0.push_back((file, held));
    }

    /// Whether `session` has ended with a lock that stood in the way of `lock`.
    pub fn has_rival(&self, file: FileId, session: SessionId, lock: FileLock) -> bool {
        let held = self.0.iter().filter(|it| (it.0, it.1.session) == (file, session));
        held.map(|it| it.1.lock).any(|held| {
            held.family == lock.family
                && held.first.max(lock.first) <= held.last.min(lock.last)
                && [held.mode, lock.mode].contains(&LockMode::Exclusive)
        })
    }
}
