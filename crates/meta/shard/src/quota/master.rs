//! The quota master, which shares each limit out among the shards, in rounds.
//!
//! A round has every shard count some accounts, and brings the grants that follow from the last
//! round's counts. The next begins when all have logged it. A shard takes a grant only right after the
//! count that it rests on, so of two masters only one's grants can follow any count. Nothing here is
//! logged: a new master counts afresh.

use std::collections::BTreeMap;

use shoal_namespace::{Count, Round, View};
use shoal_proto::lock::Stamp;
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::quota::{Account, Amount, QUOTA_MASTER};
use shoal_proto::timeouts::RESEND_PERIOD;
use shoal_proto::{ShardId, Time};

use super::{Allotment, Holding, Verdict, Want};
use crate::leader::Turn;
use crate::peer::Message;

#[derive(Default)]
pub struct Master {
    /// The accounts to be counted.
    due: BTreeMap<Account, Demand>,
    /// Where the next round begins among those, so that all get their turn.
    next_due: Option<Account>,
    /// The accounts that the latest round counts.
    counting: Vec<(Count, Demand)>,
    /// The latest round, for each shard that has yet to answer it.
    awaited: BTreeMap<ShardId, Allotment>,
    /// The other shards' answers, each in the order of `counting`.
    holdings: BTreeMap<ShardId, Vec<Holding>>,
    stamp: Stamp,
    resend_at: Time,
    /// How many shards have been told of all limits.
    shards: u16,
}

#[derive(Default)]
struct Demand {
    wants: BTreeMap<ShardId, Want>,
    is_recall: bool,
}

impl Master {
    /// Has all shards told of this account's limit.
    pub fn announce(&mut self, account: Account) {
        self.due.entry(account).or_default();
    }

    pub fn on_wants(&mut self, from: ShardId, wants: Vec<(Account, Want)>) {
        for (account, want) in wants {
            self.due.entry(account).or_default().wants.insert(from, want);
        }
    }

    pub fn on_holdings(&mut self, from: ShardId, stamp: Stamp, holdings: Vec<Holding>) {
        let fits = stamp == self.stamp && holdings.len() == self.counting.len();
        if fits && self.awaited.remove(&from).is_some() {
            self.holdings.insert(from, holdings);
        }
    }

    fn is_ready(&self) -> bool {
        self.awaited.is_empty() && !(self.counting.is_empty() && self.due.is_empty())
    }

    fn begin_round(&mut self, stamp: Stamp, view: View<'_>) {
        let follows = std::mem::replace(&mut self.stamp, stamp);
        let round = Round { stamp, follows, ..Round::default() };
        let empty = Allotment { round, verdicts: Vec::new() };
        self.awaited = (0..self.shards).map(|shard| (ShardId(shard), empty.clone())).collect();

        // An account is not counted in the round that brings its grants, or a recall would take them
        // back before they could be used.
        let mut resting = Vec::new();
        for (index, (count, demand)) in std::mem::take(&mut self.counting).into_iter().enumerate() {
            let holdings = self.holdings.iter().map(|(shard, all)| (*shard, all[index]));
            if self.settle(count, demand, holdings.collect()) {
                resting.extend(self.due.remove_entry(&count.account));
            }
        }
        self.holdings.clear();

        let mut accounts = Vec::from_iter(self.due.keys().copied());
        let first = accounts.partition_point(|account| Some(*account) < self.next_due);
        accounts.rotate_left(first);
        self.next_due = accounts.get(PAGE_ITEMS).copied();
        for account in accounts.into_iter().take(PAGE_ITEMS) {
            let demand = self.due.remove(&account).expect("it is due");
            let count = Count { account, limit: view.limit(account), is_recall: demand.is_recall };
            self.awaited.values_mut().for_each(|allotment| allotment.round.counts.push(count));
            self.counting.push((count, demand));
        }
        self.due.extend(resting);
    }

    /// Puts an account's grants and verdicts in the next round, and returns true, unless it needs a recall.
    fn settle(&mut self, count: Count, demand: Demand, holdings: Vec<(ShardId, Holding)>) -> bool {
        let Count { account, limit, is_recall } = count;
        let used = holdings.iter().fold(Amount::ZERO, |sum, (_, holding)| sum + holding.used);
        let free = (limit - used).positive();
        let need = |shard| demand.wants.get(&shard).map(|want| want.need.min(free));
        let mut claims = Vec::from_iter(holdings.iter().map(|(at, it)| (*at, it.left, need(*at))));
        // Whoever comes first gets all that it needs.
        let first = self.stamp.serial as usize % claims.len().max(1);
        claims.rotate_left(first);

        let (grants, is_enough) = share_out(free, &claims);
        if !is_enough && !is_recall && claims.iter().any(|(_, left, _)| *left != Amount::ZERO) {
            let due = self.due.entry(account).or_default();
            // Those that have come since are newer.
            let wants = demand.wants.into_iter().chain(std::mem::take(&mut due.wants));
            *due = Demand { wants: wants.collect(), is_recall: true };
            return false;
        }
        for ((shard, ..), grant) in claims.iter().zip(grants) {
            let Some(Allotment { round, verdicts }) = self.awaited.get_mut(shard) else { continue };
            round.grants.extend((grant != Amount::ZERO).then_some((account, grant)));
            let verdict = |want: &Want| (account, Verdict { free, asked: want.asked });
            verdicts.extend(demand.wants.get(shard).map(verdict));
        }
        true
    }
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
        if self.config.id != QUOTA_MASTER {
            return;
        }
        let (now, view) = (self.cx.now, View(self.cx.store));
        let master = &mut self.leader.quotas.master;
        // A new master cannot know whom the last one has told, and a new shard knows of no limit.
        if std::mem::replace(&mut master.shards, self.config.shards) < self.config.shards {
            view.limited_accounts().for_each(|account| master.announce(account));
        }
        if master.is_ready() {
            let stamp = self.new_txn().stamp;
            self.leader.quotas.master.begin_round(stamp, View(self.cx.store));
        } else if master.awaited.is_empty() || now < master.resend_at {
            return;
        }
        self.leader.quotas.master.resend_at = now + RESEND_PERIOD;
        for (shard, allotment) in self.leader.quotas.master.awaited.clone() {
            self.send(shard, Message::Allotment(allotment));
        }
    }
}
