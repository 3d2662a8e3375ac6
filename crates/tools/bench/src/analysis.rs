//! Analysis jobs: stats and opens all over a tree of small files, in an open loop.
//!
//! Operations fall due at random whatever became of the earlier ones, and each is timed from when
//! it was due. A closed loop would stop asking just when the file system is slow.

use std::cell::RefCell;
use std::fmt;
use std::rc::Rc;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp, Zipf};
use serde::{Deserialize, Serialize};
use tokio::task::{JoinHandle, JoinSet, spawn_local};
use tokio::time::sleep_until;

use crate::batch::{Batch, Files, Verb};
use crate::crew::Cast;
use crate::door::Door;
use crate::generator::Usage;
use crate::servers::Census;
use crate::tally::{Percentiles, Tally};
use crate::{Crew, Error, GeneratorLoad};

const ZIPF_EXPONENT: f64 = 0.9;
const MIX: [(Verb, u32); 3] = [(Verb::Stat, 50), (Verb::Read, 40), (Verb::Miss, 10)];
/// Directories between the tree's root and a file, which is thus at depth 4.
const LEVELS: u32 = 3;
const FILE_BYTES: u64 = 1024;
/// Past this, a worker's operations wait to start. Their time runs on.
const MOST_IN_FLIGHT: usize = 50_000;

/// How much analysis to run, over how large a tree.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Options {
    /// How many of the clients take part, from the first on.
    pub clients: u32,
    /// Operations a second, by all of them together.
    pub rate: u32,
    pub files: u64,
    /// How long it runs before anything is measured.
    pub warm_up: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Analysis {
    options: Options,
    tree: Files,
}

impl Options {
    /// Makes a new tree under `parent`, starts the analysis on it, and lets it warm up. Returns how
    /// many operations failed in making it.
    pub(crate) async fn start(mut self, crew: &mut Crew, parent: &str) -> Result<u64, Error> {
        let root = crew.outsider.make_new_directory(parent, "analysis").await?;
        let fanout = (self.files as f64).powf(1.0 / f64::from(LEVELS + 1)).ceil() as u64;
        let tree = Files { depth: LEVELS, fanout, ..Files::flat(root, self.files, FILE_BYTES) };
        let mut errors = 0;
        for depth in 1..=LEVELS {
            let level =
                Batch { count: fanout.pow(depth), ..Batch::new(&tree, Verb::MakeLevel(depth)) };
            errors += crew.run("making directories", level).await?.errors();
        }
        errors += crew.run("making files", Batch::new(&tree, Verb::Create)).await?.errors();
        self.clients = self.clients.min(crew.shape.clients);
        crew.start_analysis(Analysis { options: self, tree }).await?;
        tokio::time::sleep(self.warm_up).await;
        Ok(errors)
    }

    /// Runs the analysis alone.
    pub async fn conduct(
        self,
        crew: &mut Crew,
        parent: &str,
        span: Duration,
    ) -> Result<Report, Error> {
        let errors = self.start(crew, parent).await?;
        let lap = crew.lap().await?;
        let requests = pause(crew, span).await;
        let laps = crew.stop_analysis().await?;
        let errors = errors + laps.iter().map(Tally::errors).sum::<u64>();
        Ok(Report { errors, ..Report::new(&laps[lap], requests) })
    }
}

/// Leaves the analysis to itself, and returns how many requests a second the servers got.
pub(crate) async fn pause(crew: &Crew, span: Duration) -> f64 {
    let before = Census::take(&crew.outsider).await;
    let began = Instant::now();
    tokio::time::sleep(span).await;
    let requests = Census::take(&crew.outsider).await.all_requests();
    requests.saturating_sub(before.all_requests()) as f64 / began.elapsed().as_secs_f64()
}

/// One worker's share of the analysis.
pub(crate) struct Running {
    state: Rc<RefCell<State>>,
    pacer: JoinHandle<()>,
}

struct State {
    /// When each lap begins, and the operations that fell due in it.
    laps: Vec<(Instant, Tally)>,
    used_at_lap: Usage,
    stops: Option<Instant>,
}

impl State {
    fn end_lap(&mut self) {
        let (_, last) = self.laps.last_mut().expect("it begins with one");
        last.generator = std::mem::replace(&mut self.used_at_lap, Usage::now()).load_since();
    }
}

impl Analysis {
    pub fn start(self, cast: &Cast) -> Running {
        let laps = vec![(Instant::now(), Tally::default())];
        let state = Rc::new(RefCell::new(State { laps, used_at_lap: Usage::now(), stops: None }));
        let doors = cast.doors.range(..self.options.clients).map(|(_, door)| door.clone());
        Running { pacer: spawn_local(self.pace(doors.collect(), state.clone())), state }
    }

    async fn pace(self, doors: Vec<Rc<Door>>, state: Rc<RefCell<State>>) {
        let share = doors.len() as f64 / f64::from(self.options.clients);
        let gaps = Exp::new(f64::from(self.options.rate) * share).expect("it is not negative");
        let fame = Zipf::new(self.tree.count as f64, ZIPF_EXPONENT).expect("there are files");
        let mut random = SmallRng::seed_from_u64(crate::fresh_seed());
        let (mut due, mut in_flight) = (Instant::now(), JoinSet::new());
        while let Some(door) = doors.choose(&mut random) {
            due += Duration::from_secs_f64(random.sample(gaps));
            if due > Instant::now() {
                sleep_until(due.into()).await;
            }
            if state.borrow().stops.is_some_and(|stops| due > stops) {
                break;
            }
            while in_flight.try_join_next().is_some() {}
            if in_flight.len() >= MOST_IN_FLIGHT {
                in_flight.join_next().await;
            }
            let (verb, _) = MIX.choose_weighted(&mut random, |one| one.1).expect("it has weights");
            let (op, expected) = self.tree.op(*verb, random.sample(fame) as u64 - 1);
            let (door, state) = (door.clone(), state.clone());
            in_flight.spawn_local(async move {
                let seen = door.perform(&op).await;
                let laps = &mut state.borrow_mut().laps;
                let lap = laps.iter().rposition(|(begins, _)| *begins <= due).unwrap_or(0);
                laps[lap].1.count(None, due, &seen, expected);
            });
        }
        in_flight.join_all().await;
    }
}

impl Running {
    pub fn lap(&self, begins: Instant) {
        self.state.borrow_mut().end_lap();
        self.state.borrow_mut().laps.push((begins, Tally::default()));
    }

    /// Waits for all that is due by now.
    pub async fn stop(self) -> Vec<Tally> {
        let stops = Instant::now();
        self.state.borrow_mut().end_lap();
        self.state.borrow_mut().stops = Some(stops);
        self.pacer.await.expect("the pacer does not panic");
        let mut ends = stops;
        let mut laps = std::mem::take(&mut self.state.borrow_mut().laps);
        for (begins, tally) in laps.iter_mut().rev() {
            tally.span = ends - *begins;
            ends = *begins;
        }
        laps.into_iter().map(|(_, tally)| tally).collect()
    }
}

/// How the analysis fared over some stretch of time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub operations: u64,
    pub per_s: f64,
    pub errors: u64,
    /// From when each operation was due.
    pub latency: Percentiles,
    /// Counted at the servers. Unknown while other work shares them.
    pub server_requests_per_op: Option<f64>,
    pub generator: GeneratorLoad,
}

impl Report {
    pub(crate) fn new(lap: &Tally, requests_per_s: impl Into<Option<f64>>) -> Self {
        let per_s = lap.done() as f64 / lap.span.as_secs_f64().max(1e-6);
        Self {
            operations: lap.done(),
            per_s,
            errors: lap.errors(),
            latency: lap.ended.percentiles(),
            server_requests_per_op: requests_per_s.into().map(|requests| requests / per_s.max(1.0)),
            generator: lap.generator,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { per_s, errors, latency: Percentiles { p50_ms, p99_ms, .. }, .. } = self;
        write!(
            f,
            "{per_s:.0} operations/s, p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, {errors} errors"
        )?;
        if let Some(requests) = self.server_requests_per_op {
            write!(f, ", {requests:.2} server requests each")?;
        }
        write!(f, "; generator {}", self.generator)
    }
}
