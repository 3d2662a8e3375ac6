//! Chooses how to read a fragment, to suit the disk. No I/O.
//!
//! On flash the page cache costs more CPU than the read itself, so a large fragment enters the cache only
//! when it is read again. A spinning disk would seek for each fragment. A restart wants all that were
//! written side by side, though in another order, so a region that is in demand is read whole.

use std::ops::Range;

use foldhash::fast::FixedState;
use quick_cache::UnitWeighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};

use super::index::Entry;
use crate::disk::Medium;

const LEAST_DIRECT_BYTES: u64 = 128 << 10;
/// About 64 GB of fragments, which is more than one server's share of a page cache.
const REMEMBERED_FRAGMENTS: u64 = 1 << 16;
const REGION_BYTES: u64 = 32 << 20;
/// A region is in demand once readers have asked for this much of it. A lone file has less in each.
const DEMAND_BYTES: u64 = REGION_BYTES / 8;
const REMEMBERED_REGIONS: u64 = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadMode {
    Direct,
    Cached,
    /// Through the page cache, which first takes in this span of the log file.
    Ahead(Range<u64>),
}

pub struct ReadPolicy {
    medium: Medium,
    /// The bytes lately read of each fragment on flash, or of each region. By log file and offset.
    demand: Cache<(u64, u64), u64, UnitWeighter, FixedState>,
}

impl ReadPolicy {
    pub fn new(medium: Medium) -> Self {
        let remembered = match medium {
            Medium::Flash => REMEMBERED_FRAGMENTS,
            Medium::Spinning => REMEMBERED_REGIONS,
        };
        Self {
            medium,
            demand: Cache::with(
                remembered,
                UnitWeighter,
                FixedState::default(),
                DefaultLifecycle::default(),
            ),
        }
    }

    pub fn choose(&mut self, Entry { log_file, record }: Entry, bytes: u64) -> ReadMode {
        match self.medium {
            Medium::Flash => {
                let fragment = (log_file.number, record.offset);
                if bytes < LEAST_DIRECT_BYTES || self.demand.get(&fragment).is_some() {
                    return ReadMode::Cached;
                }
                self.demand.insert(fragment, bytes);
                ReadMode::Direct
            }
            Medium::Spinning => {
                let start = record.offset - record.offset % REGION_BYTES;
                let before = self.demand.get(&(log_file.number, start)).copied().unwrap_or(0);
                // A region is read whole at most once for each time that readers ask for as much.
                self.demand.insert((log_file.number, start), (before + bytes) % REGION_BYTES);
                match before < DEMAND_BYTES && before + bytes >= DEMAND_BYTES {
                    true => ReadMode::Ahead(start..start + REGION_BYTES),
                    false => ReadMode::Cached,
                }
            }
        }
    }
}
