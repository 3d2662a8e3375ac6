//! A node's replicas, each with its queues and a thread of control of its own.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;
use std::vec::Drain;

use parking_lot::{Mutex, RwLock};
use shoal_proto::load::{Delays, WaitKind};
use shoal_proto::{Membership, NodeId, Time};
use shoal_rpc::Env;
use shoal_state_machine::Machine;

use crate::disk::Disk;
use crate::heartbeat_repeater::HeartbeatRepeater;
use crate::inputs::{Inputs, Queue};
use crate::{GroupId, Limits, Message, Placement, Replica, Setup, Status, Vouch, Witness};

/// How much of its peers' messages may wait for a group. Raft sends again what is dropped.
const QUEUED_MESSAGE_BYTES: usize = 64 << 20;
/// A turn takes no more inputs after this long, so that no load can delay a heartbeat.
const TURN: Duration = Duration::from_millis(2);
/// How old a [`Status`] may be, unless the leader has changed.
const STATUS_AGE: Duration = Duration::from_millis(20);

/// The process around the replicas. It is called from the groups' threads, and must not block.
pub trait Owner: Send + Sync + 'static {
    type Machine: Machine;

    fn machine(&self, group: GroupId) -> Self::Machine;

    /// Asked before each turn.
    fn witness(&self, _group: GroupId) -> Witness {
        Witness::Absent
    }

    /// Whether peers' messages for this group are taken.
    fn heeds(&self, _group: GroupId) -> bool {
        true
    }

    /// Sends if it can. The other end passes the message to [`Replicas::deliver`].
    fn send(&self, to: NodeId, message: Message);

    /// Takes one turn's outputs.
    fn emit(&self, group: GroupId, outputs: Drain<'_, <Self::Machine as Machine>::Output>);

    /// Tells how long one turn's inputs had waited in their queues.
    fn dequeued(&self, _delays: &Delays) {}

    /// A hint. It names this node only while its machine leads.
    fn leader_changed(&self, _group: GroupId, _leader: Option<NodeId>) {}
}

/// Takes a turn, and says when the next is due, or that there will be none.
pub type Work = Box<dyn FnMut(&Waker) -> Option<Time> + Send>;

/// The clocks, the disk and the scheduler of a real machine or a simulated one.
pub trait Platform: Send + Sync {
    fn env(&self) -> &Env;

    fn disk(&self) -> Arc<dyn Disk>;

    fn limits(&self) -> Limits {
        Limits::default()
    }

    /// A hint, to be repeated, of how much memory a surge might take.
    fn expect_surge(&self, _bytes: usize) {}

    /// Calls `work` soon, then whenever it is due or the returned waker, which it is passed, wakes.
    fn spawn(&self, group: GroupId, work: Work) -> Waker;
}

/// An input that was not taken.
#[derive(Debug)]
pub enum Rejected<Input> {
    /// This node has no replica of the group.
    Absent(Input),
    Full(Input),
}

/// The replicas on one node. Dropping it stops them.
pub struct Replicas<M: Machine> {
    node: NodeId,
    platform: Arc<dyn Platform>,
    owner: Arc<dyn Owner<Machine = M>>,
    /// Written only when a replica starts. A writer waits for every reader that has lost its core,
    /// and heartbeats would wait behind it.
    running: RwLock<BTreeMap<GroupId, Handle<M::Input>>>,
    briefing: Mutex<Briefing>,
}

/// What a replica is told when it starts.
#[derive(Default)]
struct Briefing {
    placements: BTreeMap<GroupId, Placement>,
    hearsay: BTreeMap<GroupId, Membership>,
}

/// Each input with the time of its arrival.
type Queues<Input> = Inputs<(Time, Input)>;

struct Handle<Input> {
    mailbox: Arc<Mutex<Mailbox>>,
    /// Apart from the mailbox: this lock is so busy that its holder often loses its core, and no
    /// heartbeat may wait for that.
    waiting: Arc<Mutex<Queues<Input>>>,
    waker: Waker,
}

/// What else passes between a replica and the rest of the process.
struct Mailbox {
    messages: Vec<(NodeId, Message)>,
    message_bytes: usize,
    placement: Option<Placement>,
    hearsay: Option<Membership>,
    vouch: Option<Vouch>,
    is_stood_down: bool,
    is_stopped: bool,
    status: Option<Status>,
    heartbeat_repeater: HeartbeatRepeater,
}

impl<M: Machine> Replicas<M> {
    /// Starts every replica that the disk holds.
    pub fn start(
        node: NodeId,
        platform: Arc<dyn Platform>,
        owner: impl Owner<Machine = M>,
    ) -> Self {
        let (running, briefing) = Default::default();
        let replicas = Self { node, platform, owner: Arc::new(owner), running, briefing };
        replicas.platform.disk().groups().into_iter().for_each(|group| replicas.run(group));
        replicas
    }

    /// Says where a group should be, whether or not that is here. This creates a replica that is
    /// wanted, and lets one that is not free its space once the group has removed it.
    pub fn place(&self, group: GroupId, placement: Placement) {
        let is_wanted = placement.members.contains(&self.node);
        let earlier = self.briefing.lock().placements.insert(group, placement.clone());
        if earlier.as_ref() != Some(&placement) {
            self.post(group, |mailbox| mailbox.placement = Some(placement));
            if is_wanted {
                self.run(group);
            }
        }
    }

    /// Says that a group has had this membership, whether or not it is or was here. A node must be
    /// told what it knew of this before a restart, before it is delivered any message.
    pub fn hear_of(&self, group: GroupId, membership: &Membership) {
        let earlier = self.briefing.lock().hearsay.insert(group, membership.clone());
        if earlier.as_ref() != Some(membership) {
            self.post(group, |mailbox| mailbox.hearsay = Some(membership.clone()));
        }
    }

    /// A message for a group that is not here starts an empty replica: it may have been here before
    /// the disk was emptied, and the others cannot rejoin until it answers.
    pub fn deliver(&self, from: NodeId, message: Message) {
        let group = message.group;
        if !self.owner.heeds(group) {
            return;
        }
        self.run(group);
        self.post(group, |mailbox| {
            if mailbox.message_bytes < QUEUED_MESSAGE_BYTES {
                mailbox.message_bytes += message.weight();
                mailbox.messages.push((from, message));
            }
        });
    }

    pub fn submit(
        &self,
        group: GroupId,
        queue: Queue,
        input: M::Input,
    ) -> Result<(), Rejected<M::Input>> {
        let running = self.running.read();
        let Some(handle) = running.get(&group) else {
            return Err(Rejected::Absent(input));
        };
        let input = (self.platform.env().now(), input);
        let pushed = handle.waiting.lock().push(queue, input);
        let is_first = pushed.map_err(|(_, input)| Rejected::Full(input))?;
        if is_first {
            handle.waker.wake_by_ref();
        }
        Ok(())
    }

    /// Passes on an operator's word that the members a restarted replica waits for are gone, and
    /// that the remaining disks are current. If they are not, acknowledged changes are lost.
    pub fn vouch(&self, group: GroupId, vouch: Vouch) {
        self.post(group, |mailbox| mailbox.vouch = Some(vouch));
    }

    /// Has every leader here hand over, on word that has come sooner than a placement.
    pub fn stand_down(&self) {
        self.running.read().values().for_each(|handle| handle.mailbox.lock().is_stood_down = true);
    }

    /// Repeats the heartbeats of replicas that are late. Returns how soon to call again, which should be
    /// from a thread that does little else.
    pub fn stand_in(&self) -> Duration {
        let (now, mut repeats) = (self.platform.env().now(), Vec::new());
        for handle in self.running.read().values() {
            let mailbox = handle.mailbox.lock();
            repeats.extend(mailbox.heartbeat_repeater.repeat(now, !mailbox.messages.is_empty()));
        }
        repeats.into_iter().for_each(|(to, message)| self.owner.send(to, message));
        HeartbeatRepeater::PERIOD
    }

    pub fn platform(&self) -> &dyn Platform {
        &*self.platform
    }

    pub fn statuses(&self) -> Vec<Status> {
        let running = self.running.read();
        running.values().filter_map(|it| it.mailbox.lock().status.clone()).collect()
    }

    fn post(&self, group: GroupId, write: impl FnOnce(&mut Mailbox)) {
        if let Some(handle) = self.running.read().get(&group) {
            write(&mut handle.mailbox.lock());
            handle.waker.wake_by_ref();
        }
    }

    fn run(&self, group: GroupId) {
        if self.running.read().contains_key(&group) {
            return;
        }
        let mut running = self.running.write();
        let Entry::Vacant(vacancy) = running.entry(group) else { return };
        let briefing = self.briefing.lock();
        let mailbox = Arc::new(Mutex::new(Mailbox {
            messages: Vec::new(),
            message_bytes: 0,
            placement: briefing.placements.get(&group).cloned(),
            hearsay: briefing.hearsay.get(&group).cloned(),
            vouch: None,
            is_stood_down: false,
            is_stopped: false,
            status: None,
            heartbeat_repeater: HeartbeatRepeater::default(),
        }));
        let limits = self.platform.limits().flood;
        let waiting = Arc::new(Mutex::new(Inputs::new(limits)));
        let mut worker = Worker {
            group,
            node: self.node,
            platform: self.platform.clone(),
            owner: self.owner.clone(),
            mailbox: mailbox.clone(),
            waiting: waiting.clone(),
            replica: None,
            inputs: Inputs::new(limits),
            leader: None,
            reported: Time::default(),
        };
        let waker = self.platform.spawn(group, Box::new(move |waker| worker.turn(waker)));
        vacancy.insert(Handle { mailbox, waiting, waker });
    }
}

impl<M: Machine> Drop for Replicas<M> {
    fn drop(&mut self) {
        for handle in self.running.get_mut().values() {
            handle.mailbox.lock().is_stopped = true;
            handle.waker.wake_by_ref();
        }
    }
}

/// Carries between one replica, its mailbox and the owner.
struct Worker<M: Machine> {
    group: GroupId,
    node: NodeId,
    platform: Arc<dyn Platform>,
    owner: Arc<dyn Owner<Machine = M>>,
    mailbox: Arc<Mutex<Mailbox>>,
    waiting: Arc<Mutex<Queues<M::Input>>>,
    /// Opened by the first turn, so that a node's replicas load side by side.
    replica: Option<Replica<M>>,
    /// Taken from `waiting`, and not yet handled.
    inputs: Queues<M::Input>,
    leader: Option<NodeId>,
    reported: Time,
}

impl<M: Machine> Worker<M> {
    fn turn(&mut self, waker: &Waker) -> Option<Time> {
        let (group, platform) = (self.group, self.platform.as_ref());
        let replica = self.replica.get_or_insert_with(|| {
            let (disk, limits) = (platform.disk(), platform.limits());
            let setup = Setup { group, node: self.node, disk, waker: waker.clone(), limits };
            Replica::open(
                platform.env().now(),
                setup,
                platform.env().random(),
                self.owner.machine(group),
            )
        });

        self.inputs.refill(&mut self.waiting.lock());
        let mut mailbox = self.mailbox.lock();
        if mailbox.is_stopped {
            return None;
        }
        let messages = std::mem::take(&mut mailbox.messages);
        mailbox.message_bytes = 0;
        let (placement, hearsay) = (mailbox.placement.take(), mailbox.hearsay.take());
        let vouch = mailbox.vouch.take();
        if std::mem::take(&mut mailbox.is_stood_down) {
            replica.stand_down();
        }
        drop(mailbox);

        // Only now, when nothing more can arrive for this turn, may the clock be read.
        let now = platform.env().now();
        placement.into_iter().for_each(|placement| replica.place(placement));
        replica.hear_witness(self.owner.witness(group));
        hearsay.iter().for_each(|membership| replica.hear_of(membership));
        messages.into_iter().for_each(|(from, message)| replica.receive(now, from, message));
        if let Some(vouch) = vouch {
            replica.vouch(now, &vouch);
        }
        let has_room = replica.has_room();
        let (mut end, mut last, mut delays) = (None, None, Delays::default());
        let inputs = std::iter::from_fn(|| {
            let now = platform.env().now();
            if let Some((queue, began)) = last.take() {
                self.inputs.charge(queue, now - began);
            }
            let is_in_time = now < *end.get_or_insert(now + TURN);
            let (queue, (arrived, input)) = is_in_time.then(|| self.inputs.pop(has_room))??;
            if let Queue::Read(flow) | Queue::Write(flow) = queue {
                delays[WaitKind::Queue(flow.class)].note(now - arrived);
            }
            last = Some((queue, now));
            Some(input)
        });
        let deadline = replica.turn(now, platform.env().wall(), inputs);
        if delays != Delays::default() {
            self.owner.dequeued(&delays);
        }

        let mut repeats = Vec::new();
        for (to, message) in replica.drain_messages() {
            repeats
                .extend(HeartbeatRepeater::is_repeatable(&message).then(|| (to, message.clone())));
            self.owner.send(to, message);
        }
        self.mailbox.lock().heartbeat_repeater.record(platform.env().now(), deadline, repeats);
        let has_leader_changed =
            std::mem::replace(&mut self.leader, replica.leader()) != self.leader;
        if has_leader_changed {
            self.owner.leader_changed(group, self.leader);
        }
        let outputs = replica.drain_outputs();
        if outputs.len() > 0 {
            self.owner.emit(group, outputs);
        } else {
            drop(outputs);
        }
        if has_leader_changed || now >= self.reported + STATUS_AGE || deadline >= now + STATUS_AGE {
            self.mailbox.lock().status = replica.status(now);
            self.reported = now;
        }

        self.inputs.end_turn(platform.env().now(), replica.unapplied());
        self.inputs.refill(&mut self.waiting.lock());
        Some(if self.inputs.has_next(replica.has_room()) { now } else { deadline })
    }
}
