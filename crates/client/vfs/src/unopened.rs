//! Files that are held and not open: by `O_PATH`, a bind mount or a watch of `inotify`'s. They must outlive
//! their unlink on any node, and a file whose name is only cached must not.
//!
//! No request tells the two apart. So the kernel is made to drop the cached names of files that lie idle,
//! and the shards are asked about those that it still does not forget. So it goes with directories too, open or not,
//! whose tombstones are fetched while the shards have them.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use shoal_proto::meta::{Answer, PAGE_ITEMS, Query};
use shoal_proto::timeouts::{CENSUS_DEADLINE, OPEN_REPORT_PERIOD, READER_GRACE, fit, scale};
use shoal_proto::{Attr, Caller, Errno, FileId, HashSet, ShardId};
use tokio::time::{Instant, sleep_until, timeout};

use crate::cached::Freshness;
use crate::inodes::Idle;
use crate::superblock::Superblock;
use crate::tombstones;
use crate::types::Ino;

const SWEEP_PERIOD: Duration = Duration::from_secs(10);
/// How long the kernel's `FORGET`s may take. A late one costs only a question.
const FORGETTING: Duration = Duration::from_secs(1);
/// For a report of open files the kernel is asked so many times, with twice the time for each. The tries are
/// counted, so a pause of the daemon uses up only one.
const TRIES: u32 = 6;
const FIRST_WAIT: Duration = Duration::from_millis(10);
/// A file's pages go with its name. So they get this long, as a program may be run again.
const PAGES_LIFETIME: Duration = Duration::from_secs(600);

// The waits leave half of a report's time for the drops and the questions.
const _: () = assert!(fit(&[scale(FIRST_WAIT, 2 << TRIES, 1)], CENSUS_DEADLINE));
// A file had a name at its last lookup. It is found idle and reported before it can have been reaped.
const _: () =
    assert!(fit(&[SWEEP_PERIOD, SWEEP_PERIOD, FORGETTING, OPEN_REPORT_PERIOD], READER_GRACE));

/// It keeps no file while the kernel cannot be made to drop names, as before Linux 6.18 after `umount -l`.
pub(crate) async fn keep(sb: &Arc<Superblock>) {
    let weak = Arc::downgrade(sb);
    sb.client.search_in_each_census(Box::new(move |shard, open| {
        let sb = weak.upgrade().ok_or(Errno::Io);
        Box::pin(async move { keep_unlinked(&*sb?, shard, &open).await })
    }));
    let mut next = Instant::now();
    loop {
        next += SWEEP_PERIOD;
        sleep_until(next).await;
        let idle = sb.inodes().age(SWEEP_PERIOD).into_iter().filter(|it| !it.time.is_zero());
        let (dirs, files) = idle.partition(|it| it.is_directory);
        tokio::join!(sweep_files(sb, files), sweep_directories(sb, dirs));
    }
}

async fn sweep_files(sb: &Superblock, mut idle: Vec<Idle>) {
    idle.retain(|it| sb.open_inode(it.file.into()).is_none());
    let has_pages = |file: FileId| {
        sb.inodes().cached(file.into()).is_some_and(|it| it.is_stale(Freshness::Current))
    };
    let due =
        idle.iter().filter(|it| it.is_kept || it.time > PAGES_LIFETIME || !has_pages(it.file));
    let due = HashSet::from_iter(due.map(|it| it.file));
    if prune(sb, numbers(sb, due.iter().copied())).await.is_err() {
        return tracing::debug!(
            "a file that is held but not open will not outlive its unlink elsewhere"
        );
    }
    let unkept = Vec::from_iter(idle.iter().filter(|it| !it.is_kept).map(|it| it.file));
    ask_about_survivors(sb, unkept, |files| keep_survivors(sb, files, &due)).await;
}

/// The drop only spares questions, which is not worth all the pages that a drop of all names takes.
async fn sweep_directories(sb: &Superblock, idle: Vec<Idle>) {
    let dirs = Vec::from_iter(idle.iter().map(|it| it.file));
    let _or_all_survive = sb.kernel.prune(numbers(sb, dirs.iter().copied())).await;
    ask_about_survivors(sb, dirs, |dirs| fetch_tombstones(sb, dirs)).await;
}

/// Gives `ask` those of `files` that the kernel does not forget, in pages that are of one shard each.
async fn ask_about_survivors<F: Future>(
    sb: &Superblock,
    mut files: Vec<FileId>,
    ask: impl Fn(Vec<FileId>) -> F,
) {
    retain_held(sb, &mut files, FORGETTING).await;
    files.sort_unstable_by_key(|file| file.shard());
    let mut pages = Vec::new();
    for files in files.chunk_by(|one, next| one.shard() == next.shard()) {
        pages.extend(files.chunks(PAGE_ITEMS).map(|page| ask(page.to_vec())));
    }
    let _asked_again = timeout(SWEEP_PERIOD - FORGETTING, join_all(pages)).await;
}

async fn fetch_tombstones(sb: &Superblock, dirs: Vec<FileId>) {
    let Ok(attrs) = attrs(sb, &dirs).await else { return };
    let live = HashSet::from_iter(attrs.iter().map(|attr| attr.file));
    for dir in dirs {
        if !live.contains(&dir) {
            let _asked_again = tombstones::read(sb, dir).await;
        }
    }
}

/// Those of `files` that were `pruned` are surely held, and are reported from now on.
async fn keep_survivors(sb: &Superblock, files: Vec<FileId>, pruned: &HashSet<FileId>) {
    let Ok(mut held) = attrs(sb, &files).await else { return };
    held.retain(|attr| attr.links == 0 || pruned.contains(&attr.file));
    held.iter().for_each(|attr| keep_until_forgotten(sb, attr));
    // One may have been spared for its pages.
    let _pruned_again = prune(sb, held.iter().map(|attr| attr.file.into()).collect()).await;
}

/// Finds at once which unlinked files of a shard are held and not `open`, as the shard reaps all the others.
async fn keep_unlinked(
    sb: &Superblock,
    shard: ShardId,
    open: &[FileId],
) -> Result<Vec<FileId>, Errno> {
    let mut files = sb.inodes().files_of(shard);
    files.retain(|file| open.binary_search(file).is_err());
    let pages = try_join_all(files.chunks(PAGE_ITEMS).map(|files| attrs(sb, files))).await?;
    let unlinked = Vec::from_iter(pages.into_iter().flatten().filter(|attr| attr.links == 0));
    let mut held = Vec::from_iter(unlinked.iter().map(|attr| attr.file));
    for tries in 0..TRIES {
        let numbers = numbers(sb, held.iter().copied());
        if numbers.is_empty() || prune(sb, numbers).await.is_err() {
            return Ok(Vec::new());
        }
        retain_held(sb, &mut held, FIRST_WAIT * (1 << tries)).await;
    }
    let is_held = HashSet::from_iter(&held);
    unlinked
        .iter()
        .filter(|attr| is_held.contains(&attr.file))
        .for_each(|attr| keep_until_forgotten(sb, attr));
    Ok(held)
}

/// Returns once the kernel has forgotten all of `files`, or after `limit`. Leaves those that it has not.
async fn retain_held(sb: &Superblock, files: &mut Vec<FileId>, limit: Duration) {
    let all_forgotten = async {
        while let Some(&last) = files.last() {
            let forgotten = sb.forgotten.notified();
            let is_held = sb.inodes().holds(last);
            if is_held { forgotten.await } else { files.truncate(files.len() - 1) }
        }
    };
    let _some_are_held = timeout(limit, all_forgotten).await;
    files.retain(|file| sb.inodes().holds(*file));
}

async fn prune(sb: &Superblock, numbers: Vec<Ino>) -> Result<(), Errno> {
    match sb.kernel.prune(numbers).await {
        Err(_) => sb.kernel.prune_all().await,
        pruned => pruned,
    }
}

fn numbers(sb: &Superblock, files: impl Iterator<Item = FileId>) -> Vec<Ino> {
    files.flat_map(|file| sb.inodes().numbers_of(file)).collect()
}

fn keep_until_forgotten(sb: &Superblock, attr: &Attr) {
    sb.inodes().keep_until_forgotten(attr.file, || sb.client.keep(attr));
}

/// `files` are of one shard.
async fn attrs(sb: &Superblock, files: &[FileId]) -> Result<Vec<Attr>, Errno> {
    match sb.client.query(files[0].shard(), &Caller::root(), Query::Attrs(files.into())).await? {
        Answer::Attrs(attrs) => Ok(attrs),
        _ => Err(Errno::Io),
    }
}
