//! Access control lists. The local disk is the judge of what they mean.

use std::fs;
use std::os::unix::fs::chown;
use std::path::{Path, PathBuf};
use std::process::Command;

use shoal_testkit::{TestCluster, cluster, run};

use super::{Launcher, on_both, remount};
use crate::preload::library;

const USERS: [(u32, &str); 4] = [(1000, "70"), (1001, "70,71"), (1002, "71,72"), (1003, "73")];
const PATHS: [&str; 8] = ["a", "b", "a/f", "a/d", "a/d/f", "b/f", "b/d", "b/d/f"];

/// Runs `script` in `dir`, and returns all that it says.
fn shell(launcher: &Launcher, (user, groups): (u32, &str), dir: &Path, script: &str) -> String {
    let mut shell = launcher.command("setpriv");
    shell.args([
        format!("--reuid={user}"),
        format!("--regid={user}"),
        format!("--groups={groups}"),
    ]);
    run(shell.args(["bash", "-c", &format!("({script}) 2>&1; echo $?")]).current_dir(dir))
}

fn as_root(dir: &Path, script: &str) -> String {
    run(Command::new("bash").args(["-ec", script]).current_dir(dir))
}

/// Every owner, mode and list below `dir`.
fn lists(dir: &Path) -> String {
    as_root(dir, "find . -mindepth 1 ! -type l | sort | xargs getfacl -n")
}

fn draw_script(random: &mut fastrand::Rng) -> ((u32, &'static str), String) {
    let (path, user) = (PATHS[random.usize(..PATHS.len())], USERS[random.usize(..USERS.len())]);
    // Mostly generous, or nobody would get far.
    let mut rights = || random.u8(..8) | random.u8(..8);
    let [first, second, third] = [rights(), rights(), rights()];
    let entries = ["u:1001", "u:1002", "g:70", "g:71", "g:72", "u:", "g:", "m:", "o:"];
    let [entry, other] = [(); 2].map(|()| entries[random.usize(..entries.len())]);
    let umask = format!("umask {:o}", random.u16(..0o100));
    let owner = if random.bool() { (0, "0") } else { USERS[0] };
    match random.u8(..16) {
        0..3 => (owner, format!("setfacl -m {entry}:{first},{other}:{second} {path}")),
        3..5 => (owner, format!("setfacl -dm {entry}:{first},{other}:{second} {path}")),
        5 => (owner, format!("setfacl {} {path}", ["-b", "-k", "-x g:71"][random.usize(..3)])),
        6 => (owner, format!("chmod {}{first}{second}{third} {path}", 2 * random.u8(..2))),
        7 => (user, format!("setfacl -m {entry}:{first} {path}")),
        8 => (owner, format!("rm -r {path} |& sort; {umask}; mkdir -p a/d b/d")),
        9 => (user, format!("{umask}; mkdir {path} || mkfifo {path}.p; rm {path}.p")),
        10..13 => (user, format!("{umask}; echo >>$PWD/{path}")),
        _ => (
            user,
            format!(
                "for it in r w x; do [ -$it {path} ]; echo $?; done; : <$PWD/{path}; stat -c %a $PWD/{path}"
            ),
        ),
    }
}

/// Each step goes through one of the mounts, whose cache may be from before the other's steps.
fn compare_with_local_disk(cluster: &TestCluster, launcher: &Launcher, seed: u64) {
    let (local, mounted) = (cluster.scratch("tree"), on_both(cluster, "tree"));
    for dir in [&local, &mounted[0]] {
        fs::create_dir(dir).unwrap();
        chown(dir, Some(USERS[0].0), Some(USERS[0].0)).unwrap();
        shell(launcher, USERS[0], dir, "mkdir -p a/d b/d");
    }
    cluster.json("setdirstripe /tree/a");
    let (mut random, mut outcomes) = (fastrand::Rng::with_seed(seed), [0; 2]);
    for step in 0..600 {
        let (user, script) = draw_script(&mut random);
        let [expected, got] = [&local, &mounted[random.usize(..2)]]
            .map(|dir| shell(launcher, user, dir, &script).replace(dir.to_str().unwrap(), ""));
        assert_eq!(got, expected, "step {step}: {user:?} ran {script}");
        outcomes[usize::from(got.contains("Permission denied"))] += 1;
        if step % 10 == 9 {
            assert_eq!(lists(&mounted[random.usize(..2)]), lists(&local), "after step {step}");
        }
    }
    assert!(outcomes.iter().all(|count| *count >= 50), "granted and denied: {outcomes:?}");
}

#[test]
fn acls_grant_deny_and_are_inherited_as_on_a_local_disk() {
    compare_with_local_disk(&cluster!(meta: 4, mounts: 2), &Launcher::default(), 1);
}

#[test]
fn the_preload_library_heeds_acls() {
    let cluster = cluster!(meta: 4, mounts: 2);
    // Where other users can load it.
    fs::copy(library(), cluster.scratch("preload.so")).unwrap();
    compare_with_local_disk(
        &cluster,
        &Launcher { preload: Some(cluster.scratch("preload.so")) },
        2,
    );
}

/// The process answers its `stat`s by itself, until the directory's lock is recalled.
#[test]
fn a_preloaded_process_loses_its_answers_with_its_entry_in_the_acl() {
    let cluster = cluster!(mounts: 2);
    fs::copy(library(), cluster.scratch("preload.so")).unwrap();
    let [here, there] = on_both(&cluster, "private");
    fs::create_dir(&here).unwrap();
    as_root(&here, "touch file; chmod 700 .; setfacl -m u:1001:x .");
    let looks = format!("for _ in {{1..100}}; do [ -e {}/file ]; echo -n $?; done", here.display());
    let (asked, changed) = (cluster.scratch("asked"), cluster.scratch("changed"));
    as_root(&here, &format!("mkfifo -m 666 {} {}", asked.display(), changed.display()));
    let script =
        format!("{looks}; echo >{}; read <{}; {looks}", asked.display(), changed.display());
    let said = std::thread::scope(|scope| {
        scope.spawn(|| {
            fs::read(&asked).unwrap();
            as_root(&there, "setfacl -m u:1001:r,u:1002:x .");
            fs::write(&changed, "\n").unwrap();
        });
        let launcher = Launcher { preload: Some(cluster.scratch("preload.so")) };
        shell(&launcher, USERS[1], Path::new("/"), &script)
    });
    assert_eq!(said, format!("{}{}0\n", "0".repeat(100), "1".repeat(100)));
}

#[test]
fn acls_hold_on_a_single_user_mount() {
    let cluster = cluster!(meta: 4, mounts: 2);
    let _daemon = remount(&cluster, "single_user");
    compare_with_local_disk(&cluster, &Launcher::default(), 3);
}

#[test]
fn copies_keep_their_acls_and_gain_no_access() {
    let cluster = cluster!(meta: 4, mounts: 2);
    let source = cluster.scratch("source");
    fs::create_dir(&source).unwrap();
    as_root(
        &source,
        "mkdir shared; echo text >secret; chgrp 70 secret; chmod 600 secret; ln -s secret link
         setfacl -m u:1002:rw secret; setfacl -m d:g:71:rx shared; touch shared/heir; mkfifo shared/p",
    );
    for (name, copy) in [("cp", "cp -a"), ("rsync", "rsync -aAX")] {
        let [here, there] = on_both(&cluster, name);
        as_root(&source, &format!("{copy} ./ {}", here.display()));
        assert_eq!(lists(&there), lists(&source), "{copy}");
        let reads = |user| shell(&Launcher::default(), user, &there, "cat secret") == "text\n0\n";
        assert_eq!(USERS.map(reads), [false, false, true, false], "{copy}");
    }
}

#[test]
fn every_stripe_of_a_directory_checks_and_bequeaths_its_acls() {
    let cluster = cluster!(meta: 4, mounts: 2);
    let stripes = cluster.json("setdirstripe /run")["stripes"].as_array().unwrap().len();
    assert!(stripes > 1);
    let [here, there]: [PathBuf; 2] = on_both(&cluster, "run");
    let user = |script| shell(&Launcher::default(), USERS[1], &there, script);
    let create = "umask 77; for rank in {1..64}; do : >$rank; done";
    assert_eq!(user(create).matches("Permission denied").count(), 64);

    as_root(&here, "setfacl -m g:71:rwx,d:u:1003:r .");
    assert_eq!(user(create), "0\n");
    assert_eq!(lists(&here).matches("user:1003:r--\n").count(), 64);

    as_root(&here, "setfacl -m u:1001:- .");
    assert_eq!(user("stat {1..64}").matches("Permission denied").count(), 64);
}
