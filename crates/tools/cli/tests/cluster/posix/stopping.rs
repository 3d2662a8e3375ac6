//! A mount that stops first saves all that it has, and so does a `sync`.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use memmap2::MmapMut;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use procfs::process::Process;
use shoal_testkit::{TestCluster, chmod, cluster, eventually, open, run, signal};

use super::mappings::map;
use super::users::as_user;
use super::{Daemon, Launcher, on_both, with_own_descriptors};

const BYTES: usize = 8 << 20;

/// Puts a daemon whose end can be watched in the place of the first mount's.
fn watched_daemon(cluster: &TestCluster, options: &str) -> Child {
    cluster.kill("mount0");
    next_daemon(cluster, options)
}

fn next_daemon(cluster: &TestCluster, options: &str) -> Child {
    run(Command::new("umount").arg("-l").arg(cluster.mount(0)));
    let bare = cluster.mount(0).metadata().unwrap().dev();
    let shoal = cluster.shoal(&format!("mount --log warn,fuser=error -o {options}"));
    // The tests may be run under `nohup`.
    let mut mount = Command::new("env");
    mount.arg("--default-signal=HUP").arg(shoal.get_program()).args(shoal.get_args());
    let daemon = mount.arg(cluster.mount(0)).stderr(Stdio::piped()).spawn().unwrap();
    eventually("it is mounted", Duration::from_secs(60), || {
        cluster.mount(0).metadata().is_ok_and(|it| it.dev() != bare)
    });
    daemon
}

/// Keeps a file open out of the reach of the programs that start `meanwhile`, which would flush it.
pub fn while_open(open: impl FnOnce() -> File + Send, meanwhile: impl FnOnce()) {
    let ((opened, is_open), (done, is_done)) = (mpsc::channel(), mpsc::channel::<()>());
    std::thread::scope(|threads| {
        let hold = move || {
            let _file = open();
            opened.send(()).unwrap();
            let _hung_up = is_done.recv();
        };
        threads.spawn(|| with_own_descriptors(hold));
        let _done = done;
        is_open.recv().unwrap();
        meanwhile();
    });
}

/// Fills a file through a mapping, and closes it.
fn fill(file: File) -> MmapMut {
    file.set_len(BYTES as u64).unwrap();
    let mut mapping = map(&file);
    drop(file);
    mapping.fill(7);
    mapping
}

#[test]
fn what_was_stored_after_the_last_close_outlasts_an_umount() {
    if !super::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let (mut daemon, [here, there]) = (watched_daemon(&cluster, "rw"), on_both(&cluster, "file"));
    // So that the commit is still under way at the umount.
    cluster.names(shoal_testkit::Role::Object).iter().for_each(|it| cluster.pause(it));
    with_own_descriptors(|| drop(fill(open(here))));
    eventually("it is unmounted", Duration::from_secs(60), || {
        Command::new("umount").arg(cluster.mount(0)).status().unwrap().success()
    });
    std::thread::sleep(Duration::from_secs(1));
    cluster.names(shoal_testkit::Role::Object).iter().for_each(|it| cluster.resume(it));
    assert!(daemon.wait().unwrap().success());
    assert!(fs::read(there).unwrap() == vec![7; BYTES]);
}

#[test]
fn a_mount_that_is_told_to_stop_saves_its_open_files_and_their_mappings() {
    if !super::can_map_shared() {
        return;
    }
    for (options, order) in [("rw", Signal::SIGTERM), ("subdir=/", Signal::SIGHUP)] {
        let cluster = cluster!(mounts: 2);
        let mut daemon = watched_daemon(&cluster, options);
        let [written, mapped] = ["written", "mapped"].map(|name| on_both(&cluster, name));
        with_own_descriptors(|| {
            let (mut file, _mapping) = (open(&written[0]), fill(open(&mapped[0])));
            file.write_all(b"unflushed").unwrap();
            signal(&daemon, order);
            assert!(daemon.wait().unwrap().success());
        });
        assert_eq!(fs::read(&written[1]).unwrap(), b"unflushed");
        assert!(fs::read(&mapped[1]).unwrap() == vec![7; BYTES]);
    }
}

#[test]
fn a_mount_that_cannot_save_a_file_as_it_stops_fails_and_names_it() {
    let cluster = cluster!(mounts: 2);
    let (mut daemon, [here, there]) = (watched_daemon(&cluster, "rw"), on_both(&cluster, "file"));
    chmod(&cluster.mount(1), 0o777);
    let mut limit = cluster.tool("setquota -u 1000 -B 1M");
    limit.arg(cluster.mount(1));
    let write = || {
        let mut file = as_user(1000, || open(here));
        file.write_all(&vec![7; BYTES]).and(Ok(file)).unwrap()
    };
    while_open(write, || {
        run(&mut limit);
        signal(&daemon, Signal::SIGTERM);
        assert!(!daemon.wait().unwrap().success());
    });
    let mut said = String::new();
    daemon.stderr.unwrap().read_to_string(&mut said).unwrap();
    assert!(said.contains(&format!("inodes [{}]", there.metadata().unwrap().ino())), "{said}");
}

#[test]
fn a_daemon_that_is_told_to_stop_leaves_the_mount_that_has_taken_its_place() {
    let cluster = cluster!(mounts: 1);
    let (mut old, path) = (watched_daemon(&cluster, "rw"), cluster.mount(0).join("file"));
    while_open(
        || open(&path),
        || {
            let _new = Daemon(next_daemon(&cluster, "rw"));
            signal(&old, Signal::SIGTERM);
            assert!(old.wait().unwrap().success());
            assert!(path.exists());
        },
    );
}

#[test]
fn a_mount_that_is_aborted_under_a_mapping_saves_its_stores() {
    if !super::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let mut daemon = watched_daemon(&cluster, "rw");
    with_own_descriptors(|| {
        let _mapping = fill(open(cluster.mount(0).join("file")));
        let _is_busy = Command::new("umount").arg("-f").arg(cluster.mount(0)).output().unwrap();
        assert!(daemon.wait().unwrap().success());
    });
    assert!(fs::read(cluster.mount(1).join("file")).unwrap() == vec![7; BYTES]);
}

/// What is left of a write to a file that stays open, if its daemon is killed after `sync` has run on its mount.
fn kept_after(sync: impl FnOnce(PathBuf) -> String) -> Vec<u8> {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let write = || {
        let mut file = open(here);
        file.write_all(b"unflushed").and(Ok(file)).unwrap()
    };
    while_open(write, || {
        sync(cluster.mount(0));
        cluster.kill("mount0");
    });
    fs::read(there).unwrap()
}

fn kept_after_syncfs(launcher: Launcher) -> Vec<u8> {
    kept_after(|mount| run(launcher.command("sync").arg("-f").arg(mount)))
}

#[test]
fn syncfs_saves_the_open_files() {
    assert_eq!(kept_after_syncfs(Launcher::default()), b"unflushed");
}

#[test]
#[ignore = "it would save the files of every other test, so `make test-kernel` gives it a machine"]
fn sync_saves_the_open_files() {
    assert_eq!(kept_after(|_| run(&mut Command::new("sync"))), b"unflushed");
}

#[test]
fn syncfs_saves_what_was_stored_into_a_mapping() {
    if !super::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    with_own_descriptors(|| {
        let _mapping = fill(open(here));
        rustix::fs::syncfs(File::open(cluster.mount(0)).unwrap()).unwrap();
        cluster.kill("mount0");
    });
    assert!(fs::read(there).unwrap() == vec![7; BYTES]);
}

/// Tells whether the first mount's loop device, if it has one, has been freed since. The kernel gives
/// a disk a new sequence number then.
fn watch_device(cluster: &TestCluster) -> impl Fn() -> bool + use<> {
    let device = cluster.mount(0).metadata().unwrap().dev();
    let path = format!("/sys/dev/block/{}:{}/diskseq", libc::major(device), libc::minor(device));
    let before = fs::read(&path).ok();
    move || before.is_none() || fs::read(&path).ok() != before
}

#[test]
fn umount_waits_for_no_paused_daemon_and_no_end_of_a_daemon_leaks_its_device() {
    let cluster = cluster!(mounts: 1);
    let patience = Duration::from_secs(60);
    // Without `-c` or `-l`, umount(8) itself first asks the file system.
    for (flag, order) in [("-c", Signal::SIGCONT), ("-l", Signal::SIGCONT), ("-l", Signal::SIGKILL)]
    {
        let mut daemon = watched_daemon(&cluster, "rw");
        let is_freed = watch_device(&cluster);
        eventually("it is unmounted while its daemon is paused", patience, || {
            signal(&daemon, Signal::SIGSTOP);
            let mut umount =
                Command::new("umount").arg(flag).arg(cluster.mount(0)).spawn().unwrap();
            eventually("umount returns", patience, || umount.try_wait().unwrap().is_some());
            // Another program may be looking at every mount, and keep this one busy.
            let is_unmounted = umount.wait().unwrap().success();
            signal(&daemon, if is_unmounted { order } else { Signal::SIGCONT });
            is_unmounted
        });
        assert_eq!(daemon.wait().unwrap().success(), order == Signal::SIGCONT);
        eventually("the device is free", patience, is_freed);
        cluster.restart("mount0");
    }
    let is_freed = watch_device(&cluster);
    cluster.kill("mount0");
    run(Command::new("umount").arg("-l").arg(cluster.mount(0)));
    eventually("a dead mount's device is free", patience, is_freed);
}

#[test]
fn a_preloaded_syncfs_saves_the_open_files() {
    assert_eq!(kept_after_syncfs(crate::preload::preloaded()), b"unflushed");
}

/// Each `syncfs` comes while the daemon may still be saving for another.
#[test]
fn each_of_many_calls_of_syncfs_at_once_saves_what_was_written_before_it() {
    let cluster = cluster!(mounts: 2);
    let paths = ["a", "b", "c", "d"].map(|name| on_both(&cluster, name));
    with_own_descriptors(|| {
        let files = paths.each_ref().map(|[here, _]| open(here));
        let write_and_sync = |mut file: &File| {
            file.write_all(b"x").unwrap();
            rustix::fs::syncfs(file).unwrap();
        };
        std::thread::scope(|threads| {
            for file in &files {
                threads.spawn(|| (0..20).for_each(|_| write_and_sync(file)));
            }
        });
        cluster.kill("mount0");
    });
    assert_eq!(paths.map(|[_, there]| fs::read(there).unwrap().len()), [20; 4]);
}

fn beside_a_file_that_cannot_be_saved(use_mount: impl FnOnce(&Path)) {
    let cluster = cluster!(mounts: 2);
    chmod(&cluster.mount(1), 0o777);
    let write = || {
        let mut file = as_user(1000, || open(cluster.mount(0).join("file")));
        file.write_all(&vec![7; BYTES]).and(Ok(file)).unwrap()
    };
    while_open(write, || {
        run(cluster.tool("setquota -u 1000 -B 1M").arg(cluster.mount(1)));
        use_mount(&cluster.mount(0));
    });
}

#[test]
fn a_sync_fails_if_the_commit_that_it_asks_of_another_node_is_refused() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    chmod(&cluster.mount(0), 0o777);
    let syncer = as_user(1000, || open(&there));
    let write = || {
        let writer = as_user(1000, || open(&here));
        writer.write_all_at(&vec![7; BYTES], 0).and(Ok(writer)).unwrap()
    };
    while_open(write, || {
        run(cluster.tool("setquota -u 1000 -B 1M").arg(cluster.mount(1)));
        assert_eq!(rustix::fs::fsync(&syncer), Err(rustix::io::Errno::IO));
        syncer.write_all_at(b"less", 0).and_then(|()| syncer.sync_all()).unwrap();
    });
}

#[test]
fn syncfs_fails_if_it_cannot_save_a_file() {
    beside_a_file_that_cannot_be_saved(|mount| {
        let synced = rustix::fs::syncfs(File::open(mount).unwrap());
        assert_eq!(synced, Err(rustix::io::Errno::IO));
    });
}

#[test]
fn syncfs_fails_for_writes_that_were_lost_before_it_while_their_file_is_open() {
    beside_a_file_that_cannot_be_saved(|mount| {
        for second in 0..5 {
            let synced = rustix::fs::syncfs(File::open(mount).unwrap());
            assert_eq!(synced, Err(rustix::io::Errno::IO), "after {second} s");
            std::thread::sleep(Duration::from_secs(1));
        }
    });
}

#[test]
fn each_of_many_calls_of_syncfs_at_once_fails_if_a_file_cannot_be_saved() {
    beside_a_file_that_cannot_be_saved(|mount| {
        let succeeds = |_: &u32| rustix::fs::syncfs(File::open(mount).unwrap()).is_ok();
        let successes: usize = std::thread::scope(|threads| {
            let callers = [(); 8].map(|()| threads.spawn(|| (0..25).filter(succeeds).count()));
            callers.into_iter().map(|it| it.join().unwrap()).sum()
        });
        assert_eq!(successes, 0);
    });
}

/// Before Linux 6.18 the daemon remounts to have idle names dropped, and a remount syncs.
#[test]
fn a_daemon_that_is_killed_with_its_watchdogs_in_its_own_sync_can_be_started_again() {
    if super::tells_what_it_holds() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let daemon = cluster.local().pid(cluster.node("mount0")).unwrap();
    let threads = || Process::new(daemon as i32).unwrap().tasks().unwrap().flatten();
    let servers = cluster.names(shoal_testkit::Role::Object);
    servers.iter().for_each(|it| cluster.pause(it));
    let write = || {
        let mut file = open(cluster.mount(0).join("file"));
        file.write_all(&vec![7; 300_000]).and(Ok(file)).unwrap()
    };
    while_open(write, || {
        drop(open(cluster.mount(0).join("idle")));
        eventually("the daemon syncs", Duration::from_secs(120), || {
            let stacks = threads().map(|it| fs::read_to_string(format!("/proc/{}/stack", it.tid)));
            stacks.flatten().any(|it| it.contains("reconfigure") && it.contains("writeback"))
        });
        let watchdogs = Vec::from_iter(threads().flat_map(|it| it.children().unwrap_or_default()));
        for process in watchdogs.into_iter().chain([daemon]) {
            kill(Pid::from_raw(process as i32), Signal::SIGKILL).unwrap();
        }
        servers.iter().for_each(|it| cluster.resume(it));
        cluster.local().start("mount0").unwrap();
    });
}

#[test]
fn a_call_that_comes_as_the_daemon_exits_panics_no_thread() {
    let cluster = cluster!();
    let [dir, library] = ["mount", "linger.so"].map(|name| cluster.scratch(name));
    fs::create_dir(&dir).unwrap();
    run(Command::new("cc")
        .args(["-shared", "-fPIC", "-o"])
        .arg(&library)
        .arg(super::fixture("linger.c")));
    let mut daemon = cluster.shoal("mount --log error");
    daemon.arg(&dir).env("LD_PRELOAD", library);
    let mut daemon =
        daemon.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    eventually("it is mounted", Duration::from_secs(60), || {
        shoal_mounts::mounts().unwrap().iter().any(|it| it.mountpoint == dir)
    });
    let mut job = Command::new("/usr/bin/python3");
    let script =
        "import os; it = open('file', 'w'); print(flush=True); input(); os.fstatvfs(it.fileno())";
    job.args(["-c", script]).current_dir(&dir).stderr(Stdio::null());
    let mut job = job.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    job.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();

    signal(&daemon, Signal::SIGINT);
    daemon.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    // The daemon then no longer answers from its cache.
    std::thread::sleep(Duration::from_secs(6));
    writeln!(job.stdin.as_mut().unwrap()).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    let log = daemon.wait_with_output().unwrap().stderr;
    job.wait().unwrap();
    let log = String::from_utf8_lossy(&log);
    assert!(!log.contains("panicked"), "{log}");
}
