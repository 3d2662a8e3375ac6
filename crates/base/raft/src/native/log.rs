//! All groups' logs in one raft-engine, so that one sync serves whatever any of them has waiting.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Once, OnceLock};
use std::task::Waker;
use std::time::{Duration, Instant};

use parking_lot::{MappedRwLockReadGuard, Mutex, RwLock, RwLockReadGuard};
use raft_engine::{Command, Config, Engine, Error, LogBatch, MessageExt, ReadableSize};
use shoal_datadir::mark::{Mark, MarkStore, Progress, Verdict};
use shoal_proto::codec;

use super::files::{APPENDED, Cut, Cuts, LAST_READ, LAST_WRITE, LogFiles, MOVED, files_of};
use super::folder::{Folder, OpenError, Part, files_in, is_unreadable, restart};
use super::places::Places;
use super::restore::Merged;
use super::surge::Surge;

use crate::GroupId;
use crate::disk::{Discard, Entry, Log, LogHead, LogWrite, Need, Position};

/// Holds a group's head, and then the whole disk's [`Progress`] as of that write. Release 0.3 reads
/// only the head, and writes only the head.
const HEAD_KEY: &[u8] = b"head";
/// Old files are freed once the log is this large, or takes an eighth of the disk.
const MOST_LOG_BYTES: u64 = 256 << 20;
/// A sync takes no more writes once it has this much. The engine refuses a batch of 2 GiB.
const MOST_BATCH_BYTES: usize = 256 << 20;
/// raft-engine makes room for the whole range that it is asked for, however few entries fit.
const MOST_ENTRIES: u64 = 4096;
/// For so long a start reads a broken batch again, if others follow it.
const MISREAD_TIMEOUT: Duration = Duration::from_secs(10);

pub struct SharedLog {
    files: Arc<Files>,
    /// Unbounded, but each group bounds what it has unsynced.
    queue: Sender<(Arc<Writer>, LogWrite)>,
}

struct Files {
    /// Absent only while it is opened again.
    engine: RwLock<Option<Engine<LogFiles>>>,
    purging: Mutex<()>,
    /// Entries have been dropped since dead files were last looked for.
    is_cut: AtomicBool,
    /// Files before a gap, which the engine passes over. See [`check_for_holes`].
    strays: Mutex<Vec<PathBuf>>,
    mark: Mark,
    places: OnceLock<Arc<Places>>,
    surge: Arc<Surge>,
    folder: Arc<Folder>,
}

/// One group's end of the queue.
struct Writer {
    group: u64,
    synced: AtomicU64,
    waker: Waker,
}

struct ByIndex;

impl MessageExt for ByIndex {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

impl SharedLog {
    pub fn open(
        folder: Arc<Folder>,
        surge: Arc<Surge>,
        mark: Arc<dyn MarkStore>,
    ) -> Result<Self, OpenError> {
        restart_for_the_engines_io_panics();
        let dir = folder.path(Part::Log);
        let reload = |path| shoal_datadir::reload(&fs::File::open(path)?);
        files_in(&dir).try_for_each(reload).map_err(Error::Io)?;
        let (engine, _) = open_engine(&folder, &surge, &dir, Some(&*mark))?;
        let mark = Mark::open(mark, progress(&engine), |_| true);
        super::uncut::settle(&folder, &mark)?;
        let files = Arc::new(Files {
            mark,
            engine: RwLock::new(Some(engine)),
            strays: strays_in(&dir)?.into(),
            purging: Mutex::default(),
            places: OnceLock::new(),
            is_cut: true.into(),
            surge,
            folder,
        });
        let (queue, writes) = mpsc::channel();
        let syncer = files.clone();
        super::spawn("log".into(), move || syncer.serve(&writes));
        Ok(Self { files, queue })
    }

    /// Gives the disk the lineage that its host has drawn for it, if that is new. Unless the host
    /// trusts the disk, the same sync makes *every* group incomplete: one that went on because it
    /// happened to lack nothing would leave the latest disk old in its turn.
    ///
    /// It comes before any group is opened.
    pub fn take_lineage(&self) -> Result<(), OpenError> {
        let (engine, mark) = (self.files.engine(), &self.files.mark);
        let (next, mut batch) = (mark.next(), LogBatch::default());
        if engine.is_empty() || progress(&engine).is_some_and(|it| it.lineage == next.lineage) {
            return Ok(());
        }
        for group in engine.raft_groups() {
            let (mut head, _) = bounds(&engine, group)?;
            if mark.verdict() != Verdict::Trusted {
                head.vote = LogHead::INCOMPLETE;
            }
            batch.put(group, HEAD_KEY.into(), codec::encode(&(head, next)))?;
        }
        engine.write(&mut batch, true)?;
        mark.note(next);
        Ok(())
    }

    /// The table is opened after the log, and is told from now on where the entries lie.
    pub fn tell(&self, places: Arc<Places>) {
        self.files.places.get_or_init(|| places);
    }

    /// Nothing is written meanwhile.
    pub fn copy_to(&self, dir: &Path) -> io::Result<()> {
        let (_purging, _writing) = (self.files.purging.lock(), self.files.engine.write());
        copy_files(&self.files.folder.path(Part::Log), dir)
    }

    pub fn note_caught_up(&self) {
        self.files.mark.note_caught_up();
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.files.engine().raft_groups().into_iter().map(|group| GroupId(group as u32))
    }

    pub fn group(self: &Arc<Self>, group: GroupId, waker: Waker) -> impl Log + use<> {
        let writer = Arc::new(Writer { group: group.0.into(), synced: 0.into(), waker });
        GroupLog { shared: self.clone(), writer }
    }

    /// Frees old files, moving the little that they still hold, if they are many or room is wanted.
    ///
    /// The engine writes again what is live in the oldest 70% of the files. So while more than the newest 30% may be
    /// `uncut`, the log grows to twice its size first, on a disk that is large enough.
    pub fn purge(&self, uncut_bytes: u64) {
        let files = &*self.files;
        let (_purging, bytes) = (files.purging.lock(), files.engine().get_used_size() as u64);
        if files.folder.greatest_need() == Need::Nothing {
            files.strays.lock().drain(..).for_each(|path| _ = fs::remove_file(path));
        }
        let mut most = log_bytes(&files.folder);
        if 10 * uncut_bytes > 3 * bytes {
            most += most.min(files.folder.room.total_bytes() / 32);
        }
        // The engine frees nothing until it has moved all that it means to, which may be most of the log.
        let outcome = if !files.folder.room.can_lend(bytes) {
            files.drop_dead_files()
        } else if bytes > most || files.folder.room.is_wanted() {
            files.engine().purge_expired_files().map(drop)
        } else {
            Ok(())
        };
        outcome.unwrap_or_else(|error| files.recover_from(&error));
    }
}

/// raft-engine panics if it cannot open or sync the folder of a new file, which it does past [`LogFiles`]. That
/// would end the server, where any other failure of the log restarts it.
fn restart_for_the_engines_io_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let earlier = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            let is_the_engines =
                panic.location().is_some_and(|it| it.file().contains("raft-engine"));
            if is_the_engines && panic.to_string().contains("Os { code") {
                restart(panic);
            }
            earlier(panic);
        }));
    });
}

/// Only the newest files are ever written again, so the others are linked.
pub fn copy_files(from: &Path, to: &Path) -> io::Result<()> {
    for queue in [APPENDED, MOVED] {
        let mut is_newest = true;
        for file in files_of(from, queue)?.values().rev() {
            let copy = to.join(file.file_name().unwrap_or_default());
            if is_newest {
                // See [`drop_unborn_files`].
                is_newest = fs::copy(file, &copy)? == 0;
                fs::File::open(copy)?.sync_all()?;
            } else {
                fs::hard_link(file, copy)?;
            }
        }
    }
    Ok(())
}

fn log_bytes(folder: &Folder) -> u64 {
    (folder.room.total_bytes() / 8).clamp(1 << 20, MOST_LOG_BYTES)
}

/// The size at which a file takes no more.
pub fn file_bytes(folder: &Folder) -> u64 {
    log_bytes(folder) / 8
}

/// Also says whether the end failed its checksum, and so may have been cut off.
fn open_engine(
    folder: &Arc<Folder>,
    surge: &Arc<Surge>,
    dir: &Path,
    mark: Option<&dyn MarkStore>,
) -> Result<(Engine<LogFiles>, bool), OpenError> {
    let file_bytes = ReadableSize(file_bytes(folder));
    let config = Config {
        dir: dir.to_string_lossy().into_owned(),
        target_file_size: file_bytes,
        // We choose when to purge.
        purge_threshold: file_bytes,
        // A file that waits to be used again holds room that the table may need, and one that is
        // used again shows a slow reader other entries than it came for.
        enable_log_recycle: false,
        // Entries are soon dropped, so compressing them would only delay the sync.
        batch_compression_threshold: ReadableSize(0),
        ..Config::default()
    };
    drop_unborn_files(dir)?;
    let open = |cut| {
        let files = Arc::new(LogFiles::new(folder.clone(), surge.clone(), cut));
        Engine::open_with_file_system(config.clone(), files)
    };
    // A cut may take an operator to undo, so the end is read again first: for a while, if no crash explains it.
    let (mut opened, deadline) = (open(Cut::Zeros), Instant::now() + MISREAD_TIMEOUT);
    let is_cut = has_failed(&opened, ErrorKind::Interrupted);
    while has_failed(&opened, ErrorKind::Interrupted) {
        std::thread::sleep(Duration::from_millis(250));
        opened = open(if Instant::now() < deadline { Cut::LastBatch } else { Cut::Anything });
        // A full disk has no room for a copy, and frees none before its log is open. So it cuts in place
        // what the mark shows was never synced, and otherwise waits for room.
        if let Some(mark) = mark.filter(|_| has_failed(&opened, ErrorKind::StorageFull)) {
            let cuts = Cuts::default();
            let rehearsed = open(Cut::Rehearsal(cuts.clone()))?;
            check_for_holes(&rehearsed, &strays_in(dir)?)?;
            let is_whole = progress(&rehearsed).is_some_and(|it| Mark::is_reached_by(mark, it));
            for (file, len) in cuts.lock().iter().filter(|_| is_whole) {
                fs::File::options().write(true).open(file)?.set_len(*len)?;
                opened = Err(Error::Io(ErrorKind::Interrupted.into()));
            }
        }
    }
    let engine = opened?;
    check_for_holes(&engine, &strays_in(dir)?)?;
    Ok((engine, is_cut))
}

fn has_failed<T>(outcome: &Result<T, Error>, kind: ErrorKind) -> bool {
    matches!(outcome, Err(Error::Io(error)) if error.kind() == kind)
}

impl From<Error> for OpenError {
    fn from(error: Error) -> Self {
        match error {
            Error::Io(error)
                if error.raw_os_error().is_some() && !is_unreadable(&error.to_string()) =>
            {
                Self::Io(error)
            }
            Error::TryAgain(reason) => Self::Io(io::Error::other(reason)),
            other => Self::Damaged(other.to_string()),
        }
    }
}

/// A group's head, and its entries.
fn bounds(engine: &Engine<LogFiles>, group: u64) -> Result<(LogHead, Range<u64>), Error> {
    let head = engine.get(group, HEAD_KEY).map(|bytes| codec::decode(&bytes)).transpose();
    let head = head.map_err(|error| Error::Corruption(error.to_string()))?;
    let entries = engine.first_index(group).zip(engine.last_index(group));
    Ok((head.unwrap_or_default(), entries.map_or(0..0, |(first, last)| first..last + 1)))
}

/// How far the disk has come, unless a head has been written without that.
fn progress(engine: &Engine<LogFiles>) -> Option<Progress> {
    engine.raft_groups().into_iter().try_fold(Progress::default(), |latest, group| {
        let (_, progress): (LogHead, Progress) =
            codec::decode(&engine.get(group, HEAD_KEY)?).ok()?;
        Some(latest.max(progress))
    })
}

fn fetch(
    engine: &Engine<LogFiles>,
    group: u64,
    range: &Range<u64>,
    bytes: usize,
) -> Result<Vec<Entry>, Error> {
    let (end, mut entries) = (range.end.min(range.start + MOST_ENTRIES), Vec::new());
    match engine.fetch_entries_to::<ByIndex>(group, range.start, end, Some(bytes), &mut entries)? {
        0 => Err(Error::EntryNotFound),
        _ => Ok(entries),
    }
}

/// Fails if a file is missing that held live entries.
///
/// A gap in the files' numbers is no proof of that, since release 0.2 left gaps behind dead files.
/// Nor does every loss show, so those files stay until every replica is whole, or the disk is full.
fn check_for_holes(engine: &Engine<LogFiles>, strays: &[PathBuf]) -> Result<(), Error> {
    let mut groups = BTreeSet::from_iter(engine.raft_groups());
    for stray in strays {
        let items = Engine::dump(stray)?.map_while(Result::ok);
        // The engine keeps records of its own under the last number.
        groups.extend(items.map(|item| item.raft_group_id).filter(|group| *group != u64::MAX));
    }
    for group in groups {
        let (LogHead { base, committed, .. }, entries) = bounds(engine, group)?;
        let lacks_its_end = engine.get(group, HEAD_KEY).is_none()
            || base.index > 0 && committed >= entries.end.max(base.index + 1);
        if entries.start > base.index + 1 || lacks_its_end && !strays.is_empty() {
            return Err(Error::Corruption(format!(
                "a file with entries of group {group} is missing"
            )));
        }
    }
    Ok(())
}

/// Gives one log each group of which another has more. See [`super::restore`].
pub fn merge(
    folder: &Arc<Folder>,
    surge: &Arc<Surge>,
    from: &Path,
    into: &Path,
) -> Result<Merged, OpenError> {
    let ((from, _), (into, is_cut)) =
        (open_engine(folder, surge, from, None)?, open_engine(folder, surge, into, None)?);
    // All is read first, so that nothing is given up for what turns out to be damaged.
    let ends = |engine: &Engine<LogFiles>| {
        let end = |group| Ok((group, walk(engine, group, |_| Ok(()))?));
        engine.raft_groups().into_iter().map(end).collect::<Result<BTreeMap<_, _>, Error>>()
    };
    let held = on_a_new_thread(|| ends(&into))?;
    let copy = |group| {
        let mut batch = LogBatch::default();
        batch.add_command(group, Command::Clean);
        batch.put(group, HEAD_KEY.into(), codec::encode(&bounds(&from, group)?.0))?;
        into.write(&mut batch, true)?;
        walk(&from, group, |entries| {
            batch.add_entries::<ByIndex>(group, entries)?;
            into.write(&mut batch, true).map(drop)
        })
    };
    Ok(on_a_new_thread(|| {
        let mut merged = if is_cut { Merged::GaveUpSome } else { Merged::KeptAll };
        for (group, end) in ends(&from)? {
            if Some(&end) > held.get(&group) {
                copy(group)?;
                merged.note_replacement(held.get(&group).copied().unwrap_or_default(), end);
            }
        }
        Ok::<_, Error>(merged)
    })?)
}

/// Each thread keeps the batch that it read last, and would take it for another log's at that place.
fn on_a_new_thread<T: Send>(read: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(read).join().expect("reading does not panic"))
}

/// Reads all of a group's entries, and says where its log ends.
fn walk(
    engine: &Engine<LogFiles>,
    group: u64,
    mut visit: impl FnMut(&[Entry]) -> Result<(), Error>,
) -> Result<Position, Error> {
    let (LogHead { base: mut end, .. }, stored) = bounds(engine, group)?;
    while end.index + 1 < stored.end {
        let entries = fetch(engine, group, &(end.index + 1..stored.end), 1 << 20)?;
        visit(&entries)?;
        let Entry { term, index, .. } = entries[entries.len() - 1];
        end = Position { term, index };
    }
    Ok(end)
}

/// Whether any of a group's entries have been moved, and the file of the first that has not.
fn locate(engine: &Engine<LogFiles>, group: u64) -> Result<(bool, Option<u64>), Error> {
    let Some((first, last)) = engine.first_index(group).zip(engine.last_index(group)) else {
        return Ok((false, None));
    };
    let (mut unknown, mut file) = (first..last + 1, None);
    // Those that have been moved come first, and mostly there are none.
    let mut index = first;
    while !unknown.is_empty() {
        // If this reads nothing, the entry is in the batch that this thread read last.
        engine.get_entry::<ByIndex>(group, index)?;
        match LAST_READ.get().ok_or(Error::EntryNotFound)? {
            0 => unknown.start = index + 1,
            number => (unknown.end, file) = (index, Some(number)),
        }
        index = unknown.start.midpoint(unknown.end);
    }
    Ok((unknown.start > first, file))
}

/// When a full disk has no room for a new file's header, the engine leaves that file empty and goes
/// on in the one before. But it forgives a torn end only in the last.
fn drop_unborn_files(dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    for queue in [APPENDED, MOVED] {
        if let Some((_, last)) = files_of(dir, queue)?.pop_last()
            && fs::metadata(&last)?.len() == 0
        {
            fs::remove_file(last)?;
        }
    }
    Ok(())
}

/// The files before the last gap in their numbers.
fn strays_in(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut strays = Vec::new();
    for queue in [APPENDED, MOVED] {
        let files = files_of(dir, queue)?;
        let is_first = |number: &&u64| !files.contains_key(&number.wrapping_sub(1));
        let first = files.keys().rev().find(is_first).copied().unwrap_or_default();
        strays.extend(files.range(..first).map(|(_, path)| path.clone()));
    }
    Ok(strays)
}

impl Files {
    fn engine(&self) -> MappedRwLockReadGuard<'_, Engine<LogFiles>> {
        RwLockReadGuard::map(self.engine.read(), |it| it.as_ref().expect("it is open"))
    }

    /// Deletes the oldest files if no entry in them is live, which takes next to no room.
    fn drop_dead_files(&self) -> Result<(), Error> {
        if !self.is_cut.load(Relaxed) {
            return Ok(());
        }
        let mut slot = self.engine.write();
        let engine = slot.as_ref().expect("it is open");
        let (mut oldest, mut has_moved, mut batch) = (u64::MAX, false, LogBatch::default());
        for group in engine.raft_groups() {
            let (is_moved, file) = locate(engine, group)?;
            has_moved |= is_moved;
            // A head is written with every entry. With no entry to go by, the head may be in any
            // file, and so may the word that earlier entries are dropped. Both are said again.
            if let Some(file) = file {
                oldest = oldest.min(file);
            } else if let Some(head) = engine.get(group, HEAD_KEY) {
                let first = engine.first_index(group);
                batch.add_command(
                    group,
                    first.map_or(Command::Clean, |index| Command::Compact { index }),
                );
                batch.put(group, HEAD_KEY.into(), head)?;
            }
        }
        let (dir, mut dead) = (self.folder.path(Part::Log), Vec::new());
        for (queue, until) in [(MOVED, if has_moved { 0 } else { u64::MAX }), (APPENDED, oldest)] {
            let mut files = files_of(&dir, queue)?;
            // The last is being written, or is empty and the one before it is.
            while files
                .pop_last()
                .is_some_and(|(_, last)| last.metadata().is_ok_and(|it| it.len() == 0))
            {
            }
            dead.extend(files.range(..until).map(|(_, path)| path.clone()));
        }
        if !dead.is_empty() {
            engine.write(&mut batch, true)?;
            drop(slot.take());
            let reopened = dead.iter().try_for_each(fs::remove_file).map_err(OpenError::from);
            let reopened =
                reopened.and_then(|()| open_engine(&self.folder, &self.surge, &dir, None));
            *slot = Some(reopened.unwrap_or_else(|error| restart(error)).0);
        }
        self.is_cut.store(false, Relaxed);
        Ok(())
    }

    /// Whatever arrives during one sync goes with the next.
    fn serve(&self, queue: &Receiver<(Arc<Writer>, LogWrite)>) {
        let (mut writes, mut batch) = (Vec::new(), LogBatch::default());
        while let Ok(first) = queue.recv() {
            writes.extend(one_batch(std::iter::once(first).chain(queue.try_iter())));
            let began = Instant::now();
            while let Err(error) = self.sync(&writes, &mut batch) {
                self.recover_from(&error);
                batch = LogBatch::default();
            }
            metrics::histogram!("shoal_log_sync_seconds").record(began.elapsed());
            writes.iter().for_each(|(writer, _)| _ = writer.synced.fetch_add(1, Release));
            writes.drain(..).for_each(|(writer, _)| writer.waker.wake_by_ref());
        }
    }

    fn sync(&self, writes: &[(Arc<Writer>, LogWrite)], batch: &mut LogBatch) -> Result<(), Error> {
        let progress = self.mark.next();
        for (writer, LogWrite { head, discard, entries }) in writes {
            match discard {
                Discard::Nothing => {}
                Discard::ThroughBase => {
                    batch
                        .add_command(writer.group, Command::Compact { index: head.base.index + 1 });
                }
                Discard::Everything => batch.add_command(writer.group, Command::Clean),
            }
            batch.add_entries::<ByIndex>(writer.group, entries)?;
            batch.put(writer.group, HEAD_KEY.into(), codec::encode(&(head, progress)))?;
        }
        LAST_WRITE.take();
        let engine = self.engine();
        let bytes = engine.write(batch, true)?;
        self.mark.note(progress);
        if let Some(places) = self.places.get().filter(|_| self.folder.keeps_values()) {
            let batch = LAST_WRITE
                .take()
                .and_then(|(file, end)| Some((file.upgrade()?, end.checked_sub(bytes as u64)?)));
            places.note(batch, writes.iter().map(|(to, it)| (GroupId(to.group as u32), it)));
        }
        drop(engine);
        self.is_cut.fetch_or(writes.iter().any(|it| it.1.discard != Discard::Nothing), Relaxed);
        self.folder.room.spend(bytes as u64);
        self.surge.note(Instant::now(), bytes);
        Ok(())
    }

    fn recover_from(&self, error: &Error) {
        match error {
            Error::Io(_) | Error::TryAgain(_) => self.folder.room.wait(error),
            _ => self.folder.suspect(Part::Log, error),
        }
    }
}

/// The first of `writes`, and no more once they fill a batch.
fn one_batch<T>(
    mut writes: impl Iterator<Item = (T, LogWrite)>,
) -> impl Iterator<Item = (T, LogWrite)> {
    let mut bytes = 0;
    std::iter::from_fn(move || {
        let write = (bytes < MOST_BATCH_BYTES).then(|| writes.next())??;
        bytes += write.1.entries.iter().map(|entry| entry.data.len()).sum::<usize>();
        Some(write)
    })
}

struct GroupLog {
    shared: Arc<SharedLog>,
    writer: Arc<Writer>,
}

impl Log for GroupLog {
    fn recover(&self) -> (LogHead, Range<u64>) {
        let files = &self.shared.files;
        let bounds = bounds(&files.engine(), self.writer.group);
        bounds.unwrap_or_else(|error| files.folder.suspect(Part::Log, error))
    }

    fn read(&self, range: Range<u64>, bytes: usize) -> Vec<Entry> {
        let (files, group) = (&self.shared.files, self.writer.group);
        let fetch = || fetch(&files.engine(), group, &range, bytes);
        // The engine finds the entries first, and reads them afterwards. A purge may move them in
        // between, so only a read with none beside it says anything of the disk.
        let fetch_alone = |_| {
            let _purging = files.purging.lock();
            fetch()
        };
        fetch().or_else(fetch_alone).unwrap_or_else(|error| {
            files.folder.suspect(Part::Log, format_args!("entries {range:?} of {group}: {error}"))
        })
    }

    fn write(&mut self, write: LogWrite) {
        let queued = self.shared.queue.send((self.writer.clone(), write));
        queued.expect("the log's thread outlives its queue");
    }

    fn synced(&self) -> u64 {
        self.writer.synced.load(Acquire)
    }
}

#[test]
fn a_long_queue_is_synced_in_batches_that_the_engine_takes() {
    let entries = vec![Entry { data: vec![0; 1 << 20].into(), ..Entry::default() }; 200];
    let write = LogWrite { head: LogHead::default(), discard: Discard::Nothing, entries };
    let mut queue = (0..30).map(|number| (number, write.clone()));
    let taken = one_batch(&mut queue).count();
    assert!((1..2048 / 200).contains(&taken));
    assert_eq!(queue.next().unwrap().0, taken);
}
