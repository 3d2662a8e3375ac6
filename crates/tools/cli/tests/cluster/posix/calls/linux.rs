//! The calls that Linux has beyond POSIX.

use std::process::Command;

use shoal_testkit::{cluster, run};

use crate::posix::{fixture, kernel_is_at_least};

#[test]
fn unnamed_files_zeroed_ranges_births_the_immutable_flag_and_handles_work_across_mounts() {
    // Earlier kernels do not ask a daemon for birth times.
    if kernel_is_at_least(6, 6) {
        let cluster = cluster!(meta: 4, mounts: 2);
        let mounts = [0, 1].map(|number| cluster.mount(number));
        run(Command::new("python3").arg(fixture("calls/linux.py")).args(mounts));
    }
}
