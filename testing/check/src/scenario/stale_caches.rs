//! Ambushes for a cache that outlives its right to answer. Chance seldom brings these about: a client
//! that waits on a fault reads no cache, and one that fights over a name is granted no lock.
//!
//! - A leader is parted from its peers but not from its readers, who go on renewing their leases
//!   while its successor takes changes.
//! - A client that roams a tree is told of subdirectories that it never asked about, and those go.

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use nix::errno::Errno;
use shoal_bench::door::{Door, Library, Mount};
use shoal_bench::op::{Op, Seen};
use shoal_local::{Node, Role, Shape};
use shoal_proto::timeouts::LEASE;
use tokio::runtime::Runtime;

use crate::history::Excuse;
use crate::rig::Rig;
use crate::rig::network::Cut;
use crate::{Error, Promise, Verdict};

const SHAPE: Shape = Shape { meta: 4, object: 3, mounts: 1 };
/// Each in a directory of its own. So many that every server leads the shards of some.
const BEACONS: usize = 24;
/// Time for busy readers to find their way straight to the leaders.
const SETTLING: Duration = Duration::from_secs(3);
const LOOK_PERIOD: Duration = Duration::from_millis(10);
/// A client that walks into so many directories at once is roaming.
const GROVES: usize = 64;

struct Scene<'a> {
    rig: &'a Rig,
    runtime: Runtime,
    mount: Door,
}

/// A file whose size only grows.
struct Beacon {
    directory: String,
    keeper: Door,
    watcher: Door,
    acknowledged: AtomicU64,
}

impl Beacon {
    fn path(&self) -> String {
        format!("{}/beacon", self.directory)
    }
}

/// Plays the scenario in `dir`, so many times over.
pub fn stale_caches(dir: &Path, rounds: usize) -> Result<Verdict, Error> {
    let rig = Rig::start(dir, SHAPE)?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let mount = Door::Mount(Mount(rig.cluster.node("mount0")?.place.path().into()).into());
    let scene = Scene { rig: &rig, runtime, mount };
    scene.fell_unasked_directories()?;
    scene.depose_leaders(rounds)?;
    drop(scene);
    rig.finish()
}

impl Scene<'_> {
    fn connect(&self) -> Result<Door, Error> {
        let config = self.rig.cluster.client_config();
        Ok(Door::Library(self.runtime.block_on(Library::connect(&config))?))
    }

    fn call(&self, door: &Door, op: Op) -> Result<Seen, Errno> {
        let seen = self.runtime.block_on(door.perform(&op));
        seen.error.map_or(Ok(seen), Err)
    }

    fn fell_unasked_directories(&self) -> Result<(), Error> {
        let (rig, feller, roamer) = (self.rig, self.connect()?, self.connect()?);
        for (name, roamer) in [("library", &roamer), ("mount", &self.mount)] {
            let groves = Vec::from_iter((0..GROVES).map(|number| format!("/{name}{number}")));
            let trees = ["", "/asked", "/spared", "/renamed", "/removed"];
            for path in groves.iter().flat_map(|grove| trees.map(|tree| format!("{grove}{tree}"))) {
                self.call(&feller, Op::Mkdir { path })?;
            }
            // Only a directory that is passed through is sure to need no request of its own.
            let enter = |path: String| self.call(roamer, Op::List { path }).map(drop);
            groves.iter().try_for_each(|grove| enter(format!("{grove}/asked")))?;
            for (grove, tree) in groves.iter().zip(["renamed", "removed"].iter().cycle()) {
                let (path, before) = (format!("{grove}/{tree}"), roamer.messages_sent());
                enter(format!("{grove}/spared"))?;
                if before.map(|before| before + 1) == roamer.messages_sent() && before.is_some() {
                    rig.count("directories found with no lookup", 1);
                }
                let felling = match *tree {
                    "renamed" => Op::Rename { path: path.clone(), to: format!("{grove}/stump") },
                    _ => Op::Rmdir { path: path.clone() },
                };
                self.call(&feller, felling)?;
                let found = enter(path.clone());
                let how = format!("{path} was gone, and the {name} got {found:?}");
                rig.require(Promise::Linearizable, found == Err(Errno::ENOENT), how);
            }
        }
        self.rig.require_some("directories found with no lookup");
        Ok(())
    }

    fn depose_leaders(&self, rounds: usize) -> Result<(), Error> {
        let light = |number| {
            let (directory, acknowledged) = (format!("/hill{number}"), AtomicU64::new(0));
            let (keeper, watcher) = (self.connect()?, self.connect()?);
            let beacon = Beacon { directory, keeper, watcher, acknowledged };
            self.call(&beacon.keeper, Op::Mkdir { path: beacon.directory.clone() })?;
            self.call(&beacon.keeper, Op::Create { path: beacon.path(), size: 0, seed: 0 })?;
            Ok(beacon)
        };
        let beacons = (0..BEACONS).map(light).collect::<Result<Vec<_>, Error>>()?;
        let is_over = &AtomicBool::new(false);
        thread::scope(|scope| {
            for beacon in &beacons {
                for door in [&beacon.watcher, &self.mount] {
                    scope.spawn(move || repeat(is_over, |_| self.watch(beacon, door)));
                    scope.spawn(move || repeat(is_over, |turn| self.renew(beacon, door, turn)));
                }
            }
            let servers = Vec::from_iter(self.rig.cluster.of_role(Role::Meta));
            let mut victims = servers.iter().cycle().take(rounds);
            let result = victims.try_for_each(|victim| self.depose(victim, &beacons));
            is_over.store(true, SeqCst);
            result
        })?;
        self.rig.require_some("changes that waited for a new leader");
        Ok(())
    }

    fn depose(&self, victim: &Node, beacons: &[Beacon]) -> Result<(), Error> {
        let rig = self.rig;
        sleep(SETTLING);
        rig.disturb("meta: parted from its peers", &victim.name, Excuse::Nothing, || {
            let cut = Cut::from_peers(&rig.cluster, victim)?;
            thread::scope(|scope| {
                for beacon in beacons {
                    scope.spawn(|| self.raise(beacon));
                }
            });
            sleep(LEASE);
            cut.heal()
        })?;
        rig.heal().map(drop)
    }

    fn raise(&self, beacon: &Beacon) {
        let (size, began) = (beacon.acknowledged.load(SeqCst) + 1, Instant::now());
        match self.call(&beacon.keeper, Op::Truncate { path: beacon.path(), size }) {
            Ok(_) => beacon.acknowledged.store(size, SeqCst),
            Err(errno) => self.rig.require(Promise::Available, false, errno),
        }
        self.rig.count("changes that waited for a new leader", (began.elapsed() > LEASE).into());
        self.rig.time("longest change", began.elapsed(), Promise::Available, 60 * LEASE);
    }

    fn watch(&self, beacon: &Beacon, door: &Door) {
        let (path, least) = (beacon.path(), beacon.acknowledged.load(SeqCst));
        self.rig.count("looks at a cached file", 1);
        match self.call(door, Op::Stat { path: path.clone() }).map(|seen| seen.got_size) {
            Ok(size) => {
                let how = format!("{path} had been given size {least}, and showed {size:?}");
                self.rig.require(Promise::Linearizable, size >= Some(least), how);
            }
            Err(errno) => self.rig.require(Promise::Available, false, format!("{path}: {errno}")),
        }
    }

    /// Asks what no cache can know, so that the lease is as fresh as the leader will make it.
    fn renew(&self, beacon: &Beacon, door: &Door, turn: u64) {
        let found = self.call(door, Op::Stat { path: format!("{}/{turn}", beacon.directory) });
        let how = format!("a name that never was: {found:?}");
        self.rig.require(Promise::Available, found == Err(Errno::ENOENT), how);
    }
}

fn repeat(is_over: &AtomicBool, act: impl Fn(u64)) {
    for turn in (0..).take_while(|_| !is_over.load(SeqCst)) {
        act(turn);
        sleep(LOOK_PERIOD);
    }
}
