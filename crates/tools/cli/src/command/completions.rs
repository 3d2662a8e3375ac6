use std::io::{Write, stdout};

/// Print a script that teaches a shell to complete this program's arguments.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  source <(shoal completions bash)")]
pub struct Args {
    shell: clap_complete::Shell,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // The generator would panic if a write failed.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut crate::grammar::definition(), "shoal", &mut script);
    crate::output::printed(stdout().write_all(&script))
}
