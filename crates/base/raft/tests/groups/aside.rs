//! What a follower does between its turns.

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use shoal_proto::{NodeId, Time, Timestamp};
use shoal_raft::memory::MemoryDisk;
use shoal_raft::{GroupId, Limits, Message, Placement, Replica, Setup, Wish};

use crate::cluster::ids;
use crate::ledger::{Input, Ledger, Output};

const LEADER: NodeId = NodeId(0);

/// A leader and its one follower, whose clock stands still once they have settled.
struct Pair {
    now: Time,
    disks: [MemoryDisk; 2],
    replicas: [Replica<Ledger>; 2],
}

impl Pair {
    fn settled() -> Self {
        let (mut now, disks) = (Time::default(), <[MemoryDisk; 2]>::default());
        let mut replicas = [0, 1].map(|node| {
            let (disk, waker) = (Arc::new(disks[node].clone()), Waker::noop().clone());
            let (group, synced, limits) = (GroupId(1), waker.clone(), Limits::default());
            let setup = Setup { group, node: NodeId(node as u32), disk, waker, synced, limits };
            let mut replica = Replica::open(now, setup, node as u64, Ledger::default());
            replica.place(Placement { members: ids(&[0, 1]), stood_down: [].into(), is_new: true });
            replica
        });
        for step in 0..2000 {
            now = now + Duration::from_millis(if step < 1990 { 2 } else { 0 });
            let node = step % 2;
            disks[node].sync();
            replicas[node].turn(now, Timestamp::default(), std::iter::empty());
            for (_, message) in Vec::from_iter(replicas[node].drain_messages()) {
                replicas[1 - node].receive(now, NodeId(node as u32), message);
            }
        }
        assert_eq!(replicas[1].leader(), Some(LEADER));
        Self { now, disks, replicas }
    }

    fn propose(&mut self, text: Vec<u8>) -> Message {
        self.replicas[0].turn(self.now, Timestamp::default(), [Input::Append(text)].into_iter());
        self.disks[0].sync();
        let [(_, append)] = Vec::from_iter(self.replicas[0].drain_messages()).try_into().unwrap();
        append
    }

    fn is_logged_aside(&mut self, append: Message) -> bool {
        self.replicas[1].append_aside(self.now, LEADER, append).is_none()
    }

    /// Gives the leader what the follower has to say without a turn, and returns how many lines that confirms.
    fn acknowledge(&mut self) -> usize {
        let [leader, follower] = &mut self.replicas;
        follower.note_synced();
        follower.drain_messages().for_each(|(_, it)| leader.receive(self.now, NodeId(1), it));
        leader.turn(self.now, Timestamp::default(), std::iter::empty());
        let is_confirmed =
            |it: &Output| matches!(it, Output::Applied { is_acknowledged: true, .. });
        leader.drain_outputs().filter(is_confirmed).count()
    }
}

#[test]
fn a_follower_acknowledges_a_few_small_entries_without_a_turn_and_each_only_once_it_is_synced() {
    let mut pair = Pair::settled();
    let is_confirmed_aside = |line: &u8| {
        let append = pair.propose(vec![*line; 4096]);
        pair.is_logged_aside(append) && {
            assert_eq!(pair.acknowledge(), 0);
            pair.disks[1].sync();
            assert_eq!(pair.acknowledge(), 1);
            true
        }
    };
    assert_eq!((0..100).take_while(is_confirmed_aside).count(), 8);
}

#[test]
fn a_large_entry_a_repeated_one_and_one_after_a_gap_need_a_turn() {
    let mut pair = Pair::settled();
    let [first, large, after_gap] = [1, 64 << 10, 2].map(|len| pair.propose(vec![7; len]));
    let appends = [first.clone(), first, large, after_gap];
    assert_eq!(appends.map(|it| pair.is_logged_aside(it)), [true, false, false, false]);
}

/// The follower has turns as its worker gives them: for a new wish, a declined message, and the sync of a turn's write.
#[test]
fn a_bid_is_not_held_up_by_small_entries_that_come_on_a_beat() {
    const BEAT: Duration = Duration::from_millis(20);
    let Pair { mut now, disks, replicas: [mut leader, mut follower] } = Pair::settled();
    let turn = |it: &mut Replica<Ledger>, now| it.turn(now, Timestamp::default(), None.into_iter());
    leader.wish(Wish::Follow);
    let is_handed_over_at = |beat: &u32| {
        now = now + BEAT;
        leader.turn(now, Timestamp::default(), [Input::Append(vec![7])].into_iter());
        disks[0].sync();
        if *beat == 12 {
            follower.wish(Wish::Lead);
            turn(&mut follower, now);
        }
        let mut has_logged_aside = false;
        for (_, message) in Vec::from_iter(leader.drain_messages()) {
            let declined = follower.append_aside(now, LEADER, message);
            has_logged_aside = declined.is_none();
            if let Some(message) = declined {
                follower.receive(now, LEADER, message);
                turn(&mut follower, now);
            }
        }
        disks[1].sync();
        follower.note_synced();
        if !has_logged_aside {
            turn(&mut follower, now);
        }
        follower.drain_messages().for_each(|(_, it)| leader.receive(now, NodeId(1), it));
        turn(&mut leader, now);
        leader.leader() != Some(LEADER)
    };
    assert_eq!((0..500).find(is_handed_over_at), Some(12));
}
