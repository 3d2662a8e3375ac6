//! Directories that are opened by a file handle.

use std::ffi::CString;
use std::fs::{self, File};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use shoal_testkit::{Role, cluster, hold, known_bug, run};

use super::moves::idle_in;
use crate::posix::on_both;

/// A `struct file_handle` with room for 128 bytes.
type FileHandle = [u32; 34];

fn handle_of(path: &Path) -> FileHandle {
    let (path, mut handle, mut mount) =
        (CString::new(path.as_os_str().as_bytes()).unwrap(), [128; 34], 0);
    // SAFETY: the path is a C string, and `handle` has the room that it says.
    let named = unsafe {
        let (call, handle) = (libc::SYS_name_to_handle_at, handle.as_mut_ptr());
        libc::syscall(call, libc::AT_FDCWD, path.as_ptr(), handle, &raw mut mount, 0)
    };
    assert_eq!(named, 0);
    handle
}

/// Opens on the mount at `root` what `path` leads to on any mount.
pub fn open_by_handle(root: &Path, path: &Path, flags: i32) -> std::io::Result<File> {
    open_handle(root, handle_of(path), flags)
}

fn open_handle(root: &Path, handle: FileHandle, flags: i32) -> std::io::Result<File> {
    let root = File::open(root)?;
    // SAFETY: the kernel has filled `handle`, and the new descriptor is ours.
    unsafe {
        let opened = libc::syscall(libc::SYS_open_by_handle_at, root.as_raw_fd(), &handle, flags);
        Ok(File::from_raw_fd(nix::errno::Errno::result(opened)? as i32))
    }
}

/// The second mount holds the directory in its old place, and so has another number for the new one.
#[test]
fn getcwd_still_works_in_a_moved_directory_that_is_opened_by_another_nodes_handle() {
    let cluster = cluster!(mounts: 2);
    let [old, new] = ["old/job", "job"].map(|it| on_both(&cluster, it));
    fs::create_dir_all(&old[0]).unwrap();
    let _held = hold(&old[1]);
    fs::rename(&old[0], &new[0]).unwrap();
    let (_idle, link) = idle_in(&new[0]);
    // The daemon's next look gives the name back, which may fall between an open and its check.
    let open_and_check = |_| {
        let _opened = open_by_handle(&cluster.mount(0), &new[1], libc::O_PATH).unwrap();
        let told = fs::read_link(&link).unwrap();
        (told == new[0]).then_some(()).ok_or(format!("the working directory is {told:?}"))
    };
    known_bug::always("forged-handle-detaches-mounts", || (0..3).try_for_each(open_and_check));
}

/// A restore may give a lost file's number to a new one.
#[test]
fn no_handle_outlives_a_restore_and_each_outlives_a_remount() {
    let cluster = cluster!(mounts: 1);
    let (root, backup) = (cluster.mount(0), cluster.scratch("backup"));
    let local = |verb: &str| {
        let mut command = cluster.tool(&format!("local {verb} --dir"));
        command.arg(cluster.local().dir());
        command
    };
    let open =
        |handle| open_handle(&root, handle, libc::O_RDONLY).err().and_then(|it| it.raw_os_error());
    fs::write(root.join("file"), "saved").unwrap();
    run(cluster.shoal("backup").arg(&backup));
    let mut handles = Vec::new();
    for _ in 0..2 {
        handles.push(handle_of(&root.join("file")));
        run(&mut local("down"));
        let servers = [Role::Manager, Role::Meta].into_iter().flat_map(|role| cluster.names(role));
        servers.for_each(|server| cluster.wipe(server));
        run(local("up").arg("--restore").arg(&backup));
        handles.iter().for_each(|old| assert_eq!(open(*old), Some(libc::ESTALE)));
    }
    let new = [&root, &root.join("file")].map(|path| handle_of(path));
    run(&mut local("down"));
    run(&mut local("up"));
    assert_eq!(new.map(open), [None; 2]);
}
