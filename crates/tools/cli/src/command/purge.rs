use std::fmt;
use std::fs::File;
use std::io::{self, BufWriter, ErrorKind, Write};
use std::path::PathBuf;
use std::pin::pin;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use futures_util::{StreamExt, stream};
use serde::Serialize;
use shoal_bypass::message::Removal;
use shoal_proto::meta::Expiry;
use shoal_proto::timeouts::READER_GRACE;
use shoal_proto::{Kind, Timestamp};

use crate::output::{Output, printed, progress};
use crate::reach;
use crate::tree::{self, Batch, Item, Mount, Remover};

/// Remove the regular files below a directory that nobody has used for a time, with your own rights.
///
/// A file stays if it is open anywhere, or if its access, modification or change time is recent. Its
/// server judges that at the moment of removal, after it has watched the file for 45 s. So a purge that
/// finds anything takes at least that long. It prints the path of each file that it removes.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Such as 60d, 12h or 2s.
    #[arg(long, value_name = "AGE", value_parser = humantime::parse_duration)]
    older_than: Duration,
    /// Tell what would go, and remove nothing.
    #[arg(short = 'n', long)]
    dry_run: bool,
    /// Add the paths to this file, and do not print them.
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// A directory on a mount.
    path: PathBuf,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal purge --older-than 60d --dry-run /scratch
  shoal purge --older-than 60d --record /var/log/shoal-purge.log /scratch";

/// How many batches may be watched at once. Each takes some 20 KiB here.
const BATCHES_WATCHED: usize = 1 << 14;
/// A watch is lost with its shard's leader, and lasts longer while the managers are away.
const ATTEMPTS: usize = 3;

#[derive(Default, Serialize)]
struct Tally {
    dry_run: bool,
    removed: u64,
    /// They seemed old, but were in use.
    spared: u64,
    failed: u64,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    reach::locate(&args.path)?;
    let mut record: BufWriter<Box<dyn Write>> = BufWriter::new(match &args.record {
        Some(path) => {
            let file = File::options().append(true).create(true).open(path);
            Box::new(file.with_context(|| path.display().to_string())?)
        }
        None if args.output.json => Box::new(io::sink()),
        None => Box::new(io::stdout()),
    });
    let tally = reach::block_on(args.purge(&mut record))?;
    match args.output.json {
        true => args.output.print(&tally)?,
        false => eprintln!("{tally}"),
    }
    ensure!(tally.failed == 0, "the purge is incomplete");
    Ok(())
}

impl Args {
    async fn purge(&self, record: &mut impl Write) -> anyhow::Result<Tally> {
        let since =
            SystemTime::now().checked_sub(self.older_than).context("the age is too great")?;
        let since = Timestamp::from(since);
        let last = if self.dry_run { Expiry::Rehearse { since } } else { Expiry::Remove { since } };
        let top = Mount::item(&self.path.canonicalize()?)?;
        ensure!(top.entry.kind == Kind::Directory, "{} is no directory", self.path.display());

        let (remover, shown) = (Remover::new(&top.path)?, progress("{human_pos} looked at; {msg}"));
        let (mut tally, mut unread) = (Tally { dry_run: self.dry_run, ..Tally::default() }, 0);
        let seems_old = |item: &Item| {
            item.entry.kind == Kind::File && item.facts.is_some_and(|it| it.latest() < since)
        };
        let old = tree::walk(&Mount, &top, u32::MAX, true).flat_map(|listing| {
            let children = listing.or_complain();
            unread += u64::from(children.is_none());
            let children = children.into_iter().flatten().inspect(|_| shown.inc(1));
            stream::iter(Batch::all(children.filter(seems_old).map(|item| item.path)))
        });
        {
            let ends = old.map(|batch| expire(&remover, batch, last));
            let mut ends = pin!(ends.buffer_unordered(BATCHES_WATCHED));
            while let Some(outcomes) = ends.next().await {
                for (path, outcome) in outcomes {
                    match outcome.as_ref().map_err(io::Error::kind) {
                        Ok(()) => {
                            tally.removed += 1;
                            printed(writeln!(record, "{}", escaped(&path)))?;
                        }
                        Err(ErrorKind::ResourceBusy) => tally.spared += 1,
                        Err(ErrorKind::NotFound) => {}
                        Err(_) => {
                            tally.failed += 1;
                            eprintln!("shoal: {}: {}", escaped(&path), outcome.unwrap_err());
                        }
                    }
                }
                printed(record.flush())?;
                shown.set_message(tally.to_string());
            }
        }
        Ok(Tally { failed: tally.failed + unread, ..tally })
    }
}

/// Has the servers watch these files, and then take the `last` step.
async fn expire(
    remover: &Remover,
    mut batch: Batch,
    last: Expiry,
) -> Vec<(PathBuf, io::Result<()>)> {
    let mut ended = Vec::new();
    for attempt in 1..=ATTEMPTS {
        let watched = remover.remove(batch, Removal::Expire(Expiry::Watch)).await;
        let Some(watched) = go_on_with(watched, io::Result::is_ok, &mut ended) else { break };
        tokio::time::sleep(READER_GRACE).await;
        let is_early = |outcome: &io::Result<()>| {
            attempt < ATTEMPTS
                && outcome.as_ref().is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
        };
        let judged = remover.remove(watched, Removal::Expire(last)).await;
        let Some(early) = go_on_with(judged, is_early, &mut ended) else { break };
        batch = early;
    }
    ended
}

/// The paths whose outcomes pass `test`, if any do. The others have `ended`.
fn go_on_with(
    mut outcomes: Vec<(PathBuf, io::Result<()>)>,
    test: impl Fn(&io::Result<()>) -> bool,
    ended: &mut Vec<(PathBuf, io::Result<()>)>,
) -> Option<Batch> {
    ended.extend(outcomes.extract_if(.., |(_, outcome)| !test(outcome)));
    (!outcomes.is_empty()).then(|| Batch(outcomes.into_iter().map(|(path, _)| path).collect()))
}

/// On one line, whatever its owner has called it.
fn escaped(path: &std::path::Path) -> String {
    match path.to_str() {
        Some(text) if !text.contains(char::is_control) => text.into(),
        _ => format!("{path:?}"),
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { dry_run, removed, spared, failed } = self;
        let verb = if *dry_run { "would be removed" } else { "removed" };
        write!(f, "{removed} {verb}, {spared} in use, {failed} failed")
    }
}
