//! Exactly once: the last change in each slot of each session, and what came of it.

use std::cmp::Ordering;
use std::ops::{ControlFlow, Range};

use shoal_proto::{HashMap, RequestSeq, SessionId, Slot};
use shoal_state_machine::{Read, Store};
use smallvec::SmallVec;

use crate::tables::REPLIES;
use crate::{Applied, Outcome, RequestId};

/// The sequence numbers of the stored replies. Nearly every request is new, and this lets it be
/// known for new without a read.
pub struct Replies(HashMap<SessionId, SmallVec<[(Slot, RequestSeq); 2]>>);

impl Replies {
    pub fn load(store: &dyn Read) -> Self {
        let mut replies = Self(HashMap::default());
        REPLIES.scan(store, &(), &(), |_, (request, _)| {
            replies.note(request);
            ControlFlow::Continue(())
        });
        replies
    }

    pub fn recall(&self, store: &dyn Read, request: RequestId) -> Option<Applied> {
        let RequestId { session, slot, seq } = request;
        let (_, last) = self.0.get(&session)?.iter().find(|(used, _)| *used == slot)?;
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
    pub fn forget(&mut self, store: &mut dyn Store, sessions: Range<SessionId>) {
        for session in (sessions.start.0..sessions.end.0).map(SessionId) {
            for (slot, _) in self.0.remove(&session).into_iter().flatten() {
                REPLIES.delete(store, &(session, slot));
            }
        }
    }

    fn note(&mut self, RequestId { session, slot, seq }: RequestId) {
        let slots = self.0.entry(session).or_default();
        match slots.iter_mut().find(|(used, _)| *used == slot) {
            Some((_, last)) => *last = seq,
            None => slots.push((slot, seq)),
        }
    }
}
