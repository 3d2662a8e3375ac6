//! A server of each role is lost for good, and nobody comes. Once the cluster has made up for them a
//! second of each is lost, which it could not have borne before. Then all return on empty disks, and
//! must get their share of the work again.

use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use shoal_local::{Cluster, Shape};

use crate::history::Excuse;
use crate::rig::Rig;
use crate::rig::company::{Cast, Company};
use crate::rig::disk::Disk;
use crate::rig::network::{Cut, Direction};
use crate::rig::status::{Server, Status};
use crate::{Error, Promise, Verdict};

/// With five object servers, data survives the loss of only one.
const SHAPE: Shape = Shape { meta: 5, object: 5, mounts: 2 };
/// The metadata servers beyond those of one shard.
const SPARES: usize = 2;
/// Long enough for every actor to leave files that are never written again.
const UNDISTURBED: Duration = Duration::from_secs(12);
/// The minute for which a server is waited for, and then as long as any healing may take.
const REPLACEMENT_LIMIT: Duration = Duration::from_secs(60 + 180);
const SPREADING_LIMIT: Duration = Duration::from_secs(180);

/// Plays the scenario in `dir`.
pub fn attrition(dir: &Path, seed: u64) -> Result<Verdict, Error> {
    let mut rig = Rig::plan(dir, SHAPE, |shoal, _| Ok(shoal.into()))?;
    let shape = Shape { meta: rig.cluster.replicas().get() + SPARES, ..SHAPE };
    rig.cluster = Cluster::create(rig.cluster.program(), rig.cluster.dir(), shape)?;
    rig.cluster.up()?;
    let company = Company::start(&rig, Cast::plain(2, seed))?;
    sleep(UNDISTURBED);
    let (status, first) = (rig.status(), ["meta0", "object0"]);
    let partners = status.shards.iter().filter(|shard| shard.members.contains(&first[0].into()));
    let partner = partners.flat_map(|shard| &shard.members).find(|it| *it != first[0]);

    let mut cuts = lose(&rig, &first)?;
    // Nothing replaces a manager, so the two that are left must see to the others.
    let manager = lose(&rig, &["manager0"])?;
    rig.await_status(
        "until the lost servers are replaced",
        Promise::Heals,
        REPLACEMENT_LIMIT,
        |it| is_replaced(it, &first, rig.cluster.replicas().get()),
    );
    manager.into_iter().try_for_each(Cut::heal)?;
    rig.start_server(rig.cluster.node("manager0")?)?;
    let is_well = rig.await_status(
        "until the others share their work evenly",
        Promise::Heals,
        SPREADING_LIMIT,
        is_even,
    );

    // Without a quorum the actors would wait for ever.
    if let (true, Some(partner)) = (is_well, partner) {
        cuts.extend(lose(&rig, &[partner, "object1", "manager1"])?);
        sleep(UNDISTURBED);
        rig.count("files found whole with two servers of each role lost", rig.fsck()?.files);
    }
    rig.require(Promise::Exercised, partner.is_some(), "the lost server had no replica");

    cuts.into_iter().try_for_each(Cut::heal)?;
    rig.servers().filter(|node| rig.is_down(node)).try_for_each(|node| rig.start_server(node))?;
    rig.await_status("until all have their share again", Promise::Heals, SPREADING_LIMIT, |it| {
        is_even(it) && it.servers.iter().all(Server::is_up)
    });
    rig.judge(company)?;
    rig.finish()
}

/// The servers fall silent, and their disks are wiped.
fn lose(rig: &Rig, names: &[&str]) -> Result<Vec<Cut>, Error> {
    let lose = |name: &&str| {
        let node = rig.cluster.node(name)?;
        rig.disturb(&format!("{}: lost for good", node.role.name()), name, Excuse::Nothing, || {
            let cut = Cut::make(node.address.ip(), &[], Direction::Both)?;
            rig.cluster.kill(name)?;
            Disk(node.place.path()).empty().map(|()| cut)
        })
    };
    names.iter().map(lose).collect()
}

fn is_replaced(status: &Status, lost: &[&str], replicas: usize) -> bool {
    let is_lost = |name: &String| lost.contains(&name.as_str());
    let idle = status.servers.iter().filter(|server| is_lost(&server.name) && server.holds == 0);
    let is_whole = |members: &[String]| members.len() == replicas && !members.iter().any(is_lost);
    idle.count() == lost.len() && status.shards.iter().all(|shard| is_whole(&shard.members))
}

/// Whether all is healthy, and of the servers that are up none has much more to do than another.
fn is_even(status: &Status) -> bool {
    let range = |role: &str, share: fn(&Server) -> u64| {
        let peers = status.servers.iter().filter(|server| server.role == role && server.is_up());
        let shares = peers.map(share);
        shares.clone().max().unwrap_or(0) - shares.min().unwrap_or(0)
    };
    let [leads, replicas, positions] = [
        range("meta", |it| it.leads),
        range("meta", |it| it.holds),
        range("object", |it| it.holds),
    ];
    status.healthy && leads <= 1 && replicas <= 1 && positions <= 2
}
