//! What replies say, cut into the pieces that locks cover.

use bytes::Bytes;
use shoal_proto::data::{Extent, Source};
use shoal_proto::lock::LockKey;
use shoal_proto::meta::{Answer, Change, Intent, Node, Opened, Query};
use shoal_proto::timeouts::WRITE_OPEN_LIFETIME;
use shoal_proto::{Access, Attr, Entry, FileId, Kind, Name, NameKey, Rights, Time, Timestamp};
use smallvec::SmallVec;

/// About what a name or a bare inode costs to keep.
const BYTES_PER_WEIGHT: usize = 256;
const ACL_ENTRY_BYTES: usize = 16;

pub enum Fact {
    Name(Name, Option<Entry>),
    Access(Access),
    /// In order.
    Subdirs(Box<[(Name, FileId)]>),
    Inode(Box<Inode>),
    Watch,
}

/// As much of an inode as replies have told under one lock.
pub struct Inode {
    /// Invariant: it is never `opened` to write.
    node: Node,
    /// An open to write, and until when it may serve others.
    writable: Option<Box<(Opened, Time)>>,
}

impl Inode {
    /// What the shard would answer to a caller who has the rights that `intent` asks for.
    pub fn answer(&self, intent: Intent) -> Option<Node> {
        let Node { attr, target, opened, .. } = &self.node;
        let opened = match intent {
            Intent::Stat => None,
            // A listing tells a symlink's attributes and not its target.
            _ if attr.kind == Kind::Symlink && target.is_empty() => return None,
            Intent::Open(rights) if attr.kind == Kind::File => {
                Some(opened.clone().filter(|opened| opened.capability.rights.contains(rights))?)
            }
            _ => None,
        };
        Some(Node { opened, ..Node::new(attr.clone(), target.clone()) })
    }

    /// What the shard would answer to an open to write. What a quota has left is told to one open only.
    pub fn open_to_write(&mut self, now: Time, rights: Rights) -> Option<Node> {
        let (opened, until) = self.writable.as_deref()?.clone();
        (now < until && opened.capability.rights == rights).then_some(())?;
        self.writable.take_if(|_| opened.room.is_some());
        Some(Node { opened: Some(opened), ..Node::new(self.node.attr.clone(), Bytes::new()) })
    }

    /// The file is opened to read, with an `Opened` that owed the access time.
    pub fn note_access(&mut self, now: Timestamp) {
        self.node.opened.iter_mut().for_each(|it| it.owes_atime = false);
        self.node.attr.set_accessed(now);
    }

    fn extra_bytes(&self) -> usize {
        let opens = self.node.opened.iter().chain(self.writable.iter().map(|it| &it.0));
        let head = opens.flat_map(|opened| &opened.head);
        let extents = head.flat_map(|head| &head.extents).map(|extent| match &extent.source {
            Source::Inline(bytes) => size_of::<Extent>() + bytes.len(),
            Source::Object { .. } => size_of::<Extent>(),
        });
        let acls = self.node.attr.access.acls.names() * ACL_ENTRY_BYTES;
        extents.sum::<usize>() + self.node.target.len() + acls
    }
}

impl Fact {
    pub fn weight(&self) -> usize {
        match self {
            Self::Inode(inode) => 1 + inode.extra_bytes() / BYTES_PER_WEIGHT,
            Self::Subdirs(subdirs) => 1 + subdirs.len() / 4,
            Self::Access(access) => 1 + access.acls.names() * ACL_ENTRY_BYTES / BYTES_PER_WEIGHT,
            Self::Name(..) | Self::Watch => 1,
        }
    }

    /// Adds what `other` knows of the same state.
    pub fn complete_with(&mut self, other: Self) {
        if let (Self::Inode(inode), Self::Inode(other)) = (self, other) {
            inode.node.opened = inode.node.opened.take().or(other.node.opened);
            inode.writable = inode.writable.take().or(other.writable);
            if inode.node.target.is_empty() {
                inode.node.target = other.node.target;
            }
        }
    }

    /// It was asked for when `sent`.
    fn of_node(node: &Node, sent: Time) -> (LockKey, Self) {
        let mut node = node.clone();
        // No recall tells when the writers have gone.
        node.opened.take_if(|it| it.has_writers);
        let writable = node.opened.take_if(|it| it.capability.rights.contains(Rights::WRITE));
        let writable = writable
            .filter(|it| it.is_reusable)
            .map(|it| Box::new((it, sent + WRITE_OPEN_LIFETIME)));
        (LockKey::Inode(node.attr.file), Self::Inode(Box::new(Inode { node, writable })))
    }

    fn of_access(attr: &Attr) -> (LockKey, Self) {
        (LockKey::Access(attr.file), Self::Access(attr.access.clone()))
    }

    fn of_attr(attr: &Attr) -> (LockKey, Self) {
        Self::of_node(&Node::new(attr.clone(), Bytes::new()), Time::default())
    }
}

/// The part of a request that its reply does not repeat.
pub enum Topic {
    Name(FileId, Name),
    Absent(FileId, Vec<Name>),
    Listing(FileId),
    Watch(FileId),
    Other,
}

impl Topic {
    pub fn of_query(query: &Query) -> Self {
        match query {
            Query::Lookup { dir, name, .. } => Self::Name(*dir, name.clone()),
            Query::Absent { dir, names } => Self::Absent(*dir, names.clone()),
            Query::List { dir, .. }
            | Query::Page { dir, .. }
            | Query::Names { dir, .. }
            | Query::Glance { dir, .. } => Self::Listing(*dir),
            Query::Watch(file) => Self::Watch(*file),
            _ => Self::Other,
        }
    }

    pub fn of_change(change: &Change) -> Self {
        change.name().map_or(Self::Other, |(dir, name)| Self::Name(dir, name.clone()))
    }

    pub(super) fn facts(
        &self,
        key: NameKey,
        answer: &Answer,
        sent: Time,
    ) -> SmallVec<[(LockKey, Fact); 3]> {
        let of_name = |dir: FileId, name: &Name, entry| {
            (LockKey::Name(dir, key.hash(name)), Fact::Name(name.clone(), entry))
        };
        let mut facts = SmallVec::new();
        match (self, answer) {
            (Self::Name(dir, name), Answer::Found(found) | Answer::Exists(found)) => {
                facts.push((LockKey::Access(*dir), Fact::Access(found.dir.access.clone())));
                facts.push(of_name(*dir, name, found.entry));
                if let Some(node @ Node { attr, .. }) = &found.node {
                    facts.extend((attr.kind == Kind::Directory).then(|| Fact::of_access(attr)));
                    facts.push(Fact::of_node(node, sent));
                }
                if !found.siblings.is_empty() {
                    facts.push((LockKey::Subdirs(*dir), Fact::Subdirs(found.siblings[..].into())));
                }
            }
            (Self::Absent(dir, names), Answer::Found(found)) => {
                facts.push((LockKey::Access(*dir), Fact::Access(found.dir.access.clone())));
                facts.extend(names.iter().map(|name| of_name(*dir, name, None)));
            }
            (Self::Listing(dir), Answer::Page(page)) => {
                facts.push((LockKey::Access(*dir), Fact::Access(page.dir.access.clone())));
                for listed in &page.names {
                    facts.push(of_name(*dir, &listed.name, Some(listed.entry)));
                    facts.extend(listed.attr.as_ref().map(Fact::of_attr));
                }
            }
            (Self::Watch(file), _) => facts.push((LockKey::Watch(*file), Fact::Watch)),
            (_, Answer::Node(node)) => {
                facts.push(Fact::of_access(&node.attr));
                facts.push(Fact::of_node(node, sent));
            }
            (_, Answer::Emptied { attr, .. }) => facts.push(Fact::of_attr(attr)),
            (_, Answer::Attrs(attrs)) => {
                facts.extend(attrs.iter().map(Fact::of_attr));
            }
            (_, Answer::Committed(committed) | Answer::CommittedUnderQuota(committed, _)) => {
                facts.push(Fact::of_attr(&committed.attr))
            }
            _ => {}
        }
        facts
    }
}
