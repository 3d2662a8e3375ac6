//! All groups' logs in one raft-engine, so that one sync serves whatever any of them has waiting.

use std::fs;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::mpsc::{self, Receiver, Sender};
use std::task::Waker;
use std::time::Instant;

use raft_engine::{Command, Config, Engine, Error, LogBatch, MessageExt, ReadableSize};
use shoal_proto::codec;

use super::files::LogFiles;
use super::folder::{Folder, OpenError, Part, restart};
use super::surge::Surge;

use crate::GroupId;
use crate::disk::{Discard, Entry, Log, LogHead, LogWrite};

const HEAD_KEY: &[u8] = b"head";
/// Old files are freed once the log is this large, or takes an eighth of the disk.
const MOST_LOG_BYTES: u64 = 256 << 20;

pub struct SharedLog {
    files: Arc<Files>,
    /// Unbounded, but each group bounds what it has unsynced.
    queue: Sender<(Arc<Writer>, LogWrite)>,
}

struct Files {
    engine: Engine<LogFiles>,
    bytes_written: AtomicU64,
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
    pub fn open(folder: Arc<Folder>, surge: Arc<Surge>) -> Result<Self, OpenError> {
        let log_bytes = (folder.space().total_bytes / 8).clamp(1 << 20, MOST_LOG_BYTES);
        let config = Config {
            dir: folder.path(Part::Log).to_string_lossy().into_owned(),
            target_file_size: ReadableSize(log_bytes / 8),
            purge_threshold: ReadableSize(log_bytes),
            // Entries are soon dropped, so compressing them would only delay the sync.
            batch_compression_threshold: ReadableSize(0),
            ..Config::default()
        };
        drop_unborn_files(&folder.path(Part::Log))?;
        let engine = Engine::open_with_file_system(config, Arc::new(LogFiles::new(surge.clone())))
            .map_err(|error| match error {
                Error::Io(error)
                    if error.raw_os_error().is_some() || error.kind() == ErrorKind::StorageFull =>
                {
                    OpenError::Io(error)
                }
                other => OpenError::Damaged(other.to_string()),
            })?;
        let files = Arc::new(Files { engine, bytes_written: 0.into(), surge, folder });
        let (queue, writes) = mpsc::channel();
        let syncer = files.clone();
        super::spawn("log".into(), move || syncer.serve(&writes));
        Ok(Self { files, queue })
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.files.engine.raft_groups().into_iter().map(|group| GroupId(group as u32))
    }

    pub fn group(self: &Arc<Self>, group: GroupId, waker: Waker) -> impl Log + use<> {
        let writer = Arc::new(Writer { group: group.0.into(), synced: 0.into(), waker });
        GroupLog { shared: self.clone(), writer }
    }

    pub fn bytes_written(&self) -> u64 {
        self.files.bytes_written.load(Relaxed)
    }

    /// Frees old files, moving the little that they still hold.
    pub fn purge(&self) {
        if let Err(error) = self.files.engine.purge_expired_files() {
            self.files.recover_from(&error);
        }
    }
}

/// When a full disk has no room for a new file's header, the engine leaves that file empty and goes
/// on in the one before. But it forgives a torn end only in the last file of each queue.
fn drop_unborn_files(dir: &Path) -> io::Result<()> {
    fs::create_dir_all(dir)?;
    let paths: Vec<_> = fs::read_dir(dir)?.map(|it| Ok(it?.path())).collect::<io::Result<_>>()?;
    for queue in ["raftlog", "rewrite"] {
        let last = paths.iter().filter(|path| path.extension() == Some(queue.as_ref())).max();
        if let Some(last) = last
            && fs::metadata(last)?.len() == 0
        {
            fs::remove_file(last)?;
        }
    }
    Ok(())
}

impl Files {
    /// Whatever arrives during one sync goes with the next.
    fn serve(&self, queue: &Receiver<(Arc<Writer>, LogWrite)>) {
        let (mut writes, mut batch) = (Vec::new(), LogBatch::default());
        while let Ok(first) = queue.recv() {
            writes.push(first);
            writes.extend(queue.try_iter());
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
            batch.put(writer.group, HEAD_KEY.into(), codec::encode(head))?;
        }
        let bytes = self.engine.write(batch, true)?;
        self.bytes_written.fetch_add(bytes as u64, Relaxed);
        self.surge.note(Instant::now(), bytes);
        Ok(())
    }

    fn recover_from(&self, error: &Error) {
        match error {
            Error::Io(_) | Error::TryAgain(_) => self.folder.wait_for_space(error),
            _ => self.folder.condemn(Part::Log, error),
        }
    }
}

struct GroupLog {
    shared: Arc<SharedLog>,
    writer: Arc<Writer>,
}

impl Log for GroupLog {
    fn recover(&self) -> (LogHead, Range<u64>) {
        let (Files { engine, folder, .. }, group) = (&*self.shared.files, self.writer.group);
        let head = engine.get(group, HEAD_KEY).map(|bytes| codec::decode(&bytes));
        let head = head.transpose().unwrap_or_else(|error| folder.condemn(Part::Log, error));
        let entries = engine.first_index(group).zip(engine.last_index(group));
        (head.unwrap_or_default(), entries.map_or(0..0, |(first, last)| first..last + 1))
    }

    fn read(&self, range: Range<u64>, bytes: usize) -> Vec<Entry> {
        // raft-engine makes room for the whole range, however few entries fit.
        const MOST_ENTRIES: u64 = 4096;
        let (Files { engine, folder, .. }, group) = (&*self.shared.files, self.writer.group);
        let (mut entries, end) = (Vec::new(), range.end.min(range.start + MOST_ENTRIES));
        match engine.fetch_entries_to::<ByIndex>(group, range.start, end, Some(bytes), &mut entries)
        {
            Ok(1..) => entries,
            Err(Error::Io(error)) if error.raw_os_error().is_some() => restart(error),
            outcome => {
                folder.condemn(Part::Log, format_args!("entries {range:?} of {group}: {outcome:?}"))
            }
        }
    }

    fn write(&mut self, write: LogWrite) {
        let queued = self.shared.queue.send((self.writer.clone(), write));
        queued.expect("the log's thread outlives its queue");
    }

    fn synced(&self) -> u64 {
        self.writer.synced.load(Acquire)
    }
}
