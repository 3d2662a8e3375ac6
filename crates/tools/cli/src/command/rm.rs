use std::ffi::OsStr;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::pin::pin;

use anyhow::{Context, ensure};
use futures_util::{StreamExt, stream};
use rustix::fs::{AtFlags, unlinkat};
use shoal_bypass::message::Removal;

use crate::output::{Output, progress};
use crate::reach;
use crate::tree::{self, Batch, Held, Remover};

/// Remove files and trees with your own rights, in many directories at once.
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

const BATCHES_READY: usize = 256;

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
        let last = given.as_os_str().as_bytes().rsplit(|&byte| byte == b'/');
        let name = last.into_iter().find(|name| !name.is_empty());
        let name = name.filter(|name| !matches!(*name, b"." | b".."));
        let name = OsStr::from_bytes(name.context("name the directory itself")?);
        let dir = Held::open(&given.parent().unwrap_or(given).join("."));
        let (tree, dir) = match dir.and_then(|dir| Ok((dir.below(name)?, dir))) {
            Err(error) if self.force && error.kind() == ErrorKind::NotFound => return Ok(()),
            found => found?,
        };
        if !tree.top.is_directory() {
            let has_slash = given.as_os_str().as_bytes().ends_with(b"/");
            ensure!(!has_slash, "it is no directory; to remove it, leave the slash out");
            return Ok(unlinkat(dir.top_file(), name, AtFlags::empty())?);
        }
        ensure!(self.recursive, "it is a directory; use -r");
        let emptied = tree.top.entry;
        reach::block_on(empty(&tree.canonical()))?;
        let Some(now) = tree::unless_gone(dir.below(name))? else { return Ok(()) };
        ensure!(now.top.entry == emptied, "something else has its name now, and stays");
        tree::unless_gone(unlinkat(dir.top_file(), name, AtFlags::REMOVEDIR).map_err(Into::into))?;
        Ok(())
    }
}

/// Removes all that it can below the top, and says why the rest stays.
async fn empty(tree: &Held) -> anyhow::Result<()> {
    let (remover, shown, mut dirs) = (Remover::new(tree), progress("{human_pos} removed"), vec![]);
    let remove = async |batch, how| {
        for (item, outcome) in remover.remove(batch, how).await {
            match tree::unless_gone(outcome) {
                Ok(removed) => shown.inc(removed.is_some().into()),
                Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => {}
                Err(error) => tree::complain(&item, &error),
            }
        }
    };
    remover.drain_top().await;
    let files =
        tree.scan(tree::Options { levels: u32::MAX, with_facts: false }).flat_map(|listing| {
            let (depth, children) =
                (listing.depth, tree::children_or_complain(listing).into_iter().flatten());
            let (below, files): (Vec<_>, _) = children.partition(|it| it.is_directory());
            dirs.extend(below.into_iter().map(|dir| (depth, dir)));
            stream::iter(Batch::all(files))
        });
    pin!(files).for_each_concurrent(BATCHES_READY, |batch| remove(batch, Removal::Unlink)).await;

    dirs.sort_by_key(|(depth, _)| *depth);
    for level in dirs.chunk_by(|one, next| one.0 == next.0).rev() {
        let batches = stream::iter(Batch::all(level.iter().map(|(_, dir)| dir.clone())));
        batches.for_each_concurrent(BATCHES_READY, |it| remove(it, Removal::Directory)).await;
    }
    Ok(())
}
