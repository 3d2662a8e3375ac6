//! One node's link after another flips bits, under a mixed load. None may become an answer, stored
//! data or a difference between replicas.

use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use shoal_local::{Role, Shape};

use crate::history::Excuse;
use crate::rig::company::{Cast, Company};
use crate::rig::network::Cut;
use crate::rig::{Rig, metrics};
use crate::{Error, Verdict};

const VICTIMS: [Role; 4] = [Role::Meta, Role::Mount, Role::Object, Role::Manager];
const LASTS: Duration = Duration::from_secs(15);
const REFUSED: &str = "corrupt frames that servers refused";

/// Plays the scenario in `dir`.
pub fn flipped_bits(dir: &Path, count: usize, seed: u64) -> Result<Verdict, Error> {
    let rig = Rig::start(dir, Shape { meta: 4, object: 6, mounts: 2 })?;
    let company = Company::start(&rig, Cast::plain(2, seed))?;
    let mut rng = fastrand::Rng::with_seed(seed);
    for role in VICTIMS.into_iter().cycle().take(count) {
        let victim = rng.choice(Vec::from_iter(rig.cluster.of_role(role)));
        let victim = victim.expect("every role has nodes");
        let what = format!("{}: flipped bits", role.name());
        rig.disturb(&what, &victim.name, Excuse::Nothing, || {
            let noise = Cut::noisy(victim.address.ip())?;
            sleep(LASTS);
            noise.heal()
        })?;
        if !rig.heal()? {
            break;
        }
    }
    rig.count(REFUSED, metrics::total(rig.servers(), "shoal_corrupt_frames_total")?);
    rig.judge(company)?;
    rig.require_some(REFUSED);
    rig.finish()
}
