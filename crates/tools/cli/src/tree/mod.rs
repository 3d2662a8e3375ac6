//! Walks a tree, many directories at a time, for the commands that search it or thin it out.

mod removal;
mod source;

use std::io;
use std::path::PathBuf;

use futures_util::stream::{self, FuturesUnordered, Stream, StreamExt};
pub use removal::{Batch, Remover};
use shoal_proto::Kind;
pub use source::{Facts, Item, Mount, Servers, Source};

const DIRECTORIES_AT_ONCE: usize = 64;

/// What a walk found in one directory.
pub struct Listing {
    pub dir: PathBuf,
    pub children: io::Result<Vec<Item>>,
}

/// Lists `top`, if it is a directory, and those below it, for `depth` levels. Each comes before those
/// in it.
pub fn walk(
    source: &impl Source,
    top: &Item,
    depth: u32,
    with_facts: bool,
) -> impl Stream<Item = Listing> {
    let below = |items: &[Item], depth: u32| -> Vec<(Item, u32)> {
        let dirs = items.iter().filter(|item| item.entry.kind == Kind::Directory && depth > 0);
        dirs.map(|dir| (dir.clone(), depth - 1)).collect()
    };
    let read = move |(dir, depth): (Item, u32)| async move {
        (Listing { children: source.children(&dir, with_facts).await, dir: dir.path }, depth)
    };
    let start = (below(std::slice::from_ref(top), depth), FuturesUnordered::new());
    stream::unfold(start, move |(mut waiting, mut reading)| async move {
        while reading.len() < DIRECTORIES_AT_ONCE
            && let Some(dir) = waiting.pop()
        {
            reading.push(read(dir));
        }
        let (listing, depth) = reading.next().await?;
        waiting.extend(below(listing.children.as_deref().unwrap_or_default(), depth));
        Some((listing, (waiting, reading)))
    })
}

impl Listing {
    /// `None` if it could not be read, which is said.
    pub fn or_complain(self) -> Option<Vec<Item>> {
        self.children.inspect_err(|error| eprintln!("shoal: {}: {error}", self.dir.display())).ok()
    }
}
