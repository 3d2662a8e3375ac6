//! Rows that each hold many replies, in the order in which they were given.
//!
//! A reply is *live* while it is the last in its slot, and its session has not settled. A pack goes when none of its
//! replies is live. But the newest stays, since it takes the next reply and tells the next pack's number.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::ops::ControlFlow;

use shoal_proto::{codec, mark};
use shoal_state_machine::{Read, Store};

use super::DELETED_AT_ONCE;
use crate::tables::{REPLY_PACKS, number};
use crate::{Outcome, RequestId};

/// A later entry adds to a pack that is shorter than this, and so writes it again.
const REOPENED_BYTES: usize = 512;
/// A repeated request reads its whole pack.
const FULL_BYTES: usize = 8 << 10;
/// The packs hold at most about so many replies for each live one, and [`SLACK`] more.
const SPARSENESS: usize = 3;
const SLACK: usize = 1024;

pub type PackId = NonZeroU64;

#[derive(Default)]
pub struct Packs {
    counts: BTreeMap<PackId, Count>,
    total: Count,
    /// Those that have no live reply.
    dead: BTreeSet<PackId>,
    /// The encodings of the newest pack's replies.
    newest: Vec<u8>,
    is_unsaved: bool,
}

#[derive(Clone, Copy, Default)]
struct Count {
    all: usize,
    live: usize,
}

impl Packs {
    /// Shows each reply to `visit`, the oldest first. [`Self::count_live`] must follow.
    pub fn load(store: &dyn Read, mut visit: impl FnMut(RequestId, PackId)) -> Self {
        let (mut packs, mut newest) = (Self::default(), Vec::new());
        REPLY_PACKS.scan(store, &(), &(), |key, replies| {
            let pack = PackId::new(number(key)).expect("packs are numbered from one");
            replies.iter().for_each(|(request, _)| visit(*request, pack));
            packs.counts.insert(pack, Count { all: replies.len(), live: 0 });
            packs.dead.insert(pack);
            packs.total.all += replies.len();
            newest = replies;
            ControlFlow::Continue(())
        });
        newest.iter().for_each(|reply| codec::encode_into(reply, &mut packs.newest));
        packs
    }

    /// Takes the pack of each live reply.
    pub fn count_live(&mut self, packs: impl Iterator<Item = PackId>) {
        packs.for_each(|pack| self.hold(pack));
    }

    pub fn read(&self, store: &dyn Read, pack: PackId) -> Vec<(RequestId, Outcome)> {
        match self.counts.last_key_value() {
            Some((newest, _)) if *newest == pack => {
                codec::decode(&self.encode_newest()).expect("it was encoded here")
            }
            _ => REPLY_PACKS.get(store, &pack.get()).expect("a counted pack is stored"),
        }
    }

    /// Adds a live reply.
    pub fn add(&mut self, store: &mut dyn Store, request: RequestId, outcome: &Outcome) -> PackId {
        let room = if self.is_unsaved { FULL_BYTES } else { REOPENED_BYTES };
        let pack = match self.newest_id() {
            Some(newest) if self.newest.len() < room => newest,
            full => {
                self.save_newest(store);
                self.newest.clear();
                full.map_or(PackId::MIN, |full| full.saturating_add(1))
            }
        };
        codec::encode_into(&(request, outcome), &mut self.newest);
        self.is_unsaved = true;
        self.counts.entry(pack).or_default().all += 1;
        self.total.all += 1;
        self.hold(pack);
        pack
    }

    /// One of its replies is live no more.
    pub fn release(&mut self, pack: PackId) {
        let count = self.counts.get_mut(&pack).expect("a live reply has a pack");
        count.live -= 1;
        self.total.live -= 1;
        if count.live == 0 {
            self.dead.insert(pack);
        }
    }

    /// The oldest pack, if dead replies take too much room and no pack is about to go by itself.
    pub fn next_to_sift(&self) -> Option<PackId> {
        let is_sparse = self.total.all > SPARSENESS * self.total.live + SLACK;
        let oldest = self.counts.keys().next().copied();
        oldest.filter(|_| is_sparse && oldest != self.newest_id() && self.next_dead().is_none())
    }

    pub fn delete(&mut self, store: &mut dyn Store, pack: PackId) {
        assert!(self.dead.remove(&pack), "{pack} has a live reply");
        self.total.all -= self.counts.remove(&pack).expect("a dead pack is counted").all;
        REPLY_PACKS.delete(store, &pack.get());
    }

    pub fn delete_dead(&mut self, store: &mut dyn Store) {
        for _ in 0..DELETED_AT_ONCE {
            let Some(pack) = self.next_dead() else { break };
            mark!("a pack of replies was deleted");
            self.delete(store, pack);
        }
    }

    fn hold(&mut self, pack: PackId) {
        let count = self.counts.get_mut(&pack).expect("a live reply has a pack");
        if count.live == 0 {
            self.dead.remove(&pack);
        }
        count.live += 1;
        self.total.live += 1;
    }

    fn newest_id(&self) -> Option<PackId> {
        self.counts.keys().next_back().copied()
    }

    fn next_dead(&self) -> Option<PackId> {
        self.dead.first().copied().filter(|pack| Some(*pack) != self.newest_id())
    }

    pub fn save_newest(&mut self, store: &mut dyn Store) {
        if let Some(pack) = self.newest_id().filter(|_| std::mem::take(&mut self.is_unsaved)) {
            REPLY_PACKS.put_encoded(store, &pack.get(), &self.encode_newest());
        }
    }

    fn encode_newest(&self) -> Vec<u8> {
        let mut row = codec::encode(&self.counts.values().next_back().map_or(0, |count| count.all));
        row.extend_from_slice(&self.newest);
        row
    }
}
