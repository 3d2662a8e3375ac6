//! The file of `shoal purge --record`.
//!
//! Invariant: a path is on the disk before its removal is ordered, so no end of the purge leaves a removed file out.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::sync::Arc;

use crate::tree::{Item, escaped};

/// Begins the line that takes back an earlier one. A path begins with a slash or a quote.
const STAYS: &str = "# stays: ";

pub struct Record(Arc<File>);

impl Record {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self(File::options().append(true).create(true).open(path)?.into()))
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
