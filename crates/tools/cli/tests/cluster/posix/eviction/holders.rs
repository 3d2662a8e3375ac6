//! Which processes count as the holders of a lost lock.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use shoal_config::ClientConfig;
use shoal_testkit::{cluster, eventually, known_bug, run};

use super::{Program, evict};
use crate::posix::Daemon;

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

#[test]
fn a_holder_is_fenced_whose_daemon_dies_only_after_the_next_mount() {
    let cluster = cluster!(mounts: 1);
    let (dir, path) = (cluster.mount(0), &cluster.node("mount0").config);
    let mut holder = Program::shell(&dir, "exec 3>lock; flock 3");
    let old = cluster.local().pid(cluster.node("mount0")).unwrap();
    // The old daemon still has that port.
    ClientConfig { metrics: None, ..ClientConfig::load(path).unwrap() }.save(path).unwrap();
    run(Command::new("umount").arg("-l").arg(&dir));
    let _next = Daemon(cluster.tool("mount --config").arg(path).arg(&dir).spawn().unwrap());
    eventually("it is mounted", Duration::from_secs(60), || dir.join("lock").exists());
    holder.send(&format!(
        "mkdir {0}/with-lock && touch {1:?}",
        dir.display(),
        cluster.scratch("ok")
    ));
    eventually("its lock still holds", Duration::from_secs(60), || cluster.scratch("ok").exists());
    kill(Pid::from_raw(old as i32), Signal::SIGKILL).unwrap();
    let threads = || fs::read_dir(format!("/proc/{old}/task")).map_or(0, Iterator::count);
    let is_dead = || cluster.local().pid(cluster.node("mount0")).is_none() && threads() <= 1;
    eventually("the old daemon is dead", Duration::from_secs(60), is_dead);

    holder.send(&format!("{0}; echo closing; exec 3>&-; {0}", change(&dir)));
    assert_eq!(holder.finish(), "closing\nchanged\n");
}

#[test]
fn a_holder_is_fenced_whose_mapping_kept_a_flock_that_went_with_its_daemon() {
    const HOLDS: &str = "
import ctypes, errno, fcntl, mmap, os, sys
def change():
    try: os.mkdir(sys.argv[1] + '/new'); print('changed')
    except OSError as error: print(errno.errorcode[error.errno])
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
input()
lock = os.open(sys.argv[1] + '/lock', os.O_RDWR)
fcntl.flock(lock, fcntl.LOCK_EX)
pages = libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, lock, ctypes.c_long(0))
os.close(lock)
input('locked\\n')
change()
assert libc.munmap(ctypes.c_void_p(pages), 4096) == 0
change()";
    if !crate::posix::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    fs::write(cluster.mount(0).join("lock"), "0").unwrap();
    let mut holder =
        Program::start(Command::new("python3").args(["-Ic", HOLDS]).arg(cluster.mount(0)), "");
    cluster.kill("mount0");
    cluster.up();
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
