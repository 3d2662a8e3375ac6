//! A cluster of the release before is rolled forward, back and forward again, and its next level is
//! switched on. All that under load, and with mounts of both releases that stay attached throughout.

use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::Duration;

use shoal_local::{Cluster, Node, Role, Shape};
use shoal_proto::level::{Level, Levels, Switch};

use super::faults::checkpoints;
use crate::history::Excuse;
use crate::rig::company::{Cast, Company};
use crate::rig::disk::Disk;
use crate::rig::status::Status;
use crate::rig::{Rig, run};
use crate::{Error, Promise, Repertoire, Verdict};

const SHAPE: Shape = Shape { meta: 4, object: 6, mounts: 3 };
/// The other mounts are of the old release. The library's clients and the checkpoints are of the new.
const NEW_MOUNT: &str = "mount2";
const NEW: Level = Levels::OURS.newest;
const OLD: Level = Level(NEW.0 - 1);
/// Time for replicas to compare their digests twice.
const UNDISTURBED: Duration = Duration::from_secs(5);
const TELLING_LIMIT: Duration = Duration::from_secs(30);
/// What the old release stores, and every step must keep.
const REASON: &str = "firmware";

#[derive(Clone, Copy)]
struct Upgrade<'a> {
    rig: &'a Rig,
    /// The same nodes as the rig's, started with the old program.
    old: &'a Cluster,
}

/// Plays the scenario in `dir`. `previous` is the `shoal` of the release before.
pub fn upgrade(dir: &Path, previous: &Path, seed: u64) -> Result<Verdict, Error> {
    let previous = previous.canonicalize().map_err(|_| Error::NoProgram(previous.into()))?;
    let rig = Rig::plan(dir, SHAPE, |shoal, _| Ok(shoal.into()))?;
    let old = Cluster::open(&previous, dir)?;
    old.up()?;
    old.kill(NEW_MOUNT)?;
    rig.cluster.start(NEW_MOUNT)?;
    let company =
        Company::start(&rig, Cast { repertoire: Repertoire::Wide, ..Cast::plain(2, seed) })?;

    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let jobs = scope.spawn(|| checkpoints::run(&rig, || is_over.load(Ordering::Relaxed)));
        let result = Upgrade { rig: &rig, old: &old }.play();
        is_over.store(true, Ordering::Relaxed);
        let jobs = jobs.join().expect("the jobs do not panic");
        jobs.iter().for_each(|job| checkpoints::judge(&rig, job));
        result
    })?;
    rig.judge(company)?;
    let status = rig.status();
    let is_kept = status.level == Some(Switch::at(NEW)) && has_reason(&status);
    rig.require(Promise::Durable, is_kept, format!("after a restart of all: {status:?}"));
    rig.finish()
}

fn has_reason(status: &Status) -> bool {
    status.servers.iter().any(|server| server.reason.as_deref() == Some(REASON))
}

impl Upgrade<'_> {
    fn play(&self) -> Result<(), Error> {
        let Self { rig, old } = *self;
        let switch_on = format!("upgrade --level {NEW}");
        // One of each role in turn, so that every group is of mixed releases for most of a roll.
        let mut servers = Vec::from_iter(rig.servers());
        servers.sort_by_key(|node| node.name.chars().last());
        let (last, others) = servers.split_last().expect("there are servers");

        sleep(UNDISTURBED);
        self.run_old(&format!("server maintain object5 --reason {REASON}"))?;
        self.roll("upgraded", others, &rig.cluster)?;
        self.refuses(&switch_on, &format!("{} runs", last.name))?;
        self.roll("upgraded", &[last], &rig.cluster)?;
        self.expect_releases(NEW, OLD);

        servers.reverse();
        self.roll("rolled back", &servers, old)?;
        self.expect_releases(OLD, OLD);
        self.roll("upgraded", &servers, &rig.cluster)?;

        run(&mut rig.command(&switch_on))?;
        sleep(UNDISTURBED);
        self.expect_releases(NEW, NEW);
        self.refuses(&format!("upgrade --level {OLD}"), "no way back")?;
        for role in [Role::Manager, Role::Meta, Role::Object] {
            let node = rig.cluster.of_role(role).next().expect("each role has servers");
            let what = format!("{}: rolled back too late", role.name());
            rig.disturb(&what, &node.name, Excuse::Nothing, || self.roll_back_too_late(node))?;
            rig.heal()?;
        }
        // Old clients can still come, too.
        self.run_old("status --wait 60")?;
        self.run_old("bench checkpoint --clients 8 --ranks 80 --bytes 65536")
    }

    fn run_old(&self, arguments: &str) -> Result<(), Error> {
        let mut command = Command::new(self.old.program());
        run(command.args(arguments.split(' ')).arg("--config").arg(self.old.client_config()))?;
        Ok(())
    }

    /// Each is killed, which is no gentler than its service manager would be.
    fn roll(&self, how: &str, servers: &[&Node], release: &Cluster) -> Result<(), Error> {
        for Node { name, role, .. } in servers {
            self.rig.disturb(&format!("{}: {how}", role.name()), name, Excuse::Nothing, || {
                release.kill(name).and_then(|()| release.start(name))
            })?;
            self.rig.heal()?;
        }
        sleep(UNDISTURBED);
        Ok(())
    }

    /// The old release must refuse the server's disk, and be turned away on an empty one.
    fn roll_back_too_late(&self, node: &Node) -> Result<(), Error> {
        let (Self { rig, old }, disk) = (*self, Disk(node.place.path()));
        let start_until_it_says = |words: &str| {
            let outcome = old.start(&node.name);
            let is_said = |_: &Status| old.log_tail(node, usize::MAX).contains(words);
            rig.await_status(
                "until an old server is told",
                Promise::Upgrades,
                TELLING_LIMIT,
                is_said,
            );
            outcome
        };
        old.kill(&node.name)?;
        let before = disk.describe()?;
        let _refused = start_until_it_says("has been switched on");
        let is_refused = rig.is_down(node) && disk.describe()? == before;
        rig.require(Promise::Upgrades, is_refused, format!("{} has used its disk", node.name));

        old.kill(&node.name)?;
        disk.empty()?;
        start_until_it_says("install a release that can")?;
        old.kill(&node.name)?;
        rig.start_server(node)
    }

    fn refuses(&self, arguments: &str, words: &str) -> Result<(), Error> {
        let output = self.rig.command(arguments).output()?;
        let said = String::from_utf8_lossy(&output.stderr);
        let is_refused = !output.status.success() && said.contains(words);
        self.rig.require(Promise::Upgrades, is_refused, format!("shoal {arguments}: {said}"));
        Ok(())
    }

    /// All servers run the release whose newest level is `newest`, and the old mounts are counted.
    fn expect_releases(&self, newest: Level, active: Level) {
        self.rig.await_status(
            "until the status is as due",
            Promise::Upgrades,
            TELLING_LIMIT,
            |it| {
                let mut releases = it.servers.iter().map(|server| server.release.as_ref());
                let old_clients = it.clients.iter().find(|clients| clients.level == OLD);
                releases.all(|release| release.is_some_and(|it| it.levels.newest == newest))
                    && it.level == Some(Switch::at(active))
                    && has_reason(it)
                    && old_clients.is_some_and(|clients| clients.count == SHAPE.mounts as u64 - 1)
            },
        );
    }
}
