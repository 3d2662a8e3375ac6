//! System calls that only a mount has, as one recorded action each.

use std::fs::{self, File, FileTimes, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use nix::errno::Errno;
use nix::fcntl::{AT_FDCWD, FcntlArg, OFlag, RenameFlags, fcntl, openat, renameat2};
use nix::sched::{CloneFlags, unshare};
use nix::sys::stat::Mode;
use nix::unistd::{AccessFlags, Uid, UnlinkatFlags, access, chdir, setfsuid, unlinkat};
use serde::{Deserialize, Serialize};

use crate::action::{Action, Outcome};
use crate::actor::Actor;

/// Whom an actor can pass for.
pub const USER: u64 = 1000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Syscall {
    Set(Field, u64),
    Get(Field),
    /// Opens to write, as [`USER`].
    Intrude {
        creates: bool,
    },
    Split,
    /// Makes a symlink to this.
    Symlink(String),
    /// Exchanges it with this path.
    Exchange(String),
    Access,
    ListXattrs,
    /// Makes it the thread's working directory.
    Enter,
    /// Opens a directory and works in it, whatever becomes of its name.
    Visit,
    /// Makes it the thread's working directory for good.
    Stay,
    /// Makes a file in the working directory.
    CreateHere,
    /// Finds the name of the working directory's parent.
    ParentByGetcwd,
    /// The same, from the symlink `../name`.
    ParentByDots,
    /// Reads the modification time, in nanoseconds.
    ModifiedAt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Field {
    Mode,
    Owner,
    /// In seconds.
    Modified,
}

impl Actor {
    pub fn call(&self, path: &str, call: Syscall) -> Outcome {
        let action = Action::System { path: path.into(), call: call.clone() };
        let path = Path::new(path.trim_start_matches('/'));
        self.act_on_mount(action, |root, got| call.attempt(root, path, got).map_err(errno))
    }
}

pub fn errno(error: io::Error) -> Errno {
    Errno::try_from(error).unwrap_or(Errno::EIO)
}

impl Syscall {
    fn attempt(&self, root: &Path, relative: &Path, got: &mut Outcome) -> io::Result<()> {
        let path = &root.join(relative);
        match *self {
            Self::Set(Field::Mode, mode) => {
                fs::set_permissions(path, Permissions::from_mode(mode as u32))?;
            }
            Self::Set(Field::Owner, uid) => chown(path, Some(uid as u32), None)?,
            Self::Set(Field::Modified, seconds) => {
                let time = UNIX_EPOCH + Duration::from_secs(seconds);
                let file = File::open(path)?;
                unless_removed(&file, file.set_times(FileTimes::new().set_modified(time)))?;
            }
            Self::Get(field) => {
                let found = fs::metadata(path)?;
                got.number = Some(match field {
                    Field::Mode => (found.mode() & 0o7777).into(),
                    Field::Owner => found.uid().into(),
                    Field::Modified => found.mtime() as u64,
                });
            }
            Self::Intrude { creates } => {
                // The user may have no way to the mount point.
                enter(root)?;
                let own = setfsuid(Uid::from_raw(USER as u32));
                let opened = File::options().write(true).create_new(creates).open(relative);
                setfsuid(own);
                opened?;
            }
            Self::Split => xattr::set(path, "shoal.stripes", b"0")?,
            Self::Symlink(ref target) => symlink(target, path)?,
            Self::Exchange(ref other) => {
                let other = root.join(other.trim_start_matches('/'));
                renameat2(AT_FDCWD, path, AT_FDCWD, &other, RenameFlags::RENAME_EXCHANGE)?;
            }
            Self::Access => access(path, AccessFlags::R_OK)?,
            Self::ListXattrs => drop(xattr::list_deref(path)?),
            Self::Enter => enter(path).and_then(|()| enter(root))?,
            Self::Visit => visit(&File::open(path)?)?,
            Self::Stay => enter(path)?,
            Self::CreateHere => drop(File::create_new(format!("{:x}", rand::random::<u64>()))?),
            Self::ParentByGetcwd => {
                let here = std::env::current_dir()?;
                let parent = here.parent().and_then(Path::file_name).unwrap_or_default();
                got.seen.names = Some(vec![parent.display().to_string()]);
            }
            Self::ParentByDots => {
                got.seen.names = Some(vec![fs::read_link("../name")?.display().to_string()]);
            }
            Self::ModifiedAt => {
                let time = fs::metadata(path)?.modified()?.duration_since(UNIX_EPOCH);
                got.number = Some(time.unwrap_or_default().as_nanos() as u64);
            }
        }
        Ok(())
    }
}

/// Sets the process's lock on a range of bytes, if that is free. A `len` of 0 has no end.
pub fn lock(file: &File, kind: i32, start: u64, len: u64) -> io::Result<()> {
    let (l_type, l_start, l_len) = (kind as i16, start as i64, len as i64);
    let range = nix::libc::flock { l_type, l_whence: 0, l_start, l_len, l_pid: 0 };
    Ok(fcntl(file, FcntlArg::F_SETLK(&range)).map(drop)?)
}

fn enter(dir: &Path) -> io::Result<()> {
    Ok(unshare(CloneFlags::CLONE_FS).and_then(|()| chdir(dir))?)
}

/// A directory refuses a change through its descriptor only if it is gone. `None` tells that.
fn unless_removed<T>(dir: &File, change: io::Result<T>) -> io::Result<Option<T>> {
    let is_removed = || dir.metadata().map(|found| found.is_dir() && found.nlink() == 0);
    match change {
        Err(error) if error.kind() == io::ErrorKind::NotFound && is_removed()? => Ok(None),
        change => change.map(Some),
    }
}

/// A directory cannot go while it has a name in it.
fn visit(dir: &File) -> io::Result<()> {
    unless_removed(dir, dir.set_permissions(Permissions::from_mode(0o755)))?;
    let name = &*format!("{:x}", rand::random::<u64>());
    let made = openat(dir, name, OFlag::O_CREAT | OFlag::O_EXCL, Mode::S_IRWXU).map(drop);
    if unless_removed(dir, made.map_err(io::Error::from))?.is_some() {
        unlinkat(dir, name, UnlinkatFlags::NoRemoveDir)?;
    }
    Ok(())
}
