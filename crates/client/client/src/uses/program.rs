//! Keeps all clients from writing to the file of a program that this client runs.

use std::time::Duration;

use shoal_proto::lock::{Releases, Stamp, UseMode};
use shoal_proto::timeouts::LEASE;
use shoal_proto::{Errno, FileId, HashMap};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{Hold, HoldId, Key, Use};
use crate::Client;

/// How long a use outlasts its last run, unless a writer asks. A run within that time sends nothing.
/// A client that falls silent within it counts as running the program until its eviction.
const LINGER: Duration = LEASE;

/// While this lives, opening the file to write, writing to it and truncating it give `ETXTBSY` on every client.
pub struct RunHold {
    _hold: Hold,
}

impl Client {
    /// To be awaited before the program's file is opened. `ETXTBSY` if a client has written to the file and
    /// still has it open to write.
    pub async fn hold_program(&self, file: FileId) -> Result<RunHold, Errno> {
        let key = (file, UseMode::Run);
        let hold = Hold::new(self, key, 0, || {
            let new = Use { lingers: true, ..Use::default() };
            self.0.runtime.spawn(self.clone().keep_run(key, new.holds.subscribe()));
            new
        });
        if let Err(errno) = self.log_use(key).await {
            self.update_use(key, |it| it.lingers = false);
            return Err(errno);
        }
        Ok(RunHold { _hold: hold })
    }

    /// A writer wants the file. So the use ends now, or with its last run.
    pub(crate) fn answer_program_recall(&self, file: FileId, stamp: Stamp) {
        let key = (file, UseMode::Run);
        let is_running = self.update_use(key, |it| {
            it.lingers = false;
            !it.holds.borrow().is_empty()
        });
        match is_running {
            Some(true) => self.session().release(file.shard(), Releases::StillRunning(file, stamp)),
            Some(false) => {}
            None => self.disown_if_unused(key),
        }
    }

    /// Runs for as long as the use lasts.
    async fn keep_run(self, key: Key, holds: watch::Receiver<HashMap<HoldId, u64>>) {
        tokio::select! {
            biased;
            () = self.end_when_idle(key, holds) => {}
            () = self.log_in_each_session(key) => {}
        }
    }

    async fn end_when_idle(&self, key: Key, mut holds: watch::Receiver<HashMap<HoldId, u64>>) {
        loop {
            let limit = if holds.borrow_and_update().is_empty() { LINGER } else { Duration::MAX };
            match timeout(limit, holds.changed()).await {
                Ok(Ok(())) => {}
                Ok(Err(_has_ended)) => return,
                Err(_is_idle) => {
                    self.update_use(key, |it| it.lingers &= !it.holds.borrow().is_empty());
                }
            }
        }
    }

    /// A program runs on through an eviction.
    async fn log_in_each_session(&self, key: Key) {
        loop {
            let session = self.session();
            match self.log_use(key).await {
                Ok(()) => session.ended().await,
                Err(_) => sleep(LEASE).await,
            }
        }
    }
}
