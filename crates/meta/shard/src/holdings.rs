//! The locks and claims that an operation gathers on its way.

use shoal_locks::{Round, Scope};
use shoal_proto::lock::LockKey;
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
    /// The file whose writers were asked to commit.
    flushing: Option<(FileId, Round)>,
    /// The last operation that had come when they had all answered, or been given up.
    flushed_by: Option<OpId>,
    pub claimed: Option<(Age, ClaimSet)>,
}

impl Holdings {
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
        let locks = &mut self.leader.locks;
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
        match scopes.iter().find(|scope| !locks.is_clear(**scope, *round)) {
            Some(scope) => Err(self.block_on(id, Event::Cleared(*scope))),
            None => Ok(()),
        }
    }

    /// Waits until other sessions have committed what they had written to `file`, or are
    /// given up as silent.
    pub fn await_writers(
        &mut self,
        id: OpId,
        holdings: &mut Holdings,
        file: FileId,
        session: SessionId,
    ) -> Result<(), Blocked> {
        if !self.leader.locks.knows_writers() {
            return Err(self.block_on(id, Event::WritersKnown));
        }
        let scope = Scope::One(LockKey::Write(file));
        if holdings.flushing.take_if(|(flushing, _)| *flushing != file).is_some() {
            holdings.flushed_by = None;
        }
        let recall = || (file, self.leader.locks.recall(self.cx.now, scope, Some(session)));
        let (_, round) = *holdings.flushing.get_or_insert_with(recall);
        if self.leader.locks.is_clear(scope, round) {
            return Ok(());
        }
        Err(self.block_on(id, Event::Cleared(scope)))
    }

    /// As [`Self::await_writers`], and then for the commits that are in hand. Their writers may have
    /// been given up, or have no lock under this leader, but the delay is the shard's own.
    pub fn await_writes(
        &mut self,
        id: OpId,
        holdings: &mut Holdings,
        file: FileId,
        session: SessionId,
    ) -> Result<(), Blocked> {
        self.await_writers(id, holdings, file, session)?;
        let last = *holdings.flushed_by.get_or_insert(self.leader.last_op);
        let mut commits = self.leader.commits.range((file, OpId(0))..=(file, last));
        if commits.all(|(_, writer)| *writer == session) {
            return Ok(());
        }
        Err(self.block_on(id, Event::Committed(file)))
    }

    pub fn unclaim(&mut self, holdings: &mut Holdings) {
        let Some((age, claims)) = holdings.claimed.take() else { return };
        self.leader.txns.remove(&age.txn);
        for (subject, _) in claims {
            self.leader.claims.remove(age, subject);
            self.leader.waits.signal(Event::Unclaimed(subject));
        }
    }

    pub fn let_go(&mut self, holdings: &mut Holdings) {
        self.unclaim(holdings);
        holdings.withheld.0.drain(..).for_each(|scope| self.leader.locks.allow(scope));
    }
}
