//! The inputs that wait for a group, and whose turn is next: fair queueing by flow.

use std::collections::VecDeque;

use shoal_proto::HashMap;
use shoal_proto::flow::Flow;

/// How many inputs may wait in a queue that has no rival. With rivals it has its share of this, so
/// a flood is refused and the others are not.
const MOST_QUEUED: usize = 1 << 17;
/// How many of each queue are taken ahead of a turn.
const BATCH: usize = 1024;

/// Which of a group's queues an input waits in. All but `Control` take turns, so that none of them
/// waits behind a flood in another.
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
    /// The keys of `queues`, in the order of their turns.
    rota: VecDeque<Queue>,
}

impl<Input> Inputs<Input> {
    pub fn new() -> Self {
        Self { queues: HashMap::default(), rota: VecDeque::new() }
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
        waiting.rota.retain(|queue| {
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
        let queue = self.rota.remove(self.next(log_has_room)?)?;
        let inputs = self.queues.get_mut(&queue)?;
        let input = inputs.pop_front()?;
        if inputs.is_empty() {
            self.queues.remove(&queue);
        } else {
            join(&mut self.rota, queue);
        }
        Some((queue, input))
    }

    fn next(&self, log_has_room: bool) -> Option<usize> {
        self.rota.iter().position(|queue| log_has_room || !matches!(queue, Queue::Write(_)))
    }

    /// The caller leaves something in it.
    fn open(&mut self, queue: Queue) -> &mut VecDeque<Input> {
        self.queues.entry(queue).or_insert_with(|| {
            join(&mut self.rota, queue);
            VecDeque::new()
        })
    }
}

fn join(rota: &mut VecDeque<Queue>, queue: Queue) {
    if queue == Queue::Control { rota.push_front(queue) } else { rota.push_back(queue) }
}

#[cfg(test)]
mod tests {
    use shoal_proto::flow::{Class, JobId};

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
