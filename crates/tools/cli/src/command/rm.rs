use std::fs;
use std::path::{Path, PathBuf};
use std::pin::pin;

use anyhow::{Context, ensure};
use futures_util::{StreamExt, stream};
use shoal_bypass::message::Removal;
use shoal_proto::Kind;

use crate::output::{Output, progress};
use crate::reach;
use crate::tree::{self, Batch, Mount, Remover};

/// Remove files and trees with your own rights, thousands of names at a time.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shoal rm -r /scratch/run7/restart.0042")]
pub struct Args {
    /// Remove directories, and all that is in them.
    #[arg(short, long, short_alias = 'R')]
    recursive: bool,
    /// A path that is not there is no error.
    #[arg(short, long)]
    force: bool,
    /// On a mount. A symlink is removed, and not followed.
    #[arg(required = true)]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    output: Output,
}

const BATCHES_READY: usize = 64;

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut failures = 0;
    for path in &args.paths {
        if let Err(error) = args.remove(path).with_context(|| path.display().to_string()) {
            eprintln!("shoal: {error:#}");
            failures += 1;
        }
    }
    ensure!(failures == 0, "not all could be removed");
    if args.output.json { args.output.confirm("removed") } else { Ok(()) }
}

impl Args {
    fn remove(&self, given: &Path) -> anyhow::Result<()> {
        let last = given.as_os_str().as_encoded_bytes().rsplit(|&byte| byte == b'/');
        let last = last.into_iter().find(|name| !name.is_empty());
        ensure!(!matches!(last, None | Some(b"." | b"..")), "name the directory itself");
        // A slash at the end would have a symlink followed.
        let path = PathBuf::from_iter(std::path::absolute(given)?.components());
        let found = match fs::symlink_metadata(&path) {
            Err(error) if self.force && error.kind() == std::io::ErrorKind::NotFound => {
                return Ok(());
            }
            found => found?,
        };
        reach::locate(path.parent().unwrap_or(&path))?;
        if !found.is_dir() {
            return Ok(fs::remove_file(&path)?);
        }
        ensure!(self.recursive, "it is a directory; use -r");
        reach::block_on(empty(&path))?;
        // The kernel deals with what the daemon would not, and tells why something stays.
        Ok(fs::remove_dir_all(&path)?)
    }
}

/// Removes all that it can below `top`.
async fn empty(top: &Path) -> anyhow::Result<()> {
    let (remover, shown, mut dirs) = (Remover::new(top)?, progress("{human_pos} removed"), vec![]);
    let remove = async |batch, how| {
        let outcomes = remover.remove(batch, how).await;
        shown.inc(outcomes.iter().filter(|(_, outcome)| outcome.is_ok()).count() as u64);
    };
    let top = Mount::item(top)?;
    let files = tree::walk(&Mount, &top, u32::MAX, false).flat_map(|listing| {
        let children = listing.children.unwrap_or_default().into_iter();
        let (below, mut files): (Vec<_>, _) =
            children.partition(|it| it.entry.kind == Kind::Directory);
        dirs.extend(below.into_iter().map(|dir| dir.path));
        // A listing comes a shard at a time. In the order of names, each batch keeps all shards busy.
        files.sort_unstable_by(|one, other| one.path.as_os_str().cmp(other.path.as_os_str()));
        stream::iter(Batch::all(files.into_iter().map(|file| file.path)))
    });
    pin!(files).for_each_concurrent(BATCHES_READY, |batch| remove(batch, Removal::Unlink)).await;

    let depth = |dir: &PathBuf| dir.components().count();
    dirs.sort_by_cached_key(depth);
    for level in dirs.chunk_by(|one, next| depth(one) == depth(next)).rev() {
        let batches = stream::iter(Batch::all(level.iter().cloned()));
        batches.for_each_concurrent(BATCHES_READY, |it| remove(it, Removal::Directory)).await;
    }
    Ok(())
}
