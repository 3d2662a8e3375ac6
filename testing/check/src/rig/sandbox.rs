//! A check runs in namespaces of its own. Its firewall rules and mounts then touch nothing else on
//! the machine, and when it ends, however it ends, the kernel ends all that it started.

use std::os::unix::process::CommandExt;
use std::process::Command;

use shoal_mounts::{Mounted, mounts};

use super::run;
use crate::Error;

const MARK: &str = "SHOAL_CHECK_SANDBOX";

/// Aborts the check's own mounts when it is dropped. The end of the namespaces kills their daemons
/// together with their watchdogs, and would wait for ever for one that is dropping pages.
#[must_use]
pub struct Sandbox {
    /// These are the machine's, and are served from outside.
    inherited: Vec<Mounted>,
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        let is_own = |mount: &Mounted| self.inherited.iter().all(|it| it.device != mount.device);
        for mount in mounts().into_iter().flatten().filter(is_own) {
            _ = mount.abort().and(shoal_process::orphans::abort_orphans(&mount.config));
        }
    }
}

/// Runs this program again, with the same arguments, in new namespaces. Returns only there.
pub fn enter() -> Result<Sandbox, Error> {
    if std::env::var_os(MARK).is_some() {
        run(Command::new("ip").args(["link", "set", "lo", "up"]))?;
        return Ok(Sandbox { inherited: mounts()? });
    }
    let mut unshare = Command::new("unshare");
    unshare.args(["--net", "--mount", "--pid", "--mount-proc", "--kill-child"]).env(MARK, "1");
    // The shell stays as process 1, to reap the orphans.
    unshare.args(["sh", "-c", r#""$@"; exit $?"#, "sh"]).arg(std::env::current_exe()?);
    let why = unshare.args(std::env::args_os().skip(1)).exec().to_string();
    Err(Error::Tool { command: "unshare".into(), why })
}
