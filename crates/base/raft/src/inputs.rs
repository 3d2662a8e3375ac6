//! The inputs that wait for a group, in the order that their jobs' [`Shares`] give them.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use shoal_proto::flow::Flow;
use shoal_proto::{HashMap, Time};

use crate::shares::Shares;

/// What every input is charged besides its turn, for being decoded, applied and answered.
const OVERHEAD: Duration = Duration::from_micros(10);
/// How many inputs may wait in a queue that has no rival. With rivals it has its share of this, so
/// a flood is refused and the others are not.
const MOST_QUEUED: usize = 1 << 17;
/// How many of each queue are taken ahead of a turn.
const BATCH: usize = 1024;

/// Which of a group's queues an input waits in. None waits behind a flood in another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Queue {
    /// Goes first, and is taken even while the log is behind. For inputs that others wait on.
    Control,
    /// Adds nothing to the log, so need not wait for it.
    Read(Flow),
    Write(Flow),
}

pub struct Inputs<Input> {
    /// None is empty.
    queues: HashMap<Queue, VecDeque<Input>>,
    /// The keys of `queues`, in the order of the virtual times at which they are due.
    rota: VecDeque<(Queue, Option<Duration>)>,
    shares: Shares,
}

impl<Input> Inputs<Input> {
    pub fn new() -> Self {
        let (queues, rota, shares) = Default::default();
        Self { queues, rota, shares }
    }

    /// Says whether it is the first in its queue, or gives it back if that is full.
    pub fn push(&mut self, queue: Queue, input: Input) -> Result<bool, Input> {
        let rivals = if queue == Queue::Control { 1 } else { self.rota.len().max(1) };
        let inputs = self.open(queue);
        if inputs.len() > MOST_QUEUED / rivals {
            return Err(input);
        }
        inputs.push_back(input);
        Ok(inputs.len() == 1)
    }

    /// Takes a turn's worth of each queue from `waiting`.
    pub fn refill(&mut self, waiting: &mut Self) {
        waiting.rota.retain(|(queue, _)| {
            let (batch, rest) = (self.open(*queue), waiting.queues.get_mut(queue));
            let rest = rest.expect("the rota names only queues that are there");
            batch.extend(rest.drain(..rest.len().min(BATCH - batch.len())));
            !rest.is_empty() || waiting.queues.remove(queue).is_none()
        });
    }

    /// Whether [`Self::pop`] would give one.
    pub fn has_next(&self, log_has_room: bool) -> bool {
        self.next(log_has_room).is_some()
    }

    pub fn pop(&mut self, log_has_room: bool) -> Option<(Queue, Input)> {
        let (queue, start) = self.rota.remove(self.next(log_has_room)?)?;
        let inputs = self.queues.get_mut(&queue)?;
        let input = inputs.pop_front()?;
        let is_empty = inputs.is_empty();
        self.shares.serve(start);
        self.charge(queue, OVERHEAD);
        if is_empty {
            self.queues.remove(&queue);
        } else {
            self.line_up(queue);
        }
        Some((queue, input))
    }

    /// Notes the time that one of this queue's inputs took.
    pub fn charge(&mut self, queue: Queue, time: Duration) {
        self.shares.charge(queue, time);
    }

    /// Ends a turn, after which these entries of the leader's are still to be applied.
    pub fn end_turn(&mut self, now: Time, unapplied: Range<u64>) {
        self.shares.end_turn(now, unapplied);
    }

    fn next(&self, log_has_room: bool) -> Option<usize> {
        self.rota.iter().position(|&(queue, _)| {
            !matches!(queue, Queue::Write(_)) || log_has_room && !self.shares.is_window_full(queue)
        })
    }

    /// The caller leaves something in it.
    fn open(&mut self, queue: Queue) -> &mut VecDeque<Input> {
        if !self.queues.contains_key(&queue) {
            self.line_up(queue);
        }
        self.queues.entry(queue).or_default()
    }

    fn line_up(&mut self, queue: Queue) {
        let start = self.shares.start(queue);
        let place = self.rota.partition_point(|(_, other)| *other <= start);
        self.rota.insert(place, (queue, start));
    }
}

#[cfg(test)]
mod tests {
    use shoal_proto::flow::{Class, JobId};

    use super::Queue::Control;
    use super::*;

    const READ: Queue = Queue::Read(Flow { class: Class::Batch, job: JobId(1) });
    const LONE: Queue = Queue::Write(Flow { class: Class::Interactive, job: JobId(1) });
    const FLOOD: Queue = Queue::Write(Flow { class: Class::Batch, job: JobId(1) });
    const COMMIT: Queue = Queue::Write(Flow { class: Class::Bulk, job: JobId(1) });
    const OTHER_JOB: Queue = Queue::Write(Flow { class: Class::Batch, job: JobId(2) });

    fn queued(arrivals: &[Queue]) -> Inputs<Queue> {
        let mut inputs = Inputs::new();
        arrivals.iter().for_each(|&queue| _ = inputs.push(queue, queue));
        inputs
    }

    fn drain(inputs: &mut Inputs<Queue>, log_has_room: bool) -> Vec<Queue> {
        std::iter::from_fn(|| inputs.pop(log_has_room)).map(|(_, input)| input).collect()
    }

    #[test]
    fn another_class_or_job_passes_a_flood_that_came_before_it() {
        for late in [LONE, OTHER_JOB] {
            let (mut waiting, mut batch) = (queued(&[FLOOD; 3 * BATCH]), Inputs::new());
            batch.refill(&mut waiting);
            assert_eq!(waiting.push(late, late), Ok(true));
            batch.refill(&mut waiting);
            assert_eq!(drain(&mut batch, true)[..2], [FLOOD, late]);
        }
    }

    #[test]
    fn all_but_control_take_turns() {
        let mut inputs = queued(&[FLOOD, FLOOD, LONE, LONE, LONE, READ, Control, Control]);
        assert_eq!(
            drain(&mut inputs, true),
            [Control, Control, FLOOD, LONE, READ, FLOOD, LONE, LONE]
        );
    }

    /// Serves `queue` alone for some seconds, with a log that takes 10 ms for whatever it is given.
    /// Returns the time then, and how many inputs the first and the last turn took.
    fn keep_busy(inputs: &mut Inputs<Queue>, queue: Queue, seconds: u64) -> (Time, usize, usize) {
        let (mut now, mut taken) = (Time::default(), Vec::new());
        for entry in 0..100 * seconds {
            while inputs.queues.get(&queue).is_none_or(|waiting| waiting.len() < 10_000) {
                inputs.push(queue, queue).unwrap();
            }
            taken.push(drain(inputs, true).len());
            inputs.end_turn(now, entry..entry + 1);
            now = now + Duration::from_millis(10);
            inputs.end_turn(now, entry + 1..entry + 1);
        }
        (now, taken[0], taken[taken.len() - 1])
    }

    #[test]
    fn a_burst_goes_into_the_log_at_once_and_a_lasting_flood_a_little_at_a_time() {
        let (_, first, last) = keep_busy(&mut Inputs::new(), FLOOD, 5);
        assert!(first >= 4000 && (100..400).contains(&last), "{first}, then {last}");
    }

    #[test]
    fn a_full_window_stops_neither_other_jobs_nor_commits_and_ends_with_the_lead() {
        let mut inputs = queued(&[FLOOD; 10_000]);
        drain(&mut inputs, true);
        inputs.end_turn(Time::default(), 0..1);
        let others = [OTHER_JOB, READ, COMMIT];
        others.into_iter().for_each(|queue| _ = inputs.push(queue, queue));
        assert_eq!(drain(&mut inputs, true), others);
        inputs.end_turn(Time::default(), 0..0);
        assert_eq!(drain(&mut inputs, true)[0], FLOOD);
    }

    #[test]
    fn a_surge_gets_most_turns_beside_a_busy_job_until_that_is_forgotten() {
        for (pause, share) in [(0, 900..=1000), (60, 495..=505)] {
            let mut inputs = Inputs::new();
            let (now, ..) = keep_busy(&mut inputs, FLOOD, 5);
            inputs.pop(true);
            inputs.end_turn(now + Duration::from_secs(pause), 0..0);
            (0..1000).for_each(|_| _ = inputs.push(OTHER_JOB, OTHER_JOB));
            let order = drain(&mut inputs, true);
            let turns = order[..1000].iter().filter(|queue| **queue == OTHER_JOB).count();
            assert!(share.contains(&turns), "{turns} after {pause} s");
        }
    }

    #[test]
    fn a_steady_reader_does_not_wait_for_a_surge_to_have_had_as_much() {
        let mut inputs = queued(&[READ; 20_000]);
        drain(&mut inputs, true);
        (0..4000).for_each(|_| _ = inputs.push(OTHER_JOB, OTHER_JOB));
        (0..100).for_each(|_| _ = inputs.push(READ, READ));
        let last_read = drain(&mut inputs, true).iter().rposition(|queue| *queue == READ);
        assert!(last_read < Some(400), "{last_read:?}");
    }

    #[test]
    fn jobs_share_the_time_and_not_the_turns() {
        let mut inputs = queued(&[FLOOD, OTHER_JOB].repeat(1000));
        let mut cheap = 0;
        for _ in 0..1100 {
            match inputs.pop(true).unwrap() {
                (FLOOD, _) => inputs.charge(FLOOD, 9 * OVERHEAD),
                _ => cheap += 1,
            }
        }
        assert!((995..=1000).contains(&cheap), "{cheap}");
    }

    #[test]
    fn what_adds_to_the_log_waits_while_that_is_behind() {
        let mut inputs = queued(&[FLOOD, LONE, READ, Control]);
        assert_eq!(drain(&mut inputs, false), [Control, READ]);
        assert!(inputs.has_next(true) && !inputs.has_next(false));
    }

    #[test]
    fn only_the_job_that_floods_is_refused() {
        let mut inputs = queued(&vec![FLOOD; 2 * MOST_QUEUED]);
        assert_eq!(inputs.push(FLOOD, FLOOD), Err(FLOOD));
        assert!((0..MOST_QUEUED / 2).all(|_| inputs.push(OTHER_JOB, OTHER_JOB).is_ok()));
    }
}
