//! The way to what is in a mounted tree: one name at a time, from a top that is held open.

use std::collections::VecDeque;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, major, minor, openat2, readlinkat};
use rustix::io::Errno;
use shoal_proto::FileId;

use super::Item;
use super::crawl::{entry, facts};
use super::missed::is_miss;

/// How many directories stay open. Others are found again, so depth takes no descriptors.
const MOST_OPEN: usize = 256;
/// How long one stays open. A directory that is moved out of the tree is then out of reach.
const OPEN_FOR: Duration = Duration::from_secs(1);
/// As in Linux.
const MOST_SYMLINKS: usize = 40;

/// A tree on a Shoal mount. Clones share its descriptors.
#[derive(Clone)]
pub struct Held {
    pub top: Arc<Item>,
    top_file: Arc<File>,
    /// Oldest first.
    recent: Arc<Mutex<VecDeque<Opened>>>,
}

type Opened = (Instant, FileId, Arc<File>);

impl Held {
    /// What `path` leads to now, under the name `path`. As with `find`, a symlink of the mount's stands
    /// for itself at the end of a path.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = resolve(path)?;
        let found = file.metadata()?;
        if !is_on_shoal(&found)? {
            return Err(io::Error::other("it is not on a Shoal mount"));
        }
        Ok(Self::new(file, &found, path.into()))
    }

    /// The tree that has this name in the top.
    pub fn below(&self, name: &OsStr) -> io::Result<Self> {
        let file = step(&*self.top_file, name, ResolveFlags::NO_XDEV)?;
        let (found, path) = (file.metadata()?, self.top.path().join(name));
        Ok(Self::new(file, &found, path))
    }

    /// The same, with paths that are printed from the root and without symlinks.
    pub fn canonical(self) -> Self {
        let Item { entry, facts, .. } = *self.top;
        let Ok(path) = fs::read_link(path_of(&self.top_file)) else { return self };
        Self { top: Arc::new(Item { parent: None, name: path.into(), entry, facts }), ..self }
    }

    pub fn top_file(&self) -> &File {
        &self.top_file
    }

    /// How many names are below the top, if it is the file system's root.
    pub fn known_size(&self) -> Option<u64> {
        let is_root = self.top.entry.file == FileId::ROOT;
        let found = is_root.then(|| rustix::fs::fstatvfs(&*self.top_file))?.ok()?;
        Some(found.f_files.saturating_sub(found.f_ffree))
    }

    fn new(file: File, found: &Metadata, path: PathBuf) -> Self {
        let (entry, facts) = (entry(found.ino(), found.file_type()), Some(facts(found)));
        let top = Arc::new(Item { parent: None, name: path.into(), entry, facts });
        Self { top, top_file: Arc::new(file), recent: Arc::default() }
    }

    /// An `O_PATH` descriptor of the very inode that was listed: no number is used twice. `None` if
    /// something is mounted on it, and `NotFound` if it is no longer where it was. May block.
    pub fn reach(&self, item: &Item) -> io::Result<Option<Arc<File>>> {
        let mut way = Vec::new();
        let open = item.lineage().find_map(|item| {
            let open = self.already_open(item);
            way.extend(open.is_none().then_some(item));
            open
        });
        let mut at = open.expect("the top is open");
        for item in way.into_iter().rev() {
            at = match step(&*at, &item.name, ResolveFlags::NO_XDEV) {
                Err(error) if error.kind() == ErrorKind::CrossesDevices => return Ok(None),
                next => Arc::new(next?),
            };
            if at.metadata()?.ino() != item.entry.file.0 {
                return Err(Errno::NOENT.into());
            }
            if item.is_directory() {
                let mut recent = self.recent.lock();
                recent.push_back((Instant::now(), item.entry.file, at.clone()));
                if recent.len() > MOST_OPEN {
                    recent.pop_front();
                }
            }
        }
        Ok(Some(at))
    }

    fn already_open(&self, item: &Item) -> Option<Arc<File>> {
        if item.parent.is_none() {
            return Some(self.top_file.clone());
        }
        let recent = self.recent.lock();
        let (since, _, open) = recent.iter().rfind(|(_, file, _)| *file == item.entry.file)?;
        (since.elapsed() < OPEN_FOR).then(|| open.clone())
    }
}

/// Leads to what `file` has open, for calls that take no `O_PATH` descriptor.
pub fn path_of(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

pub fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if is_miss(&error) || error.kind() == ErrorKind::CrossesDevices => Ok(None),
        result => result.map(Some),
    }
}

/// Follows only root's symlinks and the caller's. Anybody else's may have been put there a moment
/// ago, to turn the caller's rights on another tree. So may root's own, by whoever can rename it.
fn resolve(path: &Path) -> io::Result<File> {
    let names = |path: &[u8]| {
        let names = path.split(|&byte| byte == b'/').filter(|name| !name.is_empty());
        let names = path.starts_with(b"/").then_some(&b"/"[..]).into_iter().chain(names);
        let names = names.chain(path.ends_with(b"/").then_some(&b"."[..]));
        Vec::from_iter(names.rev().map(|name| OsString::from_vec(name.into())))
    };
    let (mut rest, mut at, mut symlinks) = (names(path.as_os_str().as_bytes()), None::<File>, 0);
    while let Some(name) = rest.pop() {
        let next = step(at.as_ref().map_or(CWD, File::as_fd), &name, ResolveFlags::empty())?;
        let found = next.metadata()?;
        if !found.is_symlink() || rest.is_empty() && is_on_shoal(&found)? {
            at = Some(next);
            continue;
        }
        if ![0, rustix::process::geteuid().as_raw()].contains(&found.uid()) {
            let reason = format!("{name:?} is another user's symlink; name what it leads to");
            return Err(io::Error::other(reason));
        }
        let dir =
            rustix::fs::statat(at.as_ref().map_or(CWD, File::as_fd), "", AtFlags::EMPTY_PATH)?;
        let writers = if dir.st_gid == 0 { 0o002 } else { 0o022 };
        let is_open =
            dir.st_uid != 0 || dir.st_mode & writers != 0 && dir.st_mode & Mode::SVTX.bits() == 0;
        if is_open && rustix::process::geteuid().is_root() {
            let reason = format!(
                "{name:?} is a symlink that another user can rename; name what it leads to"
            );
            return Err(io::Error::other(reason));
        }
        symlinks += 1;
        if symlinks > MOST_SYMLINKS {
            return Err(Errno::LOOP.into());
        }
        rest.extend(names(readlinkat(&next, "", [])?.as_bytes()));
    }
    at.ok_or(Errno::NOENT.into())
}

/// Opens a name itself, even if it is a symlink.
fn step(dir: impl AsFd, name: &OsStr, resolve: ResolveFlags) -> io::Result<File> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let open = |flags| openat2(&dir, name, flags, Mode::empty(), resolve);
    // An automounter acts only if a directory is asked for.
    Ok(File::from(match open(flags | OFlags::DIRECTORY) {
        Err(Errno::NOTDIR) => open(flags),
        opened => opened,
    }?))
}

fn is_on_shoal(found: &Metadata) -> io::Result<bool> {
    let device = (major(found.dev()), minor(found.dev()));
    Ok(shoal_mounts::mounts()?.iter().any(|it| it.device == device))
}
