//! What an unprivileged user may try against the mount's daemon, and against other users.

use std::ffi::CString;
use std::fs::{self, File, Permissions};
use std::io::{self, IoSlice, Write};
use std::mem::MaybeUninit;
use std::net::{TcpListener, TcpStream};
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, chown};
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, CWD, FallocateFlags, FileType, Mode, StatxFlags, inotify};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use rustix::net::{
    self, AddressFamily, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
    SocketAddrUnix, SocketType,
};
use rustix::thread::{CapabilitySet, CapabilitySets, Gid, Uid};
use serde::de::DeserializeOwned;
use shoal_bypass::message::{
    Greeting, Known, Nonce, OpenDirectory, REMOVE_XATTR, Removal, Reply, Request, XATTR,
    connection_name,
};
use shoal_proto::codec;
use shoal_proto::meta::Expiry;
use shoal_proto::timeouts::LEASE;
use shoal_testkit::{TestCluster, chmod, cluster, eventually, path_of, run};

use super::{errno, on_both, remount, with_own_descriptors};
use crate::library::{Counts, LeaseWindow};
use crate::preload::answers::{await_service, learn, size};

const USER: u32 = 1000;
const STRANGER: u32 = 1001;

/// Changes the user of this thread alone.
fn become_user(user: u32, groups: &[u32]) {
    let (uid, gid) = (Uid::from_raw(user), Gid::from_raw(user));
    let groups = Vec::from_iter(groups.iter().copied().map(Gid::from_raw));
    rustix::thread::set_thread_groups(&groups).unwrap();
    rustix::thread::set_thread_res_gid(gid, gid, gid).unwrap();
    rustix::thread::set_thread_res_uid(uid, uid, uid).unwrap();
}

fn on_a_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(work).join().unwrap())
}

pub fn as_user<T: Send>(user: u32, work: impl FnOnce() -> T + Send) -> T {
    on_a_thread(|| {
        become_user(user, &[]);
        work()
    })
}

fn without_capabilities<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    on_a_thread(|| {
        let (none, sets) = (CapabilitySet::empty(), rustix::thread::capabilities(None).unwrap());
        rustix::thread::set_capabilities(None, CapabilitySets { effective: none, ..sets }).unwrap();
        work()
    })
}

fn give(path: &Path, owner: u32, group: u32, mode: u32) {
    chown(path, Some(owner), Some(group)).unwrap();
    chmod(path, mode);
}

fn users_directory(path: PathBuf, mode: u32) -> PathBuf {
    fs::create_dir(&path).unwrap();
    give(&path, USER, USER, mode);
    path
}

/// A directory that has split, and that anybody may change.
fn filled_directory(cluster: &TestCluster, names: usize) -> PathBuf {
    let made = cluster.json(&format!("bench checkpoint --clients 20 --ranks {names} --bytes 0"));
    let dir = cluster.mount(0).join(made["directory"].as_str().unwrap().trim_matches('/'));
    give(&dir, 0, 0, 0o777);
    dir
}

/// A connection to the daemon's socket, without the library's good manners.
struct Intruder(OwnedFd, PathBuf, Nonce);

impl Intruder {
    fn receive_descriptor(&self) -> Option<File> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut control, mut done) = (net::RecvAncillaryBuffer::new(&mut space), [0]);
        let flags = RecvFlags::CMSG_CLOEXEC;
        net::recvmsg(&self.0, &mut [io::IoSliceMut::new(&mut done)], &mut control, flags).unwrap();
        let net::RecvAncillaryMessage::ScmRights(mut passed) = control.drain().next()? else {
            return None;
        };
        passed.next().map(File::from)
    }

    fn connect(dir: &Path) -> Self {
        let address = xattr::get(dir, XATTR).unwrap().unwrap();
        let socket = net::socket(AddressFamily::UNIX, SocketType::SEQPACKET, None).unwrap();
        net::connect(&socket, &SocketAddrUnix::new(address).unwrap()).unwrap();
        Self(socket, dir.into(), Nonce::default())
    }

    fn enter(dir: &Path) -> io::Result<Self> {
        let mut intruder = Self::connect(dir);
        intruder.2 = intruder.receive::<Greeting>().unwrap().nonce;
        xattr::set(dir, XATTR, &intruder.2)?;
        intruder.receive::<Reply>().unwrap();
        Ok(intruder)
    }

    fn receive<T: DeserializeOwned>(&self) -> Option<T> {
        let mut message = [0; 256];
        let (length, _) = net::recv(&self.0, &mut message, RecvFlags::empty()).ok()?;
        codec::decode(&message[..length]).ok()
    }

    fn ask(&self, request: &Request) -> Option<Reply> {
        net::send(&self.0, &codec::encode(request), SendFlags::NOSIGNAL).ok()?;
        self.receive()
    }

    /// Whether the socket serves this path at all. It removes the file if this thread has `CAP_SYS_ADMIN`, and only then.
    fn reaches(&self, path: &str) -> bool {
        let (dir, name) = path.rsplit_once('/').unwrap_or(("", path));
        let (dir, names) = (dir.as_bytes(), name.as_bytes());
        let ask = |how| self.ask(&Request::Remove { dir, names, how });
        let is_done = |reply| matches!(reply, Some(Reply::Removed(it)) if it == [Some(Ok(()))]);
        let carry_out = || {
            let name = format!("{REMOVE_XATTR}{}", connection_name(&self.2));
            codec::decode(&xattr::get_deref(&self.1, name).ok()??).ok()
        };
        // A purge's request has no second step, so only the socket's own checks can refuse it.
        let is_served = is_done(ask(Removal::Expire(Expiry::Watch)));
        let powers = rustix::thread::capabilities(None).unwrap().effective;
        let may_remove = is_served && powers.contains(CapabilitySet::SYS_ADMIN);
        let too_early = ask(Removal::Expire(Expiry::Remove { since: Default::default() }));
        assert_eq!(matches!(too_early, Some(Reply::Removed(_))), may_remove);
        assert!(matches!(ask(Removal::Unlink), None | Some(Reply::Declined)));
        assert_eq!(is_done(carry_out()), may_remove);
        is_served
    }
}

/// Gives this thread, and the commands that it runs, mounts of their own.
fn unshare_mounts() {
    // SAFETY: the table of descriptors stays shared.
    assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNS) }, 0);
    run(Command::new("mount").args(["--make-rprivate", "/"]));
}

/// Runs `work` as `USER`, and then as root. The function that it is given has root [`bind`] a path meanwhile.
fn with_own_mounts(work: impl Fn(&dyn Fn(&Path, &str)) + Sync) {
    let work = &work;
    let run_as = |user| {
        on_a_thread(|| {
            unshare_mounts();
            let (order, orders) = mpsc::channel::<(PathBuf, String)>();
            let (done, is_done) = mpsc::channel();
            thread::scope(|scope| {
                scope.spawn(move || {
                    become_user(user, &[]);
                    work(&|path, options| {
                        order.send((path.into(), options.into())).unwrap();
                        is_done.recv().unwrap()
                    });
                });
                for (path, options) in orders {
                    bind(&path, &options);
                    done.send(()).unwrap();
                }
                drop(done);
            });
        })
    };
    [USER, 0].into_iter().for_each(run_as);
}

fn bind(path: &Path, options: &str) {
    run(Command::new("mount").args(["-o", options]).args([path, path]));
}

#[test]
fn groups_count_whatever_a_thread_is_called() {
    let cluster = cluster!(mounts: 1);
    let [granted, denied] = [0o640, 0o604].map(|mode| {
        let path = cluster.mount(0).join(format!("{mode:o}"));
        fs::write(&path, "text").unwrap();
        give(&path, STRANGER, 77, mode);
        path
    });
    for name in [c"half a \xe6\xb0", c"x\nGroups:\t5"] {
        on_a_thread(|| {
            rustix::thread::set_name(name).unwrap();
            become_user(USER, &[77]);
            assert_eq!(fs::read(&granted).unwrap(), b"text");
            assert_eq!(errno(fs::read(&denied)), libc::EACCES);
        });
    }
}

#[test]
fn modes_guard_watches_sockets_fifos_and_dots() {
    let cluster = cluster!(mounts: 2);
    let path = |name| cluster.mount(0).join(name);
    let _listener = UnixListener::bind(path("socket")).unwrap();
    rustix::fs::mknodat(CWD, path("fifo"), FileType::Fifo, Mode::empty(), 0).unwrap();
    fs::create_dir(path("dir")).unwrap();
    fs::write(path("file"), "").unwrap();
    let attempts = || {
        let watcher = inotify::init(inotify::CreateFlags::empty()).unwrap();
        let watch = |name| inotify::add_watch(&watcher, path(name), inotify::WatchFlags::MODIFY);
        let results = [
            watch("dir").map(drop).map_err(Into::into),
            watch("file").map(drop).map_err(Into::into),
            UnixStream::connect(path("socket")).map(drop),
            File::options().read(true).write(true).open(path("fifo")).map(drop),
            path("dir/.").metadata().map(drop),
            path("dir/..").metadata().map(drop),
        ];
        results.map(|result| result.err().and_then(|error| error.raw_os_error()))
    };

    // Another client changes the modes, so what the kernel has seen before must not count.
    for (mode, strangers_error) in [(0o777, None), (0o700, Some(libc::EACCES)), (0o777, None)] {
        for name in ["socket", "fifo", "dir", "file"] {
            give(&cluster.mount(1).join(name), USER, USER, mode);
        }
        assert_eq!(as_user(STRANGER, attempts), [strangers_error; 6]);
        assert_eq!(as_user(USER, attempts), [None; 6]);
    }
}

#[test]
fn an_open_directory_can_be_read_whatever_its_mode_has_become() {
    let cluster = cluster!(mounts: 1);
    let dir = users_directory(cluster.mount(0).join("dir"), 0o700);
    as_user(USER, || {
        fs::write(dir.join("file"), "").unwrap();
        let stream = fs::read_dir(&dir).unwrap();
        chmod(&dir, 0o000);
        assert_eq!(Vec::from_iter(stream.map(|entry| entry.unwrap().file_name())), ["file"]);
        assert_eq!(errno(fs::read_dir(&dir)), libc::EACCES);
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn checking_permissions_in_a_split_directory_costs_no_request() {
    const FILES: u64 = 10;
    let cluster = cluster!(mounts: 1, meta: 4);
    let (observer, dir) = (cluster.client().await, filled_directory(&cluster, 1000));
    // So few names do not split it, and a later round's would, in the midst of the count.
    xattr::set(&dir, "shoal.stripes", b"0").unwrap();
    // A machine too busy to finish a round within a lease gets another.
    for round in 0..100 {
        let path = |number| dir.join(format!("{round}.{number}"));
        // A lease that is nearly over would lapse before its renewal is back.
        thread::sleep(LEASE);
        let window = LeaseWindow::open(&observer).await;
        File::create_new(path(FILES)).unwrap();
        let before = Counts::take(&observer).await;
        as_user(USER, || {
            for number in 0..FILES {
                File::create_new(path(number)).unwrap();
                assert!(!dir.join(format!("{round}.absent")).exists());
            }
        });
        if let Some(counts) = window.counts_since(&before).await
            && round > 0
        {
            // The one lookup is of the name that is absent.
            return assert_eq!(counts, Counts::of([("lookup", 1), ("create", FILES)]));
        }
    }
    panic!("no round was done within a lease");
}

#[test]
fn a_stat_of_a_split_directory_is_exact_among_checks_of_its_permissions() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "dir");
    fs::create_dir(&here).unwrap();
    xattr::set(&here, "shoal.stripes", b"0").unwrap();
    let (open, link) = (File::open(&here).unwrap(), cluster.scratch("link"));
    std::os::unix::fs::symlink(&here, &link).unwrap();
    thread::scope(|scope| {
        let stats = scope.spawn(|| {
            for names in 1..=100 {
                fs::create_dir(there.join(names.to_string())).unwrap();
                let by_path = [&here, &here.join("."), &here.join("1/.."), &link].map(fs::metadata);
                for seen in by_path.into_iter().chain([open.metadata()]).map(Result::unwrap) {
                    assert_eq!((seen.size(), seen.nlink()), (names, names + 2));
                }
            }
        });
        while !stats.is_finished() {
            assert!(!here.join("absent").exists());
        }
    });
}

#[test]
fn the_library_serves_a_user_from_roots_directory() {
    let cluster = cluster!(mounts: 1);
    let file = users_directory(cluster.mount(0).join("dir"), 0o700).join("file");
    give(&cluster.mount(0), 0, 0, 0o711);
    as_user(USER, || {
        fs::write(&file, "").unwrap();
        await_service(&cluster.mount(0));
        let path = CString::new(file.to_str().unwrap()).unwrap();
        // SAFETY: the descriptor is new, and ours.
        drop(unsafe {
            OwnedFd::from_raw_fd(shoal_bypass::open(&path, libc::O_RDWR).unwrap().unwrap())
        });
    });
}

/// The library of release 0.5 asks for these, and goes to the kernel if they are declined.
#[test]
fn the_socket_makes_and_empties_no_file() {
    let cluster = cluster!(mounts: 1);
    let [old, new] = ["old", "new"].map(|name| cluster.mount(0).join(name));
    fs::write(&old, "text").unwrap();
    let library = Intruder::enter(&cluster.mount(0)).unwrap();
    let open =
        |path, flags| library.ask(&Request::Find { path, from: None, flags, unused: (0o644, 0) });
    for path in [b"old", b"new"] {
        assert!(matches!(open(path, libc::O_WRONLY | libc::O_CREAT), Some(Reply::Declined)));
    }
    assert!(matches!(open(b"old", libc::O_WRONLY | libc::O_TRUNC), Some(Reply::Found { .. })));
    assert_eq!((fs::read(old).unwrap(), new.exists()), (b"text".into(), false));
}

#[test]
fn the_socket_removes_only_for_an_administrator() {
    let cluster = cluster!(mounts: 1);
    let job = users_directory(cluster.mount(0).join("job"), 0o700);
    fs::write(job.join("file"), "").unwrap();
    let stays = || Intruder::enter(&job).unwrap().reaches("file") && job.join("file").exists();
    assert!(as_user(USER, stays));
    on_a_thread(|| {
        let (earlier, mut sets) =
            (Intruder::enter(&job).unwrap(), rustix::thread::capabilities(None).unwrap());
        sets.effective -= CapabilitySet::SYS_ADMIN;
        rustix::thread::set_capabilities(None, sets).unwrap();
        assert!(earlier.reaches("file") && stays());
    });
    assert!(!stays());
}

#[test]
fn the_socket_leads_past_no_mount() {
    let cluster = cluster!(mounts: 1);
    let job = users_directory(cluster.mount(0).join("job"), 0o700);
    let [inputs, _] = ["inputs", "later"].map(|name| users_directory(job.join(name), 0o700));
    for name in ["scratch", "bound", "inputs/file", "later/file"] {
        fs::write(job.join(name), "").unwrap();
    }
    with_own_mounts(|bind| {
        let early = Intruder::enter(&job).unwrap();
        assert!(early.reaches("scratch"));
        bind(&job.join("later"), "bind,ro");
        assert!(!early.reaches("later/file"));

        bind(&inputs, "bind,ro");
        bind(&job.join("bound"), "bind,ro");
        assert_eq!(errno(Intruder::enter(&inputs)), libc::EROFS);
        for intruder in [early, Intruder::enter(&job).unwrap()] {
            assert!(!intruder.reaches("inputs/file") && !intruder.reaches("bound"));
        }
    });
}

#[test]
fn a_connection_does_not_outlast_a_remount_for_reading_only() {
    let cluster = cluster!(mounts: 1);
    let job = users_directory(cluster.mount(0).join("job"), 0o700);
    fs::write(job.join("file"), "").unwrap();
    with_own_mounts(|bind| {
        bind(&job, "bind");
        let intruder = Intruder::enter(&job).unwrap();
        bind(&job, "remount,bind,ro");
        assert!(!intruder.reaches("file"));
    });
}

#[test]
fn a_user_who_may_not_add_names_is_still_told_of_one_that_exists() {
    let cluster = cluster!(mounts: 2);
    fs::write(cluster.mount(1).join("taken"), "").unwrap();
    let create = |name| as_user(USER, || errno(File::create_new(cluster.mount(0).join(name))));
    assert_eq!([create("taken"), create("free")], [libc::EEXIST, libc::EACCES]);
}

#[test]
fn a_connection_outlasts_mounts_elsewhere() {
    let cluster = cluster!(mounts: 1);
    let (job, elsewhere) = (cluster.mount(0).join("job"), cluster.scratch("elsewhere"));
    fs::write(users_directory(job.clone(), 0o700).join("file"), "").unwrap();
    fs::create_dir(&elsewhere).unwrap();
    with_own_mounts(|bind| {
        let guest = Intruder::enter(&job).unwrap();
        bind(&elsewhere, "bind,ro");
        assert!(guest.reaches("file"));
    });
}

#[test]
fn a_connection_ends_with_the_thread_that_was_vouched_for() {
    let cluster = cluster!(mounts: 1);
    let job = users_directory(cluster.mount(0).join("job"), 0o700);
    fs::write(job.join("file"), "").unwrap();
    let (orphan, thread) =
        as_user(USER, || (Intruder::enter(&job).unwrap(), rustix::thread::gettid().as_raw_pid()));
    let is_gone = || !Path::new(&format!("/proc/{thread}")).exists();
    eventually("it is gone", Duration::from_secs(60), is_gone);
    // Or the daemon would go by the groups of nobody, or of whoever has that id next.
    assert!(!as_user(USER, || orphan.reaches("file")));
}

#[test]
fn root_without_capabilities_is_refused_what_the_kernel_would_refuse() {
    let cluster = cluster!(mounts: 1);
    let (root, dir) = (cluster.mount(0), users_directory(cluster.mount(0).join("dir"), 0o700));
    let (file, shared) = (dir.join("file"), users_directory(root.join("shared"), 0o777));
    fs::write(&file, "text").unwrap();
    xattr::set(&shared, "trusted.note", b"").unwrap();
    await_service(&dir);
    on_a_thread(|| {
        let earlier = Intruder::enter(&root).unwrap();
        learn(|| assert_eq!(size(&file), Some(Ok(4))));
        let (none, sets) = (CapabilitySet::empty(), rustix::thread::capabilities(None).unwrap());
        rustix::thread::set_capabilities(None, CapabilitySets { effective: none, ..sets }).unwrap();

        assert_eq!(size(&file), None);
        assert!(!earlier.reaches("dir/file"));
        assert_eq!(errno(Intruder::enter(&root)), libc::EPERM);
        assert_eq!(xattr::list(&shared).unwrap().count(), 0);
        for name in ["shoal.project", "shoal.stripes", "system.shoal.limit"] {
            assert_eq!(errno(xattr::set(&shared, name, b"2")), libc::EPERM, "{name}");
        }
    });
    assert!(file.exists());
}

/// There a user may `chroot`, and so hide the mounts that confine them from their table.
#[test]
fn the_socket_serves_a_user_namespace_only_on_a_node_of_one_user() {
    let cluster = cluster!(mounts: 1);
    let enter = || {
        let (mut child, dir) = (Command::new("/bin/true"), cluster.mount(0));
        let enter = move || {
            // SAFETY: this is the child's only thread.
            assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWUSER) }, 0);
            Intruder::enter(&dir).map(drop)
        };
        // SAFETY: it takes no lock but that of `malloc`, which `fork` leaves usable.
        unsafe { child.uid(USER).gid(USER).pre_exec(enter) }.status()
    };
    assert_eq!(errno(enter()), libc::EPERM);
    let _daemon = remount(&cluster, "single_user");
    enter().unwrap();
}

#[test]
fn what_a_thread_knows_ends_with_its_rights_its_user_and_its_mounts() {
    let cluster = cluster!(mounts: 2);
    let dir = users_directory(cluster.mount(0).join("dir"), 0o755);
    let (file, elsewhere) = (dir.join("file"), cluster.mount(1).join("dir"));
    fs::write(&file, "text").unwrap();
    await_service(&dir);
    let learn_the_file = || learn(|| assert_eq!(size(&file), Some(Ok(4))));
    let chmod =
        |mode| as_user(USER, || fs::set_permissions(&elsewhere, Permissions::from_mode(mode)));
    on_a_thread(|| {
        unshare_mounts();
        learn_the_file();
        run(Command::new("mount").args(["-t", "tmpfs", "none"]).arg(&dir));
        assert_eq!(size(&file), None);
    });
    on_a_thread(|| {
        learn_the_file();
        chmod(0o700).unwrap();
        learn_the_file();
        become_user(STRANGER, &[]);
        assert_eq!(size(&file), Some(Err(libc::EACCES)));
    });
    chmod(0o755).unwrap();
    thread::scope(|scope| {
        let file = &file;
        let (learnt, is_learnt) = std::sync::mpsc::sync_channel(0);
        scope.spawn(move || {
            become_user(STRANGER, &[]);
            learn_the_file();
            // The second waits for the change.
            (0..2).for_each(|_| learnt.send(()).unwrap());
            assert_eq!(size(file), Some(Err(libc::EACCES)));
        });
        is_learnt.recv().unwrap();
        chmod(0o700).unwrap();
        is_learnt.recv().unwrap();
    });
}

#[test]
fn nobody_can_write_the_board_or_ask_from_a_directory_that_they_do_not_have_open() {
    let cluster = cluster!(mounts: 1);
    let (root, dir) = (cluster.mount(0), users_directory(cluster.mount(0).join("dir"), 0o755));
    fs::write(dir.join("file"), "text").unwrap();
    let intruder = Intruder::connect(&root);
    xattr::set(&root, XATTR, &intruder.receive::<Greeting>().unwrap().nonce).unwrap();
    let board = intruder.receive_descriptor().expect("no board");
    let reopened = File::options().read(true).write(true).open(path_of(&board)).unwrap();
    for board in [board, reopened] {
        assert!(board.write_at(&[0xff], 0).is_err() && board.set_len(0).is_err());
        let (rights, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED);
        // SAFETY: the kernel chooses the address.
        assert!(unsafe { mmap(std::ptr::null_mut(), 1, rights, flags, &board, 0) }.is_err());
    }

    let (open_root, open_dir) = (File::open(&root).unwrap(), File::open(&dir).unwrap());
    let ask = |open: &File| {
        let (descriptor, inode) = (open.as_raw_fd(), open_dir.metadata().unwrap().ino());
        let mount = rustix::fs::statx(open, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID)
            .unwrap()
            .stx_mnt_id;
        let request =
            Request::Stat { path: b"file", from: Some(OpenDirectory { descriptor, mount, inode }) };
        net::send(&intruder.0, &codec::encode(&request), SendFlags::NOSIGNAL).unwrap();
        intruder.receive().unwrap()
    };
    assert!(matches!(ask(&open_root), Reply::Declined));
    assert!(matches!(ask(&open_dir), Reply::Stat(_)));
}

#[test]
fn a_mirror_takes_its_ticket_and_cannot_be_changed() {
    let cluster = cluster!(mounts: 1);
    let (root, path) = (cluster.mount(0), cluster.mount(0).join("file"));
    fs::write(&path, "text").unwrap();
    chmod(&path, 0o644);
    as_user(1000, || {
        let (file, intruder, mut terms) =
            (File::open(&path).unwrap(), Intruder::enter(&root).unwrap(), None);
        eventually("the file is lent", Duration::from_secs(60), || {
            terms = shoal_bypass::ask_for_loan(file.as_raw_fd(), 0..4);
            terms.is_some()
        });
        let fetch = |ticket| {
            net::send(
                &intruder.0,
                &codec::encode(&Request::Mirror { ticket }),
                SendFlags::NOSIGNAL,
            )
            .unwrap();
            intruder.receive_descriptor()
        };
        assert!(fetch([0; 16]).is_none());
        let mirror = fetch(terms.unwrap().ticket).unwrap();
        assert!(io::read_to_string(&mirror).unwrap().ends_with("text"));
        assert!(
            mirror.write_at(b"x", 0).is_err()
                && mirror.set_permissions(Permissions::from_mode(0o666)).is_err()
        );
        assert!(File::options().write(true).open(path_of(&mirror)).is_err());
    });
}

#[test]
fn a_refusal_does_not_tell_which_names_others_have_looked_up() {
    let cluster = cluster!(mounts: 1);
    let (root, dir) = (cluster.mount(0), users_directory(cluster.mount(0).join("dir"), 0o700));
    fs::write(dir.join("file"), "text").unwrap();
    let ask_as = |user| {
        fs::metadata(dir.join("file")).unwrap();
        as_user(user, || {
            let intruder = Intruder::enter(&root).unwrap();
            let request = Request::Stat { path: b"dir/file", from: None };
            net::send(&intruder.0, &codec::encode(&request), SendFlags::NOSIGNAL).unwrap();
            intruder.receive::<(Reply, Vec<Known>)>().unwrap()
        })
    };
    eventually("the owner is given a proof", Duration::from_secs(60), || {
        let refusal = ask_as(STRANGER);
        assert!(
            matches!(refusal, (Reply::Failed(_), ref known) if known.is_empty()),
            "{refusal:?}"
        );
        ask_as(USER).1.len() == 1
    });
}

#[test]
fn a_descriptor_whose_close_lingers_holds_up_no_call() {
    let cluster = cluster!(mounts: 1);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut clogged = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    clogged.set_nonblocking(true).unwrap();
    while clogged.write(&[0; 1 << 16]).is_ok() {}
    let intruder = as_user(USER, || Intruder::connect(&cluster.mount(0)));
    intruder.receive::<Greeting>().unwrap();

    // So that the daemon's close is the last.
    cluster.pause("mount0");
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let (mut control, passed) = (SendAncillaryBuffer::new(&mut space), [clogged.as_fd()]);
    control.push(SendAncillaryMessage::ScmRights(&passed));
    if net::sendmsg(&intruder.0, &[IoSlice::new(b"x")], &mut control, SendFlags::empty()).is_ok() {
        net::sockopt::set_socket_linger(&clogged, Some(Duration::from_secs(3600))).unwrap();
    }
    drop(clogged);
    cluster.resume("mount0");

    let dir = cluster.mount(0);
    let calls = thread::spawn(move || (0..100).try_for_each(|_| fs::write(dir.join("file"), "x")));
    eventually("root's calls return", Duration::from_secs(60), || calls.is_finished());
    calls.join().unwrap().unwrap();
}

#[test]
fn a_user_who_hoards_connections_leaves_room_for_another() {
    let cluster = cluster!(mounts: 1);
    let dir = cluster.mount(0);
    let greeted = || Some(Intruder::connect(&dir)).filter(|it| it.receive::<Greeting>().is_some());
    let hoard = as_user(USER, || Vec::from_iter(std::iter::from_fn(greeted)));
    assert!(hoard.len() >= 1024);
    assert!(as_user(STRANGER, greeted).is_some());
    drop(hoard);
    eventually("they are given back", Duration::from_secs(60), || as_user(USER, greeted).is_some());
}

fn begun_stream(dir: &Path) -> io::Result<fs::ReadDir> {
    let mut stream = fs::read_dir(dir)?;
    stream.next().unwrap().map(|_| stream)
}

#[test]
fn a_users_directory_streams_are_bounded_and_leave_room_for_others() {
    let cluster = cluster!(mounts: 1);
    let dir = filled_directory(&cluster, 20_000);
    let _daemon = remount(&cluster, "listing_memory=2");
    let hoard = as_user(USER, || {
        // Streams of one state share its names.
        let mut hoard = Vec::from_iter((0..20).map(|_| begun_stream(&dir).unwrap()));
        let refusal = (0..200).find_map(|number| {
            File::create(dir.join(format!("a{number}"))).unwrap();
            begun_stream(&dir).map(|stream| hoard.push(stream)).err()
        });
        assert_eq!(refusal.unwrap().raw_os_error(), Some(libc::ENOMEM));
        hoard
    });
    let names = 20_000 + hoard.len() - 20 + 1;
    let count = || fs::read_dir(&dir).unwrap().map(Result::unwrap).count();
    assert_eq!((count(), as_user(STRANGER, count)), (names, names));

    assert_eq!(hoard.into_iter().next().unwrap().map(Result::unwrap).count(), 20_000 - 1);
    let has_room = || as_user(USER, || begun_stream(&dir).is_ok());
    eventually("the memory is given back", Duration::from_secs(60), has_room);
}

#[test]
fn a_user_lists_more_names_than_their_memory_holds_as_one_snapshot() {
    const NAMES: usize = 150_000;
    let cluster = cluster!(mounts: 1);
    let dir = filled_directory(&cluster, NAMES);
    let _daemon = remount(&cluster, "listing_memory=1");
    let stream = as_user(USER, || begun_stream(&dir).unwrap());
    File::create(dir.join("zz")).unwrap();
    let names = std::collections::HashSet::<_>::from_iter(stream.map(|it| it.unwrap().file_name()));
    assert_eq!(names.len(), NAMES - 1);
}

#[test]
fn writes_that_wait_take_only_so_much_of_the_daemons_memory_and_all_land() {
    with_own_descriptors(|| {
        const WRITERS: u64 = 900;
        const MIB: usize = 1 << 20;
        let cluster = cluster!(mounts: 1);
        let path = cluster.mount(0).join("file");
        let file = File::create(&path).unwrap();
        file.set_len(WRITERS * MIB as u64).and(file.sync_all()).unwrap();
        let daemon = cluster.local().pid(cluster.node("mount0")).unwrap();
        let daemon = procfs::process::Process::new(daemon as i32).unwrap();
        let memory_mib = || daemon.status().unwrap().rssanon.unwrap() >> 10;
        // Each write takes one aligned mebibyte of the same memory, and lands on one of a few.
        let mut source = memmap2::MmapMut::map_anon(8 * MIB).unwrap();
        source.chunks_mut(MIB).zip(1..).for_each(|(chunk, byte)| chunk.fill(byte));
        let (taken_before, before) = (daemon.io().unwrap().rchar, memory_mib());

        let metas = cluster.names(shoal_testkit::Role::Meta);
        metas.iter().for_each(|name| cluster.pause(name));
        let grown = thread::scope(|scope| {
            for (number, bytes) in source.chunks(MIB).enumerate().cycle().take(WRITERS as usize) {
                let file = &file;
                scope.spawn(move || {
                    become_user(USER, &[]);
                    file.write_all_at(bytes, (number * MIB) as u64).unwrap();
                });
            }
            let has_all = || daemon.io().unwrap().rchar - taken_before >= WRITERS * MIB as u64;
            let began = Instant::now();
            // Well before the client would be evicted.
            while !has_all() && began.elapsed() < Duration::from_secs(15) {
                thread::sleep(Duration::from_millis(20));
            }
            let grown = memory_mib().saturating_sub(before);
            metas.iter().for_each(|name| cluster.resume(name));
            grown
        });
        assert!(grown < WRITERS / 2, "the daemon grew by {grown} MiB");
        let mut landed = vec![0; source.len()];
        File::open(&path).unwrap().read_exact_at(&mut landed, 0).unwrap();
        assert!(landed[..] == source[..]);
    });
}

#[test]
fn setuid_outlives_neither_an_empty_chown_nor_a_users_change_through_roots_descriptor() {
    let cluster = cluster!(mounts: 1);
    let tool = cluster.mount(0).join("tool");
    let changes: [fn(&File) -> io::Result<()>; 4] = [
        |file| file.write_all_at(b"x", 0),
        |file| file.set_len(9),
        |file| Ok(rustix::fs::fallocate(file, FallocateFlags::empty(), 0, 99)?),
        |file| std::os::unix::fs::fchown(file, None, None),
    ];
    let left = changes.map(|change| {
        let file = File::create(&tool).unwrap();
        give(&tool, USER, USER, 0o6755);
        file.write_all_at(b"root's", 0).and(file.sync_all()).unwrap();
        assert_eq!(file.metadata().unwrap().mode() & 0o7777, 0o6755);
        as_user(USER, || change(&file)).and(file.sync_all()).unwrap();
        file.metadata().unwrap().mode() & 0o7777
    });
    assert_eq!(left, [0o755; 4]);

    let file = File::create(&tool).unwrap();
    give(&tool, 0, 0, 0o4755);
    as_user(USER, || file.write_all_at(b"x", 0)).and(file.sync_all()).unwrap();
    assert_eq!(file.metadata().unwrap().mode() & 0o7777, 0o755);
}

#[test]
fn setuid_outlives_roots_change_through_a_users_descriptor_and_not_the_users_next() {
    let cluster = cluster!(mounts: 2);
    let [tool, there] = [0, 1].map(|it| cluster.mount(it).join("tool"));
    let changes: [fn(&File) -> io::Result<()>; 3] = [
        |file| file.set_len(1),
        |file| file.write_all_at(b"x", 0),
        |file| Ok(rustix::fs::fallocate(file, FallocateFlags::empty(), 0, 99)?),
    ];
    let modes = || [&tool, &there].map(|it| it.metadata().unwrap().mode() & 0o7777);
    for change in changes {
        for is_seen_between in [true, false] {
            fs::write(&tool, "text").unwrap();
            give(&tool, 0, 0, 0o6777);
            let users = as_user(USER, || File::options().write(true).open(&tool)).unwrap();
            change(&users).unwrap();
            if is_seen_between {
                assert_eq!(users.metadata().unwrap().mode() & 0o7777, 0o6777);
                users.sync_all().unwrap();
                assert_eq!(modes(), [0o6777; 2]);
            }
            as_user(USER, || users.write_all_at(b"user's", 0)).unwrap();
            change(&users).and(users.sync_all()).unwrap();
            assert_eq!(modes(), [0o777; 2]);
        }
    }
}

#[test]
fn setuid_goes_at_a_hole_that_root_punches_without_capabilities_through_a_users_descriptor() {
    let cluster = cluster!(mounts: 2);
    let [tool, there] = on_both(&cluster, "tool");
    fs::write(&tool, "text").unwrap();
    chmod(&tool, 0o777);
    let users = as_user(USER, || File::options().write(true).open(&tool)).unwrap();
    // Our kernel does not know of the bit, and so does not ask to clear it.
    give(&there, STRANGER, STRANGER, 0o4777);
    without_capabilities(|| {
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        rustix::fs::fallocate(&users, punch, 0, 2).unwrap();
    });
    users.sync_all().unwrap();
    assert_eq!(there.metadata().unwrap().mode() & 0o7777, 0o777);
}

#[test]
fn a_stranger_may_link_a_descriptors_file_whose_setgid_bit_its_write_has_cleared() {
    let cluster = cluster!(mounts: 1);
    let [tool, link] = ["tool", "link"].map(|it| cluster.mount(0).join(it));
    let file = File::create(&tool).unwrap();
    give(&tool, 0, 0, 0o2777);
    chmod(&cluster.mount(0), 0o777);
    let linked = as_user(USER, || {
        file.write_all_at(b"x", 0).unwrap();
        rustix::fs::linkat(CWD, path_of(&file), CWD, &link, rustix::fs::AtFlags::SYMLINK_FOLLOW)
    });
    // Only `fs.protected_hardlinks` would refuse it.
    assert_eq!(linked, Ok(()));
}

#[cfg(target_arch = "x86_64")]
#[test]
fn a_strangers_empty_chown_is_refused_in_a_32_bit_program_too() {
    const FCHOWN32: i32 = 207;
    if !Path::new("/proc/sys/abi/vsyscall32").exists() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let tool = cluster.mount(0).join("tool");
    let file = File::create(&tool).unwrap();
    give(&tool, 0, 0, 0o4755);
    let mut returned = FCHOWN32;
    // SAFETY: the call takes no pointer, and `rbx` is put back.
    as_user(USER, || unsafe {
        std::arch::asm!(
            "xchg rbx, rsi", "int 0x80", "xchg rbx, rsi",
            inout("eax") returned, in("rsi") i64::from(file.as_raw_fd()), in("ecx") -1, in("edx") -1,
            clobber_abi("C"),
        )
    });
    assert_eq!((-returned, file.metadata().unwrap().mode() & 0o7777), (libc::EPERM, 0o4755));
}

#[test]
fn root_without_capabilities_cannot_clear_anothers_setuid_bit_by_an_empty_chown() {
    let cluster = cluster!(mounts: 1);
    let tool = cluster.mount(0).join("tool");
    fs::write(&tool, "").unwrap();
    give(&tool, USER, USER, 0o4755);
    let mode = || tool.metadata().unwrap().mode() & 0o7777;
    assert_eq!(errno(without_capabilities(|| chown(&tool, None, None))), libc::EPERM);
    assert_eq!(mode(), 0o4755);
    chown(&tool, None, None).unwrap();
    assert_eq!(mode(), 0o755);
}

#[test]
fn a_write_through_anothers_descriptor_goes_by_the_writers_groups() {
    let cluster = cluster!(mounts: 1);
    let tool = cluster.mount(0).join("tool");
    fs::write(&tool, "").unwrap();
    let mode_after = |opener, writers: &[u32]| {
        give(&tool, USER, USER, 0o2666);
        let file = as_user(opener, || File::options().write(true).open(&tool)).unwrap();
        writers.iter().for_each(|it| as_user(*it, || file.write_all_at(b"x", 0)).unwrap());
        file.sync_all().unwrap();
        file.metadata().unwrap().mode() & 0o7777
    };
    assert_eq!(mode_after(USER, &[STRANGER]), 0o666);
    assert_eq!(mode_after(USER, &[USER, STRANGER, USER]), 0o666);
    assert_eq!(mode_after(STRANGER, &[USER]), 0o2666);
}

#[test]
fn a_write_goes_by_the_writers_groups_though_its_node_has_not_heard_of_the_setgid_bit() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = super::on_both(&cluster, "tool");
    fs::write(&there, "").unwrap();
    let mode_after = |opener, writers: &[u32]| {
        give(&there, USER, USER, 0o666);
        let file = as_user(opener, || File::options().write(true).open(&here)).unwrap();
        shoal_testkit::chmod(&there, 0o2666);
        writers.iter().for_each(|it| as_user(*it, || file.write_all_at(b"x", 0)).unwrap());
        file.sync_all().unwrap();
        file.metadata().unwrap().mode() & 0o7777
    };
    assert_eq!(mode_after(USER, &[STRANGER]), 0o666);
    assert_eq!(mode_after(USER, &[USER, STRANGER, USER]), 0o666);
    assert_eq!(mode_after(STRANGER, &[USER]), 0o2666);
    assert_eq!(mode_after(0, &[USER]), 0o2666);
}

#[test]
fn a_users_store_into_a_mapping_leaves_setuid_unless_a_write_goes_with_it() {
    if !super::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 1);
    let tool = cluster.mount(0).join("tool");
    fs::write(&tool, "...").unwrap();
    give(&tool, 0, 0, 0o6777);
    let file = as_user(USER, || File::options().read(true).write(true).open(&tool)).unwrap();
    // SAFETY: nobody cuts the file while it is mapped.
    let mut bytes = unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap();
    let mut mode_after_store = |at: usize| {
        bytes[at] = b's';
        bytes.flush().unwrap();
        file.metadata().unwrap().mode() & 0o7777
    };
    assert_eq!(mode_after_store(0), 0o6777);
    as_user(USER, || file.write_all_at(b"w", 1)).unwrap();
    assert_eq!(mode_after_store(2), 0o777);
}

#[test]
fn a_strangers_empty_chown_of_a_setuid_file_is_refused() {
    let cluster = cluster!(mounts: 1);
    let tool = cluster.mount(0).join("tool");
    let file = File::create(&tool).unwrap();
    for (mode, refusal) in [(0o4755, Some(libc::EPERM)), (0o2755, Some(libc::EPERM)), (0o755, None)]
    {
        give(&tool, 0, 0, mode);
        let changed = as_user(USER, || {
            [std::os::unix::fs::fchown(&file, None, None), chown(&tool, None, None)]
        });
        assert_eq!(changed.map(|it| it.err()?.raw_os_error()), [refusal; 2]);
        assert_eq!(file.metadata().unwrap().mode() & 0o7777, mode);
    }
    // The kernel sends the same request before this.
    give(&tool, 0, 0, 0o4755);
    as_user(USER, || rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, 9)).unwrap();
}

#[test]
fn an_exclusive_create_on_a_read_only_mount_finds_that_its_name_exists() {
    let cluster = cluster!(mounts: 2);
    let (mount, view) = (cluster.mount(0), cluster.scratch("view"));
    fs::create_dir(&view).and(fs::write(cluster.mount(1).join("old"), "")).unwrap();
    let refusals = on_a_thread(|| {
        unshare_mounts();
        run(Command::new("mount").args(["-o", "bind,ro"]).arg(&mount).arg(&view));
        ["old", "new"].map(|name| File::create_new(view.join(name)).err()?.raw_os_error())
    });
    assert_eq!(refusals, [Some(libc::EEXIST), Some(libc::EROFS)]);
}

#[test]
fn exclusive_creates_read_a_long_table_of_mounts_again_only_when_it_may_have_changed() {
    const CREATES: u64 = 100;
    let cluster = cluster!(mounts: 1);
    let (mount, [view, many]) = (cluster.mount(0), ["view", "many"].map(|it| cluster.scratch(it)));
    fs::create_dir(&view).and(fs::create_dir(&many)).unwrap();
    on_a_thread(|| {
        unshare_mounts();
        // Each doubles the mounts there.
        for within in (0..11).map(|it| many.join(it.to_string())) {
            fs::create_dir(&within).unwrap();
            run(Command::new("mount").arg("--rbind").arg(&many).arg(within));
        }
        let daemon = remount(&cluster, "rw");
        let table = fs::read("/proc/thread-self/mountinfo").unwrap().len() as u64;
        let bytes_read = || {
            let counts = fs::read_to_string(format!("/proc/{}/io", daemon.0.id())).unwrap();
            counts.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap()
        };
        let (began, before) = (Instant::now(), bytes_read());
        (0..CREATES).for_each(|it| _ = File::create_new(mount.join(it.to_string())).unwrap());
        let tables = (bytes_read() - before) / table;
        assert!(tables < CREATES / 2 + began.elapsed().as_secs(), "{tables}");

        run(Command::new("mount").args(["-o", "bind,ro"]).arg(&mount).arg(&view));
        assert_eq!(
            File::create_new(view.join("0")).unwrap_err().raw_os_error(),
            Some(libc::EEXIST)
        );
    });
}

#[test]
fn setuid_goes_at_a_users_write_and_not_at_roots_next_beside_the_users_descriptor() {
    let cluster = cluster!(mounts: 1);
    let tool = cluster.mount(0).join("tool");
    let roots = File::create(&tool).unwrap();
    let mode = || roots.metadata().unwrap().mode() & 0o7777;
    give(&tool, 0, 0, 0o6777);
    let users = as_user(USER, || File::options().write(true).open(&tool)).unwrap();
    as_user(USER, || users.write_all_at(b"x", 0)).unwrap();
    assert_eq!(mode(), 0o777);
    roots.write_all_at(b"y", 1).and(roots.sync_all()).unwrap();
    assert_eq!(mode(), 0o777);

    give(&tool, 0, 0, 0o6755);
    roots.write_all_at(b"z", 0).and(roots.sync_all()).unwrap();
    assert_eq!(mode(), 0o6755);
}

#[test]
fn only_an_administrator_has_a_directory_drained_and_only_of_its_own_files() {
    let cluster = cluster!(mounts: 2);
    let [top, there] = [0, 1].map(|mount| cluster.mount(mount).join("run"));
    fs::create_dir_all(top.join("inner")).unwrap();
    fs::set_permissions(&top, Permissions::from_mode(0o777)).unwrap();
    let files = ["open", "closed", "inner/file", "../beside"];
    files.iter().for_each(|name| fs::write(top.join(name), "bytes").unwrap());
    let held = File::open(there.join("open")).unwrap();
    let left_by_a_drain = || {
        shoal_bypass::drain(top.as_os_str().as_encoded_bytes());
        files.map(|name| there.join(name).exists())
    };

    assert_eq!(as_user(USER, left_by_a_drain), [true; 4]);
    assert_eq!(without_capabilities(left_by_a_drain), [true; 4]);
    let under_a_read_only_mount = || {
        unshare_mounts();
        bind(&top, "bind,ro");
        left_by_a_drain()
    };
    assert_eq!(on_a_thread(under_a_read_only_mount), [true; 4]);
    assert_eq!(on_a_thread(left_by_a_drain), [false, false, true, true]);
    assert_eq!(held.metadata().unwrap().nlink(), 0);
    assert_eq!(io::read_to_string(held).unwrap(), "bytes");
}

/// A wait on the socket ends with `SIGKILL`, and one in the kernel only with the daemon's answer.
#[test]
fn a_removal_is_carried_out_only_while_its_program_waits_in_the_kernel() {
    let cluster = cluster!(mounts: 1);
    let top = cluster.mount(0);
    ["killed", "waits"].iter().for_each(|name| drop(File::create(top.join(name)).unwrap()));
    let killed = Intruder::enter(&top).unwrap();
    let order = Request::Remove { dir: b"", names: b"killed", how: Removal::Unlink };
    net::send(&killed.0, &codec::encode(&order), SendFlags::NOSIGNAL).unwrap();
    killed.receive::<Reply>().unwrap();
    drop(killed);
    let outcomes =
        shoal_bypass::remove(top.as_os_str().as_encoded_bytes(), b"", &[b"waits"], Removal::Unlink);
    assert!(top.join("killed").exists());
    assert_eq!(outcomes == [Some(Ok(()))], !top.join("waits").exists());
}
