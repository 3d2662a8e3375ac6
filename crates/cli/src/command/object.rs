use std::path::PathBuf;

use shoal_config::NodeConfig;

/// Run an object server, which stores file data on one disk.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// This server's configuration, as `shoal init` wrote it.
    #[arg(long)]
    config: PathBuf,
}

const EXAMPLES: &str = "\
Examples:
  shoal object --config /etc/shoal/object0.toml";

pub fn run(args: Args) -> anyhow::Result<()> {
    Ok(shoal_object::run(&NodeConfig::load(&args.config)?)?)
}
