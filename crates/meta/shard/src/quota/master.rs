//! The quota master, which shares each limit out among the shards, in rounds.
//!
//! A round has every shard count some accounts, or brings the grants that follow from the last round's
//! counts. The next begins when all have logged it. A shard takes a grant only right after the count
//! that it rests on, so of two masters only one's grants can follow any count. Only the number of shards
//! is logged: a new master counts afresh.
//!
//! All the accounts that a shard wants are counted together and granted together, and the shards take
//! turns to come first in all of them. Else two changes could each get a part of what both need, for ever.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shoal_namespace::{Count, Record, Round, View};
use shoal_proto::level::Level;
use shoal_proto::lock::Stamp;
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::quota::{Account, Amount, Grace, QUOTA_MASTER};
use shoal_proto::timeouts::RESEND_PERIOD;
use shoal_proto::{ShardId, Time};

use super::{Allotment, Holding, Verdict, Want};
use crate::leader::Turn;
use crate::peer::Message;

#[derive(Default)]
pub struct Master {
    /// The accounts of whose limits the shards are yet to be told.
    announced: BTreeSet<Account>,
    /// Those to announce once the log has applied so far.
    logging: VecDeque<(u64, Vec<Account>)>,
    /// The latest of each shard.
    wants: BTreeMap<ShardId, Vec<(Account, Want)>>,
    /// Whose needs are met first. Those of the next shards follow.
    first: ShardId,
    /// The accounts that the latest round counts, and who wants them.
    counting: Vec<(Count, Demand)>,
    /// The latest round, for each shard that has yet to answer it.
    awaited: BTreeMap<ShardId, Allotment>,
    /// The other shards' answers, each in the order of `counting`.
    holdings: BTreeMap<ShardId, Vec<Holding>>,
    /// How much of what those use may be about to be freed, in the same order. No grant rests on that, and no refusal.
    falls: Vec<Amount>,
    stamp: Stamp,
    resend_at: Time,
    /// How many shards have been told of all limits.
    shards: u16,
    /// Those that wait for their [`Message::Limits`].
    joiners: BTreeSet<ShardId>,
    /// The log position after the last [`Record::CountShards`].
    counted_at: u64,
}

type Demand = BTreeMap<ShardId, Want>;

impl Master {
    /// Has all shards told of this account's limit.
    pub fn announce(&mut self, account: Account) {
        self.announced.insert(account);
    }

    pub fn announce_after(&mut self, position: u64, accounts: Vec<Account>) {
        self.logging.push_back((position, accounts));
    }

    pub fn on_join(&mut self, from: ShardId) {
        self.joiners.insert(from);
    }

    pub fn on_wants(&mut self, from: ShardId, wants: Vec<(Account, Want)>) {
        self.wants.insert(from, wants);
    }

    pub fn on_holdings(
        &mut self,
        from: ShardId,
        stamp: Stamp,
        holdings: Vec<Holding>,
        falls: Vec<Amount>,
    ) {
        let fits = stamp == self.stamp && holdings.len() == self.counting.len();
        if fits && self.awaited.remove(&from).is_some() {
            self.holdings.insert(from, holdings);
            self.falls.iter_mut().zip(falls).for_each(|(sum, fall)| *sum += fall);
        }
    }

    fn is_ready(&self) -> bool {
        let is_idle =
            self.counting.is_empty() && self.announced.is_empty() && self.wants.is_empty();
        self.awaited.is_empty() && !is_idle
    }

    /// Returns the graces that the last round's counts have ended.
    fn begin_round(
        &mut self,
        stamp: Stamp,
        view: View<'_>,
        level: Level,
    ) -> Vec<(Account, [Grace; 2])> {
        let follows = std::mem::replace(&mut self.stamp, stamp);
        let round = Round { stamp, follows, ..Round::default() };
        let empty = Allotment { round, verdicts: Vec::new() };
        self.awaited = (0..self.shards).map(|shard| (ShardId(shard), empty.clone())).collect();
        let mut graces = Vec::new();
        if self.counting.is_empty() {
            self.take_due();
        } else {
            self.settle(view, &mut graces);
        }
        if !self.counting.is_empty() {
            self.count_changed_defaults();
        }
        self.holdings.clear();
        self.falls = vec![Amount::ZERO; self.counting.len()];
        for (count, _) in &mut self.counting {
            let policy = view.policy(count.account);
            count.limit = policy.working_limit();
            count.grace_end = policy.grace_end().filter(|_| level >= Level::SIX);
            if let Account::Project(project) = count.account {
                count.retention = view.retention_setting(project);
            }
            self.awaited.values_mut().for_each(|allotment| allotment.round.counts.push(*count));
        }
        graces
    }

    /// Begins to count a page of announcements, and about a page of wants.
    fn take_due(&mut self) {
        let announced = std::iter::from_fn(|| self.announced.pop_first()).take(PAGE_ITEMS);
        let mut due = BTreeMap::from_iter(announced.map(|account| (account, Demand::new())));
        let mut askers = Vec::from_iter(self.wants.keys().copied());
        askers.sort_by_key(|shard| *shard <= self.first);
        self.first = askers.first().copied().unwrap_or(self.first);
        for shard in askers {
            for (account, want) in self.wants.remove(&shard).into_iter().flatten() {
                due.entry(account).or_default().insert(shard, want);
            }
            if due.len() >= PAGE_ITEMS {
                break;
            }
        }
        self.counting = due.into_iter().map(|(account, demand)| (count(account), demand)).collect();
    }

    /// Invariant: a shard hears of a default no later than of a limit that follows from it. Else it could
    /// miss a default that is soon changed back, and keep the allowances that were granted under it.
    fn count_changed_defaults(&mut self) {
        for account in [Account::User(0), Account::Group(0), Account::Project(0)] {
            if self.announced.remove(&account)
                && self.counting.iter().all(|(count, _)| count.account != account)
            {
                self.counting.insert(0, (count(account), Demand::new()));
            }
        }
    }

    /// Puts the grants and verdicts of all that was counted in the next round, unless an account needs
    /// a recall or its limit is changing. Then all are counted again.
    fn settle(&mut self, view: View<'_>, graces: &mut Vec<(Account, [Grace; 2])>) {
        let (mut shares, mut is_settled) = (Vec::new(), true);
        for (index, (count, demand)) in self.counting.iter_mut().enumerate() {
            let holdings = self.holdings.iter().map(|(shard, all)| (*shard, all[index]));
            let used = holdings.clone().fold(Amount::ZERO, |sum, (_, it)| sum + it.used);
            let policy = view.policy(count.account);
            let reviewed = policy.after_at_most(used);
            graces.extend((reviewed != policy).then_some((count.account, reviewed.graces())));
            is_settled &= reviewed.working_limit() == count.limit;
            let free = (count.limit - used).positive();
            let need = |shard| demand.get(&shard).map(|want| want.need.min(free));
            let mut claims = Vec::from_iter(holdings.map(|(at, it)| (at, it.left, need(at))));
            claims.sort_by_key(|(shard, ..)| *shard < self.first);

            let (grants, is_enough) = share_out(free, &claims);
            let left = claims.iter().fold(Amount::ZERO, |sum, (_, left, _)| sum + *left);
            let is_any_left = left != Amount::ZERO;
            // A shard that has gone back may hold what it had given up.
            let is_overgranted = count.limit != Amount::UNLIMITED && !free.covers(left);
            // A recall also has the shards find out which unlinked files can go.
            let fall = self.falls[index];
            let is_short = !is_enough || demand.values().any(|want| !free.covers(want.need));
            let must_give_up = !is_enough || !count.limit.covers(used) || is_overgranted;
            if !count.is_recall && (must_give_up && is_any_left || is_short && fall != Amount::ZERO)
            {
                (count.is_recall, is_settled) = (true, false);
            }
            // What is about to be freed may end an expired grace.
            let most_free =
                (policy.after_at_most(used - fall).working_limit() - used + fall).positive();
            shares.push((most_free, claims.into_iter().map(|(shard, ..)| shard).zip(grants)));
        }
        if !is_settled {
            return;
        }
        for ((Count { account, .. }, demand), (free, grants)) in self.counting.drain(..).zip(shares)
        {
            for (shard, grant) in grants {
                let Some(Allotment { round, verdicts }) = self.awaited.get_mut(&shard) else {
                    continue;
                };
                round.grants.extend((grant != Amount::ZERO).then_some((account, grant)));
                let verdict = |want: &Want| (account, Verdict { free, asked: want.asked });
                verdicts.extend(demand.get(&shard).map(verdict));
            }
        }
    }
}

/// Its limit is filled in for each round.
fn count(account: Account) -> Count {
    Count { account, limit: Amount::ZERO, is_recall: false, retention: None, grace_end: None }
}

/// What to add to each shard's allowance, given what it has left and may need, and whether that meets
/// every need. Together they never exceed `free`.
///
/// Half of what is free is spread over all shards, so that a checkpoint finds it in place, and a quarter
/// over those that ask. The rest is kept for the next to ask.
fn share_out(free: Amount, claims: &[(ShardId, Amount, Option<Amount>)]) -> (Vec<Amount>, bool) {
    let mut spare = claims.iter().fold(free, |spare, (_, left, _)| spare - *left).positive();
    let mut grants = vec![Amount::ZERO; claims.len()];
    let mut raise = |level: &dyn Fn(Option<Amount>) -> Amount| {
        let mut is_enough = true;
        for ((_, left, need), grant) in claims.iter().zip(&mut grants) {
            let lack = (level(*need) - *left - *grant).positive();
            is_enough &= spare.covers(lack);
            (*grant, spare) = (*grant + lack.min(spare), (spare - lack).positive());
        }
        is_enough
    };
    let is_enough = raise(&|need| need.unwrap_or_default());
    let askers = claims.iter().filter(|(.., need)| need.is_some()).count();
    let (for_all, for_askers) = (free.share(2 * claims.len()), free.share(4 * askers));
    raise(&|need| need.map_or(for_all, |need| need + for_all + for_askers));
    (grants, is_enough)
}

impl Turn<'_, '_> {
    pub(super) fn advance_master(&mut self) {
        // A round that left a shard out would grant again what that one uses.
        if self.config.id != QUOTA_MASTER || self.config.shards == 0 {
            return;
        }
        let shards = self.config.shards.max(self.namespace.ledger().standing().shards);
        self.admit_joiners(shards);
        self.advance_survey(shards);
        let (now, view) = (self.cx.now, View(self.cx.store));
        let (master, log) = (&mut self.leader.quotas.master, &self.leader.log);
        while let Some((_, accounts)) = master.logging.pop_front_if(|it| log.has_applied(it.0)) {
            master.announced.extend(accounts);
        }
        // A new master cannot know whom the last one has told, and a new shard knows of no limit.
        if std::mem::replace(&mut master.shards, shards) < shards {
            master.announced.extend(view.accounts_with_policies());
        }
        if master.is_ready() {
            let stamp = self.new_txn().stamp;
            let graces = self.leader.quotas.master.begin_round(
                stamp,
                View(self.cx.store),
                self.config.level,
            );
            self.log_graces(graces);
        } else if master.awaited.is_empty() || now < master.resend_at {
            return;
        }
        self.leader.quotas.master.resend_at = now + RESEND_PERIOD;
        for (shard, allotment) in self.leader.quotas.master.awaited.clone() {
            self.send(shard, Message::Allotment(allotment));
        }
    }

    /// A shard gets its limits only once the log says that it is to be counted.
    fn admit_joiners(&mut self, shards: u16) {
        let Some(last) = self.leader.quotas.master.joiners.last().copied() else { return };
        if !self.is_serving() || !self.leader.log.has_applied(self.leader.quotas.master.counted_at)
        {
            return;
        }
        if self.namespace.ledger().standing().shards <= last.0 {
            self.leader.log.note(Record::CountShards(shards.max(last.0.saturating_add(1))));
            self.leader.quotas.master.counted_at = self.leader.log.end();
            return;
        }
        let accounts = self.view().accounts_with_policies().into_iter();
        self.leader.quotas.master.announced.extend(accounts.clone());
        let mut limits =
            Vec::from_iter(accounts.map(|it| (it, self.view().policy(it).working_limit())));
        let retentions = Vec::from_iter(limits.iter().filter_map(|(account, _)| match *account {
            Account::Project(project) => Some((project, self.view().retention_setting(project)?)),
            _ => None,
        }));
        limits.retain(|(_, limit)| *limit != Amount::UNLIMITED);
        // The next round tells the times too, but it may wait for a shard that is down.
        let terms = match retentions.is_empty() {
            true => Message::Limits(limits),
            false => Message::Terms(limits, retentions),
        };
        for shard in std::mem::take(&mut self.leader.quotas.master.joiners) {
            self.send(shard, terms.clone());
        }
    }
}
