use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Write, stdout};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use nix::libc;
use serde::Serialize;
use shoal_proto::{Errno, FileId, Name, Timestamp};
use shoal_scan::ioctl::Frames;
use shoal_scan::undelete::{Outcome, Wanted};

use super::migrate::prove_writable;
use crate::output::{Output, escaped, printed, progress_to, utc};
use crate::reach;
use crate::tree::path_of;

/// Bring back what was deleted or replaced at or below a path, in a project that keeps deleted files.
///
/// You get back what you owned or deleted, and root gets all. Each name gets its latest file. Nothing is overwritten:
/// to get back a file whose name is taken, move the other away first.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Only what was deleted within this time, such as 10m or 2d.
    #[arg(long, value_name = "AGE", value_parser = humantime::parse_duration)]
    since: Duration,
    /// Print each path that is restored.
    #[arg(short, long, conflicts_with = "json")]
    verbose: bool,
    /// On a mount. It need not exist any more.
    path: PathBuf,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal undelete --since 10m /scratch/ocean/run7
  shoal undelete --since 2d -v namelist.input";

#[derive(Default, Serialize)]
struct Summary {
    restored: u64,
    /// Other files have these names.
    taken: u64,
    failed: u64,
}

impl std::fmt::Display for Summary {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { restored, taken, failed } = self;
        write!(f, "{restored} restored, {taken} left as their names are taken, {failed} failed")
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let shown = escaped(&args.path);
    let (top, dir, path) = starting_point(&args.path).context(shown.clone())?;
    let wanted = Wanted { path, since: args.since };
    let outcomes = prove_writable(&path_of(&dir)).and_then(|()| Frames::undelete(dir, &wanted));
    let mut outcomes = outcomes.map_err(explain).context(shown.clone())?;

    let (mut summary, progress) = (Summary::default(), progress_to(None, "restored"));
    while let Some(Outcome { path, result, may_be_later }) =
        outcomes.read().context("stopped early; the same command restores the rest")?
    {
        let failure = result.err().map(|errno| explain_failure(&path, errno));
        let failure = may_be_later.map(explain_rival).or(failure);
        let path = escaped(&top.join(OsStr::from_bytes(&path)));
        match result {
            Ok(()) => summary.restored += 1,
            Err(Errno::Exists) if may_be_later.is_none() => summary.taken += 1,
            Err(_) => summary.failed += 1,
        }
        match failure {
            None if args.verbose => progress.suspend(|| printed(writeln!(stdout(), "{path}")))?,
            None => progress.inc(1),
            Some(why) => progress.suspend(|| eprintln!("shoal: {path}: {why}")),
        }
    }
    drop(progress);
    args.output.print(&summary)?;

    let Summary { restored, taken, failed } = summary;
    ensure!(failed == 0, "not everything was restored");
    ensure!(
        restored > 0 || taken == 0,
        "nothing is overwritten, so move the other file away first"
    );
    ensure!(
        restored > 0,
        "{shown}: nothing is kept that you owned or deleted in that time; \
         `shoal project DIR` tells whether the project keeps deleted files"
    );
    Ok(())
}

/// The highest directory above `path` on its mount that can be opened, and the names that lead on from there. Any of
/// those may have been removed and made anew, and the deleted files then lie in the earlier directory.
fn starting_point(path: &Path) -> anyhow::Result<(PathBuf, File, Vec<Name>)> {
    let path = std::path::absolute(path)?;
    let existing = path.ancestors().find(|it| it.is_dir()).context("no directory leads there")?;
    let missing = path.strip_prefix(existing)?;
    ensure!(
        missing.components().all(|it| it != Component::ParentDir),
        "`..` follows a deleted name"
    );
    reach::locate(existing)?;
    prove_writable(existing).map_err(explain)?;

    let (existing, device) = (existing.canonicalize()?, existing.metadata()?.dev());
    let is_on_mount = |it: &&Path| it.metadata().is_ok_and(|it| it.dev() == device);
    let above = Vec::from_iter(existing.ancestors().take_while(is_on_mount));
    let opened = above.into_iter().rev().find_map(|it| Some((it, File::open(it).ok()?)));
    let (top, dir) = opened.context("you may not read any directory that leads there")?;
    let names = existing.strip_prefix(top)?.iter().chain(missing);
    let names = names.map(|name| Name::new(name.as_bytes())).collect::<Result<_, _>>()?;
    Ok((top.into(), dir, names))
}

fn explain_failure(path: &[u8], errno: Errno) -> String {
    match errno {
        _ if path.last().is_none_or(|last| *last == b'/') => format!("not searched: {errno}"),
        Errno::NotPermitted => {
            format!("not restored: {errno}; ask its owner, whoever deleted it, or root")
        }
        Errno::Io => format!("not restored: {errno}; `shoal fsck` tells whether its data is lost"),
        Errno::Stale => "not restored: it has expired, or has come back elsewhere".into(),
        _ => format!("not restored: {errno}"),
    }
}

fn explain_rival((file, deleted_at): (FileId, Timestamp)) -> String {
    format!(
        "what came back may not be the latest: inode {file} had this path in another directory, \
         and was deleted at {} by its server's clock; to get that one, move this one away and \
         undelete again",
        utc(deleted_at)
    )
}

fn explain(error: io::Error) -> anyhow::Error {
    let why = match error.raw_os_error() {
        Some(libc::EACCES) => {
            "undelete does not work in a sandbox, or where a part of the file system is mounted read-only"
        }
        Some(libc::EROFS) => "the mount is read-only",
        Some(libc::EPERM) => {
            "root needs CAP_SYS_ADMIN, CAP_DAC_OVERRIDE and CAP_FOWNER to undelete"
        }
        _ => "the mount cannot undelete",
    };
    anyhow::Error::new(error).context(why)
}
