//! A mount's daemon is paused for 40 s while it holds cache locks on a hot directory, unflushed
//! writes and a `flock`.
//!
//! Nothing is spawned while the holder's file is open: a child would inherit it, and its closing
//! would flush the writes.

use std::path::Path;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, future, stream};
use nix::errno::Errno;
use shoal_bench::door::{Calls, Library, MoreCalls, Mount, Opening};
use shoal_bench::op::Op;
use shoal_bench::servers::Census;
use shoal_local::Shape;
use shoal_proto::timeouts::{EVICTION_TIMEOUT, HEARTBEAT_PERIOD, LEASE};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use crate::action::{Action, Manner, fill};
use crate::blocks::Run;
use crate::history::Excuse;
use crate::rig::Rig;
use crate::{Error, Promise, Verdict};

const PAUSE: Duration = Duration::from_secs(40);
const CONFLICT_LIMIT: Duration = Duration::from_secs(2);
/// Whoever had queued behind the holder would have waited out its lease.
const BYSTANDER_LIMIT: Duration = LEASE.checked_div(2).expect("2 is not 0");
const BYSTANDER_PERIOD: Duration = Duration::from_secs(1);

const DRAFT: &str = "/hot/draft";
const DRAFT_BLOCKS: u64 = 100_000;
const OLD: u64 = 1;
const NEW: u64 = 2;

struct Scene<'a> {
    rig: &'a Rig,
    runtime: Runtime,
    holder: Mount,
    rival: Library,
    /// What the limits of a few seconds are multiplied by.
    slack: u32,
}

/// What the holder asks, and so caches.
fn questions() -> [Op; 4] {
    let [doomed, unborn, mode] = ["/hot/doomed", "/hot/unborn", "/hot/mode"].map(String::from);
    [
        Op::Read { path: doomed.clone() },
        Op::Stat { path: doomed },
        Op::Stat { path: unborn },
        Op::Stat { path: mode },
    ]
}

/// Plays the scenario in `dir`, with so many other clients at work.
pub fn stuck_holder(dir: &Path, bystanders: u32, slack: u32) -> Result<Verdict, Error> {
    let rig = Rig::start(dir, Shape { meta: 4, object: 6, mounts: 2 })?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let rival = runtime.block_on(Library::connect(&rig.cluster.client_config()))?;
    let holder = Mount(rig.cluster.node("mount0")?.place.path().into());
    let scene = Scene { rig: &rig, runtime, holder, rival, slack };
    scene.set()?;
    scene.play(bystanders)?;
    drop(scene);
    rig.fsck()?;
    rig.finish()
}

impl Scene<'_> {
    fn set(&self) -> Result<(), Errno> {
        self.runtime.block_on(async {
            self.rival.mkdir("/hot").await?;
            for path in ["/hot/doomed", "/hot/mode"] {
                self.rival.with_file(path, Opening::Create, async |_| Ok(())).await?;
            }
            let save = Action::Save {
                path: DRAFT.into(),
                stamp: OLD,
                blocks: DRAFT_BLOCKS,
                manner: Manner::Replace,
            };
            save.perform(&self.rival, self.rig.journal.clock).await.seen.error.map_or(Ok(()), Err)
        })
    }

    fn play(&self, bystanders: u32) -> Result<(), Error> {
        let rig = self.rig;
        let (stop, stopped) = tokio::sync::watch::channel(None);
        let crowd = self.runtime.block_on(self.gather(bystanders, stopped))?;
        sleep(3 * BYSTANDER_PERIOD);

        let draft = Mount::block(self.holder.open(DRAFT, Opening::Write))?;
        Mount::block(self.holder.try_lock(&draft))?;
        Mount::block(fill(&self.holder, &draft, NEW, DRAFT_BLOCKS, || ()))?;
        questions().iter().for_each(|question| drop(Mount::block(question.perform(&self.holder))));
        let paused = Instant::now();
        rig.cluster.pause("mount0")?;
        stop.send_replace(Some(paused..paused + PAUSE));

        rig.disturb("client: Pause", "mount0", Excuse::Nothing, || {
            thread::scope(|scope| {
                let waiter = scope.spawn(|| self.await_flock(paused));
                self.runtime.block_on(self.conflict());
                // Asked after the changes were acknowledged, and answered the moment it wakes.
                let asked = questions().map(|question| {
                    scope.spawn(move || Mount::block(question.perform(&self.holder)))
                });
                sleep(PAUSE.saturating_sub(paused.elapsed()));
                rig.cluster.resume("mount0")?;
                let seen = asked.map(|answer| answer.join().expect("a call does not panic"));
                let seen = seen.map(|seen| (seen.error, seen.got_mode));
                let gone = (Some(Errno::ENOENT), None);
                let fresh = [gone, gone, (None, Some(0o644)), (None, Some(0o600))];
                rig.require(
                    Promise::Linearizable,
                    seen == fresh,
                    format!("on waking it saw {seen:?}"),
                );
                waiter.join().expect("the waiter does not panic")
            })
        })?;

        let is_told = Mount::block(self.holder.sync(&draft)).is_err();
        rig.require(Promise::DroppedWhole, is_told, "the evicted writer's fsync succeeded");
        drop(draft);
        self.expect_old(&self.holder, "the holder, after its eviction");
        self.expect_old(&self.rival, "another client, after the eviction");
        let goes_on =
            Mount::block(self.holder.with_file("/hot/later", Opening::Create, async |_| Ok(())));
        rig.require(
            Promise::Available,
            goes_on.is_ok(),
            format!("the woken mount says {goes_on:?}"),
        );

        for bystander in self.runtime.block_on(future::join_all(crowd)) {
            let (calls, longest) =
                bystander.expect("a bystander does not panic").unwrap_or_else(|errno| {
                    rig.require(Promise::Available, false, format!("a bystander got {errno}"));
                    (0, Duration::ZERO)
                });
            rig.count("calls by bystanders during the pause", calls);
            rig.time(
                "longest call of a bystander",
                longest,
                Promise::Prompt,
                self.slack * BYSTANDER_LIMIT,
            );
        }
        Ok(())
    }

    /// Changes all that the holder has cached, and reads what it is writing.
    async fn conflict(&self) {
        let (rig, began) = (self.rig, Instant::now());
        let changes = [
            Op::Unlink { path: "/hot/doomed".into() },
            Op::Create { path: "/hot/unborn".into(), size: 0, seed: 0 },
            Op::Chmod { path: "/hot/mode".into(), mode: 0o600 },
            Op::Stat { path: DRAFT.into() },
        ];
        let change = async |op: &Op| {
            let result = op.perform(&self.rival).await.result();
            rig.require(Promise::Available, result == "ok", format!("{op:?} got {result}"));
            rig.time(
                "longest conflicting call",
                began.elapsed(),
                Promise::Prompt,
                self.slack * CONFLICT_LIMIT,
            );
        };
        let proof = async {
            tokio::time::sleep(LEASE / 10).await;
            let census = Census::take(&self.rival).await;
            census
                .reports()
                .flat_map(|(_, report)| &report.blockers)
                .map(|(_, waiting)| waiting)
                .sum()
        };
        let (_, waiting) = tokio::join!(future::join_all(changes.iter().map(change)), proof);
        rig.count("calls that the servers said were waiting for the holder", waiting);
        rig.require(Promise::Exercised, waiting > 0, "the paused client held no conflicting lock");
    }

    /// On the other mount, waits for the holder's `flock`.
    fn await_flock(&self, paused: Instant) -> Result<(), Error> {
        let other = Mount(self.rig.cluster.node("mount1")?.place.path().into());
        self.expect_old(&other, "another mount, during the pause");
        Mount::block(other.open(DRAFT, Opening::Read))?.lock()?;
        let waited = paused.elapsed();
        let was_evicted = waited > EVICTION_TIMEOUT - HEARTBEAT_PERIOD;
        self.rig.require(
            Promise::FileLocks,
            was_evicted,
            format!("its flock was taken after {waited:?}"),
        );
        self.rig.time("wait for the holder's flock", waited, Promise::FileLocks, PAUSE);
        Ok(())
    }

    fn expect_old(&self, calls: &impl MoreCalls, who: &str) {
        let inspect = Action::Inspect { path: DRAFT.into() };
        let got = self.runtime.block_on(inspect.perform(calls, self.rig.journal.clock));
        let is_old = got.runs == [Run { stamp: Some(OLD), first: 0, count: DRAFT_BLOCKS }];
        self.rig.require(Promise::DroppedWhole, is_old, format!("{who} read {got:?}"));
    }

    async fn gather(&self, count: u32, pause: Pause) -> Result<Vec<JoinHandle<Effort>>, Error> {
        let config = self.rig.cluster.client_config();
        let join = async |number| {
            let client = Library::connect(&config).await?;
            let offset = BYSTANDER_PERIOD * number / count;
            Ok(tokio::spawn(stand_by(client, number, offset, pause.clone())))
        };
        stream::iter(0..count).map(join).buffer_unordered(32).try_collect().await
    }
}

/// When the holder is paused, once that is known.
type Pause = tokio::sync::watch::Receiver<Option<std::ops::Range<Instant>>>;
/// How many calls a bystander made during the pause, and the longest of them.
type Effort = Result<(u64, Duration), Errno>;

/// Works on a name of its own in the hot directory, and looks at one that the holder has cached.
async fn stand_by(client: Library, number: u32, offset: Duration, pause: Pause) -> Effort {
    let (path, (mut calls, mut longest)) = (format!("/hot/rank{number}"), (0, Duration::ZERO));
    let ops = [
        Op::Create { path: path.clone(), size: 0, seed: 0 },
        Op::Stat { path: "/hot/mode".into() },
        Op::Unlink { path },
    ];
    tokio::time::sleep(offset).await;
    for op in ops.iter().cycle() {
        let began = Instant::now();
        op.perform(&client).await.error.map_or(Ok(()), Err)?;
        match pause.borrow().clone() {
            Some(pause) if began > pause.end => break,
            Some(_) => (calls, longest) = (calls + 1, longest.max(began.elapsed())),
            None => {}
        }
        tokio::time::sleep(BYSTANDER_PERIOD).await;
    }
    client.disconnect().await;
    Ok((calls, longest))
}
