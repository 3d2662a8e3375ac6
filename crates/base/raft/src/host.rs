//! A node's replicas, each with its queues and a thread of control of its own.

mod worker;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;
use std::vec::Drain;

use parking_lot::{Mutex, RwLock};
use shoal_proto::load::Delays;
use shoal_proto::{Membership, NodeId, Time};
use shoal_rpc::Env;
use shoal_state_machine::Machine;

use self::worker::{Mailbox, Worker};
use crate::disk::Disk;
use crate::heartbeat_repeater::HeartbeatRepeater;
use crate::inputs::Queue;
use crate::{Crowd, GroupId, Limits, Message, Placement, Status, Vouch, Wish, Witness};

/// How much of its peers' messages may wait for a group. Raft sends again what is dropped.
const QUEUED_MESSAGE_BYTES: usize = 64 << 20;

/// The process around the replicas. It is called from the groups' threads and from those that submit, and must not block.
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
    running: RwLock<BTreeMap<GroupId, Handle<M>>>,
    briefing: Mutex<Briefing>,
}

struct Handle<M: Machine> {
    worker: Arc<Worker<M>>,
    waker: Waker,
}

/// What a replica is told when it starts.
#[derive(Default)]
struct Briefing {
    placements: BTreeMap<GroupId, Placement>,
    hearsay: BTreeMap<GroupId, Membership>,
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
        let worker = message.small_append().map(|_| self.running.read()[&group].worker.clone());
        let message = match worker {
            Some(worker) => worker.append_aside(from, message),
            None => Some(message),
        };
        let Some(message) = message else { return };
        self.post(group, |mailbox| {
            if mailbox.message_bytes < QUEUED_MESSAGE_BYTES {
                mailbox.message_bytes += message.weight();
                mailbox.messages.push((from, message));
            }
        });
    }

    /// A quick input is handled on the caller's thread if the replica is between two turns. Its outputs go to
    /// the owner before this returns.
    pub fn submit(
        &self,
        group: GroupId,
        queue: Queue,
        input: M::Input,
    ) -> Result<(), Rejected<M::Input>> {
        let handle =
            self.running.read().get(&group).map(|it| (it.worker.clone(), it.waker.clone()));
        let Some((worker, waker)) = handle else {
            return Err(Rejected::Absent(input));
        };
        let is_first = worker.push(queue, input).map_err(Rejected::Full)?;
        if is_first && (!queue.is_quick() || worker.serve_aside()) {
            waker.wake();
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
        self.running
            .read()
            .values()
            .for_each(|handle| handle.worker.mailbox.lock().is_stood_down = true);
    }

    /// Gives each replica its wish, which holds until the next call.
    pub fn wish(&self, wish_of: impl Fn(GroupId) -> Wish) {
        for (&group, handle) in &*self.running.read() {
            let wish = wish_of(group);
            if std::mem::replace(&mut handle.worker.mailbox.lock().wish, wish) != wish {
                handle.waker.wake_by_ref();
            }
        }
    }

    /// Has the replicas take this crowd's changes only on a beat, until the next call.
    pub fn gather(&self, crowd: Option<Crowd>) {
        self.running.read().values().for_each(|handle| handle.worker.gather(crowd));
    }

    /// Repeats the heartbeats of replicas that are late. Returns how soon to call again, which should be
    /// from a thread that does little else.
    pub fn stand_in(&self) -> Duration {
        let (now, mut repeats) = (self.platform.env().now(), Vec::new());
        for handle in self.running.read().values() {
            let mailbox = handle.worker.mailbox.lock();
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
        running.values().filter_map(|it| it.worker.mailbox.lock().status.clone()).collect()
    }

    fn post(&self, group: GroupId, write: impl FnOnce(&mut Mailbox)) {
        if let Some(handle) = self.running.read().get(&group) {
            write(&mut handle.worker.mailbox.lock());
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
        let mailbox = Mailbox {
            placement: briefing.placements.get(&group).cloned(),
            hearsay: briefing.hearsay.get(&group).cloned(),
            ..Mailbox::default()
        };
        let (platform, owner) = (self.platform.clone(), self.owner.clone());
        let worker = Arc::new(Worker::new(group, self.node, platform, owner, mailbox));
        let turns = worker.clone();
        let waker = self.platform.spawn(group, Box::new(move |waker| turns.turn(waker)));
        vacancy.insert(Handle { worker, waker });
    }
}

impl<M: Machine> Drop for Replicas<M> {
    fn drop(&mut self) {
        for handle in self.running.get_mut().values() {
            handle.worker.mailbox.lock().is_stopped = true;
            handle.waker.wake_by_ref();
        }
    }
}
