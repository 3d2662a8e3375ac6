use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use anyhow::Context;
use bytesize::ByteSize;
use serde::Serialize;
use shoal_client::Disk;
use shoal_proto::manager::Space;
use shoal_proto::map::Role;
use shoal_proto::pool::PoolName;

use crate::output::{Output, table};
use crate::reach;

/// Show how full each server's disk and each pool is. Sizes are raw: copies and parity count as used.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shoal df -h /scratch", disable_help_flag = true)]
pub struct Args {
    /// A mounted path [default: the first Shoal mount].
    path: Option<PathBuf>,
    /// Go to the servers with this client configuration, and not through a mount.
    #[arg(long, value_name = "FILE", conflicts_with = "path")]
    config: Option<PathBuf>,
    /// Show sizes with units, and not in KiB.
    #[arg(short, long)]
    human_readable: bool,
    /// Show the metadata servers' inodes, each by the shards that it leads.
    #[arg(short, long)]
    inodes: bool,
    #[command(flatten)]
    output: Output,
    /// Print help.
    #[arg(long, action = clap::ArgAction::Help)]
    help: Option<bool>,
}

#[derive(Serialize)]
struct Usage {
    #[serde(serialize_with = "with_pools")]
    servers: Vec<Disk>,
    /// Of their servers that are up.
    pools: BTreeMap<PoolName, Space>,
    /// Of the object servers that are up.
    total: Space,
    /// Of the metadata servers that are up.
    metadata: Space,
    #[serde(skip)]
    has_units: bool,
    #[serde(skip)]
    shows_inodes: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let servers: Vec<Disk> = match (args.config, args.path) {
        (Some(config), _) => reach::with_client(&config, async |it, _| Ok(it.disks().await?))?,
        (None, Some(path)) => reach::ask_mount(&path, shoal_vfs::DISKS_XATTR)?,
        (None, None) => {
            let mounts = shoal_mounts::mounts()?;
            let mount = mounts.first().context("Shoal is not mounted here; use --config")?;
            reach::ask_mount(&mount.mountpoint, shoal_vfs::DISKS_XATTR)?
        }
    };
    let [total, metadata] = [Role::Object, Role::Meta].map(|role| {
        servers.iter().filter(|disk| disk.role == role && disk.is_up).map(|disk| disk.space).sum()
    });
    let mut pools = BTreeMap::<PoolName, Space>::new();
    for disk in servers.iter().filter(|disk| disk.role == Role::Object && disk.is_up) {
        let sum = pools.entry(disk.pool).or_default();
        *sum = [*sum, disk.space].into_iter().sum();
    }
    args.output.print(&Usage {
        pools,
        servers,
        total,
        metadata,
        has_units: args.human_readable,
        shows_inodes: args.inodes,
    })
}

/// A `Disk` by itself has its pool in a form that suits only the wire.
fn with_pools<S: serde::Serializer>(disks: &[Disk], to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(disks.iter().map(|Disk { server, role, is_up, space, inodes, pool }| {
        let pool = (*role == Role::Object).then_some(pool);
        serde_json::json!({
            "server": server, "role": role, "is_up": is_up, "space": space, "inodes": inodes, "pool": pool
        })
    }))
}

impl Usage {
    fn inodes(&self) -> String {
        let servers = self.servers.iter().filter(|disk| disk.role == Role::Meta && disk.is_up);
        let all = ("all", servers.clone().map(|disk| disk.inodes).sum(), self.metadata);
        let rows = servers.map(|disk| (&*disk.server, disk.inodes, disk.space)).chain([all]);
        let row = |(name, used, space): (&str, u64, Space)| {
            let free = space.room_for_inodes();
            [name.into(), (used + free).to_string(), used.to_string(), free.to_string()]
        };
        table(["SERVER", "INODES", "USED", "FREE"], rows.map(row))
    }
}

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.shows_inodes {
            return self.inodes().fmt(f);
        }
        let size = |bytes: u64| match self.has_units {
            true => ByteSize(bytes).display().iec_short().to_string(),
            false => (bytes >> 10).to_string(),
        };
        let row = |name: String, Space { total_bytes, free_bytes }| {
            let used = total_bytes.saturating_sub(free_bytes);
            let share = format!("{:.0}%", 100.0 * used as f64 / total_bytes.max(1) as f64);
            [name, size(total_bytes), size(used), size(free_bytes), share]
        };
        let servers = self.servers.iter().map(|Disk { server, is_up, space, .. }| {
            row(format!("{server}{}", if *is_up { "" } else { " (down)" }), *space)
        });
        let sums = [("all metadata", self.metadata), ("all file data", self.total)];
        let pools =
            self.pools.iter().filter(|(pool, _)| self.pools.len() > 1 || !pool.is_default());
        let pools = pools.map(|(pool, space)| row(format!("pool {pool}"), *space));
        let rows = servers.chain(pools).chain(sums.map(|(name, space)| row(name.into(), space)));
        table(["SERVER", "SIZE", "USED", "FREE", "USE"], rows).fmt(f)
    }
}
