//! Starting this machine's workers, and meeting those of the other parts.

use std::io;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, future};
use nix::sys::resource::{Resource, getrlimit};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout};

use super::wire::{Hello, Wire};
use super::{Assignment, Plan, Role, Shape};
use crate::{Error, JOB_VARIABLE, own_job};

/// How long the parts of a run wait for each other.
const TIMEOUT: Duration = Duration::from_secs(300);
/// More would take the cores of servers on the same machine, and add nothing.
const MOST_WORKERS_FOR_SPEED: usize = 20;
/// With fewer, a process costs more than it gains.
const FEWEST_RANKS_A_WORKER: usize = 1000;
/// Analysis operations a second that leave a worker idle for most of the time, so that few of them wait for it.
const RATE_A_WORKER: usize = 5000;

/// This machine's worker processes. They are killed when this is dropped.
pub struct Workers(Vec<Child>);

impl Workers {
    pub async fn start(
        plan: &Plan,
        conductor: &str,
        sockets_a_client: usize,
    ) -> Result<Self, Error> {
        let (open_files, _) = getrlimit(Resource::RLIMIT_NOFILE).map_err(io::Error::from)?;
        let mut starts = Vec::new();
        for role in [Role::Ranks, Role::Analysis] {
            let clients = plan.own_clients(role);
            let for_sockets =
                (clients.len() * sockets_a_client).div_ceil(open_files as usize * 9 / 10);
            let count = plan.workers_for_speed(role).max(for_sockets).max(1).min(clients.len());
            starts.extend((0..count).map(|worker| {
                let assignment = Assignment {
                    config: plan.config.clone(),
                    conductor: conductor.into(),
                    part: plan.part.index,
                    role,
                    shape: plan.shape,
                    clients: clients.iter().skip(worker).step_by(count).cloned().collect(),
                    like: plan.like,
                    replay: plan.replay.clone(),
                };
                spawn(assignment, plan.preload.as_deref())
            }));
        }
        future::try_join_all(starts).await.map(Self).map_err(Error::Spawn)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Resolves if a worker fails.
    pub async fn failure(&mut self) -> Error {
        let mut exits: FuturesUnordered<_> = self.0.iter_mut().map(Child::wait).collect();
        while let Some(exit) = exits.next().await {
            match exit {
                Ok(status) if status.success() => {}
                Ok(status) => return io::Error::other(format!("a worker's {status}")).into(),
                Err(error) => return error.into(),
            }
        }
        future::pending().await
    }
}

/// Runs this same program as `bench worker`, with the assignment on its standard input.
async fn spawn(assignment: Assignment, preload: Option<&Path>) -> io::Result<Child> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["bench", "worker"]).stdin(Stdio::piped()).stdout(Stdio::null());
    // A worker has the memory of hundreds of nodes. Giving it back after each batch, and faulting it
    // in again after the next barrier, would be a quarter of its work.
    command.env("MIMALLOC_PURGE_DELAY", "-1");
    let has_mount = assignment.clients.iter().any(|(_, mount)| mount.is_some());
    if let Some(library) = preload.filter(|_| has_mount) {
        command.env("LD_PRELOAD", library.canonicalize()?);
    }
    // The library's clients and the mounts of all parts are one job, and a run beside it is another.
    let Shape { clients, ranks } = assignment.shape;
    let job = own_job().unwrap_or(format!("bench-{clients}x{ranks}"));
    let prefix = if assignment.role == Role::Analysis { "analysis-" } else { "" };
    command.env(JOB_VARIABLE, format!("{prefix}{job}"));
    let mut child = command.kill_on_drop(true).spawn()?;
    let mut input = child.stdin.take().expect("it was piped");
    input.write_all(&serde_json::to_vec(&assignment)?).await?;
    Ok(child)
}

impl Plan {
    /// The numbers of this part's clients. The last ones are the mounts. The analysis has a second
    /// client for each of the first numbers, or shares the mount if that number is one.
    fn own_clients(&self, role: Role) -> Vec<(u32, Option<PathBuf>)> {
        let numbers = (self.part.index..self.shape.clients).step_by(self.part.count as usize);
        let mounts = self.mounts.iter().cloned().map(Some).chain(std::iter::repeat(None));
        let has_role = |number| role == Role::Ranks || number < self.analysis_clients();
        numbers.rev().zip(mounts).filter(|client| has_role(client.0)).collect()
    }

    fn workers_for_speed(&self, role: Role) -> usize {
        let (asked, load, load_a_worker) = match role {
            Role::Ranks => (self.workers, self.shape.ranks as usize, FEWEST_RANKS_A_WORKER),
            Role::Analysis => (
                self.analysis_workers,
                self.analysis.map_or(0, |it| it.rate as usize),
                RATE_A_WORKER,
            ),
        };
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let for_load = (load / self.part.count as usize).div_ceil(load_a_worker);
        asked.unwrap_or(cores.min(MOST_WORKERS_FOR_SPEED).min(for_load))
    }

    pub(super) fn analysis_clients(&self) -> u32 {
        self.analysis.map_or(0, |analysis| analysis.clients)
    }
}

/// Listens at the barrier's address, and returns the address at which this machine reaches it.
pub async fn listen(barrier: Option<&str>) -> Result<(TcpListener, String), Error> {
    let address = barrier.unwrap_or("127.0.0.1:0");
    let listening = async {
        // A machine's own name often resolves, there, to a loopback address that others cannot use.
        let listener = match address.rsplit_once(':') {
            Some((host, port))
                if host.parse::<std::net::IpAddr>().is_err() && host != "localhost" =>
            {
                TcpListener::bind(format!("0.0.0.0:{port}")).await?
            }
            _ => TcpListener::bind(address).await?,
        };
        let reached_at = listener.local_addr()?.to_string().replace("0.0.0.0", "127.0.0.1");
        Ok((listener, reached_at))
    };
    listening.await.map_err(|source| Error::Barrier { address: address.into(), source })
}

/// Connects to the conductor, which may not have started yet.
pub async fn dial(address: &str) -> Result<Wire, Error> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match TcpStream::connect(address).await {
            Ok(stream) => return Ok(Wire::new(stream)?),
            Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(100)).await,
            Err(source) => return Err(Error::Barrier { address: address.into(), source }),
        }
    }
}

/// Waits for every other part, and for every worker to connect its clients. Returns the
/// connections to the parts, and those to the workers.
pub async fn gather(
    listener: TcpListener,
    plan: &Plan,
    own_workers: usize,
) -> Result<(Vec<Wire>, Vec<(Role, Wire)>), Error> {
    let mut absent: Vec<u32> = (1..plan.part.count).collect();
    let (mut parts, mut workers, mut announced) = (Vec::new(), Vec::new(), own_workers);
    let mut greetings = FuturesUnordered::new();
    while !absent.is_empty() || workers.len() < announced {
        let (hello, wire) = tokio::select! {
            accepted = timeout(TIMEOUT, listener.accept()) => {
                let address = plan.barrier.clone().unwrap_or_default();
                let accepted = accepted.map_err(|late| Error::Barrier { address, source: late.into() });
                let mut wire = Wire::new(accepted??.0)?;
                greetings.push(async move { (wire.receive::<Hello>().await, wire) });
                continue;
            }
            Some(greeting) = greetings.next() => greeting,
        };
        match hello? {
            Hello::Worker(role) => workers.push((role, wire)),
            Hello::Part { part, shape, analysis_clients, workers } => {
                if !absent.contains(&part.index)
                    || (part.count, shape) != (plan.part.count, plan.shape)
                    || analysis_clients != plan.analysis_clients()
                {
                    return Err(Error::Mismatch(part.index));
                }
                absent.retain(|&index| index != part.index);
                announced += workers;
                parts.push(wire);
            }
        }
    }
    Ok((parts, workers))
}
