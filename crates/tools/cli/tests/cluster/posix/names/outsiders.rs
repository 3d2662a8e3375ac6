//! A daemon in a container refuses the programs outside, whose threads it cannot look at, and serves all others.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, chown, fchown, symlink};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use nix::sched::{CloneFlags, setns};
use rustix::fs::{FallocateFlags, FlockOperation, XattrFlags, fallocate, fcntl_lock, setxattr};
use rustix::mount::{UnmountFlags, mount_bind, unmount};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use shoal_testkit::{TestCluster, cluster, run};

use crate::posix::whole_writes::Ring;
use crate::posix::{Daemon, errno, fixture, remount_from_a_container};

/// Starts a shell in the daemon's container. `$0` is the mount.
fn start_inside(cluster: &TestCluster, daemon: &Daemon, script: &str) -> Child {
    let start = || {
        let container = File::open(format!("/proc/{}/ns/pid", daemon.0.id())).unwrap();
        setns(container, CloneFlags::CLONE_NEWPID).unwrap();
        let mut shell = Command::new("bash");
        shell.args(["-ec", script]).arg(cluster.mount(0));
        shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
    };
    std::thread::scope(|threads| threads.spawn(start).join().unwrap())
}

fn run_inside(cluster: &TestCluster, daemon: &Daemon, script: &str) -> String {
    let ended = start_inside(cluster, daemon, script).wait_with_output().unwrap();
    assert!(ended.status.success(), "{script}");
    String::from_utf8(ended.stdout).unwrap()
}

#[track_caller]
fn assert_refused<const N: usize>(calls: [io::Result<()>; N]) {
    assert_eq!(calls.map(|it| it.err()?.raw_os_error()), [Some(libc::EACCES); N]);
}

#[test]
fn each_call_by_path_from_outside_the_daemons_container_is_refused_and_the_log_says_what_to_do() {
    let cluster = cluster!(mounts: 2);
    let (_daemon, top) = (remount_from_a_container(&cluster), cluster.mount(0));
    let (file, new, there) = (top.join("file"), top.join("new"), cluster.mount(1));
    fs::write(there.join("file"), "saved").unwrap();
    assert_refused([
        file.metadata().map(drop),
        fs::read(&file).map(drop),
        fs::write(&file, ""),
        fs::write(&new, ""),
        fs::read_dir(&top).map(drop),
        fs::create_dir(&new),
        symlink("file", &new),
        fs::rename(&file, &new),
        fs::remove_file(&file),
        fs::set_permissions(&top, PermissionsExt::from_mode(0o700)),
        chown(&top, None, None),
        setxattr(&top, "user.a", b"b", XattrFlags::empty()).map_err(Into::into),
    ]);
    assert_eq!(fs::read_dir(&there).unwrap().count(), 1);
    assert_eq!(fs::read_to_string(there.join("file")).unwrap(), "saved");
    let log = cluster.local().log_tail(cluster.node("mount0"), 1000);
    assert_eq!(log.matches("--pid=host").count(), 1, "{log}");
}

#[test]
fn a_descriptor_that_is_passed_outside_the_daemons_container_can_only_be_synced_and_closed() {
    let cluster = cluster!(mounts: 2);
    let daemon = remount_from_a_container(&cluster);
    let script = r#"exec 3<> "$0/file" 4< "$0"; printf saved >&3; echo; cat"#;
    let mut opener = start_inside(&cluster, &daemon, script);
    BufReader::new(opener.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    let process = pidfd_open(Pid::from_child(&opener), PidfdFlags::empty()).unwrap();
    let [file, dir] =
        [3, 4].map(|it| File::from(pidfd_getfd(&process, it, PidfdGetfdFlags::empty()).unwrap()));
    // Or after a failure the daemon would wait for ever for its container to empty.
    assert!(opener.wait().unwrap().success());
    let mut room = [std::mem::MaybeUninit::uninit(); 1024];
    assert_refused([
        file.read_exact_at(&mut [0], 0),
        file.write_all_at(b"x", 0),
        file.set_len(0),
        file.metadata().map(drop),
        file.lock(),
        fcntl_lock(&file, FlockOperation::LockExclusive).map_err(Into::into),
        fchown(&file, None, None),
        fallocate(&file, FallocateFlags::empty(), 0, 9).map_err(Into::into),
        rustix::fs::RawDir::new(&dir, &mut room).next().unwrap().map(drop).map_err(Into::into),
    ]);
    if let Some(ring) = Ring::new() {
        assert_eq!(ring.write(libc::RWF_APPEND, &file, b"x", 0), -libc::EACCES);
    }
    file.sync_all().unwrap();
    nix::unistd::close(file).unwrap();
    assert_eq!(fs::read_to_string(cluster.mount(1).join("file")).unwrap(), "saved");
}

#[test]
fn a_program_outside_the_daemons_container_can_stat_bind_and_unmount_the_root() {
    let cluster = cluster!(mounts: 1);
    let (daemon, place) = (remount_from_a_container(&cluster), cluster.scratch("place"));
    fs::create_dir(&place).and_then(|()| Ok(mount_bind(cluster.mount(0), &place)?)).unwrap();
    assert_eq!(place.metadata().unwrap().ino(), 1);
    assert!(rustix::fs::statvfs(&place).unwrap().f_blocks > 0);
    assert_eq!(errno(place.join("file").metadata()), libc::EACCES);
    run_inside(&cluster, &daemon, &format!("echo text > {}/file", place.display()));
    unmount(&place, UnmountFlags::empty()).unwrap();
    assert_eq!(run_inside(&cluster, &daemon, r#"cat "$0/file""#), "text\n");
}

/// A worker of io_uring's is in its program's container. The kernel's thread that syncs for `io_submit` is in none.
#[test]
fn programs_in_the_daemons_container_and_in_one_below_it_work_and_so_do_their_workers() {
    let cluster = cluster!(mounts: 2);
    let (daemon, program) = (remount_from_a_container(&cluster), cluster.scratch("unseen_write"));
    run(Command::new("cc").arg(fixture("unseen_write.c")).arg("-o").arg(&program));
    for (name, container) in [("own", ""), ("below", "unshare --pid --fork")] {
        let script = format!(
            r#"{container} bash -ec 'mkdir "$0"; cd "$0"; flock lock printf aa > file; ls
            for way in worker batch-sync; do {} $way 1<> file || [ $? = 255 ]; done' "$0/{name}""#,
            program.display()
        );
        assert_eq!(run_inside(&cluster, &daemon, &script), "file\nlock\n");
        let written = fs::read_to_string(cluster.mount(1).join(name).join("file")).unwrap();
        assert_eq!(written, if Ring::new().is_some() { "ba" } else { "aa" });
    }
}

/// Writes ones over `$0/image` through a loop device, and compares what that then reads.
const THROUGH_A_LOOP_DEVICE: &str = r#"device=$(losetup --find --show "$0/image")
    trap 'losetup --detach $device' EXIT
    ones() { head -c 4M /dev/zero | tr '\0' '\1'; }
    ones | dd of=$device bs=4M iflag=fullblock oflag=direct conv=fsync status=none &&
        dd if=$device bs=4M iflag=direct status=none | cmp - <(ones) && echo done || true"#;

fn has_only(path: &Path, byte: u8) -> bool {
    fs::read(path).unwrap() == vec![byte; 4 << 20]
}

#[test]
fn a_loop_devices_kernel_thread_is_served_unless_it_is_outside_the_daemons_container() {
    let cluster = cluster!(mounts: 2);
    let image = cluster.mount(1).join("image");
    fs::write(&image, vec![0; 4 << 20]).unwrap();
    let daemon = remount_from_a_container(&cluster);
    assert_eq!(run_inside(&cluster, &daemon, THROUGH_A_LOOP_DEVICE), "");
    assert!(has_only(&image, 0));
    let said = run(Command::new("bash").args(["-ec", THROUGH_A_LOOP_DEVICE]).arg(cluster.mount(1)));
    assert!(said == "done\n" && has_only(&image, 1));
}

#[test]
fn a_loop_device_is_written_at_the_former_end_of_a_file_that_another_mount_has_grown() {
    const GROWS: &str = r#"truncate -s 4M "$0/image"; device=$(losetup --find --show "$0/image")
    trap 'losetup --detach $device' EXIT
    truncate -s 8M "$1/image"; test -s "$0/image"; losetup --set-capacity $device
    printf new | dd of=$device bs=4k seek=1k conv=sync,fsync status=none"#;
    let cluster = cluster!(mounts: 2);
    run(Command::new("bash").args(["-ec", GROWS]).args([0, 1].map(|it| cluster.mount(it))));
    assert_eq!(&fs::read(cluster.mount(1).join("image")).unwrap()[4 << 20..][..3], b"new");
}
