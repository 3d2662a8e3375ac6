//! Which processes count as the holders of a lost lock.

use std::fs;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use shoal_config::ClientConfig;
use shoal_testkit::{TestCluster, chmod, cluster, eventually, known_bug, run, signal};

use super::{Program, evict, evict_between};
use crate::posix::{Daemon, remount_from_a_container};

fn change(dir: &Path) -> String {
    format!("touch {}/new && echo changed", dir.display())
}

#[test]
fn a_job_that_has_outlived_its_script_is_fenced_though_it_has_opened_the_locked_file_too() {
    let cluster = cluster!(mounts: 2);
    let job = "exec 5<>lock; echo; read go; touch early; exec 3>&-; touch late; ls early late";
    let script = format!("exec 3>lock 4<&0; flock 3; ({job}) <&4 & exit");
    let Program(mut script) = Program::shell(&cluster.mount(0), &script);
    let mut bystander = Program::shell(&cluster.mount(0), "exec 3<lock 4<&3 5<lock");
    let mut input = script.stdin.take().unwrap();
    script.wait().unwrap();
    evict(&cluster, || {});
    bystander.send(&change(&cluster.mount(0)));
    assert_eq!(bystander.finish(), "changed\n");
    writeln!(input).unwrap();
    assert_eq!(Program(script).finish(), "late\n");
}

/// Replaces mount 0, and leaves its daemon running.
fn mount_again(cluster: &TestCluster) -> Daemon {
    let (dir, path) = (cluster.mount(0), &cluster.node("mount0").config);
    // The old daemon still has that port.
    ClientConfig { metrics: None, ..ClientConfig::load(path).unwrap() }.save(path).unwrap();
    run(Command::new("umount").arg("-l").arg(&dir));
    let next = Daemon(cluster.tool("mount --config").arg(path).arg(&dir).spawn().unwrap());
    eventually("it is mounted", Duration::from_secs(60), || dir.join("lock").exists());
    next
}

fn kill_replaced_daemon(cluster: &TestCluster, old: u32) {
    kill(Pid::from_raw(old as i32), Signal::SIGKILL).unwrap();
    let threads = || fs::read_dir(format!("/proc/{old}/task")).map_or(0, Iterator::count);
    let is_dead = || cluster.local().pid(cluster.node("mount0")).is_none() && threads() <= 1;
    eventually("the old daemon is dead", Duration::from_secs(60), is_dead);
}

#[test]
fn a_holder_is_fenced_whose_replaced_daemon_is_evicted_and_not_killed() {
    let cluster = cluster!(mounts: 2);
    let (dir, mut next) = (cluster.mount(0), None);
    let mut holder = Program::shell(&dir, "exec 3>lock; flock 3");
    let old = Pid::from_raw(cluster.local().pid(cluster.node("mount0")).unwrap() as i32);
    let replace = || {
        next = Some(mount_again(&cluster));
        kill(old, Signal::SIGSTOP).unwrap();
    };
    evict_between(&cluster, replace, || kill(old, Signal::SIGCONT).unwrap());
    holder.send(&change(&dir));
    known_bug::always("remount-misses-a-lost-lock", || {
        holder.finish().is_empty().then_some(()).ok_or("it has made a file".into())
    });
}

#[test]
fn a_holder_is_fenced_whose_daemon_dies_only_after_the_next_mount() {
    let cluster = cluster!(mounts: 1);
    let dir = cluster.mount(0);
    let mut holder = Program::shell(&dir, "exec 3>lock; flock 3");
    let old = cluster.local().pid(cluster.node("mount0")).unwrap();
    let _next = mount_again(&cluster);
    holder.send(&format!(
        "mkdir {0}/with-lock && touch {1:?}",
        dir.display(),
        cluster.scratch("ok")
    ));
    eventually("its lock still holds", Duration::from_secs(60), || cluster.scratch("ok").exists());
    kill_replaced_daemon(&cluster, old);

    holder.send(&format!("{0}; echo closing; exec 3>&-; {0}", change(&dir)));
    assert_eq!(holder.finish(), "closing\nchanged\n");
}

#[test]
fn a_holder_cannot_store_into_what_it_had_mapped_on_the_next_mount_when_its_daemon_died() {
    const SCRIPT: &str = "
import errno, fcntl, mmap, os, sys
from concurrent.futures import ThreadPoolExecutor
if input(): fcntl.flock(os.open(sys.argv[1] + '/lock', os.O_CREAT), fcntl.LOCK_EX)
path = input('ready\\n')
def map(name): return mmap.mmap(os.open(path + name, os.O_RDWR), 1)
with ThreadPoolExecutor() as thread: pages = [map('-own'), thread.submit(map, '-ended').result()]
assert [page[0] for page in pages] == [ord('0')] * 2
open(sys.argv[2], 'x').close()
input()
for page in pages:
    try: page[0] += 1; page.flush(); print('stored')
    except OSError as error: print(errno.errorcode[error.errno])";
    if !crate::posix::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let mut programs = [("holder", "lock"), ("bystander", "")].map(|(name, locking)| {
        let mut python = Command::new("python3");
        python.args(["-Ic", SCRIPT]).arg(cluster.mount(0)).arg(cluster.scratch(name));
        (name, Program::start(&mut python, locking))
    });
    let files = ["holder-own", "holder-ended", "bystander-own", "bystander-ended"];
    let files = files.map(|name| cluster.mount(1).join(name));
    files.iter().for_each(|it| fs::write(it, "0").unwrap());
    let old = cluster.local().pid(cluster.node("mount0")).unwrap();
    let _next = mount_again(&cluster);
    for (name, program) in &mut programs {
        program.send(cluster.mount(0).join(&name).to_str().unwrap());
        eventually("it has mapped", Duration::from_secs(60), || cluster.scratch(name).exists());
    }
    kill_replaced_daemon(&cluster, old);

    let outputs = programs.map(|(_, mut program)| {
        program.send("");
        program.finish()
    });
    assert_eq!(outputs, ["EIO\nEIO\n", "stored\nstored\n"]);
    assert_eq!(files.map(|it| fs::read_to_string(it).unwrap()), ["0", "0", "1", "1"]);
}

#[test]
fn a_holder_cannot_store_after_its_daemons_death_into_what_an_ended_thread_has_mapped_and_closed() {
    const SCRIPT: &str = "
import ctypes, fcntl, os, sys, time
from concurrent.futures import ThreadPoolExecutor
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.POINTER(ctypes.c_char)
input()
fcntl.flock(os.open(sys.argv[1] + '/lock', os.O_CREAT), fcntl.LOCK_EX)
path = input('ready\\n')
def map():
    with open(path, 'r+b') as file:
        return libc.mmap(None, ctypes.c_size_t(1), 3, 1, file.fileno(), ctypes.c_long(0))
with ThreadPoolExecutor() as thread: page = thread.submit(map).result()
while len(os.listdir('/proc/self/task')) > 1: time.sleep(0.01)
assert page[0] == b'0'
open(sys.argv[2], 'x').close()
input()
page[0] = b'1'
print('refused' if libc.msync(page, ctypes.c_size_t(1), 4) else 'stored')";
    if !crate::posix::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let (mut python, mapped) = (Command::new("python3"), cluster.scratch("mapped"));
    python.args(["-Ic", SCRIPT]).arg(cluster.mount(0)).arg(&mapped);
    let mut holder = Program::start(&mut python, "");
    fs::write(cluster.mount(1).join("counter"), "0").unwrap();
    let old = cluster.local().pid(cluster.node("mount0")).unwrap();
    let _next = mount_again(&cluster);
    holder.send(cluster.mount(0).join("counter").to_str().unwrap());
    eventually("it has mapped", Duration::from_secs(60), || mapped.exists());
    kill_replaced_daemon(&cluster, old);

    holder.send("");
    let output = holder.finish();
    known_bug::always("replaced-mount-takes-a-holders-stores", || match &*output {
        "refused\n" => Ok(()),
        "stored\n" => Err("its store has landed".into()),
        _ => panic!("{output}"),
    });
}

/// Maps the file of this `name` after `locking` it, and closes it. At the next line it tries a change, and another
/// after the `munmap`.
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
change()
assert libc.munmap(ctypes.c_void_p(pages), 4096) == 0
change()";
    let mut python = Command::new("python3");
    Program::start(python.args(["-Ic", MAPS]).arg(dir).arg(dir.join(name)).uid(uid), locking)
}

#[test]
fn a_holder_is_fenced_whose_mapping_kept_a_flock_that_went_with_its_daemon() {
    if !crate::posix::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let dir = cluster.mount(0);
    fs::write(dir.join("lock"), "0").unwrap();
    [&dir, &dir.join("lock")].into_iter().for_each(|it| chmod(it, 0o777));
    let holders = [(0, ""), (1000, ""), (0, "os.setuid(1001)")].map(|(uid, then)| {
        let name = format!("lock-{uid}{then}");
        fs::copy(dir.join("lock"), dir.join(&name)).unwrap();
        mapper(&dir, uid, &name, &format!("fcntl.flock(lock, fcntl.LOCK_EX); {then}"))
    });
    cluster.kill("mount0");
    cluster.up();
    for mut holder in holders {
        holder.send("");
        assert_eq!(holder.finish(), "EIO\nchanged\n");
    }
}

#[test]
fn a_daemons_restart_fences_no_mapper_who_cannot_have_had_the_lock() {
    if !crate::posix::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let dir = cluster.mount(0);
    let files = "echo >flock; echo >range; chmod 777 . flock range";
    run(Command::new("sh").args(["-c", files]).current_dir(&dir));
    let holder = mapper(&dir, 1000, "flock", "fcntl.flock(lock, fcntl.LOCK_SH)");
    let by_range = "kept = open(sys.argv[1] + '/range'); fcntl.lockf(kept, fcntl.LOCK_SH)";
    let range_holder = mapper(&dir, 0, "flock", by_range);
    let mappers = [(1001, "flock"), (0, "range"), (1000, "flock")];
    let mappers = mappers.map(|(uid, name)| mapper(&dir, uid, name, ""));
    cluster.kill("mount0");
    cluster.up();
    let finish = |mut program: Program| {
        program.send("");
        program.finish()
    };
    let [other_user, beside_range, same_user] = mappers.map(finish);
    assert_eq!([other_user, beside_range], ["changed\nchanged\n"; 2]);
    assert_eq!([holder, range_holder].map(finish), ["EIO\nchanged\n", "EIO\nEIO\n"]);
    known_bug::always("remount-fences-a-mere-mapper", || {
        (same_user == "changed\nchanged\n").then_some(()).ok_or("it is fenced".into())
    });
}

#[test]
fn a_holder_whose_first_thread_has_ended_stays_fenced_after_its_daemons_restart() {
    /// By then the next daemon has looked for the users of its predecessor's locks.
    const SWEPT: Duration = Duration::from_secs(15);
    const SCRIPT: &str = "
import ctypes, errno, fcntl, os, sys, threading
def change():
    try: os.utime(sys.argv[1]); print('changed', flush=True)
    except OSError as error: print(errno.errorcode[error.errno], flush=True)
def work():
    input(); input('ready\\n')
    change(); ctypes.CDLL(None).close(lock); change(); os._exit(0)
lock = os.open(sys.argv[1] + '/lock', os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
threading.Thread(target=work).start()
ctypes.CDLL(None).pthread_exit(0)";
    let cluster = cluster!(mounts: 1);
    let mut python = Command::new("python3");
    let mut holder = Program::start(python.args(["-Ic", SCRIPT]).arg(cluster.mount(0)), "");
    cluster.kill("mount0");
    cluster.up();
    std::thread::sleep(SWEPT);
    holder.send("");
    assert_eq!(holder.finish(), "EIO\nchanged\n");
}

#[test]
fn a_daemons_restart_fences_nobody_who_only_had_a_locked_file_open() {
    let cluster = cluster!(mounts: 1);
    let dir = cluster.mount(0);
    let holder = Program::shell(&dir, "exec 3>lock; flock 3");
    let mut bystander = Program::shell(&dir, "exec 3<lock");
    cluster.kill("mount0");
    cluster.up();
    bystander.send(&change(&dir));
    known_bug::always("bystander-fenced", || {
        (bystander.finish() == "changed\n").then_some(()).ok_or("it is fenced".into())
    });
    holder.finish();
}

#[test]
fn a_holder_outside_the_daemons_container_is_fenced_until_it_lets_go() {
    let cluster = cluster!(mounts: 2);
    let (daemon, dir) = (remount_from_a_container(&cluster), cluster.mount(0));
    let mut holder = Program::shell(&dir, "exec 3>lock; flock 3");
    let send = |it| signal(&daemon.0, it);
    evict_between(&cluster, || send(Signal::SIGSTOP), || send(Signal::SIGCONT));
    holder.send(&change(&dir));
    assert_eq!(holder.finish(), "");
    // No `close` waits for its release, which is all that this daemon sees of it.
    eventually("the fence ends", Duration::from_secs(60), || {
        fs::write(dir.join("new"), "").is_ok()
    });
}

#[test]
fn a_holder_outside_the_next_daemons_container_is_fenced() {
    let cluster = cluster!(mounts: 1);
    let dir = cluster.mount(0);
    let mut holder = Program::shell(&dir, "exec 3>lock; flock 3");
    let _daemon = remount_from_a_container(&cluster);
    holder.send(&change(&dir));
    known_bug::always("contained-daemon-fences-nobody", || {
        holder.finish().is_empty().then_some(()).ok_or("it has made a file".into())
    });
}
