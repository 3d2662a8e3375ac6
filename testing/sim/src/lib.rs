//! Runs a whole cluster of the shipped servers and clients on one thread, under faults, and checks
//! what the clients were told. Everything follows from one seed, so a failure replays.
//!
//! Only the edges are fake: the network and the clocks (`world`), and the disks (`server`).

#[cfg(test)]
mod absence;
#[cfg(test)]
mod atimes;
mod audit;
mod backups;
#[cfg(test)]
mod bad_blocks;
#[cfg(test)]
mod beat;
mod cluster;
#[cfg(test)]
mod crowd;
#[cfg(test)]
mod deadlines;
#[cfg(test)]
mod delegations;
#[cfg(test)]
mod eviction;
mod faults;
mod feed;
#[cfg(test)]
mod growth;
mod history;
#[cfg(test)]
mod hot_spots;
#[cfg(test)]
mod instants;
mod job;
#[cfg(test)]
mod launches;
#[cfg(test)]
mod leases;
#[cfg(test)]
mod limits;
mod linearize;
#[cfg(test)]
mod lookups;
#[cfg(test)]
mod losses;
mod model;
#[cfg(test)]
mod mounts;
#[cfg(test)]
mod mtimes;
#[cfg(test)]
mod neighbours;
mod old_leases;
#[cfg(test)]
mod opener;
#[cfg(test)]
mod outages;
#[cfg(test)]
mod packs;
#[cfg(test)]
mod pages;
mod panics;
mod partial;
#[cfg(test)]
mod past;
#[cfg(test)]
mod patience;
mod perform;
#[cfg(test)]
mod pools;
#[cfg(test)]
mod programs;
#[cfg(test)]
mod quotas;
#[cfg(test)]
mod readers;
#[cfg(test)]
mod rebuilds;
#[cfg(test)]
mod replicas;
#[cfg(test)]
mod requests;
#[cfg(test)]
mod scans;
mod server;
mod shared_files;
mod slips;
#[cfg(test)]
mod slow;
mod sparse_pack;
#[cfg(test)]
mod starving;
#[cfg(test)]
mod syncs;
#[cfg(test)]
mod undelete;
mod user;
#[cfg(test)]
mod watchers;
mod workload;
mod world;
#[cfg(test)]
mod writers;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use cluster::Cluster;
pub use faults::Fault;
use faults::Nemesis;
use job::Job;
use shoal_proto::marks::{self, Mark};
use shoal_proto::timeouts::READER_GRACE;
use shoal_shared_file::Tally;
use user::User;
use world::Millis;

/// Here, so that the stories and the seeds of the test suite have it too.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// From this seed on, tables are lost too. The lower seeds are older than that fault, and replay as
/// they always have.
pub const FIRST_SEED_TO_LOSE_TABLES: u64 = 1_000_000;
/// From this seed on, the servers are also in bursts, and short of cache locks.
pub const FIRST_STRAINED_SEED: u64 = 2_000_000;
/// In these of those, directories split and widen at a few names. The odd ones also run the main job.
pub const WIDENING_SEEDS: Range<u64> = 2_800_000..3_000_000;
/// In these of those, clients make their files under lent ids, as a mount does in a crowd.
pub const LENDING_SEEDS: Range<u64> = 2_900_000..2_950_000;
/// In these, a reader follows the change feed. They lie among the last two kinds.
pub const FEED_SEEDS: [Range<u64>; 2] = [2_890_000..2_900_000, 2_940_000..2_950_000];
/// In these, an operator takes backups and repairs all along. In the end the last backup is restored.
pub const BACKUP_SEEDS: Range<u64> = 2_950_000..3_000_000;
/// These also run the main job, on servers whose thresholds are shrunk to its size.
pub const JOB_SEEDS: Range<u64> = 3_000_000..4_000_000;
/// In these of those, servers are slow in spells, and lose their leads to the least sign of it.
pub const SLOW_SEEDS: Range<u64> = 3_800_000..4_000_000;
/// From this one of those on, shards have five replicas.
pub const FIRST_SLOW_SEED_OF_FIVE: u64 = 3_900_000;
/// In these, clients also work on the same bytes of files that they keep open.
pub const SHARED_FILE_SEEDS: Range<u64> = 4_000_000..5_000_000;
/// From this one of those on, they take and end a lock where they would sync.
pub const FIRST_SEED_TO_UNLOCK: u64 = 4_500_000;
/// In these the job has many ranks on each client, so that they share packs, and deletes most of what
/// it wrote. Every fourth begins with a sparse pack, and has faults a second time, while packs are emptied.
pub const PACK_SEEDS: Range<u64> = 5_000_000..6_000_000;
/// These begin with a slip of more disks than a group can stand, which is then put right.
pub const SLIP_SEEDS: Range<u64> = 6_000_000..7_000_000;
/// From this one of those on, the slips are of object servers, or of more old disks.
pub const FIRST_SEED_TO_SLIP_OBJECTS: u64 = 6_500_000;
/// From this one on, managers and metadata servers form another file system before any client meets it.
pub const FIRST_SEED_TO_FORM_ANEW: u64 = 6_900_000;
/// In these, metadata servers' disks are nearly full too.
pub const FULL_DISK_SEEDS: Range<u64> = 7_000_000..8_000_000;
/// In these, shards have five replicas, and two disks of a role may be emptied.
pub const FIVE_REPLICA_SEEDS: Range<u64> = 8_000_000..9_000_000;
/// From this one of those on, an operator changes the count of replicas back and forth instead.
pub const FIRST_SEED_TO_RECOUNT: u64 = 8_500_000;
/// These begin by cutting each metadata server off, while a client lives on its leases.
pub const OLD_LEASE_SEEDS: Range<u64> = 9_000_000..10_000_000;
/// From this seed on, a run has one lasting partial fault in place of the others.
pub const FIRST_PARTIAL_SEED: u64 = 10_000_000;

/// How long faults are drawn for.
const STORM: Millis = 20_000;
/// The longest stall that is allowed once the faults are over.
const STALL_LIMIT: Millis = 60_000;
const AUDIT_LIMIT: Millis = 400_000;

/// A promise that was broken.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("not linearizable: {call}, where the model has {expected}")]
    Unexplained { call: String, expected: String },
    #[error("no verdict: the search for an order of the calls has used up its {0} steps")]
    Undecided(u64),
    #[error("an inode number was given out twice: {0}, and {1}")]
    IdReused(String, String),
    #[error("an exclusive lock had two holders: {0}, and {1}")]
    LockShared(String, String),
    #[error("a lock that nobody held was refused: {0}")]
    LockRefused(String),
    #[error("the job got a wrong answer {0}")]
    Checkpoint(String),
    #[error("a shared file gave a wrong answer: {0}")]
    SharedFile(String),
    #[error("a cache hid a change that a new leader had acknowledged: {0}")]
    StaleCache(String),
    #[error("the change feed has misled its reader: {0}")]
    Feed(String),
    #[error("stalled, though the faults are over: {0}")]
    Stalled(String),
    #[error("work did not go on under {fault}: {call}")]
    Hindered { fault: String, call: String },
    #[error("the status does not name {fault}: {problems:?}")]
    Unnamed { fault: String, problems: Option<Vec<String>> },
    #[error("not healthy, though the faults are over: {0}")]
    Unhealthy(String),
    #[error("fsck finds damage: {0}")]
    Damage(String),
    #[error("something is left over: {0}")]
    Leftovers(String),
    #[error("a process panicked: {0}")]
    Panic(String),
}

/// What a run did.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub simulated_ms: Millis,
    pub calls: u64,
    /// The changes that succeeded.
    pub changes: u64,
    /// The files that the job wrote and closed.
    pub checkpointed: u64,
    /// The reads of a shared file that showed another client's writes before they were synced.
    pub reads_of_unsynced: u64,
    /// The changes of a shared file that returned, and may have been dropped with their client.
    pub unconfirmed: u64,
    /// The calls whose client died or was evicted.
    pub unknown: u64,
    pub faults: BTreeMap<Fault, u64>,
    /// In how many runs each mark was reached.
    pub marks: BTreeMap<Mark, u64>,
    /// Of every byte that crossed the network.
    pub digest: u64,
}

impl Summary {
    pub fn add(&mut self, other: &Self) {
        self.simulated_ms += other.simulated_ms;
        self.calls += other.calls;
        self.changes += other.changes;
        self.checkpointed += other.checkpointed;
        self.reads_of_unsynced += other.reads_of_unsynced;
        self.unconfirmed += other.unconfirmed;
        self.unknown += other.unknown;
        other
            .faults
            .iter()
            .for_each(|(fault, count)| *self.faults.entry(*fault).or_default() += count);
        other.marks.iter().for_each(|(mark, runs)| *self.marks.entry(*mark).or_default() += runs);
        self.digest ^= other.digest;
    }

    pub fn unreached_marks(&self) -> Vec<Mark> {
        marks::all().filter(|mark| !self.marks.contains_key(mark)).collect()
    }
}

/// Plays one seed. The same seed always plays the same.
pub fn run(seed: u64) -> Result<Summary, Failure> {
    marks::take();
    let summary = panics::catch(|| simulate(seed)).map_err(Failure::Panic)??;
    Ok(Summary { marks: marks::take().into_keys().map(|mark| (mark, 1)).collect(), ..summary })
}

/// Has the nodes log what `RUST_LOG` asks for.
pub fn log_if_asked() {
    if let Ok(filter) = tracing_subscriber::EnvFilter::try_from_default_env() {
        let log = tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false);
        let _begun_by_another_test = log.try_init();
    }
}

/// Runs seeds side by side, until `report` returns false.
pub fn run_all(
    seeds: Range<u64>,
    threads: usize,
    report: impl Fn(u64, Result<Summary, Failure>) -> bool + Sync,
) {
    let next = AtomicU64::new(seeds.start);
    let work = || {
        while let Some(seed) = Some(next.fetch_add(1, Relaxed)).filter(|seed| *seed < seeds.end) {
            if !report(seed, run(seed)) {
                next.store(seeds.end, Relaxed);
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
}

fn simulate(seed: u64) -> Result<Summary, Failure> {
    let mut cluster = Cluster::boot(seed);
    // Evictions, replacements and collection take minutes, so only some runs wait for them.
    let is_patient = seed.is_multiple_of(4);
    let is_followed = FEED_SEEDS.iter().any(|seeds| seeds.contains(&seed));
    let follower = is_followed.then(|| feed::Follower::start(&mut cluster));
    let job = job::Habit::of(seed).map(|habit| cluster.add_job(habit));
    let shared_files = SHARED_FILE_SEEDS
        .contains(&seed)
        .then(|| cluster.add_shared_files(seed >= FIRST_SEED_TO_UNLOCK));
    cluster.clients.clone().into_iter().for_each(|host| cluster.start(host));
    let routine = BACKUP_SEEDS.contains(&seed).then(|| backups::Routine::start(&mut cluster));
    let boot = cluster.world.rng.u64(..4000);
    cluster.world.run_for(boot);
    let packer = (is_patient && PACK_SEEDS.contains(&seed)).then(|| {
        let packer = User::on_new_host(&mut cluster, "packer");
        assert_eq!(packer.run(&mut cluster, sparse_pack::make), Ok(()));
        packer
    });
    let first_sweep = cluster.world.now() + READER_GRACE.as_millis() as Millis;
    let mut shared = Ok(Tally::default());
    let faults = if seed >= FIRST_PARTIAL_SEED {
        partial::run(&mut cluster, seed).map(|fault| [(fault, 1)].into())
    } else {
        if OLD_LEASE_SEEDS.contains(&seed) {
            old_leases::strike(&mut cluster)?;
        }
        let slip = SLIP_SEEDS.contains(&seed).then(|| slips::strike(&mut cluster, seed));
        let mut nemesis = Nemesis::new(&mut cluster, is_patient, seed >= FIRST_SEED_TO_LOSE_TABLES);
        if FULL_DISK_SEEDS.contains(&seed) {
            nemesis.add_full_disks();
        }
        if SLOW_SEEDS.contains(&seed) {
            nemesis.add_slow_servers();
        }
        if FIVE_REPLICA_SEEDS.contains(&seed) {
            if seed < FIRST_SEED_TO_RECOUNT {
                nemesis.add_double_losses()
            } else {
                nemesis.add_recounts()
            }
        }
        nemesis.run(&mut cluster, STORM);
        if packer.is_some() {
            cluster.world.run_for(first_sweep.saturating_sub(cluster.world.now()));
            nemesis.run(&mut cluster, 2 * STORM);
        }
        if let Some(files) = shared_files {
            shared = files.conclude(&mut cluster, &mut nemesis.blows);
        }
        let counts = nemesis.counts();
        Ok(counts.into_iter().chain(slip.map(|slip| (slip, 1))).collect())
    };
    let backup = routine.as_ref().map(|routine| routine.stop(&mut cluster)).transpose()?;
    let aftermath = wind_down(&mut cluster, is_patient)
        .and_then(|()| follower.iter().try_for_each(|it| it.verdict(&mut cluster)))
        .and_then(|()| backup.iter().try_for_each(|it| backups::check_restore(&mut cluster, it)));
    if packer.is_some() && aftermath.is_ok() {
        User::on_new_host(&mut cluster, "reader").run(&mut cluster, sparse_pack::assert_survivors);
    }

    let history = cluster.workload.history.borrow();
    linearize::check(&history)?;
    if let Some((first, second)) = history.lock_clash() {
        return Err(Failure::LockShared(first.to_string(), second.to_string()));
    }
    if let Some(call) = history.needless_refusal() {
        return Err(Failure::LockRefused(call.to_string()));
    }
    let checkpointed = job.map_or(Ok(0), |job| job.verdict())?;
    let (Tally { reads_of_unsynced, unconfirmed }, faults) = (shared?, faults?);
    aftermath?;
    let count = |test: fn(&history::Call) -> bool| {
        history.calls.iter().filter(|it| test(it)).count() as u64
    };
    Ok(Summary {
        simulated_ms: cluster.world.now(),
        calls: history.calls.len() as u64,
        changes: count(history::Call::has_changed),
        checkpointed,
        reads_of_unsynced,
        unconfirmed,
        unknown: count(|call| call.outcome.is_none()),
        marks: BTreeMap::new(),
        faults,
        digest: cluster.world.network.digest(),
    })
}

/// Lets the calls in progress end, and then has a new client look at everything.
fn wind_down(cluster: &mut Cluster, is_patient: bool) -> Result<(), Failure> {
    let (workload, job) = (cluster.workload.clone(), cluster.job.clone());
    let straggler = || job.as_ref().and_then(Job::straggler);
    let stalled = || {
        let history = workload.history.borrow();
        let call = history.open.first().map(|id| history.calls[*id].to_string());
        let rank = straggler().map(|host| format!("the job, on host {}", host.0));
        Failure::Stalled(call.or(rank).unwrap_or("the audit".into()))
    };
    workload.stop();
    let is_idle = || workload.history.borrow().open.is_empty() && straggler().is_none();
    if !cluster.world.run_until(STALL_LIMIT, is_idle) {
        return Err(stalled());
    }
    cluster.world.slack = 50;
    let (host, verdict) = (cluster.world.add_host("auditor".into()), Rc::new(RefCell::new(None)));
    let (shared, job, sender) = (workload.clone(), job.clone(), verdict.clone());
    cluster.start_client(host, async move |client| {
        sender.replace(Some(audit::audit(&shared, job.as_ref(), host, &client, is_patient).await));
    });
    cluster.world.run_until(AUDIT_LIMIT, || verdict.borrow().is_some());
    verdict.take().ok_or_else(stalled)?
}
