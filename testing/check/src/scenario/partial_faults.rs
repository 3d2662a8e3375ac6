//! Partial faults that last, one at a time, under a mixed load. Each leaves a quorum and a path,
//! so work must go on while it lasts, and the status must name the servers.

use std::net::IpAddr;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use shoal_local::{Node, Role, Shape};

use crate::history::Excuse;
use crate::rig::Rig;
use crate::rig::company::{Cast, Company};
use crate::rig::disk::Brake;
use crate::rig::network::{Cut, Direction, Packets};
use crate::rig::status::Status;
use crate::{Error, Promise, Verdict};

const RESUME_LIMIT: Duration = Duration::from_secs(15);
/// So long that a call which is held up in its first seconds would break the limit.
const LASTS: Duration = Duration::from_secs(25);
/// They take turns, so that a short run has each.
const KINDS: [Kind; 8] = {
    let [all, large, some] = [Packets::All, Packets::LargerThan(1500), Packets::Percent(30)];
    let [all, large, some] = [Kind::Drops(all), Kind::Drops(large), Kind::Drops(some)];
    let log = Kind::DiskErrors(&[Role::Manager, Role::Meta, Role::Meta]);
    [all, large, some, log, all, large, some, Kind::DiskErrors(&[Role::Object])]
};

#[derive(Clone, Copy, Debug)]
enum Kind {
    Drops(Packets),
    /// On a server of one of these roles.
    DiskErrors(&'static [Role]),
}

/// Plays the scenario in `dir`.
pub fn partial_faults(dir: &Path, count: usize, seed: u64) -> Result<Verdict, Error> {
    let rig = Rig::start(dir, Shape { meta: 4, object: 6, mounts: 2 })?;
    let company = Company::start(&rig, Cast::plain(2, seed))?;
    let random = &mut SmallRng::seed_from_u64(seed);
    for kind in KINDS.into_iter().cycle().take(count) {
        sleep(Duration::from_secs(2));
        match kind {
            Kind::Drops(packets) => drop_packets(&rig, &company, packets, random)?,
            Kind::DiskErrors(roles) => fail_disk(&rig, roles, random)?,
        }
        if !rig.heal()? {
            break;
        }
    }
    rig.judge(company)?;
    let longest = rig.verdict.lock().seconds.get("longest stall").copied().unwrap_or(0.0);
    rig.time("longest stall", Duration::from_secs_f64(longest), Promise::Available, RESUME_LIMIT);
    rig.finish()
}

/// Between a server and one other node, all of one role, or everyone.
fn drop_packets(
    rig: &Rig,
    company: &Company,
    packets: Packets,
    random: &mut SmallRng,
) -> Result<(), Error> {
    let victim = draw_server(rig, &[Role::Manager, Role::Meta, Role::Meta, Role::Object], random);
    let roles = [Role::Manager, Role::Meta, Role::Object, victim.role, Role::Mount];
    let role = *roles.choose(random).expect("there are roles");
    let mut others: Vec<IpAddr> = match role {
        Role::Mount => company.members.iter().map(|member| member.address).collect(),
        _ => rig.cluster.of_role(role).map(|node| node.address.ip()).collect(),
    };
    others.retain(|other| *other != victim.address.ip());
    match random.random_range(0..4) {
        0 => others.clear(),
        1 => {}
        _ => others = others.into_iter().sample(random, 1),
    }
    let directions = [Direction::Both, Direction::Inward, Direction::Outward];
    let direction = *directions.choose(random).expect("there are directions");

    let is_only_other = |node: &&Node| others == [node.address.ip()];
    let mut named: Vec<_> = rig.servers().filter(is_only_other).collect();
    // Clients make no reports, so the status cannot tell of a fault that only they meet.
    named.extend((role != Role::Mount || others.is_empty()).then_some(victim));
    tracing::info!(?direction, ?others, "drawn");
    let what = format!("{}: loses {packets:?}", victim.role.name());
    rig.disturb(&what, &victim.name, Excuse::Nothing, || {
        let cut = Cut::of(packets, victim.address.ip(), &others, direction)?;
        endure(rig, &named);
        cut.heal()
    })
}

/// A server may stop for it, as it then is no worse than dead.
fn fail_disk(rig: &Rig, roles: &[Role], random: &mut SmallRng) -> Result<(), Error> {
    let victim = draw_server(rig, roles, random);
    let what = format!("{}: disk errors", victim.role.name());
    rig.disturb(&what, &victim.name, Excuse::Nothing, || {
        let brake = rig.cluster.pid(victim).map(Brake::fail).transpose()?;
        endure(rig, &[victim]);
        brake.map_or(Ok(()), Brake::release)?;
        if rig.is_down(victim) { rig.start_server(victim) } else { Ok(()) }
    })
}

fn draw_server<'a>(rig: &'a Rig, roles: &[Role], random: &mut SmallRng) -> &'a Node {
    let role = *roles.choose(random).expect("there are roles");
    rig.cluster.of_role(role).choose(random).expect("every role has servers")
}

fn endure(rig: &Rig, named: &[&Node]) {
    let end = Instant::now() + LASTS;
    let names_them = |status: &Status| {
        let names_all = |problem: &String| named.iter().all(|node| problem.contains(&node.name));
        named.is_empty() || status.problems.iter().any(names_all)
    };
    rig.await_status("until the status names the servers", Promise::Heals, LASTS, names_them);
    sleep(end.saturating_duration_since(Instant::now()));
}
