//! The file of `shoal purge --record`.
//!
//! Invariant: a path is on the disk before its removal is ordered, so no end of the purge leaves a removed file out.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use crate::tree::{Item, escaped};

/// Begins the line that takes back an earlier one. A path begins with a slash or a quote.
const STAYS: &str = "# stays: ";
/// Ends a line that a full disk or a crash has cut, which could pass for another file's path.
const CUT_SHORT: &str = "\n# the line above was cut short, and is void\n";

pub struct Record(Arc<File>);

impl Record {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut file = File::options().append(true).create(true).open(path)?;
        // A pipe or a terminal has no length.
        if let Some(last) = file.metadata()?.len().checked_sub(1) {
            let mut byte = [0];
            File::open(path)?.read_exact_at(&mut byte, last)?;
            if byte != *b"\n" {
                file.write_all(CUT_SHORT.as_bytes())?;
            }
        }
        Ok(Self(file.into()))
    }

    pub async fn add(&self, items: &[Arc<Item>]) -> io::Result<()> {
        self.append("", items).await
    }

    pub async fn take_back(&self, items: &[Arc<Item>]) -> io::Result<()> {
        self.append(STAYS, items).await
    }

    async fn append(&self, prefix: &str, items: &[Arc<Item>]) -> io::Result<()> {
        if items.is_empty() {
            return Ok(());
        }
        let lines = String::from_iter(items.iter().map(|it| format!("{prefix}{}\n", escaped(it))));
        let mut file = self.0.clone();
        file.write_all(lines.as_bytes())?;
        match tokio::task::spawn_blocking(move || file.sync_data()).await? {
            // It is a pipe or a terminal.
            Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(()),
            synced => synced,
        }
    }
}
