//! Beside the usual load, clients read files that others have written and not closed: first with no
//! fault, and then while one metadata server after another stops. Nobody is cut off from a server that
//! runs, so a writer is silent only while its relay is.

use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use shoal_local::{Node, Role, Shape};

use super::Series;
use crate::history::Excuse;
use crate::rig::Rig;
use crate::rig::company::{Company, Preload};
use crate::rig::network::{Cut, Direction};
use crate::topic::live_writers::{LOOKS, WRITERS_LOOKS};
use crate::{Error, Repertoire, Verdict};

/// Servers and blows have no common factor, so each server gets each blow.
const SHAPE: Shape = Shape { meta: 5, object: 3, mounts: 2 };
const BLOWS: [Blow; 4] = [Blow::SilentDeath, Blow::Kill, Blow::BriefPause, Blow::Pause];
pub(super) const UNDISTURBED: Duration = Duration::from_secs(20);
pub(super) const BETWEEN_BLOWS: Duration = Duration::from_secs(4);
/// Longer than a reader waits for anybody.
const ABSENCE: Duration = Duration::from_secs(5);
/// Longer than a lease, and too short for clients to give their relay up.
const BRIEF_ABSENCE: Duration = Duration::from_millis(1200);

#[derive(Clone, Copy)]
pub(super) enum Blow {
    SilentDeath,
    Kill,
    BriefPause,
    Pause,
}

/// Plays the scenario in `dir`.
pub fn live_writers(dir: &Path, series: &Series) -> Result<Verdict, Error> {
    let rig = Rig::start(dir, SHAPE)?;
    let company = Company::start(&rig, series.cast(Repertoire::Unflushed, 3, Preload::Instead))?;
    stop_in_turn(&rig, &Vec::from_iter(rig.cluster.of_role(Role::Meta)), series.count)?;
    rig.judge(company)?;
    rig.require_some(LOOKS);
    rig.require_some(WRITERS_LOOKS);
    rig.finish()
}

/// After a time with no fault, deals `count` blows to these servers, one at a time.
pub(super) fn stop_in_turn(rig: &Rig, servers: &[&Node], count: usize) -> Result<(), Error> {
    sleep(UNDISTURBED);
    for (blow, victim) in BLOWS.iter().cycle().zip(servers.iter().cycle()).take(count) {
        blow.deal(rig, victim)?;
        rig.heal()?;
        sleep(BETWEEN_BLOWS);
    }
    Ok(())
}

impl Blow {
    pub(super) fn deal(self, rig: &Rig, victim: &Node) -> Result<(), Error> {
        let what = format!("{}: {}", victim.role.name(), self.label());
        rig.disturb(&what, &victim.name, Excuse::Nothing, || self.strike(rig, victim))
    }

    fn label(self) -> &'static str {
        match self {
            Self::SilentDeath => "silent death",
            Self::Kill => "kill",
            Self::BriefPause | Self::Pause => "pause",
        }
    }

    fn strike(self, rig: &Rig, victim: &Node) -> Result<(), Error> {
        let (cluster, name) = (&rig.cluster, &victim.name);
        cluster.pause(name)?;
        match self {
            Self::BriefPause => sleep(BRIEF_ABSENCE),
            Self::Pause => sleep(ABSENCE),
            Self::Kill | Self::SilentDeath => {
                let silence = || Cut::make(victim.address.ip(), &[], Direction::Both);
                let cut = matches!(self, Self::SilentDeath).then(silence).transpose()?;
                cluster.kill(name)?;
                sleep(ABSENCE);
                cut.map_or(Ok(()), Cut::heal)?;
                return rig.start_server(victim);
            }
        }
        Ok(cluster.resume(name)?)
    }
}
