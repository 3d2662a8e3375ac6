//! Counters that are raised under locks which are waited for, and which end with a `close` as often
//! as with an unlock. They are judged as [`range_locks`](super::range_locks) are.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use shoal_bench::op::Op;

use super::Topic;
use crate::action::{Action, Outcome};
use crate::actor::Player;
use crate::syscall::errno;

/// Each has a file of its own, as any `close` ends a process's locks.
#[derive(Clone, Copy, Debug)]
pub enum Lock {
    Flock,
    /// One thread of an actor at most may play this, as they would all be one owner.
    Process,
    OpenFile,
}

pub fn furniture() -> Vec<Op> {
    let create = |lock: Lock| Op::Create { path: lock.file(), size: 0, seed: 0 };
    [Lock::Flock, Lock::Process, Lock::OpenFile].map(create).into()
}

impl Lock {
    fn file(self) -> String {
        format!("{}/{self:?}", Topic::BlockingLocks.directory())
    }

    pub fn play(self, player: &mut Player) {
        while player.tick(Duration::from_millis(200)) {
            let (path, unlocks) = (self.file(), player.chance(0.5));
            player
                .actor
                .act_on_mount(Action::Tally { path: path.clone(), counter: 0 }, |root, got| {
                    self.raise(&root.join(&path[1..]), unlocks, got).map_err(errno)
                });
        }
    }

    fn raise(self, path: &Path, unlocks: bool, got: &mut Outcome) -> io::Result<()> {
        let (file, mut count) = (File::options().read(true).write(true).open(path)?, [0; 8]);
        self.set(&file, libc::F_WRLCK)?;
        file.read_at(&mut count, 0)?;
        let count = *got.number.insert(u64::from_le_bytes(count));
        file.write_all_at(&count.wrapping_add(1).to_le_bytes(), 0)?;
        if unlocks {
            self.set(&file, libc::F_UNLCK)?;
            // So that the close cannot make up for the unlock.
            std::thread::sleep(Duration::from_millis(30));
        }
        Ok(nix::unistd::close(file)?)
    }

    fn set(self, file: &File, kind: i32) -> io::Result<()> {
        let all = libc::flock { l_type: kind as _, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
        match self {
            Self::Flock if kind == libc::F_UNLCK => file.unlock(),
            Self::Flock => file.lock(),
            Self::Process => Ok(fcntl(file, FcntlArg::F_SETLKW(&all)).map(drop)?),
            Self::OpenFile => Ok(fcntl(file, FcntlArg::F_OFD_SETLKW(&all)).map(drop)?),
        }
    }
}
