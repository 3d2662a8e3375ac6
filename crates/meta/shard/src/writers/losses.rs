//! What clients tell about writes that were never committed.

use shoal_locks::Scope;
use shoal_namespace::{Record, Registration};
use shoal_proto::lock::LockKey;
use shoal_proto::meta::{Answer, LossReport};
use shoal_proto::{Capability, Rights};
use smallvec::smallvec;

use crate::leader::Turn;
use crate::query::{Answering, Reader};
use crate::waits::{Event, OpId};

impl Turn<'_, '_> {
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
        self.await_old_leases(id)?;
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
