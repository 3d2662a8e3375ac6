//! A shard's part in other shards' changes: giving facts, voting, and abiding by the outcome.
//!
//! Invariant: from before a prepare is logged until its outcome has applied, whoever leads holds
//! its claims and withholds the locks that it spoils. So the steps can still be taken when the
//! commit comes, and no client has cached what they change.

use shoal_locks::Scope;
use shoal_namespace::{Applied, Prepared, Probe, Record, Step, Ticket, TxnId};
use shoal_proto::lock::LockKey;
use shoal_proto::timeouts::OUTCOME_TIMEOUT;
use shoal_proto::{FileId, SessionId, ShardId, Time, Timestamp, mark};

use crate::claims::Age;
use crate::footprint::Footprint;
use crate::holdings::Holdings;
use crate::leader::{Blocked, Turn};
use crate::log::Handling;
use crate::operations::Op;
use crate::peer::Message;
use crate::waits::{Event, OpId};

pub struct Part {
    age: Age,
    /// Whose change it is, unless an earlier leader prepared it.
    session: Option<SessionId>,
    steps: Vec<Step>,
    footprint: Footprint,
    holdings: Holdings,
    stage: Stage,
    /// Present once the prepare has applied.
    ticket: Option<Ticket>,
    /// The directories here that it moves, and whether any was watched when it was prepared.
    moved: Vec<FileId>,
    is_watched: bool,
}

#[derive(Clone, Copy)]
enum Stage {
    /// Waiting for locks and claims.
    Clearing,
    Preparing,
    InDoubt {
        inquire_at: Time,
    },
    Resolving {
        committed: Option<Ticket>,
    },
}

pub struct ProbeOp {
    from: ShardId,
    asker: OpId,
    probes: Vec<Probe>,
    horizon: Ticket,
    /// The end of the log when it came.
    log_end: u64,
}

impl Part {
    pub fn is_in_doubt(&self) -> bool {
        self.ticket.is_some()
    }

    pub fn brings_locks(&self) -> bool {
        self.steps.iter().any(|step| matches!(step, Step::Inherit(_)))
    }

    fn doubted_keys(&self) -> impl Iterator<Item = LockKey> {
        let keys = self.footprint.spoils.iter();
        let unwatched = self.moved.iter().filter(|_| !self.is_watched);
        keys.filter_map(|scope| if let Scope::One(key) = scope { Some(*key) } else { None })
            .chain(unwatched.map(|dir| LockKey::Watch(*dir)))
    }
}

impl Turn<'_, '_> {
    pub fn on_probe(&mut self, from: ShardId, asker: OpId, probes: Vec<Probe>) {
        let (id, horizon) = (self.new_op(), self.namespace.last_ticket());
        for probe in &probes {
            if let Probe::Stripe(dir, count) = *probe {
                self.pause_stripe(dir, count);
            }
        }
        let log_end = self.leader.log.end();
        self.run(id, Box::new(Op::Probe(ProbeOp { from, asker, probes, horizon, log_end })));
    }

    /// A fact in doubt would do no harm, but would likely waste the asker an attempt.
    pub fn advance_probe(&mut self, id: OpId, op: &mut ProbeOp) -> Result<(), Blocked> {
        for probe in &op.probes {
            let key = match *probe {
                Probe::Name(dir, ref name) | Probe::Binding(dir, ref name) => {
                    LockKey::Name(dir, self.config.name_key.hash(name))
                }
                Probe::Node(file) | Probe::Linkable(file) => LockKey::Access(file),
                Probe::Empty(it) | Probe::Parent(it) | Probe::Changed(it) => LockKey::Inode(it),
                Probe::Stripe(dir, _) => {
                    self.await_stillness(id, dir, op.log_end)?;
                    continue;
                }
            };
            self.await_outcome(id, key, op.horizon)?;
        }
        let facts: Vec<_> =
            op.probes.iter().map(|probe| (probe.clone(), probe.read(self.view()))).collect();
        self.leader.trash.ranks.note_told(&facts);
        self.send(op.from, Message::Facts(op.asker, facts));
        Ok(())
    }

    /// What `is_upkeep` is an operator's order, or a shard's own change.
    pub fn on_prepare(
        &mut self,
        age: Age,
        session: Option<SessionId>,
        steps: Vec<Step>,
        is_upkeep: bool,
    ) {
        let txn = age.txn;
        match self.leader.ops.of_txn(txn) {
            Some(Op::Part(part @ Part { stage: Stage::InDoubt { .. }, .. })) => {
                self.send(txn.coordinator, self.vote_for(part));
            }
            Some(_) => {}
            // Silence would leave the coordinator with its claims, in the way of the repair.
            None if self.is_closed() && !is_upkeep => {
                self.send(txn.coordinator, Message::Vote(txn, None))
            }
            None => {
                let (id, part) = self.new_part(age, session, steps);
                self.run(id, Box::new(Op::Part(part)));
            }
        }
    }

    /// Takes over a transaction that an earlier leader prepared.
    pub fn resume_part(&mut self, Prepared { txn, ticket, steps }: Prepared) {
        // Its age is not logged. As the oldest it turns rivals away instead of having them queue,
        // and so can be in no cycle of waits.
        let since = Timestamp { seconds: i64::MIN, nanos: 0 };
        mark!("a new leader took over a prepared transaction");
        let (id, mut part) = self.new_part(Age { since, txn }, None, steps);
        let is_clear = self.revoke(id, &mut part.holdings, &part.footprint.spoils, None).is_ok();
        assert!(is_clear, "a new leader has granted no locks");
        let rival = self.leader.claims.contested(&part.footprint.claims);
        assert_eq!(rival, None, "two prepared transactions conflict");
        self.leader.claims.restore(part.age, &part.footprint.claims);
        part.holdings.claimed = Some((part.age, part.footprint.claims.clone()));
        self.doubt(id, &mut part, ticket, self.cx.now);
        self.leader.ops.put(id, Box::new(Op::Part(part)));
    }

    fn new_part(&mut self, age: Age, session: Option<SessionId>, steps: Vec<Step>) -> (OpId, Part) {
        let (id, footprint) = (self.new_op(), Footprint::of(&steps, self.config.name_key));
        self.leader.ops.begin_txn(age.txn, id);
        let (holdings, stage) = (Holdings::default(), Stage::Clearing);
        (
            id,
            Part {
                age,
                session,
                steps,
                footprint,
                holdings,
                stage,
                ticket: None,
                moved: Vec::new(),
                is_watched: false,
            },
        )
    }

    pub fn advance_part(&mut self, id: OpId, part: &mut Part) -> Result<(), Blocked> {
        let txn = part.age.txn;
        match part.stage {
            Stage::Clearing => self.clear_way(id, part),
            Stage::InDoubt { inquire_at } if inquire_at <= self.cx.now => {
                mark!("a shard in doubt asked for the outcome");
                self.send(txn.coordinator, Message::Inquire(txn));
                let inquire_at = self.cx.now + OUTCOME_TIMEOUT;
                part.stage = Stage::InDoubt { inquire_at };
                Err(self.block_until(id, inquire_at))
            }
            _ => Err(Blocked),
        }
    }

    fn clear_way(&mut self, id: OpId, part: &mut Part) -> Result<(), Blocked> {
        self.await_old_leases(id)?;
        // Were it to wait, its claims on other stripes would keep the widening waiting in turn.
        if self.leader.changes.are_paused(&part.steps) {
            return self.vote_against(part);
        }
        if !self.moved_by(&part.steps).is_empty() {
            self.await_returning_watchers(id)?;
        }
        self.revoke(id, &mut part.holdings, &part.footprint.spoils, None)?;
        let (age, claims) = (part.age, &part.footprint.claims);
        if part.holdings.claimed.is_none() {
            if self.leader.claims.enqueue(age, claims).is_err() {
                mark!("a younger transaction gave way to an older");
                return self.vote_against(part);
            }
            part.holdings.claimed = Some((age, claims.clone()));
        }
        if let Some(subject) = self.leader.claims.awaited(age, claims) {
            return Err(self.block_on(id, Event::Unclaimed(subject)));
        }
        if self.vouch_idle(&part.steps).is_err() {
            return self.vote_against(part);
        }
        let Some(steps) = self.leader.trash.ranks.vouch(&part.steps) else {
            return self.vote_against(part);
        };
        part.stage = Stage::Preparing;
        self.leader.log.push(
            Record::Prepare { txn: age.txn, session: part.session, steps },
            id,
            Handling::default(),
        );
        Err(Blocked)
    }

    pub fn on_part_applied(
        &mut self,
        id: OpId,
        part: &mut Part,
        applied: Applied,
    ) -> Result<(), Blocked> {
        let txn = part.age.txn;
        match (part.stage, applied) {
            (Stage::Preparing, Applied::Prepared(ticket)) => {
                for step in &part.steps {
                    match step {
                        Step::Bind { dir, to: Some(_), .. } => self.split_if_large(*dir),
                        Step::Pin(_) => self.pin(txn.into()),
                        // Should we be deposed, the next leader has them from `Bequests`.
                        Step::Inherit(locks) => {
                            for &(key, holder) in locks {
                                self.leader.cache_locks.inherit(self.cx.now, key, holder);
                            }
                        }
                        _ => {}
                    }
                }
                let blocked = self.doubt(id, part, ticket, self.cx.now + OUTCOME_TIMEOUT);
                self.send(txn.coordinator, self.vote_for(part));
                Err(blocked)
            }
            (Stage::Preparing, _) => self.vote_against(part),
            (Stage::Resolving { committed }, Applied::Noted) => {
                self.end_part(part);
                if committed.is_some() {
                    self.end_pause(&part.steps);
                    self.acknowledge(txn, &part.moved, part.session);
                }
                Ok(())
            }
            // Its record is right behind.
            _ => {
                mark!("an outcome overtook its prepare");
                Err(Blocked)
            }
        }
    }

    fn doubt(&mut self, id: OpId, part: &mut Part, ticket: Ticket, inquire_at: Time) -> Blocked {
        assert!(part.holdings.claimed.is_some(), "a prepared transaction holds no claims");
        part.moved = self.moved_by(&part.steps);
        part.is_watched = self.is_watched(&part.moved);
        self.leader.doubts.add(part.doubted_keys(), ticket);
        (part.stage, part.ticket) = (Stage::InDoubt { inquire_at }, Some(ticket));
        self.block_until(id, inquire_at)
    }

    pub fn on_outcome(&mut self, txn: TxnId, committed: Option<Ticket>) {
        if let Some(id) = self.leader.ops.id_of(txn) {
            let mut op = self.leader.ops.take(id).expect("a transaction has an operation");
            if matches!(*op, Op::Alert(_)) {
                self.tell_of_alert(txn);
            } else if let Op::Part(part) = &mut *op
                && self.resolve(id, part, committed).is_ok()
            {
                return;
            }
            self.leader.ops.put(id, op);
        } else if committed
            .is_some_and(|ticket| ticket <= self.namespace.last_ticket() || self.is_serving())
            && self.leader.cache_locks.watches_handed_over_until().is_none()
        {
            mark!("a commit came that was resolved already");
            // Our store has had that vote and has it no more. A deposed leader, which may never
            // have had it, must not say that it is resolved. A confirmed one has lost it to a vouch.
            self.send(txn.coordinator, Message::Resolved(txn));
        }
    }

    fn resolve(
        &mut self,
        id: OpId,
        part: &mut Part,
        committed: Option<Ticket>,
    ) -> Result<(), Blocked> {
        match part.stage {
            Stage::Clearing => {
                self.end_part(part);
                return Ok(());
            }
            Stage::Resolving { .. } => {}
            Stage::Preparing | Stage::InDoubt { .. } => {
                part.stage = Stage::Resolving { committed };
                self.leader.log.push(
                    Record::Resolve { txn: part.age.txn, committed },
                    id,
                    Handling::default(),
                );
            }
        }
        Err(Blocked)
    }

    fn vote_for(&self, part: &Part) -> Message {
        match part.ticket.filter(|_| part.is_watched || self.is_watched(&part.moved)) {
            Some(ticket) => Message::WatchedVote(part.age.txn, ticket),
            None => Message::Vote(part.age.txn, part.ticket),
        }
    }

    fn vote_against(&mut self, part: &mut Part) -> Result<(), Blocked> {
        self.end_part(part);
        self.send(part.age.txn.coordinator, Message::Vote(part.age.txn, None));
        Ok(())
    }

    fn end_part(&mut self, part: &mut Part) {
        self.let_go(&mut part.holdings);
        self.leader.ops.end_txn(part.age.txn);
        for (key, ticket) in part.doubted_keys().zip(part.ticket.into_iter().cycle()) {
            self.leader.doubts.resolve(key, ticket);
            self.leader.waits.signal(Event::Resolved(key));
        }
    }
}
