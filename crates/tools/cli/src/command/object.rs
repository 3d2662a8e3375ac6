use crate::serve::Serve;

/// Run an object server, which stores file data on one disk.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shoal object --config /etc/shoal/object-oss1.toml")]
pub struct Args {
    #[command(flatten)]
    serve: Serve,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    Ok(shoal_object::run(&args.serve.prepare(shoal_proto::map::Role::Object)?)?)
}
