//! A check runs in namespaces of its own. Its firewall rules and mounts then touch nothing else on
//! the machine, and when it ends, however it ends, the kernel ends all that it started.

use std::os::unix::process::CommandExt;
use std::process::Command;

use super::run;
use crate::Error;

const MARK: &str = "SHOAL_CHECK_SANDBOX";

/// Runs this program again, with the same arguments, in new namespaces. Returns only there.
pub fn enter() -> Result<(), Error> {
    if std::env::var_os(MARK).is_some() {
        return run(Command::new("ip").args(["link", "set", "lo", "up"]));
    }
    let mut unshare = Command::new("unshare");
    unshare.args(["--net", "--mount", "--pid", "--mount-proc", "--kill-child"]).env(MARK, "1");
    // The shell stays as process 1, to reap the orphans.
    unshare.args(["sh", "-c", r#""$@"; exit $?"#, "sh"]).arg(std::env::current_exe()?);
    let why = unshare.args(std::env::args_os().skip(1)).exec().to_string();
    Err(Error::Tool { command: "unshare".into(), why })
}
