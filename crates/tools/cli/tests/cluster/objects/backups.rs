//! Backups of the metadata, and restores as `docs/admin/recovery.md` has them.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;

use serde_json::json;
use shoal_proto::timeouts::READER_GRACE;
use shoal_testkit::{cluster, run};

use super::packs::{FILE_BYTES, FILES, write_together};
use super::*;

const MOVERS: u64 = 4;
const PLACES: u64 = 8;

fn restore(cluster: &TestCluster, backup: &Path) -> Command {
    let mut command = cluster.tool("local up --dir");
    command.arg(cluster.local().dir()).arg("--restore").arg(backup);
    command
}

fn destroy_metadata(cluster: &TestCluster) {
    let servers = [Role::Manager, Role::Meta].into_iter().flat_map(|role| cluster.names(role));
    servers.for_each(|server| cluster.wipe(server));
}

#[track_caller]
fn assert_refused(command: &mut Command, cause: &str) {
    let output = command.output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && complaint.contains(cause), "{complaint}");
}

/// Each mover takes a tree and a file round the places, while checkpoints follow one another.
fn amid_renames_and_checkpoints(cluster: &TestCluster, work: impl FnOnce() + Send) {
    let (is_done, moves) = (AtomicBool::new(false), AtomicU64::new(0));
    let place = |round: u64| cluster.mount(0).join(format!("place{}", round % PLACES));
    (0..PLACES).for_each(|round| fs::create_dir(place(round)).unwrap());
    for mover in 0..MOVERS {
        fs::create_dir(place(0).join(format!("tree{mover}"))).unwrap();
        fs::write(place(0).join(format!("file{mover}")), [mover as u8; 100_000]).unwrap();
    }
    let go_round = |mover| {
        for round in (0..).take_while(|_| !is_done.load(Relaxed)) {
            for name in [format!("tree{mover}"), format!("file{mover}")] {
                fs::rename(place(round).join(&name), place(round + 1).join(name)).unwrap();
            }
            moves.fetch_add(1, Relaxed);
        }
    };
    let names = || fs::read_dir(cluster.mount(0)).unwrap().count();
    let before = names();
    thread::scope(|scope| {
        (0..MOVERS).for_each(|mover| _ = scope.spawn(move || go_round(mover)));
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                let report =
                    cluster.json("bench checkpoint --clients 20 --ranks 2000 --bytes 4096");
                assert_eq!(report["verified"], 2000);
            }
        });
        let worked = scope.spawn(|| {
            eventually("all are busy", TIMEOUT, || moves.load(Relaxed) > 20 && names() > before);
            work();
        });
        let worked = worked.join();
        is_done.store(true, Relaxed);
        worked.unwrap();
    });
}

#[test]
fn every_file_that_has_not_changed_since_the_backup_outlives_all_metadata_disks() {
    let cluster = cluster!(meta: 4, object: 7, mounts: 1);
    let (backup, root) = (cluster.scratch("backup"), cluster.mount(0));
    write_together(&cluster);
    write_files(&cluster, 100..106);
    let earlier = cluster.json("bench checkpoint --clients 20 --ranks 2000 --bytes 4096");
    let earlier = root.join(earlier["directory"].as_str().unwrap().trim_start_matches('/'));
    let contents = || {
        let paths = fs::read_dir(&earlier).unwrap().map(|entry| entry.unwrap().path());
        std::collections::BTreeMap::from_iter(paths.map(|it| (it.clone(), fs::read(it).unwrap())))
    };
    let checkpoint = contents();
    amid_renames_and_checkpoints(&cluster, || _ = run(cluster.shoal("backup").arg(&backup)));

    let objects = || cluster.json("fsck --quick")["objects"].as_u64().unwrap();
    let backed_up = objects();
    write_files(&cluster, 200..201);
    let later = objects() - backed_up;
    (3..FILES).chain([105]).for_each(|it| fs::remove_file(root.join(it.to_string())).unwrap());
    eventually("the pack is emptied, and the large file swept", READER_GRACE + TIMEOUT, || {
        let found = cluster.json("fsck --quick");
        found["retained_objects"] == 1 && found["orphan_objects"] == 0
    });
    assert_eq!(cluster.json("status")["backup"]["whole"], true);

    destroy_metadata(&cluster);
    run(&mut restore(&cluster, &backup));
    let (found, is_sound) = outcome(&cluster, "fsck");
    assert!(!is_sound && found["flaws"] == json!([]), "{found}");
    assert_eq!(found["damaged_files"], json!(["/105"]));
    let repaired = cluster.json("fsck --repair");
    assert_eq!(repaired["damaged_files"], json!(["/105"]));
    assert!(repaired["mended_flaws"] == 0 && repaired["corrected_quotas"] == 0, "{repaired}");
    assert_eq!(cluster.json("fsck")["damaged_files"], json!([]));
    assert_eq!(cluster.json("status")["collection_is_off"], true);
    assert_eq!(cluster.json("fsck")["orphan_objects"], later + 1, "with the survivors' new pack");

    run(&mut cluster.shoal("resume-collection"));
    eventually("collected", TIMEOUT, || cluster.json("fsck --quick")["orphan_objects"] == 0);
    assert_whole_once_healthy(&cluster);
    (0..FILES).for_each(|it| User::of(&cluster).check(it, it, FILE_BYTES).unwrap());
    check_files(&cluster, 100..105);
    assert!(checkpoint.len() == 2000 && contents() == checkpoint);
    for mover in 0..MOVERS {
        let [trees, files] = ["tree", "file"].map(|kind| {
            let paths = (0..PLACES).map(|place| root.join(format!("place{place}/{kind}{mover}")));
            Vec::from_iter(paths.filter(|path| path.exists()))
        });
        assert_eq!((trees.len(), files.len()), (1, 1));
        assert!(fs::read(&files[0]).unwrap() == [mover as u8; 100_000]);
    }
}

#[test]
fn a_damaged_or_foreign_backup_is_refused_with_the_cause_and_no_disk_is_written() {
    let stranger = cluster!();
    let foreign = tempfile::tempdir().unwrap();
    run(stranger.shoal("backup").arg(foreign.path()));
    drop(stranger);

    let cluster = cluster!(mounts: 1);
    let backup = cluster.scratch("backup");
    write_files(&cluster, 0..2);
    run(cluster.shoal("backup").arg(&backup));
    assert_eq!(fs::metadata(&backup).unwrap().mode() & 0o777, 0o700);
    assert_refused(cluster.shoal("backup").arg(&backup), "exists already");
    assert_refused(cluster.shoal("backup").arg(cluster.mount(0).join("own")), "would be lost");
    assert_refused(&mut restore(&cluster, &backup), "is not empty");
    assert!(is_healthy(&cluster));

    destroy_metadata(&cluster);
    assert_refused(&mut restore(&cluster, foreign.path()), "of another cluster");
    assert_refused(&mut restore(&cluster, &cluster.scratch("log")), "no backup");
    for path in fs::read_dir(&backup).unwrap().map(|entry| entry.unwrap().path()) {
        let intact = fs::read(&path).unwrap();
        let mut flipped = intact.clone();
        flipped[intact.len() / 2] ^= 1;
        for damaged in [&flipped[..], &intact[..intact.len() - 1], &[]] {
            fs::write(&path, damaged).unwrap();
            let cause = format!("{} does not match its checksum", path.display());
            assert_refused(&mut restore(&cluster, &backup), &cause);
            assert_refused(cluster.tool("backup --verify").arg(&backup), &cause);
        }
        fs::write(path, intact).unwrap();
    }
    run(&mut restore(&cluster, &backup));
    check_files(&cluster, 0..2);
}

#[test]
fn a_repair_waits_for_every_server_and_lets_only_root_into_lost_and_found() {
    let cluster = cluster!(mounts: 1);
    let (file, lost) = (cluster.mount(0).join("0"), cluster.mount(0).join("lost+found"));
    write_files(&cluster, 0..1);
    cluster.names(Role::Object).iter().for_each(|server| _ = rot(&cluster, server));
    let end = size_of_file(0);
    fs::File::options().write(true).open(&file).unwrap().write_all_at(b"rest", end).unwrap();
    let rest = lost.join(fs::metadata(&file).unwrap().ino().to_string());

    cluster.kill("object0");
    assert_refused(&mut cluster.shoal("fsck --repair"), "object0 is out of reach");
    cluster.restart("object0");
    eventually("it is back", TIMEOUT, || {
        outcome(&cluster, "status").0["servers"]
            .as_array()
            .unwrap()
            .iter()
            .all(|it| it["state"] == "up")
    });
    fs::create_dir(&lost).unwrap();
    assert_refused(&mut cluster.shoal("fsck --repair"), "only root may enter");
    assert!(file.exists());

    fs::remove_dir(&lost).unwrap();
    assert_eq!(cluster.json("fsck --repair")["damaged_files"], json!(["/0"]));
    assert!(!file.exists() && fs::read(&rest).unwrap()[end as usize..] == *b"rest");
    assert_refused(Command::new("cat").arg(rest).uid(1000).gid(1000), "Permission denied");
    eventually("healthy", TIMEOUT, || is_healthy(&cluster));
}

#[test]
fn a_repair_waits_for_the_object_servers_that_were_added_after_the_backup() {
    let cluster = cluster!(object: 3);
    let backup = cluster.scratch("backup");
    let local = |verb| run(cluster.tool(&format!("local {verb} --dir")).arg(cluster.local().dir()));
    let (files, bytes) = (0..30, SIZES[1]);
    let user = User::of(&cluster);
    files.clone().for_each(|it| user.write(it, it, bytes).unwrap());
    drop(user);
    run(cluster.shoal("backup").arg(&backup));
    // The files cannot all be read from under two thirds of their fragments.
    let too_few = all_used_bytes(&cluster) * 3 / 5;
    local("up --object 9");
    eventually("fragments have moved", TIMEOUT, || all_used_bytes(&cluster) < too_few);

    local("down");
    destroy_metadata(&cluster);
    cluster.local().restore(&backup).unwrap();
    cluster.local().nodes().iter().for_each(|node| cluster.restart(&node.name));
    eventually("the repair names the later servers", TIMEOUT, || {
        let output = cluster.shoal("fsck --repair").output().unwrap();
        assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains("; start object")
    });
    local("up");
    assert_whole_once_healthy(&cluster);
    assert_eq!(cluster.json("fsck --repair")["damaged_files"], json!([]));
    let user = User::of(&cluster);
    files.for_each(|it| user.check(it, it, bytes).unwrap());
}

#[test]
fn a_descriptor_from_before_a_repair_never_reads_zeros_for_lost_bytes() {
    let cluster = cluster!(mounts: 1);
    let paths = [b"\xfe", b"\xff"].map(|name| cluster.mount(0).join(OsStr::from_bytes(name)));
    write_files(&cluster, 0..2);
    for (number, path) in paths.iter().enumerate() {
        fs::rename(cluster.mount(0).join(number.to_string()), path).unwrap();
    }
    cluster.names(Role::Object).iter().for_each(|server| _ = rot(&cluster, server));
    let writer = fs::File::options().read(true).write(true).open(&paths[0]).unwrap();
    writer.write_all_at(b"rest", size_of_file(0)).and_then(|()| writer.sync_all()).unwrap();
    let [partly_lost, all_lost] = paths.map(|path| fs::File::open(path).unwrap());

    let listed = json!([r#""/\xFE""#, r#""/\xFF""#]);
    assert_eq!(cluster.json("fsck --repair")["damaged_files"], listed);
    let rest = cluster.mount(0).join(format!("lost+found/{}", writer.metadata().unwrap().ino()));
    for _before_and_after_root_has_read_it in 0..2 {
        for file in [&writer, &partly_lost, &all_lost] {
            let read = file.read_at(&mut [0; 100], 0).map_err(|error| error.raw_os_error());
            assert_eq!(read, Err(Some(libc::EIO)));
        }
        assert!(fs::read(&rest).unwrap().ends_with(b"\0rest"));
    }
}

#[test]
fn a_repair_passes_over_an_immutable_file() {
    let cluster = cluster!();
    write_files(&cluster, 0..2);
    let User { client, caller, runtime } = &User::of(&cluster);
    let stat = |path| runtime.block_on(client.paths(caller).stat(path));
    let freeze = shoal_proto::meta::SetAttr { is_immutable: Some(true), ..Default::default() };
    runtime.block_on(client.set_attr(caller, stat("/0").unwrap().file, freeze)).unwrap();
    cluster.names(Role::Object).iter().for_each(|server| _ = rot(&cluster, server));
    let (found, is_sound) = outcome(&cluster, "fsck --repair");
    assert!(!is_sound && found["damaged_files"] == json!(["/0", "/1"]), "{found}");
    assert_eq!([stat("/0").err(), stat("/1").err()], [None, Some(Errno::NotFound)]);
}
