//! Runs a workload file, and writes down what each operation got. `docs/reference/bench.md` has both
//! formats.

mod workload;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::task::{JoinSet, unconstrained};

pub use self::workload::Workload;
use self::workload::{Phase, Step};
use crate::crew::{Cast, Gate, Task};
use crate::job::JobDoor;
use crate::op::Seen;
use crate::program::Program;
use crate::tally::{Expected, Tally};
use crate::{Crew, Error, GeneratorLoad};

/// The files of a replay, on this machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Paths {
    pub workload: PathBuf,
    /// Gets the operations of this part's clients.
    pub history: PathBuf,
}

impl Workload {
    /// Checks the workload and empties the history, before any worker starts.
    pub fn begin(paths: &Paths) -> Result<Self, Error> {
        let workload = Self::open(&paths.workload, |_| false)?;
        if paths.history.canonicalize().ok() == paths.workload.canonicalize().ok() {
            let why = io::Error::other("the history would overwrite the workload");
            return Err(about(&paths.history)(why));
        }
        File::create(&paths.history).map_err(about(&paths.history))?;
        Ok(workload)
    }

    pub async fn conduct(&self, crew: &mut Crew, program: Program) -> Result<Summary, Error> {
        let mut phases = Vec::new();
        for (number, Phase { name, operations, .. }) in self.phases.iter().enumerate() {
            crew.prepare(Task::Phase(number, program)).await?;
            crew.release().await?;
            let tally = crew.finish(name, *operations).await?;
            let (phase, seconds) = (name.clone(), tally.span.as_secs_f64());
            let Tally { right: ok, wrong: failed, generator, .. } = tally;
            phases.push(PhaseSummary { phase, seconds, ok, failed, generator });
        }
        Ok(Summary { phases })
    }
}

fn about(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |source| Error::File { path: path.into(), source }
}

/// One worker's share of a replay.
pub(crate) struct Script {
    workload: Workload,
    path: PathBuf,
    /// Opened to append, and written in whole lines, since the other workers write it too.
    history: File,
    unwritten: Rc<RefCell<Vec<u8>>>,
    clock: UnixClock,
}

impl Script {
    pub fn load(paths: &Paths, clients: &BTreeSet<u32>) -> Result<Self, Error> {
        let workload = Workload::open(&paths.workload, |client| clients.contains(&client))?;
        let path = paths.history.clone();
        let history = File::options().append(true).open(&path).map_err(about(&path))?;
        Ok(Self { workload, path, history, unwritten: Rc::default(), clock: UnixClock::set() })
    }

    pub async fn prepare(
        &mut self,
        number: usize,
        program: Program,
        cast: &Cast,
        gate: &Gate,
        tally: &Rc<RefCell<Tally>>,
    ) -> Result<JoinSet<()>, Error> {
        let mut phase =
            self.workload.phases.get_mut(number).map(std::mem::take).unwrap_or_default();
        let mut tasks = JoinSet::new();
        for (&client, door) in &cast.doors {
            let ranks = cast.shape.ranks_of(client).filter_map(|rank| phase.steps.remove(&rank));
            let ranks = Vec::from_iter(ranks);
            let mut doors = BTreeMap::from([(None, JobDoor::Here(door.clone()))]);
            for job in BTreeSet::from_iter(ranks.iter().flatten().flat_map(|step| &step.job)) {
                doors.insert(Some(job.clone()), JobDoor::open(door, job).await?);
            }
            let player = Rc::new(Player {
                phase: phase.name.clone(),
                client,
                program,
                doors,
                gate: gate.clone(),
                clock: self.clock,
                tally: tally.clone(),
                history: self.unwritten.clone(),
            });
            let ranks = FuturesUnordered::from_iter(
                ranks.into_iter().map(|steps| player.clone().play(steps)),
            );
            tasks.spawn_local(async move {
                player.gate.pass().await;
                unconstrained(ranks.collect::<()>()).await;
            });
        }
        Ok(tasks)
    }

    pub fn flush(&self) -> Result<(), Error> {
        (&self.history).write_all(&self.unwritten.take()).map_err(about(&self.path))
    }
}

/// Tells Unix time by the monotonic clock, so that it never runs backwards.
#[derive(Clone, Copy)]
struct UnixClock {
    instant: Instant,
    unix: Duration,
}

impl UnixClock {
    /// Of several readings it takes the quickest, since we may lose our core in the middle of one.
    fn set() -> Self {
        let read = |_| {
            let (instant, unix) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed());
            (instant.elapsed(), Self { instant, unix: unix.unwrap_or_default() })
        };
        (0..100).map(read).min_by_key(|(took, _)| *took).expect("there was a reading").1
    }

    fn nanos(self, time: Instant) -> u64 {
        (self.unix + (time - self.instant)).as_nanos() as u64
    }
}

/// One client in one phase.
struct Player {
    phase: String,
    client: u32,
    program: Program,
    /// By job. Operations that name none are of this process's own.
    doors: BTreeMap<Option<String>, JobDoor>,
    gate: Gate,
    clock: UnixClock,
    tally: Rc<RefCell<Tally>>,
    history: Rc<RefCell<Vec<u8>>>,
}

/// The fields of an [`Addition`]. A workload's own by these names are dropped.
const ADDED_FIELDS: [&str; 13] = [
    "phase",
    "client",
    "start_ns",
    "opened_ns",
    "end_ns",
    "result",
    "ino",
    "kind",
    "got_size",
    "got_mode",
    "nlink",
    "crc32",
    "names",
];

/// What a history adds to an operation's line.
#[derive(Serialize)]
struct Addition<'a> {
    phase: &'a str,
    client: u32,
    start_ns: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    opened_ns: Option<u64>,
    end_ns: u64,
    result: String,
    #[serde(flatten)]
    seen: &'a Seen,
}

impl Player {
    async fn play(self: Rc<Self>, steps: Vec<Step>) {
        let (origin, began) = (self.gate.origin(), Instant::now());
        for Step { at_ms, job, op, opening, .. } in steps {
            if at_ms > 0.0 {
                tokio::time::sleep_until((began + Duration::from_secs_f64(at_ms / 1e3)).into())
                    .await;
            }
            let (start, unix_ns) = (Instant::now(), |time| self.clock.nanos(time));
            let seen = self.doors[&job].perform_as(self.program, &op).await;
            let mut tally = self.tally.borrow_mut();
            let end = tally.count(None, start, &seen, Expected::Success);
            tally.span = end - origin;

            let addition = Addition {
                phase: &self.phase,
                client: self.client,
                start_ns: unix_ns(start),
                opened_ns: seen.opened.map(unix_ns),
                end_ns: unix_ns(end),
                result: seen.result(),
                seen: &seen,
            };
            let mut history = self.history.borrow_mut();
            history.extend(opening.as_bytes());
            let seam = history.len();
            serde_json::to_writer(&mut *history, &addition).expect("it is memory");
            // The addition's opening brace joins the two.
            history[seam] = b',';
            history.push(b'\n');
        }
    }
}

/// The result of `shoal bench replay`, over all parts.
#[derive(Debug, Serialize, Deserialize)]
pub struct Summary {
    pub phases: Vec<PhaseSummary>,
}

/// How one phase of a workload went.
#[derive(Debug, Serialize, Deserialize)]
pub struct PhaseSummary {
    pub phase: String,
    pub seconds: f64,
    pub ok: u64,
    /// The other operations, by their result.
    pub failed: BTreeMap<String, u64>,
    pub generator: GeneratorLoad,
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for PhaseSummary { phase, seconds, ok, failed, generator } in &self.phases {
            write!(f, "{phase:20} {seconds:8.3} s  {ok} ok")?;
            failed.iter().try_for_each(|(result, count)| write!(f, ", {count} {result}"))?;
            writeln!(f, "; generator {generator}")?;
        }
        Ok(())
    }
}
