//! The regular files of a directory that has been listed, in the orders in which programs go through them.

use std::sync::OnceLock;

use shoal_client::ByCookie;
use shoal_proto::{Kind, Name};

/// The first so many names, or bytes of them, are kept. To sort them takes some 10 ms.
const MOST_NAMES: usize = 1 << 16;
const MOST_BYTES: usize = 2 << 20;

#[derive(Clone, Copy)]
pub enum Order {
    AsListed,
    Sorted,
}

impl Order {
    pub const ALL: [Self; 2] = [Self::AsListed, Self::Sorted];
}

#[derive(Default)]
pub struct Listed {
    bytes: Vec<u8>,
    /// Where each name ends in those.
    ends: Vec<u32>,
    /// Places in the listing, by name. Most listings never need it.
    sorted: OnceLock<Vec<u32>>,
}

impl Listed {
    /// `None` if it has no regular file.
    pub fn of(listing: &mut ByCookie) -> Option<Self> {
        let (mut listed, mut after) = (Self::default(), 0);
        let mut seen = 0;
        while seen < MOST_NAMES && listed.bytes.len() < MOST_BYTES {
            let page = listing.read(after).ok()?;
            let Some(last) = page.last() else { break };
            (after, seen) = (last.2, seen + page.len());
            for (name, ..) in page.iter().filter(|it| it.1.kind == Kind::File) {
                listed.bytes.extend(*name);
                listed.ends.push(listed.bytes.len() as u32);
            }
        }
        (!listed.ends.is_empty()).then_some(listed)
    }

    pub fn place(&self, order: Order, name: &Name) -> Option<i64> {
        let sorted = self.sorted();
        let rank = sorted.binary_search_by_key(&name.as_bytes(), |it| self.nth(*it)).ok()?;
        Some(match order {
            Order::AsListed => sorted[rank].into(),
            Order::Sorted => rank as i64,
        })
    }

    pub fn name(&self, order: Order, place: i64) -> Option<Name> {
        let place = u32::try_from(place).ok().filter(|it| (*it as usize) < self.ends.len())?;
        let nth = match order {
            Order::AsListed => place,
            Order::Sorted => self.sorted()[place as usize],
        };
        Name::new(self.nth(nth)).ok()
    }

    fn nth(&self, nth: u32) -> &[u8] {
        let start = nth.checked_sub(1).map_or(0, |before| self.ends[before as usize]);
        &self.bytes[start as usize..self.ends[nth as usize] as usize]
    }

    fn sorted(&self) -> &[u32] {
        self.sorted.get_or_init(|| {
            let mut all = Vec::from_iter(0..self.ends.len() as u32);
            all.sort_unstable_by_key(|it| self.nth(*it));
            all
        })
    }
}
