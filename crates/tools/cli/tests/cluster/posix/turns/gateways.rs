//! An NFS gateway confirms no lost write to any of its clients, and saves the file again afterwards.
//!
//! As Ganesha does, these tests write through one descriptor and sync through another. Only a descriptor that was
//! opened by name has unsaved writes to lose.

use std::ffi::CString;
use std::fs::{self, File};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::FileExt;
use std::path::Path;

use libc::EIO;
use rustix::fs::FallocateFlags;
use shoal_testkit::{cluster, open};

use crate::posix::eviction::with_eviction;
use crate::posix::mappings::map;
use crate::posix::{PAGE, can_map_shared, errno, on_both, remount, with_own_descriptors};

/// As an NFS gateway opens a file for each request.
fn open_by_handle(path: &Path) -> File {
    let (name, root) = (CString::new(path.to_str().unwrap()).unwrap(), path.parent().unwrap());
    let (root, mut handle, mut mount) = (File::open(root).unwrap(), [128u32; 34], 0);
    // SAFETY: `handle` is a `file_handle` with room for 128 bytes, and the new descriptor is ours.
    unsafe {
        let (cwd, handle) = (libc::AT_FDCWD, handle.as_mut_ptr());
        libc::syscall(libc::SYS_name_to_handle_at, cwd, name.as_ptr(), handle, &raw mut mount, 0);
        let opened =
            libc::syscall(libc::SYS_open_by_handle_at, root.as_raw_fd(), handle, libc::O_RDWR);
        assert!(opened >= 0, "{}", std::io::Error::last_os_error());
        File::from_raw_fd(opened as i32)
    }
}

#[test]
fn a_gateways_later_descriptor_reports_what_an_eviction_took_even_after_a_close_has() {
    let cluster = cluster!(mounts: 2);
    let [kept, closed] = ["kept", "closed"].map(|name| cluster.mount(0).join(name));
    with_eviction(&cluster, &cluster.mount(1).join("other"), |await_eviction| {
        let [still_open, first] = [&kept, &closed].map(open);
        [&still_open, &first].iter().for_each(|file| file.write_all_at(b"lost", 0).unwrap());
        await_eviction();
        assert!(nix::unistd::close(first).is_err());
        open(&closed).sync_all().unwrap();
        for path in [&kept, &closed] {
            assert_eq!(errno(open_by_handle(path).sync_all()), EIO);
            open_by_handle(path).sync_all().unwrap();
        }
    });
}

#[test]
fn a_close_that_nobody_hears_of_hides_no_loss_from_a_sync() {
    let cluster = cluster!(mounts: 2);
    let [replaced, served] = ["replaced", "served"].map(|name| cluster.mount(0).join(name));
    with_eviction(&cluster, &cluster.mount(1).join("other"), |await_eviction| {
        let [output, first] = [&replaced, &served].map(open);
        [&output, &first].iter().for_each(|file| file.write_all_at(b"lost", 0).unwrap());
        await_eviction();
        // A mount that has not heard of its eviction buffers a write. From a change it surely hears.
        let _may_be_refused = std::os::unix::fs::chown(cluster.mount(0), Some(0), None);
        assert_eq!(errno(first.write_at(b"more", 0)), EIO);
        // As at an exit, the kernel drops the error.
        rustix::io::dup2(File::open("/dev/null").unwrap(), &mut output.into()).unwrap();
        let second = open_by_handle(&served);
        drop(first);
        assert_eq!([open(&replaced), second].map(|it| it.sync_all().is_err()), [true; 2]);
    });
}

#[test]
fn what_a_gateway_has_answered_outlasts_its_mount_with_no_sync() {
    let cluster = cluster!(mounts: 2);
    let names = ["short", "long", "punched"];
    let long = vec![7; 5 << 20];
    names.iter().for_each(|name| fs::write(cluster.mount(1).join(name), b"old").unwrap());
    with_own_descriptors(|| {
        let files = names.map(|name| open_by_handle(&cluster.mount(0).join(name)));
        // Under NFSv3 all clients write through one descriptor.
        files[0].write_all_at(b"one", 0).and(files[0].write_all_at(b"two", 3)).unwrap();
        files[1].write_all_at(&long, 0).unwrap();
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        rustix::fs::fallocate(&files[2], punch, 0, 2).unwrap();
        cluster.kill("mount0");
    });
    let found = names.map(|name| fs::read(cluster.mount(1).join(name)).unwrap());
    assert_eq!([&found[0][..], &found[2]], [&b"onetwo"[..], b"\0\0d"]);
    assert!(found[1] == long);
}

/// Ganesha creates a file by its name, and keeps that descriptor.
#[test]
fn a_gateway_that_is_mounted_with_sync_saves_each_write_to_a_file_that_it_has_created() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let mut daemon = remount(&cluster, "single_user,sync");
    with_own_descriptors(|| {
        let file = File::create_new(&here).unwrap();
        file.write_all_at(b"one", 0).and(file.write_all_at(b"two", 3)).unwrap();
        daemon.0.kill().unwrap();
    });
    assert_eq!(fs::read(there).unwrap(), b"onetwo");
}

#[test]
fn a_gateways_idle_descriptor_tells_of_a_loss_once_and_then_syncs_again() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    with_eviction(&cluster, &cluster.mount(1).join("other"), |await_eviction| {
        let (local, kept) = (open(&here), open_by_handle(&here));
        local.write_all_at(b"lost", 0).unwrap();
        await_eviction();
        assert_eq!([&kept, &kept, &local].map(|it| it.sync_all().is_err()), [true, false, true]);
        let next = open_by_handle(&here);
        next.write_all_at(b"saved", 0).unwrap();
        kept.sync_all().unwrap();
        cluster.kill("mount0");
    });
    assert_eq!(fs::read(there).unwrap(), b"saved");
}

/// `cp` has the kernel fetch pages too, but nothing can be stored into those.
#[test]
fn a_gateway_saves_a_file_again_that_was_spliced_on_its_node() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, b"old").unwrap();
    with_eviction(&cluster, &cluster.mount(1).join("other"), |await_eviction| {
        let (client, kept) = (open(&here), open_by_handle(&here));
        let ((_reader, pipe), source) = (std::io::pipe().unwrap(), File::open(&here).unwrap());
        assert_eq!(rustix::fs::sendfile(&pipe, &source, None, 3), Ok(3));
        drop(source);
        client.write_all_at(b"lost", 0).unwrap();
        await_eviction();
        assert_eq!(errno(kept.sync_all()), EIO);
        drop(client);
        let next = open_by_handle(&here);
        next.write_all_at(b"saved", 0).unwrap();
        kept.sync_all().unwrap();
        cluster.kill("mount0");
    });
    assert_eq!(fs::read(there).unwrap(), b"saved");
}

/// The kernel writes all their pages back through one of the descriptors.
#[test]
fn mappers_that_are_taken_for_a_gateway_are_each_told_of_their_lost_stores() {
    if !can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, [0; 4 * PAGE]).unwrap();
    with_eviction(&cluster, &there, |await_eviction| {
        let ranks = [0, 1, 2, 3].map(|rank| {
            let file = open_by_handle(&here);
            let mut mapping = map(&file);
            mapping[rank * PAGE] = 1;
            (file, mapping)
        });
        // A `read` has the daemon take the stores, and commits nothing.
        ranks[0].0.read_exact_at(&mut [0; 4 * PAGE], 0).unwrap();
        await_eviction();
        for _ in 0..2 {
            assert_eq!(ranks.each_ref().map(|it| it.1.flush().is_err()), [true; 4]);
            assert_eq!(ranks.each_ref().map(|it| it.0.sync_all().is_err()), [true; 4]);
        }
    });
    assert_eq!(fs::read(there).unwrap(), b"newer");
}

#[test]
fn a_program_that_saves_again_by_creat_or_preloaded_is_not_taken_for_a_gateway() {
    let cluster = cluster!(mounts: 2);
    let paths = ["creat", "preloaded"].map(|name| cluster.mount(0).join(name));
    with_eviction(&cluster, &cluster.mount(1).join("other"), |await_eviction| {
        let files = paths.each_ref().map(open);
        files.iter().for_each(|file| file.write_all_at(b"lost", 0).unwrap());
        await_eviction();
        assert_eq!(files.map(|it| nix::unistd::close(it).is_err()), [true; 2]);
    });
    let name = CString::new(paths[0].to_str().unwrap()).unwrap();
    // SAFETY: `name` is a C string, and the new descriptor is ours.
    let again = unsafe { File::from_raw_fd(libc::creat(name.as_ptr(), 0o644)) };
    let by_creat = again.write_all_at(b"saved", 0).and_then(|()| again.sync_all());
    let mut dd = crate::preload::preloaded().command("dd");
    dd.args(["if=/dev/zero", "count=1", "conv=fsync"]).arg(format!("of={}", paths[1].display()));
    assert_eq!([by_creat.is_ok(), dd.status().unwrap().success()], [true; 2]);
}
