//! Other people's test suites.

use shoal_testkit::{cluster, run};

use super::{Launcher, fixture};

#[test]
fn pjdfstest_passes() {
    pjdfstest(&Launcher::default());
}

#[test]
fn fsx_finds_no_wrong_byte_in_100_000_operations() {
    fsx(&Launcher::default());
}

pub fn pjdfstest(launcher: &Launcher) {
    let cluster = cluster!(meta: 4, mounts: 1);
    let mut suite = launcher.command("pjdfstest");
    suite.arg("-c").arg(fixture("pjdfstest.toml")).arg("-p").arg(cluster.mount(0));
    let report = run(suite.env("NO_COLOR", "1"));
    // On ext4 it also runs `link_count_max`. Here it cannot: the C library knows that limit only
    // for file systems that it has heard of, and to it all of FUSE is one. The shard's own
    // tests have that case.
    assert!(report.contains("0 failed, 16 skipped, 382 passed"), "{report}");
}

pub fn fsx(launcher: &Launcher) {
    let cluster = cluster!(mounts: 1);
    let mut suite = launcher.command("fsx");
    suite.args(["-N", "100000", "-S", "1", "-f"]).arg(fixture("fsx.toml"));
    let report = run(suite.arg("-P").arg(cluster.scratch("")).arg(cluster.mount(0).join("fsx")));
    assert!(report.contains("All operations completed A-OK!"), "{report}");
}
