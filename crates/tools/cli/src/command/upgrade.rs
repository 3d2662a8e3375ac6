use std::time::Instant;

use anyhow::bail;
use shoal_proto::level::Level;
use shoal_proto::manager::Request;
use shoal_proto::timeouts::FAILOVER_LIMIT;

use crate::output::Output;
use crate::reach::{self, Reach};

/// Switch on a new release's formats, once every server runs it. There is no way back.
///
/// Until then the new release sends and stores only what the one before can read, and any server
/// can be rolled back. `shoal status` tells the level to ask for. Mounts of the release before
/// go on working.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shoal upgrade --level 6")]
pub struct Args {
    /// The level of formats to work at from now on.
    #[arg(long)]
    level: u16,
    #[command(flatten)]
    reach: Reach,
    #[command(flatten)]
    output: Output,
}

pub fn run(Args { level, reach, output }: Args) -> anyhow::Result<()> {
    reach.operate(&Request::SwitchOn(Level(level)))?;
    reach::block_on(wait_until_active(&reach, Level(level)))?;
    output.confirm(format_args!("The cluster works at level {level}."))
}

/// Each status waits for a round of heartbeats, which paces the loop.
async fn wait_until_active(reach: &Reach, level: Level) -> anyhow::Result<()> {
    let (config, began) = (reach.load()?, Instant::now());
    loop {
        let status = reach::status(&config).await?;
        match status.next_level.filter(|_| status.level.active < level) {
            None => return Ok(()),
            Some(next) if began.elapsed() > FAILOVER_LIMIT => bail!(
                "level {level} will come on by itself, but so far {}",
                next.obstacles.join("; ")
            ),
            Some(_) => {}
        }
    }
}
