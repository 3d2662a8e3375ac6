//! Tells whether the machine can be blamed for a trial that had to fit into a lease.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use crate::TestCluster;

/// Far less than a lease.
const NEGLIGIBLE: Duration = Duration::from_millis(100);

/// Watches for how long the threads of a cluster's nodes, and the caller, wait for a CPU.
pub struct Starvation(Vec<(PathBuf, Option<Duration>)>);

impl Starvation {
    pub fn watch(cluster: &TestCluster) -> Self {
        let pids = cluster.local().nodes().iter().filter_map(|node| cluster.local().pid(node));
        let threads = pids.flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task")).unwrap());
        let threads = threads.map(|thread| thread.unwrap().path());
        let threads = threads.chain([fs::canonicalize("/proc/thread-self").unwrap()]);
        Self(threads.map(|thread| (thread.clone(), waited(thread))).collect())
    }

    /// Panics unless they have waited. Only then may the failed trial be repeated.
    #[track_caller]
    pub fn must_explain(self, failure: &str) {
        let since = |(thread, before): (_, Option<_>)| waited(thread)?.checked_sub(before?);
        let waits = Vec::from_iter(self.0.into_iter().filter_map(since));
        let sum: Duration = waits.iter().sum();
        // A kernel may keep no such account.
        assert!(
            sum.is_zero() || sum > NEGLIGIBLE,
            "{failure}, with only {sum:?} of waits for a CPU"
        );
    }
}

fn waited(thread: PathBuf) -> Option<Duration> {
    let account = fs::read_to_string(thread.join("schedstat")).ok()?;
    account.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}
