//! The periods of a Raft group. Those on which its safety and its failovers rest follow from the
//! election timeout.

use std::ops::Range;
use std::time::Duration;

use shoal_proto::timeouts::{
    ELECTION_TIMEOUT, LEADER_LEASE, LONGEST_ELECTION_TIMEOUT, SHORT_LEASE, fit, scale,
};

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const HEARTBEAT: Duration = scale(ELECTION_TIMEOUT, 1, 10);
/// A replica that has sent no heartbeat or echo for this long has its last one repeated.
pub const LATE: Duration = scale(HEARTBEAT, 2, 1);
/// But after this long its thread is taken to be stuck, and not starved.
pub const STUCK: Duration = millis(10_000);
/// How long a leader counts on an echo, from the *sending* of its heartbeat.
pub const LEASE: Duration = LEADER_LEASE;
/// A leader whose last echoed heartbeat is older than this asks for more time. It remembers that for so long.
pub const STRAIN: Duration = scale(HEARTBEAT, 3, 1);
pub const STRAIN_MEMORY: Duration = scale(ELECTION_TIMEOUT, 10, 1);
/// How long a follower elects nobody, from hearing its leader. It outlasts [`LEASE`] even if one
/// clock is 5% slow and the other 5% fast.
pub const PROMISE: Duration = scale(ELECTION_TIMEOUT, 9, 10);
/// The silence after which the first follower in line stands for election. It waits for leases to end,
/// within these bounds.
pub const PATIENCE: Range<Duration> = PROMISE..scale(ELECTION_TIMEOUT, 5, 4);
/// How much later each next follower in line stands for election.
pub const TURN: Duration = scale(HEARTBEAT, 3, 10);
/// The wait after a start, or after an election that has failed.
pub const ELECTION: Range<Duration> = ELECTION_TIMEOUT..LONGEST_ELECTION_TIMEOUT;
/// How long the others have to elect one of their own, before a member that is stood down may win.
pub const LAST_RESORT: Duration = scale(ELECTION.end, 2, 1);
/// How soon a pre-vote is repeated. It disturbs nobody, so it can be soon.
pub const CANVASS: Range<Duration> = HEARTBEAT..scale(HEARTBEAT, 2, 1);
/// How long a leader goes on without a majority. Its heartbeats may still be arriving, and keeping
/// the others from electing one that can hear them.
pub const ABDICATION: Duration = scale(ELECTION_TIMEOUT, 2, 1);
/// How long a successor has to take over.
pub const HANDOVER: Duration = ELECTION_TIMEOUT;
/// How long the preferred leader must have kept up before it is handed the group.
pub const PROBATION: Duration = millis(3000);
/// A follower is caught up while it has applied what was committed one to two of these ago.
pub const ALLOWED_LAG: Duration = millis(500);
/// In a surge a follower leaves unapplied as many entries as it could apply in this long.
pub const BACKLOG: Duration = millis(300);
/// But after this much silence from its leader it applies them, to be ready for the election.
pub const UNEASE: Duration = scale(HEARTBEAT, 3, 1);
/// How often a replica in doubt asks the others.
pub const QUESTION: Duration = millis(200);
/// For how long a large group counts an acknowledgment.
pub const EXPIRY: Duration = millis(7000);
/// How long after its start a replica takes those to have expired, on any clock.
pub const EXPIRED: Duration = millis(8000);
/// How often the table is checkpointed and the log compacted.
pub const HOUSEKEEPING: Duration = millis(1000);
/// How often the replicas compare digests.
pub const CONSISTENCY_CHECK: Duration = millis(2000);
/// How long a leader waits for its own disk to sync what its followers have.
pub const LATE_SYNC: Duration = millis(100);
/// A write that takes this long means that the disk has stalled.
pub const STALL: Duration = millis(3000);
/// So it has after this long, however slow the other disks have been.
pub const LONG_STALL: Duration = millis(30_000);
/// How long a piece of a snapshot may go unanswered before it is sent again.
pub const PIECE_RETRY: Duration = millis(1000);
/// How long the borrower of a table and its lender wait for each other.
pub const LENDER_SILENCE: Duration = millis(10_000);
/// How long a full disk takes entries, once its group has stood still for want of it.
pub const NEEDED: Duration = millis(10_000);
/// How long its group must have stood still for that, if its table is the next to be replaced.
pub const WEDGED_LAG: Duration = millis(2500);
/// How long a replica waits to try again for a table that did not fit.
pub const NO_ROOM: Duration = millis(15_000);
/// While space is short, the log is kept for so long for a member that is behind.
pub const STRAGGLING: Duration = millis(30_000);
/// How long the log is kept for a follower that has been sent a snapshot, however much it grows.
pub const CATCH_UP: Duration = millis(60_000);
/// For so long at a stretch, members rest in a surge.
pub const REST: Duration = millis(3000);
/// A follower that was spared has so long to catch up, before it counts as behind.
pub const EXCUSE: Duration = millis(1000);
/// A commit that takes so long has the spare followers fed again, for as long.
pub const LATE_COMMIT: Duration = millis(600);
/// So has a wait of this long in which nothing at all is committed.
pub const STANDSTILL: Duration = millis(200);
/// File data is taken to go on after a pause of this long.
pub const DATA_LULL: Duration = millis(300);

const _: () = assert!(EXPIRY.as_millis() * 105 <= EXPIRED.as_millis() * 95);
const _: () = assert!(LEASE.as_millis() * 105 <= PROMISE.as_millis() * 95);
// Nobody stands for election while it has promised not to, nor for one late heartbeat.
const _: () =
    assert!(PROMISE.as_millis() <= PATIENCE.start.as_millis() && fit(&[LATE, HEARTBEAT], LEASE));
// A follower has applied its backlog before it can be elected, and a leader outlasts a vain election.
const _: () = assert!(fit(&[UNEASE, BACKLOG], PATIENCE.start) && fit(&[ELECTION.end], ABDICATION));
// The last of five members stands in time, and a prompt group leaves its clients the lease that they count on.
const _: () = assert!(fit(&[PATIENCE.end, scale(TURN, 5, 1)], LONGEST_ELECTION_TIMEOUT));
const _: () = assert!(SHORT_LEASE.as_millis() + HEARTBEAT.as_millis() <= LEASE.as_millis());

pub fn draw(rng: &mut fastrand::Rng, range: Range<Duration>) -> Duration {
    Duration::from_micros(rng.u64(range.start.as_micros() as u64..range.end.as_micros() as u64))
}
