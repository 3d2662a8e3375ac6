//! The `shoal-check` program. It is for developers, and is not installed with `shoal`.

use std::io::{self, IsTerminal, stderr, stdin};
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Parser;
use shoal_check::scenario::{self, Choice, Faults, Rush, Series, Storm};
use shoal_check::{Clock, Error, History, Repertoire, Role, Verdict, Way, sandbox};
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Hurt a cluster, record what its clients see, and judge that against the promises.
#[derive(Parser)]
#[command(name = "shoal-check", after_help = EXAMPLES)]
struct Args {
    #[command(subcommand)]
    check: Check,
    /// What to log: a level, or a filter such as "info,shoal_rpc=debug".
    #[arg(long, global = true, env = "SHOAL_LOG", value_name = "FILTER")]
    #[arg(default_value = "warn,shoal=info,fuser=error")]
    log: String,
}

const EXAMPLES: &str = "\
Examples, as root. Each starts a cluster of its own, in namespaces of its own, of the `shoal`
that lies beside this program, or of the one that $SHOAL names:
  shoal-check faults --dir /tmp/faults --count 200 --seed 1
  shoal-check stuck-holder --dir /tmp/stuck
On a cluster of separate machines, while you inflict the faults:
  shoal-check prepare --config client.toml --history history
  shoal-check clock 0.0.0.0:7900 &
  shoal-check record --config client.toml --history history --clock login1:7900 \\
      --number 0 --of 8 --seconds 300
  shoal-check judge --config client.toml --history merged";

#[derive(clap::Subcommand)]
enum Check {
    /// Servers are lost for good, one after another, and in the end return on empty disks.
    Attrition {
        #[command(flatten)]
        stage: Stage,
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// Backups and repairs go on amid faults, and in the end the last backup is restored.
    #[command(mut_arg("count", |it| it.default_value("16")))]
    Backups {
        #[command(flatten)]
        stage: Stage,
        #[command(flatten)]
        series: Series,
    },
    /// Undelete, quotas and the rarer system calls are used amid faults.
    #[command(mut_arg("count", |it| it.default_value("16")))]
    Features {
        #[command(flatten)]
        stage: Stage,
        #[command(flatten)]
        series: Series,
    },
    /// As overlapping-writes, under readers that came before the writers.
    #[command(mut_arg("count", |it| it.default_value("18")))]
    CachedReaders {
        #[command(flatten)]
        stage: Stage,
        #[command(flatten)]
        series: Series,
    },
    /// No faults: four mounts fight over the same names.
    Contention {
        #[command(flatten)]
        stage: Stage,
        #[arg(long, default_value_t = 60)]
        seconds: u64,
        /// Add processes that have this library preloaded.
        #[arg(long, value_name = "LIBRARY")]
        preload: Option<PathBuf>,
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// A disk fails a sync, its server restarts and saves more, and then the page cache is lost.
    #[command(mut_arg("count", |it| it.default_value("9")))]
    FailedSyncs {
        #[command(flatten)]
        stage: Stage,
        #[command(flatten)]
        series: Series,
    },
    /// Random, overlapping faults of every kind under a mixed load.
    Faults {
        #[command(flatten)]
        stage: Stage,
        #[arg(long, default_value_t = 200)]
        count: usize,
        #[arg(long, default_value_t = 1)]
        seed: u64,
        /// Keep every fault under 4 s, and do not wait for orphans to be collected.
        #[arg(long)]
        brief: bool,
        /// Also truncate, lock ranges and set extended attributes, and add and drain servers.
        #[arg(long)]
        wide: bool,
        /// Have this library preloaded on two of the mounts.
        #[arg(long, value_name = "LIBRARY")]
        preload: Option<PathBuf>,
    },
    /// One node's link after another flips a bit in 1% of its packets, for 15 s.
    FlippedBits {
        #[command(flatten)]
        stage: Stage,
        #[arg(long, default_value_t = 8)]
        count: usize,
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// Files are read before their writers close them, while metadata servers stop.
    LiveWriters {
        #[command(flatten)]
        stage: Stage,
        #[command(flatten)]
        series: Series,
    },
    /// Four mounts play the named loads, while servers and clients are paused, cut off and killed.
    #[command(mut_arg("count", |it| it.default_value("11")))]
    Loads {
        #[command(flatten)]
        choice: Choice,
        #[command(flatten)]
        stage: Stage,
        #[command(flatten)]
        series: Series,
    },
    /// Descriptors lie idle while their mount is evicted, and a quota refuses commits.
    #[command(mut_arg("count", |it| it.default_value("5")))]
    LostWrites {
        #[command(flatten)]
        stage: Stage,
        #[command(flatten)]
        series: Series,
    },
    /// All managers die with a map half given out, and servers die and restart in their absence.
    ManagersAway {
        #[command(flatten)]
        stage: Stage,
        /// How long they stay away.
        #[arg(long, default_value_t = 80)]
        seconds: u64,
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// Every node is on two networks, and each is cut in turn.
    Networks {
        #[command(flatten)]
        stage: Stage,
        #[arg(long, default_value_t = 1)]
        seed: u64,
        #[command(flatten)]
        limits: Limits,
    },
    /// Six clients work on the same bytes of open files, while servers stop and clients are evicted.
    #[command(mut_arg("count", |it| it.default_value("18")))]
    OverlappingWrites {
        #[command(flatten)]
        stage: Stage,
        #[command(flatten)]
        series: Series,
    },
    /// Links are cut, lose large packets or lose 30% of all, and disks fail: each for 25 s.
    PartialFaults {
        #[command(flatten)]
        stage: Stage,
        #[arg(long, default_value_t = 21)]
        count: usize,
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// One of eight metadata servers dies silently in mid-checkpoint, and some writers with it.
    RecoveryStorm {
        #[command(flatten)]
        stage: Stage,
        #[command(flatten)]
        storm: Storm,
        #[command(flatten)]
        limits: Limits,
    },
    /// No faults: a crowd comes all at once to managers that share one core, writes, and leaves.
    Rush {
        #[command(flatten)]
        stage: Stage,
        #[arg(long, default_value_t = 19_200)]
        clients: u32,
        /// How many metadata servers there are.
        #[arg(long, default_value_t = 8)]
        meta: usize,
        /// How many object servers there are.
        #[arg(long, default_value_t = 300)]
        object: usize,
    },
    /// A shard's leader and a client are struck while the shard is short of cache locks.
    ScarceLocks {
        #[command(flatten)]
        stage: Stage,
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// Threads of one mount, and several mounts, work on the same files while servers stop.
    #[command(mut_arg("count", |it| it.default_value("18")))]
    SharedFiles {
        #[command(flatten)]
        stage: Stage,
        #[command(flatten)]
        series: Series,
    },
    /// Leaders are parted from their peers but not from their readers, and cached directories go.
    StaleCaches {
        #[command(flatten)]
        stage: Stage,
        /// How many times a server is parted.
        #[arg(long, default_value_t = 8)]
        rounds: usize,
    },
    /// A mount is paused for 40 s with locks on a hot directory and unflushed writes.
    StuckHolder {
        #[command(flatten)]
        stage: Stage,
        /// The other clients at work in the directory.
        #[arg(long, default_value_t = 2000)]
        clients: u32,
        #[command(flatten)]
        limits: Limits,
    },
    /// Permissions change, directories are replaced and locks are waited for, while metadata servers stop.
    SystemCalls {
        #[command(flatten)]
        stage: Stage,
        #[command(flatten)]
        series: Series,
    },
    /// The release before is upgraded, rolled back and upgraded again, under its own mounts.
    Upgrade {
        #[command(flatten)]
        stage: Stage,
        /// Its `shoal`. `testing/encodings/build-previous` makes one.
        #[arg(long, value_name = "PROGRAM")]
        previous: PathBuf,
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// One metadata server is lost for good and another restarts, until an operator vouches.
    Vouch {
        #[command(flatten)]
        stage: Stage,
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// On any cluster: make what `record` works on. Once for each file system.
    Prepare(Run),
    /// On any cluster: tell the time to all who `record`. Run `judge` on the same machine.
    Clock {
        #[arg(value_name = "HOST:PORT", value_parser = address)]
        listen: SocketAddr,
    },
    /// On any cluster: be one client of the mixed load, and write down all that it sees.
    Record {
        #[command(flatten)]
        run: Run,
        /// Work through this mount instead of the library.
        #[arg(long, value_name = "DIR")]
        mount: Option<PathBuf>,
        /// Where `shoal-check clock` listens.
        #[arg(long, value_name = "HOST:PORT", value_parser = address)]
        clock: SocketAddr,
        /// Which of the clients this is, from 0.
        #[arg(long)]
        number: u32,
        /// How many clients record, on all machines.
        #[arg(long)]
        of: NonZeroU32,
        #[arg(long)]
        seconds: u64,
        #[arg(long, default_value_t = 1)]
        seed: u64,
    },
    /// Judge the files of all clients' histories.
    Judge {
        /// The folder of the history.
        #[arg(long, value_name = "DIR")]
        history: PathBuf,
        /// First read everything back from this cluster, and add that to the history.
        #[arg(long, value_name = "FILE")]
        config: Option<PathBuf>,
        #[command(flatten)]
        output: Output,
    },
    /// One recorded client of a scenario. It plays until its standard input ends.
    #[command(hide = true)]
    Actor,
}

#[derive(clap::Args)]
struct Stage {
    /// A new directory for the cluster. Its logs and the history are left there.
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
struct Limits {
    /// Multiply the limits of a few seconds by this, on a machine that is busy with other work.
    #[arg(long, default_value_t = 1)]
    slack: u32,
}

#[derive(clap::Args)]
struct Run {
    /// The clients' configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The folder of the history.
    #[arg(long, value_name = "DIR")]
    history: PathBuf,
}

#[derive(clap::Args, Clone, Copy)]
struct Output {
    /// Print one JSON object, and nothing else, on standard output.
    #[arg(long)]
    json: bool,
}

fn address(text: &str) -> anyhow::Result<SocketAddr> {
    text.to_socket_addrs()?.next().context("the name has no address")
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let logs = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(&args.log));
    logs.with_writer(stderr).with_ansi(stderr().is_terminal()).init();
    match args.check {
        Check::Attrition { stage, seed } => stage.play(|dir| scenario::attrition(dir, seed)),
        Check::Backups { stage, series } => stage.play(|dir| scenario::backups(dir, &series)),
        Check::CachedReaders { stage, series } => {
            stage.play(|dir| scenario::cached_readers(dir, &series))
        }
        Check::Contention { stage, seconds, preload, seed } => stage.play(|dir| {
            scenario::contention(dir, Duration::from_secs(seconds), preload.as_deref(), seed)
        }),
        Check::FailedSyncs { stage, series } => {
            stage.play(|dir| scenario::failed_syncs(dir, &series))
        }
        Check::Faults { stage, count, seed, brief, wide, preload } => {
            let repertoire = if wide { Repertoire::Wide } else { Repertoire::Basic };
            let faults =
                Faults { count, seed, is_brief: brief, repertoire, preload: preload.as_deref() };
            stage.play(|dir| scenario::faults(dir, faults))
        }
        Check::Features { stage, series } => stage.play(|dir| scenario::features(dir, &series)),
        Check::FlippedBits { stage, count, seed } => {
            stage.play(|dir| scenario::flipped_bits(dir, count, seed))
        }
        Check::LiveWriters { stage, series } => {
            stage.play(|dir| scenario::live_writers(dir, &series))
        }
        Check::Loads { choice, stage, series } => {
            stage.play(|dir| scenario::loads(dir, &choice, &series))
        }
        Check::LostWrites { stage, series } => {
            stage.play(|dir| scenario::lost_writes(dir, &series))
        }
        Check::ManagersAway { stage, seconds, seed } => {
            stage.play(|dir| scenario::managers_away(dir, Duration::from_secs(seconds), seed))
        }
        Check::Networks { stage, seed, limits } => {
            stage.play(|dir| scenario::networks(dir, seed, limits.slack))
        }
        Check::OverlappingWrites { stage, series } => {
            stage.play(|dir| scenario::overlapping_writes(dir, &series))
        }
        Check::RecoveryStorm { stage, storm, limits } => {
            stage.play(|dir| scenario::recovery_storm(dir, &storm, limits.slack))
        }
        Check::PartialFaults { stage, count, seed } => {
            stage.play(|dir| scenario::partial_faults(dir, count, seed))
        }
        Check::Rush { stage, clients, meta, object } => {
            stage.play(|dir| scenario::rush(dir, Rush { clients, meta, object }))
        }
        Check::ScarceLocks { stage, seed } => stage.play(|dir| scenario::scarce_locks(dir, seed)),
        Check::SharedFiles { stage, series } => {
            stage.play(|dir| scenario::shared_files(dir, &series))
        }
        Check::StaleCaches { stage, rounds } => {
            stage.play(|dir| scenario::stale_caches(dir, rounds))
        }
        Check::StuckHolder { stage, clients, limits } => {
            stage.play(|dir| scenario::stuck_holder(dir, clients, limits.slack))
        }
        Check::SystemCalls { stage, series } => {
            stage.play(|dir| scenario::system_calls(dir, &series))
        }
        Check::Upgrade { stage, previous, seed } => {
            stage.play(|dir| scenario::upgrade(dir, &previous, seed))
        }
        Check::Vouch { stage, seed } => stage.play(|dir| scenario::vouch(dir, seed)),
        Check::Prepare(Run { config, history }) => {
            Ok(shoal_check::set_up(&config, &history, Repertoire::Basic)?)
        }
        Check::Record { run: Run { config, history }, mount, clock, number, of, seconds, seed } => {
            let (way, clock) = (mount.map_or(Way::Library(config), Way::Mount), Clock::At(clock));
            let (company, repertoire) = (of.get(), Repertoire::Basic);
            let role = Role { way, number, company, repertoire, seed, clock, history };
            Ok(role.play(|| std::thread::sleep(Duration::from_secs(seconds)))?)
        }
        Check::Clock { listen } => Ok(Clock::set_now().serve(&TcpListener::bind(listen)?)?),
        Check::Judge { history, config, output } => {
            if let Some(config) = config {
                shoal_check::audit(&config, &history, Clock::set_now())?;
            }
            conclude(output, Verdict::on(&History::load(&history)?))
        }
        Check::Actor => {
            let role: Role =
                serde_json::from_str(&stdin().lines().next().unwrap_or(Ok("".into()))?)?;
            Ok(role.play(|| drop(io::copy(&mut stdin(), &mut io::sink())))?)
        }
    }
}

impl Stage {
    fn play(self, scenario: impl FnOnce(&Path) -> Result<Verdict, Error>) -> anyhow::Result<()> {
        let _sandbox = sandbox::enter()?;
        conclude(self.output, scenario(&self.dir)?)
    }
}

fn conclude(output: Output, verdict: Verdict) -> anyhow::Result<()> {
    let text = if output.json { serde_json::to_string(&verdict)? } else { verdict.to_string() };
    println!("{}", text.trim_end());
    ensure!(verdict.broken.is_empty(), "broken: {:?}", verdict.broken.keys());
    Ok(())
}
