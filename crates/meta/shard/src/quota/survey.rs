//! The quota master's survey, which adds up what each account uses on all shards, a page at a time.
//!
//! It starts and ends the grace of soft limits, and tells `df` a project's room. Unlike a round it is not logged,
//! so no grant may rest on it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_namespace::Record;
use shoal_proto::level::Level;
use shoal_proto::lock::Stamp;
use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::quota::{Account, Amount, Grace, Usage};
use shoal_proto::timeouts::RESEND_PERIOD;
use shoal_proto::{Caller, HashMap, ShardId, Time};

use crate::leader::{Blocked, Turn};
use crate::peer::Message;
use crate::waits::{Event, OpId};

/// Soft limits are surveyed four times in the shortest grace time, within these bounds.
const SHORTEST_PERIOD: Duration = Duration::from_secs(1);
const LONGEST_PERIOD: Duration = Duration::from_secs(60);
/// How old the use that `df` shows may be. It waits as long for a newer figure.
const ROOM_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Surveyor {
    page: Option<Page>,
    soft_limits_due: Time,
    /// The accounts whose use has fallen on some shard. If one is in its grace, a survey is due.
    fallen: BTreeSet<Account>,
    /// Such a survey waits until then, so that a long `rm` leaves the shards time for other work.
    rests_until: Time,
    /// Somebody waits for the projects' use.
    are_projects_wanted: bool,
    /// What the projects used at the last survey that ended, and when that began.
    projects: Option<(HashMap<u32, Amount>, Time)>,
}

/// The accounts from `first` on, as far as one answer of each shard reaches.
struct Page {
    stamp: Stamp,
    first: Account,
    /// The last account that every full answer has reached.
    last: Option<Account>,
    awaited: BTreeSet<ShardId>,
    resend_at: Time,
    sums: BTreeMap<Account, Amount>,
    /// Of this survey's earlier pages.
    projects: HashMap<u32, Amount>,
    began: Time,
}

impl Surveyor {
    /// A limit or a grace time has changed.
    pub fn review_soft_limits(&mut self) {
        self.soft_limits_due = Time::default();
    }

    pub fn on_fallen(&mut self, accounts: Vec<Account>) {
        self.fallen.extend(accounts);
    }

    pub fn on_answer(&mut self, from: ShardId, stamp: Stamp, usage: Vec<Usage>) {
        let Some(page) = self.page.as_mut().filter(|page| page.stamp == stamp) else { return };
        if page.awaited.remove(&from) {
            let last = usage.get(PAGE_ITEMS - 1).map(|usage| usage.account);
            page.last = page.last.into_iter().chain(last).min();
            usage.iter().for_each(|it| *page.sums.entry(it.account).or_default() += it.used);
        }
    }
}

impl Turn<'_, '_> {
    pub fn answer_survey(&mut self, master: ShardId, stamp: Stamp, first: Account) {
        if self.is_serving() && self.leader.collector.knows_all() {
            self.leader.quotas.falls.on_survey();
            let usage = self.usage(&Caller::root(), first, u16::MAX);
            self.send(master, Message::Surveyed(stamp, usage));
        }
    }

    /// A project's use, and the limit that it can count on. `None` if it has no limit.
    pub fn project_room(
        &mut self,
        id: OpId,
        arrived: Time,
        project: u32,
    ) -> Result<Option<Usage>, Blocked> {
        let account = Account::Project(project);
        let limit = self.view().policy(account).lasting_limit();
        if account.holds_defaults() || limit == Amount::UNLIMITED {
            return Ok(None);
        }
        let surveyor = &mut self.leader.quotas.surveyor;
        let is_fresh = surveyor.projects.as_ref().is_some_and(|it| arrived - it.1 < ROOM_AGE);
        if !is_fresh && self.cx.now < arrived + ROOM_AGE {
            surveyor.are_projects_wanted = true;
            self.leader.waits.wake_at(id, arrived + ROOM_AGE);
            return Err(self.block_on(id, Event::Surveyed));
        }
        let used = surveyor.projects.as_ref().and_then(|(used, _)| used.get(&project).copied());
        Ok(Some(Usage::new(account, used.unwrap_or_default().positive(), limit)))
    }

    pub(super) fn advance_survey(&mut self, shards: u16) {
        let now = self.cx.now;
        let next = match self.leader.quotas.surveyor.page.take_if(|it| it.awaited.is_empty()) {
            Some(page) => self.end_page(page),
            None => self.due_survey().map(|first| (first, HashMap::default(), now)),
        };
        if let Some((first, projects, began)) = next {
            let (stamp, awaited) = (self.new_txn().stamp, (0..shards).map(ShardId).collect());
            let (last, sums) = (None, BTreeMap::new());
            let page = Page { stamp, first, last, awaited, resend_at: now, sums, projects, began };
            self.leader.quotas.surveyor.page = Some(page);
        }
        let page = self.leader.quotas.surveyor.page.as_mut();
        let Some(page) = page.filter(|page| page.resend_at <= now) else { return };
        page.resend_at = now + RESEND_PERIOD;
        let message = Message::Survey(page.stamp, page.first);
        page.awaited.clone().into_iter().for_each(|shard| self.send(shard, message.clone()));
    }

    /// The account at which a new survey is to begin. Projects come last.
    fn due_survey(&mut self) -> Option<Account> {
        if self.leader.quotas.surveyor.page.is_some() || !self.is_serving() {
            return None;
        }
        let fallen = std::mem::take(&mut self.leader.quotas.surveyor.fallen);
        if fallen.into_iter().any(|it| self.view().policy(it).graces() != [Grace::Unused; 2]) {
            let surveyor = &mut self.leader.quotas.surveyor;
            surveyor.soft_limits_due = surveyor.soft_limits_due.min(surveyor.rests_until);
        }
        if self.leader.quotas.surveyor.soft_limits_due <= self.cx.now {
            let grace_time = self.view().shortest_grace_time();
            let period = grace_time.map_or(LONGEST_PERIOD, |it| it / 4);
            self.leader.quotas.surveyor.soft_limits_due =
                self.cx.now + period.clamp(SHORTEST_PERIOD, LONGEST_PERIOD);
            if grace_time.is_some() {
                return Some(Account::User(0));
            }
        }
        self.leader.quotas.surveyor.are_projects_wanted.then_some(Account::Project(0))
    }

    /// Returns where the next page begins, with what the survey has found so far.
    fn end_page(&mut self, page: Page) -> Option<(Account, HashMap<u32, Amount>, Time)> {
        let Page { first, last, mut sums, mut projects, began, .. } = page;
        // No shard lists an account that has deleted everything.
        for account in self.view().accounts_with_policies() {
            sums.entry(account).or_default();
        }
        sums.retain(|it, _| first <= *it && last.is_none_or(|last| *it <= last));
        let mut graces = Vec::new();
        for (account, used) in sums.into_iter().filter(|(account, _)| !account.holds_defaults()) {
            let policy = self.view().policy(account);
            let after = policy.after(used, self.cx.wall);
            graces.extend((after != policy).then_some((account, after.graces())));
            // A grace time or a default has changed, or the level.
            if self.config.level >= Level::SIX
                && policy.grace_end() != self.namespace.ledger().grace_end(account)
            {
                self.leader.quotas.master.announce(account);
            }
            if let Account::Project(id) = account {
                projects.insert(id, used);
            }
        }
        self.log_graces(graces);
        if let Some(last) = last {
            return Some((last, projects, began));
        }
        let surveyor = &mut self.leader.quotas.surveyor;
        (surveyor.projects, surveyor.are_projects_wanted) = (Some((projects, began)), false);
        surveyor.rests_until = self.cx.now + (2 * (self.cx.now - began)).min(SHORTEST_PERIOD);
        self.leader.waits.signal(Event::Surveyed);
        None
    }

    /// The shards are told the new working limits once the record has applied.
    pub(super) fn log_graces(&mut self, graces: Vec<(Account, [Grace; 2])>) {
        if !graces.is_empty() {
            let accounts = Vec::from_iter(graces.iter().map(|(account, _)| *account));
            self.leader.log.note(Record::Graces(graces));
            self.leader.quotas.master.announce_after(self.leader.log.end(), accounts);
        }
    }
}
