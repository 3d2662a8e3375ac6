//! Logs go to standard error, so that standard output holds only results.

use std::io::{IsTerminal, stderr};

use clap::builder::FalseyValueParser;
use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
#[command(next_help_heading = "Logs")]
#[group(id = "logs")]
pub struct Options {
    /// What to log: a level, or a filter such as "info,shoal_rpc=debug".
    #[arg(long, global = true, env = "SHOAL_LOG", value_name = "FILTER")]
    #[arg(default_value = "warn,shoal=info,fuser=error")]
    log: String,
    /// Log one JSON object a line.
    #[arg(long, global = true, env = "SHOAL_LOG_JSON", value_parser = FalseyValueParser::new())]
    log_json: bool,
}

impl Options {
    pub fn install(&self) {
        let logs = tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::new(&self.log))
            .with_writer(stderr)
            // It would tell of a full disk on standard error too, and panic when that failed.
            .log_internal_errors(false)
            .with_ansi(stderr().is_terminal());
        if self.log_json {
            logs.json().init();
            std::panic::set_hook(Box::new(|panic| tracing::error!(%panic, "this is a bug")));
        } else {
            logs.init();
        }
    }

    /// Says why the program ends. A collector of JSON must not lose that line, of all lines.
    pub fn report_failure(&self, error: &anyhow::Error) {
        if self.log_json { tracing::error!("{error:#}") } else { eprintln!("shoal: {error:#}") }
    }
}
