use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use serde::Serialize;
use shoal_config::ClientConfig;
use shoal_proto::level::{Release, Switch};
use shoal_proto::manager::{Answer, ClientsAt, NextLevel, Request, ServerStatus, Status};
use shoal_proto::map::{Node, Role};
use shoal_proto::recovery::{Recovery, Retention};
use shoal_proto::timeouts::INSPECTION_TIMEOUT;
use shoal_proto::{NodeId, SessionId, ShardId};
use shoal_rpc::Endpoint;
use shoal_session::{Managers, Session};
use tokio::time::{sleep, timeout};

use crate::output::{Output, progress, table, utc};
use crate::reach::{self, Reach};

/// Say whether the cluster is healthy and, if not, which server, shard or client is the cause.
///
/// Healthy means that every shard has its leader, and that every shard and object has all its
/// copies, caught up, according to what the servers report after the question is asked.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Ask about the cluster that this mounted path is in. A user without its key sees only its problems.
    path: Option<PathBuf>,
    /// Wait up to this long for the cluster to be healthy, and fail if it is not.
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u32>,
    #[command(flatten)]
    reach: Reach,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal status
  shoal status /scratch
  systemctl restart shoal-meta@meta-mds1 && shoal status --wait 300";

/// Longer than the search for lock holders takes among dead servers: one that is cut short leaves
/// its session to be evicted.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Default, Serialize)]
struct Verdict {
    healthy: bool,
    problems: Vec<String>,
    /// Clients whose locks others wait for. They do not make the cluster unhealthy.
    blockers: Vec<Blocker>,
    sessions: u64,
    servers: Vec<Server>,
    shards: Vec<Shard>,
    level: Option<Switch>,
    next_level: Option<NextLevel>,
    clients: Vec<ClientsAt>,
    /// Neither of these two makes the cluster unhealthy.
    backup: Option<LastBackup>,
    collection_is_off: bool,
}

#[derive(Serialize)]
struct LastBackup {
    began: String,
    whole: bool,
    retained_bytes: u64,
    limit_bytes: u64,
}

impl From<Retention> for LastBackup {
    fn from(Retention { began, is_whole, bytes, limit }: Retention) -> Self {
        Self { began: utc(began), whole: is_whole, retained_bytes: bytes, limit_bytes: limit }
    }
}

impl fmt::Display for LastBackup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (bytes, limit) = (ByteSize(self.retained_bytes), ByteSize(self.limit_bytes));
        write!(f, "the backup of {} retains {bytes} of at most {limit}", self.began)?;
        f.write_str(if self.whole { "" } else { ", and is no longer whole; take another" })
    }
}

#[derive(Serialize)]
struct Blocker {
    session: SessionId,
    host: Option<String>,
    waiting: u64,
}

#[derive(Serialize)]
struct Server {
    name: String,
    role: Role,
    address: String,
    domain: String,
    state: &'static str,
    leads: usize,
    holds: u64,
    free_bytes: u64,
    release: Option<Release>,
    /// An operator's, for a drain or for maintenance.
    reason: Option<String>,
}

#[derive(Serialize)]
struct Shard {
    shard: ShardId,
    leader: Option<String>,
    members: Vec<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let deadline = Instant::now() + Duration::from_secs(args.wait.unwrap_or(0).into());
    let located = args.path.as_deref().map(reach::locate).transpose()?;
    let config = reach::with_key(located.as_ref().unwrap_or(&args.reach.config));
    let verdict = match (config, &args.path) {
        (Err(_), Some(path)) => ask_mount(path, deadline),
        // A key that this user may not read says nothing of the cluster's health.
        (config, _) => reach::block_on(examine(&config?, deadline)),
    };
    let verdict = verdict.or_else(|error| {
        args.output.print(&Verdict { problems: vec![error.to_string()], ..Verdict::default() })?;
        Err(error)
    })?;
    args.output.print(&verdict)?;
    anyhow::ensure!(verdict.healthy || args.wait.is_none(), "the cluster is still not healthy");
    Ok(())
}

fn ask_mount(path: &Path, deadline: Instant) -> anyhow::Result<Verdict> {
    loop {
        let problems = reach::ask_mount::<Vec<String>>(path, shoal_vfs::PROBLEMS_XATTR);
        if problems.as_ref().is_ok_and(Vec::is_empty) || deadline <= Instant::now() {
            let problems = problems?;
            return Ok(Verdict { healthy: problems.is_empty(), problems, ..Verdict::default() });
        }
        std::thread::sleep(Duration::from_secs(1));
    }
}

/// Asks until the cluster is healthy or the deadline has passed, and at least once.
async fn examine(config: &ClientConfig, deadline: Instant) -> anyhow::Result<Verdict> {
    let waiting = progress("{wide_msg}");
    let status = loop {
        let status = reach::status(config).await;
        let problem = match &status {
            Ok(status) => status.problems.first().cloned(),
            Err(error) => Some(error.to_string()),
        };
        match problem.filter(|_| Instant::now() < deadline) {
            Some(problem) => waiting.set_message(problem),
            None => break status?,
        }
        sleep(Duration::from_millis(100)).await;
    };
    let may_have_blockers = status.sessions > 0 && !status.leaders().is_empty();
    let blockers = match may_have_blockers {
        true => timeout(SEARCH_TIMEOUT, find_blockers(config)).await.ok().flatten(),
        false => None,
    };
    let reasons = find_reasons(config, &status).await.unwrap_or_default();
    let recovery = find_recovery(config).await.unwrap_or_default();
    Ok(Verdict {
        backup: recovery.backup.map(LastBackup::from),
        collection_is_off: !recovery.is_collecting(),
        ..Verdict::new(status, blockers.unwrap_or_default(), &reasons)
    })
}

async fn find_recovery(config: &ClientConfig) -> Option<Recovery> {
    Managers::new(&Endpoint::for_client(config).ok()?, &config.managers).recovery().await
}

async fn find_reasons(config: &ClientConfig, status: &Status) -> Option<BTreeMap<NodeId, String>> {
    status.servers.iter().find(|server| server.node.draining || server.node.in_maintenance)?;
    let managers = Managers::new(&Endpoint::for_client(config).ok()?, &config.managers);
    match managers.call_within(INSPECTION_TIMEOUT, &Request::Reasons).await {
        Ok(Answer::Reasons(reasons)) => Some(reasons),
        _ => None,
    }
}

async fn find_blockers(config: &ClientConfig) -> Option<Vec<Blocker>> {
    let (session, _recalls) = Session::connect(config).await.ok()?;
    let mut waiting = BTreeMap::<SessionId, u64>::new();
    for (_, report) in session.reports(reach::SHARD_TIMEOUT).await {
        report.blockers.iter().for_each(|(holder, n)| *waiting.entry(*holder).or_default() += n);
    }
    let hosts = session.managers().call(&Request::Hosts(waiting.keys().copied().collect())).await;
    session.close().await;
    let Ok(Answer::Sessions(hosts)) = hosts else { return None };
    let mut hosts = BTreeMap::from_iter(hosts);
    let blocker = |(session, waiting)| Blocker { session, host: hosts.remove(&session), waiting };
    let mut blockers: Vec<_> = waiting.into_iter().map(blocker).collect();
    blockers.sort_by_key(|blocker| std::cmp::Reverse(blocker.waiting));
    Some(blockers)
}

impl Verdict {
    fn new(status: Status, blockers: Vec<Blocker>, reasons: &BTreeMap<NodeId, String>) -> Self {
        let name = |&id: &NodeId| status.name(id);
        let Status { sessions, servers, shards, problems, level, next_level, clients, .. } =
            status.clone();
        let server =
            |ServerStatus { id, node, has_answered, space, disk_fault, holds, release, .. }| {
                Server {
                    state: disk_fault.map_or(state(&node, has_answered, holds), |_| "disk failed"),
                    name: node.name,
                    role: node.role,
                    address: node.address,
                    domain: node.domain,
                    leads: shards.iter().filter(|shard| shard.leader == Some(id)).count(),
                    holds,
                    free_bytes: space.free_bytes,
                    release,
                    reason: reasons.get(&id).cloned(),
                }
            };
        let servers = servers.into_iter().map(server).collect();
        let shards = (0..).zip(&shards).map(|(number, shard)| Shard {
            shard: ShardId(number),
            leader: shard.leader.as_ref().and_then(name),
            members: shard.members.iter().filter_map(name).collect(),
        });
        let healthy = problems.is_empty();
        let (shards, level) = (shards.collect(), Some(level));
        Self {
            healthy,
            problems,
            blockers,
            sessions,
            servers,
            shards,
            level,
            next_level,
            clients,
            ..Self::default()
        }
    }

    fn write_levels(&self, f: &mut fmt::Formatter<'_>, switch: Switch) -> fmt::Result {
        if let Some(NextLevel { level, obstacles }) = &self.next_level {
            match obstacles.join("; ") {
                why if switch.target == *level => writeln!(f, "level {level} is coming on: {why}"),
                why if !why.is_empty() => writeln!(f, "level {level} is held back: {why}"),
                _ => writeln!(f, "level {level} is ready: `shoal upgrade --level {level}`"),
            }?;
        }
        let newest = self.next_level.as_ref().map_or(switch.active, |next| next.level);
        let mut behind = self.clients.iter().filter(|clients| clients.level < newest);
        behind.try_for_each(|ClientsAt { level, count, first_host }| {
            writeln!(f, "{count} clients run a release of level {level}, the first on {first_host}")
        })
    }
}

fn state(node: &Node, has_answered: bool, holds: u64) -> &'static str {
    match node {
        Node { gone: true, .. } => "gone",
        Node { in_maintenance: true, draining: false, .. } => "maintenance",
        Node { up: false, .. } => "down",
        _ if !has_answered => "silent",
        Node { draining: true, .. } if holds == 0 => "drained",
        Node { draining: true, .. } => "draining",
        _ => "up",
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(level) = self.level {
            let heading =
                ["SERVER", "ADDRESS", "DOMAIN", "STATE", "LEADS", "HOLDS", "FREE", "VERSION"];
            let rows = self.servers.iter().map(|server| {
                let Server { name, address, domain, state, leads, holds, .. } = server;
                let free = ByteSize(server.free_bytes);
                let version = server.release.as_ref().map_or("?", |release| &release.version);
                [name as &dyn fmt::Display, address, domain, state, leads, holds, &free, &version]
                    .map(ToString::to_string)
            });
            writeln!(f, "{}\n", table(heading, rows))?;
            let (shards, clients) = (self.shards.len(), self.sessions);
            writeln!(f, "{shards} shards, {clients} clients, level {}", level.active)?;
            self.write_levels(f, level)?;
        }
        self.backup.iter().try_for_each(|backup| writeln!(f, "{backup}"))?;
        if self.collection_is_off {
            writeln!(
                f,
                "no space has been freed since the restore; run `shoal fsck --repair`, and then \
                 `shoal resume-collection`"
            )?;
        }
        for Server { name, state, reason, .. } in &self.servers {
            reason.iter().try_for_each(|reason| writeln!(f, "{name} ({state}): {reason}"))?;
        }
        for Blocker { session, host, waiting } in &self.blockers {
            let host = host.as_deref().unwrap_or("an evicted client");
            writeln!(f, "{waiting} wait for a lock of session {session} on {host}")?;
        }
        writeln!(f, "{}", if self.healthy { "healthy" } else { "NOT healthy:" })?;
        self.problems.iter().try_for_each(|problem| writeln!(f, "  {problem}"))
    }
}
