//! Which faults come when. They follow from the seed alone.
//!
//! Faults come in *episodes*: several overlap, all end, and the cluster must become healthy before
//! the next. An episode stays within what the redundancy bears:
//!
//! - Of the managers, and of the metadata servers, at most one has its disk damaged. A second
//!   metadata server may be stopped briefly, which stalls the shards that the two share.
//! - Two object servers may be struck. Flipped bytes can lie unnoticed into later episodes, so only
//!   server 0 of each role gets them, and it is always the second.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use shoal_local::{Role, Shape};
use shoal_proto::ReplicaCount;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Kill,
    Pause,
    Partition,
    OneWayPartition,
    /// From some of the other servers only, so that each side still has clients.
    PartialPartition,
    OldDisk,
    EmptyDisk,
    FullDisk,
    FlippedBytes,
    SlowDisk,
    ClockJump,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victim {
    Node(Role, usize),
    Client(usize),
    AllManagers,
    AllServers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    pub kind: Kind,
    pub victim: Victim,
    /// From the start of the episode.
    pub after: Duration,
    pub lasts: Duration,
    pub seed: u64,
}

/// The node of each role that runs with a wall clock of its own.
pub const WITH_A_CLOCK: usize = 1;
pub const ROLES: [Role; 4] = [Role::Manager, Role::Meta, Role::Object, Role::Mount];

use Kind::*;
const OF_ANY_NODE: [Kind; 5] = [Kill, Pause, Partition, OneWayPartition, PartialPartition];
const OF_DISKS: [Kind; 5] = [OldDisk, EmptyDisk, FullDisk, FlippedBytes, SlowDisk];

const SHORT: Duration = Duration::from_secs(8);
/// Long enough for a client to be evicted.
const LONG: Duration = Duration::from_secs(40);
/// Long enough for a server to be given up and replaced.
const VERY_LONG: Duration = Duration::from_secs(75);

pub struct Planner {
    random: SmallRng,
    shape: Shape,
    replicas: ReplicaCount,
    clients: usize,
    longest: Duration,
    /// Kinds are dealt from a shuffled deck for each role, so that none is left out.
    decks: [Vec<Kind>; ROLES.len()],
}

impl Planner {
    pub fn new(
        seed: u64,
        shape: Shape,
        replicas: ReplicaCount,
        clients: usize,
        longest: Duration,
    ) -> Self {
        Self {
            random: SmallRng::seed_from_u64(seed),
            shape,
            replicas,
            clients,
            longest,
            decks: Default::default(),
        }
    }

    pub fn episode(&mut self) -> Vec<Fault> {
        let mut faults = Vec::new();
        if self.random.random_bool(0.05) {
            faults.push(self.fault(Kill, Victim::AllServers, SHORT));
        } else {
            self.strike_servers(&mut faults);
        }
        if self.random.random_bool(0.7) {
            let (kind, client) =
                (self.deal(Role::Mount), self.random.random_range(0..self.clients));
            let lasts = if self.random.random_bool(0.25) { LONG } else { SHORT };
            faults.push(self.fault(kind, Victim::Client(client), lasts));
        }
        if self.random.random_bool(0.3) {
            let role = *ROLES.choose(&mut self.random).expect("there are roles");
            faults.push(self.fault(ClockJump, Victim::Node(role, WITH_A_CLOCK), SHORT));
        }
        faults
    }

    /// What consensus is most easily got wrong for, and chance seldom brings: one metadata server
    /// falls behind, and then of the two that are ahead one stops and one forgets. The laggard and
    /// the amnesiac are now a majority, and must not act as one. Of five, two lag and two forget.
    pub fn ambush(&self, number: usize) -> Vec<Fault> {
        // An old disk is restored two seconds after it is copied.
        let forgetting = [(EmptyDisk, 2000, 100), (OldDisk, 0, 100)][number % 2];
        let mut script = vec![(Partition, 0, 4500), forgetting, (Pause, 2000, 9000)];
        if self.replicas == ReplicaCount::Five {
            script.extend([script[0], (EmptyDisk, 2000, 100)]);
        }
        let fault = |(place, (kind, after, lasts))| Fault {
            kind,
            victim: Victim::Node(Role::Meta, (number + place) % self.shape.meta),
            after: Duration::from_millis(after),
            lasts: Duration::from_millis(lasts),
            seed: number as u64,
        };
        script.into_iter().enumerate().map(fault).collect()
    }

    fn strike_servers(&mut self, faults: &mut Vec<Fault>) {
        let meta = self.server_fault(Role::Meta, self.shape.meta);
        faults.push(meta);
        if meta.lasts <= SHORT && self.random.random_bool(0.25) {
            let second = Victim::Node(Role::Meta, self.random.random_range(0..self.shape.meta));
            faults.extend(self.second_fault(meta, second));
        }
        if self.random.random_bool(0.75) {
            let object = self.server_fault(Role::Object, self.shape.object);
            faults.push(object);
            if self.random.random_bool(0.4) {
                faults.extend(self.second_fault(object, Victim::Node(Role::Object, 0)));
            }
        }
        match self.random.random_range(0..100) {
            0..50 => faults.push(self.server_fault(Role::Manager, self.replicas.get())),
            50..58 => faults.push(self.fault(Kill, Victim::AllManagers, SHORT)),
            58..65 => faults.push(self.fault(Kill, Victim::AllManagers, LONG)),
            _ => {}
        }
    }

    fn server_fault(&mut self, role: Role, servers: usize) -> Fault {
        let kind = self.deal(role);
        let number = if kind == FlippedBytes { 0 } else { self.random.random_range(0..servers) };
        let lasts = if self.random.random_bool(0.03) { VERY_LONG } else { SHORT };
        self.fault(kind, Victim::Node(role, number), lasts)
    }

    fn second_fault(&mut self, first: Fault, victim: Victim) -> Option<Fault> {
        let is_object = matches!(victim, Victim::Node(Role::Object, _));
        let kind = match is_object {
            true => self.deal(Role::Object),
            false => *OF_ANY_NODE.choose(&mut self.random)?,
        };
        (victim != first.victim).then(|| self.fault(kind, victim, SHORT))
    }

    fn deal(&mut self, role: Role) -> Kind {
        let deck = &mut self.decks[role as usize];
        if deck.is_empty() {
            deck.extend(OF_ANY_NODE);
            deck.extend(OF_DISKS.into_iter().filter(|_| role != Role::Mount));
            deck.shuffle(&mut self.random);
        }
        deck.pop().expect("it was just filled")
    }

    fn fault(&mut self, kind: Kind, victim: Victim, most: Duration) -> Fault {
        let share = self.random.random_range(0.02..1.0);
        let lasts = if most == SHORT { most.mul_f64(share) } else { most };
        let after = Duration::from_millis(self.random.random_range(0..2500));
        Fault { kind, victim, after, lasts: lasts.min(self.longest), seed: self.random.random() }
    }
}

impl Fault {
    pub fn kills_client(&self, number: usize) -> bool {
        (self.kind, self.victim) == (Kill, Victim::Client(number))
    }

    /// What it is counted as.
    pub fn label(&self) -> String {
        let victim = match self.victim {
            Victim::Node(Role::Mount, _) | Victim::Client(_) => "client",
            Victim::Node(role, _) => role.name(),
            Victim::AllManagers => "all managers",
            Victim::AllServers => "all servers",
        };
        format!("{victim}: {:?}", self.kind)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn two_hundred_faults_hold_every_kind_for_every_kind_of_server() {
        let shape = Shape { meta: 4, object: 7, mounts: 4 };
        let mut planner = Planner::new(1, shape, ReplicaCount::Three, 8, Duration::MAX);
        let faults = std::iter::repeat_with(|| planner.episode()).flatten().take(200);
        let labels: BTreeSet<_> = faults.map(|fault| fault.label()).collect();
        for role in ["manager", "meta", "object"] {
            let mut kinds = OF_ANY_NODE.iter().chain(&OF_DISKS);
            assert!(kinds.all(|kind| labels.contains(&format!("{role}: {kind:?}"))), "{labels:?}");
        }
        assert!(labels.contains("all managers: Kill"));
    }
}
