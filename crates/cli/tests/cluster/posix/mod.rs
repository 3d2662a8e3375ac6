//! What unmodified programs see on a mount.

mod calls;
mod coherence;
mod locks;
pub mod programs;
pub mod suites;

use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

use shoal_testkit::TestCluster;

/// Starts programs, each with a library preloaded or without.
#[derive(Default)]
pub struct Launcher {
    pub preload: Option<PathBuf>,
}

impl Launcher {
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(program);
        command.envs(self.preload.iter().map(|library| ("LD_PRELOAD", library)));
        command
    }
}

/// A file of this directory.
fn fixture(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster/posix").join(name)
}

/// One name, as two clients see it.
fn on_both(cluster: &TestCluster, name: &str) -> [PathBuf; 2] {
    [0, 1].map(|number| cluster.mount(number).join(name))
}

/// The errno of a call that must have failed.
#[track_caller]
fn errno<T>(result: io::Result<T>) -> i32 {
    result.err().expect("the call succeeded").raw_os_error().unwrap()
}
