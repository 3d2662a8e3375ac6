//! Decides which work should leave a slow server, within a burst. No I/O, and no clock.
//!
//! Each server judges the leaders by how long its own relay's creates and commits wait for them, and *accuses*
//! those that are far behind. A server that most of its peers accuse sheds its sessions, and grants bids. A server
//! that accuses, and has room, bids for one shard. Nothing here is needed for safety.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_proto::{NodeId, ShardId, Time};
use shoal_raft::Wish;
use shoal_relay::{ACCUSATION_PERIOD, Backlog};
use shoal_shard::Thresholds;

/// A server that this share of its peers accuse bids for nothing.
const DOUBT: f64 = 1.0 / 8.0;
/// What is known of a long burst fades within about this long.
const MEMORY: Duration = Duration::from_secs(4);
/// A longer step between two looks was this server's own stall, and tells nothing of the others.
const LONGEST_STEP: Duration = Duration::from_millis(100);
/// After a bid it bids for no other shard for so long, since the handover may be under way.
const SETTLING: Duration = Duration::from_secs(1);
/// For how many more bursts a winner keeps the lead, at each win of one shard in a row.
const KEEPS_FOR: [u64; 4] = [0, 3, 12, 48];
/// And for how long at most.
const LONGEST_KEEPING: Duration = Duration::from_secs(4 * 3600);

/// How one shard stands, as this server sees it.
#[derive(Clone, Copy)]
pub struct Sight {
    pub shard: ShardId,
    pub leader: NodeId,
    /// Who should lead it by the managers' placement.
    pub first: NodeId,
    pub backlog: Backlog,
    /// This server's replica could take over at once.
    pub may_bid: bool,
}

pub struct Planner {
    me: NodeId,
    thresholds: Thresholds,
    looked: Time,
    /// How many bursts have begun.
    bursts: u64,
    is_in_burst: bool,
    accused_by: f64,
    shards: BTreeMap<ShardId, Progress>,
    /// When each leader was last accused.
    accused: BTreeMap<NodeId, Time>,
    /// The shard that it has last bid for, and when.
    bid: Option<(ShardId, Time)>,
    win: Option<Win>,
}

/// Of one shard, in this burst and under this leader.
#[derive(Clone, Copy)]
struct Progress {
    sight: Sight,
    answered: f64,
    /// For how many seconds any requests have waited for it, and the sum of all their waits.
    busy: f64,
    waited: f64,
}

impl Progress {
    /// In requests a second.
    fn pace(&self) -> f64 {
        self.answered / self.busy.max(LONGEST_STEP.as_secs_f64())
    }

    /// The mean, in seconds. It counts those that still wait, so it shows a leader that has answered none.
    fn wait(&self) -> f64 {
        self.waited / (self.answered + self.waiting()).max(1.0)
    }

    fn waiting(&self) -> f64 {
        self.sight.backlog.waiting as f64
    }
}

/// The last shard that this server has taken.
#[derive(Clone, Copy)]
struct Win {
    shard: ShardId,
    at: Time,
    /// How many wins of it came before in a row.
    streak: usize,
    /// It hands back after this burst.
    last_burst: u64,
}

impl Planner {
    pub fn new(me: NodeId, thresholds: Thresholds) -> Self {
        let (looked, bursts, is_in_burst, accused_by, shards, accused, bid, win) =
            Default::default();
        Self { me, thresholds, looked, bursts, is_in_burst, accused_by, shards, accused, bid, win }
    }

    /// `accused_by` is the share of its peers that accuse this server. Returns the leaders to accuse now.
    pub fn look(
        &mut self,
        now: Time,
        is_in_burst: bool,
        accused_by: f64,
        sights: &[Sight],
    ) -> Vec<NodeId> {
        self.bursts += u64::from(is_in_burst && !self.is_in_burst);
        (self.is_in_burst, self.accused_by) = (is_in_burst, accused_by);
        let step = (now - std::mem::replace(&mut self.looked, now)).min(LONGEST_STEP);
        sights.iter().for_each(|&sight| self.note(step, sight));
        let mut laggards = self.laggards();
        if let Some(shard) = self.choose(&laggards) {
            self.bid = Some((shard, now));
        }
        laggards
            .retain(|it| self.accused.get(it).is_none_or(|&last| now >= last + ACCUSATION_PERIOD));
        laggards.iter().for_each(|&it| _ = self.accused.insert(it, now));
        laggards
    }

    /// What this server's replica should do, by the last look.
    pub fn wish(&self, shard: ShardId) -> Wish {
        let is_led = self.shards.get(&shard).is_some_and(|it| it.sight.leader == self.me);
        let is_kept = self.win.is_some_and(|win| {
            win.shard == shard
                && self.bursts < win.last_burst
                && self.looked < win.at + LONGEST_KEEPING
        });
        match is_led {
            true if self.accused_by > self.thresholds.behind_share => Wish::Follow,
            // To hand back in a burst would stall the shard.
            true if self.is_in_burst || is_kept => Wish::Lead,
            false
                if self
                    .bid
                    .is_some_and(|it| it.0 == shard && self.looked < it.1 + ACCUSATION_PERIOD) =>
            {
                Wish::Lead
            }
            _ => Wish::AsPlaced,
        }
    }

    fn note(&mut self, step: Duration, sight: Sight) {
        let Sight { shard, leader, backlog, .. } = sight;
        let fresh = Progress { sight, answered: 0.0, busy: 0.0, waited: 0.0 };
        let progress = self.shards.entry(shard).or_insert(fresh);
        if progress.sight.leader != leader || !self.is_in_burst {
            *progress = fresh;
            if leader == self.me && self.bid.take_if(|it| it.0 == shard).is_some() {
                let relapse =
                    self.win.filter(|it| it.shard == shard && self.bursts <= it.last_burst + 1);
                let streak = relapse.map_or(0, |it| (it.streak + 1).min(KEEPS_FOR.len() - 1));
                let last_burst = self.bursts + KEEPS_FOR[streak];
                self.win = Some(Win { shard, at: self.looked, streak, last_burst });
            }
            return;
        }
        let (left, step) = (1.0 - step.div_duration_f64(MEMORY), step.as_secs_f64());
        let answered = backlog.ended - progress.sight.backlog.ended;
        let is_busy = backlog.waiting > 0 || answered > 0;
        *progress = Progress {
            sight,
            answered: left * progress.answered + answered as f64,
            busy: left * progress.busy + if is_busy { step } else { 0.0 },
            waited: left * progress.waited + step * backlog.waiting as f64,
        };
    }

    fn working(&self) -> impl Iterator<Item = &Progress> {
        self.shards.values().filter(|it| it.busy > 0.0)
    }

    /// The median of the other leaders' shards. Its own seem quick to its relay, which needs no network for them.
    /// So it takes three other leaders to find one of them late.
    fn usual(&self, measure: fn(&Progress) -> f64) -> f64 {
        let others = self.working().filter(|it| it.sight.leader != self.me);
        let mut values = Vec::from_iter(others.map(measure));
        values.sort_unstable_by(f64::total_cmp);
        values.get(values.len() / 2).copied().unwrap_or_default()
    }

    /// The other leaders that are late with each of their shards. So a shard that is hot, or waits for a lock, makes none.
    fn laggards(&self) -> Vec<NodeId> {
        let Thresholds { slow_factor, wait_margin, .. } = self.thresholds;
        let wait = slow_factor * self.usual(Progress::wait) + wait_margin.as_secs_f64();
        let pace = self.usual(Progress::pace) / slow_factor;
        let mut leaders = BTreeMap::new();
        for it in self.working().filter(|it| it.sight.leader != self.me) {
            let do_many_wait = 2 * it.sight.backlog.waiting >= self.thresholds.burst_requests;
            *leaders.entry(it.sight.leader).or_insert(true) &=
                do_many_wait && it.wait() > wait && it.pace() < pace;
        }
        leaders.into_iter().filter_map(|(leader, is_behind)| is_behind.then_some(leader)).collect()
    }

    /// The laggards' shard that this server should bid for. It bids only while it leads just what the placement
    /// gives it. So it never has two shards more, and takes none while it is without its own for having been slow.
    fn choose(&self, laggards: &[NodeId]) -> Option<ShardId> {
        let is_as_placed =
            |it: &Progress| (it.sight.leader == self.me) == (it.sight.first == self.me);
        if laggards.is_empty()
            || self.accused_by >= DOUBT
            || !self.shards.values().all(is_as_placed)
        {
            return None;
        }
        let sum = |leader, measure: fn(&Progress) -> f64| -> f64 {
            self.working().filter(|it| it.sight.leader == leader).map(measure).sum()
        };
        // Its own shards count as usual at best.
        let led =
            self.shards.values().filter(|it| it.sight.leader == self.me).count().max(1) as f64;
        let own_pace = led * self.usual(Progress::pace);
        let own_waiting = sum(self.me, Progress::waiting).max(led * self.usual(Progress::waiting));
        let Thresholds { slow_factor, handover_time, .. } = self.thresholds;
        let pending = self.bid.filter(|it| self.looked < it.1 + SETTLING);
        let gains = |it: &&Progress| {
            let Sight { shard, leader, may_bid, .. } = it.sight;
            let here = (own_waiting + it.waiting()) / own_pace;
            let there = || sum(leader, Progress::waiting) / sum(leader, Progress::pace);
            may_bid
                && laggards.contains(&leader)
                && pending.is_none_or(|it| it.0 == shard)
                && handover_time.as_secs_f64() + slow_factor * here < there()
        };
        let slowest = self.working().filter(gains).max_by(|a, b| a.wait().total_cmp(&b.wait()));
        slowest.map(|it| it.sight.shard)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(25);
    /// A shard, how many requests it gets, and how many it answers in a step unless server 0 has taken it.
    type Load = (u16, usize, usize);
    const SLOW: [Load; 2] = [(2, 400, 4), (3, 400, 5)];

    /// Eight servers lead two shards each. Server 0 plans, and each of its bids is granted after 300 ms.
    struct Site {
        planner: Planner,
        now: Time,
        sights: Vec<Sight>,
        accused_by: f64,
    }

    /// The millisecond of the first accusation, who was accused, and which shards server 0 bid for.
    type Outcome = (Option<u128>, Vec<u32>, Vec<u16>);

    impl Site {
        fn new() -> Self {
            let sight = |id: u16| {
                let (first, backlog) = (NodeId(u32::from(id / 2)), Backlog::default());
                Sight { shard: ShardId(id), leader: first, first, backlog, may_bid: true }
            };
            let planner = Planner::new(NodeId(0), Thresholds::SHIPPED);
            let sights = (0..16).map(sight).collect();
            Self { planner, now: Time::default(), sights, accused_by: 0.0 }
        }

        /// Each shard gets 400 requests and answers 20 in a step, but for the `odd` ones. A lull follows.
        fn burst(&mut self, odd: &[Load]) -> Outcome {
            let load = |it: &Sight| {
                let is_odd = |load: &&Load| load.0 == it.shard.0 && it.leader == it.first;
                odd.iter().find(is_odd).map_or((400, 20), |it| (it.1, it.2))
            };
            self.sights.iter_mut().for_each(|it| it.backlog.waiting = load(it).0);
            let (began, mut first) = (self.now, None);
            let (mut accused, mut bids) = (Vec::new(), BTreeMap::new());
            for _ in 0..400 {
                self.now = self.now + STEP;
                for it in &mut self.sights {
                    let answered = it.backlog.waiting.min(load(it).1);
                    it.backlog.waiting -= answered;
                    it.backlog.ended += answered as u64;
                    if it.leader != NodeId(0) && self.planner.wish(it.shard) == Wish::Lead {
                        bids.entry(it.shard.0).or_insert(self.now);
                    }
                    if bids.get(&it.shard.0).is_some_and(|&made| self.now >= made + 12 * STEP) {
                        it.leader = NodeId(0);
                    }
                }
                for server in self.planner.look(self.now, true, self.accused_by, &self.sights) {
                    first.get_or_insert((self.now - began).as_millis());
                    accused.extend(Some(server.0).filter(|it| !accused.contains(it)));
                }
            }
            self.now = self.now + Duration::from_secs(60);
            self.planner.look(self.now, false, 0.0, &self.sights);
            let is_given_back = |it: &&mut Sight| self.planner.wish(it.shard) != Wish::Lead;
            self.sights.iter_mut().filter(is_given_back).for_each(|it| it.leader = it.first);
            self.planner.look(self.now, false, 0.0, &self.sights);
            (first, accused, bids.into_keys().collect())
        }
    }

    #[test]
    fn slow_leaders_are_accused_within_the_burst_and_one_shard_is_taken() {
        let outcome = Site::new().burst(&[SLOW, [(4, 400, 6), (5, 400, 6)]].concat());
        assert_eq!(outcome, (Some(575), vec![1, 2], vec![2]));
    }

    #[test]
    fn a_winner_hands_back_after_the_burst_unless_it_has_won_the_same_shard_in_the_last() {
        let (mut site, loads): (_, [&[Load]; _]) =
            (Site::new(), [&SLOW, &[], &SLOW, &SLOW, &[], &[], &[]]);
        let is_kept = loads.map(|odd| {
            site.burst(odd);
            site.sights[2].leader == NodeId(0)
        });
        assert_eq!(is_kept, [false, false, false, true, true, true, false]);
    }

    #[test]
    fn nobody_is_accused_for_hot_shards_nor_one_that_waits_for_a_lock_nor_a_small_difference() {
        let loads: [&[_]; 3] =
            [&[(2, 4000, 20), (3, 4000, 20)], &[(2, 400, 0)], &[(2, 400, 14), (3, 400, 14)]];
        for odd in loads {
            let mut site = Site::new();
            (0..20).for_each(|_| assert_eq!(site.burst(odd), Outcome::default(), "{odd:?}"));
        }
    }

    #[test]
    fn a_server_takes_nothing_if_it_has_more_left_or_is_accused_or_has_lost_a_lead() {
        let bids = |prepare: fn(&mut Site), own: &[Load]| {
            let mut site = Site::new();
            prepare(&mut site);
            site.burst(&[&SLOW, own].concat()).2
        };
        assert_eq!(bids(|_| (), &[(0, 4000, 20), (1, 4000, 20)]), [0_u16; 0]);
        assert_eq!(bids(|site| site.accused_by = 0.5, &[]), [0_u16; 0]);
        assert_eq!(bids(|site| site.sights[0].leader = NodeId(7), &[]), [0_u16; 0]);
    }

    #[test]
    fn a_leader_grants_bids_only_while_it_is_behind_and_hands_nothing_back_in_a_burst() {
        let Site { mut planner, now, sights, .. } = Site::new();
        let wishes = [(false, 0.0), (true, 0.5), (true, 0.6)].map(|(is_in_burst, accused_by)| {
            planner.look(now, is_in_burst, accused_by, &sights);
            planner.wish(ShardId(0))
        });
        assert_eq!(wishes, [Wish::AsPlaced, Wish::Lead, Wish::Follow]);
    }
}
