//! In whose name a file's changes are committed, which decides what they leave of its setuid and setgid bits.
//!
//! A handle may have been passed on, so that need not be its opener.

use std::borrow::Cow;

use shoal_proto::Caller;

use super::permit::Permit;

/// Who makes a change through a handle.
pub enum Author {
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

tokio::task_local! {
    static AUTHOR: Author;
}

/// Has the changes of `work` be those of `author`, whoever has opened their file.
pub fn for_author<F: Future>(author: Author, work: F) -> impl Future<Output = F::Output> {
    AUTHOR.scope(author, work)
}

impl Permit {
    /// The one for a change that this task makes.
    pub(super) fn of_author(&self) -> Cow<'_, Self> {
        AUTHOR.try_with(|author| self.lend(author)).unwrap_or(Cow::Borrowed(self))
    }

    /// The one for a mapping's stores, which leave both bits as on ext4. Only root's commits can do that.
    pub(super) fn of_stores(&self) -> Cow<'_, Self> {
        match self.session_state.session.is_root_squashed() {
            true => Cow::Borrowed(self),
            false => self.lend(&Author::Root),
        }
    }

    fn lend(&self, author: &Author) -> Cow<'_, Self> {
        let opener = &self.caller;
        let (caller, clearing) = match (author, opener.is_root()) {
            (Author::Root, true) | (Author::User, false) => return Cow::Borrowed(self),
            (Author::Root, false) => (Caller { uid: 0, ..opener.clone() }, Clearing::Nothing),
            (Author::User, true) => (opener.clone().squashed(), Clearing::AsOpener),
            (Author::Member(caller), _) => (caller.clone(), Clearing::AsMember),
            (Author::Outsider(caller), _) => (caller.clone(), Clearing::Both),
        };
        Cow::Owned(Self { caller, clearing, ..self.clone() })
    }
}
