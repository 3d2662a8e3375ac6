//! A killed program ends though the servers do not answer, and what it leaves under way harms nobody.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use nix::unistd::Pid;
use shoal_testkit::{Role, cluster, eventually, run};

use super::sleeps_in;

/// Slurm drains a node whose task outlives `SIGKILL` by so long.
const UNKILLABLE: Duration = Duration::from_secs(60);
/// Well below the wait for a change that is under way.
const AT_ONCE: Duration = Duration::from_secs(20);

/// Returns a Python program that has run `before`, and runs `after` once it is told to go on.
fn prepare(dir: &Path, before: &str, after: &str) -> Child {
    let script = format!("import os, fcntl\n{before}\nprint(flush=True)\ninput()\n{after}");
    let mut python = Command::new("python3");
    python
        .args(["-I", "-c", &script])
        .current_dir(dir)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped());
    let mut child = python.spawn().unwrap();
    BufReader::new(child.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    child
}

fn go_on(child: &mut Child) {
    writeln!(child.stdin.as_mut().unwrap()).unwrap();
}

fn is_stuck_in(child: &Child, function: &str) -> bool {
    (0..5).all(|_| {
        sleep(Duration::from_millis(40));
        sleeps_in(Pid::from_raw(child.id() as i32), function)
    })
}

fn go_on_until_stuck(child: &mut Child) {
    go_on(child);
    eventually("it waits for the daemon", AT_ONCE, || is_stuck_in(child, "fuse_"));
}

fn kill_within(children: &mut [Child], limit: Duration) {
    children.iter_mut().for_each(|it| it.kill().unwrap());
    eventually("the killed have ended", limit, || {
        children.iter_mut().all(|it| it.try_wait().unwrap().is_some())
    });
}

#[test]
fn a_killed_query_ends_at_once_and_leaves_the_mount_in_order() {
    let cluster = cluster!(mounts: 1);
    let root = cluster.mount(0);
    let shell = |script| run(Command::new("sh").args(["-ec", script]).current_dir(&root));
    shell("mkdir dir; echo old >dir/file");
    let mut programs = [
        ("", "os.stat('absent')"),
        ("", "open('dir/file').read()"),
        ("", "open('dir/new', 'w')"),
        ("dir = os.scandir('dir')", "list(dir)"),
        ("file = open('dir/file')", "file.read()"),
    ]
    .map(|(before, after)| prepare(&root, before, after));
    let servers = cluster.names(Role::Meta);
    servers.iter().for_each(|it| cluster.pause(it));
    sleep(2 * shoal_proto::timeouts::LEASE);
    programs.iter_mut().for_each(go_on_until_stuck);
    kill_within(&mut programs, AT_ONCE);
    servers.iter().for_each(|it| cluster.resume(it));
    assert_eq!(shell("ls dir; cat dir/file; rm -r dir"), "file\nold\n");
}

#[test]
fn a_lock_holder_that_is_killed_in_a_rename_overwrites_nothing_of_the_next_holders() {
    let cluster = cluster!(mounts: 2);
    cluster.allow(Duration::from_secs(400));
    let [here, there] = [0, 1].map(|number| cluster.mount(number));
    // Its exit has forty files to close, which must not take forty waits.
    let before = "lock = open('lock', 'w'); fcntl.flock(lock, fcntl.LOCK_EX); os.mkdir('out')
logs = [open(f'log{n}', 'wb', 0) for n in range(40)]; open('out/draft', 'w').close()";
    let after = "[it.write(b'unsaved') for it in logs]; os.chdir('out')
while True: os.rename('draft', 'result'); os.rename('result', 'draft')";
    let mut holder = [prepare(&here, before, after)];
    let next = "fcntl.flock(lock, fcntl.LOCK_EX); open('out/result', 'w').write('next')";
    let mut next = [&here, &there].map(|it| prepare(it, "lock = open('lock')", next));
    go_on(&mut holder[0]);
    let servers = cluster.names(Role::Meta);
    eventually("an outage meets a rename", UNKILLABLE, || {
        sleep(Duration::from_millis(500));
        servers.iter().for_each(|it| cluster.pause(it));
        is_stuck_in(&holder[0], "fuse_rename") || {
            servers.iter().for_each(|it| cluster.resume(it));
            false
        }
    });
    kill_within(&mut holder, UNKILLABLE);
    next.iter_mut().for_each(go_on_until_stuck);
    servers.iter().for_each(|it| cluster.resume(it));
    next.iter_mut().for_each(|it| assert!(it.wait().unwrap().success()));
    for root in [here, there] {
        assert_eq!(fs::read_to_string(root.join("out/result")).unwrap(), "next");
        assert_eq!(fs::read_to_string(root.join("log39")).unwrap(), "unsaved");
    }
}
