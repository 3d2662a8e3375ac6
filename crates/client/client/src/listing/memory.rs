//! The memory that one user's listings take, and the disk that the long ones go on to.

use std::hash::BuildHasher;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use shoal_proto::{Entry, Errno, HashMap, codec};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::budget::{Budget, Charge};
use crate::overflow::{Overflow, Spilled};

/// How many pages may be on their way at once. With its attributes each takes about 300 KiB.
const PAGES_IN_FLIGHT: usize = 256;
/// What a listing keeps for each of its pages, beside the names.
const BYTES_PER_PAGE: usize = 512;

/// Holds pages of names, and each only once: the ranks of a job that all list one directory need
/// little more than one of them. Clones are the same memory.
#[derive(Clone)]
pub struct ListingMemory(Arc<Pool>);

struct Pool {
    budget: Budget,
    /// A listing's pages beyond so many bytes go to the disk, within this budget.
    disk: Option<(usize, Budget)>,
    /// Whether they stay in memory where the disk does not take them.
    is_disk_optional: bool,
    in_flight: Semaphore,
    sorting: Semaphore,
    /// By a hash of their bytes.
    pages: Mutex<HashMap<u64, Weak<Encoded>>>,
}

/// One listing's hold on a page.
pub(super) struct Names {
    encoded: Arc<Encoded>,
    _charge: Charge,
}

/// Encoded, a name takes a dozen bytes beside its own.
struct Encoded {
    stored: Stored,
    hash: u64,
    pool: Arc<Pool>,
}

enum Stored {
    InMemory { bytes: Arc<[u8]>, _charge: Charge },
    OnDisk(Spilled),
}

impl ListingMemory {
    /// `budget` is in bytes.
    pub fn new(budget: Budget) -> Self {
        Self::with_disk(budget, None, false)
    }

    /// Keeps only the first `bytes` of each listing in `memory`.
    pub fn overflowing(memory: Budget, bytes: usize, disk: Budget) -> Self {
        Self::with_disk(memory, Some((bytes, disk)), false)
    }

    /// With the same budgets, for listings that leave the memory to others: beyond `bytes` they prefer the disk.
    pub fn sparing(&self, bytes: usize) -> Self {
        let disk = self.0.disk.as_ref().map(|(_, disk)| (bytes, disk.clone()));
        Self::with_disk(self.0.budget.clone(), disk, true)
    }

    fn with_disk(budget: Budget, disk: Option<(usize, Budget)>, is_disk_optional: bool) -> Self {
        let [in_flight, sorting] = [PAGES_IN_FLIGHT; 2].map(Semaphore::new);
        Self(Arc::new(Pool {
            budget,
            disk,
            is_disk_optional,
            in_flight,
            sorting,
            pages: Mutex::default(),
        }))
    }

    /// Waits until so many `pages` may be asked for.
    pub(super) async fn room_to_fetch(&self, pages: usize) -> SemaphorePermit<'_> {
        room_in(&self.0.in_flight, pages).await
    }

    /// Waits until so many `pages` may be decoded at once.
    pub(super) async fn room_to_sort(&self, pages: usize) -> SemaphorePermit<'_> {
        room_in(&self.0.sorting, pages).await
    }

    /// Sets room aside for names that are kept elsewhere.
    pub fn charge(&self, bytes: usize) -> Result<Charge, Errno> {
        self.0.budget.charge(bytes).ok_or(Errno::NoMemory)
    }

    /// Adds the page's bytes to those that its listing has `kept`.
    pub(super) fn keep<'a>(
        &self,
        page: impl Iterator<Item = (&'a [u8], Entry)>,
        kept: &mut usize,
    ) -> Result<Names, Errno> {
        let _charge = self.charge(BYTES_PER_PAGE)?;
        let bytes = codec::encode(&Vec::from_iter(page));
        *kept += bytes.len();
        let hash = foldhash::quality::FixedState::default().hash_one(&bytes);
        let known = self.0.pages.lock().get(&hash).and_then(Weak::upgrade);
        if let Some(encoded) = known.filter(|it| it.load().is_ok_and(|it| *it == bytes)) {
            return Ok(Names { encoded, _charge });
        }
        let disk = self.0.disk.as_ref().filter(|(most, _)| *kept > *most);
        let spill =
            |(_, disk): &(_, Budget)| Overflow::get()?.put(&bytes, disk.charge(bytes.len())?);
        let stored = match disk.map(spill) {
            Some(Some(spilled)) => Stored::OnDisk(spilled),
            Some(None) if !self.0.is_disk_optional => return Err(Errno::NoMemory),
            _ => Stored::InMemory { _charge: self.charge(bytes.len())?, bytes: bytes.into() },
        };
        let encoded = Arc::new(Encoded { stored, hash, pool: self.0.clone() });
        self.0.pages.lock().insert(hash, Arc::downgrade(&encoded));
        Ok(Names { encoded, _charge })
    }
}

async fn room_in(room: &Semaphore, pages: usize) -> SemaphorePermit<'_> {
    let room = room.acquire_many(pages.min(PAGES_IN_FLIGHT) as u32);
    room.await.expect("the semaphore is never closed")
}

impl Names {
    /// For [`decode`].
    pub fn load(&self) -> Result<Arc<[u8]>, Errno> {
        self.encoded.load()
    }
}

/// Fails only if the local disk has changed the bytes.
pub(super) fn decode(bytes: &[u8]) -> Result<Vec<(&[u8], Entry)>, Errno> {
    codec::decode(bytes).or(Err(Errno::Io))
}

impl Encoded {
    fn load(&self) -> Result<Arc<[u8]>, Errno> {
        match &self.stored {
            Stored::InMemory { bytes, .. } => Ok(bytes.clone()),
            Stored::OnDisk(spilled) => spilled.read().map(Arc::from).or(Err(Errno::Io)),
        }
    }
}

impl Drop for Encoded {
    fn drop(&mut self) {
        let mut pages = self.pool.pages.lock();
        if pages.get(&self.hash).is_some_and(|latest| latest.strong_count() == 0) {
            pages.remove(&self.hash);
        }
    }
}

#[cfg(test)]
mod tests {
    use shoal_proto::meta::Listed;
    use shoal_proto::{FileId, Kind, Name};

    use super::*;

    #[test]
    fn sparing_listings_fill_the_disk_before_the_memory() {
        let memory =
            ListingMemory::overflowing(Budget::new(1 << 20), 1 << 19, Budget::new(4 << 20));
        let (sparing, entry) = (memory.sparing(0), Entry { file: FileId(9), kind: Kind::File });
        let list = |number: u8| sparing.keep([(&[number; 100_000][..], entry)].into_iter(), &mut 0);
        let _on_disk = Vec::from_iter((0..40).map(|number| list(number).unwrap()));
        assert!(memory.charge(1 << 19).is_ok());
        let _in_memory = Vec::from_iter((40..48).map(|number| list(number).unwrap()));
        assert!(memory.charge(1 << 19).is_err());
    }

    #[test]
    fn a_long_listing_goes_on_to_the_disk_where_its_equals_share_it_and_it_is_bounded_too() {
        let page = |number: u64| {
            let entry = Entry { file: FileId(number), kind: Kind::File };
            let name = |at| Name::new(format!("{number}.{at:0200}")).unwrap();
            Vec::from_iter((0..500).map(|at| Listed { name: name(at), entry, attr: None }))
        };
        let memory =
            ListingMemory::overflowing(Budget::new(1 << 20), 1 << 19, Budget::new(4 << 20));
        let list = |pages: std::ops::Range<u64>| -> Result<Vec<_>, _> {
            let mut kept = 0;
            let keep = |page: Vec<Listed>| {
                memory.keep(page.iter().map(|it| (it.name.as_bytes(), it.entry)), &mut kept)
            };
            pages.map(page).map(keep).collect()
        };
        let listings = [(); 3].map(|()| list(0..40).unwrap());
        for (number, names) in (0..).zip(&listings[2]) {
            let bytes = names.load().unwrap();
            let (names, made) = (decode(&bytes).unwrap(), page(number));
            assert!(names.into_iter().eq(made.iter().map(|it| (it.name.as_bytes(), it.entry))));
        }
        assert_eq!(list(0..60).err(), Some(Errno::NoMemory));
        drop(listings);
        assert!(list(100..140).is_ok());
    }
}
