//! The sizes at which a metadata server changes its ways.

use std::time::Duration;

/// Servers run with [`Thresholds::SHIPPED`]. A simulation shrinks them, to reach with dozens of
/// clients what a server reaches with thousands. No answer may depend on them.
#[derive(Clone, Copy, Debug)]
pub struct Thresholds {
    /// How many cache locks it keeps track of.
    pub lock_room: usize,
    /// A directory that this many sessions use within one window of time is crowded.
    pub crowd: usize,
    /// A crowded directory splits when this many new names are wanted within one window, for every
    /// 16 shards that the split would burden. A checkpoint is then known within milliseconds, while
    /// a small directory stays whole however many fill it.
    pub split_additions: usize,
    /// A directory with this many names splits, however slowly they came.
    pub split_names: u64,
    /// How many stripes it then gets, unless a crowd uses it.
    pub first_width: u16,
    /// How many times as many it gets whenever its home has a quarter of those names again.
    pub widening_factor: u16,
    /// With this many operations under way, a leader turns clients away.
    pub most_ops: usize,
    /// The most operations that one turn wakes, so that a crowd does not hold up Raft's heartbeats.
    pub wakes_per_turn: usize,
    /// The most records in one entry of the log.
    pub batch_records: usize,
    /// How many bytes of file data may be on their way through the log. Commits beyond that queue
    /// at the leader, where creates pass them, and not in the log, where nothing can. With less, a
    /// server that is often kept from running spends a checkpoint waiting for round trips.
    pub bulk_window_bytes: u64,
    /// The least window of credit that a relay has for its sessions' file data. It is enough to keep
    /// disks and links busy, and more than any one session takes.
    pub credit_window_bytes: u64,
    /// So many of a relay's sessions may ask one question at once. More wait for company, and share a
    /// request. A small job thus never waits.
    pub lone_askers: usize,
    /// So many creates and commits that wait at one server are a burst.
    pub burst_requests: usize,
    /// A shard is late if it works at the median pace divided by this, and requests wait for it so many times as long
    /// as for the median shard, and the margin longer.
    pub slow_factor: f64,
    pub wait_margin: Duration,
    /// A leader grants bids if over this share of its peers find its shards late.
    pub behind_share: f64,
    /// What a handover in mid-burst is taken to cost the shard.
    pub handover_time: Duration,
}

impl Thresholds {
    pub const SHIPPED: Self = Self {
        lock_room: shoal_locks::LOCK_ROOM,
        crowd: 32,
        split_additions: 128,
        split_names: 1024,
        first_width: 16,
        widening_factor: 4,
        most_ops: 1 << 18,
        wakes_per_turn: 8192,
        batch_records: 1024,
        bulk_window_bytes: 4 << 20,
        credit_window_bytes: 8 * shoal_proto::flow::CREDIT_QUANTUM,
        lone_askers: 8,
        burst_requests: 32,
        slow_factor: 1.5,
        wait_margin: Duration::from_millis(100),
        behind_share: 0.5,
        handover_time: Duration::from_millis(200),
    };

    /// How many new names so many sessions must want within one window, for a split to pay.
    pub(crate) fn new_names_to_split(&self, sessions: usize, shards: u16) -> usize {
        let for_a_crowd = self.split_additions * usize::from(shards.div_ceil(16));
        if sessions < self.crowd { self.split_names as usize } else { for_a_crowd }
    }

    /// To list so many names costs a shard about as much as to be asked at all.
    pub(crate) const fn stripe_names_to_widen(&self) -> u64 {
        self.split_names / 4
    }

    /// If a shard that is down delays a split, the directory may grow to this many names.
    pub(crate) const fn names_before_split(&self) -> u64 {
        8 * self.split_names
    }
}

const _: () = assert!(
    2 * Thresholds::SHIPPED.names_before_split() <= shoal_namespace::plan::MAX_NAMES_TO_SPLIT
);
