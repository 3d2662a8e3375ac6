use std::fmt::Display;
use std::num::{NonZeroU32, NonZeroU64};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use serde::Serialize;
use shoal_bench::bandwidth::Phases;
use shoal_bench::crew::{self, Like, Part, Plan, Shape};
use shoal_bench::program::Program;
use shoal_bench::replay::{Paths, Workload};
use shoal_bench::servers::Meter;
use shoal_bench::{analysis, bandwidth, checkpoint, echo, ops, reads};
use shoal_proto::data::SMALL_COMMIT_BYTES;

use crate::output::Output;
use crate::reach::Reach;

/// Put a load on a cluster with many real clients, and check every answer.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    load: Load,
}

const EXAMPLES: &str = "\
Examples:
  shoal bench checkpoint --config client.toml --clients 200 --ranks 20000 --bytes 4096
  shoal bench checkpoint --config client.toml --clients 19200 --ranks 403200 --bytes 4096 \\
      --rounds 10 --cleaners 100 --part 7/40 --barrier login1:7099
  shoal bench checkpoint --config client.toml --clients 200 --ranks 4200 --like mount \\
      --calls netcdf4 --overwrite --depth 9 --rounds 3 --pause 2
  shoal bench ops --config client.toml --clients 200 --ranks 10000 --count 500000
  shoal bench bandwidth --config client.toml --clients 8 --ranks 32 --bytes 1GiB
  shoal bench restart --config client.toml --clients 8 --ranks 168 --bytes 100MiB
  shoal bench launch --config client.toml --clients 1000 --ranks 21000 --bytes 2MiB
  shoal bench replay --config client.toml workload.jsonl --history history.jsonl";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Remove {
    /// They unlink name by name.
    Names,
    /// One client removes the directory, as `shoal rm -r` does.
    Tree,
}

#[derive(clap::Subcommand)]
enum Load {
    /// At a barrier, every rank creates, writes and closes a file in one new directory.
    Checkpoint {
        #[command(flatten)]
        job: Job,
        /// The size of each rank's file.
        #[arg(long, default_value_t = 4096)]
        bytes: u64,
        #[command(flatten)]
        writer: Writer,
        /// Write the same names in every round, as a rolling restart does. An untimed checkpoint
        /// makes them first. With exclusive calls a rank unlinks its old file before it creates.
        #[arg(long, conflicts_with = "cleaners")]
        overwrite: bool,
        /// How many levels below --under the files' directory lies.
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=100))]
        depth: u32,
        /// Checkpoints in a row, by the same clients. The worst is reported first.
        #[arg(long, default_value = "1")]
        rounds: NonZeroU32,
        /// Seconds before each round [default: 0, or 5 with --analysis]
        #[arg(long, value_name = "SECONDS", value_parser = seconds)]
        pause: Option<Duration>,
        /// Use one directory for all rounds, which every client has just looked at.
        #[arg(long)]
        cached: bool,
        /// How many of the clients delete the last round's files during a round.
        #[arg(long, value_name = "CLIENTS", default_value_t = 0)]
        cleaners: u32,
        /// How the cleaners do that [default: names]
        #[arg(long, requires = "cleaners")]
        remove: Option<Remove>,
        /// After each round, time a plain mount's creates against these `bench echo` servers.
        #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
        echo: Vec<String>,
        /// Run analysis jobs all the while.
        #[arg(long)]
        analysis: bool,
        #[command(flatten)]
        analysts: Analysts,
    },
    /// Stats and opens, at a set rate, all over a new tree of small files.
    Analysis {
        #[command(flatten)]
        job: Job,
        #[command(flatten)]
        analysts: Analysts,
        #[arg(long, default_value = "10", value_parser = seconds)]
        seconds: Duration,
    },
    /// The rates of create, uncached stat, stat of one name, rename, unlink and mkdir.
    Ops {
        #[command(flatten)]
        job: Job,
        /// Operations of each kind, by all ranks together.
        #[arg(long, default_value = "400000")]
        count: NonZeroU64,
        /// Stop after the creates.
        #[arg(long)]
        creates_only: bool,
        /// Leave out the renames and the mkdirs, which are transactions across shards.
        #[arg(long)]
        one_shard_only: bool,
    },
    /// Every rank writes a large file and closes it; then another client reads and checks it.
    Bandwidth {
        #[command(flatten)]
        job: Job,
        /// The size of each rank's file.
        #[arg(long, default_value = "256MiB")]
        bytes: ByteSize,
        /// Stop after the writes. For cold reads, drop the servers' caches and go on with --read.
        #[arg(long, conflicts_with = "read")]
        write_only: bool,
        /// Only read what an earlier run with these ranks and bytes wrote there.
        #[arg(long, value_name = "DIRECTORY")]
        read: Option<String>,
    },
    /// After a checkpoint, every rank reads and checks a file that another client wrote.
    Restart {
        #[command(flatten)]
        job: Job,
        /// The size of each rank's file.
        #[arg(long, default_value = "16MiB")]
        bytes: ByteSize,
    },
    /// At a barrier, every rank reads and checks the same file.
    Launch {
        #[command(flatten)]
        job: Job,
        /// The size of that file.
        #[arg(long, default_value = "2MiB")]
        bytes: ByteSize,
    },
    /// Run a workload file, and write down what each operation got.
    Replay {
        #[command(flatten)]
        site: Site,
        workload: PathBuf,
        /// Where this part's operations are written.
        #[arg(long, value_name = "FILE")]
        history: PathBuf,
        #[command(flatten)]
        writer: Writer,
    },
    /// A server that only echoes, as a yardstick for `checkpoint --echo`.
    Echo {
        #[arg(long, value_name = "ADDRESS:PORT")]
        listen: String,
    },
    /// One process of a run. The other commands start these.
    #[command(hide = true)]
    Worker,
    /// One job's process on a mount. A replay starts these.
    #[command(hide = true)]
    Job { mount: PathBuf },
}

/// Where the load runs.
#[derive(clap::Args)]
struct Site {
    #[command(flatten)]
    reach: Reach,
    /// Run the clients whose number is I modulo N. Every part prints the whole run's result.
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    part: Part,
    /// Where part 0 listens for the others.
    #[arg(long, value_name = "HOST:PORT")]
    barrier: Option<String>,
    /// A mount on this machine, to stand in for one of this part's clients. May be repeated.
    #[arg(long = "mount", value_name = "DIR")]
    mounts: Vec<PathBuf>,
    /// Run the ranks of those mounts with this preload library.
    #[arg(long, value_name = "LIBRARY", requires = "mounts")]
    preload: Option<PathBuf>,
    /// With `mount`, the other clients send the servers just what a plain mount would.
    #[arg(long, value_name = "library|mount", default_value = "library")]
    like: Like,
    /// How many processes this part's clients live in [default: by cores and open files]
    #[arg(long)]
    workers: Option<usize>,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
struct Job {
    #[command(flatten)]
    site: Site,
    /// Clients over all parts, each with its own session, cache and sockets.
    #[arg(long)]
    clients: NonZeroU32,
    /// Ranks over all clients.
    #[arg(long)]
    ranks: NonZeroU64,
    /// The directory in which the run makes its own.
    #[arg(long, value_name = "PATH", default_value = "/")]
    under: String,
    /// Count the CPU time of these server processes, on part 0's machine.
    #[arg(long, value_name = "PID,...", value_delimiter = ',')]
    cpu_of: Vec<i32>,
}

#[derive(clap::Args)]
struct Writer {
    /// The kind of program by whose system calls a rank makes its file.
    #[arg(long, value_name = "exclusive|fortran|stdio|netcdf4", default_value_t)]
    calls: Program,
}

#[derive(clap::Args)]
struct Analysts {
    /// How many clients run analysis, up to --clients. They have sessions of their own, beside the ranks'.
    #[arg(long, default_value = "2000")]
    analysis_clients: NonZeroU32,
    /// How many processes this part's analysis runs in [default: by its rate and the cores]
    #[arg(long)]
    analysis_workers: Option<usize>,
    /// Their operations a second, together.
    #[arg(long, default_value = "200000")]
    analysis_rate: NonZeroU32,
    /// The files in their tree.
    #[arg(long, default_value = "1000000")]
    analysis_files: NonZeroU64,
    /// How long they run before they are measured.
    #[arg(long, value_name = "SECONDS", default_value = "0", value_parser = seconds)]
    analysis_warm_up: Duration,
}

fn seconds(text: &str) -> anyhow::Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut runtime = match args.load {
        Load::Echo { .. } => tokio::runtime::Builder::new_multi_thread(),
        _ => tokio::runtime::Builder::new_current_thread(),
    };
    runtime.enable_all().max_blocking_threads(shoal_bench::MOST_THREADS);
    runtime.thread_keep_alive(Duration::from_secs(600));
    let runtime = runtime.build()?;
    let result = tokio::task::LocalSet::new().block_on(&runtime, args.load.run());
    runtime.shutdown_background();
    result
}

impl Load {
    async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Checkpoint {
                job,
                bytes,
                writer,
                overwrite,
                depth,
                rounds,
                pause,
                cached,
                cleaners,
                remove,
                echo,
                analysis,
                analysts,
            } => {
                let removes_tree = remove == Some(Remove::Tree);
                anyhow::ensure!(
                    !(removes_tree && cached),
                    "--remove tree would remove the directory that --cached uses again"
                );
                let plan = Plan { has_objects: bytes > SMALL_COMMIT_BYTES, ..job.plan()? };
                let plan = if analysis { analysts.join(plan) } else { plan };
                let options = checkpoint::Options {
                    parent: job.under.clone(),
                    depth,
                    bytes,
                    program: writer.calls,
                    overwrites: overwrite,
                    rounds: rounds.get(),
                    pause: pause.unwrap_or(Duration::from_secs(if analysis { 5 } else { 0 })),
                    is_cached: cached,
                    cleaners,
                    removes_tree,
                    analysis: plan.analysis,
                    meter: Meter(job.cpu_of.clone()),
                    echo_servers: echo,
                };
                let report = plan.run(async |crew| options.conduct(crew).await).await?;
                job.site.conclude(&report, report.errors)?;
                Ok(report.overload.map_or(Ok(()), Err)?)
            }
            Self::Analysis { job, analysts, seconds } => {
                let plan = analysts.join(job.plan()?);
                let options = analysts.options(plan.shape);
                let report =
                    plan.run(async |crew| options.conduct(crew, &job.under, seconds).await).await?;
                job.site.conclude(&report, report.errors)?;
                Ok(report.overload.map_or(Ok(()), Err)?)
            }
            Self::Ops { job, count, creates_only, one_shard_only } => {
                let (parent, meter) = (job.under.clone(), Meter(job.cpu_of.clone()));
                let options = ops::Options {
                    parent,
                    count: count.get(),
                    creates_only,
                    one_shard_only,
                    meter,
                };
                let report = job.plan()?.run(async |crew| options.conduct(crew).await).await?;
                job.site.conclude(&report, report.errors)
            }
            Self::Bandwidth { job, bytes, write_only, read } => {
                let writing = if write_only { Phases::Write } else { Phases::Both };
                let (parent, phases) = (job.under.clone(), read.map_or(writing, Phases::Read));
                let options = bandwidth::Options { parent, bytes: bytes.as_u64(), phases };
                let plan = Plan { has_objects: true, ..job.plan()? };
                let report = plan.run(async |crew| options.conduct(crew).await).await?;
                job.site.conclude(&report, report.errors)
            }
            Self::Restart { job, bytes } => {
                ensure!(
                    job.clients.get() > 1,
                    "a restart on other clients needs --clients 2 or more"
                );
                job.read(reads::Load::Restart, bytes).await
            }
            Self::Launch { job, bytes } => job.read(reads::Load::Launch, bytes).await,
            Self::Replay { site, workload, history, writer } => {
                let paths = Paths { workload, history };
                let workload = Workload::begin(&paths)?;
                let plan =
                    Plan { has_objects: true, replay: Some(paths), ..site.plan(workload.shape)? };
                let conduct = async |crew: &mut _| workload.conduct(crew, writer.calls).await;
                site.output.print(&plan.run(conduct).await?)
            }
            Self::Echo { listen } => Ok(echo::serve(&listen).await?),
            Self::Job { mount } => Ok(shoal_bench::job::serve(mount).await?),
            Self::Worker => {
                Ok(crew::work(serde_json::from_reader(std::io::stdin().lock())?).await?)
            }
        }
    }
}

impl Site {
    fn plan(&self, shape: Shape) -> anyhow::Result<Plan> {
        ensure!(self.part.count == 1 || self.barrier.is_some(), "--part needs --barrier HOST:PORT");
        Ok(Plan {
            config: self.reach.config.clone(),
            shape,
            part: self.part,
            barrier: self.barrier.clone(),
            mounts: self.mounts.clone(),
            preload: self.preload.clone(),
            like: self.like,
            workers: self.workers,
            analysis: None,
            analysis_workers: None,
            has_objects: false,
            replay: None,
        })
    }

    fn conclude(&self, report: &(impl Serialize + Display), errors: u64) -> anyhow::Result<()> {
        self.output.print(report)?;
        ensure!(errors == 0, "{errors} operations failed or gave a wrong answer");
        Ok(())
    }
}

impl Job {
    async fn read(&self, load: reads::Load, bytes: ByteSize) -> anyhow::Result<()> {
        let options = reads::Options { load, parent: self.under.clone(), bytes: bytes.as_u64() };
        let plan = Plan { has_objects: true, ..self.plan()? };
        let report = plan.run(async |crew| options.conduct(crew).await).await?;
        self.site.conclude(&report, report.errors)
    }

    fn plan(&self) -> anyhow::Result<Plan> {
        self.site.plan(Shape { clients: self.clients.get(), ranks: self.ranks.get() })
    }
}

impl Analysts {
    fn join(&self, plan: Plan) -> Plan {
        Plan {
            analysis: Some(self.options(plan.shape)),
            analysis_workers: self.analysis_workers,
            ..plan
        }
    }

    fn options(&self, shape: Shape) -> analysis::Options {
        let (clients, rate) =
            (self.analysis_clients.get().min(shape.clients), self.analysis_rate.get());
        let (files, warm_up) = (self.analysis_files.get(), self.analysis_warm_up);
        analysis::Options { clients, rate, files, warm_up }
    }
}
