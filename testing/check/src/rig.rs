//! A local cluster, with the means to hurt it and the notebook in which that is written down.

pub mod block_disk;
pub mod company;
pub mod disk;
mod failing_image;
pub mod metrics;
pub mod network;
pub mod sandbox;
pub mod status;
pub mod wall_clock;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};
use std::{fs, io};

use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use shoal_local::{Cluster, Node, Role, Shape};
use shoal_proto::ReplicaCount;

use self::company::Company;
use self::disk::Disk;
use self::status::Status;
use crate::clock::Clock;
use crate::history::{Disturbance, Excuse, History, Journal};
use crate::{Error, Promise, Verdict};

/// How soon after its writer's eviction an orphan must be gone.
pub const COLLECTION_LIMIT: Duration = Duration::from_secs(120);
const HEALING_LIMIT: Duration = Duration::from_secs(180);
/// What a server logs of a replica that has come to other contents from the same log.
const DIVERGENCE: &str = "its table differs from ours";

pub struct Rig {
    pub cluster: Cluster,
    pub shoal: PathBuf,
    pub journal: Journal,
    /// What the scenario has found by itself, beside the history.
    pub verdict: Mutex<Verdict>,
    /// The faults that have ended. The journal has them too.
    pub disturbances: Mutex<Vec<Disturbance>>,
    /// Servers whose disks may hold flipped bytes. These may stop when they come upon them.
    pub flawed: Mutex<BTreeSet<String>>,
}

/// What `shoal fsck` says.
#[derive(Debug, Deserialize)]
pub struct Fsck {
    pub files: u64,
    pub dangling_names: u64,
    pub missing_objects: u64,
    pub unreached_objects: u64,
    pub orphan_objects: u64,
}

/// The `shoal` that `$SHOAL` names, or else the one that was built beside this program.
fn program_under_test() -> Result<PathBuf, Error> {
    let beside = std::env::current_exe()?.with_file_name("shoal");
    let path = std::env::var_os("SHOAL").map_or(beside, PathBuf::from);
    path.canonicalize().map_err(|_| Error::NoProgram(path))
}

/// The count that `$SHOAL_REPLICAS` asks for, if it is set.
fn replicas_under_test() -> Result<Option<ReplicaCount>, Error> {
    let count = std::env::var("SHOAL_REPLICAS").ok().map(|count| count.parse());
    Ok(count.transpose().map_err(io::Error::other)?)
}

impl Rig {
    /// Plans a cluster in `dir`, and starts nothing. `launcher` gives the program that runs a node.
    /// Five replicas bring the metadata servers that they need.
    pub fn plan(
        dir: &Path,
        shape: Shape,
        launcher: impl FnOnce(&Path, &Path) -> Result<PathBuf, Error>,
    ) -> Result<Self, Error> {
        fs::create_dir_all(dir)?;
        if fs::read_dir(dir)?.next().is_some() {
            return Err(Error::Occupied(dir.into()));
        }
        let (shoal, dir) = (program_under_test()?, dir.canonicalize()?);
        let replicas = replicas_under_test()?;
        let needed = replicas.filter(|it| *it == ReplicaCount::Five).map_or(0, ReplicaCount::get);
        let shape = Shape { meta: shape.meta.max(needed), ..shape };
        let cluster = Cluster::create_with(&launcher(&shoal, &dir)?, &dir, shape, replicas, &[])?;
        let journal = Journal::create(&dir.join("history"), "faults", Clock::set_now())?;
        let (verdict, disturbances, flawed) = Default::default();
        Ok(Self { cluster, shoal, journal, verdict, disturbances, flawed })
    }

    pub fn start(dir: &Path, shape: Shape) -> Result<Self, Error> {
        let rig = Self::plan(dir, shape, |shoal, _| Ok(shoal.into()))?;
        rig.cluster.up()?;
        Ok(rig)
    }

    pub fn history(&self) -> PathBuf {
        self.cluster.dir().join("history")
    }

    pub fn servers(&self) -> impl Iterator<Item = &Node> {
        self.cluster.nodes().iter().filter(|node| node.role != Role::Mount)
    }

    /// Runs a fault from beginning to end, and writes it into the history.
    pub fn disturb<T>(
        &self,
        what: &str,
        victim: &str,
        excuse: Excuse,
        fault: impl FnOnce() -> T,
    ) -> T {
        tracing::info!("{victim}: {what}");
        let start = self.journal.clock.now();
        let result = fault();
        let (what, victim, end) = (what.into(), victim.into(), self.journal.clock.now());
        let disturbance = Disturbance { what, victim, start, end, excuse };
        self.journal.note(disturbance.clone());
        self.disturbances.lock().push(disturbance);
        result
    }

    pub fn require(&self, promise: Promise, holds: bool, otherwise: impl std::fmt::Display) {
        if !holds {
            self.verdict.lock().broken(promise, otherwise.to_string());
        }
    }

    pub fn count(&self, what: &str, more: u64) {
        self.verdict.lock().count(what, more);
    }

    /// Requires that the run has brought about what is counted under this name.
    pub fn require_some(&self, what: &str) {
        let count = self.verdict.lock().counts.get(what).copied();
        self.require(Promise::Exercised, count > Some(0), format!("there were no {what}"));
    }

    /// Reports a time, which must be under the `limit`.
    pub fn time(&self, what: &str, time: Duration, promise: Promise, limit: Duration) {
        self.verdict.lock().time(what, time.as_secs_f64());
        self.require(
            promise,
            time < limit,
            format!("{what}: {time:.2?}, and the limit is {limit:?}"),
        );
    }

    /// `shoal ARGUMENTS --config CONFIG`.
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.shoal);
        command
            .args(arguments.split_whitespace())
            .arg("--config")
            .arg(self.cluster.client_config());
        command
    }

    /// What a command prints with `--json`, whatever it then exits with.
    pub fn json<T: DeserializeOwned>(&self, arguments: &str) -> Result<T, Error> {
        Self::await_json(arguments, self.begin_json(arguments)?)
    }

    /// The first half of [`Self::json`].
    pub fn begin_json(&self, arguments: &str) -> io::Result<Child> {
        let mut command = self.command(arguments);
        command
            .arg("--json")
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
    }

    pub fn await_json<T: DeserializeOwned>(arguments: &str, process: Child) -> Result<T, Error> {
        let output = process.wait_with_output()?;
        serde_json::from_slice(&output.stdout).map_err(|error| Error::Tool {
            command: format!("shoal {arguments}"),
            why: format!("{error}; {}", String::from_utf8_lossy(&output.stderr).trim()),
        })
    }

    pub fn status(&self) -> Status {
        self.json("status").unwrap_or_else(|error| Status {
            problems: vec![error.to_string()],
            ..Status::default()
        })
    }

    /// Reports how long it takes for the status to be as it must, within the `limit`. False if it is not.
    pub fn await_status(
        &self,
        what: &str,
        promise: Promise,
        limit: Duration,
        is_right: impl Fn(&Status) -> bool,
    ) -> bool {
        let began = Instant::now();
        loop {
            let status = self.status();
            let (is_right, taken) = (is_right(&status), began.elapsed());
            if is_right || taken >= limit {
                self.time(what, taken, promise, limit);
                self.require(promise, is_right, format!("{:.2000}", format!("{status:?}")));
                return is_right;
            }
            sleep(Duration::from_secs(1));
        }
    }

    /// Starts a server, as its service manager would. A disk with flipped bytes that the server
    /// then refuses is replaced, as its operator would.
    pub fn start_server(&self, node: &Node) -> Result<(), Error> {
        let refusal = match self.cluster.start(&node.name) {
            Err(refusal @ shoal_local::Error::Exited { .. }) => refusal,
            other => return Ok(other?),
        };
        if !self.is_down(node) {
            return Ok(());
        }
        if !self.flawed.lock().remove(&node.name) {
            self.require(Promise::Heals, false, refusal);
            return Ok(());
        }
        self.count("disks with flipped bytes that a server refused, and were replaced", 1);
        Disk(node.place.path()).empty()?;
        self.start_server(node)
    }

    /// A server that restarts itself in place looks dead for a moment.
    pub fn is_down(&self, node: &Node) -> bool {
        let looks_dead = || self.cluster.pid(node).is_none();
        looks_dead() && {
            sleep(Duration::from_millis(500));
            looks_dead()
        }
    }

    /// Waits for the cluster to be healthy, which it must become. False if it does not.
    pub fn heal(&self) -> Result<bool, Error> {
        let began = Instant::now();
        loop {
            for node in self.servers().filter(|node| self.is_down(node)) {
                let how = format!("{} stopped: {}", node.name, self.cluster.log_tail(node, 3));
                self.require(Promise::Heals, self.flawed.lock().contains(&node.name), how);
                self.start_server(node)?;
            }
            let Status { healthy, problems, .. } = self.status();
            if healthy || began.elapsed() > HEALING_LIMIT {
                self.verdict
                    .lock()
                    .time("longest way back to health", began.elapsed().as_secs_f64());
                self.require(Promise::Heals, healthy, format!("still unwell: {problems:?}"));
                return Ok(healthy);
            }
            sleep(Duration::from_millis(300));
        }
    }

    /// Runs fsck, which must find every name's inode and every inode's data.
    pub fn fsck(&self) -> Result<Fsck, Error> {
        let found: Fsck = self.json("fsck")?;
        self.require(
            Promise::Tidy,
            found.dangling_names + found.missing_objects + found.unreached_objects == 0,
            format!("{found:?}"),
        );
        Ok(found)
    }

    /// Waits for the last orphan to go, after an eviction that is at `evicted` at the latest.
    pub fn await_collection(&self, evicted: Instant) -> Result<(), Error> {
        let mut asked = Instant::now();
        while self.fsck()?.orphan_objects > 0 && asked < evicted + COLLECTION_LIMIT {
            sleep(Duration::from_secs(2));
            asked = Instant::now();
        }
        let taken = asked.saturating_duration_since(evicted);
        self.time(
            "from the eviction until no orphan is left",
            taken,
            Promise::Tidy,
            COLLECTION_LIMIT,
        );
        Ok(())
    }

    /// Ends a recorded run: all servers are killed and started again before the audit.
    pub fn judge(&self, company: Company) -> Result<(), Error> {
        let failed = company.dismiss()?;
        self.require(Promise::Available, failed == 0, format!("{failed} actors hung or crashed"));
        self.servers().try_for_each(|node| self.cluster.kill(&node.name))?;
        self.servers().try_for_each(|node| self.start_server(node))?;
        // On a broken cluster an audit would wait for ever. What the actors saw can still be judged.
        if self.heal()? {
            crate::audit(&self.cluster.client_config(), &self.history(), self.journal.clock)?;
            self.fsck()?;
        }
        let judged = Verdict::on(&History::load(&self.history())?);
        let mut verdict = self.verdict.lock();
        *verdict = std::mem::take(&mut *verdict).merge(judged);
        Ok(())
    }

    /// Leaves the logs and the history, and gives back the space of the rest.
    pub fn finish(self) -> Result<Verdict, Error> {
        self.cluster.down()?;
        // Clients see only the leader's copy. A log outlasts the restarts that reset a metric.
        for node in self.servers() {
            let log = self.cluster.log_tail(node, usize::MAX);
            if let Some(line) = log.lines().find(|line| line.contains(DIVERGENCE)) {
                self.require(Promise::Durable, false, format!("{}: {line}", node.name));
            }
        }
        self.servers().try_for_each(|node| Disk(node.place.path()).empty())?;
        let mut verdict = self.verdict.into_inner();
        verdict.count_faults(&self.disturbances.lock());
        Ok(verdict)
    }
}

/// Runs a command that must succeed.
pub fn run(command: &mut Command) -> Result<(), Error> {
    let why = match command.output() {
        Ok(output) if output.status.success() => return Ok(()),
        Ok(output) => String::from_utf8_lossy(&output.stderr).trim().into(),
        Err(error) => error.to_string(),
    };
    Err(Error::Tool { command: format!("{command:?}"), why })
}
