mod emptied;
mod exclusions;
mod record;

use std::cell::{Cell, RefCell};
use std::fmt;
use std::future::poll_fn;
use std::io::{self, BufWriter, ErrorKind, Write};
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use futures_util::future::OptionFuture;
use futures_util::{FutureExt, StreamExt, stream};
use rustix::thread::{CapabilitySet, capabilities};
use serde::Serialize;
use shoal_proto::meta::Expiry;
use shoal_proto::timeouts::READER_GRACE;
use shoal_proto::{Attr, HashMap, Kind, Timestamp};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Semaphore;

use self::emptied::Emptied;
use self::record::Record;
use crate::output::{Output, printed, progress_to};
use crate::reach;
use crate::tree::{self, Batch, Facts, Held, Item, Options, Outcome, Remover, escaped};

/// Remove the regular files below a directory that nobody has used for a time, with your own rights.
///
/// A file stays if it is open anywhere, or if its access, modification or change time is recent. Its
/// server judges that at the moment of removal, after it has watched the file for 45 s. So a purge that
/// finds anything takes at least that long. It prints the path of each file that it removes.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Such as 60d, and at least 2d. An access time can lag by a day, so it must be a day older still.
    #[arg(long, value_name = "AGE", value_parser = humantime::parse_duration)]
    older_than: Duration,
    /// Take the three times as they are, with any AGE. A file that was read within AGE may then go.
    #[arg(long)]
    even_if_read: bool,
    /// Tell what would go, and remove nothing.
    #[arg(short = 'n', long)]
    dry_run: bool,
    /// Add each path to this file just before its removal, and do not print it. If the file stays after all,
    /// a later line says `# stays: PATH`.
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    #[command(flatten)]
    exclusions: exclusions::Args,
    /// At the end, also remove each directory below PATH that this purge has emptied.
    #[arg(long)]
    emptied_dirs: bool,
    /// A directory on a mount.
    path: PathBuf,
    #[command(flatten)]
    output: Output,
}

const EXAMPLES: &str = "\
Examples:
  shoal purge --older-than 60d --dry-run /scratch
  shoal purge --older-than 60d --record /var/log/shoal-purge.log /scratch
  shoal purge --older-than 60d --exclude /scratch/inputs --exclude-project 17 --emptied-dirs /scratch";

/// How many files may be watched at once. Each takes some 200 bytes here, and 70 at its shard.
const FILES_WATCHED: usize = 4 << 20;
/// The same where removals go through the kernel, one at a time in a directory. All must be done while their watches last.
const FILES_WATCHED_IN_TURN: usize = 32 << 10;
/// A batch itself takes as much memory as so many files.
const BATCH_WEIGHT: usize = 8;

#[derive(Default, Serialize)]
struct Tally {
    dry_run: bool,
    removed: u64,
    removed_directories: u64,
    /// They seemed old, but were to be spared.
    excluded: u64,
    /// They seemed old, but were in use.
    spared: u64,
    failed: u64,
    #[serde(skip)]
    was_stopped: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cutoff = Cutoff::new(SystemTime::now(), args.older_than, args.even_if_read)?;
    let tree = Held::open(&args.path).with_context(|| args.path.display().to_string())?;
    ensure!(tree.top.is_directory(), "{} is no directory", args.path.display());
    let open = |path: &PathBuf| Record::open(path).with_context(|| path.display().to_string());
    let record = args.record.as_ref().map(open).transpose()?;
    let tally = reach::block_on(args.purge(&tree.canonical(), cutoff, record.as_ref()))?;
    match args.output.json {
        true => args.output.print(&tally)?,
        false => eprintln!("{tally}"),
    }
    ensure!(tally.failed == 0 && !tally.was_stopped, "the purge is incomplete");
    Ok(())
}

/// The times before which a file is old.
#[derive(Clone, Copy)]
struct Cutoff {
    /// What the servers go by. A read after our look finds the access time due, and moves it past this.
    since: Timestamp,
    accessed: Timestamp,
    began: Timestamp,
}

impl Cutoff {
    fn new(now: SystemTime, age: Duration, even_if_read: bool) -> anyhow::Result<Self> {
        let lag = if even_if_read { Duration::ZERO } else { Attr::ATIME_LAG };
        ensure!(
            age >= 2 * lag,
            "access times move once a day, so an age under 2d cannot be judged; \
             --even-if-read takes them as they are"
        );
        // A file that stays open has its access time renewed a little late.
        let lag = if even_if_read { lag } else { lag + READER_GRACE };
        let before =
            |age| now.checked_sub(age).map(Timestamp::from).context("the age is too great");
        Ok(Self {
            since: before(age)?,
            accessed: before(age.saturating_add(lag))?,
            began: now.into(),
        })
    }

    /// The purge itself moves a change time when it removes another name of the file. Only the server can tell that.
    fn is_old(&self, facts: Facts) -> bool {
        let is_changed = (self.since..=self.began).contains(&facts.changed);
        !is_changed && facts.modified < self.since && facts.accessed < self.accessed
    }
}

impl Args {
    async fn purge(
        &self,
        tree: &Held,
        cutoff: Cutoff,
        record: Option<&Record>,
    ) -> anyhow::Result<Tally> {
        let (since, stop) = (cutoff.since, &stop_signal()?.shared());
        let mut paths: BufWriter<Box<dyn Write>> = match record.is_some() || self.output.json {
            true => BufWriter::new(Box::new(io::sink())),
            false => BufWriter::new(Box::new(io::stdout())),
        };
        let (remover, shown) = (Remover::new(tree), progress_to(tree.known_size(), "names"));
        let mut tally = Tally { dry_run: self.dry_run, ..Tally::default() };
        let (exclusions, emptied) =
            (self.exclusions.resolve(tree)?, RefCell::new(Emptied::default()));
        let (unread, excluded) = (Cell::new(0), Cell::new(0));
        let may_go = |item: &Arc<Item>| match tree::unless_gone(exclusions.spare(item)) {
            Ok(is_spared) => {
                excluded.update(|it| it + u64::from(is_spared == Some(true)));
                is_spared == Some(false)
            }
            Err(error) => {
                unread.update(|it| it + 1);
                tree::complain(item, &error);
                false
            }
        };
        let seems_old = |item: &Arc<Item>| {
            item.entry.kind == Kind::File && item.facts.is_some_and(|it| cutoff.is_old(it))
        };
        let mut note = |outcomes: Vec<Outcome>| {
            for (item, outcome) in outcomes {
                match outcome.as_ref().map_err(io::Error::kind) {
                    Ok(()) => {
                        tally.removed += u64::from(!item.is_directory());
                        tally.removed_directories += u64::from(item.is_directory());
                        if self.emptied_dirs {
                            emptied.borrow_mut().note_removed(&item);
                        }
                        printed(writeln!(paths, "{}", escaped(&item)))?;
                    }
                    Err(ErrorKind::ResourceBusy) => tally.spared += 1,
                    Err(ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle) => {}
                    Err(_) => {
                        tally.failed += 1;
                        tree::complain(&item, &outcome.unwrap_err());
                    }
                }
            }
            shown.set_message(tally.to_string());
            printed(paths.flush())
        };
        let old = tree.scan(Options { levels: u32::MAX, with_facts: true }).flat_map(|listing| {
            if self.emptied_dirs {
                emptied
                    .borrow_mut()
                    .note_listed(&listing.dir, listing.children.as_ref().map_or(1, Vec::len));
            }
            let children = tree::children_or_complain(listing);
            unread.update(|it| it + u64::from(children.is_none()));
            let children = children.into_iter().flatten().inspect(|_| shown.inc(1));
            stream::iter(Batch::all(children.filter(seems_old).filter(may_go)))
        });
        {
            let is_administrator = capabilities(None)?.effective.contains(CapabilitySet::SYS_ADMIN);
            let room = if is_administrator { FILES_WATCHED } else { FILES_WATCHED_IN_TURN };
            let (remover, room) = (&remover, &Semaphore::new(room));
            let admitted = old.take_until(stop.clone()).then(async |batch: Batch| {
                (room.acquire_many((BATCH_WEIGHT + batch.0.len()) as u32).await, batch)
            });
            let ends = admitted.map(async |(_watched, batch)| {
                let ask = async |batch, expiry| remover.expire(batch, expiry).await;
                expire(ask, record, batch, (since, self.dry_run), stop.clone()).await
            });
            let mut ends = pin!(ends.buffer_unordered(usize::MAX));
            while let Some(outcomes) = ends.next().await {
                note(outcomes.context("cannot write the record")?)?;
            }
        }
        while stop.clone().now_or_never().is_none() {
            let dirs = Vec::from_iter(emptied.borrow_mut().take().into_iter().filter(may_go));
            if dirs.is_empty() {
                break;
            }
            note(match self.dry_run {
                true => {
                    OptionFuture::from(record.map(|it| it.add(&dirs))).await.transpose()?;
                    dirs.into_iter().map(|it| (it, Ok(()))).collect()
                }
                false => emptied::remove(&remover, record, dirs)
                    .await
                    .context("cannot write the record")?,
            })?;
        }
        let (failed, excluded) = (tally.failed + unread.get(), excluded.get());
        Ok(Tally { failed, excluded, was_stopped: stop.peek().is_some(), ..tally })
    }
}

/// Has the servers watch these files, and then judge them, unless the `stop` comes first.
///
/// A watch is lost whenever its shard changes leaders, and lasts longer while the managers are away. Then it asks again.
async fn expire(
    ask: impl AsyncFn(Batch, Expiry) -> Vec<Outcome>,
    record: Option<&Record>,
    mut batch: Batch,
    (since, is_dry_run): (Timestamp, bool),
    mut stop: impl Future<Output = ()> + Unpin,
) -> io::Result<Vec<Outcome>> {
    let last = if is_dry_run { Expiry::Rehearse { since } } else { Expiry::Remove { since } };
    let (mut ended, mut recorded) = (Vec::new(), HashMap::default());
    loop {
        let watched = ask(batch, Expiry::Watch).await;
        let Some(mut due) = go_on_with(watched, io::Result::is_ok, &mut ended) else { break };
        if tokio::time::timeout(READER_GRACE, &mut stop).await.is_ok() {
            break;
        }
        let mut judged = Vec::new();
        if let Some(record) = record {
            // This keeps nearly all files that are in use out of the record.
            let rehearsed = ask(due, Expiry::Rehearse { since }).await;
            due = go_on_with(rehearsed, io::Result::is_ok, &mut judged).unwrap_or_default();
            let new = due
                .0
                .iter()
                .filter(|it| recorded.insert(it.name.clone(), Arc::clone(it)).is_none());
            record.add(&Vec::from_iter(new.cloned())).await?;
        }
        judged.extend(ask(due, last).await);
        let is_early = |outcome: &io::Result<()>| {
            outcome.as_ref().is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
        };
        let Some(early) = go_on_with(judged, is_early, &mut ended) else { break };
        batch = early;
    }
    if let Some(record) = record {
        for (item, _) in ended.iter().filter(|(_, outcome)| !is_refusal(outcome)) {
            recorded.remove(&item.name);
        }
        record.take_back(&Vec::from_iter(recorded.into_values())).await?;
    }
    Ok(ended)
}

/// After any other error, the file may be gone: the daemon may have died, or another purge may have come first.
fn is_refusal(outcome: &io::Result<()>) -> bool {
    use ErrorKind::{PermissionDenied, ReadOnlyFilesystem, ResourceBusy, WouldBlock};
    let kind = outcome.as_ref().map_err(io::Error::kind);
    matches!(kind, Err(PermissionDenied | ReadOnlyFilesystem | ResourceBusy | WouldBlock))
}

/// A purge that is told to stop must first tell of the removals that it has ordered. An ignored signal stays so.
fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let ignored = procfs::process::Process::myself()
        .and_then(|it| it.status())
        .map_err(io::Error::other)?
        .sigign;
    let kinds = [SignalKind::terminate(), SignalKind::interrupt(), SignalKind::hangup()];
    let heeded = kinds.into_iter().filter(|it| ignored & 1 << (it.as_raw_value() - 1) == 0);
    let mut signals = heeded.map(signal).collect::<io::Result<Vec<_>>>()?;
    Ok(poll_fn(move |cx| match signals.iter_mut().any(|it| it.poll_recv(cx).is_ready()) {
        true => Poll::Ready(()),
        false => Poll::Pending,
    }))
}

/// The items whose outcomes pass `test`, if any do. The others have `ended`.
fn go_on_with(
    mut outcomes: Vec<Outcome>,
    test: impl Fn(&io::Result<()>) -> bool,
    ended: &mut Vec<Outcome>,
) -> Option<Batch> {
    ended.extend(outcomes.extract_if(.., |(_, outcome)| !test(outcome)));
    (!outcomes.is_empty()).then(|| Batch(outcomes.into_iter().map(|(item, _)| item).collect()))
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { dry_run, removed, spared, failed, .. } = self;
        let verb = if *dry_run { "would be removed" } else { "removed" };
        write!(f, "{removed} {verb}, {spared} in use, {failed} failed")?;
        let more = [(self.excluded, "excluded"), (self.removed_directories, "directories emptied")];
        more.iter()
            .filter(|it| it.0 > 0)
            .try_for_each(|(count, what)| write!(f, ", {count} {what}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn a_file_that_may_have_been_read_within_the_age_is_not_old() {
        let now = SystemTime::now();
        let is_old = |even_if_read, read_hours: u32, written_hours: u32| {
            let [accessed, modified] =
                [read_hours, written_hours].map(|it| (now - it * HOUR).into());
            let facts = Facts { accessed, modified, changed: modified, ..Facts::default() };
            Cutoff::new(now, 48 * HOUR, even_if_read).unwrap().is_old(facts)
        };
        // A read 23 hours after the one that set the access time has left no trace.
        assert!(!is_old(false, 70, 1000) && is_old(true, 70, 1000));
        assert!(is_old(false, 73, 49) && !is_old(false, 73, 47));
        assert!(Cutoff::new(now, 47 * HOUR, false).is_err());
        assert!(Cutoff::new(now, Duration::ZERO, true).is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_file_goes_however_often_its_watch_is_lost() {
        let entry = shoal_proto::Entry { file: shoal_proto::FileId::ROOT, kind: Kind::File };
        let item = Arc::new(Item { parent: None, name: "old".into(), entry, facts: None });
        let watches = Cell::new(0);
        let ask = async |Batch(items), expiry| {
            watches.update(|it| it + u32::from(expiry == Expiry::Watch));
            let is_lost = expiry != Expiry::Watch && watches.get() < 20;
            let outcome = || if is_lost { Err(ErrorKind::WouldBlock.into()) } else { Ok(()) };
            items.into_iter().map(|it| (it, outcome())).collect()
        };
        let (terms, never) = ((Timestamp::default(), false), std::future::pending());
        let ended = expire(ask, None, Batch(vec![item]), terms, never).await.unwrap();
        assert!(matches!(ended[..], [(_, Ok(()))]) && watches.get() == 20);
    }

    #[test]
    fn a_file_that_another_purge_has_taken_is_not_said_to_stay() {
        assert!(!is_refusal(&Err(ErrorKind::NotFound.into())));
        assert!(is_refusal(&Err(ErrorKind::ResourceBusy.into())));
    }

    #[test]
    fn a_change_time_that_the_purge_may_have_moved_is_left_to_the_server() {
        let now = SystemTime::now();
        let cutoff = Cutoff::new(now, 48 * HOUR, false).unwrap();
        let is_old =
            |at: SystemTime| cutoff.is_old(Facts { changed: at.into(), ..Facts::default() });
        assert!(is_old(now + HOUR) && !is_old(now - HOUR));
    }
}
