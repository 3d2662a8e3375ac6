//! Tells shards which files are open, which keeps them readable if they are unlinked. It does so
//! now and then, and at once in a shard's census or a new session.
//!
//! A file that stays open to read also has its access time renewed each day, or a purge would take
//! it just after its close.
//!
//! This is the client's duty and not a session's: an idle descriptor outlives an eviction.

mod schedule;

use std::sync::{Arc, Weak};

use futures_util::future::{join, join_all};
pub use schedule::Reports;
use schedule::{Open, Search};
use shoal_proto::lock::CensusId;
use shoal_proto::meta::{Intent, PAGE_ITEMS, Query};
use shoal_proto::timeouts::OPEN_REPORT_PERIOD;
use shoal_proto::{Attr, Caller, Errno, FileId, Rights, ShardId};
use tokio::time::{Instant, sleep_until, timeout};

use crate::connection::unpack;
use crate::{Client, Shared};

/// Keeps an unlinked file as a handle would, until it is dropped.
pub struct Kept(Client, FileId);

impl Drop for Kept {
    fn drop(&mut self) {
        self.0.end_reporting(self.1);
    }
}

impl Client {
    pub fn keep(&self, attr: &Attr) -> Kept {
        self.begin_reporting(attr, &Caller::root(), Rights::WRITE);
        Kept(self.clone(), attr.file)
    }

    /// For a caller that can hold files without a handle, as a kernel can.
    pub fn search_in_each_census(&self, search: Search) {
        self.0.reports.1.get_or_init(|| search);
    }

    /// If this changes during an open or a lookup, a census may have missed the file.
    pub fn censuses(&self) -> u64 {
        self.0.reports.0.lock().censuses
    }

    pub(super) fn begin_reporting(&self, attr: &Attr, caller: &Caller, rights: Rights) {
        let (file, schedule) = (attr.file, &mut *self.0.reports.0.lock());
        // So a client that only opens files briefly, as in a checkpoint, never reports.
        if schedule.open.is_empty()
            && schedule.due.replace(Instant::now() + OPEN_REPORT_PERIOD).is_none()
        {
            self.0.runtime.spawn(report_while_open(Arc::downgrade(&self.0)));
        }
        let open = schedule.open.entry((file.shard(), file)).or_default();
        open.handles += 1;
        if rights != Rights::WRITE && !caller.leaves_atimes {
            open.read = Some((caller.clone(), attr.accessed));
        }
    }

    pub(super) fn end_reporting(&self, file: FileId) {
        let (mut schedule, key) = (self.0.reports.0.lock(), (file.shard(), file));
        let open = schedule.open.get_mut(&key).expect("a handle is counted from its open");
        open.handles -= 1;
        if let Open { handles: 0, is_held, .. } = *open {
            schedule.open.remove(&key);
            if is_held {
                self.let_go(file);
            }
        }
    }

    /// The shard reaps whatever unlinked file we leave out, so it hears that this is all only if it has heard all.
    pub(crate) async fn answer_census(self, shard: ShardId, census: CensusId) {
        let files = {
            let schedule = &mut *self.0.reports.0.lock();
            if schedule.answering.contains(&(shard, census)) {
                return;
            }
            schedule.answering.push((shard, census));
            schedule.censuses += 1;
            let open = schedule.open.range((shard, FileId(0))..=(shard, FileId(u64::MAX)));
            Vec::from_iter(open.map(|((_, file), _)| *file))
        };
        let report = async |files: &[FileId]| {
            let pages = files.chunks(PAGE_ITEMS).map(|open| self.report_page(open.to_vec()));
            join_all(pages).await.into_iter().collect::<Result<(), _>>()
        };
        let answer = async {
            report(&files).await?;
            if let Some(search) = self.0.reports.1.get() {
                report(&search(shard, files).await?).await?;
            }
            self.query(shard, &Caller::root(), Query::Reported(census)).await
        };
        let _asked_again = answer.await;
        self.0.reports.0.lock().answering.retain(|it| *it != (shard, census));
    }

    /// For a new session, which no census asks about a file until it has reported that file.
    pub(crate) fn report_at_once(&self) {
        let (client, files) = (self.clone(), self.0.reports.0.lock().files());
        self.0.runtime.spawn(async move { client.report(files).await });
    }

    /// A shard without a leader holds up neither the others nor the next report.
    async fn report(&self, files: Vec<FileId>) {
        let by_shard = files.chunk_by(|one, next| one.shard() == next.shard());
        let pages = by_shard.flat_map(|files| files.chunks(PAGE_ITEMS));
        let reports = join_all(pages.map(|open| self.report_page(open.to_vec())));
        let _due_again = timeout(OPEN_REPORT_PERIOD, reports).await;
    }

    async fn report_page(&self, open: Vec<FileId>) -> Result<(), Errno> {
        let shard = open[0].shard();
        let query = Query::Hold { open, closed: Vec::new() };
        let held = unpack!(self.query(shard, &Caller::root(), query).await?, Attrs(held) => held)?;
        let mut schedule = self.0.reports.0.lock();
        for Attr { file, .. } in held {
            match schedule.open.get_mut(&(shard, file)) {
                Some(open) => open.is_held = true,
                None => self.let_go(file),
            }
        }
        Ok(())
    }

    /// Should this be lost, the file counts until it is reaped.
    fn let_go(&self, file: FileId) {
        let (client, query) = (self.clone(), Query::Hold { open: Vec::new(), closed: vec![file] });
        self.0
            .runtime
            .spawn(async move { client.query(file.shard(), &Caller::root(), query).await });
    }

    async fn renew_atimes(&self) {
        let (now, schedule) = (self.session().env().wall(), &self.0.reports.0);
        let due = {
            let schedule = schedule.lock();
            let read =
                schedule.open.iter().filter_map(|(key, open)| Some((key.1, open.read.as_ref()?)));
            let due = read.filter(|(_, (_, at))| Attr::is_old_atime(*at, now));
            Vec::from_iter(due.take(PAGE_ITEMS).map(|(file, (by, _))| (file, by.clone())))
        };
        let renew = async |(file, caller): (FileId, Caller)| {
            let accessed = match self.node(&caller, file, Intent::Open(Rights::READ)).await {
                Ok(node) => node.attr.accessed,
                Err(Errno::Denied | Errno::Stale) => now,
                Err(_) => return,
            };
            let (open, read) = (&mut schedule.lock().open, Some((caller, accessed)));
            open.entry((file.shard(), file)).and_modify(|open| open.read = read);
        };
        join_all(due.into_iter().map(renew)).await;
    }
}

async fn report_while_open(client: Weak<Shared>) {
    while let Some(client) = client.upgrade().map(Client) {
        let Some((files, next)) = client.0.reports.0.lock().poll(Instant::now()) else { return };
        if !files.is_empty() {
            let renewal = timeout(OPEN_REPORT_PERIOD, client.renew_atimes());
            let _due_again = join(client.report(files), renewal).await;
        }
        drop(client);
        sleep_until(next).await;
    }
}
