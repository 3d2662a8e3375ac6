//! What one open was allowed, and in whose name its changes are committed.
//!
//! That name decides what a commit leaves of the file's setuid and setgid bits. A handle may have been passed on,
//! so the author of a change need not be its opener.

use std::borrow::Cow;

use shoal_proto::meta::Query;
use shoal_proto::{Caller, Capability, Rights, SessionId};

#[derive(Clone)]
pub struct Permit {
    /// The session in which `capability` holds.
    pub session: SessionId,
    pub capability: Capability,
    pub caller: Caller,
    /// What a commit in the name of `caller` does to the setuid and setgid bits.
    pub clearing: Clearing,
}

/// Who makes a change through a handle.
#[derive(Clone, Default)]
pub enum Author {
    #[default]
    Opener,
    /// One who may leave both bits.
    Root,
    /// Anybody else, in a file whose bits do not depend on that one's groups.
    User,
    /// A user who is in the file's group.
    Member(Caller),
    Outsider(Caller),
}

/// How much a change clears. A commit goes by that one of its changes which clears most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Clearing {
    Nothing,
    AsMember,
    AsOpener,
    Both,
}

impl Permit {
    pub fn new(session: SessionId, caller: Caller, capability: Capability) -> Self {
        let clearing = if caller.is_root() { Clearing::Nothing } else { Clearing::AsOpener };
        Self { session, caller, clearing, capability }
    }

    /// What opens the file again with these rights, in any session of the client's.
    pub fn reopening(&self) -> Query {
        Query::Reopen { capability: self.capability, of: self.session }
    }

    pub fn may_write(&self) -> bool {
        self.capability.rights.contains(Rights::WRITE)
    }

    pub fn lent_to(&self, author: &Author) -> Cow<'_, Self> {
        let opener = &self.caller;
        let (caller, clearing) = match (author, opener.is_root()) {
            (Author::Opener, _) | (Author::Root, true) | (Author::User, false) => {
                return Cow::Borrowed(self);
            }
            (Author::Root, false) => (Caller { uid: 0, ..opener.clone() }, Clearing::Nothing),
            (Author::User, true) => (opener.clone().squashed(), Clearing::AsOpener),
            (Author::Member(caller), _) => (caller.clone(), Clearing::AsMember),
            (Author::Outsider(caller), _) => (caller.clone(), Clearing::Both),
        };
        Cow::Owned(Self { caller, clearing, ..*self })
    }
}
