use std::path::PathBuf;

/// Write a manual page for each command.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shoal manpages /usr/local/share/man/man1")]
pub struct Args {
    dir: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    std::fs::create_dir_all(&args.dir)?;
    Ok(clap_mangen::generate_to(crate::grammar::definition(), &args.dir)?)
}
