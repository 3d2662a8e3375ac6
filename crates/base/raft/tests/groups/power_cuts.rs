//! Cuts the power at every step of a real disk's work: writing, saving, converting, moving and freeing values.
//!
//! A process notes what each of its syncs has made durable. After every sync and every deletion it keeps the worst
//! disk that a cut could leave: files with only their synced bytes, under names that are synced and not yet deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsString, c_char};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use shoal_proto::level::Level;

use crate::native::{eventually, wait_until_closed};
use crate::reading::{files, tell};
use crate::values::{Replica, spills, stored, switch};

static IS_WATCHING: AtomicBool = AtomicBool::new(false);
static DURABLE: Mutex<Durable> = Mutex::new(Durable {
    data: None,
    contents: BTreeMap::new(),
    names: BTreeMap::new(),
    images: Vec::new(),
});

struct Durable {
    data: Option<PathBuf>,
    /// By inode, which a tmpfs does not use again.
    contents: BTreeMap<u64, Arc<[u8]>>,
    /// The inodes in each folder, by its own inode.
    names: BTreeMap<u64, BTreeMap<OsString, u64>>,
    images: Vec<Image>,
}

/// The files of a data folder.
type Image = BTreeMap<PathBuf, Arc<[u8]>>;

impl Durable {
    fn note_sync(&mut self, path: &Path) {
        let found = path.metadata().unwrap();
        if found.is_dir() {
            let entries = fs::read_dir(path).unwrap().map(Result::unwrap);
            let names = entries.filter_map(|it| Some((it.file_name(), it.metadata().ok()?.ino())));
            self.names.insert(found.ino(), names.collect());
        } else {
            self.contents.insert(found.ino(), fs::read(path).unwrap().into());
        }
    }

    fn keep_image(&mut self) {
        let (data, mut image) = (self.data.clone().unwrap(), Image::new());
        for part in ["", "log", "table"].map(Path::new) {
            let names = data.join(part).metadata().ok().and_then(|it| self.names.get(&it.ino()));
            for (name, inode) in names.into_iter().flatten().filter(|it| it.0 != "reserve") {
                if data.join(part).join(name).is_file() {
                    image.insert(
                        part.join(name),
                        self.contents.get(inode).cloned().unwrap_or_default(),
                    );
                }
            }
        }
        // The log's own syncs are many, and change nothing that the table has.
        let table = |image: &Image| {
            let files = image.iter().filter(|(path, _)| path.starts_with("table"));
            let synced = |path: &Path, bytes: &[u8]| {
                (!bytes.starts_with(b"RAFT-LOG")).then(|| (path.to_owned(), bytes.len()))
            };
            Vec::from_iter(files.map(|(path, bytes)| synced(path, bytes)))
        };
        if self.images.last().is_none_or(|last| table(last) != table(&image)) {
            self.images.push(image);
        }
    }
}

pub fn note_sync(file: i32) {
    if IS_WATCHING.load(Relaxed) {
        let mut durable = DURABLE.lock();
        durable.note_sync(format!("/proc/self/fd/{file}").as_ref());
        durable.keep_image();
    }
}

/// Stands in for the C library's, for RocksDB too, as does the next.
#[unsafe(no_mangle)]
extern "C" fn fsync(file: i32) -> i32 {
    note_sync(file);
    // SAFETY: it takes no pointer.
    unsafe { libc::syscall(libc::SYS_fsync, file) as i32 }
}

#[unsafe(no_mangle)]
extern "C" fn unlink(path: *const c_char) -> i32 {
    let durable = IS_WATCHING.load(Relaxed).then(|| DURABLE.lock());
    // SAFETY: the argument is the caller's, for the same call.
    let outcome = unsafe { libc::syscall(libc::SYS_unlinkat, libc::AT_FDCWD, path, 0) as i32 };
    durable.filter(|_| outcome == 0).into_iter().for_each(|mut it| it.keep_image());
    outcome
}

/// Returns the files that the table has after each step, by the step's last entry.
fn work(root: &Path) -> BTreeMap<u64, BTreeSet<u64>> {
    let mut replica = Replica::open(root, Level::FIVE);
    let mut history = BTreeMap::from([(0, BTreeSet::new())]);
    let mut step =
        |replica: &mut Replica, written: std::ops::Range<u64>, kept: fn(&u64) -> bool| {
            let mut files = history.values().next_back().unwrap().clone();
            for first in written.step_by(10) {
                files.extend(first..first + 10);
                history.insert(replica.write(first..first + 10), files.clone());
            }
            let index = replica.delete(files.extract_if(.., |file| !kept(file)));
            history.insert(index, files);
            replica.save();
        };
    step(&mut replica, 0..50, |_| true);
    switch(root, Level::SIX);
    eventually(|| files(root, "table", "blob").is_empty().then_some(()));
    let converted = files(root, "table", "values");
    step(&mut replica, 50..350, |_| true);
    // One file of the log dies whole, and the others become thin.
    step(&mut replica, 350..700, |file| (file % 5 == 0) && !(250..600).contains(file));
    replica.outgrow_log(root);
    // A sweep may have made some of the last spills already.
    let is_swept = || {
        let (left, spills) = (files(root, "table", "values"), spills(root));
        left.iter().all(|it| spills.contains(it) && !converted.contains(it))
    };
    eventually(|| is_swept().then_some(()));
    history
}

fn check(image: &Image, history: &BTreeMap<u64, BTreeSet<u64>>) {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    for (path, bytes) in image {
        let path = folder.path().join("data").join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    let replica = Replica::open(folder.path(), Level::FIVE);
    let applied = replica.table.recover().position.index;
    assert!(!replica.disk.has_replaced_damage() && replica.base() <= applied);
    assert_eq!(&stored(&*replica.table), history.range(..=applied).next_back().unwrap().1);
    drop(replica);
    wait_until_closed(&folder.path().join("data"));
}

#[test]
fn a_power_cut_at_any_step_leaves_a_table_with_all_its_values_and_the_log_that_follows_it() {
    let story = |root: &Path, start| {
        assert_eq!(start, 1, "damage was found");
        DURABLE.lock().data = Some(root.join("data"));
        IS_WATCHING.store(true, Relaxed);
        let history = work(root);
        IS_WATCHING.store(false, Relaxed);
        let images = std::mem::take(&mut DURABLE.lock().images);
        assert!(images.len() > 30, "{} images", images.len());
        // Before its `CURRENT` is durable, the table is still being made.
        let images =
            Mutex::new(images.iter().filter(|it| it.contains_key(Path::new("table/CURRENT"))));
        let check_some =
            || std::iter::from_fn(|| images.lock().next()).for_each(|it| check(it, &history));
        // Most of the time goes to waiting for a closed disk's threads.
        std::thread::scope(|scope| (0..6).for_each(|_| _ = scope.spawn(check_some)));
    };
    tell("a_power_cut_at_any_step", |_| {}, story);
}
