//! Unlinks are the kernel's own.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use shoal_testkit::{Role, cluster, path_of, run};

use super::answers::await_service;
use super::preloaded;

#[test]
fn proc_shows_an_open_file_as_deleted_once_a_preloaded_program_has_unlinked_it() {
    let cluster = cluster!(mounts: 1);
    let log = cluster.mount(0).join("log");
    await_service(&cluster.mount(0));
    let open = File::create(&log).unwrap();
    run(preloaded().command("rm").arg(&log));
    assert_eq!(fs::read_link(path_of(&open)).unwrap(), log.with_file_name("log (deleted)"));
}

#[test]
fn a_killed_programs_unlink_takes_no_effect_after_its_end() {
    let cluster = cluster!(mounts: 2);
    let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("out"));
    fs::write(&there, "first").unwrap();
    await_service(&cluster.mount(0));
    let script =
        "import os, sys; os.stat(sys.argv[1]); print(flush=True); input(); os.unlink(sys.argv[1])";
    let mut job = preloaded().command("/usr/bin/python3");
    job.args(["-c", script]).arg(&here).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut job = job.spawn().unwrap();
    job.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    cluster.names(Role::Meta).into_iter().for_each(|server| cluster.pause(server));
    writeln!(job.stdin.as_ref().unwrap()).unwrap();
    thread::sleep(Duration::from_secs(1));
    job.kill().unwrap();
    thread::sleep(Duration::from_secs(1));
    let has_ended = job.try_wait().unwrap().is_some();

    cluster.names(Role::Meta).into_iter().for_each(|server| cluster.resume(server));
    job.wait().unwrap();
    cluster.wait_until_healthy();
    thread::sleep(Duration::from_secs(3));
    assert!(here.exists() || !has_ended);
}
