//! A test's cluster, and the faults that it may inflict on it.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use shoal_client::Client;
use shoal_config::ClientConfig;
use shoal_local::{Cluster, Error, Node, Role, Shape};
use tempfile::TempDir;

use crate::room::Room;
use crate::run;

/// A cluster that has run this long is taken down, which fails a test that hangs on a mount.
const LIFETIME: Duration = Duration::from_secs(900);

/// A cluster that ends with its test, and shows its logs if the test has failed.
///
/// Nodes are named `manager0`, `meta0`, `object0`, `mount0` and so on.
pub struct TestCluster {
    cluster: Cluster,
    /// Takes the cluster down once its standard input closes, so even if the test is killed.
    undertaker: Child,
    watchdog: mpsc::SyncSender<Duration>,
    _dir: TempDir,
    _room: Room,
}

impl TestCluster {
    pub fn start(program: &Path, shape: Shape) -> Self {
        let room = Room::take();
        // Other users must be able to reach the mounts.
        let open = fs::Permissions::from_mode(0o755);
        let dir = tempfile::Builder::new().prefix("shoal-").permissions(open).tempdir().unwrap();
        let cluster = expect(Cluster::create(program, dir.path(), shape));

        let undertaker = Command::new("setsid")
            .args(["sh", "-c", r#"read _; "$0" local down --dir "$1" && rm -rf "$1""#])
            .args([program, dir.path()])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        let (watchdog, reprieves) = mpsc::sync_channel(0);
        let watched = cluster.clone();
        thread::spawn(move || {
            let mut lifetime = Ok(LIFETIME);
            while let Ok(span) = lifetime {
                lifetime = reprieves.recv_timeout(span);
            }
            if lifetime == Err(RecvTimeoutError::Timeout) {
                eprintln!("the test has hung; taking {} down", watched.dir().display());
                expect(watched.down());
            }
        });

        let this = Self { cluster, undertaker, watchdog, _dir: dir, _room: room };
        this.up();
        this
    }

    /// Lets it run for `span` from now, for a test that is long without having hung.
    pub fn allow(&self, span: Duration) {
        // Once the watchdog has struck, the test fails on the cluster that it took down.
        let _ = self.watchdog.send(span);
    }

    /// The controls underneath, for what this type has no shorthand for.
    pub fn local(&self) -> &Cluster {
        &self.cluster
    }

    pub fn config(&self) -> PathBuf {
        self.cluster.client_config()
    }

    /// A new client of the library, with a session of its own.
    pub async fn client(&self) -> Client {
        Client::connect(&ClientConfig::load(&self.config()).unwrap()).await.unwrap()
    }

    pub fn mount(&self, number: usize) -> PathBuf {
        self.node(&format!("mount{number}")).place.path().into()
    }

    /// A path on the local disk for the test's own files.
    pub fn scratch(&self, name: &str) -> PathBuf {
        self.cluster.dir().join(name)
    }

    pub fn node(&self, name: &str) -> &Node {
        expect(self.cluster.node(name))
    }

    pub fn names(&self, role: Role) -> Vec<&str> {
        self.cluster.of_role(role).map(|node| node.name.as_str()).collect()
    }

    /// `shoal ARGUMENTS`, with no configuration.
    pub fn tool(&self, arguments: &str) -> Command {
        let mut command = Command::new(self.cluster.program());
        command.args(arguments.split_whitespace());
        command
    }

    /// `shoal ARGUMENTS --config CONFIG`, ready to run.
    pub fn shoal(&self, arguments: &str) -> Command {
        let mut command = self.tool(arguments);
        command.arg("--config").arg(self.config());
        command
    }

    /// What `shoal ARGUMENTS --config CONFIG --json` prints. It must succeed.
    #[track_caller]
    pub fn json(&self, arguments: &str) -> serde_json::Value {
        serde_json::from_str(&run(self.shoal(arguments).arg("--json"))).unwrap()
    }

    /// Starts whatever is down, and waits until all is healthy.
    #[track_caller]
    pub fn up(&self) {
        expect(self.cluster.up());
    }

    #[track_caller]
    pub fn wait_until_healthy(&self) {
        expect(self.cluster.wait_until_healthy());
    }

    #[track_caller]
    pub fn kill(&self, name: &str) {
        expect(self.cluster.kill(name));
    }

    /// Returns once it has stopped: on a busy machine its threads run on for a while after the signal.
    #[track_caller]
    pub fn pause(&self, name: &str) {
        expect(self.cluster.pause(name));
        let Some(pid) = self.cluster.pid(self.node(name)) else { return };
        let status = || fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        crate::eventually("it has stopped", LIFETIME, || status().contains("(stopped)"));
    }

    #[track_caller]
    pub fn resume(&self, name: &str) {
        expect(self.cluster.resume(name));
    }

    /// Kills the node if it is up, and starts it again. Does not wait for it to catch up.
    #[track_caller]
    pub fn restart(&self, name: &str) {
        self.kill(name);
        expect(self.cluster.start(name));
    }

    /// Kills a server and empties its disk.
    #[track_caller]
    pub fn wipe(&self, name: &str) {
        self.kill(name);
        fs::remove_dir_all(self.node(name).place.path()).unwrap();
    }

    fn print_logs(&self) {
        for node in self.cluster.nodes() {
            let state = if self.cluster.pid(node).is_some() { "up" } else { "down" };
            eprintln!("--- {} ({state})\n{}", node.name, self.cluster.log_tail(node, 15));
        }
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if thread::panicking() {
            self.print_logs();
        }
        if !self.undertaker.wait().is_ok_and(|status| status.success()) {
            eprintln!("could not take {} down", self.cluster.dir().display());
        }
    }
}

#[track_caller]
fn expect<T>(result: Result<T, Error>) -> T {
    match result {
        Ok(value) => value,
        Err(error) => panic!("{error}"),
    }
}
