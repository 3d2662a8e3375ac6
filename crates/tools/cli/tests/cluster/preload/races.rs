//! A call has one point at which it takes effect, whatever happens to its path or its thread meanwhile.

use std::fs::{self};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::{Child, Command};
use std::time::Duration;

use nix::sys::signal::Signal;
use shoal_testkit::{Role, TestCluster, chmod, cluster, eventually, run, signal};

use super::answers::await_service;
use super::{Rank, compile, preloaded};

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
fn a_create_succeeds_though_its_daemon_dies_once_the_file_is_made() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|it| cluster.mount(it).join("dir/file"));
    fs::create_dir(here.parent().unwrap()).unwrap();
    let mut rank = Rank::start(&preloaded(), &compile(&cluster, "cc", "rank.c"));
    assert_eq!(rank.create(&here.with_file_name("earlier")), 0);
    rank.in_mid_create(&cluster, &here, stop);
    eventually("the file is made", PATIENCE, || there.exists());
    eventually("the call has ended", PATIENCE, || {
        fs::read_to_string(format!("/proc/{}/status", rank.0.id())).unwrap().contains("T (stopped)")
    });
    cluster.kill("mount0");
    signal(&rank.0, Signal::SIGCONT);
    assert_eq!(rank.errno(), 0);
}

/// A rank that has made a file in the first mount's root, once the library has found that mount.
fn started_rank(cluster: &TestCluster) -> Rank {
    await_service(&cluster.mount(0));
    let mut rank = Rank::start(&preloaded(), &compile(cluster, "cc", "rank.c"));
    assert_eq!(rank.create(&cluster.mount(0).join("earlier")), 0);
    rank
}

/// A lower limit stands in for another thread that takes descriptors.
fn limit_descriptors(rank: &Child, limit: u32) {
    run(Command::new("prlimit").args([format!("-n{limit}"), format!("-p{}", rank.id())]));
}

#[test]
fn a_create_with_few_descriptors_to_spare_succeeds_though_those_are_then_taken() {
    let cluster = cluster!(mounts: 1);
    let mut rank = started_rank(&cluster);
    limit_descriptors(&rank.0, 64);
    cluster.pause("mount0");
    rank.begin(&cluster.mount(0).join("file"));
    rank.await_wait();
    limit_descriptors(&rank.0, 3);
    cluster.resume("mount0");
    assert_eq!(rank.errno(), 0);
}

#[test]
fn a_create_that_has_made_its_file_succeeds_though_the_descriptors_then_run_out() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|it| cluster.mount(it).join("file"));
    let mut rank = started_rank(&cluster);
    rank.in_mid_create(&cluster, &here, |rank| limit_descriptors(rank, 3));
    assert_eq!((rank.errno(), there.exists()), (0, true));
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
    let create = "import os, sys; os.setuid(1000); os.open(sys.argv[1], os.O_CREAT)";
    let output = preloaded().command("python3").args(["-Ic", create]).arg(dir).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("IsADirectoryError"), "{output:?}");
}

#[test]
fn a_file_that_is_made_in_a_moved_directory_is_open_under_its_own_name() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|it| cluster.mount(it));
    ["job", "new"].iter().for_each(|it| fs::create_dir(here.join(it)).unwrap());
    let mut rank = started_rank(&cluster);
    fs::rename(there.join("job"), there.join("new/job")).unwrap();
    let path = here.join("new/job/file");
    assert_eq!(rank.create(&path), 0);
    assert!(rank.open_paths().contains(&path), "{:?}", rank.open_paths());
}

#[test]
fn a_new_file_is_open_by_its_own_name_though_its_directory_is_removed_in_mid_create() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|it| cluster.mount(it).join("dir"));
    fs::create_dir(&here).unwrap();
    let mut rank = started_rank(&cluster);
    rank.in_mid_create(&cluster, &here.join("file"), stop);
    eventually("the file is made", PATIENCE, || there.join("file").exists());
    fs::remove_dir_all(&here).unwrap();
    signal(&rank.0, Signal::SIGCONT);
    assert_eq!(rank.errno(), 0);
    let held = rank.open_paths();
    assert!(held.contains(&here.join("file (deleted)")), "{held:?}");
}

#[test]
fn no_file_appears_after_the_end_of_a_program_that_was_killed_in_mid_create() {
    let cluster = cluster!(mounts: 1);
    let (mut rank, path) = (started_rank(&cluster), cluster.mount(0).join("file"));
    rank.hold_in_create(&cluster, &path);
    signal(&rank.0, Signal::SIGKILL);
    let has_ended = (0..200).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        rank.0.try_wait().unwrap().is_some()
    });
    cluster.names(Role::Meta).iter().for_each(|server| cluster.resume(server));
    rank.0.wait().unwrap();
    cluster.wait_until_healthy();
    std::thread::sleep(Duration::from_secs(3));
    assert!(!has_ended || !path.exists());
}
