//! Keeps all clients from writing to the file of a program that this client runs.

use std::time::Duration;

use futures_util::FutureExt;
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

// The stages of a hold, in their order.
const WAITING: u64 = 0;
const STARTING: u64 = 1;
const RUNNING: u64 = 2;

/// While this lives, opening the file to write, writing to it and truncating it give `ETXTBSY` on every client.
pub struct RunHold {
    _hold: Hold,
}

impl Client {
    /// To be awaited before the program's file is opened. `ETXTBSY` if a client has written to the file and
    /// still has it open to write.
    pub async fn hold_program(&self, file: FileId) -> Result<RunHold, Errno> {
        let key = (file, UseMode::Run);
        let hold = Hold::new(self, key, WAITING, || {
            let new = Use { lingers: true, ..Use::default() };
            self.0.runtime.spawn(self.clone().keep_run(key, new.holds.subscribe()));
            new
        });
        if let Err(errno) = self.await_start(&hold).await {
            self.update_use(key, |it| it.lingers = false);
            return Err(errno);
        }
        Ok(RunHold { _hold: hold })
    }

    /// Asks the shard until it has allowed a start that has not been withdrawn meanwhile.
    async fn await_start(&self, &Hold { key, id, .. }: &Hold) -> Result<(), Errno> {
        loop {
            if let Some(withdrawal) = self.update_use(key, |it| it.withdrawal.clone()).flatten() {
                let _the_writer_had_its_turn = withdrawal.await;
            }
            self.update_use(key, |it| it.holds.send_modify(|all| _ = all.insert(id, STARTING)));
            self.log_use(key).await?;
            let run = |all: &mut HashMap<HoldId, u64>| {
                all[&id] == STARTING && all.insert(id, RUNNING).is_some()
            };
            if self.update_use(key, |it| it.holds.send_if_modified(run)) == Some(true) {
                return Ok(());
            }
        }
    }

    /// A writer wants the file. So the use ends now, or with its last run. A start that is still under way
    /// gives way, since the shard may yet refuse it.
    pub(crate) fn answer_program_recall(&self, file: FileId, stamp: Stamp) {
        let key = (file, UseMode::Run);
        let is_running = self.update_use(key, |it| {
            it.lingers = false;
            let furthest = it.holds.borrow().values().max().copied();
            if furthest.is_some_and(|stage| stage < RUNNING) {
                it.holds.send_modify(|all| all.values_mut().for_each(|stage| *stage = WAITING));
                (it.beginning, it.withdrawal) = (None, Some(self.send_end(key).shared()));
            }
            furthest == Some(RUNNING)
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

    /// A program runs on through an eviction, and a descriptor stays open.
    pub(super) async fn log_in_each_session(&self, key: Key) {
        loop {
            let session = self.session();
            match self.log_use(key).await {
                Ok(()) => session.ended().await,
                Err(_) => sleep(LEASE).await,
            }
        }
    }
}
