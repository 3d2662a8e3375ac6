//! Finds again what a command has listed, and then could not reach by that name.
//!
//! Only a later search can tell whether it was removed, or renamed within the tree.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use futures_util::StreamExt;
use shoal_proto::{FileId, HashSet};

use super::{Held, Item, Options, escaped};

/// How often a command goes after what has been renamed, before it fails.
pub(super) const ROUNDS: u32 = 8;

#[derive(Default)]
pub struct Missed {
    files: HashSet<FileId>,
    rounds: u32,
}

impl Missed {
    /// Whether `outcome` says that `item` is no longer where it was listed. It is then looked for later.
    pub fn note<T>(&mut self, item: &Item, outcome: &io::Result<T>) -> bool {
        let is_missed = outcome.as_ref().is_err_and(is_miss);
        self.files.extend(is_missed.then_some(item.entry.file));
        is_missed
    }

    /// Those noted since the last call that are still within `levels` of the top, by their present names.
    pub async fn find(&mut self, tree: &Held, levels: u32) -> io::Result<Vec<Arc<Item>>> {
        let (mut wanted, mut found) = (std::mem::take(&mut self.files), Vec::new());
        if wanted.is_empty() {
            return Ok(found);
        }
        let options = Options { levels, with_facts: false };
        let crawl = || tree.crawl(std::slice::from_ref(&tree.top), options).boxed_local();
        let mut listings = tree.scan_by_daemon(options).unwrap_or_else(crawl);
        while !wanted.is_empty()
            && let Some(listing) = listings.next().await
        {
            let children = match listing.children {
                Err(error) if is_miss(&error) => continue,
                children => children.map_err(|error| {
                    let dir = escaped(&listing.dir);
                    io::Error::other(format!("cannot search {dir} for what was renamed: {error}"))
                })?,
            };
            found.extend(children.into_iter().filter(|it| wanted.remove(&it.entry.file)));
        }
        self.rounds += 1;
        match found.first() {
            Some(first) if self.rounds > ROUNDS => Err(io::Error::other(format!(
                "{} names keep changing and were left out, such as {}",
                found.len(),
                escaped(first)
            ))),
            _ => Ok(found),
        }
    }
}

pub(super) fn is_miss(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle)
}
