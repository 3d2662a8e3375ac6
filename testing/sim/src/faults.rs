//! Draws faults, and undoes each after a while.
//!
//! Faults that lose nothing overlap freely. Of those that destroy what a disk had synced, a run has
//! at most one for each role, which is what the redundancy covers. Five replicas may lose two disks.

use std::collections::BTreeMap;
use std::ops::Range;

use shoal_proto::manager::Verb;
use shoal_proto::map::Role;
use shoal_raft::memory::Snapshots;

use crate::cluster::Cluster;
use crate::history::{Event, History};
use crate::server::Drive;
use crate::world::{Host, Millis};

/// What can go wrong in a simulated run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// The process ends, and its connections are closed.
    Kill,
    /// The machine falls silent.
    PowerLoss,
    PowerLossOfAllServers,
    AllManagersDown,
    Pause,
    Isolation,
    /// Nothing that it sends arrives, or nothing that is sent to it.
    OneWayIsolation,
    OneWayCut,
    /// The hosts fall into two sides.
    Partition,
    /// A metadata server and one client have only each other.
    Island,
    ConnectionReset,
    SlowDisk,
    OldDisk,
    EmptyDisk,
    FlippedBit,
    WallClockJump,
    /// A metadata server or an object server joins.
    Growth,
    /// An operator empties one.
    Drain,
    /// An operator asks for five replicas in place of three, or the other way.
    Recount,
    /// Two managers or two metadata servers fall silent, and come back empty.
    DoubleLoss,
    /// A manager's or metadata server's table is damaged, and its log is not.
    LostTable,
    /// The disks of some metadata servers are full for a while.
    FullDisks,
    /// One is so full that it has no room for a snapshot. Afterwards it has room for one table of
    /// each group, and never for two.
    CrampedDisk,
    /// A metadata server runs for only a tenth of the time, in short turns.
    SlowServer,
    /// The managers, the metadata servers, both, or object servers run on empty disks for a while.
    /// This and the next three are drawn by `slips`.
    BareRole,
    OldRole,
    /// All but one of a role do, and that one is behind.
    TwoEmptyDisks,
    TwoOldDisks,
    /// This and the rest last for as long as the run's work, and are drawn by `partial`.
    LastingCut,
    LargePacketLoss,
    PacketLoss,
    DiskErrors,
}

impl Fault {
    /// What every seed draws from.
    pub const BASIC: [Self; 18] = {
        use Fault::*;
        [
            Kill,
            PowerLoss,
            PowerLossOfAllServers,
            AllManagersDown,
            Pause,
            Isolation,
            OneWayIsolation,
            OneWayCut,
            Partition,
            Island,
            ConnectionReset,
            SlowDisk,
            OldDisk,
            EmptyDisk,
            FlippedBit,
            WallClockJump,
            Growth,
            Drain,
        ]
    };
}

/// A fault that has been dealt.
pub struct Blow {
    pub fault: Fault,
    pub victim: Host,
    pub during: Range<Millis>,
}

enum Undo {
    Start(Host),
    Resume(Host),
    Join(Host, Host),
    SpeedUp(Host),
    Unthrottle(Host),
    Free(Host),
    AllowOneCopy(Host),
}

pub struct Nemesis {
    /// Each run leaves some kinds out, so that the others meet more often.
    repertoire: Vec<Fault>,
    /// Whether a fault may last long enough for an eviction, or for a server to be replaced.
    is_patient: bool,
    undos: Vec<(Millis, Undo)>,
    old_drives: BTreeMap<Host, Drive>,
    damaged: Vec<Role>,
    drained: Option<Role>,
    pub blows: Vec<Blow>,
}

impl Nemesis {
    pub fn new(cluster: &mut Cluster, is_patient: bool, loses_tables: bool) -> Self {
        let rng = &mut cluster.world.rng;
        cluster.world.network.set_hiccup_odds([50, 500, u32::MAX][rng.usize(..3)]);
        let mut repertoire = Fault::BASIC.to_vec();
        rng.shuffle(&mut repertoire);
        repertoire.truncate(rng.usize(3..=Fault::BASIC.len()));
        if loses_tables {
            repertoire.extend([Fault::LostTable; 2]);
        }
        let (old_drives, blows) = (BTreeMap::new(), Vec::new());
        Self {
            repertoire,
            is_patient,
            undos: Vec::new(),
            old_drives,
            damaged: Vec::new(),
            drained: None,
            blows,
        }
    }

    pub fn add_full_disks(&mut self) {
        self.repertoire.extend([Fault::FullDisks, Fault::CrampedDisk, Fault::CrampedDisk]);
    }

    pub fn add_double_losses(&mut self) {
        self.repertoire.extend([Fault::DoubleLoss; 4]);
    }

    pub fn add_slow_servers(&mut self) {
        self.repertoire.extend(vec![Fault::SlowServer; self.repertoire.len()]);
    }

    pub fn add_recounts(&mut self) {
        self.repertoire.extend([Fault::Recount; 4]);
    }

    pub fn counts(&self) -> BTreeMap<Fault, u64> {
        let mut counts = BTreeMap::new();
        self.blows.iter().for_each(|blow| *counts.entry(blow.fault).or_default() += 1);
        counts
    }

    /// Strikes for `span`, and returns when every fault has been undone.
    pub fn run(&mut self, cluster: &mut Cluster, span: Millis) {
        let end = cluster.world.now() + span;
        let longest_gap = cluster.world.rng.u64(1000..6000);
        let mut next_fault = Some(cluster.world.now() + cluster.world.rng.u64(..longest_gap));
        while let Some(due) = self.undos.iter().map(|(due, _)| *due).chain(next_fault).min() {
            cluster.world.run_for(due.saturating_sub(cluster.world.now()));
            for (_, undo) in self.undos.extract_if(.., |(at, _)| *at == due) {
                match undo {
                    Undo::Start(host) => cluster.start(host),
                    Undo::Resume(host) => cluster.world.set_paused(host, false),
                    Undo::Unthrottle(host) => cluster.world.set_throttle(host, None),
                    Undo::Join(from, to) => cluster.world.network.set_cut(from, to, false),
                    Undo::Free(host) => cluster.servers[&host].drive.set_full(false),
                    Undo::AllowOneCopy(host) => {
                        cluster.servers[&host].drive.set_room_for(Snapshots::OneCopy)
                    }
                    Undo::SpeedUp(host) => {
                        cluster.servers[&host].drive.set_sync_time(cluster.sync_time)
                    }
                }
            }
            if next_fault == Some(due) {
                await_a_bad_moment(cluster);
                self.strike(cluster);
                // Often at once, while the last is still being recovered from.
                let (now, rng) = (cluster.world.now(), &mut cluster.world.rng);
                let longest = if rng.u8(..4) == 0 { 100 } else { longest_gap };
                next_fault = Some(now + rng.u64(..longest)).filter(|next| *next < end);
            }
            cluster.workload.set_lull(next_fault.is_none());
        }
        cluster.world.network.set_hiccup_odds(u32::MAX);
        // Five replicas need five servers. So the operator does what the status asks for, and the drain must end.
        let has_spare = cluster.hosts_of(Some(Role::Meta)).len() > cluster.roster.replicas.get();
        if self.drained == Some(Role::Meta) && !has_spare {
            cluster.add_server(Role::Meta);
        }
    }

    fn strike(&mut self, cluster: &mut Cluster) {
        let (now, mut rng) = (cluster.world.now(), cluster.world.rng.fork());
        let fault = *rng.choice(&self.repertoire).expect("only two kinds are used up");
        let needs_disk = matches!(fault, Fault::SlowDisk | Fault::OldDisk | Fault::EmptyDisk);
        let victims = match rng.u8(..8) {
            _ if fault == Fault::FlippedBit => cluster.hosts_of(Some(Role::Object)),
            _ if matches!(fault, Fault::Island | Fault::FullDisks | Fault::CrampedDisk) => {
                cluster.hosts_of(Some(Role::Meta))
            }
            _ if fault == Fault::SlowServer => cluster.hosts_of(Some(Role::Meta)),
            0 => cluster.hosts_of(Some(Role::Manager)),
            _ if fault == Fault::LostTable => cluster.hosts_of(Some(Role::Meta)),
            1 => cluster.hosts_of(Some(Role::Object)),
            2..5 if !needs_disk => cluster.clients.clone(),
            _ => cluster.hosts_of(Some(Role::Meta)),
        };
        let victim = rng.choice(victims).expect("every role has hosts");
        let is_long = rng.u8(..4) == 0 && std::mem::take(&mut self.is_patient);
        let until = now + if is_long { rng.u64(25_000..75_000) } else { rng.u64(1..5000) };
        if is_long {
            cluster.workload.long_outage.set(Some((now, until)));
        }
        let (hosts, undos) = (Vec::from_iter(cluster.world.hosts()), self.undos.len());
        let (outward, inward) =
            (hosts.iter().map(|&it| (victim, it)), hosts.iter().map(|&it| (it, victim)));

        match fault {
            Fault::Kill => self.stop(cluster, victim, until),
            Fault::PowerLoss | Fault::PowerLossOfAllServers | Fault::AllManagersDown => {
                let stricken = match fault {
                    Fault::PowerLoss => vec![victim],
                    _ => {
                        cluster.hosts_of((fault == Fault::AllManagersDown).then_some(Role::Manager))
                    }
                };
                for host in stricken {
                    cluster.world.network.set_dark(host, true);
                    self.stop(cluster, host, until + rng.u64(..1500));
                    cluster.servers.get(&host).inspect(|server| server.drive.lose_unsynced_mark());
                }
            }
            Fault::Pause => {
                cluster.world.set_paused(victim, true);
                self.undos.push((until, Undo::Resume(victim)));
            }
            Fault::SlowServer => {
                cluster.world.set_throttle(victim, Some(rng.u64(20..400)));
                self.undos.push((until, Undo::Unthrottle(victim)));
            }
            Fault::Isolation => self.cut(cluster, outward.chain(inward), until),
            Fault::OneWayIsolation if rng.bool() => self.cut(cluster, outward, until),
            Fault::OneWayIsolation => self.cut(cluster, inward, until),
            Fault::OneWayCut => {
                self.cut(cluster, outward.chain(inward).filter(|_| rng.u8(..4) == 0), until)
            }
            Fault::Partition | Fault::Island => {
                let island = [victim, cluster.clients[rng.usize(..cluster.clients.len())]];
                let is_left = |host: &&Host| {
                    if fault == Fault::Island { island.contains(host) } else { rng.bool() }
                };
                let (left, right): (Vec<Host>, Vec<Host>) = hosts.iter().partition(is_left);
                let pairs =
                    left.iter().flat_map(|&a| right.iter().flat_map(move |&b| [(a, b), (b, a)]));
                self.cut(cluster, pairs, until);
            }
            Fault::ConnectionReset => cluster.world.network.reset(victim),
            Fault::SlowDisk => {
                cluster.servers[&victim].drive.set_sync_time(rng.u64(50..4000));
                self.undos.push((until, Undo::SpeedUp(victim)));
            }
            Fault::OldDisk | Fault::EmptyDisk | Fault::FlippedBit | Fault::LostTable => {
                if !self.damage(cluster, fault, victim, until) {
                    return;
                }
            }
            Fault::Recount => cluster.recount(),
            Fault::DoubleLoss => {
                let role = if rng.u8(..4) == 0 { Role::Manager } else { Role::Meta };
                if self.damaged.contains(&role) {
                    return;
                }
                self.damaged.push(role);
                for host in rng.choose_multiple(cluster.hosts_of(Some(role)), 2) {
                    cluster.world.network.set_dark(host, true);
                    self.stop(cluster, host, until + rng.u64(..1500));
                    cluster.put_in(host, Drive::empty());
                }
            }
            Fault::FullDisks => {
                let others = cluster.hosts_of(Some(Role::Meta)).into_iter().filter(|_| rng.bool());
                others.chain([victim]).for_each(|host| self.fill(cluster, host, until));
            }
            // It may drop its tables, which counts as damage.
            Fault::CrampedDisk if self.damaged.contains(&Role::Meta) => return,
            Fault::CrampedDisk => {
                self.damaged.push(Role::Meta);
                let until = until + rng.u64(..40_000);
                self.fill(cluster, victim, until);
                cluster.servers[&victim].drive.set_room_for(Snapshots::None);
                self.undos.push((rng.u64(now..until), Undo::AllowOneCopy(victim)));
            }
            Fault::Growth | Fault::Drain => {
                self.repertoire.retain(|other| *other != fault);
                let role = if rng.bool() { Role::Meta } else { Role::Object };
                let servers = cluster.hosts_of(Some(role));
                match fault {
                    Fault::Growth => cluster.add_server(role),
                    _ if servers.len() > 3 => {
                        self.drained = Some(role);
                        cluster.operate(servers[rng.usize(..servers.len())], Verb::Drain)
                    }
                    _ => return,
                }
            }
            Fault::LastingCut | Fault::LargePacketLoss | Fault::PacketLoss | Fault::DiskErrors => {
                unreachable!("they are in no repertoire")
            }
            Fault::BareRole | Fault::OldRole | Fault::TwoEmptyDisks | Fault::TwoOldDisks => {
                unreachable!("they come before the storm")
            }
            Fault::WallClockJump => cluster.world.step_wall_clock(victim, rng.i64(-86_400..86_400)),
        }
        tracing::warn!(now, ?fault, victim = cluster.world.name(victim), until, "striking");
        let end = self.undos[undos..].iter().map(|(due, _)| *due).max().unwrap_or(now);
        self.blows.push(Blow { fault, victim, during: now..end });
    }

    /// Says whether it did. The first try at an old disk only takes the copies.
    fn damage(&mut self, cluster: &mut Cluster, fault: Fault, victim: Host, until: Millis) -> bool {
        let (role, rng) = (cluster.servers[&victim].role, &mut cluster.world.rng);
        if fault == Fault::OldDisk && self.old_drives.is_empty() {
            let copies =
                cluster.servers.iter().map(|(host, it)| (*host, it.drive.after_power_loss(rng)));
            self.old_drives = copies.collect();
            return false;
        }
        if self.damaged.contains(&role) {
            return false;
        }
        self.damaged.push(role);
        if fault == Fault::FlippedBit {
            cluster.servers[&victim].drive.rot(rng);
            return true;
        }
        self.stop(cluster, victim, until);
        if fault == Fault::LostTable {
            cluster.servers[&victim].drive.lose_tables();
            return true;
        }
        let old = self.old_drives.get(&victim).filter(|_| fault == Fault::OldDisk);
        cluster.put_in(victim, old.map_or_else(Drive::empty, Drive::clone));
        cluster.servers[&victim].drive.set_full(false);
        true
    }

    fn fill(&mut self, cluster: &Cluster, host: Host, until: Millis) {
        cluster.servers[&host].drive.set_full(true);
        cluster.workload.full_until.set(cluster.workload.full_until.get().max(Some(until)));
        self.undos.push((until, Undo::Free(host)));
    }

    fn stop(&mut self, cluster: &mut Cluster, host: Host, until: Millis) {
        cluster.kill(host);
        self.undos.push((until, Undo::Start(host)));
    }

    fn cut(&mut self, cluster: &Cluster, pairs: impl Iterator<Item = (Host, Host)>, until: Millis) {
        for (from, to) in pairs.filter(|(from, to)| from != to) {
            cluster.world.network.set_cut(from, to, true);
            self.undos.push((until, Undo::Join(from, to)));
        }
    }
}

/// A fault at a random time mostly finds nothing under way. So most wait for a change to begin or
/// to be acknowledged, and strike within a few round trips of that.
fn await_a_bad_moment(cluster: &mut Cluster) {
    // For the job that is within a checkpoint, and most of all in its first moments.
    if let Some(job) = &cluster.job {
        job.release();
        let round_trips = 1 << cluster.world.rng.u8(..5);
        let delay = cluster.world.rng.u64(..round_trips * (10 + cluster.sync_time));
        return cluster.world.run_for(delay);
    }
    let (history, choice) = (cluster.workload.history.clone(), cluster.world.rng.u8(..3));
    let mut seen = history.borrow().events.len();
    cluster.world.run_until(500, || {
        let History { events, calls, .. } = &*history.borrow();
        let fresh = &events[std::mem::replace(&mut seen, events.len())..];
        let is_awaited = |event: &Event| match *event {
            Event::Begin(id) => choice == 1 && !calls[id].op.is_query(),
            Event::End(id) => choice == 2 && calls[id].has_changed(),
        };
        choice == 0 || fresh.iter().any(is_awaited)
    });
    let longest = if choice == 1 { 10 + 3 * cluster.sync_time } else { 1 };
    let delay = cluster.world.rng.u64(..longest);
    cluster.world.run_for(delay);
}
