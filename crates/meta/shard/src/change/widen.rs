//! Gives a split directory more stripes as it grows, and onto new shards.
//!
//! The home asks every stripe for its names, and one transaction then moves them. That rests on each stripe's
//! version, so a stripe that is asked pauses its changes. No answer depends on the pause: without it a busy
//! directory would merely never widen.

use std::time::Duration;

use shoal_namespace::Ticket;
use shoal_namespace::plan::is_small_enough_to_widen;
use shoal_namespace::{Outcome, Step};
use shoal_proto::lock::LockKey;
use shoal_proto::meta::Refusal;
use shoal_proto::timeouts::{RESEND_PERIOD, VOTE_TIMEOUT};
use shoal_proto::{Attr, FileId, HashMap, Stripes, Time, mark};
use smallvec::{SmallVec, smallvec};

use super::{ChangeOp, Task};
use crate::claims::{Mode, Subject};
use crate::leader::{Blocked, Turn};
use crate::waits::{Event, OpId};

/// A widening begins no attempt after this, so a shard that fails to vote holds the others up only once.
pub(super) const WIDENING_TIME: Duration = VOTE_TIMEOUT.saturating_add(RESEND_PERIOD);
/// The longest that a stripe pauses after it was asked for its names.
const PAUSE: Duration = VOTE_TIMEOUT;
/// How long a directory is left in peace after a widening has failed.
const REST: Duration = Duration::from_secs(10);

/// For each directory, when that ends.
#[derive(Default)]
pub struct Widenings {
    pauses: HashMap<FileId, Time>,
    rests: HashMap<FileId, Time>,
}

impl Widenings {
    pub fn pass_time(&mut self, now: Time) {
        self.pauses.retain(|_, until| now < *until);
        self.rests.retain(|_, until| now < *until);
    }

    pub fn note_failure(&mut self, now: Time, dir: FileId) {
        self.rests.insert(dir, now + REST);
    }

    /// A paused stripe whose names `steps` would change, and when its pause ends.
    pub fn pause_of(&self, steps: &[Step]) -> Option<(FileId, Time)> {
        steps.iter().find_map(|step| match step {
            Step::Bind { dir, .. } => Some((*dir, *self.pauses.get(dir)?)),
            _ => None,
        })
    }
}

/// On the home.
impl Turn<'_, '_> {
    pub(super) fn widen_if_due(&mut self, home: &Attr) {
        let (dir, thresholds) = (home.file, self.config.thresholds);
        if home.size >= thresholds.stripe_names_to_widen()
            && is_small_enough_to_widen(home)
            && !self.leader.changes.widenings.rests.contains_key(&dir)
        {
            self.start_split(dir, home.stripes.count().saturating_mul(thresholds.widening_factor));
        }
    }
}

/// On the other stripes.
impl Turn<'_, '_> {
    /// The home of `dir` has asked for our names. If we have more than `count` stripes, that was long ago.
    pub fn pause_stripe(&mut self, dir: FileId, count: u16) {
        if self.view().attr(dir).is_some_and(|stripe| stripe.stripes.count() == count) {
            self.leader.changes.widenings.pauses.insert(dir, self.cx.now + PAUSE);
        }
    }

    /// Waits for the changes of a stripe that were under way when it paused, with the log at `log_end`.
    pub fn await_stillness(&mut self, id: OpId, dir: FileId, log_end: u64) -> Result<(), Blocked> {
        let Some(&until) = self.leader.changes.widenings.pauses.get(&dir) else { return Ok(()) };
        let claimed =
            self.leader.claims.contested(&smallvec![(Subject::Node(dir), Mode::Counting)]);
        let awaited = match claimed {
            Some(subject) => Event::Unclaimed(subject),
            None if !self.leader.log.has_applied(log_end) => Event::Applied,
            None => return Ok(()),
        };
        self.leader.waits.wake_at(id, until);
        Err(self.block_on(id, awaited))
    }

    pub(super) fn await_pause(&mut self, id: OpId, steps: &[Step]) -> Result<(), Blocked> {
        let Some((dir, until)) = self.leader.changes.widenings.pause_of(steps) else {
            return Ok(());
        };
        mark!("a change waited for its directory to widen");
        self.leader.waits.wake_at(id, until);
        Err(self.block_on(id, Event::Split(dir)))
    }

    /// These steps have been taken.
    pub fn end_pause(&mut self, steps: &[Step]) {
        for step in steps {
            if let Step::Widen { dir, .. } = *step {
                mark!("a directory widened");
                self.leader.changes.widenings.pauses.remove(&dir);
                self.leader.waits.signal(Event::Split(dir));
            }
        }
    }

    /// Tells the client that its name is on another stripe.
    ///
    /// The home needs no record for that: any copy of the request that was logged before the name left has
    /// stored its outcome, and none can apply after. But a widening may bring the name to any other stripe.
    pub(super) fn redirect(
        &mut self,
        id: OpId,
        op: &mut ChangeOp,
        stripes: Stripes,
    ) -> Result<(), Blocked> {
        // The order that makes lost+found has no name of its own.
        let named = if let Task::Request { change, .. } = &op.task { change.name() } else { None };
        let dir = named.map_or(FileId::ROOT, |(dir, _)| dir);
        if dir.shard() == self.config.id {
            mark!("a change came to a directory that had split");
            self.finish(op, Err(Refusal::Moved(stripes)), SmallVec::new());
            return Ok(());
        }
        self.let_go(&mut op.holdings);
        // The client may know of a widening that is still in doubt here.
        self.await_outcome(id, LockKey::Access(dir), Ticket(u64::MAX))?;
        mark!("a change came to a directory that had widened");
        Err(self.log_change(id, op, Vec::new(), Outcome::Moved(stripes), None))
    }
}
