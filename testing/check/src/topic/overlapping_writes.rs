//! All clients write, append, punch, truncate and read the same bytes of a file that they keep open.
//! The calls and their judge are the simulator's too.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::mem::{replace, take};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::thread::{self, sleep};
use std::time::Duration;

use fastrand::Rng;
use nix::errno::Errno;
use nix::fcntl::{FallocateFlags, FcntlArg, OFlag, fallocate, fcntl};
use rand::RngExt;
use shoal_bench::door::Door;
use shoal_shared_file::cells::{TORN, fill, identify};
use shoal_shared_file::{Answer, Call, Habit, LibraryDescriptor, Op};

use super::{Subject, Topic};
use crate::action::{Action, Outcome};
use crate::actor::{Actor, OUTSIDER, Player};
use crate::cells::IS_OLD_KERNEL;
use crate::history::Record;
use crate::syscall::errno;
use crate::verdict::{Promise, Verdict};

pub const READS_OF_UNSYNCED: &str = "reads of what another client had written and not synced";
const UNCONFIRMED: &str = "changes of a shared file that may have been dropped with their client";
const CACHED_CALLS: &str = "calls of readers that may use the page cache";
const TORN_BY_PAGES: &str = "reads of theirs that show a part of a write";
const BETWEEN_FILES: Duration = Duration::from_secs(4);
const PAGE_BYTES: u64 = 4096;
const READERS_LEAD: Duration = Duration::from_millis(300);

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
        }
    });
}

/// Each file is filled an era ahead, and its readers open it before its writers. So those on mounts
/// read from the kernel's pages.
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
        Some((Topic::CachedReaders, _)) => Habit::within_pages(file),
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
            got.is_paged =
                op == Op::Open { writes: false } && self.on_mount.is_some() && !*IS_OLD_KERNEL;
            Ok(())
        })
    }

    fn call_on(&mut self, root: &Path, op: Op) -> io::Result<Answer> {
        let (mut answer, unit) = (Answer::default(), self.cell_bytes);
        // An old kernel splits a call into pages, unless it bypasses the page cache.
        let flags = if *IS_OLD_KERNEL { OFlag::O_DIRECT } else { OFlag::empty() };
        let file = self.on_mount.as_ref().ok_or(Errno::EBADF);
        match op {
            Op::Open { writes } => {
                let mut options = File::options();
                options.read(true).write(writes).create(writes).custom_flags(flags.bits());
                self.on_mount = Some(options.open(root.join(self.path.trim_start_matches('/')))?);
            }
            Op::Close => nix::unistd::close(self.on_mount.take().ok_or(Errno::EBADF)?)?,
            Op::Write { first, len, stamp } => {
                file?.write_all_at(&fill(stamp, len, unit), first * unit)?;
            }
            Op::Append { len, stamp } => {
                fcntl(file?, FcntlArg::F_SETFL(flags | OFlag::O_APPEND))?;
                let written = file?.write_all(&fill(stamp, len, unit));
                fcntl(file?, FcntlArg::F_SETFL(flags))?;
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

/// Whether this opened a reader on a mount while no client surely had the file open for writing.
fn may_be_cached(open: &Record, file: &Subject) -> bool {
    let calls = |wanted: Op| {
        file.records.iter().filter_map(move |it| match it.action {
            Action::Shared { descriptor, op, .. } if op == wanted && it.is_ok() => {
                Some((descriptor, it))
            }
            _ => None,
        })
    };
    let has_writer = || {
        let mut earlier = calls(Op::Open { writes: true }).filter(|(_, it)| it.end < open.start);
        earlier.any(|(writer, _)| {
            calls(Op::Close).any(|(it, close)| it == writer && open.end < close.start)
        })
    };
    open.outcome.is_paged
        && (matches!(Topic::of(file.path), Some((Topic::CachedReaders, _))) || !has_writer())
}

/// The kernel puts a cached read together from pages, which may be of different ages. So the looks that
/// it comes to are parted where that shows: at a cell that is torn across two pages, which is in none of
/// them, and at the end of a page after which it found that the file had been cut.
fn looks_of_cached(call: Call, cell_bytes: u64) -> Vec<Call> {
    let (Op::Read { mut first, len }, Some(answer)) = (call.op, &call.answer) else {
        return vec![call];
    };
    let (end, mut cells, mut looks) = (first + len, Vec::new(), Vec::new());
    let mut look = |range: Range<u64>, cells| {
        let op = Op::Read { first: range.start, len: range.end - range.start };
        let answer = Some(Answer { cells, bytes: None });
        looks.extend((!range.is_empty()).then_some(Call { op, answer, ..call }));
    };
    for (cell, &stamp) in (first..).zip(&answer.cells) {
        if stamp == TORN && cell * cell_bytes % PAGE_BYTES + cell_bytes > PAGE_BYTES {
            look(replace(&mut first, cell + 1)..cell, take(&mut cells));
        } else {
            cells.push(stamp);
        }
    }
    let stop = first + cells.len() as u64;
    if (stop * cell_bytes).is_multiple_of(PAGE_BYTES) {
        look(replace(&mut first, stop)..stop, take(&mut cells));
    }
    look(first..end, cells);
    looks
}

pub fn judge(file: &Subject, verdict: &mut Verdict) {
    let (mut calls, mut records) = (Vec::new(), Vec::<&Record>::new());
    let (mut cached, cell_bytes) = (BTreeSet::new(), habit(file.path).cell_bytes);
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
        let call = Call { client, descriptor, op, start, end, answer };
        cached.extend(may_be_cached(record, file).then_some(descriptor));
        match cached.contains(&descriptor) {
            true => {
                verdict.count(CACHED_CALLS, 1);
                verdict.count(TORN_BY_PAGES, outcome.cells.contains(&TORN).into());
                calls.extend(looks_of_cached(call, cell_bytes));
            }
            false => calls.push(call),
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cached_read_is_parted_only_at_the_ends_of_pages() {
        let parted = |cell_bytes, first, len, cells: &[u64]| {
            let (op, answer) =
                (Op::Read { first, len }, Answer { cells: cells.into(), bytes: None });
            let call =
                Call { client: 0, descriptor: 0, op, start: 0, end: 1, answer: Some(answer) };
            Vec::from_iter(looks_of_cached(call, cell_bytes).into_iter().map(|look| {
                let Op::Read { first, len } = look.op else { unreachable!() };
                (first..first + len, look.answer.unwrap().cells)
            }))
        };
        // Cell 372 has bytes 4,092 to 4,102.
        assert_eq!(parted(11, 371, 4, &[8, TORN, 9]), [(371..372, vec![8]), (373..375, vec![9])]);
        assert_eq!(parted(11, 370, 4, &[8, TORN, 9]), [(370..374, vec![8, TORN, 9])]);
        assert_eq!(parted(512, 6, 4, &[8, TORN]), [(6..8, vec![8, TORN]), (8..10, vec![])]);
        assert_eq!(parted(512, 6, 4, &[8]), [(6..10, vec![8])]);
    }
}
