//! A call has one point at which it takes effect, whatever happens to its path or its thread meanwhile.

use std::ffi::CString;
use std::fs::{self};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::{Child, Command};
use std::time::Duration;

use nix::sys::signal::Signal;
use shoal_testkit::{Role, TestCluster, chmod, cluster, eventually, known_bug, run, signal};

use super::answers::await_service;
use super::{Rank, compile, preloaded};
use crate::posix::users::as_user;

const PATIENCE: Duration = Duration::from_secs(60);

fn stop(rank: &Child) {
    signal(rank, Signal::SIGSTOP);
}

impl Rank {
    /// Begins a create, and does `meanwhile` while the daemon has it and cannot answer.
    fn in_mid_create(
        &mut self,
        cluster: &TestCluster,
        path: &Path,
        meanwhile: impl FnOnce(&Child),
    ) {
        self.hold_in_create(cluster, path);
        meanwhile(&self.0);
        cluster.names(Role::Meta).iter().for_each(|server| cluster.resume(server));
    }
}

#[test]
fn a_create_whose_file_has_been_seen_succeeds_though_its_directory_is_then_removed_or_shut() {
    let cluster = cluster!(mounts: 2);
    let program = compile(&cluster, "cc -DUSER=65534", "rank.c");
    let remove = |dir: &Path| fs::remove_dir_all(dir).unwrap();
    let shut = |dir: &Path| chmod(dir, 0o700);
    // A thread that has made many files keeps their directory open.
    for earlier in [1, 40] {
        for (name, interfere) in [("removed", &remove as &dyn Fn(&Path)), ("shut", &shut)] {
            let [here, there] = [0, 1].map(|it| cluster.mount(it).join(format!("{name}{earlier}")));
            fs::create_dir(&here).unwrap();
            chmod(&here, 0o777);
            let mut rank = Rank::start(&preloaded(), &program);
            (0..earlier).for_each(|it| assert_eq!(rank.create(&here.join(it.to_string())), 0));

            rank.in_mid_create(&cluster, &here.join("file"), stop);
            eventually("the file is made", PATIENCE, || there.join("file").exists());
            interfere(&here);
            signal(&rank.0, Signal::SIGCONT);
            assert_eq!(rank.errno(), 0, "{here:?}");
        }
    }
}

#[test]
fn a_create_whose_file_has_been_seen_succeeds_though_the_whole_mount_is_then_shut() {
    let cluster = &cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|it| cluster.mount(it));
    chmod(&here, 0o777);
    let mut rank = Rank::start(&preloaded(), &compile(cluster, "cc -DUSER=65534", "rank.c"));
    assert_eq!(rank.create(&here.join("earlier")), 0);
    rank.in_mid_create(cluster, &here.join("file"), stop);
    eventually("the file is made", PATIENCE, || there.join("file").exists());
    chmod(&here, 0o700);
    signal(&rank.0, Signal::SIGCONT);
    assert_eq!(rank.errno(), 0);
}

#[test]
fn a_create_whose_daemon_dies_once_the_file_is_made_does_not_call_it_absent() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|it| cluster.mount(it).join("dir/file"));
    fs::create_dir(here.parent().unwrap()).unwrap();
    let mut rank = Rank::start(&preloaded(), &compile(&cluster, "cc", "rank.c"));
    assert_eq!(rank.create(&here.with_file_name("earlier")), 0);
    rank.in_mid_create(&cluster, &here, stop);
    eventually("the file is made", PATIENCE, || there.exists());
    // The daemon has answered by now. If it has not, the call must fail all the same.
    assert!(here.exists());
    cluster.kill("mount0");
    signal(&rank.0, Signal::SIGCONT);
    let errno = rank.errno();
    assert!([libc::ECONNABORTED, libc::ENOTCONN].contains(&errno), "{errno}");
}

/// A rank that has made files in the first mount's root, by way of the daemon's socket.
fn linked_rank(cluster: &TestCluster) -> Rank {
    let mut rank = Rank::start(&preloaded(), &compile(cluster, "cc", "rank.c"));
    // A daemon that is slow to greet it leaves its creates to the kernel.
    let mut earlier = (0..).map(|it: u32| cluster.mount(0).join(it.to_string()));
    eventually("the rank has its link to the daemon", PATIENCE, || {
        assert_eq!(rank.create(&earlier.next().unwrap()), 0);
        let held = fs::read_dir(format!("/proc/{}/fd", rank.0.id())).unwrap();
        let mut targets = held.filter_map(|it| fs::read_link(it.unwrap().path()).ok());
        targets.any(|it| it.to_string_lossy().starts_with("socket:"))
    });
    rank
}

/// A lower limit stands in for another thread that takes descriptors.
fn limit_descriptors(rank: &Child, limit: u32) {
    run(Command::new("prlimit").args([format!("-n{limit}"), format!("-p{}", rank.id())]));
}

#[test]
fn a_create_with_few_descriptors_to_spare_succeeds_though_those_are_then_taken() {
    let cluster = cluster!(mounts: 1);
    let mut rank = linked_rank(&cluster);
    limit_descriptors(&rank.0, 64);
    cluster.pause("mount0");
    rank.begin(&cluster.mount(0).join("file"));
    eventually("the rank waits for the daemon", PATIENCE, || {
        let stack = fs::read_to_string(format!("/proc/{}/stack", rank.0.id())).unwrap();
        stack.contains(" fuse_") || stack.contains("_sys_recv")
    });
    limit_descriptors(&rank.0, 3);
    cluster.resume("mount0");
    assert_eq!(rank.errno(), 0);
}

#[test]
fn a_create_that_has_made_its_file_succeeds_though_the_descriptors_then_run_out() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|it| cluster.mount(it).join("file"));
    let mut rank = linked_rank(&cluster);
    rank.in_mid_create(&cluster, &here, |rank| limit_descriptors(rank, 3));
    let errno = rank.errno();
    known_bug::always("preloaded-create-fails-after-effect", || {
        match errno != 0 && there.exists() {
            true => Err(format!("the file is made, and the call gave error {errno}")),
            false => Ok(()),
        }
    });
}

#[test]
fn an_exclusive_create_through_a_symlink_that_moves_opens_no_old_file() {
    let cluster = cluster!(mounts: 1);
    // The kernel's walk to any other than the top would take a lease, and wait for the paused servers.
    let (first, second) = (cluster.mount(0), cluster.mount(0).join("second"));
    let link = cluster.scratch("current");
    fs::create_dir(&second).unwrap();
    fs::write(second.join("out"), "old").and_then(|()| symlink(&first, &link)).unwrap();
    let mut rank = Rank::start(&preloaded(), &compile(&cluster, "cc -DWRITES", "rank.c"));
    assert_eq!(rank.create(&link.join("earlier")), 0);

    let turn = |_: &Child| fs::remove_file(&link).and_then(|()| symlink(&second, &link)).unwrap();
    rank.in_mid_create(&cluster, &link.join("out"), turn);
    assert_eq!(rank.errno(), 0);
    let contents = [first, second].map(|dir| fs::read_to_string(dir.join("out")).unwrap());
    assert_eq!(contents, ["new", "old"]);
}

#[test]
fn a_jump_out_of_a_create_leaves_no_name_behind() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|it| cluster.mount(it).join("file"));
    let mut rank = Rank::start(&preloaded(), &compile(&cluster, "cc -DJUMPS", "rank.c"));
    assert_eq!(rank.create(&cluster.mount(0).join("earlier")), 0);
    rank.in_mid_create(&cluster, &here, |rank| signal(rank, Signal::SIGALRM));
    eventually("the file is made", PATIENCE, || there.exists());
    fs::remove_file(there).unwrap();

    writeln!(rank.0.stdin.as_ref().unwrap()).unwrap();
    let said = BufReader::new(rank.0.stdout.as_mut().unwrap()).lines().next();
    assert_eq!(said.unwrap().unwrap(), "absent");
}

#[test]
fn a_call_from_a_handler_or_a_child_of_vfork_leaves_the_programs_heap_stack_and_descriptors_alone()
{
    let cluster = cluster!(mounts: 1);
    let mut program = preloaded().command(compile(&cluster, "cc", "handlers.c"));
    run(program.current_dir(cluster.mount(0)));
}

#[test]
fn a_shell_may_redirect_the_numbers_of_hidden_descriptors() {
    let cluster = cluster!(mounts: 1);
    for number in 768..772 {
        let log = cluster.mount(0).join(number.to_string());
        let script = format!(r#"exec {number}>"$0"; echo saved >&{number}"#);
        run(preloaded().command("bash").args(["-ec", &script]).arg(&log));
        assert_eq!(fs::read_to_string(log).unwrap(), "saved\n");
    }
}

#[test]
fn a_create_that_meets_a_directory_says_so_whatever_its_mode() {
    let cluster = cluster!(mounts: 1);
    let dir = cluster.mount(0).join("dir");
    fs::create_dir(&dir).unwrap();
    chmod(&dir, 0o700);
    chmod(&cluster.mount(0), 0o777);
    let path = CString::new(dir.as_os_str().as_encoded_bytes()).unwrap();
    let answer = as_user(1000, || {
        await_service(&cluster.mount(0));
        shoal_bypass::open(&path, libc::O_CREAT | libc::O_RDONLY, 0o644)
    });
    // If it is left to the kernel, that says so.
    assert!(matches!(answer, None | Some(Err(rustix::io::Errno::ISDIR))), "{answer:?}");
}

#[test]
fn a_file_that_is_made_in_a_moved_directory_is_open_under_its_own_name() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|it| cluster.mount(it));
    ["job", "new"].iter().for_each(|it| fs::create_dir(here.join(it)).unwrap());
    await_service(&here);
    fs::rename(there.join("job"), there.join("new/job")).unwrap();
    let path = here.join("new/job/file");
    let text = CString::new(path.as_os_str().as_encoded_bytes()).unwrap();
    let made = shoal_bypass::open(&text, libc::O_CREAT | libc::O_WRONLY | libc::O_CLOEXEC, 0o644)
        .unwrap()
        .unwrap();
    let name = fs::read_link(format!("/proc/self/fd/{made}"));
    // SAFETY: it is ours alone.
    unsafe { libc::close(made) };
    assert_eq!(name.unwrap(), path);
}

#[test]
fn a_new_file_is_open_by_its_own_name_though_its_directory_is_removed_in_mid_create() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|it| cluster.mount(it).join("dir"));
    fs::create_dir(&here).unwrap();
    let mut rank = linked_rank(&cluster);
    rank.in_mid_create(&cluster, &here.join("file"), stop);
    eventually("the file is made", PATIENCE, || there.join("file").exists());
    fs::remove_dir_all(&here).unwrap();
    signal(&rank.0, Signal::SIGCONT);
    assert_eq!(rank.errno(), 0);
    let held = run(Command::new("ls").arg("-l").arg(format!("/proc/{}/fd", rank.0.id())));
    known_bug::always("preloaded-private-name", || match held.contains("/.shoal-") {
        true => Err(held),
        false => Ok(()),
    });
}

#[test]
fn no_file_appears_after_the_end_of_a_program_that_was_killed_in_mid_create() {
    let cluster = cluster!(mounts: 1);
    let (mut rank, path) = (linked_rank(&cluster), cluster.mount(0).join("file"));
    rank.hold_in_create(&cluster, &path);
    signal(&rank.0, Signal::SIGKILL);
    // The kernel keeps a plain program until the paused servers have answered.
    let has_ended = (0..200).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        rank.0.try_wait().unwrap().is_some()
    });
    cluster.names(Role::Meta).iter().for_each(|server| cluster.resume(server));
    eventually("the file is made", PATIENCE, || path.exists());
    known_bug::always("killed-program-creates-later", || match has_ended {
        true => Err("the program had ended before its file was made".into()),
        false => Ok(()),
    });
}
