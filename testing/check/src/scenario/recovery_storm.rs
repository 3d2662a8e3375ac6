//! One of eight metadata servers dies without a sound in the middle of a checkpoint, and with it
//! some writers whose objects are stored and not yet committed.
//!
//! The same job also measures what faults add to it (`trials`), and that load alone is no fault (`flood`).

mod flood;
mod trials;

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use shoal_bench::checkpoint;
use shoal_bench::door::{Calls, Library};
use shoal_local::{Node, Role, Shape};
use shoal_proto::timeouts::{EVICTION_TIMEOUT, HEARTBEAT_PERIOD};

use self::trials::Strike;
use crate::clock::seconds;
use crate::history::Excuse;
use crate::rig::Rig;
use crate::rig::network::{Cut, Direction};
use crate::{Error, Promise, Verdict};

const SHAPE: Shape = Shape { meta: 8, object: 6, mounts: 2 };
const STALL_LIMIT: Duration = Duration::from_secs(5);
/// No silent death is got over sooner.
const FAILOVER: Duration = Duration::from_secs(2);
/// The job pauses for 3 s before its checkpoint. If the strike is not ready after this, it is held there.
const READY_WITHIN: Duration = Duration::from_secs(2);
/// Enough that a client sends it on as objects without waiting for the close.
const DOOMED_WRITE_BYTES: usize = 64 << 20;
/// About what one server logs for each create of the job: three eighths of the records.
const LOG_BYTES_A_CREATE: u64 = 70;

/// The checkpoint, and what befalls it.
#[derive(clap::Args)]
pub struct Storm {
    #[arg(long, default_value_t = 19_200)]
    clients: u32,
    #[arg(long, default_value_t = 403_200)]
    ranks: u64,
    /// With `mount`, the clients send the servers just what a plain mount would.
    #[arg(long, default_value = "library", value_parser = ["library", "mount"])]
    like: String,
    /// Instead, measure what each of these adds to the slowest close, at moments drawn at random.
    #[arg(long, value_delimiter = ',')]
    strike: Vec<Strike>,
    /// How many times each strike is tried. The worst counts.
    #[arg(long, default_value_t = 10)]
    trials: u32,
    /// Seconds before each checkpoint of a trial.
    #[arg(long, default_value_t = 3, value_name = "SECONDS")]
    pause: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Instead, write checkpoints beside a flood of creates for so long, with no fault, and count
    /// the elections, the evictions and the servers that are stood down.
    #[arg(long, value_name = "SECONDS", conflicts_with = "strike")]
    flood: Option<u64>,
}

impl Storm {
    fn job(&self) -> String {
        let Self { clients, ranks, like, .. } = self;
        format!("bench checkpoint --clients {clients} --ranks {ranks} --bytes 4096 --like {like}")
    }
}

/// Plays the scenario in `dir`. Its limits on time are multiplied by `slack`.
pub fn recovery_storm(dir: &Path, storm: &Storm, slack: u32) -> Result<Verdict, Error> {
    match storm.flood {
        Some(seconds) => flood::beside_a_flood(dir, storm, Duration::from_secs(seconds)),
        None if storm.strike.is_empty() => die_with_writers(dir, storm, slack),
        None => trials::strike_at_random(dir, storm, slack),
    }
}

/// Every file of every round was made once, and read back.
fn require_exact(rig: &Rig, report: &checkpoint::Report) {
    let files = report.ranks * report.rounds.len() as u64;
    let failed = Vec::from_iter(report.rounds.iter().map(|round| &round.failed));
    let otherwise = format!("{} verified, {failed:?}", report.verified);
    rig.require(Promise::ExactlyOnce, report.errors == 0 && report.verified == files, otherwise);
}

/// The lines with these words in the logs of `servers`, in order of time.
fn logged<'a>(
    rig: &Rig,
    servers: impl Iterator<Item = &'a Node>,
    words: &str,
) -> Vec<(String, &'a Node)> {
    let mut lines = Vec::new();
    for server in servers {
        let log = rig.cluster.log_tail(server, usize::MAX);
        lines.extend(log.lines().filter(|it| it.contains(words)).map(|it| (it.to_owned(), server)));
    }
    lines.sort_by(|(a, _), (b, _)| a.cmp(b));
    lines
}

fn die_with_writers(dir: &Path, storm: &Storm, slack: u32) -> Result<Verdict, Error> {
    let rig = Rig::start(dir, SHAPE)?;
    let victim = rig.cluster.node("meta3")?;
    let (ranks, job) = (storm.ranks, format!("{} --pause 3", storm.job()));
    let (report, Death { cut, unix_s: died_unix_s, at: died }) = thread::scope(|scope| {
        let process = rig.begin_json(&job)?;
        let pid = Pid::from_raw(process.id() as i32);
        let job = scope.spawn(|| Rig::await_json::<checkpoint::Report>(&job, process));
        let death = strike(&rig, victim, ranks / 50, pid, || job.is_finished())?;
        Ok::<_, Error>((job.join().expect("the job does not panic")?, death))
    })?;

    let round = &report.rounds[0];
    require_exact(&rig, &report);
    let answered_after = |unix_s: f64| -> u64 {
        let steps = ((unix_s - round.barrier_unix_s) * 1e3) as u64 / round.series_step_ms + 1;
        round.creates_over_time.iter().skip(steps as usize).sum()
    };
    let unanswered = answered_after(died_unix_s);
    rig.count(
        "creates unanswered when the server died, its even share",
        unanswered / SHAPE.meta as u64,
    );
    // With 403,200 ranks, this is 30,000 creates for each server.
    rig.require(Promise::Exercised, unanswered * 10 >= ranks * 6, "the server died too late");
    // Had the directory not yet split, all creates would have waited for the failover.
    let unhindered = ranks.saturating_sub(answered_after(died_unix_s + FAILOVER.as_secs_f64()));
    rig.count("creates answered before any failover", unhindered);
    let is_under_way = died_unix_s > round.barrier_unix_s && unhindered >= ranks / 50;
    rig.require(Promise::Exercised, is_under_way, "the server died too soon");
    rig.count("files verified", report.verified);
    for (what, time) in [("slowest create", round.create_s), ("slowest close", round.total_s)] {
        rig.time(what, Duration::from_secs_f64(time), Promise::Prompt, slack * STALL_LIMIT);
    }

    let found = rig.fsck()?;
    let files = ranks + SHAPE.mounts as u64;
    rig.require(
        Promise::ExactlyOnce,
        found.files == files,
        format!("{files} files were made: {found:?}"),
    );
    rig.count("orphans at first", found.orphan_objects);
    rig.require(Promise::Exercised, found.orphan_objects > 0, "the dead writers left no orphan");
    // The earliest that they can have been evicted.
    rig.await_collection(died + EVICTION_TIMEOUT - HEARTBEAT_PERIOD)?;
    cut.heal()?;
    rig.start_server(victim)?;
    rig.heal()?;
    rig.finish()
}

struct Death {
    cut: Cut,
    at: Instant,
    unix_s: f64,
}

/// Waits until about this many creates are logged. Then it silences the victim and kills the mounts.
fn strike(
    rig: &Rig,
    victim: &Node,
    creates: u64,
    job: Pid,
    is_over: impl Fn() -> bool,
) -> Result<Death, Error> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let watcher = runtime.block_on(Library::connect(&rig.cluster.client_config()))?;
    let wait_until = |condition: &dyn Fn() -> bool| {
        while !condition() && !is_over() {
            sleep(Duration::from_millis(1));
        }
    };
    // The job makes its directory once all its clients are connected, and then pauses.
    wait_until(&|| runtime.block_on(watcher.list("/")).is_ok_and(|names| !names.is_empty()));
    let mounts: Vec<_> = rig.cluster.of_role(Role::Mount).collect();
    let pids = rig.cluster.of_role(Role::Meta).filter_map(|node| rig.cluster.pid(node));
    let (writers, logs) = holding_back(job, &is_over, || {
        let writers = mounts.iter().map(|it| begin_writing(it)).collect::<Result<Vec<_>, _>>()?;
        // A question to the servers would queue behind the storm, and might be answered after it.
        let logs = pids.map(|pid| Scribe::of(pid).map(|log| (log.written(), log)));
        Ok::<_, Error>((writers, logs.collect::<Result<Vec<_>, _>>()?))
    })?;
    // Until the directory has split, only three of the logs grow much.
    let enough = creates * LOG_BYTES_A_CREATE;
    wait_until(&|| logs.iter().all(|(before, log)| log.written() >= before + enough));

    rig.disturb("meta: silent death", &victim.name, Excuse::Nothing, || {
        // Stopping it is instant. Only behind the cut is it killed, so that no reset gets out.
        rig.cluster.pause(&victim.name)?;
        let (at, unix_s) = (Instant::now(), seconds(rig.journal.clock.now()));
        let cut = Cut::make(victim.address.ip(), &[], Direction::Both)?;
        mounts.into_iter().chain([victim]).try_for_each(|node| rig.cluster.kill(&node.name))?;
        writers.into_iter().try_for_each(|mut writer| writer.wait().map(drop))?;
        Ok(Death { cut, at, unix_s })
    })
}

/// Stops the job for as long as `prepare` takes too long.
fn holding_back<T>(job: Pid, is_over: impl Fn() -> bool, prepare: impl FnOnce() -> T) -> T {
    if is_over() {
        return prepare();
    }
    let (preparing, ended) = mpsc::channel::<()>();
    thread::scope(|scope| {
        scope.spawn(move || {
            if ended.recv_timeout(READY_WITHIN) == Err(mpsc::RecvTimeoutError::Timeout) {
                _ = (kill(job, Signal::SIGSTOP), ended.recv(), kill(job, Signal::SIGCONT));
            }
        });
        let _preparing = preparing;
        prepare()
    })
}

/// The thread that writes a server's log, as the kernel accounts for it.
struct Scribe(PathBuf);

impl Scribe {
    fn of(pid: u32) -> io::Result<Self> {
        let mut threads = fs::read_dir(format!("/proc/{pid}/task"))?.flatten().map(|it| it.path());
        let is_scribe =
            |thread: &PathBuf| fs::read(thread.join("comm")).is_ok_and(|it| it == b"log\n");
        threads.find(is_scribe).map(Self).ok_or(io::Error::other("the server has no log thread"))
    }

    fn written(&self) -> u64 {
        let counts = fs::read_to_string(self.0.join("io")).unwrap_or_default();
        counts.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse().ok()).unwrap_or(0)
    }
}

/// A process that has written much to a file on this mount, and keeps it open.
fn begin_writing(mount: &Node) -> Result<Child, Error> {
    let mut dd = Command::new("dd");
    dd.args(["bs=1M", &format!("of={}", mount.name)]).current_dir(mount.place.path());
    let mut writer = dd.stdin(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    writer.stdin.as_mut().expect("it was piped").write_all(&vec![7; DOOMED_WRITE_BYTES])?;
    Ok(writer)
}
