use std::fmt;
use std::path::PathBuf;

use anyhow::ensure;
use serde::Serialize;
use shoal_config::ServerKeys;

use crate::output::Output;

/// Rotate and revoke the cluster's keys, with no restart and no remount.
///
/// This changes one file. Servers notice within a second that theirs has been replaced, and clients
/// read theirs again when their key is refused.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    verb: Verb,
    /// The servers' key file.
    file: PathBuf,
    /// Also write the clients' key, of the newest generation, to this file.
    #[arg(long, value_name = "FILE")]
    client_key: Option<PathBuf>,
    #[command(flatten)]
    output: Output,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Verb {
    /// Add a generation of keys. The earlier ones still work.
    Rotate,
    /// Shut out whoever lacks the newest generation.
    Revoke,
    /// Show the generations, newest first.
    List,
}

const EXAMPLES: &str = "\
Examples:
  shoal keys rotate site/server.key && shoal init cluster.toml --out site
      then copy site/hosts/HOST/ to every server, and after that site/client/ to every client
  shoal keys revoke site/server.key && shoal init cluster.toml --out site
      then copy site/hosts/HOST/ to every server";

/// The fingerprints of the generations, newest first.
#[derive(Serialize)]
struct Listed {
    generations: Vec<String>,
}

pub fn run(Args { verb, file, client_key, output }: Args) -> anyhow::Result<()> {
    let mut keys = ServerKeys::load(&file)?;
    match verb {
        Verb::Rotate => ensure!(keys.rotate(), "too many generations; revoke the old ones first"),
        Verb::Revoke => keys.revoke_old(),
        Verb::List => {}
    }
    if !matches!(verb, Verb::List) {
        keys.save(&file)?;
    }
    if let Some(path) = client_key {
        keys.client().save(&path)?;
    }
    output.print(&Listed { generations: keys.fingerprints().map(|it| it.to_string()).collect() })
}

impl fmt::Display for Listed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.generations.join("\n"))
    }
}
