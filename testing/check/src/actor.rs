//! One recorded client: a process with a thread for each part that it plays.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use nix::errno::Errno;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use shoal_bench::door::{Door, Library, Mount};
use shoal_bench::op::Op;
use shoal_bench::pattern;
use tokio::runtime::Runtime;

use crate::Error;
use crate::action::{Action, Outcome};
use crate::clock::{Clock, Nanos, nanos};
use crate::history::Journal;
use crate::signals::Signals;
use crate::topic::Repertoire;

/// The number of a client of the harness itself.
pub const OUTSIDER: u32 = u32::MAX;

/// How a client reaches the file system.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Way {
    /// With this client configuration.
    Library(PathBuf),
    Mount(PathBuf),
}

/// All that an actor is told.
#[derive(Debug, Serialize, Deserialize)]
pub struct Role {
    pub way: Way,
    /// From 0. Two live actors never have the same.
    pub number: u32,
    /// How many actors there are.
    pub company: u32,
    pub repertoire: Repertoire,
    pub seed: u64,
    pub clock: Clock,
    pub history: PathBuf,
}

pub struct Actor {
    pub number: u32,
    pub company: u32,
    pub door: Door,
    pub runtime: Runtime,
    pub signals: Signals,
    journal: Journal,
}

impl Role {
    /// Plays until `wait` returns, and then until the calls in flight have.
    pub fn play(&self, wait: impl FnOnce()) -> Result<(), Error> {
        let actor = Actor::enter(&self.way, self.number, self.company, &self.history, self.clock)?;
        let is_over = AtomicBool::new(false);
        thread::scope(|scope| {
            let parts = self.repertoire.topics().flat_map(|topic| topic.parts());
            for (index, part) in parts.enumerate() {
                let seed = pattern::word(self.seed, u64::from(self.number) << 8 | index as u64);
                let random = SmallRng::seed_from_u64(seed);
                let mut player = Player { actor: &actor, random, is_over: &is_over };
                scope.spawn(move || part(&mut player));
            }
            wait();
            is_over.store(true, Ordering::Relaxed);
        });
        actor.leave();
        Ok(())
    }
}

impl Actor {
    pub fn enter(
        way: &Way,
        number: u32,
        company: u32,
        history: &Path,
        clock: Clock,
    ) -> Result<Self, Error> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let door = match way {
            Way::Library(config) => Door::Library(runtime.block_on(Library::connect(config))?),
            Way::Mount(root) => Door::Mount(Mount(root.clone()).into()),
        };
        let journal = Journal::create(history, &format!("client{number}"), clock)?;
        Ok(Self { number, company, door, runtime, signals: Signals::beside(history), journal })
    }

    /// A client of the harness itself, which has no part to play.
    pub fn outsider(config: &Path, history: &Path, clock: Clock) -> Result<Self, Error> {
        Self::enter(&Way::Library(config.into()), OUTSIDER, 0, history, clock)
    }

    pub fn leave(self) {
        if let Door::Library(library) = &self.door {
            self.runtime.block_on(library.disconnect());
        }
    }

    pub fn act(&self, action: Action) -> Outcome {
        let clock = self.journal.clock;
        self.journal.record(self.number, &action, || match &self.door {
            Door::Library(library) => self.runtime.block_on(action.perform(library, clock)),
            Door::Mount(mount) => self.runtime.block_on(action.perform(&**mount, clock)),
            Door::LikeMount(_) => unreachable!("no `Way` leads there"),
        })
    }

    /// Records system calls that `attempt` makes under the mount's root.
    pub fn act_on_mount(
        &self,
        action: Action,
        attempt: impl FnOnce(&Path, &mut Outcome) -> Result<(), Errno>,
    ) -> Outcome {
        let Door::Mount(mount) = &self.door else { panic!("this part needs a mount") };
        self.record(action, |got| attempt(&mount.0, got))
    }

    /// Records `action`, which `attempt` carries out.
    pub fn record(
        &self,
        action: Action,
        attempt: impl FnOnce(&mut Outcome) -> Result<(), Errno>,
    ) -> Outcome {
        self.journal.record(self.number, &action, || {
            let mut outcome = Outcome::default();
            outcome.seen.error = attempt(&mut outcome).err();
            outcome.result = outcome.seen.result();
            outcome
        })
    }

    pub fn op(&self, op: Op) -> Outcome {
        self.act(Action::Name(op))
    }

    /// Spreads a directory over all shards. Only the library can, and no client can tell.
    pub fn split(&self, path: &str) {
        if let Door::Library(library) = &self.door {
            self.runtime.block_on(library.split(path)).ok();
        }
    }

    pub fn now(&self) -> Nanos {
        self.journal.clock.now()
    }
}

/// One thread of an actor.
pub struct Player<'a> {
    pub actor: &'a Actor,
    pub random: SmallRng,
    is_over: &'a AtomicBool,
}

impl Player<'_> {
    /// Sleeps until the next multiple of `period`, when the other actors wake too, so that their
    /// calls race. False once the play is over.
    pub fn tick(&self, period: Duration) -> bool {
        let period = nanos(period);
        thread::sleep(Duration::from_nanos((period - self.actor.now() % period) as u64));
        !self.is_over.load(Ordering::Relaxed)
    }

    /// Numbers the stretches of time of this length. Actors agree on it without a word.
    pub fn era(&self, length: Duration) -> u64 {
        (self.actor.now() / nanos(length)) as u64
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }

    pub fn any_of<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.random.random_range(0..choices.len())]
    }
}
