//! Moves the files that are left in a sparse pack out of it, so that it can be deleted.
//!
//! They go into one new pack where they can. A small file by itself is several padded copies, and
//! a few of those take more than the whole pack did.

use futures_util::future::{join_all, try_join_all};
use shoal_proto::Errno;
use shoal_proto::data::{Extent, ObjectId};

use super::{FileData, Link};
use crate::batch::Batch;
use crate::{Data, place};

/// The disks hold fragments in whole pages, each behind a label and its checksums.
const PAGE_BYTES: u64 = 4 << 10;
const LABEL_BYTES: u64 = 256;

impl Data {
    /// As [`Self::new`], for a session that writes only to free more. Disks that are full for others
    /// keep a little room for it.
    pub fn for_freeing(self, first_serial: u64) -> Self {
        self.0.objects.skip_to_serial(first_serial);
        self
    }

    /// About what the disks would hold for shares of these lengths, once they had been moved.
    pub fn cost_of_moving(&self, lens: &[usize]) -> u64 {
        let map = self.0.objects.map();
        let cost = |len: usize| {
            let (needed, fragments) = place::usual_code(&map, len);
            (len.div_ceil(needed) as u64 + LABEL_BYTES).next_multiple_of(PAGE_BYTES)
                * fragments as u64
        };
        if self.would_pack(lens) {
            cost(lens.iter().sum())
        } else {
            lens.iter().copied().map(cost).sum()
        }
    }

    fn would_pack(&self, lens: &[usize]) -> bool {
        lens.len() > 1 && place::usual_code(&self.0.objects.map(), lens.iter().sum()).0 > 1
    }

    /// Writes the files' shares of a pack again elsewhere. It passes over a file that no longer
    /// refers to the pack, and fails with `EAGAIN` if a writer comes between.
    pub async fn evacuate(
        &self,
        pack: ObjectId,
        files: &[(FileData, impl Link)],
    ) -> Result<(), Errno> {
        let copies = try_join_all(files.iter().map(async |(data, link)| {
            let share = Some(ObjectId { file: data.file, ..pack });
            // Its other extents stay, since the keeper has found room only for the shares.
            let choose = |extents: &[Extent]| {
                extents.iter().filter(|extent| extent.object_id() == share).cloned().collect()
            };
            let batch = self.rewrite_chosen(link, 0, u64::MAX, choose).await?;
            Ok::<_, Errno>(batch.map(|batch| (data, link, batch)))
        }));
        let copies = Vec::from_iter(copies.await?.into_iter().flatten());
        let joiners = copies.iter().filter_map(|(.., batch)| Some((batch, batch.share_bytes()?)));
        let (joiners, lens): (Vec<_>, Vec<_>) = joiners.unzip();
        if self.would_pack(&lens) {
            Batch::pack_together(self, &joiners).await;
        }
        let sent = join_all(copies.iter().map(|(data, link, batch)| data.send(*link, batch))).await;
        sent.into_iter().try_for_each(|committed| committed.map(drop))
    }
}
