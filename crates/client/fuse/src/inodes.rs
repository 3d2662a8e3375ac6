//! The numbers by which the kernel knows our files. `stat` never shows any but the file's id.
//!
//! Nearly always that is the kernel's number too, and nothing is kept here. But the kernel holds a
//! directory in one place only. Shown it in another, after a rename by another client, it has to
//! move its whole subtree, and fails the call with `ESTALE` if it cannot get the locks for that at
//! once. So a directory that turns up in a new place gets a new number, an *alias*.

use fuser::INodeNo;
use shoal_proto::{FileId, HashMap, Name};

/// Marks an alias. No file id has this bit.
const ALIAS: u64 = 1 << 63;

/// A name in one of the kernel's directories.
pub type Place = (INodeNo, Name);

/// The directories and aliases that the kernel holds.
#[derive(Default)]
pub struct Inodes {
    held: HashMap<INodeNo, Held>,
    /// Invariant: the inverse of [`Held::place`].
    places: HashMap<Place, INodeNo>,
    aliases_made: u64,
}

struct Held {
    file: FileId,
    is_directory: bool,
    place: Option<Place>,
    /// How many replies have named it. The kernel gives them back when it forgets the inode.
    replies: u64,
}

/// The file that a number stands for, unless it is an alias.
pub fn plain(inode: INodeNo) -> Option<FileId> {
    (inode.0 & ALIAS == 0).then_some(FileId(inode.0))
}

impl Inodes {
    pub fn file(&self, inode: INodeNo) -> FileId {
        self.held.get(&inode).map_or(FileId(inode.0), |held| held.file)
    }

    pub fn is_directory(&self, inode: INodeNo) -> bool {
        self.held.get(&inode).is_some_and(|held| held.is_directory)
    }

    /// The number for a reply that shows `dir` in `place`.
    pub fn directory(&mut self, dir: FileId, place: Place) -> INodeNo {
        if let Some(&inode) = self.places.get(&place)
            && let Some(held) = self.held.get_mut(&inode).filter(|held| held.file == dir)
        {
            held.replies += 1;
            return inode;
        }
        let own = INodeNo(dir.0);
        let inode = if self.held.contains_key(&own) { self.unused() } else { own };
        self.hold(inode, dir, true);
        self.put(Some(inode), place);
        inode
    }

    /// A number for one reply, which the kernel will take for a file that it has never seen.
    pub fn alias(&mut self, file: FileId) -> INodeNo {
        let inode = self.unused();
        self.hold(inode, file, false);
        inode
    }

    /// Follows a rename of the kernel's own, so that a working directory stays what it was.
    pub fn renamed(&mut self, from: Place, to: Place, is_exchange: bool) {
        let (moved, displaced) = (self.vacate(&from), self.vacate(&to));
        self.put(moved, to);
        self.put(displaced.filter(|_| is_exchange), from);
    }

    pub fn forget(&mut self, inode: INodeNo, replies: u64) {
        let Some(held) = self.held.get_mut(&inode) else { return };
        held.replies = held.replies.saturating_sub(replies);
        if held.replies == 0
            && let Some(Held { place: Some(place), .. }) = self.held.remove(&inode)
        {
            self.places.remove(&place);
        }
    }

    fn hold(&mut self, inode: INodeNo, file: FileId, is_directory: bool) {
        self.held.insert(inode, Held { file, is_directory, place: None, replies: 1 });
    }

    fn unused(&mut self) -> INodeNo {
        self.aliases_made += 1;
        INodeNo(ALIAS | self.aliases_made)
    }

    fn put(&mut self, inode: Option<INodeNo>, place: Place) {
        let Some(inode) = inode else { return };
        self.vacate(&place);
        self.places.insert(place.clone(), inode);
        self.held.get_mut(&inode).expect("what has a place is held").place = Some(place);
    }

    pub fn vacate(&mut self, place: &Place) -> Option<INodeNo> {
        let inode = self.places.remove(place)?;
        self.held.get_mut(&inode).expect("what has a place is held").place = None;
        Some(inode)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIR: FileId = FileId(7);

    fn place(name: &str) -> Place {
        (INodeNo::ROOT, Name::new(name).unwrap())
    }

    #[test]
    fn a_directory_keeps_its_number_through_our_rename_but_not_through_anothers() {
        let mut inodes = Inodes::default();
        let first = inodes.directory(DIR, place("a"));
        inodes.renamed(place("a"), place("b"), false);
        assert_eq!(inodes.directory(DIR, place("b")), first);

        let second = inodes.directory(DIR, place("c"));
        assert_ne!(second, first);
        assert_eq!((inodes.file(first), inodes.file(second)), (DIR, DIR));

        inodes.forget(first, 2);
        inodes.forget(second, 1);
        assert!(inodes.held.is_empty() && inodes.places.is_empty());
    }
}
