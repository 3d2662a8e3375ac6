//! Carrying one fault out, from its beginning to its end.

use std::net::IpAddr;
use std::thread::sleep;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use shoal_local::{Node, Role};

use super::plan::{Fault, Kind, Victim};
use super::{BACKUPS, Ordeal};
use crate::Error;
use crate::history::Excuse;
use crate::rig::company::Member;
use crate::rig::disk::{Brake, Disk};
use crate::rig::network::{Cut, Direction};
use crate::rig::wall_clock;

const CLOCK_JUMPS: [i64; 6] = [-86_400 * 400, -3600, -45, 45, 3600, 86_400 * 400];

impl Ordeal<'_> {
    pub(super) fn inflict(&self, fault: Fault) -> Result<(), Error> {
        sleep(fault.after);
        let (rig, label) = (self.rig, fault.label());
        let random = &mut SmallRng::seed_from_u64(fault.seed);
        match fault.victim {
            Victim::Node(role, number) => {
                let node = rig.cluster.node(&format!("{}{number}", role.name()))?;
                // A full object server must be written around.
                let excuse = if (role, fault.kind) == (Role::Meta, Kind::FullDisk) {
                    Excuse::NoSpace
                } else {
                    Excuse::Nothing
                };
                rig.disturb(&label, &node.name, excuse, || self.strike_node(node, fault, random))
            }
            Victim::Client(number) => {
                let (member, name) = (&self.company.members[number], format!("client{number}"));
                let excuse = Excuse::Client(member.role.number);
                rig.disturb(&label, &name, excuse, || self.strike_client(member, fault, random))
            }
            Victim::AllManagers | Victim::AllServers => {
                rig.disturb(&label, "all", Excuse::Nothing, || {
                    let is_hit = |node: &&Node| {
                        fault.victim == Victim::AllServers || node.role == Role::Manager
                    };
                    rig.servers()
                        .filter(is_hit)
                        .try_for_each(|node| rig.cluster.pause(&node.name))?;
                    rig.servers()
                        .filter(is_hit)
                        .try_for_each(|node| rig.cluster.kill(&node.name))?;
                    sleep(fault.lasts);
                    rig.servers().filter(is_hit).try_for_each(|node| self.rig.start_server(node))
                })
            }
        }
    }

    fn strike_node(&self, node: &Node, fault: Fault, random: &mut SmallRng) -> Result<(), Error> {
        let (cluster, disk) = (&self.rig.cluster, Disk(node.place.path()));
        let while_down = |tamper: &mut dyn FnMut() -> Result<(), Error>| {
            cluster.kill(&node.name)?;
            tamper()?;
            sleep(fault.lasts);
            self.rig.start_server(node)
        };
        match fault.kind {
            Kind::Kill => while_down(&mut || Ok(())),
            Kind::Pause => {
                cluster.pause(&node.name)?;
                sleep(fault.lasts);
                Ok(cluster.resume(&node.name)?)
            }
            Kind::Partition | Kind::OneWayPartition | Kind::PartialPartition => {
                self.cut_off(node.address.ip(), fault, random)
            }
            Kind::EmptyDisk => while_down(&mut || disk.empty()),
            Kind::OldDisk => {
                // Either a copy from an earlier episode, or one that is about to be two seconds old.
                let backup = cluster.dir().join(BACKUPS).join(&node.name);
                if random.random_bool(0.5) || !backup.exists() {
                    cluster.pause(&node.name)?;
                    sleep(Duration::from_millis(100));
                    disk.copy_to(&Disk(&backup))?;
                    cluster.resume(&node.name)?;
                    sleep(Duration::from_secs(2));
                }
                while_down(&mut || Disk(&backup).copy_to(&disk))
            }
            Kind::FullDisk => {
                disk.fill()?;
                sleep(fault.lasts);
                disk.make_room()?;
                if self.rig.is_down(node) {
                    self.rig
                        .count("servers that stopped on a full disk, and were started again", 1);
                    self.rig.start_server(node)?;
                }
                Ok(())
            }
            Kind::FlippedBytes => {
                self.rig.flawed.lock().insert(node.name.clone());
                // An object server reads its disk all the time. The others do when they start.
                match node.role {
                    Role::Object => disk.flip(random),
                    _ => while_down(&mut || disk.flip(random)),
                }
            }
            Kind::SlowDisk => {
                let sync_ms = random.random_range(100..1500);
                let brake = cluster.pid(node).map(|pid| Brake::apply(pid, sync_ms)).transpose()?;
                sleep(fault.lasts);
                brake.map_or(Ok(()), Brake::release)
            }
            Kind::ClockJump => {
                let jump = CLOCK_JUMPS.choose(random).expect("there are jumps");
                wall_clock::set(cluster.dir(), node, *jump)?;
                sleep(fault.lasts + Duration::from_secs(1));
                wall_clock::set(cluster.dir(), node, 0)
            }
        }
    }

    fn strike_client(
        &self,
        member: &Member,
        fault: Fault,
        random: &mut SmallRng,
    ) -> Result<(), Error> {
        match (fault.kind, member.mount) {
            // It is started again when the episode is over and the managers are sure to be up.
            (Kind::Kill, _) => member.crash(self.rig),
            (Kind::Pause, _) => member.pause(self.rig, fault.lasts),
            (_, Some(mount)) => self.strike_node(mount, fault, random),
            (_, None) => self.cut_off(member.address, fault, random),
        }
    }

    fn cut_off(&self, victim: IpAddr, fault: Fault, random: &mut SmallRng) -> Result<(), Error> {
        let (mut direction, mut others) = (Direction::Both, Vec::new());
        if fault.kind == Kind::OneWayPartition {
            direction = if random.random() { Direction::Inward } else { Direction::Outward };
        } else if fault.kind == Kind::PartialPartition {
            let own =
                self.rig.servers().find(|node| node.address.ip() == victim).map(|node| node.role);
            let role =
                if random.random_bool(0.3) { Role::Manager } else { own.unwrap_or(Role::Meta) };
            let role = if role == Role::Object { Role::Meta } else { role };
            let peers = self.rig.cluster.of_role(role).map(|node| node.address.ip());
            let count = if random.random() { 1 } else { self.rig.cluster.nodes().len() };
            others = peers.filter(|&peer| peer != victim).sample(random, count);
        }
        let cut = Cut::make(victim, &others, direction)?;
        sleep(fault.lasts);
        cut.heal()
    }
}
