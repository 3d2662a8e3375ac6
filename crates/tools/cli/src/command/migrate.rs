use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, io};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use futures_util::{StreamExt, future, stream};
use serde::Serialize;
use shoal_client::Migrated;
use shoal_proto::pool::PoolName;
use shoal_proto::{Kind, codec};

use super::find::criteria::{self, Criteria};
use crate::output::{Output, progress_to};
use crate::reach;
use crate::tree::{self, Found, Held, Item, Missed, Options, path_of, unless_gone};

/// The mount holds up to a segment in memory for each.
const FILES_AT_ONCE: usize = 8;

/// Move the bytes of a file, or of the files in a tree, to another pool.
///
/// Programs may read, write and run the files meanwhile, and no time or mode changes. The files must be
/// your own, unless you are root. New bytes still go where `shoal setstripe` says. It takes the tests of
/// `shoal find`, but for -pool. It may be stopped at any time, and when run again passes over what has been moved.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Where the bytes go. `shoal df` lists the pools.
    #[arg(short, long)]
    pool: PoolName,
    /// On a mount.
    path: PathBuf,
    #[command(flatten)]
    criteria: Criteria<false>,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal migrate -p disk /scratch/run7
  shoal migrate -p disk /scratch --mtime +2";

#[derive(Default, Serialize)]
struct Report {
    /// Those of which bytes were moved.
    files: u64,
    bytes: u64,
    errors: u64,
}

pub fn run(Args { pool, path, criteria, output }: Args) -> anyhow::Result<()> {
    criteria::adopt_locale();
    let tree = Held::open(&path).with_context(|| path.display().to_string())?;
    reach::check_pool(&path, pool)?;
    let (mut report, unread, shown) = (Report::default(), Cell::new(0), progress_to(None, "files"));
    let migrated = reach::block_on(async {
        let listings = tree.scan(Options { levels: u32::MAX, with_facts: criteria.need_facts() });
        let below = listings.flat_map(|listing| {
            let children = tree::children_or_complain(listing);
            unread.update(|it| it + u64::from(children.is_none()));
            stream::iter(children.unwrap_or_default())
        });
        let passes = |item: &Item| {
            let passes = unless_gone(criteria.admit(&Found { item, tree: Some(&tree) }));
            let passes = passes.inspect_err(|error| tree::complain(item, error));
            unread.update(|it| it + u64::from(passes.is_err()));
            matches!(passes, Ok(Some(true)))
        };
        let is_chosen =
            |item: &Arc<Item>| future::ready(item.entry.kind == Kind::File && passes(item));
        let begin = |item: Arc<Item>| {
            let tree = tree.clone();
            tokio::task::spawn_blocking(move || (migrate(&tree, &item, pool), item))
        };
        let files = stream::iter([tree.top.clone()]).chain(below).filter(is_chosen);
        let (mut files, mut missed) = (files.boxed_local(), Missed::default());
        loop {
            let mut outcomes = files.map(begin).buffer_unordered(FILES_AT_ONCE);
            while let Some(ended) = outcomes.next().await {
                let (outcome, item) = ended?;
                shown.inc(u64::from(!missed.note(&item, &outcome)));
                match unless_gone(outcome) {
                    Ok(None | Some(0)) => {}
                    Ok(Some(bytes)) => {
                        (report.files, report.bytes) = (report.files + 1, report.bytes + bytes)
                    }
                    Err(error) => {
                        report.errors += 1;
                        tree::complain(&item, &error);
                        ensure!(error.kind() != io::ErrorKind::StorageFull, "pool {pool} is full");
                    }
                }
            }
            match missed.find(&tree, u32::MAX).await? {
                found if found.is_empty() => return Ok(()),
                found => files = stream::iter(found).boxed_local(),
            }
        }
    });
    drop(shown);
    report.errors += unread.get();
    output.print(&report)?;
    migrated?;
    ensure!(report.errors == 0, "{} files or directories could not be migrated", report.errors);
    Ok(())
}

/// Has the mount move a segment at a time, so that a signal ends the work soon. Returns the bytes moved.
fn migrate(tree: &Held, item: &Item, pool: PoolName) -> io::Result<u64> {
    let Some(file) = tree.reach(item)? else { return Ok(0) };
    let (mut moved, mut next, mut answer) = (0, Some(0), [0; 32]);
    while let Some(segment) = next {
        prove_writable(&path_of(&file))?;
        let name = shoal_vfs::migrate_xattr(pool, segment);
        let len = rustix::fs::getxattr(path_of(&file), name, &mut answer)?;
        let step: Migrated = codec::decode(&answer[..len]).map_err(io::Error::other)?;
        (moved, next) = (moved + step.bytes, step.next);
    }
    Ok(moved)
}

/// Shows the daemon that this thread reaches `path` through a writable mount.
pub fn prove_writable(path: &Path) -> io::Result<()> {
    match rustix::fs::removexattr(path, shoal_vfs::WRITABLE_XATTR) {
        // The daemon notes the call, and has no such attribute to remove.
        Ok(()) | Err(rustix::io::Errno::NODATA) => Ok(()),
        Err(errno) => Err(errno.into()),
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Moved {} of {} files.", ByteSize(self.bytes), self.files)
    }
}
