//! Which repairs come first: those of the objects that are nearest to being lost. No I/O.
//!
//! This goes by the map alone, so a second failure reorders a rebuild that is under way.

use shoal_proto::data::Placement;
use shoal_proto::group::Group;
use shoal_proto::map::ClusterMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// The object would not survive one more loss.
    Critical,
    Degraded,
    /// Its fragments are only moving, or one has rotted.
    Routine,
}

impl Urgency {
    pub const IN_ORDER: [Self; 3] = [Self::Critical, Self::Degraded, Self::Routine];

    /// Of an object in a group that has `lost` these positions.
    pub fn of(placement: Placement, lost: u16) -> Self {
        match (placement.positions & lost).count_ones() as u8 {
            0 => Self::Routine,
            lost if lost + placement.needed < placement.fragments() => Self::Degraded,
            _ => Self::Critical,
        }
    }
}

/// The positions whose fragments may be on no server that is up, as a bit mask.
pub fn lost_positions(map: &ClusterMap, group: &Group) -> u16 {
    let is_lost = |&position: &u8| {
        let mut whole = group.holders(position).skip(group.is_catching_up(position).into());
        !whole.any(|holder| map.is_up(holder))
    };
    group.positions().filter(is_lost).map(|position| 1 << position).sum()
}
