//! The room that `df` shows.

use super::Usage;
use crate::manager::{Capacity, Space};

/// What `statfs` shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Statistics {
    pub data: Space,
    /// Of the free bytes, those that can be used now.
    pub available_bytes: u64,
    pub inodes: u64,
    pub free_inodes: u64,
}

impl Statistics {
    pub fn new(Capacity { data, metadata, inodes }: Capacity) -> Self {
        // No byte can be stored without a change to its inode.
        let available_bytes = if metadata.is_full() { 0 } else { data.free_bytes };
        let free_inodes = metadata.room_for_inodes();
        Self { data, available_bytes, inodes: inodes.saturating_add(free_inodes), free_inodes }
    }

    pub fn within(mut self, Usage { used, limit, .. }: Usage) -> Self {
        let left = (limit - used).positive().parts().map(i64::unsigned_abs);
        let limit = limit.parts().map(i64::unsigned_abs);
        self.data.total_bytes = self.data.total_bytes.min(limit[0]);
        self.data.free_bytes = self.data.free_bytes.min(left[0]);
        self.available_bytes = self.available_bytes.min(left[0]);
        (self.inodes, self.free_inodes) =
            (self.inodes.min(limit[1]), self.free_inodes.min(left[1]));
        self
    }
}
