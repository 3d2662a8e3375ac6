//! The processes of one run. Part 0's `shoal bench` is the **conductor**: every worker of every
//! part connects to it and does what it orders. The other parts only start workers, and print the
//! result that they are sent.

mod barrier;
mod muster;
mod progress;
mod wire;
mod worker;

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::rc::Rc;
use std::str::FromStr;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use self::barrier::Gate;
use self::barrier::{Barrier, Probe, Reading};
use self::muster::Workers;
use self::progress::Progress;
pub(crate) use self::wire::{Count, Task};
use self::wire::{Hello, Order, Reply, Wire, out_of_turn};
pub(crate) use self::worker::Cast;
pub use self::worker::{Assignment, MOST_THREADS, SESSIONS_AT_ONCE, work};
use crate::Error;
use crate::analysis::{self, Analysis, Lap};
use crate::batch::Batch;
use crate::door::{Door, Library};
use crate::replay::Paths;
use crate::tally::Tally;

/// Of this many probes of a worker's clock, the quickest counts.
const PROBES: usize = 5;
/// How far ahead a barrier is set, beyond the round trips, for the order to reach every worker.
const NOTICE: Duration = Duration::from_millis(20);

/// Who takes part in a run.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The clients' configuration file.
    pub config: PathBuf,
    pub shape: Shape,
    pub part: Part,
    /// Where part 0 listens. Not needed by a run on one machine.
    pub barrier: Option<String>,
    /// Mount points on this machine, each standing in for one of this part's clients.
    pub mounts: Vec<PathBuf>,
    /// The preload library, with which the ranks of those mounts run.
    pub preload: Option<PathBuf>,
    /// What the other clients send the servers.
    pub like: Like,
    /// How many processes this part's clients live in, if the limit on open files allows.
    pub workers: Option<usize>,
    /// Its clients come on top of those of `shape`, and live in processes of their own.
    pub analysis: Option<analysis::Options>,
    pub analysis_workers: Option<usize>,
    /// Whether files may be large enough for clients to connect to object servers.
    pub has_objects: bool,
    pub replay: Option<Paths>,
}

/// What a worker's clients do.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    Ranks,
    Analysis,
}

/// Whose requests a client makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Like {
    Library,
    /// Those of a mount without the preload library, for the same system calls.
    Mount,
}

impl FromStr for Like {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "library" => Ok(Self::Library),
            "mount" => Ok(Self::Mount),
            _ => Err("expected `library` or `mount`"),
        }
    }
}

/// How many clients and ranks there are, over all parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub clients: u32,
    pub ranks: u64,
}

impl Shape {
    pub fn client_of(self, rank: u64) -> u32 {
        (rank * u64::from(self.clients) / self.ranks) as u32
    }

    pub fn ranks_of(self, client: u32) -> Range<u64> {
        let first = |client: u32| (u64::from(client) * self.ranks).div_ceil(self.clients.into());
        first(client)..first(client + 1)
    }
}

/// One machine's share of a run: the clients whose number is `index` modulo `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub index: u32,
    pub count: u32,
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers = text.split_once('/').map(|(index, count)| (index.parse(), count.parse()));
        match numbers {
            Some((Ok(index), Ok(count))) if index < count => Ok(Self { index, count }),
            _ => Err("expected I/N, with I from 0 to N - 1"),
        }
    }
}

impl Plan {
    /// Takes this part's place in the run. Only part 0 calls `conduct`; all return its result.
    pub async fn run<R: Serialize + DeserializeOwned>(
        &self,
        conduct: impl AsyncFnOnce(&mut Crew) -> Result<R, Error>,
    ) -> Result<R, Error> {
        let outsider = Library::connect(&self.config).await?;
        let sockets = outsider.most_sockets(self.has_objects);
        if let Some(conductor) = self.barrier.as_ref().filter(|_| self.part.index > 0) {
            outsider.disconnect().await;
            return self.follow(conductor, sockets).await;
        }

        let (listener, address) = muster::listen(self.barrier.as_deref()).await?;
        let mut own = Workers::start(self, &address, sockets).await?;
        let (parts, workers) = tokio::select! {
            gathered = muster::gather(listener, self, own.count()) => gathered?,
            failure = own.failure() => return Err(failure),
        };
        let mut crew = Crew::new(self.shape, self.part.count, outsider, workers).await?;
        let result = conduct(&mut crew).await?;
        crew.dismiss().await?;
        for mut part in parts {
            part.send(&serde_json::to_string(&result).map_err(io::Error::from)?).await?;
        }
        Ok(result)
    }

    async fn follow<R: DeserializeOwned>(
        &self,
        conductor: &str,
        sockets: usize,
    ) -> Result<R, Error> {
        let mut wire = muster::dial(conductor).await?;
        let mut own = Workers::start(self, conductor, sockets).await?;
        let (analysis_clients, workers) = (self.analysis_clients(), own.count());
        wire.send(&Hello::Part { part: self.part, shape: self.shape, analysis_clients, workers })
            .await?;
        let result: String = tokio::select! {
            result = wire.receive() => result?,
            failure = own.failure() => return Err(failure),
        };
        Ok(serde_json::from_str(&result).map_err(io::Error::from)?)
    }
}

/// The conductor's hold on all the workers.
pub struct Crew {
    pub(crate) shape: Shape,
    pub(crate) parts: u32,
    /// A client with no ranks, which makes directories, lists them and questions the servers.
    pub(crate) outsider: Library,
    workers: Vec<Wire>,
    /// The workers of the analysis. Their clocks are probed only before it starts, so that no barrier
    /// waits for one that is overloaded.
    analysts: Vec<(Wire, Probe)>,
    last_barrier: Instant,
    /// Time is cut into numbered laps, by which the analysis is counted. Each barrier begins one.
    lap: usize,
}

/// A barrier that has been set.
pub(crate) struct Release {
    pub instant: Instant,
    /// The most by which the doubt about clocks lengthens a time measured from it.
    pub doubt: Duration,
    pub lap: usize,
}

impl Crew {
    async fn new(
        shape: Shape,
        parts: u32,
        outsider: Library,
        all: Vec<(Role, Wire)>,
    ) -> io::Result<Self> {
        let (mut workers, mut analysts) = (Vec::new(), Vec::new());
        for (role, mut wire) in all {
            if role == Role::Analysis {
                let clock = probe(&mut wire).await?;
                analysts.push((wire, clock));
            } else {
                workers.push(wire);
            }
        }
        Ok(Self { shape, parts, outsider, workers, analysts, last_barrier: Instant::now(), lap: 0 })
    }

    /// Runs a batch from a barrier of its own.
    pub(crate) async fn run(&mut self, label: &str, batch: Batch) -> Result<Tally, Error> {
        let count = batch.count;
        self.prepare(Task::Batch(batch)).await?;
        self.release().await?;
        self.finish(label, count).await
    }

    /// Runs all of a batch on the outsider, for when the crew has no second client.
    pub(crate) async fn run_on_outsider(&self, batch: Batch) -> Tally {
        let doors = [(0, Rc::new(Door::Library(self.outsider.clone())))].into();
        let (gate, tally, now) = (Gate::default(), Rc::default(), Reading::now());
        let tasks = batch.prepare(&Cast { shape: self.shape, doors }, &gate, &tally);
        gate.open(Barrier { origin: now, release: now }).await;
        tasks.join_all().await;
        tally.take()
    }

    pub(crate) async fn prepare(&mut self, task: Task) -> Result<(), Error> {
        self.ask_all(Order::Prepare(task)).await.map(drop)
    }

    /// Sets the barrier at which the prepared tasks start.
    pub(crate) async fn release(&mut self) -> Result<Release, Error> {
        let probes = try_join_all(self.workers.iter_mut().map(probe)).await?;
        let doubt = probes.iter().map(|probe| probe.doubt()).max().unwrap_or_default();
        let instant = Reading(Reading::now().0 + NOTICE + 4 * doubt);
        for (worker, probe) in self.workers.iter_mut().zip(probes) {
            worker.send(&Order::Release(probe.barrier(instant))).await?;
        }
        self.last_barrier = instant.instant();
        Ok(Release { instant: instant.instant(), doubt, lap: self.lap_at(instant).await? })
    }

    /// Waits for the latest unfinished task, of `count` operations, and shows its progress.
    pub(crate) async fn finish(&mut self, label: &str, count: u64) -> Result<Tally, Error> {
        let progress = Progress::new(label, count, self.last_barrier);
        let finish = async |worker: &mut Wire| {
            worker.send(&Order::Finish).await?;
            let mut shown = 0;
            loop {
                match worker.receive().await? {
                    Reply::Progress(done, load) => {
                        progress.add(done - std::mem::replace(&mut shown, done), load)
                    }
                    Reply::Done(tally) => return Ok(*tally),
                    _ => return Err(out_of_turn()),
                }
            }
        };
        let tallies = try_join_all(self.workers.iter_mut().map(finish)).await?;
        let tally = tallies.into_iter().fold(Tally::default(), Tally::merge);
        tracing::debug!(span = ?tally.span, errors = tally.errors(), "finished {label}");
        Ok(tally)
    }

    /// What has happened at each worker since the last barrier.
    pub(crate) async fn count(&mut self) -> Result<Vec<Count>, Error> {
        let count = |reply| match reply {
            Reply::Counted(count) => Ok(count),
            _ => Err(out_of_turn().into()),
        };
        self.ask_all(Order::Count).await?.into_iter().map(count).collect()
    }

    /// Starts the analysis, and with it lap 0.
    pub(crate) async fn start_analysis(&mut self, analysis: Analysis) -> Result<(), Error> {
        self.lap = 0;
        self.tell_analysts(Reading::now(), |_| Order::Analyse(analysis.clone())).await
    }

    /// Begins the next lap, and returns its number.
    pub(crate) async fn lap(&mut self) -> Result<usize, Error> {
        self.lap_at(Reading::now()).await
    }

    async fn lap_at(&mut self, begins: Reading) -> Result<usize, Error> {
        self.lap += 1;
        self.tell_analysts(begins, Order::Lap).await.map(|()| self.lap)
    }

    pub(crate) async fn stop_analysis(&mut self) -> Result<Vec<Lap>, Error> {
        self.tell_analysts(Reading::now(), Order::StopAnalysis).await?;
        let mut merged = Vec::new();
        for (analyst, _) in &mut self.analysts {
            let Reply::Laps(laps) = analyst.receive().await? else {
                return Err(out_of_turn().into());
            };
            merged.resize_with(laps.len(), Lap::default);
            merged = merged.into_iter().zip(laps).map(|(sum, lap)| sum.merge(lap)).collect();
        }
        Ok(merged)
    }

    /// `order` is given `instant` on each analyst's own clock.
    async fn tell_analysts(
        &mut self,
        instant: Reading,
        order: impl Fn(Reading) -> Order,
    ) -> Result<(), Error> {
        for (analyst, clock) in &mut self.analysts {
            analyst.send(&order(clock.barrier(instant).origin)).await?;
        }
        Ok(())
    }

    async fn dismiss(mut self) -> Result<(), Error> {
        self.workers.extend(self.analysts.drain(..).map(|(analyst, _)| analyst));
        self.ask_all(Order::Dismiss).await?;
        self.outsider.disconnect().await;
        Ok(())
    }

    async fn ask_all(&mut self, order: Order) -> Result<Vec<Reply>, Error> {
        Ok(try_join_all(self.workers.iter_mut().map(|worker| worker.ask(&order))).await?)
    }
}

async fn probe(worker: &mut Wire) -> io::Result<Probe> {
    let mut probes = Vec::new();
    for _ in 0..PROBES {
        let asked = Reading::now();
        let Reply::Clock(theirs) = worker.ask(&Order::Clock).await? else {
            return Err(out_of_turn());
        };
        probes.push(Probe { asked, theirs, answered: Reading::now() });
    }
    Ok(probes.into_iter().min_by_key(|probe| probe.doubt()).expect("there was a probe"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_rank_is_on_exactly_the_client_that_the_workload_format_says() {
        for (clients, ranks) in [(2, 40), (7, 100), (9, 4), (1, 1)] {
            let shape = Shape { clients, ranks };
            let placed =
                (0..clients).flat_map(|client| shape.ranks_of(client).map(move |r| (r, client)));
            assert!(placed.eq((0..ranks).map(|rank| (rank, shape.client_of(rank)))));
        }
    }
}
