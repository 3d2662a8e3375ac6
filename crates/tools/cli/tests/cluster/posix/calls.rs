//! The calls that pjdfstest and fsx leave out, or try on only one client.

mod linux;

use std::fs::{self, File, FileTimes};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, chown};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, SystemTime};

use memmap2::{Mmap, MmapMut};
use nix::dir::Dir;
use nix::errno::Errno;
use nix::fcntl::{AT_FDCWD, FallocateFlags, OFlag, RenameFlags, fallocate, renameat2};
use nix::sys::stat::Mode;
use nix::sys::statvfs::statvfs;
use shoal_testkit::{chmod, cluster, eventually, run};

use super::{errno, on_both, remount};

/// Whether `script` succeeds as user and group 1000, with these supplementary groups.
fn user_may(groups: &str, script: &str, path: &Path) -> bool {
    let mut user = Command::new("setpriv");
    user.args(["--reuid=1000", "--regid=1000", "--groups", groups, "sh", "-c", script]).arg(path);
    user.output().unwrap().status.success()
}

#[test]
fn extended_attributes_are_shared_and_guarded() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    File::create(&here).unwrap();
    assert_eq!(xattr::get(&there, "user.model").unwrap(), None);

    xattr::set(&here, "user.model", b"ocean").unwrap();
    xattr::set(&here, "trusted.tape", &[7; 3000]).unwrap();
    assert_eq!(xattr::get(&there, "user.model").unwrap().unwrap(), b"ocean");
    assert_eq!(xattr::list(&there).unwrap().collect::<Vec<_>>(), ["trusted.tape", "user.model"]);

    assert!(user_may("1", r#"getfattr -n user.model "$0""#, &there));
    assert!(!user_may("1", r#"getfattr -m - "$0" | grep trusted"#, &there));
    assert!(!user_may("1", r#"setfattr -n user.model -v ice "$0""#, &there));
    chmod(&here, 0o600);
    assert!(!user_may("1", r#"getfattr -n user.model "$0""#, &there));

    xattr::remove(&here, "user.model").unwrap();
    assert_eq!(errno(xattr::remove(&there, "user.model")), libc::ENODATA);
    assert_eq!(errno(xattr::set(&here, "security.label", b"x")), libc::EOPNOTSUPP);
}

#[test]
fn supplementary_groups_grant_and_deny() {
    let cluster = cluster!(mounts: 1);
    let project = cluster.mount(0).join("project");
    fs::create_dir(&project).unwrap();
    chown(&project, None, Some(77)).unwrap();

    chmod(&project, 0o2770);
    assert!(!user_may("5", r#"touch "$0/notes""#, &project));
    assert!(user_may("1,2,3,4,5,77", r#"touch "$0/notes""#, &project));
    assert_eq!(fs::metadata(project.join("notes")).unwrap().gid(), 77);

    chmod(&project, 0o705);
    assert!(user_may("5", r#"ls "$0" && cat "$0/notes""#, &project));
    assert!(!user_may("77", r#"ls "$0" || cat "$0/notes" || cd "$0""#, &project));
}

#[test]
fn a_users_write_clears_setuid() {
    let cluster = cluster!(mounts: 1);
    let tool = cluster.mount(0).join("tool");
    File::create(&tool).unwrap();
    // The allocation lies within the file, and changes no byte.
    for change in ["echo more >>", "fallocate -l 1", "fallocate -p -l 1", ": >"] {
        // Only a member of the file's group leaves a setgid that lends nothing.
        for (groups, before, after) in [
            ("1", 0o6777, 0o777),
            ("0", 0o6777, 0o777),
            ("1", 0o6766, 0o766),
            ("0", 0o6766, 0o2766),
        ] {
            chmod(&tool, before);
            assert!(user_may(groups, &format!(r#"{change} "$0""#), &tool));
            let mode = fs::metadata(&tool).unwrap().mode() & 0o7777;
            assert_eq!(mode, after, "{change} of {before:o} in group {groups}");
        }
    }
}

#[test]
fn a_users_write_clears_setuid_also_while_root_has_the_file_open() {
    let cluster = cluster!(mounts: 1);
    let tool = cluster.mount(0).join("tool");
    let _roots = File::create(&tool).unwrap();
    chmod(&tool, 0o4777);
    assert!(user_may("1", r#"echo more >> "$0""#, &tool));
    assert_eq!(fs::metadata(&tool).unwrap().mode() & 0o7777, 0o777);
}

#[test]
fn a_user_links_anothers_file_only_as_protected_hardlinks_allows() {
    let cluster = cluster!(mounts: 1);
    let file = cluster.mount(0).join("file");
    File::create(&file).unwrap();
    chmod(file.parent().unwrap(), 0o777);
    let is_protected = fs::read("/proc/sys/fs/protected_hardlinks").unwrap() != b"0\n";
    for (mode, may) in [(0o644, !is_protected), (0o666, true)] {
        chmod(&file, mode);
        assert_eq!(user_may("1", r#"ln "$0" "$0.$$""#, &file), may, "{mode:o}");
    }
}

#[test]
fn a_user_opens_a_directory_of_their_own_with_noatime() {
    let cluster = cluster!(mounts: 1);
    let home = cluster.mount(0).join("home");
    fs::create_dir(&home).unwrap();
    chown(&home, Some(1000), None).unwrap();
    assert!(user_may("1", r#"dd if="$0" iflag=directory,noatime count=0"#, &home));
}

#[test]
fn a_program_runs_from_another_mount_if_its_mode_allows() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "dash");
    // By another process: a child that one of our threads forks would hold it open to write.
    run(Command::new("cp").arg("/bin/dash").arg(&here));
    assert_eq!(run(Command::new(&there).args(["-c", "echo hello"])), "hello\n");

    chmod(&here, 0o711);
    assert!(user_may("1", r#""$0" -c true && ! cat "$0""#, &there));
    chmod(&here, 0o744);
    assert!(!user_may("1", r#""$0" -c true"#, &there));
}

#[test]
fn what_is_stored_through_a_mapping_is_read_and_mapped_on_another_mount() {
    if !super::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "grid");
    let file = File::options().read(true).write(true).create_new(true).open(here).unwrap();
    file.set_len(3 << 20).unwrap();
    // SAFETY: nobody else changes the file while it is mapped.
    let mut grid = unsafe { MmapMut::map_mut(&file) }.unwrap();
    for version in 1..=3 {
        grid.iter_mut().step_by(1000).for_each(|byte| *byte = version);
        grid.flush().unwrap();
        // SAFETY: this mapping ends before the next change.
        let mapped = unsafe { Mmap::map(&File::open(&there).unwrap()) }.unwrap();
        assert!(mapped[..] == grid[..] && fs::read(&there).unwrap() == grid[..]);
    }
}

#[test]
fn fallocate_promises_no_more_space_than_there_is() {
    let cluster = cluster!(mounts: 1);
    let df = nix::sys::statvfs::statvfs(&cluster.mount(0)).unwrap();
    let (file, all) = (File::create(cluster.mount(0).join("file")).unwrap(), df.blocks());
    let len = 2 * (all * df.fragment_size()).max(1 << 40) as i64;
    assert_eq!(fallocate(&file, FallocateFlags::empty(), 0, len), Err(Errno::ENOSPC));
    assert_eq!(file.metadata().unwrap().len(), 0);
    fallocate(&file, FallocateFlags::empty(), len, 1).unwrap();
}

#[test]
fn fallocate_extends_and_punches_and_refuses_the_rest() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "sparse");
    let file = File::create(here).unwrap();
    file.write_all_at(&[1; 2 << 20], 0).unwrap();
    fallocate(&file, FallocateFlags::empty(), 2 << 20, 1 << 20).unwrap();
    let punch = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
    fallocate(&file, punch, 10, 1 << 20).unwrap();
    let collapse = FallocateFlags::FALLOC_FL_COLLAPSE_RANGE;
    assert_eq!(fallocate(&file, collapse, 0, 4096), Err(Errno::EOPNOTSUPP));
    drop(file);

    let runs = [(1, 10), (0, 1 << 20), (1, (1 << 20) - 10), (0, 1 << 20)];
    assert!(fs::read(&there).unwrap() == runs.map(|(byte, count)| vec![byte; count]).concat());
    assert_eq!(fs::metadata(&there).unwrap().blocks() * 512, 1 << 20);
}

#[test]
fn a_read_moves_the_access_time_only_as_relatime_does() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "input");
    fs::write(&here, "data").unwrap();
    let accessed = || fs::metadata(&here).unwrap().accessed().unwrap();
    let last_week = SystemTime::now() - Duration::new(7 * 86_400, 123_456_789);
    let times = FileTimes::new().set_accessed(last_week).set_modified(last_week);
    File::options().write(true).open(&here).unwrap().set_times(times).unwrap();
    assert_eq!(accessed(), last_week);

    fs::read(&there).unwrap();
    eventually("the read shows", Duration::from_secs(30), || accessed() > last_week);
    let first_read = accessed();
    fs::read(&there).unwrap();
    fs::read(&here).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(accessed(), first_read);
    assert_eq!(fs::metadata(&there).unwrap().modified().unwrap(), last_week);
}

#[test]
fn rename_exchanges_or_declines_to_replace() {
    let cluster = cluster!(meta: 4, mounts: 2);
    let ([file, seen_file], [dir, seen_dir]) = (on_both(&cluster, "a"), on_both(&cluster, "b"));
    fs::write(&file, "text").unwrap();
    fs::create_dir(&dir).unwrap();
    let rename = |flags| renameat2(AT_FDCWD, &file, AT_FDCWD, &dir, flags);

    assert_eq!(rename(RenameFlags::RENAME_NOREPLACE), Err(Errno::EEXIST));
    assert_eq!(rename(RenameFlags::RENAME_EXCHANGE), Ok(()));
    assert!(seen_file.is_dir() && fs::read(seen_dir).unwrap() == b"text");
}

#[test]
fn a_listing_is_a_snapshot_until_it_is_rewound() {
    const NAMES: usize = 30_000;
    let cluster = cluster!(mounts: 2);
    let made = cluster.json(&format!("bench checkpoint --clients 20 --ranks {NAMES} --bytes 0"));
    let [here, there] = on_both(&cluster, made["directory"].as_str().unwrap().trim_matches('/'));
    let mut dir = Dir::open(&there, OFlag::O_RDONLY, Mode::empty()).unwrap();

    let mut names = dir.iter();
    names.next().unwrap().unwrap();
    let doomed = fs::read_dir(here).unwrap().step_by(NAMES / 100);
    doomed.for_each(|name| fs::remove_file(name.unwrap().path()).unwrap());
    cluster.restart("meta0");
    assert_eq!(1 + names.map(Result::unwrap).count(), 2 + NAMES);
    assert_eq!(dir.iter().map(Result::unwrap).count(), 2 + NAMES - 100);
}

#[test]
fn a_kernel_that_may_cache_answers_alone_but_lets_nobody_past_a_directory() {
    let cluster = cluster!(mounts: 2);
    let _daemon = remount(&cluster, "ro,kernel_cache=600");
    let [here, there] = on_both(&cluster, "private/notes");
    fs::create_dir(there.parent().unwrap()).unwrap();
    chmod(there.parent().unwrap(), 0o700);
    fs::write(&there, "secret").unwrap();

    assert_eq!(fs::read(&here).unwrap(), b"secret");
    assert!(here.exists() && !user_may("1", r#"stat "$0" || cat "$0""#, &here));
    assert_eq!(errno(fs::remove_file(&here)), libc::EROFS);
    fs::remove_file(there).unwrap();
    assert!(here.exists(), "this is the price of the option");
}

/// It may do so whenever one thread's lookup overtakes another's check.
#[test]
fn a_kernel_that_checks_permissions_may_go_by_what_a_lookup_told_it() {
    let cluster = cluster!(mounts: 2);
    let _daemon = remount(&cluster, "dev");
    let [here, there] = on_both(&cluster, "private");
    fs::create_dir(&there).unwrap();
    chown(&there, Some(1000), Some(77)).unwrap();
    chmod(&there, 0o730);
    let mut stat = Command::new("stat");
    assert_eq!(run(stat.args(["--cached=always", "-c%u %g %a"]).arg(here)), "1000 77 730\n");
}

#[test]
fn statfs_tells_the_space_and_the_longest_name() {
    let cluster = cluster!(mounts: 1);
    let (ours, disk) =
        (statvfs(&cluster.mount(0)).unwrap(), statvfs(&cluster.scratch("")).unwrap());
    assert_eq!(ours.name_max(), 255);
    assert!(0 < ours.blocks_available() && ours.blocks_available() < ours.blocks());
    // Three object servers each count the one disk that they share.
    let disks = (ours.blocks() * ours.fragment_size()) as f64
        / (disk.blocks() * disk.fragment_size()) as f64;
    assert_eq!(disks.round(), 3.0);
    assert_eq!(errno(File::create(cluster.mount(0).join("x".repeat(256)))), libc::ENAMETOOLONG);
}

#[test]
fn a_long_asynchronous_append_keeps_its_order() {
    let cluster = cluster!(mounts: 1);
    let bytes = (0..8).flat_map(|piece| vec![piece; 1 << 20]).collect::<Vec<u8>>();
    let mut context = 0u64;
    // SAFETY: the kernel fills in `context`.
    assert_eq!(unsafe { libc::syscall(libc::SYS_io_setup, 1, &raw mut context) }, 0);
    for round in 0..10 {
        let path = cluster.mount(0).join(round.to_string());
        let file = File::options().append(true).create(true).open(&path).unwrap();
        // SAFETY: all zeros are a valid request. It, and the bytes, last until its one event has come.
        let counts = unsafe {
            let (mut write, mut event) = (std::mem::zeroed::<libc::iocb>(), [0u64; 4]);
            // `IOCB_CMD_PWRITE`.
            (write.aio_lio_opcode, write.aio_fildes) = (1, file.as_raw_fd() as u32);
            (write.aio_buf, write.aio_nbytes) = (bytes.as_ptr() as u64, bytes.len() as u64);
            let (requests, one, for_ever) = ([&raw mut write], 1i64, std::ptr::null::<u8>());
            let begun = libc::syscall(libc::SYS_io_submit, context, one, requests.as_ptr());
            assert_eq!(begun, 1);
            let event = event.as_mut_ptr();
            libc::syscall(libc::SYS_io_getevents, context, one, one, event, for_ever)
        };
        assert!(counts == 1 && fs::read(&path).unwrap() == bytes);
    }
}

#[test]
fn a_read_with_o_noatime_leaves_the_access_time() {
    let cluster = cluster!(mounts: 2);
    let long_ago = SystemTime::UNIX_EPOCH + Duration::from_secs(1_000_000);
    let is_moved_by = |name, flags: &str, preload: Option<_>| {
        let [here, there] = on_both(&cluster, name);
        fs::write(&there, "text").unwrap();
        File::open(&there).unwrap().set_times(FileTimes::new().set_accessed(long_ago)).unwrap();
        let mut dd = super::Launcher { preload }.command("dd");
        run(dd.arg(format!("if={}", here.display())).arg(format!("iflag={flags}")));
        fs::metadata(here).unwrap().accessed().unwrap() != long_ago
    };
    assert!(is_moved_by("read", "fullblock", None));
    assert!(!is_moved_by("backed up", "noatime", None));
    assert!(!is_moved_by("preloaded", "noatime", crate::preload::preloaded().preload));
}

#[test]
fn anothers_fallocate_clears_the_setuid_bits_though_it_keeps_the_size() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "program");
    fs::write(&there, "text").unwrap();
    chmod(&there, 0o6777);
    assert!(user_may("1", r#"fallocate --keep-size -l 1M "$0""#, &here));
    let seen = fs::metadata(there).unwrap();
    assert_eq!((seen.mode() & 0o7777, seen.size()), (0o777, 4));
}
