use crate::output::Output;

/// Run a whole cluster on this machine.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal local up --dir /tmp/shoal --meta 4 --object 6 --mounts 2";

pub fn run(args: Args) -> anyhow::Result<()> {
    args.output.print(&"no nodes")
}
