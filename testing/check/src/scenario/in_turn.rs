//! Faults of servers and of clients, one at a time, after a time with none.

use std::os::unix::process::ExitStatusExt;
use std::thread::sleep;
use std::time::Duration;

use nix::libc::SIGBUS;
use shoal_local::Role;
use shoal_proto::timeouts::EVICTION_TIMEOUT;

use super::Series;
use super::live_writers::{BETWEEN_BLOWS, Blow, UNDISTURBED};
use crate::Error;
use crate::history::Excuse;
use crate::rig::Rig;
use crate::rig::company::{Company, Member};
use crate::rig::network::{Cut, Direction};

/// Longer than a reader waits for a writer.
const BRIEF_SILENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(super) enum Fault {
    Server(Role, Blow),
    /// A metadata server is parted from its peers, and keeps its clients.
    ServerCut,
    ClientPause,
    ClientCut,
    /// By a long pause.
    Eviction,
    EvictionByCut,
    ClientKill,
}

/// Goes round `faults` until the series has its count. The seed picks the victims.
pub(super) fn deal(
    rig: &Rig,
    company: &Company,
    faults: &[Fault],
    series: &Series,
) -> Result<(), Error> {
    let mut rng = fastrand::Rng::with_seed(series.seed);
    sleep(UNDISTURBED);
    for &fault in faults.iter().cycle().take(series.count) {
        let member = rng.choice(&company.members).expect("there are actors");
        let (name, number) = (&format!("client{}", member.role.number), member.role.number);
        let mut server = |role| {
            rng.choice(Vec::from_iter(rig.cluster.of_role(role))).expect("every role has servers")
        };
        let brief = (Excuse::SilentClient(number), BRIEF_SILENCE);
        let long = (Excuse::Client(number), EVICTION_TIMEOUT * 3 / 2);
        let pause =
            |what, (excuse, span)| rig.disturb(what, name, excuse, || member.pause(rig, span));
        let cut = |what, (excuse, span)| {
            let cut = || hold(Cut::make(member.address, &[], Direction::Both)?, span);
            rig.disturb(what, name, excuse, cut)
        };
        match fault {
            Fault::Server(role, blow) => blow.deal(rig, server(role))?,
            Fault::ServerCut => {
                let victim = server(Role::Meta);
                let cut = || hold(Cut::from_peers(&rig.cluster, victim)?, BRIEF_SILENCE);
                rig.disturb("meta: cut from its peers", &victim.name, Excuse::Nothing, cut)?;
            }
            Fault::ClientPause => pause("client: pause", brief)?,
            Fault::ClientCut => cut("client: cut", brief)?,
            Fault::Eviction => pause("client: eviction", long)?,
            Fault::EvictionByCut => cut("client: eviction by a cut", long)?,
            Fault::ClientKill => {
                let kill = || kill_and_revive(rig, company, member);
                rig.disturb("client: kill", name, Excuse::Client(number), kill)?;
            }
        }
        rig.heal()?;
        sleep(BETWEEN_BLOWS);
        // To an evicted mapper, SIGBUS is what EIO is to a reader.
        let was_evicted = matches!(fault, Fault::Eviction | Fault::EvictionByCut);
        if was_evicted && member.demise().is_some_and(|end| end.signal() == Some(SIGBUS)) {
            let what = "client: SIGBUS after its eviction";
            rig.disturb(what, name, Excuse::Client(number), || company.revive(member))?;
        }
    }
    Ok(())
}

fn hold(cut: Cut, span: Duration) -> Result<(), Error> {
    sleep(span);
    cut.heal()
}

fn kill_and_revive(rig: &Rig, company: &Company, member: &Member) -> Result<(), Error> {
    member.crash(rig)?;
    sleep(BRIEF_SILENCE);
    company.revive(member)
}
