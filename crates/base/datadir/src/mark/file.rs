//! A mark in a file of the host's.

use std::fs::{self, File, Metadata};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Once};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{io, thread};

use shoal_proto::map::Role;

use super::{Birth, MarkStore};
use crate::{Anchor, DataDir};

/// The file never grows, so a full disk refuses no write, and a sync changes nothing but one page.
const FILE_BYTES: usize = 4096;
/// How long after a write the mark is synced at the latest.
const SYNC_PERIOD: Duration = Duration::from_secs(1);

/// The mark of a real server. If its file cannot be used, the server says so and runs without.
pub struct MarkFile {
    path: PathBuf,
    /// And what wakes the thread that syncs it.
    file: Option<(Arc<File>, SyncSender<()>)>,
    complaint: Once,
    directory: Anchor,
    stamp: PathBuf,
    role: Role,
}

impl MarkFile {
    /// Opens the mark for `dir` in the folder `marks`, and makes both as need be.
    pub fn open(marks: &Path, dir: &DataDir, role: Role) -> Self {
        let mut mark = Self {
            path: marks.join(format!("cluster-{}.server-{}", dir.stamp.cluster, dir.stamp.server)),
            file: None,
            complaint: Once::new(),
            directory: dir.anchor.clone(),
            stamp: dir.anchor.join(dir.stamp.to_string()),
            role,
        };
        if marks.starts_with(&dir.configured_path) {
            tracing::warn!(
                "the mark is in the data directory, and goes back with it; set `marks_dir`"
            );
        }
        mark.file = mark.or_complain(open_and_keep_synced(marks, &mark.path));
        mark
    }

    fn with_file<T>(&self, call: impl FnOnce(&File) -> io::Result<T>) -> Option<T> {
        self.or_complain(call(&self.file.as_ref()?.0))
    }

    fn or_complain<T>(&self, result: io::Result<T>) -> Option<T> {
        let complain = |error: &io::Error| {
            tracing::error!(
                path = %self.path.display(),
                %error,
                "cannot keep the host's mark, so an old disk may go unnoticed; mend that, or set `marks_dir`"
            );
        };
        result.inspect_err(|error| self.complaint.call_once(|| complain(error))).ok()
    }
}

fn open_and_keep_synced(marks: &Path, path: &Path) -> io::Result<(Arc<File>, SyncSender<()>)> {
    fs::create_dir_all(marks)?;
    let mut options = File::options();
    let file = Arc::new(options.read(true).write(true).create(true).mode(0o600).open(path)?);
    if file.metadata()?.len() < FILE_BYTES as u64 {
        file.write_all_at(&[0; FILE_BYTES], 0)?;
        File::open(marks)?.sync_all()?;
    }
    let (synced, (bell, writes)) = (file.clone(), mpsc::sync_channel(1));
    thread::Builder::new().name("mark".into()).spawn(move || {
        for () in writes {
            // Each write dirties the whole mark, so the next makes up for a sync that fails.
            let _ = synced.sync_data();
            thread::sleep(SYNC_PERIOD);
        }
    })?;
    Ok((file, bell))
}

impl MarkStore for MarkFile {
    fn read(&self) -> Vec<u8> {
        let mut bytes = vec![0; FILE_BYTES];
        self.with_file(|file| file.read_exact_at(&mut bytes, 0)).map_or(Vec::new(), |()| bytes)
    }

    fn write(&self, bytes: &[u8]) {
        self.with_file(|file| file.write_all_at(bytes, 0));
        self.file.iter().for_each(|(_, bell)| _ = bell.try_send(()));
    }

    fn sync(&self) {
        self.with_file(File::sync_data);
    }

    fn birth_of_mark(&self) -> Birth {
        birth(self.with_file(File::metadata))
    }

    fn birth_of_directory(&self) -> Birth {
        birth(self.stamp.metadata().ok())
    }

    fn formation(&self) -> Option<u64> {
        crate::formation(&self.directory).ok()?
    }

    fn role(&self) -> Role {
        self.role
    }

    fn new_lineage(&self) -> u64 {
        fastrand::u64(1..)
    }
}

/// The time of the inode's creation, or its number where the file system keeps none. The device's
/// number is no part of it, since a reboot may change that.
fn birth(file: Option<Metadata>) -> Birth {
    let nanos = |time: SystemTime| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
    Birth(file.map_or(0, |file| file.created().map_or(file.ino(), |time| nanos(time) as u64)))
}
