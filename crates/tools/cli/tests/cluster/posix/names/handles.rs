//! Directories that are opened by a file handle.

use std::ffi::CString;
use std::fs::{self, File};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use shoal_testkit::{cluster, hold, known_bug};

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
    let (root, handle) = (File::open(root)?, handle_of(path));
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
