//! What a node holds stays itself, and shows where it is, while other mounts move and remove names.

use std::cell::RefCell;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::{FromRawFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, SystemTime};

use nix::fcntl::{AT_FDCWD, AtFlags, OFlag, RenameFlags, openat, renameat2};
use nix::sys::signal::Signal;
use nix::sys::stat::{Mode, mkdirat};
use nix::unistd::{linkat, mkfifo};
use rustix::mount::{OpenTreeFlags, open_tree};
use rustix::thread::CapabilitySet;
use shoal_proto::FileId;
use shoal_proto::meta::RenameMode;
use shoal_proto::timeouts::READER_GRACE;
use shoal_testkit::{
    Starvation, TestCluster, chmod, cluster, eventually, hold, known_bug, path_of, run, signal,
};
use xattr::FileExt as _;

use super::page_cache::beside;
use super::users::{as_user, restart_without};
use super::whole_writes::Ring;
use super::{
    Daemon, errno, on_both, remount, remount_by, remount_without_handles, tells_what_it_holds,
};
use crate::library::ROOT;

fn exchange(one: &Path, other: &Path) -> nix::Result<()> {
    renameat2(AT_FDCWD, one, AT_FDCWD, other, RenameFlags::RENAME_EXCHANGE)
}

/// Exchanges `name` for a new file or directory, and removes what it took out.
fn replace_name(root: &Path, new: &str) {
    let new = root.join(new);
    if fastrand::bool() { fs::create_dir(&new) } else { fs::write(&new, "") }.unwrap();
    exchange(&new, &root.join("name")).unwrap();
    fs::remove_dir(&new).or_else(|_| fs::remove_file(&new)).unwrap();
}

/// Runs `story` while each mount but the first does `meddle` over and over, given its root and a
/// name that is new.
fn beside_rivals(
    cluster: &TestCluster,
    meddle: impl Fn(&Path, &str) + Sync,
    story: impl Fn() + Sync,
) {
    let is_over = &AtomicBool::new(false);
    thread::scope(|threads| {
        for mount in 1..4 {
            let turns = (0..).take_while(|_| !is_over.load(Relaxed));
            let (root, meddle) = (cluster.mount(mount), &meddle);
            threads.spawn(move || {
                turns.for_each(|turn: u64| meddle(&root, &format!("{mount}.{turn}")))
            });
        }
        let ends = [threads.spawn(&story), threads.spawn(&story)].map(|it| it.join());
        is_over.store(true, Relaxed);
        assert!(ends.iter().all(Result::is_ok));
    });
}

/// What a shell says that works in `old/job`, once the second mount has made `moves`.
fn after_moves(cluster: &TestCluster, moves: &str, script: &str) -> String {
    let script = format!(
        r#"cd "$0" && rm -rf ./* && mkdir -p old/job/sub new && echo old > old/result && echo new > new/result
        cd old/job && (cd "$1" && {moves})
        {script}"#
    );
    let roots = [0, 1].map(|number| cluster.mount(number));
    run(Command::new("bash").args(["-ec", &script]).args(roots))
}

#[test]
fn the_parent_of_a_directory_that_another_mount_has_moved_is_the_new_one() {
    let cluster = cluster!(mounts: 2);
    let script = r#"cat ../result && rm ../result && cat "$1/old/result" && realpath . --relative-to "$0"
        mv "$0/old" below"#;
    for (moves, place) in [
        ("mv old/job new/job", "new/job"),
        ("mv old/job new/other && mkdir old/job", "new/other"),
        ("mv old/job new/job && mkdir top && mv new top/next", "top/next/job"),
    ] {
        assert_eq!(after_moves(&cluster, moves, script), format!("new\nold\n{place}\n"));
    }
    let from_below = r#"cd -P sub && mv "$1/old/job" "$1/new" && cat ../../result"#;
    assert_eq!(after_moves(&cluster, "true", from_below), "new\n");
}

#[test]
fn a_directory_that_another_mount_has_moved_keeps_its_flock() {
    let cluster = cluster!(mounts: 2);
    ["old/job", "new"].iter().for_each(|it| fs::create_dir_all(cluster.mount(0).join(it)).unwrap());
    let holder = File::open(cluster.mount(0).join("old/job")).unwrap();
    holder.lock().unwrap();
    for (from, to) in [("old/job", "old/renamed"), ("old/renamed", "new/job")] {
        fs::rename(cluster.mount(1).join(from), cluster.mount(1).join(to)).unwrap();
        assert!(File::open(cluster.mount(0).join(to)).unwrap().try_lock().is_err(), "{to}");
    }
}

/// After a first turn, `is_right` must hold as soon as `change` has returned. Only on a starved machine may
/// a lease lapse now and then, and there it must come to hold by itself.
fn assert_at_once(cluster: &TestCluster, change: impl Fn(u32), is_right: impl Fn(u32) -> bool) {
    let starvation = Starvation::watch(cluster);
    let late = Vec::from_iter((1..=20).filter(|&turn| {
        change(turn);
        let is_late = !is_right(turn);
        eventually("the kernel is told", Duration::from_secs(60), || is_right(turn));
        is_late
    }));
    assert!(late.len() <= 10, "late in turns {late:?}");
    if late.last() > Some(&1) {
        starvation.must_explain(&format!("late in turns {late:?}"));
    }
}

/// A program that works in `dir`, and the link that tells what its `getcwd` would.
fn idle_in(dir: &Path) -> (Daemon, PathBuf) {
    let idle = Command::new("sleep").arg("600").current_dir(dir).spawn().unwrap();
    let link = format!("/proc/{}/cwd", idle.id());
    (Daemon(idle), link.into())
}

#[test]
fn getcwd_tells_the_new_place_of_a_directory_that_another_mount_has_moved() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|it| cluster.mount(it));
    let place = |turn: u32| format!("{}/{turn}", turn % 3);
    ["0/0/job", "1", "2"].iter().for_each(|it| fs::create_dir_all(there.join(it)).unwrap());
    let (_idle, link) = idle_in(&here.join("0/0/job"));
    let told = || fs::read_link(&link).unwrap();
    let rename = |turn| fs::rename(there.join(place(turn - 1)), there.join(place(turn))).unwrap();
    assert_at_once(&cluster, rename, |turn| told() == here.join(place(turn)).join("job"));

    fs::remove_dir(there.join(place(20)).join("job")).unwrap();
    let is_removed = || told().to_string_lossy().ends_with("(deleted)");
    eventually("it is seen to be removed", Duration::from_secs(60), is_removed);
}

/// A lease may lapse on a busy machine, so each way gets several turns.
#[test]
fn getcwd_fails_in_a_directory_that_another_mount_has_removed() {
    let cluster = cluster!(mounts: 2);
    let [[here, there], [_, heir]] = ["job", "heir"].map(|it| on_both(&cluster, it));
    let replace = || fs::create_dir(&heir).and(fs::rename(&heir, &there));
    for remove in [&(|| fs::remove_dir(&there)) as &dyn Fn() -> _, &replace] {
        assert!((0..30).any(|_| {
            fs::create_dir_all(&there).unwrap();
            let (_idle, link) = idle_in(&here);
            remove().unwrap();
            fs::read_link(link).unwrap().to_string_lossy().ends_with("(deleted)")
        }));
    }
}

/// The first mount's rename waits for a watcher that never answers, so its kernel moves the directory last.
#[tokio::test(flavor = "multi_thread")]
async fn a_directory_that_is_moved_back_before_its_own_mounts_rename_returns_has_the_right_parent()
{
    let cluster = cluster!(mounts: 2);
    let [[old, back], [new, moved]] = ["old/job", "new/job"].map(|it| on_both(&cluster, it));
    for dir in [&old, new.parent().unwrap()] {
        fs::create_dir_all(dir).unwrap();
    }
    fs::write(cluster.mount(0).join("old/result"), "").unwrap();
    let (_idle, link) = idle_in(&old);
    let (watcher, job) = (cluster.client().await, FileId(fs::metadata(&old).unwrap().ino()));
    let (has_lock, looking) = mpsc::channel();
    let look = move || {
        has_lock.send(()).unwrap();
        std::future::pending()
    };
    tokio::spawn(async move { watcher.watch(job, look).await });
    looking.recv().unwrap();
    thread::scope(|threads| {
        threads.spawn(|| fs::rename(&old, &new).unwrap());
        let is_back = || fs::rename(&moved, &back).is_ok();
        eventually("it is moved back", Duration::from_secs(120), is_back);
    });
    fs::metadata(link.join("../result")).unwrap();
}

/// The kernel answers alone, so only a rename that waited for ever could prevent this.
#[test]
fn getcwd_tells_no_old_place_while_its_daemon_is_paused() {
    let cluster = cluster!(mounts: 2);
    let [[old, from], [new, to]] = ["old", "new"].map(|name| on_both(&cluster, name));
    fs::create_dir(&old).unwrap();
    let (_idle, link) = idle_in(&old);
    cluster.pause("mount0");
    fs::rename(from, to).unwrap();
    let told = fs::read_link(&link).unwrap();
    cluster.resume("mount0");
    eventually("it catches up", Duration::from_secs(60), || fs::read_link(&link).unwrap() == new);
    known_bug::always("moved-directory-parent", || {
        (told != old).then_some(()).ok_or("the working directory has its old name".into())
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn getcwd_tells_no_old_place_of_a_directory_that_the_library_has_moved() {
    let cluster = cluster!(mounts: 1);
    let (here, client) = (cluster.mount(0), cluster.client().await);
    fs::create_dir(here.join("0")).unwrap();
    let (_idle, link) = idle_in(&here.join("0"));
    let rename = |turn: u32| {
        let ([from, to], paths) =
            ([turn - 1, turn].map(|it| format!("/{it}")), client.paths(&ROOT));
        let renamed = paths.rename(&*from, &*to, RenameMode::Replace);
        tokio::runtime::Handle::current().block_on(renamed).unwrap();
    };
    let is_right = |turn: u32| fs::read_link(&link).unwrap() == here.join(turn.to_string());
    tokio::task::block_in_place(|| assert_at_once(&cluster, rename, is_right));
}

/// In each turn a program enters a new directory of the first mount, and `change` is given its parent's name.
fn assert_at_once_after_a_chdir(cluster: &TestCluster, change: impl Fn(&str)) {
    let idle = RefCell::new(None);
    let dir = |turn: u32| cluster.mount(0).join(format!("{turn}/job"));
    let enter_and_change = |turn| {
        fs::create_dir_all(dir(turn)).unwrap();
        idle.replace(Some(idle_in(&dir(turn))));
        change(&turn.to_string());
    };
    let is_right = |turn| fs::read_link(&idle.borrow().as_ref().unwrap().1).unwrap() != dir(turn);
    assert_at_once(cluster, enter_and_change, is_right);
}

fn rename_through_the_second_mount(cluster: &TestCluster, name: &str) {
    let there = cluster.mount(1);
    fs::rename(there.join(name), there.join(format!("{name} moved"))).unwrap();
}

#[test]
fn getcwd_fails_in_a_directory_that_a_bulk_removal_on_its_own_node_has_removed() {
    let cluster = cluster!(mounts: 1);
    assert_at_once_after_a_chdir(&cluster, |name| {
        run(cluster.tool("rm -r").arg(cluster.mount(0).join(name)));
    });
}

#[test]
fn getcwd_tells_the_new_place_though_the_daemon_cannot_read_stacks() {
    let cluster = cluster!(mounts: 2);
    let _daemon = remount_blind(&cluster);
    assert_at_once_after_a_chdir(&cluster, |name| rename_through_the_second_mount(&cluster, name));
}

/// The kernel has the directory twice: where it was, and where it is.
#[test]
fn getcwd_follows_its_own_mounts_rename_of_a_directory_that_another_had_moved() {
    let cluster = cluster!(mounts: 2);
    let ([here, there], idle) = ([0, 1].map(|it| cluster.mount(it)), RefCell::new(None));
    fs::create_dir(here.join("new")).unwrap();
    let change = |turn: u32| {
        let [old, new, last] = ["", "new/", "new/last"].map(|it| format!("{it}{turn}"));
        fs::create_dir_all(here.join(&old).join("job")).unwrap();
        fs::rename(there.join(old), there.join(&new)).unwrap();
        idle.replace(Some(idle_in(&here.join(&new).join("job"))));
        fs::rename(here.join(new), here.join(last)).unwrap();
    };
    let told = || fs::read_link(&idle.borrow().as_ref().unwrap().1).unwrap();
    assert_at_once(&cluster, change, |turn| told() == here.join(format!("new/last{turn}/job")));
}

/// A watch outlasts the program that has left. A remount has the kernel forget the directory.
#[test]
fn getcwd_follows_the_new_parent_of_a_directory_that_was_left_forgotten_and_moved() {
    let cluster = cluster!(mounts: 2);
    let ([here, there], idle) = ([0, 1].map(|it| cluster.mount(it)), RefCell::new(None));
    let change = |turn: u32| {
        let (parent, job) = (turn.to_string(), format!("{turn}/job"));
        ["job", &parent].iter().for_each(|it| fs::create_dir(there.join(it)).unwrap());
        drop(idle_in(&here.join("job")));
        run(Command::new("mount").args(["-i", "-o", "remount"]).arg(&here));
        fs::rename(there.join("job"), there.join(&job)).unwrap();
        idle.replace(Some(idle_in(&here.join(job))));
        rename_through_the_second_mount(&cluster, &parent);
    };
    let told = || fs::read_link(&idle.borrow().as_ref().unwrap().1).unwrap();
    assert_at_once(&cluster, change, |turn| told() == here.join(format!("{turn} moved/job")));
}

/// One call at a time. A turn with a slow one is not judged, as a lease may have lapsed.
#[test]
fn getcwd_follows_directories_that_three_mounts_move_and_exchange() {
    let cluster = cluster!(meta: 3, mounts: 3);
    let mut places = Vec::from_iter((0..24).map(|it| PathBuf::from(it.to_string())));
    places.iter().for_each(|it| fs::create_dir(cluster.mount(2).join(it)).unwrap());
    let idle = Vec::from_iter((0..6).map(|it| idle_in(&cluster.mount(it % 2).join(&places[it]))));
    let mut dice = fastrand::Rng::with_seed(13);
    let mut turn = |number: u32| {
        let began = std::time::Instant::now();
        for step in 0..dice.u32(1..4) {
            let mount = cluster.mount(dice.usize(..3));
            let [from, mut to] = [(); 2].map(|()| dice.choice(&places).unwrap().clone());
            if to.starts_with(&from) {
                to.clear();
            }
            let moved = if !from.starts_with(&to) && dice.bool() {
                exchange(&mount.join(&from), &mount.join(&to)).map_err(io::Error::from)
            } else {
                to.push(format!("{number}.{step}"));
                fs::rename(mount.join(&from), mount.join(&to))
            };
            moved.map_err(|error| format!("{from:?} to {to:?}, in turn {number}: {error}"))?;
            for place in &mut places {
                let moved = |old, new: &Path| Some(new.join(place.strip_prefix(old).ok()?));
                *place = moved(&from, &to).or(moved(&to, &from)).unwrap_or(place.clone());
            }
        }
        let is_slow = began.elapsed() > shoal_proto::timeouts::LEASE / 2;
        for (it, (_, link)) in idle.iter().enumerate() {
            let (told, due) =
                (fs::read_link(link).unwrap(), cluster.mount(it % 2).join(&places[it]));
            if told != due && !is_slow {
                return Err(format!("{told:?} for {due:?}, in turn {number}"));
            }
            let has_caught_up = || fs::read_link(link).unwrap() == due;
            (0..200)
                .take_while(|_| !has_caught_up())
                .for_each(|_| thread::sleep(Duration::from_millis(50)));
        }
        Ok(())
    };
    let began = std::time::Instant::now();
    known_bug::sometimes("getcwd-late-after-an-exchange", || {
        (0..).take_while(|_| began.elapsed().as_secs() < 20).try_for_each(&mut turn)
    });
}

/// Each directory above a working directory has a watch.
#[test]
fn getcwd_tells_the_new_place_on_a_node_with_thousands_of_watches() {
    let cluster = cluster!(mounts: 2);
    let _crowd = Vec::from_iter((0..70).map(|number| {
        let dir = cluster.mount(0).join(format!("deep{number}/{}", "d/".repeat(29)));
        fs::create_dir_all(&dir).unwrap();
        idle_in(&dir)
    }));
    assert_at_once_after_a_chdir(&cluster, |name| rename_through_the_second_mount(&cluster, name));
}

/// By then the watch of its `chdir` would have ended, had the daemon not found it there.
#[test]
fn getcwd_tells_no_old_place_to_an_idle_thread_with_a_working_directory_of_its_own() {
    let cluster = cluster!(mounts: 2);
    let [old, new] = ["old", "old moved"].map(|it| cluster.mount(0).join(it));
    fs::create_dir(&old).unwrap();
    let story = || {
        // SAFETY: it bears only on this thread, which ends here.
        assert_eq!(unsafe { libc::unshare(libc::CLONE_FS) }, 0);
        std::env::set_current_dir(&old).unwrap();
        thread::sleep(Duration::from_secs(15));
        rename_through_the_second_mount(&cluster, "old");
        let is_told = || std::env::current_dir().unwrap() == new;
        eventually("the kernel is told", Duration::from_secs(60), is_told);
    };
    thread::scope(|threads| threads.spawn(story).join().unwrap());
}

/// Without `CAP_SYS_PTRACE` a daemon may not see where root's programs work.
#[test]
fn getcwd_tells_no_old_place_to_an_idle_program_that_is_hidden_from_the_daemon() {
    const CAP_SYS_PTRACE: libc::c_ulong = 19;
    let cluster = cluster!(mounts: 2);
    let _daemon = remount_by(&cluster, "rw", |mount| {
        let start = || {
            // SAFETY: it bears only on this thread's children.
            assert_eq!(unsafe { libc::prctl(libc::PR_CAPBSET_DROP, CAP_SYS_PTRACE) }, 0);
            mount.spawn()
        };
        thread::scope(|threads| threads.spawn(start).join().unwrap())
    });
    let old = cluster.mount(0).join("old");
    fs::create_dir(&old).unwrap();
    let (_idle, link) = idle_in(&old);
    thread::sleep(Duration::from_secs(15));
    rename_through_the_second_mount(&cluster, "old");
    let told = fs::read_link(link).unwrap();
    known_bug::sometimes("getcwd-hidden-from-proc", || {
        (told != old).then_some(()).ok_or("the working directory has its old name".into())
    });
}

#[test]
fn a_lock_on_a_directory_keeps_other_mounts_out() {
    let cluster = cluster!(mounts: 2);
    let [holder, rival] = [0, 1].map(|it| File::open(cluster.mount(it)).unwrap());
    holder.lock().unwrap();
    known_bug::always("directory-locks-are-local", || {
        rival.try_lock().err().map(drop).ok_or("both mounts have the lock".into())
    });
}

/// What `../result` holds in `old/job` once the second mount has moved that to `new/job`, in the place of
/// a directory that the first has seen.
fn beside_a_moved_directory(cluster: &TestCluster) -> String {
    let script = r#"cd "$1" && rm -rf ./* && mkdir -p old/job new/job && echo old > old/result && echo new > new/result
        ls "$0/new/job" && exec 3< "$0/old/job" && mv -T old/job new/job && sleep 1.5 && cat /dev/fd/3/../result"#;
    run(Command::new("bash").args(["-ec", script]).args([0, 1].map(|it| cluster.mount(it))))
}

#[test]
fn the_parent_of_a_moved_directory_is_the_new_one_whatever_the_mounts_options() {
    for options in ["single_user", "kernel_cache=1"] {
        let cluster = cluster!(mounts: 2);
        let _daemon = remount(&cluster, options);
        assert_eq!(beside_a_moved_directory(&cluster), "new\n", "{options}");
    }
}

/// In a namespace of process ids of its own, a daemon is not even told which thread asks.
fn remount_blind(cluster: &TestCluster) -> Daemon {
    remount_by(cluster, "rw", |mount| {
        let start = || {
            // SAFETY: it bears only on this thread's children.
            assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWPID) }, 0);
            mount.spawn()
        };
        thread::scope(|threads| threads.spawn(start).join().unwrap())
    })
}

#[test]
fn the_parent_of_a_moved_directory_is_the_new_one_though_the_daemon_cannot_read_stacks() {
    let cluster = cluster!(mounts: 2);
    let _daemon = remount_blind(&cluster);
    assert_eq!(beside_a_moved_directory(&cluster), "new\n");
}

#[test]
fn a_mounted_subdirectory_works_on_when_it_is_moved_and_so_does_what_leaves_it() {
    let cluster = cluster!(mounts: 2);
    let (part, there) = (cluster.scratch("part"), cluster.mount(1));
    for dir in [&part, &there.join("part/job"), &there.join("new")] {
        fs::create_dir_all(dir).unwrap();
    }
    fs::write(there.join("part/job/file"), "text").unwrap();
    let _daemon = Daemon(cluster.shoal("mount -o subdir=part").arg(&part).spawn().unwrap());
    eventually("it is mounted", Duration::from_secs(60), || part.join("job").exists());
    fs::rename(there.join("part"), there.join("new/part")).unwrap();
    let job = hold(&part.join("job"));
    fs::rename(there.join("new/part/job"), there.join("job")).unwrap();
    let job = path_of(&job);
    assert_eq!(fs::read_to_string(job.join("file")).unwrap(), "text");
    assert_eq!(errno(fs::metadata(job.join("../new"))), libc::ENOENT);
}

#[test]
fn a_descriptor_tells_of_its_own_inode_whatever_has_become_of_the_name_just_looked_up() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "name");
    let successors: [fn(&Path); 3] =
        [|_| (), |path| fs::write(path, "").unwrap(), |path| fs::create_dir(path).unwrap()];
    for succeed in successors {
        let _absent = fs::remove_file(&there);
        fs::create_dir(&there).unwrap();
        chmod(&there, 0o750);
        let (before, held) = (fs::metadata(&there).unwrap(), hold(&here));
        fs::remove_dir(&there).unwrap();
        succeed(&there);
        let after = held.metadata().unwrap();
        assert_eq!((after.ino(), after.mode(), after.nlink()), (before.ino(), before.mode(), 0));
    }

    let [here, there] = on_both(&cluster, "lock");
    let held = File::create(&here).unwrap();
    assert_eq!(errno(fs::read_link(&here)), libc::EINVAL);
    fs::remove_file(there).unwrap();
    assert_eq!(held.metadata().unwrap().nlink(), 0);
}

#[test]
fn a_name_that_is_exchanged_for_files_and_directories_is_never_absent_or_without_links() {
    let cluster = cluster!(mounts: 4);
    let name = cluster.mount(0).join("name");
    fs::create_dir(&name).unwrap();
    beside_rivals(&cluster, replace_name, || {
        for _ in 0..3000 {
            let seen = fs::metadata(&name).unwrap();
            assert_eq!((seen.nlink(), seen.mtime() > 0), (1 + u64::from(seen.is_dir()), true));
        }
    });
}

#[test]
fn a_directory_that_is_snatched_from_both_tries_of_an_rmdir_lives_on() {
    let cluster = cluster!(mounts: 4);
    let [job, done] = ["job", "done"].map(|name| cluster.mount(0).join(name));
    fs::create_dir(&done).unwrap();
    let move_away = |root: &Path, new: &str| {
        let (new, job) = (root.join("done").join(new), root.join("job"));
        fs::create_dir(&new).unwrap();
        while exchange(&new, &job).is_err() {
            let _made_by_another = fs::create_dir(&job);
        }
    };
    beside_rivals(&cluster, move_away, || {
        let mut held = Vec::new();
        for _ in 0..150 {
            thread::scope(|threads| {
                let removal = threads.spawn(|| fs::remove_dir(&job));
                while !removal.is_finished() {
                    held.extend(File::open(&job).ok().map(|it| (it.metadata().unwrap().ino(), it)));
                    held.dedup_by_key(|it| it.0);
                }
                let failure = removal.join().unwrap().err().and_then(|it| it.raw_os_error());
                assert!(
                    matches!(failure, None | Some(libc::ENOENT | libc::ENOTEMPTY)),
                    "{failure:?}"
                );
            });
            for (number, dir) in held.drain(..) {
                // The name is too long, but a kernel that takes the directory for removed says that first.
                let refusal = mkdirat(&dir, &*"x".repeat(256), Mode::S_IRWXU).unwrap_err();
                let is_dead = refusal == nix::Error::ENOENT;
                assert!(!is_dead || dir.metadata().unwrap().nlink() == 0, "{number} lives");
            }
        }
    });
}

/// Opens a file through what `hold` gives for its new name, just after it has held its old one.
fn reopen_renamed(cluster: &TestCluster, hold: impl Fn(&File, &str) -> OwnedFd) -> io::Result<()> {
    let (dir, there) = (File::open(cluster.mount(0)).unwrap(), cluster.mount(1));
    fs::write(there.join("old"), "text").unwrap();
    let _old = hold(&dir, "old");
    fs::rename(there.join("old"), there.join("new")).unwrap();
    assert_eq!(fs::read_to_string(path_of(&hold(&dir, "new")))?, "text");
    Ok(())
}

fn hold_at(dir: &File, name: &str) -> OwnedFd {
    openat(dir, name, OFlag::O_PATH | OFlag::O_CLOEXEC, Mode::empty()).unwrap()
}

#[test]
fn a_file_that_is_held_by_its_new_name_just_after_its_old_one_can_be_opened() {
    let cluster = cluster!(mounts: 2);
    reopen_renamed(&cluster, hold_at).unwrap();
    let flags = OpenTreeFlags::OPEN_TREE_CLOEXEC;
    reopen_renamed(&cluster, |dir, name| open_tree(dir, name, flags).unwrap()).unwrap();
}

#[test]
fn a_file_that_is_held_by_its_new_name_through_io_uring_can_be_opened() {
    const IORING_OP_OPENAT: u8 = 18;
    let Some(ring) = Ring::new() else { return };
    let hold = |dir: &File, name: &str| {
        let (name, flags) = (format!("{name}\0"), libc::O_PATH | libc::O_CLOEXEC);
        let held = ring.run(IORING_OP_OPENAT, dir, name.as_bytes(), flags);
        assert!(held > 0, "{held}");
        // SAFETY: the descriptor is new.
        unsafe { OwnedFd::from_raw_fd(held) }
    };
    reopen_renamed(&cluster!(mounts: 2), hold).unwrap();
}

#[test]
fn a_file_that_is_held_by_its_new_name_can_be_opened_though_the_daemon_may_not_trace_its_holder() {
    let cluster = cluster!(mounts: 2);
    restart_without(&cluster, CapabilitySet::SYS_PTRACE);
    let opened = reopen_renamed(&cluster, hold_at);
    known_bug::always("hard-link-mappings", || opened.map_err(|error| error.to_string()));
}

#[test]
fn an_open_that_may_create_succeeds_while_others_make_its_name_and_their_target_symlinks() {
    let cluster = cluster!(mounts: 4);
    let come_and_go = |root: &Path, turn: &str| {
        let (name, target) =
            if turn.starts_with('1') { ("name", "target") } else { ("target", "last") };
        let _taken = symlink(target, root.join(name));
        let _gone = fs::remove_file(root.join(name));
    };
    let stale = AtomicUsize::new(0);
    beside_rivals(&cluster, come_and_go, || {
        let name = cluster.mount(0).join("name");
        for _ in (0..500).take_while(|_| stale.load(Relaxed) == 0) {
            if let Err(error) = File::options().append(true).create(true).open(&name) {
                assert_eq!(error.raw_os_error(), Some(libc::ESTALE));
                stale.fetch_add(1, Relaxed);
            }
        }
    });
    known_bug::sometimes("create-meets-symlink", || match stale.into_inner() {
        0 => Ok(()),
        _ => Err("an open gave ESTALE".into()),
    });
}

#[test]
fn an_open_that_may_create_succeeds_while_others_make_its_name_a_symlink_or_a_fifo() {
    let cluster = cluster!(mounts: 4);
    fs::write(cluster.mount(0).join("target"), "").unwrap();
    let come_and_go = |root: &Path, _: &str| {
        let name = root.join("name");
        let _taken = match fastrand::bool() {
            true => symlink("target", &name),
            false => mkfifo(&name, Mode::S_IRWXU).map_err(Into::into),
        };
        let _gone = fs::remove_file(name);
    };
    beside_rivals(&cluster, come_and_go, || {
        let name = cluster.mount(0).join("name");
        for _ in 0..2000 {
            File::options().read(true).append(true).create(true).open(&name).unwrap();
        }
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_held_without_being_opened_outlives_its_unlink_and_what_is_only_cached_does_not() {
    let cluster = cluster!(mounts: 2);
    let [fifo, ours, theirs, cached, draft] =
        ["fifo", "ours", "theirs", "cached", "draft"].map(|name| on_both(&cluster, name));
    mkfifo(&fifo[0], Mode::S_IRWXU).unwrap();
    [&ours, &theirs, &draft].iter().for_each(|file| fs::write(&file[0], "text").unwrap());
    let pipe = File::options().read(true).write(true).open(&fifo[0]).unwrap();
    let held = [pipe, hold(&ours[0]), hold(&theirs[0])];
    let own_fifo = cluster.mount(0).join("own fifo");
    mkfifo(&own_fifo, Mode::S_IRWXU).unwrap();
    let own_pipe = File::options().read(true).write(true).open(&own_fifo).unwrap();
    fs::remove_file(own_fifo).unwrap();
    // The first mount's kernel keeps it under its old name too.
    fs::rename(&draft[1], &cached[1]).unwrap();
    let unheld = FileId(fs::metadata(&cached[0]).unwrap().ino());
    chmod(&fifo[1], 0o600);
    [&fifo[1], &ours[0], &theirs[1], &cached[0]].iter().for_each(|it| fs::remove_file(it).unwrap());
    let [open, by_path] = ["open", "by path"].map(|name| {
        let [here, there] = on_both(&cluster, name);
        fs::create_dir(&there).unwrap();
        let held = if name == "open" { File::open(here).unwrap() } else { hold(&here) };
        xattr::set(&there, "user.label", b"kept").and(fs::remove_dir(&there)).unwrap();
        held
    });

    thread::sleep(READER_GRACE + Duration::from_secs(15));
    let (observer, runtime) = (cluster.client().await, tokio::runtime::Handle::current());
    let is_gone = |file| {
        tokio::task::block_in_place(|| runtime.block_on(observer.stat(&ROOT, file))).is_err()
    };
    eventually("the cached file is gone", 4 * READER_GRACE, || is_gone(unheld));

    let sizes = held.each_ref().map(|it| it.metadata().map(|it| (it.nlink(), it.len())).unwrap());
    assert_eq!(sizes, [(0, 0), (0, 4), (0, 4)]);
    let [fifo, ours, theirs] = held.each_ref().map(path_of);
    File::options().read(true).write(true).open(fifo).unwrap();
    assert_eq!(own_pipe.metadata().map(|it| (it.nlink(), it.len())).unwrap(), (0, 0));
    File::options().read(true).write(true).open(path_of(&own_pipe)).unwrap();
    assert_eq!(fs::read_to_string(ours).unwrap(), "text");
    assert_eq!(fs::read_to_string(theirs).unwrap(), "text");
    assert_eq!(held[0].metadata().unwrap().mode() & 0o777, 0o600);

    let [open, by_path] = [open, by_path].map(|it| xattr::get_deref(path_of(&it), "user.label"));
    assert_eq!(open.unwrap().unwrap(), b"kept");
    assert_eq!(by_path.unwrap().unwrap(), b"kept");
}

/// After `umount -l` a daemon can no more remount than one that is not root's.
#[test]
fn a_held_file_outlives_its_unlink_though_the_kernel_may_cache_or_the_daemon_cannot_remount() {
    let cluster = cluster!(mounts: 3);
    let _daemon = remount(&cluster, "kernel_cache=600");
    let held = [0, 1].map(|mount| {
        let [here, there] = [mount, 2].map(|it| cluster.mount(it).join("file"));
        fs::write(&there, "text").unwrap();
        let held = hold(&here);
        fs::remove_file(there).unwrap();
        held
    });
    run(Command::new("umount").arg("-l").arg(cluster.mount(1)));
    thread::sleep(READER_GRACE + Duration::from_secs(15));
    let [cached, detached] = held.each_ref().map(|it| fs::read_to_string(path_of(it)));
    assert_eq!(cached.unwrap(), "text");
    match tells_what_it_holds() {
        true => assert_eq!(detached.unwrap(), "text"),
        false => known_bug::sometimes("unlinked-fifo", || {
            detached.map(drop).map_err(|error| error.to_string())
        }),
    }
}

#[test]
fn any_change_moves_a_split_directorys_time_that_was_set_ahead() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "dir");
    fs::create_dir(&here).and_then(|()| xattr::set(&here, "shoal.stripes", b"0")).unwrap();
    let ahead = SystemTime::now() + Duration::from_secs(3600);
    let modified = || fs::metadata(&there).unwrap().modified().unwrap();
    for name in ["one", "two", "three"] {
        File::open(&here).unwrap().set_modified(ahead).unwrap();
        assert_eq!(modified(), ahead);
        fs::write(here.join(name), "").unwrap();
        chmod(&here, 0o750);
        assert!(modified() <= SystemTime::now());
    }
}

#[test]
fn a_chmod_does_not_bring_back_a_split_directorys_time_that_was_set_ahead() {
    let cluster = cluster!(meta: 4, mounts: 1);
    let dir = cluster.mount(0).join("dir");
    fs::create_dir(&dir).and_then(|()| xattr::set(&dir, "shoal.stripes", b"0")).unwrap();
    let modified = || fs::metadata(&dir).unwrap().modified().unwrap();
    let change_in_time = |seconds: u64| {
        let ahead = SystemTime::now() + Duration::from_secs(seconds);
        File::open(&dir).unwrap().set_modified(ahead).unwrap();
        fs::write(dir.join(seconds.to_string()), "").unwrap();
        Some((modified(), ahead)).filter(|_| SystemTime::now() < ahead)
    };
    let (changed, ahead) = [1, 4, 16, 64].into_iter().find_map(change_in_time).unwrap();
    thread::sleep(ahead.duration_since(SystemTime::now()).unwrap_or_default());
    chmod(&dir, 0o750);
    known_bug::always("split-directory-mtime", || match modified() {
        time if time == changed => Ok(()),
        time => Err(format!("a chmod took the time from {changed:?} to {time:?}")),
    });
}

#[test]
fn renames_within_a_split_directory_change_neither_its_size_nor_its_links() {
    let cluster = cluster!(mounts: 4);
    let dir = cluster.mount(0).join("dir");
    fs::create_dir(&dir).and_then(|()| xattr::set(&dir, "shoal.stripes", b"0")).unwrap();
    (1..4).for_each(|mount| fs::create_dir(dir.join(format!("{mount}.0"))).unwrap());
    let rename = |root: &Path, name: &str| {
        let (mount, turn) = name.split_once('.').unwrap();
        let next = format!("{mount}.{}", turn.parse::<u64>().unwrap() + 1);
        fs::rename(root.join("dir").join(name), root.join("dir").join(next)).unwrap();
    };
    beside_rivals(&cluster, rename, || {
        for _ in 0..150 {
            let seen = fs::metadata(&dir).unwrap();
            assert_eq!((seen.len(), seen.nlink()), (3, 5));
        }
    });
}

/// The kernel discards the attributes in a reply if anything else has touched the inode since the
/// request. Here that is the answer to another thread's `fgetxattr`.
#[test]
fn a_check_goes_by_the_latest_mode_though_the_kernel_discards_the_reply_that_has_it() {
    check_by_the_latest_mode(&cluster!(mounts: 2), 0);
}

#[test]
fn a_check_goes_by_the_latest_mode_though_the_daemon_may_open_no_inode_by_its_number() {
    let cluster = cluster!(mounts: 2);
    let daemon = remount_without_handles(&cluster);
    let pause = |is_on| signal(&daemon.0, if is_on { Signal::SIGSTOP } else { Signal::SIGCONT });
    known_bug::sometimes("stale-mode-race", || open_by_the_latest_mode(&cluster, 0, pause));
}

pub fn check_by_the_latest_mode(cluster: &TestCluster, owner: u32) {
    let pause = |is_on| if is_on { cluster.pause("mount0") } else { cluster.resume("mount0") };
    open_by_the_latest_mode(cluster, owner, pause).unwrap();
}

fn open_by_the_latest_mode(
    cluster: &TestCluster,
    owner: u32,
    pause: impl Fn(bool),
) -> Result<(), String> {
    let [here, there] = on_both(cluster, "fifo");
    as_user(owner, || mkfifo(&there, Mode::S_IRWXU)).unwrap();
    let held = as_user(owner, || File::options().read(true).write(true).open(here)).unwrap();
    let path = path_of(&held);
    let open = || File::options().read(true).write(true).open(&path).is_ok();
    for mode in [0o777, 0o700].repeat(5) {
        as_user(owner, || fs::set_permissions(&there, Permissions::from_mode(mode))).unwrap();
        pause(true);
        let is_open = thread::scope(|threads| {
            threads.spawn(|| held.get_xattr("system.posix_acl_default"));
            thread::sleep(Duration::from_millis(50));
            let opener = threads.spawn(|| as_user(1000, open));
            thread::sleep(Duration::from_millis(50));
            pause(false);
            opener.join().unwrap()
        });
        if is_open != (mode == 0o777) {
            return Err(format!("an open went by the mode from before {mode:o}"));
        }
    }
    Ok(())
}

#[test]
fn one_whom_both_shut_out_opens_no_fifo_while_its_list_gives_way_to_a_mode() {
    const LIST: &str = "system.posix_acl_access";
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "fifo");
    mkfifo(&there, Mode::S_IRWXU).unwrap();
    run(Command::new("setfacl").args(["--set", "u::rw,u:1000:-,g::rw,o::rw"]).arg(&there));
    let list = xattr::get(&there, LIST).unwrap().unwrap();
    // The header, then the owner's entry, the group's and the others'. That is mode 0600, and no list.
    let entry = |tag, rights| [tag, 0, rights, 0, 255, 255, 255, 255];
    let mode = [&list[..4], &entry(1, 6), &entry(4, 0), &entry(32, 0)].concat();
    let change = || [&mode, &list].iter().for_each(|it| xattr::set(&there, LIST, it).unwrap());
    let path = hold(&here);
    let open = || File::options().read(true).write(true).open(path_of(&path)).is_ok();
    beside(change, || assert_eq!(as_user(1000, || (1..=300).find(|_| open())), None));
    xattr::set(&there, LIST, &mode).unwrap();
    assert_eq!(xattr::get(&here, LIST).unwrap(), None);
}

#[test]
fn a_descriptor_shows_the_acl_that_another_mount_has_set() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let held = File::create(here).unwrap();
    for entry in ["u:1001:r", "u:1002:rw"] {
        run(Command::new("setfacl").args(["-m", entry]).arg(&there));
        let list = "system.posix_acl_access";
        assert_eq!(held.get_xattr(list).unwrap(), xattr::get(&there, list).unwrap());
    }
}

#[test]
fn one_whom_another_mount_has_made_the_owner_may_change_the_mode_through_a_descriptor() {
    let cluster = cluster!(mounts: 2);
    let [file, dir] = ["file", "dir"].map(|it| on_both(&cluster, it));
    fs::write(&file[1], "").and(fs::create_dir(&dir[1])).unwrap();
    for [here, there] in [file, dir] {
        let held = as_user(1000, || File::open(here)).unwrap();
        let give = |turn| chown(&there, Some(1000 + turn % 2), None).unwrap();
        let may_change = |turn| {
            as_user(1000 + turn % 2, || {
                held.set_modified(SystemTime::now())
                    .and(held.set_permissions(Permissions::from_mode(0o755)))
            })
            .is_ok()
        };
        assert_at_once(&cluster, give, may_change);
    }
}

/// No descriptor is watched in its first second, and none of root's.
#[test]
fn a_new_owner_may_change_the_mode_through_a_descriptor_that_has_just_been_opened() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    let held = File::create(here).unwrap();
    chown(there, Some(1000), None).unwrap();
    let changed = as_user(1000, || held.set_permissions(Permissions::from_mode(0o600)));
    known_bug::always("stale-owner-and-acl", || {
        changed.map_err(|error| format!("fchmod: {error}"))
    });
}

#[test]
fn a_link_finds_a_source_that_is_replaced_now_and_then() {
    let cluster = cluster!(mounts: 2);
    let [source, next, dir] = ["source", "next", "dir"].map(|it| on_both(&cluster, it));
    fs::write(&source[1], "old")
        .and(fs::write(&next[1], "new"))
        .and(fs::create_dir(&dir[1]))
        .unwrap();
    // A path of many steps keeps the call between its source's lookup and its end.
    let target = dir[0].join("../dir/".repeat(500)).join("link");
    for turn in 0..20 {
        thread::scope(|threads| {
            let linker = threads.spawn(|| fs::hard_link(&source[0], &target));
            thread::sleep(Duration::from_millis(turn));
            fs::rename(&next[1], &source[1]).unwrap();
            linker.join().unwrap().unwrap();
        });
        fs::remove_file(dir[1].join("link")).and(fs::write(&next[1], "new")).unwrap();
    }
}

#[test]
fn a_link_finds_a_source_that_is_replaced_without_a_pause() {
    let cluster = cluster!(mounts: 4);
    let source = cluster.mount(0).join("source");
    fs::write(&source, "").unwrap();
    let replace = |root: &Path, new: &str| {
        fs::write(root.join(new), "").and(fs::rename(root.join(new), root.join("source"))).unwrap();
    };
    beside_rivals(&cluster, replace, || {
        for _ in 0..20 {
            fs::hard_link(&source, cluster.mount(0).join(fastrand::u64(..).to_string())).unwrap();
        }
    });
}

#[test]
fn a_link_of_a_descriptor_never_takes_the_file_that_has_replaced_its_own() {
    let cluster = cluster!(mounts: 2);
    let [source, next, target] = ["source", "next", "target"].map(|it| on_both(&cluster, it));
    fs::write(&source[1], "").unwrap();
    for _ in 0..3 {
        let held = hold(&source[0]);
        fs::write(&next[1], "").and(fs::rename(&next[1], &source[1])).unwrap();
        let path = path_of(&held);
        let linked = linkat(AT_FDCWD, &path, AT_FDCWD, &target[0], AtFlags::AT_SYMLINK_FOLLOW);
        assert_eq!(linked, Err(nix::Error::ENOENT));
    }
}

#[test]
fn a_link_into_a_directory_that_keeps_being_replaced_is_never_stale() {
    let cluster = cluster!(mounts: 4);
    let [source, dir] = ["source", "dir"].map(|it| cluster.mount(0).join(it));
    fs::write(&source, "").and(fs::create_dir(&dir)).unwrap();
    let replace = |root: &Path, new: &str| {
        let new = root.join(new);
        fs::create_dir(&new).unwrap();
        exchange(&new, &root.join("dir")).unwrap();
        let _has_a_link = fs::remove_dir(new);
    };
    beside_rivals(&cluster, replace, || {
        // Many steps keep the call between the directory's lookup and its end.
        let target = dir.join("./".repeat(100));
        for _ in 0..10 {
            let linked = fs::hard_link(&source, target.join(fastrand::u64(..).to_string()));
            assert_ne!(linked.err().and_then(|it| it.raw_os_error()), Some(libc::ESTALE));
        }
    });
}

/// Each of the kernel's two tries finds the source, and is then held up on its way to the target, in a paused mount.
#[test]
fn a_link_whose_sources_directory_is_replaced_under_both_tries_is_not_stale() {
    let cluster = cluster!(mounts: 4);
    let (root, gate) = (cluster.mount(0), cluster.scratch("gate"));
    let dir = cluster.mount(3).join("dir");
    let make = || fs::create_dir(&dir).and_then(|()| fs::write(dir.join("source"), "")).unwrap();
    make();
    symlink(&root, root.join("back")).unwrap();
    let lead_through = |mount| {
        let new = cluster.scratch("new");
        symlink(cluster.mount(mount).join("back"), &new)
            .and_then(|()| fs::rename(new, &gate))
            .unwrap();
        cluster.pause(&format!("mount{mount}"));
    };
    lead_through(1);
    let paths = (root.join("dir/source"), gate.join("link"));
    let linking = thread::spawn(move || fs::hard_link(paths.0, paths.1));
    for mount in [1, 2] {
        thread::sleep(Duration::from_secs(1));
        fs::remove_dir_all(&dir).unwrap();
        if mount == 1 {
            make();
            lead_through(2);
        }
        cluster.resume(&format!("mount{mount}"));
    }
    let failure = linking.join().unwrap().err().and_then(|it| it.raw_os_error());
    assert!(matches!(failure, None | Some(libc::ENOENT)), "{failure:?}");
}

/// The kernel refuses an answer of another kind, though the link is made by then.
#[test]
fn a_link_finds_a_source_that_keeps_changing_its_kind() {
    let cluster = cluster!(mounts: 4);
    let source = cluster.mount(0).join("source");
    fs::write(&source, "").unwrap();
    let replace = |root: &Path, new: &str| {
        let new = root.join(new);
        if fastrand::bool() { symlink("none", &new) } else { fs::write(&new, "") }.unwrap();
        fs::rename(new, root.join("source")).unwrap();
    };
    let absent = AtomicUsize::new(0);
    beside_rivals(&cluster, replace, || {
        for _ in 0..20 {
            if let Err(error) =
                fs::hard_link(&source, cluster.mount(0).join(fastrand::u64(..).to_string()))
            {
                assert_eq!(error.raw_os_error(), Some(libc::ENOENT));
                absent.fetch_add(1, Relaxed);
            }
        }
    });
    known_bug::sometimes("link-misses-a-replaced-source", || match absent.into_inner() {
        0 => Ok(()),
        absent => Err(format!("{absent} of 40 links gave ENOENT")),
    });
}

#[test]
fn a_link_finds_a_source_that_its_own_mount_replaces_while_it_has_another_name() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|it| cluster.mount(it));
    let (source, dir, mut turns) = (here.join("source"), here.join("links"), 0u32..);
    let mut replace = || {
        let kept = there.join(turns.next().unwrap().to_string());
        fs::write(&kept, "").and_then(|()| fs::hard_link(&kept, there.join("new"))).unwrap();
        fs::rename(here.join("new"), &source).unwrap();
    };
    fs::create_dir(&dir).unwrap();
    replace();
    beside(replace, || {
        let began = std::time::Instant::now();
        let mut turns = (0u32..).take_while(|_| began.elapsed().as_secs() < 10);
        let linked = turns.try_for_each(|it| fs::hard_link(&source, dir.join(it.to_string())));
        known_bug::sometimes("link-beside-its-own-nodes-rename", || {
            linked.map_err(|error| format!("link: {error}"))
        });
    });
}

#[test]
fn directories_that_are_held_and_exchanged_can_be_opened_through_a_symlink_that_is_replaced() {
    let cluster = cluster!(mounts: 4);
    let [left, right, link] = ["left", "stage/right", "link"].map(|it| cluster.mount(0).join(it));
    let _held = [&left, &right].map(|dir| fs::create_dir_all(dir).and(File::open(dir)).unwrap());
    symlink("left", &link).unwrap();
    let meddle = |root: &Path, new: &str| {
        exchange(&root.join("left"), &root.join("stage/right")).unwrap();
        symlink("left", root.join(new)).unwrap();
        fs::rename(root.join(new), root.join("link")).unwrap();
    };
    beside_rivals(&cluster, meddle, || {
        for dir in [&link, &right].repeat(1000) {
            File::open(dir).unwrap();
        }
    });
}

/// The name can change on both tries of one `stat` only if the program waits long for a processor.
#[test]
fn a_starved_program_never_finds_a_name_absent_that_is_exchanged() {
    let cluster = cluster!(mounts: 4);
    let name = cluster.mount(0).join("name");
    fs::create_dir(&name).unwrap();
    // SAFETY: it takes no arguments.
    let processor = unsafe { libc::sched_getcpu() }.to_string();
    let repeat = |condition: &str| {
        let script = format!("while {condition}; do :; done");
        let mut shell = Command::new("taskset");
        Daemon(shell.args(["-c", &processor, "bash", "-c", &script]).arg(&name).spawn().unwrap())
    };
    let schedule = |programs: &[Daemon], policy| {
        for program in programs {
            let pid = program.0.id().to_string();
            Command::new("chrt").args([policy, "-p", "0", &pid]).output().unwrap();
        }
    };
    let (_spinner, starved) = (repeat(":"), [r#"[ -e "$0" ]"#; 48].map(repeat));
    thread::sleep(Duration::from_secs(1));
    schedule(&starved, "--idle");
    beside_rivals(&cluster, replace_name, || thread::sleep(Duration::from_secs(15)));
    schedule(&starved, "--other");
    let status = |it: &Daemon| fs::read_to_string(format!("/proc/{}/status", it.0.id())).unwrap();
    assert_eq!(starved.iter().filter(|it| status(it).contains("(zombie)")).count(), 0);
}
