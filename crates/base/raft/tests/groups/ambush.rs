//! Faults that lie in wait for the steps of moves and elections, while one member sleeps.
//!
//! A disk may be damaged as soon as the last counts as sound, and nodes disagree on the placement.

use std::time::Duration;

use shoal_proto::{Position, Term};
use shoal_raft::memory::MemoryDisk;

use crate::cluster::{Cluster, TIMEOUT};
use crate::seeded::{NODES, heal, roll_back, seeds};

struct Ambush {
    cluster: Cluster,
    old_disks: Vec<Vec<MemoryDisk>>,
    /// The node whose disk is not yet sound again.
    damaged: Option<usize>,
    members: Vec<usize>,
    /// The sleeper meets an operator's word, instead of further damage.
    may_vouch: bool,
}

impl Ambush {
    fn new(seed: u64) -> Self {
        let members = vec![0, 1, 2];
        let mut cluster = Cluster::found(seed, NODES, &members);
        cluster.latency = Duration::from_millis(cluster.rng.u64(..40));
        cluster.mischief = cluster.rng.f64().powi(3) / 20.0;
        let old_disks = vec![vec![MemoryDisk::default()]; NODES];
        Self { cluster, old_disks, damaged: None, members, may_vouch: seed % 2 == 1 }
    }

    fn run(&mut self, millis: u64) {
        self.cluster.run(millis);
        assert_eq!(self.cluster.breach, None);
        self.damaged.take_if(|node| self.cluster.has_recovered(*node));
    }

    /// Runs until just after some node has a new term or membership, and says which it is.
    fn lie_in_wait(&mut self) -> usize {
        let before: [_; NODES] = std::array::from_fn(|node| self.view(node));
        for _ in 0..200 {
            self.run(10);
            if let Some(node) = (0..NODES).find(|&node| self.view(node) != before[node]) {
                let delay = self.cluster.rng.u64(..60);
                self.run(delay);
                return node;
            }
        }
        self.any_node()
    }

    fn view(&self, node: usize) -> Option<(Term, Position)> {
        self.cluster.status(node).map(|status| (status.term, status.membership.since))
    }

    fn any_node(&mut self) -> usize {
        self.cluster.rng.usize(..NODES)
    }

    /// Wants another node in the place of a member, but not of `stayer`.
    fn exchange(&mut self, stayer: Option<usize>) {
        let (seat, newcomer) = (self.cluster.rng.usize(..3), self.any_node());
        if self.members.contains(&newcomer) || Some(self.members[seat]) == stayer {
            return self.exchange(stayer);
        }
        self.members[seat] = newcomer;
        self.cluster.place(&self.members);
    }

    fn damage(&mut self, node: usize) {
        if *self.damaged.get_or_insert(node) != node {
            return;
        }
        match self.cluster.rng.u8(..4) {
            0 => self.cluster.lose_table(node),
            _ => roll_back(&mut self.cluster, node, &self.old_disks[node]),
        }
    }

    /// An operator gives a word that is true, to some of the nodes.
    fn vouch(&mut self) {
        for node in 0..NODES {
            if self.damaged.is_none() && self.cluster.is_up(node) && self.cluster.rng.bool() {
                self.cluster.vouch(node);
            }
        }
    }

    fn strike(&mut self, node: usize) {
        let (other, cluster) = (self.any_node(), &mut self.cluster);
        match cluster.rng.u8(..12) {
            0 => cluster.crash(node),
            1 => {
                cluster.crash(node);
                cluster.start(node);
            }
            2 => cluster.isolate(node),
            3 => _ = cluster.cuts.insert((node, other)),
            4 => _ = cluster.cuts.insert((other, node)),
            5 => cluster.nodes[node].is_paused = true,
            6 => cluster.nodes[node].is_disk_stalled = true,
            7 => self.old_disks[node].push(cluster.copy_disk(node)),
            8 => {
                let members = cluster.rng.choose_multiple(0..NODES, 3);
                cluster.misplace(node, &members);
            }
            9 => cluster.are_managers_away ^= true,
            _ => self.damage(node),
        }
    }

    fn skirmish(&mut self, sleeper: Option<usize>) {
        for _ in 0..self.cluster.rng.u8(..6) {
            let actor = self.lie_in_wait();
            let node = if self.cluster.rng.bool() { actor } else { self.any_node() };
            if Some(node) != sleeper && self.cluster.rng.bool() {
                self.strike(node);
            }
        }
    }

    /// Takes a node out in the middle of a move or of an election.
    fn put_to_sleep(&mut self) -> usize {
        self.exchange(None);
        self.skirmish(None);
        if let Some((leader, _)) = self.cluster.leader().filter(|_| self.cluster.rng.bool()) {
            self.cluster.isolate(leader);
        }
        let sleeper = self.lie_in_wait();
        self.cluster.nodes[sleeper].is_paused = self.cluster.rng.bool();
        self.run(100);
        sleeper
    }

    /// Ends every fault but the sleeper's.
    fn relent(&mut self, sleeper: usize) {
        let is_paused = self.cluster.nodes[sleeper].is_paused;
        heal(&mut self.cluster);
        self.cluster.nodes[sleeper].is_paused = is_paused;
        self.cluster.isolate(sleeper);
    }

    fn move_without(&mut self, sleeper: usize) {
        self.relent(sleeper);
        self.exchange(Some(sleeper));
        self.run(3000);
        let spare = self.any_node();
        if spare != sleeper && !self.members.contains(&spare) {
            // A server asks nobody about a group that it does not hold.
            self.cluster.cuts.extend((0..NODES).map(|other| (spare, other)));
            self.damage(spare);
            self.run(1000);
        }
    }

    /// Lets the sleeper meet one side of the cluster after another.
    fn wake(&mut self, sleeper: usize) {
        for _ in 0..4 {
            let mut side = vec![sleeper];
            side.extend((0..NODES).filter(|_| self.cluster.rng.bool()));
            self.cluster.part(&side);
            let node = self.any_node();
            if node != sleeper && !self.may_vouch {
                self.damage(node);
            }
            self.cluster.nodes[sleeper].is_paused = false;
            self.run(2000);
            self.skirmish(None);
            if self.may_vouch {
                self.vouch();
            }
        }
    }

    fn play(&mut self) {
        let sleeper = self.put_to_sleep();
        for _ in 0..self.cluster.rng.u8(1..4) {
            self.move_without(sleeper);
        }
        if self.cluster.rng.bool() {
            self.relent(sleeper);
            self.exchange(Some(sleeper));
            self.skirmish(Some(sleeper));
        }
        self.wake(sleeper);

        heal(&mut self.cluster);
        self.cluster.are_managers_away = false;
        self.cluster.place(&self.members);
        let (healed, stuck_at) = (self.cluster.now, self.cluster.acknowledged);
        self.cluster.run_until(|it| it.acknowledged > stuck_at);
        self.cluster.settle_by(healed + TIMEOUT);
    }
}

#[test]
fn nothing_is_lost_or_stale_whichever_step_a_fault_follows() {
    for seed in seeds() {
        println!("seed {seed}");
        let mut ambush = Ambush::new(seed);
        (0..3).for_each(|_| ambush.play());
    }
}
