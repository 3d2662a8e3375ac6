use crate::serve::Serve;

/// Run one of the managers, which keep the cluster map and the sessions.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shoal manager --config /etc/shoal/manager0.toml")]
pub struct Args {
    #[command(flatten)]
    serve: Serve,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    Ok(shoal_manager::run(&args.serve.prepare(shoal_proto::map::Role::Manager)?)?)
}
