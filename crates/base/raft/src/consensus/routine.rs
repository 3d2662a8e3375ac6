//! A follower's routine: it logs a small entry at the end of its log, and acknowledges that once it is synced.
//!
//! Neither step reads the disk, applies an entry or brings a deadline forward. So any thread may take them, and the
//! replica's own sleeps until the next heartbeat, when it applies all that has come.

use shoal_proto::{NodeId, Time, mark};

use super::Consensus;
use crate::message::Message;

/// A log with so many entries to apply is worth a turn.
const MOST_UNAPPLIED: u64 = 8;

impl Consensus {
    /// Logs the entries of `message` if that is routine, and otherwise gives it back.
    pub fn append_aside(&mut self, now: Time, from: NodeId, message: Message) -> Option<Message> {
        let is_routine = message
            .small_append()
            .is_some_and(|it| (it.term, it.position) == (self.raft.term, self.last()))
            && self.outbox.is_familiar(from, &message)
            && self.leader() == Some(from)
            && self.should_keep_up()
            && !self.is_retired
            // It bids only in a turn that finds all applied, which is the one after a sync.
            && !self.wishes_to_lead()
            && self.last().index < self.applied.position.index + MOST_UNAPPLIED
            && !self.raft.store().has_reshaping_after(self.applied.position.index);
        if !is_routine {
            return Some(message);
        }
        mark!("a follower logged an entry between turns");
        self.receive(now, from, message);
        self.write(now);
        None
    }

    /// Takes in what the disk has synced, which frees the messages that speak for it.
    pub fn note_synced(&mut self) {
        while let Some(write) = self.raft.mut_store().pop_synced() {
            if let Some(index) = write.restart {
                self.raft.on_persist_snap(index);
            }
            if let Some(last) = write.last_entry {
                self.raft.on_persist_entries(last.index, last.term);
            }
        }
    }
}
