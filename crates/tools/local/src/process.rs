//! Daemons: processes that outlive the command that started them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use nix::errno::Errno;
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, setsid};
use procfs::process::{Process, Stat, StatFlags};
use serde::{Deserialize, Serialize};

const LONGEST_EXEC: Duration = Duration::from_secs(2);

/// Names one process for good. A pid alone does not: the kernel gives it out again, and we would
/// kill a stranger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Daemon {
    pub pid: u32,
    boot: String,
    started_ticks: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// Running or paused.
    Alive,
    /// It will do no more work, but may still hold its ports and the locks on its files.
    Dying,
    Gone,
}

impl Daemon {
    /// Starts `command` in a session of its own, holding nothing of ours open: a script that
    /// reads our output must see it end when we do.
    pub fn spawn(mut command: Command, log: &Path, record: &Path) -> io::Result<()> {
        let log = File::options().create(true).append(true).mode(0o644).open(log)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).current_dir("/");
        // SAFETY: between fork and exec the closure makes two system calls and touches no memory.
        unsafe {
            command.pre_exec(|| {
                setsid()?;
                // Kernels before 5.11 refuse this, and then only the standard streams are let go.
                libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC);
                Ok(())
            });
        }
        let mut child = command.spawn()?;
        let pid = child.id();
        let started_ticks = stat(pid).ok_or(io::ErrorKind::NotFound)?.starttime;
        // A caller that lives long, such as a test, would otherwise collect zombies.
        thread::spawn(move || child.wait());

        let draft = record.with_extension("new");
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o644).open(&draft)?;
        file.write_all(&serde_json::to_vec(&Self { pid, boot: boot(), started_ticks })?)?;
        fs::rename(draft, record)
    }

    /// The daemon last started with this `record`, if there was one.
    pub fn recorded(record: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(record).ok()?).ok()
    }

    pub fn state(&self) -> State {
        let is_ours = |stat: &Stat| stat.starttime == self.started_ticks && self.boot == boot();
        let Some(stat) = stat(self.pid).filter(is_ours) else { return State::Gone };
        let is_killed = stat.signal & 1 << (Signal::SIGKILL as u64 - 1) != 0;
        let ending = StatFlags::PF_EXITING | StatFlags::PF_SIGNALED;
        // The first thread turns zombie while the others still hold the process's files.
        if matches!(stat.state, 'Z' | 'X') && stat.num_threads <= 1 {
            State::Gone
        } else if is_killed || stat.flags & ending.bits() != 0 {
            State::Dying
        } else {
            State::Alive
        }
    }

    /// A server that finds its disk damaged runs its program afresh, and looks as if it were dying
    /// while it does. So a dying process is given a moment to show which it is.
    pub fn is_alive(&self) -> bool {
        let began = Instant::now();
        while self.state() == State::Dying && began.elapsed() < LONGEST_EXEC {
            thread::sleep(Duration::from_millis(2));
        }
        self.state() == State::Alive
    }

    /// Does nothing to a daemon that is gone.
    pub fn signal(&self, signal: Signal) -> io::Result<()> {
        if self.state() == State::Gone {
            return Ok(());
        }
        match kill(Pid::from_raw(self.pid as i32), signal) {
            Ok(()) | Err(Errno::ESRCH) => Ok(()),
            Err(errno) => Err(errno.into()),
        }
    }
}

fn stat(pid: u32) -> Option<Stat> {
    Process::new(pid as i32).and_then(|process| process.stat()).ok()
}

fn boot() -> String {
    procfs::sys::kernel::random::boot_id().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stranger_with_a_dead_daemons_pid_is_left_alone() {
        let pid = std::process::id();
        let we = Daemon { pid, boot: boot(), started_ticks: stat(pid).unwrap().starttime };
        assert_eq!(we.state(), State::Alive);

        let earlier = Daemon { started_ticks: we.started_ticks - 1, ..we };
        assert_eq!(earlier.state(), State::Gone);
        earlier.signal(Signal::SIGKILL).unwrap();
    }
}
