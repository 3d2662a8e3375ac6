//! Counts the sessions that stream data to this server, so that it can tell them when they are a crowd.

use std::time::Duration;

use shoal_proto::object::Part;
use shoal_proto::{HashSet, SessionId};
use tokio::time::Instant;

/// With so many writers, chance moves a server's share of the bytes by under a tenth.
const CROWD: usize = 128;
/// A writer counts for one or two periods after its last fragment.
const PERIOD: Duration = Duration::from_secs(15);
/// Writers of smaller fragments, or of packs, keep to a few servers anyway, and hardly fill them.
const LEAST_BYTES: u32 = 64 << 10;

pub struct Writers {
    period_began: Instant,
    /// Those of this period, up to a crowd.
    seen: HashSet<SessionId>,
    was_crowded: bool,
}

impl Writers {
    pub fn new(now: Instant) -> Self {
        Self { period_began: now, seen: HashSet::default(), was_crowded: false }
    }

    /// Counts the writer of a fragment, and says whether the server is crowded.
    pub fn note(&mut self, Part { object, .. }: Part, now: Instant) -> bool {
        if now - self.period_began >= PERIOD {
            let was_crowded = self.seen.len() == CROWD && now - self.period_began < 2 * PERIOD;
            *self = Self { was_crowded, ..Self::new(now) };
        }
        if self.seen.len() < CROWD && !object.is_pack() && object.fragment_bytes() >= LEAST_BYTES {
            self.seen.insert(object.id.session);
        }
        self.was_crowded || self.seen.len() == CROWD
    }
}

#[test]
fn only_many_recent_writers_of_large_fragments_are_a_crowd() {
    use shoal_proto::FileId;
    use shoal_proto::data::{Object, ObjectId, Placement, PlacementGroupId};

    let part = |session: usize, len| {
        let id = ObjectId { file: FileId(1), session: SessionId(session as u64), serial: 1 };
        let placement = Placement { group: PlacementGroupId(0), positions: 1, needed: 1 };
        Part { object: Object { id, len, placement, members: 0 }, index: 0 }
    };
    let began = Instant::now();
    let mut writers = Writers::new(began);
    assert!(!(0..10 * CROWD).any(|nth| writers.note(part(nth, 4096), began)));
    assert!(!(0..10 * CROWD).any(|nth| writers.note(part(nth % (CROWD - 1), 1 << 20), began)));
    let later =
        [0, 1, 2].map(|periods| writers.note(part(CROWD, 1 << 20), began + periods * PERIOD));
    assert_eq!(later, [true, true, false]);
}
