//! Who may write a file, so that a new leader knows whom to ask.
//!
//! Invariant: a session that holds a write lock on a file is registered as its writer. The converse
//! need not hold: one that has closed the file deregisters when it gets round to it, or is asked.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use shoal_proto::lock::{FencingToken, Generation};
use shoal_proto::{FileId, SessionId};
use shoal_state_machine::Store;

use crate::tables::{WRITERS, number};
use crate::{Inode, View};

/// One spell of one session as a file's writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub file: FileId,
    pub session: SessionId,
    pub generation: Generation,
}

/// What an inode says of its writers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Writers {
    /// Nearly every file has this one writer in its life, who so costs no row.
    pub creator: Option<SessionId>,
    /// How many rows it has in `WRITERS`.
    pub others: u32,
    /// That of the latest registration.
    pub last_token: FencingToken,
    /// From level 6 on. The creator, while it has [its delegation](shoal_proto::lock::Delegation::CREATOR).
    /// That outlasts its registration, and its session too until somebody wants a `flock`.
    #[serde(skip)]
    pub delegate: Option<SessionId>,
}

shoal_proto::optional_fields!(Writers { delegate });

/// What the log has done to a registration. Either way the session's earlier write locks are void.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriterChange {
    Registered(FileId, SessionId),
    Deregistered(FileId, SessionId),
}

impl View<'_> {
    /// How `session` is registered, if it is.
    pub fn registration(
        self,
        inode: &Inode,
        session: SessionId,
    ) -> Option<(Generation, FencingToken)> {
        match inode.writers {
            Writers { creator, .. } if creator == Some(session) => {
                Some((Generation::CREATOR, FencingToken::CREATOR))
            }
            Writers { others: 0, .. } => None,
            Writers { .. } => WRITERS.get(self.0, &(inode.attr.file, session)),
        }
    }

    pub fn writers(self, inode: &Inode) -> Vec<SessionId> {
        let mut sessions = Vec::from_iter(inode.writers.creator);
        if inode.writers.others > 0 {
            WRITERS.scan(self.0, &inode.attr.file, &(), |key, _| {
                sessions.push(SessionId(number(key)));
                ControlFlow::Continue(())
            });
        }
        sessions
    }
}

/// Returns whether it was new. The caller stores the inode.
pub fn register(store: &mut dyn Store, inode: &mut Inode, new: Registration) -> bool {
    let present = View(store).registration(inode, new.session);
    let is_new = present.is_none_or(|(present, _)| present < new.generation);
    if is_new {
        deregister(store, inode, new);
        inode.writers.last_token.0 += 1;
        WRITERS.put(store, &(new.file, new.session), &(new.generation, inode.writers.last_token));
        inode.writers.others += 1;
        inode.has_extras = true;
    }
    is_new
}

/// Ends this generation or an earlier one, and returns whether there was one. The caller stores the
/// inode.
pub fn deregister(store: &mut dyn Store, inode: &mut Inode, last: Registration) -> bool {
    let present = View(store).registration(inode, last.session);
    let is_ended = present.is_some_and(|(present, _)| present <= last.generation);
    if is_ended && inode.writers.creator.take_if(|creator| *creator == last.session).is_none() {
        WRITERS.delete(store, &(last.file, last.session));
        inode.writers.others -= 1;
    }
    is_ended
}
