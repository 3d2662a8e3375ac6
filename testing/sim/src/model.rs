//! A file system on one machine, as POSIX has it. This is what the cluster must look like.

use std::collections::BTreeMap;

use shoal_proto::meta::RenameMode;
use shoal_proto::{Errno, FileId};

use crate::history::{Fill, Making, Op, Outcome, Place, Seen};

pub const NEW_MODE: u16 = 0o755;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Model {
    names: BTreeMap<Place, FileId>,
    /// Only those that have a name, and the root.
    inodes: BTreeMap<FileId, Inode>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Inode {
    mode: u16,
    is_directory: bool,
    blocks: Vec<Fill>,
}

/// What a call may do in some state.
#[derive(Debug)]
pub enum Rule {
    /// It sees this, and changes nothing.
    Sees(Seen),
    /// It succeeds, and [`Model::apply`] has its effect.
    Changes,
    /// It succeeds, and changes nothing that the model has.
    Succeeds,
    /// It fails with any of these: POSIX does not rank errors.
    Fails(Vec<Errno>),
    /// Its file has been unlinked. That lingers for those who had it open, so anything goes.
    Unbound,
}

impl Rule {
    pub fn allows(&self, outcome: &Outcome) -> bool {
        match (self, outcome) {
            (Self::Sees(expected), Ok(seen)) => expected == seen,
            (Self::Fails(errors), Err(errno)) => errors.contains(errno),
            (Self::Changes | Self::Succeeds, Ok(_)) => true,
            (Self::Unbound, Ok(Seen::Attr { links, .. })) => *links == 0,
            (Self::Unbound, Ok(Seen::Directory { .. })) => false,
            (Self::Unbound, Ok(seen)) => *seen != Seen::Garbage,
            (Self::Unbound, Err(errno)) => GONE.contains(errno),
            _ => false,
        }
    }
}

const GONE: [Errno; 2] = [Errno::NotFound, Errno::Stale];

impl Default for Model {
    fn default() -> Self {
        let root = Inode { mode: NEW_MODE, is_directory: true, blocks: Vec::new() };
        Self { names: BTreeMap::new(), inodes: [(FileId::ROOT, root)].into() }
    }
}

impl Model {
    pub fn rule(&self, op: &Op) -> Rule {
        let errors = self.errors(op);
        if !errors.is_empty() {
            return Rule::Fails(errors);
        }
        let inode = match *op {
            Op::Chmod { file, .. }
            | Op::Write { file, .. }
            | Op::Truncate { file, .. }
            | Op::Flock { file, .. }
            | Op::Stat(file)
            | Op::Read(file) => match self.inodes.get(&file) {
                None => return Rule::Unbound,
                inode => inode,
            },
            _ => None,
        };
        Rule::Sees(match (op, inode) {
            (Op::Lookup { at, .. } | Op::StatAt(at) | Op::OpenAt(at), _) => {
                Seen::File(self.names[at])
            }
            (&Op::Parent(dir), _) => Seen::File(self.parent(dir).unwrap_or(dir)),
            (&Op::List(dir), _) => Seen::Names(self.children(dir).collect()),
            (Op::Split(_) | Op::Flock { .. }, _) => return Rule::Succeeds,
            (Op::Read(_), Some(inode)) => Seen::Blocks(inode.blocks.clone()),
            (Op::Stat(_), Some(&Inode { mode, is_directory: true, .. })) => {
                Seen::Directory { mode }
            }
            (&Op::Stat(file), Some(inode)) => {
                let links = self.names.values().filter(|it| **it == file).count() as u32;
                Seen::Attr { mode: inode.mode, links, blocks: inode.blocks.len() }
            }
            _ => return Rule::Changes,
        })
    }

    fn errors(&self, op: &Op) -> Vec<Errno> {
        let mut errors = Vec::new();
        let mut fails =
            |condition: bool, with: &[Errno]| errors.extend(with.iter().filter(|_| condition));
        let is_gone = |file| !self.inodes.contains_key(&file);
        let is_directory = |file| self.inodes[&file].is_directory;
        let is_occupied = |dir| self.children(dir).next().is_some();
        match *op {
            Op::Create { at, .. } | Op::Link { at, .. } => {
                fails(
                    is_gone(at.0) || matches!(*op, Op::Link { file, .. } if is_gone(file)),
                    &GONE,
                );
                fails(self.names.contains_key(&at), &[Errno::Exists]);
            }
            Op::Remove { at, is_directory: wants_directory } => match self.names.get(&at) {
                None => fails(true, if is_gone(at.0) { &GONE } else { &[Errno::NotFound] }),
                Some(&file) => {
                    fails(wants_directory && !is_directory(file), &[Errno::NotDirectory]);
                    fails(!wants_directory && is_directory(file), &[Errno::IsDirectory]);
                    fails(wants_directory && is_occupied(file), &[Errno::NotEmpty]);
                }
            },
            Op::Rename { from, to, mode } => {
                let (moved, target) =
                    (self.names.get(&from).copied(), self.names.get(&to).copied());
                let is_exchange = mode == RenameMode::Exchange;
                fails(is_gone(from.0) || is_gone(to.0), &GONE);
                fails(moved.is_none() || (is_exchange && target.is_none()), &[Errno::NotFound]);
                fails(mode == RenameMode::NoReplace && target.is_some(), &[Errno::Exists]);
                fails(moved.is_some_and(|moved| self.is_within(to.0, moved)), &[Errno::Invalid]);
                match moved.zip(target).filter(|(moved, target)| moved != target) {
                    Some((_, target)) if is_exchange => {
                        fails(self.is_within(from.0, target), &[Errno::Invalid])
                    }
                    Some((moved, target)) => {
                        fails(is_directory(moved) && !is_directory(target), &[Errno::NotDirectory]);
                        fails(!is_directory(moved) && is_directory(target), &[Errno::IsDirectory]);
                        fails(is_occupied(target), &[Errno::NotEmpty]);
                    }
                    None => {}
                }
            }
            Op::Lookup { at, .. } => match self.inodes.get(&at.0) {
                None => fails(true, &GONE),
                Some(dir) if dir.mode & 0o001 == 0 => fails(true, &[Errno::Denied]),
                Some(_) => fails(!self.names.contains_key(&at), &[Errno::NotFound]),
            },
            Op::StatAt(at) | Op::OpenAt(at) => match self.names.get(&at) {
                None => fails(true, if is_gone(at.0) { &GONE } else { &[Errno::NotFound] }),
                Some(&file) => {
                    fails(matches!(op, Op::OpenAt(_)) && is_directory(file), &[Errno::IsDirectory])
                }
            },
            Op::Parent(dir) | Op::List(dir) | Op::Split(dir) => fails(is_gone(dir), &GONE),
            Op::Chmod { .. }
            | Op::Write { .. }
            | Op::Truncate { .. }
            | Op::Flock { .. }
            | Op::Stat(_)
            | Op::Read(_) => {}
        }
        errors
    }

    /// The state after an `op` whose rule is [`Rule::Changes`]. A create makes the inode `born`.
    pub fn apply(&self, op: &Op, born: FileId) -> Self {
        let mut next = self.clone();
        match *op {
            Op::Create { at, what } => {
                let is_directory = what == Making::Directory;
                next.inodes
                    .insert(born, Inode { mode: NEW_MODE, is_directory, blocks: Vec::new() });
                next.names.insert(at, born);
            }
            Op::Link { file, at } => _ = next.names.insert(at, file),
            Op::Remove { at, .. } => _ = next.names.remove(&at),
            Op::Rename { from, to, .. } if self.names.get(&to) == self.names.get(&from) => {}
            Op::Rename { from, to, mode } => {
                next.names.remove(&from);
                let displaced = next.names.insert(to, self.names[&from]);
                next.names.extend(
                    displaced.filter(|_| mode == RenameMode::Exchange).map(|it| (from, it)),
                );
            }
            Op::Chmod { file, mode } => next.inode(file).mode = mode,
            Op::Write { file, at, blocks: count, fill, .. } => {
                let blocks = &mut next.inode(file).blocks;
                let start = at.unwrap_or(blocks.len());
                blocks.resize(blocks.len().max(start + count), 0);
                blocks[start..start + count].fill(fill);
            }
            Op::Truncate { file, blocks } => next.inode(file).blocks.resize(blocks, 0),
            _ => {}
        }
        if matches!(op, Op::Remove { .. } | Op::Rename { .. }) {
            let Self { names, inodes } = &mut next;
            inodes.retain(|file, _| *file == FileId::ROOT || names.values().any(|it| it == file));
        }
        next
    }

    pub fn has(&self, file: FileId) -> bool {
        self.inodes.contains_key(&file)
    }

    /// Those of all files, each with its place in its file.
    pub fn blocks(&self) -> impl Iterator<Item = (usize, Fill)> {
        self.inodes.values().flat_map(|inode| inode.blocks.iter().copied().enumerate())
    }

    pub fn modes(&self) -> impl Iterator<Item = (FileId, u16)> {
        self.inodes.iter().map(|(file, inode)| (*file, inode.mode))
    }

    fn inode(&mut self, file: FileId) -> &mut Inode {
        self.inodes.get_mut(&file).expect("the rule has checked")
    }

    fn children(&self, dir: FileId) -> impl Iterator<Item = (char, FileId)> {
        self.names
            .range((dir, char::MIN)..=(dir, char::MAX))
            .map(|((_, name), file)| (*name, *file))
    }

    fn parent(&self, dir: FileId) -> Option<FileId> {
        self.names.iter().find(|(_, file)| **file == dir).map(|((parent, _), _)| *parent)
    }

    fn is_within(&self, dir: FileId, ancestor: FileId) -> bool {
        std::iter::successors(Some(dir), |dir| self.parent(*dir)).any(|it| it == ancestor)
    }
}
