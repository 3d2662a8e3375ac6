//! Tells shards which files are open, which keeps them readable if they are unlinked.
//!
//! This is the client's duty and not a session's: an idle descriptor outlives an eviction.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use futures_util::future::join_all;
use parking_lot::Mutex;
use shoal_proto::meta::{PAGE_ITEMS, Query};
use shoal_proto::timeouts::OPEN_REPORT_PERIOD;
use shoal_proto::{Caller, FileId, ShardId};
use tokio::time::{Instant, sleep_until, timeout};

use crate::{Client, Shared};

#[derive(Default)]
pub struct Reports(Mutex<Schedule>);

#[derive(Default)]
struct Schedule {
    /// How many handles each file has.
    open: BTreeMap<(ShardId, FileId), usize>,
    /// When to report next. `None` just while no task is there to do it.
    due: Option<Instant>,
}

impl Client {
    pub(super) fn begin_reporting(&self, file: FileId) {
        let mut schedule = self.0.reports.0.lock();
        // So a client that only opens files briefly, as in a checkpoint, never reports.
        if schedule.open.is_empty()
            && schedule.due.replace(Instant::now() + OPEN_REPORT_PERIOD).is_none()
        {
            self.0.runtime.spawn(report_while_open(Arc::downgrade(&self.0)));
        }
        *schedule.open.entry((file.shard(), file)).or_default() += 1;
    }

    pub(super) fn end_reporting(&self, file: FileId) {
        let (mut schedule, key) = (self.0.reports.0.lock(), (file.shard(), file));
        let handles = schedule.open.get_mut(&key).expect("a handle is counted from its open");
        *handles -= 1;
        if *handles == 0 {
            schedule.open.remove(&key);
        }
    }

    /// A shard without a leader holds up neither the others nor the next report.
    async fn report(&self, files: Vec<FileId>) {
        let Ok(session_state) = self.session_state().await else { return };
        let by_shard = files.chunk_by(|one, next| one.shard() == next.shard());
        let reports = by_shard.flat_map(|files| files.chunks(PAGE_ITEMS)).map(|open| {
            session_state.query(
                open[0].shard(),
                &Caller::root(),
                Query::Renew { open: open.to_vec() },
            )
        });
        let _due_again = timeout(OPEN_REPORT_PERIOD, join_all(reports)).await;
    }
}

impl Schedule {
    /// The files to report now, if any, and when to look again. `None` dismisses the task.
    fn poll(&mut self, now: Instant) -> Option<(Vec<FileId>, Instant)> {
        self.due.take_if(|_| self.open.is_empty());
        let due = self.due.as_mut()?;
        if now < *due {
            return Some((Vec::new(), *due));
        }
        *due = now + OPEN_REPORT_PERIOD;
        Some((self.open.keys().map(|(_, file)| *file).collect(), *due))
    }
}

async fn report_while_open(client: Weak<Shared>) {
    while let Some(client) = client.upgrade().map(Client) {
        let Some((files, next)) = client.0.reports.0.lock().poll(Instant::now()) else { return };
        if !files.is_empty() {
            client.report(files).await;
        }
        drop(client);
        sleep_until(next).await;
    }
}
