//! The `shoal` program. Each subcommand is a file under `command/`.

mod command;
mod grammar;
mod jobs;
mod logs;
mod metrics;
mod output;
mod reach;
mod serve;
mod size;
mod tree;

use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    let cli = grammar::parse(std::env::args_os()).unwrap_or_else(|error| error.exit());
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
