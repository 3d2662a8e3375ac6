//! Beside the usual load, descriptors that lay idle across an eviction sync, unlock and close, and a
//! quota refuses commits that nobody waits for. What was confirmed must be there, and no loss be silent.
//!
//! Nothing is spawned while these files are open: a child would inherit them, and its closing would
//! flush the writes.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, fchown};
use std::path::{Path, PathBuf};

use memmap2::MmapMut;
use nix::libc;
use shoal_bench::door::Library;
use shoal_local::Shape;
use shoal_proto::quota::{Account, SetLimit};
use shoal_proto::timeouts::EVICTION_TIMEOUT;
use shoal_proto::{Caller, FileId};
use tokio::runtime::Runtime;

use super::Series;
use crate::history::Excuse;
use crate::rig::Rig;
use crate::rig::company::{Company, Preload};
use crate::{Error, Promise, Repertoire, Verdict};

/// The owner of the files that the quota is for.
const USER: u32 = 1000;
const LIMIT_BYTES: usize = 1000;
const LOSSES: &str = "commits that a quota refused";

/// A call that ends what was done through another descriptor.
type Ending = fn(File) -> io::Result<()>;

struct Scene<'a> {
    rig: &'a Rig,
    runtime: Runtime,
    other: Library,
    /// One directory, on the mount that is evicted and on another.
    dirs: [PathBuf; 2],
}

/// Plays the scenario in `dir`.
pub fn lost_writes(dir: &Path, series: &Series) -> Result<Verdict, Error> {
    let rig = Rig::start(dir, Shape { meta: 3, object: 4, mounts: 2 })?;
    let company = Company::start(&rig, series.cast(Repertoire::Basic, 0, Preload::Instead))?;
    let mut rng = fastrand::Rng::with_seed(series.seed);
    for round in 0..series.count {
        let runtime = Runtime::new()?;
        let other = runtime.block_on(Library::connect(&rig.cluster.client_config()))?;
        let on = |mount| rig.cluster.node(mount).map(|it| it.place.path().join(round.to_string()));
        let scene = Scene { rig: &rig, runtime, other, dirs: [on("mount0")?, on("mount1")?] };
        fs::create_dir(&scene.dirs[0])?;
        // Some live with their inodes, and some in objects.
        let bytes = vec![rng.u8(1..); 2 * LIMIT_BYTES + rng.usize(..200_000)];
        scene.refuse_writes(&bytes)?;
        scene.refuse_stores(&bytes)?;
        let pause = || company.members[0].pause(&rig, EVICTION_TIMEOUT * 4 / 3);
        scene.idle_across(&bytes, || {
            rig.disturb("client: eviction", "client0", Excuse::Client(0), pause)
        })?;
        scene.runtime.block_on(scene.other.disconnect());
    }
    rig.judge(company)?;
    rig.require_some(LOSSES);
    rig.finish()
}

impl Scene<'_> {
    fn idle_across(
        &self,
        bytes: &[u8],
        evict: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(), Error> {
        let sync: Ending = |file| file.sync_all();
        let saves =
            [("synced", true, sync), ("synced by a reader", false, sync), ("closed", true, close)];
        let unlocks: [(_, Ending); 2] =
            [("unlocked", |file| lock(&file, libc::F_UNLCK)), ("unlocked by a close", close)];
        let idle = |name, may_write| {
            drop(self.open(0, name)?);
            File::options().read(true).write(may_write).open(self.dirs[0].join(name))
        };
        let savers = saves.map(|(name, may_write, _)| idle(name, may_write));
        let unlockers = unlocks.map(|(name, _)| idle(name, true));
        let mut dirty = self.open(0, "dirty")?;
        dirty.write_all(bytes)?;
        evict()?;
        self.rig.require(Promise::DroppedWhole, close(dirty).is_err(), "an eviction was silent");

        for ((name, _, save), idle) in saves.into_iter().zip(savers) {
            let (mut busy, idle) = (self.open(0, name)?, idle?);
            let (inode, _still_open) = (busy.metadata()?.ino(), idle.try_clone()?);
            busy.write_all(bytes)?;
            let (saved, size) = (save(idle), self.committed_size(inode)?);
            let story = format!("{name} with {saved:?}, and {size} bytes are committed");
            self.rig.require(Promise::Durable, saved.is_ok() && size == bytes.len(), story);
        }
        for ((name, unlock), idle) in unlocks.into_iter().zip(unlockers) {
            let (busy, idle) = (self.open(0, name)?, idle?);
            let _still_open = idle.try_clone()?;
            lock(&busy, libc::F_WRLCK)?;
            let (ended, taken) = (unlock(idle), lock(&self.open(1, name)?, libc::F_WRLCK));
            let story = format!("{name} with {ended:?}, and another's lock gave {taken:?}");
            self.rig.require(Promise::FileLocks, ended.is_ok() && taken.is_ok(), story);
        }
        Ok(())
    }

    fn refuse_writes(&self, bytes: &[u8]) -> Result<(), Error> {
        let (mut writer, sibling) = (self.open_users("written")?, self.open(0, "written")?);
        writer.write_all(bytes)?;
        self.limit(LIMIT_BYTES)?;
        // This has the writer commit, with nobody there to hear of the refusal.
        let is_lost = self.dirs[1].join("written").metadata()?.len() == 0;
        self.rig.count(LOSSES, is_lost.into());

        let cut = nix::unistd::truncate(&self.dirs[0].join("written"), 0);
        self.rig.require(Promise::Available, cut.is_ok(), format!("a truncation gave {cut:?}"));
        self.limit(0)?;
        let later = self.open(0, "written").and_then(|mut it| it.write_all(b"!").and(close(it)));
        self.rig.require(
            Promise::Available,
            later.is_ok(),
            format!("a later write gave {later:?}"),
        );
        for file in [writer, sibling] {
            let (read, closed) = (file.read_at(&mut [0; 9], 0), close(file));
            let story = format!("after a loss a read gave {read:?}, and the close {closed:?}");
            self.rig.require(Promise::Durable, read.is_err() && closed.is_err(), story);
        }
        Ok(())
    }

    fn refuse_stores(&self, bytes: &[u8]) -> Result<(), Error> {
        let file = self.open_users("mapped")?;
        file.set_len(bytes.len() as u64)?;
        self.limit(LIMIT_BYTES)?;
        // So that the mount knows of the limit.
        drop(file);
        let file = self.open(0, "mapped")?;
        // SAFETY: the file keeps its length, and nothing reads the mapping.
        unsafe { MmapMut::map_mut(&file) }?.copy_from_slice(bytes);
        // The kernel tells of the failure once, to whoever closes the file first.
        drop(File::open(self.dirs[0].join("mapped"))?);
        let (closed, is_there) = (close(file), fs::read(self.dirs[1].join("mapped"))? == bytes);
        self.rig.count(LOSSES, (!is_there).into());
        self.rig.require(Promise::Durable, is_there || closed.is_err(), "a close hid lost stores");
        self.limit(0)
    }

    fn open(&self, mount: usize, name: &str) -> io::Result<File> {
        let mut options = File::options();
        options.read(true).write(true).create(true).open(self.dirs[mount].join(name))
    }

    fn open_users(&self, name: &str) -> io::Result<File> {
        self.open(0, name).and_then(|file| fchown(&file, Some(USER), None).and(Ok(file)))
    }

    /// Zero is no limit.
    fn limit(&self, bytes: usize) -> Result<(), Error> {
        let set = SetLimit::hard(Account::User(USER), Some(bytes as u64), None);
        let set = self.runtime.block_on(self.other.client.set_limit(&Caller::root(), set));
        Ok(set.map_err(io::Error::other)?)
    }

    /// Has nobody commit.
    fn committed_size(&self, inode: u64) -> io::Result<usize> {
        let attr =
            self.runtime.block_on(self.other.client.committed(&Caller::root(), FileId(inode)));
        attr.map(|attr| attr.size as usize).map_err(io::Error::other)
    }
}

fn close(file: File) -> io::Result<()> {
    Ok(nix::unistd::close(file)?)
}

/// Sets the process's lock on all of a file, if that is free.
fn lock(file: &File, kind: i32) -> io::Result<()> {
    crate::syscall::lock(file, kind, 0, 0)
}
