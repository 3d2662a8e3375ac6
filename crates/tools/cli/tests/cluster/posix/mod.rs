//! What unmodified programs see on a mount.

mod acls;
mod ahead;
mod calls;
mod coherence;
mod containers;
mod crossings;
mod crowds;
mod evicted_mappers;
mod eviction;
mod holes;
mod killed;
mod lock_ends;
mod locks;
mod long_reads;
mod mappings;
pub mod names;
mod open_bugs;
pub mod page_cache;
mod powers;
pub mod programs;
mod queue;
mod quotas;
pub mod readers;
mod shared_pages;
mod sizes;
mod splices;
mod stopping;
mod streams;
pub mod suites;
mod times;
mod turns;
mod twins;
mod undelete;
pub mod users;
pub mod uses;
pub mod whole_writes;
mod writable_opens;

use std::ffi::OsStr;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::mpsc;
use std::thread::{Scope, ScopedJoinHandle};
use std::time::Duration;

use nix::sched::{CloneFlags, unshare};
use nix::sys::signal::Signal;
use nix::unistd::Pid;
use procfs::KernelVersion;
use rustix::fs::CWD;
use rustix::mount::{MountFlags, MoveMountFlags, OpenTreeFlags, move_mount, open_tree};
use shoal_testkit::{TestCluster, eventually, run, signal};

const PAGE: usize = 4096;

/// Starts programs, each with a library preloaded or without.
#[derive(Default)]
pub struct Launcher {
    pub preload: Option<PathBuf>,
}

impl Launcher {
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(program);
        command.envs(self.preload.iter().map(|library| ("LD_PRELOAD", library)));
        command
    }
}

fn project() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..")
}

/// A file of this directory.
fn fixture(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster/posix").join(name)
}

fn kernel_is_at_least(major: u8, minor: u8) -> bool {
    KernelVersion::current().unwrap() >= KernelVersion::new(major, minor, 0)
}

/// Whether the kernel can be asked which of its inodes are held.
fn tells_what_it_holds() -> bool {
    kernel_is_at_least(6, 18)
}

/// Whether the kernel lets a file be mapped shared, on a mount that can be written.
pub fn can_map_shared() -> bool {
    kernel_is_at_least(6, 9)
}

/// Starts `call`, and returns once its thread sleeps in the kernel's `function`.
fn spawn_until_in<'scope, T: Send + 'scope>(
    threads: &'scope Scope<'scope, '_>,
    function: &str,
    call: impl FnOnce() -> T + Send + 'scope,
) -> ScopedJoinHandle<'scope, T> {
    let (thread, caller) = spawn_with_id(threads, call);
    eventually(function, Duration::from_secs(20), || sleeps_in(thread, function));
    caller
}

fn spawn_with_id<'scope, T: Send + 'scope>(
    threads: &'scope Scope<'scope, '_>,
    call: impl FnOnce() -> T + Send + 'scope,
) -> (Pid, ScopedJoinHandle<'scope, T>) {
    let (tell, told) = mpsc::channel();
    let caller = threads.spawn(move || {
        tell.send(nix::unistd::gettid()).unwrap();
        call()
    });
    (told.recv().unwrap(), caller)
}

/// Whether a thread of any process sleeps in the kernel's `function`.
fn sleeps_in(thread: Pid, function: &str) -> bool {
    std::fs::read_to_string(format!("/proc/{thread}/stack")).is_ok_and(|it| it.contains(function))
}

/// One name, as two clients see it.
fn on_both(cluster: &TestCluster, name: &str) -> [PathBuf; 2] {
    [0, 1].map(|number| cluster.mount(number).join(name))
}

/// A daemon that stops when this is dropped.
struct Daemon(Child);

impl Drop for Daemon {
    fn drop(&mut self) {
        signal(&self.0, Signal::SIGTERM);
        self.0.wait().unwrap();
    }
}

/// Puts a mount with these options in the place of the cluster's first.
fn remount(cluster: &TestCluster, options: &str) -> Daemon {
    remount_by(cluster, options, Command::spawn)
}

/// The same, by a daemon in a privileged container, whose mount is then passed out to us. The kernel does
/// not even tell that daemon which of our threads asks.
fn remount_from_a_container(cluster: &TestCluster) -> Daemon {
    let inside = || {
        let daemon = remount_by(cluster, "rw", |mount| {
            isolate_mounts(None);
            unshare(CloneFlags::CLONE_NEWPID).unwrap();
            mount.stderr(
                std::fs::File::options().append(true).open(&cluster.node("mount0").log).unwrap(),
            );
            let own_procfs =
                || Ok(rustix::mount::mount(c"proc", c"/proc", c"proc", MountFlags::empty(), None)?);
            // SAFETY: the closure makes one system call.
            unsafe { mount.pre_exec(own_procfs) }.spawn()
        });
        let how = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
        (daemon, open_tree(CWD, cluster.mount(0), how).unwrap())
    };
    let (daemon, mount) = std::thread::scope(|threads| threads.spawn(inside).join().unwrap());
    move_mount(mount, "", CWD, cluster.mount(0), MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH).unwrap();
    daemon
}

/// Waits until one of our threads sleeps in a page fault under this function of the kernel's.
fn await_fault_in(function: &str) {
    eventually("the call waits for a page", Duration::from_secs(60), || {
        let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
        let mut stacks = threads.flat_map(|it| std::fs::read_to_string(it.path().join("stack")));
        stacks.any(|it| it.contains(function) && it.contains("handle_mm_fault"))
    });
}

/// Gives this thread and its children a table of mounts that no other test changes. Of Shoal's mounts only `kept` stays in it.
pub fn isolate_mounts(kept: Option<&Path>) {
    unshare(CloneFlags::CLONE_NEWNS).unwrap();
    run(Command::new("mount").args(["--make-rprivate", "/"]));
    // Our copies of other tests' mounts would keep their daemons alive.
    let table = std::fs::read("/proc/thread-self/mountinfo").unwrap();
    let others = shoal_mounts::mounts_in(&table).filter(|it| Some(&*it.mountpoint) != kept);
    others.for_each(|it| _ = shoal_mounts::detach(&it.mountpoint));
}

fn remount_by(
    cluster: &TestCluster,
    options: &str,
    start: impl FnOnce(&mut Command) -> io::Result<Child>,
) -> Daemon {
    cluster.kill("mount0");
    run(Command::new("umount").arg("-l").arg(cluster.mount(0)));
    let mut mount = cluster.shoal(&format!("mount --log warn,fuser=error -o {options}"));
    let daemon = Daemon(start(mount.arg(cluster.mount(0))).unwrap());
    let is_root = |attr: std::fs::Metadata| attr.ino() == 1;
    eventually("it is mounted", Duration::from_secs(60), || {
        cluster.mount(0).metadata().is_ok_and(is_root)
    });
    daemon
}

/// Runs `story` with descriptors of its own. A child that another test's thread starts would share
/// ours, and their locks, and flush them as it closes them.
pub fn with_own_descriptors(story: impl FnOnce() + Send) {
    std::thread::scope(|threads| {
        threads.spawn(|| {
            let unshare = libc::CLOSE_RANGE_UNSHARE as i32;
            // SAFETY: this thread uses none of the others' descriptors.
            assert_eq!(unsafe { libc::close_range(3, u32::MAX, unshare) }, 0);
            story();
        });
    });
}

/// The errno of a call that must have failed.
#[track_caller]
fn errno<T>(result: io::Result<T>) -> i32 {
    result.err().expect("the call succeeded").raw_os_error().unwrap()
}

#[test]
fn every_test_that_the_table_of_promises_names_exists() {
    let page = std::fs::read_to_string(project().join("testing/promises.md")).unwrap();
    let mut search = Command::new("grep");
    let functions =
        run(search.args(["-rhoE", r"fn \w+"]).args(["crates", "testing"]).current_dir(project()));
    let quoted = page.split('`').skip(1).step_by(2);
    for test in quoted.filter(|word| word.matches('_').count() >= 4) {
        assert!(functions.contains(&format!("fn {test}\n")), "there is no test {test}");
    }
}
