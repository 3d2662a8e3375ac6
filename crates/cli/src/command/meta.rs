use crate::serve::Serve;

/// Run a metadata server, which holds replicas of the namespace's shards.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shoal meta --config /etc/shoal/meta-mds1.toml")]
pub struct Args {
    #[command(flatten)]
    serve: Serve,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    Ok(shoal_meta::run(&args.serve.prepare(shoal_proto::map::Role::Meta)?)?)
}
