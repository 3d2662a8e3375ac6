//! One metadata server is gone for good, and another restarts. It cannot know that its disk is
//! current, so the shards that they share must wait for an operator's word, and lose nothing.

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use shoal_local::Shape;

use crate::action::Action;
use crate::actor::Actor;
use crate::history::Excuse;
use crate::rig::company::{Cast, Company};
use crate::rig::{Rig, run};
use crate::topic::Topic;
use crate::{Error, Promise, Verdict};

const UNDISTURBED: Duration = Duration::from_secs(4);
/// Many elections long.
const UNVOUCHED: Duration = Duration::from_secs(10);

/// Plays the scenario in `dir`.
pub fn vouch(dir: &Path, seed: u64) -> Result<Verdict, Error> {
    // With three servers, every shard has a member on each.
    let rig = Rig::start(dir, Shape { meta: 3, object: 3, mounts: 1 })?;
    let company = Company::start(&rig, Cast::plain(2, seed))?;
    let prober = Actor::outsider(&rig.cluster.client_config(), &rig.history(), rig.journal.clock)?;
    sleep(UNDISTURBED);

    rig.disturb("meta: lost for good", "meta0", Excuse::Nothing, || rig.cluster.kill("meta0"))?;
    sleep(UNDISTURBED);
    std::thread::scope(|scope| {
        let probe =
            rig.disturb("meta: restarted with a peer gone", "meta1", Excuse::Outage, || {
                rig.cluster.kill("meta1")?;
                rig.cluster.start("meta1")?;
                let path = format!("{}/after-the-restart", Topic::Logs.directory());
                let probe = scope.spawn(|| prober.act(Action::Append { path, stamp: 1 }));
                sleep(UNVOUCHED);
                rig.require(
                    Promise::Durable,
                    !probe.is_finished(),
                    "a disk that may be old has voted",
                );
                let problems = rig.status().problems;
                let is_told = problems.iter().any(|problem| problem.contains("vouch"));
                rig.require(
                    Promise::Heals,
                    is_told,
                    format!("status does not say to vouch: {problems:?}"),
                );
                run(&mut rig.command("server vouch meta0")).map(|()| probe)
            })?;
        let vouched = Instant::now();
        let result = probe.join().expect("the probe does not panic").result;
        rig.require(Promise::Available, result == "ok", format!("the waiting append got {result}"));
        rig.time(
            "from vouching to service",
            vouched.elapsed(),
            Promise::Available,
            Duration::from_secs(60),
        );
        Ok::<_, Error>(())
    })?;
    prober.leave();
    sleep(UNDISTURBED);

    // Its replacement comes under the same name, with an empty disk.
    std::fs::remove_dir_all(rig.cluster.node("meta0")?.place.path())?;
    rig.cluster.up()?;
    rig.judge(company)?;
    rig.finish()
}
