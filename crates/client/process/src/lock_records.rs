//! Tells a node's next daemon which files had locks when this one ended, so that it can fence their holders.
//!
//! Each daemon has a directory in memory, on which it holds a `flock` for as long as it serves. In it is
//! an empty file for each handle that has a lock. The descriptors of a dead mount stay on its device, so
//! a process has lost a lock if it has a descriptor of such a file on that device.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_proto::{FileId, HashMap};
use shoal_vfs::Handle;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::descriptors::{all_open_files, open_files};
use crate::fields::Device;
use crate::machine::runtime_directory;

/// How often it is checked whether anybody still has such a descriptor.
const SWEEP_PERIOD: Duration = Duration::from_secs(10);

type Inode = (Device, u64);

#[derive(Default)]
pub struct LockRecords {
    own: Mutex<Option<Own>>,
    /// The files whose locks have gone with earlier daemons of this file system.
    lost: Mutex<BTreeSet<Inode>>,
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

        let (cluster, mut dead) = (checksum(config), Vec::new());
        for dir in fs::read_dir(&all)?.flatten().map(|entry| entry.path()) {
            let Some([of, of_major, of_minor]) = numbers(&dir) else { continue };
            // A device is given out again only once its last descriptor is closed.
            if (of_major, of_minor) == (major.into(), minor.into()) {
                match fs::remove_dir_all(&dir) {
                    // Its daemon has just ended, and has removed it.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    removed => removed?,
                }
            } else if File::open(&dir).is_ok_and(|dir| dir.try_lock().is_ok())
                && fs::remove_dir(&dir).is_err()
            {
                for record in fs::read_dir(&dir).into_iter().flatten().flatten() {
                    let Some([inode, _]) = numbers(&record.path()) else { continue };
                    let file = ((of_major as u32, of_minor as u32), inode);
                    self.lost.lock().extend((of == cluster).then_some(file));
                    dead.push((file, record.path()));
                }
            }
        }
        let dir = all.join(format!("{cluster}-{major}-{minor}"));
        fs::create_dir(&dir)?;
        let flock = File::open(&dir)?;
        flock.lock()?;
        *self.own.lock() = Some(Own { dir, _flock: flock, records: HashMap::default() });
        Ok(self.clone().sweep(dead))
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

    /// Whether `thread` has a descriptor of a file whose lock has gone with an earlier daemon.
    pub(crate) async fn has_lost_lock(&self, thread: u32) -> bool {
        let lost = self.lost.lock().clone();
        let has_one =
            move |lost: BTreeSet<_>| open_files(thread).iter().any(|it| lost.contains(it));
        !lost.is_empty() && spawn_blocking(move || has_one(lost)).await.unwrap_or(true)
    }

    async fn sweep(self: Arc<Self>, mut dead: Vec<(Inode, PathBuf)>) {
        let all_open = || BTreeSet::from_iter(all_open_files());
        while !dead.is_empty() {
            sleep(SWEEP_PERIOD).await;
            let Ok(open) = spawn_blocking(all_open).await else { return };
            for (file, record) in dead.extract_if(.., |(file, _)| !open.contains(file)) {
                self.lost.lock().remove(&file);
                let _another_daemon_may_have = fs::remove_file(record);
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
