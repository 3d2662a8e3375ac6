//! The inputs that wait for a group, in the order that their jobs' [`Shares`] give them, as far
//! as the [`LogWindow`] lets them.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use shoal_proto::flow::{Class, Flow, JobId};
use shoal_proto::{HashMap, Time, Timestamp, mark};

use crate::gathering::Gathering;
use crate::log_window::{FloodLimits, LogWindow};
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
    /// As `Control`, but quick.
    Renewal,
    /// As `Read`, but quick.
    Lookup(Flow),
}

impl Queue {
    /// Whether its inputs are likely to be [handled between turns](shoal_state_machine::Machine::handle_aside).
    pub(crate) fn is_quick(self) -> bool {
        matches!(self, Self::Renewal | Self::Lookup(_))
    }

    /// Where an input goes that needs a turn after all.
    pub(crate) fn slow(self) -> Self {
        match self {
            Self::Renewal => Self::Control,
            Self::Lookup(flow) => Self::Read(flow),
            slow => slow,
        }
    }

    pub(crate) fn flow(self) -> Option<Flow> {
        match self {
            Self::Control | Self::Renewal => None,
            Self::Read(flow) | Self::Write(flow) | Self::Lookup(flow) => Some(flow),
        }
    }

    /// Whose changes it holds. Commits have a window of their own, in bytes, and any other change
    /// may be waiting for them.
    fn changer(self) -> Option<JobId> {
        match self {
            Self::Write(Flow { class, job }) if class != Class::Bulk => Some(job),
            _ => None,
        }
    }
}

pub struct Inputs<Input> {
    /// None is empty.
    queues: HashMap<Queue, VecDeque<Input>>,
    /// The keys of `queues`, in the order of the virtual times at which they are due.
    rota: VecDeque<(Queue, Option<Duration>)>,
    shares: Shares,
    window: LogWindow,
    pub gathering: Gathering,
}

impl<Input> Inputs<Input> {
    pub fn new(limits: FloodLimits) -> Self {
        let (queues, rota, shares, gathering) = Default::default();
        Self { queues, rota, shares, gathering, window: LogWindow::new(limits) }
    }

    /// Says whether it needs a turn that is not yet due, or gives it back if its queue is full.
    pub fn push(&mut self, queue: Queue, input: Input) -> Result<bool, Input> {
        let rivals = if queue.flow().is_none() { 1 } else { self.rota.len().max(1) };
        let inputs = self.open(queue);
        if inputs.len() > MOST_QUEUED / rivals {
            return Err(input);
        }
        inputs.push_back(input);
        Ok(inputs.len() == 1 && !self.gathering.holds_back(queue))
    }

    /// Takes a turn's worth of each queue from `waiting`, but for those that are [being gathered](Gathering).
    pub fn refill(&mut self, waiting: &mut Self) {
        waiting.rota.retain(|(queue, _)| {
            if waiting.gathering.holds_back(*queue) {
                mark!("a crowd's change waited for a beat");
                return true;
            }
            let (batch, rest) = (self.open(*queue), waiting.queues.get_mut(queue));
            let rest = rest.expect("the rota names only queues that are there");
            batch.extend(rest.drain(..rest.len().min(BATCH - batch.len())));
            !rest.is_empty() || waiting.queues.remove(queue).is_none()
        });
    }

    /// As [`Self::refill`], at the start of a turn. If that takes all of a crowd's changes, the next ones are gathered.
    pub fn begin_turn(&mut self, now: Time, wall: Timestamp, waiting: &mut Self) {
        waiting.gathering.pass_time(now);
        self.refill(waiting);
        if waiting.rota.is_empty() && waiting.gathering.next_beat().is_none() {
            waiting.gathering.begin(now, wall, self.rota.iter().map(|(queue, _)| *queue));
        }
    }

    /// Whether [`Self::pop`] would give one.
    pub fn has_next(&self, log_has_room: bool) -> bool {
        self.next(log_has_room).is_some()
    }

    pub fn pop(&mut self, log_has_room: bool) -> Option<(Queue, Input)> {
        let place = self.next(log_has_room)?;
        self.shares.serve(self.rota[place].1);
        self.take(place)
    }

    /// The next quick input, if it is due or not far ahead of its share. Those that it passes lose nothing by that.
    pub fn pop_quick(&mut self, log_has_room: bool) -> Option<(Queue, Input)> {
        let has_room = |slow| self.queues.get(&slow).is_none_or(|it| it.len() < BATCH);
        let place = self.rota.iter().position(|(it, _)| it.is_quick() && has_room(it.slow()))?;
        if self.next(log_has_room) == Some(place) {
            return self.pop(log_has_room);
        }
        self.shares.may_pass(self.rota[place].0).then(|| self.take(place))?
    }

    pub fn has_quick(&self) -> bool {
        self.rota.iter().any(|(queue, _)| queue.is_quick())
    }

    /// Queues the input that [`Self::pop_quick`] has just given, as one that needs a turn.
    pub fn put_back(&mut self, queue: Queue, input: Input) {
        self.open(queue.slow()).push_back(input);
    }

    fn take(&mut self, place: usize) -> Option<(Queue, Input)> {
        let (queue, _) = self.rota.remove(place)?;
        let inputs = self.queues.get_mut(&queue)?;
        let input = inputs.pop_front()?;
        let waiting = inputs.len();
        queue.changer().into_iter().for_each(|job| self.window.admit(job, waiting));
        self.charge(queue, OVERHEAD);
        if waiting == 0 {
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
        self.shares.pass_time(now);
        self.window.end_turn(now, unapplied, self.shares.is_contended());
    }

    fn next(&self, log_has_room: bool) -> Option<usize> {
        self.rota.iter().position(|&(queue, _)| {
            (log_has_room || !matches!(queue, Queue::Write(_)))
                && queue.changer().is_none_or(|job| self.window.has_room_for(job))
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
    use super::Queue::Control;
    use super::*;
    use crate::Crowd;

    const READ: Queue = Queue::Read(Flow { class: Class::Batch, job: JobId(1) });
    const LONE: Queue = Queue::Write(Flow { class: Class::Interactive, job: JobId(1) });
    const FLOOD: Queue = Queue::Write(Flow { class: Class::Batch, job: JobId(1) });
    const COMMIT: Queue = Queue::Write(Flow { class: Class::Bulk, job: JobId(1) });
    const OTHER_JOB: Queue = Queue::Write(Flow { class: Class::Batch, job: JobId(2) });

    fn queued(arrivals: &[Queue]) -> Inputs<Queue> {
        let mut inputs = Inputs::new(FloodLimits::default());
        arrivals.iter().for_each(|&queue| _ = inputs.push(queue, queue));
        inputs
    }

    fn drain(inputs: &mut Inputs<Queue>, log_has_room: bool) -> Vec<Queue> {
        std::iter::from_fn(|| inputs.pop(log_has_room)).map(|(_, input)| input).collect()
    }

    #[test]
    fn another_class_or_job_passes_a_flood_that_came_before_it() {
        for late in [LONE, OTHER_JOB] {
            let (mut waiting, mut batch) =
                (queued(&[FLOOD; 3 * BATCH]), Inputs::new(FloodLimits::default()));
            batch.refill(&mut waiting);
            assert_eq!(waiting.push(late, late), Ok(true));
            batch.refill(&mut waiting);
            assert_eq!(drain(&mut batch, true)[..2], [FLOOD, late]);
        }
    }

    /// A crowd's change comes every 100 µs for a second, and `other` with every hundredth. The replica takes a turn only when it is
    /// woken or due. Returns how many turns it took, and the longest waits of the crowd's changes and of the others.
    fn gather(sessions: usize, other: Option<Queue>) -> (usize, [Duration; 2]) {
        let [mut waiting, mut inputs] = [(); 2].map(|()| Inputs::new(FloodLimits::default()));
        waiting.gathering.crowd = Crowd::of(JobId(1), sessions);
        let (mut turns, mut waits, mut left) = (0, [Duration::ZERO; 2], 0);
        for step in 0..11_000 {
            let now = Time(step * Duration::from_micros(100));
            let mut is_due = waiting.gathering.next_beat().is_some_and(|beat| beat <= now);
            let arrivals =
                [Some([FLOOD, COMMIT][step as usize % 2]), other.filter(|_| step % 100 == 7)];
            for queue in arrivals.into_iter().flatten().filter(|_| step < 10_000) {
                is_due |= waiting.push(queue, now).unwrap();
                left += 1;
            }
            if is_due {
                turns += 1;
                inputs.begin_turn(now, Timestamp::default() + now.0, &mut waiting);
                while let Some((queue, came)) = inputs.pop(true) {
                    let longest = &mut waits[usize::from(Some(queue) == other)];
                    (*longest, left) = ((now - came).max(*longest), left - 1);
                }
            }
        }
        assert_eq!((left, waiting.gathering.next_beat()), (0, None));
        (turns, waits)
    }

    #[test]
    fn a_crowds_changes_share_a_turn_on_each_beat_and_nobody_else_waits_for_that() {
        assert_eq!(gather(31, None), (10_000, [Duration::ZERO; 2]));
        for (sessions, millis) in [(32, 5), (64, 10), (600, 20)] {
            let (turns, [wait, _]) = gather(sessions, None);
            assert!(turns <= 1000 / millis + 2, "{turns}");
            assert!(wait < Duration::from_millis(millis as u64), "{wait:?}");
        }
        for other in [LONE, OTHER_JOB, READ, Control] {
            let (turns, [_, wait]) = gather(600, Some(other));
            assert!(turns <= 152 && wait.is_zero(), "{other:?}: {turns}, {wait:?}");
        }
    }

    #[test]
    fn a_backlog_waits_for_no_beat() {
        let (mut waiting, mut inputs) = (queued(&[FLOOD; 3 * BATCH]), queued(&[]));
        waiting.gathering.crowd = Crowd::of(JobId(1), 600);
        for _ in 0..3 {
            inputs.begin_turn(Time::default(), Timestamp::default(), &mut waiting);
            assert_eq!(drain(&mut inputs, true).len(), BATCH);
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

    /// A group whose log has all entries applied `delay` after they were made, and takes turns of 1 ms
    /// for up to 100 inputs.
    struct Group {
        inputs: Inputs<Queue>,
        now: Time,
        applied: u64,
        /// When each entry will be applied, and how many inputs it has.
        log: VecDeque<(Time, usize)>,
    }

    impl Group {
        fn new() -> Self {
            Self { inputs: queued(&[]), now: Time::default(), applied: 0, log: VecDeque::new() }
        }

        /// Keeps `FLOOD` busy, beside a trickle of `rival`. The log takes the milliseconds that
        /// `delay` gives for the inputs in it. Returns how many it has at the end.
        fn flood(&mut self, millis: u32, rival: Queue, delay: impl Fn(usize) -> u64) -> usize {
            let in_log = |log: &VecDeque<_>| log.iter().map(|(_, inputs)| inputs).sum::<usize>();
            for turn in 0..millis {
                self.now = self.now + Duration::from_millis(1);
                while self.log.pop_front_if(|(due, _)| *due <= self.now).is_some() {
                    self.applied += 1;
                }
                while self.inputs.queues.get(&FLOOD).is_none_or(|waiting| waiting.len() < 1000) {
                    self.inputs.push(FLOOD, FLOOD).unwrap();
                }
                if turn % 100 == 0 {
                    self.inputs.push(rival, rival).unwrap();
                }
                if let taken @ 1.. = (0..100).filter_map(|_| self.inputs.pop(true)).count() {
                    let delay = Duration::from_millis(delay(in_log(&self.log)));
                    self.log.push_back((self.now + delay, taken));
                }
                self.inputs.end_turn(self.now, self.applied..self.applied + self.log.len() as u64);
            }
            in_log(&self.log)
        }
    }

    const OTHER_READER: Queue = Queue::Read(Flow { class: Class::Batch, job: JobId(2) });

    /// Of a log that takes 5 ms, and then 50 inputs a millisecond.
    fn congested(in_log: usize) -> u64 {
        5.max(in_log as u64 / 50)
    }

    #[test]
    fn a_checkpoint_may_fill_the_log_and_a_flood_only_keep_it_busy() {
        let mut group = Group::new();
        assert!(group.flood(900, OTHER_READER, congested) > 10_000);
        let in_log = group.flood(5000, OTHER_READER, congested);
        assert!((250..1250).contains(&in_log), "{in_log}");
    }

    #[test]
    fn a_job_is_no_flood_beside_its_own_reads_or_housekeeping() {
        let housekeeping = Queue::Read(Flow { class: Class::Batch, job: JobId::housekeeping() });
        for rival in [READ, housekeeping] {
            assert!(Group::new().flood(7000, rival, congested) > 10_000);
        }
    }

    #[test]
    fn a_flood_backs_off_while_the_log_is_slow_and_comes_back() {
        let mut group = Group::new();
        assert_eq!(group.flood(4000, OTHER_READER, |_| 5), 500);
        assert!(group.flood(1000, OTHER_READER, |_| 50) <= FloodLimits::default().depth);
        assert_eq!(group.flood(200, OTHER_READER, |_| 5), 500);
        // A disk that has become slow for good is no reason to leave it idle.
        assert_eq!(group.flood(20_000, OTHER_READER, |_| 50), 5000);
    }

    #[test]
    fn a_full_window_stops_neither_other_jobs_nor_commits_and_ends_with_the_lead() {
        let mut group = Group::new();
        group.flood(7000, OTHER_READER, congested);
        let Group { mut inputs, now, .. } = group;
        drain(&mut inputs, true);
        let others = [OTHER_JOB, READ, COMMIT];
        others.into_iter().for_each(|queue| _ = inputs.push(queue, queue));
        let taken = drain(&mut inputs, true);
        assert!(taken.len() == 3 && !taken.contains(&FLOOD), "{taken:?}");
        inputs.end_turn(now, 0..0);
        assert_eq!(drain(&mut inputs, true)[0], FLOOD);
    }

    #[test]
    fn a_surge_gets_most_turns_beside_a_busy_job_until_that_is_forgotten() {
        for (pause, share) in [(0, 900..=1000), (60, 490..=510)] {
            let mut group = Group::new();
            group.flood(5000, FLOOD, |_| 1);
            let Group { mut inputs, now, .. } = group;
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
    fn lookups_pass_a_surge_for_a_while_and_a_flood_of_them_leaves_it_its_share() {
        let lookup = Queue::Lookup(Flow { class: Class::Interactive, job: JobId(3) });
        let mut inputs = queued(&[[OTHER_JOB; 20_000], [lookup; 20_000]].concat());
        let pass = |inputs: &mut Inputs<_>| std::iter::from_fn(|| inputs.pop_quick(true)).count();
        assert!((1000..=2001).contains(&pass(&mut inputs)));
        let (mut changes, mut lookups) = (0, 0);
        for _ in 0..100 {
            let turn = Vec::from_iter((0..100).filter_map(|_| inputs.pop(true)));
            changes += turn.iter().filter(|(queue, _)| *queue == OTHER_JOB).count();
            lookups += pass(&mut inputs);
        }
        assert!(changes > 9900 && (9000..=10_000).contains(&lookups), "{changes}, {lookups}");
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
