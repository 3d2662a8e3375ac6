//! Reports a long wait for an `fcntl` lock to the shard that looks for cycles among such waits.

use std::time::Duration;

use shoal_proto::Errno;
use shoal_proto::lock::{DEADLOCK_DETECTOR, FileLock, LockFamily, LockWait, WaitVerdict};
use shoal_proto::meta::Query;
use shoal_proto::timeouts::{LOCK_WAIT_PERIOD, scale};
use tokio::time::sleep;

use crate::connection::unpack;
use crate::file::handle::File;

/// A shorter wait costs no request.
const FIRST_PAUSE: Duration = scale(LOCK_WAIT_PERIOD, 1, 4);
/// While a cycle is being proven.
const SHORTEST_PAUSE: Duration = scale(LOCK_WAIT_PERIOD, 1, 10);

impl File {
    /// Returns only if the wait for `lock` is to fail with `EDEADLK`. As in Linux, only a process's
    /// wait can: an open file's lock may be ended by anybody who shares that file.
    pub(super) async fn await_deadlock(&self, lock: FileLock) {
        if lock.family != LockFamily::Fcntl || lock.pid == 0 {
            return std::future::pending().await;
        }
        let (id, mut pause) = (self.client.session().env().random(), FIRST_PAUSE);
        for round in 0.. {
            sleep(pause).await;
            pause = match self.report_wait(lock, id, round).await {
                Ok(WaitVerdict::Deadlock) => return,
                Ok(WaitVerdict::ReportSoon) => SHORTEST_PAUSE,
                // The wait itself does not need the detector's shard, and must not fail with it.
                Ok(WaitVerdict::Wait) | Err(_) => LOCK_WAIT_PERIOD.min(pause * 2),
            };
        }
    }

    async fn report_wait(&self, lock: FileLock, id: u64, round: u64) -> Result<WaitVerdict, Errno> {
        let (state, owner) = (self.client.session_state().await?, lock.owner);
        // Nobody waits for a process that holds no lock.
        let holds_any =
            || state.files.all().iter().any(|it| it.locks.held.has((lock.family, owner)));
        if !holds_any() {
            return Ok(WaitVerdict::Wait);
        }
        let Some(held) = self.test_lock(lock).await? else { return Ok(WaitVerdict::Wait) };
        let wait = LockWait { owner, id, round, holder: (held.session, held.lock.owner) };
        let answer =
            self.client.query(DEADLOCK_DETECTOR, &self.caller(), Query::Waiting(wait)).await?;
        unpack!(answer, Waiting(verdict) => verdict)
    }
}
