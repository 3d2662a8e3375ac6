//! Has a mount's daemon remove many names at once, where the kernel would allow one in each directory.
//! The daemon does so only for `CAP_SYS_ADMIN`. Anybody else removes through the kernel, in a directory that is held open.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use futures_util::future::join_all;
use rustix::fs::{AtFlags, unlinkat};
use shoal_bypass::message::{MOST_REMOVALS, PATH_BYTES, Removal};
use shoal_proto::meta::Expiry;
use tokio::sync::{Mutex, Semaphore};

use super::{Held, Item, path_of, unless_gone};

/// Each takes a thread, and a connection to the daemon. In a tree of small directories a batch is one name.
const BATCHES_AT_ONCE: usize = 128;
/// A prime, since the low bits of an id are its shard's.
const FILE_LOCKS: u64 = 1021;

/// Items of one directory that fit in one request.
#[derive(Clone, Default)]
pub struct Batch(pub Vec<Arc<Item>>);

pub type Outcome = (Arc<Item>, io::Result<()>);

impl Batch {
    /// `items` of one directory must be next to each other, or the batches will be small.
    pub fn all(items: impl IntoIterator<Item = Arc<Item>>) -> Vec<Self> {
        let (mut batches, mut bytes) = (Vec::<Self>::new(), 0);
        for item in items {
            let own_bytes = item.name.len() + 1;
            bytes += own_bytes;
            match batches.last_mut() {
                Some(Self(last))
                    if last.len() < MOST_REMOVALS
                        && bytes <= PATH_BYTES
                        && Arc::ptr_eq(parent(&last[0]), parent(&item)) =>
                {
                    last.push(item);
                }
                _ => {
                    batches.push(Self(vec![item]));
                    bytes = own_bytes;
                }
            }
        }
        batches
    }
}

/// Removes what is below one top.
pub struct Remover {
    tree: Held,
    turns: Semaphore,
    /// By a file's id, modulo their number.
    files: Vec<Mutex<()>>,
}

impl Remover {
    pub fn new(tree: &Held) -> Self {
        let files = Vec::from_iter((0..FILE_LOCKS).map(|_| Mutex::default()));
        Self { tree: tree.clone(), turns: Semaphore::new(BATCHES_AT_ONCE), files }
    }

    /// Has the servers unlink what they can of the top's own files, which then need no listing. A directory further
    /// down could leave the tree meanwhile, and so goes by name.
    pub async fn drain_top(&self) {
        let tree = self.tree.clone();
        let ask = move || shoal_bypass::drain(path_of(tree.top_file()).as_os_str().as_bytes());
        tokio::task::spawn_blocking(ask).await.expect("it neither panics nor is aborted")
    }

    /// As [`Self::remove`], but the names of one file go one after another. A shard takes a race for a use.
    pub async fn expire(&self, Batch(mut items): Batch, expiry: Expiry) -> Vec<Outcome> {
        let how = Removal::Expire(expiry);
        let linked = items.extract_if(.., |it| it.facts.is_some_and(|it| it.links > 1));
        let linked = join_all(linked.map(async |item| {
            let _alone = self.files[(item.entry.file.0 % FILE_LOCKS) as usize].lock().await;
            self.remove(Batch(vec![item]), how).await
        }));
        let mut outcomes = Vec::from_iter(linked.await.into_iter().flatten());
        if !items.is_empty() {
            outcomes.extend(self.remove(Batch(items), how).await);
        }
        outcomes
    }

    /// What came of each item. One whose directory has left the tree is not found.
    pub async fn remove(&self, Batch(items): Batch, how: Removal) -> Vec<Outcome> {
        let (_turn, tree) = (self.turns.acquire().await, self.tree.clone());
        let ask = move || {
            let all = |kind: ErrorKind| Vec::from_iter(items.iter().map(|_| Err(kind.into())));
            let outcomes = match unless_gone(tree.reach(parent(&items[0]))).map(Option::flatten) {
                Ok(Some(dir)) => remove_from(&tree, &dir, &items, how),
                Ok(None) => all(ErrorKind::NotFound),
                Err(error) => all(error.kind()),
            };
            items.into_iter().zip(outcomes).collect()
        };
        tokio::task::spawn_blocking(ask).await.expect("it neither panics nor is aborted")
    }
}

/// To show the daemon a descriptor takes a new connection. So it is shown the top's, and follows the names
/// from there, but no symlink and into no mount. It is shown the directory's own if it declines that.
fn remove_from(tree: &Held, dir: &File, items: &[Arc<Item>], how: Removal) -> Vec<io::Result<()>> {
    let names = Vec::from_iter(items.iter().map(|item| item.name.as_bytes()));
    let ask = |start, way: &[u8]| {
        shoal_bypass::remove(path_of(start).as_os_str().as_bytes(), way, &names, how)
    };
    let way = Vec::from_iter(parent(&items[0]).lineage().map(|dir| dir.name.as_bytes()));
    let way = Vec::from_iter(way.into_iter().rev().skip(1)).join(&b'/');
    let from_top = (way.len() < PATH_BYTES).then(|| ask(tree.top_file(), &way));
    let from_top = from_top.filter(|outcomes| outcomes.iter().any(Option::is_some));
    let outcomes = from_top.unwrap_or_else(|| ask(dir, b""));
    let finish = |(name, outcome): (&[u8], Option<shoal_bypass::Outcome<()>>)| match (outcome, how)
    {
        (Some(outcome), _) => Ok(outcome?),
        // The kernel deals with what the daemon would not, and tells why something stays.
        (None, Removal::Unlink) => Ok(unlinkat(dir, name, AtFlags::empty())?),
        (None, Removal::Directory) => Ok(unlinkat(dir, name, AtFlags::REMOVEDIR)?),
        (None, Removal::Expire(expiry)) => Ok(shoal_bypass::expire_at(dir, name, expiry)?),
    };
    names.iter().copied().zip(outcomes).map(finish).collect()
}

fn parent(item: &Item) -> &Arc<Item> {
    item.parent.as_ref().expect("it was listed")
}
