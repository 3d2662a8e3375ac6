//! Tells a node's next daemon which files had locks when this one ended, so that it can fence their holders.
//!
//! Each daemon has a directory in memory, on which it holds a `flock` for as long as it serves. In it is
//! an empty file for each handle that has a lock. The descriptors of a dead mount stay on its device, so
//! a process has lost a lock if it has a descriptor or a mapping of such a file on that device.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_proto::{FileId, HashMap};
use shoal_vfs::Handle;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::credentials::user_of;
use crate::descriptors::{all_used_files, mapped_files, open_files, path_of};
use crate::fields::Device;
use crate::machine::runtime_directory;
use crate::workers::{LONG_LOOK, Workers};

/// How often it is checked whether anybody still has such a descriptor.
const SWEEP_PERIOD: Duration = Duration::from_secs(10);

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
    has_our_config: bool,
}

impl Others {
    fn take_over_from_the_dead(&mut self) {
        let dead = self.daemons.extract_if(.., |it| it.flock.try_lock_shared().is_ok());
        for Daemon { dir, flock, device, has_our_config } in dead {
            // By now its path may be that of a new daemon with the same device.
            for record in fs::read_dir(path_of(flock.as_fd())).into_iter().flatten().flatten() {
                let path = dir.join(record.file_name());
                let Some([inode, _]) = numbers(&path) else { continue };
                self.records.push(Record { path, file: (device, inode), has_our_config });
            }
        }
    }

    /// The files whose locks have gone with earlier daemons of this file system.
    fn lost(&mut self) -> BTreeSet<Inode> {
        self.take_over_from_the_dead();
        self.records.iter().filter(|it| it.has_our_config).map(|it| it.file).collect()
    }
}

struct Own {
    dir: PathBuf,
    _flock: File,
    records: HashMap<Handle, PathBuf>,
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
    pub(crate) fn update(&self, handle: Handle, locked: Option<FileId>) {
        let Some(Own { dir, records, .. }) = &mut *self.own.lock() else { return };
        let updated = match locked {
            Some(file) if !records.contains_key(&handle) => {
                let record = dir.join(format!("{}-{}", file.0, handle.0));
                File::create(records.entry(handle).or_insert(record)).map(drop)
            }
            Some(_) => Ok(()),
            None => records.remove(&handle).map_or(Ok(()), fs::remove_file),
        };
        if let Err(error) = updated {
            tracing::warn!(%error, "cannot keep the record of a lock for the next daemon");
        }
    }

    /// Whether `thread` has a descriptor or a mapping of a file whose lock has gone with an earlier daemon.
    pub(crate) async fn has_lost_lock(&self, workers: &Workers, thread: u32) -> bool {
        let lost = self.others.lock().lost();
        let Some(uid) = lost.first().and_then(|_| user_of(thread)) else { return false };
        let has_one = move |files: Vec<Inode>| files.iter().any(|it| lost.contains(it));
        let look = move || Some(has_one(open_files(thread)) || has_one(mapped_files(thread)));
        workers.within(LONG_LOOK, uid, look).await.unwrap_or(true)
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
