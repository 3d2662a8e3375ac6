//! How the quota master stores each account's [`Policy`].
//!
//! Hard limits are in `LIMITS`, and all that level 4 added in `POLICIES`. The rows of a kind's id 0, which has no
//! limits itself, hold the kind's defaults and grace times.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_proto::quota::{Account, Amount, Grace, Policy, Rule, SetLimit, as_limit};
use shoal_state_machine::Store;

use crate::View;
use crate::tables::{LIMITS, POLICIES, RETENTION_SETTINGS};

/// An account's own part of a [`Rule`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredRule {
    /// Present if the account's own limits have been set at level 4, even to none.
    soft: Option<i64>,
    grace_time: Option<Duration>,
    grace: Grace,
}

impl View<'_> {
    /// Only the quota master knows.
    pub fn policy(self, account: Account) -> Policy {
        let [own, defaults] = [account, account.defaults()].map(|it| self.stored_rules(it));
        Policy(std::array::from_fn(|part| {
            let is_default = own[part].0 == i64::MAX && own[part].1.soft.is_none();
            let (hard, limits) = if is_default { defaults[part] } else { own[part] };
            Rule {
                hard,
                soft: limits.soft.unwrap_or(i64::MAX),
                grace_time: defaults[part].1.grace_time.unwrap_or(Rule::USUAL_GRACE_TIME),
                grace: own[part].1.grace,
                is_default,
            }
        }))
    }

    /// Every account whose policy may differ from its kind's defaults, and the defaults themselves.
    pub fn accounts_with_policies(self) -> Vec<Account> {
        let limited = LIMITS.all(self.0, &()).into_iter().map(|(account, _)| account);
        let others = POLICIES.all(self.0, &()).into_iter().map(|(account, _)| account);
        let mut accounts = Vec::from_iter(limited.chain(others));
        accounts.sort();
        accounts.dedup();
        accounts
    }

    /// The shortest grace time of any soft limit.
    pub fn shortest_grace_time(self) -> Option<Duration> {
        let policies = POLICIES.all(self.0, &()).into_iter();
        let rules = policies.flat_map(|(account, _)| self.policy(account).0);
        let watched = rules.filter(|rule| rule.soft < i64::MAX || rule.grace != Grace::Unused);
        watched.map(|rule| rule.grace_time).min()
    }

    fn stored_rules(self, account: Account) -> [(i64, StoredRule); 2] {
        let hard = LIMITS.get(self.0, &account).map_or(Amount::UNLIMITED, |(_, limit)| limit);
        let rules = POLICIES.get(self.0, &account).map(|(_, rules)| rules).unwrap_or_default();
        [(hard.bytes, rules[0]), (hard.inodes, rules[1])]
    }
}

pub(crate) fn set_limit(store: &mut dyn Store, set: SetLimit) {
    let (account, view) = (set.account, View(store));
    let (mut rules, in_force) = (view.stored_rules(account), view.policy(account).0);
    let new = set.policy.unwrap_or_default();
    for (part, new_hard) in [set.bytes, set.inodes].into_iter().enumerate() {
        let (hard, rule) = &mut rules[part];
        if new.returns_to_default {
            (*hard, rule.soft) = (i64::MAX, None);
        } else if set.policy.is_some() && new_hard.or(new.soft[part]).is_some() {
            // The limit that is not named stays, even if it was a default.
            *hard = in_force[part].hard;
            rule.soft = Some(new.soft[part].map_or(in_force[part].soft, as_limit));
        }
        *hard = new_hard.map_or(*hard, as_limit);
        rule.grace_time = new.grace_time[part].or(rule.grace_time);
    }
    LIMITS.put(store, &account, &(account, rules.map(|(hard, _)| hard).into()));
    set.retention.iter().for_each(|time| RETENTION_SETTINGS.put(store, &account.id(), time));
    // Replicas of level 3 write no such row.
    if set.policy.is_some() {
        store_rules(store, account, rules.map(|(_, rule)| rule));
    }
}

pub(crate) fn set_graces(store: &mut dyn Store, account: Account, graces: [Grace; 2]) {
    let rules = View(store).stored_rules(account);
    let rule = |part: usize| StoredRule { grace: graces[part], ..rules[part].1 };
    store_rules(store, account, [0, 1].map(rule));
}

fn store_rules(store: &mut dyn Store, account: Account, rules: [StoredRule; 2]) {
    match rules == [StoredRule::default(); 2] {
        true => POLICIES.delete(store, &account),
        false => POLICIES.put(store, &account, &(account, rules)),
    }
}
