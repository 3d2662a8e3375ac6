//! A worker process: some clients on one thread, doing what the conductor orders.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::hint::black_box;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::{Arc, Barrier};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::task::{JoinSet, spawn_local};
use tokio::time::timeout;

use super::barrier::{Gate, Reading};
use super::wire::{Count, Hello, Order, Reply, Task, Wire, out_of_turn};
use super::{Like, Role, Shape, muster};
use crate::analysis::Running;
use crate::batch::Verb;
use crate::cores::Ticks;
use crate::door::{Door, Library, LikeMount, Mount};
use crate::generator::TURN_BYTES;
use crate::generator::Usage;
use crate::replay::{Paths, Script};
use crate::tally::Tally;
use crate::{Error, echo};

/// How many ranks of mounts a worker can run at a time. Each blocks a thread.
pub const MOST_THREADS: usize = 1 << 14;
/// How many of a worker's clients open or close their sessions at a time.
pub const SESSIONS_AT_ONCE: usize = 32;
/// About what a rank's calls allocate in a client, and what a thread's heap takes.
const RANK_BYTES: usize = 12 << 10;
const THREAD_BYTES: usize = 512 << 10;
/// The allocator keeps large blocks apart from the small ones that calls want.
const BLOCK_BYTES: usize = 4 << 10;
/// How long a worker's clients may take to end their sessions, beside operations that were given up.
const FAREWELL: Duration = Duration::from_secs(15);
const PROGRESS_PERIOD: Duration = Duration::from_millis(200);

/// All that a worker is told when it starts.
#[derive(Serialize, Deserialize)]
pub struct Assignment {
    pub(super) config: PathBuf,
    pub(super) conductor: String,
    pub(super) part: u32,
    pub(super) role: Role,
    pub(super) shape: Shape,
    /// The numbers of its clients, each with its mount point if it is a mount.
    pub(super) clients: Vec<(u32, Option<PathBuf>)>,
    pub(super) like: Like,
    pub(super) replay: Option<Paths>,
}

/// The clients of one process, by their numbers in the whole run.
pub struct Cast {
    pub shape: Shape,
    pub doors: BTreeMap<u32, Rc<Door>>,
}

impl Cast {
    /// Takes from the kernel, ahead of a barrier, the threads and the memory that the ranks will use.
    /// A real job's ranks are running by then, and its nodes each fault in their own few pages, side
    /// by side. Here one thread would do that for hundreds of nodes, while the clock runs.
    async fn warm_up(&self, file_bytes: u64) {
        let ranks_of = |client: &u32| self.shape.ranks_of(*client).count();
        let mounts = self.doors.iter().filter(|(_, door)| door.library().is_none());
        let threads = mounts.map(|(client, _)| ranks_of(client)).sum::<usize>().min(MOST_THREADS);
        let (all_started, mut started) = (Arc::new(Barrier::new(threads)), JoinSet::new());
        for all_started in vec![all_started; threads] {
            started.spawn_blocking(move || all_started.wait());
        }
        started.join_all().await;
        let ranks = self.doors.keys().map(ranks_of).sum::<usize>();
        let blocks = (ranks * RANK_BYTES + threads * THREAD_BYTES) / BLOCK_BYTES;
        let buffer = vec![1u8; file_bytes.min(TURN_BYTES) as usize];
        black_box((vec![vec![1u8; BLOCK_BYTES]; blocks], vec![buffer; ranks]));
    }

    /// The messages sent so far, and the ranks of the clients that can tell.
    fn sent(&self) -> (u64, u64) {
        let counted = self.doors.iter().filter_map(|(&client, door)| {
            Some((door.messages_sent()?, self.shape.ranks_of(client).count() as u64))
        });
        counted.fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1))
    }
}

struct Worker {
    wire: Wire,
    part: u32,
    cast: Cast,
    script: Option<Script>,
    gate: Gate,
    unfinished: Vec<(JoinSet<()>, Rc<RefCell<Tally>>)>,
    sent_at_barrier: u64,
    used_at_barrier: Usage,
    ticks_at_barrier: Ticks,
    analysis: Option<Running>,
}

/// Serves the conductor until it dismisses us or goes away.
pub async fn work(assignment: Assignment) -> Result<(), Error> {
    let Assignment { config, conductor, part, role, shape, clients, like, replay } = assignment;
    let mut wire = muster::dial(&conductor).await?;
    // A large workload takes so long to read that open sessions would be evicted meanwhile.
    let numbers = clients.iter().map(|&(client, _)| client).collect();
    let script = replay.map(|paths| Script::load(&paths, &numbers)).transpose()?;
    let connect = async |(client, mount)| {
        let door = match (mount, like) {
            (Some(mount), _) => Door::Mount(Arc::new(Mount(mount))),
            (None, Like::Library) => Door::Library(Library::connect(&config).await?),
            (None, Like::Mount) => {
                Door::LikeMount(LikeMount::new(Library::connect(&config).await?).into())
            }
        };
        Ok::<_, Error>((client, Rc::new(door)))
    };
    let doors = stream::iter(clients).map(connect).buffer_unordered(SESSIONS_AT_ONCE);
    let cast = Cast { shape, doors: doors.try_collect().await? };
    wire.send(&Hello::Worker(role)).await?;

    let (gate, unfinished, sent_at_barrier, analysis) = Default::default();
    let (used_at_barrier, ticks_at_barrier) = (Usage::now(), Ticks::now()?);
    Worker {
        wire,
        part,
        cast,
        script,
        gate,
        unfinished,
        sent_at_barrier,
        used_at_barrier,
        ticks_at_barrier,
        analysis,
    }
    .serve()
    .await
}

impl Worker {
    async fn serve(mut self) -> Result<(), Error> {
        loop {
            let reply = match self.wire.receive().await? {
                Order::Clock => Reply::Clock(Reading::now()),
                Order::Prepare(task) => self.prepare(task).await?,
                Order::Release(barrier) => {
                    self.sent_at_barrier = self.cast.sent().0;
                    self.used_at_barrier = Usage::now();
                    self.ticks_at_barrier = Ticks::now()?;
                    spawn_local(std::mem::take(&mut self.gate).open(barrier));
                    continue;
                }
                Order::Finish => self.finish().await?,
                Order::Count => {
                    let (sent, ranks) = self.cast.sent();
                    let (messages, cores) =
                        (sent - self.sent_at_barrier, self.ticks_at_barrier.until(Ticks::now()?));
                    Reply::Counted(Count { part: self.part, cores, messages, ranks })
                }
                Order::Analyse(analysis) => {
                    self.analysis = Some(analysis.start(&self.cast));
                    continue;
                }
                Order::Lap(begins) => {
                    self.analysis.iter_mut().for_each(|analysis| analysis.lap(begins.instant()));
                    continue;
                }
                Order::StopAnalysis(stops) => Reply::Laps(
                    self.analysis.take().ok_or_else(out_of_turn)?.stop(stops.instant()).await,
                ),
                Order::Dismiss => return self.dismiss().await,
            };
            self.wire.send(&reply).await?;
        }
    }

    async fn prepare(&mut self, task: Task) -> Result<Reply, Error> {
        let tally = Rc::default();
        let file_bytes = match &task {
            Task::Batch(batch) if batch.verb == Verb::Create => batch.files.bytes,
            _ => 0,
        };
        let tasks = match task {
            Task::Batch(batch) => batch.prepare(&self.cast, &self.gate, &tally),
            Task::Echo(servers) => echo::prepare(&servers, &self.cast, &self.gate, &tally).await?,
            Task::Phase(phase, program) => {
                let script = self.script.as_mut().ok_or_else(out_of_turn)?;
                script.prepare(phase, program, &self.cast, &self.gate, &tally).await?
            }
        };
        self.cast.warm_up(file_bytes).await;
        self.unfinished.push((tasks, tally));
        Ok(Reply::Ready)
    }

    async fn finish(&mut self) -> Result<Reply, Error> {
        let (tasks, tally) = self.unfinished.pop().ok_or_else(out_of_turn)?;
        let mut ended = std::pin::pin!(tasks.join_all());
        while timeout(PROGRESS_PERIOD, &mut ended).await.is_err() {
            let done = tally.borrow().done();
            self.wire.send(&Reply::Progress(done, self.used_at_barrier.load_since())).await?;
            self.script.iter().try_for_each(Script::flush)?;
        }
        let generator = self.used_at_barrier.load_since();
        self.script.iter().try_for_each(Script::flush)?;
        Ok(Reply::Done(Box::new(Tally { generator, ..tally.take() })))
    }

    async fn dismiss(mut self) -> Result<(), Error> {
        let libraries = self.cast.doors.values().filter_map(|door| door.library());
        let closed =
            stream::iter(libraries).for_each_concurrent(SESSIONS_AT_ONCE, Library::disconnect);
        if timeout(FAREWELL, closed).await.is_err() {
            tracing::warn!("some clients could not end their sessions, which are left to expire");
        }
        Ok(self.wire.send(&Reply::Ready).await?)
    }
}
