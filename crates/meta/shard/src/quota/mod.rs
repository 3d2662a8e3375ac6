//! A leader's part in quotas: holding a change back while an allowance does not cover it, asking the
//! quota master for more, and logging its rounds.

mod falls;
mod master;
mod survey;
mod unlinked;

use std::collections::BTreeMap;
use std::time::Duration;

use falls::Falls;
pub use master::Master;
use serde::{Deserialize, Serialize};
use shoal_namespace::{Charge, Count, Outcome, Record, Round, Shortfall, Step};
use shoal_proto::lock::Stamp;
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::quota::{Account, Amount, Policy, QUOTA_MASTER, Usage};
use shoal_proto::timeouts::RESEND_PERIOD;
use shoal_proto::{Caller, Errno, FileId, HashMap, HashSet, Time};
use survey::Surveyor;
use unlinked::Unlinked;

use crate::leader::{Blocked, Turn};
use crate::peer::Message;
use crate::waits::{Event, OpId};

/// What a shard's waiting changes need of an account, together.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Want {
    need: Amount,
    /// The leader's term, and its latest operation when it asked.
    asked: Stamp,
}

/// How much of a limit was unused, or might be about to be freed, by a count that began after a [`Want`] was sent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Verdict {
    free: Amount,
    asked: Stamp,
}

/// A shard's answer to a count.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Holding {
    used: Amount,
    left: Amount,
}

/// A round, as one shard gets it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Allotment {
    round: Round,
    verdicts: Vec<(Account, Verdict)>,
}

#[derive(Default)]
pub struct Quotas {
    /// What waits for each account.
    wants: BTreeMap<Account, Amount>,
    /// When to tell the master of those, or to ask to join.
    ask_at: Time,
    /// The master has answered a [`Message::Join`] of this leader's.
    is_admitted: bool,
    verdicts: HashMap<Account, Verdict>,
    /// The round in the log, and the position after it.
    logging: Option<(Allotment, u64)>,
    pub unlinked: Unlinked,
    pub falls: Falls,
    /// These have work only on the [`QUOTA_MASTER`].
    pub master: Master,
    pub surveyor: Surveyor,
}

impl Turn<'_, '_> {
    /// Invariant: a shard changes nothing before it has joined. Else a new one would
    /// know of no limit, and the master could grant again what it uses.
    pub fn knows_limits(&self) -> bool {
        self.namespace.ledger().standing().has_joined
    }

    pub fn on_limits(&mut self, limits: Vec<(Account, Amount)>, retentions: Vec<(u32, Duration)>) {
        self.leader.quotas.is_admitted = true;
        if !self.namespace.ledger().standing().has_joined {
            if !retentions.is_empty() {
                self.leader.log.note(Record::Retentions(retentions));
            }
            self.leader.log.note(Record::Joined(limits));
        }
    }

    /// What a change lacks. A deleted file that nobody has open may still be charged, but its account is not
    /// shown that. So restoring it takes an allowance too, and the wait for one ends that charge.
    pub fn shortfall(&self, steps: &[Step], outcome: &Outcome) -> Shortfall {
        let (ledger, view, shard) = (self.namespace.ledger(), self.view(), self.config.id);
        let is_unheld = |file| {
            view.attr(file).is_some_and(|it| it.links == 0)
                && !self.leader.quotas.unlinked.is_held(file)
        };
        match steps.iter().find(|it| matches!(it, Step::Restore { file, .. } if is_unheld(*file))) {
            Some(step) => ledger.shortfall_anew(view, shard, step),
            None => ledger.shortfall(view, shard, steps, outcome),
        }
    }

    /// Waits for what a change lacks, unless it has to be refused. It is refused only by a count that
    /// began after it `came`, and so has every deletion before it.
    pub fn await_allowance(
        &mut self,
        id: OpId,
        came: OpId,
        began: Time,
        shortfall: &Shortfall,
    ) -> Result<(), Blocked> {
        let came = Stamp { term: self.leader.term(), serial: came.0 };
        let quotas = &mut self.leader.quotas;
        let verdict = |account| quotas.verdicts.get(account).filter(|it| came <= it.asked);
        let is_refused = |(account, need)| verdict(account).is_some_and(|it| !it.free.covers(need));
        if shortfall.iter().map(|(account, need)| (account, *need)).any(is_refused) {
            return Ok(());
        }
        // Those that find no place are woken with the rest, and ask then.
        if quotas.wants.len() < PAGE_ITEMS {
            // Room can be long in coming, and each round costs every shard a sync.
            let pause = (self.cx.now - began).saturating_sub(4 * RESEND_PERIOD).min(RESEND_PERIOD);
            let ask_at = self.cx.now + pause;
            quotas.ask_at =
                if quotas.wants.is_empty() { ask_at } else { quotas.ask_at.min(ask_at) };
            for (account, need) in shortfall {
                *quotas.wants.entry(*account).or_default() += *need;
            }
        }
        Err(self.block_on(id, Event::Allotted))
    }

    /// Has the master count the limited accounts of a file, which may be about to pass their limits.
    pub fn ask_for_count(&mut self, file: FileId) {
        let accounts = self.charge_of(file).into_iter().flat_map(|charge| charge.0);
        for account in accounts.filter(|it| self.namespace.ledger().left(*it) != Amount::UNLIMITED)
        {
            self.leader.quotas.wants.entry(account).or_default();
        }
    }

    pub fn on_allotment(&mut self, allotment: Allotment) {
        let (stamp, leader) = (allotment.round.stamp, &mut *self.leader);
        if leader.quotas.logging.as_ref().is_none_or(|(logging, _)| logging.round.stamp < stamp) {
            leader.log.note(Record::Quotas(allotment.round.clone()));
            leader.quotas.logging = Some((allotment, leader.log.end()));
        }
    }

    /// Call once a turn, before operations are woken.
    pub fn advance_quotas(&mut self) {
        let leader = &mut *self.leader;
        if let Some((allotment, _)) =
            leader.quotas.logging.take_if(|it| leader.log.has_applied(it.1))
            && allotment.round.stamp == self.namespace.ledger().round()
        {
            self.answer_round(allotment);
        }
        if self.knows_limits() {
            self.leader.waits.signal(Event::Joined);
        }
        self.ask_master();
        self.tell_falls();
        self.advance_master();
    }

    fn answer_round(&mut self, Allotment { round, verdicts }: Allotment) {
        let (ledger, quotas) = (self.namespace.ledger(), &mut self.leader.quotas);
        if !verdicts.is_empty() {
            quotas.verdicts.extend(verdicts);
            // Whoever still has to wait asks again.
            quotas.wants.clear();
            self.leader.waits.signal(Event::Allotted);
        }
        let counted = HashSet::from_iter(round.counts.iter().map(|count| count.account));
        let usage = ledger.usage(|account| counted.contains(&account));
        let holdings = round.counts.iter().map(|count| Holding {
            used: usage.get(&count.account).map_or(Amount::ZERO, |usage| usage.used),
            left: ledger.left(count.account),
        });
        let holdings = Vec::from_iter(holdings);
        if !ledger.standing().has_joined {
            return self.send(QUOTA_MASTER, Message::Holdings(round.stamp, holdings));
        }
        let falls = sums(self.falling_charges());
        let fall = |(count, holding): (&Count, &Holding)| match self.leader.collector.knows_all() {
            true => falls.get(&count.account).copied().unwrap_or_default(),
            false => holding.used.positive(),
        };
        let falls = round.counts.iter().zip(&holdings).map(fall).collect();
        self.send(QUOTA_MASTER, Message::FallingHoldings(round.stamp, holdings, falls));

        let recalled = round.counts.iter().filter(|count| count.is_recall);
        let recalled = HashSet::from_iter(recalled.map(|count| count.account));
        if self.may_begin_census() {
            let files = self.leader.quotas.unlinked.unheld_files(|it| recalled.contains(it));
            self.begin_census(files, false);
        }
    }

    /// The most that still counts though its deletion may have been acknowledged: unlinked files that nobody
    /// is known to have open, truncated ones that are being reclaimed, and what a prepared step would remove.
    fn falling_charges(&self) -> impl Iterator<Item = Charge> {
        let steps = self.view().prepared().into_iter().flat_map(|prepared| prepared.steps);
        let removed = steps.filter_map(|step| match step {
            Step::Unlink(file) | Step::Replaced(file) | Step::RemoveStripe(file) => Some(file),
            _ => None,
        });
        let files = self.leader.collector.backlogs().chain(removed);
        let charges = files.filter_map(|file| self.charge_of(file));
        charges.chain(self.leader.quotas.unlinked.unheld_charges())
    }

    pub fn charge_of(&self, file: FileId) -> Option<Charge> {
        match self.view().inode(file) {
            Some(inode) => Some(Charge::of(self.view(), &inode, self.config.id)),
            None => self.view().remains(file).as_ref().map(Charge::of_remains),
        }
    }

    fn ask_master(&mut self) {
        let Quotas { ref wants, ask_at, .. } = self.leader.quotas;
        // While a repair is due, this shard may have gone back to before some rounds.
        let may_be_behind = !self.config.trusts_links && !self.leader.quotas.is_admitted;
        let must_join = self.config.shards > 0 && (!self.knows_limits() || may_be_behind);
        if self.cx.now < ask_at || wants.is_empty() && !must_join {
            return;
        }
        let asked = Stamp { term: self.leader.term(), serial: self.leader.ops.last_id().0 };
        let wants = wants.iter().map(|(&account, &need)| (account, Want { need, asked }));
        let message = if must_join { Message::Join } else { Message::Wants(wants.collect()) };
        self.leader.quotas.ask_at = self.cx.now + RESEND_PERIOD;
        self.send(QUOTA_MASTER, message);
    }

    /// Without the unlinked files that nobody is known to have open.
    pub fn usage(&self, caller: &Caller, first: Account, count: u16) -> Vec<Usage> {
        let usage = self.namespace.ledger().usage(|it| first <= it && is_visible(caller, it));
        let unheld = sums(self.leader.quotas.unlinked.unheld_charges());
        let shown = usage.into_values().map(|usage| Usage {
            used: usage.used - unheld.get(&usage.account).copied().unwrap_or_default(),
            ..usage
        });
        let shown = shown.filter(|it| it.used != Amount::ZERO || it.limit != Amount::UNLIMITED);
        shown.take(PAGE_ITEMS.min(count.into())).collect()
    }

    /// Anybody may see the defaults.
    pub fn policies(&self, caller: &Caller, accounts: &[Account]) -> Result<Vec<Policy>, Errno> {
        if self.config.id != QUOTA_MASTER || accounts.len() > PAGE_ITEMS {
            return Err(Errno::Invalid);
        }
        let policy =
            |&account: &Account| match account.holds_defaults() || is_visible(caller, account) {
                true => Ok(self.view().policy(account)),
                false => Err(Errno::NotPermitted),
            };
        accounts.iter().map(policy).collect()
    }
}

fn is_visible(caller: &Caller, account: Account) -> bool {
    match account {
        Account::User(uid) => caller.is_root() || caller.uid == uid,
        Account::Group(gid) => caller.is_root() || caller.is_in(gid),
        Account::Project(_) => true,
    }
}

fn sums(charges: impl Iterator<Item = Charge>) -> HashMap<Account, Amount> {
    let mut sums = HashMap::<_, Amount>::default();
    for Charge(accounts, amount) in charges {
        accounts.into_iter().for_each(|account| *sums.entry(account).or_default() += amount);
    }
    sums
}
