//! No faults: a crowd opens its sessions all at once, against managers that share one core. It writes
//! checkpoints, stays for longer than an eviction takes, and leaves. Nobody may be taken for dead.

use std::fs;
use std::path::Path;
use std::thread;
use std::time::Duration;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use rand::seq::SliceRandom;
use shoal_bench::checkpoint::Report;
use shoal_bench::crew::SESSIONS_AT_ONCE;
use shoal_local::{Role, Shape};
use shoal_proto::timeouts::EVICTION_TIMEOUT;

use crate::clock::seconds;
use crate::rig::disk::Disk;
use crate::rig::{Rig, metrics};
use crate::{Error, Promise, Verdict};

/// Each job has half of the clients. The second one's files are too large to live with their inodes.
const JOBS: [Job; 2] = [Job { ranks: 21, bytes: 4 << 10 }, Job { ranks: 1, bytes: 68 << 10 }];
const ROUNDS: u64 = 2;
/// Before each round. Together they outlast an eviction.
const PAUSE: Duration = Duration::from_secs(20);
/// By then a session that was left behind has been evicted, and counted.
const LAST_SESSION: Duration = EVICTION_TIMEOUT.saturating_mul(2);

/// The size of the crowd, and of the cluster.
#[derive(Clone, Copy, Debug)]
pub struct Rush {
    pub clients: u32,
    pub meta: usize,
    pub object: usize,
}

struct Job {
    /// On each client.
    ranks: u64,
    bytes: u64,
}

/// Plays the scenario in `dir`.
pub fn rush(dir: &Path, Rush { clients, meta, object }: Rush) -> Result<Verdict, Error> {
    let rig = Rig::plan(dir, Shape { meta, object, mounts: 0 }, |shoal, _| Ok(shoal.into()))?;
    // A disk that all servers shared would be a fault of its own.
    rig.servers().try_for_each(|node| Disk(node.place.path()).insert())?;
    start_with_cramped_managers(&rig)?;
    let before = alarms(&rig)?;

    thread::scope(|scope| {
        for job in &JOBS {
            scope.spawn(|| job.run(&rig, clients / JOBS.len() as u32));
        }
    });
    rig.await_status("until no session is left", Promise::Calm, LAST_SESSION, |status| {
        status.healthy && status.sessions == 0
    });

    for ((what, before), (_, after)) in before.into_iter().zip(alarms(&rig)?) {
        rig.count(what, after - before);
        rig.require(Promise::Calm, after == before, format!("{} {what}", after - before));
    }
    if rig.heal()? {
        rig.fsck()?;
    }
    rig.finish()
}

/// Gives the managers one core, and all else the others. A process inherits its starter's cores.
fn start_with_cramped_managers(rig: &Rig) -> Result<(), Error> {
    let allowed = sched_getaffinity(Pid::from_raw(0))?;
    let mut cores =
        Vec::from_iter((0..CpuSet::count()).filter(|&it| allowed.is_set(it) == Ok(true)));
    // Two checks on one machine should not pick the same.
    cores.shuffle(&mut rand::rng());
    let confine = |cores: &[usize]| {
        let mut set = CpuSet::new();
        cores.iter().try_for_each(|&core| set.set(core))?;
        sched_setaffinity(Pid::from_raw(0), &set)
    };
    confine(&cores[..1])?;
    rig.cluster.of_role(Role::Manager).try_for_each(|node| rig.cluster.start(&node.name))?;
    confine(&cores[usize::from(cores.len() > 1)..])?;
    Ok(rig.cluster.up()?)
}

/// How often somebody has been taken for dead so far, in each way.
fn alarms(rig: &Rig) -> Result<[(&'static str, u64); 4], Error> {
    let total = |role, counter| metrics::total(rig.cluster.of_role(role), counter);
    let mut downs = 0;
    for manager in rig.cluster.of_role(Role::Manager) {
        downs += fs::read_to_string(&manager.log)?.matches(" up=false ").count() as u64;
    }
    Ok([
        ("elections of managers", total(Role::Manager, "shoal_elections_total")?),
        ("elections in shards", total(Role::Meta, "shoal_elections_total")?),
        ("evictions", total(Role::Manager, "shoal_evictions_total")?),
        ("servers declared down", downs),
    ])
}

impl Job {
    fn run(&self, rig: &Rig, clients: u32) {
        let (ranks, bytes, pause) = (self.ranks * u64::from(clients), self.bytes, PAUSE.as_secs());
        // So many processes that no client waits for another to have its session.
        let workers = (clients as usize).div_ceil(SESSIONS_AT_ONCE);
        let began = rig.journal.clock.now();
        let report = rig.json::<Report>(&format!(
            "bench checkpoint --clients {clients} --workers {workers} --ranks {ranks} \
             --bytes {bytes} --rounds {ROUNDS} --pause {pause}"
        ));
        let report = match report {
            Ok(report) => report,
            // Hundreds of workers may each have told of it.
            Err(error) => {
                let why = error.to_string();
                return rig.require(Promise::Available, false, why.lines().next().unwrap_or(""));
            }
        };
        let failed = Vec::from_iter(report.rounds.iter().map(|round| &round.failed));
        let is_right = report.errors == 0 && report.verified == ranks * ROUNDS;
        rig.require(Promise::Available, is_right, format!("files of {bytes} bytes: {failed:?}"));
        rig.count("checkpoint files verified", report.verified);

        let opening = report.rounds[0].barrier_unix_s - seconds(began) - PAUSE.as_secs_f64();
        let mut verdict = rig.verdict.lock();
        verdict.time("until every client had its session", opening);
        verdict.time("slowest checkpoint", report.total_s);
    }
}
