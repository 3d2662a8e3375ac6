//! One attempt at a change, from its plan to its record or its ballot.
//!
//! Each stage either passes, or stops the attempt. A stage that makes the change wait only names the [`Wait`]:
//! [`Wait::undo`] says what the change gives up meanwhile, and nothing here gives anything up by hand.

use std::collections::BTreeMap;

use shoal_namespace::plan::{Halt, Plan};
use shoal_namespace::{Applied, Outcome, Step, Update};
use shoal_proto::timeouts::CHANGE_LIFETIME;
use shoal_proto::{Errno, FileId, ShardId, Stripes, mark};

use super::coordinator::Ballot;
use super::{ChangeOp, Stage};
use crate::claims::ClaimSet;
use crate::footprint::Footprint;
use crate::leader::{Blocked, Turn};
use crate::waits::{Event, OpId};

/// What a change may have to wait for, in the order in which it meets them.
#[derive(Clone, Copy)]
enum Wait {
    /// The watchers of what an earlier copy of the request has moved.
    EarlierWatchers,
    /// Proof that its session is not evicted.
    Fencing,
    /// Those to whom the locks of its file are delegated.
    Delegates,
    RoomInLog,
    /// The split of its directory.
    Split,
    /// An equal change that is ahead of it in line.
    Equals,
    /// Facts of other shards.
    Facts,
    /// Kept files, which give way on a full disk.
    RoomFromTrash,
    /// The widening of its directory.
    Widening,
    /// Word on whether the file that it truncates is being run.
    Runners,
    /// The last leader's watchers.
    Watchers,
    /// An allowance from the quota master.
    Allowance,
    /// Unflushed writes.
    Writers,
    /// The cache locks that it spoils.
    Recalls,
    /// Older transactions that have claimed what it touches.
    Claims,
    /// Records that were in the log when it took its claims.
    EarlierRecords,
}

/// What a waiting change gives up. Each includes the one before.
enum Undo {
    Nothing,
    /// It keeps its place in the queues for locks, or a stream of readers would starve it.
    Claims,
    /// The wait may be long, or may depend on those whom it keeps waiting.
    Holdings,
    /// Those behind it in line need not wait for the same.
    PlaceInLine,
}

impl Wait {
    fn undo(self) -> Undo {
        use Wait::*;
        match self {
            EarlierWatchers | Claims | EarlierRecords => Undo::Nothing,
            RoomInLog | Split | Runners | Writers | Recalls => Undo::Claims,
            Equals | Facts | Widening | Watchers => Undo::Holdings,
            Fencing | Delegates | RoomFromTrash | Allowance => Undo::PlaceInLine,
        }
    }
}

/// Why an attempt logs no steps.
enum Stop {
    /// It has arranged to be woken.
    Waits(Wait),
    /// This is logged alone, so that a delayed copy of the request does nothing.
    Settled(Box<Outcome>),
    /// An earlier record has decided it, or its time is up.
    Over(Box<Applied>),
    /// Its name is on another stripe.
    Moved(Stripes),
}

fn waits(wait: Wait) -> impl Fn(Blocked) -> Stop {
    move |Blocked| Stop::Waits(wait)
}

fn refused(errno: Errno) -> Stop {
    Stop::Settled(Box::new(Outcome::Refused(errno)))
}

/// A plan, by where its steps are taken.
struct Work {
    here: Vec<Step>,
    elsewhere: BTreeMap<ShardId, Vec<Step>>,
    outcome: Outcome,
}

impl Turn<'_, '_> {
    /// `has_room` says that the log has admitted its bulk.
    pub(super) fn attempt(
        &mut self,
        id: OpId,
        op: &mut ChangeOp,
        has_room: bool,
    ) -> Result<(), Blocked> {
        match self.pass_stages(id, op, has_room) {
            Ok(progress) => progress,
            Err(Stop::Waits(wait)) => {
                match wait.undo() {
                    Undo::Nothing => {}
                    Undo::Claims => self.unclaim(&mut op.holdings),
                    Undo::Holdings => self.let_go(&mut op.holdings),
                    Undo::PlaceInLine => self.retire(op),
                }
                Err(Blocked)
            }
            Err(Stop::Settled(outcome)) => {
                self.retire(op);
                Err(self.log_change(id, op, Vec::new(), *outcome, None))
            }
            Err(Stop::Over(applied)) => self.on_change_applied(id, op, *applied),
            Err(Stop::Moved(stripes)) => self.redirect(id, op, stripes),
        }
    }

    fn pass_stages(
        &mut self,
        id: OpId,
        op: &mut ChangeOp,
        has_room: bool,
    ) -> Result<Result<(), Blocked>, Stop> {
        self.check_is_open(id, op)?;
        self.await_turn(id, op, has_room)?;
        let mut work = self.work_out(id, op)?;
        self.screen(id, op, &mut work)?;
        let claims = self.clear_locks(id, op, &mut work)?;
        // The log orders changes that are one record each, so they need no claims among themselves.
        let is_alone =
            op.holdings.claimed.is_none() && self.leader.claims.contested(&claims).is_none();
        if work.elsewhere.is_empty() && is_alone {
            return Ok(Err(self.log_change(id, op, work.here, work.outcome, None)));
        }
        self.open_ballot(id, op, work, claims)?;
        Ok(self.advance_ballot(id, op))
    }

    /// Passes unless the change has its outcome already.
    fn check_is_open(&mut self, id: OpId, op: &mut ChangeOp) -> Result<(), Stop> {
        let Some(request) = op.task.request_id() else { return Ok(()) };
        if let Some(past) = self.namespace.past_outcome(self.cx.store, request) {
            if op.task.may_move() {
                self.await_earlier_watchers(id).map_err(waits(Wait::EarlierWatchers))?;
            }
            return Err(Stop::Over(Box::new(past)));
        }
        if self.cx.now >= op.began + CHANGE_LIFETIME {
            return Err(Stop::Over(Box::new(Applied::Superseded)));
        }
        // Its record also shows that no later leader had ended the transaction before this request came.
        op.shared.take().map_or(Ok(()), |outcome| Err(Stop::Settled(outcome)))
    }

    /// The waits that need no plan.
    fn await_turn(&mut self, id: OpId, op: &mut ChangeOp, has_room: bool) -> Result<(), Stop> {
        self.await_fencing(id, &op.task).map_err(waits(Wait::Fencing))?;
        if let Some((file, wanted)) = op.task.wanted_lock()
            && self.await_delegates(id, file, wanted).map_err(waits(Wait::Delegates))?.is_some()
        {
            return Err(refused(Errno::WouldBlock));
        }
        let bulk_bytes = op.task.bulk_bytes();
        if bulk_bytes > 0 && !has_room && !self.leader.log.ask_room(id, bulk_bytes) {
            mark!("a commit queued for room in the log");
            op.stage = Stage::Queued;
            return Err(Stop::Waits(Wait::RoomInLog));
        }
        if op.holdings.are_many() {
            self.await_recalled(id, &op.holdings).map_err(waits(Wait::Recalls))?;
        }
        self.watch_growth(id, &op.task).map_err(waits(Wait::Split))
    }

    fn work_out(&mut self, id: OpId, op: &mut ChangeOp) -> Result<Work, Stop> {
        let Plan { steps, outcome } = match self.plan(op) {
            Ok(mut plan) => {
                self.namespace.feed().annotate(&mut plan, self.config.id, self.cx.wall);
                plan
            }
            Err(Halt::Needs(probes)) => {
                self.await_equals(id, op).map_err(waits(Wait::Equals))?;
                self.fetch(id, op, probes);
                return Err(Stop::Waits(Wait::Facts));
            }
            Err(Halt::Moved(stripes)) => return Err(Stop::Moved(stripes)),
        };
        if matches!(outcome, Outcome::Refused(Errno::NoSpace)) {
            self.await_room_from_trash(id, op.began).map_err(waits(Wait::RoomFromTrash))?;
        }
        let mut work =
            Work { here: Vec::with_capacity(steps.len()), elsewhere: BTreeMap::new(), outcome };
        for (shard, step) in steps {
            match shard == self.config.id {
                true => work.here.push(step),
                false => work.elsewhere.entry(shard).or_default().push(step),
            }
        }
        Ok(work)
    }

    /// Holds the plan against what only the leader knows.
    fn screen(&mut self, id: OpId, op: &mut ChangeOp, work: &mut Work) -> Result<(), Stop> {
        let here = &mut work.here;
        self.await_pause(id, here).map_err(waits(Wait::Widening))?;
        self.screen_rewrite(here);
        self.screen_delegation(here);
        if let Some(file) = here.iter().find_map(truncated_by) {
            let verdict = self.refuse_if_running(id, &mut op.holdings, file);
            verdict.map_err(waits(Wait::Runners))?.map_err(refused)?;
        }
        (op.moved, op.watched) = (self.moved_by(here), Vec::new());
        if !op.moved.is_empty() {
            self.await_returning_watchers(id).map_err(waits(Wait::Watchers))?;
        }
        let shortfall = self.shortfall(here, &work.outcome);
        if !shortfall.is_empty() {
            let waited = self.await_allowance(id, op.came, op.began, &shortfall);
            waited.map_err(waits(Wait::Allowance))?;
            return Err(refused(Errno::OverQuota));
        }
        if !work.elsewhere.is_empty() {
            self.await_equals(id, op).map_err(waits(Wait::Equals))?;
        }
        Ok(())
    }

    /// Ends the locks that the steps here would spoil. Returns what they must have to themselves.
    fn clear_locks(
        &mut self,
        id: OpId,
        op: &mut ChangeOp,
        work: &mut Work,
    ) -> Result<ClaimSet, Stop> {
        let footprint = Footprint::of(&work.here, self.config.name_key);
        if let Some((file, purpose)) = footprint.follows_writes {
            let followed = self.follow_writes(id, &mut op.holdings, file, purpose);
            followed.map_err(waits(Wait::Writers))?;
        }
        op.holdings.passes_handed_over = self.is_beside_own_handed_over_lock(&work.here);
        self.revoke(id, &mut op.holdings, &footprint.spoils, None)
            .or_else(|blocked| {
                let split = work.here.iter().find_map(split_by).ok_or(blocked)?;
                self.bequeath_locks(id, op, split, &mut work.elsewhere)
            })
            .map_err(waits(Wait::Recalls))?;
        Ok(footprint.claims)
    }

    fn open_ballot(
        &mut self,
        id: OpId,
        op: &mut ChangeOp,
        Work { here, elsewhere, outcome }: Work,
        claims: ClaimSet,
    ) -> Result<(), Stop> {
        let age = self.claim(id, op, claims).map_err(waits(Wait::Claims))?;
        // A split carries the names with it, so creates already in the log must land first.
        let carries_names = |step: &Step| matches!(step, Step::Split { .. } | Step::Widen { .. });
        if here.iter().any(carries_names) && !self.leader.log.has_applied(op.claimed_at) {
            mark!("a split waited for creates that were in the log");
            return Err(self.block_on(id, Event::Applied)).map_err(waits(Wait::EarlierRecords));
        }
        let ballot = Ballot::new(self.cx.now, op.attempts, age, here, elsewhere, outcome);
        op.stage = Stage::Voting(Box::new(ballot));
        Ok(())
    }
}

fn truncated_by(step: &Step) -> Option<FileId> {
    let Step::Update(file, Update { size: Some(_), .. }) = step else { return None };
    Some(*file)
}

fn split_by(step: &Step) -> Option<(FileId, Stripes)> {
    let Step::Split { dir, stripes, .. } = step else { return None };
    Some((*dir, *stripes))
}
