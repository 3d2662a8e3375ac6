//! What a preloaded thread answers by itself. The test's threads call the library's functions directly.

use std::ffi::CString;
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::{AsRawFd, FromRawFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use libc::{AT_FDCWD, ENOENT};
use shoal_proto::timeouts::LEASE;
use shoal_testkit::{Starvation, TestCluster, chmod, cluster, eventually};

use crate::library::{Counts, LeaseWindow};
use crate::posix::isolate_mounts;
use crate::posix::page_cache::number_at;
use crate::posix::readers::overwrite;

/// A file's size, or the error. `None` if the call was left to the kernel.
pub fn size_at(at: RawFd, path: impl AsRef<Path>) -> Option<Result<i64, i32>> {
    let path = CString::new(path.as_ref().as_os_str().as_bytes()).unwrap();
    let found = shoal_bypass::stat_at(at, &path, true)?;
    Some(found.map(|status| status.to_stat().st_size).map_err(|errno| errno.raw_os_error()))
}

pub fn size(path: impl AsRef<Path>) -> Option<Result<i64, i32>> {
    size_at(AT_FDCWD, path)
}

/// The library looks for new mounts once a second.
pub fn await_service(dir: &Path) {
    eventually("it is served", Duration::from_secs(60), || size(dir.join("none")).is_some());
}

/// How often `work` has waited for anything, such as the daemon.
pub fn waits(work: impl FnOnce()) -> i64 {
    let count = || {
        // SAFETY: it has only integers, and the call fills them in.
        unsafe {
            let mut usage: libc::rusage = std::mem::zeroed();
            libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
            usage.ru_nvcsw
        }
    };
    let before = count();
    work();
    count() - before
}

/// Asks until `look` needs nobody's help.
pub fn learn(look: impl Fn()) {
    eventually("the thread knows", Duration::from_secs(60), || {
        look();
        waits(&look) == 0
    });
}

fn with_a_file() -> TestCluster {
    let cluster = cluster!(mounts: 2);
    fs::create_dir(cluster.mount(1).join("dir")).unwrap();
    fs::write(cluster.mount(1).join("dir/file"), "text").unwrap();
    await_service(&cluster.mount(0));
    cluster
}

#[test]
fn a_stat_and_a_miss_are_answered_in_the_process_until_any_mount_changes_them() {
    let cluster = with_a_file();
    let dir = File::open(cluster.mount(0).join("dir")).unwrap();
    let expect = |name, expected| {
        let look = || {
            assert_eq!(size(cluster.mount(0).join("dir").join(name)), Some(expected));
            assert_eq!(size_at(dir.as_raw_fd(), name), Some(expected));
        };
        learn(look);
    };
    for changer in [0, 1].map(|mount| cluster.mount(mount).join("dir")) {
        expect("new", Err(ENOENT));
        fs::write(changer.join("new"), "12").unwrap();
        expect("new", Ok(2));
        let mut writer = File::options().append(true).open(changer.join("new")).unwrap();
        for unflushed in 3..6 {
            writer.write_all(b"x").unwrap();
            assert_eq!(size_at(dir.as_raw_fd(), "new"), Some(Ok(unflushed)));
        }
        drop(writer);
        expect("new", Ok(5));
        fs::rename(changer.join("new"), changer.join("file")).unwrap();
        expect("file", Ok(5));
        expect("new", Err(ENOENT));
        fs::write(changer.join("file"), "text").unwrap();
        expect("file", Ok(4));
    }
    fs::rename(cluster.mount(1).join("dir"), cluster.mount(1).join("moved")).unwrap();
    assert_eq!(size(cluster.mount(0).join("dir/file")), Some(Err(ENOENT)));
}

#[test]
fn a_paused_or_killed_daemon_leaves_no_stale_answer() {
    let cluster = with_a_file();
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("dir/file"));
    learn(|| assert_eq!(size(&here), Some(Ok(4))));
    cluster.pause("mount0");
    fs::write(&there, "longer").unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(LEASE);
            cluster.resume("mount0");
        });
        assert_eq!(size(&here), Some(Ok(6)));
    });

    learn(|| assert_eq!(size(&here), Some(Ok(6))));
    cluster.kill("mount0");
    chmod(&there, 0o600);
    assert_eq!(size(&here), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thread_that_answers_by_itself_has_its_leases_renewed() {
    let cluster = with_a_file();
    let (file, observer) = (cluster.mount(0).join("dir/file"), cluster.client().await);
    learn(|| assert_eq!(size(&file), Some(Ok(4))));
    for _ in 0..20 {
        let starvation = Starvation::watch(&cluster);
        let (before, began) = (Counts::take(&observer).await, Instant::now());
        while began.elapsed() < 3 * LEASE {
            assert_eq!(size(&file), Some(Ok(4)));
        }
        let requests = Counts::take(&observer).await.since(&before).0;
        if requests.keys().eq(["renew"]) {
            return;
        }
        starvation.must_explain(&format!("it took {requests:?}"));
    }
    panic!("its leases keep lapsing");
}

#[test]
fn the_names_of_a_listing_come_with_the_first_stat_of_one() {
    a_long_listing_seldom_asks_the_daemon(false);
}

/// The daemon fetches their attributes only after a `stat` has shown that they are wanted.
#[test]
fn the_names_of_a_split_directory_come_with_the_first_stats() {
    a_long_listing_seldom_asks_the_daemon(true);
}

fn a_long_listing_seldom_asks_the_daemon(is_split: bool) {
    const NAMES: i64 = 300;
    let (cluster, mut trials) = (with_a_file(), 0..);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let observer = runtime.block_on(cluster.client());
    eventually("a listing fits into a lease", Duration::from_secs(60), || {
        // The daemon must have nothing of the directory cached.
        let name = format!("trial{}", trials.next().unwrap());
        let there = cluster.mount(1).join(&name);
        fs::create_dir(&there).unwrap();
        if is_split {
            cluster.json(&format!("setdirstripe -c 3 /{name}"));
        }
        (0..NAMES).for_each(|it| fs::write(there.join(it.to_string()), "text").unwrap());
        // A new thread knows nothing.
        let (dir, mount) = (cluster.mount(0).join(name), cluster.mount(0));
        let long_listing = || {
            // The library forgets its answers whenever its table of mounts changes.
            isolate_mounts(Some(&mount));
            let window = runtime.block_on(LeaseWindow::open(&observer));
            size(&dir);
            let paths = Vec::from_iter(fs::read_dir(&dir).unwrap().map(|it| it.unwrap().path()));
            let waits = waits(|| assert!(paths.iter().all(|path| size(path) == Some(Ok(4)))));
            runtime.block_on(window.close()).map(|_| waits)
        };
        let waits = thread::scope(|scope| scope.spawn(long_listing).join().unwrap());
        assert!(waits.is_none_or(|waits| waits < NAMES / 10), "it waited {waits:?} times");
        waits.is_some()
    });
}

#[test]
fn a_stat_that_came_along_with_anothers_leaves_a_reader_no_old_pages() {
    let cluster = with_a_file();
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("dir"));
    fs::write(there.join("read"), [0; 8192]).unwrap();
    let reader = File::open(here.join("read")).unwrap();
    for round in 0..10 {
        overwrite(&there.join("read"), round);
        fs::read_dir(&here).unwrap().for_each(drop);
        assert_eq!(size(here.join(round.to_string())), Some(Err(ENOENT)));
        assert_eq!(size(here.join("read")), Some(Ok(8192)));
        assert_eq!(number_at(&reader, 0), round);
    }
}

#[test]
fn an_absent_acl_is_known_in_the_process_until_another_mount_sets_one() {
    let cluster = with_a_file();
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("dir/file"));
    let path = CString::new(here.as_os_str().as_bytes()).unwrap();
    let lacks = |name| size(&here).is_some() && shoal_bypass::lacks_acl(&path, name);
    eventually("it is known", Duration::from_secs(60), || lacks(c"system.posix_acl_access"));
    assert!(!lacks(c"user.label"));
    shoal_testkit::run(std::process::Command::new("setfacl").args(["-m", "u:7:r"]).arg(there));
    assert!(!shoal_bypass::lacks_acl(&path, c"system.posix_acl_access"));
    assert!(!lacks(c"system.posix_acl_access"));
}

#[test]
fn a_file_just_opened_has_its_size_and_its_end_known_until_another_mount_changes_them() {
    let cluster = with_a_file();
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("dir"));
    let path = CString::new(here.join("file").as_os_str().as_bytes()).unwrap();
    let known_size =
        |file: &File| shoal_bypass::fstat(file.as_raw_fd()).map(|it| it.to_stat().st_size);
    let ends_at = |file: &File, at| shoal_bypass::pread(file.as_raw_fd(), &mut [0], at) == Some(0);
    let open_known = |text: &str| {
        let (mut opened, size) = (None, text.len());
        eventually("the thread knows", Duration::from_secs(60), || {
            let descriptor = shoal_bypass::open(&path, libc::O_CLOEXEC).unwrap().unwrap();
            // SAFETY: it is new, and ours alone.
            let file = &*opened.insert(unsafe { File::from_raw_fd(descriptor) });
            assert_eq!(std::io::read_to_string(file).unwrap(), text);
            known_size(file) == Some(size as i64) && ends_at(file, size as u64)
        });
        opened.unwrap()
    };
    // So many that the thread holds the directory open.
    (0..40).for_each(|_| drop(open_known("text")));
    let old = open_known("text");
    fs::rename(&there, cluster.mount(1).join("moved"))
        .and_then(|()| fs::create_dir(&there))
        .unwrap();
    fs::write(there.join("file"), "another").unwrap();
    learn(|| assert_eq!(size(here.join("file")), Some(Ok(7))));
    assert_eq!(known_size(&old), None);

    let new = open_known("another");
    File::options().append(true).open(there.join("file")).unwrap().write_all(b"!").unwrap();
    assert!(!ends_at(&new, 7) && known_size(&new).is_none());
}
