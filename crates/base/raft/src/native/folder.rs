//! The data folder: what it holds, and what happens when a part of it is damaged.
//!
//! One fault can strike every member of a group at once, and pass. So a part is set aside only if it
//! fails again after a restart, and is then kept until the groups can do without it.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use parking_lot::Mutex;
use shoal_datadir::mark::MarkFile;
use shoal_datadir::{Anchor, ClaimError, DataDir, Stamp};
use shoal_proto::NodeId;
use shoal_proto::level::Level;
use shoal_proto::map::Role;

use super::room::Room;
use crate::GroupId;
use crate::disk::Need;

/// Fixed: what is stored changes by [levels](shoal_proto::level).
const FORMAT: u32 = 7;

/// Written to find out whether a disk that has failed works again.
const TRIAL: &str = "trial";
/// Holds the damaged logs and tables, and these empty files.
const DAMAGED: &str = "damaged";
/// Every group has been whole since, so they are only for whoever wants to know what happened.
const REPLACED: &str = "replaced";
/// The disk would not read them, which may pass.
const UNREADABLE: &str = "unreadable";
/// The next start is to put them back.
const RESTORE: &str = "restore";
/// They hold all that the present ones do, and are taking their place.
const MERGED: &str = "merged";
/// The folder in which they are merged with the present ones.
const DRAFTS: &str = "drafts";
/// How long a start waits for a file that the disk would not read.
const UNREADABLE_TIMEOUT: Duration = Duration::from_secs(20);

/// What can be damaged, and is then given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Log,
    Table,
}

impl Part {
    pub const ALL: [Self; 2] = [Self::Log, Self::Table];

    pub fn name(self) -> &'static str {
        match self {
            Self::Log => "log",
            Self::Table => "table",
        }
    }
}

/// Why a server cannot start on its data folder.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Claim(#[from] ClaimError),
    #[error("the data folder is damaged: {0}")]
    Damaged(String),
    #[error("cannot use the data folder: {0}")]
    Io(#[from] io::Error),
}

pub struct Folder {
    /// Claimed for as long as anything in it is open.
    dir: DataDir,
    pub room: Room,
    needs: Mutex<BTreeMap<GroupId, Need>>,
    keeps_values: AtomicBool,
}

impl Folder {
    pub fn open(path: &Path, cluster: &str, server: NodeId) -> Result<Self, OpenError> {
        let dir = DataDir::claim(path, &Stamp { cluster: cluster.into(), server, format: FORMAT })?;
        await_repair(dir.path());
        let (needs, keeps_values) = Default::default();
        let folder = Self { room: Room::new(dir.path()), dir, needs, keeps_values };
        folder.read_level();
        if !folder.dir.was_stamped() && Part::ALL.iter().any(|&part| folder.path(part).exists()) {
            folder.set_aside(Part::Log, "it does not say whose it is")?;
        }
        if folder.damaged(MERGED).exists() {
            folder.put_back()?;
        }
        for part in Part::ALL {
            if let Ok(reason) = fs::read(folder.sentence(part)) {
                folder.set_aside(part, &String::from_utf8_lossy(&reason))?;
            } else if let Ok(reason) = fs::read(folder.suspicion(part)) {
                folder.prepare_second_reading(part, &String::from_utf8_lossy(&reason));
            }
        }
        Ok(folder)
    }

    /// Whether large values go to [files of their own](super::values), which release 0.5 cannot read.
    pub fn keeps_values(&self) -> bool {
        self.keeps_values.load(Relaxed)
    }

    /// The folder keeps values once its marker bars the release before.
    pub fn read_level(&self) {
        if !self.keeps_values()
            && shoal_datadir::pledged(self.anchor()).is_ok_and(|it| it >= Some(Level::SIX))
            && self.dir.sync().is_ok()
        {
            self.keeps_values.store(true, Relaxed);
        }
    }

    pub fn open_mark(&self, marks: &Path, role: Role) -> MarkFile {
        MarkFile::open(marks, &self.dir, role)
    }

    pub fn anchor(&self) -> &Anchor {
        self.dir.path()
    }

    pub fn path(&self, part: Part) -> PathBuf {
        self.dir.path().join(part.name())
    }

    /// A file whose presence says that the part has failed once, lately.
    fn suspicion(&self, part: Part) -> PathBuf {
        self.path(part).with_extension("suspected")
    }

    /// A file whose presence tells the next start not to trust the part.
    fn sentence(&self, part: Part) -> PathBuf {
        self.path(part).with_extension("condemned")
    }

    fn damaged(&self, name: &str) -> PathBuf {
        self.dir.path().join(DAMAGED).join(name)
    }

    /// Where the part goes when it is first set aside, and from where it is put back.
    pub fn first_aside(&self, part: Part) -> PathBuf {
        self.damaged(part.name())
    }

    /// The first free place for the part, from the `nth` on.
    pub fn next_aside(&self, part: Part, nth: u32) -> PathBuf {
        let place = |nth: u32| match nth {
            1 => self.first_aside(part),
            _ => self.first_aside(part).with_extension(nth.to_string()),
        };
        (nth..).map(place).find(|path| !path.exists()).expect("they never end")
    }

    /// Each copy of the part that is aside, beginning with the [first](Self::first_aside).
    pub fn asides(&self, part: Part) -> Vec<PathBuf> {
        let is_one = |path: &PathBuf| path.file_stem() == Some(part.name().as_ref());
        let mut asides = Vec::from_iter(files_in(&self.damaged("")).filter(is_one));
        asides.sort();
        asides
    }

    /// Restarts, to read the part again, or to come back without it if this was the second reading.
    pub fn suspect(&self, part: Part, reason: impl Display) -> ! {
        // Another thread that meets the same fault is no second reading.
        static FIRST: Mutex<()> = Mutex::new(());
        let _first = FIRST.lock();
        let is_again = self.suspicion(part).exists();
        let note = if is_again { self.sentence(part) } else { self.suspicion(part) };
        let _ = fs::write(note, reason.to_string());
        restart(reason)
    }

    /// Forgets earlier faults, once the server has run for long without one.
    pub fn lift_suspicions(&self) {
        Part::ALL.into_iter().for_each(|part| _ = fs::remove_file(self.suspicion(part)));
    }

    /// Makes the next reads come from the disk, and waits a while for any file that `reason` names.
    pub fn prepare_second_reading(&self, part: Part, reason: &str) {
        let deadline = Instant::now() + UNREADABLE_TIMEOUT;
        for path in files_in(&self.path(part)) {
            let is_named =
                path.file_name().is_some_and(|it| reason.contains(&*it.to_string_lossy()));
            let _ = open_uncached(&path);
            while is_named && !is_readable(&path) && Instant::now() < deadline {
                std::thread::sleep(Duration::from_secs(1));
            }
        }
    }

    /// Leaves the part empty, which every replica knows how to come back from.
    pub fn set_aside(&self, part: Part, reason: &str) -> io::Result<()> {
        // A table without its log is an earlier state, which a lone replica would take for current.
        if part == Part::Log {
            self.set_aside(Part::Table, "its log is damaged")?;
        }
        self.move_aside(&self.path(part), part, reason)
    }

    /// Keeps the folder at `path`, which is or was the part, until the groups can do without it.
    pub fn move_aside(&self, path: &Path, part: Part, reason: &str) -> io::Result<()> {
        if self.damaged(REPLACED).exists() {
            self.free_what_is_aside();
            unless_missing(fs::remove_file(self.damaged(UNREADABLE)))?;
            fs::remove_file(self.damaged(REPLACED))?;
        }
        fs::create_dir_all(self.dir.path().join(DAMAGED))?;
        if is_unreadable(reason) {
            File::create(self.damaged(UNREADABLE))?;
        }
        let aside = self.next_aside(part, 1);
        let shown = self.dir.configured_path().join(DAMAGED);
        let shown = shown.join(aside.file_name().unwrap_or_default());
        tracing::error!(reason, ?part, aside = %shown.display(), "damaged; starting without it");
        unless_missing(fs::rename(path, aside))?;
        unless_missing(fs::remove_file(self.suspicion(part)))?;
        unless_missing(fs::remove_file(self.sentence(part)))?;
        self.dir.sync()
    }

    pub fn has_replaced_damage(&self) -> bool {
        self.dir.path().join(DAMAGED).exists() && !self.damaged(REPLACED).exists()
    }

    pub fn note_need(&self, group: GroupId, need: Need) {
        self.needs.lock().insert(group, need);
    }

    pub fn greatest_need(&self) -> Need {
        self.needs.lock().values().copied().max().unwrap_or(Need::Unmet)
    }

    /// The greatest of the groups' needs, if what is aside has yet to be replaced.
    pub fn need(&self) -> Option<Need> {
        self.has_replaced_damage().then(|| self.greatest_need())
    }

    /// Frees what is aside if its room is wanted, and no group may need it.
    pub fn review_what_is_aside(&self) {
        let need = self.need();
        if need == Some(Need::Nothing) {
            let _ = File::create(self.damaged(REPLACED));
        }
        if need != Some(Need::Unmet) && self.room.is_wanted() {
            self.free_what_is_aside();
        }
    }

    fn free_what_is_aside(&self) {
        for path in files_in(&self.dir.path().join(DAMAGED)).filter(|path| path.is_dir()) {
            let _ = fs::remove_dir_all(path);
        }
    }

    /// Restarts with what is aside, if the disk would not read it and now does.
    pub fn restore_if_readable(&self) {
        let [log, table] = Part::ALL.map(|part| self.damaged(part.name()));
        if self.damaged(UNREADABLE).exists()
            && table.exists()
            && self.has_room_to_restore()
            && files_in(&log).chain(files_in(&table)).all(|path| is_readable(&path))
            && self.need() == Some(Need::Unmet)
            && File::create(self.damaged(RESTORE)).is_ok()
        {
            restart("what was set aside can be read again");
        }
    }

    fn has_room_to_restore(&self) -> bool {
        let parts = Part::ALL.into_iter().filter(|&part| !self.asides(part).is_empty());
        self.room.can_flush(parts.map(|part| bytes_in(&self.path(part))).sum(), 0)
    }

    /// See [`super::restore`]. It is asked once, so no failure in `merge` is met at every start.
    pub fn restore_if_asked(
        &self,
        merge: impl Fn(&Path) -> Result<(), OpenError>,
    ) -> io::Result<()> {
        let drafts = self.damaged(DRAFTS);
        unless_missing(fs::remove_dir_all(&drafts))?;
        if fs::remove_file(self.damaged(RESTORE)).is_err() {
            return Ok(());
        }
        let no_room = io::Error::from(ErrorKind::StorageFull);
        let merged = if self.has_room_to_restore() { merge(&drafts) } else { Err(no_room.into()) };
        unless_missing(fs::remove_dir_all(&drafts))?;
        let Err(error) = merged else {
            File::create(self.damaged(MERGED))?;
            File::open(self.damaged(""))?.sync_all()?;
            return self.put_back();
        };
        tracing::error!(%error, "cannot put back what was set aside");
        if matches!(error, OpenError::Damaged(reason) if !is_unreadable(&reason)) {
            unless_missing(fs::remove_file(self.damaged(UNREADABLE)))?;
        }
        Ok(())
    }

    fn put_back(&self) -> io::Result<()> {
        for part in Part::ALL.into_iter().filter(|part| self.damaged(part.name()).exists()) {
            tracing::warn!(?part, "putting back what was set aside");
            unless_missing(fs::remove_dir_all(self.path(part)))?;
            fs::rename(self.damaged(part.name()), self.path(part))?;
        }
        self.dir.sync()?;
        for mark in [UNREADABLE, REPLACED, MERGED] {
            unless_missing(fs::remove_file(self.damaged(mark)))?;
        }
        // Unless a part stays aside.
        let _ = fs::remove_dir(self.damaged(""));
        Ok(())
    }
}

/// Whether an error's text tells of a bad sector, or of damage to the file system's own records.
/// RocksDB gives only the text.
pub fn is_unreadable(error: &str) -> bool {
    ["Input/output error", "No data available", "Bad message", "Structure needs cleaning"]
        .iter()
        .any(|text| error.contains(text))
}

pub fn is_out_of_space(error: &str) -> bool {
    error.contains("No space left")
}

pub fn bytes_in(dir: &Path) -> u64 {
    files_in(dir).filter_map(|path| Some(path.metadata().ok()?.len())).sum()
}

pub fn files_in(dir: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path())
}

pub fn open_uncached(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    let _ = posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
    Ok(file)
}

fn is_readable(path: &Path) -> bool {
    let read = |file: File| {
        let (mut buffer, mut offset) = (vec![0; 1 << 20], 0);
        while let count @ 1.. = file.read_at(&mut buffer, offset)? {
            offset += count as u64;
        }
        Ok(())
    };
    open_uncached(path).and_then(read).is_ok()
}

/// Returns once the disk does not fail a synced write. A server that has restarted for such a
/// failure is as good as dead meanwhile, and needs no operator afterwards.
fn await_repair(dir: &Path) {
    let try_write = || {
        let file = File::create(dir.join(TRIAL))?;
        file.write_all_at(&[0], 0).and_then(|()| file.sync_all())
    };
    while let Some(error) = try_write().err().filter(|it| it.raw_os_error() == Some(libc::EIO)) {
        tracing::error!(%error, "the disk fails writes; waiting for it");
        std::thread::sleep(Duration::from_secs(1));
    }
    let _ = fs::remove_file(dir.join(TRIAL));
}

/// Starts this program again, in this process. Whoever was using the disk cannot be told that it
/// failed, so nothing may go on.
pub fn restart(reason: impl Display) -> ! {
    tracing::error!(%reason, "the disk has failed; restarting");
    // SAFETY: this only sets a flag on descriptors. raft-engine opens its files without it.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
    let mut arguments = std::env::args_os();
    let name = arguments.next().unwrap_or_default();
    let error = Command::new("/proc/self/exe").arg0(name).args(arguments).exec();
    panic!("cannot restart: {error}");
}

fn unless_missing<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result.or_else(
        |error| if error.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(error) },
    )
}
