//! The questions that a plan asks of a shard. Each is as narrow as it can be, so that unrelated
//! changes do not outdate the answer: a create leaves its directory's [`Summary`] as it was.

use serde::{Deserialize, Serialize};
use shoal_proto::data::Layout;
use shoal_proto::meta::DirView;
use shoal_proto::undelete::Orphan;
use shoal_proto::{Access, Attr, Entry, Errno, FileId, Kind, Name, Stripes, Timestamp};

use crate::View;
use crate::plan::MAX_NAMES_TO_SPLIT;

/// As on ext4.
pub(crate) const MAX_LINKS: u32 = 65_000;

/// A question about what one shard stores.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Probe {
    Node(FileId),
    Name(FileId, Name),
    /// Whether this shard's stripe of a directory has no names.
    Empty(FileId),
    Parent(FileId),
    /// What kind of inode a new link would name, or why it can have none.
    Linkable(FileId),
    /// From level 4 on. All names of this shard's stripe of a directory, which has so many stripes.
    Stripe(FileId, u16),
    /// From level 4 on. An inode's change time.
    Changed(FileId),
    /// From level 5 on. As `Name`, with the version that its stripe has at that instant.
    Binding(FileId, Name),
}

/// The answer to the [`Probe`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    Node(Option<Summary>),
    Name(Option<Entry>),
    Empty(bool),
    Parent(Option<FileId>),
    Linkable(Result<Kind, Errno>),
    /// With the stripe's version. `None` if it is gone, or has too many names to move.
    Stripe(Option<(u64, Vec<(Name, Entry)>)>),
    Changed(Option<Timestamp>),
    Binding(Option<Entry>, u64),
}

/// All that the rules need to know of an inode.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Summary {
    pub kind: Kind,
    pub access: Access,
    pub stripes: Stripes,
    pub layout: Layout,
    pub is_unlinked: bool,
    #[serde(skip)]
    pub is_immutable: bool,
}

shoal_proto::optional_fields!(Summary { is_immutable });

impl From<&Attr> for Summary {
    fn from(attr: &Attr) -> Self {
        Self {
            kind: attr.kind,
            access: attr.access.clone(),
            stripes: attr.stripes,
            layout: attr.layout,
            is_unlinked: attr.links == 0,
            is_immutable: attr.is_immutable,
        }
    }
}

impl From<Summary> for DirView {
    fn from(dir: Summary) -> Self {
        Self { access: dir.access, stripes: dir.stripes, is_crowded: false }
    }
}

impl Probe {
    pub fn read(&self, view: View<'_>) -> Fact {
        match self {
            Self::Node(file) => Fact::Node(view.attr(*file).as_ref().map(Summary::from)),
            Self::Name(dir, name) => Fact::Name(view.entry(*dir, name)),
            Self::Binding(dir, name) => {
                Fact::Binding(view.entry(*dir, name), view.deletion_rank(*dir))
            }
            Self::Empty(dir) => Fact::Empty(view.attr(*dir).is_none_or(|attr| attr.size == 0)),
            Self::Changed(file) => Fact::Changed(view.attr(*file).map(|attr| attr.changed)),
            Self::Parent(dir) => Fact::Parent(view.attr(*dir).and_then(|attr| attr.parent)),
            Self::Stripe(dir, _) => Fact::Stripe(
                (view.attr(*dir).filter(|attr| attr.size <= MAX_NAMES_TO_SPLIT))
                    .map(|attr| (attr.version, view.names(*dir, None, usize::MAX))),
            ),
            Self::Linkable(file) => Fact::Linkable(match view.attr(*file) {
                None => Err(Errno::Stale),
                Some(Attr { kind: Kind::Directory, .. } | Attr { is_immutable: true, .. }) => {
                    Err(Errno::NotPermitted)
                }
                Some(Attr { orphan: Orphan::Unnamed, kind, .. }) => Ok(kind),
                Some(Attr { links: 0, .. }) => Err(Errno::NotFound),
                Some(Attr { links: MAX_LINKS.., .. }) => Err(Errno::TooManyLinks),
                Some(Attr { kind, .. }) => Ok(kind),
            }),
        }
    }

    /// The answer, if it is nearly always the same.
    pub(crate) fn guess(&self) -> Option<Fact> {
        matches!(self, Self::Linkable(_)).then_some(Fact::Linkable(Ok(Kind::File)))
    }
}
