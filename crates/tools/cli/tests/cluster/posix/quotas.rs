//! Quotas, as users and operators meet them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Once;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use serde_json::{Value, json};
use shoal_testkit::{TestCluster, chmod, cluster, eventually, hold, path_of, run};

use super::users::as_user;
use super::{errno, on_both, tells_what_it_holds, with_own_descriptors};

const USER: u32 = 1000;
const MIB: usize = 1 << 20;

fn quotas(cluster: &TestCluster, whose: &str) -> Value {
    let said = run(cluster.tool(&format!("quota --json {whose}")).arg(cluster.mount(1)));
    serde_json::from_str::<Value>(&said).unwrap()["quotas"].take()
}

/// A directory on all shards, that anybody may change.
fn open_directory(cluster: &TestCluster, name: &str) -> [PathBuf; 2] {
    cluster.json(&format!("setdirstripe /{name}"));
    chmod(&cluster.mount(0).join(name), 0o777);
    on_both(cluster, name)
}

fn store(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create_new(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}

#[test]
fn a_lone_writer_is_refused_at_the_limit_and_keeps_all_that_it_wrote_before() {
    let cluster = cluster!(meta: 4, mounts: 2);
    let [here, there] = open_directory(&cluster, "run");
    run(cluster.tool("setquota -u 1000 -B 20M").arg(cluster.mount(0)));
    // Another test's child would keep the file open.
    with_own_descriptors(|| {
        let mut file = as_user(USER, || File::create(here.join("large")).unwrap());
        for block in 0..20 {
            file.write_all(&vec![block; MIB]).unwrap();
        }
        assert_eq!(errno(file.write_all(b"!")), libc::EDQUOT);
        assert_eq!(errno(as_user(USER, || fs::write(there.join("small"), "!"))), libc::EDQUOT);
        as_user(USER + 1, || store(&there.join("another's"), b"text")).unwrap();
        let expected = Vec::from_iter((0..20).flat_map(|block| vec![block; MIB]));
        assert!(fs::read(there.join("large")).unwrap() == expected);

        run(cluster.tool("setquota -u 1000 -B 21504").arg(cluster.mount(1)));
        file.write_all(&vec![20; MIB]).expect("the refusal has not spoilt the descriptor");
        file.sync_all().unwrap();
        let table = run(cluster.tool("quota -q -u 1000").arg(&here));
        assert!(
            table.split_whitespace().skip(1).eq("21504* 0 21504 - 2 0 0 -".split(' ')),
            "{table}"
        );

        drop(file);
        as_user(USER, || fs::remove_file(there.join("large"))).unwrap();
        as_user(USER, || store(&there.join("next"), &expected)).unwrap();
    });
}

#[test]
fn many_writers_get_no_more_than_the_quota_through_the_death_of_its_master() {
    const WRITERS: usize = 24;
    const BYTES: usize = 40_000;
    let cluster = cluster!(meta: 4, mounts: 6);
    let [dir, _] = open_directory(&cluster, "run");
    run(cluster.tool(&format!("setquota -g 1000 -B {}B -I 500", 400 * BYTES)).arg(&dir));
    let master = cluster.json("getdirstripe /")["stripes"][0]["server"].take();

    let (made, fault) = (AtomicUsize::new(0), Once::new());
    let bytes = |writer: usize, number: usize| vec![(writer * 31 + number) as u8; BYTES];
    // Goes on until it may make no more files, and returns those that have their bytes.
    let write = |writer: usize| {
        let (dir, mut kept) = (cluster.mount(writer % 6).join("run"), Vec::new());
        for number in 0.. {
            let path = dir.join(format!("{writer}.{number}"));
            let mut file = match File::create_new(&path) {
                Ok(file) => file,
                Err(error) if error.raw_os_error() == Some(libc::EDQUOT) => break,
                Err(error) => panic!("{error}"),
            };
            // On a fast machine they could be done before the fault.
            if made.fetch_add(1, Ordering::Relaxed) >= 300 {
                fault.wait();
            }
            match file.write_all(&bytes(writer, number)).and_then(|()| file.sync_all()) {
                Ok(()) => kept.push((format!("{writer}.{number}"), bytes(writer, number))),
                refused => assert_eq!(errno(refused), libc::EDQUOT),
            }
        }
        kept
    };
    let kept: Vec<_> = thread::scope(|scope| {
        let writers =
            Vec::from_iter((0..WRITERS).map(|it| scope.spawn(move || as_user(USER, || write(it)))));
        eventually("they are under way", Duration::from_secs(60), || {
            made.load(Ordering::Relaxed) > 100
        });
        cluster.kill(master.as_str().unwrap());
        assert!(made.load(Ordering::Relaxed) < 500, "the fault came too late");
        fault.call_once(|| {});
        writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    });

    assert_eq!((made.into_inner(), kept.len()), (500, 400));
    // Another test's child would keep open the file whose room is needed below.
    with_own_descriptors(|| {
        assert!(kept.iter().all(|(name, bytes)| fs::read(dir.join(name)).unwrap() == *bytes));
    });
    let sizes = Vec::from_iter(
        fs::read_dir(&dir).unwrap().map(|it| it.unwrap().metadata().unwrap().size()),
    );
    assert_eq!((sizes.len(), sizes.iter().sum()), (500, 400 * BYTES as u64));
    let quota = &quotas(&cluster, "-g 1000")[0];
    assert_eq!((&quota["inodes"], &quota["bytes"]), (&json!(500), &json!(400 * BYTES)));

    as_user(USER, || fs::remove_file(dir.join(&kept[0].0))).unwrap();
    as_user(USER, || store(&cluster.mount(3).join("run/again"), &kept[0].1)).unwrap();
}

#[test]
fn a_project_is_limited_whoever_writes_and_only_root_sees_or_sets_all() {
    let cluster = cluster!(meta: 4, mounts: 2);
    let ([ocean, _], [elsewhere, _]) =
        (open_directory(&cluster, "ocean"), open_directory(&cluster, "else"));
    as_user(USER, || store(&ocean.join("old"), &[1; 3000])).unwrap();
    run(cluster.tool("project -p 17 -s -r").arg(&ocean));
    run(cluster.tool("setquota -p 17 -I 3").arg(&ocean));
    as_user(USER + 1, || store(&elsewhere.join("new"), &[2; 5000])).unwrap();
    run(Command::new("mv").args([elsewhere.join("new"), ocean.clone()]));
    assert!(run(cluster.tool("project").arg(ocean.join("new"))).starts_with("   17 "));
    assert_eq!(errno(fs::create_dir(ocean.join("more"))), libc::EDQUOT);

    let all = quotas(&cluster, "-a -u");
    let uses =
        all.as_array().unwrap().iter().map(|it| json!([it["id"], it["bytes"], it["inodes"]]));
    assert_eq!(Value::from_iter(uses), json!([[1001, 5000, 1], [1000, 3000, 1], [0, 0, 3]]));
    assert_eq!(quotas(&cluster, "-p 17")[0]["bytes"], 8000);

    // Where other users can run it.
    let program = cluster.scratch("shoal");
    run(Command::new("cp").args([cluster.local().program(), &program]));
    let user = |arguments: &str| {
        let mut command = Command::new(&program);
        let output = command.args(arguments.split(' ')).arg(&ocean).uid(USER).gid(USER).output();
        output.ok().filter(|it| it.status.success()).map(|it| String::from_utf8(it.stdout).unwrap())
    };
    assert_eq!(user("quota -q").unwrap().lines().count(), 2);
    assert_eq!(user("quota -q -a -u").unwrap().lines().count(), 1);
    for forbidden in ["quota -u 1001", "setquota -p 17 -I 0", "project -p 0"] {
        assert_eq!(user(forbidden), None, "{forbidden}");
    }
}

/// Stores 6 MiB under a limit of 8, opens them on mount 0, has `remove` take their name, and tries
/// to store as much again.
fn store_beside_an_unlinked_file(
    cluster: &TestCluster,
    remove: impl FnOnce(&[PathBuf; 2]) -> io::Result<()> + Send,
) -> (File, io::Result<()>) {
    let dirs = open_directory(cluster, "run");
    run(cluster.tool("setquota -u 1000 -B 8M").arg(cluster.mount(0)));
    as_user(USER, || {
        store(&dirs[0].join("held"), &vec![1; 6 * MIB]).unwrap();
        let held = File::open(dirs[0].join("held")).unwrap();
        remove(&dirs).unwrap();
        (held, store(&dirs[1].join("more"), &vec![2; 6 * MIB]))
    })
}

fn await_used_bytes(cluster: &TestCluster, is_due: impl Fn(usize) -> bool) {
    let used = || quotas(cluster, "-u 1000")[0]["bytes"].as_u64().unwrap() as usize;
    // Well before the file is reaped.
    eventually("the use is as due", Duration::from_secs(30), || is_due(used()));
}

#[test]
fn an_open_file_counts_until_its_last_close_though_its_name_is_gone() {
    let unlink = |dirs: &[PathBuf; 2]| fs::remove_file(dirs[0].join("held"));
    let replace = |dirs: &[PathBuf; 2]| {
        store(&dirs[0].join("new"), b"")?;
        fs::rename(dirs[0].join("new"), dirs[0].join("held"))
    };
    for remove in [unlink, replace] {
        let cluster = cluster!(meta: 3, mounts: 2);
        let (held, stored) = store_beside_an_unlinked_file(&cluster, remove);
        assert_eq!(errno(stored), libc::EDQUOT);
        drop(held);
        await_used_bytes(&cluster, |used| used <= 2 * MIB);
    }
}

#[test]
fn an_open_file_counts_though_another_mount_has_unlinked_it() {
    let cluster = cluster!(meta: 3, mounts: 2);
    let (_held, stored) =
        store_beside_an_unlinked_file(&cluster, |dirs| fs::remove_file(dirs[1].join("held")));
    assert_eq!(errno(stored), libc::EDQUOT);
    await_used_bytes(&cluster, |used| used >= 6 * MIB);
}

#[test]
fn an_o_path_descriptor_keeps_no_bytes_past_a_quota() {
    let cluster = cluster!(meta: 3, mounts: 2);
    let [here, there] = open_directory(&cluster, "run");
    run(cluster.tool("setquota -u 1000 -B 8M").arg(cluster.mount(0)));
    let hold = |number: usize| {
        let name = number.to_string();
        as_user(USER, || store(&here.join(&name), &vec![1; 6 * MIB])).ok()?;
        let held = File::options().read(true).custom_flags(libc::O_PATH).open(here.join(&name));
        fs::remove_file(there.join(&name)).unwrap();
        held.ok()
    };
    let held = Vec::from_iter((0..4).filter_map(hold));
    let read = |file: &File| fs::read(path_of(file)).ok();
    assert_eq!(held.iter().filter_map(read).count(), 1);
}

/// The holder's mount has done nothing but look the file up.
#[test]
fn a_file_that_has_just_been_held_by_its_path_outlives_its_unlink_at_a_quota() {
    let cluster = cluster!(meta: 4, mounts: 2);
    let [here, there] = open_directory(&cluster, "run");
    run(cluster.tool("setquota -u 1000 -B 20M").arg(cluster.mount(0)));
    let write = |name| as_user(USER, || store(&there.join(name), &vec![7; 12 * MIB]));
    write("held").unwrap();
    let held = hold(&here.join("held"));
    fs::remove_file(there.join("held")).unwrap();
    let next = write("next");
    let read = fs::read(path_of(&held)).map(|bytes| bytes.len());
    assert_eq!((errno(next), read.unwrap()), (libc::EDQUOT, 12 * MIB));
}

#[test]
fn a_file_that_another_mount_has_only_cached_leaves_its_room_at_its_unlink() {
    let cluster = cluster!(meta: 3, mounts: 2);
    let [here, there] = open_directory(&cluster, "run");
    run(cluster.tool("setquota -u 1000 -B 8M").arg(cluster.mount(0)));
    // Another test's child would keep the file open.
    with_own_descriptors(|| {
        for _ in 0..3 {
            as_user(USER, || store(&there.join("file"), &vec![7; 6 * MIB])).unwrap();
            here.join("file").metadata().unwrap();
            fs::remove_file(there.join("file")).unwrap();
        }
    });
}

#[test]
fn a_long_write_near_a_quota_keeps_its_room_from_the_next_file() {
    let cluster = cluster!(meta: 3, mounts: 2);
    let [here, there] = open_directory(&cluster, "run");
    run(cluster.tool("setquota -u 1000 -B 8M").arg(cluster.mount(0)));
    let files = ["first", "second"].map(|name| {
        let mut file = as_user(USER, || File::create(here.join(name)).unwrap());
        (name, file.write(&vec![7; 6 * MIB]).unwrap(), file)
    });
    assert_eq!(files[0].1, 6 * MIB);
    assert!(files[1].1 <= 2 * MIB, "{} more bytes were taken", files[1].1);
    for (name, written, file) in files {
        file.sync_all().unwrap();
        assert!(fs::read(there.join(name)).unwrap() == vec![7; written]);
    }
}

#[test]
fn a_file_that_has_long_been_held_keeps_its_room() {
    if !tells_what_it_holds() {
        return;
    }
    let cluster = cluster!(meta: 3, mounts: 2);
    let [here, there] = open_directory(&cluster, "run");
    run(cluster.tool("setquota -u 1000 -B 8M").arg(cluster.mount(0)));
    as_user(USER, || store(&there.join("held"), &vec![1; 6 * MIB])).unwrap();
    let held = hold(&here.join("held"));
    // As long as its mount may take to find and report any file that is held.
    thread::sleep(shoal_proto::timeouts::READER_GRACE);
    fs::remove_file(there.join("held")).unwrap();
    assert_eq!(
        errno(as_user(USER, || store(&there.join("more"), &vec![2; 6 * MIB]))),
        libc::EDQUOT
    );
    assert_eq!(fs::read(path_of(&held)).unwrap().len(), 6 * MIB);
}

#[test]
fn soft_limits_defaults_and_a_projects_room_are_set_and_shown_by_the_flags_of_lfs() {
    let cluster = cluster!(meta: 3, mounts: 2);
    let [here, there] = open_directory(&cluster, "run");
    let tool = |words: &str| run(cluster.tool(words).arg(&here));
    let columns = |whose: &str| {
        let table = tool(&format!("quota -q {whose}"));
        Vec::from_iter(table.split_whitespace().skip(1)).join(" ")
    };
    let make = |user, name: &str| as_user(user, || store(&there.join(name), b""));
    tool("setquota -U -i 2 -I 4");
    assert_eq!(columns("-U"), "0 0 0 - 0 2 4 -");
    assert_eq!(columns("-u 1000"), "0 0 0 - 0 2 4 -");
    (0..3).for_each(|n| make(USER, &format!("a{n}")).unwrap());
    assert!(columns("-u 1000").starts_with("0 0 0 - 3* 2 4 "));

    tool("setquota -t -u --inode-grace 1 -b 1w4d");
    assert_eq!(tool("quota -t -u").trim(), "Block grace time: 1w4d; Inode grace time: 1s");
    eventually("expired", Duration::from_secs(60), || columns("-u 1000").ends_with("3* 2 4 none"));
    // Setting anything returns once every shard has the working limit.
    tool("setquota -u 1000 -D");
    assert_eq!(errno(make(USER, "late")), libc::EDQUOT);
    tool("setquota -u 1000 -i 0 -I 0");
    (3..6).for_each(|n| make(USER, &format!("a{n}")).unwrap());
    (0..6).for_each(|n| make(0, &format!("root{n}")).unwrap());

    tool("project -p 17");
    tool("setquota -p 17 -b 8M -B 20M -I 100");
    store(&here.join("data"), &vec![1; 3 * MIB]).unwrap();
    eventually("df has the project's room", Duration::from_secs(60), || {
        let it = rustix::fs::statvfs(&there).unwrap();
        let bytes = [it.f_blocks, it.f_bavail].map(|blocks| (blocks * it.f_frsize) as usize);
        (bytes, it.f_files, it.f_ffree) == ([8 * MIB, 5 * MIB], 100, 98)
    });
    for wrong in ["-u 1000 -b 2M -B 1M", "-t -u 1000 -b 5", "-t -u -b soon", "-U -D", "-u 0 -b 1"] {
        let outcome = cluster.tool(&format!("setquota {wrong}")).arg(&here).output().unwrap();
        assert!(!outcome.status.success(), "{wrong}");
    }
}
