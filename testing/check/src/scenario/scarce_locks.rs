//! Hoarders take a shard's cache locks by looking for names that never were, and its leader is struck
//! while it is short of them. With a few hoarders, clients are told to give locks back. With
//! thousands, each of whom may keep some, there are none left to grant.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, future, stream};
use nix::errno::Errno;
use shoal_bench::crew::SESSIONS_AT_ONCE;
use shoal_bench::door::{Calls, Library, Mount};
use shoal_bench::servers::Census;
use shoal_local::{Node, Role, Shape};
use tokio::runtime::Runtime;

use crate::history::Excuse;
use crate::rig::Rig;
use crate::rig::company::{Cast, Company};
use crate::rig::network::Cut;
use crate::{Error, Promise, Verdict};

/// With three metadata servers, one process has enough open files for all the hoarders.
const SHAPE: Shape = Shape { meta: 3, object: 3, mounts: 4 };
const HOARD: &str = "/hoard";
/// How many hoarders there are, and how many locks the shard then comes to have out. It has room for 2^20.
const SHORTAGES: [(usize, u64); 2] = [(16, 780_000), (4500, 1_040_000)];
const LOOKUPS_AT_ONCE: usize = 4500;
const FILLING_LIMIT: Duration = Duration::from_secs(180);
/// How long a shortage lasts before the first blow, and each blow. It is many leases.
const SPAN: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug)]
enum Blow {
    Kill,
    Pause,
    PartedFromPeers,
}

struct Scene<'a> {
    rig: &'a Rig,
    runtime: Runtime,
    observer: Library,
}

/// Plays the scenario in `dir`.
pub fn scarce_locks(dir: &Path, seed: u64) -> Result<Verdict, Error> {
    let rig = Rig::start(dir, SHAPE)?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let observer = runtime.block_on(Library::connect(&rig.cluster.client_config()))?;
    runtime.block_on(observer.mkdir(HOARD))?;
    let company = Company::start(&rig, Cast::plain(2, seed))?;
    let scene = Scene { rig: &rig, runtime, observer };
    for (hoarders, locks) in SHORTAGES {
        scene.among_hoarders(hoarders, || {
            let blows = [Blow::Kill, Blow::Pause, Blow::PartedFromPeers];
            blows.into_iter().try_for_each(|blow| scene.strike(locks, blow))
        })?;
    }
    drop(scene);
    rig.judge(company)?;
    rig.finish()
}

impl Scene<'_> {
    fn among_hoarders(
        &self,
        count: usize,
        play: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (config, is_over) = (self.rig.cluster.client_config(), &AtomicBool::new(false));
        let joining = stream::iter(0..count).map(|_| Library::connect(&config));
        let hoarders: Vec<_> =
            self.runtime.block_on(joining.buffer_unordered(SESSIONS_AT_ONCE).try_collect())?;
        thread::scope(|scope| {
            for some in hoarders.chunks(count.div_ceil(4)) {
                let lanes = some.iter().cycle().take(LOOKUPS_AT_ONCE / 4);
                let lanes = lanes.map(|hoarder| self.hoard(hoarder, is_over));
                scope.spawn(|| self.runtime.block_on(future::join_all(lanes)));
            }
            // So that the recorded clients too have more locks than they may keep.
            for node in self.rig.cluster.of_role(Role::Mount) {
                let mount = Mount(node.place.path().into());
                scope.spawn(move || self.runtime.block_on(self.hoard(&mount, is_over)));
            }
            let result = play();
            is_over.store(true, Relaxed);
            result
        })?;
        self.runtime.block_on(future::join_all(hoarders.iter().map(Library::disconnect)));
        Ok(())
    }

    async fn hoard(&self, calls: &impl Calls, is_over: &AtomicBool) {
        while !is_over.load(Relaxed) {
            let found = calls.stat(&format!("{HOARD}/{:x}", rand::random::<u64>())).await.err();
            if found != Some(Errno::ENOENT) {
                let how = format!("a name that never was: {found:?}");
                return self.rig.require(Promise::Available, false, how);
            }
        }
    }

    /// Once a shard has so many `locks` out, strikes a client that holds some, and then its leader.
    fn strike(&self, locks: u64, blow: Blow) -> Result<(), Error> {
        let (rig, cluster) = (self.rig, &self.rig.cluster);
        let Some(leader) = self.await_shortage(locks) else {
            rig.require(Promise::Exercised, false, format!("no shard had {locks} locks out"));
            return Ok(());
        };
        let pause = |name: &str| {
            cluster.pause(name)?;
            sleep(SPAN);
            Ok(cluster.resume(name)?)
        };
        sleep(SPAN);
        rig.disturb("client: Pause", "mount0", Excuse::Client(0), || pause("mount0"))?;
        sleep(SPAN);
        rig.disturb(&format!("meta: {blow:?}"), &leader.name, Excuse::Nothing, || match blow {
            Blow::Kill => {
                cluster.kill(&leader.name)?;
                sleep(SPAN);
                rig.start_server(leader)
            }
            Blow::Pause => pause(&leader.name),
            Blow::PartedFromPeers => {
                let cut = Cut::from_peers(cluster, leader)?;
                sleep(SPAN);
                cut.heal()
            }
        })?;
        rig.heal().map(drop)
    }

    /// The leader of a shard that has so many `locks` out.
    fn await_shortage(&self, locks: u64) -> Option<&Node> {
        let began = Instant::now();
        while began.elapsed() < FILLING_LIMIT {
            let census = self.runtime.block_on(Census::take(&self.observer));
            if let Some((shard, _)) = census.reports().find(|(_, it)| it.cache_locks >= locks) {
                self.rig.count(&format!("times that a shard had {locks} locks out"), 1);
                let leader = self.rig.status().shards.get(usize::from(shard.0))?.leader.clone()?;
                return self.rig.cluster.node(&leader).ok();
            }
            sleep(Duration::from_millis(200));
        }
        None
    }
}
