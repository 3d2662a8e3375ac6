//! The calls that Linux has beyond POSIX.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use shoal_fuse::Fsid;
use shoal_testkit::{TestCluster, cluster, eventually, run};

use crate::posix::{fixture, kernel_is_at_least, remount};

/// The index of a loop device that the machine does not have. A device that is added for it is removed with this.
struct UnusedLoop(u16);

impl UnusedLoop {
    /// No cluster draws one of these.
    fn new() -> Self {
        let mut indexes = std::iter::repeat_with(|| fastrand::u16(1024..2048));
        Self(indexes.find(|it| !Self::in_sysfs(*it).exists()).unwrap())
    }

    fn in_sysfs(index: u16) -> PathBuf {
        format!("/sys/block/loop{index}").into()
    }
}

impl Drop for UnusedLoop {
    fn drop(&mut self) {
        shoal_local::remove_loop_device(self.0);
    }
}

#[test]
fn fsid_fixes_a_mounts_device_number_and_no_other_mount_gets_it() {
    let cluster = cluster!(mounts: 1);
    let unused = UnusedLoop::new();
    let fsid = unused.0;
    let _daemon = remount(&cluster, &format!("fsid={fsid}"));
    let device = cluster.mount(0).metadata().unwrap().dev();
    let wanted = std::fs::read_to_string(UnusedLoop::in_sysfs(fsid).join("dev")).unwrap();
    assert_eq!(format!("{}:{}\n", libc::major(device), libc::minor(device)), wanted);

    std::fs::create_dir(cluster.scratch("second")).unwrap();
    for (option, complaint) in [("rw", "is in use"), ("kernel_cache=1", "does not go with")] {
        let mut second = cluster.shoal(&format!("mount -o {option},fsid={fsid}"));
        let output = second.arg(cluster.scratch("second")).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains(complaint), "{output:?}");
    }
}

#[test]
fn unnamed_files_zeroed_ranges_births_the_immutable_flag_and_handles_work_across_mounts() {
    // Earlier kernels do not ask a daemon for birth times.
    if kernel_is_at_least(6, 6) {
        let cluster = cluster!(meta: 4, mounts: 2);
        let mounts = [0, 1].map(|number| cluster.mount(number));
        run(Command::new("python3").arg(fixture("calls/linux.py")).args(mounts));
    }
}

#[test]
fn an_incremental_tar_after_a_remount_dumps_only_what_has_changed() {
    // A copy of the first mount in another test's namespace would keep its device.
    if crate::like_mount::apart::has_run_apart() {
        return;
    }
    // Another test's cluster may have drawn the same device.
    let is_usual = |it: &TestCluster| {
        let id = shoal_config::ClientConfig::load(&it.config()).unwrap().cluster.0;
        let minor = libc::minor(it.mount(0).metadata().unwrap().dev());
        matches!(Fsid::of_cluster(id), Fsid::Usual(index) if minor == u32::from(index))
    };
    let cluster = (0..5).map(|_| cluster!(mounts: 1)).find(is_usual).expect("the usual device");
    let dump = |script: &str| {
        let script =
            format!("{script}; stat -c %d .; stat -fc %i .; tar -g \"$0\" -cvf /dev/null tree");
        let mut shell = Command::new("sh");
        run(shell
            .args(["-ec", &script])
            .arg(cluster.scratch("state"))
            .current_dir(cluster.mount(0)))
    };
    let first = dump("mkdir tree; echo >tree/old; sleep 0.1");
    let daemon = remount(&cluster, "rw");
    assert!(first.contains("tree/old"), "{first}");
    assert_eq!(dump("echo >tree/new"), first.replace("tree/old", "tree/new"));

    drop(daemon);
    let id = shoal_config::ClientConfig::load(&cluster.config()).unwrap().cluster.0;
    let device = UnusedLoop::in_sysfs(shoal_mounts::usual_loop_device(id));
    eventually("a cluster that is down leaves no device", Duration::from_secs(120), || {
        cluster.local().down().unwrap();
        !device.exists()
    });
}
