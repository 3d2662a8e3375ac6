//! Moves bytes to another pool. That is a compaction: it takes no lock, moves no time, and the shard
//! refuses it if the segment has changed since it was read.

use shoal_proto::Errno;
use shoal_proto::data::Extent;
use shoal_proto::pool::PoolName;

use crate::{Data, Link};

/// How often a segment is tried while audits or writers spoil the copy.
const MOST_ATTEMPTS: usize = 8;

impl Data {
    /// Moves what a segment has in other pools into `pool`, and returns how many bytes that was.
    /// The session must have no other writes to the file. `ESTALE` means that the file is gone.
    pub async fn migrate(
        &self,
        link: &impl Link,
        segment: u64,
        pool: PoolName,
    ) -> Result<u64, Errno> {
        let (objects, first_serial) = (&self.0.objects, self.next_serial());
        let mut moved = Ok(0);
        for _ in 0..MOST_ATTEMPTS {
            let map = objects.map();
            let is_elsewhere =
                |it: &Extent| !it.is_inline() && map.groups.pool_of_extent(it) != Some(pool);
            moved = self.replace_in(link, segment, pool, is_elsewhere).await;
            if moved != Err(Errno::Stale) {
                break;
            }
            link.segments(segment, 0).await?;
            objects.gets_map_after(map.epoch).await;
        }
        if self.next_serial() > first_serial {
            self.abandon(link, self.next_serial()).await;
        }
        moved.map_err(|errno| if errno == Errno::Stale { Errno::WouldBlock } else { errno })
    }
}
