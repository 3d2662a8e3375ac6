//! Mends a damaged fragment block by block, when too few of its object's fragments are whole.
//!
//! A row is the same block of every fragment. Each row is a code of its own, so an object is whole
//! while no row has more bad blocks than parity, however many fragments have one.

use std::collections::BTreeMap;

use bytes::BytesMut;
use shoal_proto::data::Fragment;
use shoal_proto::object::{Part, Refusal};

use super::sources::Sources;
use crate::duties::Outcome;

impl Sources<'_> {
    /// The whole fragment, from this server's good blocks of it and the rows of the others.
    pub(super) async fn salvage(&self, part: Part) -> Result<Fragment, Outcome> {
        let (mut bytes, mut sums) = (BytesMut::new(), Vec::new());
        for row in 0..part.object.blocks() {
            let block = match self.server.store.get(part, row..row + 1).await {
                Ok(block) => block,
                Err(Refusal::Corrupt | Refusal::Unsure) => self.solve_row(part, row).await?,
                Err(_) => return Err(Outcome::Interrupted),
            };
            bytes.extend_from_slice(&block.bytes);
            sums.extend(block.sums);
        }
        Ok(Fragment { bytes: bytes.freeze(), sums })
    }

    async fn solve_row(&self, part: Part, row: u32) -> Result<Fragment, Outcome> {
        let (mut known, mut failure, blocks) = (BTreeMap::new(), Outcome::Stuck, row..row + 1);
        for source in Part::all(part.object) {
            match self.fetch_blocks(source, blocks.clone()).await {
                // A former owner still has it.
                Ok(block) if source == part => return Ok(block),
                Ok(block) => _ = known.insert(source.index, block.bytes),
                Err(Outcome::Interrupted) => failure = Outcome::Interrupted,
                Err(_) => {}
            }
            if known.len() == usize::from(part.object.placement.needed) {
                return Ok(shoal_erasure::rebuild(&part.object, part.index, &blocks, &known));
            }
        }
        Err(failure)
    }
}
