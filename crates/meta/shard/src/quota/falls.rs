//! Tells the quota master whose use has fallen. A survey that only came by the clock could miss that an account
//! has been within its soft limit, and let its grace run on.

use std::collections::BTreeSet;

use shoal_proto::meta::PAGE_ITEMS;
use shoal_proto::quota::{Account, QUOTA_MASTER};

use crate::leader::Turn;
use crate::peer::Message;

#[derive(Default)]
pub struct Falls {
    untold: BTreeSet<Account>,
    /// Only a survey begins a grace, so the master need hear of an account only once between two.
    since_survey: BTreeSet<Account>,
}

impl Falls {
    pub fn note(&mut self, owners: BTreeSet<[Account; 3]>) {
        let limitable = owners.into_iter().flatten().filter(|it| !it.holds_defaults());
        self.untold.extend(limitable.filter(|it| self.since_survey.insert(*it)));
    }

    pub fn on_survey(&mut self) {
        self.since_survey.clear();
    }
}

impl Turn<'_, '_> {
    pub(super) fn tell_falls(&mut self) {
        let quotas = &mut self.leader.quotas;
        quotas.falls.note(quotas.unlinked.take_fallen());
        let page = std::iter::from_fn(|| quotas.falls.untold.pop_first()).take(PAGE_ITEMS);
        let page = Vec::from_iter(page);
        if !page.is_empty() {
            self.send(QUOTA_MASTER, Message::Fallen(page));
        }
    }
}
