//! The inputs that wait for a group, and whose turn is next.

use std::collections::VecDeque;

/// How many inputs of each priority may wait.
const MOST_QUEUED: usize = 1 << 16;
/// How many of each are taken ahead of a turn.
const BATCH: usize = 1024;

/// Which of a group's queues an input waits in. All but `Urgent` take turns, so that none of them
/// waits behind a flood of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Goes first, and is taken even while the log is behind. For inputs that others wait on.
    Urgent,
    /// Adds nothing to the log, so need not wait for it.
    Read,
    /// Its sender has no other under way, and so would queue anew for each of its inputs.
    Lone,
    Normal,
}

impl Priority {
    const ALL: [Self; 4] = [Self::Urgent, Self::Read, Self::Lone, Self::Normal];

    fn may_go(self, log_has_room: bool) -> bool {
        log_has_room || matches!(self, Self::Urgent | Self::Read)
    }
}

/// A queue for each [`Priority`].
pub struct Inputs<Input> {
    queues: [VecDeque<Input>; Priority::ALL.len()],
    /// Those that take turns, with the latest to have had one last.
    rota: [Priority; 3],
}

impl<Input> Inputs<Input> {
    pub fn new() -> Self {
        let rota = [Priority::Read, Priority::Lone, Priority::Normal];
        Self { queues: Default::default(), rota }
    }

    /// Says whether it is the first in its queue, or gives it back if that is full.
    pub fn push(&mut self, priority: Priority, input: Input) -> Result<bool, Input> {
        let queue = &mut self.queues[priority as usize];
        if queue.len() >= MOST_QUEUED {
            return Err(input);
        }
        queue.push_back(input);
        Ok(queue.len() == 1)
    }

    /// Takes a turn's worth of each priority from `waiting`.
    pub fn refill(&mut self, waiting: &mut Self) {
        for (batch, waiting) in self.queues.iter_mut().zip(&mut waiting.queues) {
            batch.extend(waiting.drain(..waiting.len().min(BATCH - batch.len())));
        }
    }

    /// Whether [`Self::pop`] would give one.
    pub fn has_next(&self, log_has_room: bool) -> bool {
        Priority::ALL.into_iter().any(|priority| self.is_ready(priority, log_has_room))
    }

    pub fn pop(&mut self, log_has_room: bool) -> Option<Input> {
        self.queues[Priority::Urgent as usize].pop_front().or_else(|| {
            let at = self.rota.iter().position(|it| self.is_ready(*it, log_has_room))?;
            let priority = self.rota[at];
            self.rota.rotate_left(at + 1);
            self.queues[priority as usize].pop_front()
        })
    }

    fn is_ready(&self, priority: Priority, log_has_room: bool) -> bool {
        priority.may_go(log_has_room) && !self.queues[priority as usize].is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::Priority::{Lone, Normal, Read, Urgent};
    use super::*;

    fn queued(arrivals: &[Priority]) -> Inputs<Priority> {
        let mut inputs = Inputs::new();
        arrivals.iter().for_each(|&priority| _ = inputs.push(priority, priority));
        inputs
    }

    fn drain(inputs: &mut Inputs<Priority>, log_has_room: bool) -> Vec<Priority> {
        std::iter::from_fn(|| inputs.pop(log_has_room)).collect()
    }

    #[test]
    fn a_lone_input_passes_a_flood_that_came_before_it() {
        let (mut waiting, mut batch) = (queued(&[Normal; 3 * BATCH]), Inputs::new());
        batch.refill(&mut waiting);
        assert_eq!(waiting.push(Lone, Lone), Ok(true));
        batch.refill(&mut waiting);
        assert_eq!(batch.pop(true), Some(Lone));
    }

    #[test]
    fn all_but_the_urgent_take_turns() {
        let mut inputs = queued(&[Normal, Normal, Lone, Lone, Lone, Read, Urgent, Urgent]);
        assert_eq!(
            drain(&mut inputs, true),
            [Urgent, Urgent, Read, Lone, Normal, Lone, Normal, Lone]
        );
    }

    #[test]
    fn what_adds_to_the_log_waits_while_that_is_behind() {
        let mut inputs = queued(&[Normal, Lone, Read, Urgent]);
        assert_eq!(drain(&mut inputs, false), [Urgent, Read]);
        assert!(inputs.has_next(true) && !inputs.has_next(false));
    }
}
