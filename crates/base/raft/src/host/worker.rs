//! Carries between one replica, its queues, its mailbox and the owner.
//!
//! The replica's own thread takes its turns. Between two turns, any thread that has a quick input handles it at once,
//! and wakes nobody. One that finds the replica busy leaves the input, and the turn then ends early.
//! Likewise the thread that reads a follower's small append logs it, and the log's thread acknowledges it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::task::{Wake, Waker};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use shoal_proto::load::{Delays, WaitKind};
use shoal_proto::{Membership, NodeId, Time};
use shoal_state_machine::{Aside, Machine};

use super::{Owner, Platform};
use crate::heartbeat_repeater::HeartbeatRepeater;
use crate::inputs::{Inputs, Queue};
use crate::{Crowd, GroupId, Message, Placement, Replica, Setup, Status, Vouch, Wish};

/// A turn takes no more inputs after this long, so that no load can delay a heartbeat.
const TURN: Duration = Duration::from_millis(2);
/// The same while quick inputs wait for it to end, and for how long those are then handled.
const SHORT_TURN: Duration = Duration::from_micros(500);
/// How old a [`Status`] may be, unless the leader has changed.
const STATUS_AGE: Duration = Duration::from_millis(20);

/// Each input with the time of its arrival.
type Queues<Input> = Inputs<(Time, Input)>;

/// What passes between a replica and the rest of the process, besides inputs and outputs.
#[derive(Default)]
pub struct Mailbox {
    pub messages: Vec<(NodeId, Message)>,
    pub message_bytes: usize,
    pub placement: Option<Placement>,
    pub hearsay: Option<Membership>,
    pub vouch: Option<Vouch>,
    pub is_stood_down: bool,
    pub wish: Wish,
    pub is_stopped: bool,
    pub status: Option<Status>,
    pub heartbeat_repeater: HeartbeatRepeater,
}

pub struct Worker<M: Machine> {
    group: GroupId,
    node: NodeId,
    platform: Arc<dyn Platform>,
    owner: Arc<dyn Owner<Machine = M>>,
    pub mailbox: Mutex<Mailbox>,
    /// Apart from the mailbox: this lock is so busy that its holder often loses its core, and no
    /// heartbeat may wait for that.
    waiting: Mutex<Queues<M::Input>>,
    /// A hint that a quick input has found the replica busy.
    is_awaited: AtomicBool,
    /// Taken before the other two, and waited for only by the replica's own thread.
    ///
    /// Invariant: the machine's time is read under this lock. Were it to go back, a lease would end here
    /// before it does at its client.
    state: Mutex<State<M>>,
}

struct State<M: Machine> {
    /// Opened by the first turn, so that a node's replicas load side by side.
    replica: Option<Replica<M>>,
    /// Taken from `waiting`, and not yet handled.
    inputs: Queues<M::Input>,
    /// How long inputs have waited, since the owner was last told.
    delays: Delays,
    leader: Option<NodeId>,
    reported: Time,
    /// An append has been logged since the last turn.
    has_logged_aside: bool,
}

/// What the log wakes after a sync.
struct Synced<M: Machine> {
    worker: Weak<Worker<M>>,
    turn: Waker,
}

impl<M: Machine> Wake for Synced<M> {
    fn wake(self: Arc<Self>) {
        if !self.worker.upgrade().is_some_and(|it| it.acknowledge_aside()) {
            self.turn.wake_by_ref();
        }
    }
}

impl<M: Machine> Worker<M> {
    pub fn new(
        group: GroupId,
        node: NodeId,
        platform: Arc<dyn Platform>,
        owner: Arc<dyn Owner<Machine = M>>,
        mailbox: Mailbox,
    ) -> Self {
        let limits = platform.limits().flood;
        let (replica, delays, leader, reported, has_logged_aside, is_awaited) = Default::default();
        let state = State {
            replica,
            inputs: Inputs::new(limits),
            delays,
            leader,
            reported,
            has_logged_aside,
        };
        let (mailbox, waiting, state) = (mailbox.into(), Inputs::new(limits).into(), state.into());
        Self { group, node, platform, owner, mailbox, waiting, is_awaited, state }
    }

    pub fn gather(&self, crowd: Option<Crowd>) {
        self.waiting.lock().gathering.crowd = crowd;
    }

    /// Says whether it needs a turn that is not yet due, or gives it back if its queue is full.
    pub fn push(&self, queue: Queue, input: M::Input) -> Result<bool, M::Input> {
        let input = (self.platform.env().now(), input);
        self.waiting.lock().push(queue, input).map_err(|(_, input)| input)
    }

    /// Handles the quick inputs, unless the replica is busy. Returns whether that leaves work for a turn.
    pub fn serve_aside(&self) -> bool {
        let Some(state) = self.state.try_lock() else {
            self.is_awaited.store(true, Relaxed);
            return true;
        };
        self.serve_quick(state)
    }

    fn serve_quick(&self, mut state: MutexGuard<'_, State<M>>) -> bool {
        let State { replica: Some(replica), inputs, delays, .. } = &mut *state else { return true };
        self.is_awaited.store(false, Relaxed);
        inputs.refill(&mut self.waiting.lock());
        let env = self.platform.env();
        let (mut now, wall, mut wants_turn) = (env.now(), env.wall(), false);
        let end = now + SHORT_TURN;
        while now < end
            && let Some((queue, (arrived, input))) = inputs.pop_quick(replica.has_room())
        {
            match replica.handle_aside(now, wall, input) {
                Aside::Declined(input) => {
                    inputs.put_back(queue, (arrived, input));
                    wants_turn = true;
                }
                handled => {
                    note_wait(delays, queue, now - arrived);
                    wants_turn |= matches!(handled, Aside::WantsTurn);
                }
            }
            let began = std::mem::replace(&mut now, env.now());
            inputs.charge(queue, now - began);
        }
        // Whoever queues an input behind another counts on that one's turn.
        wants_turn |= inputs.has_quick() || self.waiting.lock().has_quick();
        let outputs = Vec::from_iter(replica.drain_outputs());
        drop(state);
        self.emit(outputs);
        wants_turn
    }

    /// Gives the message back if it needs a turn, or must not overtake one that waits for a turn.
    pub fn append_aside(&self, from: NodeId, message: Message) -> Option<Message> {
        let Some(mut state) = self.lock_if_idle() else { return Some(message) };
        let Some(replica) = &mut state.replica else { return Some(message) };
        let declined = replica.append_aside(self.platform.env().now(), from, message);
        if declined.is_none() {
            state.has_logged_aside = true;
            self.send_aside(state);
        }
        declined
    }

    /// Returns whether that was all that the sync called for.
    fn acknowledge_aside(&self) -> bool {
        let Some(mut state) = self.lock_if_idle().filter(|it| it.has_logged_aside) else {
            return false;
        };
        state.replica.iter_mut().for_each(Replica::note_synced);
        self.send_aside(state);
        true
    }

    fn lock_if_idle(&self) -> Option<MutexGuard<'_, State<M>>> {
        let (state, mailbox) = (self.state.try_lock()?, self.mailbox.lock());
        (mailbox.messages.is_empty() && !mailbox.is_stopped).then_some(state)
    }

    fn send_aside(&self, mut state: MutexGuard<'_, State<M>>) {
        let messages = Vec::from_iter(state.replica.iter_mut().flat_map(Replica::drain_messages));
        drop(state);
        messages.into_iter().for_each(|(to, message)| self.owner.send(to, message));
    }

    /// Not under the replica's lock, since the owner writes to sockets.
    fn emit(&self, mut outputs: Vec<M::Output>) {
        if !outputs.is_empty() {
            self.owner.emit(self.group, outputs.drain(..));
        }
    }

    pub fn turn(self: &Arc<Self>, waker: &Waker) -> Option<Time> {
        let (group, env) = (self.group, self.platform.env());
        self.serve_quick(self.state.lock());
        let mut state = self.state.lock();
        let State { replica: opened, inputs, delays, leader, reported, has_logged_aside } =
            &mut *state;
        *has_logged_aside = false;
        let replica = opened.get_or_insert_with(|| {
            let (disk, limits) = (self.platform.disk(), self.platform.limits());
            let synced = Synced { worker: Arc::downgrade(self), turn: waker.clone() };
            let (waker, synced) = (waker.clone(), Arc::new(synced).into());
            let setup = Setup { group, node: self.node, disk, waker, synced, limits };
            Replica::open(env.now(), setup, env.random(), self.owner.machine(group))
        });

        inputs.begin_turn(env.now(), env.wall(), &mut self.waiting.lock());
        let mut mailbox = self.mailbox.lock();
        if mailbox.is_stopped {
            drop(mailbox);
            *opened = None;
            return None;
        }
        let messages = std::mem::take(&mut mailbox.messages);
        mailbox.message_bytes = 0;
        let (placement, hearsay) = (mailbox.placement.take(), mailbox.hearsay.take());
        let vouch = mailbox.vouch.take();
        if std::mem::take(&mut mailbox.is_stood_down) {
            replica.stand_down();
        }
        replica.wish(mailbox.wish);
        drop(mailbox);

        // Only now, when nothing more can arrive for this turn, may the clock be read.
        let now = env.now();
        placement.into_iter().for_each(|placement| replica.place(placement));
        replica.hear_witness(self.owner.witness(group));
        hearsay.iter().for_each(|membership| replica.hear_of(membership));
        messages.into_iter().for_each(|(from, message)| replica.receive(now, from, message));
        if let Some(vouch) = vouch {
            replica.vouch(now, &vouch);
        }
        let taken = self.take_in_time(inputs, replica.has_room(), delays);
        let deadline = replica.turn(now, env.wall(), taken);
        if *delays != Delays::default() {
            self.owner.dequeued(&std::mem::take(delays));
        }

        let messages = Vec::from_iter(replica.drain_messages());
        let new_leader = Some(replica.leader()).filter(|new| new != leader);
        *leader = replica.leader();
        let is_status_due =
            new_leader.is_some() || now >= *reported + STATUS_AGE || deadline >= now + STATUS_AGE;
        if is_status_due {
            self.mailbox.lock().status = replica.status(now);
            *reported = now;
        }
        inputs.end_turn(env.now(), replica.unapplied());
        let mut waiting = self.waiting.lock();
        inputs.refill(&mut waiting);
        let due = waiting.gathering.next_beat().map_or(deadline, |beat| beat.min(deadline));
        drop(waiting);
        let next = if inputs.has_next(replica.has_room()) { now } else { due };
        let outputs = Vec::from_iter(replica.drain_outputs());
        drop(state);

        self.send(messages, deadline);
        new_leader.into_iter().for_each(|leader| self.owner.leader_changed(group, leader));
        self.emit(outputs);
        Some(next)
    }

    /// One turn's inputs. Each is charged the time until the next is asked for.
    fn take_in_time(
        &self,
        inputs: &mut Queues<M::Input>,
        has_room: bool,
        delays: &mut Delays,
    ) -> impl Iterator<Item = M::Input> {
        let (mut start, mut last) = (None, None);
        std::iter::from_fn(move || {
            let now = self.platform.env().now();
            if let Some((queue, began)) = last.take() {
                inputs.charge(queue, now - began);
            }
            let span = if self.is_awaited.load(Relaxed) { SHORT_TURN } else { TURN };
            let is_in_time = now < *start.get_or_insert(now) + span;
            let (queue, (arrived, input)) = is_in_time.then(|| inputs.pop(has_room))??;
            note_wait(delays, queue, now - arrived);
            last = Some((queue, now));
            Some(input)
        })
    }

    fn send(&self, messages: Vec<(NodeId, Message)>, deadline: Time) {
        let repeatable = messages.iter().filter(|(_, it)| HeartbeatRepeater::is_repeatable(it));
        let repeats = repeatable.cloned().collect();
        messages.into_iter().for_each(|(to, message)| self.owner.send(to, message));
        self.mailbox.lock().heartbeat_repeater.record(self.platform.env().now(), deadline, repeats);
    }
}

fn note_wait(delays: &mut Delays, queue: Queue, wait: Duration) {
    queue.flow().into_iter().for_each(|flow| delays[WaitKind::Queue(flow.class)].note(wait));
}
