//! Clients that fight over a few names in a few directories.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use futures_util::future::{OptionFuture, join_all};
use shoal_client::{Client, OpenFlags};
use shoal_proto::meta::RenameMode;
use shoal_proto::{Caller, Entry, Errno, FileId, Kind, Name};
use shoal_session::Session;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::history::{History, Making, Moment, Op, Place};
use crate::perform::{InHand, Performer};
use crate::world::{Host, Millis};

pub const SMALL_BLOCK_BYTES: usize = 1000;
/// Two of these are erasure-coded. They cost time, so few runs have them.
const LARGE_BLOCK_BYTES: usize = 140_000;
const KINDS_OF_OP: usize = 20;
const HOARDED_AT_ONCE: usize = 20;

/// What all clients share. They tell each other of inodes out of band, as programs pass on paths.
#[derive(Clone)]
pub struct Workload {
    pub history: Rc<RefCell<History>>,
    /// The start and the end of the run's one long fault, if it has had it.
    pub long_outage: Rc<Cell<Option<(Millis, Millis)>>>,
    /// When the last disk that has been full has room again.
    pub full_until: Rc<Cell<Option<Millis>>>,
    known: Rc<RefCell<Known>>,
    pace: Rc<Cell<Pace>>,
    stopwatch: Rc<dyn Fn() -> Moment>,
    /// Kinds of call, each as many times as it should be likely. Every run has its own mix.
    mix: Rc<[usize]>,
    pub lends_ids: bool,
    names: u8,
    block_bytes: usize,
    longest_pause: Millis,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pace {
    Busy,
    /// A long fault is being waited out, and a few calls are enough.
    Lull,
    Stopped,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Habit {
    Work,
    /// Asks the same thing again and again. The cache answers, also while the others are stalled.
    Watch,
}

/// The inodes that were last seen, the latest first. Some no longer exist.
#[derive(Default)]
struct Known {
    directories: VecDeque<FileId>,
    files: VecDeque<FileId>,
}

impl Known {
    fn note(&mut self, Entry { file, kind }: Entry) {
        let recent = if kind == Kind::Directory { &mut self.directories } else { &mut self.files };
        if file != FileId::ROOT && !recent.contains(&file) {
            recent.push_front(file);
            recent.truncate(3);
        }
    }
}

impl Workload {
    pub fn new(rng: &mut Rng, stopwatch: impl Fn() -> Millis + 'static, lends_ids: bool) -> Self {
        let (mut mix, readings) = (vec![0, 1], Cell::new(0));
        (0..KINDS_OF_OP).for_each(|kind| mix.extend([kind].repeat([0, 1, 1, 4][rng.usize(..4)])));
        Self {
            lends_ids,
            history: Rc::default(),
            long_outage: Rc::default(),
            full_until: Rc::default(),
            known: Rc::default(),
            pace: Rc::new(Pace::Busy.into()),
            stopwatch: Rc::new(move || (stopwatch(), readings.replace(readings.get() + 1))),
            mix: mix.into(),
            block_bytes: if rng.u8(..8) == 0 { LARGE_BLOCK_BYTES } else { SMALL_BLOCK_BYTES },
            names: rng.u8(2..=5),
            longest_pause: rng.u64(40..300),
        }
    }

    pub fn set_lull(&self, is_lull: bool) {
        self.pace.set(if is_lull { Pace::Lull } else { Pace::Busy });
    }

    pub fn is_busy(&self) -> bool {
        self.pace.get() == Pace::Busy
    }

    pub fn stop(&self) {
        self.pace.set(Pace::Stopped);
    }

    /// Three programs on one client, and perhaps a fourth that hoards locks.
    pub async fn run(self, host: Host, client: Client, mut rng: Rng, hoards: bool) {
        let data = Mutex::new(());
        let mut program = |habit| self.program(host, &client, &data, habit, rng.fork());
        let hoarder = OptionFuture::from(hoards.then(|| self.hoard(&client)));
        tokio::join!(biased; program(Habit::Work), program(Habit::Work), program(Habit::Watch), hoarder);
        // A mount stays up when its programs end, and still answers recalls.
        std::future::pending().await
    }

    /// Looks for ever new names that nobody makes, and so is granted a lock on the absence of each.
    async fn hoard(&self, client: &Client) {
        for round in (0..).take_while(|_| self.pace.get() != Pace::Stopped) {
            let look = async |number| {
                let name = Name::new(format!("absent {round} {number}")).expect("it is a name");
                assert!(client.lookup(&Caller::root(), FileId::ROOT, &name).await.is_err());
            };
            join_all((0..HOARDED_AT_ONCE).map(look)).await;
            sleep(Duration::from_millis(if self.pace.get() == Pace::Busy { 100 } else { 2000 }))
                .await;
        }
    }

    async fn program(
        &self,
        host: Host,
        client: &Client,
        data: &Mutex<()>,
        habit: Habit,
        mut rng: Rng,
    ) {
        let mut last_query = None;
        loop {
            let pause = match self.pace.get() {
                Pace::Busy if habit == Habit::Watch => rng.u64(10..100),
                Pace::Busy if rng.bool() => 0,
                Pace::Busy => rng.u64(..self.longest_pause),
                Pace::Lull => rng.u64(..2000),
                Pace::Stopped => return,
            };
            sleep(Duration::from_millis(pause)).await;
            if self.pace.get() == Pace::Stopped {
                return;
            }
            let op = match (habit, last_query.take()) {
                (Habit::Watch, Some(query)) if rng.u8(..30) > 0 => query,
                (Habit::Watch, _) => self.draw_cached(&mut rng),
                (Habit::Work, Some(query)) if rng.u8(..4) == 0 => query,
                (Habit::Work, _) => self.draw(&mut rng),
            };
            last_query = op.is_query().then(|| op.clone());
            // A client sees its own unflushed writes before others do, which is not linearizable
            // and is not promised to be.
            let _alone = if op.touches_data() { Some(data.lock().await) } else { None };
            let mut performer = self.performer(client);
            let first = self.call(host, &mut performer, op, None).await;
            let (op, began_with) = match &performer.in_hand {
                None => continue,
                Some(InHand::Attr(attr)) => (Op::Stat(attr.file), Some(first)),
                Some(InHand::Reader(file)) => (Op::Read(file.id()), Some(first)),
                Some(InHand::Writer(file)) => (write(&mut rng, file.id(), Some(0)), None),
            };
            self.call(host, &mut performer, op, began_with).await;
        }
    }

    pub fn performer<'a>(&'a self, client: &'a Client) -> Performer<'a> {
        Performer {
            client,
            block_bytes: self.block_bytes,
            reading: OpenFlags::READ,
            stopwatch: &*self.stopwatch,
            lends_ids: self.lends_ids,
            in_hand: None,
            met: Vec::new(),
        }
    }

    /// Makes a call, records it, and returns its number.
    pub async fn call(
        &self,
        host: Host,
        performer: &mut Performer<'_>,
        mut op: Op,
        began_with: Option<usize>,
    ) -> usize {
        if let Op::Write { fill, .. } = &mut op {
            *fill = self.history.borrow().calls.len() as u32 + 1;
        }
        let id = self.history.borrow_mut().begin(self.now(), host, op.clone());
        began_with.into_iter().for_each(|earlier| self.history.borrow_mut().backdate(earlier));
        let session = performer.client.session();
        let outcome = performer.perform(&op).await;
        performer.met.iter().for_each(|entry| self.known.borrow_mut().note(*entry));
        let began = self.history.borrow().calls[id].began;
        let is_excused = outcome.as_ref().is_err_and(|errno| self.excuses(*errno, &session, began));
        // A leader hears that there is room again with the next echo, or once it misses one.
        let was_full = self.full_until.get().is_some_and(|until| began < until + 5000);
        let needs_room = matches!(op, Op::Create { .. } | Op::Link { .. } | Op::Write { .. });
        self.history.borrow_mut().calls[id].met_full_disks =
            was_full && needs_room && outcome == Err(Errno::NoSpace);
        let outcome = (!is_excused).then_some(outcome);
        self.history.borrow_mut().end(self.now(), id, outcome);
        id
    }

    /// Whether a call may fail so, which leaves its outcome open. That is allowed only to a client that
    /// has been evicted, or that has sat through an outage longer than any failover. And only the
    /// run's one long fault is cause for an eviction.
    pub fn excuses(&self, errno: Errno, session: &Session, began: Millis) -> bool {
        let Some((from, until)) = self.long_outage.get() else { return false };
        let has_sat_it_out = until.min(self.now()) >= from.max(began) + crate::STALL_LIMIT;
        matches!(errno, Errno::Io | Errno::TimedOut) && (session.is_ended() || has_sat_it_out)
    }

    pub fn now(&self) -> Millis {
        (self.stopwatch)().0
    }

    fn draw_cached(&self, rng: &mut Rng) -> Op {
        match rng.choice(&self.known.borrow().files) {
            Some(&file) if rng.u8(..3) == 0 => Op::Stat(file),
            _ => Op::Lookup { at: self.draw_place(rng), users: 1 },
        }
    }

    fn draw_place(&self, rng: &mut Rng) -> Place {
        let directories = &self.known.borrow().directories;
        let dir = directories.get(rng.usize(..=directories.len())).copied().unwrap_or(FileId::ROOT);
        (dir, char::from(b'a' + rng.u8(..self.names)))
    }

    fn draw(&self, rng: &mut Rng) -> Op {
        let (at, other) = (self.draw_place(rng), self.draw_place(rng));
        let (known, dir) = (self.known.borrow(), at.0);
        let Some(&file) = rng.choice(&known.files) else {
            return Op::Create {
                at,
                what: if rng.bool() { Making::File } else { Making::Directory },
            };
        };
        let any = if rng.bool() { file } else { dir };
        match self.mix[rng.usize(..self.mix.len())] {
            0 => Op::Create { at, what: Making::File },
            1 => Op::Create { at, what: Making::Directory },
            kind @ (2 | 3) => Op::Remove { at, is_directory: kind == 3 },
            4 => Op::Link { file, at },
            5 => Op::Rename { from: at, to: other, mode: RenameMode::Replace },
            6 => {
                let mode = if rng.bool() { RenameMode::NoReplace } else { RenameMode::Exchange };
                Op::Rename { from: at, to: other, mode }
            }
            7 => Op::Chmod { file: any, mode: 0o700 | rng.u16(..0o100) | u16::from(rng.bool()) },
            8 => Op::Split(dir),
            9 => {
                let at = (rng.u8(..4) > 0).then(|| rng.usize(..6));
                write(rng, file, at)
            }
            10 if rng.u8(..4) == 0 => Op::Truncate { file, blocks: rng.usize(..6) },
            10 | 11 => Op::Read(file),
            12 => Op::Lookup { at, users: if rng.bool() { 1 } else { 20 } },
            13 => Op::Stat(any),
            14 => Op::Parent(dir),
            15 => Op::Create { at, what: Making::OpenFile },
            16 => Op::StatAt(at),
            17 => Op::OpenAt(at),
            18 => Op::Flock { file, hold: rng.u64(..500) },
            _ => Op::List(dir),
        }
    }
}

fn write(rng: &mut Rng, file: FileId, at: Option<usize>) -> Op {
    let hold = if rng.u8(..4) == 0 { rng.u64(..1500) } else { 0 };
    Op::Write { file, at, blocks: rng.usize(1..4), fill: 0, hold }
}
