//! Opens whose paths begin at an open directory.

use std::ffi::CString;
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::{AsRawFd, FromRawFd};
use std::thread;

use libc::{O_CLOEXEC, O_WRONLY};
use nix::mount::{MsFlags, mount};
use rustix::io::Errno;
use shoal_bypass::open_at;
use shoal_testkit::{TestCluster, cluster};

use super::answers::{await_service, learn, size_at};
use crate::posix::isolate_mounts;

const WRITE: i32 = O_WRONLY | O_CLOEXEC;

#[test]
fn they_follow_a_directory_that_another_mount_moves() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount));
    fs::create_dir_all(there.join("dir/below")).unwrap();
    await_service(&here);
    let dir = File::open(here.join("dir")).unwrap();
    fs::rename(there.join("dir"), there.join("moved")).unwrap();
    for path in [c"./file", c"below/file"] {
        let seen = there.join("moved").join(path.to_str().unwrap());
        assert_eq!(open_at(dir.as_raw_fd(), path, WRITE), Some(Err(Errno::NOENT)));
        File::create(&seen).unwrap();
        let made = open_at(dir.as_raw_fd(), path, WRITE).unwrap().unwrap();
        // SAFETY: it is new, and ours alone.
        unsafe { File::from_raw_fd(made) }.write_all(b"text").unwrap();
        assert_eq!(fs::read(&seen).unwrap(), b"text");
    }
}

#[test]
fn they_are_left_to_the_kernel_in_a_read_only_bind_mount() {
    let cluster = cluster!(mounts: 1);
    let (dir, bound) = (cluster.mount(0).join("dir"), cluster.scratch("bound"));
    [&dir, &bound].into_iter().try_for_each(fs::create_dir).unwrap();
    fs::write(dir.join("kept"), "text").unwrap();
    await_service(&dir);
    let confined = thread::spawn(move || {
        // SAFETY: it concerns only this thread's mounts.
        assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNS) }, 0);
        let change = |place: &std::path::Path, flags| {
            mount(Some(&dir), place, None::<&str>, flags, None::<&str>).unwrap()
        };
        change("/".as_ref(), MsFlags::MS_REC | MsFlags::MS_SLAVE);
        change(&bound, MsFlags::MS_BIND);
        change(&bound, MsFlags::MS_BIND | MsFlags::MS_REMOUNT | MsFlags::MS_RDONLY);
        let [writable, read_only] = [&dir, &bound].map(|it| File::open(it).unwrap());
        assert_eq!(open_at(read_only.as_raw_fd(), c"./kept", WRITE), None);

        // After so many opens the thread holds the directory, by way of the writable mount.
        for _ in 0..40 {
            let file = open_at(writable.as_raw_fd(), c"./kept", O_CLOEXEC).unwrap().unwrap();
            nix::unistd::close(file).unwrap();
        }
        learn(|| assert_eq!(size_at(read_only.as_raw_fd(), "./kept"), Some(Ok(4))));
        let cut = libc::O_WRONLY | libc::O_TRUNC | libc::O_CLOEXEC;
        assert_eq!(open_at(read_only.as_raw_fd(), c"./kept", cut), None);
    });
    confined.join().unwrap();
}

#[test]
fn no_call_passes_under_a_mount_whose_place_another_node_has_renamed() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount));
    fs::create_dir(there.join("staging")).unwrap();
    fs::write(there.join("staging/kept"), "text").unwrap();
    await_service(&here);
    let other = File::open(there).unwrap();
    let confined = thread::spawn(move || {
        isolate_mounts(Some(&here));
        let (top, place) = (File::open(&here).unwrap(), here.join("staging"));
        for flags in [MsFlags::MS_BIND, MsFlags::MS_BIND | MsFlags::MS_REMOUNT | MsFlags::MS_RDONLY]
        {
            mount(Some(&place), &place, None::<&str>, flags, None::<&str>).unwrap();
        }
        let _connected = size_at(top.as_raw_fd(), "none");
        rustix::fs::renameat(&other, "staging", &other, "inputs").unwrap();
        assert_eq!(open_at(top.as_raw_fd(), c"inputs/kept", WRITE), None);
        let refusal = fs::remove_file(here.join("inputs/kept")).unwrap_err();
        assert_eq!(refusal.raw_os_error(), Some(libc::EROFS));
    });
    confined.join().unwrap();
}

/// Runs a program with a limit of 256 descriptors, whose 16 threads make and open 640 files. It prints how many of those had
/// their own names, and then how many descriptors it has got, if it gets all that are `wanted`.
fn after_many_threads(cluster: &TestCluster, wanted: u32) -> std::process::Output {
    const CREATES: &str = "
import os, resource, sys, threading
resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
names, done, end = [], threading.Semaphore(0), threading.Event()
def work(thread):
    try:
        for number in range(40):
            path = f'{number % 5}/{thread}-{number}'
            os.close(os.open(path, os.O_WRONLY | os.O_CREAT))
            file = os.open(path, os.O_WRONLY)
            names.append(os.readlink(f'/proc/self/fd/{file}'))
            os.close(file)
    finally: done.release()
    end.wait()
for dir in range(5): os.mkdir(str(dir))
for thread in range(16):
    threading.Thread(target=work, args=[thread], daemon=True).start()
    done.acquire()
print(sum('.shoal-' not in name for name in names), flush=True)
print(len([os.dup(1) for _ in range(int(sys.argv[1]))]))";
    await_service(&cluster.mount(0));
    let mut program = super::preloaded().command("python3");
    program.args(["-Ic", CREATES, &wanted.to_string()]);
    program.current_dir(cluster.mount(0)).output().unwrap()
}

#[test]
fn many_threads_leave_descriptors_to_their_program_and_open_files_by_their_own_names() {
    let output = after_many_threads(&cluster!(mounts: 1), 216);
    assert_eq!(output.stdout, b"640\n216\n", "{output:?}");
}

#[test]
fn many_threads_leave_their_program_every_descriptor_that_its_limit_allows() {
    let output = after_many_threads(&cluster!(mounts: 1), 253);
    assert!(output.stdout.starts_with(b"640\n"), "{output:?}");
    shoal_testkit::known_bug::always("threads-use-up-hidden-descriptors", || {
        output.status.success().then_some(()).ok_or(format!("{output:?}"))
    });
}

#[test]
fn the_c_interface_refuses_a_null_buffer_as_stat_does() {
    const STATS: &str = "
import ctypes, errno, sys
shoal = ctypes.CDLL(sys.argv[1], use_errno=True)
for call in shoal.shoal_stat, shoal.shoal_lstat:
    print(call(b'file', None), errno.errorcode[ctypes.get_errno()])";
    let cluster = cluster!(mounts: 1);
    fs::write(cluster.mount(0).join("file"), "").unwrap();
    await_service(&cluster.mount(0));
    let mut program = std::process::Command::new("python3");
    program.args(["-Ic", STATS]).arg(super::libraries().join("libshoal.so"));
    let output = program.current_dir(cluster.mount(0)).output().unwrap();
    assert_eq!(output.stdout, b"-1 EFAULT\n-1 EFAULT\n", "{output:?}");
}

#[test]
fn they_are_left_to_the_kernel_once_their_thread_has_a_seccomp_filter() {
    let cluster = cluster!(mounts: 1);
    await_service(&cluster.mount(0));
    let top = File::open(cluster.mount(0)).unwrap();
    let confined = thread::spawn(move || {
        let mut names = (0..).map(|it: u32| CString::new(format!("./{it}")).unwrap());
        let mut open = || open_at(top.as_raw_fd(), &names.next().unwrap(), WRITE);
        let patience = std::time::Duration::from_secs(60);
        shoal_testkit::eventually("it has a link", patience, || open().is_some());
        let (code, k) = (libc::BPF_RET as u16, libc::SECCOMP_RET_ALLOW);
        let mut allow = libc::sock_filter { code, jt: 0, jf: 0, k };
        let filter = libc::sock_fprog { len: 1, filter: &raw mut allow };
        // SAFETY: the kernel copies the filter, which concerns only this thread.
        let set = unsafe { libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &filter) };
        assert_eq!((set, [open(), open(), open()]), (0, [None; 3]));
    });
    confined.join().unwrap();
}
