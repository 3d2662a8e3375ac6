//! Tells a node's next daemon which files had locks when this one ended, so that it can fence their holders.
//!
//! Each daemon has a directory in memory, on which it holds a `flock` for as long as it serves. In it is
//! a symlink for each handle that has a lock. The descriptors of a dead mount stay on its device, so
//! a process has lost a lock if it has a descriptor of such a file on that device. If a mapping can keep
//! the lock, the symlink's target is the locker's user, and the mappings of that user's processes count too.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_proto::HashMap;
use shoal_vfs::Handle;
use shoal_vfs::ports::Locked;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::credentials::user_of;
use crate::descriptors::{all_used_files, in_every_table, mapped_files, open_files, path_of};
use crate::fields::Device;
use crate::machine::runtime_directory;
use crate::workers::Workers;

/// How often it is checked whether anybody still has such a descriptor.
const SWEEP_PERIOD: Duration = Duration::from_secs(10);

/// The target of a record whose locks all end with a `close`.
const OF_PROCESSES: &str = "processes";
const ROOT: u32 = 0;

type Inode = (Device, u64);

#[derive(Default)]
pub struct LockRecords {
    own: Mutex<Option<Own>>,
    others: Mutex<Others>,
}

#[derive(Default)]
struct Others {
    /// They still served at the last look. A mount may be replaced before its daemon is killed.
    daemons: Vec<Daemon>,
    /// What the dead ones have left.
    records: Vec<Record>,
}

struct Daemon {
    dir: PathBuf,
    flock: File,
    device: Device,
    has_our_config: bool,
}

#[derive(Clone, PartialEq)]
struct Record {
    path: PathBuf,
    file: Inode,
    /// The locker's user, if a mapping can keep the lock.
    user: Option<u32>,
    has_our_config: bool,
}

impl Record {
    /// Root can become any user, and can have been one.
    fn may_be_mapped_by(&self, uid: u32) -> bool {
        self.user.is_some_and(|user| user == uid || user == ROOT || uid == ROOT)
    }
}

impl Others {
    fn take_over_from_the_dead(&mut self) {
        let dead = self.daemons.extract_if(.., |it| it.flock.try_lock_shared().is_ok());
        for Daemon { dir, flock, device, has_our_config } in dead {
            // By now its path may be that of a new daemon with the same device.
            for record in fs::read_dir(path_of(flock.as_fd())).into_iter().flatten().flatten() {
                let path = dir.join(record.file_name());
                let Some([inode, _]) = numbers(&path) else { continue };
                // Release 0.4 leaves empty files.
                let target = fs::read_link(record.path()).unwrap_or_default();
                let user = (target != Path::new(OF_PROCESSES))
                    .then(|| numbers(&target).map_or(ROOT, |[it]| it as u32));
                self.records.push(Record { path, file: (device, inode), user, has_our_config });
            }
        }
    }

    /// The locks that have gone with earlier daemons of this file system.
    fn lost(&mut self) -> Vec<Record> {
        self.take_over_from_the_dead();
        self.records.iter().filter(|it| it.has_our_config).cloned().collect()
    }
}

struct Own {
    dir: PathBuf,
    _flock: File,
    /// With whether each names a user.
    records: HashMap<Handle, (PathBuf, bool)>,
}

impl LockRecords {
    /// Takes over from the dead daemons that had the same `config`. The future clears away the records of
    /// all dead ones, as their descriptors are closed.
    pub fn begin(
        self: &Arc<Self>,
        config: &Path,
        (major, minor): (u32, u32),
    ) -> io::Result<impl Future<Output = ()> + use<>> {
        let all = runtime_directory()?.ok_or(io::ErrorKind::NotFound)?;
        let all = all.join("shoal-locks");
        DirBuilder::new().recursive(true).mode(0o700).create(&all)?;
        // Or another daemon could take this one's directory for a dead one's, before it is locked.
        let one_at_a_time = File::open(&all)?;
        one_at_a_time.lock()?;

        let (cluster, mut others) = (checksum(config), self.others.lock());
        for dir in fs::read_dir(&all)?.flatten().map(|entry| entry.path()) {
            let Some([of, of_major, of_minor]) = numbers(&dir) else { continue };
            // A device is given out again only once its last descriptor is closed.
            if (of_major, of_minor) == (major.into(), minor.into()) {
                match fs::remove_dir_all(&dir) {
                    // Its daemon has just ended, and has removed it.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    removed => removed?,
                }
            } else if let Ok(flock) = File::open(&dir)
                && (flock.try_lock_shared().is_err() || fs::remove_dir(&dir).is_err())
            {
                let device = (of_major as u32, of_minor as u32);
                others.daemons.push(Daemon { dir, flock, device, has_our_config: of == cluster });
            }
        }
        others.take_over_from_the_dead();
        others.daemons.retain(|it| it.has_our_config);
        let dir = all.join(format!("{cluster}-{major}-{minor}"));
        fs::create_dir(&dir)?;
        let flock = File::open(&dir)?;
        flock.lock()?;
        *self.own.lock() = Some(Own { dir, _flock: flock, records: HashMap::default() });
        Ok(self.clone().sweep())
    }

    /// From now on the next daemon takes the locks for lost.
    pub fn end(&self) {
        if let Some(own) = self.own.lock().take() {
            let _stays_if_it_has_records = fs::remove_dir(own.dir);
        }
    }

    /// Before the answer to a call that may have taken or ended a handle's locks.
    pub(crate) fn update(&self, handle: Handle, locked: Option<Locked>) {
        let Some(Own { dir, records, .. }) = &mut *self.own.lock() else { return };
        let updated = match locked {
            Some(Locked { file, open_file_locker: locker })
                if records
                    .get(&handle)
                    .is_none_or(|(_, has_user)| !has_user && locker.is_some()) =>
            {
                let (record, new) = (dir.join(format!("{}-{}", file.0, handle.0)), dir.join("new"));
                records.insert(handle, (record.clone(), locker.is_some()));
                let user = locker.map(|thread| user_of(thread).unwrap_or(ROOT).to_string());
                symlink(user.as_deref().unwrap_or(OF_PROCESSES), &new)
                    .and_then(|()| fs::rename(&new, record))
                    .inspect_err(|_| drop(fs::remove_file(&new)))
            }
            Some(_) => Ok(()),
            None => records.remove(&handle).map_or(Ok(()), |(record, _)| fs::remove_file(record)),
        };
        if let Err(error) = updated {
            tracing::warn!(%error, "cannot keep the record of a lock for the next daemon");
        }
    }

    pub(crate) fn earlier_daemons(&self) -> usize {
        let mut others = self.others.lock();
        others.take_over_from_the_dead();
        others.daemons.len()
    }

    /// The threads that have a descriptor which may have kept a lock of an earlier daemon's. This may block.
    pub(crate) fn former_holders(&self) -> Vec<u32> {
        let lost = BTreeSet::from_iter(self.others.lock().lost().iter().map(|it| it.file));
        let holds = |thread: &u32| open_files(*thread).iter().any(|it| lost.contains(it));
        match lost.is_empty() {
            true => Vec::new(),
            false => in_every_table(|thread| Vec::from_iter(Some(thread).filter(holds))).collect(),
        }
    }

    /// Whether `thread` has a descriptor or a mapping that may have kept a lock of an earlier daemon's.
    pub(crate) async fn has_lost_lock(&self, workers: &Workers, thread: u32) -> bool {
        let lost = self.others.lock().lost();
        let Some(uid) = lost.first().and_then(|_| user_of(thread)) else { return false };
        let mappable = lost.iter().filter(|it| it.may_be_mapped_by(uid));
        let mappable = BTreeSet::from_iter(mappable.map(|it| it.file));
        let lost = BTreeSet::from_iter(lost.iter().map(|it| it.file));
        let maps_one = move || {
            !mappable.is_empty() && mapped_files(thread).iter().any(|it| mappable.contains(it))
        };
        let look =
            move || Some(open_files(thread).iter().any(|it| lost.contains(it)) || maps_one());
        workers.long_look(uid, look).await.unwrap_or(true)
    }

    async fn sweep(self: Arc<Self>) {
        loop {
            sleep(SWEEP_PERIOD).await;
            let mut unused = {
                let mut others = self.others.lock();
                others.take_over_from_the_dead();
                match (others.records.is_empty(), others.daemons.is_empty()) {
                    (true, true) => return,
                    (true, false) => continue,
                    (false, _) => others.records.clone(),
                }
            };
            // A stuck process can hold this up for ever, and the runtime's end would wait for one of its threads.
            let (sender, used) = oneshot::channel();
            let look = move || drop(sender.send(BTreeSet::from_iter(all_used_files())));
            let _or_the_sender_is_dropped = std::thread::Builder::new().spawn(look);
            let Ok(used) = used.await else { continue };
            unused.retain(|it| !used.contains(&it.file));
            self.others.lock().records.retain(|it| !unused.contains(it));
            for record in unused {
                let _another_daemon_may_have = fs::remove_file(record.path);
            }
        }
    }
}

/// The same in every build.
fn checksum(config: &Path) -> u64 {
    xxhash_rust::xxh3::xxh3_64(config.as_os_str().as_encoded_bytes())
}

/// The numbers between the dashes of a path's last name.
fn numbers<const N: usize>(path: &Path) -> Option<[u64; N]> {
    let numbers = path.file_name()?.to_str()?.split('-').map(|number| number.parse().ok());
    numbers.collect::<Option<Vec<_>>>()?.try_into().ok()
}
