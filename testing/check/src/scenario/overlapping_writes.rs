//! Beside the usual load, four mounts and two library clients work on the same bytes of open files:
//! first with no fault, and then while servers stop, and clients are paused, evicted and killed.

use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use shoal_local::{Role, Shape};
use shoal_proto::timeouts::EVICTION_TIMEOUT;

use super::Series;
use super::live_writers::{BETWEEN_BLOWS, Blow, UNDISTURBED};
use crate::history::Excuse;
use crate::rig::Rig;
use crate::rig::company::{Company, Member, Preload};
use crate::topic::overlapping_writes::READS_OF_UNSYNCED;
use crate::{Error, Repertoire, Verdict};

const SHAPE: Shape = Shape { meta: 4, object: 4, mounts: 4 };
/// Longer than a reader waits for a writer.
const CLIENT_PAUSE: Duration = Duration::from_secs(3);
const FAULTS: [Fault; 9] = [
    Fault::Server(Role::Meta, Blow::Kill),
    Fault::ClientPause,
    Fault::Server(Role::Meta, Blow::SilentDeath),
    Fault::Eviction,
    Fault::Server(Role::Meta, Blow::Pause),
    Fault::Server(Role::Object, Blow::Kill),
    Fault::ClientKill,
    Fault::Server(Role::Meta, Blow::BriefPause),
    Fault::Server(Role::Meta, Blow::Kill),
];

#[derive(Clone, Copy)]
enum Fault {
    Server(Role, Blow),
    ClientPause,
    Eviction,
    ClientKill,
}

/// Plays the scenario in `dir`.
pub fn overlapping_writes(dir: &Path, series: &Series) -> Result<Verdict, Error> {
    play(dir, series, Repertoire::Overlapping)
}

/// As [`overlapping_writes`], with readers that came before the writers.
pub fn cached_readers(dir: &Path, series: &Series) -> Result<Verdict, Error> {
    play(dir, series, Repertoire::Cached)
}

fn play(dir: &Path, series: &Series, repertoire: Repertoire) -> Result<Verdict, Error> {
    let rig = Rig::start(dir, SHAPE)?;
    let company = Company::start(&rig, series.cast(repertoire, 2, Preload::Instead))?;
    let mut rng = fastrand::Rng::with_seed(series.seed);
    sleep(UNDISTURBED);
    for fault in FAULTS.into_iter().cycle().take(series.count) {
        let member = rng.choice(&company.members).expect("there are actors");
        let (name, number) = (&format!("client{}", member.role.number), member.role.number);
        let pause =
            |what, excuse, span| rig.disturb(what, name, excuse, || member.pause(&rig, span));
        match fault {
            Fault::Server(role, blow) => {
                let victim = rng.choice(Vec::from_iter(rig.cluster.of_role(role)));
                blow.deal(&rig, victim.expect("every role has servers"))?;
            }
            Fault::ClientPause => {
                pause("client: pause", Excuse::SilentClient(number), CLIENT_PAUSE)?
            }
            Fault::Eviction => {
                pause("client: eviction", Excuse::Client(number), EVICTION_TIMEOUT * 3 / 2)?;
            }
            Fault::ClientKill => {
                let kill = || kill_and_revive(&rig, &company, member);
                rig.disturb("client: kill", name, Excuse::Client(number), kill)?;
            }
        }
        rig.heal()?;
        sleep(BETWEEN_BLOWS);
    }
    rig.judge(company)?;
    rig.require_some(READS_OF_UNSYNCED);
    rig.finish()
}

fn kill_and_revive(rig: &Rig, company: &Company, member: &Member) -> Result<(), Error> {
    member.crash(rig)?;
    sleep(CLIENT_PAUSE);
    company.revive(member)
}
