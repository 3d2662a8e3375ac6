//! All managers die with their last map only half given out, and stay away for longer than any call
//! may take. Servers die and restart meanwhile.

use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use shoal_local::{Role, Shape};

use crate::history::Excuse;
use crate::rig::Rig;
use crate::rig::company::{Cast, Company};
use crate::rig::network::{Cut, Direction};
use crate::{Error, Verdict};

const UNDISTURBED: Duration = Duration::from_secs(4);
/// Enough for a new map to be made and handed out, and too little for a client to fetch it itself.
const HALF_TOLD: Duration = Duration::from_millis(1500);

/// Plays the scenario in `dir`, with the managers away for `span`.
pub fn managers_away(dir: &Path, span: Duration, seed: u64) -> Result<Verdict, Error> {
    let rig = Rig::start(dir, Shape { meta: 4, object: 6, mounts: 2 })?;
    let (cluster, company) = (&rig.cluster, Company::start(&rig, Cast::plain(2, seed))?);
    let restart = |name| cluster.kill(name).and_then(|()| cluster.start(name));
    let restart_object =
        |name| rig.disturb("object: restart", name, Excuse::Nothing, || restart(name));
    sleep(UNDISTURBED);

    let relays: Vec<_> = cluster.of_role(Role::Meta).map(|node| node.address.ip()).collect();
    let managers = || cluster.of_role(Role::Manager);
    let cuts = managers().map(|node| Cut::make(node.address.ip(), &relays, Direction::Both));
    let cuts = cuts.collect::<Result<Vec<_>, _>>()?;
    // Every group has one of these, so from now on all refuse puts under the relays' map.
    ["object0", "object3"].into_iter().try_for_each(restart_object)?;
    sleep(HALF_TOLD);

    rig.disturb("all managers: kill", "all", Excuse::Nothing, || {
        managers().try_for_each(|node| cluster.kill(&node.name))?;
        cuts.into_iter().try_for_each(Cut::heal)?;
        sleep(span / 4);
        rig.disturb("object: kill", "object1", Excuse::Nothing, || cluster.kill("object1"))?;
        sleep(span / 4);
        rig.disturb("meta: restart", "meta0", Excuse::Nothing, || restart("meta0"))?;
        sleep(span / 4);
        restart_object("object2")?;
        sleep(span / 4);
        Ok::<_, Error>(())
    })?;
    cluster.up()?;
    rig.judge(company)?;
    rig.finish()
}
