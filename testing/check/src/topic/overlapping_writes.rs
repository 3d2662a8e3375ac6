//! All clients write, append, punch, truncate and read the same bytes of a file that they keep open.
//! The calls and their judge are the simulator's too.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread::{self, sleep};
use std::time::Duration;

use fastrand::Rng;
use nix::errno::Errno;
use nix::fcntl::{FallocateFlags, FcntlArg, OFlag, fallocate, fcntl};
use rand::RngExt;
use shoal_bench::door::Door;
use shoal_shared_file::cells::{fill, identify};
use shoal_shared_file::{Answer, Call, Habit, LibraryDescriptor, Op};

use super::{Subject, Topic};
use crate::action::{Action, Outcome};
use crate::actor::{Actor, OUTSIDER, Player};
use crate::history::Record;
use crate::syscall::errno;
use crate::verdict::{Promise, Verdict};

pub const READS_OF_UNSYNCED: &str = "reads of what another client had written and not synced";
const UNCONFIRMED: &str = "changes of a shared file that may have been dropped with their client";
const BETWEEN_FILES: Duration = Duration::from_secs(4);
const READERS_LEAD: Duration = Duration::from_millis(300);
/// So many in each era that any metadata server is likely to lead the shard of one.
const QUIET_FILES: u64 = 4;
const FIRST_QUIET_FILE: u64 = 1 << 20;

/// Starts threads on each new file, even while those on the last wait for somebody's eviction.
pub fn play(player: &mut Player) {
    let (actor, topic) = (player.actor, Topic::OverlappingWrites);
    actor.split(topic.directory());
    thread::scope(|scope| {
        while player.tick(BETWEEN_FILES) {
            let era = player.era(BETWEEN_FILES);
            // For each file, some clients only read.
            let may_write = !(era + u64::from(actor.number)).is_multiple_of(5);
            for _ in 0..player.random.random_range(1..=3) {
                let rng = Rng::with_seed(player.random.random());
                scope.spawn(move || work(actor, topic, 3 * era + 1, may_write, rng));
            }
            // The second file of each era is written sparsely.
            let rng = Rng::with_seed(player.random.random());
            scope.spawn(move || work(actor, topic, 3 * era, true, rng));
            for file in (0..QUIET_FILES).map(|it| FIRST_QUIET_FILE + era * QUIET_FILES + it) {
                let stamp = player.random.random_range(1 << 52..1 << 60);
                scope.spawn(move || linger(actor, file, stamp));
            }
        }
    });
}

/// Writes a cell of its own, and later reads everybody's. In the other files a writer is soon made
/// to commit, or closes, so a new leader seldom inherits bytes that are then read.
fn linger(actor: &Actor, file: u64, stamp: u64) {
    let path = path(Topic::OverlappingWrites, file);
    let habit = habit(&path);
    let mut descriptor = Descriptor::new(actor, &path, habit.cell_bytes);
    if descriptor.call(Op::Open { writes: true }).seen.error.is_none() {
        descriptor.call(Op::Write { first: actor.number.into(), len: 1, stamp });
        sleep(2 * BETWEEN_FILES);
        descriptor.call(Op::Read { first: 0, len: actor.company.into() });
        sleep(BETWEEN_FILES);
        descriptor.call(Op::Close);
    }
}

/// Each file is filled an era ahead, and its readers open it before its writers. So a mount that
/// kept what they have read would be found out.
pub fn play_cached(player: &mut Player) {
    let (actor, topic) = (player.actor, Topic::CachedReaders);
    actor.split(topic.directory());
    thread::scope(|scope| {
        while player.tick(BETWEEN_FILES) {
            let era = player.era(BETWEEN_FILES);
            let mut rng = Rng::with_seed(player.random.random());
            let [reader, other_reader, writer] = [(); 3].map(|()| rng.fork());
            scope.spawn(move || follow(actor, era, reader));
            scope.spawn(move || follow(actor, era, other_reader));
            if player.chance(0.5) {
                scope.spawn(move || {
                    sleep(READERS_LEAD);
                    work(actor, topic, era, true, writer);
                });
            }
            if era % u64::from(actor.company) == u64::from(actor.number) {
                scope.spawn(move || prefill(actor, era + 1, rng));
            }
        }
    });
}

fn prefill(actor: &Actor, file: u64, mut rng: Rng) {
    let path = path(Topic::CachedReaders, file);
    let mut descriptor = Descriptor::new(actor, &path, habit(&path).cell_bytes);
    if descriptor.call(Op::Open { writes: true }).seen.error.is_none() {
        descriptor.call(Op::Write { first: 0, len: 100, stamp: rng.u64(1 << 52..1 << 60) });
        descriptor.call(Op::Close);
    }
}

/// Reads through one descriptor for as long as the file may have writers.
fn follow(actor: &Actor, file: u64, mut rng: Rng) {
    let path = path(Topic::CachedReaders, file);
    let (habit, until) = (habit(&path), actor.now() + crate::clock::nanos(2 * BETWEEN_FILES));
    let mut descriptor = Descriptor::new(actor, &path, habit.cell_bytes);
    if descriptor.call(Op::Open { writes: false }).seen.error.is_some() {
        return;
    }
    let mut size = 0;
    while actor.now() < until {
        size = descriptor.call(habit.draw(&mut rng, false, size)).number.unwrap_or(size);
        sleep(Duration::from_millis(rng.u64(..100) * rng.u64(..2)));
    }
    descriptor.call(Op::Close);
}

fn path(topic: Topic, file: u64) -> String {
    format!("{}/{file}", topic.directory())
}

fn work(actor: &Actor, topic: Topic, file: u64, may_write: bool, mut rng: Rng) {
    let path = path(topic, file);
    let (habit, longest_pause) = (habit(&path), [20, 100, 600][file as usize / 3 % 3]);
    let until = actor.now() + crate::clock::nanos(BETWEEN_FILES.mul_f64(0.5 + 1.5 * rng.f64()));
    let pause =
        |rng: &mut Rng| sleep(Duration::from_millis(rng.u64(..longest_pause) * rng.u64(..2)));
    while actor.now() < until {
        pause(&mut rng);
        let mut descriptor = Descriptor::new(actor, &path, habit.cell_bytes);
        let writes = may_write && (!habit.has_readers || rng.u8(..5) > 0);
        if descriptor.call(Op::Open { writes }).seen.error.is_some() {
            continue;
        }
        let (mut size, calls) = (0, [3, 30, usize::MAX][rng.usize(..3)]);
        for _ in (0..calls).take_while(|_| actor.now() < until) {
            size = descriptor.call(habit.draw(&mut rng, writes, size)).number.unwrap_or(size);
            pause(&mut rng);
        }
        descriptor.call(Op::Close);
    }
}

pub fn habit(path: &str) -> Habit {
    let file = path.rsplit('/').next().and_then(|file| file.parse().ok()).unwrap_or(0);
    match Topic::of(path) {
        Some((Topic::CachedReaders, _)) => Habit::dense(file),
        _ if file >= FIRST_QUIET_FILE => Habit::dense(file),
        _ => Habit::new(file),
    }
}

/// One thread's descriptor, whose calls are recorded.
struct Descriptor<'a> {
    actor: &'a Actor,
    path: &'a str,
    number: u64,
    cell_bytes: u64,
    on_mount: Option<File>,
    in_library: Option<LibraryDescriptor<'a>>,
}

impl<'a> Descriptor<'a> {
    fn new(actor: &'a Actor, path: &'a str, cell_bytes: u64) -> Self {
        let in_library = match &actor.door {
            Door::Library(it) => Some(LibraryDescriptor::new(&it.client, path, cell_bytes)),
            _ => None,
        };
        Self { actor, path, number: rand::random(), cell_bytes, on_mount: None, in_library }
    }

    fn call(&mut self, op: Op) -> Outcome {
        let action = Action::Shared { path: self.path.into(), descriptor: self.number, op };
        let actor = self.actor;
        actor.record(action, |got| {
            let answer = match (&actor.door, &mut self.in_library) {
                (Door::Mount(mount), _) => self.call_on(&mount.0, op).map_err(errno)?,
                (_, descriptor) => {
                    let call =
                        descriptor.as_mut().expect("an actor has a mount or the library").call(op);
                    actor.runtime.block_on(call).map_err(|it| Errno::from_raw(it.code()))?
                }
            };
            (got.cells, got.number) = (answer.cells, answer.bytes);
            Ok(())
        })
    }

    fn call_on(&mut self, root: &Path, op: Op) -> io::Result<Answer> {
        let (mut answer, unit) = (Answer::default(), self.cell_bytes);
        let file = self.on_mount.as_ref().ok_or(Errno::EBADF);
        match op {
            Op::Open { writes } => {
                let mut options = File::options();
                options.read(true).write(writes).create(writes);
                self.on_mount = Some(options.open(root.join(self.path.trim_start_matches('/')))?);
            }
            Op::Close => nix::unistd::close(self.on_mount.take().ok_or(Errno::EBADF)?)?,
            Op::Write { first, len, stamp } => {
                file?.write_all_at(&fill(stamp, len, unit), first * unit)?;
            }
            Op::Append { len, stamp } => {
                fcntl(file?, FcntlArg::F_SETFL(OFlag::O_APPEND))?;
                let written = file?.write_all(&fill(stamp, len, unit));
                fcntl(file?, FcntlArg::F_SETFL(OFlag::empty()))?;
                written?;
            }
            Op::Punch { first, len } => {
                let mode =
                    FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
                fallocate(file?, mode, (first * unit) as i64, (len * unit) as i64)?;
            }
            Op::Truncate { len } => file?.set_len(len * unit)?,
            Op::Sync => file?.sync_all()?,
            Op::Size => answer.bytes = Some(file?.metadata()?.len()),
            Op::Read { first, len } => {
                let mut found = vec![0; (len * unit) as usize];
                let count = file?.read_at(&mut found, first * unit)?;
                answer.cells = identify(&found[..count], unit);
            }
        }
        Ok(answer)
    }
}

pub fn audit(subject: &str) -> Vec<Action> {
    vec![Action::Shared { path: subject.into(), descriptor: 0, op: habit(subject).audit() }]
}

pub fn judge(file: &Subject, verdict: &mut Verdict) {
    let (mut calls, mut records) = (Vec::new(), Vec::<&Record>::new());
    let cell_bytes = habit(file.path).cell_bytes;
    for &record in &file.records {
        let Action::Shared { descriptor, op, .. } = record.action else { continue };
        let Record { client, start, ref outcome, .. } = *record;
        let answer = Answer { cells: outcome.cells.clone(), bytes: outcome.number };
        let (end, answer) = (record.acknowledged(), record.is_ok().then_some(answer));
        // The audit opens the file for itself, when no writer is left to be passed over.
        if client == OUTSIDER {
            let (op, answer) = (Op::Open { writes: true }, Some(Answer::default()));
            calls.push(Call { client, descriptor, op, start, end: start, answer });
        }
        calls.push(Call { client, descriptor, op, start, end, answer });
        records.resize(calls.len(), record);
    }
    match shoal_shared_file::judge(&calls, cell_bytes, &file.history.silences()) {
        Ok(tally) => {
            verdict.count(READS_OF_UNSYNCED, tally.reads_of_unsynced);
            verdict.count(UNCONFIRMED, tally.unconfirmed);
        }
        Err(breach) => {
            let evidence = breach.calls.iter().map(|index| records[*index]);
            verdict.contradicted(Promise::SharedFile, breach.why, evidence);
        }
    }
}
