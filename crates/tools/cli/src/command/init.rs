use std::collections::BTreeSet;
use std::io::{Write, stdout};
use std::path::PathBuf;

use crate::output::{Output, printed};

/// Make keys, and every machine's configuration, from one cluster file.
///
/// Run it again after each change to the file. The cluster's identity and keys are kept in the
/// output directory, so keep that, and keep it private.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The cluster file.
    #[arg(required_unless_present = "example")]
    file: Option<PathBuf>,
    /// Where to write.
    #[arg(long, default_value = "site")]
    out: PathBuf,
    /// Print a cluster file to start from.
    #[arg(long, exclusive = true)]
    example: bool,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal init --example > cluster.toml
  shoal init cluster.toml --out site
  scp -rp site/hosts/mds1/. mds1:/etc/shoal/";

pub fn run(Args { file, out, output, .. }: Args) -> anyhow::Result<()> {
    let Some(file) = file else {
        return printed(stdout().write_all(shoal_site::EXAMPLE.as_bytes()));
    };
    let shoal_site::Configured { servers, advice } = shoal_site::init(&file, &out)?;
    let advice = advice.map(|advice| format!("\n{advice}")).unwrap_or_default();
    let hosts: BTreeSet<_> = servers.iter().map(|server| &server.host).collect();
    let (servers, hosts, out) = (servers.len(), hosts.len(), out.display());
    output.confirm(format_args!(
        "Configured {servers} servers on {hosts} hosts. Next:
  copy {out}/hosts/HOST/ to /etc/shoal/ on each of them,
  run `systemctl enable --now $(cat /etc/shoal/units)` there,
  and copy {out}/client/ to /etc/shoal/ on each client.{advice}"
    ))
}
