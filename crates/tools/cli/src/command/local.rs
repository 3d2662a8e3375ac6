use std::fmt;
use std::path::{Path, PathBuf};

use serde::Serialize;
use shoal_backup::Backup;
use shoal_local::{Cluster, Error, Node, Shape};
use shoal_proto::manager::Request;
use shoal_proto::meta::SetAttr;
use shoal_proto::pool::PoolName;
use shoal_proto::{Caller, FileId, ReplicaCount};

use crate::output::{Output, table};
use crate::reach::{Reach, with_client};

/// Run a whole cluster on this machine, each node its own process.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
    /// The cluster's directory: its configs, data, logs and mounts.
    #[arg(long, global = true, env = "SHOAL_DIR", default_value = "shoal-local")]
    dir: PathBuf,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal local up --dir /tmp/shoal --meta 4 --object 6 --mounts 2
  shoal local up --dir /tmp/tiers --object 18 --pools flash=6,disk=12
  shoal local status --dir /tmp/shoal
  shoal local start --dir /tmp/shoal meta2
  shoal local down --dir /tmp/shoal";

const DEFAULT: Shape = Shape { mounts: 1, ..Shape::SMALLEST };

#[derive(clap::Subcommand)]
enum Verb {
    /// Start every node that is down, keeping its data, and wait until the file system serves.
    Up {
        /// How many metadata servers [default: as before, or 3].
        #[arg(long, value_name = "N")]
        meta: Option<usize>,
        /// How many object servers [default: as before, or 3].
        #[arg(long, value_name = "N")]
        object: Option<usize>,
        /// How many of the object servers each pool has [default: as before, or all in one].
        #[arg(long, value_name = "NAME=N,...", value_delimiter = ',', value_parser = pool_size)]
        pools: Vec<(PoolName, usize)>,
        /// How many independent clients to mount, under DIR/mnt [default: as before, or 1].
        #[arg(long, value_name = "N")]
        mounts: Option<usize>,
        /// How many replicas each shard has, 3 or 5, and as many managers [default: as before, or 3].
        #[arg(long, value_name = "N", env = "SHOAL_REPLICAS")]
        replicas: Option<ReplicaCount>,
        /// First restore this backup into the managers' and metadata servers' empty directories.
        #[arg(long, value_name = "DIR")]
        restore: Option<PathBuf>,
    },
    /// List the nodes.
    Status,
    /// Start one stopped node again, on whatever its disk now holds.
    Start {
        /// As `shoal local status` lists it.
        name: String,
    },
    /// Unmount and stop everything. The data is kept.
    Down,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let program = std::env::current_exe()?;
    let mut recount = None;
    let cluster = match (&args.verb, Cluster::open(&program, &args.dir)) {
        (Verb::Up { restore: Some(_), .. }, Err(Error::NoCluster(dir))) => anyhow::bail!(
            "there is no cluster in {}, and a backup is of use only beside its own object servers",
            dir.display()
        ),
        (
            Verb::Up { meta, object, pools, mounts, replicas, .. },
            old @ (Ok(_) | Err(Error::NoCluster(_))),
        ) => {
            recount = replicas.filter(|count| old.as_ref().is_ok_and(|it| it.replicas() != *count));
            let before = old.map_or(DEFAULT, |cluster| cluster.shape());
            let pooled = pools.iter().fold(0, |sum, (_, size)| size.saturating_add(sum));
            let shape = Shape {
                meta: meta.unwrap_or(before.meta),
                object: object.unwrap_or(before.object.max(pooled)),
                mounts: mounts.unwrap_or(before.mounts),
            };
            if !shape.survives_a_loss() {
                tracing::warn!(
                    "with under three servers of a role, losing one stops work or loses data"
                );
            } else if replicas.is_some_and(|count| shape.meta < count.get()) {
                let advice = "five replicas take five metadata servers";
                anyhow::ensure!(recount.is_none(), "{advice}; add --meta 5");
                tracing::warn!("{advice}; until there are, each shard has three");
            }
            if shape.object >= 6 && pools.iter().any(|(_, size)| *size < 6) {
                tracing::warn!("a pool of under six servers survives the loss of only one");
            }
            Cluster::create_with(&program, &args.dir, shape, *replicas, pools)?
        }
        (_, cluster) => cluster?,
    };
    let summary = match &args.verb {
        Verb::Up { restore: backup, .. } => {
            backup.iter().try_for_each(|dir| restore(&cluster, dir))?;
            cluster.up()?;
            if let Some(count) = recount {
                Reach { config: cluster.client_config() }.operate(&Request::SetReplicas(count))?;
                cluster.wait_until_healthy()?;
            }
            hand_over_root(&cluster)?;
            Some(serving(&cluster))
        }
        Verb::Status => None,
        Verb::Start { name } => cluster.start(name).map(|()| Some(format!("Started {name}.")))?,
        Verb::Down => cluster.down().map(|()| Some("Stopped. The data is kept.".into()))?,
    };
    let nodes = cluster.nodes().iter().map(|node| Row { node, pid: cluster.pid(node) }).collect();
    args.output.print(&Report { nodes, summary })
}

/// Nothing is stopped or written unless the whole backup is intact, and fits every server.
fn restore(cluster: &Cluster, dir: &Path) -> anyhow::Result<()> {
    let backup = Backup::open(dir)?;
    for config in cluster.server_configs()? {
        backup.check_fits(&config)?;
    }
    backup.check_intact()?;
    super::restore::warn_unless_confirmed(&backup);
    Ok(cluster.restore(dir)?)
}

fn pool_size(text: &str) -> anyhow::Result<(PoolName, usize)> {
    let Some((name, size)) = text.split_once('=') else { anyhow::bail!("write it as NAME=N") };
    Ok((name.parse()?, size.parse()?))
}

/// A file system's root starts out as root's, where the user whose cluster it is could do nothing.
fn hand_over_root(cluster: &Cluster) -> anyhow::Result<()> {
    if nix::unistd::geteuid().is_root() {
        return Ok(());
    }
    with_client(&cluster.client_config(), async |client, user| {
        let owner = SetAttr { uid: Some(user.uid), gid: Some(user.gid), ..SetAttr::default() };
        client.set_attr(&Caller::root(), FileId::ROOT, owner).await?;
        Ok(())
    })
}

fn serving(cluster: &Cluster) -> String {
    let Shape { meta, object, mounts } = cluster.shape();
    let dir = cluster.dir().display();
    let mounted = match mounts {
        0 => String::new(),
        1 => format!("Mount:  {dir}/mnt/0\n"),
        _ => format!("Mounts: {dir}/mnt/0 to {dir}/mnt/{}\n", mounts - 1),
    };
    format!(
        "Serving, with {meta} metadata servers and {object} object servers.\n\
         {mounted}Config: {dir}/client.toml"
    )
}

#[derive(Serialize)]
struct Report<'a> {
    nodes: Vec<Row<'a>>,
    /// What a person is told in place of the table.
    #[serde(skip)]
    summary: Option<String>,
}

#[derive(Serialize)]
struct Row<'a> {
    #[serde(flatten)]
    node: &'a Node,
    pid: Option<u32>,
}

impl fmt::Display for Report<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(summary) = &self.summary {
            return f.write_str(summary);
        }
        let rows = self.nodes.iter().map(|Row { node, pid }| {
            let pid = pid.map_or("down".into(), |pid| pid.to_string());
            let path = node.place.path().display().to_string();
            [node.name.clone(), pid, node.address.to_string(), path]
        });
        table(["NODE", "PID", "ADDRESS", "PATH"], rows).fmt(f)
    }
}
