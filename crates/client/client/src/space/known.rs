//! What a client remembers of the free space.

use shoal_proto::manager::Capacity;
use tokio::time::Instant;

/// The managers' last word.
#[derive(Default)]
pub struct KnownSpace {
    pub told: Option<(Capacity, Instant)>,
    pub next_renewal: Option<Instant>,
}
