//! Every node is on two networks. Each is cut in turn under load, and both must be in use while they are whole.

use std::fs::{self, File};
use std::io::Write;
use std::net::{IpAddr, Ipv4Addr};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use shoal_config::{ClientConfig, Network, NodeConfig};
use shoal_local::{Role, Shape};
use shoal_proto::timeouts::STUCK_CLIENT_LIMIT;

use crate::history::Excuse;
use crate::rig::company::{Cast, Company};
use crate::rig::network::Cut;
use crate::rig::{Rig, run};
use crate::{Error, Promise, Verdict};

/// No local cluster has these addresses.
const SECOND: Ipv4Addr = Ipv4Addr::new(127, 255, 0, 0);
const BITS: u32 = 16;
const CUT_FOR: Duration = Duration::from_secs(6);
/// Connections have long gone back to their home networks by then.
const RETURN_LIMIT: Duration = Duration::from_secs(60);
/// Enough for a fragment on most object servers.
const FILE_BYTES: usize = 1 << 20;

/// Plays the scenario in `dir`.
pub fn networks(dir: &Path, seed: u64, slack: u32) -> Result<Verdict, Error> {
    let rig = Rig::plan(dir, Shape { meta: 4, object: 6, mounts: 2 }, |shoal, _| Ok(shoal.into()))?;
    let networks = || vec![Network::Advertised, Network::Subnet { prefix: SECOND, bits: BITS }];
    for node in rig.servers() {
        NodeConfig { networks: networks(), ..NodeConfig::load(&node.config)? }
            .save(&node.config)?;
    }
    let mounts = Vec::from_iter(rig.cluster.of_role(Role::Mount));
    for path in mounts.iter().map(|it| it.config.clone()).chain([rig.cluster.client_config()]) {
        ClientConfig { networks: networks(), ..ClientConfig::load(&path)? }.save(&path)?;
    }
    rig.cluster.up()?;
    let company = Company::start(&rig, Cast::plain(2, seed))?;
    let (writer, reader) = (mounts[0].place.path(), mounts[1].place.path());
    let sources = networks().into_iter().map(|it| it.ip(mounts[0].address.ip()));
    let sources = Vec::from_iter(sources);

    for source in &sources {
        await_use_of_all(&rig, &sources, || pass_a_file(writer, reader).map(drop))?;
        rig.disturb("network: cut", &source.to_string(), Excuse::Nothing, || {
            let (cut, began, mut slowest) =
                (Cut::of_network(*source, BITS)?, Instant::now(), Duration::ZERO);
            while began.elapsed() < CUT_FOR {
                slowest = slowest.max(pass_a_file(writer, reader)?);
            }
            let what = format!("the slowest call without the network of {source}");
            rig.time(&what, slowest, Promise::Prompt, STUCK_CLIENT_LIMIT * slack);
            cut.heal()
        })?;
    }
    rig.judge(company)?;
    rig.finish()
}

/// Writes a file on one mount, reads it on the other, and removes it. Returns how long the slowest step has taken.
fn pass_a_file(writer: &Path, reader: &Path) -> Result<Duration, Error> {
    let (name, bytes) =
        (format!("passed.{}", fastrand::u64(..)), vec![fastrand::u8(..); FILE_BYTES]);
    let (mut last, mut slowest) = (Instant::now(), Duration::ZERO);
    let mut lap = || slowest = slowest.max(std::mem::replace(&mut last, Instant::now()).elapsed());
    let mut file = File::create_new(writer.join(&name))?;
    lap();
    file.write_all(&bytes).and_then(|()| file.sync_all())?;
    drop(file);
    lap();
    if fs::read(reader.join(&name))? != bytes {
        return Err(std::io::Error::other(format!("{name} is not as it was written")).into());
    }
    lap();
    fs::remove_file(reader.join(name))?;
    lap();
    Ok(slowest)
}

/// Repeats `work` until, in one round of it, each of a mount's addresses has sent a fair part of its bytes.
fn await_use_of_all(
    rig: &Rig,
    sources: &[IpAddr],
    work: impl Fn() -> Result<(), Error>,
) -> Result<(), Error> {
    let began = Instant::now();
    loop {
        let rules = String::from_iter(sources.iter().map(|it| format!("ip saddr {it} counter; ")));
        let table = format!(
            "table ip sent {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"
        );
        run(Command::new("nft").arg(table))?;
        (0..5).try_for_each(|_| work())?;
        let listed = Command::new("nft").arg("list table ip sent").output()?.stdout;
        run(Command::new("nft").arg("delete table ip sent"))?;
        let listed = String::from_utf8_lossy(&listed);
        let counts =
            listed.split(" bytes ").skip(1).filter_map(|it| it.lines().next()?.parse().ok());
        let sent: Vec<usize> = counts.collect();
        let is_shared =
            sent.len() == sources.len() && sent.iter().all(|it| it * 5 > sent.iter().sum());
        if is_shared || began.elapsed() > RETURN_LIMIT {
            rig.require(
                Promise::Heals,
                is_shared,
                format!("a mount's networks have carried {sent:?} bytes"),
            );
            return Ok(());
        }
    }
}
