//! What an eviction takes from the programs on a mount stays taken.

mod databases;
mod holders;
mod orphans;
mod restarts;

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use libc::{EIO, F_RDLCK, F_UNLCK, F_WRLCK};
use memmap2::Advice;
use nix::errno::Errno;
use nix::fcntl::FcntlArg::F_SETLK;
use nix::fcntl::fcntl;
use shoal_testkit::{TestCluster, chmod, cluster, eventually, known_bug, open, run};

use super::locks::range;
use super::mappings::map;
use super::readers::Reader;
use super::{errno, on_both, with_own_descriptors};

const USER: u32 = 1000;
const STRANGER: u32 = 1001;
/// A user of whom no story tells.
const WITNESS: u32 = 1099;

/// A program that reads commands, and that has run the first ones.
struct Program(Child);

impl Program {
    /// The last of `commands` must print a line, and no other.
    fn start(command: &mut Command, commands: &str) -> Self {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        writeln!(child.stdin.as_mut().unwrap(), "{commands}").unwrap();
        let mut line = String::new();
        BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        assert!(!line.is_empty(), "{commands} failed");
        Self(child)
    }

    fn shell(dir: &Path, commands: &str) -> Self {
        Self::shell_of(0, dir, commands)
    }

    fn shell_of(user: u32, dir: &Path, commands: &str) -> Self {
        let mut shell = Command::new("sh");
        Self::start(shell.uid(user).current_dir(dir), &format!("umask 0; {commands}; echo"))
    }

    /// Runs `commands`, and returns the words that they print.
    fn ask(&mut self, commands: &str) -> String {
        self.send(&format!("{commands}; echo ."));
        let lines = BufReader::new(self.0.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        Vec::from_iter(lines.take_while(|it| it != ".")).join(" ")
    }

    fn send(&mut self, commands: &str) {
        writeln!(self.0.stdin.as_mut().unwrap(), "{commands}").unwrap();
    }

    /// What else it has printed.
    fn finish(self) -> String {
        String::from_utf8(self.0.wait_with_output().unwrap().stdout).unwrap()
    }
}

/// A cluster of two mounts, in whose root any user may write.
fn open_to_all(cluster: TestCluster) -> TestCluster {
    chmod(&cluster.mount(0), 0o777);
    cluster
}

/// Commands that print "changed" if they can make a file in `dir`.
fn change(dir: &Path) -> String {
    format!("touch {}/new-$$ && echo changed", dir.display())
}

/// Pauses mount 0, evicts it, and wakes it after `meanwhile`. It may not have heard of that when this returns.
fn evict(cluster: &TestCluster, meanwhile: impl FnOnce()) {
    evict_between(
        cluster,
        || cluster.pause("mount0"),
        || {
            meanwhile();
            cluster.resume("mount0");
        },
    );
}

fn evict_between(cluster: &TestCluster, pause: impl FnOnce(), resume: impl FnOnce()) {
    Witness::start(cluster, 0, None).evict(cluster, pause, resume);
}

/// A lock on one of two mounts for which the other waits, so that `shoal status` names the holder's session.
struct Witness {
    holder: Program,
    waiter: Child,
    session: u64,
}

impl Witness {
    /// If the other mount's locks hold anybody up too, its session must be given as `other`.
    fn start(cluster: &TestCluster, mount: usize, other: Option<u64>) -> Self {
        // No process may exit with the locked file open, since that would save the mount's stores.
        let awaited = cluster.mount(1 - mount).join("witness");
        fs::write(&awaited, "").unwrap();
        let mut holder = Command::new("flock");
        holder.args(["--no-fork", "witness", "sh"]).uid(WITNESS).current_dir(cluster.mount(mount));
        let holder = Program::start(&mut holder, "echo");
        let waiter = Command::new("flock").arg(awaited).arg("true").spawn().unwrap();
        let mut session = None;
        eventually("the holder is named", Duration::from_secs(60), || {
            let status = cluster.json("status");
            let blockers = status["blockers"].as_array().into_iter().flatten();
            session = blockers.map(|it| it["session"].as_u64()).find(|it| *it != other).flatten();
            session.is_some()
        });
        Self { holder, waiter, session: session.unwrap() }
    }

    fn evict(mut self, cluster: &TestCluster, pause: impl FnOnce(), resume: impl FnOnce()) {
        pause();
        run(&mut cluster.shoal(&format!("evict {}", self.session)));
        assert!(self.waiter.wait().unwrap().success());
        resume();
        self.holder.finish();
    }

    fn into_session(mut self) -> u64 {
        self.holder.finish();
        assert!(self.waiter.wait().unwrap().success());
        self.session
    }
}

/// Runs `story`, which is given a way to have mount 0 evicted while mount 1 overwrites `path`.
pub fn with_eviction(cluster: &TestCluster, path: &Path, story: impl FnOnce(&dyn Fn()) + Send) {
    with_eviction_during(cluster, || fs::write(path, "newer").unwrap(), story);
}

pub fn with_eviction_during(
    cluster: &TestCluster,
    meanwhile: impl Fn(),
    story: impl FnOnce(&dyn Fn()) + Send,
) {
    let ((ask, asked), (tell, told)) = (mpsc::channel(), mpsc::channel());
    thread::scope(|threads| {
        let await_eviction = move || ask.send(()).map(|()| told.recv().unwrap()).unwrap();
        threads.spawn(|| with_own_descriptors(move || story(&await_eviction)));
        for () in asked {
            evict(cluster, &meanwhile);
            tell.send(()).unwrap();
        }
        drop(tell);
    });
}

/// For reading and writing, so that it can be mapped for writing.
pub fn try_open(path: &Path) -> std::io::Result<File> {
    File::options().read(true).write(true).open(path)
}

#[test]
fn a_lost_lock_is_not_passed_over_by_taking_another() {
    [F_RDLCK, F_WRLCK].into_iter().for_each(lock_again_after_losing);
}

fn lock_again_after_losing(lost: i32) {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "counter");
    let set = |file: &File, kind, start| fcntl(file, F_SETLK(&range(kind, start, 1))).map(drop);
    with_eviction(&cluster, &there, |await_eviction| {
        let (holder, second) = (open(&here), open(&here));
        set(&holder, lost, 0).unwrap();
        await_eviction();

        let reopened = File::options().write(true).open(&here).unwrap();
        for file in [&holder, &second] {
            assert_eq!([set(file, F_WRLCK, 0), set(file, F_RDLCK, 9)], [Err(Errno::EIO); 2]);
            assert_eq!(errno(file.write_at(b"older", 0)), EIO);
        }
        assert_eq!(set(&reopened, F_WRLCK, 0), Err(Errno::EIO));
        assert_eq!([errno(reopened.write_at(b"older", 0)), errno(try_open(&here))], [EIO; 2]);
        assert_eq!(set(&holder, F_UNLCK, 0), Err(Errno::EIO));
        assert_eq!(errno(holder.read_at(&mut [0], 0)), EIO);
        assert_eq!(fs::read(&there).unwrap(), b"newer");

        // It has been told, and may start afresh.
        set(&reopened, F_WRLCK, 0).unwrap();
        reopened.write_all_at(b"fresh", 0).unwrap();
    });
}

#[test]
fn a_readers_pages_go_with_its_lock_and_with_its_mounts_unflushed_writes() {
    let cluster = cluster!(mounts: 2);
    let [locked, there] = on_both(&cluster, "locked");
    let written = cluster.mount(0).join("written");
    let first_byte = |file: &File| {
        let mut byte = [0];
        file.read_exact_at(&mut byte, 0).map(|()| byte[0])
    };
    with_eviction(&cluster, &cluster.mount(1).join("other"), |await_eviction| {
        fs::write(&there, "old").unwrap();
        fs::write(cluster.mount(1).join("written"), "old").unwrap();
        let [holder, reader] = [&locked, &written].map(|path| File::open(path).unwrap());
        fcntl(&holder, F_SETLK(&range(F_RDLCK, 0, 1))).unwrap();
        assert_eq!(first_byte(&holder).unwrap(), b'o');
        let (writer, mapper) = (open(&written), Reader::open(&written));
        writer.write_all_at(b"new", 0).unwrap();
        assert_eq!((first_byte(&reader).unwrap(), mapper.mapped_number() as u8), (b'n', b'n'));
        await_eviction();

        eventually("it forgets", Duration::from_secs(60), || first_byte(&reader).unwrap() == b'o');
        eventually("pages go", Duration::from_secs(60), || mapper.mapped_number() as u8 == b'o');
        assert_eq!(fs::read(&written).unwrap(), b"old");
        eventually("it fails", Duration::from_secs(60), || first_byte(&holder).is_err());
        assert_eq!(fs::read(&locked).unwrap(), b"old");
        assert_eq!(errno(first_byte(&holder)), EIO);
    });
}

#[test]
fn a_script_that_lost_its_flock_changes_nothing_until_it_lets_go_and_others_are_spared() {
    let cluster = open_to_all(cluster!(mounts: 2));
    let dir = cluster.mount(0);
    // Its creator's mount may keep the write lock, and would then take a write without asking.
    fs::write(cluster.mount(1).join("file"), "").unwrap();
    std::os::unix::fs::chown(cluster.mount(1).join("file"), Some(USER), None).unwrap();
    let mut holder = Program::shell_of(USER, &dir, "mkdir dir; exec 3>lock 4>>file; flock 3");
    let mut bystander = Program::shell_of(STRANGER, &dir, "exec 3<>lock");
    let changes = "touch new && echo create; mkdir made && echo mkdir; rmdir dir && echo rmdir
        chmod 600 file && echo chmod; ln file link && echo link; mv file moved && echo rename
        rm -f file moved && echo unlink";
    evict(&cluster, || {
        // This one waits in the kernel, and is served before the mount has heard of its eviction.
        holder.send("printf x >&4 && echo write");
        thread::sleep(Duration::from_millis(200));
    });

    bystander.send("flock 3 && printf x >&3 && touch other && echo spared");
    assert_eq!(bystander.finish(), "spared\n");
    holder.send(&format!("{changes}; echo closing; exec 3>&-; {changes}"));
    let done = "closing create mkdir rmdir chmod link rename unlink ";
    assert_eq!(holder.finish().replace('\n', " "), done);
}

#[test]
fn a_lock_that_is_asked_for_before_the_mount_has_heard_of_its_eviction_goes_only_to_the_innocent() {
    let cluster = open_to_all(cluster!(mounts: 2));
    let dir = cluster.mount(0);
    let holder = Program::shell_of(USER, &dir, "exec 3>lost 4>other; flock 3");
    let mut programs = [holder, Program::shell_of(STRANGER, &dir, "exec 4>free")];
    evict(&cluster, || {
        programs.iter_mut().for_each(|it| it.send("flock 4 && echo locked"));
        thread::sleep(Duration::from_millis(200));
    });
    assert_eq!(programs.map(Program::finish), ["", "locked\n"]);
}

#[test]
fn a_sync_from_which_the_mount_hears_of_its_eviction_tells_of_the_lost_lock() {
    const SYNC: &str = "import fcntl, os
fcntl.flock(file := os.open(input(), os.O_RDWR), fcntl.LOCK_EX)
input('ready\\n')
try: os.fsync(file)
except OSError as error: print(error.errno)";
    assert_eq!(answer_on_waking(SYNC), format!("{EIO}\n"));
}

#[test]
fn a_sync_with_nothing_to_commit_tells_of_a_lock_that_its_sole_writer_has_lost() {
    const SYNC: &str = "import fcntl, os
fcntl.flock(file := os.open(input(), os.O_RDWR), fcntl.LOCK_EX)
os.write(file, b'older')
os.fsync(file)
input('ready\\n')
try: os.fsync(file)
except OSError as error: print(error.errno)";
    assert_eq!(answer_on_waking(SYNC), format!("{EIO}\n"));
}

/// What `script` prints about a call that it makes while its mount is paused and evicted.
fn answer_on_waking(script: &str) -> String {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, "older").unwrap();
    let mut holder =
        Program::start(Command::new("python3").args(["-Ic", script]), here.to_str().unwrap());
    evict(&cluster, || {
        fs::write(&there, "newer").unwrap();
        holder.send("");
        thread::sleep(Duration::from_millis(200));
    });
    holder.finish()
}

#[test]
fn a_job_that_has_outlived_its_script_changes_nothing_once_their_flock_is_lost() {
    let cluster = cluster!(mounts: 2);
    let job = "read go; touch early; exec 3>&-; touch late; ls early late";
    let script = format!("exec 3>lock 4<&0; flock 3; ({job}) <&4 & echo; exit");
    let Program(mut script) = Program::shell(&cluster.mount(0), &script);
    let mut input = script.stdin.take().unwrap();
    script.wait().unwrap();
    evict(&cluster, || {});
    writeln!(input).unwrap();
    assert_eq!(Program(script).finish(), "late\n");
}

#[test]
fn stores_into_a_mapping_are_dropped_with_an_eviction_and_msync_says_so() {
    lose_stores_after(|_| {});
}

/// A `read` has the daemon take the stores from the kernel's page, and commits nothing.
#[test]
fn stores_that_the_daemon_has_taken_are_dropped_with_an_eviction_and_msync_says_so() {
    lose_stores_after(|file| assert_eq!(std::io::read_to_string(file).unwrap(), "XXder"));
}

fn lose_stores_after(call: fn(&File)) {
    if !super::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [[here, there], [alone_here, alone_there], [idle_here, idle_there]] =
        ["file", "left-alone", "idle"].map(|it| on_both(&cluster, it));
    [&there, &alone_there, &idle_there]
        .map(|path| fs::write(path, "older"))
        .into_iter()
        .for_each(Result::unwrap);
    let store = |file: &File| {
        let mut mapping = map(file);
        mapping[..2].copy_from_slice(b"XX");
        mapping
    };
    with_eviction(&cluster, &there, |await_eviction| {
        let idle = open(idle_here);
        let stored = [here, alone_here].map(open).map(|file| (store(&file), file));
        stored.iter().for_each(|(_, file)| call(file));
        await_eviction();

        for (mapping, file) in stored {
            assert_eq!((errno(mapping.flush()), errno(file.sync_all())), (EIO, EIO));
        }
        assert_eq!([&there, &alone_there].map(|it| fs::read(it).unwrap()), [b"newer", b"older"]);
        store(&idle).flush().expect("a file that had no pages has lost nothing");
        assert_eq!(fs::read(&idle_there).unwrap(), b"XXder");
    });
}

/// Its descriptor fetches no page, so a fault would kill it.
#[test]
fn an_evicted_holder_keeps_its_pages_until_msync_has_told_it() {
    if !super::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, "older").unwrap();
    with_eviction(&cluster, &there, |await_eviction| {
        let holder = open(here);
        holder.lock().unwrap();
        let mut mapping = map(&holder);
        assert_eq!(mapping[0], b'o');
        await_eviction();

        thread::sleep(3 * shoal_proto::timeouts::LEASE);
        // As a store does, but with an error in place of the signal.
        mapping.advise(Advice::PopulateWrite).expect("the page is gone");
        mapping[0] = b'X';
        assert_eq!(errno(mapping.flush()), EIO);
        assert_eq!(fs::read(&there).unwrap(), b"newer");
    });
}

/// The kernel writes pages back through the descriptor that was mapped last.
#[test]
fn an_evicted_holders_store_is_not_written_back_through_a_newer_mapping() {
    if !super::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "file");
    fs::write(&there, "older").unwrap();
    with_eviction(&cluster, &there, |await_eviction| {
        let (holder, sound) = (open(&here), open(&here));
        holder.lock().unwrap();
        let mut old = map(&holder);
        assert_eq!(old[0], b'o');
        await_eviction();

        assert_eq!(errno(try_open(&here)), EIO);
        let new = map(&sound);
        assert_eq!(new[0], b'n');
        old[0] = b'X';
        assert_eq!(errno(old.flush()), EIO);
        assert_eq!(fs::read(&there).unwrap(), b"newer");
    });
}

#[test]
fn a_process_that_lost_its_lock_stores_nothing_through_a_mapping() {
    if !super::can_map_shared() {
        return;
    }
    let cluster = cluster!(mounts: 2);
    let names = ["opened before", "opened since", "unlocked first"];
    let paths = names.map(|name| on_both(&cluster, name));
    paths.iter().for_each(|[_, there]| fs::write(there, "newer").unwrap());
    let store = |file: &File| {
        let mut mapping = map(file);
        mapping.copy_from_slice(b"older");
        mapping
    };
    with_eviction(&cluster, &cluster.mount(1).join("other"), |await_eviction| {
        let [before, since, unlocked] = paths.each_ref().map(|[here, _]| here.clone());
        let lock = open(cluster.mount(0).join("lock"));
        let (before, unlocked) = (open(before), open(unlocked));
        fcntl(&lock, F_SETLK(&range(F_WRLCK, 0, 1))).unwrap();
        await_eviction();

        assert_eq!([errno(store(&before).flush()), errno(try_open(&since))], [EIO; 2]);
        let mapping = store(&unlocked);
        drop(lock);
        assert_eq!(errno(mapping.flush()), EIO);
        paths.iter().for_each(|[_, there]| assert_eq!(fs::read(there).unwrap(), b"newer"));

        store(&open(&since)).flush().expect("it may start afresh");
    });
}

#[test]
fn a_lost_lock_stops_no_other_users_thread_of_a_gateway() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = on_both(&cluster, "database");
    chmod(&cluster.mount(0), 0o777);
    with_eviction(&cluster, &there, |await_eviction| {
        let holder = open(&here);
        fcntl(&holder, F_SETLK(&range(F_WRLCK, 0, 1))).unwrap();
        await_eviction();
        known_bug::always("one-lost-lock-fails-a-whole-gateway", || {
            let made = super::users::as_user(1000, || fs::write(here.with_file_name("new"), ""));
            made.inspect_err(|it| assert_eq!(it.raw_os_error(), Some(EIO)))
                .map_err(|it| it.to_string())
        });
    });
}
