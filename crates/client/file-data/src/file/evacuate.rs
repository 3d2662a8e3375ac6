//! Moves the files that are left in a sparse pack out of it, so that it can be deleted.
//!
//! They go into one new pack where they can. A small file by itself is several padded copies, and
//! a few of those take more than the whole pack did.

use futures_util::future::{join_all, try_join_all};
use shoal_proto::Errno;
use shoal_proto::data::{Extent, Object, ObjectId};
use shoal_proto::pool::PoolName;

use super::{FileData, Link};
use crate::batch::Batch;
use crate::place::Target;
use crate::{Data, place};

/// The disks hold fragments in whole pages, each behind a label and its checksums.
const PAGE_BYTES: u64 = 4 << 10;
const LABEL_BYTES: u64 = 256;

impl Data {
    /// As [`Self::new`], for a server's session. Disks that are full for others keep a little room
    /// for the packs that it empties, and take its rewrites only while they have room to spare.
    pub fn for_freeing(self, first_serial: u64) -> Self {
        self.0.objects.skip_to_serial(first_serial);
        self
    }

    /// About what the disks would hold for shares of these lengths, once they had left `pack`.
    pub fn cost_of_moving(&self, pack: Object, lens: &[usize]) -> u64 {
        let map = self.0.objects.map();
        let pool = map.groups.get(pack.placement.group).map(|it| map.groups.pool_of(it));
        let pool = pool.unwrap_or_default();
        let cost = |len: usize| {
            let (needed, fragments) = self.usual_code(pool, len);
            (len.div_ceil(needed) as u64 + LABEL_BYTES).next_multiple_of(PAGE_BYTES)
                * fragments as u64
        };
        if self.would_pack(pool, lens) {
            cost(lens.iter().sum())
        } else {
            lens.iter().copied().map(cost).sum()
        }
    }

    fn would_pack(&self, pool: PoolName, lens: &[usize]) -> bool {
        lens.len() > 1 && self.usual_code(pool, lens.iter().sum()).0 > 1
    }

    fn usual_code(&self, pool: PoolName, len: usize) -> (usize, usize) {
        let map = self.0.objects.map();
        place::usual_code(&map, self.0.objects.pools(&map).resolve(pool), len)
    }

    /// Writes the files' shares of a pack again elsewhere. It passes over a file that no longer
    /// refers to the pack, and fails with `EAGAIN` if a writer comes between. A rewrite names its pool in `only`.
    pub async fn evacuate(
        &self,
        pack: ObjectId,
        only: Option<PoolName>,
        files: &[(FileData, impl Link)],
    ) -> Result<(), Errno> {
        let copies = try_join_all(files.iter().map(async |(data, link)| {
            let share = Some(ObjectId { file: data.file, ..pack });
            // Its other extents stay, since the keeper has found room only for the shares.
            let choose = |extents: &[Extent]| {
                extents.iter().filter(|extent| extent.object_id() == share).cloned().collect()
            };
            let batch =
                self.rewrite_chosen(link, 0, u64::MAX, only.map(Target::Only), choose).await?;
            Ok::<_, Errno>(batch.map(|batch| (data, link, batch)))
        }));
        let copies = Vec::from_iter(copies.await?.into_iter().flatten());
        let joiners = copies.iter().filter_map(|(.., batch)| Some((batch, batch.share()?)));
        let (joiners, (targets, lens)): (Vec<_>, (Vec<_>, Vec<_>)) = joiners.unzip();
        // Every copy is meant for the old pack's pool.
        if let Some(&target) = targets.first()
            && self.would_pack(target.pool(), &lens)
        {
            Batch::pack_together(self, target, &joiners).await;
        }
        let sent = join_all(copies.iter().map(|(data, link, batch)| data.send(*link, batch))).await;
        sent.into_iter().try_for_each(|committed| committed.map(drop))
    }
}
