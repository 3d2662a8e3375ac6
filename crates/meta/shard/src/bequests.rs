//! Cache locks that a splitting directory's home has left to this shard.
//!
//! Their leases are the home's, so they may outlast all that this shard's last leader granted. Every
//! replica therefore remembers them for a lease, in case it is elected meanwhile.

use shoal_locks::CacheLocks;
use shoal_namespace::{Record, Step};
use shoal_proto::lock::LockKey;
use shoal_proto::timeouts::LEASE_WITH_DRIFT;
use shoal_proto::{SessionId, Time};

/// Each with the time at which its record was applied.
#[derive(Default)]
pub struct Bequests(Vec<(Time, LockKey, SessionId)>);

impl Bequests {
    pub fn note(&mut self, now: Time, records: &[Record]) {
        self.0.retain(|(applied, ..)| now < *applied + LEASE_WITH_DRIFT);
        for record in records {
            let Record::Prepare { steps, .. } = record else { continue };
            for step in steps {
                if let Step::Inherit(locks) = step {
                    self.0.extend(locks.iter().map(|&(key, holder)| (now, key, holder)));
                }
            }
        }
    }

    pub fn pass_to(&self, locks: &mut CacheLocks) {
        self.0.iter().for_each(|&(applied, key, holder)| locks.inherit(applied, key, holder));
    }
}
