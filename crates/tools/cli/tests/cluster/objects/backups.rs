//! Backups of the metadata, and restores as `docs/admin/recovery.md` has them.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;

use serde_json::json;
use shoal_local::Cluster;
use shoal_proto::timeouts::READER_GRACE;
use shoal_testkit::{Shape, cluster, open, path_of, run};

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
    assert_eq!(cluster.json("fsck")["written_off_files"], json!(["/105"]));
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
fn a_backup_that_the_shards_have_not_confirmed_is_restored_with_a_warning() {
    let cluster = cluster!(mounts: 1);
    let backup = cluster.scratch("backup");
    write_files(&cluster, 0..2);
    run(cluster.shoal("backup").arg(&backup));
    run(cluster.tool("backup --verify").arg(&backup));
    fs::write(backup.join("unconfirmed"), "").unwrap();
    assert_refused(cluster.tool("backup --verify").arg(&backup), "did not confirm");

    destroy_metadata(&cluster);
    let restored = restore(&cluster, &backup).output().unwrap();
    let said = String::from_utf8_lossy(&restored.stderr);
    assert!(restored.status.success() && said.contains("did not confirm"), "{said}");
    check_files(&cluster, 0..2);
}

/// Returns once no object that is stored so far can be read.
fn lose_all_objects(cluster: &TestCluster) {
    cluster.names(Role::Object).iter().for_each(|server| _ = rot(cluster, server));
}

#[test]
fn a_repair_waits_for_every_server_and_lists_what_an_earlier_one_has_written_off() {
    let cluster = cluster!();
    write_files(&cluster, 0..1);
    lose_all_objects(&cluster);

    cluster.kill("object0");
    assert_refused(&mut cluster.shoal("fsck --repair"), "object0 is out of reach");
    assert_eq!(cluster.json("fsck --repair --without object0")["damaged_files"], json!(["/0"]));
    cluster.restart("object0");
    eventually("it is back", TIMEOUT, || {
        outcome(&cluster, "status").0["servers"]
            .as_array()
            .unwrap()
            .iter()
            .all(|it| it["state"] == "up")
    });
    for _later_repair in 0..2 {
        assert_eq!(cluster.json("fsck --repair")["damaged_files"], json!(["/0"]));
    }
    eventually("healthy", TIMEOUT, || is_healthy(&cluster));
}

fn local(cluster: &TestCluster, verb: &str) {
    run(cluster.tool(&format!("local {verb} --dir")).arg(cluster.local().dir()));
}

/// Restores `backup` with only the servers of its time, where `repair` must refuse with this `advice`. Then starts
/// the later servers too.
fn restore_before_the_later_servers(
    cluster: &TestCluster,
    backup: &Path,
    repair: &str,
    advice: &str,
) {
    local(cluster, "down");
    destroy_metadata(cluster);
    cluster.local().restore(backup).unwrap();
    cluster.local().nodes().iter().for_each(|node| cluster.restart(&node.name));
    eventually("the repair names the later servers", TIMEOUT, || {
        let output = cluster.shoal(repair).output().unwrap();
        assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains(advice)
    });
    local(cluster, "up");
    assert_whole_once_healthy(cluster);
    assert_eq!(cluster.json("fsck --repair")["damaged_files"], json!([]));
}

#[test]
fn a_repair_waits_for_the_object_servers_that_replaced_all_those_of_the_backup() {
    let cluster = cluster!(object: 3);
    let backup = cluster.scratch("backup");
    write_files(&cluster, 0..3);
    run(cluster.shoal("backup").arg(&backup));
    // With six servers that stay, the files would be written again.
    for server in cluster.names(Role::Object) {
        run(cluster.shoal("server drain").arg(server));
    }
    local(&cluster, "up --object 6");
    eventually("all has moved", TIMEOUT, || all_used_bytes(&cluster) < MIB && is_healthy(&cluster));

    let repair = "fsck --repair --without object4";
    restore_before_the_later_servers(&cluster, &backup, repair, "start object3,object5, or");
    check_files(&cluster, 0..3);
}

#[test]
fn a_repair_waits_for_the_object_servers_that_were_added_after_the_backup() {
    // These lie in only 6 of the 30 groups.
    repair_after_growth(SIZES[1]);
}

#[test]
fn a_repair_of_full_objects_waits_for_the_object_servers_that_were_added_after_the_backup() {
    repair_after_growth(3 * MIB);
}

fn repair_after_growth(bytes: u64) {
    let cluster = cluster!(object: 6);
    let (backup, files) = (cluster.scratch("backup"), 0..30);
    let user = User::of(&cluster);
    files.clone().for_each(|it| user.write(it, it, bytes).unwrap());
    drop(user);
    run(cluster.shoal("backup").arg(&backup));
    // The files cannot all be read from under three fifths of their fragments.
    let too_few = all_used_bytes(&cluster) * 3 / 5;
    local(&cluster, "up --object 14");
    eventually("fragments have moved", TIMEOUT, || all_used_bytes(&cluster) < too_few);

    restore_before_the_later_servers(&cluster, &backup, "fsck --repair", "; start object");
    let user = User::of(&cluster);
    files.for_each(|it| user.check(it, it, bytes).unwrap());
}

/// The first mount stays at the release before.
#[test]
fn lost_bytes_give_an_error_by_every_way_to_a_repaired_file_on_new_and_old_mounts() {
    let previous = crate::previous_release();
    let cluster = TestCluster::start(&previous, Shape { meta: 3, object: 3, mounts: 2 });
    let program = Path::new(env!("CARGO_BIN_EXE_shoal"));
    let shoal = |arguments: &str| {
        run(Command::new(program).args(arguments.split(' ')).arg("--config").arg(cluster.config()))
    };
    let upgraded = Cluster::open(program, cluster.local().dir()).unwrap();
    for node in upgraded.nodes().iter().filter(|node| node.name != "mount0") {
        upgraded.kill(&node.name).and_then(|()| upgraded.start(&node.name)).unwrap();
        upgraded.wait_until_healthy().unwrap();
    }
    shoal("upgrade --level 6");

    let path = |mount, name: &[u8]| cluster.mount(mount).join(OsStr::from_bytes(name));
    let (partly_lost, all_lost) = (b"\xfe", b"\xff");
    write_files(&cluster, 0..2);
    fs::rename(path(1, b"0"), path(1, partly_lost)).unwrap();
    fs::rename(path(1, b"1"), path(1, all_lost)).unwrap();
    lose_all_objects(&cluster);
    let writer = open(path(1, partly_lost));
    writer.write_all_at(b"rest", MIB).and_then(|()| writer.sync_all()).unwrap();
    let paths = [0, 1].map(|mount| [partly_lost, all_lost].map(|name| path(mount, name))).concat();
    let earlier = Vec::from_iter(paths.iter().map(|path| fs::File::open(path).unwrap()));
    let deleted = path(1, b"deleted");
    run(Command::new(program).args(["project", "--keep-deleted", "1h"]).arg(cluster.mount(1)));
    fs::hard_link(path(1, partly_lost), &deleted).and_then(|()| fs::remove_file(&deleted)).unwrap();

    let repaired: Value = serde_json::from_str(&shoal("fsck --repair --json")).unwrap();
    assert_eq!(repaired["damaged_files"], json!([r#""/\xFE""#, r#""/\xFF""#]));
    let assert_fails = |file: &fs::File| {
        let read = file.read_at(&mut [0; 100], 0).map_err(|error| error.raw_os_error());
        assert_eq!(read, Err(Some(libc::EIO)));
        // This goes through the kernel's cache of pages.
        let copied = std::io::copy(&mut &*file, &mut open(cluster.scratch("copy")));
        assert_eq!(copied.map_err(|error| error.raw_os_error()), Err(Some(libc::EIO)));
    };
    for (file, path) in earlier.iter().zip(&paths) {
        assert_fails(file);
        assert_fails(&fs::File::open(path_of(file)).unwrap());
        assert_fails(&fs::File::open(path).unwrap());
    }
    assert_fails(&writer);
    run(Command::new(program).args(["undelete", "--since", "1h"]).arg(&deleted));
    assert_fails(&fs::File::open(deleted).unwrap());
    for mount in [0, 1] {
        let mut rest = [0; 4];
        open(path(mount, partly_lost)).read_exact_at(&mut rest, MIB).unwrap();
        assert_eq!(&rest, b"rest");
    }
    drop((writer, earlier));
    upgraded.down().unwrap();
}

#[test]
fn an_owner_who_undeletes_a_link_after_a_restore_and_a_repair_reads_no_zeros_for_lost_bytes() {
    use std::os::unix::process::CommandExt;
    const OWNER: u32 = 1000;

    let cluster = cluster!(mounts: 1);
    let [backup, program] = ["backup", "shoal"].map(|name| cluster.scratch(name));
    let [home, data, link] = ["", "0", "link"].map(|name| cluster.mount(0).join(name));
    run(cluster.tool("project --keep-deleted 7d").arg(&home));
    write_files(&cluster, 0..1);
    lose_all_objects(&cluster);
    let writer = open(&data);
    writer.write_all_at(b"rest", MIB).and_then(|()| writer.sync_all()).unwrap();
    drop(writer);
    [&home, &data].iter().for_each(|it| std::os::unix::fs::chown(it, Some(OWNER), None).unwrap());
    fs::hard_link(&data, &link).and_then(|()| fs::remove_file(&link)).unwrap();
    run(cluster.shoal("backup").arg(&backup));
    cluster.local().down().unwrap();
    destroy_metadata(&cluster);
    run(&mut restore(&cluster, &backup));
    assert_eq!(cluster.json("fsck --repair")["damaged_files"], json!(["/0"]));

    // The build directory may be closed to other users.
    run(Command::new("install").arg(cluster.local().program()).arg(&program));
    run(Command::new(program).args(["undelete", "--since", "1h"]).arg(&link).uid(OWNER).gid(OWNER));
    let (file, mut bytes) = (fs::File::open(link).unwrap(), [0; 4]);
    assert_eq!(file.read_at(&mut bytes, 0).map_err(|it| it.raw_os_error()), Err(Some(libc::EIO)));
    file.read_exact_at(&mut bytes, MIB).unwrap();
    assert_eq!(&bytes, b"rest");
}

#[test]
fn a_backup_of_the_release_before_is_restored_and_repaired() {
    let previous = crate::previous_release();
    let cluster = TestCluster::start(&previous, Shape { meta: 3, object: 3, mounts: 0 });
    let (program, backup) = (Path::new(env!("CARGO_BIN_EXE_shoal")), cluster.scratch("backup"));
    let shoal = |arguments: &str| {
        let mut command = Command::new(program);
        command.args(arguments.split(' ')).arg("--config").arg(cluster.config());
        command
    };
    write_files(&cluster, 0..1);
    lose_all_objects(&cluster);
    write_files(&cluster, 1..2);
    run(cluster.shoal("backup").arg(&backup));

    let upgraded = Cluster::open(program, cluster.local().dir()).unwrap();
    upgraded.down().unwrap();
    destroy_metadata(&cluster);
    upgraded.restore(&backup).unwrap();
    upgraded.nodes().iter().for_each(|node| upgraded.start(&node.name).unwrap());
    let succeeds = |arguments| shoal(arguments).output().unwrap().status.success();
    eventually("all servers are in reach", TIMEOUT, || succeeds("fsck --repair"));
    let found: Value = serde_json::from_str(&run(&mut shoal("fsck --json"))).unwrap();
    assert_eq!(found["written_off_files"], json!(["/0"]));
    assert_eq!(cluster.json("fsck")["missing_objects"], 0, "the old `fsck` still works");
    check_files(&cluster, 1..2);
    upgraded.down().unwrap();
}

#[test]
fn a_repair_ends_the_alarm_for_immutable_kept_and_nameless_files_too() {
    let cluster = cluster!(mounts: 1);
    let root = cluster.mount(0);
    write_files(&cluster, 0..3);
    let _nameless = fs::File::open(root.join("2")).unwrap();
    fs::remove_file(root.join("2")).unwrap();
    run(cluster.tool("project -p 7 --keep-deleted 1h").arg(&root));
    fs::remove_file(root.join("1")).unwrap();
    let User { client, caller, runtime } = &User::of(&cluster);
    let frozen = runtime.block_on(client.paths(caller).stat("/0")).unwrap().file;
    let freeze = shoal_proto::meta::SetAttr { is_immutable: Some(true), ..Default::default() };
    runtime.block_on(client.set_attr(caller, frozen, freeze)).unwrap();
    lose_all_objects(&cluster);

    let repaired = cluster.json("fsck --repair");
    assert_eq!(repaired["damaged_files"], json!(["/0"]));
    assert_eq!(cluster.json("fsck")["written_off_inodes"].as_array().unwrap().len(), 3);
    cluster.up();
    assert_refused(cluster.tool("undelete --since 1h").arg(root.join("1")), "its data is lost");
    assert!(!root.join("1").exists());
    assert_eq!(cluster.json("fsck")["written_off_files"], json!(["/0"]));
}

#[test]
fn rotten_fragments_of_written_off_objects_hold_up_no_growth() {
    let cluster = cluster!(object: 3);
    let user = User::of(&cluster);
    (0..20).for_each(|it| user.write(it, it, SIZES[1]).unwrap());
    lose_all_objects(&cluster);
    assert_eq!(cluster.json("fsck --repair")["written_off_objects"], 20);
    run(cluster.tool("local up --object 5 --dir").arg(cluster.local().dir()));
    eventually("healthy", TIMEOUT, || is_healthy(&cluster));
    assert_eq!(User::of(&cluster).check(0, 0, SIZES[1]), Err(Errno::Io));
    run(cluster.tool("local down --dir").arg(cluster.local().dir()));
}

#[test]
fn the_good_blocks_of_written_off_objects_outlive_a_growth_and_a_restart() {
    const PIECE: u64 = 8 << 10;
    let cluster = cluster!(object: 3);
    let (user, files, bytes) = (User::of(&cluster), 0..12, SIZES[1]);
    files.clone().for_each(|it| user.write(it, it, bytes).unwrap());
    // Every fragment loses a few blocks, and seldom the same ones as its fellows.
    for (server, kib) in cluster.names(Role::Object).iter().zip([100, 128, 170]) {
        rot_every(&cluster, server, kib << 10);
    }
    // The first two also lose a block in the same row of each object, so that none can be mended.
    rot_every(&cluster, cluster.names(Role::Object)[0], 256 << 10);
    assert_eq!(cluster.json("fsck --repair")["written_off_objects"], files.end);
    let readable = || {
        let User { client, caller, runtime } = &User::of(&cluster);
        let flags = OpenFlags { caching: Caching::Direct, ..OpenFlags::READ };
        let is_readable = |&(number, offset): &(u64, u64)| {
            runtime.block_on(async {
                let file = client.paths(caller).open(format!("/{number}"), flags).await.unwrap();
                let (_, written) = pattern::chunks(number, offset..offset + 8).next().unwrap();
                file.read(offset, 8).await.inspect(|read| assert!(*read == written)).is_ok()
            })
        };
        let pieces = |number| (0..bytes / PIECE).map(move |nth| (number, nth * PIECE));
        Vec::from_iter(files.clone().flat_map(pieces).filter(is_readable))
    };
    let before = readable();
    let is_whole =
        |number| before.iter().filter(|it| it.0 == number).count() as u64 == bytes / PIECE;
    assert!(!files.clone().any(is_whole), "a readable object was written off");
    assert!(before.len() as u64 > files.end * bytes / PIECE / 2, "{}", before.len());

    run(cluster.tool("local up --object 5 --dir").arg(cluster.local().dir()));
    eventually("healthy", TIMEOUT, || is_healthy(&cluster));
    let grown = Cluster::open(cluster.local().program(), cluster.local().dir()).unwrap();
    for heir in ["object3", "object4"] {
        grown.kill(heir).and_then(|()| grown.start(heir)).unwrap();
    }
    grown.wait_until_healthy().unwrap();
    assert_eq!(readable().len(), before.len());
    grown.down().unwrap();
}

#[test]
fn a_repair_ends_the_alarm_for_a_rotten_pack_with_a_manifest_left() {
    let cluster = cluster!(object: 7);
    write_together(&cluster);
    lose_all_objects(&cluster);
    assert_eq!(cluster.json("fsck --repair")["written_off_objects"], 1);
    eventually("healthy", TIMEOUT, || is_healthy(&cluster));
}

#[test]
fn a_repair_ends_the_alarm_for_a_pack_whose_manifest_has_rotted_everywhere() {
    let cluster = cluster!(object: 7);
    write_together(&cluster);
    cluster.names(Role::Object).iter().for_each(|server| _ = rot_every(&cluster, server, 64));
    assert_eq!(cluster.json("fsck --repair")["written_off_objects"], 1);
    eventually("healthy", TIMEOUT, || is_healthy(&cluster));
}

#[test]
fn a_repair_reinstates_the_objects_of_servers_that_have_returned() {
    let (cluster, stopped) = (cluster!(object: 3), ["object0", "object1"]);
    write_files(&cluster, 1..2);
    stopped.iter().for_each(|server| cluster.kill(server));
    assert_eq!(cluster.json("fsck --repair --without object0,object1")["written_off_objects"], 1);
    stopped.iter().for_each(|server| cluster.restart(server));
    eventually("healthy", TIMEOUT, || is_healthy(&cluster));
    assert_eq!(cluster.json("fsck --repair")["reinstated_objects"], 1);
    check_files(&cluster, 1..2);
}

#[test]
fn a_backup_stays_whole_when_its_pool_gets_a_sixth_server() {
    let cluster = cluster!(object: 5);
    let user = User::of(&cluster);
    (0..12).for_each(|it| user.write(it, it, 2 * MIB).unwrap());
    drop(user);
    run(cluster.shoal("backup --retain 1M").arg(cluster.scratch("backup")));
    let mut growth = cluster.tool("local up --object 6 --dir");
    let mut growth = growth.arg(cluster.local().dir()).spawn().unwrap();
    let status = || outcome(&cluster, "status").0;
    let asks = || status()["problems"].to_string().contains("take a new backup");
    // Which of the two comes depends on how full this machine's disk is.
    let has_grown = || status()["servers"].to_string().contains("object5") && is_healthy(&cluster);
    eventually("the rewriting ends or waits", TIMEOUT, || asks() || has_grown());
    // Servers that are held up look again every few seconds.
    let began = std::time::Instant::now();
    loop {
        assert_ne!(status()["backup"]["whole"], false);
        if has_grown() || began.elapsed() > Duration::from_secs(120) {
            break;
        }
        std::thread::sleep(Duration::from_secs(1));
    }

    run(cluster.shoal("backup --retain 10G").arg(cluster.scratch("next")));
    eventually("healthy", TIMEOUT, || is_healthy(&cluster));
    growth.wait().unwrap();
    assert_eq!(cluster.json("fsck")["exposed_objects"], 0);
    Cluster::open(cluster.local().program(), cluster.local().dir()).unwrap().down().unwrap();
}
