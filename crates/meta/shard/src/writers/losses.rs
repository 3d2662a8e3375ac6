//! What clients tell and ask about writes that were never committed.

use shoal_locks::{Obstacle, Scope};
use shoal_namespace::{Inode, Record, Registration};
use shoal_proto::lock::LockKey;
use shoal_proto::meta::{Answer, LossReport, PAGE_ITEMS};
use shoal_proto::timeouts::RESEND_PERIOD;
use shoal_proto::{Capability, Errno, Rights, SessionId};
use smallvec::smallvec;

use crate::leader::{Blocked, Turn};
use crate::query::{Answering, Reader};
use crate::waits::{Event, OpId};

/// An open of a file with more writers probes none. Or a large job's opens would each ask all of its nodes.
const MOST_PROBED_WRITERS: u32 = 64;

impl Turn<'_, '_> {
    /// The other holders of write locks on a file that give no sign of life. None of them has to commit.
    pub fn silent_writers(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        inode: &Inode,
        presumed: &[SessionId],
    ) -> Result<Vec<SessionId>, Blocked> {
        if inode.writers.others > MOST_PROBED_WRITERS
            || !self.has_other_writers(inode, reader.asker.session)
        {
            return Ok(Vec::new());
        }
        self.load_writers(inode);
        let mut holders = self.leader.write_locks.holders(inode.attr.file);
        holders.remove(&reader.asker.session);
        let probed_at = *reader.listens_since.get_or_insert_with(|| {
            holders.iter().for_each(|holder| self.probe(*holder));
            self.cx.now
        });
        let locks = &self.leader.write_locks;
        let (silent, others): (Vec<_>, Vec<_>) =
            holders.into_iter().partition(|it| presumed.contains(it) || locks.is_silent(*it));
        match others
            .into_iter()
            .find(|it| locks.is_unheard_since(*it, probed_at) && locks.is_probed(*it))
        {
            Some(holder) => Err(self.block_on(id, Event::Unlocked(Obstacle::Unheard(holder)))),
            None => Ok(silent),
        }
    }

    /// Answers once these silent writers have all ended, or once one has spoken.
    pub fn await_evictions(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        writers: &[SessionId],
    ) -> Answering {
        if writers.len() > PAGE_ITEMS {
            return Err(Errno::Invalid.into());
        }
        let (since, locks) =
            (*reader.listens_since.get_or_insert(self.cx.now), &self.leader.write_locks);
        let mut living =
            writers.iter().filter(|it| !self.namespace.fences().has_ended(**it)).peekable();
        if living.peek().is_none() {
            return Ok(Answer::Done);
        }
        // One that speaks takes a whole deadline to earn a strike again, so the next look cannot miss it.
        match living.all(|it| locks.has_strikes(*it) || locks.is_unheard_since(*it, since)) {
            true => Err(self.block_until(id, self.cx.now + RESEND_PERIOD).into()),
            false => Err(Errno::WouldBlock.into()),
        }
    }

    /// Answers once every client that looks at the file finds `report` in its attributes.
    pub fn log_loss_report(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        capability: &Capability,
        report: LossReport,
    ) -> Answering {
        let (file, session) = (capability.file, reader.asker.session);
        self.config.capability_key.check(session, capability, Rights(0))?;
        // The last leader's cache locks cannot be recalled.
        if self.cx.now < self.leader.changes_from {
            return Err(self.block_until(id, self.leader.changes_from).into());
        }
        self.revoke(id, &mut reader.holdings, &smallvec![Scope::One(LockKey::Inode(file))], None)?;
        let logged_at = *reader.registered_at.get_or_insert_with(|| {
            self.leader.log.note(match report {
                LossReport::Dropped(generation) => {
                    Record::DropWrites(Registration { file, session, generation })
                }
                LossReport::Told => Record::TellLoss(file),
            });
            self.leader.log.end()
        });
        match self.leader.log.has_applied(logged_at) {
            true => Ok(Answer::Done),
            false => Err(self.block_on(id, Event::Applied).into()),
        }
    }
}
