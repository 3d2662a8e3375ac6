//! Other people's test suites.

use std::collections::VecDeque;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use shoal_testkit::{TestCluster, cluster, run};

use super::{Launcher, can_map_shared, fixture};

/// fsx has hung if it begins no operation for this long.
const HANG_LIMIT: Duration = Duration::from_secs(60);
/// Nor may it crawl. On a busy host its operations have taken 10 ms each, on average.
const MEAN_OPERATION_LIMIT: Duration = Duration::from_millis(27);
const LOG_LINES_SHOWN: usize = 2000;

#[test]
fn pjdfstest_passes() {
    pjdfstest(&Launcher::default());
}

#[test]
#[ignore = "for `make test-kernel`, where it may outlast a cluster's usual life"]
fn pjdfstest_passes_however_slowly() {
    let cluster = cluster!(meta: 4, mounts: 1);
    cluster.allow(Duration::from_secs(3600));
    conform(&Launcher::default(), &cluster);
}

#[test]
fn fsx_finds_no_wrong_byte_in_100_000_operations() {
    fsx(&Launcher::default());
}

#[test]
#[ignore = "for `make test-kernel`, where the long run would take hours"]
fn fsx_finds_no_wrong_byte_in_a_short_run() {
    exercise(&Launcher::default(), &cluster!(mounts: 1), 2000, HANG_LIMIT);
}

pub fn pjdfstest(launcher: &Launcher) {
    conform(launcher, &cluster!(meta: 4, mounts: 1));
}

fn conform(launcher: &Launcher, cluster: &TestCluster) {
    let mut suite = launcher.command(tool("pjdfstest"));
    suite.arg("-c").arg(fixture("pjdfstest.toml")).arg("-p").arg(cluster.mount(0));
    let report = run(suite.env("NO_COLOR", "1"));
    // On ext4 it also runs `link_count_max`. Here it cannot: the C library knows that limit only
    // for file systems that it has heard of, and to it all of FUSE is one. The shard's own
    // tests have that case.
    assert!(report.contains("0 failed, 16 skipped, 382 passed"), "{report}");
}

pub fn fsx(launcher: &Launcher) {
    let cluster = cluster!(mounts: 1);
    exercise(launcher, &cluster, 100_000, MEAN_OPERATION_LIMIT);
}

fn exercise(launcher: &Launcher, cluster: &TestCluster, operations: u32, mean_limit: Duration) {
    let mut suite = launcher.command(tool("fsx"));
    let weights = fixture(if can_map_shared() { "fsx.toml" } else { "fsx-unmapped.toml" });
    suite.args(["-N", &operations.to_string(), "-S", "1", "-f"]).arg(weights);
    suite.arg("-P").arg(cluster.scratch("")).arg(cluster.mount(0).join("fsx"));
    // With this, it logs each operation.
    let mut fsx = suite.arg("-vv").stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (deadline, mut log) = (Instant::now() + operations * mean_limit, VecDeque::new());
    cluster.allow(HANG_LIMIT);
    for line in BufReader::new(fsx.stderr.take().unwrap()).lines() {
        cluster.allow(HANG_LIMIT.min(deadline.saturating_duration_since(Instant::now())));
        log.push_back(line.unwrap());
        log.drain(..log.len().saturating_sub(LOG_LINES_SHOWN));
    }
    let output = fsx.wait_with_output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    let is_ok = output.status.success() && report.contains("All operations completed A-OK!");
    assert!(is_ok, "{}\n{report}", Vec::from(log).join("\n"));
}

/// Where `make test` installs it, or else on the path.
fn tool(name: &str) -> PathBuf {
    let installed = Path::new(env!("CARGO_TARGET_TMPDIR")).join("../tools/bin").join(name);
    if installed.exists() { installed } else { name.into() }
}
