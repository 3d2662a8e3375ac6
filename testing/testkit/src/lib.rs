//! Clusters of real processes for tests. Everything here panics instead of returning an error.
//!
//! ```text
//! let cluster = cluster!(meta: 4, mounts: 2);
//! fs::write(cluster.mount(0).join("notes"), "hello")?;
//! cluster.kill("meta1");
//! ```

mod calls;
mod cluster;
pub mod known_bug;
mod room;
mod squatter;
mod starvation;

use std::process::Command;
use std::time::{Duration, Instant};

pub use calls::{chmod, hold, open, path_of, signal};
pub use cluster::TestCluster;
pub use room::Room;
pub use shoal_local::{Node, Role, Shape};
pub use squatter::with_squatter;
pub use starvation::Starvation;

/// Starts a healthy cluster, given any of `meta`, `object` and `mounts`. Only the tests of the
/// `shoal` program's own package can use this, since cargo tells only them where the program is.
#[macro_export]
macro_rules! cluster {
    ($($role:ident: $count:expr),* $(,)?) => {{
        #[allow(unused_mut)]
        let mut shape = $crate::Shape::SMALLEST;
        $(shape.$role = $count;)*
        $crate::TestCluster::start(env!("CARGO_BIN_EXE_shoal").as_ref(), shape)
    }};
}

/// Waits until `condition` holds.
#[track_caller]
pub fn eventually(what: &str, within: Duration, mut condition: impl FnMut() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < within, "still not so after {within:?}: {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Runs a command that must succeed, and returns its standard output.
#[track_caller]
pub fn run(command: &mut Command) -> String {
    let output = match command.output() {
        Ok(output) => output,
        Err(error) => panic!("{command:?}: {error}; `make test` installs what the tests need"),
    };
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{command:?}: {}\n{stdout}\n{stderr}", output.status);
    stdout.into_owned()
}
