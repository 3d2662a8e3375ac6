//! A mount fences the users who had locks on the one before it, for as long as that one is in use.

use std::fs;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rustix::process::{Resource, Rlimit, getrlimit, prlimit};
use shoal_config::ClientConfig;
use shoal_testkit::{Shape, TestCluster, chmod, cluster, eventually, known_bug, run};

use super::{Program, STRANGER, USER, change, evict_between, open_to_all};
use crate::posix::{Daemon, can_map_shared};

/// Leaves the working directory, which would keep the mount.
fn holder(user: u32, dir: &Path) -> Program {
    Program::shell_of(user, dir, "exec 3>lock; flock 3; cd /")
}

fn changes(user: u32, dir: &Path) -> bool {
    !Command::new("sh").args(["-c", &change(dir)]).uid(user).output().unwrap().stdout.is_empty()
}

/// Any namespace of the machine may have a copy of the dead mount, and then a search must end the fence.
fn await_change(user: u32, dir: &Path) {
    eventually("the fence ends", Duration::from_secs(60), || changes(user, dir));
}

fn restart(cluster: &TestCluster) {
    cluster.kill("mount0");
    cluster.up();
}

/// Mounts the config of mount 0 at `dir`, and leaves its first daemon running.
fn mount_at(cluster: &TestCluster, dir: &Path) -> Daemon {
    let path = &cluster.node("mount0").config;
    // The first daemon still has that port.
    ClientConfig { metrics: None, ..ClientConfig::load(path).unwrap() }.save(path).unwrap();
    let daemon = Daemon(cluster.tool("mount --config").arg(path).arg(dir).spawn().unwrap());
    eventually("it is mounted", Duration::from_secs(60), || dir.join("lock").exists());
    daemon
}

/// Replaces mount 0. Returns both daemons.
fn mount_again(cluster: &TestCluster) -> (Pid, Daemon) {
    let old = Pid::from_raw(cluster.local().pid(cluster.node("mount0")).unwrap() as i32);
    run(Command::new("umount").arg("-l").arg(cluster.mount(0)));
    (old, mount_at(cluster, &cluster.mount(0)))
}

fn mount_beside(cluster: &TestCluster) -> (PathBuf, Daemon) {
    let dir = cluster.scratch("beside");
    fs::create_dir(&dir).unwrap();
    (dir.clone(), mount_at(cluster, &dir))
}

fn kill_replaced_daemon(cluster: &TestCluster, old: Pid) {
    kill(old, Signal::SIGKILL).unwrap();
    let threads = || fs::read_dir(format!("/proc/{old}/task")).map_or(0, Iterator::count);
    let is_dead = || cluster.local().pid(cluster.node("mount0")).is_none() && threads() <= 1;
    eventually("the old daemon is dead", Duration::from_secs(60), is_dead);
}

#[test]
fn a_script_whose_flock_went_with_its_daemon_changes_nothing_until_it_lets_go() {
    let cluster = open_to_all(cluster!(mounts: 1));
    let dir = cluster.mount(0);
    let mut holder = holder(USER, &dir);
    let locked_earlier = "exec 3>free 4<lock; flock 3; flock -u 3; cd /";
    let mut bystander = Program::shell_of(STRANGER, &dir, locked_earlier);
    restart(&cluster);
    // A second restart forgets nothing.
    restart(&cluster);

    assert_eq!([holder.ask(&change(&dir)), bystander.ask(&change(&dir))], ["", "changed"]);
    assert_eq!([0, USER].map(|user| changes(user, &dir)), [false; 2]);
    let names_holder =
        |it: &str| it.contains("are fenced") && it.contains(&holder.0.id().to_string());
    eventually("the log names the holder", Duration::from_secs(60), || {
        fs::read_to_string(&cluster.node("mount0").log).unwrap().lines().any(names_holder)
    });
    let after_the_close = holder.ask(&format!("exec 3>&-; {}", change(&dir)));
    known_bug::always("fence-outlasts-its-holder", || {
        (after_the_close == "changed").then_some(()).ok_or("the bystander keeps it up".into())
    });
    bystander.finish();
    await_change(USER, &dir);
    holder.finish();
}

#[test]
fn a_preloaded_program_that_has_closed_its_files_keeps_no_fence_up() {
    const OPENS: &str = "
import os, sys
for _ in range(200): os.close(os.open(sys.argv[1], os.O_RDONLY))
print(flush=True); sys.stdin.read()";
    let cluster = open_to_all(cluster!(mounts: 1));
    let dir = cluster.mount(0);
    let holder = holder(USER, &dir);
    let mut job = crate::preload::preloaded().command("python3");
    job.args(["-Ic", OPENS]).arg(dir.join("lock")).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut job = job.spawn().unwrap();
    job.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    restart(&cluster);
    assert!(!changes(USER, &dir));
    holder.finish();
    await_change(USER, &dir);
    assert!(job.wait().unwrap().success());
}

#[test]
fn a_daemon_that_runs_out_of_descriptors_ends_no_fence_and_grants_no_unrecorded_lock() {
    let cluster = open_to_all(cluster!(mounts: 1));
    let dir = cluster.mount(0);
    let starved = |act: &mut dyn FnMut()| {
        let daemon = cluster.local().pid(cluster.node("mount0")).unwrap();
        let daemon = rustix::process::Pid::from_raw(daemon as i32);
        let none = Rlimit { current: Some(0), ..getrlimit(Resource::Nofile) };
        let before = prlimit(daemon, Resource::Nofile, none).unwrap();
        act();
        prlimit(daemon, Resource::Nofile, before).unwrap();
    };
    let mut holder = holder(USER, &dir);
    restart(&cluster);
    starved(&mut || assert!(fs::create_dir(dir.join("by root")).is_err()));
    assert_eq!(holder.ask(&change(&dir)), "");
    holder.finish();
    await_change(0, &dir);

    let mut latecomer = Program::shell_of(0, &dir, "exec 3<lock");
    starved(&mut || assert_eq!(latecomer.ask("flock 3 && echo locked"), ""));
    assert_eq!(latecomer.ask("flock 3 && echo locked"), "locked");
    latecomer.finish();
}

#[test]
fn a_mount_grants_locks_again_once_another_that_has_covered_it_is_gone() {
    let cluster = cluster!(mounts: 1);
    let (dir, path) = (cluster.mount(0), &cluster.node("mount0").config);
    ClientConfig { metrics: None, ..ClientConfig::load(path).unwrap() }.save(path).unwrap();
    let device = || dir.metadata().unwrap().dev();
    let first = device();
    let second = Daemon(cluster.tool("mount --config").arg(path).arg(&dir).spawn().unwrap());
    eventually("it is mounted", Duration::from_secs(60), || device() != first);
    drop(second);
    assert_eq!(device(), first);
    run(Command::new("flock").arg(dir.join("lock")).arg("true"));
}

#[test]
fn a_holder_is_fenced_whose_flock_went_with_a_daemon_of_the_previous_release() {
    let shape = Shape { mounts: 1, ..Shape::SMALLEST };
    let cluster = open_to_all(TestCluster::start(&crate::previous_release(), shape));
    let (dir, config) = (cluster.mount(0), &cluster.node("mount0").config);
    let mut holder = holder(USER, &dir);
    cluster.kill("mount0");
    run(Command::new("umount").arg("-l").arg(&dir));
    let mut mount = Command::new(env!("CARGO_BIN_EXE_shoal"));
    let _next = Daemon(mount.args(["mount", "--config"]).arg(config).arg(&dir).spawn().unwrap());
    eventually("it is mounted", Duration::from_secs(60), || dir.join("lock").exists());
    assert_eq!(holder.ask(&change(&dir)), "");
    assert!(changes(STRANGER, &dir));
    holder.ask("exec 3>&-");
    await_change(USER, &dir);
    holder.finish();
}

#[test]
fn a_containers_copy_of_a_dead_mount_keeps_no_fence_up() {
    let cluster = open_to_all(cluster!(mounts: 1));
    let dir = cluster.mount(0);
    fs::write(dir.join("mapped"), "0").unwrap();
    let mut holder = holder(USER, &dir);
    let mut mapper = can_map_shared().then(|| mapper(&dir, 0, "mapped", ""));
    let container = Program::start(Command::new("unshare").args(["--mount", "sh"]), "echo");
    restart(&cluster);
    assert_eq!(holder.ask(&change(&dir)), "");
    holder.finish();
    if let Some(mapper) = &mut mapper {
        // Each refusal takes as long as the pause between two searches.
        assert_eq!([(); 4].map(|()| changes(USER, &dir)), [false; 4]);
        mapper.0.kill().and_then(|()| mapper.0.wait()).unwrap();
    }
    await_change(USER, &dir);
    container.finish();
}

#[test]
fn a_daemons_restart_fences_nobody_whose_locks_had_ended() {
    const SCRIPT: &str = "
import fcntl, os
first, second, third = (os.open('lock', os.O_CREAT | os.O_RDWR) for _ in range(3))
fcntl.flock(first, fcntl.LOCK_EX); fcntl.flock(first, fcntl.LOCK_UN)
fcntl.lockf(second, fcntl.LOCK_EX); os.close(third)
input(); input('ready\\n')";
    let cluster = cluster!(mounts: 1);
    let dir = cluster.mount(0);
    let mut former =
        Program::start(Command::new("python3").args(["-Ic", SCRIPT]).current_dir(&dir), "");
    restart(&cluster);
    assert!(changes(0, &dir));
    former.send("");
    former.finish();
}

#[test]
fn a_holder_is_fenced_whose_replaced_daemon_is_evicted_and_not_killed() {
    let cluster = open_to_all(cluster!(mounts: 2));
    let (dir, mut daemons) = (cluster.mount(0), None);
    let mut holder = holder(USER, &dir);
    let old = Pid::from_raw(cluster.local().pid(cluster.node("mount0")).unwrap() as i32);
    let replace = || {
        daemons = Some(mount_again(&cluster));
        kill(old, Signal::SIGSTOP).unwrap();
    };
    evict_between(&cluster, replace, || kill(old, Signal::SIGCONT).unwrap());
    assert_eq!(holder.ask(&change(&dir)), "");
    assert!(changes(STRANGER, &dir));
    assert_eq!(holder.ask(&format!("exec 3>&-; {}", change(&dir))), "changed");
    holder.finish();
}

#[test]
fn a_replaced_daemon_grants_no_lock_and_its_holders_are_fenced_before_and_after_its_death() {
    let cluster = open_to_all(cluster!(mounts: 2));
    let dir = cluster.mount(0);
    let mut holder = holder(USER, &dir);
    let mut latecomer = Program::shell_of(STRANGER, &dir, "exec 3>free");
    let (old, _next) = mount_again(&cluster);
    assert_eq!(latecomer.ask("flock 3 && echo locked; echo >&3 && echo wrote"), "wrote");
    run(Command::new("flock").arg("-n").arg(cluster.mount(1).join("free")).arg("true"));
    assert_eq!([holder.ask(&change(&dir)), latecomer.ask(&change(&dir))], ["", "changed"]);
    latecomer.finish();
    kill_replaced_daemon(&cluster, old);

    assert_eq!(holder.ask(&format!("{}; exec 3>&-", change(&dir))), "");
    await_change(USER, &dir);
    holder.finish();
}

#[test]
fn a_second_mount_beside_the_first_fences_its_holders_only_once_it_is_dead() {
    let cluster = cluster!(mounts: 1);
    let dir = cluster.mount(0);
    let mut holder = holder(0, &dir);
    let (beside, _second) = mount_beside(&cluster);
    assert_eq!(holder.ask(&format!("flock {}/more {}", dir.display(), change(&beside))), "changed");
    let first = cluster.local().pid(cluster.node("mount0")).unwrap();
    kill_replaced_daemon(&cluster, Pid::from_raw(first as i32));
    assert_eq!(holder.ask(&change(&beside)), "");
    holder.finish();
    run(Command::new("umount").arg(&beside));
}

#[test]
fn a_holder_on_a_replaced_mount_cannot_open_a_file_for_mapping_on_the_next() {
    const SCRIPT: &str = "
import errno, fcntl, mmap, os, sys
if input(): fcntl.flock(os.open(sys.argv[1] + '/lock', os.O_CREAT), fcntl.LOCK_EX)
path = input('ready\\n')
try: page = mmap.mmap(os.open(path, os.O_RDWR), 1); page[0] += 1; page.flush(); print('stored')
except OSError as error: print(errno.errorcode[error.errno])";
    if !can_map_shared() {
        return;
    }
    let cluster = open_to_all(cluster!(mounts: 2));
    let programs = [(USER, "lock"), (STRANGER, "")].map(|(user, locking)| {
        let mut python = Command::new("python3");
        Program::start(python.args(["-Ic", SCRIPT]).arg(cluster.mount(0)).uid(user), locking)
    });
    let counter = cluster.mount(1).join("counter");
    fs::write(&counter, "0").unwrap();
    chmod(&counter, 0o666);
    let _daemons = mount_again(&cluster);
    let [holder, bystander] = programs;
    let outputs = [bystander, holder].map(|mut program| {
        program.send(cluster.mount(0).join("counter").to_str().unwrap());
        program.finish()
    });
    assert_eq!(outputs, ["stored\n", "EIO\n"]);
    assert_eq!(fs::read_to_string(counter).unwrap(), "1");
}

/// The second mount has no reason yet to refuse these opens.
#[test]
fn a_holder_cannot_store_into_what_it_had_mapped_on_a_second_mount_once_its_locks_daemon_is_dead() {
    const SCRIPT: &str = "
import ctypes, errno, fcntl, mmap, os, sys
from concurrent.futures import ThreadPoolExecutor
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.POINTER(ctypes.c_char)
if input(): fcntl.flock(os.open(sys.argv[1] + '/lock', os.O_CREAT), fcntl.LOCK_EX)
def map(name):
    file = os.open(sys.argv[2] + name, os.O_RDWR)
    page = libc.mmap(None, ctypes.c_size_t(1), 3, 1, file, ctypes.c_long(0))
    if name == '-closed': os.close(file)
    return page
with ThreadPoolExecutor() as thread: pages = [map('-own'), *thread.map(map, ['-ended', '-closed'])]
assert [page[0] for page in pages] == [b'0'] * 3
input('ready\\n')
for page in pages:
    page[0] = b'1'
    print(errno.errorcode[ctypes.get_errno()] if libc.msync(page, ctypes.c_size_t(1), 4) else 'stored')";
    if !can_map_shared() {
        return;
    }
    let cluster = open_to_all(cluster!(mounts: 2));
    fs::write(cluster.mount(1).join("lock"), "").unwrap();
    let (beside, _second) = mount_beside(&cluster);
    let programs = [(USER, "lock"), (STRANGER, "")].map(|(user, locking)| {
        let files =
            ["own", "ended", "closed"].map(|it| cluster.mount(1).join(format!("{user}-{it}")));
        for file in &files {
            fs::write(file, "0").unwrap();
            chmod(file, 0o666);
        }
        let mut python = Command::new("python3");
        python.args(["-Ic", SCRIPT]).arg(cluster.mount(0)).arg(beside.join(user.to_string()));
        (Program::start(python.uid(user), locking), files)
    });
    let first = cluster.local().pid(cluster.node("mount0")).unwrap();
    kill_replaced_daemon(&cluster, Pid::from_raw(first as i32));

    let outcomes = programs.map(|(mut program, files)| {
        program.send("");
        [program.finish(), files.map(|it| fs::read_to_string(it).unwrap()).concat()]
    });
    assert_eq!(outcomes, [["EIO\nEIO\nEIO\n", "000"], ["stored\nstored\nstored\n", "111"]]);
    run(Command::new("umount").arg(&beside));
}

/// Maps the file of this `name` after `locking` it, and closes it. At the next line it tries a change.
fn mapper(dir: &Path, uid: u32, name: &str, locking: &str) -> Program {
    const MAPS: &str = "
import ctypes, errno, fcntl, mmap, os, sys
def change():
    try: os.mkdir(sys.argv[1] + '/' + os.urandom(8).hex()); print('changed')
    except OSError as error: print(errno.errorcode[error.errno])
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
lock = os.open(sys.argv[2], os.O_RDWR)
exec(input())
pages = libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, lock, ctypes.c_long(0))
os.close(lock)
input('locked\\n')
change()";
    let mut python = Command::new("python3");
    Program::start(python.args(["-Ic", MAPS]).arg(dir).arg(dir.join(name)).uid(uid), locking)
}

#[test]
fn a_holder_is_fenced_whose_mapping_kept_a_flock_that_went_with_its_daemon() {
    if !can_map_shared() {
        return;
    }
    let cluster = open_to_all(cluster!(mounts: 1));
    let dir = cluster.mount(0);
    for (uid, then) in [(0, ""), (USER, ""), (0, "os.setuid(1001)")] {
        let name = format!("lock-{uid}{then}");
        fs::write(dir.join(&name), "0").unwrap();
        chmod(&dir.join(&name), 0o777);
        let holder = mapper(&dir, uid, &name, &format!("fcntl.flock(lock, fcntl.LOCK_EX); {then}"));
        let other_user = (uid == USER).then(|| mapper(&dir, STRANGER, &name, ""));
        restart(&cluster);
        let finish = |mut program: Program| {
            program.send("");
            program.finish()
        };
        other_user.map(finish).inspect(|it| assert_eq!(it, "changed\n"));
        assert_eq!(finish(holder), "EIO\n");
        await_change(uid, &dir);
    }
}

#[test]
fn a_holder_is_fenced_whose_range_lock_went_with_its_daemon() {
    if !can_map_shared() {
        return;
    }
    let cluster = open_to_all(cluster!(mounts: 1));
    let dir = cluster.mount(0);
    run(Command::new("sh").args(["-c", "echo >free; echo >range; chmod 666 *"]).current_dir(&dir));
    let by_range = "kept = open(sys.argv[1] + '/range'); fcntl.lockf(kept, fcntl.LOCK_SH)";
    let programs = [mapper(&dir, STRANGER, "range", ""), mapper(&dir, USER, "free", by_range)];
    restart(&cluster);
    let outputs = programs.map(|mut program| {
        program.send("");
        program.finish()
    });
    assert_eq!(outputs, ["changed\n", "EIO\n"]);
    await_change(USER, &dir);
}

#[test]
fn a_holder_whose_first_thread_has_ended_stays_fenced_after_its_daemons_restart() {
    const SCRIPT: &str = "
import ctypes, errno, fcntl, os, sys, threading
def change():
    try: os.utime(sys.argv[1]); print('changed', flush=True)
    except OSError as error: print(errno.errorcode[error.errno], flush=True)
def work():
    input(); input('ready\\n')
    for _ in range(20): change()
    os._exit(0)
lock = os.open(sys.argv[1] + '/lock', os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
threading.Thread(target=work).start()
ctypes.CDLL(None).pthread_exit(0)";
    let cluster = cluster!(mounts: 1);
    let mut python = Command::new("python3");
    let mut holder = Program::start(python.args(["-Ic", SCRIPT]).arg(cluster.mount(0)), "");
    // Its copy of the mount leaves it to a search to find the holder.
    let container = Program::start(Command::new("unshare").args(["--mount", "sh"]), "echo");
    restart(&cluster);
    holder.send("");
    // Each refusal takes as long as the pause between two searches, and two must miss the holder.
    assert_eq!(holder.finish(), "EIO\n".repeat(20));
    await_change(0, &cluster.mount(0));
    container.finish();
}
