//! Exactly once: the last change in each slot of each session, and what came of it.
//!
//! Up to level 5 each reply has a row. From then on they lie in [`Packs`], and a row stays until its slot is used again.

mod packs;

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};

use packs::{PackId, Packs};
use shoal_proto::map::Fences;
use shoal_proto::{HashMap, RequestSeq, SessionId, Slot, mark};
use shoal_state_machine::{Read, Store};
use smallvec::SmallVec;

use crate::tables::REPLIES;
use crate::{Applied, Outcome, RequestId};

/// About how many rows of forgotten replies one log entry deletes. A whole job's sessions may end at once.
const DELETED_AT_ONCE: usize = 4096;
/// How many replies an entry may sift out of old packs, beside two for each of its own.
const SIFTED_AT_ONCE: usize = 64;

/// Invariant: all of this follows from the store, so all replicas write the same rows with the same entry.
#[derive(Default)]
pub struct Replies {
    /// In the order of their slots. Nearly every request is new, and this lets it be known for new without a read.
    stored: HashMap<SessionId, SmallVec<[Last; 2]>>,
    /// The sessions of `stored` that have settled. Only their replies in rows are left.
    forgotten: BTreeSet<SessionId>,
    packs: Packs,
    /// How many the entry that is being applied has packed.
    packed: usize,
}

/// The last change in a slot.
#[derive(Clone, Copy)]
struct Last {
    slot: Slot,
    seq: RequestSeq,
    /// `None` if its reply has a row.
    pack: Option<PackId>,
}

impl Replies {
    pub fn load(store: &dyn Read, fences: &Fences) -> Self {
        let mut replies = Self::default();
        REPLIES.scan(store, &(), &(), |_, (request, _)| {
            replies.note(request, None);
            replies.forgotten.extend(Some(request.session).filter(|it| fences.has_settled(*it)));
            ControlFlow::Continue(())
        });
        let mut packs = Packs::load(store, |request, pack| {
            if !fences.has_settled(request.session) {
                replies.note(request, Some(pack));
            }
        });
        packs.count_live(replies.stored.values().flatten().filter_map(|last| last.pack));
        Self { packs, ..replies }
    }

    pub fn past_outcome(&self, store: &dyn Read, request: RequestId) -> Option<Applied> {
        let last = self.last(request)?;
        match request.seq.cmp(&last.seq) {
            Ordering::Greater => None,
            Ordering::Equal => {
                let reply = match last.pack {
                    Some(pack) => {
                        self.packs.read(store, pack).into_iter().find(|it| it.0 == request)
                    }
                    None => REPLIES.get(store, &(request.session, request.slot)),
                };
                Some(Applied::Repeat(reply.expect("it was stored").1))
            }
            Ordering::Less => Some(Applied::Superseded),
        }
    }

    pub fn remember(
        &mut self,
        store: &mut dyn Store,
        request: RequestId,
        outcome: &Outcome,
        may_pack: bool,
    ) {
        let key = (request.session, request.slot);
        if !may_pack {
            self.note(request, None);
            return REPLIES.put(store, &key, &(request, outcome.clone()));
        }
        let pack = self.packs.add(store, request, outcome);
        self.packed += 1;
        match self.note(request, Some(pack)) {
            Some(Last { pack: Some(earlier), .. }) => self.packs.release(earlier),
            Some(Last { pack: None, .. }) => REPLIES.delete(store, &key),
            None => {}
        }
    }

    /// Only for sessions that are fenced, whose repeats are refused for good.
    pub fn forget(&mut self, sessions: Range<SessionId>) {
        let numbers = sessions.start.0..sessions.end.0;
        // The managers end billions at once, when a new leader skips them.
        let known = if numbers.end - numbers.start > self.stored.len() as u64 {
            Vec::from_iter(self.stored.keys().copied().filter(|it| sessions.contains(it)))
        } else {
            numbers.map(SessionId).collect()
        };
        for session in known {
            let Some(mut slots) = self.stored.remove(&session) else { continue };
            mark!("an ended session's replies were deleted");
            slots.retain(|last| last.pack.inspect(|pack| self.packs.release(*pack)).is_none());
            if !slots.is_empty() {
                self.stored.insert(session, slots);
                self.forgotten.insert(session);
            }
        }
    }

    /// Writes an entry's replies, and deletes some of those that nobody can ask for.
    pub fn end_entry(&mut self, store: &mut dyn Store) {
        self.packs.delete_dead(store);
        self.sift(store);
        self.packs.save_newest(store);
        let mut deleted = 0;
        while deleted < DELETED_AT_ONCE
            && let Some(session) = self.forgotten.pop_first()
        {
            for Last { slot, .. } in self.stored.remove(&session).into_iter().flatten() {
                REPLIES.delete(store, &(session, slot));
                deleted += 1;
            }
        }
    }

    /// Moves the live replies out of the oldest packs, while there are too many dead ones. One idle slot keeps a pack.
    fn sift(&mut self, store: &mut dyn Store) {
        let mut budget = SIFTED_AT_ONCE + 2 * std::mem::take(&mut self.packed);
        while budget > 0
            && let Some(old) = self.packs.next_to_sift()
        {
            for (request, outcome) in self.packs.read(store, old) {
                budget = budget.saturating_sub(1);
                if self.last(request).is_some_and(|last| last.seq == request.seq) {
                    let new = self.packs.add(store, request, &outcome);
                    let slots =
                        self.stored.get_mut(&request.session).expect("it has a last change");
                    let at = position(slots, request.slot).expect("in that slot");
                    slots[at].pack = Some(new);
                    self.packs.release(old);
                }
            }
            self.packs.delete(store, old);
        }
    }

    fn last(&self, request: RequestId) -> Option<Last> {
        let slots = self.stored.get(&request.session)?;
        Some(slots[position(slots, request.slot).ok()?])
    }

    /// Returns the slot's earlier change.
    fn note(&mut self, request: RequestId, pack: Option<PackId>) -> Option<Last> {
        let RequestId { session, slot, seq } = request;
        let (slots, last) = (self.stored.entry(session).or_default(), Last { slot, seq, pack });
        let at = position(slots, slot).map_err(|at| slots.insert(at, last)).ok()?;
        assert!(slots[at].seq < seq, "{seq:?} of {session:?} was applied twice, or out of turn");
        Some(std::mem::replace(&mut slots[at], last))
    }
}

fn position(slots: &[Last], slot: Slot) -> Result<usize, usize> {
    slots.binary_search_by_key(&slot.0, |last| last.slot.0)
}

#[cfg(test)]
mod tests;
