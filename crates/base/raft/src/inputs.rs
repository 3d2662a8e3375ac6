//! The inputs that wait for a group, and whose turn is next.
//!
//! It is that of the job which has lately had least of the group's thread: *least attained service*.
//! Jobs that keep it busy so get equal shares of its time, however much their inputs differ in cost,
//! and a surge or a lone request goes ahead of them all.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_proto::flow::{Flow, JobId};
use shoal_proto::{HashMap, Time};

/// What a job has had counts half after this long. It is about the longest that a newcomer can keep
/// a busy job waiting, and enough for a checkpoint's creates.
const HALF_LIFE: Duration = Duration::from_secs(2);
/// What every input is charged besides its time, so that queues take turns by a clock that stands.
const LEAST_COST: Duration = Duration::from_micros(1);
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

/// A job's reads are counted apart from its writes. The queues of one account take turns.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Account {
    Reads(JobId),
    Writes(JobId),
}

impl Queue {
    fn account(self) -> Option<Account> {
        match self {
            Self::Control => None,
            Self::Read(flow) => Some(Account::Reads(flow.job)),
            Self::Write(flow) => Some(Account::Writes(flow.job)),
        }
    }
}

pub struct Inputs<Input> {
    /// None is empty.
    queues: HashMap<Queue, VecDeque<Input>>,
    /// The keys of `queues`, in the order of what their accounts had had when they lined up.
    rota: VecDeque<(Queue, Option<Duration>)>,
    served: HashMap<Account, Duration>,
    halved: Time,
}

impl<Input> Inputs<Input> {
    pub fn new() -> Self {
        let (queues, rota, served, halved) = Default::default();
        Self { queues, rota, served, halved }
    }

    /// Forgets some of what each job has had.
    pub fn pass_time(&mut self, now: Time) {
        let halvings = (now - self.halved).div_duration_f32(HALF_LIFE).min(64.0) as i32;
        if halvings > 0 {
            self.halved = now;
            let lined_up = self.rota.iter_mut().flat_map(|(_, served)| served);
            self.served
                .values_mut()
                .chain(lined_up)
                .for_each(|it| *it = it.div_f64(2f64.powi(halvings)));
            self.served.retain(|_, served| *served >= LEAST_COST);
        }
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
        let (queue, _) = self.rota.remove(self.next(log_has_room)?)?;
        let inputs = self.queues.get_mut(&queue)?;
        let input = inputs.pop_front()?;
        let is_empty = inputs.is_empty();
        self.charge(queue, LEAST_COST);
        if is_empty {
            self.queues.remove(&queue);
        } else {
            self.line_up(queue);
        }
        Some((queue, input))
    }

    /// Notes the time that one of this queue's inputs took.
    pub fn charge(&mut self, queue: Queue, cost: Duration) {
        if let Some(account) = queue.account() {
            *self.served.entry(account).or_default() += cost;
        }
    }

    fn next(&self, log_has_room: bool) -> Option<usize> {
        self.rota.iter().position(|(queue, _)| log_has_room || !matches!(queue, Queue::Write(_)))
    }

    /// The caller leaves something in it.
    fn open(&mut self, queue: Queue) -> &mut VecDeque<Input> {
        if !self.queues.contains_key(&queue) {
            self.line_up(queue);
        }
        self.queues.entry(queue).or_default()
    }

    /// `Control` has no account, and `None` sorts first.
    fn line_up(&mut self, queue: Queue) {
        let served = queue.account().map(|it| self.served.get(&it).copied().unwrap_or_default());
        let place = self.rota.partition_point(|(_, other)| *other <= served);
        self.rota.insert(place, (queue, served));
    }
}

#[cfg(test)]
mod tests {
    use shoal_proto::flow::Class;

    use super::Queue::Control;
    use super::*;

    const READ: Queue = Queue::Read(Flow { class: Class::Batch, job: JobId(1) });
    const LONE: Queue = Queue::Write(Flow { class: Class::Interactive, job: JobId(1) });
    const FLOOD: Queue = Queue::Write(Flow { class: Class::Batch, job: JobId(1) });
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

    #[test]
    fn a_surge_goes_ahead_of_a_busy_job_until_it_has_had_as_much_as_that_has_lately() {
        for (half_lives, ahead) in [(0, 100), (2, 25), (64, 0)] {
            let mut inputs = queued(&[FLOOD; 300]);
            (0..100).for_each(|_| _ = inputs.pop(true));
            inputs.pass_time(Time(HALF_LIFE * half_lives));
            (0..200).for_each(|_| _ = inputs.push(OTHER_JOB, OTHER_JOB));
            let order = drain(&mut inputs, true);
            assert_eq!(order[..ahead], vec![OTHER_JOB; ahead]);
            assert_eq!(order[ahead..ahead + 100], [FLOOD, OTHER_JOB].repeat(50));
        }
    }

    #[test]
    fn jobs_share_the_time_and_not_the_turns() {
        let mut inputs = queued(&[FLOOD, OTHER_JOB].repeat(1000));
        let mut cheap = 0;
        for _ in 0..1100 {
            match inputs.pop(true).unwrap() {
                (FLOOD, _) => inputs.charge(FLOOD, 9 * LEAST_COST),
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
