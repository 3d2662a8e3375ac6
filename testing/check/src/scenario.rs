//! The scenarios. Each starts a cluster of its own in a new directory, where it leaves the nodes'
//! logs and the history. Call [`sandbox::enter`](crate::sandbox::enter) first.

mod attrition;
mod backups;
mod contention;
mod failed_syncs;
mod faults;
mod features;
mod flipped_bits;
mod in_turn;
mod live_writers;
mod loads;
mod lost_writes;
mod managers_away;
mod networks;
mod overlapping_writes;
mod partial_faults;
mod recovery_storm;
mod rush;
mod scarce_locks;
mod shared_files;
mod stale_caches;
mod stuck_holder;
mod system_calls;
mod upgrade;
mod vouch;

use std::path::{Path, PathBuf};

pub use self::attrition::attrition;
pub use self::backups::backups;
pub use self::contention::contention;
pub use self::failed_syncs::failed_syncs;
pub use self::faults::{Faults, faults};
pub use self::features::features;
pub use self::flipped_bits::flipped_bits;
pub use self::live_writers::live_writers;
pub use self::loads::{Choice, loads};
pub use self::lost_writes::lost_writes;
pub use self::managers_away::managers_away;
pub use self::networks::networks;
pub use self::overlapping_writes::{cached_readers, overlapping_writes};
pub use self::partial_faults::partial_faults;
pub use self::recovery_storm::{Storm, recovery_storm};
pub use self::rush::{Rush, rush};
pub use self::scarce_locks::scarce_locks;
pub use self::shared_files::shared_files;
pub use self::stale_caches::stale_caches;
pub use self::stuck_holder::stuck_holder;
pub use self::system_calls::system_calls;
pub use self::upgrade::upgrade;
pub use self::vouch::vouch;
use crate::Repertoire;
use crate::rig::company::{Cast, Preload};

/// The options of a scenario that deals its faults one at a time.
#[derive(clap::Args)]
pub struct Series {
    /// How many faults follow a time with none.
    #[arg(long, default_value_t = 20)]
    count: usize,
    /// Have this library preloaded on every second mount.
    #[arg(long, value_name = "LIBRARY")]
    preload: Option<PathBuf>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Series {
    fn cast<'a>(
        &'a self,
        repertoire: Repertoire,
        libraries: u8,
        how: impl FnOnce(&'a Path) -> Preload<'a>,
    ) -> Cast<'a> {
        Cast { libraries, preload: self.preload.as_deref().map(how), repertoire, seed: self.seed }
    }
}
