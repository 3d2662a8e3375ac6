//! The subdirectories of small directories, as last read. Every client that roams a tree asks for the same ones.

use shoal_namespace::View;
use shoal_proto::{Attr, FileId, HashMap, Kind, Name};

/// The most names that a directory can have, and still send its subdirectories with a lookup.
const SMALL_DIRECTORY: u64 = 256;
/// With more names than this, all are forgotten.
const MOST_NAMES: usize = 1 << 16;

#[derive(Default)]
pub struct KnownSubdirs {
    /// Each with the version of the directory that it was read at. Every change of a name raises that.
    lists: HashMap<FileId, (u64, Vec<(Name, FileId)>)>,
    names: usize,
}

pub fn are_sent(dir: &Attr) -> bool {
    !dir.stripes.is_split() && dir.size <= SMALL_DIRECTORY
}

impl KnownSubdirs {
    pub fn has(&self, dir: &Attr) -> bool {
        self.lists.get(&dir.file).is_some_and(|(version, _)| *version == dir.version)
    }

    pub fn of(&mut self, dir: &Attr, view: View<'_>) -> Vec<(Name, FileId)> {
        if !self.has(dir) {
            if self.names >= MOST_NAMES {
                *self = Self::default();
            }
            let names = view.names(dir.file, None, dir.size as usize).into_iter();
            let subdirs = names.filter(|(_, entry)| entry.kind == Kind::Directory);
            let subdirs = Vec::from_iter(subdirs.map(|(name, entry)| (name, entry.file)));
            self.names += 1 + subdirs.len();
            self.lists.insert(dir.file, (dir.version, subdirs));
        }
        self.lists[&dir.file].1.clone()
    }
}
