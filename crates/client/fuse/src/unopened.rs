//! Files that are held and not open: by `O_PATH`, a bind mount or a watch of `inotify`'s. They must outlive
//! their unlink on any node, and a file whose name is only cached must not.
//!
//! No request tells the two apart. So we have the kernel drop the cached names of files that lie idle,
//! and ask the shards about those that it still does not forget.

use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use futures_util::future::join_all;
use shoal_proto::meta::{Answer, PAGE_ITEMS, Query};
use shoal_proto::timeouts::{OPEN_REPORT_PERIOD, READER_GRACE, fit};
use shoal_proto::{Caller, FileId, HashSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::cached::Freshness;
use crate::volume::Volume;

const SWEEP_PERIOD: Duration = Duration::from_secs(10);
/// How long the kernel's `FORGET`s take. A late one costs only a question.
const FORGETTING: Duration = Duration::from_secs(1);
/// A file's pages go with its name. So they get this long, as a program may be run again.
const PAGES_LIFETIME: Duration = Duration::from_secs(600);

// A file had a name at its last lookup. It is found idle and reported before it can have been reaped.
const _: () =
    assert!(fit(&[SWEEP_PERIOD, SWEEP_PERIOD, FORGETTING, OPEN_REPORT_PERIOD], READER_GRACE));

impl Volume {
    /// Ends if the kernel cannot drop names that way, as before Linux 6.18.
    pub async fn keep_unopened_files(self: Arc<Self>) {
        let mut next = Instant::now();
        loop {
            next += SWEEP_PERIOD;
            sleep_until(next).await;
            let mut idle = self.inodes.lock().age_files(SWEEP_PERIOD);
            idle.retain(|it| it.time > self.kernel_cache && self.mappings.get(it.inode).is_none());
            let has_pages = |inode| self.page_cache().is_stale(inode, Freshness::Current);
            let due = idle
                .iter()
                .filter(|it| it.is_kept || it.time > PAGES_LIFETIME || !has_pages(it.inode));
            let due = HashSet::from_iter(due.map(|it| it.inode));
            if let Err(error) = self.page_cache().prune(due.iter().copied().collect()).await {
                return tracing::info!(%error, "a file that is held but not open will not outlive its unlink elsewhere");
            }
            sleep(FORGETTING).await;
            let mut files =
                Vec::from_iter(idle.iter().filter(|it| !it.is_kept).map(|it| self.file(it.inode)));
            files.retain(|file| !self.inodes.lock().numbers_of(*file).is_empty());
            files.sort_unstable_by_key(|file| file.shard());
            let pages = files
                .chunk_by(|one, next| one.shard() == next.shard())
                .flat_map(|it| it.chunks(PAGE_ITEMS));
            let asked = join_all(pages.map(|files| self.keep_survivors(files, &due)));
            let _asked_again = timeout(SWEEP_PERIOD - FORGETTING, asked).await;
        }
    }

    /// `files` are of one shard. Those that were `pruned` are surely held, and are reported from now on: at
    /// a quota, a shard reaps an unlinked file at once if nobody does.
    async fn keep_survivors(&self, files: &[FileId], pruned: &HashSet<INodeNo>) {
        let (client, root) = (self.client(), Caller::root());
        let answer = client.query(files[0].shard(), &root, Query::Attrs(files.into())).await;
        let Ok(Answer::Attrs(attrs)) = answer else { return };
        let mut kept = Vec::new();
        for attr in
            attrs.iter().filter(|attr| attr.links == 0 || pruned.contains(&INodeNo(attr.file.0)))
        {
            self.inodes.lock().keep_until_forgotten(attr.file, || client.keep(attr));
            kept.push(INodeNo(attr.file.0));
        }
        // It may have been spared for its pages.
        let _pruned_again = self.page_cache().prune(kept).await;
    }
}
