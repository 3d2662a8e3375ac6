//! Walks a tree, many directories at a time, for the commands that search it or change it.
//!
//! The tree's owner may change it meanwhile, and may mean harm. So a path is only ever printed: the
//! top is found once and [held](Held), and all else is reached from it.

mod held;
mod removal;
mod source;

use std::ffi::OsString;
use std::io;
use std::iter::successors;
use std::path::PathBuf;
use std::sync::Arc;

use futures_util::stream::{self, FuturesUnordered, Stream, StreamExt};
pub use held::{Held, path_of, unless_gone};
pub use removal::{Batch, Outcome, Remover};
use shoal_proto::{Entry, Kind};
pub use source::{Facts, Servers, Source};

const DIRECTORIES_AT_ONCE: usize = 64;

/// Something in the tree.
pub struct Item {
    /// The directory that listed it. The top has none.
    pub parent: Option<Arc<Item>>,
    /// The top's is its whole path, as it is printed.
    pub name: OsString,
    pub entry: Entry,
    /// Present if they were asked for.
    pub facts: Option<Facts>,
}

/// What a walk found in one directory.
pub struct Listing {
    pub dir: Arc<Item>,
    /// How far `dir` is below the top.
    pub depth: u32,
    pub children: io::Result<Vec<Arc<Item>>>,
}

/// Lists `top`, if it is a directory, and those below it, for `levels` levels. A directory is read only
/// after the listing that has it was taken from the stream.
pub fn walk(
    source: &impl Source,
    top: &Arc<Item>,
    levels: u32,
    with_facts: bool,
) -> impl Stream<Item = Listing> {
    let below = move |items: &[Arc<Item>], depth: u32| -> Vec<(Arc<Item>, u32)> {
        let dirs = items.iter().filter(|item| item.is_directory() && depth < levels);
        dirs.map(|dir| (dir.clone(), depth)).collect()
    };
    let read = move |(dir, depth): (Arc<Item>, u32)| async move {
        Listing { children: source.children(&dir, with_facts).await, dir, depth }
    };
    let start = (below(std::slice::from_ref(top), 0), FuturesUnordered::new());
    stream::unfold(start, move |(mut waiting, mut reading)| async move {
        while reading.len() < DIRECTORIES_AT_ONCE
            && let Some(dir) = waiting.pop()
        {
            reading.push(read(dir));
        }
        let listing: Listing = reading.next().await?;
        waiting.extend(below(listing.children.as_deref().unwrap_or_default(), listing.depth + 1));
        Some((listing, (waiting, reading)))
    })
}

impl Item {
    pub fn is_directory(&self) -> bool {
        self.entry.kind == Kind::Directory
    }

    /// Where it was found. That may lead anywhere by now.
    pub fn path(&self) -> PathBuf {
        Vec::from_iter(self.lineage()).iter().rev().map(|item| &item.name).collect()
    }

    /// Itself, and the directories above it.
    fn lineage(&self) -> impl Iterator<Item = &Self> {
        successors(Some(self), |item| item.parent.as_deref())
    }
}

/// Without recursion, since a tree may be deeper than the stack.
impl Drop for Item {
    fn drop(&mut self) {
        let mut above = self.parent.take();
        while let Some(mut dir) = above.and_then(Arc::into_inner) {
            above = dir.parent.take();
        }
    }
}

impl Listing {
    /// `None` if it could not be read, which is said.
    pub fn or_complain(self) -> Option<Vec<Arc<Item>>> {
        self.children.inspect_err(|error| complain(&self.dir, error)).ok()
    }
}

pub fn complain(item: &Item, error: &io::Error) {
    eprintln!("shoal: {}: {error}", escaped(item));
}

/// Its path on one line, whatever its owner has called it.
pub fn escaped(item: &Item) -> String {
    let path = item.path();
    match path.to_str() {
        Some(text) if !text.contains(char::is_control) => text.into(),
        _ => format!("{path:?}"),
    }
}
