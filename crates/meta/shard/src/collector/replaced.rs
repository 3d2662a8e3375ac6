//! Holds the objects that a compaction has replaced, until every member of the shard has that entry.
//!
//! A member that lags knows only the old objects. If it is all that a vouch has left, files that nobody has changed
//! need them. But a member may stay away for good, so an object is let go once a disk that has it runs short of room.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shoal_proto::Time;
use shoal_proto::data::{Object, Placement};
use shoal_proto::full_disks::Positions;
use shoal_proto::timeouts::READER_GRACE;

/// A member that keeps up has every entry of this age, with much to spare.
const LAG: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Replaced {
    /// With the time at which each was replaced, in order.
    objects: BTreeMap<Placement, VecDeque<(Time, Object)>>,
    /// When every member last kept up.
    whole_at: Time,
}

impl Replaced {
    pub fn add(&mut self, now: Time, object: Object) {
        self.objects.entry(object.placement).or_default().push_back((now, object));
    }

    pub fn note_whole(&mut self, now: Time) {
        self.whole_at = now;
    }

    /// Up to `most` of those that may be deleted. `is_due` tells whether a grace period that ends then is over.
    pub fn take(
        &mut self,
        is_due: impl Fn(Time) -> bool,
        tight: &Positions,
        most: usize,
    ) -> Vec<Object> {
        let mut taken = Vec::new();
        self.objects.retain(|placement, queue| {
            let is_in_the_way = tight.hold_part_of(*placement);
            let may_go = |(since, _): &mut (Time, Object)| {
                is_due(*since + READER_GRACE) && (*since + LAG <= self.whole_at || is_in_the_way)
            };
            let room = most - taken.len();
            taken.extend(
                std::iter::from_fn(|| queue.pop_front_if(may_go)).take(room).map(|it| it.1),
            );
            !queue.is_empty()
        });
        taken
    }
}
