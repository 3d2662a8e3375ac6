//! `..` and `getcwd` in a directory that has been moved or removed.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use shoal_proto::FileId;
use shoal_proto::meta::RenameMode;
use shoal_proto::timeouts::LEASE;
use shoal_testkit::{Starvation, TestCluster, cluster, eventually, hold, known_bug, path_of, run};

use super::{assert_at_once, exchange};
use crate::library::{Counts, ROOT};
use crate::posix::users::as_user;
use crate::posix::{Daemon, errno, on_both, remount};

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

/// A program that works in `dir`, and the link that tells what its `getcwd` would.
pub fn idle_in(dir: &Path) -> (Daemon, PathBuf) {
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

/// The first mount's rename waits for a slow watcher, so its kernel moves the directory last.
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
        tokio::time::sleep(LEASE)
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

/// In each turn the second mount moves a directory that this thread holds away from `old`, a program enters
/// it, and this thread renames it. A daemon that needs the rename's own locks would wait in every turn.
fn rename_a_working_directory_that_another_mount_had_moved(old: &str) {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|it| cluster.mount(it));
    fs::create_dir(there.join("below")).unwrap();
    let rename = |turn: u32| {
        let [old, new, last] = [old, "new", "last"].map(|it| format!("{it}{turn}"));
        fs::create_dir(there.join(&old)).unwrap();
        let _held = hold(&here.join(&old));
        fs::rename(there.join(old), there.join(&new)).unwrap();
        let (_idle, link) = idle_in(&here.join(&new));
        let began = std::time::Instant::now();
        fs::rename(here.join(new), here.join(&last)).unwrap();
        let took = began.elapsed();
        assert_eq!(fs::read_link(link).unwrap(), here.join(last));
        took
    };
    assert!((0..5).map(rename).min().unwrap() < LEASE);
}

/// The descriptor keeps the directory's first number, which the `chdir` leaves without a name.
#[test]
fn a_rename_of_a_working_directory_that_the_kernel_has_twice_does_not_wait_for_itself() {
    rename_a_working_directory_that_another_mount_had_moved("below/old");
}

/// The thread's last two lookups find one directory, as they do when another mount makes the same rename first.
#[test]
fn getcwd_follows_a_rename_by_a_thread_that_last_saw_the_directory_under_its_old_name() {
    rename_a_working_directory_that_another_mount_had_moved("old");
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

/// One call at a time. Only a node that has waited for its own `rename`, or is starved, may be late.
#[test]
fn getcwd_follows_directories_that_three_mounts_move_and_exchange() {
    let cluster = cluster!(meta: 3, mounts: 3);
    let mut places = Vec::from_iter((0..24).map(|it| PathBuf::from(it.to_string())));
    places.iter().for_each(|it| fs::create_dir(cluster.mount(2).join(it)).unwrap());
    let idle = Vec::from_iter((0..6).map(|it| idle_in(&cluster.mount(it % 2).join(&places[it]))));
    let mut dice = fastrand::Rng::with_seed(13);
    let (starvation, mut late) = (Starvation::watch(&cluster), Vec::new());
    let began = std::time::Instant::now();
    for number in (0u32..).take_while(|_| began.elapsed().as_secs() < 20) {
        let (turn_began, mut movers) = (std::time::Instant::now(), Vec::new());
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
            moved.unwrap_or_else(|error| panic!("{from:?} to {to:?}, in turn {number}: {error}"));
            movers.push(mount);
            for place in &mut places {
                let moved = |old, new: &Path| Some(new.join(place.strip_prefix(old).ok()?));
                *place = moved(&from, &to).or(moved(&to, &from)).unwrap_or(place.clone());
            }
        }
        let has_waited = turn_began.elapsed() > LEASE;
        for (it, (_, link)) in idle.iter().enumerate() {
            let due = cluster.mount(it % 2).join(&places[it]);
            let is_excused = has_waited && movers.contains(&cluster.mount(it % 2));
            late.extend((fs::read_link(link).unwrap() != due && !is_excused).then_some(number));
            eventually("the kernel is told", Duration::from_secs(60), || {
                fs::read_link(link).unwrap() == due
            });
        }
    }
    assert!(late.len() <= 2 * idle.len(), "late in turns {late:?}");
    if !late.is_empty() {
        starvation.must_explain(&format!("late in turns {late:?}"));
    }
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

/// A user's open of another's file takes a watch, until the node has 2,048.
#[tokio::test(flavor = "multi_thread")]
async fn getcwd_tells_the_new_place_on_a_node_whose_open_files_have_used_up_their_watches() {
    let cluster = cluster!(mounts: 2);
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, most, most).unwrap();
    let paths = Vec::from_iter((0..2240).map(|it| cluster.mount(0).join(format!("file{it}"))));
    paths.iter().for_each(|it| fs::write(it, "").unwrap());
    let _open = as_user(1000, || Vec::from_iter(paths.iter().map(|it| File::open(it).unwrap())));
    let observer = cluster.client().await;
    let used_up = async {
        while Counts::take(&observer).await.0.get("watch") < Some(&2048) {
            tokio::time::sleep(LEASE).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), used_up)
        .await
        .expect("the files are not watched");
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

#[test]
fn fid2path_goes_by_the_mounted_subdirectory_and_not_by_what_has_taken_its_name() {
    let cluster = cluster!(mounts: 1);
    let (part, there) = (cluster.scratch("part"), cluster.mount(0));
    let fill = || {
        fs::create_dir_all(there.join("part/job")).unwrap();
        fs::metadata(there.join("part/job")).unwrap().ino()
    };
    let inside = fill();
    fs::create_dir(&part).unwrap();
    let _daemon = Daemon(cluster.shoal("mount -o subdir=part").arg(&part).spawn().unwrap());
    eventually("it is mounted", Duration::from_secs(60), || part.join("job").exists());
    fs::rename(there.join("part"), there.join("old")).unwrap();
    let outside = fill();
    let asked = [outside, inside, 1].map(|it| it.to_string());
    let said = cluster.tool("fid2path --json").arg(&part).args(&asked).output().unwrap();
    let paths = &serde_json::from_slice::<serde_json::Value>(&said.stdout).unwrap()["paths"];
    let found = serde_json::json!(asked.map(|it| &paths[it]));
    assert_eq!(found, serde_json::json!([[], [part.join("job")], []]));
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
