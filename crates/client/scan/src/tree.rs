//! Gives a scan's names their paths.

use std::ffi::{OsStr, OsString};
use std::io;
use std::iter::successors;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::Arc;

use shoal_proto::{Entry, HashMap, Kind};

use crate::{Facts, Page, Scanned};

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

/// Some of what is in one directory.
pub struct Listing {
    pub dir: Arc<Item>,
    /// How far `dir` is below the top.
    pub depth: u32,
    pub children: io::Result<Vec<Arc<Item>>>,
}

/// The directories of which a scan has more to tell, with their depths, by their numbers.
pub struct Tree(HashMap<u64, (Arc<Item>, u32)>);

impl Tree {
    pub fn new(top: &Arc<Item>) -> Self {
        Self(HashMap::from_iter([(0, (top.clone(), 0))]))
    }

    /// `None` if no earlier page has named this one's directory.
    pub fn place(&mut self, Page { dir, names, is_last }: Page) -> Option<Listing> {
        let (dir, depth) = if is_last { self.0.remove(&dir) } else { self.0.get(&dir).cloned() }?;
        let child = |Scanned { name, entry, facts, number }| {
            let name = OsStr::from_bytes(name.as_bytes()).into();
            let item = Arc::new(Item { parent: Some(dir.clone()), name, entry, facts });
            self.0.extend(number.map(|number| (number, (item.clone(), depth + 1))));
            item
        };
        let children = names.map(|names| names.into_iter().map(child).collect());
        Some(Listing { children: children.map_err(io::Error::from), dir, depth })
    }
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
    pub fn lineage(&self) -> impl Iterator<Item = &Self> {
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
