//! A command's result, for a person or for a script.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write, stdout};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;
use shoal_proto::Timestamp;

const SPINNER_PERIOD: Duration = Duration::from_millis(100);

#[derive(clap::Args, Clone, Copy)]
pub struct Output {
    /// Print one JSON object, and nothing else, on standard output.
    #[arg(long, global = true)]
    pub json: bool,
}

/// Whoever read our output has had enough, as `head` does. That needs no complaint.
#[derive(Debug, thiserror::Error)]
#[error("standard output was closed")]
pub struct Unread;

impl Output {
    pub fn print(self, result: &(impl Serialize + Display)) -> anyhow::Result<()> {
        let text = if self.json { serde_json::to_string(result)? } else { result.to_string() };
        printed(writeln!(stdout(), "{}", text.trim_end()))
    }

    /// For a command whose only result is that it has worked.
    pub fn confirm(self, done: impl Display) -> anyhow::Result<()> {
        match self.json {
            true => self.print(&serde_json::json!({ "done": done.to_string() })),
            false => self.print(&done.to_string()),
        }
    }
}

/// The outcome of a write to standard output.
pub fn printed(result: io::Result<()>) -> anyhow::Result<()> {
    match result {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Err(Unread.into()),
        result => Ok(result?),
    }
}

/// A path on one line, whatever its owner has called it.
pub fn escaped(path: &Path) -> String {
    match path.to_str() {
        Some(text) if !text.contains(char::is_control) => text.into(),
        _ => format!("{path:?}"),
    }
}

/// JSON takes only UTF-8, so any other path is quoted and escaped. A lossy one could stand for several files.
pub fn for_json(path: &Path) -> String {
    path.to_str().map_or_else(|| escaped(path), Into::into)
}

/// As RFC 3339 has it, to the second.
pub fn utc(time: Timestamp) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time.millis())).to_string()
}

/// Shows on a terminal that work goes on, until it is dropped. `template` is indicatif's.
pub fn progress(template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(&format!("{{spinner}} {{elapsed}} {template}"));
    let spinner = ProgressBar::no_length().with_style(style.expect("the template is valid"));
    spinner.enable_steady_tick(SPINNER_PERIOD);
    spinner.with_finish(ProgressFinish::AndClear)
}

/// The same for so many `things`, with a bar if their `total` is known.
pub fn progress_to(total: Option<u64>, things: &str) -> ProgressBar {
    let Some(total) = total else { return progress(&format!("{{human_pos}} {things} {{msg}}")) };
    let bar = progress(&format!("{{wide_bar}} {{human_pos}} of {{human_len}} {things} {{msg}}"));
    bar.set_length(total);
    bar
}

/// Columns under a heading, without rules, so that `awk` can read them too.
pub fn table<const N: usize>(
    heading: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = comfy_table::Table::new();
    table.load_preset(comfy_table::presets::NOTHING).set_header(heading).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}
