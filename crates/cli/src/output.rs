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
