//! How long nodes wait for each other: ten roots, what follows from them, and the relations that
//! must hold, which the compiler checks. `docs/design/timing.md` puts them on one line of time.
//!
//! A period that only paces a node's own work, such as a sweep, is kept beside that work. Nothing
//! on another node depends on it.

use std::time::Duration;

/// `span` times `numerator / denominator`, to the millisecond.
pub const fn scale(span: Duration, numerator: u64, denominator: u64) -> Duration {
    Duration::from_millis(span.as_millis() as u64 * numerator / denominator)
}

/// Whether these, one after another, take less than `limit`.
pub const fn fit(spans: &[Duration], limit: Duration) -> bool {
    match spans {
        [] => !limit.is_zero(),
        [first, rest @ ..] => fit(rest, limit.saturating_sub(*first)),
    }
}

// The roots.

/// The longest that a failover may stall a call. It is promised.
pub const FAILOVER_LIMIT: Duration = Duration::from_secs(60);
/// The longest that a stuck client may hold up names and readers. It is promised.
pub const STUCK_CLIENT_LIMIT: Duration = Duration::from_secs(2);
/// The longest that a client may trust its cache locks on a shard, from the *sending* of the request whose
/// reply renewed them.
pub const LEASE: Duration = Duration::from_secs(1);
/// About the silence after which a Raft follower stands for election.
pub const ELECTION_TIMEOUT: Duration = Duration::from_secs(1);
/// The silence after which a dialer gives up a connection on which it expects something.
pub const CONNECTION_TIMEOUT: Duration = Duration::from_millis(1800);
/// How long a shard waits for a client's or another shard's answer before it asks again.
pub const RESEND_PERIOD: Duration = Duration::from_millis(250);
/// The silence after which the managers mark a server down.
pub const DOWN_AFTER: Duration = Duration::from_secs(3);
/// The silence after which what a server holds is made again elsewhere. It outlasts a restart.
pub const GONE_AFTER: Duration = Duration::from_secs(60);
/// The silence after which a session is evicted.
pub const EVICTION_TIMEOUT: Duration = Duration::from_secs(30);
/// About the longest that a write stays unflushed.
pub const COMMIT_PERIOD: Duration = Duration::from_secs(30);
/// How long a handshake may take. A dialer may be one of thousands that all connect at once.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);

// Locks.

/// How long a server takes a lease to last.
pub const LEASE_WITH_DRIFT: Duration = scale(LEASE, 11, 10);
/// How long a shard's leader counts on its followers, from the *sending* of a heartbeat that they echo.
pub const LEADER_LEASE: Duration = scale(ELECTION_TIMEOUT, 8, 10);
/// A client's lease usually ends with its leader's, so that no new leader need wait for it. It lasts this long.
pub const SHORT_LEASE: Duration = LEADER_LEASE.saturating_sub(scale(ELECTION_TIMEOUT, 1, 10));
/// A client that uses its cache renews its leases when this much is left.
pub const RENEWAL_LEAD: Duration = scale(LEASE, 2, 5);
/// For how long after its request an open to write may serve others from the cache. Its shard remembers it for a lease.
pub const WRITE_OPEN_LIFETIME: Duration = scale(LEASE, 9, 10);
/// How often a client repeats what a shard remembers only for a lease.
pub const RENEWAL_PERIOD: Duration = scale(LEASE, 1, 2);
/// How soon a relay comes back to what it has put off, such as a request that waits for company.
pub const RELAY_REMINDER: Duration = Duration::from_millis(10);
/// Sessions that ask a relay the same question within this count as asking at once.
pub const SHARING_WINDOW: Duration = scale(RELAY_REMINDER, 2, 1);
/// How long a preloaded thread answers by itself, before it lets its daemon see the cache in use.
pub const RENEWAL_NOTICE: Duration = scale(LEASE, 1, 10);
/// How long a relay gathers its sessions' renewals, before it sends each shard one request for all.
pub const RENEWAL_BATCH: Duration = scale(LEASE, 1, 5);
/// How long it gathers the shards' answers, before it sends each session one message with all.
pub const RENEWED_BATCH: Duration = scale(LEASE, 1, 50);
/// How long a client that only reads waits for a writer that says nothing.
pub const WRITER_DEADLINE: Duration = scale(STUCK_CLIENT_LIMIT, 3, 4);
/// How long the mover of a directory waits for a watcher that keeps saying that it is following the move.
pub const WATCHER_LIMIT: Duration = scale(FAILOVER_LIMIT, 1, 2);
/// For how long after its lease a watcher is expected back.
pub const WATCHER_GRACE: Duration = scale(LEASE, 7, 10);
/// The same while a relay is missing, which may be the watcher's.
pub const WATCHER_DETOUR: Duration = scale(CONNECTION_TIMEOUT, 5, 3);
/// The longest pause between two reports of a wait for an `fcntl` lock.
pub const LOCK_WAIT_PERIOD: Duration = LEASE;
/// The silence after which the deadlock detector forgets such a wait.
pub const LOCK_WAIT_LIFETIME: Duration = scale(LOCK_WAIT_PERIOD, 5, 1);

// Clocks drift by up to 5% each.
const _: () = assert!(fit(&[scale(LEASE, 105, 100)], LEASE_WITH_DRIFT));
// A renewal is answered before the lease lapses, with a quarter of it to spare for queues.
const _: () = assert!(fit(&[RENEWAL_BATCH, RENEWED_BATCH, scale(SHORT_LEASE, 1, 4)], RENEWAL_LEAD));
const _: () = assert!(fit(&[RENEWAL_LEAD, RENEWAL_BATCH, RENEWED_BATCH], SHORT_LEASE));
// A preloaded thread's late notice takes no more than half of that quarter.
const _: () = assert!(fit(&[RENEWAL_NOTICE], scale(LEASE, 1, 8)));
// A stuck client is waited out in time, though its silence is noticed only at the next resend.
const _: () = assert!(fit(&[LEASE_WITH_DRIFT, RESEND_PERIOD], STUCK_CLIENT_LIMIT));
const _: () = assert!(fit(&[WRITER_DEADLINE, RESEND_PERIOD], STUCK_CLIENT_LIMIT));
const _: () = assert!(fit(&[LEASE_WITH_DRIFT, WATCHER_GRACE], STUCK_CLIENT_LIMIT));
// A holder that has lost its lease to a pause still has time to speak before it is passed over.
const _: () = assert!(fit(&[LEASE_WITH_DRIFT, RESEND_PERIOD], WRITER_DEADLINE));

// Two-phase commit.

/// How long a first attempt waits for votes, with other shards' names in doubt meanwhile. Later
/// attempts wait longer, in case the shards are only slow.
pub const VOTE_TIMEOUT: Duration = scale(LEASE, 3, 2);
/// How long a vote goes without an outcome before its shard asks for it.
pub const OUTCOME_TIMEOUT: Duration = scale(RESEND_PERIOD, 2, 1);

// A participant may have to wait out a silent holder, after a prepare that was lost once.
const _: () = assert!(fit(&[RESEND_PERIOD, LEASE_WITH_DRIFT], VOTE_TIMEOUT));

// Leaders.

/// The most silence after which a follower stands for election.
pub const LONGEST_ELECTION_TIMEOUT: Duration = scale(ELECTION_TIMEOUT, 3, 2);
/// A change of leader is announced to the relays at once. Repeats show that it is still there.
pub const ANNOUNCEMENT_PERIOD: Duration = ELECTION_TIMEOUT;
/// A server that has not announced itself for this long may have died, and taken recalls with it.
pub const ANNOUNCEMENT_OVERDUE: Duration = scale(ANNOUNCEMENT_PERIOD, 23, 20);
/// An announcement that is not repeated for this long gives way to any other, even of an earlier term.
pub const ANNOUNCEMENT_LIFETIME: Duration = scale(ELECTION_TIMEOUT, 4, 1);
/// How long a metadata server waits for the managers on its clients' behalf. After it they are sent
/// on, in case only this server is cut off.
pub const PROXY_TIMEOUT: Duration = scale(ELECTION_TIMEOUT, 3, 1);
/// How long an operator's command waits for the managers.
pub const INSPECTION_TIMEOUT: Duration = scale(ELECTION_TIMEOUT, 6, 1);

// A relay that has died is missed before its writers are passed over.
const _: () = assert!(fit(&[ANNOUNCEMENT_OVERDUE, RESEND_PERIOD], WRITER_DEADLINE));
// Likewise its watchers, whose last renewals came a while before its death.
const _: () = assert!(fit(
    &[RENEWAL_PERIOD, ANNOUNCEMENT_OVERDUE, RENEWAL_NOTICE],
    LEASE_WITH_DRIFT.saturating_add(WATCHER_GRACE)
));
// An ordinary election strands no client, and fails no caller of the managers.
const _: () = assert!(fit(&[ANNOUNCEMENT_PERIOD, LONGEST_ELECTION_TIMEOUT], ANNOUNCEMENT_LIFETIME));
const _: () = assert!(fit(&[LONGEST_ELECTION_TIMEOUT], PROXY_TIMEOUT));
const _: () = assert!(fit(&[CONNECTION_TIMEOUT, LONGEST_ELECTION_TIMEOUT], INSPECTION_TIMEOUT));

// Servers.

/// How often a server sends the managers its heartbeat.
pub const REPORT_PERIOD: Duration = scale(DOWN_AFTER, 1, 12);
/// How long one heartbeat is tried before a fresher one takes its place.
pub const REPORT_TIMEOUT: Duration = scale(DOWN_AFTER, 2, 3);
/// How often an idle link between the members of a Raft group is tried, so that it is mended before it is needed.
pub const LINK_PROBE_PERIOD: Duration = scale(CONNECTION_TIMEOUT, 5, 6);
/// For how long a shard takes changes on the managers' word, or on a session's, from when it asked for that.
pub const FENCE_LEASE: Duration = scale(DOWN_AFTER, 9, 10);
/// How long after a create its shard gives nobody else a `flock` of the file, even if the creator's session has ended.
pub const CREATOR_GRACE: Duration = scale(EVICTION_TIMEOUT, 1, 3);
/// How long the creator counts on that, from the *sending* of its create. It outlasts a checkpoint's queues.
pub const CREATOR_LEASE: Duration = scale(CREATOR_GRACE, 9, 10);
/// A server whose work waits longer, while its peers' does not, is stood down. It has then cost as
/// much as a dead one has when the elections begin.
pub const SLOW_WAIT: Duration = ELECTION_TIMEOUT;
/// It stays down, and tests what was slow, until its waits are shorter than this.
pub const RECOVERED_WAIT: Duration = scale(SLOW_WAIT, 1, 2);
/// A link is judged sooner, since the handovers must then cross it behind all that has queued.
pub const SLOW_LINK_WAIT: Duration = RECOVERED_WAIT;
/// A metadata server whose log has waited so long for its disk counts as down, and is replaced like a dead one.
pub const HUNG_LOG_WAIT: Duration = scale(GONE_AFTER, 1, 2);

// A server whose manager dies in silence finds that out, and tries another, before it is marked down.
const _: () = assert!(fit(&[CONNECTION_TIMEOUT], REPORT_TIMEOUT));
const _: () = assert!(fit(&[REPORT_PERIOD, REPORT_TIMEOUT, REPORT_PERIOD], DOWN_AFTER));
// No file lock passes on behind a shard's back while it has that lease.
const _: () = assert!(fit(&[scale(FENCE_LEASE, 11, 10)], DOWN_AFTER));
const _: () = assert!(fit(&[DOWN_AFTER, HANDSHAKE_TIMEOUT], GONE_AFTER));

// Sessions.

/// How often a client shows that its session lives.
pub const HEARTBEAT_PERIOD: Duration = scale(EVICTION_TIMEOUT, 1, 6);
/// A client that lives is heard within this, also if its relay has died in silence.
pub const HEARTBEAT_DEADLINE: Duration = HEARTBEAT_PERIOD.saturating_add(CONNECTION_TIMEOUT);
/// How often it does so while it has credit for file data, or waits for some.
pub const CREDIT_HEARTBEAT_PERIOD: Duration = scale(STUCK_CLIENT_LIMIT, 1, 4);
/// The silence after which a relay gives its credit and its turn to others.
pub const CREDIT_SILENCE: Duration = scale(CREDIT_HEARTBEAT_PERIOD, 5, 2);
/// How long a client may count on not having been evicted, from a heartbeat that was vouched for.
pub const SESSION_LEASE: Duration = scale(EVICTION_TIMEOUT, 2, 3);
/// The longest that it may last by another node's clock.
pub const SESSION_LEASE_WITH_DRIFT: Duration = scale(SESSION_LEASE, 11, 10);
/// How long a session lives on the heartbeats that it sends to the managers itself. One that reaches
/// no metadata server can neither use its locks nor give them back.
pub const UNRELAYED_TIMEOUT: Duration = scale(EVICTION_TIMEOUT, 2, 1);
/// An eviction is late beyond this. Silence counts only up to the relays' last reports, so it lags a little.
pub const EVICTION_DEADLINE: Duration = EVICTION_TIMEOUT.saturating_add(scale(REPORT_PERIOD, 4, 1));
/// How often a client reports the files that it has held open for this long.
pub const OPEN_REPORT_PERIOD: Duration = scale(EVICTION_TIMEOUT, 1, 3);
/// How long unlinked or overwritten data outlives the last sign of a reader. Shards also reclaim
/// nothing while an eviction may be overdue.
pub const READER_GRACE: Duration = scale(EVICTION_TIMEOUT, 3, 2);
/// How long the quota of deleted files waits for a client that may have them open.
pub const CENSUS_DEADLINE: Duration = WRITER_DEADLINE;

// A relay may vouch for a heartbeat and then fail to pass it on, so the managers may count from the
// one before. What is left is for clocks, and for changes on their way.
const _: () = assert!(fit(&[HEARTBEAT_PERIOD, SESSION_LEASE_WITH_DRIFT], EVICTION_TIMEOUT));
// A client whose relay dies in silence finds another before its session lease ends.
const _: () =
    assert!(fit(&[HEARTBEAT_PERIOD, CONNECTION_TIMEOUT, HEARTBEAT_PERIOD], SESSION_LEASE));
// Only an evicted reader can find its data gone.
const _: () = assert!(fit(&[OPEN_REPORT_PERIOD, EVICTION_DEADLINE, DOWN_AFTER], READER_GRACE));

// Calls.

/// The wait for an answer before a client repeats a request, stretched by up to half. It is long
/// because relays repeat on evidence: it only catches what was lost unnoticed.
pub const RETRY_PERIOD: Duration = scale(FAILOVER_LIMIT, 1, 6);
/// How long a relay keeps a request that is not repeated.
pub const RELAY_HOLD: Duration = scale(RETRY_PERIOD, 2, 1);
/// A change that has made no headway for this long is dropped by its shard, until it is repeated.
pub const CHANGE_LIFETIME: Duration = scale(FAILOVER_LIMIT, 3, 2);
/// How long a listing's snapshot outlives its last use.
pub const PIN_LIFETIME: Duration = FAILOVER_LIMIT;
/// When a client gives up a request, or a write to the object servers.
pub const CALL_TIMEOUT: Duration = scale(FAILOVER_LIMIT, 2, 1);
/// When it gives up a read from the object servers, which loses nothing.
pub const READ_TIMEOUT: Duration = scale(FAILOVER_LIMIT, 13, 12);

const _: () = assert!(fit(&[scale(RETRY_PERIOD, 3, 2)], RELAY_HOLD));
// No call fails for a failover that keeps its promise, nor for a wait for somebody's eviction.
const _: () = assert!(fit(&[FAILOVER_LIMIT], READ_TIMEOUT));
const _: () = assert!(fit(&[FAILOVER_LIMIT, RETRY_PERIOD], CALL_TIMEOUT));
const _: () = assert!(fit(&[UNRELAYED_TIMEOUT, HEARTBEAT_PERIOD], CHANGE_LIFETIME));
const _: () = assert!(fit(&[CHANGE_LIFETIME], CALL_TIMEOUT));
// The promise is kept even if the relay, the leader and a first repeat are all lost in turn.
const _: () = assert!(fit(
    &[CONNECTION_TIMEOUT, ANNOUNCEMENT_LIFETIME, LEASE_WITH_DRIFT, RELAY_HOLD],
    FAILOVER_LIMIT
));

/// How often a leader looks for deleted files that have expired, and a writer for the room that those leave.
pub const TRASH_PERIOD: Duration = scale(RESEND_PERIOD, 2, 1);
/// For how long a change waits on a full metadata disk, while deleted files give way.
pub const TRASH_PATIENCE: Duration = scale(FAILOVER_LIMIT, 4, 3);
const _: () = assert!(fit(&[READER_GRACE, RETRY_PERIOD], TRASH_PATIENCE));
const _: () = assert!(fit(&[TRASH_PATIENCE, TRASH_PERIOD], CHANGE_LIFETIME));

/// By how much the metadata servers' wall clocks may differ, for the modification times of files to be in order.
pub const MOST_SKEW: Duration = scale(LEASE, 1, 4);
/// The same for how long one copy of a commit may be on its way.
pub const LONGEST_WAY: Duration = scale(CONNECTION_TIMEOUT, 3, 1);

// Quotas.

/// For how long a client buffers writes on a shard's word of what the quotas have left. A busy writer's commits renew that.
pub const QUOTA_ROOM_LIFETIME: Duration = scale(COMMIT_PERIOD, 4, 3);
/// From so long before the end of a grace, shards tell clients of no room, so that no write is unflushed at that end.
pub const GRACE_NOTICE: Duration = scale(COMMIT_PERIOD, 3, 1);
const _: () = assert!(fit(&[QUOTA_ROOM_LIFETIME, COMMIT_PERIOD], GRACE_NOTICE));
