//! Spreads the reading of a hot fragment over other servers, its **lenders**.
//!
//! The owner serves the first few readers, and refers the rest to its lenders in turn. A lender fetches
//! the fragment once, and keeps it in memory while it is read.
//!
//! Invariant: no copy is ever recalled. Objects never change, a lender checks each capability as the
//! owner would, and a reader checks the writer's checksums, which include the block's whole address.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use quick_cache::{UnitWeighter, Weighter};
use shoal_proto::data::Fragment;
use shoal_proto::map::ClusterMap;
use shoal_proto::object::{Part, Refusal};
use shoal_proto::{NodeId, SessionId, mark};
use tokio::sync::OnceCell;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

/// Owners count reads afresh this often, and lenders drop the copies that nobody has read meanwhile.
const PERIOD: Duration = Duration::from_secs(30);
/// The owner, and then each lender in its turn, sends this many times the fragment's length. So fetching
/// the copies adds at most a quarter to the traffic.
const TURN: u64 = 4;
/// The owner sends each lender a copy. About the root of the largest crowd balances the two loads.
const MOST_LENDERS: usize = 128;
const MOST_COUNTED: u64 = 4096;
const MOST_COPIED_BYTES: u64 = 64 << 20;
/// About what the table takes for each copy.
const OVERHEAD_BYTES: u64 = 512;

pub struct Hot {
    heat: Mutex<Cache<Part, Heat, UnitWeighter, FixedState>>,
    copies: Mutex<Cache<Part, Copy, ByLength, FixedState>>,
}

/// How much an owner's fragment has been read in this period.
#[derive(Default)]
struct Heat {
    bytes: u64,
    /// One client that reads again and again is no crowd.
    last_reader: Option<SessionId>,
    lenders: Option<Vec<NodeId>>,
}

#[derive(Default)]
struct Copy {
    fragment: Arc<OnceCell<Fragment>>,
    was_read: std::cell::Cell<bool>,
}

#[derive(Clone)]
struct ByLength;

impl Weighter<Part, Copy> for ByLength {
    fn weight(&self, part: &Part, _: &Copy) -> u64 {
        OVERHEAD_BYTES + u64::from(part.object.fragment_bytes())
    }
}

impl Default for Hot {
    fn default() -> Self {
        let heat = Cache::with(
            MOST_COUNTED,
            UnitWeighter,
            FixedState::default(),
            DefaultLifecycle::default(),
        );
        let copies = Cache::with(
            MOST_COPIED_BYTES,
            ByLength,
            FixedState::default(),
            DefaultLifecycle::default(),
        );
        Self { heat: Mutex::new(heat), copies: Mutex::new(copies) }
    }
}

impl Hot {
    /// Counts a read at the owner. Returns the lender whose turn it is, unless the owner should serve it.
    pub fn refer(
        &self,
        map: &ClusterMap,
        reader: SessionId,
        part: Part,
        bytes: usize,
    ) -> Option<NodeId> {
        let mut all = self.heat.lock();
        let mut heat =
            all.get_mut_or_insert_with(&part, || Ok::<_, ()>(Heat::default())).ok()??;
        let turn = heat.bytes / (TURN * u64::from(part.object.fragment_bytes()));
        if heat.last_reader.replace(reader) != Some(reader) || turn > 0 {
            heat.bytes += bytes as u64;
        }
        let turn = turn.checked_sub(1)? as usize;
        let lenders = heat.lenders.get_or_insert_with(|| lenders_of(map, part));
        let up = || lenders.iter().copied().filter(|&lender| map.is_up(lender));
        // One lender alone would be as busy as the owner was.
        let count = Some(up().count()).filter(|&count| count > 1)?;
        up().nth(turn % count)
    }

    /// Some `blocks` of this server's copy, which `fetch` brings whole if there is none.
    pub async fn lend(
        &self,
        part: Part,
        blocks: Range<u32>,
        fetch: impl Future<Output = Result<Fragment, Refusal>>,
    ) -> Result<Fragment, Refusal> {
        let copy = {
            let mut copies = self.copies.lock();
            let copy = copies.get_or_insert_with(&part, || Ok::<_, Refusal>(Copy::default()))?;
            let copy = copy.ok_or(Refusal::Unsure)?;
            copy.was_read.set(true);
            copy.fragment.clone()
        };
        let Fragment { bytes, sums } = copy.get_or_try_init(|| fetch).await?;
        mark!("a lender served blocks of a hot fragment");
        let sums = sums[blocks.start as usize..blocks.end as usize].to_vec();
        Ok(Fragment { bytes: bytes.slice(part.object.block_bytes(&blocks)), sums })
    }

    pub async fn cool(&self) {
        loop {
            sleep(PERIOD).await;
            self.heat.lock().clear();
            self.copies.lock().retain(|_, copy| copy.was_read.replace(false));
        }
    }
}

/// The servers that hold nothing of the object are dealt out to its data fragments, from a start that
/// differs from object to object. So no server lends two of them.
fn lenders_of(map: &ClusterMap, Part { object, index }: Part) -> Vec<NodeId> {
    let owners = Vec::from_iter(Part::all(object).filter_map(|part| map.groups.owner(part)));
    let mut others =
        Vec::from_iter(map.groups.servers.keys().copied().filter(|it| !owners.contains(it)));
    let address = [object.id.file.0, object.id.session.0, object.id.serial].map(u64::to_le_bytes);
    let start = xxh3_64(address.as_flattened()).checked_rem(others.len() as u64);
    others.rotate_left(start.unwrap_or(0) as usize);
    let needed = usize::from(object.placement.needed);
    others
        .into_iter()
        .skip(usize::from(index) % needed)
        .step_by(needed)
        .take(MOST_LENDERS)
        .collect()
}
