//! The `shoal` program. Each subcommand is a file under `command/`.

mod command;
mod logs;
mod metrics;
mod output;
mod reach;
mod serve;
mod size;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A parallel file system whose directories spread themselves over many servers.
#[derive(Parser)]
#[command(name = "shoal", version, after_help = EXAMPLES)]
struct Cli {
    #[command(subcommand)]
    command: command::Command,
    #[command(flatten)]
    logs: logs::Options,
}

const EXAMPLES: &str = "\
Examples:
  shoal local up --dir /tmp/shoal --meta 4 --object 6 --mounts 2
  shoal bench checkpoint --config /tmp/shoal/client.toml --clients 200 --ranks 20000 --bytes 4096
  shoal local down --dir /tmp/shoal";

fn main() -> ExitCode {
    let cli = Cli::parse();
    cli.logs.install();
    match cli.command.run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<output::Unread>() => ExitCode::FAILURE,
        Err(error) => {
            cli.logs.report_failure(&error);
            ExitCode::FAILURE
        }
    }
}
