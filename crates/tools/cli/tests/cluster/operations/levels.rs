//! Clusters and disks of earlier levels.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use shoal_local::Cluster;
use shoal_testkit::{Role, Shape, TestCluster, chmod, cluster, run};

const SERVERS: [Role; 3] = [Role::Manager, Role::Meta, Role::Object];

/// Stops a server, and leaves its disk with the version marker of an earlier `level`.
fn mark_as(level: u16, cluster: &TestCluster, name: &str) -> PathBuf {
    cluster.kill(name);
    let disk = cluster.node(name).place.path();
    run(Command::new("sh")
        .args(["-c", &format!("rm shoal.level-* && touch shoal.level-{level}")])
        .current_dir(disk));
    disk.into()
}

fn describe(paths: &[PathBuf]) -> String {
    run(Command::new("find").args(paths).args(["-printf", "%p %s %C@\n"]))
}

#[test]
fn a_cluster_below_level_5_is_told_what_to_run_and_its_disks_are_left_untouched() {
    for (level, advice) in
        [(3, "--level 4` under release 0.4"), (4, "--level 5` under release 0.5")]
    {
        let cluster = cluster!();
        let names = SERVERS.into_iter().flat_map(|role| cluster.names(role));
        let disks = Vec::from_iter(names.map(|name| mark_as(level, &cluster, name)));
        let before = describe(&disks);

        let said = cluster.local().up().unwrap_err().to_string();

        assert!(said.contains(&format!("run `shoal upgrade {advice}")), "{said}");
        assert_eq!(describe(&disks), before);
    }
}

#[test]
fn a_backup_below_level_5_is_refused_with_advice_before_any_disk_is_touched() {
    let cluster = cluster!();
    let (backup, node) = (cluster.scratch("backup"), cluster.node("meta0"));
    run(cluster.shoal("backup").arg(&backup));
    let text = fs::read_to_string(backup.join("manifest")).unwrap();
    let (json, _checksum) = text.trim_end().rsplit_once('\n').unwrap();
    let json = json.replace(r#""level": 6"#, r#""level": 4"#);
    fs::write(backup.join("manifest"), format!("{json}\n{}\n", blake3::hash(json.as_bytes())))
        .unwrap();
    cluster.wipe("meta0");
    fs::create_dir(node.place.path()).unwrap();
    let paths = [backup.clone(), node.place.path().into()];
    let before = describe(&paths);

    let output = cluster.tool("restore --config").arg(&node.config).arg(backup).output().unwrap();

    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("restore it under release 0.4"), "{said}");
    assert_eq!(describe(&paths), before);
}

#[test]
fn a_disk_of_a_level_that_is_not_served_catches_up_in_a_cluster_that_has_gone_on() {
    let cluster = cluster!(meta: 3, object: 3);
    for role in SERVERS {
        let disk = mark_as(4, &cluster, cluster.names(role)[0]);
        cluster.up();
        shoal_testkit::eventually("its marker is raised", super::TIMEOUT, || {
            disk.join("shoal.level-6").exists()
        });
    }
}

#[test]
fn a_vouch_without_a_pool_is_refused_with_advice_under_the_release_before() {
    let cluster = TestCluster::start(&crate::previous_release(), Shape::SMALLEST);
    let mut vouch = Command::new(env!("CARGO_BIN_EXE_shoal"));
    vouch.args(["server", "vouch", "manager0", "--without-pool", "flash", "--config"]);
    let output = vouch.arg(cluster.config()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("needs managers of release 0.6"), "{said}");
}

#[test]
fn an_old_disk_that_takes_entries_of_level_6_without_the_managers_bars_the_release_before() {
    let cluster =
        TestCluster::start(&crate::previous_release(), Shape { meta: 3, ..Shape::SMALLEST });
    let program = Path::new(env!("CARGO_BIN_EXE_shoal"));
    let upgraded = Cluster::open(program, cluster.local().dir()).unwrap();
    let (node, old) = (cluster.node("meta0"), cluster.scratch("old"));
    let (disk, pledge) = (node.place.path(), node.place.path().join("shoal.level-6"));
    upgraded.down().unwrap();
    run(Command::new("cp").arg("-a").args([disk, &old]));
    upgraded.up().unwrap();
    run(Command::new(program).args(["upgrade", "--level", "6", "--config"]).arg(cluster.config()));

    cluster.names(Role::Manager).into_iter().for_each(|name| cluster.kill(name));
    cluster.wipe("meta0");
    fs::rename(old, disk).unwrap();
    assert!(!pledge.exists());
    upgraded.start("meta0").unwrap();
    shoal_testkit::eventually("its peers have pledged it", super::TIMEOUT, || pledge.exists());
    cluster.kill("meta0");

    let rolled_back = cluster.tool("meta --config").arg(&node.config).output().unwrap();
    let said = String::from_utf8_lossy(&rolled_back.stderr);
    assert!(rolled_back.status.code() == Some(1) && said.contains("level 6"), "{said}");
}

/// Inline, copied, coded and sparse files, with links, modes, times and labels.
fn fill(root: &Path, count: u8, random: &mut fastrand::Rng) {
    fs::create_dir_all(root).unwrap();
    for number in 0..count {
        let path = root.join(format!("restart.{number}"));
        let file = File::create_new(&path).unwrap();
        for offset in [0, random.u64(..1 << (number % 27))] {
            let mut bytes = vec![0; random.usize(..1 << (number % 25))];
            random.fill(&mut bytes);
            file.write_all_at(&bytes, offset).unwrap();
        }
        file.sync_all().unwrap();
        match number % 6 {
            0 => fs::hard_link(&path, path.with_added_extension("link")).unwrap(),
            1 => symlink(path.file_name().unwrap(), path.with_added_extension("sym")).unwrap(),
            2 => xattr::set(&path, "user.step", &[number; 300]).unwrap(),
            3 => chmod(&path, 0o440),
            4 => file.set_modified(SystemTime::UNIX_EPOCH).unwrap(),
            _ => file.set_len(random.u64(..1 << 20)).unwrap(),
        }
    }
}

/// Those of each name in `dir`.
fn attributes(dir: &Path) -> BTreeMap<PathBuf, String> {
    let describe = |entry: std::io::Result<fs::DirEntry>| {
        let path = entry.unwrap().path();
        let it = fs::symlink_metadata(&path).unwrap();
        let attributes = (it.ino(), it.mode(), it.nlink(), it.len(), it.modified().unwrap());
        let label = xattr::get(&path, "user.step").ok();
        (path.file_name().unwrap().into(), format!("{attributes:?} {label:?}"))
    };
    fs::read_dir(dir).unwrap().map(describe).collect()
}

#[test]
fn all_that_the_release_before_has_stored_is_whole_at_each_step_of_an_upgrade_under_its_mounts() {
    let cluster =
        TestCluster::start(&crate::previous_release(), Shape { meta: 4, object: 6, mounts: 2 });
    let program = Path::new(env!("CARGO_BIN_EXE_shoal"));
    let upgraded = Cluster::open(program, cluster.local().dir()).unwrap();
    let upgrade = |name: &str| {
        upgraded.kill(name).and_then(|()| upgraded.start(name)).unwrap();
        upgraded.wait_until_healthy().unwrap();
    };
    let mut stored = Vec::new();
    let mut add_and_compare = |name: &'static str, mount: usize| {
        let (copy, seed) = (cluster.scratch(name), stored.len() as u64);
        run(Command::new(program).arg("setdirstripe").arg(cluster.mount(mount).join(name)));
        for root in [&copy, &cluster.mount(mount).join(name)] {
            fill(root, 125, &mut fastrand::Rng::with_seed(seed));
        }
        stored.push((name, attributes(&cluster.mount(mount).join(name))));
        for ((name, expected), mount) in stored.iter().flat_map(|it| [(it, 0), (it, 1)]) {
            let dir = cluster.mount(mount).join(name);
            run(Command::new("diff").arg("-r").args([&cluster.scratch(name), &dir]));
            assert_eq!(attributes(&dir), *expected, "{dir:?}");
            for release in [program, cluster.local().program()] {
                let found =
                    run(Command::new(release).arg("find").arg(&dir).args(["-mmin", "+9999"]));
                assert_eq!(found.lines().count(), 21, "{dir:?}");
            }
        }
    };

    add_and_compare("old", 0);
    upgrade("mount1");
    SERVERS.into_iter().flat_map(|role| cluster.names(role)).for_each(upgrade);
    add_and_compare("before-the-switch", 1);
    for (mount, limit) in [(0, "7"), (1, "9")] {
        let tool = |args: &[&str]| run(Command::new(program).args(args).arg(cluster.mount(mount)));
        tool(&["setquota", "-u", "1000", "-b", "0", "-i", "5", "-I", limit]);
        let shown = tool(&["quota", "-q", "-u", "1000"]);
        assert!(shown.split_whitespace().skip(6).eq(["5", limit, "-"]), "{shown}");
    }
    let tables_have = |extension: &str| {
        let tables = cluster.names(Role::Meta).into_iter().map(|it| cluster.node(it).place.path());
        let mut files = tables.flat_map(|disk| fs::read_dir(disk.join("table")).unwrap());
        files.any(|it| it.unwrap().path().extension() == Some(extension.as_ref()))
    };
    shoal_testkit::eventually("a table is flushed", super::TIMEOUT, || tables_have("blob"));
    assert!(!tables_have("values"));
    run(Command::new(program).args(["upgrade", "--level", "6", "--config"]).arg(cluster.config()));
    shoal_testkit::eventually("the blobs are converted", super::TIMEOUT, || !tables_have("blob"));
    add_and_compare("by-an-old-mount", 0);
    run(Command::new(program).args(["fsck", "--config"]).arg(cluster.config()));
    upgraded.down().unwrap();
}

#[test]
fn packs_pools_kept_files_and_a_backup_of_the_release_before_outlast_a_roll_back_and_the_switch() {
    let cluster =
        TestCluster::start(&crate::previous_release(), Shape { meta: 3, object: 3, mounts: 2 });
    let (program, dir) = (Path::new(env!("CARGO_BIN_EXE_shoal")), cluster.local().dir());
    run(cluster.tool("local up --object 6 --pools flash=3 --dir").arg(dir));
    let [old, new] = [cluster.local().program(), program].map(|it| Cluster::open(it, dir).unwrap());
    let shoal = |arguments: &str, path: &Path| {
        run(Command::new(program).args(arguments.split(' ')).arg(path))
    };
    let serve_by = |release: &Cluster| {
        for node in SERVERS.into_iter().flat_map(|role| release.of_role(role)) {
            release.kill(&node.name).and_then(|()| release.start(&node.name)).unwrap();
        }
        release.wait_until_healthy().unwrap();
    };
    let (top, copy, backup) =
        (cluster.mount(0), cluster.scratch("copy"), cluster.scratch("backup"));
    let store = |name: &str, seed| {
        [&top, &copy]
            .iter()
            .for_each(|it| fill(&it.join(name), 25, &mut fastrand::Rng::with_seed(seed)));
    };
    let compare = || {
        (0..2).for_each(|it| {
            _ = run(Command::new("diff").arg("-r").args([&copy, &cluster.mount(it)]))
        })
    };
    let [rolled_back, switched, restored] = ["kept-1", "kept-2", "kept-3"];
    let undelete_and_compare = |name: &str| {
        shoal("undelete --since 1h", &top.join(name));
        fs::rename(cluster.scratch(name), copy.join(name)).unwrap();
        compare();
        assert!(shoal("getstripe", &top.join("flash/restart.24")).contains("flash"));
    };

    let packed = cluster.json("bench checkpoint --clients 4 --ranks 400 --bytes 50000");
    assert!(cluster.json("fsck")["objects"].as_u64() < Some(400), "nothing is packed: {packed}");
    run(Command::new("cp").arg("-rT").args([&top, &copy]));
    fs::create_dir(top.join("flash")).unwrap();
    run(cluster.tool("setstripe -p flash").arg(top.join("flash")));
    store("flash", 1);
    run(cluster.tool("project --keep-deleted 1h").arg(&top));
    for (name, seed) in [rolled_back, switched, restored].into_iter().zip(2..) {
        store(name, seed);
        fs::remove_dir_all(top.join(name))
            .and(fs::rename(copy.join(name), cluster.scratch(name)))
            .unwrap();
    }
    run(cluster.shoal("backup").arg(&backup));

    serve_by(&new);
    store("before-the-switch", 5);
    compare();
    serve_by(&old);
    undelete_and_compare(rolled_back);
    serve_by(&new);
    shoal("upgrade --level 6 --config", &cluster.config());
    store("after-the-switch", 6);
    undelete_and_compare(switched);
    shoal("fsck --config", &cluster.config());

    new.down().unwrap();
    [Role::Manager, Role::Meta]
        .into_iter()
        .flat_map(|it| cluster.names(it))
        .for_each(|it| cluster.wipe(it));
    run(Command::new(program)
        .args(["local", "up", "--dir"])
        .arg(dir)
        .arg("--restore")
        .arg(&backup));
    shoal("fsck --repair --config", &cluster.config());
    for later in ["before-the-switch", "after-the-switch", rolled_back, switched] {
        fs::remove_dir_all(copy.join(later)).unwrap();
    }
    undelete_and_compare(restored);
    shoal("upgrade --level 6 --config", &cluster.config());
    compare();
    new.down().unwrap();
}

#[test]
fn the_new_commands_remove_undelete_and_migrate_through_a_mount_of_the_release_before() {
    let cluster =
        TestCluster::start(&crate::previous_release(), Shape { mounts: 1, ..Shape::SMALLEST });
    let tool = |arguments: &str, path: &Path| {
        run(Command::new(env!("CARGO_BIN_EXE_shoal")).args(arguments.split(' ')).arg(path))
    };
    let dir = cluster.mount(0).join("run");
    tool("project --keep-deleted 1h", &cluster.mount(0));
    fs::create_dir(&dir).and(fs::write(dir.join("result"), "text")).unwrap();
    tool("rm -r", &dir);
    assert!(!dir.exists());
    tool("undelete --since 1h", &dir);
    tool("migrate -p default", &dir);
    assert_eq!(fs::read(dir.join("result")).unwrap(), b"text");
}
