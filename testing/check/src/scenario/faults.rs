//! Random, overlapping faults under a mixed load: four mounts and four library clients play every
//! topic, while checkpoints run one after another.
//!
//! A *wide* run plays more topics, and begins each episode by adding, draining or refilling servers.

pub(super) mod checkpoints;
mod inflict;
mod plan;
mod reshape;

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use shoal_local::Shape;
use shoal_proto::timeouts::EVICTION_TIMEOUT;

use self::plan::{Fault, Planner, ROLES, WITH_A_CLOCK};
use crate::rig::company::{Cast, Company, Preload};
use crate::rig::disk::Disk;
use crate::rig::{Rig, wall_clock};
use crate::{Error, Promise, Repertoire, Verdict};

const SHAPE: Shape = Shape { meta: 4, object: 7, mounts: 4 };
/// The faults of ambushes come on top of the count.
const FAULTS_TO_AN_AMBUSH: usize = 25;
const LIBRARY_CLIENTS: u8 = 4;
/// Where, in the cluster's directory, the copies for old disks are kept.
const BACKUPS: &str = "backup";
const WIDENED: &str = "stripes that a busy directory gained";

/// Which faults to draw.
#[derive(Clone, Copy, Debug)]
pub struct Faults<'a> {
    /// At least this many.
    pub count: usize,
    pub seed: u64,
    /// For a quick run: no fault lasts over 4 s, and the collection of orphans is not waited for.
    pub is_brief: bool,
    pub repertoire: Repertoire,
    /// For the actors on two of the mounts.
    pub preload: Option<&'a Path>,
}

struct Ordeal<'a> {
    rig: &'a Rig,
    company: Company<'a>,
}

/// Plays the scenario in `dir`.
pub fn faults(dir: &Path, faults: Faults) -> Result<Verdict, Error> {
    let mut rig = Rig::plan(dir, SHAPE, wall_clock::wrap)?;
    rig.servers().try_for_each(|node| Disk(node.place.path()).insert())?;
    Disk(&rig.cluster.dir().join(BACKUPS)).insert()?;
    for node in ROLES.iter().filter_map(|&role| rig.cluster.of_role(role).nth(WITH_A_CLOCK)) {
        wall_clock::set(rig.cluster.dir(), node, 0)?;
    }
    rig.cluster.up()?;
    let Faults { repertoire, seed, .. } = faults;
    if repertoire == Repertoire::Wide {
        reshape::plan_newcomers(&mut rig)?;
    }
    let preload = faults.preload.map(Preload::Instead);
    let company =
        Company::start(&rig, Cast { libraries: LIBRARY_CLIENTS, preload, repertoire, seed })?;
    let ordeal = Ordeal { rig: &rig, company };
    let first_stripes = reshape::listed_stripes(&rig)?;

    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let jobs = scope.spawn(|| checkpoints::run(&rig, || is_over.load(Ordering::Relaxed)));
        let result = ordeal.undergo(faults);
        is_over.store(true, Ordering::Relaxed);
        let jobs = jobs.join().expect("the jobs do not panic");
        jobs.iter().for_each(|job| checkpoints::judge(&rig, job));
        result
    })?;
    rig.judge(ordeal.company)?;
    // A broken cluster cannot say, and has failed the run already.
    if repertoire == Repertoire::Wide
        && let Ok(stripes) = reshape::listed_stripes(&rig)
    {
        rig.count(WIDENED, stripes - first_stripes);
        if !faults.is_brief {
            rig.require_some(WIDENED);
        }
    }
    if !faults.is_brief {
        // The last restart began every timer anew.
        rig.await_collection(Instant::now() + EVICTION_TIMEOUT)?;
    }
    rig.finish()
}

impl Ordeal<'_> {
    fn undergo(&self, faults: Faults) -> Result<(), Error> {
        let longest = if faults.is_brief { Duration::from_secs(4) } else { Duration::MAX };
        let (replicas, clients) = (self.rig.cluster.replicas(), self.company.members.len());
        let shape = Shape { meta: SHAPE.meta.max(replicas.get()), ..SHAPE };
        let mut planner = Planner::new(faults.seed, shape, replicas, clients, longest);
        let (mut inflicted, mut ambushes) = (0, 0);
        let mut reshapings = (0..).take_while(|_| faults.repertoire == Repertoire::Wide);
        while inflicted < faults.count {
            let episode = planner.episode();
            inflicted += episode.len();
            tracing::info!("an episode up to fault {inflicted} of {}", faults.count);
            let mut is_well = self.endure(&episode, reshapings.next())?;
            if is_well && inflicted >= (ambushes + 1) * FAULTS_TO_AN_AMBUSH {
                is_well = self.endure(&planner.ambush(ambushes), None)?;
                ambushes += 1;
            }
            if !is_well {
                break;
            }
        }
        Ok(())
    }

    /// False if the cluster does not recover.
    fn endure(&self, episode: &[Fault], reshaping: Option<usize>) -> Result<bool, Error> {
        sleep(Duration::from_secs(2));
        reshaping.map(|turn| reshape::begin(self.rig, turn)).transpose()?;
        thread::scope(|scope| {
            let run = |&fault: &Fault| scope.spawn(move || self.inflict(fault));
            let threads: Vec<_> = episode.iter().map(run).collect();
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("a fault does not panic"))
        })?;
        self.heal(episode)
    }

    /// Waits for health, and brings the killed clients back. False if health does not come.
    fn heal(&self, episode: &[Fault]) -> Result<bool, Error> {
        let rig = self.rig;
        if !rig.heal()? {
            return Ok(false);
        }
        for (number, member) in self.company.members.iter().enumerate() {
            let was_killed = episode.iter().any(|fault| fault.kills_client(number));
            let is_mounted = member.mount.is_none_or(|mount| rig.cluster.pid(mount).is_some());
            let demise = member.demise();
            let how = format!("client {number} has crashed; its actor's end: {demise:?}");
            rig.require(Promise::Heals, was_killed || demise.is_none() && is_mounted, how);
            self.company.revive(member)?;
        }
        Ok(true)
    }
}
