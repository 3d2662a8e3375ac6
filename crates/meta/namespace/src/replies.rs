//! Exactly once: the last change in each slot of each session, and what came of it.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};

use shoal_proto::map::Fences;
use shoal_proto::{HashMap, RequestSeq, SessionId, Slot, mark};
use shoal_state_machine::{Read, Store};
use smallvec::SmallVec;

use crate::tables::REPLIES;
use crate::{Applied, Outcome, RequestId};

/// About how many forgotten replies one log entry deletes. A whole job's sessions may end at once.
const DELETED_AT_ONCE: usize = 4096;

#[derive(Default)]
pub struct Replies {
    /// The sequence numbers of the stored replies. Nearly every request is new, and this lets it be
    /// known for new without a read.
    stored: HashMap<SessionId, SmallVec<[(Slot, RequestSeq); 2]>>,
    /// The sessions of `stored` that have settled. So it follows from the store, and all replicas
    /// delete the same rows with the same entry.
    forgotten: BTreeSet<SessionId>,
}

impl Replies {
    pub fn load(store: &dyn Read, fences: &Fences) -> Self {
        let mut replies = Self::default();
        REPLIES.scan(store, &(), &(), |_, (request, _)| {
            replies.note(request);
            replies.forgotten.extend(Some(request.session).filter(|it| fences.has_settled(*it)));
            ControlFlow::Continue(())
        });
        replies
    }

    pub fn past_outcome(&self, store: &dyn Read, request: RequestId) -> Option<Applied> {
        let RequestId { session, slot, seq } = request;
        let (_, last) = self.stored.get(&session)?.iter().find(|(used, _)| *used == slot)?;
        match seq.cmp(last) {
            Ordering::Greater => None,
            Ordering::Equal => {
                let (_, outcome) = REPLIES.get(store, &(session, slot)).expect("it was stored");
                Some(Applied::Repeat(outcome))
            }
            Ordering::Less => Some(Applied::Superseded),
        }
    }

    pub fn remember(&mut self, store: &mut dyn Store, request: RequestId, outcome: &Outcome) {
        self.note(request);
        REPLIES.put(store, &(request.session, request.slot), &(request, outcome.clone()));
    }

    /// Only for sessions that are fenced, whose repeats are refused for good.
    pub fn forget(&mut self, sessions: Range<SessionId>) {
        let numbers = sessions.start.0..sessions.end.0;
        // The managers end billions at once, when a new leader skips them.
        if numbers.end - numbers.start > self.stored.len() as u64 {
            self.forgotten.extend(self.stored.keys().filter(|it| sessions.contains(it)));
        } else {
            self.forgotten.extend(numbers.map(SessionId).filter(|it| self.stored.contains_key(it)));
        }
    }

    /// Deletes some of the replies that are forgotten.
    pub fn delete_forgotten(&mut self, store: &mut dyn Store) {
        let mut deleted = 0;
        while deleted < DELETED_AT_ONCE
            && let Some(session) = self.forgotten.pop_first()
        {
            mark!("an ended session's replies were deleted");
            for (slot, _) in self.stored.remove(&session).into_iter().flatten() {
                REPLIES.delete(store, &(session, slot));
                deleted += 1;
            }
        }
    }

    fn note(&mut self, RequestId { session, slot, seq }: RequestId) {
        let slots = self.stored.entry(session).or_default();
        match slots.iter_mut().find(|(used, _)| *used == slot) {
            Some((_, last)) => {
                assert!(*last < seq, "{seq:?} of {session:?} was applied twice, or out of turn");
                *last = seq;
            }
            None => slots.push((slot, seq)),
        }
    }
}
