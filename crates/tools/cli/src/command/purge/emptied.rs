//! The directories that a purge has emptied.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use futures_util::future::join_all;
use shoal_bypass::message::Removal;
use shoal_proto::{FileId, HashMap};

use super::record::Record;
use crate::tree::{Batch, Item, Outcome, Remover};

/// It goes by counts, so that a dry run can tell the same.
#[derive(Default)]
pub struct Emptied {
    /// How many names each directory has left.
    left: HashMap<FileId, usize>,
    /// Those that have had none left at some time. A large directory is listed in parts.
    candidates: HashMap<FileId, Arc<Item>>,
}

impl Emptied {
    pub fn note_listed(&mut self, dir: &Item, names: usize) {
        *self.left.entry(dir.entry.file).or_default() += names;
    }

    /// The top stays.
    pub fn note_removed(&mut self, item: &Item) {
        let Some(dir) = item.parent.as_ref().filter(|dir| dir.parent.is_some()) else { return };
        let left = self.left.entry(dir.entry.file).or_default();
        *left = left.saturating_sub(1);
        if *left == 0 {
            self.candidates.insert(dir.entry.file, dir.clone());
        }
    }

    /// Those that are empty by now. Their removal may empty more.
    pub fn take(&mut self) -> Vec<Arc<Item>> {
        let empty = self.candidates.drain().filter(|(dir, _)| self.left[dir] == 0);
        let mut empty = Vec::from_iter(empty.map(|(_, item)| item));
        empty.sort_by_key(|it| it.parent.as_ref().map(|dir| dir.entry.file));
        empty
    }
}

/// Leaves out those that stay because they have got a new name.
pub async fn remove(
    remover: &Remover,
    record: Option<&Record>,
    dirs: Vec<Arc<Item>>,
) -> io::Result<Vec<Outcome>> {
    if let Some(record) = record {
        record.add(&dirs).await?;
    }
    let removals = Batch::all(dirs).into_iter().map(|it| remover.remove(it, Removal::Directory));
    let mut outcomes = Vec::from_iter(join_all(removals).await.into_iter().flatten());
    let is_filled = |it: &io::Result<()>| {
        it.as_ref().is_err_and(|it| it.kind() == ErrorKind::DirectoryNotEmpty)
    };
    if let Some(record) = record {
        let staying = outcomes.iter().filter(|(_, it)| is_filled(it) || super::is_refusal(it));
        record.take_back(&Vec::from_iter(staying.map(|(item, _)| item.clone()))).await?;
    }
    outcomes.retain(|(_, it)| !is_filled(it));
    Ok(outcomes)
}
