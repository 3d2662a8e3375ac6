//! One group on a few simulated nodes, under constant appends and reads whose answers are checked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use fastrand::Rng;
use shoal_proto::{Membership, NodeId, Position, Term, Time, Timestamp, codec};
use shoal_raft::memory::MemoryDisk;
use shoal_raft::{GroupId, Limits, Placement, Replica, Setup, Status, Vouch, Wish, Witness};

use crate::ledger::{self, Input, Ledger, Output};

pub const GROUP: GroupId = GroupId(7);
const STEP: Duration = Duration::from_millis(5);
/// How often the managers hear from the leader, and the nodes from them.
const ROLL_CALL: Duration = Duration::from_millis(500);
/// How long a group may take to do what is expected of it.
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// So little of the log is kept for a member that is away, that it soon needs a snapshot.
pub const TIGHT: usize = 8 << 10;
/// What a time may lose on its way through a node's clock and back.
const ROUNDING: Duration = Duration::from_micros(1);

/// A promise that was not kept.
#[derive(Debug, PartialEq, Eq)]
pub enum Breach {
    LostEntry {
        line: u64,
    },
    StaleRead {
        answered: u64,
        acknowledged: u64,
    },
    TwoLeaders(Term),
    /// This term's leader was told that the one before had ended sooner than it did.
    FalseVacancy(Term),
    /// Or that its predecessors' leases would.
    LiveLease(Term),
}

#[derive(Default)]
pub struct Node {
    pub disk: MemoryDisk,
    replica: Option<Replica<Ledger>>,
    pub is_paused: bool,
    pub is_disk_stalled: bool,
    /// It is asked for no appends.
    pub is_idle: bool,
    /// A fault for its next turn.
    pub planted: Option<Input>,
    /// What it applies is not checked against the others.
    pub is_faulty: bool,
    clock_rate: f64,
    /// For how long its clock has stood still.
    pub lost_time: Duration,
    /// What its kept map says. It goes with the disk.
    hearsay: Membership,
}

pub struct Cluster {
    pub rng: Rng,
    pub now: Duration,
    pub nodes: Vec<Node>,
    /// Pairs of a sender and a receiver between which everything is lost.
    pub cuts: BTreeSet<(usize, usize)>,
    /// The chance that a message is lost, and again that it is repeated or much delayed.
    pub mischief: f64,
    /// What every message takes at least.
    pub latency: Duration,
    /// Pairs of a sender and a receiver between which everything waits.
    pub jams: BTreeSet<(usize, usize)>,
    /// The chance that a message has a byte changed. Unless it is zero, answers are not checked.
    pub garbling: f64,
    /// Whether the nodes are in a surge at a time.
    pub is_in_surge: fn(Duration) -> bool,
    /// Each with when it arrives, its sender and its receiver.
    in_flight: Vec<(Duration, usize, usize, Vec<u8>)>,
    placement: Placement,
    pub are_managers_away: bool,
    pub witness: Witness,
    limits: Limits,
    /// The latest move that the managers know of.
    last_move: Membership,
    /// Every line that any replica has applied.
    history: BTreeMap<u64, Vec<u8>>,
    pub acknowledged: u64,
    pub reads: u64,
    /// As the leader of the last read was told.
    pub do_all_keep_up: bool,
    /// Of each leader: since when it was told that the office was vacant.
    pub terms: BTreeMap<Term, Duration>,
    /// When each term's leader last answered a read.
    last_reads: BTreeMap<Term, Duration>,
    lease_ends: BTreeMap<Term, Duration>,
    /// How long the last leader to be elected had to wait for earlier leases.
    pub lease_wait: Duration,
    pub breach: Option<Breach>,
}

pub fn ids(nodes: &[usize]) -> Vec<NodeId> {
    nodes.iter().map(|&node| NodeId(node as u32)).collect()
}

impl Cluster {
    /// Returns once the group has been founded on `members`, and all have caught up.
    pub fn found(seed: u64, nodes: usize, members: &[usize]) -> Self {
        Self::found_with(seed, nodes, members, TIGHT)
    }

    pub fn found_with(seed: u64, nodes: usize, members: &[usize], spare_log_bytes: usize) -> Self {
        let limits =
            Limits { piece_bytes: 512, spare_log_bytes, data_bytes: 0, ..Limits::default() };
        let mut rng = Rng::with_seed(seed);
        let node = |_| Node { clock_rate: 0.95 + rng.f64() / 10.0, ..Node::default() };
        let mut cluster = Self {
            nodes: (0..nodes).map(node).collect(),
            rng,
            now: Duration::ZERO,
            cuts: BTreeSet::new(),
            mischief: 0.0,
            latency: Duration::ZERO,
            jams: BTreeSet::new(),
            garbling: 0.0,
            is_in_surge: |_| false,
            in_flight: Vec::new(),
            placement: Placement { members: ids(members), stood_down: [].into(), is_new: true },
            are_managers_away: false,
            witness: Witness::Absent,
            limits,
            last_move: Membership::default(),
            history: BTreeMap::new(),
            acknowledged: 0,
            reads: 0,
            do_all_keep_up: false,
            terms: BTreeMap::new(),
            last_reads: BTreeMap::new(),
            lease_ends: BTreeMap::new(),
            lease_wait: Duration::ZERO,
            breach: None,
        };
        (0..nodes).for_each(|node| cluster.start(node));
        cluster.settle();
        cluster.place(members);
        cluster
    }

    pub fn place(&mut self, members: &[usize]) {
        self.publish(Placement { members: ids(members), stood_down: [].into(), is_new: false });
    }

    /// As the managers place their own group.
    pub fn place_as_new(&mut self, members: &[usize]) {
        self.publish(Placement { members: ids(members), stood_down: [].into(), is_new: true });
    }

    fn publish(&mut self, placement: Placement) {
        self.placement = placement;
        for replica in self.nodes.iter_mut().filter_map(|node| node.replica.as_mut()) {
            replica.place(self.placement.clone());
        }
    }

    /// Tells one node of another placement than the rest, until it restarts or all are told.
    pub fn misplace(&mut self, node: usize, members: &[usize]) {
        if let Some(replica) = &mut self.nodes[node].replica {
            replica.place(Placement {
                members: ids(members),
                stood_down: [].into(),
                is_new: false,
            });
        }
    }

    fn clock(&self, node: usize) -> Time {
        Time((self.now - self.nodes[node].lost_time).mul_f64(self.nodes[node].clock_rate))
    }

    /// Tells only the `informed`, until they restart or all are placed again.
    pub fn stand_down(&mut self, node: usize, informed: &[usize]) {
        let placement =
            Placement { stood_down: [NodeId(node as u32)].into(), ..self.placement.clone() };
        for &node in informed {
            self.nodes[node].replica.iter_mut().for_each(|it| it.place(placement.clone()));
        }
    }

    pub fn wish(&mut self, node: usize, wish: Wish) {
        self.nodes[node].replica.iter_mut().for_each(|it| it.wish(wish));
    }

    pub fn is_up(&self, node: usize) -> bool {
        self.nodes[node].replica.is_some()
    }

    pub fn start(&mut self, node: usize) {
        let setup = Setup {
            group: GROUP,
            node: NodeId(node as u32),
            disk: Arc::new(self.nodes[node].disk.clone()),
            waker: Waker::noop().clone(),
            synced: Waker::noop().clone(),
            limits: self.limits,
        };
        let mut replica =
            Replica::open(self.clock(node), setup, self.rng.u64(..), Ledger::default());
        replica.place(self.placement.clone());
        replica.hear_of(&self.nodes[node].hearsay);
        self.nodes[node].replica = Some(replica);
    }

    pub fn crash(&mut self, node: usize) {
        self.nodes[node].replica = None;
        self.nodes[node].disk = self.copy_disk(node);
    }

    pub fn restart_on(&mut self, node: usize, disk: MemoryDisk) {
        (self.nodes[node].disk, self.nodes[node].hearsay) = (disk, Membership::default());
        self.start(node);
    }

    /// Restarts a node as after damage to its table.
    pub fn lose_table(&mut self, node: usize) {
        self.crash(node);
        self.nodes[node].disk.lose_tables();
        self.start(node);
    }

    pub fn copy_disk(&mut self, node: usize) -> MemoryDisk {
        self.nodes[node].disk.after_power_loss(&mut self.rng)
    }

    pub fn isolate(&mut self, node: usize) {
        self.cuts.extend((0..self.nodes.len()).flat_map(|other| [(node, other), (other, node)]));
    }

    /// Leaves `node` in touch with `peer` alone.
    pub fn pair(&mut self, node: usize, peer: usize) {
        self.isolate(node);
        self.cuts.retain(|pair| ![(node, peer), (peer, node)].contains(pair));
    }

    /// Leaves these in touch with each other, and the rest likewise.
    pub fn part(&mut self, side: &[usize]) {
        let others = (0..self.nodes.len()).filter(|node| !side.contains(node));
        let pairs = others.flat_map(|other| side.iter().map(move |&node| (node, other)));
        self.cuts = pairs.flat_map(|(node, other)| [(node, other), (other, node)]).collect();
    }

    pub fn lose_in_flight(&mut self, sender: usize, receiver: usize) {
        self.in_flight.retain(|(_, from, to, _)| (*from, *to) != (sender, receiver));
    }

    /// Tells a node that those which are down are lost.
    pub fn vouch(&mut self, node: usize) {
        let down = Vec::from_iter((0..self.nodes.len()).filter(|&other| !self.is_up(other)));
        self.vouch_with(
            node,
            &Vouch { lost: ids(&down).into_iter().collect(), ..Vouch::default() },
        );
    }

    pub fn vouch_with(&mut self, node: usize, vouch: &Vouch) {
        let now = self.clock(node);
        self.nodes[node].replica.as_mut().expect("it is up").vouch(now, vouch);
    }

    pub fn status(&self, node: usize) -> Option<Status> {
        self.nodes[node].replica.as_ref()?.status(self.clock(node))
    }

    pub fn leader(&self) -> Option<(usize, Status)> {
        let mut statuses =
            (0..self.nodes.len()).filter_map(|node| Some((node, self.status(node)?)));
        statuses.find(|(_, status)| status.is_leading)
    }

    /// Whether there is a leader, for which these vote and no others.
    pub fn has_seated(&self, members: &[usize]) -> bool {
        self.leader().is_some_and(|(_, status)| status.membership.has_seated(&ids(members)))
    }

    /// Whether a damaged disk counts as sound again: its node has heard of the last move and, if it
    /// is a member, has caught up.
    pub fn has_recovered(&self, node: usize) -> bool {
        let Some((_, Status { membership, caught_up, .. })) = self.leader() else { return false };
        let id = NodeId(node as u32);
        let is_whole = self.status(node).is_some_and(|status| status.wait.is_none());
        membership.since <= self.nodes[node].hearsay.since.max(Position::FOUNDING)
            && (!membership.contains(id) || is_whole && caught_up.contains(&id))
    }

    pub fn logged(&self, node: usize) -> (u64, u64) {
        self.nodes[node].disk.logged(GROUP)
    }

    /// Whether `node` has the entry that the log of `other` begins after, or has left it behind.
    pub fn has_base_of(&self, node: usize, other: usize) -> bool {
        self.nodes[node].disk.has_logged(GROUP, self.nodes[other].disk.base(GROUP))
    }

    pub fn saved_lines(&self, node: usize) -> usize {
        ledger::lines(&self.nodes[node].disk.saved(GROUP).1).len()
    }

    /// Runs for a while, and says how many more lines were acknowledged.
    pub fn run(&mut self, millis: u64) -> u64 {
        let (end, before) = (self.now + Duration::from_millis(millis), self.acknowledged);
        while self.now < end && self.breach.is_none() {
            self.now += STEP;
            (0..self.nodes.len()).for_each(|node| self.turn(node));
            if self.now.as_millis().is_multiple_of(ROLL_CALL.as_millis()) {
                self.call_the_roll();
            }
        }
        self.acknowledged - before
    }

    /// Runs to the very step after which something holds.
    #[track_caller]
    pub fn run_until(&mut self, holds: impl Fn(&Self) -> bool) {
        let deadline = self.now + TIMEOUT;
        while !holds(self) {
            assert_eq!(self.breach, None);
            assert!(self.now < deadline, "it never came to that");
            self.run(1);
        }
    }

    /// The managers note a move, and tell those nodes of it that are in touch with the leader.
    fn call_the_roll(&mut self) {
        let Some((leader, status)) = self.leader().filter(|_| !self.are_managers_away) else {
            return;
        };
        if status.membership.since > Position::FOUNDING {
            self.last_move.advance_to(&status.membership);
        }
        for (index, node) in self.nodes.iter_mut().enumerate() {
            let is_in_touch = !node.is_paused && !self.cuts.contains(&(leader, index));
            if let Some(replica) = node.replica.as_mut().filter(|_| is_in_touch) {
                node.hearsay.clone_from(&self.last_move);
                replica.hear_of(&node.hearsay);
            }
        }
    }

    /// Runs until the group is as it was placed, and then checks every member's table.
    pub fn settle(&mut self) {
        self.settle_by(self.now + TIMEOUT);
    }

    pub fn settle_by(&mut self, deadline: Duration) {
        let wanted = self.placement.members.clone();
        let is_settled = |(leader, status): (usize, Status)| {
            NodeId(leader as u32) == wanted[0]
                && status.membership.has_seated(&wanted)
                && BTreeSet::from_iter(&status.caught_up) == BTreeSet::from_iter(&wanted)
        };
        while self.run(100) == 0 || !self.leader().is_some_and(is_settled) {
            assert_eq!(self.breach, None);
            let statuses: Vec<_> = (0..self.nodes.len()).map(|node| self.status(node)).collect();
            assert!(self.now < deadline, "not settled on {wanted:?}: {statuses:?}");
        }
        for member in wanted {
            let saved = ledger::lines(&self.nodes[member.0 as usize].disk.saved(GROUP).1);
            let mut lines = (0..).zip(&saved);
            assert!(lines.all(|(line, text)| self.history.get(&line).is_none_or(|it| it == text)));
        }
    }

    fn turn(&mut self, index: usize) {
        let now = self.clock(index);
        let node = &mut self.nodes[index];
        if node.is_paused {
            return;
        }
        node.disk.set_in_surge((self.is_in_surge)(self.now));
        let arrived = self.in_flight.extract_if(.., |(due, from, to, _)| {
            *to == index && *due <= self.now && !self.jams.contains(&(*from, *to))
        });
        let Some(replica) = &mut node.replica else { return arrived.for_each(drop) };
        replica.hear_witness(self.witness);
        for (_, from, _, mut bytes) in arrived {
            if self.garbling > 0.0 && self.rng.f64() < self.garbling {
                let at = self.rng.usize(..bytes.len().min(48));
                bytes[at] = if self.rng.bool() { self.rng.u8(..) } else { self.rng.u8(..8) };
            }
            if let Ok(message) = codec::decode(&bytes) {
                replica.receive(now, NodeId(from as u32), message);
            }
        }
        if !node.is_disk_stalled && self.rng.bool() {
            node.disk.sync();
        }
        let text = self.rng.u64(..).to_le_bytes().to_vec();
        let append = (self.rng.u8(..6) == 0 && !node.is_idle).then_some(Input::Append(text));
        // Leases do rest on the clocks.
        let read = node.lost_time.is_zero().then_some(Input::Length);
        let inputs = [append, read, node.planted.take()];
        replica.turn(now, Timestamp::default(), inputs.into_iter().flatten());

        for (to, message) in replica.drain_messages() {
            let (to, mut is_unlucky) = (to.0 as usize, || self.rng.f64() < self.mischief);
            let (is_lost, is_repeated, is_late) = (is_unlucky(), is_unlucky(), is_unlucky());
            if !is_lost && !self.cuts.contains(&(index, to)) {
                for _ in 0..=u8::from(is_repeated) {
                    let delay =
                        Duration::from_millis(self.rng.u64(..if is_late { 3000 } else { 8 }));
                    self.in_flight.push((
                        self.now + self.latency + delay,
                        index,
                        to,
                        codec::encode(&message),
                    ));
                }
            }
        }
        let outputs: Vec<_> = replica.drain_outputs().collect();
        for output in outputs {
            self.breach =
                self.check(index, output).filter(|_| self.garbling == 0.0).or(self.breach.take());
        }
    }

    fn check(&mut self, node: usize, output: Output) -> Option<Breach> {
        match output {
            Output::Lease(term, end) => {
                let end = end.0.div_f64(self.nodes[node].clock_rate);
                let latest = self.lease_ends.entry(term).or_default();
                *latest = end.max(*latest);
                None
            }
            Output::Leading { term, vacant_since, inherited_until } => {
                let waits_until =
                    self.now.max(inherited_until.0.div_f64(self.nodes[node].clock_rate));
                self.lease_wait = waits_until - self.now;
                if self.lease_ends.range(..term).any(|(_, end)| *end > waits_until + ROUNDING) {
                    return Some(Breach::LiveLease(term));
                }
                let vacant_since = vacant_since.0.div_f64(self.nodes[node].clock_rate);
                let is_false = |(_, read): (_, &Duration)| *read > vacant_since + ROUNDING;
                let twin = self.terms.insert(term, vacant_since).map(|_| Breach::TwoLeaders(term));
                twin.or(self
                    .last_reads
                    .range(..term)
                    .any(is_false)
                    .then_some(Breach::FalseVacancy(term)))
            }
            Output::Applied { .. } if self.nodes[node].is_faulty => None,
            Output::Applied { line, text, is_acknowledged } => {
                if is_acknowledged {
                    self.acknowledged = self.acknowledged.max(line + 1);
                }
                let first = self.history.entry(line).or_insert_with(|| text.clone());
                (*first != text).then_some(Breach::LostEntry { line })
            }
            Output::DoAllKeepUp(is_so) => {
                self.do_all_keep_up = is_so;
                None
            }
            Output::Length(term, answered) => {
                self.last_reads.insert(term, self.now);
                self.reads += 1;
                let acknowledged = self.acknowledged;
                (answered < acknowledged).then_some(Breach::StaleRead { answered, acknowledged })
            }
        }
    }

    /// Accepts that lines have been lost, and checks only what happens from now on.
    pub fn write_off(&mut self) {
        self.history.clear();
        (self.acknowledged, self.breach) = (0, None);
    }
}
