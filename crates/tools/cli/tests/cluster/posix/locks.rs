//! `flock` and `fcntl` locks between clients.

mod deadlocks;

use std::fs::{self, File, TryLockError};
use std::io::{Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use libc::{F_RDLCK, F_UNLCK, F_WRLCK};
use nix::errno::Errno;
use nix::fcntl::FcntlArg::{F_GETLK, F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_SETLK};
use nix::fcntl::fcntl;
use shoal_proto::timeouts::{EVICTION_TIMEOUT, HEARTBEAT_PERIOD};
use shoal_testkit::{Role, TestCluster, cluster, eventually, open};

use super::{errno, on_both, with_own_descriptors};

pub fn range(kind: i32, start: i64, len: i64) -> libc::flock {
    libc::flock { l_type: kind as i16, l_whence: 0, l_start: start, l_len: len, l_pid: 0 }
}

fn is_flocked(file: &File) -> bool {
    matches!(file.try_lock(), Err(TryLockError::WouldBlock))
}

#[test]
fn byte_ranges_conflict_only_where_they_overlap_and_end_with_any_close() {
    let cluster = cluster!(mounts: 2);
    let [ours, theirs] = on_both(&cluster, "file").map(open);
    let set = |file, kind, start, len| fcntl(file, F_SETLK(&range(kind, start, len))).map(drop);

    assert_eq!(set(&ours, F_WRLCK, 0, 100), Ok(()));
    assert_eq!(set(&theirs, F_RDLCK, 99, 10), Err(Errno::EAGAIN));
    assert_eq!(set(&theirs, F_WRLCK, 100, 0), Ok(()));
    assert_eq!(set(&ours, F_UNLCK, 40, 20), Ok(()));
    assert_eq!(set(&theirs, F_WRLCK, 40, 20), Ok(()));
    let mut probe = range(F_RDLCK, 50, 30);
    fcntl(&theirs, F_GETLK(&mut probe)).unwrap();
    assert_eq!((probe.l_type, probe.l_start, probe.l_len), (F_WRLCK as i16, 60, 40));
    assert!(!is_flocked(&theirs), "the two kinds of lock do not see each other");

    drop(File::open(cluster.mount(0).join("file")));
    assert_eq!(set(&theirs, F_WRLCK, 0, 0), Ok(()));
}

#[test]
fn a_counter_under_a_blocking_lock_loses_no_increment() {
    let cluster = cluster!(mounts: 2);
    type Way = [fn(&File); 2];
    let by_flock: Way = [|file| file.lock().unwrap(), |file| file.unlock().unwrap()];
    let by_fcntl: Way = [
        |file| _ = fcntl(file, F_OFD_SETLKW(&range(F_WRLCK, 0, 1))).unwrap(),
        |file| _ = fcntl(file, F_OFD_SETLK(&range(F_UNLCK, 0, 1))).unwrap(),
    ];
    for [lock, unlock] in [by_flock, by_fcntl] {
        let paths = on_both(&cluster, "counter");
        fs::write(&paths[0], [0]).unwrap();
        thread::scope(|threads| {
            for file in paths.iter().cycle().take(4).map(open) {
                threads.spawn(move || {
                    for _ in 0..50 {
                        lock(&file);
                        let mut count = [0];
                        file.read_exact_at(&mut count, 0).unwrap();
                        file.write_all_at(&[count[0] + 1], 0).unwrap();
                        unlock(&file);
                    }
                });
            }
        });
        assert_eq!(fs::read(&paths[1]).unwrap(), [200]);
    }
}

#[test]
fn a_flock_is_free_as_soon_as_its_file_is_closed() {
    let cluster = cluster!(mounts: 2);
    // In processes of their own: a child that one of our threads forks would share the lock.
    let script = r#"for _ in $(seq 100); do flock -n "$0" true && flock -n "$1" true; done"#;
    shoal_testkit::run(Command::new("sh").args(["-ec", script]).args(on_both(&cluster, "file")));
}

#[test]
fn an_open_files_range_lock_is_free_as_soon_as_the_file_is_closed() {
    let cluster = cluster!(mounts: 2);
    let paths = on_both(&cluster, "file");
    with_own_descriptors(|| {
        for path in paths.into_iter().cycle().take(200) {
            fcntl(open(path), F_OFD_SETLK(&range(F_WRLCK, 0, 0))).unwrap();
        }
    });
}

#[test]
fn no_call_on_any_mount_sees_the_lock_of_a_file_that_has_been_closed() {
    let cluster = cluster!(mounts: 2);
    let paths = on_both(&cluster, "file");
    type Look = fn(&File, &mut libc::flock) -> bool;
    let looks: [Look; 3] = [
        |file, it| fcntl(file, F_OFD_GETLK(it)).is_ok() && it.l_type != F_UNLCK as i16,
        |file, it| fcntl(file, F_GETLK(it)).is_ok() && it.l_type != F_UNLCK as i16,
        |file, it| fcntl(file, F_SETLK(it)).is_err(),
    ];
    with_own_descriptors(|| {
        for (path, sees_lock) in paths.iter().flat_map(|path| looks.map(|look| (path, look))) {
            for round in 0..20 {
                let (asker, holder) = (open(path), open(&paths[0]));
                fcntl(&holder, F_OFD_SETLKW(&range(F_WRLCK, 0, 10))).unwrap();
                assert!(round > 0 || sees_lock(&asker, &mut range(F_WRLCK, 0, 10)));
                drop(holder);
                assert!(!sees_lock(&asker, &mut range(F_WRLCK, 0, 10)));
            }
        }
    });
}

#[test]
fn two_sharers_that_both_want_the_flock_alone_get_it_in_turn() {
    let cluster = cluster!(mounts: 2);
    let files = on_both(&cluster, "file").map(open);
    files.iter().for_each(|file| file.lock_shared().unwrap());
    thread::scope(|threads| {
        for file in &files {
            threads.spawn(|| file.lock().and_then(|()| file.unlock()).unwrap());
        }
    });
}

#[test]
fn a_signal_ends_a_wait_and_leaves_no_lock_behind() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let holder = open(here);
    holder.lock().unwrap();

    let timed_out = Command::new("flock").args(["-w1", "-E42"]).arg(&there).arg("true").status();
    assert_eq!(timed_out.unwrap().code(), Some(42));
    // More waiters than the daemon has threads, and it still serves.
    let wait = |_| Command::new("flock").arg(&there).arg("true").spawn().unwrap();
    let waiters: Vec<_> = (0..16).map(wait).collect();
    thread::sleep(Duration::from_secs(1));
    fs::write(cluster.mount(1).join("other"), "served").unwrap();
    for mut waiter in waiters {
        waiter.kill().unwrap();
        assert_eq!(waiter.wait().unwrap().code(), None);
    }

    holder.unlock().unwrap();
    assert!(!is_flocked(&open(there)));
}

#[test]
fn locks_are_kept_through_the_restart_of_every_metadata_server() {
    let cluster = cluster!(mounts: 2);
    let [holder, rival] = on_both(&cluster, "file").map(open);
    holder.lock().unwrap();
    fcntl(&holder, F_OFD_SETLK(&range(F_WRLCK, 10, 10))).unwrap();

    for server in cluster.names(Role::Meta) {
        cluster.kill(server);
        assert!(is_flocked(&rival));
        assert_eq!(fcntl(&rival, F_OFD_SETLK(&range(F_RDLCK, 0, 0))), Err(Errno::EAGAIN));
        cluster.up();
    }
    drop(holder);
    eventually("closing frees both", Duration::from_secs(30), || {
        !is_flocked(&rival) && fcntl(&rival, F_OFD_SETLK(&range(F_RDLCK, 0, 0))).is_ok()
    });
}

#[test]
fn a_silent_holders_lock_is_freed_by_its_eviction_and_it_cannot_write_afterwards() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&here, "old").unwrap();
    // In a process of its own, as every child of ours would wait to close it on the paused mount.
    let script = r#"exec 3<>"$0"; flock 3; echo locked; read _; ! printf new >&3"#;
    let mut holder = Command::new("sh");
    holder.args(["-ec", script]).arg(&here).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut holder = holder.spawn().unwrap();
    holder.stdout.take().unwrap().read_exact(&mut [0; 7]).unwrap();

    cluster.pause("mount0");
    let paused = Instant::now();
    shoal_testkit::run(Command::new("flock").arg(&there).arg("true"));
    assert!(paused.elapsed() > EVICTION_TIMEOUT - 2 * HEARTBEAT_PERIOD);
    cluster.resume("mount0");

    assert_eq!(errno(fs::metadata(cluster.mount(0).join("absent"))), libc::ENOENT);
    holder.stdin.take().unwrap().write_all(b"\n").unwrap();
    assert!(holder.wait().unwrap().success());
    assert_eq!(fs::read(there).unwrap(), b"old");
}

/// The kernel names a lock's owner after the address of its open file, and gives that address to
/// the next file that is opened, before the daemon has heard that the last one is closed.
#[test]
fn a_lock_does_not_end_with_the_late_close_of_an_earlier_open_file() {
    let cluster = cluster!(mounts: 2);
    type Way = fn(&File, i64) -> bool;
    let by_flock: [Way; 2] = [|file, _| file.lock().is_ok(), |file, _| is_flocked(file)];
    let by_fcntl: [Way; 2] = [
        |file, byte| fcntl(file, F_OFD_SETLK(&range(F_RDLCK, byte, 1))).is_ok(),
        |file, byte| fcntl(file, F_OFD_SETLK(&range(F_WRLCK, byte, 1))) == Err(Errno::EAGAIN),
    ];
    for (name, [lock, is_locked]) in [("flock", by_flock), ("fcntl", by_fcntl)] {
        let [ours, theirs] = on_both(&cluster, name);
        let (writer, theirs) = (open(&ours), open(theirs));
        let locked = |byte| Some(File::open(&ours).unwrap()).filter(|it| lock(it, byte)).unwrap();
        for round in 0..10 {
            let earlier = locked(0);
            // An unlock commits first, so this makes it late.
            writer.write_all_at(&vec![1; 1 << 20], 0).unwrap();
            drop(earlier);
            let _held = locked(1);
            writer.sync_all().unwrap();
            thread::sleep(Duration::from_millis(50));
            assert!(is_locked(&theirs, 1), "{name} was lost in round {round}");
        }
    }
}

/// Sets how many requests that nobody waits for, such as releases, the kernel passes on at a time.
fn limit_background_requests(cluster: &TestCluster, limit: u32) {
    let device = cluster.mount(0).metadata().unwrap().dev();
    let connection = shoal_mounts::connection((libc::major(device), libc::minor(device)));
    let script = format!("mount -t fusectl none $0; echo {limit} >$0/{connection}/max_background");
    let mut shell = Command::new("unshare");
    shoal_testkit::run(shell.args(["--mount", "sh", "-ec", &script, "/sys/fs/fuse/connections"]));
}

#[test]
fn a_release_ends_only_its_own_files_locks_however_long_the_kernel_holds_it_back() {
    let cluster = cluster!(mounts: 2);
    let [ours, theirs] = on_both(&cluster, "file");
    let theirs = open(theirs);
    let set = |file: &File, byte| fcntl(file, F_OFD_SETLK(&range(F_WRLCK, byte, 1))).map(drop);
    let locked = |byte| Some(open(&ours)).filter(|file| set(file, byte).is_ok()).unwrap();

    limit_background_requests(&cluster, 0);
    let mut held = Vec::new();
    for byte in (0..20).step_by(2) {
        drop(locked(byte));
        held.push(locked(byte + 1));
    }
    limit_background_requests(&cluster, 100);
    // The next release sets the others going.
    drop(open(&ours));

    for byte in (0..20).step_by(2) {
        eventually("it is released", Duration::from_secs(30), || set(&theirs, byte).is_ok());
        assert_eq!(set(&theirs, byte + 1), Err(Errno::EAGAIN));
    }
}
