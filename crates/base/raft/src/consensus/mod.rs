//! One member of one Raft group: raft-rs, and the rules that we keep around it.
//!
//! This file moves entries from raft-rs to the log and from the log to the table. The rules are in
//! `election`, `leases`, `leader`, `succession`, `follower`, `standing`, `witness`, `salvage` and `consistency`.

mod bids;
mod catch_up;
mod consistency;
mod election;
mod expiry;
mod feeding;
mod follower;
mod lag;
mod leader;
mod leases;
mod log;
mod outbox;
mod rejoin;
mod reshape;
mod routine;
mod salvage;
mod snapshot;
mod space;
mod standing;
mod succession;
mod tally;
pub mod timing;
mod witness;
mod yielding;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::{
    self, ConfChangeSingle, ConfChangeType, ConfChangeV2, ConfState, EntryType, MessageType,
};
use shoal_proto::{NodeId, Term, Time, codec};
use shoal_state_machine::{LEADER_TURN, Store};

use self::bids::Bidding;
pub use self::bids::Wish;
use self::catch_up::{Horizon, TAKE_SNAPSHOT};
use self::consistency::Consistency;
use self::lag::Lag;
use self::leader::Leadership;
use self::leases::Leases;
use self::log::CachedLog;
use self::outbox::Outbox;
use self::rejoin::Inquiry;
use self::reshape::Change;
use self::salvage::{Loan, Salvage};
use self::snapshot::{Incoming, Source};
use self::space::Intake;
use self::tally::Tally;
pub use self::witness::Witness;
use self::yielding::{ChangeCounter, Yielding};
use crate::disk::{Applied, Digest, Disk, Entry, Membership, Need, Position, Table};
use crate::message::{Body, Incarnation, Kind, Message, Raft};
use crate::{FloodLimits, GroupId, Placement, Setup, Status, Wait};

/// The most that one append carries, unless a single entry is larger.
const APPEND_BYTES: u64 = 512 << 10;
/// How many appends may be on their way to a follower. When all are, the next grows larger.
const APPENDS_IN_FLIGHT: usize = 32;
/// About as much as a turn applies: a few milliseconds' worth.
const APPLY_BYTES: usize = 128 << 10;
/// With this much proposed and not yet applied, a leader takes no more work.
const UNAPPLIED_BYTES: usize = 16 << 20;

/// What a simulation tightens, to reach with little data what a server reaches with much.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The size of one piece of a snapshot, and of the slice that one consistency check reads.
    pub piece_bytes: usize,
    /// How much of the log is kept for a member that is away, to spare it a snapshot. A disk with room
    /// keeps up to 64 times as much.
    pub spare_log_bytes: usize,
    /// An entry with so many bytes for each change carries file data.
    pub data_bytes: usize,
    /// Where no hardware can fail, replicas that differ show a bug, which rebuilding one would hide.
    pub is_divergence_fatal: bool,
    pub flood: FloodLimits,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            piece_bytes: 1 << 20,
            spare_log_bytes: 64 << 20,
            data_bytes: 512,
            is_divergence_fatal: false,
            flood: FloodLimits::default(),
        }
    }
}

pub struct Consensus {
    group: GroupId,
    me: NodeId,
    limits: Limits,
    rng: fastrand::Rng,
    raft: raft::Raft<CachedLog>,
    disk: Arc<dyn Disk>,
    table: Box<dyn Table>,
    applied: Applied,
    outbox: Outbox,
    placement: Option<Placement>,
    /// The latest membership that the managers have told of.
    hearsay: Membership,
    witness: Witness,
    /// Whether it may elect while the witness is silent.
    has_fresh_term: bool,
    leadership: Option<Leadership>,
    incoming: Option<Incoming>,
    /// What every member keeps while one of them needs a copy of the table.
    common_snapshot: Option<Source>,

    /// Present until the replica has made up for whatever its restart may have cost it.
    inquiry: Option<Inquiry>,
    next_question: Time,
    /// Who has asked, and what must be applied before they are answered.
    questions: BTreeMap<NodeId, u64>,
    has_lost_a_disk: bool,
    /// Present if the log has lost its table. The replica is then in doubt until it is retired.
    salvage: Option<Salvage>,
    loans: BTreeMap<NodeId, Loan>,
    /// Its table has been emptied or borrowed, and it must be opened afresh.
    is_retired: bool,

    /// Until then it elects nobody, itself included: a leader's lease rests on that.
    promised_until: Time,
    /// No other leader's lease has rested since then on any who voted for this replica.
    vacant_since: Time,
    leases: Leases,
    next_campaign: Time,
    /// The term and the vote, as last noted.
    ballot: (u64, u64),
    tally: Tally,
    failed_elections: u32,

    everyone_has: u64,
    horizon: Horizon,
    next_housekeeping: Time,
    /// Since when the table has taken no entries.
    backlogged_since: Option<Time>,
    intake: Intake,
    lag: Lag,
    yielding: Yielding,
    bidding: Bidding,
    consistency: Consistency,
}

impl Consensus {
    pub fn open(now: Time, setup: &Setup, seed: u64, changes_in: ChangeCounter) -> Self {
        setup.disk.note_need(setup.group, Need::Unmet);
        let mut table = setup.disk.table(setup.group);
        table.wake_with(setup.waker.clone());
        // No snapshot is taken up again after a start.
        table.unstage();
        let applied = table.recover();
        let (log, orphan) =
            CachedLog::open(setup.disk.log(setup.group, setup.synced.clone()), &applied);
        let config = raft::Config {
            id: raft_id(setup.node),
            applied: applied.position.index,
            pre_vote: true,
            max_size_per_msg: APPEND_BYTES,
            max_inflight_msgs: APPENDS_IN_FLIGHT,
            // Followers answer nobody, so they can wait for the next append or heartbeat to learn it.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let horizon = Horizon::new(setup.limits.spare_log_bytes, applied.position.index);
        let silence = slog::Logger::root(slog::Discard, slog::o!());
        let mut rng = fastrand::Rng::with_seed(seed);
        Self {
            group: setup.group,
            me: setup.node,
            limits: setup.limits,
            outbox: Outbox::new(setup.group, Incarnation(rng.u64(..))),
            rng,
            raft: raft::Raft::new(&config, log, &silence).expect("the configuration is constant"),
            disk: setup.disk.clone(),
            table,
            applied,
            placement: None,
            hearsay: Membership::default(),
            witness: Witness::Absent,
            has_fresh_term: false,
            leadership: None,
            incoming: None,
            common_snapshot: None,
            inquiry: Some(Inquiry::new(now, setup.node, setup.disk.has_replaced_damage())),
            next_question: now,
            questions: BTreeMap::new(),
            has_lost_a_disk: setup.disk.has_replaced_damage(),
            salvage: orphan.map(|log| Salvage::new(now, log)),
            loans: BTreeMap::new(),
            is_retired: false,
            promised_until: now + timing::PROMISE,
            vacant_since: now,
            leases: Leases::new(now),
            next_campaign: now,
            ballot: (0, 0),
            tally: Tally::default(),
            failed_elections: 0,
            everyone_has: 0,
            horizon,
            next_housekeeping: now,
            backlogged_since: None,
            intake: Intake::default(),
            lag: Lag::default(),
            yielding: Yielding::new(changes_in),
            bidding: Bidding::default(),
            consistency: Consistency::new(now),
        }
    }

    /// Starts again from the disk, and keeps only what it has been told.
    pub fn reopen(&mut self, now: Time, setup: &Setup, seed: u64) {
        let (leader, lender) = (self.intake.dropped_for, self.raft.store().copied_from);
        let (placement, hearsay) = (self.placement.take(), std::mem::take(&mut self.hearsay));
        let opened = Self::open(now, setup, seed, self.yielding.changes_in);
        *self = Self { placement, hearsay, witness: self.witness, ..opened };
        self.salvage.iter_mut().for_each(|salvage| salvage.prefer(leader));
        self.raft.mut_store().copied_from = lender;
    }

    pub fn place(&mut self, placement: Placement) {
        self.placement = Some(placement);
        self.next_question = Time::default();
    }

    pub fn store(&mut self) -> &mut dyn Store {
        self.table.as_mut()
    }

    /// The digest of every write so far, which whoever applies an entry must bring up to date.
    pub fn writes(&mut self) -> &mut Digest {
        &mut self.applied.writes
    }

    /// `now` is read after the message arrived.
    pub fn receive(&mut self, now: Time, from: NodeId, message: Message) {
        if from == self.me || self.is_retired {
            return;
        }
        let is_stranger = self.outbox.meet(from, &message);
        if is_stranger {
            self.forget(from);
        }
        let is_question = matches!(message.body, Body::Question);
        let is_misaddressed = !is_question && !self.outbox.is_for_me(&message);
        if is_misaddressed || (is_stranger && self.is_in_doubt()) {
            // Any message would do to show the sender this incarnation.
            self.outbox.send(from, Body::Question);
        }
        match message.body {
            _ if is_misaddressed => {}
            Body::Envelope { .. } => {}
            Body::Question => self.handle_question(from),
            Body::Answer(answer) => self.handle_answer(now, from, answer),
            Body::Borrow(borrow) => self.handle_borrow(now, from, borrow),
            Body::Loan(piece) => self.handle_loan(now, from, piece),
            Body::NoLoan => self.handle_refusal(from),
            // The candidate may hold the entry that removed this replica, and not know that it is
            // committed. Once it does, it needs no vote from here.
            Body::Raft(Raft { kind: Kind::PreVote, .. }) if self.is_in_doubt() => {
                self.handle_question(from)
            }
            Body::Raft(raft @ Raft { kind: Kind::PreVoteReply, refusal: Some(_), .. })
                if self.is_in_doubt() && raft.is_well_formed() =>
            {
                self.enter_term(raft.term)
            }
            _ if self.is_in_doubt() => {}
            Body::Heartbeat(heartbeat) => self.handle_heartbeat(now, from, heartbeat),
            Body::Digest(position, digest) => self.handle_digest(from, position, digest),
            Body::Resignation(resignation) => self.handle_resignation(now, from, resignation),
            Body::Bid { term } => self.handle_bid(now, from, term),
            Body::Yield(last) => self.handle_yield(from, last),
            Body::Echo(echo) => self.handle_echo(now, from, echo),
            Body::Raft(raft) => self.handle_raft(now, from, raft),
            Body::Piece(piece) => self.handle_piece(now, from, piece),
            Body::NextPiece { snapshot, from: key } => {
                self.handle_next_piece(now, from, snapshot, key)
            }
        }
    }

    /// Drops all that was believed of a peer's log, and all that was about to be said on that belief.
    fn forget(&mut self, peer: NodeId) {
        self.raft.msgs.retain(|message| message.to != raft_id(peer));
        self.tally.forget(peer);
        let Some(leadership) = &mut self.leadership else { return };
        leadership.forget(peer);
        let last_index = self.raft.raft_log.last_index();
        if let Some(progress) = self.raft.mut_prs().get_mut(raft_id(peer)) {
            progress.become_probe();
            (progress.matched, progress.next_idx) = (0, last_index + 1);
        }
    }

    fn step(&mut self, now: Time, from: NodeId, message: eraftpb::Message) {
        let message = eraftpb::Message { from: raft_id(from), to: raft_id(self.me), ..message };
        self.raft.step(message).expect("raft-rs refuses only proposals");
        self.note_role(now);
    }

    /// Takes in what the disk has synced, and acts on the time.
    pub fn tick(&mut self, now: Time) {
        self.note_synced();
        if self.is_retired {
            return;
        }
        if self.salvage.is_some() {
            self.disk.note_need(self.group, self.need(now));
            return self.tick_salvage(now);
        }
        self.report_applied();
        self.table.expect(self.raft.store().unapplied_bytes());
        self.backlogged_since =
            self.backlogged_since.or(Some(now)).filter(|_| self.table.is_backlogged());
        self.tick_witness(now);
        self.tick_standing(now);
        self.tick_election(now);
        self.tick_bidding(now);
        self.tick_leader(now);
        self.tick_yielding(now);
        if now >= self.next_housekeeping {
            self.next_housekeeping = now + timing::HOUSEKEEPING;
            self.loans.retain(|_, loan| now < loan.until);
            self.disk.note_need(self.group, self.need(now));
            self.compact(now);
        }
        self.tick_consistency(now);
    }

    fn compact(&mut self, now: Time) {
        let durable = self.table.checkpoint().index.min(self.raft.raft_log.applied);
        // A full disk keeps no log for others: its table may have no other room to grow in.
        let may_keep = self.witness == Witness::Silent && !self.disk.is_short_of_space();
        let everyone_has = if may_keep { 0 } else { self.everyone_has };
        if self.disk.is_short_of_space() {
            self.horizon.look_back(self.raft.store());
        }
        let horizon = self.horizon.index(self.disk.spare_log_bytes());
        let unneeded = if self.disk.is_full() { durable } else { everyone_has.max(horizon) };
        let index = durable.min(unneeded).min(self.pinned(now).unwrap_or(u64::MAX));
        self.raft.mut_store().compact(index);
        self.review_common_snapshot();
        let committed = self.raft.raft_log.committed;
        let is_overtaken = |it: &mut Incoming| it.snapshot.position.index <= committed;
        if self.raft.snap().is_none() && self.incoming.take_if(is_overtaken).is_some() {
            self.table.unstage();
        }
    }

    /// Installs the snapshot that raft-rs has accepted, and says whether there was one.
    ///
    /// The table goes first. A crash before the log follows leaves a log that does not lead on from
    /// the table, which is dropped at the next start.
    pub fn install_snapshot(&mut self) -> bool {
        if self.raft.snap().is_none() || self.is_retired {
            return false;
        }
        let incoming = self.incoming.take().expect("it was offered when complete");
        self.raft.mut_store().copied_from = incoming.source(self.me);
        (self.applied, self.common_snapshot) = (incoming.snapshot, None);
        self.table.install(&self.applied);
        self.consistency.forget_table();
        self.raft.mut_store().restart_at(self.applied.position);
        self.raft.raft_log.stable_snap(self.applied.position.index);
        true
    }

    /// Hands the log what is new, and the outbox what raft-rs has to say.
    pub fn write(&mut self, now: Time) {
        if self.is_retired {
            return;
        }
        if self.salvage.is_some() {
            return self.answer_questions(now);
        }
        let entries = self.raft.raft_log.unstable_entries().to_vec();
        if let Some(last) = entries.last() {
            self.raft.raft_log.stable_entries(last.index, last.term);
        }
        entries.iter().for_each(|entry| self.yielding.note(entry));
        let state = self.raft.hard_state();
        self.raft.mut_store().write(now, &state, entries);

        let (premature, due) = self.sort_messages();
        if self.leadership.is_some() {
            self.raft.msgs = premature;
        }
        for message in due {
            let to = node_id(message.to);
            let Some(raft) = Raft::pack(message, now - self.promised_until, self.leases.left(now))
            else {
                continue;
            };
            match raft.kind {
                Kind::PreVote | Kind::PreVoteReply | Kind::TakeOver => {
                    self.outbox.send(to, Body::Raft(raft))
                }
                // Followers sync alongside the leader.
                Kind::Append => self.send_once_ballot_is_synced(to, Body::Raft(raft)),
                _ => self.outbox.send_after(self.raft.store().written(), to, Body::Raft(raft)),
            }
        }
        self.answer_questions(now);
    }

    /// Takes raft-rs's messages: those that must wait, and the rest. A learner gets only what is
    /// committed, lest it outlive the leader's disk with a log that sets a floor out of voters' reach.
    fn sort_messages(&mut self) -> (Vec<eraftpb::Message>, Vec<eraftpb::Message>) {
        std::mem::take(&mut self.raft.msgs).into_iter().partition(|message| {
            message.msg_type == MessageType::MsgAppend
                && !self.applied.membership.voters.contains(&node_id(message.to))
                && message.index + message.entries.len() as u64 > self.raft.raft_log.committed
        })
    }

    /// A sole voter leads before it has synced its term, and after a crash could use it again.
    fn send_once_ballot_is_synced(&mut self, to: NodeId, body: Body) {
        let log = self.raft.store();
        if log.is_ballot_synced() {
            self.outbox.send(to, body);
        } else {
            self.outbox.send_after(log.written(), to, body);
        }
    }

    pub fn drain_messages(&mut self) -> impl Iterator<Item = (NodeId, Message)> {
        self.outbox.drain(self.raft.store().synced())
    }

    /// The next entries to apply.
    pub fn committed(&self, now: Time) -> Vec<Entry> {
        let range = self.applicable(now);
        if range.is_empty() { Vec::new() } else { self.raft.store().read(range, APPLY_BYTES) }
    }

    fn applicable(&self, now: Time) -> Range<u64> {
        let log = &self.raft.raft_log;
        let is_held = self.is_retired || self.table.is_backlogged();
        let on_hand = if self.may_outrun_disk(now) { log.committed } else { log.persisted };
        let last = if is_held { 0 } else { log.committed.min(on_hand).min(self.yielding.limit()) };
        self.applied.position.index + 1..last + 1
    }

    /// The followers can commit without the leader's disk, so a leader does not wait for one that is
    /// late. A crash may then leave the table ahead of the log, which starts afresh from it as from a
    /// snapshot. Earlier terms' entries and changes of membership do wait, and all once memory is full.
    fn may_outrun_disk(&self, now: Time) -> bool {
        self.leadership.is_some()
            && self.raft.store().delay(now) >= timing::LATE_SYNC
            && !self.raft.has_pending_conf()
            && !self.raft.store().is_backlogged()
    }

    /// Counts an entry as applied, and returns it if it is for the machine.
    pub fn apply<'a>(&mut self, now: Time, entry: &'a Entry) -> Option<&'a [u8]> {
        self.applied.position = log::position(entry);
        self.horizon.pass(entry);
        if let Some(leadership) = self.leadership.as_mut().filter(|it| it.term == entry.term) {
            leadership.unapplied_bytes -= entry.data.len();
        }
        if entry.entry_type == EntryType::EntryNormal {
            if entry.context == TAKE_SNAPSHOT {
                self.take_common_snapshot();
            } else if let Ok(slice) = codec::decode(&entry.context) {
                self.start_scan(slice);
            }
            self.table.enter(entry);
            return (!entry.data.is_empty()).then_some(&entry.data);
        }
        if let Ok(change) = codec::decode(&entry.data) {
            self.change_membership(now, change);
        }
        None
    }

    fn change_membership(&mut self, now: Time, change: Change) {
        // What has waited for a learner would take it past its promotion without telling it of that.
        self.raft.msgs = self.sort_messages().1;
        let (node, change_type) = change.for_raft();
        let change = ConfChangeSingle { change_type, node_id: raft_id(node), ..Default::default() };
        let change = ConfChangeV2 { changes: vec![change].into(), ..Default::default() };
        if let Ok(state) = self.raft.apply_conf_change(&change) {
            self.applied.membership = Membership {
                since: self.applied.position,
                voters: state.voters.into_iter().map(node_id).collect(),
                learners: state.learners.into_iter().map(node_id).collect(),
            };
            if change_type == ConfChangeType::AddLearnerNode {
                self.take_common_snapshot();
            }
        }
        // A member can be elected with its own removal still in its log. raft-rs would let it lead
        // on, and panic at its next sync.
        if !self.raft.promotable() && self.raft.state != StateRole::Follower {
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
            self.note_role(now);
        }
    }

    /// Ends a run of [`Self::apply`].
    pub fn finish_applying(&mut self) {
        self.table.advance(&self.applied);
        self.report_applied();
    }

    fn report_applied(&mut self) {
        // To raft-rs nothing is applied before it is synced, be it an entry or a snapshot.
        let index = self.applied.position.index.min(self.raft.raft_log.persisted);
        self.raft.commit_apply(index);
        self.raft.mut_store().evict(index);
    }

    /// When it next has something to do, if nothing arrives and nothing is synced.
    pub fn deadline(&self, now: Time, is_machine_at_rest: bool) -> Time {
        match &self.leadership {
            _ if self.is_finished() => now,
            _ if self.is_retired => now + timing::HOUSEKEEPING,
            _ if !self.applicable(now).is_empty() => now,
            Some(leadership) if is_machine_at_rest && self.unapplied().is_empty() => {
                leadership.next_heartbeat
            }
            Some(leadership) => leadership.next_heartbeat.min(now + LEADER_TURN),
            None if self.yielding.is_on => now + timing::HEARTBEAT,
            None if self.inquiry.is_some() => self.next_question,
            None if self.raft.promotable() => self.next_campaign.min(self.next_housekeeping),
            None => self.next_housekeeping,
        }
    }

    pub fn has_room_for_proposals(&self) -> bool {
        self.leadership.as_ref().is_none_or(|it| it.unapplied_bytes < UNAPPLIED_BYTES)
    }

    pub fn unapplied(&self) -> Range<u64> {
        let first = self.applied.position.index + 1;
        first..self.leadership.as_ref().map_or(first, |_| self.raft.raft_log.last_index() + 1)
    }

    /// It is retired and has finished writing, so a new one can take its place.
    pub fn is_finished(&self) -> bool {
        self.is_retired && self.raft.store().synced() == self.raft.store().written()
    }

    /// The leader to send requests to. It names itself only while it is in office.
    pub fn leader(&self) -> Option<NodeId> {
        match self.raft.leader_id {
            raft::INVALID_ID => None,
            _ if self.leadership.is_some() => self.office().map(|_| self.me),
            leader => Some(node_id(leader)),
        }
    }

    /// `None` if it holds nothing, and is not meant to.
    pub fn status(&self, now: Time) -> Option<Status> {
        if self.applied.is_empty() && self.is_unwanted() {
            return None;
        }
        let verdict = self.verdict();
        let is_outsider = verdict == Some(Err(Wait::CatchingUp));
        let wait = match verdict {
            // Answers of different ages can look so for a moment.
            Some(Err(Wait::Forgotten)) if !self.is_long_unled(now) => Some(Wait::CatchingUp),
            Some(Err(wait @ Wait::Forgotten)) => Some(wait),
            Some(Err(wait)) if self.is_in_doubt() => Some(wait),
            _ if self.has_lost_witnessed(now) => Some(Wait::Forgotten),
            _ if self.stall(now) >= timing::STALL || self.lacks_room(now) => Some(Wait::Disk),
            verdict => verdict.map(|_| Wait::CatchingUp),
        };
        Some(Status {
            group: self.group,
            term: Term(self.raft.term),
            leader: self.leader(),
            is_leading: self.is_confirmed(now),
            may_bid: self.may_bid(now),
            keeps_lead: self.leadership.is_some() && self.wishes_to_lead(),
            membership: self.applied.membership.clone(),
            caught_up: self.caught_up(),
            differing: self.differing(),
            committed: self.raft.raft_log.committed,
            applied: self.applied.position.index,
            to_witness: (self.is_confirmed(now) && matches!(self.witness, Witness::Saw(_)))
                .then_some(self.applied.position),
            sync_delay: self.raft.store().delay(now),
            lag: self.lag(now),
            wait: self.salvage_wait(now).or(wait),
            unheard: (self.inquiry.as_ref().zip(self.placement.as_ref()))
                .map(|(inquiry, placement)| inquiry.silent(placement.members.iter().copied()))
                .unwrap_or_default(),
            is_forgetful: !is_outsider && self.standing().is_forgetful(),
        })
    }

    /// Takes in, with no leader to say so, that an entry is committed.
    fn note_committed(&mut self, entry: Position) {
        if entry.term != 0 && self.leadership.is_none() {
            self.raft.raft_log.maybe_commit(entry.index, entry.term);
        }
    }

    fn is_stood_down(&self, node: NodeId) -> bool {
        self.placement.as_ref().is_some_and(|placement| placement.stood_down.contains(&node))
    }

    /// How long the log or the table has kept it waiting.
    fn stall(&self, now: Time) -> Duration {
        let backlog = now - self.backlogged_since.unwrap_or(now);
        self.raft.store().delay(now).max(backlog)
    }

    fn last(&self) -> Position {
        let log = &self.raft.raft_log;
        Position { term: log.last_term(), index: log.last_index() }
    }
}

/// raft-rs takes 0 to mean nobody.
fn raft_id(node: NodeId) -> u64 {
    u64::from(node.0) + 1
}

fn node_id(raft_id: u64) -> NodeId {
    NodeId((raft_id - 1) as u32)
}

fn message(msg_type: MessageType, term: u64) -> eraftpb::Message {
    eraftpb::Message { msg_type, term, ..eraftpb::Message::default() }
}

fn conf_state(membership: &Membership) -> ConfState {
    let Membership { voters, learners, .. } = membership;
    ConfState::from((voters.iter().copied().map(raft_id), learners.iter().copied().map(raft_id)))
}
