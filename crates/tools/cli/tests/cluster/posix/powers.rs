//! A daemon that could give wrong answers for lack of root's powers makes no writable mount.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::time::Duration;

use shoal_testkit::{TestCluster, cluster, eventually, run};

use super::{Daemon, errno};

/// Runs `shoal mount` under the command `confinement`.
fn mount_under(cluster: &TestCluster, confinement: &[&str], options: &str) -> Command {
    let (shoal, place) = (cluster.shoal(&format!("mount -o {options}")), cluster.scratch("place"));
    fs::create_dir_all(&place).unwrap();
    let mut mount = Command::new("timeout");
    mount.arg("60").args(confinement).arg(shoal.get_program()).args(shoal.get_args()).arg(place);
    mount
}

#[track_caller]
fn assert_refusal(cluster: &TestCluster, confinement: &[&str], words: &str) {
    let ended = mount_under(cluster, confinement, "rw").output().unwrap();
    let said = String::from_utf8_lossy(&ended.stderr);
    assert!(ended.status.code() == Some(1) && said.contains(words), "{confinement:?}: {said}");
}

#[test]
fn a_daemon_that_lacks_a_capability_refuses_a_writable_mount_and_names_it() {
    let cluster = cluster!();
    for name in ["SYS_ADMIN", "SYS_PTRACE", "DAC_READ_SEARCH", "DAC_OVERRIDE", "MKNOD"] {
        let without = format!("--bounding-set=-{}", name.to_lowercase());
        let words = format!("lacks CAP_{name}.");
        assert_refusal(&cluster, &["setpriv", "--inh-caps=-all", &without], &words);
    }
}

#[test]
fn a_daemon_whose_proc_shows_other_threads_under_its_callers_ids_refuses_a_writable_mount() {
    let confinement = ["unshare", "--pid", "--kill-child=TERM"];
    assert_refusal(&cluster!(), &confinement, "namespace of process ids");
}

#[test]
fn a_daemon_that_is_root_only_in_a_user_namespace_refuses_a_writable_mount() {
    assert_refusal(&cluster!(), &["unshare", "--map-root-user"], "cannot read kernel stacks");
}

/// Only the daemon's own table of mounts has the lower setting.
#[test]
fn a_kernel_that_grants_no_request_of_a_whole_mib_gets_no_writable_mount() {
    let script = "mount -t tmpfs settings /proc/sys/fs; mkdir /proc/sys/fs/fuse
        echo 15 > /proc/sys/fs/fuse/max_pages_limit; exec \"$0\" \"$@\"";
    let words = "15 pages, which would tear long writes; set `sysctl fs.fuse.max_pages_limit=";
    assert_refusal(&cluster!(), &["unshare", "--mount", "sh", "-ec", script], words);
}

#[test]
fn a_daemon_that_lacks_a_capability_still_makes_a_read_only_mount() {
    let (cluster, patience) = (cluster!(mounts: 1), Duration::from_secs(60));
    let confinement = ["setpriv", "--inh-caps=-all", "--bounding-set=-sys_ptrace,-dac_read_search"];
    let _daemon = Daemon(mount_under(&cluster, &confinement, "ro").spawn().unwrap());
    let place = cluster.scratch("place");
    eventually("it is mounted", patience, || place.metadata().is_ok_and(|it| it.ino() == 1));
    for text in ["first", "other", "the third"] {
        fs::write(cluster.mount(0).join("file"), text).unwrap();
        let is_seen = || fs::read_to_string(place.join("file")).is_ok_and(|it| it == text);
        eventually("the change is seen", patience, is_seen);
    }
    assert_eq!(errno(fs::write(place.join("file"), "")), libc::EROFS);
}

/// Runs `script` in a mount namespace of its own. There `use_a_mount` mounts, writes and unmounts.
fn run_apart(script: &str) {
    let functions = r#"use_a_mount() {
        "$0" mount --config "$CONFIG" place &
        until mountpoint -q place; do kill -0 $!; sleep 0.1; done
        echo text >place/file; kill $!; wait $!
    }"#;
    let cluster = cluster!();
    let place = cluster.scratch("place");
    fs::create_dir(&place).unwrap();
    let mut shell = Command::new("unshare");
    shell.args(["--mount", "bash", "-ec", &format!("{functions}\n{script}")]);
    shell.arg(cluster.local().program()).env("CONFIG", cluster.local().client_config());
    run(shell.current_dir(place.parent().unwrap()));
}

/// The self-test looks at a shell, which is in no system call while it waits for a page of its code.
#[test]
fn a_daemon_passes_its_self_test_though_programs_must_be_read_from_the_disk() {
    run_apart(
        "dd if=/bin/sh of=sh bs=4k conv=fsync; chmod 755 sh; mount --bind sh /bin/sh
        for _ in 1 2 3 4 5 6; do
            dd if=sh of=/dev/null iflag=nocache bs=4k skip=4 count=20; use_a_mount
        done",
    );
}

#[test]
fn a_daemon_mounts_though_dev_has_no_nodes_for_loop_devices() {
    run_apart(
        "mount -t tmpfs dev /dev; mknod /dev/null c 1 3; mknod /dev/fuse c 10 229; use_a_mount",
    );
}
