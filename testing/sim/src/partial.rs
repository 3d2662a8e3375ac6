//! Draws one partial fault, lets it last, and holds the cluster to working around it.
//!
//! Each fault leaves a quorum and a path. So no call may fail or take over [`RESUME_LIMIT`], a new
//! client must be able to mount, and the status must name the servers.

#[cfg(test)]
mod stories;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use fastrand::Rng;
use shoal_proto::map::Role;
use shoal_session::Managers;

use crate::cluster::Cluster;
use crate::world::{Host, Impairment, Millis};
use crate::{Failure, Fault};

const RESUME_LIMIT: Millis = 15_000;
/// Time for a new cluster to come to rest.
const PRELUDE: Millis = 10_000;
/// Longer than an eviction takes.
const LASTS: Millis = 45_000;
const ROLES: [Role; 3] = [Role::Manager, Role::Meta, Role::Object];

/// A fault between a server and some other hosts, or of its disk.
struct PartialFault {
    kind: Fault,
    server: Host,
    others: Vec<Host>,
    direction: Direction,
    /// Of the packets that pass [`Fault::LargePacketLoss`].
    most_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Direction {
    Out,
    In,
    Both,
}

/// The kinds take turns, so any ten seeds in a row have them all.
pub fn run(cluster: &mut Cluster, seed: u64) -> Result<Fault, Failure> {
    cluster.workload.set_lull(true);
    cluster.world.run_for(PRELUDE);
    let kinds = [Fault::LastingCut, Fault::LargePacketLoss, Fault::PacketLoss];
    let kind = if seed.is_multiple_of(10) { Fault::DiskErrors } else { kinds[seed as usize % 3] };
    let fault = PartialFault::draw(kind, cluster.world.rng.fork(), cluster);
    fault.endure(cluster).map(|()| fault.kind)
}

impl PartialFault {
    fn draw(kind: Fault, mut rng: Rng, cluster: &Cluster) -> Self {
        let roles = [Role::Manager, Role::Meta, Role::Meta, Role::Object];
        let role = roles[rng.usize(..roles.len())];
        let server = rng.choice(cluster.hosts_of(Some(role))).expect("every role has hosts");

        let mut peers = match rng.usize(..5) {
            3 => cluster.hosts_of(Some(role)),
            4 => cluster.clients.clone(),
            other => cluster.hosts_of(Some(ROLES[other])),
        };
        peers.retain(|peer| *peer != server);
        let others = match rng.u8(..4) {
            _ if kind == Fault::DiskErrors => Vec::new(),
            0 => cluster.world.hosts().filter(|host| *host != server).collect(),
            1 => peers,
            _ => Vec::from_iter(rng.choice(peers)),
        };
        let direction = [Direction::Out, Direction::In, Direction::Both][rng.usize(..3)];
        // A block that lives with its inode is just too large for the first.
        Self { kind, server, others, direction, most_bytes: [1000, 1500, 9000][rng.usize(..3)] }
    }

    /// Strikes, and undoes the fault only once its time is up.
    fn endure(&self, cluster: &mut Cluster) -> Result<(), Failure> {
        cluster.workload.set_lull(false);
        cluster.world.run_for(2000);
        let (fault, began) = (self.describe(cluster), cluster.world.now());
        tracing::warn!(now = began, fault, "striking");
        self.set(cluster, true);
        let delay = cluster.world.rng.u64(..5000);
        cluster.world.run_for(delay);
        let newcomer = cluster.world.add_host("newcomer".into());
        let mounted = Rc::new(Cell::new(false));
        let sender = mounted.clone();
        cluster.start_client(newcomer, async move |_client| {
            sender.set(true);
            std::future::pending().await
        });
        cluster.world.run_for(RESUME_LIMIT);
        let has_mounted = mounted.get();
        cluster.workload.set_lull(true);
        let problems = ask_for_problems(cluster);
        cluster.world.run_for((began + LASTS).saturating_sub(cluster.world.now()));
        self.set(cluster, false);

        let (history, now) = (cluster.workload.history.borrow(), cluster.world.now());
        let hindered = history.calls.iter().find(|call| {
            let has_failed = call.ended.is_some() && call.outcome.is_none();
            has_failed || call.ended.unwrap_or(now) - call.began > RESUME_LIMIT
        });
        let hindered = hindered.map(ToString::to_string);
        if let Some(call) = hindered.or((!has_mounted).then(|| "a new client's mount".into())) {
            return Err(Failure::Hindered { fault, call });
        }
        match problems {
            Some(problems) if self.is_named(cluster, &problems) => Ok(()),
            problems => Err(Failure::Unnamed { fault, problems }),
        }
    }

    fn set(&self, cluster: &Cluster, is_on: bool) {
        let outward = self.others.iter().map(|&other| (self.server, other));
        let inward = outward.clone().map(|(server, other)| (other, server));
        let links = (outward.filter(|_| self.direction != Direction::In))
            .chain(inward.filter(|_| self.direction != Direction::Out));
        let network = &cluster.world.network;
        let impairment = match self.kind {
            Fault::DiskErrors => return cluster.servers[&self.server].drive.give_errors(is_on),
            Fault::LargePacketLoss => Impairment::LargerThan(self.most_bytes),
            Fault::PacketLoss => Impairment::Loss(30),
            _ => return links.for_each(|(from, to)| network.set_cut(from, to, is_on)),
        };
        links.for_each(|(from, to)| network.set_impairment(from, to, is_on.then_some(impairment)));
    }

    /// Clients make no reports, so the status cannot tell of a fault that only they meet.
    fn is_named(&self, cluster: &Cluster, problems: &[String]) -> bool {
        let is_server = |host| cluster.servers.contains_key(host);
        let culprits = match &self.others[..] {
            others @ [_, ..] if !others.iter().any(is_server) => return true,
            &[other] => vec![self.server, other],
            _ => vec![self.server],
        };
        problems.iter().any(|it| culprits.iter().all(|host| it.contains(cluster.world.name(*host))))
    }

    fn describe(&self, cluster: &Cluster) -> String {
        let Self { kind, direction, most_bytes, .. } = self;
        let others: Vec<_> = self.others.iter().map(|host| cluster.world.name(*host)).collect();
        let server = cluster.world.name(self.server);
        match kind {
            Fault::DiskErrors => format!("{kind:?} of {server}"),
            Fault::LargePacketLoss => {
                format!("{kind:?} over {most_bytes} of {server}, {direction:?} {others:?}")
            }
            _ => format!("{kind:?} of {server}, {direction:?} {others:?}"),
        }
    }
}

/// `None` if the managers do not say.
fn ask_for_problems(cluster: &mut Cluster) -> Option<Vec<String>> {
    let (host, answer) = (cluster.world.add_host("operator".into()), Rc::new(RefCell::new(None)));
    let (managers, sender) = (cluster.managers(), answer.clone());
    cluster.start_guest(host, async move |endpoint| {
        let status = Managers::new(&endpoint, managers).status().await;
        sender.replace(status.ok().map(|status| status.problems));
    });
    cluster.world.run_until(RESUME_LIMIT, || answer.borrow().is_some());
    answer.take()
}
