//! A job that has outlived its script stays fenced, wherever the descriptor of its lock is.

use std::fs;
use std::process::Command;

use shoal_testkit::{TestCluster, cluster, run};

use super::{Program, evict};

/// `job` runs in the child, and `changes` waits for a line. Python's own `mmap` would keep a descriptor.
const SCRIPT: &str = "
import ctypes, errno, fcntl, mmap, os, socket, sys, threading
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
def map(file):
    return ctypes.c_void_p(libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, file, ctypes.c_long(0)))
def reopen(): return os.open('lock', os.O_RDONLY)
def poll():
    def loop():
        while True: os.close(reopen())
    for _ in range(4): threading.Thread(target=loop, daemon=True).start()
def change():
    try: os.utime('.'); return 1
    except OSError as error: assert error.errno == errno.EIO; return 0
def changes(count):
    input('ready\\n')
    print(sum(change() for _ in range(count)))
input()
lock = reopen()
fcntl.flock(lock, fcntl.LOCK_EX)
sender, receiver = socket.socketpair()
if not os.fork(): exec(sys.argv[1])";

/// What the job prints after its script has ended, and its mount has been evicted.
fn after_eviction(cluster: &TestCluster, mut script: Program) -> String {
    let input = script.0.stdin.take();
    assert!(script.0.wait().unwrap().success());
    script.0.stdin = input;
    evict(cluster, || {});
    script.send("");
    script.finish()
}

fn output_of(job: &str) -> String {
    let cluster = cluster!(mounts: 2);
    fs::write(cluster.mount(1).join("lock"), "0").unwrap();
    let mut python = Command::new("python3");
    python.args(["-Ic", SCRIPT, job]).current_dir(cluster.mount(0));
    after_eviction(&cluster, Program::start(&mut python, ""))
}

#[test]
fn a_job_is_fenced_whose_lost_lock_is_on_its_own_program() {
    let cluster = cluster!(mounts: 2);
    run(Command::new("cp").arg("/bin/sh").arg(cluster.mount(0).join("job")));
    let job = "echo; read go; touch early; ls early job";
    let script = format!("exec 3<job 4<&0; flock 3; ./job -c '{job}' <&4 & exit");
    assert_eq!(after_eviction(&cluster, Program::shell(&cluster.mount(0), &script)), "job\n");
}

#[test]
fn a_job_is_fenced_that_keeps_opening_and_closing_the_locked_file() {
    assert_eq!(output_of("poll(); changes(300); os.close(lock); print(change())"), "0\n1\n");
}

#[test]
fn a_job_is_fenced_that_has_passed_on_and_closed_a_descriptor_of_its_own() {
    let job = "own = reopen(); socket.send_fds(sender, [b'.'], [own]); os.close(own); changes(1)";
    assert_eq!(output_of(job), "0\n");
}

#[test]
fn a_job_is_fenced_that_has_only_a_mapping_of_the_lost_lock() {
    if !crate::posix::can_map_shared() {
        return;
    }
    let job = "pages = map(lock); os.close(lock)
changes(1); libc.munmap(pages, 4096); print(change())";
    assert_eq!(output_of(job), "0\n1\n");
}

#[test]
fn a_job_is_fenced_while_the_lost_lock_is_on_its_way_through_a_socket() {
    let job = "socket.send_fds(sender, [b'.'], [lock]); os.close(lock); poll(); changes(10)
_, [lock], _, _ = socket.recv_fds(receiver, 1, 1); print(change()); os.close(lock); print(change())";
    assert_eq!(output_of(job), "0\n0\n1\n");
}

#[test]
fn a_job_is_spared_whose_sound_descriptor_has_outlived_its_opener() {
    assert_eq!(output_of("os.close(lock); own = reopen(); os.fork() or changes(1)"), "1\n");
}

#[test]
fn a_job_that_only_maps_the_lost_lock_is_fenced_while_another_has_its_descriptor() {
    if !crate::posix::can_map_shared() {
        return;
    }
    let job = "pages = map(lock); socket.send_fds(sender, [b'.'], [lock]); os.close(lock)
changes(1); own = reopen(); print(change())";
    assert_eq!(output_of(job), "0\n0\n");
}
