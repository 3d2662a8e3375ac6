use std::path::PathBuf;

use shoal_backup::Backup;
use shoal_config::NodeConfig;

use crate::output::{Output, utc};

/// Load a stopped server's empty directory from a backup of the metadata.
///
/// Stop every server and mount first. Run this for each manager and each metadata server, start all
/// servers, and run `shoal fsck --repair`. No object is deleted until `shoal resume-collection`.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The folder that `shoal backup` wrote.
    dir: PathBuf,
    /// This server's configuration, as `shoal init` wrote it.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal restore --config /etc/shoal/meta-mds1.toml /backups/scratch-2027-01-08";

pub fn run(args: Args) -> anyhow::Result<()> {
    let (config, backup) = (NodeConfig::load(&args.config)?, Backup::open(&args.dir)?);
    let (replicas, began) = (backup.restore(&config)?, utc(backup.began()));
    warn_unless_confirmed(&backup);
    args.output.confirm(format_args!("{} has {replicas} replicas as of {began}.", config.name))
}

pub fn warn_unless_confirmed(backup: &Backup) {
    if let Err(doubt) = backup.check_confirmed() {
        eprintln!("shoal: warning: {doubt}");
    }
}
