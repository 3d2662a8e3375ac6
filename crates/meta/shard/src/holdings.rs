//! The locks and claims that an operation gathers on its way.

use shoal_locks::{DemandId, Round, Scope};
use shoal_proto::{FileId, SessionId};

use crate::claims::{Age, ClaimSet};
use crate::footprint::Scopes;
use crate::leader::{Blocked, Turn};
use crate::waits::{Event, OpId};

/// What an operation keeps from others. It must all be given back, with [`Turn::let_go`].
#[derive(Default)]
pub struct Holdings {
    /// Cache locks that are not granted, and the round in which they were recalled.
    withheld: (Scopes, Round),
    /// No other session can hold a handed-over lock that it spoils.
    pub passes_handed_over: bool,
    /// Its place among those who wait for a file's write locks.
    pub demand: Option<(FileId, DemandId)>,
    /// The file on which it keeps write locks from being granted.
    pub barrier: Option<FileId>,
    /// Its check that a file is not both run and written.
    pub rival_check: Option<(FileId, OpId)>,
    pub claimed: Option<(Age, ClaimSet)>,
}

impl Holdings {
    /// Whether it has recalled the locks of so many names that each plan takes long.
    pub fn are_many(&self) -> bool {
        self.withheld.0.len() > 16
    }

    /// Whether it keeps nothing from anybody.
    pub fn is_empty(&self) -> bool {
        self.withheld.0.is_empty() && self.claimed.is_none()
    }
}

impl Turn<'_, '_> {
    /// Waits until no client trusts a lock in `scopes`, and grants none until the holdings are
    /// let go. Locks of `spared` stay.
    pub fn revoke(
        &mut self,
        id: OpId,
        holdings: &mut Holdings,
        scopes: &Scopes,
        spared: Option<SessionId>,
    ) -> Result<(), Blocked> {
        let locks = &mut self.leader.cache_locks;
        let (withheld, round) = &mut holdings.withheld;
        if withheld != scopes {
            for scope in scopes {
                locks.withhold(*scope);
                *round = locks.recall(self.cx.now, *scope, spared);
            }
            std::mem::replace(withheld, scopes.clone())
                .into_iter()
                .for_each(|old| locks.allow(old));
        }
        self.await_recalled(id, holdings)
    }

    /// Waits for the locks that it has recalled.
    pub fn await_recalled(&mut self, id: OpId, holdings: &Holdings) -> Result<(), Blocked> {
        let (locks, (scopes, round)) = (&self.leader.cache_locks, &holdings.withheld);
        let is_clear = |scope: Scope| match holdings.passes_handed_over {
            true => locks.is_clear_but_for_handover(scope, *round),
            false => locks.is_clear(scope, *round),
        };
        match scopes.iter().find(|scope| !is_clear(**scope)) {
            Some(scope) => Err(self.block_on(id, Event::Cleared(*scope))),
            None => Ok(()),
        }
    }

    pub fn unclaim(&mut self, holdings: &mut Holdings) {
        let Some((age, claims)) = holdings.claimed.take() else { return };
        self.leader.ops.end_txn(age.txn);
        for (subject, _) in claims {
            self.leader.claims.remove(age, subject);
            self.leader.waits.signal(Event::Unclaimed(subject));
        }
    }

    pub fn let_go(&mut self, holdings: &mut Holdings) {
        self.unclaim(holdings);
        self.withdraw(holdings);
        self.leader.programs.end_check(holdings);
        holdings
            .barrier
            .take()
            .into_iter()
            .for_each(|it| self.leader.write_locks.lower_barrier(it));
        holdings.withheld.0.drain(..).for_each(|scope| self.leader.cache_locks.allow(scope));
    }
}
