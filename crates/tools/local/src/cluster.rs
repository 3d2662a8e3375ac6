//! Starting, stopping and watching the nodes of a plan.

use std::ffi::OsStr;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use nix::sys::signal::Signal;
use serde::Deserialize;
use shoal_config::{ClientConfig, NodeConfig};
use shoal_proto::ReplicaCount;
use shoal_proto::manager::Status;
use shoal_proto::pool::PoolName;
use shoal_proto::timeouts::FAILOVER_LIMIT;

use crate::error::At;
use crate::plan::{self, Plan};
use crate::process::{Daemon, State};
use crate::{Error, Node, Place, Role, Shape, folder};

/// Long enough for hundreds of nodes to start on two busy cores.
const TIMEOUT: Duration = Duration::from_secs(180);
/// How long a mount gets to stop before it is killed. It gives up saving its files sooner.
const MOUNT_FAREWELL: Duration = Duration::from_secs(FAILOVER_LIMIT.as_secs() * 3 / 2);
/// How long a node that has just been started is watched for refusing its config or its disk.
const FIRST_STEPS: Duration = Duration::from_millis(300);
/// How long a restored cluster gets to become healthy, before it is taken to need a repair.
const FIRST_AUDIT: Duration = Duration::from_secs(8);

/// The controls of a cluster. Dropping them stops nothing.
#[derive(Clone, Debug)]
pub struct Cluster {
    program: PathBuf,
    dir: PathBuf,
    plan: Plan,
    nodes: Vec<Node>,
}

/// The part of `shoal status --json` that we wait on.
#[derive(Deserialize)]
struct Health {
    healthy: bool,
    #[serde(default)]
    problems: Vec<String>,
    #[serde(default)]
    collection_is_off: bool,
}

impl Health {
    /// A restore brings back the files that were deleted after the backup, without their objects. A vouch may
    /// leave wrong counts. And rewrites may wait for a new backup. No wait mends any of those.
    fn only_needs_an_operator(&self) -> bool {
        let signs = ["every object that files refer to", "to find the damaged files"];
        let rewrites = ["lasts, take a new backup", "as safe as is promised", "are narrowing"];
        let needs_backup = self.problems.iter().any(|problem| problem.contains(rewrites[0]));
        self.problems.iter().all(|problem| {
            problem.starts_with("names and inodes may disagree")
                || problem.ends_with(Status::CLOSED)
                || self.collection_is_off && signs.iter().any(|it| problem.contains(it))
                || needs_backup && rewrites.iter().any(|it| problem.contains(it))
        }) && !self.problems.is_empty()
    }
}

impl Cluster {
    /// The cluster in `dir`, whose nodes are run by the `shoal` at `program`.
    pub fn open(program: &Path, dir: &Path) -> Result<Self, Error> {
        // A folder that was named by mistake is left as it is.
        if !dir.join(plan::FILE).try_exists().at(dir)? {
            return Err(Error::NoCluster(dir.into()));
        }
        folder::claim(dir)?;
        let plan = Plan::load(dir)?;
        let dir = dir.canonicalize().at(dir)?;
        Ok(Self { program: program.into(), nodes: plan.nodes(&dir), dir, plan })
    }

    /// Makes a cluster in `dir`, or gives the one that is there this shape. Starts nothing.
    pub fn create(program: &Path, dir: &Path, shape: Shape) -> Result<Self, Error> {
        Self::create_with(program, dir, shape, None, &[])
    }

    /// As [`Self::create`], with pools of these sizes, and managers for so many replicas. A cluster that
    /// has run before must also be told the count, by `shoal replicas`.
    pub fn create_with(
        program: &Path,
        dir: &Path,
        shape: Shape,
        replicas: Option<ReplicaCount>,
        pools: &[(PoolName, usize)],
    ) -> Result<Self, Error> {
        if let Err(Error::NoCluster(_)) = folder::claim(dir) {
            folder::make(dir)?;
        }
        folder::claim(dir)?;
        let dir = &dir.canonicalize().at(dir)?;
        let (mut plan, old_objects) = match Self::open(program, dir) {
            Ok(old) => {
                shape.check(old.shape())?;
                old.unmount(&old.of_role(Role::Mount).skip(shape.mounts).collect::<Vec<_>>())?;
                (old.plan.clone(), old.shape().object)
            }
            Err(Error::NoCluster(_)) => (Plan::found(dir, shape)?, 0),
            Err(error) => return Err(error),
        };
        plan.shape = shape;
        plan.set_pools(old_objects, pools)?;
        plan.set_replicas(replicas.unwrap_or(plan.replicas));
        plan.save(dir)?;
        folder::seal(dir);
        Self::open(program, dir)
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn program(&self) -> &Path {
        &self.program
    }

    pub fn shape(&self) -> Shape {
        self.plan.shape
    }

    pub fn replicas(&self) -> ReplicaCount {
        self.plan.replicas
    }

    pub fn client_config(&self) -> PathBuf {
        self.dir.join("client.toml")
    }

    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    pub fn of_role(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    pub fn node(&self, name: &str) -> Result<&Node, Error> {
        self.nodes.iter().find(|node| node.name == name).ok_or_else(|| Error::NoNode(name.into()))
    }

    /// `None` if the node is down. A paused node is not.
    pub fn pid(&self, node: &Node) -> Option<u32> {
        self.daemon(node).filter(Daemon::is_alive).map(|daemon| daemon.pid)
    }

    /// Starts every node that is down, and returns once all is healthy and the mounts serve. If shards
    /// are closed, it returns once the mounts are there, and their calls wait for the repair.
    pub fn up(&self) -> Result<(), Error> {
        let (mounts, servers): (Vec<_>, _) =
            self.nodes.iter().partition(|node| node.role == Role::Mount);
        self.launch_missing(&servers)?;
        let audited = Instant::now() + FIRST_AUDIT;
        self.wait_for(&servers, || self.ailment(Instant::now() >= audited))?;
        self.launch_missing(&mounts)?;
        self.wait_until_mounted(&mounts)?;
        if !mounts.is_empty() && self.ailment(false).is_some_and(|it| it.contains(Status::CLOSED)) {
            return Ok(());
        }
        mounts.iter().map(|node| node.place.path()).try_for_each(|root| {
            fs::metadata(root).at(root)?;
            Ok(())
        })
    }

    /// Stops every node, and runs `shoal restore` for each manager and metadata server.
    pub fn restore(&self, backup: &Path) -> Result<(), Error> {
        self.down()?;
        let mut restores = Vec::new();
        for node in self.of_role(Role::Manager).chain(self.of_role(Role::Meta)) {
            let mut command = Command::new(&self.program);
            command.args(["restore", "--config"]).arg(&node.config).arg("--").arg(backup);
            let child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn();
            restores.push((node.name.clone(), child.at(&self.program)?));
        }
        let wait = |(node, child): (_, std::process::Child)| {
            let output = child.wait_with_output().at(&self.program)?;
            let complaint = String::from_utf8_lossy(&output.stderr).trim().into();
            output.status.success().then_some(()).ok_or(Error::Unrestored { node, complaint })
        };
        Vec::from_iter(restores.into_iter().map(wait)).into_iter().collect()
    }

    /// As the servers would start with them.
    pub fn server_configs(&self) -> Result<Vec<NodeConfig>, Error> {
        self.plan.relocate(&self.dir)?;
        let servers = self.nodes.iter().filter(|node| node.role != Role::Mount);
        servers.map(|node| Ok(NodeConfig::load(&node.config)?)).collect()
    }

    /// Starts one stopped node, on whatever its disk now holds. Waits for no other node.
    pub fn start(&self, name: &str) -> Result<(), Error> {
        let node = self.node(name)?;
        if self.pid(node).is_some() {
            return Err(Error::Running(name.into()));
        }
        self.launch_missing(&[node])?;
        if node.role == Role::Mount {
            self.wait_until_mounted(&[node])?;
        }
        let started = Instant::now();
        self.wait_for(&[node], || (started.elapsed() < FIRST_STEPS).then(String::new))
    }

    /// Unmounts and stops everything. Servers are killed outright, which loses nothing: they
    /// acknowledge only what they have synced. Fails, with everything stopped, if a mount could not save a write.
    pub fn down(&self) -> Result<(), Error> {
        let everyone: Vec<_> = self.nodes.iter().collect();
        self.signal(&everyone, Signal::SIGCONT)?;
        let unmounted = self.unmount(&self.of_role(Role::Mount).collect::<Vec<_>>());
        let ended = self.end(&everyone);
        if let Ok(config) = ClientConfig::load(&self.client_config()) {
            crate::remove_loop_device(shoal_mounts::usual_loop_device(config.cluster.0));
        }
        ended.and(unmounted)
    }

    /// Ends a node as a crash would, and returns once it is gone.
    pub fn kill(&self, name: &str) -> Result<(), Error> {
        self.end(&[self.node(name)?])
    }

    pub fn pause(&self, name: &str) -> Result<(), Error> {
        self.signal(&[self.node(name)?], Signal::SIGSTOP)
    }

    pub fn resume(&self, name: &str) -> Result<(), Error> {
        self.signal(&[self.node(name)?], Signal::SIGCONT)
    }

    /// Returns once `shoal status` says that the cluster is healthy.
    pub fn wait_until_healthy(&self) -> Result<(), Error> {
        self.wait_for(&[], || self.ailment(false))
    }

    /// The last `lines` that a node has logged.
    pub fn log_tail(&self, node: &Node, lines: usize) -> String {
        let log = fs::read(&node.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let log: Vec<_> = log.lines().collect();
        log[log.len().saturating_sub(lines)..].join("\n")
    }

    fn record(&self, node: &Node) -> PathBuf {
        self.dir.join("run").join(&node.name)
    }

    fn daemon(&self, node: &Node) -> Option<Daemon> {
        Daemon::recorded(&self.record(node))
    }

    fn signal(&self, nodes: &[&Node], signal: Signal) -> Result<(), Error> {
        nodes.iter().try_for_each(|node| match self.daemon(node) {
            Some(daemon) => daemon.signal(signal).at(self.record(node)),
            None => Ok(()),
        })
    }

    fn launch_missing(&self, nodes: &[&Node]) -> Result<(), Error> {
        let down: Vec<_> = nodes.iter().copied().filter(|node| self.pid(node).is_none()).collect();
        self.wait_until_gone(&down, TIMEOUT)?;
        self.plan.relocate(&self.dir)?;
        // Every port is tried first, so that a refusal leaves no half-started cluster.
        for &Node { name, address, .. } in down.iter().filter(|node| node.role != Role::Mount) {
            let refusal = |cause| Error::Listen { node: name.clone(), address: *address, cause };
            TcpListener::bind(address).map_err(refusal)?;
        }
        let launched = down.iter().try_for_each(|node| self.launch(node));
        folder::seal(&self.dir);
        launched
    }

    fn launch(&self, node: &Node) -> Result<(), Error> {
        let mut command = Command::new(&self.program);
        command.args([node.role.name(), "--config"]).arg(&node.config);
        if let Place::Mountpoint(mountpoint) = &node.place {
            clear(mountpoint)?;
            command.args(["-o", "bg"]).arg(mountpoint);
        }
        folder::make(node.place.path())?;
        Daemon::spawn(command, &node.log, &self.record(node)).at(&self.program)
    }

    fn unmount(&self, mounts: &[&Node]) -> Result<(), Error> {
        // The daemons are not our children, so only their logs tell how they have ended.
        let losses =
            |node| self.log_tail(node, usize::MAX).matches(shoal_proto::LOST_WRITES).count();
        let earlier = Vec::from_iter(mounts.iter().map(|node| losses(node)));
        self.signal(mounts, Signal::SIGCONT)?;
        self.signal(mounts, Signal::SIGTERM)?;
        let ended = self.wait_until_gone(mounts, MOUNT_FAREWELL);
        self.end(mounts)?;
        mounts.iter().try_for_each(|node| clear(node.place.path()))?;
        match mounts.iter().zip(earlier).find(|(node, earlier)| losses(node) > *earlier) {
            Some((node, _)) => {
                Err(Error::Unsaved { node: node.name.clone(), log: node.log.clone() })
            }
            None => ended,
        }
    }

    fn end(&self, nodes: &[&Node]) -> Result<(), Error> {
        self.signal(nodes, Signal::SIGKILL)?;
        self.wait_until_gone(nodes, TIMEOUT)
    }

    /// Why the cluster is not healthy, if it is not.
    fn ailment(&self, may_need_repair: bool) -> Option<String> {
        let config = self.client_config();
        let arguments =
            [OsStr::new("status"), "--json".as_ref(), "--config".as_ref(), config.as_ref()];
        let status = match Command::new(&self.program).args(arguments).output() {
            Ok(status) => status,
            Err(error) => return Some(format!("{}: {error}", self.program.display())),
        };
        match serde_json::from_slice(&status.stdout) {
            Ok(Health { healthy: true, .. }) => None,
            Ok(health) if may_need_repair && health.only_needs_an_operator() => None,
            Ok(Health { problems, .. }) => Some(problems.join("; ")),
            Err(_) => Some(String::from_utf8_lossy(&status.stderr).trim().into()),
        }
    }

    fn wait_until_mounted(&self, mounts: &[&Node]) -> Result<(), Error> {
        self.wait_for(mounts, || {
            let table = shoal_mounts::mounts().unwrap_or_default();
            let is_mounted = |path| table.iter().any(|mount| mount.mountpoint == path);
            let late = mounts.iter().find(|node| !is_mounted(node.place.path()))?;
            Some(format!("{} has not mounted; see {}", late.name, late.log.display()))
        })
    }

    fn wait_until_gone(&self, nodes: &[&Node], patience: Duration) -> Result<(), Error> {
        let state = |node| self.daemon(node).map_or(State::Gone, |daemon| daemon.state());
        poll(patience, || {
            let node = nodes.iter().find(|node| state(node) != State::Gone);
            if let Some(node) =
                node.filter(|it| it.role == Role::Mount && state(it) == State::Dying)
            {
                abort(node.place.path(), &node.config);
            }
            Ok(node.map(|node| format!("{} has not exited", node.name)))
        })
    }

    /// Waits until there is no `obstacle`, or one of the `watched` nodes has stopped.
    fn wait_for(
        &self,
        watched: &[&Node],
        obstacle: impl Fn() -> Option<String>,
    ) -> Result<(), Error> {
        poll(TIMEOUT, || match watched.iter().find(|node| self.pid(node).is_none()) {
            Some(node) => Err(Error::Exited {
                node: node.name.clone(),
                log: node.log.clone(),
                tail: self.log_tail(node, 5),
            }),
            None => Ok(obstacle()),
        })
    }
}

fn poll(
    patience: Duration,
    obstacle: impl Fn() -> Result<Option<String>, Error>,
) -> Result<(), Error> {
    let started = Instant::now();
    while let Some(obstacle) = obstacle()? {
        if started.elapsed() > patience {
            return Err(Error::TimedOut { after: patience, obstacle });
        }
        thread::sleep((started.elapsed() / 10).max(Duration::from_millis(5)).min(FIRST_STEPS));
    }
    Ok(())
}

/// Removes what a dead daemon has left on its mount point.
fn clear(mountpoint: &Path) -> Result<(), Error> {
    let table = shoal_mounts::mounts().at("/proc/self/mountinfo")?;
    let mut leftovers = table.iter().filter(|mount| mount.mountpoint == mountpoint);
    leftovers.try_for_each(|_| shoal_mounts::detach(mountpoint).at(mountpoint))
}

/// A daemon that was killed together with its watchdog may not be able to exit without this. If it
/// fails, the wait for that daemon tells.
fn abort(mountpoint: &Path, config: &Path) {
    let table = shoal_mounts::mounts().unwrap_or_default();
    table.iter().filter(|mount| mount.mountpoint == mountpoint).for_each(|it| _ = it.abort());
    // Its private mounts are in no table.
    _ = shoal_process::orphans::abort_orphans(config);
}
