//! Creates that a mount answers before their shards have, as other threads wait for the directory.

mod far;
mod model;
mod trips;

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{DirEntryExt, MetadataExt, OpenOptionsExt, chown, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rustix::fs::{CWD, FileType, Mode, inotify, mknodat};
use shoal_testkit::{TestCluster, chmod, cluster, eventually, path_of, run};

use self::far::FarMount;
use super::names::handles::open_by_handle;
use super::users::as_user;
use super::{errno, on_both};

const ROUND_TRIP: Duration = Duration::from_millis(40);
const USER: u32 = 1000;

/// A directory of two nodes, the first of which is far from the servers.
struct Scene {
    here: PathBuf,
    there: PathBuf,
    far: FarMount,
    cluster: TestCluster,
}

/// Ends a crowd, also in a panic.
struct Ending<'a>(&'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

impl Scene {
    fn new() -> Self {
        let cluster = cluster!(mounts: 2);
        let (far, [here, there]) = (FarMount::new(&cluster), on_both(&cluster, "dir"));
        fs::create_dir(&there).unwrap();
        chmod(&there, 0o777);
        far.set_round_trip(ROUND_TRIP);
        Self { here, there, far, cluster }
    }

    /// Runs `story` while other threads of the first node keep making files in the directory.
    fn in_crowd<T>(&self, story: impl FnOnce() -> T) -> T {
        let (is_over, before) = (&AtomicBool::new(false), self.far.early_creates());
        thread::scope(|threads| {
            let _ending = Ending(is_over);
            for rank in 0..6 {
                threads.spawn(move || {
                    thread::sleep(rank * ROUND_TRIP / 6);
                    while !is_over.load(Relaxed) {
                        File::create_new(self.here.join(format!(".{}", fastrand::u64(..))))
                            .unwrap();
                    }
                });
            }
            self.await_early_creates(before + 6);
            story()
        })
    }

    fn await_early_creates(&self, count: u64) {
        let has_come = || self.far.early_creates() >= count;
        eventually("creates are answered early", Duration::from_secs(60), has_come);
    }

    /// Begins `call` while the create of `dir/new` has been answered early and is held back. Returns its outcome, and
    /// that file.
    fn while_pending<T: Send>(&self, dir: &Path, call: impl Fn(&Path) -> T + Sync) -> (T, File) {
        let new = &dir.join("new");
        let rises_above = |count| {
            let has_risen = |_| {
                thread::sleep(ROUND_TRIP / 4);
                self.far.early_creates() > count
            };
            (0..80).any(has_risen)
        };
        // A busy machine may keep the threads apart, or let a lease lapse.
        for trial in 0..10 {
            self.far.set_round_trip(3 * ROUND_TRIP);
            let outcome = thread::scope(|threads| {
                let before = self.far.early_creates();
                for rank in 0..3 {
                    threads.spawn(move || {
                        File::create_new(dir.join(format!("{trial}.{rank}"))).unwrap()
                    });
                }
                rises_above(before).then_some(())?;
                let hold = self.far.hold();
                thread::sleep(ROUND_TRIP);
                let before = self.far.early_creates();
                let create = threads.spawn(|| File::create_new(new).unwrap());
                rises_above(before).then_some(())?;
                let call = threads.spawn(|| call(new));
                thread::sleep(3 * ROUND_TRIP);
                drop(hold);
                Some((call.join().unwrap(), create.join().unwrap()))
            });
            self.far.set_round_trip(Duration::ZERO);
            match outcome {
                Some(outcome) => return outcome,
                None => _ = fs::remove_file(new),
            }
        }
        panic!("no create was answered early");
    }
}

fn open(path: &Path, flags: i32) -> io::Result<File> {
    File::options().write(true).custom_flags(libc::O_CREAT | flags).open(path)
}

fn watch(dir: &Path) -> OwnedFd {
    let watcher = inotify::init(inotify::CreateFlags::NONBLOCK | inotify::CreateFlags::CLOEXEC);
    let watcher = watcher.unwrap();
    inotify::add_watch(&watcher, dir, inotify::WatchFlags::ALL_EVENTS).unwrap();
    watcher
}

/// The names of which it has been told.
fn events(watcher: &OwnedFd) -> Vec<String> {
    let mut buffer = [std::mem::MaybeUninit::uninit(); 4096];
    let (mut reader, mut names) = (inotify::Reader::new(watcher, &mut buffer), Vec::new());
    while let Ok(event) = reader.next() {
        names.extend(event.file_name().map(|it| it.to_string_lossy().into_owned()));
    }
    names
}

#[test]
fn a_file_made_in_a_crowd_has_one_number_and_its_handle_works_on_every_node() {
    let scene = Scene::new();
    let (Scene { here, there, cluster, .. }, name) = (&scene, "new");
    let mut file = scene.in_crowd(|| open(&here.join(name), 0).unwrap());
    file.write_all(b"text").unwrap();
    let listed = fs::read_dir(here).unwrap().flatten().find(|it| it.file_name() == name);
    let number = there.join(name).metadata().unwrap().ino();
    assert_eq!([file.metadata().unwrap().ino(), listed.unwrap().ino()], [number; 2]);
    for (mount, dir) in [(0, here), (1, here), (0, there)] {
        let opened = open_by_handle(&cluster.mount(mount), &dir.join(name), libc::O_RDONLY);
        assert_eq!(io::read_to_string(opened.unwrap()).unwrap(), "text");
    }
}

#[test]
fn an_open_in_a_crowd_meets_what_has_its_name_as_a_lone_one_does() {
    let scene = Scene::new();
    let Scene { here, there, .. } = &scene;
    for name in ["taken", "kept", "emptied", "private"] {
        fs::write(there.join(name), "old").unwrap();
    }
    fs::create_dir(there.join("dir")).unwrap();
    mknodat(CWD, there.join("fifo"), FileType::Fifo, Mode::RWXU, 0).unwrap();
    symlink("target", there.join("dangling")).unwrap();
    scene.in_crowd(|| {
        assert_eq!(errno(open(&here.join("taken"), libc::O_EXCL)), libc::EEXIST);
        assert_eq!(
            errno(as_user(USER, || open(&here.join("private"), libc::O_TRUNC))),
            libc::EACCES
        );
        assert_eq!(errno(open(&here.join("dir"), 0)), libc::EISDIR);
        assert_eq!(errno(open(&here.join("fifo"), libc::O_NONBLOCK)), libc::ENXIO);
        for (name, flags) in [("kept", 0), ("emptied", libc::O_TRUNC), ("dangling", 0)] {
            open(&here.join(name), flags).unwrap();
        }
    });
    let read = |name| fs::read_to_string(there.join(name)).unwrap();
    let texts = ["taken", "kept", "private", "emptied", "target"].map(read);
    assert_eq!(texts, ["old", "old", "old", "", ""]);
}

#[test]
fn a_create_in_a_crowd_gets_its_shards_refusal_or_the_owner_that_its_shard_has_chosen() {
    let scene = Scene::new();
    let Scene { here, there, cluster, .. } = &scene;
    chown(there, None, Some(77)).unwrap();
    chmod(there, 0o2777);
    scene.in_crowd(|| {
        let sealed =
            || File::options().append(true).create(true).mode(0o400).open(here.join("sealed"));
        let mut file = as_user(USER, sealed).unwrap();
        file.write_all(b"text").unwrap();
        let attr = file.metadata().unwrap();
        assert_eq!((attr.uid(), attr.gid(), attr.mode()), (USER, 77, 0o100400));
        run(cluster.tool(&format!("setquota -u {USER} --inode-hardlimit 1")).arg(there));
        for flags in [libc::O_EXCL, 0] {
            assert_eq!(errno(as_user(USER, || open(&here.join("over"), flags))), libc::EDQUOT);
        }
    });
    assert!(!here.join("over").exists());
}

#[test]
fn of_two_nodes_crowds_that_want_the_same_names_one_thread_makes_each() {
    let scene = Scene::new();
    for (flags, winners) in [(libc::O_EXCL, 1), (0, 8)] {
        let names = &Vec::from_iter((0..5).map(|it| format!("{flags}.{it}")));
        let race = |dir: &Path| {
            let open = |name| open(&dir.join(name), flags).map(|it| it.metadata().unwrap().ino());
            Vec::from_iter(names.iter().map(open).map(|it| it.map_err(|it| it.raw_os_error())))
        };
        let all: Vec<_> = scene.in_crowd(|| {
            thread::scope(|threads| {
                let dirs = [&scene.here, &scene.there].into_iter().cycle().take(8);
                let ranks = Vec::from_iter(dirs.map(|dir| threads.spawn(|| race(dir))));
                ranks.into_iter().map(|it| it.join().unwrap()).collect()
            })
        });
        for (at, name) in names.iter().enumerate() {
            let made = Ok(scene.there.join(name).metadata().unwrap().ino());
            let count = |wanted| all.iter().filter(|it| it[at] == wanted).count();
            assert_eq!([count(made), count(Err(Some(libc::EEXIST)))], [winners, 8 - winners]);
        }
    }
}

/// A create whose answer an eviction takes may have applied, and then its second try meets the id of its first.
#[test]
fn an_evicted_crowd_gets_its_files_or_eio() {
    let scene = Scene::new();
    let Scene { here, cluster, far, .. } = &scene;
    let host = cluster.json("clients")["clients"][0]["host"].as_str().unwrap().to_owned();
    let is_over = &AtomicBool::new(false);
    thread::scope(|threads| {
        let _ending = Ending(is_over);
        for rank in 0..12 {
            threads.spawn(move || {
                thread::sleep(rank * ROUND_TRIP / 12);
                for nth in (0..).take_while(|_| !is_over.load(Relaxed)) {
                    let opened = open(&here.join(format!("{rank}.{nth}")), 0);
                    if let Err(error) = opened.and_then(|it| it.metadata()) {
                        assert_eq!(error.raw_os_error(), Some(libc::EIO));
                    }
                }
            });
        }
        for _ in 0..5 {
            // A mount goes on for a moment after its eviction, and only then gets a new session.
            let has_session = || cluster.json("clients")["clients"][0].is_object();
            eventually("the mount has a session", Duration::from_secs(60), has_session);
            scene.await_early_creates(far.early_creates() + 24);
            // Creates go on in an evicted session until its shards have heard of that.
            let is_back = || cluster.json("clients")["clients"][0]["host"] == host.as_str();
            eventually("the mount has a session", Duration::from_secs(60), is_back);
            cluster.json(&format!("evict --host {host}"));
        }
        scene.await_early_creates(far.early_creates() + 24);
    });
}

#[test]
fn a_call_on_a_name_or_a_directory_waits_for_the_creates_that_the_kernel_has_let_in() {
    let scene = Scene::new();
    let dir = |name: &str| {
        fs::create_dir(scene.here.join(name)).unwrap();
        scene.here.join(name)
    };
    let (number, file) = scene.while_pending(&dir("stat"), |it| it.metadata().unwrap().ino());
    assert_eq!(number, file.metadata().unwrap().ino());
    assert_eq!(fs::read_link(path_of(&file)).unwrap(), scene.here.join("stat/new"));

    let moved = scene.here.join("rename/moved");
    let ((), file) = scene.while_pending(&dir("rename"), |it| fs::rename(it, &moved).unwrap());
    assert_eq!(fs::read_link(path_of(&file)).unwrap(), moved);

    let ((), mut file) = scene.while_pending(&dir("unlink"), |it| fs::remove_file(it).unwrap());
    assert_eq!((file.write(b"x").unwrap(), file.metadata().unwrap().nlink()), (1, 0));

    let list = |it: &Path| {
        fs::read_dir(it.parent().unwrap()).unwrap().any(|name| name.unwrap().path() == it)
    };
    assert!(scene.while_pending(&dir("list"), list).0);

    let remove = |it: &Path| errno(fs::remove_dir(it.parent().unwrap()));
    assert_eq!(scene.while_pending(&dir("rmdir"), remove).0, libc::ENOTEMPTY);
}

#[test]
fn a_watcher_hears_of_no_create_that_fails() {
    let scene = Scene::new();
    let Scene { here, there, .. } = &scene;
    let taken = Vec::from_iter((0..40).map(|it| format!("taken{it}")));
    taken.iter().for_each(|it| fs::write(there.join(it), "").unwrap());
    let heard = scene.in_crowd(|| {
        thread::scope(|threads| {
            // The watch begins among creates that have been answered and are going to fail.
            for names in taken.chunks(5) {
                threads.spawn(move || {
                    for name in names {
                        assert_eq!(errno(open(&here.join(name), libc::O_EXCL)), libc::EEXIST);
                    }
                });
            }
            thread::sleep(ROUND_TRIP * 3 / 2);
            watch(here)
        })
    });
    open(&here.join("new"), 0).unwrap();
    let heard = events(&heard);
    assert!(heard.contains(&"new".into()), "{heard:?}");
    assert!(!heard.iter().any(|it| it.starts_with("taken")), "{heard:?}");
}

/// The kernel releases the handle of the first try only when the `open` returns.
#[test]
fn a_watch_begins_though_an_open_of_a_crowd_waits_at_a_fifo() {
    let scene = Scene::new();
    let Scene { here, there, .. } = &scene;
    mknodat(CWD, there.join("fifo"), FileType::Fifo, Mode::RWXU, 0).unwrap();
    thread::scope(|threads| {
        scene.in_crowd(|| {
            threads.spawn(|| open(&here.join("fifo"), 0).unwrap());
            scene.await_early_creates(scene.far.early_creates() + 30);
        });
        let (send, watched) = mpsc::channel();
        threads.spawn(move || send.send(watch(here)));
        let watched = watched.recv_timeout(Duration::from_secs(30));
        File::open(here.join("fifo")).unwrap();
        watched.unwrap();
    });
}

#[test]
fn no_create_is_answered_early_once_fanotify_may_watch_the_mount() {
    let scene = Scene::new();
    // SAFETY: it takes no pointer.
    let group = unsafe { libc::fanotify_init(libc::FAN_CLOEXEC, libc::O_RDONLY as u32) };
    let group = nix::errno::Errno::result(group);
    let (Ok(group), root) = (group, File::open(scene.cluster.mount(0)).unwrap()) else {
        return assert_eq!(group, Err(nix::errno::Errno::ENOSYS));
    };
    let (how, what) = (libc::FAN_MARK_ADD | libc::FAN_MARK_MOUNT, libc::FAN_CLOSE_WRITE);
    scene.in_crowd(|| {
        // SAFETY: without a path it marks the descriptor.
        let marked =
            unsafe { libc::fanotify_mark(group, how, what, root.as_raw_fd(), std::ptr::null()) };
        assert_eq!(marked, 0);
        let before = scene.far.early_creates();
        open(&scene.here.join("new"), 0).unwrap();
        assert_eq!(scene.far.early_creates(), before);
    });
    nix::unistd::close(group).unwrap();
}

/// If the kernel has gone by a mode that forbids a create, it takes "absent" for the last word.
#[test]
fn an_old_file_opens_in_a_crowd_while_another_node_keeps_changing_who_may_create() {
    let scene = Scene::new();
    let Scene { here, there, far, .. } = &scene;
    for name in 0..200 {
        fs::write(there.join(name.to_string()), "").unwrap();
        chmod(&there.join(name.to_string()), 0o666);
    }
    let is_over = AtomicBool::new(false);
    scene.in_crowd(|| {
        far.set_round_trip(Duration::from_millis(2));
        thread::scope(|threads| {
            let _ending = Ending(&is_over);
            let modes = [0o755, 0o777].into_iter().cycle().take_while(|_| !is_over.load(Relaxed));
            threads.spawn(|| modes.for_each(|mode| chmod(there, mode)));
            as_user(USER, || {
                (0..200).for_each(|it| _ = open(&here.join(it.to_string()), 0).unwrap())
            });
        })
    });
}
