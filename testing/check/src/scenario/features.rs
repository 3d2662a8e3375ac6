//! Beside the usual load, backups and repairs, a site uses undelete, soft and default quotas, the rarer system
//! calls and a batch system, while servers fail. In the end the first of its two networks fails.

mod trials;

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use shoal_config::{ClientConfig, Network, NodeConfig};
use shoal_local::Role;
use shoal_proto::timeouts::FAILOVER_LIMIT;

use self::trials::TRIALS;
use super::backups::{FAULTS, SHAPE, back_up_and_repair};
use super::{Series, in_turn};
use crate::history::Excuse;
use crate::rig::Rig;
use crate::rig::company::{Cast, Company};
use crate::rig::network::{Cut, Direction};
use crate::{Error, Promise, Verdict};

/// No local cluster has these addresses.
const SECOND_NETWORK: Network = Network::Subnet { prefix: Ipv4Addr::new(127, 255, 0, 0), bits: 16 };

/// Plays the scenario in `dir`.
pub fn features(dir: &Path, series: &Series) -> Result<Verdict, Error> {
    let rig = Rig::plan(dir, SHAPE, |shoal, _| Ok(shoal.into()))?;
    add_second_network(&rig)?;
    rig.cluster.up()?;
    trials::set_up(&rig)?;
    let company = Company::start(&rig, Cast::plain(2, series.seed))?;
    let passes = TRIALS.map(|_| AtomicU32::new(0));
    thread::scope(|scope| {
        let faults = scope.spawn(|| {
            in_turn::deal(&rig, &company, &FAULTS, series)?;
            rig.disturb("first network: cut", "all servers", Excuse::Nothing, || {
                cut_first_network(&rig, &passes)
            })
        });
        let (rig, is_over) = (&rig, || faults.is_finished());
        thread::scope(|scope| {
            for (trial, passes) in TRIALS.iter().zip(&passes) {
                scope.spawn(move || {
                    while !is_over() && trial.holds(rig, passes.load(Relaxed)) {
                        passes.fetch_add(1, Relaxed);
                    }
                });
            }
            back_up_and_repair(rig, is_over)
        })?;
        faults.join().expect("dealing faults does not panic")
    })?;
    rig.judge(company)?;
    rig.finish()
}

fn add_second_network(rig: &Rig) -> Result<(), Error> {
    let networks = || vec![Network::Advertised, SECOND_NETWORK];
    for node in rig.servers() {
        NodeConfig { networks: networks(), ..NodeConfig::load(&node.config)? }
            .save(&node.config)?;
    }
    let mounts = rig.cluster.of_role(Role::Mount).map(|mount| mount.config.clone());
    for path in mounts.chain([rig.cluster.client_config()]) {
        ClientConfig { networks: networks(), ..ClientConfig::load(&path)? }.save(&path)?;
    }
    Ok(())
}

/// Until the cluster is healthy and every trial has passed from beginning to end.
fn cut_first_network(rig: &Rig, passes: &[AtomicU32]) -> Result<(), Error> {
    let cuts = rig.servers().map(|node| Cut::make(node.address.ip(), &[], Direction::Both));
    let cuts = cuts.collect::<Result<Vec<_>, _>>()?;
    let wanted = Vec::from_iter(passes.iter().map(|it| it.load(Relaxed) + 2));
    rig.await_status(
        "until all works on the second network",
        Promise::Available,
        FAILOVER_LIMIT,
        |status| {
            status.healthy
                && passes.iter().zip(&wanted).all(|(it, wanted)| it.load(Relaxed) >= *wanted)
        },
    );
    cuts.into_iter().try_for_each(Cut::heal)
}
