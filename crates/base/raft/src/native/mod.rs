//! The platform of a real server: raft-engine, RocksDB and threads.
//!
//! Each group has a thread. One more syncs the shared log, one tidies the disk, and one
//! reclaims its space.

mod absent;
mod admission;
mod blobs;
mod discarded;
mod exit;
mod files;
mod folder;
mod headroom;
mod layer;
mod log;
mod overlay;
mod places;
mod prefetch;
mod recent;
mod reclaim;
mod reference;
mod restore;
mod room;
mod surge;
mod sweep;
mod table;
mod tidy;
mod tuning;
mod uncut;
mod values;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::task::{Wake, Waker};
use std::thread::{self, JoinHandle, Thread};
use std::time::{Duration, Instant};

use nix::time::ClockId;
use shoal_datadir::Anchor;
use shoal_datadir::mark::MarkStore;
use shoal_proto::NodeId;
use shoal_proto::map::Role;
use shoal_rpc::Env;

pub use self::folder::OpenError;
use self::folder::{Folder, Part, is_out_of_space};
use self::headroom::Headroom;
use self::log::SharedLog;
use self::surge::{Logged, Surge};
use self::table::SharedTable;
use crate::disk::{Disk, Log, Need, Position, Table};
use crate::{GroupId, Platform, Work};

/// Hundreds of times what RocksDB needs, having no log of its own to replay.
const OPENING_CPU_TIME: Duration = Duration::from_secs(10);
const WATCHDOG_PERIOD: Duration = Duration::from_millis(250);

/// This machine, and a folder on its disk.
pub struct Native {
    env: Env,
    disk: Arc<NativeDisk>,
    headroom: Headroom,
}

struct NativeDisk {
    log: Arc<SharedLog>,
    table: Arc<SharedTable>,
    surge: Arc<Surge>,
    folder: Arc<Folder>,
}

impl Native {
    /// Opens the folder, or sets it up. A damaged log or table is set aside, and the node starts
    /// without it. If damage shows later, the process starts itself again to the same end. On a disk
    /// with nothing free, it waits. `marks` is the folder of the host's [marks](shoal_datadir::mark).
    pub fn open(
        path: &Path,
        marks: &Path,
        cluster: &str,
        node: NodeId,
        role: Role,
    ) -> Result<Self, OpenError> {
        let folder = Arc::new(await_room(path, || Folder::open(path, cluster, node))?);
        let mark = Arc::new(folder.open_mark(marks, role));
        let disk = Arc::new(NativeDisk::open(folder, mark)?);
        let env = Env::system(None);
        let (clock, weak) = (env.clone(), Arc::downgrade(&disk));
        spawn("tidy".into(), move || tidy::run(&clock, &weak));
        let weak = Arc::downgrade(&disk);
        spawn("reclaim".into(), move || reclaim::run(&weak));
        Ok(Self { env, headroom: Headroom::new(disk.surge.clone()), disk })
    }

    /// The only way to the folder for the server's other files.
    pub fn anchor(&self) -> &Anchor {
        self.disk.folder.anchor()
    }
}

impl Platform for Native {
    fn env(&self) -> &Env {
        &self.env
    }

    fn disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    fn expect_surge(&self, bytes: usize) {
        self.headroom.wish(bytes);
    }

    fn spawn(&self, group: GroupId, mut work: Work) -> Waker {
        let clock = self.env.clone();
        let waker = |thread| Waker::from(Arc::new(Unpark(thread)));
        let group = spawn(format!("group-{group}"), move || {
            let waker = waker(thread::current());
            while let Some(due) = work(&waker) {
                thread::park_timeout(due - clock.now());
            }
        });
        waker(group.thread().clone())
    }
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

fn spawn<T: Send + 'static>(
    name: String,
    run: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    thread::Builder::new().name(name).spawn(run).expect("a server needs its threads")
}

impl NativeDisk {
    fn open(folder: Arc<Folder>, mark: Arc<dyn MarkStore>) -> Result<Self, OpenError> {
        let surge = Arc::new(Surge::new(folder.room.total_bytes()));
        restore::run_if_asked(&folder, &surge)?;
        // The log is first, since it takes the table with it.
        let log = open_or_replace(&folder, Part::Log, |folder| {
            SharedLog::open(folder, surge.clone(), mark.clone())
        })?;
        // A table cannot be opened on a disk with nothing free.
        log.purge(0);
        let table = open_or_replace(&folder, Part::Table, |folder| {
            let _watchdog = condemn_if_spinning(folder.clone());
            SharedTable::open(folder, surge.clone())
        })?;
        await_room(&folder.path(Part::Log), || log.take_lineage())?;
        log.tell(table.places().clone());
        Ok(Self { log, table, surge, folder })
    }

    /// Whether a chore that was last done at `since` should wait for the surge to end.
    fn puts_off(&self, since: Logged) -> bool {
        !self.is_short_of_space() && self.surge.puts_off(Instant::now(), since)
    }
}

fn open_or_replace<T>(
    folder: &Arc<Folder>,
    part: Part,
    open: impl Fn(Arc<Folder>) -> Result<T, OpenError>,
) -> Result<Arc<T>, OpenError> {
    let dir = folder.path(part).with_file_name("");
    let open = |folder: Arc<Folder>| await_room(&dir, || open(folder.clone()));
    let mut opened = open(folder.clone());
    if let Err(OpenError::Damaged(reason)) = &opened {
        folder.prepare_second_reading(part, reason);
        opened = open(folder.clone());
    }
    match opened {
        Err(OpenError::Damaged(reason)) => {
            await_room(&dir, || Ok(folder.set_aside(part, &reason)?))?;
            open(folder.clone()).map(Arc::new)
        }
        opened => opened.map(Arc::new),
    }
}

/// A server that left for want of room would not be back when there is some.
fn await_room<T>(dir: &Path, attempt: impl Fn() -> Result<T, OpenError>) -> Result<T, OpenError> {
    loop {
        let error = match attempt() {
            Err(error) if is_out_of_space(&error.to_string()) => error,
            outcome => return outcome,
        };
        // Each attempt leaves empty files.
        let free_bytes = || shoal_datadir::space(dir).unwrap_or_default().free_bytes;
        let before = free_bytes();
        tracing::error!(%error, "the disk is full; waiting for room");
        (0..30).inspect(|_| thread::sleep(Duration::from_secs(1))).find(|_| free_bytes() > before);
    }
}

/// Watches this thread until the result is dropped. Some damage to its manifest sends RocksDB round
/// an endless loop. The limit is on CPU time, which neither a slow disk nor a pause uses up.
fn condemn_if_spinning(folder: Arc<Folder>) -> impl Sized {
    let mut clock = 0;
    // SAFETY: the thread is alive, and the pointer is to a local.
    unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) };
    let used = move || ClockId::from_raw(clock).now().map_or(Duration::ZERO, Duration::from);
    let (limit, (guard, dropped)) = (used() + OPENING_CPU_TIME, mpsc::channel::<()>());
    spawn("watchdog".into(), move || {
        while dropped.recv_timeout(WATCHDOG_PERIOD) == Err(RecvTimeoutError::Timeout) {
            if used() > limit {
                folder.suspect(Part::Table, "RocksDB does not finish opening it");
            }
        }
    });
    guard
}

impl Disk for NativeDisk {
    fn groups(&self) -> Vec<GroupId> {
        let groups: BTreeSet<_> = self.log.groups().chain(self.table.groups()).collect();
        groups.into_iter().collect()
    }

    fn log(&self, group: GroupId, waker: Waker) -> Box<dyn Log> {
        Box::new(self.log.group(group, waker))
    }

    fn table(&self, group: GroupId) -> Box<dyn Table> {
        Box::new(self.table.group(group))
    }

    fn is_short_of_space(&self) -> bool {
        self.folder.room.is_short()
    }

    fn is_full(&self) -> bool {
        self.folder.room.is_full()
    }

    fn spare_log_bytes(&self) -> usize {
        self.folder.room.spare_log_bytes()
    }

    fn is_in_surge(&self) -> bool {
        !self.is_short_of_space() && self.surge.is_on(Instant::now())
    }

    fn set_in_burst(&self, is_so: bool) {
        self.surge.set_in_burst(is_so);
    }

    fn run_in_background(&self, work: Box<dyn FnOnce() + Send>) {
        spawn("background".into(), work);
    }

    fn keep_copy(&self, group: GroupId, last: Position) -> bool {
        let wait = |error| self.folder.room.wait(format!("no copy of group {group}: {error}"));
        discarded::keep_copy(self, group, last).map_err(wait).is_ok()
    }

    fn has_replaced_damage(&self) -> bool {
        self.folder.has_replaced_damage()
    }

    fn note_need(&self, group: GroupId, need: Need) {
        self.folder.note_need(group, need);
        if self.folder.greatest_need() == Need::Nothing {
            self.log.note_caught_up();
        }
    }
}
