//! One worker's share of the analysis.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp, Zipf};
use serde::{Deserialize, Serialize};
use shoal_proto::HashMap;
use tokio::task::{JoinHandle, JoinSet, spawn_local, yield_now};
use tokio::time::{sleep_until, timeout_at};

use super::Analysis;
use crate::batch::Verb;
use crate::crew::Cast;
use crate::door::Door;
use crate::generator::Usage;
use crate::tally::{Tally, Times};

const ZIPF_EXPONENT: f64 = 0.9;
const MIX: [(Verb, u32); 3] = [(Verb::Stat, 50), (Verb::Read, 40), (Verb::Miss, 10)];
/// Past this many for each of its clients, a worker's operations wait to start. Their time runs on.
const MOST_IN_FLIGHT: usize = 256;
/// A worker that is behind starts this many operations before it looks at its sockets again. So the
/// backlog is a number, and not tasks that stand in the way of replies, heartbeats and orders.
const STARTS_A_TURN: usize = 32;
/// How long the backlog has to end after the stop.
const GRACE: Duration = Duration::from_secs(10);

/// The operations that fell due in some stretch of time.
#[derive(Default, Serialize, Deserialize)]
pub struct Lap {
    pub tally: Tally,
    /// From when an operation was due to its start.
    pub started: Times,
    pub unfinished: u64,
}

impl Lap {
    pub fn errors(&self) -> u64 {
        self.tally.errors()
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.started.merge(other.started);
        Self {
            tally: self.tally.merge(other.tally),
            unfinished: self.unfinished + other.unfinished,
            ..self
        }
    }

    /// Leaving such an operation out would flatter the latency.
    fn give_up(&mut self, waited: Duration) {
        self.unfinished += 1;
        self.tally.ended.record(waited);
    }
}

pub struct Running {
    schedule: Rc<RefCell<Schedule>>,
    pacer: JoinHandle<()>,
    used_at_lap: Usage,
}

/// When operations fall due, and what has become of them.
struct Schedule {
    gaps: Exp<f64>,
    random: SmallRng,
    /// When the first operation that has not started is due.
    next_due: Instant,
    /// When each operation that is under way was due, by its number.
    in_flight: HashMap<u64, Instant>,
    /// Each with its beginning.
    laps: Vec<(Instant, Lap)>,
    stops: Option<Instant>,
}

impl Schedule {
    fn next_due(&self) -> Option<Instant> {
        Some(self.next_due).filter(|&due| self.stops.is_none_or(|stops| due <= stops))
    }

    /// Returns when the operation was due, or `None` if that is after the stop.
    fn start_next(&mut self, now: Instant) -> Option<Instant> {
        let due = self.next_due()?;
        self.next_due += Duration::from_secs_f64(self.random.sample(self.gaps));
        self.lap_at(due).started.record(now - due);
        Some(due)
    }

    fn lap_at(&mut self, due: Instant) -> &mut Lap {
        let lap = self.laps.iter().rposition(|(begins, _)| *begins <= due).unwrap_or(0);
        &mut self.laps[lap].1
    }

    fn give_up(&mut self, now: Instant) {
        for due in std::mem::take(&mut self.in_flight).into_values() {
            self.lap_at(due).give_up(now - due);
        }
        while let Some(due) = self.start_next(now) {
            self.lap_at(due).give_up(now - due);
        }
    }
}

impl Analysis {
    pub fn start(self, cast: &Cast) -> Running {
        let share = cast.doors.len() as f64 / f64::from(self.options.clients);
        let now = Instant::now();
        let schedule = Rc::new(RefCell::new(Schedule {
            gaps: Exp::new(f64::from(self.options.rate) * share).expect("it is not negative"),
            random: SmallRng::seed_from_u64(crate::fresh_seed()),
            next_due: now,
            in_flight: HashMap::default(),
            laps: vec![(now, Lap::default())],
            stops: None,
        }));
        let pacer =
            spawn_local(self.pace(cast.doors.values().cloned().collect(), schedule.clone()));
        Running { schedule, pacer, used_at_lap: Usage::now() }
    }

    async fn pace(self, doors: Vec<Rc<Door>>, schedule: Rc<RefCell<Schedule>>) {
        let fame = Zipf::new(self.tree.count as f64, ZIPF_EXPONENT).expect("there are files");
        let mut random = SmallRng::seed_from_u64(crate::fresh_seed());
        let (mut tasks, mut starts_in_turn) = (JoinSet::new(), 0);
        for number in 0.. {
            let Some(due) = schedule.borrow().next_due() else { break };
            if due > Instant::now() {
                sleep_until(due.into()).await;
                starts_in_turn = 0;
            } else if starts_in_turn == STARTS_A_TURN {
                yield_now().await;
                starts_in_turn = 0;
            }
            starts_in_turn += 1;
            while tasks.try_join_next().is_some() {}
            if tasks.len() >= MOST_IN_FLIGHT * doors.len() {
                tasks.join_next().await;
            }
            let Some(due) = schedule.borrow_mut().start_next(Instant::now()) else { break };
            schedule.borrow_mut().in_flight.insert(number, due);
            let (verb, _) = MIX.choose_weighted(&mut random, |one| one.1).expect("it has weights");
            let (op, expected) = self.tree.op(*verb, random.sample(fame) as u64 - 1);
            let door = doors.choose(&mut random).expect("a worker has clients").clone();
            let schedule = schedule.clone();
            tasks.spawn_local(async move {
                let seen = door.perform(&op).await;
                let mut schedule = schedule.borrow_mut();
                schedule.in_flight.remove(&number);
                schedule.lap_at(due).tally.count(None, due, &seen, expected);
            });
        }
        tasks.join_all().await;
    }
}

impl Running {
    pub fn lap(&mut self, begins: Instant) {
        self.end_lap(begins);
        self.schedule.borrow_mut().laps.push((begins, Lap::default()));
    }

    /// Waits a while for all that was due by `stops`, and gives up the rest.
    pub async fn stop(mut self, stops: Instant) -> Vec<Lap> {
        self.end_lap(stops);
        self.schedule.borrow_mut().stops = Some(stops);
        match timeout_at((stops + GRACE).into(), &mut self.pacer).await {
            Ok(ended) => ended.expect("the pacer does not panic"),
            Err(_) => {
                self.pacer.abort();
                let _its_tasks_are_aborted_too = self.pacer.await;
            }
        }
        let mut schedule = self.schedule.borrow_mut();
        schedule.give_up(Instant::now());
        schedule.laps.drain(..).map(|(_, lap)| lap).collect()
    }

    fn end_lap(&mut self, ends: Instant) {
        let mut schedule = self.schedule.borrow_mut();
        let (begins, Lap { tally, .. }) = schedule.laps.last_mut().expect("it begins with one");
        tally.span = ends - *begins;
        tally.generator = std::mem::replace(&mut self.used_at_lap, Usage::now()).load_since();
    }
}
