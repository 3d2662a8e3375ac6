//! Under the usual load a server's disk fails one write. Linux then keeps the unwritten
//! pages in its cache and calls them clean. The server restarts and saves more, and then its disk is
//! mounted afresh, as at a reboot. Nothing that was acknowledged may be missing.

use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use shoal_local::{Node, Shape};

use super::Series;
use super::live_writers::BETWEEN_BLOWS;
use crate::history::Excuse;
use crate::rig::Rig;
use crate::rig::block_disk::BlockDisk;
use crate::rig::company::{Company, Preload};
use crate::{Error, Promise, Repertoire, Verdict};

/// One metadata server, so that no other copy hides what its log has lost.
const SHAPE: Shape = Shape { meta: 1, object: 4, mounts: 2 };
const VICTIMS: [&str; 3] = ["meta0", "object0", "manager0"];
/// For the server to hear of the failure, and to deal with it in its own way.
const AFTERMATH: Duration = Duration::from_secs(2);
const FAILURES: &str = "disks that failed a write";

/// Plays the scenario in `dir`.
pub fn failed_syncs(dir: &Path, series: &Series) -> Result<Verdict, Error> {
    let rig = Rig::plan(dir, SHAPE, |shoal, _| Ok(shoal.into()))?;
    let mut victims = Vec::new();
    for name in VICTIMS {
        let (node, image) =
            (rig.cluster.node(name)?, rig.cluster.dir().join(format!("{name}.image")));
        victims.push((node, BlockDisk::insert(node.place.path(), image)?));
    }
    rig.cluster.up()?;
    let company = Company::start(&rig, series.cast(Repertoire::Basic, 1, Preload::Instead))?;
    let mut is_well = true;
    for (node, disk) in victims.iter().cycle().take(series.count) {
        is_well = is_well && fail_and_reboot(&rig, node, disk)?;
    }
    if is_well {
        rig.judge(company)?;
    } else {
        rig.require(Promise::Durable, false, "a failed sync has put saved files out of reach");
        company.members.iter().try_for_each(|member| member.crash(&rig))?;
    }
    rig.finish()
}

/// False if the cluster does not recover.
fn fail_and_reboot(rig: &Rig, node: &Node, disk: &BlockDisk) -> Result<bool, Error> {
    let restart_after = |what, fault: &dyn Fn() -> Result<(), Error>| {
        sleep(BETWEEN_BLOWS);
        let what = format!("{}: {what}", node.role.name());
        rig.disturb(&what, &node.name, Excuse::Nothing, || {
            fault().and_then(|()| rig.start_server(node))
        })?;
        rig.heal()
    };
    let fail = || {
        // Each command opens a session, which gives the managers something to log.
        let has_failed = disk.fail_a_write(|| drop(rig.command("df").output()))?;
        rig.require(Promise::Exercised, has_failed, format!("{} wrote nothing", node.name));
        rig.count(FAILURES, has_failed.into());
        sleep(AFTERMATH);
        Ok(rig.cluster.kill(&node.name)?)
    };
    let reboot = || {
        rig.cluster.kill(&node.name)?;
        disk.lose_page_cache()
    };
    Ok(restart_after("failed sync", &fail)? && restart_after("loss of the page cache", &reboot)?)
}
