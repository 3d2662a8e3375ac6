//! Runs a workload file, and writes down what each operation got. `docs/reference/bench.md` has both
//! formats.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use tokio::task::{JoinSet, unconstrained};

use crate::crew::{Cast, Gate, Shape, Task};
use crate::door::Door;
use crate::op::{Op, Seen};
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

/// A workload file, or the share of it that some clients run.
pub struct Workload {
    pub shape: Shape,
    phases: Vec<Phase>,
}

#[derive(Default)]
struct Phase {
    name: String,
    /// Over all clients.
    operations: u64,
    steps: BTreeMap<u64, Vec<Step>>,
}

#[derive(Deserialize)]
struct Step {
    rank: u64,
    #[serde(default)]
    at_ms: f64,
    #[serde(flatten)]
    op: Op,
    /// The start of its line in the history: the workload's fields, without the closing brace. It is
    /// made before the barrier, as all that can be.
    #[serde(skip)]
    opening: String,
}

impl Workload {
    /// Checks every line, and keeps the operations of the `wanted` clients.
    fn read(input: impl BufRead, wanted: impl Fn(u32) -> bool) -> Result<Self, Error> {
        let mut workload = None;
        for (index, line) in input.lines().enumerate() {
            let line = line.map_err(|error| error.to_string());
            let parsed = line.and_then(|line| match &mut workload {
                _ if line.trim().is_empty() => Ok(()),
                None => Self::from_header(&line).map(|empty| workload = Some(empty)),
                Some(workload) => workload.add(&line, &wanted),
            });
            parsed.map_err(|why| Error::Workload { line: index + 1, why })?;
        }
        workload.ok_or(Error::Workload { line: 1, why: "the header is missing".into() })
    }

    fn from_header(line: &str) -> Result<Self, String> {
        let shape: Shape = serde_json::from_str(line).map_err(|error| error.to_string())?;
        if shape.clients == 0 || shape.ranks == 0 {
            return Err("there must be a client and a rank".into());
        }
        Ok(Self { shape, phases: Vec::new() })
    }

    fn add(&mut self, line: &str, wanted: impl Fn(u32) -> bool) -> Result<(), String> {
        let mut fields: Map<_, _> =
            serde_json::from_str(line).map_err(|error| error.to_string())?;
        if let (Some(Value::String(name)), None) = (fields.get("phase"), fields.get("op")) {
            self.phases.push(Phase { name: name.clone(), ..Phase::default() });
            return Ok(());
        }
        let step = Step::deserialize(&fields).map_err(|error| error.to_string())?;
        if step.rank >= self.shape.ranks {
            return Err(format!("the header has no rank {}", step.rank));
        }
        Duration::try_from_secs_f64(step.at_ms).map_err(|error| format!("at_ms: {error}"))?;
        let phase = self.phases.last_mut().ok_or("an operation before the first phase")?;
        phase.operations += 1;
        if wanted(self.shape.client_of(step.rank)) {
            fields.retain(|field, _| !ADDED_FIELDS.contains(&field.as_str()));
            let mut opening = Value::Object(fields).to_string();
            opening.pop();
            phase.steps.entry(step.rank).or_default().push(Step { opening, ..step });
        }
        Ok(())
    }

    fn open(path: &Path, wanted: impl Fn(u32) -> bool) -> Result<Self, Error> {
        Self::read(BufReader::new(File::open(path).map_err(about(path))?), wanted)
    }

    /// Checks the workload and empties the history, before any worker starts.
    pub fn begin(paths: &Paths) -> Result<Self, Error> {
        let workload = Self::open(&paths.workload, |_| false)?;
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
    pub fn load(paths: &Paths, cast: &Cast) -> Result<Self, Error> {
        let workload = Workload::open(&paths.workload, |client| cast.doors.contains_key(&client))?;
        let path = paths.history.clone();
        let history = File::options().append(true).open(&path).map_err(about(&path))?;
        Ok(Self { workload, path, history, unwritten: Rc::default(), clock: UnixClock::set() })
    }

    pub fn prepare(
        &mut self,
        number: usize,
        program: Program,
        cast: &Cast,
        gate: &Gate,
        tally: &Rc<RefCell<Tally>>,
    ) -> JoinSet<()> {
        let mut phase =
            self.workload.phases.get_mut(number).map(std::mem::take).unwrap_or_default();
        let mut tasks = JoinSet::new();
        for (&client, door) in &cast.doors {
            let player = Rc::new(Player {
                phase: phase.name.clone(),
                client,
                program,
                door: door.clone(),
                gate: gate.clone(),
                clock: self.clock,
                tally: tally.clone(),
                history: self.unwritten.clone(),
            });
            let ranks = cast.shape.ranks_of(client).filter_map(|rank| phase.steps.remove(&rank));
            let ranks = FuturesUnordered::from_iter(ranks.map(|steps| player.clone().play(steps)));
            tasks.spawn_local(async move {
                player.gate.pass().await;
                unconstrained(ranks.collect::<()>()).await;
            });
        }
        tasks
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
    door: Rc<Door>,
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
        for Step { at_ms, op, opening, .. } in steps {
            if at_ms > 0.0 {
                tokio::time::sleep_until((began + Duration::from_secs_f64(at_ms / 1e3)).into())
                    .await;
            }
            let (start, unix_ns) = (Instant::now(), |time| self.clock.nanos(time));
            let seen = self.door.perform_as(self.program, &op).await;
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

#[cfg(test)]
mod tests {
    use super::*;

    const HEAD: &str =
        "{\"workload\": \"x\", \"clients\": 2, \"ranks\": 4}\n{\"phase\": \"one\"}\n";

    #[test]
    fn a_bad_line_is_named_before_anything_runs() {
        for bad in [
            r#"{"rank": 4, "op": "stat", "path": "/"}"#,
            r#"{"rank": 0, "op": "dance", "path": "/"}"#,
            r#"{"rank": 0, "op": "create", "path": "/f"}"#,
            r#"{"rank": 0, "op": "stat", "path": "/", "at_ms": -1}"#,
        ] {
            let read = Workload::read(format!("{HEAD}{bad}").as_bytes(), |_| false);
            assert!(matches!(read, Err(Error::Workload { line: 3, .. })), "{bad}");
        }
    }
}
