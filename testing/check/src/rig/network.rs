//! Partitions, as firewall rules between the nodes' own addresses. Packets vanish: nobody is sent
//! a reset.

use std::net::IpAddr;
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering};

use shoal_local::{Cluster, Node};

use super::run;
use crate::Error;

static CUTS: AtomicU32 = AtomicU32::new(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Both,
    /// The victim is heard, and hears nothing.
    Inward,
    Outward,
}

/// Which packets are dropped.
#[derive(Clone, Copy, Debug)]
pub enum Packets {
    All,
    /// In bytes.
    LargerThan(u32),
    /// So many in a hundred, by chance.
    Percent(u8),
}

/// A partition in force: one table of rules, so that it can be healed by itself.
pub struct Cut(String);

impl Cut {
    /// Parts `victim` from `others`, or from everyone if there are none.
    pub fn make(victim: IpAddr, others: &[IpAddr], direction: Direction) -> Result<Self, Error> {
        Self::of(Packets::All, victim, others, direction)
    }

    pub fn of(
        packets: Packets,
        victim: IpAddr,
        others: &[IpAddr],
        direction: Direction,
    ) -> Result<Self, Error> {
        let only = match packets {
            Packets::All => String::new(),
            Packets::LargerThan(bytes) => format!("meta length > {bytes}"),
            Packets::Percent(percent) => format!("numgen random mod 100 < {percent}"),
        };
        Self::with_rule(&format!("{only} drop"), victim, others, direction)
    }

    /// Flips a bit in one of every hundred packets with data, to or from `victim`. The loopback
    /// device verifies no checksum, so they arrive.
    pub fn noisy(victim: IpAddr) -> Result<Self, Error> {
        // The hundredth byte of the segment lies behind the longest header of TCP.
        let rule = "meta length > 120 numgen random mod 100 < 1 @th,800,8 set @th,800,8 ^ 1";
        Self::with_rule(rule, victim, &[], Direction::Both)
    }

    /// Silences the whole subnet that has `member`.
    pub fn of_network(member: IpAddr, bits: u32) -> Result<Self, Error> {
        Self::with_rules(&format!(" ip daddr {member}/{bits} drop;"))
    }

    fn with_rule(
        rule: &str,
        victim: IpAddr,
        others: &[IpAddr],
        direction: Direction,
    ) -> Result<Self, Error> {
        let others = match others {
            [] => format!("!= {victim}"),
            some => format!(
                "{{ {} }}",
                some.iter().map(IpAddr::to_string).collect::<Vec<_>>().join(", ")
            ),
        };
        let mut rules = String::new();
        if direction != Direction::Outward {
            rules += &format!(" ip daddr {victim} ip saddr {others} {rule};");
        }
        if direction != Direction::Inward {
            rules += &format!(" ip saddr {victim} ip daddr {others} {rule};");
        }
        Self::with_rules(&rules)
    }

    fn with_rules(rules: &str) -> Result<Self, Error> {
        let table = format!("cut{}", CUTS.fetch_add(1, Ordering::Relaxed));
        let chain = format!("chain input {{ type filter hook input priority 0;{rules} }}");
        run(Command::new("nft").arg(format!("table ip {table} {{ {chain}; }}")))?;
        Ok(Self(table))
    }

    /// Parts a server from the others of its role, and from nobody else.
    pub fn from_peers(cluster: &Cluster, victim: &Node) -> Result<Self, Error> {
        let peers = cluster.of_role(victim.role).filter(|peer| peer.name != victim.name);
        let peers: Vec<_> = peers.map(|peer| peer.address.ip()).collect();
        Self::make(victim.address.ip(), &peers, Direction::Both)
    }

    pub fn heal(self) -> Result<(), Error> {
        run(Command::new("nft").args(["delete", "table", "ip", &self.0]))
    }
}

/// Traffic control on the loopback device, which is the sandbox's own.
pub struct Shaper(());

impl Shaper {
    /// Slows nobody yet. Packets shrink to jumbo frames, or a queue would hold only two.
    pub fn install() -> Result<Self, Error> {
        run(Command::new("ip").args(["link", "set", "lo", "mtu", "9000"]))?;
        tc("qdisc add dev lo root handle 1: htb direct_qlen 100000").map(Self)
    }

    /// Holds `victim` to so many bits a second, each way.
    pub fn throttle(&self, victim: IpAddr, rate: u64) -> Result<(), Error> {
        for (class, end) in [("1:1", "src"), ("1:2", "dst")] {
            tc(&format!(
                "class add dev lo parent 1: classid {class} htb rate {rate}bit burst 64k"
            ))?;
            tc(&format!("qdisc add dev lo parent {class} bfifo limit 150k"))?;
            let packets = format!("protocol ip u32 match ip {end} {victim}");
            tc(&format!("filter add dev lo parent 1: {packets} flowid {class}"))?;
        }
        Ok(())
    }

    pub fn remove(self) -> Result<(), Error> {
        tc("qdisc delete dev lo root")?;
        run(Command::new("ip").args(["link", "set", "lo", "mtu", "65536"]))
    }
}

fn tc(arguments: &str) -> Result<(), Error> {
    run(Command::new("tc").args(arguments.split_whitespace()))
}
