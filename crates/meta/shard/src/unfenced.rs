//! Keeps a shard that does not hear the managers from taking the changes of an evicted holder of file locks.
//!
//! Invariant: no change is logged after a lock that its session held has passed on. The managers settle a fence
//! without a shard only when its servers have been silent for [`DOWN_AFTER`], so their answer is good for a
//! [`FENCE_LEASE`]. Without one, the shard *challenges* each session that wants a change. The session has the
//! shards of its locks keep them for that long, and then answers.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use shoal_namespace::Namespace;
use shoal_proto::lock::{Challenge, Recall};
use shoal_proto::map::Fences;
use shoal_proto::meta::{Change, FromShard};
use shoal_proto::timeouts::{CREATOR_GRACE, DOWN_AFTER, FENCE_LEASE, RESEND_PERIOD};
use shoal_proto::{HashMap, SessionId, Time};

use crate::Output;
use crate::change::Task;
use crate::leader::{Blocked, Turn};
use crate::waits::{OpId, Waits};

#[derive(Default)]
pub struct Unfenced {
    sessions: BTreeMap<SessionId, Standing>,
    /// The end of the log when the managers last came back.
    backlog: u64,
    /// Until then an earlier leader may have promised to keep anybody's locks.
    inherited_until: Time,
    /// Until then a session that has ended is owed its locks.
    locks_from: Time,
    sweep_at: Time,
    /// Until when each creator is owed the `flock`s of its new files, and until when any other may be.
    creators: HashMap<SessionId, Time>,
    earlier_creators_until: Time,
    sweep_creators_at: Time,
}

#[derive(Default)]
struct Standing {
    /// The changes that wait for the answer to a challenge. While there are any, no other is sent.
    waiting: BTreeSet<OpId>,
    changes_until: Time,
    locks_until: Time,
    /// The same, but only if it has a delegation when it ends.
    delegations_until: Time,
}

impl Unfenced {
    pub fn new(namespace: &Namespace, vacant_since: Time) -> Self {
        let wait_if =
            |may_be_owed| if may_be_owed { vacant_since + DOWN_AFTER } else { Time::default() };
        let (inherited_until, locks_from) =
            (wait_if(namespace.has_locks()), wait_if(namespace.barrier() > 0));
        let earlier_creators_until = vacant_since + CREATOR_GRACE;
        Self { inherited_until, locks_from, earlier_creators_until, ..Self::default() }
    }

    /// The caller must make sure that the fences which it has logged by now do not end the session.
    pub fn keep_locks(&mut self, now: Time, session: SessionId) {
        self.sessions.entry(session).or_default().locks_until = now + DOWN_AFTER;
    }

    /// The session asks for a delegation. Under that it grants locks for a [`FENCE_LEASE`] without asking whether
    /// it has ended.
    pub fn keep_delegations(&mut self, now: Time, session: SessionId) {
        self.sessions.entry(session).or_default().delegations_until = now + DOWN_AFTER;
    }

    /// The same for a create, and a [`CREATOR_GRACE`]. It holds up only those who want that file.
    pub fn keep_creations(&mut self, now: Time, session: SessionId) {
        self.creators.insert(session, now + CREATOR_GRACE);
    }

    pub fn owes_creator(&self, now: Time, session: SessionId) -> bool {
        now < *self.creators.get(&session).unwrap_or(&self.earlier_creators_until)
    }

    /// After new fences have applied.
    pub fn on_fenced(&mut self, namespace: &Namespace) {
        let is_owed =
            |it| namespace.fences().has_ended(it) && namespace.delegations().has_any_of(it);
        let owed = self.sessions.iter().filter(|(session, _)| is_owed(**session));
        self.locks_from = owed.map(|(_, it)| it.delegations_until).fold(self.locks_from, Time::max);
    }

    /// Whether a session that has ended may still count on its locks.
    pub fn owes_locks(&self, now: Time) -> bool {
        now < self.locks_from
    }

    /// Before these are logged.
    pub fn on_fences(&mut self, fences: &Fences) {
        let ended = self.sessions.iter().filter(|(session, _)| fences.has_ended(**session));
        let owed = ended.map(|(_, it)| it.locks_until);
        self.locks_from = owed.fold(self.locks_from.max(self.inherited_until), Time::max);
    }

    /// Has the changes that wait look again, and so repeat their challenges.
    pub fn pass_time(&mut self, now: Time, waits: &mut Waits) {
        if self.sweep_creators_at <= now {
            self.sweep_creators_at = now + CREATOR_GRACE;
            self.creators.retain(|_, until| now < *until);
        }
        if self.sweep_at <= now {
            self.sweep_at = now + RESEND_PERIOD;
            self.sessions.retain(|_, it| {
                let is_needed = !it.waiting.is_empty()
                    || now < it.changes_until.max(it.locks_until).max(it.delegations_until);
                take(&mut it.waiting).into_iter().for_each(|id| waits.wake(id));
                is_needed
            });
        }
    }
}

/// No lock guards what no program can see. That is all that object servers change, and they meet no challenge.
fn is_unseen(change: &Change) -> bool {
    match change {
        Change::Commit { commit, .. } => !commit.writes(),
        change => matches!(change, Change::Swept(_) | Change::BarCompactions { .. }),
    }
}

impl Turn<'_, '_> {
    fn is_unfenced(&self) -> bool {
        self.config.fenced_until <= self.cx.now
    }

    /// Waits until `task` may be logged, which holds only for this turn.
    pub fn await_fencing(&mut self, id: OpId, task: &Task) -> Result<(), Blocked> {
        let Task::Request { asker, change, .. } = task else { return Ok(()) };
        let (now, locks_from) = (self.cx.now, self.leader.unfenced.locks_from);
        if change.is_about_locks() {
            return if now < locks_from { Err(self.block_until(id, locks_from)) } else { Ok(()) };
        }
        if !self.is_unfenced() || is_unseen(change) {
            return Ok(());
        }
        let challenge = Challenge { term: self.leader.term(), sent_us: now.0.as_micros() as u64 };
        let standing = self.leader.unfenced.sessions.entry(asker.session).or_default();
        if now < standing.changes_until {
            return Ok(());
        }
        if standing.waiting.is_empty() {
            let recall = Recall::Challenge(challenge);
            self.cx.outputs.push(Output::Client(asker.session, FromShard::Recall(recall)));
        }
        standing.waiting.insert(id);
        Err(Blocked)
    }

    pub fn on_challenge_met(&mut self, session: SessionId, Challenge { term, sent_us }: Challenge) {
        let sent = Time(Duration::from_micros(sent_us));
        if term == self.leader.term()
            && let Some(standing) = self.leader.unfenced.sessions.get_mut(&session)
        {
            standing.changes_until =
                standing.changes_until.max(sent.min(self.cx.now) + FENCE_LEASE);
            take(&mut standing.waiting).into_iter().for_each(|id| self.leader.waits.wake(id));
        }
    }

    /// How much of the log must apply before a query that comes now. A slow log could land a change long
    /// after its lease, and the managers wait for no shard that they do not hear.
    pub fn backlog(&self) -> u64 {
        if self.is_unfenced() { self.leader.log.end() } else { self.leader.unfenced.backlog }
    }

    /// Before the managers' lease is renewed.
    pub fn note_backlog(&mut self) {
        self.leader.unfenced.backlog = self.backlog();
    }
}
