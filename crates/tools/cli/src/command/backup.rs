use std::fmt;
use std::path::PathBuf;

use bytesize::ByteSize;
use serde::Serialize;
use shoal_backup::Backup;
use shoal_client::Client;

use crate::output::{Output, escaped, progress, utc};
use crate::reach::{self, Reach};

/// Unless told otherwise, one part in so many of the object servers' disks may be retained.
const RETAINED_SHARE: u64 = 20;

/// Write a backup of the metadata into a new folder, while the file system is in use.
///
/// It has every name, inode and quota, and the bytes of small files, so guard it as you do the data.
/// Other files' bytes stay on the object servers. This takes the servers' key.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The folder, on another file system.
    dir: PathBuf,
    /// Until the next backup, retain up to so much of the objects that the servers replace. Beyond that they
    /// wait, unless it is 0 or they have plenty of room
    /// [default: 5% of the object servers' disks].
    #[arg(long, value_name = "SIZE", value_parser = crate::size::parse)]
    retain: Option<u64>,
    /// Only check that the backup in DIR was finished and matches its checksums. That needs no cluster.
    #[arg(long, conflicts_with = "retain")]
    verify: bool,
    #[command(flatten)]
    reach: Reach,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal backup /backups/scratch-$(date +%F)
  shoal backup --verify /backups/scratch-2027-01-08";

pub fn run(args: Args) -> anyhow::Result<()> {
    let backup = match args.verify {
        true => Backup::open(&args.dir).and_then(|backup| backup.verify().map(|()| backup))?,
        // The session needs threads of its own, as this one waits for the disk.
        false => tokio::runtime::Runtime::new()?.block_on(async {
            let client = Client::connect(&args.reach.load()?).await?;
            let backup = take(&args, &client).await;
            client.close().await;
            backup
        })?,
    };
    let (dir, began) = (escaped(&args.dir), utc(backup.began()));
    args.output.print(&Report { dir, began, shards: backup.shards(), bytes: backup.bytes() })
}

async fn take(args: &Args, client: &Client) -> anyhow::Result<Backup> {
    let (dir, cluster) = (std::path::absolute(&args.dir)?, args.reach.load()?.cluster);
    let mount = dir.ancestors().find(|it| it.exists()).and_then(|it| reach::locate(it).ok());
    let host = mount.and_then(|config| Reach { config }.load().ok());
    anyhow::ensure!(
        host.is_none_or(|host| host.cluster != cluster),
        "{} would be lost with the file system that it backs up; choose a folder elsewhere",
        escaped(&dir)
    );
    let operator = args.reach.operator(client)?;
    let limit = match args.retain {
        Some(bytes) => bytes,
        None => client.space().await?.data.total_bytes / RETAINED_SHARE,
    };
    let shown = progress("{bytes} written");
    Ok(shoal_backup::take(&operator, &dir, limit, &|bytes| shown.inc(bytes as u64)).await?)
}

#[derive(Serialize)]
struct Report {
    dir: String,
    began: String,
    shards: usize,
    bytes: u64,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { dir, began, shards, bytes } = self;
        write!(f, "{dir} has a backup of {shards} shards as of {began}, in {}.", ByteSize(*bytes))
    }
}
