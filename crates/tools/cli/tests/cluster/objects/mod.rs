//! The object servers: repair, collection, who may ask them what, and `shoal fsck`.

mod access;
mod backups;
mod fsck;
mod outage;
mod packs;
mod repair;
mod space;
mod unmounted;

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::time::Duration;

use serde_json::Value;
use shoal_bench::pattern;
use shoal_client::{Caching, Client, Create, File, OpenFlags};
use shoal_config::{ClientConfig, NodeConfig};
use shoal_proto::{Caller, Errno};
use shoal_testkit::{Role, TestCluster, eventually};
use tokio::runtime::Runtime;

const MIB: u64 = 1 << 20;
const TIMEOUT: Duration = Duration::from_secs(120);
/// Sizes that are stored as copies, as a narrow code, and as several objects of the widest.
const SIZES: [u64; 3] = [100_000, 600_000, 9 * MIB];

/// A client with an empty cache. Dropping it is a crash.
struct User {
    client: Client,
    caller: Caller,
    runtime: Runtime,
}

impl User {
    fn of(cluster: &TestCluster) -> Self {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).enable_all().build().unwrap();
        let config = ClientConfig::load(&cluster.config()).unwrap();
        let client = runtime.block_on(Client::connect(&config)).unwrap();
        Self { client, caller: Caller::root(), runtime }
    }

    /// Writes file `number` with the bytes of `seed`, and leaves it open.
    fn begin(&self, number: u64, seed: u64, size: u64) -> Result<File, Errno> {
        let create = Some(Create { mode: 0o644, umask: 0, exclusive: false });
        let flags = OpenFlags { create, ..OpenFlags::WRITE };
        self.runtime.block_on(async {
            let file = self.client.paths(&self.caller).open(format!("/{number}"), flags).await?;
            for (offset, bytes) in pattern::chunks(seed, 0..size) {
                file.write(offset, &bytes).await?;
            }
            Ok(file)
        })
    }

    fn write(&self, number: u64, seed: u64, size: u64) -> Result<(), Errno> {
        self.runtime.block_on(self.begin(number, seed, size)?.close())
    }

    /// Reads a file, which must not be wrong.
    fn check(&self, number: u64, seed: u64, size: u64) -> Result<(), Errno> {
        self.runtime.block_on(async {
            let paths = self.client.paths(&self.caller);
            let file = paths
                .open(
                    format!("/{number}"),
                    OpenFlags { caching: Caching::Direct, ..OpenFlags::READ },
                )
                .await?;
            for (offset, bytes) in pattern::chunks(seed, 0..size) {
                assert!(file.read(offset, bytes.len()).await? == bytes, "/{number} at {offset}");
            }
            file.close().await
        })
    }

    fn unlink(&self, number: u64) {
        let paths = self.client.paths(&self.caller);
        self.runtime.block_on(paths.unlink(format!("/{number}"))).unwrap();
    }
}

/// Writes files of every size in turn.
fn write_files(cluster: &TestCluster, numbers: std::ops::Range<u64>) {
    let user = User::of(cluster);
    numbers.for_each(|number| user.write(number, number, size_of_file(number)).unwrap());
}

fn check_files(cluster: &TestCluster, numbers: std::ops::Range<u64>) {
    let user = User::of(cluster);
    numbers.for_each(|number| user.check(number, number, size_of_file(number)).unwrap());
}

fn size_of_file(number: u64) -> u64 {
    SIZES[number as usize % SIZES.len()]
}

/// What a command prints with `--json`, and whether it succeeded.
fn outcome(cluster: &TestCluster, command: &str) -> (Value, bool) {
    let output = cluster.shoal(command).arg("--json").output().unwrap();
    let printed = serde_json::from_slice(&output.stdout);
    let printed = printed.unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)));
    (printed, output.status.success())
}

fn is_healthy(cluster: &TestCluster) -> bool {
    outcome(cluster, "status").0["healthy"] == true
}

/// The first time that the cluster calls itself healthy, every object has every fragment.
#[track_caller]
fn assert_whole_once_healthy(cluster: &TestCluster) {
    eventually("healthy", TIMEOUT, || is_healthy(cluster));
    let found = cluster.json("fsck");
    let lacking = ["missing_objects", "degraded_objects", "mended_objects"];
    assert!(found["objects"] != 0 && lacking.iter().all(|count| found[count] == 0), "{found}");
}

fn log_files(cluster: &TestCluster, server: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(cluster.node(server).place.path()).unwrap();
    let paths = files.map(|file| file.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "fragments")).collect()
}

fn used_bytes(cluster: &TestCluster, server: &str) -> u64 {
    allocated_bytes(&log_files(cluster, server))
}

fn allocated_bytes(files: &[PathBuf]) -> u64 {
    let blocks = |path: &PathBuf| fs::metadata(path).map_or(0, |file| file.blocks());
    files.iter().map(blocks).sum::<u64>() * 512
}

fn all_used_bytes(cluster: &TestCluster) -> u64 {
    cluster.names(Role::Object).iter().map(|server| used_bytes(cluster, server)).sum()
}

/// Flips a byte in every 16 KiB that a server stores, which spares no fragment of these tests.
fn rot(cluster: &TestCluster, server: &str) -> Vec<Flip> {
    rot_every(cluster, server, 16 << 10)
}

fn rot_every(cluster: &TestCluster, server: &str, bytes: usize) -> Vec<Flip> {
    let mut flips = Vec::new();
    for path in log_files(cluster, server) {
        let file = fs::File::options().read(true).write(true).open(&path).unwrap();
        for offset in (2000..file.metadata().unwrap().len()).step_by(bytes) {
            let mut byte = [0];
            // The server may be mending, and have deleted the end already.
            if file.read_exact_at(&mut byte, offset).is_ok() {
                file.write_all_at(&[!byte[0]], offset).unwrap();
                flips.push(Flip { path: path.clone(), offset, byte: !byte[0] });
            }
        }
    }
    // A hole reads as zeros, so these cannot be told from one, or may have been made in one.
    flips.retain(|flip| ![0, !0].contains(&flip.byte));
    flips
}

struct Flip {
    path: PathBuf,
    offset: u64,
    byte: u8,
}

impl Flip {
    /// A fragment is mended by writing it anew, and punching the old one out.
    fn is_punched_out(&self) -> bool {
        let mut byte = [0];
        _ = fs::File::open(&self.path).and_then(|file| file.read_exact_at(&mut byte, self.offset));
        byte != [self.byte]
    }
}

/// Restarts every object server with a changed configuration.
fn reconfigure(cluster: &TestCluster, change: impl Fn(&mut NodeConfig)) {
    for server in cluster.names(Role::Object) {
        let mut config = NodeConfig::load(&cluster.node(server).config).unwrap();
        change(&mut config);
        config.save(&cluster.node(server).config).unwrap();
        cluster.restart(server);
    }
    cluster.wait_until_healthy();
}
