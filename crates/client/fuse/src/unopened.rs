//! Files that are held and not open: by `O_PATH`, a bind mount or a watch of `inotify`'s. They must outlive
//! their unlink on any node, and a file whose name is only cached must not.
//!
//! No request tells the two apart. So we have the kernel drop the cached names of files that lie idle,
//! and ask the shards about those that it still does not forget. So it goes with directories too, open or not,
//! whose remains we fetch while the shards have them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use futures_util::future::{join_all, try_join_all};
use rustix::mount::{FsPickFlags, fsconfig_reconfigure, fspick};
use shoal_proto::meta::{Answer, PAGE_ITEMS, Query};
use shoal_proto::timeouts::{CENSUS_DEADLINE, OPEN_REPORT_PERIOD, READER_GRACE, fit, scale};
use shoal_proto::{Attr, Caller, Errno, FileId, HashSet, ShardId};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::cached::Freshness;
use crate::inodes::Idle;
use crate::moved::own_mounts;
use crate::volume::Volume;

const SWEEP_PERIOD: Duration = Duration::from_secs(10);
/// How long the kernel's `FORGET`s take. A late one costs only a question.
const FORGETTING: Duration = Duration::from_secs(1);
/// A census looks so many times, and doubles its pause each time. It counts its looks, so a pause of the
/// daemon is only one.
const LOOKS: u32 = 6;
const FIRST_PAUSE: Duration = Duration::from_millis(10);
/// A file's pages go with its name. So they get this long, as a program may be run again.
const PAGES_LIFETIME: Duration = Duration::from_secs(600);

// The pauses leave half of a census's time for the drops and the questions.
const _: () = assert!(fit(&[scale(FIRST_PAUSE, 2 << LOOKS, 1)], CENSUS_DEADLINE));
// A file had a name at its last lookup. It is found idle and reported before it can have been reaped.
const _: () =
    assert!(fit(&[SWEEP_PERIOD, SWEEP_PERIOD, FORGETTING, OPEN_REPORT_PERIOD], READER_GRACE));

/// Has the kernel drop every name of the mount that nothing holds, by a remount that changes nothing else.
///
/// The kernel drops the names first and then syncs the mount. That may wait for a commit, the commit for a
/// census, and the census for this call. So we do not wait for the remount's end.
pub async fn drop_unused_names(device: (u32, u32)) -> io::Result<()> {
    static REMOUNTING: Mutex<()> = Mutex::const_new(());
    let pick = move || -> io::Result<_> {
        let (top, _) = own_mounts(device).next().ok_or(io::ErrorKind::NotFound)?;
        Ok(fspick(top, "", FsPickFlags::FSPICK_EMPTY_PATH | FsPickFlags::FSPICK_CLOEXEC)?)
    };
    let Ok(turn) = REMOUNTING.try_lock() else { return Ok(()) };
    let mount = spawn_blocking(pick).await??;
    let remount = spawn_blocking(move || {
        let _turn = turn;
        fsconfig_reconfigure(mount)
    });
    timeout(FIRST_PAUSE, remount).await.map_or(Ok(()), |ended| Ok(ended??))
}

impl Volume {
    /// It keeps no file while we cannot have the kernel drop names, as before Linux 6.18 after `umount -l`.
    pub async fn keep_unopened_files(self: Arc<Self>) {
        let volume = Arc::downgrade(&self);
        self.client().search_in_each_census(Box::new(move |shard, open| {
            let volume = volume.upgrade().ok_or(Errno::Io);
            Box::pin(async move { volume?.keep_unlinked(shard, &open).await })
        }));
        let mut next = Instant::now();
        loop {
            next += SWEEP_PERIOD;
            sleep_until(next).await;
            let idle = self.inodes.lock().age(SWEEP_PERIOD).into_iter();
            let (dirs, files) =
                idle.filter(|it| !it.time.is_zero()).partition(|it| it.is_directory);
            tokio::join!(self.sweep_files(files), self.sweep_directories(dirs));
        }
    }

    async fn sweep_files(&self, mut idle: Vec<Idle>) {
        idle.retain(|it| self.mappings.get(it.inode).is_none());
        let has_pages = |inode| self.page_cache().is_stale(inode, Freshness::Current);
        let due =
            idle.iter().filter(|it| it.is_kept || it.time > PAGES_LIFETIME || !has_pages(it.inode));
        let due = HashSet::from_iter(due.map(|it| it.inode));
        let numbers = due.iter().flat_map(|it| self.inodes.lock().numbers_of(FileId(it.0)));
        if let Err(error) = self.page_cache().prune(numbers.collect()).await {
            tracing::debug!(%error, "a file that is held but not open will not outlive its unlink elsewhere");
            return;
        }
        idle.retain(|it| !it.is_kept);
        self.ask_about_survivors(&idle, |files| self.keep_survivors(files, &due)).await;
    }

    /// The drop only spares us questions, which is not worth all the pages that a remount takes.
    async fn sweep_directories(&self, idle: Vec<Idle>) {
        let numbers = idle.iter().flat_map(|it| self.inodes.lock().numbers_of(FileId(it.inode.0)));
        let _or_all_survive = self.page_cache().prune_only(numbers.collect()).await;
        self.ask_about_survivors(&idle, |dirs| self.fetch_remains(dirs)).await;
    }

    /// Gives `ask` those of `idle` that the kernel does not forget, in pages that are of one shard each.
    async fn ask_about_survivors<F: Future>(&self, idle: &[Idle], ask: impl Fn(Vec<FileId>) -> F) {
        sleep(FORGETTING).await;
        let mut files = Vec::from_iter(idle.iter().map(|it| FileId(it.inode.0)));
        files.retain(|file| !self.inodes.lock().numbers_of(*file).is_empty());
        files.sort_unstable_by_key(|file| file.shard());
        let mut pages = Vec::new();
        for files in files.chunk_by(|one, next| one.shard() == next.shard()) {
            pages.extend(files.chunks(PAGE_ITEMS).map(|page| ask(page.to_vec())));
        }
        let _asked_again = timeout(SWEEP_PERIOD - FORGETTING, join_all(pages)).await;
    }

    async fn fetch_remains(&self, dirs: Vec<FileId>) {
        let Ok(attrs) = self.attrs(&dirs).await else { return };
        let live = HashSet::from_iter(attrs.iter().map(|attr| attr.file));
        for dir in dirs {
            if !live.contains(&dir) {
                let _asked_again = self.last_of(dir).await;
            }
        }
    }

    /// Finds at once which unlinked files of a shard are held and not `open`, as a census reaps all the others.
    async fn keep_unlinked(&self, shard: ShardId, open: &[FileId]) -> Result<Vec<FileId>, Errno> {
        let mut files = self.inodes.lock().files_of(shard);
        files.retain(|file| open.binary_search(file).is_err());
        let pages = try_join_all(files.chunks(PAGE_ITEMS).map(|files| self.attrs(files))).await?;
        let mut held = Vec::from_iter(pages.into_iter().flatten().filter(|attr| attr.links == 0));
        for look in 0..LOOKS {
            let numbers = held.iter().flat_map(|attr| self.inodes.lock().numbers_of(attr.file));
            let numbers = Vec::from_iter(numbers);
            if numbers.is_empty() || self.page_cache().prune(numbers).await.is_err() {
                return Ok(Vec::new());
            }
            sleep(FIRST_PAUSE * (1 << look)).await;
            held.retain(|attr| !self.inodes.lock().numbers_of(attr.file).is_empty());
        }
        for attr in &held {
            self.inodes.lock().keep_until_forgotten(attr.file, || self.client().keep(attr));
        }
        Ok(held.iter().map(|attr| attr.file).collect())
    }

    /// `files` are of one shard.
    async fn attrs(&self, files: &[FileId]) -> Result<Vec<Attr>, Errno> {
        let query = Query::Attrs(files.into());
        match self.client().query(files[0].shard(), &Caller::root(), query).await? {
            Answer::Attrs(attrs) => Ok(attrs),
            _ => Err(Errno::Io),
        }
    }

    /// Those of `files` that were `pruned` are surely held, and are reported from now on.
    async fn keep_survivors(&self, files: Vec<FileId>, pruned: &HashSet<INodeNo>) {
        let (client, Ok(attrs)) = (self.client(), self.attrs(&files).await) else { return };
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
