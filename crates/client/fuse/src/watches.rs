//! What the kernel uses without asking: the place of a working directory, for `getcwd`, and the owner
//! of an open file, for `fchmod` and its like.
//!
//! We watch those inodes, and the directories above them. Whoever moves one or gives it away waits
//! until we have told the kernel.

use std::collections::hash_map::Entry;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use fuser::INodeNo;
use futures_util::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use shoal_client::LOOK_PERIOD;
use shoal_proto::timeouts::{STUCK_CLIENT_LIMIT, scale};
use shoal_proto::{Caller, FileId, HashMap, HashSet};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::removed::Walker;
use crate::unopened::drop_unused_names;
use crate::volume::Volume;

/// How soon a file is watched after its open. Most are closed by then.
const OPEN_PERIOD: Duration = Duration::from_secs(1);
/// A watch ends when nothing has wanted it for this long. What is watched wants its parent at each look.
const LIFETIME: Duration = scale(LOOK_PERIOD, 5, 2);
/// Beyond so many watches open files get none, and a thread adds no more than as many again.
const MOST_WATCHES: usize = 2048;
/// So many watches for outsiders cost less than the drop of names and pages that would end the idle ones.
const MOST_UNSWEPT: usize = 64;
const CROWDED_PAUSE: Duration = scale(LIFETIME, 1, MOST_WATCHES as u64);

#[derive(Default)]
pub struct Watches {
    /// Absent under the model of a kernel.
    volume: OnceLock<Weak<Volume>>,
    all: Mutex<HashMap<FileId, Watch>>,
}

struct Watch {
    /// The number that is to have the name, as the kernel's own renames move no other. It is the last that
    /// became a working directory, or else the first that we found with the name.
    named: Option<INodeNo>,
    /// Its last look found it in no directory of the kernel's, and so has not had its parent watched.
    is_adrift: bool,
    /// A thread outside our namespace of process ids may work in it, and `/proc` shows no such thread.
    has_outsiders: bool,
    wanted: Instant,
    has_looked: watch::Receiver<bool>,
    _task: AbortOnDropHandle<()>,
}

impl Volume {
    /// Finds what is to be watched, and ends the watches of all else.
    pub async fn tend_watches(self: Arc<Self>) {
        self.watches.volume.get_or_init(|| Arc::downgrade(&self));
        let open_files = async {
            loop {
                sleep(OPEN_PERIOD).await;
                for (opener, file) in self.opened_by_strangers() {
                    self.watch(&opener, file, MOST_WATCHES);
                }
                self.watches.all.lock().retain(|_, watch| watch.wanted.elapsed() < LIFETIME);
            }
        };
        // Nothing tells us when a process leaves a directory.
        let working_directories = async {
            let device = self.page_cache().device;
            // A thread with a directory of its own has entered that, or shared it, and so has a watch.
            let search = || {
                let in_threads = !self.watches.all.lock().is_empty();
                spawn_blocking(move || working_directories(device, in_threads))
            };
            while let Ok(found) = search().await {
                for inode in found {
                    let dir = self.file(inode);
                    self.watch(&Caller::root(), dir, usize::MAX);
                }
                tokio::join!(sleep(LOOK_PERIOD), self.keep_watches_of_outsiders());
            }
        };
        tokio::join!(open_files, working_directories);
    }

    /// An outsider may work in a directory for as long as the kernel holds it. Any cached name in it would
    /// hold it for ever, so the kernel is made to drop all that are unused.
    async fn keep_watches_of_outsiders(&self) {
        let of_outsiders = |(dir, watch): (&FileId, &Watch)| watch.has_outsiders.then_some(*dir);
        let mut dirs = Vec::from_iter(self.watches.all.lock().iter().filter_map(of_outsiders));
        dirs.retain(|dir| !self.inodes.lock().numbers_of(*dir).is_empty());
        for dir in &dirs {
            self.watch(&Caller::root(), *dir, usize::MAX);
        }
        if dirs.len() > MOST_UNSWEPT {
            let _tried_again =
                timeout(LOOK_PERIOD, drop_unused_names(self.page_cache().device)).await;
        }
    }

    /// Before `inode` becomes a working directory.
    pub async fn watch_directory(&self, caller: &Caller, inode: INodeNo) {
        let dir = self.file(inode);
        self.watch_in_turn(caller, dir).await;
        self.watches.all.lock().entry(dir).and_modify(|watch| watch.named = Some(inode));
        // A watch that has just been without its lease may have missed a move.
        let (mut next, mut seen) = (Some(inode), HashSet::default());
        while let Some(inode) = next.filter(|it| *it != INodeNo::ROOT && seen.insert(*it)) {
            self.keep_in_place(caller, inode).await;
            next = self.inodes.lock().parent(inode);
        }
        self.give_name_to(caller, inode).await;
    }

    /// For a check whose purpose is unknown. Its thread may hold the kernel's locks.
    pub async fn watch_if_chdir(&self, walker: &Walker, inode: INodeNo) {
        let is_directory = self.inodes.lock().is_directory(inode);
        if is_directory && self.watches.volume.get().is_some() {
            let dir = self.file(inode);
            self.watch_in_turn(&walker.caller, dir).await;
            self.watches
                .all
                .lock()
                .entry(dir)
                .and_modify(|it| it.has_outsiders |= walker.thread == 0);
        }
    }

    async fn watch_in_turn(&self, caller: &Caller, dir: FileId) {
        let is_crowded = |all: &HashMap<_, _>| all.len() >= MOST_WATCHES && !all.contains_key(&dir);
        if dir != FileId::ROOT && is_crowded(&self.watches.all.lock()) {
            sleep(CROWDED_PAUSE).await;
        }
        self.watch_way_to(caller, dir).await;
    }

    /// For directories that we have moved or removed. Of that the shards tell all watchers but us.
    pub async fn alert_own_watches(&self, dirs: impl IntoIterator<Item = FileId>) {
        let watched = dirs.into_iter().filter(|dir| self.watches.all.lock().contains_key(dir));
        join_all(watched.map(|dir| self.client().alert(dir))).await;
    }

    /// Returns once `dir` and all above it are watched and in place, unless that takes long.
    async fn watch_way_to(&self, caller: &Caller, dir: FileId) {
        if let Entry::Occupied(watch) = self.watches.all.lock().entry(dir)
            && watch.get().is_adrift
        {
            watch.remove();
        }
        if dir != FileId::ROOT
            && let Some(mut has_looked) = self.watch(caller, dir, usize::MAX)
        {
            let _later = timeout(STUCK_CLIENT_LIMIT, has_looked.wait_for(|it| *it)).await;
        }
    }

    /// Begins no watch if there are `most` already.
    fn watch(&self, caller: &Caller, file: FileId, most: usize) -> Option<watch::Receiver<bool>> {
        let (volume, mut all) = (self.watches.volume.get()?.upgrade()?, self.watches.all.lock());
        if !all.contains_key(&file) && all.len() < most {
            let (tell, has_looked) = watch::channel(false);
            let _task =
                AbortOnDropHandle::new(tokio::spawn(volume.keep_watch(caller.clone(), file, tell)));
            let wanted = Instant::now();
            all.insert(
                file,
                Watch {
                    named: None,
                    is_adrift: false,
                    has_outsiders: false,
                    wanted,
                    has_looked,
                    _task,
                },
            );
        }
        let watch = all.get_mut(&file)?;
        watch.wanted = Instant::now();
        Some(watch.has_looked.clone())
    }

    fn keep_watch(
        self: Arc<Self>,
        caller: Caller,
        file: FileId,
        has_looked: watch::Sender<bool>,
    ) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let look = || async {
                self.look_at(&caller, file).await;
                has_looked.send_replace(true);
            };
            self.client().watch(file, look).await;
        })
    }

    /// The kernel may have a directory under several numbers, and a working directory below any of them.
    async fn look_at(&self, caller: &Caller, file: FileId) {
        let inodes = self.inodes.lock().numbers_of(file);
        let named = || self.watches.all.lock().get(&file).and_then(|watch| watch.named);
        if named().is_none_or(|it| !inodes.contains(&it)) {
            let (before, found) = (named(), self.number_with_name(caller, &inodes).await);
            if let Some(watch) =
                self.watches.all.lock().get_mut(&file).filter(|it| it.named == before)
            {
                watch.named = found;
            }
        }
        let mut is_adrift = true;
        for &inode in &inodes {
            if named().is_none_or(|it| it == inode) || self.may_show_in_getcwd(inode) {
                self.keep_in_place(caller, inode).await;
                let whereabouts = self.inodes.lock().whereabouts(inode);
                if let Some((parent, _)) = whereabouts {
                    self.watch_way_to(caller, parent).await;
                    is_adrift = false;
                }
            }
            if self.inodes.lock().numbers_of(file).contains(&inode) {
                let _looked_at_again = self.update_owner(caller, inode).await;
            }
        }
        self.watches.all.lock().entry(file).and_modify(|watch| watch.is_adrift = is_adrift);
        if let Some(named) = named() {
            self.give_name_to(caller, named).await;
        }
    }

    /// A number that has lost its name shows only in the paths of directories below it. Any other is best left
    /// where it is: its move would take the name from a working directory for a moment, and needs locks that
    /// our own rename holds while it waits for this look.
    fn may_show_in_getcwd(&self, inode: INodeNo) -> bool {
        let has_lost_name = {
            let mut inodes = self.inodes.lock();
            !inodes.is_reachable(inode)
                && inodes.parent(inode).is_some_and(|parent| inodes.is_reachable(parent))
        };
        if !has_lost_name {
            return true;
        }
        let watched = Vec::from_iter(self.watches.all.lock().keys().copied());
        let inodes = self.inodes.lock();
        let mut numbers = watched.into_iter().flat_map(|file| inodes.numbers_of(file));
        numbers.any(|number| inodes.parent(number) == Some(inode))
    }

    /// The open files and directories to which a `chown` would give their openers new rights.
    fn opened_by_strangers(&self) -> Vec<(Caller, FileId)> {
        let files = self.files.all().into_iter().map(|(_, it)| (it.file.caller(), it.file.id()));
        let is_owner =
            |uid, file| self.inodes.lock().last(file).is_none_or(|it| it.access.uid == uid);
        files
            .chain(self.open_directories())
            .filter(|(opener, file)| !opener.is_root() && !is_owner(opener.uid, *file))
            .collect()
    }
}

/// Those that are on `device`, by the numbers that the kernel shows. May block.
fn working_directories(device: (u32, u32), in_threads: bool) -> HashSet<INodeNo> {
    let tasks_in = |dir: PathBuf| {
        let is_task = |it: &fs::DirEntry| it.file_name().as_bytes().iter().all(u8::is_ascii_digit);
        fs::read_dir(dir).into_iter().flatten().flatten().filter(is_task).map(|it| it.path())
    };
    let mut tasks = Vec::from_iter(tasks_in("/proc".into()));
    if in_threads {
        tasks = tasks.iter().flat_map(|process| tasks_in(process.join("task"))).collect();
    }
    let working_directory = |task: &PathBuf| {
        let found = statx(CWD, task.join("cwd"), AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
        let is_ours = (found.stx_dev_major, found.stx_dev_minor) == device;
        Some(INodeNo(found.stx_ino)).filter(|it| is_ours && *it != INodeNo::ROOT)
    };
    tasks.iter().filter_map(working_directory).collect()
}
