//! Finds out that nobody has a file open, for a purge.
//!
//! Opens are not logged, and a client may open from its cache. So a *watch* begins once the file's
//! cache locks have ended. From then on a new open comes here, and an old one is reported within
//! the readers' grace, or its client is evicted. A new leader has no watches, and must be asked again.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_namespace::Step;
use shoal_proto::timeouts::READER_GRACE;
use shoal_proto::{Errno, FileId, HashMap, Time};

use crate::leader::{Blocked, Turn};
use crate::query::Reader;
use crate::waits::{Event, OpId};

/// How long a purge has to come back.
const WATCH_LIFETIME: Duration = READER_GRACE.saturating_mul(8);

#[derive(Default)]
pub struct Watches {
    files: HashMap<FileId, Watch>,
    /// When each began, in order. An entry is out of date if its file's watch has begun anew.
    begun: VecDeque<(Time, FileId)>,
}

struct Watch {
    since: Time,
    is_used: bool,
    /// The end of the log after the last record that rests on it.
    relied_on_until: u64,
}

impl Watches {
    fn begin(&mut self, now: Time, file: FileId) {
        let old = self.files.get(&file);
        if old.is_none_or(|watch| watch.is_used) {
            let relied_on_until = old.map_or(0, |watch| watch.relied_on_until);
            self.files.insert(file, Watch { since: now, is_used: false, relied_on_until });
            self.begun.push_back((now, file));
        }
    }

    pub fn pass_time(&mut self, now: Time) {
        let is_over = |(since, _): &mut (Time, FileId)| *since + WATCH_LIFETIME <= now;
        while let Some((since, file)) = self.begun.pop_front_if(is_over) {
            if self.files.get(&file).is_some_and(|watch| watch.since == since) {
                self.files.remove(&file);
            }
        }
    }
}

impl Turn<'_, '_> {
    /// Someone has opened this file, or still has it open.
    pub fn note_open(&mut self, file: FileId) {
        self.leader.collector.keep(self.cx.now, file);
        if let Some(watch) = self.leader.watches.files.get_mut(&file) {
            watch.is_used = true;
        }
    }

    /// Does the leader's part of `steps`, whose cache locks have ended and whose record is the next.
    pub fn vouch_idle(&mut self, steps: &[Step]) -> Result<(), Errno> {
        let leader = &mut *self.leader;
        for step in steps {
            match *step {
                Step::Watch(file) => leader.watches.begin(self.cx.now, file),
                Step::Idle { file, .. } => {
                    let watch = leader.watches.files.get_mut(&file).ok_or(Errno::WouldBlock)?;
                    if watch.is_used {
                        return Err(Errno::Busy);
                    }
                    if !leader.collector.is_due(self.cx.now)(watch.since + READER_GRACE) {
                        return Err(Errno::WouldBlock);
                    }
                    watch.relied_on_until = leader.log.end() + 1;
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// An open that is too late to save a file must come after its removal.
    pub fn await_expiry(
        &mut self,
        id: OpId,
        reader: &mut Reader,
        file: FileId,
    ) -> Result<(), Blocked> {
        let Some(watch) = self.leader.watches.files.get(&file) else { return Ok(()) };
        if !self.leader.log.has_applied(watch.relied_on_until) {
            return Err(self.block_on(id, Event::Applied));
        }
        reader.horizon = self.namespace.last_ticket();
        Ok(())
    }
}
