//! Decides when this server should take a shard from a slow leader, within a burst. No I/O, and no clock.
//!
//! The quick server decides, by the creates and commits of its own relay. They are a fair sample of every
//! leader's progress, so it takes no probe and no report. It also knows best what it has to do already.
//! Nothing here is needed for safety: the shard's group may refuse, and keeps the budget.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_proto::{NodeId, ShardId, Time};
use shoal_relay::Backlog;
use shoal_shard::Thresholds;

/// A leader is *behind* while its shards have over twice the median backlog, and all have worked at under this
/// share of the median pace. A shard that is only hot, or waits for a lock, does not make it so.
const SLOW_PACE: f64 = 2.0 / 3.0;
/// While it keeps up with a burst, the time that it has been behind runs back at this rate. Between bursts that
/// time is remembered.
const FORGIVENESS: f64 = 0.5;
/// A longer step between two looks was this server's own stall, and tells nothing of the others.
const LONGEST_STEP: Duration = Duration::from_millis(100);
/// After a bid has been granted, the next waits until the backlogs show what it has brought.
const SETTLING: Duration = Duration::from_millis(500);
/// Sessions are cheaper to move than a lead, so they go once their relay has been behind for this long.
const SHEDDING_AFTER: Duration = Duration::from_millis(100);

pub struct Planner {
    me: NodeId,
    thresholds: Thresholds,
    looked: Time,
    shards: BTreeMap<ShardId, Progress>,
    /// For how long each leader has been behind.
    arrears: BTreeMap<NodeId, Duration>,
    settled: Time,
    is_behind: bool,
}

/// Of one shard, in this burst and under this leader.
#[derive(Clone, Copy)]
struct Progress {
    leader: NodeId,
    backlog: Backlog,
    answered: u64,
    /// For how long requests have waited for it.
    busy: Duration,
}

impl Progress {
    /// In requests a second.
    fn pace(&self) -> f64 {
        self.answered as f64 / self.busy.max(LONGEST_STEP).as_secs_f64()
    }
}

impl Planner {
    pub fn new(me: NodeId, thresholds: Thresholds) -> Self {
        let (looked, shards, arrears, settled) = Default::default();
        Self { me, thresholds, looked, shards, arrears, settled, is_behind: false }
    }

    /// Whether this server was itself behind at the last look, and for long enough that its sessions should leave.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Takes in each shard's leader and backlog. Returns the shards that would be through sooner if this
    /// server led one of them.
    pub fn look(
        &mut self,
        now: Time,
        is_in_burst: bool,
        backlogs: &[(ShardId, NodeId, Backlog)],
    ) -> Vec<ShardId> {
        // By the next burst the spell may be over, so what is remembered is not enough by itself.
        if !is_in_burst {
            let most = self.thresholds.slow_after / 2;
            self.arrears.values_mut().for_each(|it| *it = most.min(*it));
        }
        self.is_behind = false;
        let step = (now - std::mem::replace(&mut self.looked, now)).min(LONGEST_STEP);
        for &(shard, leader, backlog) in backlogs {
            let fresh = Progress { leader, backlog, answered: 0, busy: Duration::ZERO };
            let progress = self.shards.entry(shard).or_insert(fresh);
            if progress.leader != leader && leader == self.me && is_in_burst {
                self.settled = now + SETTLING;
            }
            if progress.leader != leader || !is_in_burst {
                *progress = fresh;
                continue;
            }
            progress.answered += backlog.ended - progress.backlog.ended;
            if backlog.waiting > 0 || backlog.ended > progress.backlog.ended {
                progress.busy += step;
            }
            progress.backlog = backlog;
        }
        let working = Vec::from_iter(self.shards.iter().filter(|(_, it)| !it.busy.is_zero()));
        if working.iter().all(|(_, it)| it.backlog.waiting == 0) {
            return Vec::new();
        }
        let usual_waiting = median(working.iter().map(|(_, it)| it.backlog.waiting));
        let usual_pace = median(working.iter().map(|(_, it)| it.pace()));
        let mut servers = BTreeMap::<NodeId, Server>::new();
        for (_, progress) in &working {
            servers.entry(progress.leader).or_default().add(progress);
        }
        let own = servers.get(&self.me).copied().unwrap_or_default();
        let (margin, slow_after) = (self.thresholds.burst_requests / 2, self.thresholds.slow_after);
        let mut wanted = Vec::new();
        for (&id, server) in &servers {
            let is_behind = server.waiting > server.shards * (2 * usual_waiting + margin)
                && server.best_pace < SLOW_PACE * usual_pace;
            let arrears = self.arrears.entry(id).or_default();
            *arrears = match is_behind {
                true => (*arrears + step).min(slow_after),
                false => arrears.saturating_sub(step.mul_f64(FORGIVENESS)),
            };
            self.is_behind |= id == self.me && is_behind && *arrears >= SHEDDING_AFTER;
            if is_behind && *arrears == slow_after && id != self.me {
                wanted.extend(working.iter().filter(|(_, it)| it.leader == id));
            }
        }
        // This server is taken to be no quicker than it has been, however many shards share that pace.
        let own_pace = if own.shards > 0 { own.pace } else { usual_pace };
        let is_fit = now >= self.settled
            && self.arrears.get(&self.me).is_none_or(|it| *it <= slow_after / 2)
            && (own.shards == 0 || own.best_pace >= SLOW_PACE * usual_pace);
        wanted.retain(|(_, it): &(&ShardId, &Progress)| {
            let Server { waiting, pace, .. } = servers[&it.leader];
            let here = (own.waiting + it.backlog.waiting) as f64 / own_pace;
            is_fit && self.thresholds.handover_time.as_secs_f64() + here < waiting as f64 / pace
        });
        wanted.into_iter().map(|(shard, _)| *shard).collect()
    }
}

/// The sums over the working shards that one server leads.
#[derive(Clone, Copy, Default)]
struct Server {
    shards: usize,
    waiting: usize,
    pace: f64,
    /// That of its quickest shard.
    best_pace: f64,
}

impl Server {
    fn add(&mut self, progress: &Progress) {
        self.shards += 1;
        self.waiting += progress.backlog.waiting;
        self.pace += progress.pace();
        self.best_pace = self.best_pace.max(progress.pace());
    }
}

/// Of at least one value.
fn median<T: Copy + PartialOrd>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(|a, b| a.partial_cmp(b).expect("a pace is a number"));
    values[values.len() / 2]
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(25);

    /// Eight servers lead two shards each, and server 0 plans.
    struct Site {
        planner: Planner,
        now: Time,
        backlogs: Vec<(ShardId, NodeId, Backlog)>,
        has_shed: bool,
    }

    impl Site {
        fn new() -> Self {
            let shard = |id: u16| (ShardId(id), NodeId(u32::from(id / 2)), Backlog::default());
            let planner = Planner::new(NodeId(0), Thresholds::SHIPPED);
            Self {
                planner,
                now: Time::default(),
                backlogs: (0..16).map(shard).collect(),
                has_shed: false,
            }
        }

        /// Each shard gets 400 requests and answers 20 in a step, but for those in `odd`, with their
        /// own two numbers. Returns the millisecond of the first bid, and the shards that it is for.
        fn burst(&mut self, odd: &[(u16, usize, usize)]) -> Option<(u128, Vec<u16>)> {
            let of = |shard: ShardId| {
                odd.iter().find(|it| it.0 == shard.0).map_or((400, 20), |it| (it.1, it.2))
            };
            self.now = self.now + Duration::from_secs(1800);
            self.planner.look(self.now, false, &self.backlogs);
            self.backlogs.iter_mut().for_each(|(shard, _, it)| it.waiting = of(*shard).0);
            let (began, mut first) = (self.now, None);
            for _ in 0..400 {
                self.now = self.now + STEP;
                for (shard, _, backlog) in &mut self.backlogs {
                    let answered = backlog.waiting.min(of(*shard).1);
                    backlog.waiting -= answered;
                    backlog.ended += answered as u64;
                }
                let wanted = self.planner.look(self.now, true, &self.backlogs);
                self.has_shed |= self.planner.is_behind();
                if !wanted.is_empty() && first.is_none() {
                    let shards = wanted.into_iter().map(|it| it.0).collect();
                    first = Some(((self.now - began).as_millis(), shards));
                }
            }
            first
        }
    }

    const SLOW: [(u16, usize, usize); 2] = [(2, 400, 4), (3, 400, 5)];

    #[test]
    fn a_slow_leaders_shards_are_wanted_within_the_burst_and_sooner_in_the_next() {
        let mut site = Site::new();
        assert_eq!(site.burst(&SLOW), Some((975, vec![2, 3])));
        assert_eq!(site.burst(&SLOW), Some((775, vec![2, 3])));
        (0..4).for_each(|_| assert_eq!(site.burst(&[]), None));
        assert_eq!(site.burst(&SLOW), Some((975, vec![2, 3])));
    }

    #[test]
    fn nothing_moves_for_hot_shards_nor_one_that_waits_for_a_lock_nor_a_small_difference() {
        let loads: [&[_]; 3] =
            [&[(2, 4000, 20), (3, 4000, 20)], &[(2, 400, 0)], &[(2, 400, 14), (3, 400, 14)]];
        for odd in loads {
            let mut site = Site::new();
            (0..20).for_each(|_| assert_eq!(site.burst(odd), None, "{odd:?}"));
        }
    }

    #[test]
    fn sessions_leave_only_a_server_that_is_slow_itself_and_not_one_that_is_hot() {
        let (own, hot) = ([(0, 400, 8), (1, 400, 8)], [(0, 4000, 20), (1, 4000, 20)]);
        let has_shed = |odd: [_; 2]| {
            let mut site = Site::new();
            site.burst(&odd);
            site.has_shed
        };
        assert_eq!([own, hot, SLOW].map(has_shed), [true, false, false]);
    }

    #[test]
    fn a_server_that_is_slow_itself_or_has_more_left_wants_nothing() {
        for own in [[(0, 400, 8), (1, 400, 8)], [(0, 4000, 20), (1, 4000, 20)]] {
            assert_eq!(Site::new().burst(&[SLOW, own].concat()), None, "{own:?}");
        }
    }
}
