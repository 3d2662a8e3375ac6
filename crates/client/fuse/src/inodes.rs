//! The inodes that the kernel holds, and the numbers by which it knows them. `stat` never shows any
//! but the file's id, which nearly always is the kernel's number too.
//!
//! The kernel holds a directory in one place only. Shown it in another parent, it has to move it, and
//! fails the call with `ESTALE` if it cannot get the locks for that at once. So there it gets another
//! number, an *alias*, until `moved` has had the first one follow.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use fuser::INodeNo;
use shoal_bypass::message::ALIAS;
use shoal_client::Kept;
use shoal_proto::{
    Access, AclKind, Attr, Caller, Entry, FileId, HashMap, HashSet, Kind, Name, ShardId, Timestamp,
};

use crate::walks::Found;

/// A name in one of the kernel's directories.
pub type Place = (INodeNo, Name);

pub type Xattrs = BTreeMap<Bytes, Bytes>;

pub struct Inodes {
    held: HashMap<FileId, Held>,
    aliases: HashMap<INodeNo, FileId>,
    /// The directory that the kernel was last shown in each place. Invariant: that is its [`Number::place`].
    places: HashMap<Place, INodeNo>,
    /// What [`Self::is_reachable`] has found, as it is asked of each level of a tree. Invariant: it has
    /// the parent of each that is not displaced, and none has gained or lost a place since.
    verdicts: HashMap<INodeNo, bool>,
    aliases_made: u64,
    hasher: RandomState,
}

#[derive(Default)]
struct Held {
    /// Never empty.
    numbers: Vec<Number>,
    /// What we last told of it. Its shard forgets that some time after its removal.
    last: Option<Box<Attr>>,
    /// Set once `last` is a removed directory's own end. Only this node changes either from then on.
    xattrs: Option<Xattrs>,
    /// The hash of a file's place, unless the kernel may have it in several.
    only_place: Option<u64>,
    kept: Option<Kept>,
    /// The sum of the periods that have begun since its last lookup.
    age: Duration,
    /// We have told of a mode that is not all there is to check.
    has_had_list: bool,
    removal: Option<Removal>,
}

/// The kernel's latest removal of one of a file's several names. The inode's lock allows one at a time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Removal {
    pub thread: u32,
    /// How many the file had before.
    pub links: u32,
}

/// What no lookup has found for `time` at least.
pub struct Idle {
    pub inode: INodeNo,
    pub time: Duration,
    pub is_kept: bool,
    pub is_directory: bool,
}

struct Number {
    inode: INodeNo,
    /// How many replies have named it. The kernel gives them back when it forgets the inode.
    replies: u64,
    /// For a directory: where `..` and `getcwd` take it to be, even if another has its name by now.
    place: Option<Place>,
    role: Role,
    /// The kernel may be moving it to another parent, so only the lookup that does so finds it.
    is_in_transit: bool,
    /// Its owner or mode has changed, and the kernel has not been seen to have the new ones.
    is_outdated: bool,
}

impl Number {
    fn new(inode: INodeNo, replies: u64) -> Self {
        Self {
            inode,
            replies,
            place: None,
            role: Role::Shown,
            is_in_transit: false,
            is_outdated: false,
        }
    }
}

impl Held {
    fn is_file(&self) -> bool {
        self.last.as_ref().is_some_and(|it| it.kind == Kind::File)
    }

    fn compare(&mut self, access: &Access) {
        self.has_had_list |= access.acl(AclKind::Access).is_some();
        if self.last.as_ref().is_some_and(|last| guard(&last.access) != guard(access)) {
            self.numbers.iter_mut().for_each(|number| number.is_outdated = true);
        }
    }
}

/// The owner, the group and the mode.
pub type Guard = (u32, u32, u16);

fn guard(access: &Access) -> Guard {
    (access.uid, access.gid, access.mode)
}

impl Default for Inodes {
    fn default() -> Self {
        let root = Held { numbers: vec![Number::new(INodeNo::ROOT, u64::MAX)], ..Held::default() };
        let (aliases, places, aliases_made, hasher) = Default::default();
        Self {
            held: HashMap::from_iter([(FileId::ROOT, root)]),
            aliases,
            places,
            verdicts: HashMap::default(),
            aliases_made,
            hasher,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    /// No lookup finds it again.
    Retired,
    Shown,
    /// A directory that has been opened, or been made somebody's working directory.
    Entered,
}

/// The file that a number stands for, unless it is an alias.
pub fn plain(inode: INodeNo) -> Option<FileId> {
    (inode.0 & ALIAS == 0).then_some(FileId(inode.0))
}

impl Inodes {
    pub fn file(&self, inode: INodeNo) -> FileId {
        self.aliases.get(&inode).copied().unwrap_or(FileId(inode.0))
    }

    pub fn is_directory(&self, inode: INodeNo) -> bool {
        inode == INodeNo::ROOT || self.place(inode).is_some()
    }

    /// Where the kernel has a directory, unless it has forgotten that.
    pub fn whereabouts(&self, inode: INodeNo) -> Option<(FileId, Name)> {
        let (parent, name) = self.place(inode)?;
        Some((plain(*parent).or_else(|| self.aliases.get(parent).copied())?, name.clone()))
    }

    pub fn parent(&self, inode: INodeNo) -> Option<INodeNo> {
        Some(self.place(inode)?.0)
    }

    /// The one that has been entered comes last.
    pub fn numbers_of(&self, file: FileId) -> Vec<INodeNo> {
        let mut numbers = Vec::from_iter(self.numbers(file));
        numbers.sort_by_key(|it| it.role);
        numbers.into_iter().map(|it| it.inode).collect()
    }

    /// Whether the kernel has been shown something else under a directory's name.
    fn is_displaced(&self, inode: INodeNo) -> bool {
        self.place(inode).is_some_and(|place| self.places.get(place) != Some(&inode))
    }

    /// Whether neither it nor any directory above it is displaced. Old places can form a cycle.
    pub fn is_reachable(&mut self, inode: INodeNo) -> bool {
        let (mut way, mut next) = (HashSet::default(), Some(inode));
        let verdict = loop {
            let Some(inode) = next.filter(|it| way.insert(*it)) else { break true };
            match self.verdicts.get(&inode) {
                Some(&verdict) => break verdict,
                None if self.is_displaced(inode) => break false,
                None => next = self.parent(inode),
            }
        };
        self.verdicts.extend(way.into_iter().map(|inode| (inode, verdict)));
        verdict
    }

    /// `inode` gains or loses a place, which bears on all below it.
    fn unsettle(&mut self, inode: INodeNo) {
        if self.verdicts.contains_key(&inode) {
            self.verdicts = HashMap::default();
        }
    }

    /// The place of a directory that the kernel is to lose, unless it has been shown another there since.
    pub fn evict(&mut self, inode: INodeNo) -> Option<Place> {
        let place = self.place(inode).filter(|_| !self.is_displaced(inode))?.clone();
        self.vacate(&place).and(Some(place))
    }

    fn place(&self, inode: INodeNo) -> Option<&Place> {
        self.numbers(self.file(inode)).find(|it| it.inode == inode)?.place.as_ref()
    }

    /// The names that the kernel has for a directory.
    pub fn names(&self, dir: FileId) -> Vec<Name> {
        self.numbers(dir).filter_map(|it| Some(it.place.as_ref()?.1.clone())).collect()
    }

    /// Where the kernel may have `name` in `dir`, but for where it has a directory that `is_right`.
    pub fn places_unless(
        &self,
        dir: FileId,
        name: &Name,
        is_right: impl Fn(INodeNo, FileId) -> bool,
    ) -> Vec<Place> {
        let places = self.numbers(dir).map(|it| (it.inode, name.clone()));
        places
            .filter(|it| self.places.get(it).is_none_or(|&it| !is_right(it, self.file(it))))
            .collect()
    }

    /// The directories that the kernel has for `name` in `dir`.
    pub fn directories_at(&self, dir: FileId, name: &Name) -> Vec<FileId> {
        let shown = self.numbers(dir).filter_map(|it| self.places.get(&(it.inode, name.clone())));
        shown.map(|&inode| self.file(inode)).collect()
    }

    /// The number for a reply that shows `entry` in `place`.
    pub fn show(&mut self, entry: Entry, place: Place) -> INodeNo {
        let own = INodeNo(entry.file.0);
        if entry.kind != Kind::Directory {
            return self.show_as(own, entry, place);
        }
        // Within its parent the kernel moves a directory without any lock.
        let beside = self.numbers(entry.file).filter(|it| {
            it.role != Role::Retired
                && !it.is_in_transit
                && it.place.as_ref().is_some_and(|it| it.0 == place.0)
        });
        let best = beside.max_by_key(|it| (self.places.get(&place) == Some(&it.inode), it.role));
        let inode = match best {
            Some(number) => number.inode,
            None if self.held.contains_key(&entry.file) => self.unused(entry.file),
            None => own,
        };
        self.show_as(inode, entry, place)
    }

    /// A number for one reply, which the kernel will take for a file that it has never seen.
    pub fn alias(&mut self, entry: Entry, place: Place) -> INodeNo {
        let inode = self.unused(entry.file);
        self.show_as(inode, entry, place);
        self.retire(inode);
        inode
    }

    /// The same for a file, but `earlier` will do if that is an alias of it which the kernel still has.
    pub fn alias_again(&mut self, earlier: Option<INodeNo>, entry: Entry, place: Place) -> INodeNo {
        let is_held = |inode: &INodeNo| self.numbers(entry.file).any(|it| it.inode == *inode);
        match earlier.filter(is_held).filter(|it| plain(*it).is_none()) {
            Some(inode) if entry.kind != Kind::Directory => self.show_as(inode, entry, place),
            _ => self.alias(entry, place),
        }
    }

    /// No lookup finds `inode` until it is offered or settled.
    pub fn withhold(&mut self, inode: INodeNo) {
        self.number(inode).into_iter().for_each(|number| number.is_in_transit = true);
    }

    /// Counts a reply that has the kernel try to move the directory `inode` to `place`. False if the
    /// kernel has forgotten it.
    pub fn offer(&mut self, inode: INodeNo, place: &Place) -> bool {
        self.vacate(place);
        let Some(number) = self.number(inode) else { return false };
        number.replies += 1;
        number.is_in_transit = number.place.as_ref().is_none_or(|it| it.0 != place.0);
        if !number.is_in_transit {
            self.put(inode, place.clone());
        }
        true
    }

    /// The kernel is done with an [`Self::offer`], and has taken it if there is a `place`.
    pub fn settle(&mut self, inode: INodeNo, place: Option<Place>) {
        let was_in_transit = self.number(inode).is_some_and(|it| mem::take(&mut it.is_in_transit));
        if let Some(place) = place.filter(|_| was_in_transit) {
            self.put(inode, place);
        }
    }

    /// The kernel has the directory `inode` in `place` now, and nothing else.
    fn put(&mut self, inode: INodeNo, place: Place) {
        if self.places.get(&place) == Some(&inode) {
            return;
        }
        let Some(number) = self.number(inode) else { return };
        let before = number.place.replace(place.clone());
        self.leave(inode, before);
        self.vacate(&place);
        self.places.insert(place, inode);
    }

    /// Another number of the same directory, which has been entered. If there is none, `inode` is noted.
    pub fn enter(&mut self, inode: INodeNo) -> Option<INodeNo> {
        self.place(inode)?;
        let entered = self.numbers(self.file(inode)).find(|it| it.role == Role::Entered);
        let entered = entered.map(|it| it.inode);
        if let (None, Some(number @ Number { role: Role::Shown, .. })) =
            (entered, self.number(inode))
        {
            number.role = Role::Entered;
        }
        entered.filter(|it| *it != inode)
    }

    /// Follows a rename of the kernel's own. Each place comes with what the call has found there.
    pub fn renamed(
        &mut self,
        (from, source): (Place, Option<Found>),
        (to, target): (Place, Option<Found>),
        is_exchange: bool,
    ) {
        let [old, new] = [&from, &to].map(|place| self.hasher.hash_one(place));
        if let Some(held) = source.and_then(|it| self.held.get_mut(&it.entry.file)) {
            held.only_place = (held.only_place == Some(old)).then_some(new);
        }
        let moved = self.take_directory(&from, source);
        if !is_exchange {
            self.removed(&to, target);
        } else if let Some(other) = self.take_directory(&to, target) {
            self.put(other, from);
        }
        moved.inspect(|&moved| self.put(moved, to));
    }

    /// The kernel takes the directory in `place` for removed, for good. Should that be the wrong one
    /// after all, it needs a new number.
    pub fn removed(&mut self, place: &Place, found: Option<Found>) {
        self.take_directory(place, found).inspect(|&inode| self.retire(inode));
    }

    /// A kernel that may keep names need not have looked this one up.
    fn take_directory(&mut self, place: &Place, found: Option<Found>) -> Option<INodeNo> {
        let last_shown = self.vacate(place);
        found.map_or(last_shown, |it| (it.entry.kind == Kind::Directory).then_some(it.inode))
    }

    /// The kernel is about to lose `place`. If that is all that it has cached of `file`, it forgets the
    /// file at once unless a program holds it. So only then is the file kept, until it is forgotten.
    pub fn keep(&mut self, file: FileId, place: &Place, keep: impl FnOnce(&Attr) -> Kept) {
        let place = Some(self.hasher.hash_one(place));
        let is_last = |attr: &Attr| attr.kind == Kind::File && attr.links == 1;
        if let Some(held) = self.held.get_mut(&file)
            && held.only_place == place
            && let Some(last) = held.last.as_deref().filter(|attr| is_last(attr))
        {
            held.kept = Some(keep(last));
        }
    }

    /// A file's last name needs no note, as the kernel is right to count that down to none.
    pub fn begin_removal(&mut self, file: FileId, thread: u32) {
        let Some(held) = self.held.get_mut(&file) else { return };
        let last = held.last.as_ref().filter(|it| it.kind != Kind::Directory && it.links > 1);
        held.removal = last.map(|it| Removal { thread, links: it.links });
    }

    pub fn removal(&self, file: FileId) -> Option<Removal> {
        self.held.get(&file)?.removal
    }

    pub fn end_removal(&mut self, file: FileId, ended: Removal) {
        self.held.get_mut(&file).and_then(|held| held.removal.take_if(|it| *it == ended));
    }

    pub fn keep_until_forgotten(&mut self, file: FileId, keep: impl FnOnce() -> Kept) {
        if let Some(held) = self.held.get_mut(&file) {
            held.kept.get_or_insert_with(keep);
        }
    }

    /// The regular ones.
    pub fn files_of(&self, shard: ShardId) -> Vec<FileId> {
        let files = self.held.iter().filter(|(file, it)| file.shard() == shard && it.is_file());
        files.map(|(file, _)| *file).collect()
    }

    /// To be called once in each `period`. It leaves out the root, and directories whose remains we have.
    pub fn age(&mut self, period: Duration) -> Vec<Idle> {
        let age = |(file, held): (&FileId, &mut Held)| {
            let is_directory = held.last.as_ref()?.kind == Kind::Directory;
            let time = held.age;
            held.age += period;
            let idle =
                Idle { inode: INodeNo(file.0), time, is_kept: held.kept.is_some(), is_directory };
            (*file != FileId::ROOT && held.xattrs.is_none()).then_some(idle)
        };
        self.held.iter_mut().filter_map(age).collect()
    }

    pub fn last(&self, file: FileId) -> Option<Attr> {
        self.held.get(&file)?.last.as_deref().cloned()
    }

    pub fn remember(&mut self, attr: &Attr) {
        if let Some(held) = self.held.get_mut(&attr.file).filter(|it| it.xattrs.is_none()) {
            held.compare(&attr.access);
            held.last = Some(attr.clone().into());
        }
    }

    /// The owner of a directory whose remains we lack.
    pub fn lacks_remains(&self, dir: FileId) -> Option<Caller> {
        let last = self.held.get(&dir).filter(|it| it.xattrs.is_none())?.last.as_ref()?;
        (last.kind == Kind::Directory).then(|| Caller::new(last.access.uid, last.access.gid))
    }

    pub fn remember_remains(&mut self, attr: &Attr, xattrs: Xattrs) {
        self.remember(attr);
        self.held.get_mut(&attr.file).map(|held| held.xattrs.get_or_insert(xattrs));
    }

    /// For an inode that its shard no longer has.
    pub fn with_last<T>(
        &mut self,
        file: FileId,
        act: impl FnOnce(&mut Attr, &mut Xattrs) -> T,
    ) -> Option<T> {
        let held = self.held.get_mut(&file)?;
        let mut last = held.last.clone()?;
        let result = act(&mut last, held.xattrs.as_mut().unwrap_or(&mut Xattrs::new()));
        held.compare(&last.access);
        held.last = Some(last);
        Some(result)
    }

    /// For a directory, of which no more than this is asked on the way through.
    pub fn remember_access(&mut self, dir: FileId, access: &Access) {
        let Some(held) = self.held.get_mut(&dir).filter(|it| it.xattrs.is_none()) else { return };
        let entry = Entry { file: dir, kind: Kind::Directory };
        let bare = || Attr::new(entry, access.clone(), dir, Timestamp::default()).into();
        held.compare(access);
        held.last.get_or_insert_with(bare).access.clone_from(access);
    }

    pub fn has_had_list(&self, file: FileId) -> bool {
        self.held.get(&file).is_some_and(|it| it.has_had_list)
    }

    pub fn is_outdated(&self, inode: INodeNo) -> bool {
        self.numbers(self.file(inode)).any(|it| it.inode == inode && it.is_outdated)
    }

    /// The kernel has been seen to hold this, or is taken to be up to date if there is no way to look.
    /// False if it is not.
    pub fn observe(&mut self, inode: INodeNo, seen: Option<Guard>) -> bool {
        let last = self.last(self.file(inode)).map(|last| guard(&last.access));
        let is_current = seen.is_none() || seen == last;
        self.number(inode).into_iter().for_each(|number| number.is_outdated &= !is_current);
        !self.is_outdated(inode)
    }

    pub fn forget(&mut self, inode: INodeNo, replies: u64) {
        let Some(number) = self.number(inode) else { return };
        number.replies = number.replies.saturating_sub(replies);
        if number.replies > 0 {
            return;
        }
        let (place, file) = (number.place.take(), self.file(inode));
        self.leave(inode, place);
        self.aliases.remove(&inode);
        let numbers = &mut self.held.get_mut(&file).expect("it has a number").numbers;
        numbers.retain(|it| it.inode != inode);
        if numbers.is_empty() {
            self.held.remove(&file);
        }
    }

    fn show_as(&mut self, inode: INodeNo, entry: Entry, place: Place) -> INodeNo {
        let only_place = Some(self.hasher.hash_one(&place));
        let new = || Held { only_place, numbers: Vec::with_capacity(1), ..Held::default() };
        let held = self.held.entry(entry.file).or_insert_with(new);
        held.age = Duration::ZERO;
        held.only_place = only_place.filter(|_| held.only_place == only_place);
        match held.numbers.iter_mut().find(|it| it.inode == inode) {
            Some(number) => number.replies += 1,
            None => held.numbers.push(Number::new(inode, 1)),
        }
        match entry.kind {
            Kind::Directory => self.put(inode, place),
            // Or a rename of this file would be taken to move a directory that once had its name.
            _ => drop(self.vacate(&place)),
        }
        inode
    }

    fn numbers(&self, file: FileId) -> impl Iterator<Item = &Number> {
        self.held.get(&file).into_iter().flat_map(|held| &held.numbers)
    }

    fn number(&mut self, inode: INodeNo) -> Option<&mut Number> {
        let file = self.file(inode);
        self.held.get_mut(&file)?.numbers.iter_mut().find(|it| it.inode == inode)
    }

    fn retire(&mut self, inode: INodeNo) {
        self.number(inode).into_iter().for_each(|number| number.role = Role::Retired);
    }

    fn unused(&mut self, file: FileId) -> INodeNo {
        self.aliases_made += 1;
        let inode = INodeNo(ALIAS | self.aliases_made);
        self.aliases.insert(inode, file);
        inode
    }

    fn leave(&mut self, inode: INodeNo, place: Option<Place>) {
        self.unsettle(inode);
        if let Some(place) = place.filter(|place| self.places.get(place) == Some(&inode)) {
            self.places.remove(&place);
        }
    }

    fn vacate(&mut self, place: &Place) -> Option<INodeNo> {
        self.places.remove(place).inspect(|&inode| self.unsettle(inode))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIR: Entry = Entry { file: FileId(7), kind: Kind::Directory };

    fn place(parent: u64, name: &str) -> Place {
        (INodeNo(parent), Name::new(name).unwrap())
    }

    #[test]
    fn a_directory_keeps_its_number_unless_another_client_gives_it_another_parent() {
        let mut inodes = Inodes::default();
        let first = inodes.show(DIR, place(1, "a"));
        inodes.renamed((place(1, "a"), None), (place(2, "b"), None), false);
        assert_eq!(inodes.show(DIR, place(2, "b")), first);
        assert_eq!(inodes.show(DIR, place(2, "c")), first);

        let second = inodes.show(DIR, place(3, "c"));
        assert_ne!(second, first);
        assert_eq!((inodes.file(first), inodes.file(second)), (DIR.file, DIR.file));
        assert_eq!((inodes.enter(first), inodes.enter(second)), (None, Some(first)));

        inodes.forget(first, 3);
        inodes.forget(second, 1);
        assert!(inodes.held.len() == 1 && inodes.places.is_empty() && inodes.aliases.is_empty());
    }

    fn show_directory(inodes: &mut Inodes, file: u64, place: Place) -> INodeNo {
        inodes.show(Entry { file: FileId(file), ..DIR }, place)
    }

    #[test]
    fn a_directory_is_reachable_while_all_above_it_have_their_names() {
        let (mut inodes, mut random) = (Inodes::default(), fastrand::Rng::with_seed(1));
        for _ in 0..20_000 {
            let mut any = || place(random.u64(1..8), random.choice(["a", "b"]).unwrap());
            let (one, other, inode) = (any(), any(), INodeNo(random.u64(2..8)));
            match random.u8(..8) {
                0 => inodes.renamed((one, None), (other, None), random.bool()),
                1 => inodes.forget(inode, u64::MAX),
                2 => drop(inodes.evict(inode)),
                _ => drop(inodes.show_as(inode, Entry { file: FileId(inode.0), ..DIR }, one)),
            }
            let asked = INodeNo(random.u64(1..8));
            let mut way = std::iter::successors(Some(asked), |it| inodes.parent(*it)).take(8);
            let expected = way.all(|it| !inodes.is_displaced(it));
            assert_eq!(inodes.is_reachable(asked), expected);
        }
    }

    /// Each level above a working directory asks, under the lock that all requests take. A walk to the
    /// root for each would be five billion steps.
    #[test]
    fn the_levels_of_a_deep_tree_share_one_walk_to_the_root() {
        let (mut inodes, start) = (Inodes::default(), std::time::Instant::now());
        for level in 2..100_000 {
            let inode = show_directory(&mut inodes, level, place(level - 1, "d"));
            show_directory(&mut inodes, 2, place(1, "d"));
            assert!(inodes.is_reachable(inode) && start.elapsed() < Duration::from_secs(60));
        }
    }
}
