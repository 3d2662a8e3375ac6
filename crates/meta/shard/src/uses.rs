//! Logs that sessions begin and end to use a file. `mappers` and `programs` say what a use means to writers.

use shoal_locks::{Purpose, Scope};
use shoal_namespace::{Record, UseRequests};
use shoal_proto::lock::{LockKey, UseMode, WHOLE_FILE};
use shoal_proto::meta::Answer;
use shoal_proto::{Errno, FileId};
use smallvec::smallvec;

use crate::leader::Turn;
use crate::query::{Answering, Reader};
use crate::waits::{Event, OpId};

const MOST_USES: usize = 1 << 20;

impl Turn<'_, '_> {
    pub fn begin_use(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        file: FileId,
        mode: UseMode,
    ) -> Answering {
        let inode = self.view().inode(file).ok_or(Errno::Stale)?;
        // Before the record, or a start that must fail would refuse the writer's next write. And after it,
        // as a writer's registration may have been ahead of it in the log.
        if mode == UseMode::Run {
            self.refuse_if_written(id, &mut reader.holdings, &inode)??;
        }
        if reader.registered_at.is_none() {
            if self.namespace.uses().count() >= MOST_USES {
                return Err(Errno::NoLocks.into());
            }
            let requests = UseRequests { file, mode, requests: reader.requests() };
            self.log_for(reader, Record::BeginUses(requests));
            if mode == UseMode::Run {
                self.leader.programs.note_start(file, self.leader.log.end());
            }
        }
        self.await_record(id, reader)?;
        if mode == UseMode::Map {
            // The holder of an older write lock knows of no mapper, and so would announce no write.
            self.await_writes(id, reader, &inode, WHOLE_FILE, Purpose::Read)?;
        } else if mode == UseMode::Run && self.leader.openers.may_be_cached(file) {
            self.await_old_leases(id)?;
            self.revoke(
                id,
                &mut reader.holdings,
                &smallvec![Scope::One(LockKey::Inode(file))],
                None,
            )?;
        }
        Ok(Answer::Done)
    }

    pub fn end_use(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        file: FileId,
        mode: UseMode,
    ) -> Answering {
        if reader.registered_at.is_none() {
            let requests = UseRequests { file, mode, requests: reader.requests() };
            self.log_for(reader, Record::EndUses(requests));
        }
        self.await_record(id, reader).and(Ok(Answer::Done))
    }

    fn log_for(&mut self, reader: &mut Reader, record: Record) {
        self.leader.log.note(record);
        reader.registered_at = Some(self.leader.log.end());
    }

    fn await_record(&mut self, id: OpId, reader: &Reader) -> Answering<()> {
        match reader.registered_at.is_some_and(|at| self.leader.log.has_applied(at)) {
            true => Ok(()),
            false => Err(self.block_on(id, Event::Applied).into()),
        }
    }
}
