//! A command's result, for a person or for a script.

use std::fmt::Display;
use std::io::{Write, stdout};

use serde::Serialize;

#[derive(clap::Args, Clone, Copy)]
pub struct Output {
    /// Print one JSON object, and nothing else, on standard output.
    #[arg(long, global = true)]
    pub json: bool,
}

impl Output {
    pub fn print(self, result: &(impl Serialize + Display)) -> anyhow::Result<()> {
        let text = if self.json { serde_json::to_string(result)? } else { result.to_string() };
        Ok(writeln!(stdout(), "{}", text.trim_end())?)
    }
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
