//! The memory that one user's listings take.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use shoal_proto::meta::Listed;
use shoal_proto::{Entry, Errno, HashMap, codec};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::budget::{Budget, Charge};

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
    in_flight: Semaphore,
    pages: Mutex<HashMap<Arc<[u8]>, Weak<Encoded>>>,
}

/// One listing's hold on a page.
pub(super) struct Names {
    encoded: Arc<Encoded>,
    _charge: Charge,
}

/// Encoded, a name takes a dozen bytes beside its own.
struct Encoded {
    bytes: Arc<[u8]>,
    pool: Arc<Pool>,
    _charge: Charge,
}

impl ListingMemory {
    /// `budget` is in bytes.
    pub fn new(budget: Budget) -> Self {
        let in_flight = Semaphore::new(PAGES_IN_FLIGHT);
        Self(Arc::new(Pool { budget, in_flight, pages: Mutex::default() }))
    }

    /// Waits until so many `pages` may be asked for.
    pub(super) async fn room_to_fetch(&self, pages: usize) -> SemaphorePermit<'_> {
        let room = self.0.in_flight.acquire_many(pages.min(PAGES_IN_FLIGHT) as u32);
        room.await.expect("the semaphore is never closed")
    }

    /// Sets room aside for names that are kept elsewhere.
    pub fn charge(&self, bytes: usize) -> Result<Charge, Errno> {
        self.0.budget.charge(bytes).ok_or(Errno::NoMemory)
    }

    pub(super) fn keep(&self, page: &[Listed]) -> Result<Names, Errno> {
        let _charge = self.charge(BYTES_PER_PAGE)?;
        let names = Vec::from_iter(page.iter().map(|listed| (&listed.name, listed.entry)));
        let bytes = Arc::<[u8]>::from(codec::encode(&names));
        let mut pages = self.0.pages.lock();
        if let Some(encoded) = pages.get(&bytes).and_then(Weak::upgrade) {
            return Ok(Names { encoded, _charge });
        }
        let (pool, whole) = (self.0.clone(), self.charge(bytes.len())?);
        let encoded = Arc::new(Encoded { bytes: bytes.clone(), pool, _charge: whole });
        pages.insert(bytes, Arc::downgrade(&encoded));
        Ok(Names { encoded, _charge })
    }
}

impl Names {
    pub fn decode(&self) -> Vec<(&[u8], Entry)> {
        codec::decode(&self.encoded.bytes).expect("we encoded them")
    }
}

impl Drop for Encoded {
    fn drop(&mut self) {
        let mut pages = self.pool.pages.lock();
        if pages.get(&self.bytes).is_some_and(|latest| latest.strong_count() == 0) {
            pages.remove(&self.bytes);
        }
    }
}
