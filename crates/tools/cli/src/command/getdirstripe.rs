use std::fmt;

use serde::Serialize;
use shoal_client::DirStripe;

use crate::output::{Output, table};
use crate::reach::{self, Place};

/// Show how a directory's names are spread over the metadata servers.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Print only the number of stripes.
    #[arg(short = 'c', long, conflicts_with = "json")]
    count: bool,
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal getdirstripe /scratch/run7
  shoal getdirstripe --config /etc/shoal/client.toml /run7 --json";

#[derive(Serialize)]
pub struct Spread {
    stripes: Vec<DirStripe>,
}

pub fn run(Args { count, place, output }: Args) -> anyhow::Result<()> {
    let spread = Spread::of(&place)?;
    if count { output.print(&spread.stripes.len()) } else { output.print(&spread) }
}

impl Spread {
    pub fn of(Place { path, config }: &Place) -> anyhow::Result<Self> {
        let stripes = match config {
            None => reach::ask_mount(path, shoal_vfs::STRIPES_XATTR)?,
            Some(config) => reach::with_client(config, async |client, caller| {
                let dir = reach::directory(client, caller, path).await?;
                Ok(client.dir_stripes(caller, dir).await?)
            })?,
        };
        Ok(Self { stripes })
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.stripes.iter().map(|DirStripe { shard, server, entries }| {
            [shard.to_string(), server.clone().unwrap_or("unknown".into()), entries.to_string()]
        });
        table(["SHARD", "SERVER", "ENTRIES"], rows).fmt(f)
    }
}
