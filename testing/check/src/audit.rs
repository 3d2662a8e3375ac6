//! The beginning and the end of a recorded run, on any cluster.

use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use rayon::prelude::*;

use crate::Error;
use crate::action::Action;
use crate::actor::Actor;
use crate::clock::Clock;
use crate::history::History;
use crate::topic::Repertoire;

/// Time for a lock's dead holder to be evicted, in seconds.
const EVICTION_WAIT: usize = 60;

/// Makes the directories and files that the actors expect.
pub fn set_up(config: &Path, history: &Path, repertoire: Repertoire) -> Result<(), Error> {
    let actor = Actor::outsider(config, history, Clock::set_now())?;
    let failed = repertoire.topics().find(|topic| !topic.set_up(&actor));
    actor.leave();
    failed.map_or(Ok(()), |topic| Err(Error::SetUp(topic.directory())))
}

/// Has a new client read back all that the history mentions, and adds that to the history.
pub fn audit(config: &Path, history: &Path, clock: Clock) -> Result<(), Error> {
    let before = History::load(history)?;
    let auditor = Actor::outsider(config, history, clock)?;
    let subjects = before.subjects();
    subjects.par_iter().flat_map_iter(|(topic, subject)| topic.audit(subject.path)).for_each(
        |action| {
            let patience = if matches!(action, Action::Hold { .. } | Action::Tally { .. }) {
                EVICTION_WAIT
            } else {
                0
            };
            for _ in 0..=patience {
                if auditor.act(action.clone()).result != "EAGAIN" {
                    break;
                }
                sleep(Duration::from_secs(1));
            }
        },
    );
    auditor.leave();
    Ok(())
}
